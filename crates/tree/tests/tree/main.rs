//! Trees on a bucket in memory, under a paused clock.

mod cached_scans;
mod caches;
mod chunks;
mod compactions;
mod corruption;
mod file_filters;
mod fills;
mod fixture;
mod known_ranges;
mod late_filters;
mod late_uploads;
mod late_writes;
mod lean_filters;
mod memory;
mod model;
mod multi_reads;
mod prefills;
mod primaries;
mod restore;
mod row_cache;
mod scarce_gets;
mod sizes;
mod small_caches;
mod spills;
mod world;
mod young_runs;
