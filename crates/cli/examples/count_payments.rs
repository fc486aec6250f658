//! A whole job: count each card's payments, exactly once. Stop it anywhere and run it again.
//!
//! Start `tidemark dev --dir D`, then `cargo run --example count_payments NODE_ADDR LOG_ADDR`.

use std::sync::Arc;

use anyhow::Context;
use tidemark_client::{Client, Config, Credentials, Range, Store, StoreSpec, TaskId, Timestamp};
use tidemark_log::LogClient;

const COUNTS: Store = Store(0);
const CARDS: [&str; 3] = ["amber", "blue", "coral"];

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let address = |index| std::env::args().nth(index).context("give NODE_ADDR and LOG_ADDR");
    let credentials = Credentials::from_env()?;
    let client = Client::new(Config { credentials, ..Config::new([address(1)?]) });
    let log = Arc::new(LogClient::new([address(2)?]));
    let mut task = client.open(TaskId::new("count", 0)?, log, &[StoreSpec::new("counts")]).await?;

    // The input is the payments 0 to 2,999. The task goes on from its last commit.
    for payment in task.position().unwrap_or(0)..3000 {
        let card = CARDS[payment as usize % CARDS.len()].as_bytes();
        let count: u64 = match task.get(COUNTS, card).await? {
            Some(count) => str::from_utf8(&count)?.parse()?,
            None => 0,
        };
        task.put(COUNTS, card, (count + 1).to_string().as_bytes(), Timestamp(payment))?;
        if (payment + 1) % 100 == 0 {
            task.commit(payment + 1).await?;
        }
    }
    // The commits are safe in the log. This brings the store up to date too, for other readers.
    task.flush().await?;
    for row in task.range(COUNTS, Range::all()).await? {
        println!("{}: {}", str::from_utf8(&row.key)?, str::from_utf8(&row.value)?);
    }
    Ok(())
}
