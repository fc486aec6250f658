//! Deletes files that no manifest names.
//!
//! Most reach the `deletion_queue` when their last handle is dropped. The `orphan_scan` finds the rest.

mod deletion_queue;
mod orphan_scan;

pub(crate) use self::deletion_queue::DeletionQueue;
pub(crate) use self::orphan_scan::{OrphanScanner, scan_for_orphans};
