//! Takes connections, and keeps their number and their buffers within limits.
//!
//! A connection is a stranger until it has shown a token. Strangers have a room of their own and
//! little time, so no number of them displaces a caller who belongs. When a room or the memory is
//! full, whoever has most gives way.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::Env;
use tidemark_protocol::Name;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};

use crate::{Authenticator, Login, Socket, Unauthenticated};

/// How long a connection has for its handshake and its first token.
const STRANGER_LIMIT: Duration = Duration::from_secs(10);
/// A connection whose token is revoked stays this long, so that its streams can say why they end.
const FAREWELL: Duration = Duration::from_secs(1);
/// Calls that need no token, such as health checks, on one connection at once.
const MAX_ERRANDS: usize = 4;
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// What the callers of one port may have at once.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionLimits {
    /// Connections that have shown a token.
    pub connections: usize,
    /// Connections that have not, yet.
    pub unauthenticated: usize,
    /// What their [`Buffer`]s hold together.
    pub buffer_bytes: u64,
}

/// Those among whom room is shared: tokens, or where there is none, hosts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Principal {
    /// Whoever shows the token of this name.
    Token(Name),
    /// Whoever calls from this address.
    Host(IpAddr),
}

/// Why a call is turned away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// It has no good token.
    #[error(transparent)]
    Unauthenticated(#[from] Unauthenticated),
    /// There is no room for its connection.
    #[error("this node has all the connections that it takes, and this caller has its share")]
    TooManyConnections,
}

/// One port's connections. Clones share them.
#[derive(Clone)]
pub struct ConnectionLimiter(Arc<Shared>);

struct Shared {
    auth: Authenticator,
    capacity: ConnectionLimits,
    rooms: Mutex<Rooms>,
    buffer_bytes: AtomicU64,
    displaced: AtomicU64,
    turned_away: AtomicU64,
}

#[derive(Default)]
struct Rooms {
    next_id: u64,
    unauthenticated: Room,
    known: Room,
}

/// Each principal's connections, oldest first.
#[derive(Default)]
struct Room {
    principals: BTreeMap<Principal, BTreeMap<u64, Arc<Seat>>>,
    len: usize,
}

/// What the limiter knows of one connection.
struct Seat {
    id: u64,
    host: IpAddr,
    /// Set once it is no stranger.
    principal: OnceLock<Principal>,
    /// The first pass that it showed. The connection lasts no longer than that.
    login: watch::Sender<Option<Login>>,
    /// `None` once it has been told to leave, and counts no more.
    buffer_bytes: Mutex<Option<u64>>,
    anonymous_calls: Arc<Semaphore>,
    leave: Notify,
}

impl Room {
    fn enter(&mut self, principal: Principal, seat: Arc<Seat>) {
        self.principals.entry(principal).or_default().insert(seat.id, seat);
        self.len += 1;
    }

    fn remove(&mut self, principal: &Principal, id: u64) -> bool {
        let Some(seats) = self.principals.get_mut(principal) else { return false };
        let was_here = seats.remove(&id).is_some();
        if seats.is_empty() {
            self.principals.remove(principal);
        }
        self.len -= usize::from(was_here);
        was_here
    }

    /// The oldest connection of the principal that has most, and how many that principal has.
    fn first_to_go(&self) -> Option<(Arc<Seat>, usize)> {
        let age = |seats: &BTreeMap<u64, _>| std::cmp::Reverse(seats.keys().next().copied());
        let seats = self.principals.values().max_by_key(|seats| (seats.len(), age(seats)))?;
        Some((seats.values().next()?.clone(), seats.len()))
    }

    /// The connection that holds most, of the principal that holds most.
    fn heaviest(&self) -> Option<Arc<Seat>> {
        let held = |seat: &Arc<Seat>| seat.buffer_bytes.lock().unwrap_or(0);
        let seats = self.principals.values().max_by_key(|it| it.values().map(held).sum::<u64>())?;
        seats.values().max_by_key(|seat| held(seat)).cloned()
    }
}

impl Shared {
    /// Frees the seat at once. Its connection ends a moment later.
    fn dismiss(&self, rooms: &mut Rooms, seat: &Seat) {
        match seat.principal.get() {
            Some(principal) => rooms.known.remove(principal, seat.id),
            None => rooms.unauthenticated.remove(&Principal::Host(seat.host), seat.id),
        };
        self.buffer_bytes.fetch_sub(seat.buffer_bytes.lock().take().unwrap_or(0), Relaxed);
        seat.leave.notify_one();
    }

    /// As [`Shared::dismiss`], to make room for another.
    fn displace(&self, rooms: &mut Rooms, seat: &Seat) {
        self.dismiss(rooms, seat);
        self.displaced.fetch_add(1, Relaxed);
    }

    /// Ends the heaviest connections until the buffers fit.
    fn relieve(&self) {
        let mut rooms = self.rooms.lock();
        while self.buffer_bytes.load(Relaxed) > self.capacity.buffer_bytes
            && let Some(seat) = rooms.known.heaviest()
        {
            self.displace(&mut rooms, &seat);
        }
    }
}

impl ConnectionLimiter {
    /// With nobody inside.
    pub fn new(auth: Authenticator, capacity: ConnectionLimits) -> Self {
        let (rooms, buffer_bytes, displaced, turned_away) = Default::default();
        Self(Arc::new(Shared { auth, capacity, rooms, buffer_bytes, displaced, turned_away }))
    }

    /// Runs `serve` for each connection once its handshake is done, and drops it when the
    /// connection has to go. Dropping this future stops new connections only.
    pub async fn run<F: Future<Output = ()> + Send + 'static>(
        self,
        env: Env,
        listener: TcpListener,
        serve: impl Fn(Socket, ConnectionHandle) -> F + Send + Sync + 'static,
    ) -> Infallible {
        let serve = Arc::new(serve);
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    let (connection, serve) = (self.connection(from), serve.clone());
                    env.detach(connection.stay(env.clone(), socket, move |a, b| serve(a, b)));
                    // Lets those who were displaced close their sockets.
                    tidemark_env::yield_now().await;
                }
                Err(error) => {
                    tracing::debug!("cannot accept a connection: {error}");
                    env.sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    fn connection(&self, from: SocketAddr) -> ConnectionHandle {
        let mut rooms = self.0.rooms.lock();
        if rooms.unauthenticated.len >= self.0.capacity.unauthenticated
            && let Some((seat, _)) = rooms.unauthenticated.first_to_go()
        {
            self.0.displace(&mut rooms, &seat);
        }
        rooms.next_id += 1;
        let (principal, login, leave) = Default::default();
        let (id, host, buffer_bytes) = (rooms.next_id, from.ip(), Mutex::new(Some(0)));
        let anonymous_calls = Arc::new(Semaphore::new(MAX_ERRANDS));
        let seat =
            Arc::new(Seat { id, host, principal, login, buffer_bytes, anonymous_calls, leave });
        rooms.unauthenticated.enter(Principal::Host(host), seat.clone());
        ConnectionHandle { limiter: self.0.clone(), seat }
    }

    /// How many connections are open, unauthenticated included.
    pub fn connections(&self) -> usize {
        let rooms = self.0.rooms.lock();
        rooms.unauthenticated.len + rooms.known.len
    }

    /// Counters and gauges, each name ending in its unit.
    pub fn metrics(&self) -> Vec<(&'static str, u64)> {
        let rooms = self.0.rooms.lock();
        vec![
            ("open_connections", rooms.known.len as u64),
            ("unauthenticated_connections", rooms.unauthenticated.len as u64),
            ("evicted_connections", self.0.displaced.load(Relaxed)),
            ("rejected_connections", self.0.turned_away.load(Relaxed)),
            ("connection_buffer_bytes", self.0.buffer_bytes.load(Relaxed)),
        ]
    }
}

/// One connection.
#[derive(Clone)]
pub struct ConnectionHandle {
    limiter: Arc<Shared>,
    seat: Arc<Seat>,
}

impl ConnectionHandle {
    async fn stay<F: Future<Output = ()>>(
        self,
        env: Env,
        socket: TcpStream,
        serve: impl FnOnce(Socket, Self) -> F,
    ) {
        // In a task of its own, so that the connection's many wakeups do not poll it.
        let _expiring = env.spawn(self.clone().expire(env.clone()));
        let served = async {
            match self.limiter.auth.accept(socket).await {
                Ok(socket) => serve(socket, self.clone()).await,
                Err(error) => tracing::debug!(from = %self.seat.host, "TLS failed: {error}"),
            }
        };
        tokio::select! {
            biased;
            () = self.seat.leave.notified() => {}
            () = served => self.limiter.dismiss(&mut self.limiter.rooms.lock(), &self.seat),
        }
    }

    /// Ends the connection if it stays a stranger, or once its token is revoked.
    async fn expire(self, env: Env) {
        let mut passes = self.seat.login.subscribe();
        let first = async { passes.wait_for(Option::is_some).await.ok()?.clone() };
        if let Ok(Some(login)) = env.timeout(STRANGER_LIMIT, first).await {
            login.revoked().await;
            env.sleep(FAREWELL).await;
        }
        self.limiter.dismiss(&mut self.limiter.rooms.lock(), &self.seat);
    }

    /// Judges one call's `authorization`, as [`Authenticator::check`] does. After the first that is good, the
    /// connection is no stranger.
    pub fn admit(&self, authorization: Option<&[u8]>) -> Result<Login, Rejected> {
        let (limiter, seat) = (&self.limiter, &self.seat);
        let login = limiter.auth.check(authorization).inspect_err(|why| {
            tracing::debug!(from = %seat.host, "a caller is turned away: {why}");
        })?;
        let mut rooms = limiter.rooms.lock();
        if seat.principal.get().is_some() {
            return Ok(login);
        }
        let principal = self.principal(&login);
        if rooms.known.len >= limiter.capacity.connections {
            let own = rooms.known.principals.get(&principal).map_or(0, BTreeMap::len);
            let Some((other, _)) = rooms.known.first_to_go().filter(|(_, most)| *most > own + 1)
            else {
                limiter.turned_away.fetch_add(1, Relaxed);
                return Err(Rejected::TooManyConnections);
            };
            limiter.displace(&mut rooms, &other);
        }
        if !rooms.unauthenticated.remove(&Principal::Host(seat.host), seat.id) {
            return Err(Rejected::TooManyConnections);
        }
        rooms.known.enter(seat.principal.get_or_init(|| principal).clone(), seat.clone());
        seat.login.send_replace(Some(login.clone()));
        Ok(login)
    }

    /// A permit for a call that needs no token, unless the connection has a few of those already.
    pub fn anonymous_call(&self) -> Option<OwnedSemaphorePermit> {
        self.seat.anonymous_calls.clone().try_acquire_owned().ok()
    }

    /// Whom a call with this pass counts for.
    pub fn principal(&self, login: &Login) -> Principal {
        login.name().map_or(Principal::Host(self.seat.host), |name| Principal::Token(name.clone()))
    }

    /// Counts memory that is held for this connection, which must have been admitted.
    pub fn buffer(&self, bytes: u64) -> Buffer {
        let mut buffer = Buffer { connection: self.clone(), bytes: 0 };
        buffer.resize(bytes);
        buffer
    }
}

/// Memory that counts for a connection until this is dropped.
pub struct Buffer {
    connection: ConnectionHandle,
    bytes: u64,
}

impl Buffer {
    /// How much it counts.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// If this passes the capacity, the heaviest connection is ended, which may be its own.
    pub fn resize(&mut self, bytes: u64) {
        let (ConnectionHandle { limiter, seat }, before) =
            (&self.connection, std::mem::replace(&mut self.bytes, bytes));
        if bytes == before {
            return;
        }
        let change = bytes.wrapping_sub(before);
        let total = seat.buffer_bytes.lock().as_mut().map(|held| {
            *held = held.wrapping_add(change);
            limiter.buffer_bytes.fetch_add(change, Relaxed).wrapping_add(change)
        });
        if total.is_some_and(|total| total > limiter.capacity.buffer_bytes) {
            limiter.relieve();
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.resize(0);
    }
}
