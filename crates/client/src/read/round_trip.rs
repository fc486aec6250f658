//! One round trip of an owner's queries, and the checks on what comes back.

use prost::Message;
use tidemark_protocol::wire::{self, reply};
use tidemark_protocol::{MAX_READS_PER_REQUEST, Offset, Page, TARGET_MESSAGE_BYTES};
use tidemark_rpc::Lane;

use super::hedge::Attempt;
use crate::constants::{MAX_QUICK_ROWS, READ_ATTEMPT_TIMEOUT};
use crate::owner::Owner;
use crate::{Error, Query, Range};

/// A node's answer to one query, without the overlay.
#[derive(Clone)]
pub(crate) struct Fetched {
    /// Of no use once the floor is above this.
    pub(crate) offset: Offset,
    pub(crate) found: Found,
}

#[derive(Clone)]
pub(crate) enum Found {
    Lookup(wire::Lookup),
    Page(Page),
}

impl Fetched {
    pub(crate) fn size_bytes(&self) -> usize {
        match &self.found {
            Found::Lookup(lookup) => lookup.encoded_len(),
            Found::Page(page) => page.rows.bytes().len(),
        }
    }
}

/// Asks a node. Gives an entry for each of the first queries; at least one of those is answered.
pub(crate) async fn fetch<'a>(
    owner: &Owner,
    queries: impl Iterator<Item = &'a Query> + Clone + Send + Sync,
) -> Result<Vec<Option<Fetched>>, Error> {
    let mut room_bytes = TARGET_MESSAGE_BYTES;
    let fitting = queries.clone().take(MAX_READS_PER_REQUEST).take_while(|query| {
        room_bytes.checked_sub(query.size_bytes()).map(|left| room_bytes = left).is_some()
    });
    let queries = queries.take(fitting.count());
    let is_long =
        |query: &Query| matches!(query, Query::Range(_, range) if range.limit > MAX_QUICK_ROWS);
    let lane = if queries.clone().any(is_long) { Lane::Bulk } else { Lane::Quick };
    let (client, router, request) =
        (&*owner.client, &owner.router, &|| request(owner, queries.clone()));
    let attempt = |left| {
        Attempt { client, router, lane, request, limit: READ_ATTEMPT_TIMEOUT.min(left) }.run()
    };
    let fetched = match router.persist(client.config.timeout, attempt).await {
        Ok(reply::Body::Answers(answers)) => sort_out(owner, queries, answers),
        Ok(_) => Err(Error::malformed("it does not answer a read")),
        Err(error) => Err(Error::for_owner(error)),
    };
    fetched.map_err(|error| if let Error::Fenced(_) = error { owner.fail(error) } else { error })
}

fn request<'a>(owner: &Owner, queries: impl Iterator<Item = &'a Query> + Clone) -> wire::Read {
    let state = owner.state.lock();
    let mut stores = Vec::with_capacity(owner.stores.len());
    for (store, (opened, partition)) in owner.stores.iter().zip(&state.partitions).enumerate() {
        let (mut keys, mut ranges) = (Vec::new(), Vec::new());
        for query in queries.clone().filter(|query| query.store().0 == store) {
            match query {
                Query::Get(_, key) => keys.push(key.clone()),
                Query::Range(_, range) => ranges.push(range.to_wire()),
            }
        }
        if !keys.is_empty() || !ranges.is_empty() {
            stores.push(wire::StoreRead {
                store: opened.id.store.as_str().into(),
                at_least: partition.tail.offsets().floor.0,
                incarnation: opened.incarnation.0,
                keys,
                ranges,
                pin: false,
                view: 0,
            });
        }
    }
    let task = &owner.router.task;
    wire::Read {
        job: task.job.as_str().into(),
        task: task.index,
        stores,
        wait_ms: 0,
        packed: true,
        ..Default::default()
    }
}

/// Matches a reply with the queries of its request.
fn sort_out<'a>(
    owner: &Owner,
    queries: impl Iterator<Item = &'a Query> + Clone,
    answers: wire::Answers,
) -> Result<Vec<Option<Fetched>>, Error> {
    let state = owner.lock()?;
    let (mut fetched, mut answers) =
        (vec![None; queries.clone().count()], answers.stores.into_iter());
    for (store, (opened, partition)) in owner.stores.iter().zip(&state.partitions).enumerate() {
        let asked = queries.clone().zip(&mut fetched).filter(|(query, _)| query.store().0 == store);
        let mut asked = asked.peekable();
        if asked.peek().is_none() {
            continue;
        }
        let answer = answers.next().ok_or_else(|| Error::malformed("it leaves out a store"))?;
        let offset = Offset(answer.offset);
        if answer.epoch > opened.epoch.0 || offset > partition.tail.offsets().committed {
            return Err(Error::Fenced(format!("a newer owner has opened {}", opened.id)));
        }
        let (mut lookups, mut pages) = (answer.lookups.into_iter(), answer.pages.into_iter());
        for (query, fetched) in asked {
            let found = match query {
                Query::Get(..) => lookups.next().map(Found::Lookup),
                Query::Range(_, range) => {
                    pages.next().map(|page| checked_page(range, page)).transpose()?.map(Found::Page)
                }
            };
            *fetched = found.map(|found| Fetched { offset, found });
        }
        if lookups.len() + pages.len() > 0 {
            return Err(Error::malformed("it answers more than was asked"));
        }
    }
    if answers.len() > 0 || fetched.iter().all(Option::is_none) {
        return Err(Error::malformed("it does not answer what was asked"));
    }
    Ok(fetched)
}

/// `page`, if it can be the start of `range`.
pub(crate) fn checked_page(range: &Range, page: wire::Page) -> Result<Page, Error> {
    let page = Page::from_wire(page).ok().filter(|page| fits(range, page));
    page.ok_or_else(|| Error::malformed("a page does not fit its range"))
}

fn fits(range: &Range, Page { rows, more }: &Page) -> bool {
    let mut last = None;
    for row in rows.iter() {
        let follows = match last.replace(row.key) {
            Some(last) => range.direction.order(last, row.key).is_lt(),
            None => range.keys.contains(row.key),
        };
        if !follows || row.value.is_none() {
            return false;
        }
    }
    rows.len() <= range.limit && last.map_or(!more, |last| range.keys.contains(last))
}
