//! Which zone each node and worker is in, and how much of their traffic crosses zones.

use serde::{Deserialize, Serialize};

use crate::timeline::Second;

/// How many zones there are. With 0, nothing has one. The last is the one that a scenario loses.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct ZoneCount(pub u32);

impl ZoneCount {
    /// Nodes take the zones in turn, so that those that join are spread too.
    pub fn of_node(self, node: usize) -> String {
        name((node as u32).checked_rem(self.0))
    }

    /// The workers of a zone have consecutive numbers, so those of the last zone come last.
    pub fn of_worker(self, worker: u32, workers: u32) -> String {
        name((self.0 > 0).then(|| worker * self.0 / workers))
    }

    pub fn last(self) -> String {
        name(self.0.checked_sub(1))
    }

    /// The next number that the zones share evenly.
    pub fn round_up(self, count: u32) -> u32 {
        count.next_multiple_of(self.0.max(1))
    }
}

fn name(zone: Option<u32>) -> String {
    zone.map(|zone| format!("zone-{}", zone + 1)).unwrap_or_default()
}

/// Of the bytes between tasks and nodes, from the end of the first of `seconds` to that of the last.
/// Only seconds that all workers have reported count: one that is killed as a second ends takes its totals with it.
pub(crate) fn cross_zone_share(seconds: &[Second]) -> Option<f64> {
    let workers = seconds.iter().map(|it| it.workers).max()?;
    let mut whole = seconds.iter().filter(|it| it.workers == workers).map(|it| &it.work.client);
    let (first, last) = (whole.next()?, whole.next_back()?);
    let rise = |name| Some(last.get(name).checked_sub(first.get(name))? as f64);
    Some(rise("cross_zone_bytes")? / rise("node_bytes")?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_that_a_killed_worker_has_not_reported_is_left_out() {
        let second = |(workers, cross_zone_bytes, node_bytes): (_, u64, u64)| {
            let mut second = Second { workers, ..Second::default() };
            let totals =
                serde_json::json!({"cross_zone_bytes": cross_zone_bytes, "node_bytes": node_bytes});
            second.work.client = serde_json::from_value(totals).unwrap();
            second
        };
        let seconds = [(3, 30, 300), (3, 105, 600), (2, 20, 600)].map(second);
        assert_eq!(cross_zone_share(&seconds), Some(0.25));
    }
}
