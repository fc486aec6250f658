//! Counts the requests to a bucket by account, and measures how long an outage has lasted.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_env::{Env, Instant};

use crate::constants::{
    ATTEMPT_TIMEOUT, MAX_FAILED_READS, REFUSAL_WARN_INTERVAL, SILENCE_EXPIRY, SILENCE_WARN_AFTER,
};
use crate::{Bucket, Condition, Error, Listed, Object, OnBody, Storage, Tag, TooLarge, Visitor};

/// How many attempts were made, by what they cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Requests {
    /// GETs, whole or ranged.
    pub gets: u64,
    /// PUTs and listings.
    pub puts: u64,
    /// Those of them that failed or timed out.
    pub failures: u64,
}

/// How the uploads have fared: the PUTs of files, and of the bundles that commit them. A flush needs both, so this
/// is of the kind that has fared worse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Uploads {
    /// For how long every one has failed. One that is only slow does not count until it times out.
    pub failing_for: Duration,
    /// When the latest of those began. It may have failed for a fault that has ended since.
    pub tried_ago: Duration,
    /// How long ago both a file and a bundle had last succeeded, or a trial upload, which has no bundle.
    pub succeeded_ago: Option<Duration>,
    /// How long ago both copies of a bundle had. A node whose files are all pieces uploads nothing else.
    pub committed_ago: Option<Duration>,
    /// The PUTs of files are among those that fail.
    pub files_fail: bool,
}

/// Gives the account that a request for this path is charged to.
type AccountOf = fn(&str) -> Option<&str>;

/// Each upload is followed by a swap in the first of them, and may be by one in the second.
type CommitFolders = [&'static str; 2];

/// A [`Bucket`] that counts its requests and failures.
pub struct MeteredBucket {
    env: Env,
    bucket: Arc<dyn Bucket>,
    account_of: AccountOf,
    commit_folders: CommitFolders,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    accounts: BTreeMap<String, Requests>,
    /// Separate, since reads may work while writes do not.
    reads: Silence,
    writes: Silence,
    /// Also among the `writes`.
    uploads: UploadState,
    /// For each of the [`CommitFolders`].
    commits: [UploadState; 2],
    /// When an upload of no account last succeeded.
    trial_succeeded: Option<Instant>,
    failed_reads: BTreeMap<String, Range<u64>>,
    /// Counted apart from accounts and outages: a bucket that refuses only deletes stops no job.
    failed_deletes: u64,
    refusal_logged_at: Option<Instant>,
}

#[derive(Default)]
struct Silence {
    /// When the first attempt since the last answer began.
    since: Option<Instant>,
    in_flight: u64,
    last_ended: Instant,
    is_logged: bool,
}

#[derive(Default)]
struct UploadState {
    in_flight: u64,
    succeeded: Option<Instant>,
    /// When the first that has failed since then began, and when the last ended.
    failures: Option<(Instant, Instant)>,
    /// The latest start of any that has failed.
    tried: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// With the start and the end of its range.
    Get(u64, u64),
    Put,
    Upload,
    /// With the index of its folder.
    Commit(usize),
    List,
}

impl Storage {
    /// The same storage, with all its requests counted by the returned bucket.
    pub fn metered(
        self,
        account_of: AccountOf,
        commit_folders: CommitFolders,
    ) -> (Self, Arc<MeteredBucket>) {
        let (env, bucket) = (self.env.clone(), self.bucket.clone());
        let metered = Arc::new(MeteredBucket {
            env,
            bucket,
            account_of,
            commit_folders,
            state: Mutex::default(),
        });
        (Self { bucket: metered.clone(), ..self }, metered)
    }
}

impl MeteredBucket {
    /// Each account's requests since the last call. Those of no account have the empty name.
    pub fn take_requests(&self) -> BTreeMap<String, Requests> {
        std::mem::take(&mut self.state.lock().accounts)
    }

    /// For how long every read, or every write, has failed or been waiting.
    pub fn silence(&self) -> Duration {
        let (now, state) = (self.env.now(), self.state.lock());
        state.reads.length(now).max(state.writes.length(now))
    }

    /// As of now.
    pub fn uploads(&self) -> Uploads {
        let (now, state) = (self.env.now(), self.state.lock());
        let kinds = [&state.uploads].into_iter().chain(&state.commits);
        let worst = kinds.filter_map(|it| Some((it.failing_since(now)?, it.tried))).min();
        let committed = state.commits.iter().filter_map(|it| it.succeeded);
        let succeeded = state.uploads.succeeded.map(|at| committed.fold(at, Ord::min));
        Uploads {
            failing_for: worst.map_or(Duration::ZERO, |(since, _)| now - since),
            tried_ago: worst.map_or(Duration::ZERO, |(since, tried)| now - tried.max(since)),
            succeeded_ago: succeeded.max(state.trial_succeeded).map(|at| now - at),
            committed_ago: state
                .commits
                .iter()
                .map(|it| it.succeeded)
                .min()
                .flatten()
                .map(|at| now - at),
            files_fail: state.uploads.failing_since(now).is_some(),
        }
    }

    /// The paths and ranges of some of the GETs for an account that have failed since the last call.
    /// Listings are among them, with the range `0..0`.
    pub fn take_failed_reads(&self) -> BTreeMap<String, Range<u64>> {
        std::mem::take(&mut self.state.lock().failed_reads)
    }

    /// How many requests to delete have been answered with an error.
    pub fn failed_deletes(&self) -> u64 {
        self.state.lock().failed_deletes
    }

    async fn count<T>(
        &self,
        kind: Kind,
        path: &str,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut attempt = Attempt::begin(self, kind, path);
        let result = request.await;
        attempt.outcome = Some(match &result {
            Err(Error::Unavailable(why) | Error::Throttled(why) | Error::Refused(why)) => {
                Err(why.clone())
            }
            _ => Ok(()),
        });
        result.inspect_err(|error| self.log_refusal(error))
    }

    /// A missing right fails only some requests, so it may never show as an outage.
    fn log_refusal(&self, error: &Error) {
        let Error::Refused(error) = error else { return };
        let (now, mut state) = (self.env.now(), self.state.lock());
        if state.refusal_logged_at.is_none_or(|at| now - at >= REFUSAL_WARN_INTERVAL) {
            state.refusal_logged_at = Some(now);
            drop(state);
            tracing::warn!(error, "object storage refuses requests");
        }
    }
}

impl State {
    fn account(&mut self, name: &str) -> &mut Requests {
        self.accounts.entry(name.into()).or_default()
    }

    fn uploads(&mut self, kind: Kind) -> Option<&mut UploadState> {
        match kind {
            Kind::Upload => Some(&mut self.uploads),
            Kind::Commit(folder) => Some(&mut self.commits[folder]),
            Kind::Get(..) | Kind::Put | Kind::List => None,
        }
    }

    fn silence(&mut self, kind: Kind) -> &mut Silence {
        if matches!(kind, Kind::Get(..) | Kind::List) { &mut self.reads } else { &mut self.writes }
    }
}

impl Silence {
    fn length(&self, now: Instant) -> Duration {
        let is_known = self.in_flight > 0 || now - self.last_ended < SILENCE_EXPIRY;
        self.since.filter(|_| is_known).map_or(Duration::ZERO, |since| now - since)
    }
}

impl UploadState {
    fn failing_since(&self, now: Instant) -> Option<Instant> {
        let (since, last) = self.failures?;
        (self.in_flight > 0 || now - last < SILENCE_EXPIRY).then_some(since)
    }

    fn begin(&mut self, now: Instant) {
        self.failures = self.failing_since(now).and(self.failures);
        self.in_flight += 1;
    }

    /// `has_succeeded` is `None` if its caller gave up first.
    fn end(&mut self, began: Instant, now: Instant, has_succeeded: Option<bool>) {
        self.in_flight -= 1;
        let first = self.succeeded.map_or(began, |at| at.max(began));
        match has_succeeded {
            Some(true) => (self.succeeded, self.failures) = (Some(now), None),
            Some(false) => {
                self.failures = Some((self.failures.map_or(first, |it| it.0), now));
                self.tried = self.tried.max(began);
            }
            None => {}
        }
    }
}

/// Its outcome is recorded on drop, since a timeout drops the request's future.
struct Attempt<'a> {
    metered: &'a MeteredBucket,
    kind: Kind,
    path: &'a str,
    account: &'a str,
    began: Instant,
    outcome: Option<Result<(), String>>,
}

impl<'a> Attempt<'a> {
    fn begin(metered: &'a MeteredBucket, kind: Kind, path: &'a str) -> Self {
        let account = (metered.account_of)(path).unwrap_or_default();
        let (began, mut state) = (metered.env.now(), metered.state.lock());
        let requests = state.account(account);
        requests.gets += u64::from(matches!(kind, Kind::Get(..)));
        requests.puts += u64::from(!matches!(kind, Kind::Get(..)));
        if let Some(uploads) = state.uploads(kind) {
            uploads.begin(began);
        }
        let silence = state.silence(kind);
        if silence.length(began).is_zero() {
            silence.since = Some(began);
        }
        silence.in_flight += 1;
        Self { metered, kind, path, account, began, outcome: None }
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let (now, mut state) = (self.metered.env.now(), self.metered.state.lock());
        let timed_out = (now - self.began >= ATTEMPT_TIMEOUT).then(|| Err("no answer".into()));
        let outcome = self.outcome.take().or(timed_out);
        state.account(self.account).failures += u64::from(matches!(outcome, Some(Err(_))));
        if let Some(uploads) = state.uploads(self.kind) {
            uploads.end(self.began, now, outcome.as_ref().map(Result::is_ok));
        }
        let is_told =
            matches!(outcome, Some(Err(_))) && state.failed_reads.len() < MAX_FAILED_READS;
        match (self.kind, &outcome, self.account.is_empty()) {
            (Kind::Get(start, end), _, false) if is_told => {
                state.failed_reads.insert(self.path.into(), start..end);
            }
            (Kind::List, _, false) if is_told => {
                _ = state.failed_reads.insert(self.path.into(), 0..0)
            }
            (Kind::Upload, Some(Ok(())), true) => state.trial_succeeded = Some(now),
            _ => {}
        }
        let silence = state.silence(self.kind);
        (silence.in_flight, silence.last_ended) = (silence.in_flight - 1, now);
        match outcome {
            Some(Ok(())) => {
                silence.since = None;
                if std::mem::take(&mut silence.is_logged) {
                    drop(state);
                    tracing::info!("object storage answers again");
                }
            }
            Some(Err(error)) if !silence.is_logged && silence.length(now) >= SILENCE_WARN_AFTER => {
                silence.is_logged = true;
                drop(state);
                tracing::warn!(error, "object storage is failing");
            }
            _ => {}
        }
    }
}

#[async_trait]
impl Bucket for MeteredBucket {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.count(Kind::Get(0, u64::MAX), path, self.bucket.get(path, unless)).await
    }

    async fn get_within(
        &self,
        path: &str,
        max_bytes: u64,
    ) -> Result<Result<Object, TooLarge>, Error> {
        self.count(Kind::Get(0, u64::MAX), path, self.bucket.get_within(path, max_bytes)).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.count(Kind::Get(range.start, range.end), path, self.bucket.get_range(path, range))
            .await
    }

    async fn download(
        &self,
        path: &str,
        range: Range<u64>,
        on_body: OnBody,
    ) -> Result<Bytes, Error> {
        let kind = Kind::Get(range.start, range.end);
        self.count(kind, path, self.bucket.download(path, range, on_body)).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        let folder = self.commit_folders.iter().position(|it| path.starts_with(it));
        let kind = match condition {
            Condition::None if !bytes.is_empty() && folder.is_none() => Kind::Upload,
            _ => folder.map_or(Kind::Put, Kind::Commit),
        };
        self.count(kind, path, self.bucket.put(path, bytes, condition)).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        self.count(Kind::List, prefix, self.bucket.list(prefix)).await
    }

    async fn list_stripe(&self, prefix: &str, stripe: usize) -> Result<Vec<Listed>, Error> {
        self.count(Kind::List, prefix, self.bucket.list_stripe(prefix, stripe)).await
    }

    async fn walk(&self, prefix: &str, visit: Visitor) -> Result<(), Error> {
        self.count(Kind::List, prefix, self.bucket.walk(prefix, visit)).await
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        self.bucket.delete(paths).await.inspect_err(|error| {
            self.state.lock().failed_deletes += 1;
            self.log_refusal(error);
        })
    }

    fn stripe_count(&self) -> usize {
        self.bucket.stripe_count()
    }

    fn write_interval(&self) -> Duration {
        self.bucket.write_interval()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Cloud;

    const SECOND: Duration = Duration::from_secs(1);

    fn metered() -> (Storage, Arc<MeteredBucket>) {
        let env = Env::seeded(1);
        let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env)));
        storage.metered(|path| Some(path.split_once('/')?.0), ["bundles", "twins"])
    }

    #[tokio::test]
    async fn a_request_is_charged_to_its_account_once() {
        let (storage, metered) = metered();
        storage.put("a/1", Bytes::new()).await.unwrap();
        storage.get("a/2").await.unwrap_err();
        storage.list("b").await.unwrap();
        let requests = |gets, puts| Requests { gets, puts, failures: 0 };
        let expected = [("".into(), requests(0, 1)), ("a".into(), requests(1, 1))];
        assert_eq!(metered.take_requests(), expected.into());
        assert!(metered.take_requests().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_fail_from_the_first_failure_until_one_succeeds_or_none_is_tried() {
        let (storage, metered) = metered();
        let hang = async || {
            let hanging = metered.count::<()>(Kind::Upload, "a/1", std::future::pending());
            metered.env.timeout(ATTEMPT_TIMEOUT, hanging).await.unwrap_err();
            storage.put("a/empty", Bytes::new()).await.unwrap();
            metered.uploads()
        };
        for failing_for in [ATTEMPT_TIMEOUT, 2 * ATTEMPT_TIMEOUT] {
            let failing = Uploads {
                failing_for,
                tried_ago: ATTEMPT_TIMEOUT,
                succeeded_ago: None,
                committed_ago: None,
                files_fail: true,
            };
            assert_eq!(hang().await, failing);
        }
        metered.env.sleep(SILENCE_EXPIRY).await;
        assert_eq!(metered.uploads(), Uploads::default());
        assert_eq!(hang().await.failing_for, ATTEMPT_TIMEOUT);
        storage.put("a/1", "file".into()).await.unwrap();
        metered.env.sleep(SECOND).await;
        let succeeded = Uploads { succeeded_ago: Some(SECOND), ..Uploads::default() };
        assert_eq!(metered.uploads(), succeeded);
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_fail_while_their_commits_do_though_all_other_writes_work() {
        for (folder, [failing, other]) in
            [["bundles/1", "twins/1"], ["twins/1", "bundles/1"]].into_iter().enumerate()
        {
            let (storage, metered) = metered();
            let hanging =
                metered.count::<()>(Kind::Commit(folder), failing, std::future::pending());
            metered.env.timeout(ATTEMPT_TIMEOUT, hanging).await.unwrap_err();
            storage.put("files/1", "file".into()).await.unwrap();
            storage.swap("cluster/1", None, "lease".into()).await.unwrap();
            storage.swap(other, None, "manifest".into()).await.unwrap();
            assert_eq!(metered.uploads().failing_for, ATTEMPT_TIMEOUT);
            storage.swap(failing, None, "manifest".into()).await.unwrap();
            assert_eq!(metered.uploads().failing_for, Duration::ZERO);
        }
    }

    /// A peer takes a success between two of its own failures for proof that the fault is its own.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "it dates a success within the outage")]
    async fn no_flush_is_said_to_have_worked_while_twins_failed() {
        let (storage, metered) = metered();
        storage.put("files/1", "file".into()).await.unwrap();
        storage.swap("bundles/1", None, "manifest".into()).await.unwrap();
        let hanging = metered.count::<()>(Kind::Commit(1), "twins/1", std::future::pending());
        metered.env.timeout(ATTEMPT_TIMEOUT, hanging).await.unwrap_err();
        storage.swap("twins/1", None, "manifest".into()).await.unwrap();
        let ago = metered.uploads().succeeded_ago;
        assert_eq!(ago, Some(Duration::ZERO), "it dates a success within the outage");
    }

    #[tokio::test(start_paused = true)]
    async fn a_trial_shows_that_uploads_work_long_after_the_last_commit() {
        let (storage, metered) = metered();
        storage.swap("bundles/1", None, "manifest".into()).await.unwrap();
        metered.env.sleep(60 * SECOND).await;
        storage.put("trial", "bytes".into()).await.unwrap();
        assert_eq!(metered.uploads().succeeded_ago, Some(Duration::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_of_an_account_that_fails_is_told_once() {
        let (_, metered) = metered();
        for path in ["files/1", "files/2", "files/2", "lease"] {
            let hanging = metered.count::<()>(Kind::Get(3, 7), path, std::future::pending());
            metered.env.timeout(ATTEMPT_TIMEOUT, hanging).await.unwrap_err();
        }
        let hanging = metered.count::<()>(Kind::List, "files/3", std::future::pending());
        metered.env.timeout(ATTEMPT_TIMEOUT, hanging).await.unwrap_err();
        let failed = [("files/1".into(), 3..7), ("files/2".into(), 3..7), ("files/3".into(), 0..0)];
        assert_eq!(metered.take_failed_reads(), failed.into());
        assert!(metered.take_failed_reads().is_empty());
    }

    /// Peers write no fence for hours, so they could not show that the fault is this node's.
    #[tokio::test(start_paused = true)]
    async fn no_other_swap_says_anything_of_uploads() {
        let (storage, metered) = metered();
        storage.swap("bundles/1", None, "manifest".into()).await.unwrap();
        metered.env.sleep(SECOND).await;
        storage.put("files/1", "file".into()).await.unwrap();
        storage.swap("cluster/1", None, "lease".into()).await.unwrap();
        assert_eq!(metered.uploads().succeeded_ago, Some(SECOND));
    }

    #[tokio::test(start_paused = true)]
    async fn writes_that_hang_are_a_silence_though_reads_work() {
        let (storage, metered) = metered();
        for _ in 0..3 {
            let hanging = metered.count::<()>(Kind::Put, "a/1", std::future::pending());
            metered.env.timeout(ATTEMPT_TIMEOUT, hanging).await.unwrap_err();
            storage.list("a").await.unwrap();
            metered.env.sleep(SECOND).await;
        }
        assert_eq!(metered.silence(), 3 * (ATTEMPT_TIMEOUT + SECOND));
        assert_eq!(metered.take_requests()["a"].failures, 3);
        storage.put("a/1", Bytes::new()).await.unwrap();
        assert_eq!(metered.silence(), Duration::ZERO);
    }
}
