//! A write's way, from the task to the log and on to the primary.
//!
//! A task becomes the owner in `open`, and `replay` brings its stores up to the log's end. From then
//! on the `committer` takes its writes to the log. Once the log confirms them they join the tail,
//! and a `sender` takes them to the primary. `checkpoints` guards against deletes that the log forgets.
//!
//! An owner `without_log` does the same, with a count of its records in place of the log. An `import` only replays.
//!
//! What the log has confirmed reaches the stores even if the task fails. The senders go on until a store
//! refuses the owner, as after a rebuild or a restore, and then `catch_up` delivers its last commits.

mod catch_up;
mod checkpoints;
mod committer;
mod import;
mod open;
mod replay;
mod segment_pacer;
mod segment_parts;
mod sender;
mod without_log;

pub(crate) use self::committer::{Command, Ending};
pub use self::import::Import;
pub(crate) use self::open::{OpenTask, Target, open};
use self::replay::replay;
use self::sender::start_senders;
pub(crate) use self::without_log::open_without_log;
