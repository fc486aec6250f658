//! An `importer` fills stores from the changelogs that `topic_discovery` finds.

pub(crate) mod importer;
pub(crate) mod open_import;
pub(crate) mod topic_discovery;
pub(crate) mod zombie_records;
