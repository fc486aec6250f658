//! An open family, whose members come with its segments.

use tidemark_protocol::wire::{self, open::Start};
use tidemark_protocol::{Reason, Record, RecordsBuilder, Timestamp};

use super::snapshots::{EMPTY, Owner};
use crate::Rig;

fn family(is_open: bool, members: &[(&[u8; 4], u64)]) -> wire::Settings {
    let member = |&(tag, retention_ms): &(&[u8; 4], u64)| wire::Member {
        tag: u32::from_be_bytes(*tag),
        retention_ms,
        expired_before_ms: 0,
    };
    let family = wire::Family { members: members.iter().map(member).collect(), is_open };
    wire::Settings { prefix_bytes: 1, family: Some(family), ..Default::default() }
}

/// Puts `keys` in a segment that declares `members`, and takes the snapshot `id`.
async fn write(
    (rig, owner): (&Rig, &mut Owner<'_>),
    (keys, time): (&[&str], u64),
    members: &[(&[u8; 4], u64)],
    id: u64,
) -> Option<Reason> {
    let mut records = RecordsBuilder::default();
    for key in keys {
        records
            .push(Record { key: key.as_bytes(), value: Some(b""), timestamp: Timestamp(time) })
            .unwrap();
    }
    let (records, members) = (records.finish(), family(true, members).family.unwrap().members);
    let (checksum, records) = (records.checksum(), records.bytes().clone());
    let refused = rig
        .append(wire::Append { records, checksum, members, ..owner.segment("x", time, id) })
        .await;
    rig.sleep(5).await;
    refused
}

#[tokio::test(start_paused = true)]
async fn a_member_expires_once_a_segment_has_declared_it_and_no_restore_brings_its_rows_back() {
    let rig = Rig::new().await;
    let mut owner = rig.open_as(EMPTY, family(true, &[])).await.unwrap();
    assert_eq!(write((&rig, &mut owner), (&["1list", "1kept"], 10), &[], 1).await, None);
    assert_eq!(write((&rig, &mut owner), (&["2list"], 500), &[], 2).await, None);
    assert_eq!(owner.keys().await.unwrap(), "1kept1list2list");
    for id in [3, 4] {
        assert_eq!(write((&rig, &mut owner), (&["3list"], 550), &[(b"list", 100)], id).await, None);
        assert_eq!(owner.keys().await.unwrap(), "1kept2list3list");
    }
    let refused = write((&rig, &mut owner), (&["4list"], 550), &[(b"list", 200)], 0).await;
    assert_eq!(refused, Some(Reason::Invalid));

    let mut owner = rig.open_as(Start::Snapshot(4), family(true, &[])).await.unwrap();
    assert_eq!(write((&rig, &mut owner), (&["4list"], 1000), &[], 5).await, None);
    assert_eq!(owner.keys().await.unwrap(), "1kept2list3list4list");
    assert_eq!(write((&rig, &mut owner), (&["5list"], 1000), &[(b"list", 480)], 6).await, None);
    assert_eq!(owner.keys().await.unwrap(), "1kept3list4list5list");
    assert_eq!(rig.keys_at(2).await.unwrap(), "1kept1list2list");
}

#[tokio::test(start_paused = true)]
async fn only_an_open_family_takes_members_from_a_segment_and_its_snapshot_opens_as_nothing_else() {
    let rig = Rig::new().await;
    let plain = wire::Settings { family: None, ..family(true, &[]) };
    let others = [plain, family(false, &[(b"list", 5)])];
    for settings in others.clone() {
        let mut owner = rig.open_as(EMPTY, settings).await.unwrap();
        let refused = write((&rig, &mut owner), (&["1list"], 1), &[(b"maps", 100)], 0).await;
        assert_eq!(refused, Some(Reason::Invalid));
    }
    let mut owner = rig.open_as(EMPTY, family(true, &[])).await.unwrap();
    assert_eq!(write((&rig, &mut owner), (&["1list"], 1), &[], 1).await, None);
    for settings in others {
        let refusal = rig.open_as(Start::Snapshot(1), settings).await.err().unwrap();
        assert_eq!(refusal.reason(), Reason::Mismatch);
    }
}
