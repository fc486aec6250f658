//! Holds back a thread's requests for a moment, as `TCP_CORK` does, so that they share messages.

use std::cell::RefCell;
use std::task::Waker;

use smallvec::SmallVec;

thread_local! {
    /// The connections that have something to send, while the thread is corked.
    static HELD: RefCell<Option<SmallVec<[Waker; 4]>>> = const { RefCell::new(None) };
}

/// Wakes them even if the work panics.
struct Cork;

impl Drop for Cork {
    fn drop(&mut self) {
        HELD.take().into_iter().flatten().for_each(Waker::wake);
    }
}

/// Wakes no connection for the calls that `work` starts until it returns. Otherwise a connection on
/// another thread would send the first alone.
pub fn corked<T>(work: impl FnOnce() -> T) -> T {
    HELD.with_borrow_mut(|held| _ = held.get_or_insert_default());
    let _cork = Cork;
    work()
}

/// Wakes a connection that has something to send, now or once the thread is uncorked.
pub(crate) fn wake_sender(sender: Waker) {
    let hold = |held: &mut Option<SmallVec<_>>| {
        let Some(held) = held else { return Some(sender) };
        held.push(sender);
        None
    };
    HELD.with_borrow_mut(hold).into_iter().for_each(Waker::wake);
}
