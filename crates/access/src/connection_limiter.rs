//! Accepts connections, and limits their number and the memory of their buffers.
//!
//! A connection is unauthenticated until it has sent a valid token. Those have their own limit and
//! a short timeout, so they never evict an authenticated one. At a limit, the principal that uses
//! the most loses a connection.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt::Display;
use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::atomic::{
    AtomicBool, AtomicU64,
    Ordering::{Relaxed, SeqCst},
};
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_env::Env;
use tidemark_limits::MemoryLedger;
use tidemark_protocol::Name;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};

use crate::constants::{
    ACCEPT_RETRY_DELAY, AUTHENTICATION_TIMEOUT, FEW_UNAUTHENTICATED, LEAST_BUFFER_BYTES,
    MAX_ANONYMOUS_CALLS, REVOCATION_GRACE, SMALL_GROWTH_BYTES,
};
use crate::{Authenticator, Caller, Login, Socket, Unauthenticated};

/// The limits of one port, over all its callers.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionLimits {
    /// Authenticated connections.
    pub connections: usize,
    /// Connections that have not sent a valid token yet.
    pub unauthenticated: usize,
    /// The sum of all their [`Buffer`]s.
    pub buffer_bytes: u64,
}

/// The identity that quotas are kept for: a token or, without authentication, an IP address.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Principal {
    /// All callers with the token of this name.
    Token(Name),
    /// All callers from this address.
    Host(IpAddr),
}

/// Why a call is rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejected {
    /// It has no valid token.
    #[error(transparent)]
    Unauthenticated(#[from] Unauthenticated),
    /// The connection limit is reached, and its principal has no less than a fair share.
    #[error("this node is at its connection limit, and this caller already has its fair share")]
    TooManyConnections,
}

/// One port's connections. Clones share them.
#[derive(Clone)]
pub struct ConnectionLimiter(Arc<Shared>);

struct Shared {
    auth: Authenticator,
    capacity: ConnectionLimits,
    ledger: MemoryLedger,
    all: Mutex<Connections>,
    buffer_bytes: AtomicU64,
    /// The same with those of evicted connections, which are freed only when their tasks next run.
    live_buffer_bytes: AtomicU64,
    evicted: AtomicU64,
    rejected: AtomicU64,
}

#[derive(Default)]
struct Connections {
    next_id: u64,
    unauthenticated: ConnectionSet,
    authenticated: ConnectionSet,
}

/// Each principal's connections, oldest first.
#[derive(Default)]
struct ConnectionSet {
    principals: BTreeMap<Principal, BTreeMap<u64, Arc<Entry>>>,
    len: usize,
}

/// The limiter's state for one connection.
struct Entry {
    id: u64,
    host: IpAddr,
    /// Set once it is authenticated.
    principal: OnceLock<Principal>,
    /// Its first login. The connection is closed when that is revoked.
    login: watch::Sender<Option<Login>>,
    /// `None` once it is being closed, and no longer counts toward the limit.
    buffer_bytes: Mutex<Option<u64>>,
    anonymous_calls: Arc<Semaphore>,
    is_closed: AtomicBool,
    closed: Notify,
}

impl ConnectionSet {
    fn insert(&mut self, principal: Principal, entry: Arc<Entry>) {
        self.principals.entry(principal).or_default().insert(entry.id, entry);
        self.len += 1;
    }

    fn remove(&mut self, principal: &Principal, id: u64) -> bool {
        let Some(entries) = self.principals.get_mut(principal) else { return false };
        let was_present = entries.remove(&id).is_some();
        if entries.is_empty() {
            self.principals.remove(principal);
        }
        self.len -= usize::from(was_present);
        was_present
    }

    /// The oldest connection of the principal that has most, and how many that principal has.
    fn next_victim(&self) -> Option<(Arc<Entry>, usize)> {
        let age = |entries: &BTreeMap<u64, _>| std::cmp::Reverse(entries.keys().next().copied());
        let entries =
            self.principals.values().max_by_key(|entries| (entries.len(), age(entries)))?;
        Some((entries.values().next()?.clone(), entries.len()))
    }

    /// The connection with the most buffered bytes, of the principal with the most.
    fn heaviest(&self) -> Option<Arc<Entry>> {
        let held = |entry: &Arc<Entry>| entry.buffer_bytes.lock().unwrap_or(0);
        let entries =
            self.principals.values().max_by_key(|it| it.values().map(held).sum::<u64>())?;
        entries.values().max_by_key(|entry| held(entry)).cloned()
    }
}

impl Shared {
    /// Removes the entry at once. The socket closes a moment later.
    fn close(&self, all: &mut Connections, entry: &Entry) {
        match entry.principal.get() {
            Some(principal) => all.authenticated.remove(principal, entry.id),
            None => all.unauthenticated.remove(&Principal::Host(entry.host), entry.id),
        };
        self.buffer_bytes.fetch_sub(entry.buffer_bytes.lock().take().unwrap_or(0), Relaxed);
        entry.is_closed.store(true, SeqCst);
        entry.closed.notify_waiters();
    }

    /// As [`Shared::close`], to make room for another.
    fn evict(&self, all: &mut Connections, entry: &Entry) {
        self.close(all, entry);
        self.evicted.fetch_add(1, Relaxed);
    }

    /// Evicts unauthenticated connections until no more than `most` are left.
    fn evict_unauthenticated(&self, all: &mut Connections, most: usize) {
        while all.unauthenticated.len > most
            && let Some((entry, _)) = all.unauthenticated.next_victim()
        {
            self.evict(all, &entry);
        }
    }

    fn unauthenticated_limit(&self) -> usize {
        let most = self.capacity.unauthenticated;
        if self.ledger.free_bytes() < 0 { most.min(FEW_UNAUTHENTICATED) } else { most }
    }

    /// Whether the process has no memory left for `buffer_bytes`.
    fn is_out_of_memory(&self, buffer_bytes: &AtomicU64) -> bool {
        self.ledger.urgent_bytes() < 0 && buffer_bytes.load(Relaxed) > LEAST_BUFFER_BYTES
    }

    fn are_buffers_full(&self) -> bool {
        self.buffer_bytes.load(Relaxed) > self.capacity.buffer_bytes
            || self.is_out_of_memory(&self.buffer_bytes)
    }

    /// Evicts the connections with the largest buffers until the total is within the limit.
    fn evict_until_buffers_fit(&self) {
        let mut all = self.all.lock();
        while self.are_buffers_full()
            && let Some(entry) = all.authenticated.heaviest()
        {
            self.evict(&mut all, &entry);
        }
    }
}

impl ConnectionLimiter {
    /// With no connections. Their buffers are entered in `ledger`.
    pub fn new(auth: Authenticator, capacity: ConnectionLimits, ledger: MemoryLedger) -> Self {
        let (all, buffer_bytes, live_buffer_bytes, evicted, rejected) = Default::default();
        Self(Arc::new(Shared {
            auth,
            capacity,
            ledger,
            all,
            buffer_bytes,
            live_buffer_bytes,
            evicted,
            rejected,
        }))
    }

    /// Runs `serve` for each connection once its handshake is done, and drops it when the
    /// connection is closed or evicted. Dropping this future stops new connections only.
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
                    let (connection, serve) = (self.register(from), serve.clone());
                    env.detach(connection.serve(env.clone(), socket, move |a, b| serve(a, b)));
                    // Lets evicted connections close their sockets.
                    tidemark_env::yield_now().await;
                }
                Err(error) => {
                    tracing::debug!("cannot accept a connection: {error}");
                    env.sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    fn register(&self, from: SocketAddr) -> ConnectionHandle {
        let mut all = self.0.all.lock();
        self.0.evict_unauthenticated(&mut all, self.0.unauthenticated_limit().saturating_sub(1));
        all.next_id += 1;
        let (principal, login, is_closed, closed) = Default::default();
        let (id, host, buffer_bytes) = (all.next_id, from.ip(), Mutex::new(Some(0)));
        let anonymous_calls = Arc::new(Semaphore::new(MAX_ANONYMOUS_CALLS));
        let entry = Arc::new(Entry {
            id,
            host,
            principal,
            login,
            buffer_bytes,
            anonymous_calls,
            is_closed,
            closed,
        });
        all.unauthenticated.insert(Principal::Host(host), entry.clone());
        ConnectionHandle { limiter: self.0.clone(), entry }
    }

    /// The limit on buffers, divided among the open connections, unauthenticated ones included.
    pub fn even_share_bytes(&self) -> u64 {
        let all = self.0.all.lock();
        self.0.capacity.buffer_bytes
            / (all.unauthenticated.len + all.authenticated.len).max(1) as u64
    }

    /// What each principal's connections have in buffers.
    pub fn buffer_bytes(&self) -> BTreeMap<Principal, u64> {
        let all = self.0.all.lock();
        let held = |entry: &Arc<Entry>| entry.buffer_bytes.lock().unwrap_or(0);
        let principals = all.authenticated.principals.iter();
        principals.map(|(who, entries)| (who.clone(), entries.values().map(held).sum())).collect()
    }

    /// Evicts all connections of `principal`.
    pub fn evict(&self, principal: &Principal) {
        let mut all = self.0.all.lock();
        let entries = all.authenticated.principals.get(principal).cloned().unwrap_or_default();
        entries.values().for_each(|entry| self.0.evict(&mut all, entry));
    }

    /// Counters and gauges, each name ending in its unit.
    pub fn metrics(&self) -> Vec<(&'static str, u64)> {
        let all = self.0.all.lock();
        vec![
            ("open_connections", all.authenticated.len as u64),
            ("unauthenticated_connections", all.unauthenticated.len as u64),
            ("evicted_connections", self.0.evicted.load(Relaxed)),
            ("rejected_connections", self.0.rejected.load(Relaxed)),
            ("connection_buffer_bytes", self.0.buffer_bytes.load(Relaxed)),
        ]
    }
}

/// One connection.
#[derive(Clone)]
pub struct ConnectionHandle {
    limiter: Arc<Shared>,
    entry: Arc<Entry>,
}

impl ConnectionHandle {
    async fn serve<F: Future<Output = ()>>(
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
                // TLS has refused the caller. A probe that only connects ends in another kind of error.
                Err(error) if error.kind() == std::io::ErrorKind::InvalidData => {
                    self.log_failed_login(&error)
                }
                Err(error) => tracing::debug!(from = %self.entry.host, "TLS failed: {error}"),
            }
        };
        tokio::select! {
            biased;
            () = self.closed() => {}
            () = served => self.limiter.close(&mut self.limiter.all.lock(), &self.entry),
        }
    }

    /// Closes the connection if it does not authenticate in time, or once its token is revoked.
    async fn expire(self, env: Env) {
        if let Ok(login) = env.timeout(AUTHENTICATION_TIMEOUT, self.admitted()).await {
            login.revoked().await;
            env.sleep(REVOCATION_GRACE).await;
        }
        self.limiter.close(&mut self.limiter.all.lock(), &self.entry);
    }

    /// Completes with its first login.
    pub(crate) async fn admitted(&self) -> Login {
        let mut logins = self.entry.login.subscribe();
        let first = logins.wait_for(Option::is_some).await.ok().and_then(|login| login.clone());
        first.expect("the handle keeps the sender")
    }

    /// The principal of its first valid token, if it has shown one.
    pub fn owner(&self) -> Option<&Principal> {
        self.entry.principal.get()
    }

    /// Checks one call's `authorization`, as [`Authenticator::check`] does. The first valid one
    /// authenticates the connection.
    pub fn admit(&self, authorization: Option<&[u8]>) -> Result<Login, Rejected> {
        let (limiter, entry) = (&self.limiter, &self.entry);
        let login =
            limiter.auth.check(authorization).inspect_err(|why| self.log_failed_login(why))?;
        let mut all = limiter.all.lock();
        if entry.principal.get().is_some() {
            return Ok(login);
        }
        let principal = self.principal(&login);
        if all.authenticated.len >= limiter.capacity.connections {
            let own = all.authenticated.principals.get(&principal).map_or(0, BTreeMap::len);
            let Some((other, _)) =
                all.authenticated.next_victim().filter(|(_, most)| *most > own + 1)
            else {
                limiter.rejected.fetch_add(1, Relaxed);
                return Err(Rejected::TooManyConnections);
            };
            limiter.evict(&mut all, &other);
        }
        if !all.unauthenticated.remove(&Principal::Host(entry.host), entry.id) {
            return Err(Rejected::TooManyConnections);
        }
        all.authenticated.insert(entry.principal.get_or_init(|| principal).clone(), entry.clone());
        entry.login.send_replace(Some(login.clone()));
        Ok(login)
    }

    /// Who calls on this connection with `login`, for the audit log.
    pub fn caller(&self, login: &Login) -> Caller {
        Caller { host: self.entry.host, token: login.name().cloned() }
    }

    /// Tells the audit log of a request that `login` does not allow.
    pub fn log_denial(&self, login: &Login, why: &dyn Display) {
        self.limiter.auth.refusals().note(&self.caller(login), "a request is denied", why);
    }

    fn log_failed_login(&self, why: &dyn Display) {
        self.limiter.auth.refusals().note(
            &self.caller(&Login::ANONYMOUS),
            "a login has failed",
            why,
        );
    }

    /// Call it before reading what may take memory. While the process is out of that, only a few
    /// connections may be without a token. Returns whether this one may go on.
    pub(crate) fn may_read(&self) -> bool {
        if self.owner().is_some() {
            return true;
        }
        let limiter = &self.limiter;
        limiter.evict_unauthenticated(&mut limiter.all.lock(), limiter.unauthenticated_limit());
        !self.is_closed()
    }

    /// A permit for a call that needs no token, unless the connection is at its limit of those.
    pub fn anonymous_call(&self) -> Option<OwnedSemaphorePermit> {
        self.entry.anonymous_calls.clone().try_acquire_owned().ok()
    }

    /// The principal that a call with this login is charged to.
    pub fn principal(&self, login: &Login) -> Principal {
        login.name().map_or(Principal::Host(self.entry.host), |name| Principal::Token(name.clone()))
    }

    /// Whether it has been closed or evicted. If so, its tasks should allocate no more.
    pub fn is_closed(&self) -> bool {
        self.entry.is_closed.load(SeqCst)
    }

    async fn closed(&self) {
        let notified = self.entry.closed.notified();
        if !self.is_closed() {
            notified.await;
        }
    }

    /// Runs `serve` until it ends or the connection is closed. On a thread that serves many, that frees an
    /// evicted one before the next takes as much, and waits for no other thread.
    pub async fn until_closed(&self, serve: impl Future<Output = ()>) {
        let (mut closed, mut serve) = (pin!(self.closed()), pin!(serve));
        poll_fn(|cx| {
            let has_ended =
                closed.as_mut().poll(cx).is_ready() || serve.as_mut().poll(cx).is_ready();
            if has_ended || self.is_closed() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    /// Counts memory that is held for this connection, which must have been admitted.
    pub fn buffer(&self, bytes: u64) -> Buffer {
        let mut buffer = Buffer { connection: self.clone(), bytes: 0 };
        buffer.resize(bytes);
        buffer
    }

    /// As [`ConnectionHandle::buffer`], for memory that is allocated later, where nothing can refuse it.
    ///
    /// An evicted connection keeps such memory until its thread next runs, and each thread may have one.
    /// So this one is evicted too, if with theirs the buffers are over the limit by half.
    pub fn reserve(&self, bytes: u64) -> Buffer {
        let (limiter, buffer) = (&self.limiter, self.buffer(bytes));
        let limit_bytes = limiter.capacity.buffer_bytes;
        if limiter.live_buffer_bytes.load(Relaxed).saturating_sub(limit_bytes) > limit_bytes / 2
            && !self.is_closed()
        {
            limiter.evict(&mut limiter.all.lock(), &self.entry);
        }
        buffer
    }

    /// The same `bytes`, which count as a [`Buffer`] until their last slice is dropped.
    pub fn counted(&self, bytes: Bytes) -> Bytes {
        let buffer = self.buffer(bytes.len() as u64);
        keeping(bytes, buffer)
    }
}

/// The same `bytes`, which keep `guard` until their last slice is dropped.
pub fn keeping(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Keeping<T>(Bytes, T);

    impl<T> AsRef<[u8]> for Keeping<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(Keeping(bytes, guard))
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

    /// If this exceeds the limit, the connection with the largest buffers is evicted, which may be
    /// this one.
    pub fn resize(&mut self, bytes: u64) {
        let (ConnectionHandle { limiter, entry }, before) =
            (&self.connection, std::mem::replace(&mut self.bytes, bytes));
        if bytes == before {
            return;
        }
        let change = bytes.wrapping_sub(before);
        if let Some(held) = entry.buffer_bytes.lock().as_mut() {
            *held = held.wrapping_add(change);
            limiter.buffer_bytes.fetch_add(change, Relaxed);
        }
        limiter.live_buffer_bytes.fetch_add(change, Relaxed);
        limiter.ledger.recharge(before, bytes);
        if bytes > before && limiter.are_buffers_full() {
            limiter.evict_until_buffers_fit();
        }
        // Evicting others frees nothing yet, so a flood would go on growing meanwhile.
        if bytes > before + SMALL_GROWTH_BYTES
            && limiter.is_out_of_memory(&limiter.live_buffer_bytes)
            && !self.connection.is_closed()
        {
            limiter.evict(&mut limiter.all.lock(), entry);
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AuthConfig;

    /// No buffer is dropped, as if the threads of evicted connections did not run.
    #[test]
    fn evicted_connections_that_are_not_freed_yet_bound_what_others_reserve() {
        const LIMIT_BYTES: u64 = 32 << 20;
        const CALL_BYTES: u64 = 250 << 10;
        let auth = Authenticator::load(AuthConfig::default()).unwrap();
        let limits =
            ConnectionLimits { connections: 20, unauthenticated: 20, buffer_bytes: LIMIT_BYTES };
        let limiter = ConnectionLimiter::new(auth, limits, MemoryLedger::new(1 << 30, 0));
        let connect = || {
            let connection = limiter.register(([127, 0, 0, 1], 1).into());
            connection.admit(None).unwrap();
            connection
        };
        let mut calls = Vec::new();
        for connection in (0..20).map(|_| connect()) {
            let reserved = (0..125).map(|_| connection.reserve(CALL_BYTES));
            calls.extend(reserved.take_while(|_| !connection.is_closed()));
        }
        let held_bytes: u64 = calls.iter().map(Buffer::bytes).sum();
        assert!(held_bytes <= LIMIT_BYTES * 3 / 2, "calls hold {} MiB", held_bytes >> 20);

        calls.clear();
        let connection = connect();
        let _call = connection.reserve(CALL_BYTES);
        assert!(!connection.is_closed());
    }
}
