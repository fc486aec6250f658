//! What a scenario can make happen.

use std::time::Duration;

use serde::Deserialize;
use tidemark_s3::Outage;

use crate::second_job::SecondJob;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Event {
    /// From the end of the warm-up.
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    /// What the user is told.
    pub say: String,
    #[serde(rename = "do")]
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Action {
    /// Gives this share of the tasks, the busiest first, to other workers.
    MoveTasks { share: f64 },
    /// Freezes this share of the workers between a commit and its segments, and moves their tasks.
    PauseWorkers {
        share: f64,
        #[serde(rename = "for", with = "humantime_serde")]
        duration: Duration,
    },
    /// Kills the busiest task's primary.
    KillNode,
    /// Freezes the busiest task's primary. Its connections stay open.
    StopNode {
        #[serde(rename = "for", with = "humantime_serde")]
        duration: Duration,
    },
    /// Starts another job, which runs until the end.
    StartJob(SecondJob),
    /// Starts one more node.
    JoinNode,
    /// Starts as many nodes again as are running.
    DoubleNodes,
    /// Has the busiest task's primary hand over all its partitions, and exit.
    DrainNode,
    /// Stops each node in turn with SIGTERM, and starts it again, with its disk.
    RestartNodes,
    /// Kills all nodes, deletes their disk caches, and starts them again.
    WipeNodes,
    /// Kills the last zone's nodes and workers. The other workers take their tasks.
    KillZone,
    /// Starts those again, the nodes with their disks. The workers get no task yet.
    RestartZone,
    /// Moves the tasks to where the client's assignor puts them.
    AssignTasks,
    /// Object storage serves no request.
    StopStorage {
        requests: Outage,
        #[serde(rename = "for", with = "humantime_serde")]
        duration: Duration,
    },
    /// Throttles compactions to this share of the rate that they had before.
    LimitCompactions {
        share: f64,
        #[serde(rename = "for", with = "humantime_serde")]
        duration: Duration,
    },
}

impl Event {
    /// Multiplies its times.
    pub fn stretch(&mut self, ratio: f64) {
        self.at = self.at.mul_f64(ratio);
        self.action.duration().into_iter().for_each(|time| *time = time.mul_f64(ratio));
    }
}

impl Action {
    pub fn share(self) -> Option<f64> {
        match self {
            Self::MoveTasks { share }
            | Self::PauseWorkers { share, .. }
            | Self::LimitCompactions { share, .. } => Some(share),
            _ => None,
        }
    }

    /// How long it is set to last.
    pub fn lasts(mut self) -> Duration {
        self.duration().map_or(Duration::ZERO, |duration| *duration)
    }

    /// Whether it takes single nodes away.
    pub fn ends_nodes(self) -> bool {
        matches!(
            self,
            Self::KillNode
                | Self::StopNode { .. }
                | Self::DrainNode
                | Self::RestartNodes
                | Self::KillZone
        )
    }

    /// Whether the job is not expected to be steady until it is over.
    pub fn halts_the_job(self) -> bool {
        matches!(self, Self::WipeNodes | Self::StopStorage { .. } | Self::LimitCompactions { .. })
    }

    fn duration(&mut self) -> Option<&mut Duration> {
        match self {
            Self::PauseWorkers { duration, .. }
            | Self::StopNode { duration }
            | Self::StopStorage { duration, .. }
            | Self::LimitCompactions { duration, .. } => Some(duration),
            _ => None,
        }
    }
}
