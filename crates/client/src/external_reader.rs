//! External reads, which come from outside a task. The primary answers them, from what it has applied.
//! While that is silent, the standby answers those that name an offset which is durable.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tidemark_env::Instant;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_protocol::{
    MAX_READS_PER_REQUEST, Name, Offset, Page, PartitionId, QueryRef, Reason, ResultRef,
    SnapshotId, TARGET_MESSAGE_BYTES, check_key,
};
use tidemark_rpc::{CallError, Lane};

use crate::constants::{ASK_STANDBY_AFTER, MAX_DEAD_ROWS, RETRIES, STANDBY_TIMEOUT, UNPIN_TIMEOUT};
use crate::error::reason;
use crate::family::Member;
use crate::route::{IfBusy, Node, Router};
use crate::shared::Shared;
use crate::{Error, Range, Row, StoreSpec};

/// A node, and its last word.
type Replied = (Arc<Node>, Result<reply::Body, CallError>);

/// A result, and the one offset at which all of it was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct At<T> {
    /// The offset.
    pub offset: Offset,
    /// The result.
    pub value: T,
}

/// Reads one partition from outside its task. Of one without a log, it reads the last snapshot that is marked
/// complete.
#[derive(Clone)]
pub struct Reader {
    router: Arc<Router>,
    store: Name,
    at_least: Offset,
    /// 0, unless it reads as an owner does.
    incarnation: u64,
    snapshot: Option<SnapshotId>,
    /// See [`Reader::patient`].
    is_patient: bool,
    member: Option<Member>,
    /// Of the family that it takes the partition for, or 0.
    members_id: u64,
    wait: Duration,
    timeout: Duration,
}

impl Reader {
    pub(crate) fn new(client: &Shared, id: PartitionId, at_least: Offset, wait: Duration) -> Self {
        let (router, timeout) = (client.router(&id.task), client.config.timeout);
        let (store, incarnation, snapshot, is_patient) = (id.store, 0, None, false);
        Self {
            router,
            store,
            at_least,
            incarnation,
            snapshot,
            is_patient,
            member: None,
            members_id: 0,
            wait,
            timeout,
        }
    }

    /// Reads one of the partition's snapshots, in place of its present state. Once that is released, reads
    /// fail with [`Error::Invalid`].
    #[must_use]
    pub fn at_snapshot(self, id: SnapshotId) -> Self {
        Self { snapshot: Some(id), ..self }
    }

    /// Reads one member of the `family` that the partition is, with that member's own keys. Reads fail
    /// with [`Error::Invalid`] unless it has the members and the prefix that its job declares.
    pub fn member(self, family: &StoreSpec, name: &str) -> Result<Self, Error> {
        let members_id = family.settings()?.members_id();
        Ok(Self { member: Some(family.member(name)?), members_id, ..self })
    }

    /// Reads durable state, as an owner does. So it also sees a store that is only half filled.
    pub(crate) fn of_incarnation(self, incarnation: u64) -> Self {
        Self { incarnation, ..self }
    }

    /// For a scan that must end, even on a node that refuses other reads for want of GETs.
    pub(crate) fn patient(self) -> Self {
        Self { is_patient: true, ..self }
    }

    /// One value.
    pub async fn get(&self, key: &[u8]) -> Result<At<Option<Bytes>>, Error> {
        let At { offset, mut value } = self.multi_get(&[Bytes::copy_from_slice(key)]).await?;
        Ok(At { offset, value: value.pop().flatten() })
    }

    /// Several values: as many as one request may ask for, which is 4,096.
    pub async fn multi_get(&self, keys: &[Bytes]) -> Result<At<Vec<Option<Bytes>>>, Error> {
        let tagged = |member: Member| {
            let tagged =
                keys.iter().map(|key| member.key(key).map(|it| Bytes::copy_from_slice(&it)));
            tagged.collect::<Result<Vec<_>, _>>()
        };
        let tagged = self.member.map(tagged).transpose()?;
        let keys = tagged.as_deref().unwrap_or(keys);
        keys.iter().try_for_each(|key| check_key(key))?;
        if keys.len() > MAX_READS_PER_REQUEST {
            let message =
                format!("{} keys are over the limit of {MAX_READS_PER_REQUEST}", keys.len());
            return Err(Error::Invalid(message));
        }
        let (mut answer, view) = self.first(Lane::Quick, first_keys(keys)).await?;
        let mut values = Vec::with_capacity(keys.len());
        loop {
            let (found, left) = (answer.lookups.len(), keys.len() - values.len());
            if found > left || (found == 0 && left > 0) {
                return Err(Error::malformed("it does not answer what was asked"));
            }
            values.extend(answer.lookups.into_iter().map(|lookup| lookup.value));
            if found == left {
                return Ok(At { offset: view.offset, value: values });
            }
            answer = view.read(first_keys(&keys[values.len()..])).await?;
        }
    }

    /// The rows of a range of any length, a page in memory at a time. If the primary is lost on
    /// the way, the stream ends in [`Error::Retry`].
    pub async fn scan(
        &self,
        range: Range,
    ) -> Result<At<BoxStream<'static, Result<Row, Error>>>, Error> {
        let Some(member) = self.member else { return self.scan_partition(range).await };
        let At { offset, value } = self.scan_partition(member.range(&range)).await?;
        Ok(At { offset, value: member.rows(value, range.limit) })
    }

    async fn scan_partition(
        &self,
        range: Range,
    ) -> Result<At<BoxStream<'static, Result<Row, Error>>>, Error> {
        range.check()?;
        if range.is_empty() {
            let offset = self.multi_get(&[]).await?.offset;
            return Ok(At { offset, value: stream::empty().boxed() });
        }
        let read =
            |range: &Range| wire::StoreRead { ranges: vec![range.to_wire()], ..Default::default() };
        let (answer, view) = self.first(Lane::Bulk, read(&range)).await?;
        let offset = view.offset;
        let pages = stream::try_unfold(Some((view, range, Some(answer))), move |next| async move {
            let Some((view, range, answer)) = next else { return Ok::<_, Error>(None) };
            let answer = match answer {
                Some(answer) => answer,
                None => view.read(read(&range)).await?,
            };
            let page = checked_page(&range, only(answer.pages)?)?;
            let next = range.after(&page, page.live_rows()).map(|rest| (view, rest, None));
            let row = |row: wire::Row| Ok(Row { key: row.key, value: row.value });
            let rows: Vec<_> = page.unpacked().map(row).collect();
            Ok(Some((stream::iter(rows), next)))
        });
        Ok(At { offset, value: pages.try_flatten().boxed() })
    }

    fn request(&self, read: wire::StoreRead, wait: Duration) -> request::Body {
        let (task, store) = (&self.router.task, self.store.as_str().into());
        let snapshot = SnapshotId::number_or_zero(self.snapshot);
        let read = wire::StoreRead {
            incarnation: self.incarnation,
            members_id: self.members_id,
            snapshot,
            patient: self.is_patient,
            ..read
        };
        request::Body::Read(wire::Read {
            packed: true,
            queries: Bytes::new(),
            skip_cold: false,
            is_cut_off: false,
            max_dead_rows: MAX_DEAD_ROWS,
            job: task.job.as_str().into(),
            task: task.index,
            stores: vec![wire::StoreRead { store, at_least: self.at_least.0, pin: true, ..read }],
            wait_ms: wait.as_millis().try_into().unwrap_or(u32::MAX),
        })
    }

    /// The first answer, and the view from which to read what it leaves out.
    async fn first(
        &self,
        lane: Lane,
        read: wire::StoreRead,
    ) -> Result<(wire::Answer, View), Error> {
        let until = self.router.env().now() + self.wait;
        let attempt = |left| self.attempt(lane, read.clone(), until, left);
        let timeout = self.wait.saturating_add(self.timeout);
        let (node, reply) = self.router.persist(timeout, IfBusy::TimeOut, attempt).await?;
        let answer = only_answer(reply?)?;
        let offset = Offset(answer.offset);
        let view = View { reader: self.clone(), node, lane, id: answer.view, offset };
        if offset < self.at_least {
            return Err(Error::malformed("it is below the offset that was named"));
        }
        if self.snapshot.is_some_and(|id| id.number() != answer.snapshot) {
            return Err(Error::Invalid(
                "its node knows no snapshots: upgrade the nodes first".into(),
            ));
        }
        Ok((answer, view))
    }

    /// The outer error is worth another try. The inner one says that the wait is over.
    async fn attempt(
        &self,
        lane: Lane,
        read: wire::StoreRead,
        until: Instant,
        limit: Duration,
    ) -> Result<Replied, CallError> {
        let (env, primary) = (self.router.env(), self.router.primary(limit).await?);
        let body = self.request(read, until - env.now());
        let mut ask_primary = pin!(self.router.call(&primary, lane, body.clone(), limit));
        let reply = match env.timeout(ASK_STANDBY_AFTER, &mut ask_primary).await {
            Ok(Err(error @ (CallError::Unreachable(_) | CallError::TimedOut))) => {
                return self.ask_standby(lane, body, limit).await.ok_or(error);
            }
            Ok(reply) => reply,
            Err(_) => tokio::select! {
                biased;
                reply = ask_primary => reply,
                Some(answer) = self.ask_standby(lane, body, limit) => return Ok(answer),
            },
        };
        match reply {
            Err(error) if reason(&error) != Some(Reason::Behind) || env.now() < until => Err(error),
            reply => Ok((primary.clone(), reply)),
        }
    }

    /// It refuses unless it has the offset, and finds the primary silent too. Only a primary's refusal counts.
    async fn ask_standby(
        &self,
        lane: Lane,
        body: request::Body,
        limit: Duration,
    ) -> Option<Replied> {
        let is_wanted =
            self.at_least > Offset::ZERO && self.snapshot.is_none() && self.incarnation == 0;
        let standby = self.router.route().standby.clone().filter(|_| is_wanted)?;
        let answer =
            self.router.nodes.call(&standby, lane, body, limit.min(STANDBY_TIMEOUT)).await.ok()?;
        // It may be the primary by now.
        self.router.refresh_in_background();
        Some((standby, Ok(answer)))
    }
}

/// The state that an answer was read from. Its node keeps it until this is dropped.
struct View {
    reader: Reader,
    node: Arc<Node>,
    /// A view belongs to one stream.
    lane: Lane,
    /// 0 if the answer left nothing out.
    id: u64,
    offset: Offset,
}

impl View {
    /// Waits out a busy primary, since starting over would only add to its load.
    async fn read(&self, read: wire::StoreRead) -> Result<wire::Answer, Error> {
        let Reader { router, timeout, .. } = &self.reader;
        let body = self.reader.request(wire::StoreRead { view: self.id, ..read }, Duration::ZERO);
        let (env, mut backoff) = (router.env(), RETRIES);
        let give_up = env.now() + *timeout;
        let is_passing = |error: &CallError| match reason(error) {
            Some(Reason::Unavailable) => self.reader.is_patient,
            other => other == Some(Reason::Busy),
        };
        let answer = loop {
            match router.nodes.call(&self.node, self.lane, body.clone(), *timeout).await {
                Err(error) if is_passing(&error) && env.now() < give_up => {
                    backoff.wait(env).await;
                }
                reply => break only_answer(reply?)?,
            }
        };
        if answer.offset != self.offset.0 {
            return Err(Error::Retry(
                "the primary no longer has the state that was being read".into(),
            ));
        }
        Ok(answer)
    }
}

impl Drop for View {
    fn drop(&mut self) {
        if self.id == 0 {
            return;
        }
        let (nodes, node, lane) = (self.reader.router.nodes.clone(), self.node.clone(), self.lane);
        let unpin = request::Body::Unpin(wire::Unpin { view: self.id });
        // If this is lost, the primary lets the view go after a while.
        let unpin = async move { _ = nodes.call(&node, lane, unpin, UNPIN_TIMEOUT).await };
        self.reader.router.env().detach(unpin);
    }
}

/// A read of the first of `keys`, as many as fit one request.
fn first_keys(keys: &[Bytes]) -> wire::StoreRead {
    let mut size_bytes = 0;
    let fits = |key: &&Bytes| {
        size_bytes += key.len();
        size_bytes <= TARGET_MESSAGE_BYTES
    };
    let first: Vec<_> = keys.iter().take_while(fits).cloned().collect();
    wire::StoreRead { more_keys: first.len() < keys.len(), keys: first, ..Default::default() }
}

fn only_answer(reply: reply::Body) -> Result<wire::Answer, Error> {
    match reply {
        reply::Body::Answers(answers) => only(answers.stores),
        _ => Err(Error::malformed("it does not answer a read")),
    }
}

fn only<T>(items: Vec<T>) -> Result<T, Error> {
    let [item] =
        items.try_into().map_err(|_| Error::malformed("it does not answer what was asked"))?;
    Ok(item)
}

/// `page`, if it can be the start of `range`.
fn checked_page(range: &Range, page: wire::Page) -> Result<Page, Error> {
    let fits = |Page { rows, more }: &Page| {
        ResultRef { query: 0, rows: rows.bytes(), more: *more }
            .fits(QueryRef::Range(0, range.as_ref()))
    };
    let page = Page::from_wire(page).ok().filter(fits);
    page.ok_or_else(|| Error::malformed("a page does not fit its range"))
}
