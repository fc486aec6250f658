//! Random calls, against a model that keeps one list element for each offset.

use fastrand::Rng;
use tidemark_client::{Changelog, LogError, Producer};
use tidemark_log::{History, LogClient, Span};
use tidemark_protocol::{ChangelogId, LogEpoch, Offset};

use crate::{Log, own, partition, records, task};

const TASKS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Slot {
    Open(u64),
    Committed(u64),
    Aborted,
    Marker(LogEpoch, Option<u64>),
}

#[derive(Default)]
struct Task {
    slots: [Vec<Slot>; 2],
    starts: [u64; 2],
    position: Option<u64>,
    owner: Option<(LogEpoch, Box<dyn Producer>)>,
}

impl Task {
    fn decide(&mut self, position: Option<u64>) {
        let Some((epoch, _)) = self.owner else { return };
        for slots in self.slots.iter_mut().filter(|it| matches!(it.last(), Some(Slot::Open(_)))) {
            for slot in &mut *slots {
                if let Slot::Open(id) = *slot {
                    *slot = position.map_or(Slot::Aborted, |_| Slot::Committed(id));
                }
            }
            slots.push(Slot::Marker(epoch, position));
        }
        self.position = position.or(self.position);
    }

    fn decided(&self, store: usize) -> u64 {
        self.slots[store].iter().take_while(|slot| !matches!(slot, Slot::Open(_))).count() as u64
    }

    fn ends(&self) -> Vec<Offset> {
        self.slots.iter().map(|slots| Offset(slots.len() as u64)).collect()
    }
}

fn slots(history: &History) -> Vec<Slot> {
    let mut slots = Vec::new();
    for span in &history.spans {
        let (Span::Committed { offset, .. }
        | Span::Aborted { offset, .. }
        | Span::Marker { offset, .. }) = span;
        assert_eq!(offset.0, history.start.0 + slots.len() as u64);
        match span {
            Span::Committed { records, .. } => {
                slots.extend(records.iter().map(|record| Slot::Committed(record.timestamp.0)));
            }
            Span::Aborted { count, .. } => slots.extend((0..*count).map(|_| Slot::Aborted)),
            Span::Marker { epoch, position, .. } => slots.push(Slot::Marker(*epoch, *position)),
        }
    }
    slots
}

struct Run {
    log: Log,
    client: LogClient,
    random: Rng,
    tasks: [Task; TASKS],
    fenced: Vec<Box<dyn Producer>>,
    ids: Vec<ChangelogId>,
}

impl Run {
    async fn step(&mut self, step: u64) {
        let (index, store) = (self.random.usize(..TASKS), self.random.usize(..2));
        let model = &mut self.tasks[index];
        let Some((_, producer)) = &mut model.owner else { return self.fence(index).await };
        match self.random.u32(..200) {
            0..70 => {
                let ids = step * 10..step * 10 + self.random.u64(..6);
                producer.send(store, records(ids.clone(), 20)).await.unwrap();
                model.slots[store].extend(ids.map(Slot::Open));
            }
            70..100 => {
                let ends = producer.commit(step).await;
                model.decide(Some(step));
                assert_eq!(ends, Ok(model.ends()));
            }
            100..110 => {
                let ends = producer.abort().await;
                model.decide(None);
                assert_eq!(ends, Ok(model.ends()));
            }
            110..115 => producer.confirm().await.unwrap(),
            115..125 => self.fence(index).await,
            125..135 => {
                if let Some(mut zombie) = self.fenced.pop() {
                    assert_eq!(zombie.commit(step).await.map_err(not_lost), Err(()));
                }
            }
            135..145 => {
                let below = self.random.u64(..model.decided(store) + 3);
                let trimmed =
                    self.client.trim(&partition(index as u32, store), Offset(below)).await;
                assert_eq!(trimmed.is_ok(), below <= model.decided(store));
                model.starts[store] = model.starts[store].max(trimmed.map_or(0, |()| below));
            }
            145..150 => self.log.restart().await.unwrap(),
            150 => self.delete().await,
            _ => self.read(index, store).await,
        }
    }

    async fn fence(&mut self, index: usize) {
        let (owned, model) = (own(&self.client, index as u32).await, &mut self.tasks[index]);
        model.decide(None);
        assert_eq!(owned.position, model.position);
        assert!(owned.extents.iter().map(|extent| extent.end).eq(model.ends()));
        if let Some((epoch, zombie)) = model.owner.replace((owned.epoch.unwrap(), owned.producer)) {
            assert!(owned.epoch > Some(epoch));
            self.fenced.push(zombie);
        }
    }

    async fn delete(&mut self) {
        self.client.delete(&task(0).job).await.unwrap();
        let owners = std::mem::take(&mut self.tasks).into_iter().filter_map(|task| task.owner);
        self.fenced.extend(owners.map(|(_, producer)| producer));
        let id = self.client.extent(&partition(0, 0)).await.unwrap().id;
        assert!(!self.ids.contains(&id));
        self.ids.push(id);
    }

    async fn read(&mut self, index: usize, store: usize) {
        let (model, partition) = (&self.tasks[index], partition(index as u32, store));
        let (start, decided) = (model.starts[store], model.decided(store));
        let extent = self.client.extent(&partition).await.unwrap();
        assert_eq!((extent.intact_from.0, extent.end.0), (start, decided));
        assert_eq!(extent.replay_from, (start == 0).then_some(Offset::ZERO));
        assert_eq!(Some(&extent.id), self.ids.last());
        assert_eq!(self.client.position(&partition.task).await, Ok(model.position));

        let end = model.ends()[store].0;
        let from = self.random.u64(start.saturating_sub(1)..end + 2);
        let (until, max_bytes) = (self.random.u64(start..end + 9), self.random.usize(..600));
        let history = self.client.history(&partition, Offset(from), Offset(until), max_bytes).await;
        if !(start..=end).contains(&from) {
            return assert!(matches!(history, Err(LogError::Lost(_))));
        }
        let (history, limit) = (history.unwrap(), until.min(decided).max(from));
        assert_eq!(history.start.0, from);
        assert!(history.end.0 <= limit && (history.end.0 > from || limit == from));
        assert_eq!(slots(&history), model.slots[store][from as usize..history.end.0 as usize]);
        let records = history.segment().records;
        assert!(records.len() <= 1 || records.bytes().len() <= max_bytes);
    }
}

/// A commit that met a restart cannot know that its first try was refused too.
fn not_lost(error: LogError) {
    assert!(matches!(error, LogError::Fenced | LogError::Unavailable(_)), "{error}");
}

#[tokio::test]
async fn random_calls_agree_with_a_model_through_trims_and_restarts() {
    for seed in 0..4 {
        let log = Log::start(|config| config.file_bytes = 500 << seed).await;
        let client = log.client().with_buffer_bytes(0);
        let ids = vec![client.extent(&partition(0, 0)).await.unwrap().id];
        let (random, tasks) = (Rng::with_seed(seed), Default::default());
        let mut run = Run { log, client, random, tasks, fenced: Vec::new(), ids };
        for step in 0..1000 {
            run.step(step).await;
        }
    }
}
