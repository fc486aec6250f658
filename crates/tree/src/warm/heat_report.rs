//! Tells a follower which chunks are hot on the primary, so that it keeps those if not all fit.
//!
//! A report is the size of a chunk, and then for some files their id, the length of a bitmap, and that
//! bitmap. All numbers have 64 bits, the lowest byte first. It is only a hint: a follower ignores what it
//! cannot use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tidemark_env::Instant;
use tidemark_protocol::Generation;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::SstId;
use crate::manifest::VersionSet;
use crate::resources::NEARLY_FULL_PERCENT;
use crate::sst::{PartitionIo, Sst};

/// Changes to files that it has had a report of come at most this often.
const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// And they come no faster than this, since they may cross zones.
const REPORT_BYTES_PER_S: u64 = 1 << 10;
/// Further files are left to the next report. This has room for 128 GB of them.
const MAX_REPORT_BYTES: usize = 1 << 20;

/// Makes a primary's reports for one follower.
pub struct HeatReporter {
    versions: Arc<VersionSet>,
    is_wanted: bool,
    /// The hash of the last bitmap of each file of the manifest. `None` before the first report.
    reported: Option<BTreeMap<SstId, u64>>,
    changes_due: Instant,
}

fn bitmap(file: &Sst) -> Option<Vec<u8>> {
    file.chunks().filter(|_| !file.is_evictable()).map(|chunks| chunks.hot().to_bytes())
}

impl HeatReporter {
    pub(crate) fn new(versions: Arc<VersionSet>) -> Self {
        Self { versions, is_wanted: false, reported: None, changes_due: Instant::default() }
    }

    /// Notes how full the follower's disk cache would be with all its files.
    pub fn note_followers_disk(&mut self, percent: u32) {
        let has_disk = self.versions.io.resources.disk.is_some();
        self.is_wanted = has_disk && percent >= NEARLY_FULL_PERCENT;
        self.versions.io.stats.demand.reports_heat.fetch_or(self.is_wanted, Relaxed);
    }

    /// Notes that the last report may not have arrived.
    pub fn note_failure(&mut self) {
        self.reported = None;
    }

    /// Whether the follower needs reports, and has had none. It does not know yet what it lacks.
    pub fn owes_first_report(&self) -> bool {
        self.is_wanted && self.reported.is_none()
    }

    /// The next report, which may be empty. It has all files that are new to the follower, and those of
    /// running compactions, which it may not have opened yet.
    pub fn report(&mut self) -> Bytes {
        let (io, mut report) = (&self.versions.io, Vec::new());
        let Some(disk) = io.resources.disk.as_ref().filter(|_| self.is_wanted) else {
            return Bytes::new();
        };
        let now = io.resources.env.now();
        let named = self.versions.current().map(|version| version.file_ids()).unwrap_or_default();
        let (reported, takes_changes) =
            (self.reported.get_or_insert_default(), now >= self.changes_due);
        reported.retain(|id, _| named.contains(id));
        report.put_u64_le(disk.index().chunk_bytes());
        for file in io.open_ssts() {
            let (id, has_room) = (file.meta.id(), report.len() < MAX_REPORT_BYTES);
            let is_due = has_room && (takes_changes || !reported.contains_key(&id));
            let Some(bitmap) = is_due.then(|| bitmap(&file)).flatten() else { continue };
            let hash = xxh3_64(&bitmap);
            if !named.contains(&id) || reported.insert(id, hash) != Some(hash) {
                for number in [id.generation.0, id.nonce, bitmap.len() as u64] {
                    report.put_u64_le(number);
                }
                report.extend(bitmap);
            }
        }
        if takes_changes {
            let pause = Duration::from_secs(report.len() as u64 / REPORT_BYTES_PER_S);
            self.changes_due = now + pause.max(MIN_REPORT_INTERVAL);
        }
        report.into()
    }

    /// Completes once there is something to report, even if the manifest stays the same.
    pub async fn changed(&self) {
        let env = &self.versions.io.resources.env;
        if !self.is_wanted {
            return std::future::pending().await;
        }
        let Some(reported) = &self.reported else { return };
        let has_changed = |file: &Arc<Sst>| {
            bitmap(file).is_some_and(|it| reported.get(&file.meta.id()) != Some(&xxh3_64(&it)))
        };
        env.sleep_until(self.changes_due).await;
        while !self.versions.current().is_some_and(|version| version.files().any(has_changed)) {
            env.sleep(MIN_REPORT_INTERVAL).await;
        }
    }
}

/// Gives each open file its part of a `report`, which came off the network. `None` where it ends.
pub fn apply_heat_report(io: &PartitionIo, mut report: &[u8]) -> Option<()> {
    let chunk_bytes = io.resources.disk.as_ref()?.index().chunk_bytes();
    report.try_get_u64_le().ok().filter(|&reported| reported == chunk_bytes)?;
    loop {
        let [generation, nonce, length] = [(); 3].map(|()| report.try_get_u64_le().ok());
        let bitmap = report.split_off(..length?.try_into().ok()?)?;
        if let Some(file) =
            io.open_sst(SstId { generation: Generation(generation?), nonce: nonce? })
        {
            file.set_reported_heat(bitmap);
        }
    }
}
