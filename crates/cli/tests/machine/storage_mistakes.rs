//! Each mistake in the address of storage, its credentials, its region or a right is named.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tidemark_harness::{BUCKET, Port, Process, ProcessSpec, Secrets};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::eventually;
use crate::storage_front::{Front, answer, header, refusal};

fn log(spec: &ProcessSpec) -> String {
    std::fs::read_to_string(&spec.log).unwrap_or_default()
}

/// The process ends with an error that has `cause`, and not with the code for "try again".
async fn assert_stops(spec: ProcessSpec, cause: &str) {
    _ = std::fs::remove_file(&spec.log);
    let mut spec = spec;
    if std::mem::take(&mut spec.server) {
        spec.args.extend(["--listen", "127.0.0.1:0"].map(String::from));
    }
    let process = Process::start(spec.clone()).await.unwrap();
    let is_over = async || process.exit_status().is_some() || log(&spec).contains("waiting for");
    eventually(cause, is_over).await;
    let (log, code) = (log(&spec), process.exit_status().and_then(|status| status.code()));
    assert!(log.lines().any(|line| line.starts_with("error:") && line.contains(cause)), "{log}");
    assert!(matches!(code, Some(1 | 2)) && !log.contains("s3cret"), "{code:?}: {log}");
}

/// The node says `cause` and goes on trying, since this may be an outage.
async fn assert_waits(spec: ProcessSpec, cause: &str) {
    _ = std::fs::remove_file(&spec.log);
    let has_said = async || log(&spec).contains("waiting for storage");
    tokio::select! {
        () = eventually(cause, has_said) => assert!(log(&spec).contains(cause), "{}", log(&spec)),
        ended = Process::start(spec.clone()) => panic!("{cause}: {:?}", ended.err()),
    }
}

fn deny_listings(head: &str) -> Option<String> {
    refusal(403, "AccessDenied").filter(|_| head.contains("list-type="))
}

/// Answers by the request's bucket or prefix.
fn mistakes(head: &str) -> Option<String> {
    let has = |word| head.lines().next().unwrap().contains(word);
    let is_signed_for =
        |region| header(head, "authorization").is_some_and(|it| it.contains(region));
    match () {
        () if has("no-container") => answer(404, "x-ms-error-code: ContainerNotFound\r\n", ""),
        () if has("no-list") => deny_listings(head),
        () if has("no-put") && has("PUT ") => refusal(403, "AccessDenied"),
        () if has("wrong-key") => refusal(403, "InvalidAccessKeyId"),
        () if has("wrong-secret") => refusal(403, "SignatureDoesNotMatch"),
        () if has("expired") => refusal(400, "ExpiredToken"),
        () if has("skewed") => refusal(403, "RequestTimeTooSkewed"),
        () if has("elsewhere") && !is_signed_for("/eu-west-1/") => {
            answer(301, "x-amz-bucket-region: eu-west-1\r\n", "")
        }
        () if has("other-region") => answer(
            400,
            "",
            "<Error><Code>AuthorizationHeaderMalformed</Code><Region>home</Region></Error>",
        ),
        () if has("no-swaps") && header(head, "if-match").is_some() => {
            refusal(412, "PreconditionFailed")
        }
        () if has("echo-page") => answer(502, "", &format!("<p>Cannot handle {head}</p>")),
        () if has("echo-error") => {
            let line = head.lines().next().unwrap();
            answer(503, "", &format!("<Error><Code>Busy</Code><Message>{line}</Message></Error>"))
        }
        () if has("console") => answer(200, "content-type: text/html\r\n", "<html>"),
        _ => None,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_stops_at_once_and_names_a_wrong_bucket_login_region_or_right() {
    let front = Front::start(|head| mistakes(head)).await;
    let under = |prefix| format!("s3://{BUCKET}/{prefix}");
    for (url, variables, cause) in [
        ("http://{here}/bukcet/a".into(), "", "no such bucket"),
        ("gs://bukcet".into(), "", "no such bucket"),
        ("az://no-container".into(), "", "no such bucket"),
        (under("no-list"), "", "access is denied"),
        (under("no-list"), "", "(LIST http://"),
        (under("no-put"), "", "(PUT http://"),
        (under("wrong-key"), "", "check AWS_ACCESS_KEY_ID"),
        (under("wrong-secret"), "", "the credentials are wrong"),
        (under("expired"), "", "ExpiredToken"),
        (under("skewed"), "", "clock is wrong"),
        (under("elsewhere"), "", "set AWS_REGION=eu-west-1"),
        (under("other-region"), "", "set AWS_REGION=home"),
        (under("no-swaps"), "", "refuses a write whose If-Match"),
        (under("a"), "AWS_ACCESS_KEY_ID= AWS_SECRET_ACCESS_KEY=", "no credentials"),
        (under("a"), "AWS_ENDPOINT_URL=localhost:1", "must be a URL"),
        (under("a"), "AWS_CA_BUNDLE=/dev/null", "AWS_CA_BUNDLE"),
        ("gs://bucket".into(), "TIDEMARK_LEASE=1s", "--lease must be at least 2s"),
        ("s3://{here}/bucket".into(), "", "a bucket has no port"),
    ] {
        assert_stops(front.node(0, &url, variables), cause).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_joins_with_a_plain_endpoint_the_right_region_and_keys_that_end_in_a_line_break() {
    let front = Front::start(|head| mistakes(head)).await;
    let variables = "AWS_REGION=eu-west-1 AWS_ACCESS_KEY_ID=dummy\n AWS_SESSION_TOKEN=";
    Process::start(front.node(0, &format!("s3://{BUCKET}/elsewhere"), variables)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_joins_with_a_profile_that_is_indented_and_has_a_byte_order_mark() {
    let front = Front::start(|head| mistakes(head)).await;
    let (file, url) = (front.dir.path().join("profiles"), format!("s3://{BUCKET}/elsewhere"));
    let keys = "  aws_access_key_id = dummy\r\n  aws_secret_access_key: dummy\r\n";
    std::fs::write(&file, format!("\u{feff}[p]\r\n{keys}  region: eu-west-1\r\n")).unwrap();
    let variables = format!(
        "AWS_ACCESS_KEY_ID= AWS_SECRET_ACCESS_KEY= AWS_PROFILE=p AWS_SHARED_CREDENTIALS_FILE={}",
        file.display()
    );
    Process::start(front.node(0, &url, &variables)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_waits_for_storage_says_why() {
    let (front, closed) = (Front::start(|head| mistakes(head)).await, Port::reserve().unwrap());
    let nobody = format!("http://{}/{BUCKET}", closed.address);
    assert_waits(front.node(0, &nobody, ""), "Connection refused").await;
    assert_waits(front.node(0, "http://{here}/console", ""), "not from storage").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_error_of_storage_quotes_a_signature_a_password_or_a_key() {
    let front = Front::start(|head| mistakes(head)).await;
    let signature = "AZURE_STORAGE_ACCOUNT_KEY= AZURE_STORAGE_SAS_TOKEN=sig=s3cret%2B&sv=1";
    for (url, variables, cause) in [
        ("az://echo-page", signature, "got 502"),
        ("az://echo-error", signature, "got 503 Busy GET /echo-error"),
        ("s3://echo-page", "AWS_ENDPOINT_URL=http://dummy:s3cret@{here}", "got 502"),
    ] {
        let spec = front.node(0, url, variables);
        assert_waits(spec.clone(), cause).await;
        assert!(!log(&spec).contains("s3cret"), "{}", log(&spec));
    }
    let key = r#"GOOGLE_SERVICE_ACCOUNT={"private_key":"s3cret"}"#;
    assert_stops(front.node(0, "gs://bucket", key), "from $GOOGLE_SERVICE_ACCOUNT").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_names_tls_to_a_plain_port_and_plain_http_to_a_port_with_tls() {
    let front = Front::start(|_| None).await;
    let plain = format!("https://{}/{BUCKET}", front.cluster.s3[0].address());
    assert_stops(front.node(0, &plain, ""), "if the port is plain, use http://").await;

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/{BUCKET}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        const TLS_ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 50];
        let mut open = Vec::new();
        while let Ok((mut stream, _)) = listener.accept().await {
            _ = stream.read(&mut [0; 4096]).await;
            _ = stream.write_all(&TLS_ALERT).await;
            open.push(stream);
        }
    });
    assert_stops(front.node(0, &url, ""), "use https://").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_right_that_is_taken_away_is_logged_by_a_running_node_and_named_by_a_command() {
    let may_list = Arc::new(AtomicBool::new(true));
    let shared = may_list.clone();
    let front =
        Front::start(move |head| deny_listings(head).filter(|_| !shared.load(SeqCst))).await;
    let spec = front.node(0, &front.url(), "");
    let _node = Process::start(spec.clone()).await.unwrap();
    may_list.store(false, SeqCst);
    eventually("it is logged", async || log(&spec).contains("(LIST http://")).await;

    let command =
        front.cluster.spec.process("inspect", ["inspect", "job/rows/0", "--storage", &front.url()]);
    assert_stops(ProcessSpec { env: spec.env, ..command }, "access is denied").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_private_authority_is_named_as_the_cause_and_trusted_through_either_variable() {
    let front = Front::start(|_| None).await;
    let secrets = Secrets::make(front.dir.path().join("secrets")).unwrap();
    let chain = CertificateDer::pem_file_iter(secrets.path("node.pem")).unwrap();
    let key = PrivateKeyDer::from_pem_file(secrets.path("node.key")).unwrap();
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(chain.map(Result::unwrap).collect(), key).unwrap();
    let (acceptor, behind) = (TlsAcceptor::from(Arc::new(config)), front.address);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}/{BUCKET}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let handshake = acceptor.accept(stream);
            tokio::spawn(async move {
                let (mut caller, mut server) =
                    (handshake.await?, TcpStream::connect(behind).await?);
                tokio::io::copy_bidirectional(&mut caller, &mut server).await
            });
        }
    });
    assert_stops(front.node(0, &url, ""), "for a private authority, set SSL_CERT_FILE").await;
    for name in ["SSL_CERT_FILE", "AWS_CA_BUNDLE"] {
        let variable = format!("{name}={}", secrets.path("ca.pem").display());
        Process::start(front.node(0, &format!("{url}/{name}"), &variable)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_that_may_not_write_says_so_and_not_to_try_again() {
    let may_write = Arc::new(AtomicBool::new(true));
    let shared = may_write.clone();
    let deny = move |head: &mut String| {
        refusal(403, "AccessDenied").filter(|_| head.starts_with("PUT") && !shared.load(SeqCst))
    };
    let front = Front::start(deny).await;
    let spec = front.node(0, &front.url(), "");
    Process::start(spec.clone()).await.unwrap().kill().await;
    front.cluster.storage().delete(&["cluster/placement".into()]).await.unwrap();
    may_write.store(false, SeqCst);
    let args = ["reset-placement", "--yes", "--lease", "4s", "--storage", &front.url()];
    let command = front.cluster.spec.process("reset", args);
    assert_stops(ProcessSpec { env: spec.env, ..command }, "access is denied").await;
}
