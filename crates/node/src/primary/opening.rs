//! Who may open a partition, and what its head becomes when one does. No I/O.

use tidemark_protocol::{
    Ceiling, ChangelogId, Epoch, Incarnation, Invalid, LogEpoch, Offset, Reason, Refusal, Settings,
    wire,
};
use tidemark_tree::PartitionMeta;

/// A checked `wire::Open`.
#[derive(Clone, Debug)]
pub(crate) struct Opening {
    settings: Settings,
    changelog: ChangelogId,
    pub log_end: Offset,
    claim: Claim,
    ceiling: Option<Ceiling>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Claim {
    Log(LogEpoch),
    After(Epoch),
    Import,
}

impl Opening {
    pub fn from_wire(open: &wire::Open) -> Result<Self, Invalid> {
        let claim =
            match open.claim.as_ref().ok_or_else(|| Invalid::new("the open makes no claim"))? {
                wire::open::Claim::LogEpoch(epoch) => Claim::Log(LogEpoch(*epoch)),
                wire::open::Claim::AfterEpoch(epoch) => Claim::After(Epoch(*epoch)),
                wire::open::Claim::Import(_) => Claim::Import,
            };
        Ok(Self {
            settings: open.settings.unwrap_or_default().into(),
            changelog: ChangelogId::new(&open.changelog_id)?,
            log_end: Offset(open.log_end),
            claim,
            ceiling: open.ceiling.map(Ceiling::from),
        })
    }

    /// Rule 1: the head after this open, given the one before it.
    pub fn decide(&self, before: &PartitionMeta) -> Result<PartitionMeta, Refusal> {
        let mut head =
            if before.exists() { self.check_fit(before)?.clone() } else { self.create(before) };
        let fenced = |why: String| Err(Refusal::new(Reason::Fenced, why));
        match (self.claim, head.log_epoch) {
            // The same owner again, after a lost reply.
            (Claim::Log(epoch), Some(last)) if epoch == last && head.owned => {}
            (Claim::Log(epoch), Some(last)) if epoch <= last => {
                return fenced(format!("log epoch {epoch} is not above {last}, which has opened"));
            }
            (Claim::After(epoch), _) if epoch != head.epoch => {
                return fenced(format!("the epoch is now {}, not {epoch}", head.epoch));
            }
            (Claim::Import, _) if head.owned => {
                return fenced("an owner has opened the partition".into());
            }
            (Claim::Import, _) => {}
            (Claim::Log(epoch), _) => take_over(&mut head, Some(epoch)),
            (Claim::After(_), _) => take_over(&mut head, None),
        }
        // Until a replay from empty reaches the log's end, it need not be a state that ever was.
        if head.offset == Offset::ZERO || head.offset < head.ready_at {
            head.ready_at = self.log_end;
        }
        Ok(head)
    }

    fn check_fit<'a>(&self, head: &'a PartitionMeta) -> Result<&'a PartitionMeta, Refusal> {
        let by_log = matches!(self.claim, Claim::Log(_));
        let problem = if head.changelog != self.changelog {
            format!("it was built from changelog {}, not {}", head.changelog, self.changelog)
        } else if head.settings != self.settings {
            format!("it was made with {:?}, not {:?}", head.settings, self.settings)
        } else if head.owned && self.claim != Claim::Import && by_log != head.log_epoch.is_some() {
            // Neither kind of claim could tell that it is older than one of the other kind.
            "its owners disagree on whether the log issues epochs".to_owned()
        } else {
            return Ok(head);
        };
        Err(Refusal::new(Reason::Mismatch, format!("{problem}; to start over, drop the store")))
    }

    /// Epochs go on from the tombstone's, so that no owner from before the drop can come back. Each
    /// drop raises the epoch and no restore lowers it, so it also keeps incarnations from repeating.
    fn create(&self, tombstone: &PartitionMeta) -> PartitionMeta {
        let inherited = tombstone.ceiling.filter(|_| tombstone.changelog == self.changelog);
        // An owner does not apply the ceiling to its own writes, so it must end below them.
        let within_log = |it: Ceiling| Ceiling { end: it.end.min(self.log_end), ..it };
        PartitionMeta {
            incarnation: tombstone.incarnation.max(Incarnation(tombstone.epoch.0)).next(),
            epoch: tombstone.epoch,
            log_epoch: tombstone.log_epoch.filter(|_| tombstone.changelog == self.changelog),
            changelog: self.changelog.clone(),
            settings: self.settings,
            ceiling: self.ceiling.or(inherited).map(within_log),
            ..PartitionMeta::default()
        }
    }
}

fn take_over(head: &mut PartitionMeta, log_epoch: Option<LogEpoch>) {
    head.epoch = head.epoch.next();
    head.log_epoch = log_epoch;
    head.owned = true;
}

/// The head after a drop. The new epoch fences the owner, or the import.
pub(crate) fn tombstone(head: &PartitionMeta) -> PartitionMeta {
    PartitionMeta {
        dropped: true,
        incarnation: head.incarnation,
        epoch: head.epoch.next(),
        log_epoch: head.log_epoch,
        changelog: head.changelog.clone(),
        ceiling: head.ceiling,
        ..PartitionMeta::default()
    }
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::{Prefix, Timestamp};

    use super::*;

    fn opening(claim: Claim) -> Opening {
        let changelog = ChangelogId::new(b"log").unwrap();
        let (settings, log_end) = (Settings::default(), Offset(7));
        Opening { settings, changelog, log_end, claim, ceiling: None }
    }

    fn log(epoch: u64) -> Opening {
        opening(Claim::Log(LogEpoch(epoch)))
    }

    fn reason(opening: Opening, head: &PartitionMeta) -> Reason {
        opening.decide(head).unwrap_err().reason()
    }

    #[test]
    fn an_older_log_epoch_is_refused_and_the_same_one_changes_nothing() {
        let head = log(5).decide(&PartitionMeta::default()).unwrap();
        assert_eq!(reason(log(4), &head), Reason::Fenced);
        assert_eq!(log(5).decide(&head).unwrap(), head);
        assert_eq!(log(9).decide(&head).unwrap().epoch, head.epoch.next());
    }

    #[test]
    fn of_two_that_read_the_same_epoch_only_the_first_opens() {
        let head = opening(Claim::After(Epoch(0))).decide(&PartitionMeta::default()).unwrap();
        assert_eq!(reason(opening(Claim::After(Epoch(0))), &head), Reason::Fenced);
    }

    #[test]
    fn an_import_yields_to_the_first_owner() {
        let imported = opening(Claim::Import).decide(&PartitionMeta::default()).unwrap();
        assert_eq!((imported.epoch, imported.ready_at), (Epoch(0), Offset(7)));
        let owned = log(1).decide(&imported).unwrap();
        assert_eq!(reason(opening(Claim::Import), &owned), Reason::Fenced);
    }

    #[test]
    fn no_owner_from_before_a_drop_opens_again_even_after_an_import() {
        let owned = log(5).decide(&PartitionMeta::default()).unwrap();
        let dropped = tombstone(&owned);
        let imported = opening(Claim::Import).decide(&dropped).unwrap();
        for head in [dropped, imported] {
            assert_eq!(reason(log(5), &head), Reason::Fenced);
            let anew = log(6).decide(&head).unwrap();
            assert!(anew.epoch > owned.epoch.next() && anew.incarnation > owned.incarnation);
        }
    }

    #[test]
    fn another_log_needs_a_drop_and_may_then_start_its_epochs_over() {
        let head = log(5).decide(&PartitionMeta::default()).unwrap();
        let other = Opening { changelog: ChangelogId::new(b"other").unwrap(), ..log(1) };
        assert_eq!(reason(other.clone(), &head), Reason::Mismatch);
        assert!(other.decide(&tombstone(&head)).unwrap().epoch > head.epoch);
    }

    #[test]
    fn a_ceiling_outlives_opens_and_drops_but_not_its_log() {
        let ending = |end| Some(Ceiling { max: Timestamp(100), end: Offset(end) });
        let import = Opening { ceiling: ending(7), ..opening(Claim::Import) };
        let imported = import.decide(&PartitionMeta::default()).unwrap();
        let owned = Opening { ceiling: ending(1), ..log(1) }.decide(&imported).unwrap();
        assert_eq!(owned.ceiling, ending(7));
        let after_drop = |opening: Opening| opening.decide(&tombstone(&owned)).unwrap().ceiling;
        assert_eq!(after_drop(Opening { log_end: Offset(9), ..log(2) }), ending(7));
        assert_eq!(after_drop(Opening { log_end: Offset(5), ..log(2) }), ending(5));
        let changelog = ChangelogId::new(b"other").unwrap();
        assert_eq!(after_drop(Opening { changelog, ..log(2) }), None);
    }

    #[test]
    fn other_settings_or_another_kind_of_claim_are_refused() {
        let head = log(5).decide(&PartitionMeta::default()).unwrap();
        let settings = Settings { retention_ms: 1, prefix: Prefix::NONE };
        assert_eq!(reason(Opening { settings, ..log(6) }, &head), Reason::Mismatch);
        assert_eq!(reason(opening(Claim::After(head.epoch)), &head), Reason::Mismatch);
    }
}
