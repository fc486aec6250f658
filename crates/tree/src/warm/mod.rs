//! What a replica should load before reads ask for it, and loading it.
//!
//! Each replica's `warmer` decides, and `preload_ssts` does the work. `disk_admission` says which
//! replicas may use the disk cache, and the primary's `hot_set_uploader` saves the row cache for its
//! successors.

mod disk_admission;
mod hot_set_uploader;
mod preload_ssts;
mod warmer;

pub(crate) use self::disk_admission::DiskAdmission;
pub(crate) use self::hot_set_uploader::HotSetUploader;
pub(crate) use self::preload_ssts::warm_before_claim;
pub(crate) use self::warmer::Warmer;
