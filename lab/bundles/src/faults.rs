//! What the bucket does by itself: PUTs land, slow deletes take effect, and objects are damaged or copied back.

use crate::checker::{Design, Step};
use crate::rules::Rule;
use crate::world::{Id, MEMBERS, Stored, Twin, World};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// A copy of a bundle or of a seal disappears. A seal counts whatever its bytes are, so it cannot be corrupt.
    Loss,
    /// A copy of a bundle fails its checksum.
    Corruption,
    /// A bundle that has been deleted is there again: an operator has copied it back, or a repeated PUT has landed.
    OldCopy,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BucketStep {
    Land { bundle: Id, twin: usize },
    Delete { bundle: Id, twin: usize },
    Damage { bundle: Id, twin: usize, fault: Fault },
    LoseSeal { member: usize },
}

impl Design {
    pub(crate) fn bucket_steps(&self, world: &World, steps: &mut Vec<Step>) {
        let mut add = |it| steps.push(Step::Bucket(it));
        let faults =
            if world.faults < self.scenario.faults { self.scenario.fault_kinds } else { &[] };
        let dead = self.scenario.has_slow_deletes.then(|| self.dead_bundles(world));
        for (bundle, it) in world.bundles() {
            for (twin, state) in it.twins.iter().enumerate() {
                if state.has_put_on_its_way {
                    add(BucketStep::Land { bundle, twin });
                }
                if state.stored != Stored::Absent && dead.is_some_and(|dead| dead.has(bundle)) {
                    add(BucketStep::Delete { bundle, twin });
                }
                let can_suffer = |fault: &&Fault| match fault {
                    Fault::Loss | Fault::Corruption => state.stored == Stored::Sound,
                    Fault::OldCopy => state.stored == Stored::Absent && !state.has_put_on_its_way,
                };
                for &fault in faults.iter().filter(can_suffer) {
                    add(BucketStep::Damage { bundle, twin, fault });
                }
            }
        }
        if faults.contains(&Fault::Loss) {
            let sealed = MEMBERS.filter(|&it| world.members[it].seals > 0);
            sealed.for_each(|member| add(BucketStep::LoseSeal { member }));
        }
    }

    pub(crate) fn take_bucket_step(&self, world: &mut World, step: BucketStep) {
        match step {
            BucketStep::Land { bundle, twin } => {
                let landing = if self.scenario.has_uneven_twins { twin..twin + 1 } else { 0..2 };
                world.bundle(bundle).twins[landing]
                    .fill(Twin { stored: Stored::Sound, has_put_on_its_way: false });
            }
            BucketStep::Delete { bundle, twin } => {
                world.bundle(bundle).twins[twin].stored = Stored::Absent;
            }
            BucketStep::Damage { bundle, twin, fault } => {
                world.faults += 1;
                world.bundle(bundle).twins[twin].stored = match fault {
                    Fault::Loss => Stored::Absent,
                    Fault::Corruption => Stored::Corrupt,
                    Fault::OldCopy => Stored::Sound,
                };
                if fault == Fault::OldCopy && !self.has(Rule::NoPointer) {
                    let member = usize::from(world.bundle(bundle).member);
                    world.members[member].old_pointer = Some(bundle);
                }
            }
            BucketStep::LoseSeal { member } => {
                world.faults += 1;
                world.members[member].seals -= 1;
            }
        }
    }
}
