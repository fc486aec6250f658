//! Which run of a job uses its name, for jobs that have no log to tell who owns a partition.
//!
//! The locks are advisory, and only in memory. Without one, two runs would fence each other for ever.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_env::Instant;
use tidemark_protocol::{Invalid, Name, Reason, Refusal, wire};

use crate::constants::{JOB_LOCK_TTL, MAX_JOB_LOCKS, MAX_LOCK_HOLDER_BYTES};

#[derive(Default)]
pub(crate) struct JobLocks {
    by_job: Mutex<BTreeMap<Name, Lock>>,
}

struct Lock {
    holder: String,
    expires: Instant,
}

impl JobLocks {
    pub fn answer(&self, now: Instant, request: wire::LockJob) -> Result<wire::JobLock, Refusal> {
        let wire::LockJob { job, holder, unlock } = request;
        let job = Name::new(&job)?;
        if !(1..=MAX_LOCK_HOLDER_BYTES).contains(&holder.len()) {
            let rule = format!("a lock's holder has 1 to {MAX_LOCK_HOLDER_BYTES} bytes");
            return Err(Invalid::new(rule).into());
        }
        let mut by_job = self.by_job.lock();
        if let Some(other) = by_job.get(&job).filter(|it| it.holder != holder && now < it.expires) {
            return Ok(wire::JobLock { holder: other.holder.clone() });
        }
        by_job.remove(&job);
        if unlock {
            return Ok(wire::JobLock::default());
        }
        if by_job.len() == MAX_JOB_LOCKS {
            by_job.retain(|_, lock| now < lock.expires);
        }
        if by_job.len() == MAX_JOB_LOCKS {
            return Err(Refusal::new(Reason::Busy, "the node holds the locks of too many jobs"));
        }
        by_job.insert(job, Lock { holder: holder.clone(), expires: now + JOB_LOCK_TTL });
        Ok(wire::JobLock { holder })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn ask(locks: &JobLocks, second: u64, job: &str, holder: &str, unlock: bool) -> String {
        let now = Instant::default() + Duration::from_secs(second);
        let request = wire::LockJob { job: job.into(), holder: holder.into(), unlock };
        locks.answer(now, request).map_or_else(|it| format!("{:?}", it.reason()), |it| it.holder)
    }

    #[test]
    fn a_lock_keeps_others_out_until_it_expires_or_its_holder_unlocks_it() {
        let locks = JobLocks::default();
        assert_eq!(ask(&locks, 0, "job", "a", false), "a");
        assert_eq!(ask(&locks, 1, "job", "b", true), "a");
        assert_eq!(ask(&locks, 1, "other", "b", false), "b");
        assert_eq!(ask(&locks, 9, "job", "a", false), "a");
        assert_eq!(ask(&locks, 18, "job", "b", false), "a");
        assert_eq!(ask(&locks, 19, "job", "b", false), "b");
        assert_eq!(ask(&locks, 20, "job", "b", true), "");
        assert_eq!(ask(&locks, 20, "job", "a", false), "a");
    }

    #[test]
    fn locks_are_limited_in_size_and_number() {
        let locks = JobLocks::default();
        for holder in [String::new(), "a".repeat(MAX_LOCK_HOLDER_BYTES + 1)] {
            assert_eq!(ask(&locks, 0, "job", &holder, false), "Invalid");
        }
        for job in 0..MAX_JOB_LOCKS {
            assert_eq!(ask(&locks, 0, &job.to_string(), "a", false), "a");
        }
        assert_eq!(ask(&locks, 1, "job", "a", false), "Busy");
        assert_eq!(ask(&locks, 1, "0", "a", false), "a");
        assert_eq!(ask(&locks, 10, "job", "a", false), "a");
    }
}
