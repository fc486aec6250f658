//! librdkafka's clients: their `config`, their `blocking_calls`, and the `failures` of their logins.

pub(crate) mod blocking_calls;
pub(crate) mod config;
pub(crate) mod failures;
pub(crate) mod group_offsets;
pub(crate) mod librdkafka_ffi;
pub(crate) mod property_names;
