//! Trees on a bucket in memory, under a paused clock.

mod caches;
mod damage;
mod fixture;
mod holders;
mod merges;
mod model;
mod restore;
mod room;
mod rows;
mod sizes;
mod world;
