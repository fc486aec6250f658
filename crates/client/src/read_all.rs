//! One call for all that a worker's tasks read in a tick.

use std::collections::VecDeque;
use std::task::Poll;

use futures::{Stream, stream};
use tidemark_rpc::corked;

use crate::{Error, ReadBatch, Task};

/// Does [`Task::read_batch`] for several tasks at once, in one message to each node. `parts` says where
/// each of the `items` has its task and its batch.
///
/// The stream gives each item back with its outcome as soon as that is known, so a slow or failed task
/// holds up no other. Hedges and retries go on only while it is polled.
///
/// ```no_run
/// # use futures::StreamExt;
/// # use tidemark_client::{Error, ReadBatch, Store, Task, Timestamp, read_all};
/// # async fn tick(tasks: &mut [(Task, ReadBatch)]) -> Result<(), Error> {
/// let mut reads = read_all(tasks, |(task, batch)| (task, batch));
/// while let Some(((task, batch), outcome)) = reads.next().await {
///     outcome?;
///     task.put(Store(0), b"copy", batch.value(0).unwrap_or_default(), Timestamp(0))?;
/// }
/// # Ok(()) }
/// ```
pub fn read_all<T, I: IntoIterator<Item = T>>(
    items: I,
    parts: fn(&mut T) -> (&mut Task, &mut ReadBatch),
) -> impl Stream<Item = (T, Result<(), Error>)> + Unpin + use<T, I> {
    let read = move |mut item: T| async move {
        let (task, batch) = parts(&mut item);
        let outcome = task.read_batch(batch).await;
        (item, outcome)
    };
    let mut waiting: Vec<_> = items.into_iter().map(|item| Box::pin(read(item))).collect();
    let mut ended = VecDeque::with_capacity(waiting.len());
    // All share the caller's waker: a node answers them together, so each wake ends many.
    stream::poll_fn(move |cx| {
        if ended.is_empty() && !waiting.is_empty() {
            corked(|| {
                waiting.retain_mut(|it| {
                    it.as_mut().poll(cx).map(|it| ended.push_back(it)).is_pending()
                })
            });
        }
        match ended.pop_front() {
            None if !waiting.is_empty() => Poll::Pending,
            next => Poll::Ready(next),
        }
    })
}
