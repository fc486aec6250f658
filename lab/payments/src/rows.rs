//! What the job keeps. A row's size is that of its key and value together.

use serde::{Deserialize, Serialize};

use crate::Input;
use crate::input::Purpose;
use crate::random::draw;

/// A card's key is this long, and begins the keys of all its events.
pub const CARD_KEY_BYTES: usize = 8;

const SEEN_VALUE_BYTES: usize = 50 - 16;
const PROFILE_VALUE_BYTES: usize = 350 - CARD_KEY_BYTES;
const EVENT_KEY_BYTES: usize = CARD_KEY_BYTES + 8;
const EVENT_VALUE_BYTES: usize = 200 - EVENT_KEY_BYTES;

/// One of the job's stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Table {
    /// The ids of recent payments.
    Seen,
    /// One row for each card.
    Profile,
    /// Each card's recent events, oldest first.
    History,
}

impl Table {
    /// All of them, each at the index that `as usize` gives.
    pub const ALL: [Self; 3] = [Self::Seen, Self::Profile, Self::History];

    /// The store's name.
    pub fn name(self) -> &'static str {
        match self {
            Self::Seen => "seen",
            Self::Profile => "profile",
            Self::History => "history",
        }
    }
}

/// What a card's row says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Profile {
    pub(crate) card_index: u32,
    pub(crate) payments: u32,
}

impl Profile {
    pub(crate) fn parse(value: &[u8]) -> Option<Self> {
        let number = number(value)?;
        Some(Self { card_index: (number >> 32) as u32, payments: number as u32 })
    }

    pub(crate) fn value(self, input: &Input) -> [u8; PROFILE_VALUE_BYTES] {
        value(input, Purpose::Profile, u64::from(self.card_index) << 32 | u64::from(self.payments))
    }
}

pub(crate) fn seen_value(input: &Input, position: u64) -> [u8; SEEN_VALUE_BYTES] {
    value(input, Purpose::Seen, position)
}

pub(crate) fn event_key(card: [u8; CARD_KEY_BYTES], position: u64) -> [u8; EVENT_KEY_BYTES] {
    (u128::from(u64::from_be_bytes(card)) << 64 | u128::from(position)).to_be_bytes()
}

pub(crate) fn event_value(input: &Input, position: u64) -> [u8; EVENT_VALUE_BYTES] {
    value(input, Purpose::Event, position)
}

/// The number that a value was made from: a position, or a [`Profile`].
pub(crate) fn number(value: &[u8]) -> Option<u64> {
    value.last_chunk().copied().map(u64::from_be_bytes)
}

/// Half random and half compressible. It ends in `number`, and all of it follows from that.
fn value<const BYTES: usize>(input: &Input, purpose: Purpose, number: u64) -> [u8; BYTES] {
    let mut value = [b' '; BYTES];
    let seed = input.bits(purpose, number);
    let (words, rest) = value[..BYTES / 2].as_chunks_mut();
    rest.copy_from_slice(&draw(seed, words.len() as u64).to_le_bytes()[..rest.len()]);
    (0..).zip(words).for_each(|(index, word)| *word = draw(seed, index).to_le_bytes());
    value[BYTES - 8..].copy_from_slice(&number.to_be_bytes());
    value
}
