//! Parses keys and prints rows, by the serdes that the flags name. No I/O.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use serde_json::{Value, json};
use tidemark_client::Offset;
use tidemark_protocol::JobRow;

use crate::console_io::Output;
use crate::exit_code::Exit;
use crate::operate::key_format::KeyFormat;

/// RFC 3339 has no later year than 9999.
const YEAR_10000_MS: u64 = 253_402_300_800_000;

#[derive(Clone, Copy, clap::Args)]
pub struct RowFormat {
    #[command(flatten)]
    bytes: KeyFormat,
    /// Which of Kafka's serdes wrote the keys. For any other, give their bytes [default: string]
    #[arg(long, value_name = "SERDE")]
    key_serde: Option<Serde>,
    /// The same for values
    #[arg(long, value_name = "SERDE")]
    value_serde: Option<Serde>,
    #[command(flatten)]
    pub output: Output,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Serde {
    String,
    #[value(alias = "int")]
    Integer,
    Long,
    Double,
}

impl RowFormat {
    /// Whether the flags say how a key that is typed becomes bytes.
    pub fn names_key_serde(self) -> bool {
        self.key_serde.is_some() || self.bytes.hex
    }

    /// The error does not quote the key.
    pub fn parse_key(self, text: &str) -> Result<Vec<u8>> {
        let bytes = match self.key_serde.unwrap_or(Serde::String) {
            Serde::String => return self.bytes.parse(text),
            Serde::Integer => text.parse().ok().map(|it| i32::to_be_bytes(it).into()),
            Serde::Long => text.parse().ok().map(|it| i64::to_be_bytes(it).into()),
            Serde::Double => text.parse().ok().map(|it| f64::to_be_bytes(it).into()),
        };
        bytes
            .ok_or_else(|| Exit::Usage.because("the key is not such a number as --key-serde names"))
    }

    pub fn key(self, key: &[u8]) -> Result<String> {
        self.show(key, self.key_serde, "key")
    }

    fn show(self, bytes: &[u8], serde: Option<Serde>, part: &str) -> Result<String> {
        let shown = match serde.unwrap_or(Serde::String) {
            Serde::String => Ok(self.bytes.show(bytes)),
            Serde::Integer => bytes.try_into().map(|it| i32::from_be_bytes(it).to_string()),
            Serde::Long => bytes.try_into().map(|it| i64::from_be_bytes(it).to_string()),
            Serde::Double => bytes.try_into().map(|it| f64::from_be_bytes(it).to_string()),
        };
        let why = || format!("a {part} has {} bytes, so --{part}-serde is wrong", bytes.len());
        shown.map_err(|_| Exit::Usage.because(why()))
    }

    /// The times of its window or session, and its value, with tabs between them.
    pub fn times_and_value(self, row: &JobRow) -> Result<String> {
        let times = row.start_ms.into_iter().chain(row.end_ms).map(|ms| date(ms) + "\t");
        Ok(times.chain([self.show(&row.value, self.value_serde, "value")?]).collect())
    }

    pub fn json(self, row: &JobRow, partition: Option<u32>, offset: Offset) -> Result<Value> {
        let value = self.show(&row.value, self.value_serde, "value")?;
        let mut json = json!({"offset": offset, "key": self.key(&row.key)?, "value": value});
        for (name, number) in [
            ("partition", partition.map(i64::from)),
            ("start_ms", row.start_ms),
            ("end_ms", row.end_ms),
            ("timestamp_ms", row.timestamp_ms),
        ] {
            number.inspect(|&number| json[name] = number.into());
        }
        Ok(json)
    }
}

pub fn date(ms: i64) -> String {
    match u64::try_from(ms) {
        Ok(ms @ ..YEAR_10000_MS) => {
            humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(ms)).to_string()
        }
        _ => ms.to_string(),
    }
}
