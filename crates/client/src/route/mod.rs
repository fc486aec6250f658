//! Where tasks live, and which nodes answer.
//!
//! Each task has a `router`. They all call through the same `nodes`, and each node has its `trust`.

mod nodes;
mod router;
mod trust;

pub(crate) use self::nodes::{Node, Nodes};
pub(crate) use self::router::{DOUBT_AFTER, RETRIES, Route, Router};
