//! What the job needs from whatever keeps its state.

use crate::{Payment, Table};

/// One task's three stores, and its open transaction.
pub trait State {
    /// Why the task cannot go on.
    type Error;
    /// What [`State::read`] found, in whatever form costs the store least.
    type Answers: Answers;
    /// Completes once a commit is saved.
    type Commit: Future<Output = Result<(), Self::Error>> + 'static;

    /// For each payment: its id in `seen`, its card in `profile`, and the card's newest
    /// [`HISTORY_ROWS`](crate::HISTORY_ROWS) events in `history`. Sees the open transaction, and no
    /// row that has expired. It may be dropped before it completes.
    fn read(
        &mut self,
        payments: &[Payment],
    ) -> impl Future<Output = Result<Self::Answers, Self::Error>>;

    /// Writes a row in the open transaction.
    fn put(
        &mut self,
        table: Table,
        key: &[u8],
        value: &[u8],
        time_ms: u64,
    ) -> Result<(), Self::Error>;

    /// Starts to commit the open transaction with the input position, and opens the next.
    fn commit(&mut self, position: u64) -> impl Future<Output = Result<Self::Commit, Self::Error>>;

    /// Discards the open transaction.
    fn abort(&mut self) -> impl Future<Output = Result<(), Self::Error>>;

    /// Waits until what is committed has left memory for the store's files.
    fn flush(&mut self) -> impl Future<Output = Result<(), Self::Error>>;
}

/// The answers to one [`State::read`], by the payment's index in it.
pub trait Answers {
    /// The value of the payment's id.
    fn seen(&self, index: usize) -> Option<&[u8]>;
    /// The value of the payment's card.
    fn profile(&self, index: usize) -> Option<&[u8]>;
    /// The keys and values of the card's newest events, newest first.
    fn history(&self, index: usize) -> impl Iterator<Item = (&[u8], &[u8])>;
}
