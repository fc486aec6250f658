//! A GET for a part of a file, and its hedges.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidemark_storage::Error as StorageError;
use tokio::sync::mpsc;

use super::File;
use crate::Error;
use crate::forest::{Counter, MAX_HEDGED_BYTES, MAX_HEDGES, Urgency};

type Answer = Result<Bytes, StorageError>;

impl File {
    /// The caller has waited for its turn. Any further attempt waits for one of its own.
    pub(super) async fn get(&self, range: Range<u64>, urgency: Urgency) -> Result<Bytes, Error> {
        let counter = if urgency.is_read() { Counter::MissGets } else { Counter::BackgroundGets };
        self.home.count(counter, 1);
        let bytes = if urgency.is_read() && range.end - range.start <= MAX_HEDGED_BYTES {
            self.get_hedged(range).await
        } else {
            let turn = || async { self.home.turn(urgency).await.is_ok() };
            self.home.forest.storage.get_range(&self.path, range, turn).await
        };
        bytes.map_err(|error| Error::from_storage(&self.path, error))
    }

    async fn get_hedged(&self, range: Range<u64>) -> Answer {
        let (home, forest) = (&self.home, &self.home.forest);
        let (sender, mut answers) = mpsc::channel(1);
        self.send(range.clone(), sender.clone(), false);
        let hedge = async {
            for _ in 0..MAX_HEDGES {
                forest.env.sleep(forest.hedges.delay(forest.env.now())).await;
                if !forest.gets.is_scarce()
                    && forest.hedges.take(forest.env.now())
                    && home.turn(Urgency::Read).await.is_ok()
                {
                    home.count(Counter::HedgedGets, 1);
                    self.send(range.clone(), sender.clone(), true);
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            answer = answers.recv() => answer.expect("a sender is at hand"),
            never = hedge => never,
        }
    }

    /// A GET that loses runs to its end, since to give it up would close its connection. A hedge is
    /// not tried again, and its failure is nobody's answer.
    fn send(&self, range: Range<u64>, answers: mpsc::Sender<Answer>, is_hedge: bool) {
        let (home, path) = (Arc::clone(&self.home), self.path.clone());
        self.home.forest.env.detach(async move {
            let (forest, sent) = (&home.forest, home.forest.env.now());
            let turn = || async {
                !is_hedge && !answers.is_closed() && home.turn(Urgency::Read).await.is_ok()
            };
            let answer = forest.storage.get_range(&path, range, turn).await;
            if answer.is_ok() {
                forest.hedges.note(forest.env.now() - sent);
            }
            if answer.is_ok() || !is_hedge {
                let _ = answers.try_send(answer);
            }
        });
    }
}
