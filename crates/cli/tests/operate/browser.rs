//! Chromium, driven through WebDriver.

use std::process::Stdio;

use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidemark_access::Credentials;
use tidemark_harness::Port;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::{eventually, http_client, tool};

pub struct Browser {
    driver: Child,
    url: String,
    _profile: TempDir,
}

impl Browser {
    pub async fn start() -> Self {
        let (mut command, profile) =
            (Command::new(tool("chromedriver").await), TempDir::new().unwrap());
        // Given port 0, it takes one that is free on IPv6, and ends if that is taken on IPv4.
        let port = Port::reserve().unwrap();
        command
            .arg(format!("--port={}", port.address.port()))
            .env("TMPDIR", profile.path())
            .stdout(Stdio::piped())
            .process_group(0);
        let mut driver = command.spawn().unwrap();
        let mut lines = BufReader::new(driver.stdout.take().unwrap()).lines();
        let mut line = String::new();
        while !line.contains("started successfully") {
            let next = lines.next_line().await.unwrap();
            line = next.unwrap_or_else(|| panic!("chromedriver has ended: {line}"));
        }
        let mut args = vec![
            "--headless",
            "--disable-gpu",
            "--disable-dev-shm-usage",
            "--window-size=1400,1000",
        ];
        args.extend(["--disable-background-networking", "--disable-component-update"]);
        args.extend(geteuid().is_root().then_some("--no-sandbox"));
        let wanted = json!({
            "acceptInsecureCerts": true,
            "goog:chromeOptions": {"args": args},
            "goog:loggingPrefs": {"browser": "SEVERE"},
        });
        let mut browser =
            Self { driver, url: format!("http://{}", port.address), _profile: profile };
        let session =
            browser.post("session", json!({"capabilities": {"alwaysMatch": wanted}})).await;
        browser.url += &format!("/session/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    async fn post(&self, path: &str, body: Value) -> Value {
        let (url, nothing) = (format!("{}/{path}", self.url), Credentials::default());
        let (status, reply) =
            http_client::send("POST", &url, &nothing, body.to_string()).await.unwrap();
        assert_eq!(status, 200, "{path}: {reply}");
        serde_json::from_str::<Value>(&reply).unwrap()["value"].take()
    }

    pub async fn open(&self, url: &str) {
        self.post("url", json!({"url": url})).await;
    }

    /// In `expression`, `all(selector)` gives elements, and `text(selector)` what they say.
    pub async fn evaluate(&self, expression: &str) -> Value {
        let script = format!(
            "const all = (selector) => [...document.querySelectorAll(selector)];
            const text = (selector) => all(selector).map((it) => it.innerText).join(' ');
            return {expression};"
        );
        self.post("execute/sync", json!({"script": script, "args": []})).await
    }

    pub async fn until(&self, condition: &str) {
        eventually(condition, async || match self.evaluate(condition).await {
            Value::Bool(true) => Ok(()),
            _ => Err(self.evaluate("text('body')").await),
        })
        .await;
    }

    pub async fn point_at(&self, selector: &str) {
        let place = self.evaluate(&format!("all('{selector}')[0].getBoundingClientRect()")).await;
        let [x, y] = ["x", "y"].map(|axis| place[axis].as_f64().unwrap() as u64 + 4);
        let steps = json!([{"type": "pointerMove", "x": x, "y": y}]);
        self.post(
            "actions",
            json!({"actions": [{"type": "pointer", "id": "mouse", "actions": steps}]}),
        )
        .await;
    }

    pub async fn prefer(&self, scheme: &str) {
        let params = json!({"features": [{"name": "prefers-color-scheme", "value": scheme}]});
        self.post(
            "goog/cdp/execute",
            json!({"cmd": "Emulation.setEmulatedMedia", "params": params}),
        )
        .await;
    }

    /// Scripts that threw, fetches that failed, and whatever the page's policy blocked.
    pub async fn errors(&self) -> Value {
        self.post("se/log", json!({"type": "browser"})).await
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let group = self.driver.id().and_then(|id| Pid::from_raw(id as i32));
        group.inspect(|&group| _ = kill_process_group(group, Signal::KILL));
    }
}
