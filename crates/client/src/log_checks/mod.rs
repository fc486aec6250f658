//! Comparisons of a store with its log, which both an open and an operator make.
//!
//! `coverage` says whether the log could give a store's rows back, one `key_share` at a time. `stream_times`
//! says whether the store has the log's stream time. What cannot be told is a `doubt`.

mod coverage;
mod doubt;
mod key_share;
mod stream_times;

pub(crate) use self::coverage::{UnloggedKeys, is_covered, lacks_delete};
pub use self::doubt::Doubt;
pub(crate) use self::key_share::KeyShare;
pub use self::stream_times::StoreTime;
pub(crate) use self::stream_times::{store_time, take_stream_times};
