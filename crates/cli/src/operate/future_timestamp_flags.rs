//! What `import` and `rebuild` do about records that are dated far in the future.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use humantime::parse_rfc3339_weak;
use tidemark_client::{Ceiling, Config, Timestamp};

use crate::flag_values::parse_stream_duration;

#[derive(clap::Args)]
pub struct TimestampArgs {
    /// Records now in the log that are dated after TIME keep their rows, but do not move stream
    /// time. TIME is `now`, or UTC as in 2027-01-31T12:00:00Z. The partition remembers it
    #[arg(long = "timestamp-ceiling", value_parser = parse_ceiling, value_name = "TIME")]
    pub ceiling: Option<Timestamp>,
    /// In a store with retention, stop before a record that is dated further than this ahead of
    /// this machine's clock [default: a tenth of the retention, and at most 1h]
    #[arg(long, value_parser = parse_stream_duration, value_name = "TIME")]
    max_timestamp_ahead: Option<Duration>,
}

impl TimestampArgs {
    pub fn config(&self, config: Config) -> Config {
        // In `Config`, zero stands for the default.
        let given = self.max_timestamp_ahead.map(|lead| lead.max(Duration::from_nanos(1)));
        Config { max_timestamp_ahead: given.unwrap_or(config.max_timestamp_ahead), ..config }
    }
}

fn parse_ceiling(text: &str) -> Result<Timestamp> {
    if text == "now" {
        return Ok(Ceiling::NOW);
    }
    let time = parse_rfc3339_weak(text).ok();
    let time = time.context("give `now`, or a time such as 2027-01-31T12:00:00Z")?;
    Ok(Timestamp(time.duration_since(SystemTime::UNIX_EPOCH)?.as_millis().try_into()?))
}
