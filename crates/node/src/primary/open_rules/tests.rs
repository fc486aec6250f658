use tidemark_protocol::Prefix;

use super::*;

fn open(proof: Proof) -> CheckedOpen {
    let changelog = ChangelogId::new(b"log").unwrap();
    let (settings, log_end) = (Settings::default(), Offset(7));
    CheckedOpen {
        job: "job".into(),
        settings,
        changelog,
        log_start: Offset::ZERO,
        log_end,
        is_compacted: None,
        must_exist: false,
        renews_store_id: false,
        has_streams_rows: false,
        topology: Bytes::new(),
        proof,
        ceiling: None,
        start: None,
    }
}

fn log(epoch: u64) -> CheckedOpen {
    open(Proof::Log(LogEpoch(epoch)))
}

fn reason(open: CheckedOpen, meta: &PartitionMeta) -> Reason {
    open.decide(meta).unwrap_err().reason()
}

#[test]
fn an_older_log_epoch_is_refused_and_the_same_one_changes_nothing() {
    let meta = log(5).decide(&PartitionMeta::default()).unwrap();
    assert_eq!(reason(log(4), &meta), Reason::Fenced);
    assert_eq!(log(5).decide(&meta).unwrap(), meta);
    assert_eq!(log(9).decide(&meta).unwrap().epoch, meta.epoch.next());
}

#[test]
fn an_earlier_versions_empty_store_skips_nothing_that_was_logged_after_its_open() {
    let earlier = log(5).decide(&PartitionMeta::default()).unwrap();
    let from = |start| CheckedOpen { log_start: Offset(start), log_end: Offset(9), ..log(6) };
    assert_eq!(reason(from(8), &earlier), Reason::Corrupt);
    assert!(from(0).decide(&earlier).is_ok());
    assert!(from(8).decide(&PartitionMeta { store_id: 1, ..earlier }).is_ok());
}

#[test]
fn but_its_import_of_rows_that_expire_may_fall_behind() {
    let settings = Settings { retention_ms: 1000, ..Settings::default() };
    let earlier = CheckedOpen { settings: settings.clone(), ..open(Proof::Import) };
    let later = CheckedOpen { settings, log_start: Offset(8), log_end: Offset(9), ..log(6) };
    assert!(later.decide(&earlier.decide(&PartitionMeta::default()).unwrap()).is_ok());
}

#[test]
fn an_earlier_versions_empty_store_skips_nothing_from_before_its_open() {
    let earlier = log(5).decide(&PartitionMeta::default()).unwrap();
    let refusal = CheckedOpen { log_start: Offset(1), ..log(6) }.decide(&earlier).unwrap_err();
    assert!(refusal.message.contains("`tidemark upgrade job --accept`"), "{refusal:?}");
    let accept = open(Proof::Accept(earlier.epoch, Offset::ZERO));
    assert!(CheckedOpen { log_start: Offset(1), ..accept }.decide(&earlier).is_ok());
}

#[test]
fn an_operator_accepts_only_an_unknown_marker_and_only_at_the_offset_that_was_listed() {
    let opened = log(5).decide(&PartitionMeta::default()).unwrap();
    let at = |expects_marker| PartitionMeta { offset: Offset(3), expects_marker, ..opened.clone() };
    let accept = |epoch, offset| open(Proof::Accept(epoch, Offset(offset)));
    let accepted = accept(opened.epoch, 3).decide(&at(None)).unwrap();
    assert_eq!(accepted, PartitionMeta { epoch: opened.epoch.next(), ..at(Some(true)) });
    let known = accept(opened.epoch, 3).decide(&at(Some(false))).unwrap();
    assert_eq!(known.expects_marker, Some(false));
    assert_eq!(reason(accept(opened.epoch, 2), &at(None)), Reason::Fenced);
    assert_eq!(reason(accept(Epoch(0), 3), &at(None)), Reason::Fenced);
}

#[test]
fn of_two_that_read_the_same_epoch_only_the_first_opens() {
    let meta = open(Proof::After(Epoch(0))).decide(&PartitionMeta::default()).unwrap();
    assert_eq!(reason(open(Proof::After(Epoch(0))), &meta), Reason::Fenced);
}

#[test]
fn an_open_that_arrives_late_does_not_let_readers_in_sooner() {
    let imported = open(Proof::Import).decide(&PartitionMeta::default()).unwrap();
    let mut late = open(Proof::Import);
    late.log_end = Offset(3);
    assert_eq!(late.decide(&imported).unwrap().ready_at, Offset(7));
}

#[test]
fn an_import_yields_to_the_first_owner() {
    let imported = open(Proof::Import).decide(&PartitionMeta::default()).unwrap();
    assert_eq!((imported.epoch, imported.ready_at), (Epoch(0), Offset(7)));
    let owned = log(1).decide(&imported).unwrap();
    assert_eq!(reason(open(Proof::Import), &owned), Reason::Fenced);
}

#[test]
fn no_owner_from_before_a_drop_opens_again_even_after_an_import() {
    let owned = log(5).decide(&PartitionMeta::default()).unwrap();
    let dropped = tombstone(&owned);
    let imported = open(Proof::Import).decide(&dropped).unwrap();
    for meta in [dropped, imported] {
        assert_eq!(reason(log(5), &meta), Reason::Fenced);
        let anew = log(6).decide(&meta).unwrap();
        assert!(anew.epoch > owned.epoch.next() && anew.incarnation > owned.incarnation);
    }
}

#[test]
fn another_log_needs_a_drop_and_may_then_start_its_epochs_over() {
    let meta = log(5).decide(&PartitionMeta::default()).unwrap();
    let other = CheckedOpen { changelog: ChangelogId::new(b"other").unwrap(), ..log(1) };
    assert_eq!(reason(other.clone(), &meta), Reason::Mismatch);
    assert!(other.decide(&tombstone(&meta)).unwrap().epoch > meta.epoch);
}

#[test]
fn a_ceiling_outlives_opens_and_drops_but_not_its_log() {
    let ending = |end| Some(Ceiling { max: Timestamp(100), end: Offset(end) });
    let import = CheckedOpen { ceiling: ending(7), ..open(Proof::Import) };
    let imported = import.decide(&PartitionMeta::default()).unwrap();
    let owned = CheckedOpen { ceiling: ending(1), ..log(1) }.decide(&imported).unwrap();
    assert_eq!(owned.ceiling, ending(7));
    let after_drop = |open: CheckedOpen| open.decide(&tombstone(&owned)).unwrap().ceiling;
    assert_eq!(after_drop(CheckedOpen { log_end: Offset(9), ..log(2) }), ending(7));
    assert_eq!(after_drop(CheckedOpen { log_end: Offset(5), ..log(2) }), ending(5));
    let changelog = ChangelogId::new(b"other").unwrap();
    assert_eq!(after_drop(CheckedOpen { changelog, ..log(2) }), None);
}

#[test]
fn an_open_that_has_a_store_with_other_settings_put_back_is_told_to_look_again() {
    let kept = open(Proof::After(Epoch(0))).decide(&PartitionMeta::default()).unwrap();
    let kept = PartitionMeta { offset: Offset(5), ..kept };
    let dropped = tombstone_for(&kept, Some(Offset(1)));
    let settings = Settings::new(1, Prefix::NONE);
    let late = CheckedOpen { settings, log_start: Offset(2), ..open(Proof::After(dropped.epoch)) };
    assert!(late.ends_replay(&dropped));
    assert_eq!(reason(late, &put_back(&dropped, &kept)), Reason::Fenced);
}

#[test]
fn a_store_that_is_put_back_knows_of_log_compaction_that_its_replay_has_seen() {
    let kept =
        PartitionMeta { offset: Offset(5), ..log(1).decide(&PartitionMeta::default()).unwrap() };
    let compacted = CheckedOpen { is_compacted: Some(true), ..log(2) };
    let replay = compacted.decide(&tombstone_for(&kept, Some(Offset(1)))).unwrap();
    assert_eq!(put_back(&replay, &kept).compacted_until, FOR_EVER);
}

#[test]
fn other_settings_or_another_kind_of_proof_are_refused() {
    let meta = log(5).decide(&PartitionMeta::default()).unwrap();
    let settings = Settings::new(1, Prefix::NONE);
    assert_eq!(reason(CheckedOpen { settings, ..log(6) }, &meta), Reason::Mismatch);
    assert_eq!(reason(open(Proof::After(meta.epoch)), &meta), Reason::Mismatch);
}
