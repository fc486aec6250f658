//! The control: a bare echo process beside the nodes, which some workers ping on each tick. It does
//! no work, so its latency is the share of the tail that the machines and the network cause.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_harness::{Cluster, Process, ProcessSpec};

use crate::constants::{CONTROL_TIMEOUT, WORKERS_PER_PINGER};
use crate::latencies::Latencies;
use crate::machines::Counters;
use crate::schedule::Ticker;
use crate::{sampler, transport};

/// An echo process answers this byte with its machine's [`Counters`].
pub(crate) const ASK_FOR_COUNTERS: u8 = 1;

/// Sends back each ping of each connection, on a thread of its own. Ends only with an error.
pub fn echo(listener: &TcpListener) -> io::Result<()> {
    loop {
        let (stream, _) = listener.accept()?;
        thread::spawn(move || {
            stream.set_nodelay(true)?;
            let mut byte = [0];
            while (&stream).read(&mut byte)? > 0 {
                match byte {
                    [ASK_FOR_COUNTERS] => {
                        (&stream).write_all(&transport::frame(&Counters::read())?)?
                    }
                    _ => (&stream).write_all(&byte)?,
                }
            }
            anyhow::Ok(())
        });
    }
}

/// Starts an echo process on this machine, on the nodes' `cores` if they have their own.
pub(crate) async fn start_echo(cluster: &Cluster, cores: &[usize]) -> Result<Process> {
    let echo = cluster.spec.process("echo", ["bench-echo"]);
    Process::start(ProcessSpec { server: true, cores: cores.into(), ..echo }).await
}

/// The echo process that a worker pings, if any. Each has a pinger, while there are workers enough.
pub(crate) fn echo_of(worker: u32, workers: u32, echoes: &[String]) -> Option<&str> {
    let pingers = (workers.div_ceil(WORKERS_PER_PINGER) as usize).max(echoes.len());
    echoes.iter().cycle().take(pingers).nth(worker as usize).map(String::as_str)
}

/// What pingers measured.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pings {
    /// For each tick, from when it was due until an echo came back.
    pub latencies: Latencies,
    /// What the pinging threads used. It is left out of the workers' CPU.
    pub cpu: Duration,
}

impl Pings {
    pub fn add(&mut self, other: &Self) {
        self.latencies.add(&other.latencies);
        self.cpu += other.cpu;
    }
}

/// Pings until it is dropped. It has a thread of its own, so that the worker's own work is not in
/// its latency, and its CPU can be counted apart. The default one pings nothing.
#[derive(Default)]
pub(crate) struct Pinger(Arc<Mutex<Pings>>);

/// A pinger's connection, which is made before the load so that a wrong address fails the run.
pub(crate) struct EchoConnection(TcpStream, SocketAddr);

impl EchoConnection {
    pub fn open(echo: &str) -> Result<Self> {
        let stream = TcpStream::connect(echo);
        let stream = stream.with_context(|| format!("cannot reach the echo process at {echo}"))?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(CONTROL_TIMEOUT))?;
        let address = stream.peer_addr()?;
        Ok(Self(stream, address))
    }

    /// Ticks count from `origin`.
    pub fn start_pinging(self, origin: Instant, ticks: Ticker) -> Pinger {
        let pinger = Pinger::default();
        let pings = Arc::downgrade(&pinger.0);
        thread::spawn(move || {
            // A scenario may destroy the machine. The other echo processes still count.
            if let Err(error) = ping_loop(&self.0, origin, ticks, &pings) {
                tracing::warn!("no longer pinging the echo process at {}: {error}", self.1);
            }
        });
        pinger
    }
}

impl Pinger {
    /// What it has measured since the last call.
    pub fn take(&self) -> Pings {
        std::mem::take(&mut self.0.lock())
    }
}

fn ping_loop(
    mut stream: &TcpStream,
    origin: Instant,
    ticks: Ticker,
    pings: &Weak<Mutex<Pings>>,
) -> io::Result<()> {
    let (mut due, mut cpu_before) = (ticks.after(origin.elapsed()), sampler::thread_cpu());
    loop {
        thread::sleep(due.saturating_sub(origin.elapsed()));
        let sent = origin.elapsed();
        stream.write_all(&[0])?;
        stream.read_exact(&mut [0])?;
        let (answered, cpu) = (origin.elapsed(), sampler::thread_cpu());
        let Some(pings) = pings.upgrade() else { return Ok(()) };
        let mut pings = pings.lock();
        pings.cpu += cpu - std::mem::replace(&mut cpu_before, cpu);
        due = record(&mut pings.latencies, ticks, due, sent, answered);
    }
}

/// Pings are open-loop, as reads are: one answers all the ticks that were due when it was sent.
/// Gives the first tick that it did not answer.
fn record(
    latencies: &mut Latencies,
    ticks: Ticker,
    mut due: Duration,
    sent: Duration,
    answered: Duration,
) -> Duration {
    while due <= sent {
        latencies.record(answered - due);
        due = ticks.after(due);
    }
    due
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_counts_for_every_tick_that_fell_due_in_it() {
        let (ms, mut latencies) = (Duration::from_millis, Latencies::default());
        let ticks = Ticker::staggered(ms(4), 0, 1);
        assert_eq!(record(&mut latencies, ticks, ms(4), ms(4), ms(21)), ms(8));
        assert_eq!(record(&mut latencies, ticks, ms(8), ms(21), ms(22)), ms(24));
        let sorted = [0.2, 0.4, 0.6, 0.8, 1.0].map(|at| latencies.ms(at - 0.1).unwrap().floor());
        assert_eq!(sorted, [2.0, 6.0, 10.0, 14.0, 17.0]);
    }

    #[test]
    fn every_echo_process_is_pinged_and_most_workers_ping_none() {
        let pinged = |workers, echoes: &[&str]| {
            let echoes: Vec<_> = echoes.iter().map(ToString::to_string).collect();
            (0..workers).filter_map(|it| echo_of(it, workers, &echoes)).collect::<String>()
        };
        assert_eq!(pinged(2, &["a"]), "a");
        assert_eq!(pinged(150, &["a", "b"]), "ababab");
        assert_eq!(pinged(8, &["a", "b", "c"]), "abc");
        assert_eq!(pinged(8, &[]), "");
    }
}
