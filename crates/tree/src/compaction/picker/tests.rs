//! The picker, run on sizes alone. `--nocapture` shows the figures.

use super::*;
use crate::constants::MAX_STAGGER;

const ROW_BYTES: f64 = 200.0;

/// Flush number `n` is written at stream time `n`.
#[derive(Clone, Copy, Debug, Default)]
struct Load {
    flushes: u64,
    /// The mean.
    flush_bytes: f64,
    /// Rows overwrite each other at random among this many flushes' worth of keys. 0: never.
    key_space: f64,
    retention: u64,
    /// Flushes differ in size by up to this factor, around the same mean.
    unevenness: f64,
    /// Compactions write this many flushes' worth between two flushes. 0: they take no time.
    speed: f64,
    /// The disk is so full that a compaction is worth it if it frees this share. 0: there is room.
    threshold: f64,
    /// See [`CompactionStats::stagger`].
    stagger: f64,
}

#[derive(Debug, Default)]
struct Outcome {
    amplification: f64,
    most_runs: usize,
    mean_runs: f64,
    most_space: f64,
    /// What had been compacted after each flush.
    compacted_bytes: Vec<f64>,
}

/// A run is the flushes of some span, and a compaction the runs that it takes, the bytes left to
/// write and the flush at which it was chosen.
#[derive(Default)]
struct Simulation {
    load: Load,
    /// The bytes of all flushes before each one.
    written: Vec<f64>,
    runs: Vec<(Range<u64>, u64)>,
    compactions: Vec<(Range<u64>, f64, u64)>,
    compacted_bytes: f64,
    stats: CompactionStats,
}

impl Simulation {
    fn now(&self) -> u64 {
        self.written.len() as u64 - 2
    }

    fn live(&self, span: Range<u64>) -> Range<u64> {
        let Load { retention, .. } = self.load;
        let first = if retention == 0 { 0 } else { (self.now() + 1).saturating_sub(retention) };
        span.start.max(first).min(span.end)..span.end
    }

    fn bytes(&self, span: &Range<u64>) -> f64 {
        let written = self.written[span.end as usize] - self.written[span.start as usize];
        let keys = self.load.key_space * self.load.flush_bytes;
        if keys == 0.0 { written } else { keys * (1.0 - (-written / keys).exp()) }
    }

    fn shapes(&self) -> Vec<RunShape> {
        let shape = |(span, replaced_rows): &(Range<u64>, u64)| RunShape {
            bytes: self.bytes(span) as u64,
            rows: (self.bytes(span) / ROW_BYTES) as u64,
            tombstones: 0,
            replaced_rows: *replaced_rows,
            oldest: Timestamp(span.start),
            newest: Timestamp(span.end - 1),
        };
        self.runs.iter().map(shape).collect()
    }

    fn busy(&self) -> usize {
        let end = self.compactions.iter().map(|(span, ..)| span.end).max().unwrap_or(0);
        self.runs.partition_point(|(span, _)| span.end <= end)
    }

    fn replace(&mut self, span: Range<u64>) {
        let inputs = self.runs.extract_if(.., |(run, _)| span.contains(&run.start));
        let inputs: Vec<_> = inputs.map(|(run, _)| run).collect();
        let input_bytes: f64 = inputs.into_iter().map(|run| self.bytes(&self.live(run))).sum();
        let span = self.live(span);
        self.compacted_bytes += self.bytes(&span);
        let replaced_rows = ((input_bytes - self.bytes(&span)) / ROW_BYTES) as u64;
        self.runs.extend((!span.is_empty()).then_some((span, replaced_rows)));
        self.runs.sort_by_key(|(span, _)| span.start);
    }

    fn flush(&mut self, bytes: f64) {
        self.written.push(self.written[self.written.len() - 1] + bytes);
        self.stats.note_flush(bytes as u64);
        let now = self.now();
        while self.busy() == 0
            && self.runs.first().is_some_and(|run| self.live(run.0.clone()).is_empty())
        {
            self.runs.remove(0);
        }
        self.runs.push((now..now + 1, 0));
        if self.runs.len() > MAX_RUNS {
            assert!(self.busy() < MAX_RUNS);
            self.replace(self.runs[MAX_RUNS - 1].0.start..now + 1);
        }
    }

    fn choice(&self) -> Option<Range<usize>> {
        let settings = TreeSettings {
            store: tidemark_protocol::Settings {
                retention_ms: self.load.retention,
                ..Default::default()
            },
            ..Default::default()
        };
        let (shapes, now) = (self.shapes(), Timestamp(self.now()));
        let threshold = ReclaimThreshold { share: self.load.threshold, least_bytes: 1 };
        let for_room = reclaim(&shapes, &settings, now, &self.stats, threshold);
        let for_room = for_room.filter(|_| threshold.share > 0.0 && self.busy() == 0);
        for_room.or_else(|| choose(&shapes, self.busy(), &settings, now, &self.stats))
    }

    /// Spends `budget` bytes on compactions, the smallest first.
    fn compaction(&mut self, mut budget: f64) {
        loop {
            while let Some(runs) = self.choice() {
                let span = self.runs[runs.start].0.start..self.runs[runs.end - 1].0.end;
                self.compactions.push((span.clone(), self.bytes(&self.live(span)), self.now()));
            }
            self.compactions.sort_by(|a, b| b.1.total_cmp(&a.1));
            let Some((span, left, chosen)) = self.compactions.pop() else { return };
            if left > budget {
                return self.compactions.push((span, left - budget, chosen));
            }
            budget -= left;
            let chosen_at = self.written[chosen as usize + 1] as u64;
            self.stats.note_compaction(self.bytes(&span) as u64, chosen_at);
            self.replace(span);
        }
    }
}

fn simulate(load: Load) -> Outcome {
    let mut tree = Simulation { load, written: vec![0.0], ..Simulation::default() };
    tree.stats.stagger = load.stagger;
    let (mut rng, mut outcome) = (fastrand::Rng::with_seed(1), Outcome::default());
    let sizes: Vec<_> =
        (0..load.flushes).map(|_| load.unevenness.max(1.0).powf(rng.f64())).collect();
    let mean = sizes.iter().sum::<f64>() / sizes.len() as f64;
    for (flush, size) in (0..).zip(sizes) {
        tree.flush((load.flush_bytes * size / mean).round());
        tree.compaction(if load.speed == 0.0 { f64::MAX } else { load.speed * load.flush_bytes });
        let stored: f64 = tree.runs.iter().map(|(span, _)| tree.bytes(span)).sum();
        outcome.compacted_bytes.push(tree.compacted_bytes);
        outcome.most_runs = outcome.most_runs.max(tree.runs.len());
        outcome.mean_runs += tree.runs.len() as f64 / load.flushes as f64;
        if flush > load.flushes / 2 {
            outcome.most_space =
                outcome.most_space.max(stored / tree.bytes(&tree.live(0..flush + 1)));
        }
    }
    outcome.amplification = 1.0 + tree.compacted_bytes / tree.written[tree.written.len() - 1];
    println!("{load:?}: {:.2?}", Outcome { compacted_bytes: Vec::new(), ..outcome });
    outcome
}

/// Trees of up to 33 GB that grow, are overwritten, expire, or both.
fn loads() -> impl Iterator<Item = Load> {
    [40, 300, 2000].into_iter().flat_map(loads_of)
}

fn loads_of(size: u64) -> impl Iterator<Item = Load> {
    let steady = Load { flushes: 10 * size, flush_bytes: 16e6, ..Load::default() };
    [
        Load { flushes: size, ..steady },
        Load { key_space: size as f64, ..steady },
        Load { retention: size, ..steady },
        Load { retention: size, key_space: size as f64 / 4.0, ..steady },
        Load { retention: size, key_space: size as f64, ..steady },
    ]
    .into_iter()
}

#[test]
fn runs_space_and_rewriting_stay_within_their_bounds() {
    for load in loads().flat_map(|load| [load, Load { unevenness: 30.0, ..load }]) {
        let outcome = simulate(load);
        assert!(outcome.most_runs <= TARGET_RUNS + usize::from(load.flushes > 400));
        assert!(outcome.amplification <= 8.0 && outcome.most_space < 2.0);
    }
}

#[test]
fn a_stagger_keeps_space_and_rewriting_within_their_bounds() {
    for load in
        loads().flat_map(|load| [-MAX_STAGGER, MAX_STAGGER].map(|stagger| Load { stagger, ..load }))
    {
        let outcome = simulate(load);
        assert!(outcome.amplification <= 8.0 && outcome.most_space < 2.0);
    }
}

#[test]
fn staggered_trees_that_began_together_have_much_lower_waves_of_compactions() {
    for load in loads_of(40) {
        let [in_step, staggered] = [0.0, MAX_STAGGER].map(|most| {
            let tree = |number| simulate(Load { stagger: most * f64::from(number) / 20.0, ..load });
            let trees = Vec::from_iter((-20..=20).map(|number| tree(number).compacted_bytes));
            let at = |flush: usize| trees.iter().map(|it| it[flush] - it[flush - 1]).sum();
            (20..load.flushes as usize).map(at).fold(0.0, f64::max)
        });
        assert!(staggered < 0.7 * in_step, "{load:?}: {staggered} for {in_step}");
    }
}

/// Flushes by age are about this small at a task's real rate, and a minute apart.
#[test]
fn uneven_flushes_of_4_mb_into_32_gb_are_rewritten_at_most_8_times() {
    for load in loads_of(7100).flat_map(|load| [load, Load { speed: 500.0, ..load }]) {
        let outcome = simulate(Load { flush_bytes: 4.5e6, unevenness: 30.0, ..load });
        assert!(outcome.amplification <= 8.0 && outcome.most_space < 2.0);
        assert!(load.speed > 0.0 || outcome.most_runs <= TARGET_RUNS + EXTRA_RUN_FLUSHES.len());
    }
}

#[test]
fn compactions_that_take_time_cost_little_more() {
    for load in loads() {
        let outcome = simulate(Load { speed: 20.0, ..load });
        assert!(outcome.amplification <= 8.0 && outcome.most_space < 2.0);
    }
}

#[test]
fn rows_that_die_of_age_are_rewritten_less() {
    let load = Load { flushes: 400, flush_bytes: 16e6, ..Load::default() };
    let expiring = simulate(Load { retention: 40, ..load }).amplification;
    assert!(expiring < 3.0 && expiring < simulate(Load { key_space: 40.0, ..load }).amplification);
}

#[test]
fn for_the_sake_of_room_dead_rows_go_sooner_and_a_tree_without_any_is_left_alone() {
    for load in [40, 300].into_iter().flat_map(loads_of) {
        let [usual, keen] = [0.0, 0.2].map(|threshold| simulate(Load { threshold, ..load }));
        if load.retention == 0 && load.key_space == 0.0 {
            assert_eq!(keen.amplification, usual.amplification);
        } else {
            assert!(keen.most_space < usual.most_space.min(1.35));
            assert!(keen.amplification < usual.amplification + 4.5);
        }
    }
}

#[test]
fn tombstones_bring_on_a_compaction_of_everything() {
    let rows = RunShape { bytes: 200_000_000, rows: 1_000_000, ..RunShape::default() };
    let young = RunShape { bytes: 9_000_000, rows: 450_000, ..RunShape::default() };
    let choice = |young| {
        choose(
            &[rows, young],
            0,
            &TreeSettings::default(),
            Timestamp::ZERO,
            &CompactionStats::default(),
        )
    };
    assert_eq!(choice(young), None);
    assert_eq!(choice(RunShape { tombstones: young.rows, ..young }), Some(0..2));
}

#[test]
fn a_tree_that_is_being_filled_is_compacted_for_space_only_if_it_is_overwritten() {
    let rows = RunShape { bytes: 200_000_000, rows: 1_000_000, ..RunShape::default() };
    let choice = |is_filling, replaced_rows| {
        let (mut stats, young) = (CompactionStats::default(), RunShape { replaced_rows, ..rows });
        stats.is_filling = is_filling;
        choose(&[rows, young], 0, &TreeSettings::default(), Timestamp::ZERO, &stats)
    };
    let choices = [choice(false, 0), choice(true, 0), choice(true, 500_000)];
    assert_eq!(choices, [Some(0..2), None, Some(0..2)]);
}

#[test]
fn the_delay_starts_small_and_at_most_doubles_with_each_flush() {
    let delays: Vec<_> =
        (0..100).map(|flushes| write_stall(flushes * 15_000_000, 1_000_000)).collect();
    assert!(delays[0] < Duration::from_millis(2));
    assert!(delays.windows(2).all(|pair| (pair[0]..=pair[0] * 2).contains(&pair[1])));
    assert_eq!(delays.last(), Some(&MAX_STALL));
}

#[test]
fn a_family_is_compacted_whole_sooner_if_some_members_outlive_others() {
    use tidemark_protocol::{Family, Member, Prefix, Settings, Tag};

    let run =
        |megabytes: u64| RunShape { bytes: megabytes << 20, rows: 1000, ..Default::default() };
    let choice = |retentions_ms: [u64; 2]| {
        let family =
            Family::new((0..).zip(retentions_ms).map(|(tag, ms)| Member::new(Tag(tag), ms)), false)
                .unwrap();
        let store = Settings::of_family(Prefix::Bytes(8), family).unwrap();
        let settings = TreeSettings { store, ..Default::default() };
        choose(&[run(10), run(6)], 0, &settings, Timestamp::ZERO, &CompactionStats::default())
    };
    assert_eq!((choice([1000, 0]), choice([0, 0])), (Some(0..2), None));
}
