//! Runs a task on a plain map, first an honest one and then ones that lie.

use std::collections::BTreeMap;

use tidemark_shapes::{Key, State, Value, Workload};
use tokio::task::LocalSet;

use super::*;

const WORKLOAD: &str = r#"
    name = "test"
    records_per_s = 1000
    history = "1s"
    tasks = 1
    workers = 1
    commit_every = "1s"

    [[store]]
    name = "rows"
    key = ["entity"]
    value_bytes = [8, 40]
    entities = 50
    step = [
        { do = "get" },
        { do = "range", across = true, from = "key", limit = 3 },
        { do = "put" },
        { do = "delete", entity = { sweep = 0.0 }, share = 0.3 },
    ]
"#;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Lie {
    None,
    FlipsABit,
    SkipsARow,
    KeepsDeletedRows,
    KeepsOldValues,
    KeepsAbortedWrites,
    LosesARowInTheEnd,
}

struct Map {
    lie: Lie,
    rows: BTreeMap<Key, Vec<u8>>,
    committed: BTreeMap<Key, Vec<u8>>,
    reads: u32,
}

impl State for Map {
    async fn read(&mut self, _: usize, read: &Read, answer: &mut Answer) -> Result<bool> {
        let mut rows: Vec<_> = match read {
            Read::Get(keys) => keys.iter().filter_map(|key| self.rows.get_key_value(key)).collect(),
            Read::Range(scan) => self
                .rows
                .range(scan.start..)
                .take(scan.limit.unwrap_or(u32::MAX) as usize)
                .collect(),
        };
        self.reads += u32::from(rows.len() == 3);
        let lie = if rows.len() == 3 && self.reads == 20 { self.lie } else { Lie::None };
        if lie == Lie::SkipsARow {
            rows.remove(1);
        }
        for (index, (key, value)) in rows.into_iter().enumerate() {
            let mut value = value.clone();
            value[7] ^= u8::from(lie == Lie::FlipsABit && index == 2);
            answer.row(key.bytes(), &value);
        }
        Ok(false)
    }

    fn write(&mut self, _: usize, key: Key, value: Option<Value>, _: u64) -> Result<()> {
        match value {
            None if self.lie == Lie::KeepsDeletedRows => {}
            None => _ = self.rows.remove(&key),
            Some(_) if self.lie == Lie::KeepsOldValues && self.rows.contains_key(&key) => {}
            Some(value) => value.write_to(self.rows.entry(key).or_default()),
        }
        Ok(())
    }
}

impl Transactional for Map {
    async fn commit(&mut self, _: u64) -> Result<impl Future<Output = Result<()>> + use<>> {
        self.committed = self.rows.clone();
        Ok(async { Ok(()) })
    }

    async fn abort(&mut self) -> Result<()> {
        if self.lie != Lie::KeepsAbortedWrites {
            self.rows = self.committed.clone();
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<()> {
        if self.lie == Lie::LosesARowInTheEnd && self.reads > 0 {
            self.rows.pop_last();
        }
        Ok(())
    }
}

async fn run(lie: Lie) -> Result<TaskResult> {
    let input = Input::new(&Workload::parse(WORKLOAD)?, 0);
    let map = Map { lie, rows: BTreeMap::new(), committed: BTreeMap::new(), reads: 0 };
    let mut task = TaskLoop::new(0, map, Model::new(&input, 1.0), Backlog::new(input));
    task.preload().await?;
    for _ in 0..4 {
        task.process(task.open.end + 10).await?;
        task.process(task.open.end + 15).await?;
        task.abort_and_run_again().await?;
        task.commit().await?;
    }
    task.check_reads();
    task.check_state().await?;
    Ok(task.result)
}

#[tokio::test]
async fn an_honest_store_passes() {
    let result = LocalSet::new().run_until(run(Lie::None)).await.unwrap();
    assert_eq!((result.wrong, result.reads_checked), (vec![], 200));
    assert!((25..50).contains(&result.rows_checked));
}

#[tokio::test]
async fn each_lie_is_caught() {
    for (lie, finding) in [
        (Lie::FlipsABit, "store rows"),
        (Lie::SkipsARow, "store rows"),
        (Lie::KeepsDeletedRows, "store rows"),
        (Lie::KeepsOldValues, "store rows"),
        (Lie::KeepsAbortedWrites, "after an abort"),
        (Lie::LosesARowInTheEnd, "in the end"),
    ] {
        let wrong = LocalSet::new().run_until(run(lie)).await.unwrap().wrong;
        assert!(wrong.iter().any(|it| it.contains(finding)), "{lie:?}: {wrong:?}");
    }
}
