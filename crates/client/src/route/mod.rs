//! Where tasks live, and which nodes answer.
//!
//! Each task has a `router`. They all call through the same `nodes`, and each node has its `hedge_delay`.

mod hedge_delay;
mod nodes;
mod router;

pub(crate) use self::nodes::{Node, Nodes};
pub(crate) use self::router::{Route, Router};
