//! Where a named snapshot is in its job's input.
//!
//! `job_inputs` reads the offsets, and `job_cut` holds them against the `job_topology`.

pub(crate) mod job_cut;
pub(crate) mod job_inputs;
pub(crate) mod job_topology;
