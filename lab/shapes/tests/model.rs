//! The model's answers and labels, on workloads that are small enough to work out by hand.

use tidemark_shapes::{Input, Model, Workload, draw};

/// One task with one record a second, and so 60 in a warm minute.
fn parse(history: &str, store: &str) -> anyhow::Result<Workload> {
    Workload::parse(&format!(
        r#"name = "test"
        records_per_s = 1
        history = "{history}"
        tasks = 1
        workers = 1
        commit_every = "1s"
        [[store]]
        name = "rows"
        value_bytes = [12, 12]
        {store}"#
    ))
}

fn model(history: &str, store: &str) -> Model {
    Model::new(&Input::new(&parse(history, store).unwrap(), 0), 1.0)
}

/// The labels of the last of these records' reads.
fn labels(model: &mut Model, positions: std::ops::Range<u64>) -> Vec<bool> {
    positions.map(|position| model.run(position..position + 1).1).last().unwrap()
}

#[test]
fn a_row_expires_when_it_is_as_old_as_the_retention() {
    let mut model = model("100s", "key = ['sequence']\nretention = '10s'\nstep = [{ do = 'put' }]");
    assert_eq!((model.scan(0).rows, model.state_bytes()), (10, 10 * 20));
}

#[test]
fn a_queue_keeps_the_rows_that_are_not_due() {
    let steps = "[{ do = 'put' }, { do = 'range', to = { ago = '7s' }, delete_found = true }]";
    let mut model = model("50s", &format!("key = ['time', 'sequence']\nstep = {steps}"));
    assert_eq!(model.scan(0).rows, 7);
    model.run(50..80);
    assert_eq!(model.scan(0).rows, 7);
}

#[test]
fn a_row_is_warm_for_a_minute_after_it_was_read() {
    for (entities, is_warm) in [(60, true), (61, false)] {
        let store = "key = ['entity']\nstep = [{ do = 'get', entity = { sweep = 0.0 } }]";
        let mut model = model("0s", &format!("entities = {entities}\n{store}"));
        assert_eq!(labels(&mut model, 0..entities), [false]);
        assert_eq!(labels(&mut model, entities..3 * entities), [is_warm]);
    }
}

#[test]
fn a_get_of_a_key_that_was_never_written_is_warm() {
    let mut model = model("0s", "key = ['random']\nstep = [{ do = 'get' }, { do = 'put' }]");
    assert_eq!(labels(&mut model, 0..1), [true]);
}

#[test]
fn a_range_is_warm_if_the_rows_that_it_gives_were_written_lately() {
    for (limit, is_warm) in [(60, true), (61, false)] {
        let step = format!("{{ do = 'range', reverse = true, limit = {limit} }}");
        let mut model =
            model("200s", &format!("key = ['sequence']\nstep = [{step}, {{ do = 'put' }}]"));
        assert_eq!(labels(&mut model, 200..201), [is_warm]);
        assert_eq!(labels(&mut model, 201..202), [true]);
    }
}

#[test]
fn the_working_set_counts_each_row_once() {
    let store =
        "key = ['entity']\nentities = 50\nstep = [{ do = 'get', entity = { sweep = 0.0 } }]";
    assert_eq!(model("0s", store).records_within(30 * 20, 1000), 30);
    assert_eq!(model("0s", store).records_within(50 * 20, 1000), 1000);
}

#[test]
fn how_records_are_batched_changes_no_row() {
    for index in 0..30 {
        let input = Input::new(&draw(4, index, false).scaled(0.002), 0);
        let (first, [mut one, mut other]) =
            (input.history_end(), [0; 2].map(|_| Model::new(&input, 1.0)));
        one.run(first..first + 40);
        labels(&mut other, first..first + 40);
        for store in 0..input.workload.stores.len() {
            assert_eq!(one.scan(store).hash, other.scan(store).hash);
        }
    }
}

#[test]
fn a_file_that_makes_no_sense_is_refused_with_the_reason() {
    for (store, reason) in [
        ("key = []", "8 to 32 bytes"),
        ("key = ['entity']", "needs entities"),
        ("key = ['random']\nstep = [{ do = 'range', to = 'now' }]", "step 1: a bound by time"),
        ("key = ['random']\nstep = [{ do = 'put', every = '0s' }]", "1ms or more"),
        ("key = ['random']\nstep = [{ entity = 'found' }]", "a read in an earlier store"),
        ("key = ['random']\nretension = '1s'", "unknown field"),
    ] {
        let error = format!("{:#}", parse("1s", store).unwrap_err());
        assert!(error.contains(reason), "{error}");
    }
}
