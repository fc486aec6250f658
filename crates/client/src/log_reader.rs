//! Reads committed records from a log, and checks that they are those that were asked for.

use std::ops::Range;

use tidemark_protocol::{Ceiling, Offset, PartitionId, Segment};

use crate::constants::{LOG_READ_BYTES, RETRIES};
use crate::shared::Shared;
use crate::{Changelog, Error};

/// The next committed records from `from` on, where the log is known to be decided up to `until`.
/// The partition's timestamp ceiling is applied to them.
pub(crate) async fn read_log(
    client: &Shared,
    log: &dyn Changelog,
    source: (&PartitionId, Option<Ceiling>),
    from: Offset,
    until: Offset,
) -> Result<Segment, Error> {
    read_log_up_to(client, log, source, from..until, LOG_READ_BYTES).await
}

pub(crate) async fn read_log_up_to(
    client: &Shared,
    log: &dyn Changelog,
    (id, ceiling): (&PartitionId, Option<Ceiling>),
    Range { start: from, end: until }: Range<Offset>,
    max_bytes: u64,
) -> Result<Segment, Error> {
    let ceiling = ceiling.filter(|ceiling| from < ceiling.end);
    let until = ceiling.map_or(until, |ceiling| until.min(ceiling.end));
    let (deadline, mut backoff) = (client.env.now() + client.config.timeout, RETRIES);
    let max_bytes = max_bytes.min(client.config.tail_bytes).max(1);
    loop {
        let Segment { start, end, records } = log.read(id, from, until, max_bytes as usize).await?;
        if start != from || end < from || end > until {
            return Err(Error::Corrupt(format!(
                "asked for offsets {from} to {until} of {id}, the log gave {start} to {end}"
            )));
        }
        if end > from {
            let records = if let Some(it) = ceiling { it.apply(records) } else { records };
            return Ok(Segment { start, end, records });
        }
        if client.env.now() >= deadline {
            return Err(Error::Retry(format!("the log of {id} gives nothing beyond {from} yet")));
        }
        backoff.wait(&client.env).await;
    }
}
