//! The format of a write-ahead log file: a header, then groups of frames.
//!
//! A group is written at once and synced before the next is begun, so a crash can tear only the
//! last. Its header's checksum covers the group's position and the file's random salt, so neither a
//! record nor a stale block can pass for one.

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi;

/// Ends in the format's version.
const FILE_MAGIC: &[u8; 8] = b"TMLOG\0\0\x01";
const GROUP_MAGIC: &[u8; 4] = b"TMGR";
pub const FILE_HEADER_BYTES: usize = 16;
pub const GROUP_HEADER_BYTES: usize = 16;

/// What ties a group to its file.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub file: u64,
    pub salt: u64,
}

/// What lies at some byte of a file.
pub enum Found {
    /// The frames of a whole group.
    Group(Bytes),
    /// No whole group, and no sign that one was ever begun after it.
    Torn,
    /// A bad group that was synced once, since more was written after it.
    Corrupt,
}

impl Stamp {
    pub fn from_header(file: u64, bytes: &[u8]) -> Option<Self> {
        Some(Self { file, salt: bytes.strip_prefix(FILE_MAGIC)?.try_get_u64_le().ok()? })
    }

    pub fn header(self) -> Vec<u8> {
        [*FILE_MAGIC, self.salt.to_le_bytes()].concat()
    }

    /// Fills in the header at the front of `group`, which goes to `byte` of the file.
    pub fn seal(self, group: &mut [u8], byte: u64) {
        let (mut header, frames) = group.split_at_mut(GROUP_HEADER_BYTES);
        let len = frames.len().try_into().expect("no group comes near 4 GB");
        let checksum = crc32_iscsi(frames);
        header.put_slice(GROUP_MAGIC);
        for field in [len, checksum, self.header_checksum(byte, len, checksum)] {
            header.put_u32_le(field);
        }
    }

    pub fn find(self, file: &Bytes, byte: usize) -> Found {
        let Some((len, checksum)) = self.group_header(file, byte) else {
            let later = (byte + 1..file.len()).any(|byte| self.group_header(file, byte).is_some());
            return if later { Found::Corrupt } else { Found::Torn };
        };
        let frames = byte + GROUP_HEADER_BYTES..byte + GROUP_HEADER_BYTES + len as usize;
        if file.get(frames.clone()).is_some_and(|frames| crc32_iscsi(frames) == checksum) {
            Found::Group(file.slice(frames))
        } else if frames.end < file.len() {
            Found::Corrupt
        } else {
            Found::Torn
        }
    }

    /// The length and the checksum of the frames, if a good header lies at `byte`.
    fn group_header(self, file: &[u8], byte: usize) -> Option<(u32, u32)> {
        let mut header = file.get(byte..byte + GROUP_HEADER_BYTES)?.strip_prefix(GROUP_MAGIC)?;
        let [len, checksum, own] = [(); 3].map(|()| header.get_u32_le());
        (own == self.header_checksum(byte as u64, len, checksum)).then_some((len, checksum))
    }

    fn header_checksum(self, byte: u64, len: u32, checksum: u32) -> u32 {
        let fields = [self.file, self.salt, byte, len.into(), checksum.into()];
        crc32_iscsi(fields.map(u64::to_le_bytes).as_flattened())
    }
}
