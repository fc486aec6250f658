//! A node finds its keys for S3 where AWS's own tools do, and asks for the encryption it is told to.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;
use tempfile::TempDir;
use tidemark_harness::{BUCKET, Cluster, ClusterSpec, Process};

use crate::storage::moto_recording;
use crate::{BINARY, job};

const CONFIG: &str = "
[default]
region = eu-west-1
[profile process]
region = eu-north-1
credential_process = print-keys FROM-PROCESS
s3 =
  region = nowhere
[profile role]
role_arn = arn:aws:iam::123456789012:role/tidemark
source_profile = default
";
const CREDENTIALS: &str = "
# aws_access_key_id = COMMENT
[default]
aws_access_key_id = FROM-FILE
aws_secret_access_key = s3cret
";
/// Also stands in for `aws`, whose first argument is `configure`.
const PRINT_KEYS: &str = r#"#!/bin/sh
echo '{"Version": 1, "AccessKeyId": "'$1'", "SecretAccessKey": "s3cret", "SessionToken": "session",
       "Expiration": "2100-01-01T00:00:00+00:00"}'
"#;

/// A home folder with the files above, and variables that lead to it and to the server at `url`.
fn spec(dir: &TempDir, url: &str, more: &str) -> ClusterSpec {
    let home = dir.path().display();
    for (name, text) in [
        ("config", CONFIG),
        ("credentials", CREDENTIALS),
        ("print-keys", PRINT_KEYS),
        ("aws", PRINT_KEYS),
    ] {
        fs::write(dir.path().join(name), text).unwrap();
        fs::set_permissions(dir.path().join(name), PermissionsExt::from_mode(0o700)).unwrap();
    }
    let endpoint = url.trim_end_matches(BUCKET);
    let variables = format!(
        "AWS_CONFIG_FILE={home}/config AWS_SHARED_CREDENTIALS_FILE={home}/credentials \
         PATH={home}:/usr/bin:/bin AWS_ENDPOINT_URL={endpoint} AWS_ALLOW_HTTP=true {more}"
    );
    let pairs = variables.split_whitespace().filter_map(|pair| pair.split_once('='));
    let env = pairs.map(|(name, value)| (name.into(), value.into())).collect();
    ClusterSpec { env, s3_count: 0, node_count: 0, ..ClusterSpec::new(BINARY, dir.path()) }
}

/// Each request's method and headers.
fn recorded(dir: &TempDir) -> Vec<Value> {
    let lines = fs::read_to_string(dir.path().join("requests")).unwrap();
    lines.lines().filter_map(|line| line.parse().ok()).collect()
}

#[tokio::test]
async fn keys_come_from_variables_or_else_from_a_profile_of_any_kind() {
    let dir = TempDir::new().unwrap();
    let (_moto, url) = moto_recording(&dir.path().join("requests")).await;
    for (variables, key, region) in [
        ("", "FROM-FILE", "eu-west-1"),
        ("AWS_PROFILE=process", "FROM-PROCESS", "eu-north-1"),
        ("AWS_PROFILE=role AWS_REGION=us-west-2", "configure", "us-west-2"),
        ("AWS_ACCESS_KEY_ID=FROM-ENV AWS_SECRET_ACCESS_KEY=s3cret", "FROM-ENV", "eu-west-1"),
    ] {
        let node = spec(&dir, &url, variables).node(0, &format!("s3://{BUCKET}/{key}"));
        Process::start(node.clone()).await.unwrap().kill().await;
        let is_its = |request: &Value| request["PATH_INFO"].as_str().unwrap().contains(key);
        let request = recorded(&dir).into_iter().find(is_its).unwrap();
        let signed = request["HTTP_AUTHORIZATION"].as_str().unwrap();
        assert!(signed.contains(&format!("={key}/")) && signed.contains(region), "{signed}");
        assert!(!fs::read_to_string(node.log).unwrap().contains("s3cret"));
    }
}

#[tokio::test]
async fn every_object_is_written_with_the_encryption_that_was_asked_for() {
    let dir = TempDir::new().unwrap();
    let (_moto, url) = moto_recording(&dir.path().join("requests")).await;
    let spec = spec(&dir, &url, "AWS_SERVER_SIDE_ENCRYPTION=aws:kms AWS_SSE_KMS_KEY_ID=the-key");
    let node = Process::start(spec.node(0, &format!("s3://{BUCKET}/prefix"))).await.unwrap();
    let log = Cluster::start(spec).await.unwrap();
    job::write(&node.address().to_string(), &log.logs[0].address().to_string(), 0..10).await;
    node.kill().await;

    let mut puts = recorded(&dir);
    puts.retain(|it| it["REQUEST_METHOD"] == "PUT" && it["PATH_INFO"] != format!("/{BUCKET}"));
    for kind in ["/bundles/", "/twins/", "/leases/", "/placement"] {
        assert!(puts.iter().any(|put| put["PATH_INFO"].as_str().unwrap().contains(kind)), "{kind}");
    }
    for put in puts {
        assert!(put["PATH_INFO"].as_str().unwrap().starts_with("/tidemark/prefix/"), "{put}");
        assert_eq!(put["HTTP_X_AMZ_SERVER_SIDE_ENCRYPTION"], "aws:kms");
        assert_eq!(put["HTTP_X_AMZ_SERVER_SIDE_ENCRYPTION_AWS_KMS_KEY_ID"], "the-key");
    }
}

#[tokio::test]
async fn a_setting_that_would_be_ignored_or_shown_stops_the_node() {
    for (variables, url, expected) in [
        ("AWS_SSE_KMS_KEY_ID=the-key", "s3://bucket", "AWS_SERVER_SIDE_ENCRYPTION"),
        (
            "AWS_SERVER_SIDE_ENCRYPTION=AES256 AWS_SSE_CUSTOMER_KEY_BASE64=s3cret",
            "http://127.0.0.1:1/bucket",
            "is not sse-c",
        ),
        ("AWS_PROFILE=absent", "s3://bucket", "no such profile"),
        ("", "https://user:s3cret@127.0.0.1:1/bucket", "no user or password"),
    ] {
        let dir = TempDir::new().unwrap();
        let node = spec(&dir, "http://127.0.0.1:1/", variables).node(0, url);
        let error = Process::start(node).await.err().unwrap().to_string();
        assert!(error.contains(expected) && !error.contains("s3cret"), "{error}");
    }
}
