//! Trees on a bucket in memory, under a paused clock.

mod caches;
mod compactions;
mod damage;
mod fixture;
mod late_uploads;
mod model;
mod primaries;
mod restore;
mod room;
mod rows;
mod sizes;
mod world;
