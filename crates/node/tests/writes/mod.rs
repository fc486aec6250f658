//! Opens, segments and flushes, while nodes, disks and storage fail.

mod ceiling;
mod damaged_bundles;
mod early_flushes;
mod families;
mod faulty_files;
mod floods;
mod handovers;
mod large_segments;
mod late_uploads;
mod many_claims;
mod missing_files;
mod named_snapshots;
mod quick_opens;
mod restores;
mod shared_link;
mod snapshot_copies;
mod snapshots;
mod stripes;
