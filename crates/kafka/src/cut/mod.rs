//! Where a named snapshot is in its job's input.
//!
//! `job_inputs` reads the offsets, and `job_cut` holds them against the `job_topology`. A job with repartition
//! topics is asked for a `pause`. If that brings it to a `standstill`, the snapshot takes its records `in_flight`.

pub(crate) mod in_flight;
pub(crate) mod job_cut;
pub(crate) mod job_inputs;
pub(crate) mod job_topology;
pub(crate) mod pause;
pub(crate) mod standstill;
