//! Rebuilds a shard's state from its write-ahead log.
//!
//! Each file starts with a snapshot, so it needs no earlier file to be understood, and any file
//! whose records are all trimmed can be deleted. The earlier files only add to the partitions'
//! indexes.

use bytes::Bytes;

use crate::frame;
use crate::message::{Request, WalPosition};
use crate::state::ShardState;
use crate::wal_format::{FILE_HEADER_BYTES, Found, GROUP_HEADER_BYTES, Stamp};

/// The log as far as the end of one file.
pub struct Recovered {
    pub state: ShardState,
    pub stamp: Stamp,
    /// Where the whole groups end. Anything beyond is a torn tail.
    pub len_bytes: u64,
}

/// Carries `earlier` on through one more file. Only the last may have a torn tail.
pub fn replay(
    earlier: Option<ShardState>,
    file: u64,
    bytes: &Bytes,
    is_last: bool,
) -> Result<Recovered, String> {
    let stamp = Stamp::from_header(file, bytes).ok_or("it is not a log file of this version")?;
    // A file gets its name only once its snapshot is synced, so that is never torn.
    let Found::Group(mut frames) = stamp.find(bytes, FILE_HEADER_BYTES) else {
        return Err("its snapshot fails its checksum".into());
    };
    let mut end = FILE_HEADER_BYTES + GROUP_HEADER_BYTES + frames.len();
    let (snapshot, _) =
        frame::take::<ShardState>(&mut frames).ok_or("its snapshot is malformed")?;
    let mut state = snapshot.resume(earlier)?;
    while end < bytes.len() {
        let start = end;
        let mut frames = match stamp.find(bytes, start) {
            Found::Group(frames) => frames,
            Found::Torn if is_last => break,
            Found::Torn | Found::Corrupt => {
                return Err(format!("the group at byte {start} fails its checksum"));
            }
        };
        end += GROUP_HEADER_BYTES + frames.len();
        while !frames.is_empty() {
            redo(&mut state, &mut frames, WalPosition { file, byte: end as u64 })
                .ok_or_else(|| format!("the group at byte {start} holds an impossible change"))?;
        }
    }
    if is_last && let Some((partition, offset)) = state.first_gap() {
        return Err(format!("a file before it is missing, with offset {offset} of {partition}"));
    }
    Ok(Recovered { state, stamp, len_bytes: end as u64 })
}

/// Applies the first of `frames`, which reach up to `end`.
fn redo(state: &mut ShardState, frames: &mut Bytes, end: WalPosition) -> Option<()> {
    let (request, payload) = frame::take::<Request>(frames)?;
    request.check(&payload).ok()?;
    let Request::Change(change) = request else { return None };
    let byte = end.byte - (frames.len() + payload.len()) as u64;
    state.apply(&change, WalPosition { byte, ..end }).ok().map(drop)
}
