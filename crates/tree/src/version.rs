//! A manifest in memory, with handles to its files.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use tidemark_protocol::{Generation, KeyRange, Settings, Timestamp};

use crate::PartitionMeta;
use crate::file::File;
use crate::format::{Edition, Fence, FileId, Lineage, Manifest, RunInfo, key};
use crate::home::Home;
use crate::rows::{HotSet, RowCache};
use crate::tree::Local;
use crate::write::Shape;

/// Files whose keys follow each other. It has at least one.
pub struct Run {
    pub files: Vec<Arc<File>>,
    pub shape: Shape,
    /// The last edition of which it has changes. It is set as the run enters a manifest.
    pub edition: Edition,
}

impl Run {
    /// `None` if there are no files.
    pub fn new(files: Vec<Arc<File>>, replaced_rows: u64) -> Option<Arc<Self>> {
        let infos = || files.iter().map(|file| &file.info);
        let shape = Shape {
            bytes: infos().map(|info| info.size_bytes()).sum(),
            rows: infos().map(|info| u64::from(info.rows)).sum(),
            tombstones: infos().map(|info| u64::from(info.tombstones)).sum(),
            replaced_rows,
            oldest: Timestamp(infos().map(|info| info.oldest).min()?),
            newest: Timestamp(infos().map(|info| info.newest).max()?),
        };
        Some(Arc::new(Self { files, shape, edition: Edition::default() }))
    }

    pub fn of_edition(&self, edition: Edition) -> Arc<Self> {
        Arc::new(Self { files: self.files.clone(), edition, ..*self })
    }

    /// The files that may hold `key`: one at most, unless keys differ only far from their start.
    pub fn files_for(&self, key: &[u8]) -> impl Iterator<Item = &Arc<File>> {
        let clipped = key::clip(key);
        let below = self.files.partition_point(|file| *file.info.last < *clipped);
        let reaching = self.files[below..].iter().take_while(|file| *file.info.first <= *clipped);
        reaching.filter(|file| file.info.may_hold(key))
    }

    /// The files that may hold keys of `range`.
    pub fn files_in(&self, range: &KeyRange) -> &[Arc<File>] {
        let files = &self.files[self.files.partition_point(|file| file.info.is_below(range))..];
        &files[..files.partition_point(|file| !file.info.is_above(range))]
    }
}

#[derive(Clone)]
pub struct Version {
    pub home: Arc<Home>,
    pub tree: Weak<Local>,
    pub generation: Generation,
    pub number: u64,
    pub lineage: Lineage,
    /// Shared by all versions of one history, since editions mean nothing beyond it.
    pub rows: Arc<RowCache>,
    /// `None` until the first publish.
    pub head: Option<PartitionMeta>,
    /// Oldest first.
    pub runs: Vec<Arc<Run>>,
    pub edition: Edition,
    /// See [`Manifest::purged`].
    pub purged: Edition,
    pub hot_set: Option<HotSet>,
}

impl Version {
    pub fn load(tree: &Arc<Local>, manifest: Manifest) -> Self {
        let load = |run: RunInfo| {
            let files = run.files.into_iter().map(|info| File::open(&tree.home, info));
            Some(Run::new(files.collect(), run.replaced_rows)?.of_edition(Edition(run.edition)))
        };
        Self {
            home: tree.home.clone(),
            tree: Arc::downgrade(tree),
            generation: manifest.generation,
            number: manifest.version,
            lineage: manifest.lineage,
            rows: tree.home.rows(),
            head: manifest.head,
            runs: manifest.runs.into_iter().filter_map(load).collect(),
            edition: manifest.edition,
            purged: manifest.purged,
            hot_set: manifest.hot_set.and_then(|info| HotSet::open(&tree.home, info)),
        }
    }

    pub fn to_manifest(&self) -> Manifest {
        let info = |run: &Arc<Run>| RunInfo {
            files: run.files.iter().map(|file| file.info.clone()).collect(),
            replaced_rows: run.shape.replaced_rows,
            edition: run.edition.0,
        };
        let (head, runs) = (self.head.clone(), self.runs.iter().map(info).collect());
        let (edition, hot_set) = (self.edition, self.hot_set.as_ref().map(HotSet::to_info));
        Manifest {
            generation: self.generation,
            version: self.number,
            lineage: self.lineage.clone(),
            head,
            runs,
            edition,
            purged: self.purged,
            hot_set,
        }
    }

    /// The version after this one, by the same primary.
    pub fn next(&self, head: Option<PartitionMeta>, runs: Vec<Arc<Run>>) -> Self {
        Self { number: self.number.saturating_add(1), head, runs, ..self.clone() }
    }

    pub fn settings(&self) -> Settings {
        self.head.as_ref().map(|head| head.settings).unwrap_or_default()
    }

    /// The oldest run that has changes of editions after `edition`, and all younger ones.
    pub fn runs_after(&self, edition: Edition) -> &[Arc<Run>] {
        &self.runs[self.runs.iter().take_while(|run| run.edition <= edition).count()..]
    }

    pub fn bytes_after(&self, edition: Edition) -> u64 {
        self.runs_after(edition).iter().map(|run| run.shape.bytes).sum()
    }

    /// The files of all other runs, youngest first.
    pub fn files_up_to(&self, edition: Edition) -> impl Iterator<Item = &Arc<File>> {
        let older = &self.runs[..self.runs.len() - self.runs_after(edition).len()];
        older.iter().rev().flat_map(|run| &run.files)
    }

    /// Whether it is `other`, or was made from it by claims and swaps.
    pub fn descends_from(&self, other: &Self) -> bool {
        self.lineage.contains(self.number, &other.lineage, other.number)
    }

    pub fn fence(&self) -> Fence {
        Fence::new(self.generation, self.head.as_ref())
    }

    /// Youngest first.
    pub fn files(&self) -> impl Iterator<Item = &Arc<File>> {
        self.runs.iter().rev().flat_map(|run| &run.files)
    }

    /// The files of its runs, and then the parts of its hot set.
    pub fn objects(&self) -> impl Iterator<Item = &Arc<File>> {
        self.files().chain(self.hot_set.iter().flat_map(|hot_set| &hot_set.parts))
    }

    /// Of all its objects.
    pub fn file_ids(&self) -> BTreeSet<FileId> {
        self.objects().map(|file| file.info.id()).collect()
    }

    /// The objects that `other` lacks, youngest first.
    pub fn files_not_in(&self, other: &Self) -> Vec<Arc<File>> {
        let others = other.file_ids();
        self.objects().filter(|file| !others.contains(&file.info.id())).cloned().collect()
    }
}
