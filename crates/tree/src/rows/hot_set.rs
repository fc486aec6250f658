//! A table's proven answers, saved in files that the manifest names.
//!
//! So a hot set is fenced, swept and dropped like any other file. It is only ever a cache: one that
//! is corrupt, missing or too far behind makes for a cold start, and nothing worse.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use tidemark_env::yield_now;
use tidemark_protocol::Generation;

use super::Answer;
use super::keeper::{is_worth_catching_up, read_in_order};
use super::table::{Origin, Shelf, Table};
use crate::Error;
use crate::file::File;
use crate::forest::{Counter, Urgency};
use crate::format::{Edition, FileId, FileInfo, HotPart, HotSetInfo};
use crate::home::Home;
use crate::version::Version;

/// A hot set has at most this many parts, each of a quarter of a file's size.
const MAX_PARTS: usize = 32;
/// A hot set is saved again once this part of it is new,
const NEW_PART: u64 = 4;
/// or once the runs that it lacks are this many times as large.
const BEHIND_RATIO: u64 = 4;
/// It is saved early once the proven answers have grown by this part. Each that it lacks costs the
/// next primary a GET for every run.
const GROWTH_PART: u64 = 64;
const ANSWERS_PER_TURN: usize = 256;

#[derive(Clone)]
pub struct HotSet {
    /// What its answers are right for.
    pub edition: Edition,
    /// The hottest first. There is at least one.
    pub parts: Vec<Arc<File>>,
}

/// The answers of a hot set that is yet to be written. With none, the old one is only dropped.
pub struct Draft {
    pub edition: Edition,
    pub parts: Vec<Vec<Answer>>,
}

impl HotSet {
    pub fn open(home: &Arc<Home>, info: HotSetInfo) -> Option<Self> {
        let parts: Vec<_> = info.parts.into_iter().map(|part| File::open(home, part)).collect();
        (!parts.is_empty()).then_some(Self { edition: Edition(info.edition), parts })
    }

    pub fn to_info(&self) -> HotSetInfo {
        let parts = self.parts.iter().map(|part| part.info.clone()).collect();
        HotSetInfo { edition: self.edition.0, parts }
    }

    pub fn id(&self) -> FileId {
        self.parts[0].info.id()
    }

    pub fn size_bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.info.size_bytes()).sum()
    }

    pub fn is_usable(&self, version: &Version) -> bool {
        is_worth_catching_up(version, self.edition, self.size_bytes())
    }

    /// Whether the table has much that no hot set has, as after a start. Growth ends, so to save it
    /// early costs few PUTs. Beside a disk cache it can wait.
    pub fn is_outgrown(home: &Home) -> bool {
        let has_grown = |table: &mut Table| {
            let least_bytes = table.saved_bytes + table.saved_bytes / GROWTH_PART;
            table.shelf_bytes[Shelf::Proven as usize] > least_bytes
        };
        home.forest.disk.is_none() && home.rows().with_table(has_grown)
    }

    /// What to save in place of the hot set of `version`, if that is worth its PUTs.
    pub fn draft(version: &Version, is_urgent: bool) -> Option<Draft> {
        let (rows, config) = (&version.rows, &version.home.forest.config);
        let _keeping = rows.keeping.try_lock().ok().filter(|_| !rows.is_filling())?;
        let is_recent =
            |old: &&Self| version.bytes_after(old.edition) < BEHIND_RATIO * old.size_bytes();
        let recent_bytes = version.hot_set.as_ref().filter(is_recent).map(Self::size_bytes);
        rows.with_table(|table| {
            let proven_bytes = table.shelf_bytes[Shelf::Proven as usize];
            // A node that is still cold must not replace what a warm one has saved.
            let is_better = |recent_bytes| {
                let least_new_bytes = if is_urgent { 1 } else { proven_bytes / NEW_PART };
                table.newly_proven_bytes >= least_new_bytes && proven_bytes >= recent_bytes
            };
            // Anything under a block is no dearer to miss than to load.
            let is_tiny = proven_bytes < config.block_bytes as u64;
            let is_due = recent_bytes.is_none_or(is_better) && table.through == version.edition;
            (is_due && (!is_tiny || version.hot_set.is_some())).then(|| {
                (table.newly_proven_bytes, table.saved_bytes) = (0, proven_bytes);
                let answers = table.proven().filter(|_| !is_tiny);
                Draft { edition: table.through, parts: cut(answers, config.file_bytes / 4 + 1) }
            })
        })
    }

    /// Tells the keeper that the table has all of it.
    pub async fn note_saved(&self, version: &Version) {
        *version.rows.keeping.lock().await = self.parts.first().map(|part| part.info.id());
        version.home.count(Counter::HotSetsSaved, 1);
    }

    /// Puts it in place of the table, as far as there is room.
    pub(super) async fn load(&self, version: &Version, urgency: Urgency) -> Result<(), Error> {
        let (forest, settings) = (&version.home.forest, version.settings());
        let parts = read_in_order(self.parts.clone(), urgency, HotPart::parse);
        let mut parts = pin!(parts.enumerate());
        while let Some((number, (part, stored, _room))) = parts.next().await {
            let stored = stored?;
            if number == 0 {
                version.rows.start_over(self.edition);
            }
            for some in stored.answers.chunks(ANSWERS_PER_TURN) {
                let answers = some.iter().map(|stored| Answer::parse(stored, settings));
                let answers = answers.collect::<Result<Vec<_>, _>>();
                let answers = answers.map_err(|problem| part.corrupt(problem))?;
                if forest.rows.proven_room_bytes() == 0 {
                    return Ok(());
                }
                version.rows.with_table(|table| {
                    for (question, answer) in answers {
                        table.insert(question, answer, Origin::HotSet);
                    }
                    table.saved_bytes = table.shelf_bytes[Shelf::Proven as usize];
                });
                forest.rows.make_room().await;
                yield_now().await;
            }
        }
        Ok(())
    }
}

impl Draft {
    /// What the manifest is to say of a part, and its bytes.
    pub fn build(home: &Home, generation: Generation, answers: &[Answer]) -> (FileInfo, Bytes) {
        let id = FileId { generation, nonce: home.forest.env.random() };
        HotPart::build(id, answers.iter().map(Answer::to_stored).collect())
    }
}

fn cut<'a>(answers: impl Iterator<Item = &'a Answer>, part_bytes: usize) -> Vec<Vec<Answer>> {
    let (mut parts, mut room_bytes) = (Vec::<Vec<Answer>>::new(), 0);
    for answer in answers {
        if room_bytes == 0 {
            if parts.len() == MAX_PARTS {
                break;
            }
            parts.push(Vec::new());
            room_bytes = part_bytes as u64;
        }
        room_bytes = room_bytes.saturating_sub(answer.size_bytes());
        parts.last_mut().expect("one was pushed").push(answer.clone());
    }
    parts
}
