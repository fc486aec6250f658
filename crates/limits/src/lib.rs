//! The mechanisms that bound work, one of each. No I/O, and no policy: callers bring the numbers.
//!
//! | to bound | use |
//! | --- | --- |
//! | a rate | [`TokenBucket`] |
//! | the memory of the process | [`MemoryLedger`] |
//! | the memory of work in progress | [`ByteSemaphore`] |
//! | one user's part of a pool | [`FairShare`] |
//! | who goes next in a queue, on a thread or at a disk | [`FairQueue`] |
//! | duplicate requests | [`SingleFlight`] |

mod byte_semaphore;
mod fair_queue;
mod fair_share;
mod memory_ledger;
mod order;
mod single_flight;
mod token_bucket;

pub use crate::byte_semaphore::{BytePermit, ByteSemaphore};
pub use crate::fair_queue::{FairQueue, Front, Ticket};
pub use crate::fair_share::FairShare;
pub use crate::memory_ledger::MemoryLedger;
pub use crate::order::{Ahead, Claim};
pub use crate::single_flight::SingleFlight;
pub use crate::token_bucket::TokenBucket;
