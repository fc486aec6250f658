//! Gives an owner the filters of a view's files, so that it can answer for absent keys itself. No row is read.

use bytes::Bytes;
use tidemark_protocol::{Prefix, wire};

use super::View;
use crate::constants::{FILTER_PAGE_BYTES, MAX_LISTED_FILTERS};
use crate::error::Error;
use crate::format::{Filter, IndexFilter, SstMeta};
use crate::resources::{Priority, ReadMemory};

impl View {
    /// The files that may have live rows, from the manifest alone. If their filters are larger than
    /// `max_bytes`, only those for the lowest keys.
    pub async fn list_filters(&self, max_bytes: u64) -> Result<wire::FilterList, Error> {
        let (meta, settings) = (self.meta(), self.version.settings());
        let memory = ReadMemory::new(&self.version.io.resources.reads);
        let _loan = memory.allowance(true).borrow(2 * FILTER_PAGE_BYTES as u64).await?;
        let is_live = |file: &&SstMeta| !file.expired(&settings, meta.stream_time);
        let mut files = Vec::from_iter(self.version.files().map(|it| &it.meta).filter(is_live));
        files.sort_unstable_by(|a, b| a.first.cmp(&b.first));
        let (mut total_bytes, mut end) = (0, None);
        for (index, file) in files.into_iter().enumerate() {
            total_bytes += u64::from(filter_bytes(file));
            if total_bytes > max_bytes || index >= MAX_LISTED_FILTERS {
                end.get_or_insert(&file.first);
            }
        }
        let is_listed = |file: &&SstMeta| is_live(file) && end.is_none_or(|end| file.first < *end);
        let runs = self.version.runs.iter().map(|run| wire::FilterRun {
            files: run.files.iter().map(|it| &it.meta).filter(is_listed).map(listed).collect(),
        });
        Ok(wire::FilterList {
            offset: meta.offset.0,
            epoch: meta.epoch.0,
            runs: runs.collect(),
            end: end.map(|end| Bytes::copy_from_slice(end)),
            total_bytes,
        })
    }

    /// One page of a listed file's filter of keys or of escaped prefixes, from slot `start` on.
    /// `None` if the view has no such file.
    pub async fn read_filter(
        &self,
        id: &[u8],
        start: u32,
        of_prefixes: bool,
    ) -> Result<Option<wire::FilterPage>, Error> {
        let Some(file) = self.version.files().find(|file| id_of(&file.meta) == id) else {
            return Ok(None);
        };
        if !of_prefixes {
            file.io.stats.key_filters.set_needed();
        }
        if !file.has_filters()
            && file.has_room_for_filters()
            && let Err(error) = file.load_filters(Priority::Background).await
        {
            return Err(self.explain(error).await);
        }
        let cached = file.loaded_index().filter(|it| match of_prefixes {
            true => it.prefixes.has_low_bytes(),
            false => it.keys.has_low_bytes() && !it.lacks_keys,
        });
        // The loan must not wait for object storage, since reads need that memory.
        if cached.is_none() && !file.has_index_on_disk() {
            return Err(Error::NoRoom);
        }
        // As they are stored, and parsed.
        let read_bytes =
            if cached.is_some() { 0 } else { 2 * u64::from(file.meta.index_filter_bytes) };
        let memory = ReadMemory::new(&self.version.io.resources.reads);
        let _loan = memory.allowance(true).borrow(FILTER_PAGE_BYTES as u64 + read_bytes).await?;
        // A node with no room to keep them needs the owner's filter most, so it reads them for each page.
        let uncached;
        let loaded: &IndexFilter = match &cached {
            Some(cached) => cached,
            None => {
                uncached = match file.read_index_filter(Priority::Background).await {
                    Ok(read) => read,
                    Err(error) => return Err(self.explain(error).await),
                };
                &uncached
            }
        };
        let filter = match (of_prefixes, file.meta.prefix()) {
            (false, _) => &loaded.keys,
            (true, Prefix::Escaped) => &loaded.prefixes,
            (true, Prefix::Bytes(_)) => &Filter::default(),
        };
        let layout = filter.layout();
        Ok(Some(wire::FilterPage {
            seed: layout.seed(),
            segment_length: layout.segment_length(),
            size_bytes: layout.slots() as u32,
            of_prefixes,
            fingerprints: filter.low_bytes(start as usize, FILTER_PAGE_BYTES).into(),
        }))
    }
}

fn id_of(file: &SstMeta) -> [u8; 16] {
    (u128::from(file.generation) << 64 | u128::from(file.nonce)).to_be_bytes()
}

fn filter_bytes(file: &SstMeta) -> u32 {
    Filter::layout_for(file.rows as usize, 0).slots() as u32
}

fn listed(file: &SstMeta) -> wire::FilterFile {
    wire::FilterFile {
        id: Bytes::copy_from_slice(&id_of(file)),
        first: Bytes::copy_from_slice(&file.first),
        last: Bytes::copy_from_slice(&file.last),
        newest_ms: file.newest,
        size_bytes: filter_bytes(file),
    }
}
