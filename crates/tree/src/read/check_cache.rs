//! Compares the cache of rows with the files. A scan passes that cache by, and most reads do not.

use std::iter::Peekable;
use std::vec;

use tidemark_protocol::{Direction, KeyRange, TARGET_MESSAGE_BYTES};

use super::{Row, View};
use crate::Error;

/// A range, and those of the rows that the cache has for it that the scan has yet to meet.
type Expected = (KeyRange, Peekable<vec::IntoIter<Row>>);

impl View {
    /// Checks each cached row and page that a read of this view could be given. If one is wrong,
    /// the cache is emptied.
    pub async fn verify_cache(&self) -> Result<(), Error> {
        let version = &*self.version;
        version.rows.filled().await;
        if self.cache_agrees().await? {
            return Ok(());
        }
        version.rows.clear().await;
        let cache = format!("(a node's cache of {})", version.home.partition);
        Err(Error::corrupt(&cache, "its rows differed from the files, and have been dropped"))
    }

    /// One scan in key order serves all answers.
    async fn cache_agrees(&self) -> Result<bool, Error> {
        let (version, settings) = (&*self.version, self.meta().settings);
        let mut answers = version.rows.answers(version.edition);
        answers.sort_by_cached_key(|answer| answer.known().0.start);
        let mut ahead = answers
            .into_iter()
            .map(|answer| {
                let (keys, mut rows) = answer.known();
                rows.retain(|row| !settings.expired(row.written, self.now));
                (keys, rows.into_iter().peekable())
            })
            .peekable();
        let mut open: Vec<Expected> = Vec::new();
        let mut rest = KeyRange::all();
        while !open.is_empty() || ahead.peek().is_some() {
            if let Some((keys, _)) = ahead.peek().filter(|_| open.is_empty()) {
                rest.start = keys.start.clone();
            }
            let page =
                self.page(&rest, Direction::Forward, usize::MAX, TARGET_MESSAGE_BYTES).await?;
            for row in Row::all_of(&page) {
                open.extend(std::iter::from_fn(|| ahead.next_if(|it| it.0.start <= row.key)));
                open.retain_mut(|(keys, rows)| keys.contains(&row.key) || rows.peek().is_some());
                if !open.iter_mut().all(|(_, rows)| rows.next().as_ref() == Some(&row)) {
                    return Ok(false);
                }
                rest = rest.after(&row.key, Direction::Forward);
            }
            if !page.more {
                break;
            }
        }
        Ok(open.into_iter().chain(ahead).all(|(_, mut rows)| rows.next().is_none()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_env::Env;
    use tidemark_protocol::{Incarnation, Page, PartitionId, Record, RecordsBuilder, Timestamp};
    use tidemark_storage::{Cloud, Storage};

    use super::*;
    use crate::format::{Entry, key};
    use crate::read::PageBuilder;
    use crate::rows::{Answer, Question};
    use crate::{Config, Forest, PartitionMeta};

    const NOW: Timestamp = Timestamp::ZERO;

    /// Whether the check passes with `answer` cached, in a tree whose keys `b` and `d` are `v`.
    async fn passes(answer: Option<Answer>) -> bool {
        let env = Env::seeded(1);
        let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
        let forest = Forest::new(env, storage, None, Config::default());
        let tree = forest.tree(PartitionId::new("job", "store", 0).unwrap());
        let (writer, mut records) =
            (tree.claim(&|| true).await.unwrap(), RecordsBuilder::default());
        for key in [b"b", b"d"] {
            records.push(Record { key, value: Some(b"v"), timestamp: NOW }).unwrap();
        }
        let head = PartitionMeta { incarnation: Incarnation(1), ..PartitionMeta::default() };
        writer.publish(vec![writer.batch(records.finish(), NOW)], head).await.unwrap();
        let view = writer.view().unwrap();
        let version = &view.version;
        version.rows.filled().await;
        version.rows.admit(Question::row(key::hash(b"any")), version.edition, || answer);
        let passes = view.verify_cache().await.is_ok();
        assert_eq!(version.rows.answers(version.edition).len(), usize::from(passes));
        passes
    }

    fn row(key: &[u8], value: Option<&[u8]>) -> Option<Answer> {
        Answer::of_row(Entry { key, value, written: NOW })
    }

    fn page(direction: Direction, keys: &[u8], more: bool) -> Option<Answer> {
        let mut page = PageBuilder::new(9, 999);
        keys.iter().for_each(|&key| _ = page.push(&[key], b"v", NOW));
        let page: Page = page.finish(more);
        Answer::of_page(&KeyRange::between(b"a", b"z"), direction, 9, &page)
    }

    #[tokio::test(start_paused = true)]
    async fn a_cached_row_or_page_that_the_files_do_not_have_is_found_and_dropped() {
        use Direction::{Forward, Reverse};
        let right = [row(b"b", Some(b"v")), row(b"c", None), page(Forward, b"bd", false)];
        for answer in
            right.into_iter().chain([page(Forward, b"b", true), page(Reverse, b"d", true)])
        {
            assert!(passes(answer).await);
        }
        let rows =
            [row(b"b", Some(b"x")), row(b"b", None), row(b"c", Some(b"v")), row(b"e", Some(b"v"))];
        let pages =
            [page(Forward, b"b", false), page(Forward, b"bcd", false), page(Reverse, b"b", true)];
        for (index, answer) in rows.into_iter().chain(pages).enumerate() {
            assert!(!passes(answer).await, "answer {index}");
        }
    }
}
