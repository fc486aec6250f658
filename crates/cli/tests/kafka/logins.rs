//! A refused login or handshake is named, and is not taken for an outage.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidemark_client::{Changelog, Error, LogError, PartitionId, StoreSpec, TaskId};
use tidemark_harness::Port;
use tidemark_kafka::{KafkaConfig, KafkaLog};
use tokio::process::Command;

use crate::fixture::{BINARY, World};

const DENIED: i32 = 6;

pub async fn each_mistake_in_a_login_or_a_handshake_is_named_and_exits_as_denied(world: &World) {
    let (guarded, plain) = (&world.guarded_address, &world.broker.address().to_string());
    let right = format!(
        "security.protocol=SASL_SSL\nsasl.mechanism=PLAIN\nsasl.username=ann\nsasl.password=secret\n\
         ssl.ca.location={}",
        world.dir.path().join("broker.pem").display()
    );
    let mistakes = [
        (guarded, ("=secret", "=guess"), "Invalid username or password"),
        (guarded, ("=PLAIN", "=SCRAM-SHA-256"), "supported mechanisms: PLAIN"),
        (guarded, ("=PLAIN", "=OAUTHBEARER"), "OAUTHBEARER is not built in"),
        (guarded, ("ssl.ca.location", "#"), "certificate could not be verified"),
        (guarded, ("=SASL_SSL", "=SASL_PLAINTEXT"), "check that security.protocol"),
        (guarded, ("=SASL_SSL", "=SSL"), "check that security.protocol"),
        (plain, ("=SASL_SSL", "=SSL"), "check that security.protocol"),
        (plain, ("=SASL_SSL", "=SASL_PLAINTEXT"), "mechanism handshake failed"),
    ];
    let check =
        async |(number, (address, (old, new), cause)): (usize, (&String, (&str, &str), &str))| {
            let file = world.dir.path().join(format!("mistake-{number}.properties"));
            std::fs::write(&file, right.replace(old, new)).unwrap();
            for command in ["import job --store cards", "verify job"] {
                let args = format!("{command} --kafka {address} --kafka-config {}", file.display());
                let output =
                    Command::new(BINARY).args(world.spec("", &args).args).output().await.unwrap();
                let said = String::from_utf8_lossy(&output.stderr);
                let error =
                    said.lines().find(|line| line.starts_with("error:")).unwrap_or_default();
                assert!(
                    error.contains(cause) && output.status.code() == Some(DENIED),
                    "{new}: {output:?}"
                );
                assert!(!said.contains("secret") && !said.contains("guess"), "{said}");
            }
        };
    join_all(mistakes.into_iter().enumerate().map(check)).await;
}

/// A command refuses the quotes as it reads its file.
pub async fn a_rust_job_with_its_password_in_quotes_is_denied(world: &World) {
    let mut config = KafkaConfig::new(&world.guarded_address);
    let authority = world.dir.path().join("broker.pem").display().to_string();
    let login = [
        ("security.protocol", "SASL_SSL"),
        ("ssl.ca.location", &authority),
        ("sasl.mechanism", "PLAIN"),
        ("sasl.username", "ann"),
        ("sasl.password", "\"secret\""),
    ];
    config.properties.extend(login.map(|(name, value)| (name.into(), value.into())));
    let (task, log) = (TaskId::new("quoted", 0).unwrap(), KafkaLog::new(config).unwrap());
    let error = world.client.open(task, Arc::new(log), &[StoreSpec::new("cards")]).await.err();
    assert!(
        matches!(&error, Some(Error::Denied(why)) if why.contains("take no quotes")),
        "{error:?}"
    );
}

pub async fn a_closed_port_is_an_outage_with_its_cause(_: &World) {
    let closed = Port::reserve().unwrap();
    let config = KafkaConfig::new(&closed.address.to_string());
    let log = KafkaLog::new(KafkaConfig { timeout: Duration::from_secs(7), ..config }).unwrap();
    let error = log.extent(&PartitionId::new("job", "cards", 0).unwrap()).await.unwrap_err();
    assert!(
        matches!(&error, LogError::Unavailable(why) if why.contains("Connection refused")),
        "{error}"
    );
}
