//! The same model with a key filter, whose lists and pages come at any moment.

use tidemark_protocol::{FilterLayout, clip_key, key_hash};

use super::*;

const SEGMENT_LENGTH: u32 = 128;
const FILTER_BYTES: u32 = 3 * SEGMENT_LENGTH;

/// What a node would have of a store: its files' filters, by their ids.
#[derive(Default)]
struct Files(BTreeMap<Bytes, wire::FilterPage>);

impl Files {
    /// Deals the rows at `offset` out to two runs of small files. The list covers the keys below `end`.
    fn list(
        &mut self,
        (offset, model): &(Offset, Model),
        end: Option<Vec<u8>>,
    ) -> wire::FilterList {
        let run = |run| {
            let rows = Vec::from_iter(model.rows.iter().skip(run).step_by(2));
            let is_listed = |rows: &&[(&Vec<u8>, _)]| {
                end.as_deref().is_none_or(|end| clip_key(rows[0].0) < end)
            };
            let files = rows.chunks(5).filter(is_listed).map(|rows| self.add(rows));
            wire::FilterRun { files: files.collect() }
        };
        let runs = [0, 1].map(run).into();
        wire::FilterList { offset: offset.0, runs, end: end.map(Bytes::from), ..Default::default() }
    }

    fn add(&mut self, rows: &[(&Vec<u8>, &(Bytes, Timestamp))]) -> wire::FilterFile {
        let hashes = Vec::from_iter(rows.iter().map(|(key, _)| key_hash(key)));
        let id = Bytes::from(key_hash(format!("{rows:?}").as_bytes()).to_string());
        // Some files have no filter of keys.
        let page = match id.ends_with(b"0") {
            true => wire::FilterPage::default(),
            false => (0..).find_map(|seed| filter_of(&hashes, seed)).unwrap(),
        };
        self.0.insert(id.clone(), page);
        wire::FilterFile {
            id,
            first: clip_key(rows[0].0).to_vec().into(),
            last: clip_key(rows[rows.len() - 1].0).to_vec().into(),
            newest_ms: rows.iter().map(|(_, (_, written))| written.0).max().unwrap(),
            size_bytes: FILTER_BYTES,
        }
    }

    /// Takes up to `steps` of a load, and says whether any are left. A filter has two pages.
    fn load(&self, filter: &mut KeyFilter, steps: usize) -> bool {
        (0..steps).all(|_| match filter.load_step() {
            LoadStep::Pause => true,
            LoadStep::Read(file, start) => {
                let mut page = self.0[&file].clone();
                page.fingerprints = page.fingerprints.split_off(start as usize);
                page.fingerprints.truncate(200);
                filter.take_page(&page).unwrap();
                true
            }
            LoadStep::Whole => false,
        })
    }
}

/// `None` if two of the hashes share a slot under this seed.
fn filter_of(hashes: &[u64], seed: u64) -> Option<wire::FilterPage> {
    let layout = FilterLayout::new(seed, SEGMENT_LENGTH, FILTER_BYTES).unwrap();
    let mut fingerprints = vec![0; FILTER_BYTES as usize];
    for mixed in hashes.iter().map(|&hash| layout.mix(hash)) {
        fingerprints[layout.slots_of(mixed)[0]] = FilterLayout::fingerprint(mixed) as u8;
    }
    hashes.iter().all(|&hash| layout.may_hold(&fingerprints, hash)).then(|| wire::FilterPage {
        of_prefixes: false,
        seed,
        segment_length: SEGMENT_LENGTH,
        size_bytes: FILTER_BYTES,
        fingerprints: fingerprints.into(),
    })
}

#[derive(Clone, Debug)]
enum FilterStep {
    Other(Step),
    /// A node makes a list, which is then on its way.
    List {
        pick: usize,
        end: Option<Vec<u8>>,
    },
    Begin,
    Load {
        steps: usize,
    },
    Clear,
}

fn filter_step() -> impl Strategy<Value = FilterStep> {
    let end = prop::option::weighted(0.3, key());
    prop_oneof![
        60 => step().prop_map(FilterStep::Other),
        2 => (0..9usize, end).prop_map(|(pick, end)| FilterStep::List { pick, end }),
        4 => Just(FilterStep::Begin),
        8 => (1..30usize).prop_map(|steps| FilterStep::Load { steps }),
        1 => Just(FilterStep::Clear),
    ]
}

/// Makes keys that differ only beyond what a file's bounds keep of them.
fn lengthen(key: &mut Vec<u8>) {
    key.splice(..key.len().min(1), key.first().map(|&byte| [byte; 63]).into_iter().flatten());
}

proptest! {
    #[test]
    fn a_filter_excludes_no_live_row_and_every_read_agrees_with_a_map(
        steps in prop::collection::vec(filter_step(), 0..600),
        retention_ms in prop::sample::select(vec![0, 10, 60]),
        cache_bytes in prop::sample::select(vec![3000, 12_000, 1 << 20]),
        has_long_keys: bool,
    ) {
        let (budget, mut files) = (Arc::new(Budget::new(cache_bytes)), Files::default());
        let settings = Settings { retention_ms, ..Settings::default() };
        let (mut rig, mut list, mut has_begun) = (Rig::opened_at(Offset(1), settings.clone(), &budget), None, false);
        for step in steps {
            match step {
                FilterStep::Other(mut step) => {
                    if let (Step::Write { key, .. }, true) = (&mut step, has_long_keys) {
                        lengthen(key);
                    }
                    rig.take(step);
                }
                FilterStep::List { pick, end } => {
                    list = Some(files.list(&rig.committed[pick % rig.committed.len()], end));
                }
                FilterStep::Begin => {
                    let outcome = list.take().and_then(|it| rig.partition().begin_filter(&it).ok());
                    has_begun = outcome.unwrap_or(has_begun);
                }
                FilterStep::Load { steps } => _ = has_begun && files.load(&mut rig.partition().filter, steps),
                FilterStep::Clear => {
                    rig.partition().filter.clear();
                    has_begun = false;
                }
            }
            rig.partition().index_writes();
            let expiry = rig.partition().overlay.expiry(&rig.settings);
            for key in rig.now.rows.keys().filter(|key| rig.now.lookup(settings.clone(), key).value.is_some()) {
                prop_assert!(!rig.partition().filter.excludes(key, expiry), "it excludes {key:?}");
            }
            prop_assert!(budget.used_bytes() as u64 <= cache_bytes);
        }
        drop(rig);
        prop_assert_eq!((budget.used_bytes(), budget.reserved_bytes()), (0, 0));
    }
}

/// A store with 100 rows in its files, and their list.
fn flushed() -> (Rig, Files, wire::FilterList) {
    let (mut rig, mut files) = (Rig::new(Settings::default(), 1 << 20), Files::default());
    (0..100).for_each(|number| rig.write(&scattered(number), true, 0));
    rig.commit();
    rig.flush(0);
    let list = files.list(&rig.committed[0], None);
    (rig, files, list)
}

#[test]
fn a_filter_is_wanted_only_if_gets_mostly_find_nothing_and_answers_them_once_it_is_whole() {
    let (mut rig, files, list) = flushed();
    let node_reads = |rig: &mut Rig, numbers: std::ops::Range<u32>| {
        let before = rig.node_reads;
        numbers.for_each(|number| rig.get(&scattered(number)));
        rig.node_reads - before
    };
    node_reads(&mut rig, 0..140);
    assert!(!rig.partition().filter.is_wanted());
    node_reads(&mut rig, 140..200);
    assert!(rig.partition().filter.is_wanted());
    assert_eq!(rig.partition().begin_filter(&list), Ok(true));
    assert!(files.load(&mut rig.partition().filter, 3));
    assert_eq!(node_reads(&mut rig, 200..300), 100);
    files.load(&mut rig.partition().filter, usize::MAX);
    assert!(node_reads(&mut rig, 300..1300) < 300);
}

#[test]
fn a_filter_hides_no_write_before_it_is_indexed_or_after_it_is_flushed() {
    for is_written_before_the_load in [false, true] {
        for key in (100..120).map(scattered) {
            let (mut rig, files, list) = flushed();
            if is_written_before_the_load {
                rig.write(&key, true, 0);
            }
            assert_eq!(rig.partition().begin_filter(&list), Ok(true));
            files.load(&mut rig.partition().filter, usize::MAX);
            if !is_written_before_the_load {
                rig.write(&key, true, 0);
            }
            assert_eq!(rig.partition().overlay.unindexed.len(), 1);
            rig.get(&key);
            rig.commit();
            rig.flush(0);
            rig.partition().cache.forget(&mut [&key[..]]);
            rig.get(&key);
            assert_eq!(rig.node_reads, 1);
        }
    }
}

#[test]
fn a_list_that_the_floor_has_passed_or_that_is_beyond_the_last_commit_is_not_used() {
    let (mut rig, _, list) = flushed();
    let ahead = wire::FilterList { offset: list.offset + 1, ..list.clone() };
    assert!(rig.partition().begin_filter(&ahead).is_err());
    rig.write(b"new", true, 0);
    rig.commit();
    rig.flush(0);
    assert!(rig.partition().begin_filter(&list).is_err());
}

#[test]
fn a_malformed_list_or_page_is_an_error() {
    let (rig, files, mut list) = flushed();
    let whole = files.0.values().find(|page| page.size_bytes > 0).unwrap();
    let part = |bytes| wire::FilterPage { fingerprints: vec![0; bytes].into(), ..whole.clone() };
    let changed = [
        part(0),
        part(FILTER_BYTES as usize),
        wire::FilterPage { seed: whole.seed + 1, ..part(10) },
        wire::FilterPage { segment_length: 3, ..part(10) },
        wire::FilterPage { size_bytes: 2 * FILTER_BYTES, ..part(10) },
    ];
    for page in changed {
        rig.partition().filter.clear();
        rig.partition().begin_filter(&list).unwrap();
        rig.partition().filter.take_page(&part(10)).unwrap();
        assert!(rig.partition().filter.take_page(&page).is_err(), "{page:?}");
    }
    list.runs[0].files.reverse();
    assert!(rig.partition().begin_filter(&list).is_err());
}
