//! The steps of [`Workload::Large`](crate::Workload): mostly writes, with prefetched reads.

use tidemark_checker::Query;
use tidemark_client::Error;

use super::TaskLoad;
use crate::large_state;
use crate::row_encoding::{STORES, Size};

impl TaskLoad {
    pub(super) async fn large_step(&mut self) -> Result<(), Error> {
        // The first store's rows are the wide ones.
        let store = [0, 1, 1, 2, 2][self.rng.usize(..5)];
        let key = large_state::key_to_write(&mut self.rng, store);
        match self.rng.u32(..10_000) {
            0..2 => self.overwrite_a_blob(store).await,
            2..5 => {
                self.session.scan(store, large_state::random_range(&mut self.rng)).await.map(drop)
            }
            5..40 => {
                let next = self.large_queries();
                self.session.prefetch(&next);
                let due = std::mem::replace(&mut self.prefetched, next);
                self.session.read_batch(&due).await
            }
            40..800 => self.write(store, key, None),
            _ => self.put(store, key),
        }
    }

    async fn overwrite_a_blob(&mut self, store: usize) -> Result<(), Error> {
        let key = large_state::blob_key(&mut self.rng);
        for _ in 0..self.rng.u8(1..5) {
            self.session.get(store, key).await?;
            let size =
                self.rng.choice([Some(Size::Large), Some(Size::Large), Some(Size::Small), None]);
            let value = size.flatten().map(|size| self.session.new_value(size));
            self.write(store, key, value)?;
        }
        Ok(())
    }

    fn large_queries(&mut self) -> Vec<(usize, Query)> {
        let (count, rng) = (self.rng.usize(1..64), &mut self.rng);
        let query = |_| match rng.u8(..16) {
            0 => (rng.usize(..STORES.len()), large_state::random_range(rng)),
            _ => (rng.usize(..STORES.len()), Query::Get(large_state::key_to_read(rng))),
        };
        (0..count).map(query).collect()
    }
}
