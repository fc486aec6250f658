//! Flags, variables and files as people type and save them: each works, or is refused by name.

use std::fs;
use std::net::TcpListener;
use std::path::Path;

use tempfile::TempDir;
use tidemark_harness::{Cluster, ClusterSpec, Process, ProcessSpec, variables};
use tokio::process::Command;

use crate::BINARY;

const STORAGE: &str = "http://127.0.0.1:1/bucket";

/// Runs a command in `dir`, which is also its home. Gives its exit code and its errors.
async fn run(dir: &Path, variables: &[(&str, &str)], args: &[&str]) -> (i32, String) {
    let mut command = Command::new(BINARY);
    command.env_clear().env("HOME", dir).envs(variables.iter().copied());
    let output = command.args(args).current_dir(dir).output().await.unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
}

/// A node whose port is taken, so that it ends even if it accepts its settings.
async fn run_node(dir: &Path, variables: &[(&str, &str)], flags: &[&str]) -> (i32, String) {
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let listen = taken.local_addr().unwrap().to_string();
    let args = [&["node", "--storage", STORAGE, "--listen", &listen], flags].concat();
    run(dir, variables, &args).await
}

/// The text as other editors and shells save it, each form with its name.
fn saved_forms(text: &str) -> [(&'static str, Vec<u8>); 6] {
    let marked = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let padded = text.lines().map(|line| format!("  {line} \n"));
    [
        ("UTF-8 with a byte order mark", marked.clone().into()),
        ("UTF-16 LE", marked.encode_utf16().flat_map(u16::to_le_bytes).collect()),
        ("UTF-16 BE", marked.encode_utf16().flat_map(u16::to_be_bytes).collect()),
        ("carriage returns", text.replace('\n', "\r").into()),
        ("indented", padded.collect::<String>().into()),
        ("no last line end", text.trim_end().into()),
    ]
}

async fn cluster(dir: &TempDir, node_count: usize) -> Cluster {
    Cluster::start(ClusterSpec { node_count, ..ClusterSpec::new(BINARY, dir.path()) })
        .await
        .unwrap()
}

#[tokio::test]
async fn a_node_refuses_a_doubtful_value_by_name() {
    let dir = TempDir::new().unwrap();
    for (flag, value, cause) in [
        ("--lease", "1M", "minutes or months"),
        ("--flush-age", "1h 30M", "minutes or months"),
        ("--lease", "1h", "at most 5m"),
        ("--cache-size", "500", "such as 500MiB"),
        ("--flush-size", "16", "such as 16MiB"),
        ("--cache-dir", "off", "write `none`"),
        ("--cache-dir", "False", "write `none`"),
        ("--cache-dir", "$HOME/cache", "no shell has"),
        ("--cache-dir", "\"/cache\"", "no shell has"),
        ("--cache-dir", "~ann/cache", "no shell has"),
        ("--advertise", "http://node-1:7400", "host:port"),
        ("--advertise", "$(POD_IP):7400", "host:port"),
    ] {
        let (code, said) = run_node(dir.path(), &[], &[flag, value]).await;
        assert!(code == 2 && said.contains(flag) && said.contains(cause), "{value}: {said}");
    }
}

#[tokio::test]
async fn a_command_refuses_a_doubtful_value_by_name() {
    let dir = TempDir::new().unwrap();
    for (args, cause) in [
        ("stores --timeout 1M", "minutes or months"),
        ("stores --nodes 127.0.0.1", "host:port"),
        ("stores --nodes http://127.0.0.1:1", "host:port"),
        ("stores --nodes 127.0.0.1:1;127.0.0.1:2", "host:port"),
        ("drain 127.0.0.1", "host:port"),
        ("verify job --logs 127.0.0.1:1 --memory 512", "such as 512MiB"),
        ("import job --kafka 127.0.0.1:1 --store seen=30M", "minutes or months"),
        ("rebuild job/seen/0 --logs 127.0.0.1:1 --prefix-bytes 0 --retention 30M", "or months"),
        ("reset-placement --storage http://127.0.0.1:1/bucket --lease 0s", "at least 100ms"),
    ] {
        let args: Vec<_> = args.split(' ').collect();
        let (code, said) = run(dir.path(), &[("TIDEMARK_NODES", "127.0.0.1:1")], &args).await;
        assert!(code == 2 && said.contains(cause), "{args:?}: {said}");
    }
}

#[tokio::test]
async fn a_secret_in_the_wrong_place_is_not_quoted() {
    let dir = TempDir::new().unwrap();
    let token = format!("tidemark_s3cret{}", "0".repeat(58));
    let status = ["status", "--nodes", "127.0.0.1:1"];
    for token in [&token, "s3cret/0123456789-abcdef_ABCDEF="] {
        let (_, said) = run(dir.path(), &[("TIDEMARK_TOKEN_FILE", token)], &status).await;
        assert!(said.contains("looks like a token") && !said.contains("s3cret"), "{said}");
    }
    let help =
        Command::new(BINARY).args(["node", "--help"]).env("TIDEMARK_TOKEN_FILE", token).output();
    let help = String::from_utf8(help.await.unwrap().stdout).unwrap();
    assert!(help.contains("TIDEMARK_TOKEN_FILE") && !help.contains("s3cret"), "{help}");
    for line in [
        "security.protocol=SASL_PLAINTEXT sasl.password=s3cret",
        "sasl.mechanism=PLAIN,sasl.password = s3cret",
        "security.protocol=SSL password s3cret",
    ] {
        fs::write(dir.path().join("kafka"), line).unwrap();
        let position = ["position", "job", "--kafka", "127.0.0.1:1", "--kafka-config", "kafka"];
        let (_, said) = run(dir.path(), &[], &position).await;
        assert!(said.contains("is wrong") && !said.contains("s3cret"), "{said}");
    }
}

#[tokio::test]
async fn an_empty_variable_is_unset_and_a_switch_takes_the_usual_words() {
    let dir = TempDir::new().unwrap();
    let names = ["ADVERTISE", "CONFIG", "KEYRING", "TLS_CA", "LEASE", "INSECURE", "LOG_FORMAT"];
    let names = names.map(|name| format!("TIDEMARK_{name}"));
    let (_, said) = run_node(dir.path(), &names.each_ref().map(|it| (&it[..], "")), &[]).await;
    assert!(said.contains("cannot listen"), "{said}");

    // That address is checked, but the node ends before it listens there.
    let exposed = ["--http", "0.0.0.0:0"];
    for (values, expected) in [
        (&["1", "true", "TRUE", "yes", "on\r"][..], "cannot listen"),
        (&["0", "false", "No", "off", " "], "give --keyring"),
        (&["maybe"], "--insecure"),
    ] {
        for value in values {
            let (_, said) = run_node(dir.path(), &[("TIDEMARK_INSECURE", value)], &exposed).await;
            assert!(said.contains(expected), "{value}: {said}");
        }
    }
}

/// `chaos` reads the variables as a Rust job does, with `Credentials::from_env`.
#[tokio::test]
async fn a_rust_job_reads_its_variables_as_the_command_does() {
    let dir = TempDir::new().unwrap();
    let args = ["chaos", "--nodes=127.0.0.1:1", "--log=127.0.0.1:1", "--dir=chaos"];
    let in_home = format!("cannot use {}", dir.path().join("token").display());
    for (insecure, expected) in [("1", &in_home[..]), ("maybe", "TIDEMARK_INSECURE: it is true")] {
        let variables = [("TIDEMARK_TOKEN_FILE", "~/token\r"), ("TIDEMARK_INSECURE", insecure)];
        let (_, said) = run(dir.path(), &variables, &args).await;
        assert!(said.contains(expected), "{said}");
    }
}

#[tokio::test]
async fn no_log_level_hides_warnings_by_mistake() {
    let dir = TempDir::new().unwrap();
    let cluster = cluster(&dir, 0).await;
    // The default folder cannot be made in a file, which costs a warning.
    let file = dir.path().join("file");
    fs::write(&file, "").unwrap();
    for (index, level) in ["warning", "WARN ", "", "tidemrak=debug"].into_iter().enumerate() {
        let env = [("TIDEMARK_LOG", level), ("XDG_CACHE_HOME", file.to_str().unwrap())];
        let env = env.map(|(name, value)| (name.into(), value.into())).into();
        let spec = ProcessSpec { env, ..cluster.spec.node(index, &cluster.storage_url()) };
        let node = Process::start(spec).await.unwrap();
        let log = fs::read_to_string(&node.spec().log).unwrap();
        assert!(log.contains("running without a disk cache"), "{level}: {log}");
        node.terminate(crate::job::TIMEOUT).await;
    }
    for level in ["verbose", "tidemark=verbose"] {
        let (code, said) = run_node(dir.path(), &[("TIDEMARK_LOG", level)], &[]).await;
        assert!(code == 2 && said.contains("TIDEMARK_LOG"), "{level}: {said}");
    }
}

#[tokio::test]
async fn a_tilde_is_the_home_folder_and_none_has_any_case() {
    let dir = TempDir::new().unwrap();
    let (cluster, home) = (cluster(&dir, 0).await, dir.path().join("home"));
    let file = dir.path().join("node.toml");
    for (index, (value, is_cached)) in [("None", false), ("~/cache", true)].into_iter().enumerate()
    {
        fs::write(&file, format!("cache_dir = '{value}'")).unwrap();
        let env = [("HOME", &home), ("TIDEMARK_CONFIG", &file)];
        let env = env.map(|(name, path)| (name.into(), path.display().to_string())).into();
        let spec = ProcessSpec { env, ..cluster.spec.node(index, &cluster.storage_url()) };
        let node = Process::start(spec).await.unwrap();
        let log = fs::read_to_string(&node.spec().log).unwrap();
        assert_eq!(log.contains("opened the disk cache"), is_cached, "{value}: {log}");
        assert_eq!(home.join("cache").is_dir(), is_cached);
        node.terminate(crate::job::TIMEOUT).await;
    }
}

#[tokio::test]
async fn addresses_may_have_spaces_around_them() {
    let dir = TempDir::new().unwrap();
    let cluster = cluster(&dir, 1).await;
    let nodes = format!("127.0.0.1:1, {} ", cluster.nodes[0].address());
    assert_eq!(run(dir.path(), &[], &["stores", "--nodes", &nodes]).await, (0, String::new()));
    let seeds = tidemark_client::Config::new(format!("{nodes},").split(',')).seeds;
    assert_eq!(seeds, ["127.0.0.1:1".into(), cluster.nodes[0].address().to_string()]);
}

#[tokio::test]
async fn the_settings_file_is_read_however_it_was_saved() {
    let dir = TempDir::new().unwrap();
    let latin_1 = ("a comment in Latin-1", b"# Z\xfcrich\nmemory = '1KiB'".to_vec());
    for (form, bytes) in saved_forms("# Small.\nmemory = '1KiB'\n").into_iter().chain([latin_1]) {
        fs::write(dir.path().join("node.toml"), bytes).unwrap();
        let (_, said) = run_node(dir.path(), &[], &["--config", "node.toml"]).await;
        assert!(said.contains("--memory must be at least"), "{form}: {said}");
    }
    fs::write(dir.path().join("node.toml"), b"cache_dir = 'Z\xfcrich'").unwrap();
    let (code, said) = run_node(dir.path(), &[], &["--config", "node.toml"]).await;
    assert!(code == 2 && said.contains("--cache-dir") && said.contains("UTF-8"), "{said}");
}

#[tokio::test]
async fn tokens_keyrings_and_certificates_are_read_however_they_were_saved() {
    let dir = TempDir::new().unwrap();
    let spec = ClusterSpec { node_count: 0, ..ClusterSpec::new(BINARY, dir.path()) };
    let cluster = Cluster::start(spec.secured().unwrap()).await.unwrap();
    let secrets = cluster.spec.secrets.as_ref().unwrap();
    let files =
        "keyring.toml node.token admin.token ca.pem node.pem node.key client.pem client.key";
    let read = |name| (secrets.path(name), fs::read_to_string(secrets.path(name)).unwrap());
    let files: Vec<_> = files.split(' ').map(read).collect();
    let variables = variables(&secrets.credentials());
    let variables: Vec<_> = variables.iter().map(|(name, value)| (&name[..], &value[..])).collect();
    for (index, (form, _)) in saved_forms("").into_iter().enumerate() {
        for (path, text) in &files {
            fs::write(path, &saved_forms(text)[index].1).unwrap();
        }
        let node = Process::start(cluster.spec.node(index, &cluster.storage_url())).await;
        let node = node.unwrap_or_else(|error| panic!("{form}: {error}"));
        let (address, keyring) = (node.address().to_string(), files[0].0.to_str().unwrap());
        let add = ["token", "add", "more", "--right=monitor", "--keyring", keyring];
        for args in [&["stores", "--nodes", &address][..], &add] {
            let (code, said) = run(dir.path(), &variables, args).await;
            assert_eq!(code, 0, "{form}: {said}");
        }
        node.terminate(crate::job::TIMEOUT).await;
    }

    for (variable, cause) in [
        (("TIDEMARK_TOKEN", "'a-token'"), "in quotes"),
        (("TIDEMARK_TLS_SERVER_NAME", "tidemark:7400"), "server name"),
    ] {
        let variables = [&variables[..], &[variable]].concat();
        let (code, said) = run(dir.path(), &variables, &["stores", "--nodes=127.0.0.1:1"]).await;
        assert!(code != 4 && said.contains(cause), "{said}");
    }
}

#[tokio::test]
async fn kafka_properties_are_read_however_they_were_saved() {
    let dir = TempDir::new().unwrap();
    let import = async |bytes: &[u8]| {
        fs::write(dir.path().join("kafka"), bytes).unwrap();
        let args = "import job --nodes 127.0.0.1:1 --kafka 127.0.0.1:1 --kafka-config kafka";
        run(dir.path(), &[], &args.split(' ').collect::<Vec<_>>()).await.1
    };
    // librdkafka refuses this value before it connects, which shows what it was given.
    let text = "# A comment.\n! Another.\nclient.id: a=b\nsecurity.protocol = pigeon\n";
    for (form, bytes) in saved_forms(text) {
        let said = import(&bytes).await;
        assert!(
            said.contains("security.protocol") && said.contains("\"pigeon\""),
            "{form}: {said}"
        );
    }
    for (text, cause) in [
        (&b"sasl.password=\"s3cret\""[..], "line 1 of kafka has its value in quotes"),
        (b"sasl.password=s3cret\xe9", "line 1 of kafka is not UTF-8"),
        (b"sasl.password=s3cret\nsasl.password=2", "line 2 of kafka sets sasl.password again"),
        (b"sasl.password s3cret:", "line 1 of kafka is not NAME=VALUE"),
    ] {
        let said = import(text).await;
        assert!(said.contains(cause) && !said.contains("s3cret"), "{said}");
    }
}
