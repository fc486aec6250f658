//! The generator reaches every kind of workload that the benchmark's definition lists.

use std::time::Duration;

use tidemark_shapes::KeyPart::{Entity as EntityPart, Random, Sequence, Time};
use tidemark_shapes::{
    Action, BUILT_IN, Bound, Entity, Input, Model, Step, StoreShape, Workload, draw,
};

type Kind<T> = (&'static str, fn(&T) -> bool);
type StepKind = (&'static str, fn(&StoreShape, &Step) -> bool);

const JOBS: &[Kind<Workload>] = &[
    ("commits every 10 ms", |job| job.commit_every == Duration::from_millis(10)),
    ("commits every 30 s", |job| job.commit_every == Duration::from_secs(30)),
    ("aborts", |job| job.abort_share > 0.0),
    ("idle tasks", |job| job.idle_tasks > 0),
    ("a neighbour", |job| job.neighbour.is_some()),
];

const STORES: &[Kind<StoreShape>] = &[
    ("random keys", |store| store.key == [Random]),
    ("rising keys", |store| store.key == [Sequence]),
    ("a declared prefix", |it| it.key == [EntityPart, Time, Sequence] && it.declare_prefix),
    ("an undeclared prefix", |it| it.key == [EntityPart, Time, Sequence] && !it.declare_prefix),
    ("expiry", |store| store.retention.is_some()),
    ("values of a few bytes", |store| store.value_bytes[1] < 10),
    ("values of megabytes", |store| store.value_bytes[1] > 1_000_000),
    ("even keys", |store| store.entities > 0 && store.skew == 0.0),
    ("skewed keys", |store| store.skew > 0.9 && store.drift_every.is_none()),
    ("skew that moves", |store| store.skew > 0.0 && store.drift_every.is_some()),
];

const STEPS: &[StepKind] = &[
    ("a get", |_, step| step.action == Action::Get && step.times.is_none()),
    ("a multi-get", |_, step| step.action == Action::Get && step.times > Some(1)),
    ("a forward range", |_, step| step.action == Action::Range && !step.reverse),
    ("a reverse range", |_, step| step.reverse),
    ("fixed bounds", |_, step| matches!((step.from, step.to), (Bound::At(_), Bound::At(_)))),
    ("bounds that move", |_, step| matches!((step.from, step.to), (Bound::Ago(_), Bound::Now))),
    ("open bounds", |_, it| it.action == Action::Range && [it.from, it.to] == [Bound::Open; 2]),
    ("a limit", |_, step| step.limit.is_some()),
    ("no limit", |_, step| step.action == Action::Range && step.limit.is_none()),
    ("one entity", |store, it| {
        store.key[0] == EntityPart && it.action == Action::Range && !it.across
    }),
    ("many entities", |_, step| step.across),
    ("a dependent read", |_, step| step.entity == Entity::Found && step.action != Action::Put),
    ("an overwrite", |store, step| store.key == [EntityPart] && step.action == Action::Put),
    ("an append", |store, step| store.key.contains(&Sequence) && step.action == Action::Put),
    ("a delete of what was read", |store, step| store.key[0] == EntityPart && step.delete_found),
    ("a queue", |store, step| store.key[0] != EntityPart && step.delete_found),
    ("a sweep of deletes", |_, step| step.action == Action::Delete),
    ("a burst of overwrites", |store, step| store.key == [EntityPart] && is_burst(step)),
    ("a burst of appends", |store, step| store.key.contains(&Sequence) && is_burst(step)),
    ("a burst that expires", |store, step| store.retention.is_some() && is_burst(step)),
    ("a burst into a queue", |store, step| store.name.starts_with("queue") && is_burst(step)),
    ("a burst of deletes", |_, step| step.every.is_some() && step.delete_found),
];

fn is_burst(step: &Step) -> bool {
    step.action == Action::Put && step.every.is_some() && step.times > Some(1)
}

#[test]
fn a_few_hundred_draws_reach_every_kind() {
    for small_working_set in [false, true] {
        let jobs: Vec<_> = (0..300).map(|index| draw(1, index, small_working_set)).collect();
        let stores = || jobs.iter().flat_map(|job| &job.stores);
        for (kind, is_it) in JOBS {
            assert!(jobs.iter().any(is_it), "no draw has {kind}");
        }
        for (kind, is_it) in STORES {
            assert!(stores().any(is_it), "no draw has {kind}");
        }
        for (kind, is_it) in STEPS {
            let has_it = |store: &StoreShape| store.steps.iter().any(|step| is_it(store, step));
            assert!(stores().any(has_it), "no draw has {kind}");
        }
    }
}

#[test]
fn every_draw_is_repeated_by_its_file() {
    for index in 0..300 {
        let job = draw(2, index, index % 2 == 0);
        assert_eq!(Workload::parse(&job.to_toml()).unwrap(), job);
    }
}

#[test]
fn draws_and_built_in_workloads_have_about_a_gibibyte_of_state() {
    let built_in = BUILT_IN.iter().map(|(name, _)| Workload::find(name).unwrap());
    for job in (0..40).map(|index| draw(3, index, index % 2 == 0)).chain(built_in) {
        // Fewer rows would be too few to count on.
        let scale = if job.records_per_s < 1000.0 { 1.0 } else { 0.01 };
        let job = job.scaled(scale);
        let task_bytes = Model::new(&Input::new(&job, 0), 0.0).state_bytes();
        let gibibytes = task_bytes as f64 * f64::from(job.tasks) / scale / f64::from(1 << 30);
        assert!((0.7..2.0).contains(&gibibytes), "{gibibytes} GiB in\n{}", job.to_toml());
    }
}
