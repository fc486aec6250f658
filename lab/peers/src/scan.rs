use anyhow::Result;
use tidemark_payments::{CARD_KEY_BYTES, Table};

use crate::Database;

/// Visits a table's rows in the order of the job's keys, less those from before `oldest_ms`.
pub async fn scan(
    database: &dyn Database,
    table: Table,
    oldest_ms: u64,
    mut visit: impl FnMut(&[u8], &[u8]) + Send,
) -> Result<()> {
    if table != Table::History {
        return database.scan(table, oldest_ms, &mut visit).await;
    }
    let mut events: Vec<(Vec<u8>, Vec<u8>)> = Vec::new();
    let mut turn_round = |events: &mut Vec<(Vec<u8>, Vec<u8>)>| {
        events.drain(..).rev().for_each(|(key, value)| visit(&key, &value));
    };
    let mut gather = |key: &[u8], value: &[u8]| {
        if events.last().is_some_and(|last| !key.starts_with(&last.0[..CARD_KEY_BYTES])) {
            turn_round(&mut events);
        }
        events.push((key.into(), value.into()));
    };
    database.scan(table, oldest_ms, &mut gather).await?;
    turn_round(&mut events);
    Ok(())
}
