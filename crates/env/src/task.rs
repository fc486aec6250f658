//! The handle of a spawned task, which aborts it on drop.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{AbortHandle, BoxFuture, abortable};

/// A running task. Awaiting it gives its result; dropping it ends it.
#[must_use = "dropping the handle ends the task"]
#[derive(Debug)]
pub struct Spawned<T> {
    result: oneshot::Receiver<T>,
    abort: AbortHandle,
}

pub(crate) fn pair<F>(future: F) -> (BoxFuture<'static, ()>, Spawned<F::Output>)
where
    F: Future<Output: Send> + Send + 'static,
{
    let (sender, result) = oneshot::channel();
    let (task, abort) = abortable(future.map(|output| drop(sender.send(output))));
    (task.map(drop).boxed(), Spawned { result, abort })
}

impl<T> Spawned<T> {
    /// Whether the task has yet to end. Once this is false, its result is gone.
    pub fn is_running(&mut self) -> bool {
        matches!(self.result.try_recv(), Ok(None))
    }
}

impl<T> Future for Spawned<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<T> {
        match self.result.poll_unpin(cx) {
            Poll::Ready(Ok(output)) => Poll::Ready(output),
            // The task vanishes without a result only when its whole process is going down.
            Poll::Ready(Err(oneshot::Canceled)) | Poll::Pending => Poll::Pending,
        }
    }
}

impl<T> Drop for Spawned<T> {
    fn drop(&mut self) {
        self.abort.abort();
    }
}

/// Lets the thread's other tasks run. Long computations call it between steps.
pub async fn yield_now() {
    let mut yielded = false;
    std::future::poll_fn(|cx| {
        if std::mem::replace(&mut yielded, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
