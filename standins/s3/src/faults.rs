//! Fault injection: latency, errors, throttling, outages and lost answers.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::constants::DELAY_MAX;
use crate::counts::Kind;

/// How the server misbehaves. The default is not at all. A rate is a chance from 0 to 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// How long each request takes, besides its bytes.
    pub latency: Latency,
    /// How fast each request's bytes travel.
    pub bytes_per_s: Option<u64>,
    /// How fast the bytes of all requests together travel, in each direction.
    pub total_bytes_per_s: Option<u64>,
    /// The same for each [`Relay`](crate::Relay) whose first server this is.
    pub relay_bytes_per_s: Option<u64>,
    /// Requests that fail with 500 and change nothing.
    pub error_rate: f64,
    /// No request is served.
    pub outage: Option<Outage>,
    /// Reads of one prefix past this many a second get 503 SlowDown.
    pub prefix_reads_per_s: Option<u32>,
    /// Writes to one prefix past this many a second get 503 SlowDown.
    pub prefix_writes_per_s: Option<u32>,
    /// Reads of one bucket past this many a second get 503 SlowDown, whatever their prefixes.
    pub bucket_reads_per_s: Option<u32>,
    /// The same for writes.
    pub bucket_writes_per_s: Option<u32>,
    /// Writes that are applied, but whose answer is lost.
    pub lost_answer_rate: f64,
    /// Puts that fail at once for their caller, and are carried out later all the same.
    pub late_put_rate: f64,
    /// The longest that such a put is delayed.
    #[serde(with = "humantime_serde")]
    pub late_put_delay: Duration,
    /// Deletes get 403 AccessDenied, as under a policy that lacks the right.
    pub denies_deletes: bool,
}

/// What a request meets during an outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    /// Its connection is closed.
    Refuse,
    /// It waits until the outage ends or its caller gives up.
    Hang,
}

/// A range of delays, written `20ms..200ms`, or `20ms` for a fixed one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Latency {
    /// The shortest.
    pub min: Duration,
    /// The longest.
    pub max: Duration,
}

/// The fault that was drawn for one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DrawnFault {
    Served,
    Throttled,
    Failed,
    Denied,
    AnswerLost,
    Late(Duration),
}

impl Faults {
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        let rates = [self.error_rate, self.lost_answer_rate, self.late_put_rate];
        ensure!(rates.iter().all(|rate| (0.0..=1.0).contains(rate)), "a rate is from 0 to 1");
        ensure!(
            ![self.bytes_per_s, self.total_bytes_per_s, self.relay_bytes_per_s].contains(&Some(0)),
            "the bandwidth cannot be 0"
        );
        ensure!(self.latency.max.max(self.late_put_delay) <= DELAY_MAX, "a delay is at most a day");
        Ok(())
    }

    pub(crate) fn draw(&self, kind: Kind) -> DrawnFault {
        let happens = |rate| fastrand::f64() < rate;
        if happens(self.error_rate) {
            DrawnFault::Failed
        } else if kind == Kind::Delete && self.denies_deletes {
            DrawnFault::Denied
        } else if kind == Kind::Put && happens(self.late_put_rate) {
            DrawnFault::Late(self.late_put_delay.mul_f64(fastrand::f64()))
        } else if kind.writes() && happens(self.lost_answer_rate) {
            DrawnFault::AnswerLost
        } else {
            DrawnFault::Served
        }
    }

    pub(crate) fn draw_latency(&self) -> Duration {
        let Latency { min, max } = self.latency;
        min + max.saturating_sub(min).mul_f64(fastrand::f64())
    }

    pub(crate) fn travel_time(&self, size_bytes: u64) -> Duration {
        let seconds = self.bytes_per_s.map_or(0.0, |rate| size_bytes as f64 / rate as f64);
        Duration::from_secs_f64(seconds)
    }
}

impl FromStr for Faults {
    type Err = anyhow::Error;

    /// Reads JSON, as in `{"error_rate": 0.1}`.
    fn from_str(json: &str) -> anyhow::Result<Self> {
        let faults: Self = serde_json::from_str(json)?;
        faults.check()?;
        Ok(faults)
    }
}

impl FromStr for Latency {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (min, max) = text.split_once("..").unwrap_or((text, text));
        let (min, max) = (humantime::parse_duration(min)?, humantime::parse_duration(max)?);
        ensure!(min <= max, "the shorter time comes first, as in 20ms..200ms");
        Ok(Self { min, max })
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [min, max] = [self.min, self.max].map(humantime::format_duration);
        write!(f, "{min}..{max}")
    }
}

impl TryFrom<String> for Latency {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}

impl From<Latency> for String {
    fn from(latency: Latency) -> Self {
        latency.to_string()
    }
}
