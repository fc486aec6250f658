//! Trial requests to storage. They show whether a fault is one node's own where work would not: a node without
//! tasks uploads nothing, and a warm one reads nothing.

use futures::future::{join_all, select_ok};
use tidemark_protocol::wire::{FailedRead, Trouble};

use super::Limits;
use crate::cluster_state::Shared;
use crate::constants::{TRIAL_READ_BYTES, TRIAL_READ_FAILURES, TRIAL_UPLOAD_BYTES};
use crate::{Host, stripe_heartbeat};

/// Uploads while its own uploads are held to fail, or a peer's do. On striped storage, trials to two stripes also
/// tell whether the fault is the node's.
pub(super) async fn upload_loop(shared: &Shared, host: &dyn Host) {
    let Shared { env, storage, config, review, .. } = shared;
    let (limits, stripes) = (Limits::of(config.lease), storage.stripe_count());
    let trial = |stripe| {
        let path = storage.path_in_stripe(&stripe_heartbeat::any_name(env), stripe % stripes);
        Box::pin(async move {
            storage.put(&path, vec![0; TRIAL_UPLOAD_BYTES].into()).await.map(|_| path)
        })
    };
    let mut have_failed = false;
    loop {
        review.lock().may_be_one_stripe = stripes > 1 && !std::mem::take(&mut have_failed);
        env.sleep(limits.probe_timeout).await;
        let uploads = host.uploads();
        let is_in_doubt = stripes > 1 && !uploads.failing_for.is_zero();
        let owes_proof = uploads.succeeded_ago.is_none_or(|ago| ago >= limits.probe_timeout)
            && review.lock().peers().any(|says| says.file_uploads_fail);
        if is_in_doubt || owes_proof || review.lock().trouble() == Trouble::UploadsFail {
            let trials = (env.random() as usize % stripes..).take(stripes.min(2)).map(trial);
            match select_ok(trials).await.map(|(path, _)| path) {
                Ok(path) => drop(storage.delete(&[path]).await),
                Err(_) => have_failed = true,
            }
        }
    }
}

/// Repeats a read that has failed until it works, and has the peers try it too. If they fail as well, the fault
/// is the object's or the bucket's.
pub(super) async fn own_read_loop(shared: &Shared, host: &dyn Host) {
    let Shared { env, config, review, .. } = shared;
    let (period, mut failures_alone) = (Limits::of(config.lease).probe_timeout, 0_u32);
    loop {
        env.sleep(period).await;
        let latest = host.take_failed_read();
        let latest =
            latest.map(|(path, range)| FailedRead { path, start: range.start, end: range.end });
        let Some(read) = review.lock().failed_read.clone().or(latest) else { continue };
        let works_for_a_peer =
            review.lock().peers().any(|says| says.has_read && says.failed_read.is_none());
        let has_failed = !try_read(shared, &read).await;
        failures_alone =
            if has_failed && works_for_a_peer { failures_alone.saturating_add(1) } else { 0 };
        let mut review = review.lock();
        review.failed_read = has_failed.then_some(read);
        review.reads_fail_alone = failures_alone >= TRIAL_READ_FAILURES;
    }
}

/// Tries the reads that fail for its peers.
pub(super) async fn peers_read_loop(shared: &Shared) {
    let Shared { env, config, review, .. } = shared;
    loop {
        env.sleep(Limits::of(config.lease).probe_timeout).await;
        let asked: Vec<_> = review
            .lock()
            .peers()
            .filter_map(|says| Some((says.member, says.failed_read.clone()?)))
            .collect();
        let tries = asked
            .into_iter()
            .map(|(member, read)| async move { try_read(shared, &read).await.then_some(member) });
        let has_read_for = join_all(tries).await.into_iter().flatten().collect();
        review.lock().has_read_for = has_read_for;
    }
}

/// Whether storage answers in time, if only that the object is gone.
async fn try_read(shared: &Shared, FailedRead { path, start, end }: &FailedRead) -> bool {
    let range = *start..start.saturating_add(TRIAL_READ_BYTES).min(*end);
    let read = shared.storage.get_range(path, range, || async { true });
    let answer = shared.env.timeout(Limits::of(shared.config.lease).storage_timeout, read).await;
    answer.is_ok_and(|answer| !answer.is_err_and(|error| error.is_failure()))
}
