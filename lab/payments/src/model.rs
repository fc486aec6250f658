use std::collections::VecDeque;

use crate::constants::{HISTORY_ROWS, MAX_DIGEST_LAG_S};
use crate::read_digest::SequenceHash;
use crate::rows::{self, Profile};
use crate::{Input, ReadDigest, Table};

/// Knows what any read of one task must find, at any recent position, from the input alone.
///
/// It keeps eight bytes for each payment: how its card stood just before it. Those links chain a
/// card's events together, so a read digest may come in any order and from any owner.
pub struct Model {
    input: Input,
    /// How each card stands after the last link.
    cards: Vec<Standing>,
    /// One for each position from `first` on.
    links: VecDeque<Standing>,
    first: u64,
}

#[derive(Clone, Copy, Default)]
struct Standing {
    payments: u32,
    /// The position of the last of those payments.
    latest: u32,
}

impl Standing {
    fn latest(self) -> Option<u64> {
        (self.payments > 0).then_some(self.latest.into())
    }
}

/// What the model makes of a read digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Every answer was right.
    Right,
    /// Each of these tables gave at least one wrong answer.
    Wrong(Vec<Table>),
    /// The model has forgotten that part of the input.
    TooLate,
}

impl Model {
    /// The model of the task that has `input`, brought up to the end of the preload.
    pub fn new(input: Input) -> Self {
        let cards = vec![Standing::default(); input.cards() as usize];
        let links = VecDeque::with_capacity(Self::most_links(&input));
        let mut model = Self { input, cards, links, first: 0 };
        model.advance(model.input.window());
        model
    }

    /// Checks the values, the absences, the order and the expiry of all that a batch read.
    pub fn check(&mut self, digest: &ReadDigest) -> Verdict {
        let (start, end) = (digest.start, digest.start + u64::from(digest.payments));
        self.advance(end);
        let oldest = self.input.oldest_kept_before(start);
        if oldest < self.first {
            return Verdict::TooLate;
        }
        let mut hashes = [SequenceHash::default(); 3];
        let [seen, profile, history] = &mut hashes;
        for payment in (start..end).map(|position| self.input.payment(position)) {
            let id =
                (payment.origin < start).then(|| rows::seen_value(&self.input, payment.origin));
            seen.add(id.as_ref().map(|value| &value[..]));

            let mut standing = self.link(payment.position);
            while let Some(in_batch) = standing.latest().filter(|&latest| latest >= start) {
                standing = self.link(in_batch);
            }
            let row = Profile { card_index: payment.card_index, payments: standing.payments };
            profile.add(Some(&row.value(&self.input)));

            for _ in 0..HISTORY_ROWS {
                let Some(event) = standing.latest().filter(|&event| event >= oldest) else { break };
                history.add(Some(&rows::event_key(payment.card, event)));
                history.add(Some(&rows::event_value(&self.input, event)));
                standing = self.link(event);
            }
            history.add(None);
        }
        let differs = |table: &Table| hashes[*table as usize] != digest.hashes[*table as usize];
        let wrong: Vec<_> = Table::ALL.into_iter().filter(differs).collect();
        if wrong.is_empty() { Verdict::Right } else { Verdict::Wrong(wrong) }
    }

    fn most_links(input: &Input) -> usize {
        (input.window() + MAX_DIGEST_LAG_S * input.payments_per_s()) as usize
    }

    fn link(&self, position: u64) -> Standing {
        self.links[(position - self.first) as usize]
    }

    fn advance(&mut self, end: u64) {
        let most_links = Self::most_links(&self.input);
        for position in self.first + self.links.len() as u64..end {
            if self.links.len() == most_links {
                self.links.pop_front();
                self.first += 1;
            }
            let payment = self.input.payment(position);
            let card = &mut self.cards[payment.card_index as usize];
            self.links.push_back(*card);
            if !payment.is_repeat() {
                let latest = position.try_into().expect("a task has under 2^32 payments");
                *card = Standing { payments: card.payments + 1, latest };
            }
        }
    }
}
