use std::sync::Arc;

use crate::Workload;
use crate::card_popularity::Popularity;
use crate::random::{below, draw};
use crate::rows::CARD_KEY_BYTES;

/// One record of a task's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payment {
    /// Where it stands in the input.
    pub position: u64,
    /// Its timestamp.
    pub time_ms: u64,
    /// The same in a payment and its repeats.
    pub id: [u8; 16],
    /// The card's key.
    pub card: [u8; CARD_KEY_BYTES],
    /// The card's number within the task.
    pub(crate) card_index: u32,
    /// The position at which the id first came. Only the checks may look at this.
    pub(crate) origin: u64,
}

impl Payment {
    pub(crate) fn is_repeat(&self) -> bool {
        self.origin != self.position
    }
}

/// One task's endless input: a pure function of the position.
#[derive(Clone, Debug)]
pub struct Input {
    seed: u64,
    payments_per_s: u64,
    retention_ms: u64,
    era_ms: u64,
    repeat_below: u64,
    repeat_age_ms: u64,
    stray_below: u64,
    cards: u32,
    popularity: Arc<Popularity>,
}

/// What random bits are for. Each purpose has a sequence of its own.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Repeat,
    Age,
    IdFront,
    IdBack,
    Rank,
    Drift,
    CardKey,
    Seen,
    Profile,
    Event,
    Stray,
    StrayCard,
}

impl Input {
    pub(crate) fn new(
        workload: &Workload,
        seed: u64,
        task: u64,
        payments_per_s: u64,
        popularity: Arc<Popularity>,
    ) -> Self {
        let set = workload.working_set;
        Self {
            seed: draw(draw(seed, 0), task),
            payments_per_s,
            retention_ms: workload.retention.as_millis() as u64,
            era_ms: workload.drift_every.as_millis() as u64,
            repeat_below: (workload.repeat_share * u64::MAX as f64) as u64,
            repeat_age_ms: set.map_or(u64::MAX, |set| set.repeat_age.as_millis() as u64),
            stray_below: set.map_or(0, |set| (set.stray_share * u64::MAX as f64) as u64),
            cards: popularity.cards().max(workload.cards_per_task() as u32),
            popularity,
        }
    }

    /// Payments in one second of stream time.
    pub fn payments_per_s(&self) -> u64 {
        self.payments_per_s
    }

    /// How many payments retention holds.
    pub fn window(&self) -> u64 {
        self.first_at(self.retention_ms)
    }

    /// How many cards the task has.
    pub fn cards(&self) -> u32 {
        self.cards
    }

    /// The payment at `position`.
    pub fn payment(&self, position: u64) -> Payment {
        let origin = self.origin(position);
        let card_index = self.card_index(origin);
        let (front, back) =
            (self.bits(Purpose::IdFront, origin), self.bits(Purpose::IdBack, origin));
        Payment {
            position,
            time_ms: self.time_ms(position),
            id: (u128::from(front) << 64 | u128::from(back)).to_be_bytes(),
            card: self.card_key(card_index),
            card_index,
            origin,
        }
    }

    /// For each card, how many payments it has made before `end`. Repeats do not count.
    pub(crate) fn payments_by_card(&self, end: u64) -> Vec<u32> {
        let mut payments = vec![0; self.cards as usize];
        for position in (0..end).filter(|&position| !self.is_repeat(position)) {
            payments[self.card_index(position) as usize] += 1;
        }
        payments
    }

    pub(crate) fn bits(&self, purpose: Purpose, index: u64) -> u64 {
        draw(draw(self.seed, purpose as u64), index)
    }

    pub(crate) fn card_key(&self, card_index: u32) -> [u8; CARD_KEY_BYTES] {
        self.bits(Purpose::CardKey, card_index.into()).to_be_bytes()
    }

    pub(crate) fn time_ms(&self, position: u64) -> u64 {
        position * 1000 / self.payments_per_s
    }

    pub(crate) fn is_repeat(&self, position: u64) -> bool {
        self.origin(position) != position
    }

    /// The first position whose rows are still kept once the payment at `newest` is written.
    pub(crate) fn oldest_kept_with(&self, newest: u64) -> u64 {
        self.first_at((self.time_ms(newest) + 1).saturating_sub(self.retention_ms))
    }

    /// The first position whose rows are still kept once all before `end` are processed. A repeat
    /// writes nothing, so it does not move stream time.
    pub(crate) fn oldest_kept_before(&self, end: u64) -> u64 {
        let newest = (0..end).rfind(|&position| !self.is_repeat(position));
        newest.map_or(0, |newest| self.oldest_kept_with(newest))
    }

    fn card_index(&self, position: u64) -> u32 {
        if self.stray_below > 0 && self.bits(Purpose::Stray, position) < self.stray_below {
            return below(self.bits(Purpose::StrayCard, position), self.cards.into()) as u32;
        }
        let rank = self.popularity.rank(self.bits(Purpose::Rank, position));
        let era = self.time_ms(position) / self.era_ms;
        self.popularity.card(self.bits(Purpose::Drift, 0), rank, era)
    }

    fn first_at(&self, time_ms: u64) -> u64 {
        (time_ms * self.payments_per_s).div_ceil(1000)
    }

    fn origin(&self, position: u64) -> u64 {
        let drawn = |position| self.bits(Purpose::Repeat, position) < self.repeat_below;
        if !drawn(position) {
            return position;
        }
        let kept_ms = self.retention_ms.min(self.repeat_age_ms.max(1));
        let oldest = self.first_at((self.time_ms(position) + 1).saturating_sub(kept_ms));
        let pick = oldest + below(self.bits(Purpose::Age, position), position - oldest);
        (pick..position).find(|&earlier| !drawn(earlier)).unwrap_or(position)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use super::*;
    use crate::WorkingSet;

    #[test]
    fn one_payment_in_a_hundred_repeats_one_of_any_age_within_retention() {
        let input = &Workload::peak().inputs(3)[599];
        let mut first_seen = BTreeMap::new();
        let mut ages_ms = Vec::new();
        for payment in (0..3 * input.window()).map(|position| input.payment(position)) {
            let first = *first_seen.entry(payment.id).or_insert(payment);
            assert_eq!((first.position, first.card), (payment.origin, payment.card));
            ages_ms.extend(payment.is_repeat().then_some(payment.time_ms - first.time_ms));
        }
        let share = ages_ms.len() as f64 / (3 * input.window()) as f64;
        assert!((0.009..0.011).contains(&share), "{share}");
        assert!(ages_ms.iter().min() < Some(&1000));
        assert!((199_000..200_000).contains(ages_ms.iter().max().unwrap()));
    }

    #[test]
    fn all_but_the_strays_keep_to_the_working_set() {
        let repeat_age = Duration::from_secs(2);
        let set = WorkingSet { cards_per_task: 200, repeat_age, stray_share: 0.001 };
        let input = &Workload { working_set: Some(set), ..Workload::peak() }.inputs(3)[599];
        let payments = || (0..200_000).map(|position| input.payment(position));
        let strays = payments().filter(|payment| payment.card_index >= 200).count();
        assert!((150..250).contains(&strays) && input.cards() > 33_000, "{strays}");
        let ages_ms = payments().map(|payment| payment.time_ms - input.time_ms(payment.origin));
        assert!((1900..2000).contains(&ages_ms.max().unwrap()));
    }

    #[test]
    fn only_the_same_seed_and_task_give_the_same_input() {
        let payment = |seed, task: usize| Workload::peak().inputs(seed)[task].payment(1_000_000);
        assert_eq!(payment(1, 5), payment(1, 5));
        assert_ne!(payment(1, 5).id, payment(2, 5).id);
        assert_ne!(payment(1, 5).id, payment(1, 6).id);
    }
}
