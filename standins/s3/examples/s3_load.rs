//! Measures what a running `tidemark s3` carries, through the store's own client.
//!
//! `cargo run --profile optimized -p tidemark-s3 --example s3_load -- ADDRESS PID`

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::try_join_all;
use tidemark_env::Env;
use tidemark_s3::Control;
use tidemark_storage::{Bucket, Cloud, Condition};

#[tokio::main]
async fn main() -> Result<()> {
    let argument = |at| std::env::args().nth(at).context("give the server's address and its pid");
    let (address, pid) = (argument(1)?, argument(2)?);
    Control::new([address.parse()?]).create_bucket("load").await?;
    let bucket = Cloud::open(&format!("http://{address}/load"), Env::system())?;
    println!("{:<20} {:>10} {:>8} {:>18}", "", "requests/s", "MB/s", "server's us each");
    for (size, count, at_once) in
        [(32_000_000, 128, 16), (100_000, 20_000, 64), (1000, 200_000, 64)]
    {
        let body = Bytes::from(vec![7; size]);
        let path = |number| format!("{size}/{number}");
        let run = |what| Run { name: format!("{what} {size} B"), pid: &pid, count, at_once, size };
        let put =
            async |number| Ok(bucket.put(&path(number), body.clone(), Condition::None).await?);
        run("PUT").measure(put).await?;
        run("GET").measure(async |number| Ok(bucket.get(&path(number), None).await?)).await?;
        let began = Instant::now();
        let listed = bucket.list(&size.to_string()).await?;
        println!("LIST of {count}: {:.0?}", began.elapsed());
        bucket.delete(&listed.into_iter().map(|listed| listed.path).collect::<Vec<_>>()).await?;
    }
    Ok(())
}

struct Run<'a> {
    name: String,
    pid: &'a str,
    count: u64,
    at_once: usize,
    size: usize,
}

impl Run<'_> {
    async fn measure<T>(&self, request: impl AsyncFn(u64) -> Result<T>) -> Result<()> {
        let (began, cpu_before_us, next) = (Instant::now(), self.cpu_us()?, AtomicU64::new(0));
        let caller = async |_| {
            let numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            for number in numbers.take_while(|number| *number < self.count) {
                request(number).await?;
            }
            anyhow::Ok(())
        };
        try_join_all((0..self.at_once).map(caller)).await?;
        let per_s = self.count as f64 / began.elapsed().as_secs_f64();
        let each_us = (self.cpu_us()? - cpu_before_us) / self.count;
        let mb_per_s = per_s * self.size as f64 / 1e6;
        println!("{:<20} {per_s:>10.0} {mb_per_s:>8.0} {each_us:>18}", self.name);
        Ok(())
    }

    fn cpu_us(&self) -> Result<u64> {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.pid))?;
        let ticks =
            stat.split(' ').skip(13).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
        Ok(ticks * 1_000_000 / rustix::param::clock_ticks_per_second())
    }
}
