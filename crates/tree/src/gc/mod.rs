//! Deletes files that no manifest names.
//!
//! A file is queued when a commit takes it out of the [`live_files`](crate::format::live_files), or when its
//! upload is abandoned. The `orphan_scan` finds the rest. The `deletion_queue` checks each once more.

mod deletion_queue;
mod orphan_scan;

pub(crate) use self::deletion_queue::DeletionQueue;
pub(crate) use self::orphan_scan::{OrphanScanner, scan_for_orphans};
