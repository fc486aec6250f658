//! By its `plan`, a clone gets `inputs`, `topics` and `rows`. `export` gives a trimmed changelog its rows back.

pub(crate) mod export;
mod in_flight;
pub(crate) mod inputs;
pub(crate) mod offsets;
pub(crate) mod plan;
pub(crate) mod positions;
pub(crate) mod producer;
pub(crate) mod row_batch;
pub(crate) mod rows;
pub(crate) mod topics;
