//! Where tasks live, and which nodes answer.
//!
//! Each task has a `router`. They all call through the same `nodes`, whose `failure_detector` keeps
//! the `liveness` of each. Reads and segments have an `adaptive_timeout`. A route has the
//! `read_times` of its two nodes with their `overflow`, and a `relay` leads round a primary that this
//! client cannot reach. Each router has its task's `wait_clock`, and those of one job share a `read_reporter`.
//! The watches that stand at a node share a `lookout`.

mod adaptive_timeout;
mod failure_detector;
mod liveness;
mod lookout;
mod nodes;
mod overflow;
mod read_reporter;
mod read_times;
mod relay;
mod router;
mod wait_clock;

pub(crate) use self::adaptive_timeout::AdaptiveTimeout;
pub(crate) use self::failure_detector::{WaitingRead, failure_detector_loop};
pub(crate) use self::nodes::{Node, Nodes};
pub(crate) use self::read_reporter::{ReadReporter, Waiting};
pub(crate) use self::read_times::{End, ReadTimes, Side};
pub(crate) use self::router::{IfBusy, Retry, Route, Router, expected_wait};
pub(crate) use self::wait_clock::Call;
