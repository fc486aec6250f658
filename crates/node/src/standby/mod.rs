//! What a replica does while another node is the primary.
//!
//! `follow` loads the manifests that the primary sends. When an owner's reads come here instead,
//! `primary_probe` asks whether the primary is alive, and `wake` warms the replicas if it is not.

mod follow;
mod primary_probe;
mod wake;

pub(crate) use self::follow::follow;
pub(crate) use self::primary_probe::PrimaryProbe;
pub(crate) use self::wake::StandbyWaker;
