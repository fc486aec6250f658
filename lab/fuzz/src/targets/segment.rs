//! Packed records, as a segment carries them.

use fastrand::Rng;
use tidemark_protocol::{Record, Records, RecordsBuilder, Timestamp};

use crate::Round;
use crate::mutation::{mutate, noise, number};

/// At least one record. The keys are short, so that they repeat.
pub fn sample(random: &mut Rng) -> Records {
    let mut builder = RecordsBuilder::default();
    for _ in 0..random.usize(1..6) {
        let (key, value) = (noise(random, 2), noise(random, 24));
        let value = (random.u32(..4) > 0).then_some(&value[..]);
        builder
            .push(Record { key: &key, value, timestamp: Timestamp(number(random, 1000)) })
            .unwrap();
    }
    builder.finish()
}

/// Whatever parses must round-trip: counted, split and packed again, it is the same records.
pub async fn run(round: &mut Round) {
    while round.wants_input() {
        let mut bytes = sample(&mut round.random).bytes().to_vec();
        mutate(&mut round.random, &mut bytes);
        let Ok(records) = Records::parse(bytes.into()) else { continue };
        round.note(true);
        assert_eq!(
            records.iter().map(|it| it.timestamp).max().unwrap_or_default(),
            records.latest()
        );
        let (mut rest, mut repacked) = (records.clone(), RecordsBuilder::default());
        while !rest.is_empty() {
            let front = rest.split_front(round.random.usize(..64));
            for (position, record) in front.positioned() {
                assert_eq!(front.at(position), record);
                repacked.push(record).unwrap();
            }
        }
        assert!(repacked.finish().iter().eq(records.iter()));
    }
}
