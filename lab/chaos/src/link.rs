//! A TCP proxy that can be cut in either direction.
//!
//! A cut delays bytes, as a network that loses packets does. When it heals they arrive late, unless
//! the connections are broken first.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

const CHUNK_BYTES: usize = 32 << 10;

/// What a cut stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cut {
    Requests,
    Answers,
    Both,
}

#[derive(Default)]
struct State {
    target: Option<SocketAddr>,
    cut: Option<Cut>,
    /// A request that contains any of these cuts the link for requests, itself included.
    cut_patterns: &'static [&'static str],
    /// A request that contains this waits so long. It holds up only its own connection.
    slowed: Option<(&'static str, Duration)>,
    /// Whether the cut has delayed any bytes.
    has_delayed: bool,
    /// Counts breaks. A connection ends when this changes.
    breaks: u64,
}

pub(crate) struct Link {
    pub address: SocketAddr,
    state: Arc<watch::Sender<State>>,
}

impl Link {
    /// Serves for as long as the runtime does. It forwards nothing until it has a destination.
    pub async fn open() -> std::io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let link = Self { address: listener.local_addr()?, state: Arc::default() };
        let state = link.state.clone();
        tokio::spawn(async move {
            loop {
                if let Ok((caller, _)) = listener.accept().await {
                    tokio::spawn(carry(caller, state.clone()));
                }
            }
        });
        Ok(link)
    }

    pub async fn to(target: SocketAddr) -> std::io::Result<Self> {
        let link = Self::open().await?;
        link.set_destination(target);
        Ok(link)
    }

    pub fn set_destination(&self, target: SocketAddr) {
        self.state.send_modify(|state| state.target = Some(target));
    }

    pub fn cut(&self, cut: Cut) {
        self.state.send_modify(|state| state.cut = Some(cut));
    }

    pub fn cut_at(&self, cut_patterns: &'static [&'static str]) {
        self.state.send_modify(|state| state.cut_patterns = cut_patterns);
    }

    pub fn slow_down(&self, pattern: &'static str, delay: Duration) {
        self.state.send_modify(|state| state.slowed = Some((pattern, delay)));
    }

    pub fn has_delayed_bytes(&self) -> bool {
        self.state.borrow().has_delayed
    }

    /// Ends the cut, and returns whether it delayed any bytes.
    pub fn heal(&self, break_connections: bool) -> bool {
        let has_delayed = self.has_delayed_bytes();
        self.state.send_modify(|state| {
            let breaks = state.breaks + u64::from(break_connections);
            *state = State { target: state.target, breaks, ..State::default() };
        });
        has_delayed
    }
}

async fn carry(mut caller: TcpStream, state: Arc<watch::Sender<State>>) -> std::io::Result<()> {
    let (target, breaks) = {
        let state = state.borrow();
        (state.target, state.breaks)
    };
    let mut callee = TcpStream::connect(target.ok_or(std::io::ErrorKind::NotConnected)?).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    let both = futures::future::join(
        pump(from_caller, to_callee, Cut::Requests, &state),
        pump(from_callee, to_caller, Cut::Answers, &state),
    );
    let mut changes = state.subscribe();
    tokio::select! {
        biased;
        _ = changes.wait_for(|state| state.breaks != breaks) => Ok(()),
        _ = both => Ok(()),
    }
}

async fn pump(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    way: Cut,
    state: &watch::Sender<State>,
) {
    let is_cut = |state: &State| state.cut.is_some_and(|cut| cut == way || cut == Cut::Both);
    let mut buffer = vec![0; CHUNK_BYTES];
    loop {
        let len = from.read(&mut buffer).await.unwrap_or(0);
        let chunk = &buffer[..len];
        let contains = |wire: &&str| chunk.windows(wire.len()).any(|part| part == wire.as_bytes());
        let slowed = state.borrow().slowed.filter(|it| way == Cut::Requests && contains(&it.0));
        if let Some((_, delay)) = slowed {
            let mut changes = state.subscribe();
            drop(tokio::time::timeout(delay, changes.wait_for(|it| it.slowed.is_none())).await);
        }
        let mut delayed = false;
        state.send_if_modified(|state| {
            if way == Cut::Requests && state.cut_patterns.iter().any(contains) {
                state.cut = Some(Cut::Requests);
            }
            delayed = is_cut(state);
            state.has_delayed |= delayed && len > 0;
            false
        });
        if delayed {
            drop(state.subscribe().wait_for(|state| !is_cut(state)).await);
        }
        if len == 0 || to.write_all(chunk).await.is_err() {
            return drop(to.shutdown().await);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::until;

    #[tokio::test]
    async fn a_one_way_cut_holds_a_request_back_and_lets_an_answer_pass() {
        let server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let link = Link::to(server.local_addr().unwrap()).await.unwrap();
        link.cut_at(&["DELETE"]);
        let mut caller = TcpStream::connect(link.address).await.unwrap();
        let (mut callee, _) = server.accept().await.unwrap();
        caller.write_all(b"DELETE").await.unwrap();
        assert!(until(Duration::from_secs(60), || link.has_delayed_bytes()).await);
        callee.write_u8(7).await.unwrap();
        assert_eq!(caller.read_u8().await.unwrap(), 7);
        assert!(callee.try_read(&mut [0]).is_err());
        drop(caller);
        assert!(link.heal(false));
        let mut late = Vec::new();
        callee.read_to_end(&mut late).await.unwrap();
        assert_eq!(late, b"DELETE");
    }
}
