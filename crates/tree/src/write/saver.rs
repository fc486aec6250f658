//! Saves the hot set now and then, while it changes.

use std::sync::Arc;

use tidemark_env::Pool;

use super::holder::Holder;
use crate::Error;
use crate::file::File;
use crate::forest::Purpose;
use crate::rows::{Draft, HotSet};
use crate::version::Version;

impl Holder {
    /// An idle tree has no timer.
    pub async fn keep_hot_set(self: Arc<Self>) {
        let (home, forest) = (&self.home, &self.home.forest);
        loop {
            home.rows.changed.notified().await;
            forest.env.sleep(forest.env.jitter(forest.config.hot_set_age)).await;
            // Not at the priority of merges, since it takes a lock that reads need.
            if forest.env.spawn_on(Pool::Flush, self.clone().save_hot_set()).await.is_err() {
                return;
            }
        }
    }

    async fn save_hot_set(self: Arc<Self>) -> Result<(), Error> {
        let (home, forest) = (&self.home, &self.home.forest);
        let incarnation = |version: &Version| {
            version.head.as_ref().filter(|head| !head.dropped).map(|head| head.incarnation)
        };
        let version = self.version();
        let Some(drafted_in) = incarnation(&version) else { return Ok(()) };
        let Some(draft) = HotSet::draft(&version) else { return Ok(()) };
        drop(version);
        let mut hot_set = HotSet { edition: draft.edition, parts: Vec::new() };
        for answers in draft.parts {
            let size_bytes = answers.iter().map(|answer| answer.size_bytes()).sum();
            let _room = forest.warming.saving.enter(size_bytes).await;
            let _buffer = forest.memory.charge(Purpose::Buffers, size_bytes);
            let (info, bytes) = Draft::build(home, self.generation, &answers);
            let part = File::open(home, info);
            part.set_doomed(true);
            part.upload(bytes).await?;
            hot_set.parts.push(part);
        }
        let change = |base: &Version| {
            let next = base.next(base.head.clone(), base.runs.clone());
            let hot_set = (!hot_set.parts.is_empty()).then(|| hot_set.clone());
            (incarnation(base) == Some(drafted_in)).then_some(Version { hot_set, ..next })
        };
        hot_set.note_saved(home).await;
        self.swap(change).await
    }
}
