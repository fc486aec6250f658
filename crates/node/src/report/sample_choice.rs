//! Chooses the replicas that a sample looks into, so that its cost follows their work and not their number.
//!
//! One that has worked since its last sample is always chosen, so no read or write is counted late. The
//! quiet ones take turns. All that can be late for those is their number of runs, and the start of a
//! condition such as a cold standby.

use std::sync::Arc;

use crate::constants::QUIET_REPLICAS_PER_SAMPLE;
use crate::registry::{Registry, Replica};

#[derive(Default)]
pub(super) struct SampleChoice {
    pub chosen: Vec<Arc<Replica>>,
    /// Of each job's other replicas, the one with most runs, and that number.
    pub skipped: Vec<(Arc<Replica>, u32)>,
}

impl SampleChoice {
    pub fn of(registry: &Registry, second: u64) -> Self {
        let (mut choice, mut turns) = (Self::default(), turns(registry.len(), second));
        registry.for_each_job(|replicas| {
            let mut deepest = None::<(&Arc<Replica>, u32)>;
            for (replica, has_turn) in replicas.zip(&mut turns) {
                match replica.runs_if_quiet().filter(|_| !has_turn) {
                    None => choice.chosen.push(replica.clone()),
                    Some(runs) if deepest.is_none_or(|(_, most)| runs > most) => {
                        deepest = Some((replica, runs));
                    }
                    Some(_) => {}
                }
            }
            choice.skipped.extend(deepest.map(|(replica, runs)| (replica.clone(), runs)));
        });
        choice
    }
}

/// For each of `count` replicas in order, whether it is its turn at this second.
fn turns(count: usize, second: u64) -> impl Iterator<Item = bool> {
    let period = count.div_ceil(QUIET_REPLICAS_PER_SAMPLE).max(1) as u64;
    (second..).map(move |number| number % period == 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_a_few_replicas_has_every_turn_and_each_of_many_has_one_in_a_round() {
        assert!(turns(QUIET_REPLICAS_PER_SAMPLE, 7).take(QUIET_REPLICAS_PER_SAMPLE).all(|it| it));
        let count = 10 * QUIET_REPLICAS_PER_SAMPLE;
        let mut had = vec![0; count];
        for second in 7..17 {
            let turns: Vec<_> = turns(count, second).take(count).collect();
            assert_eq!(turns.iter().filter(|it| **it).count(), QUIET_REPLICAS_PER_SAMPLE);
            had.iter_mut().zip(turns).for_each(|(had, has)| *had += u32::from(has));
        }
        assert!(had.iter().all(|&had| had == 1));
    }
}
