//! What a replica does while another node is the primary.
//!
//! `follow` loads the manifests that the primary sends. When an owner's reads come here instead,
//! `primary_probe` asks whether the primary is alive, and `failover_warm_up` warms the replicas
//! if it is not. An owner that cannot reach a live primary sends its segments through the `relay`.

mod failover_warm_up;
mod follow;
mod primary_probe;
mod relay;

pub(crate) use self::failover_warm_up::StandbyWaker;
pub(crate) use self::follow::follow;
pub(crate) use self::primary_probe::PrimaryProbe;
pub(crate) use self::relay::pass_on;
