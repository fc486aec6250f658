//! Tells a refused login or handshake from an outage.
//!
//! librdkafka's calls only time out in either case. Why its connections fail shows in its log alone.

use std::time::Instant;

use parking_lot::Mutex;
use rdkafka::client::{Client, ClientContext};
use tidemark_client::LogError;

use crate::connection::librdkafka_ffi::take_connection_failures;
use crate::constants::{HANG_UP_PATIENCE, REFUSAL_CHECK_INTERVAL};

/// What one client's connections have met.
#[derive(Default)]
pub(crate) struct ConnectionFailures(Mutex<State>);

#[derive(Default)]
struct State {
    /// Then the properties are right, or once were.
    has_had_answer: bool,
    /// Since the last answer: a refusal, or else the latest.
    worst: Option<Failure>,
}

struct Failure {
    kind: Kind,
    line: String,
    first_seen: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Unreachable,
    /// As a broker does whose port has another protocol, but also a proxy with no broker behind it.
    HungUp,
    BadHandshake,
    BadLogin,
}

impl Kind {
    fn of(line: &str) -> Self {
        let has = |words: &[&str]| words.iter().any(|word| line.contains(word));
        match () {
            // The second is a TLS alert, read as the length of a response.
            () if has(&["Disconnected", "Invalid response size"]) => Self::HungUp,
            () if has(&["transport failure", "Timed out", "timed out"]) => Self::Unreachable,
            () if has(&["SASL authentication", "mechanism handshake"]) => Self::BadLogin,
            () if has(&["SSL handshake", "SSL routines"]) => Self::BadHandshake,
            () => Self::Unreachable,
        }
    }
}

impl State {
    fn note(&mut self, line: String) {
        let kind = Kind::of(&line);
        let stays =
            |old: &Failure| old.kind == kind || (old.kind > kind && old.kind > Kind::HungUp);
        if self.worst.as_ref().is_some_and(stays) {
            return;
        }
        if !self.has_had_answer && kind <= Kind::HungUp {
            tracing::warn!("waiting for Kafka: {line}");
        }
        self.worst = Some(Failure { kind, line, first_seen: Instant::now() });
    }

    fn refusal(&self) -> Option<LogError> {
        let Failure { kind, line, first_seen } = self.worst.as_ref()?;
        let advice = match kind {
            Kind::BadLogin => {
                "check sasl.mechanism, sasl.username and sasl.password, which take no quotes"
            }
            Kind::BadHandshake => "check the ssl properties",
            Kind::HungUp if !self.has_had_answer && first_seen.elapsed() >= HANG_UP_PATIENCE => {
                "the broker hangs up: check that security.protocol is that of its port"
            }
            Kind::HungUp | Kind::Unreachable => return None,
        };
        Some(LogError::Denied(format!("{advice} ({line})")))
    }
}

impl ConnectionFailures {
    /// Runs `call`, and names the cause if it fails for lack of a connection. Until Kafka's first answer, a
    /// refusal ends it at once. Later it has its time, since one broker of several may be at fault.
    pub(crate) async fn explain<T>(
        &self,
        client: &Client<impl ClientContext>,
        call: impl Future<Output = Result<T, LogError>>,
    ) -> Result<T, LogError> {
        let update = || {
            let mut state = self.0.lock();
            take_connection_failures(client).into_iter().for_each(|line| state.note(line));
            state
        };
        let first_refusal = async {
            while !self.0.lock().has_had_answer {
                tokio::time::sleep(REFUSAL_CHECK_INTERVAL).await;
                if let Some(refusal) = update().refusal() {
                    return refusal;
                }
            }
            std::future::pending().await
        };
        let outcome = tokio::select! {
            outcome = call => outcome,
            refusal = first_refusal => return Err(refusal),
        };
        let mut state = update();
        let Err(LogError::Unavailable(why)) = outcome else {
            *state = State { has_had_answer: true, worst: None };
            return outcome;
        };
        let cause = state.worst.as_ref().map(|worst| format!(" ({})", worst.line));
        Err(state.refusal().unwrap_or(LogError::Unavailable(why + &cause.unwrap_or_default())))
    }
}
