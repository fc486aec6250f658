//! What a replica should load, and how urgently. Pure: it sees the replica's role, what is cached of
//! its files and the room there is, and returns a list of loads.

use crate::config::Warmth;
use crate::resources::DiskRoom;
use crate::sst::Chunks;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    #[default]
    Standby,
    /// A standby that has switched to a manifest without loading it, since a reader could not wait.
    Hurried,
    /// It is about to become the primary, and has not loaded its first manifest as such.
    MoveTarget,
    /// Reads go to it, or may at any moment: a primary, a move target that is ready, or the standby
    /// of a silent primary.
    Serving,
}

impl Role {
    /// Whether it comes before standbys for the disk cache and for memory.
    pub fn is_served(self) -> bool {
        self >= Self::MoveTarget
    }
}

/// Each has its own queue, so that none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Reads are missing it.
    Reads,
    /// A claim waits for it. Reads turn to it as soon as that has ended.
    Claim,
    /// The switch to the next manifest waits for it, and so does the owner's floor.
    Switch,
    /// A running compaction has written it, or it is loaded from the disk cache.
    Soon,
    /// A move waits for it, or an external reader misses it.
    Move,
    /// It is needed only if the primary fails.
    Spare,
}

impl Urgency {
    pub const ALL: [Self; 6] =
        [Self::Reads, Self::Claim, Self::Switch, Self::Soon, Self::Move, Self::Spare];

    /// Whether its downloads fill the disk cache. The others keep a warm replica up to date, and come
    /// no faster than its primary writes.
    pub fn fills(self) -> bool {
        !matches!(self, Self::Claim | Self::Switch | Self::Soon)
    }
}

/// What to load of a file. Each includes its index and filters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    IndexFilter,
    /// Into the disk cache.
    Download(Chunks),
    /// All of it, into the block cache.
    Blocks,
}

/// Which manifest names a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The one that the replica is at.
    Current,
    /// The same, but a warm standby has switched to it before the file's download had ended.
    Late,
    /// Any that it is going to have, before it has been warm.
    First,
    /// Only the one that it is about to switch to.
    Next,
    /// Only the one that it is claiming.
    Claimed,
    /// None yet: a running compaction has written it.
    Upcoming,
}

#[derive(Clone, Copy)]
pub struct FileState {
    pub stage: Stage,
    pub size_bytes: u64,
    pub index_filter_bytes: u64,
    pub is_on_disk: bool,
    /// What it lacks on the disk, if all that may be downloaded.
    pub fill_bytes: Option<u64>,
    /// Chunks that are hot on the primary have yet to be downloaded.
    pub lacks_hot_chunks: bool,
    pub has_index_on_disk: bool,
    pub has_index: bool,
    pub has_filters: bool,
    pub has_blocks: bool,
}

/// How much more the caches can take of this replica's.
#[derive(Clone, Copy)]
pub struct Room {
    /// `None` without a disk cache.
    pub disk: Option<DiskRoom>,
    pub filter_bytes: u64,
    pub has_room_for_indexes: bool,
    pub block_bytes: u64,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Load {
    pub urgency: Urgency,
    pub part: Part,
    /// Its position among the files.
    pub file: usize,
}

pub struct Plan {
    /// Whether to load the hot set, and to keep the row cache up to date.
    pub keeps_rows: bool,
    /// The most urgent first. Of those, the small indexes and filters come before whole files.
    pub loads: Vec<Load>,
}

/// Earlier `files` have the first claim to the `room`, so the youngest should come first.
pub fn plan(role: Role, warmth: Warmth, files: &[FileState], mut room: Room) -> Plan {
    let warmth = if role == Role::Standby { warmth } else { Warmth::Everything };
    let mut fits_disk = warmth == Warmth::Everything && room.disk.is_some();
    let mut takes_blocks = role == Role::MoveTarget && room.disk.is_none();
    let mut loads = Vec::new();
    for (position, file) in files.iter().enumerate().filter(|_| warmth != Warmth::None) {
        let urgency = urgency(role, file);
        let mut disk = room.disk.as_mut().filter(|_| warmth == Warmth::Everything);
        let fills = disk.as_mut().zip(file.fill_bytes).is_some_and(|(disk, size_bytes)| {
            take(&mut disk.free_bytes, size_bytes)
                || !urgency.fills() && size_bytes <= disk.share_bytes
        });
        fits_disk &= fills || file.is_on_disk;
        // A hot set has only what was read twice. So while memory is to spare, young files come whole.
        takes_blocks = takes_blocks && take(&mut room.block_bytes, file.size_bytes);
        let lacks_filters =
            !file.has_filters && take(&mut room.filter_bytes, file.index_filter_bytes);
        // An index alone is not worth a GET.
        let lacks_index = !file.has_index && room.has_room_for_indexes && file.has_index_on_disk;
        let part = match () {
            () if fills => Part::Download(Chunks::All),
            () if disk.is_some() && file.lacks_hot_chunks => Part::Download(Chunks::Hot),
            () if takes_blocks && !file.has_blocks => Part::Blocks,
            () if lacks_filters || lacks_index => Part::IndexFilter,
            () => continue,
        };
        loads.push(Load { urgency, part, file: position });
    }
    loads.sort();
    // A standby has no use for rows if its disk cache is going to have every file.
    Plan { keeps_rows: role == Role::Serving || warmth != Warmth::None && !fits_disk, loads }
}

fn urgency(role: Role, file: &FileState) -> Urgency {
    match (role, file.stage) {
        (_, Stage::Claimed) => Urgency::Claim,
        (Role::MoveTarget, _) | (Role::Hurried, Stage::Current) => Urgency::Move,
        (_, Stage::Upcoming | Stage::Late) => Urgency::Soon,
        (Role::Serving, Stage::Current) => Urgency::Reads,
        // A read can have these from the disk in a moment, so a restarted node need not wait.
        (Role::Standby, _) if file.is_on_disk => Urgency::Soon,
        (Role::Standby, Stage::Current | Stage::First) => Urgency::Spare,
        _ => Urgency::Switch,
    }
}

fn take(room_bytes: &mut u64, size_bytes: u64) -> bool {
    room_bytes.checked_sub(size_bytes).map(|left_bytes| *room_bytes = left_bytes).is_some()
}

#[cfg(test)]
mod tests {
    use super::Part::{Blocks, IndexFilter};
    use super::Stage::{Current, First, Next, Upcoming};
    use super::Urgency::{Move, Reads, Soon, Spare, Switch};
    use super::*;

    const DOWNLOAD: Part = Part::Download(Chunks::All);
    const COLD: FileState = FileState {
        stage: Current,
        size_bytes: 100,
        index_filter_bytes: 10,
        is_on_disk: false,
        fill_bytes: Some(100),
        lacks_hot_chunks: false,
        has_index_on_disk: false,
        has_index: false,
        has_filters: false,
        has_blocks: false,
    };
    const AMPLE: Room = Room {
        disk: disk(1000),
        filter_bytes: 1000,
        has_room_for_indexes: true,
        block_bytes: 1000,
    };

    const fn disk(free_bytes: u64) -> Option<DiskRoom> {
        Some(DiskRoom { free_bytes, share_bytes: 1000, fits_all: false })
    }

    fn loads(role: Role, files: &[FileState], room: Room) -> Vec<(Urgency, Part, usize)> {
        let loads = plan(role, Warmth::Everything, files, room).loads;
        loads.into_iter().map(|load| (load.urgency, load.part, load.file)).collect()
    }

    #[test]
    fn a_standby_hurries_only_for_what_its_next_manifest_adds() {
        let files = [Upcoming, Next, Current].map(|stage| FileState { stage, ..COLD });
        let expected = [(Switch, DOWNLOAD, 1), (Soon, DOWNLOAD, 0), (Spare, DOWNLOAD, 2)];
        assert_eq!(loads(Role::Standby, &files, AMPLE), expected);
        let files = [false, true].map(|is_on_disk| FileState {
            stage: First,
            is_on_disk,
            fill_bytes: (!is_on_disk).then_some(100),
            ..COLD
        });
        assert_eq!(
            loads(Role::Standby, &files, AMPLE),
            [(Soon, IndexFilter, 1), (Spare, DOWNLOAD, 0)]
        );
    }

    #[test]
    fn the_youngest_files_get_the_room_and_the_filters_of_the_others_come_first() {
        let room = Room { disk: disk(150), filter_bytes: 25, ..AMPLE };
        assert_eq!(
            loads(Role::Serving, &[COLD; 3], room),
            [(Reads, IndexFilter, 1), (Reads, DOWNLOAD, 0)]
        );
        let room = Room { disk: None, block_bytes: 150, ..AMPLE };
        assert_eq!(
            loads(Role::MoveTarget, &[COLD; 2], room),
            [(Move, IndexFilter, 1), (Move, Blocks, 0)]
        );
    }

    #[test]
    fn a_standby_with_a_full_disk_takes_new_files_whole_and_of_the_others_only_hot_chunks() {
        let hot = FileState { lacks_hot_chunks: true, ..COLD };
        let files = [FileState { stage: Next, ..COLD }, hot, COLD];
        assert_eq!(
            loads(Role::Standby, &files, Room { disk: disk(0), filter_bytes: 0, ..AMPLE }),
            [(Switch, DOWNLOAD, 0), (Spare, Part::Download(Chunks::Hot), 1)]
        );
    }

    #[test]
    fn a_standby_keeps_rows_unless_it_is_to_stay_cold_or_its_disk_takes_every_file() {
        let keeps_rows = |warmth, disk| {
            plan(Role::Standby, warmth, &[COLD; 2], Room { disk, ..AMPLE }).keeps_rows
        };
        assert!(keeps_rows(Warmth::HotSet, disk(200)) && keeps_rows(Warmth::Everything, disk(199)));
        assert!(!keeps_rows(Warmth::None, None) && !keeps_rows(Warmth::Everything, disk(200)));
    }
}
