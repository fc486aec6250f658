//! Trial requests to storage. They show whether a fault is one node's own where work would not: a node without
//! tasks uploads nothing, and a warm one reads nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_ok};
use tidemark_protocol::wire::{FailedRead, Probe, Trouble};

use super::Limits;
use crate::cluster_state::Shared;
use crate::constants::{
    TRIAL_READ_BYTES, TRIAL_READ_FAILURES, TRIAL_READ_PERIODS, TRIAL_READ_REST_PERIODS,
    TRIAL_UPLOAD_BYTES, TRIAL_UPLOAD_PREFIX,
};
use crate::{Host, stripe_heartbeat};

/// Uploads while its own uploads are held to fail, or a peer's do. On striped storage, trials to two stripes also
/// tell whether the fault is the node's.
pub(super) async fn upload_loop(shared: &Shared, host: &dyn Host) {
    let Shared { env, storage, config, review, .. } = shared;
    let (limits, stripes) = (Limits::of(config.lease), storage.stripe_count());
    let trial = |stripe| {
        let name = stripe_heartbeat::any_name(env, TRIAL_UPLOAD_PREFIX);
        let path = storage.path_in_stripe(&name, stripe % stripes);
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
        // A trial says nothing about bundles, so where only those fail, one of its own must have worked since.
        let can_vouch = |says: &Probe| {
            let recent = Duration::from_micros(says.uploads_failing_us) / 2;
            says.file_uploads_fail || uploads.committed_ago.is_some_and(|ago| ago < recent)
        };
        let owes_proof = uploads.succeeded_ago.is_none_or(|ago| ago >= limits.probe_timeout)
            && review.lock().peers().any(can_vouch);
        if is_in_doubt || owes_proof || review.lock().trouble() == Trouble::UploadsFail {
            let trials = (env.random() as usize % stripes..).take(stripes.min(2)).map(trial);
            match select_ok(trials).await.map(|(path, _)| path) {
                Ok(path) => drop(storage.delete(&[path]).await),
                Err(_) => have_failed = true,
            }
        }
    }
}

/// Repeats a read that has failed, and has the peers try it too. If they fail as well, the fault is the object's or
/// the bucket's, and the read gives way to others for a while.
pub(super) async fn own_read_loop(shared: &Shared, host: &dyn Host) {
    let Shared { env, config, review, .. } = shared;
    let period = Limits::of(config.lease).probe_timeout;
    let (mut failures_alone, mut last_hope) = (0_u32, env.now());
    let mut resting_until = BTreeMap::new();
    loop {
        env.sleep(period).await;
        resting_until.retain(|_, until| env.now() < *until);
        let next = (host.take_failed_reads().into_iter())
            .find(|(path, _)| !resting_until.contains_key(path))
            .map(|(path, range)| FailedRead { path, start: range.start, end: range.end });
        let current = review.lock().failed_read.clone();
        let works_for_a_peer = review.lock().peers().any(|says| says.has_read);
        if works_for_a_peer || current.is_none() {
            last_hope = env.now();
        }
        let Some(read) = current.or(next) else { continue };
        let has_failed = !try_read(shared, &read).await;
        failures_alone =
            if has_failed && works_for_a_peer { failures_alone.saturating_add(1) } else { 0 };
        let gives_way = has_failed && env.now() - last_hope >= period * TRIAL_READ_PERIODS;
        if gives_way {
            resting_until.insert(read.path.clone(), env.now() + period * TRIAL_READ_REST_PERIODS);
        }
        let mut review = review.lock();
        review.failed_read = (has_failed && !gives_way).then_some(read);
        review.reads_fail_alone = failures_alone >= TRIAL_READ_FAILURES;
    }
}

/// Tries the reads that fail for its peers. One counts as working from its second success in a row.
pub(super) async fn peers_read_loop(shared: &Shared) {
    let Shared { env, config, review, .. } = shared;
    let mut worked_before = Vec::new();
    loop {
        env.sleep(Limits::of(config.lease).probe_timeout).await;
        let asked: Vec<_> = review
            .lock()
            .peers()
            .filter_map(|says| Some((says.member, says.failed_read.clone()?)))
            .collect();
        let tries =
            asked.into_iter().map(|it| async move { try_read(shared, &it.1).await.then_some(it) });
        let worked: Vec<_> = join_all(tries).await.into_iter().flatten().collect();
        let twice = worked.iter().filter(|it| worked_before.contains(*it));
        review.lock().has_read_for = twice.map(|(member, _)| *member).collect();
        worked_before = worked;
    }
}

/// Whether storage answers in time, if only that the object is gone.
async fn try_read(shared: &Shared, FailedRead { path, start, end }: &FailedRead) -> bool {
    let range = *start..start.saturating_add(TRIAL_READ_BYTES).min(*end);
    let read = async {
        match end {
            0 => shared.storage.walk(path, Arc::new(|_| {})).await,
            _ => shared.storage.get_range(path, range, || async { true }).await.map(drop),
        }
    };
    let answer = shared.env.timeout(Limits::of(shared.config.lease).storage_timeout, read).await;
    answer.is_ok_and(|answer| !answer.is_err_and(|error| error.is_failure()))
}
