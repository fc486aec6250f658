use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::rows::{self, Profile};
use crate::{Input, Payment, Table};

/// What a check found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// Records or rows that were looked at.
    pub rows: u64,
    /// Their keys and values.
    pub bytes: u64,
    /// Those that should not be there, or not like that.
    pub wrong: u64,
    /// Those that should be there and are not.
    pub lost: u64,
}

impl AddAssign for Findings {
    fn add_assign(&mut self, other: Self) {
        self.rows += other.rows;
        self.bytes += other.bytes;
        self.wrong += other.wrong;
        self.lost += other.lost;
    }
}

/// Follows one task's committed log, so that the log can be trimmed and still be compared with the
/// final state.
///
/// The ids and the events in the log must be exactly those of the input, in order. While they are,
/// one position stands for all of them.
pub struct LogChecker {
    input: Input,
    /// The position after that of the last id in the log.
    seen_end: u64,
    /// The same for events.
    history_end: u64,
    /// For each card, the payments in its last logged profile.
    profiles: Vec<Option<u32>>,
    /// For each card, its logged events.
    events: Vec<u32>,
    findings: Findings,
}

impl LogChecker {
    /// The log checker of an empty log.
    pub fn new(input: Input) -> Self {
        let cards = input.cards() as usize;
        let (profiles, events) = (vec![None; cards], vec![0; cards]);
        Self { input, seen_end: 0, history_end: 0, profiles, events, findings: Findings::default() }
    }

    /// The log checker of a task that has committed `position`. It takes the log so far to be what
    /// the input says, so the final state is held to all of the input.
    pub fn resumed(input: Input, position: u64) -> Self {
        let Some(last) = (0..position).rfind(|&position| !input.is_repeat(position)) else {
            return Self::new(input);
        };
        let (events, end) = (input.payments_by_card(position), last + 1);
        let profiles = events.iter().copied().map(Some).collect();
        let findings = Findings::default();
        Self { input, seen_end: end, history_end: end, profiles, events, findings }
    }

    /// Takes a table's next committed record.
    pub fn record(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.findings.rows += 1;
        self.findings.bytes += (key.len() + value.len()) as u64;
        let accepted = match table {
            Table::Profile => self.record_profile(key, value),
            Table::Seen | Table::History => self.record_payment(table, key, value),
        };
        self.findings.wrong += u64::from(accepted.is_none());
    }

    /// Judges the whole log, given that the task was told that `position` is committed, and
    /// committed nothing after that.
    pub fn findings(&self, position: u64) -> Findings {
        let mut findings = self.findings;
        for end in [self.seen_end, self.history_end] {
            findings.lost += self.writers(end, position);
            findings.wrong += self.writers(position, end);
        }
        for (profile, &events) in self.profiles.iter().zip(&self.events) {
            findings.lost += profile.map_or(1, |payments| events.saturating_sub(payments).into());
            findings.wrong += u64::from(*profile > Some(events));
        }
        findings
    }

    /// Starts to compare a table's rows with the log so far.
    pub fn audit(&self, table: Table) -> Audit<'_> {
        let end = if table == Table::Seen { self.seen_end } else { self.history_end };
        let kept = self.input.oldest_kept_before(end)..end;
        Audit {
            log_checker: self,
            table,
            kept,
            last_key: Vec::new(),
            findings: Findings::default(),
        }
    }

    fn record_profile(&mut self, key: &[u8], value: &[u8]) -> Option<()> {
        let profile = self.profile_of(key, value)?;
        let before = self.profiles[profile.card_index as usize].replace(profile.payments);
        (before < Some(profile.payments)).then_some(())
    }

    fn record_payment(&mut self, table: Table, key: &[u8], value: &[u8]) -> Option<()> {
        let payment = self.payment_of(table, key, value)?;
        let end = if table == Table::Seen { &mut self.seen_end } else { &mut self.history_end };
        if payment.position < *end {
            return None;
        }
        let gap_start = std::mem::replace(end, payment.position + 1);
        self.findings.lost += self.writers(gap_start, payment.position);
        self.events[payment.card_index as usize] += u32::from(table == Table::History);
        Some(())
    }

    /// The profile that this is exactly the row of.
    fn profile_of(&self, key: &[u8], value: &[u8]) -> Option<Profile> {
        Profile::parse(value).filter(|profile| {
            profile.card_index < self.input.cards()
                && key == self.input.card_key(profile.card_index)
                && value == profile.value(&self.input)
        })
    }

    /// The payment that writes exactly this id or event.
    fn payment_of(&self, table: Table, key: &[u8], value: &[u8]) -> Option<Payment> {
        let position = rows::number(value).filter(|&position| position <= u32::MAX.into())?;
        let payment = self.input.payment(position);
        let exact = if table == Table::Seen {
            key == payment.id && value == rows::seen_value(&self.input, position)
        } else {
            key == rows::event_key(payment.card, position)
                && value == rows::event_value(&self.input, position)
        };
        (exact && !payment.is_repeat()).then_some(payment)
    }

    /// How many payments from `start` up to `end` write anything.
    fn writers(&self, start: u64, end: u64) -> u64 {
        (start..end).filter(|&position| !self.input.is_repeat(position)).count() as u64
    }
}

/// Compares all rows of one table, in key order, with what the log says it holds.
pub struct Audit<'a> {
    log_checker: &'a LogChecker,
    table: Table,
    /// The positions whose ids or events are logged and have not expired.
    kept: std::ops::Range<u64>,
    last_key: Vec<u8>,
    findings: Findings,
}

impl Audit<'_> {
    /// Takes the next row.
    pub fn row(&mut self, key: &[u8], value: &[u8]) {
        let log_checker = self.log_checker;
        let logged = match self.table {
            Table::Profile => log_checker.profile_of(key, value).is_some_and(|profile| {
                log_checker.profiles[profile.card_index as usize] == Some(profile.payments)
            }),
            table => log_checker
                .payment_of(table, key, value)
                .is_some_and(|payment| self.kept.contains(&payment.position)),
        };
        self.findings.rows += 1;
        self.findings.bytes += (key.len() + value.len()) as u64;
        // Rising keys make the right rows distinct, so counting them shows what is missing.
        if logged && *key > *self.last_key {
            key.clone_into(&mut self.last_key);
        } else {
            self.findings.wrong += 1;
        }
    }

    /// Counts what never came.
    pub fn finish(self) -> Findings {
        let expected = match self.table {
            Table::Profile => self.log_checker.profiles.iter().flatten().count() as u64,
            Table::Seen | Table::History => {
                self.log_checker.writers(self.kept.start, self.kept.end)
            }
        };
        Findings { lost: expected - (self.findings.rows - self.findings.wrong), ..self.findings }
    }
}
