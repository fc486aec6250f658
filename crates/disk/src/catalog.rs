//! The file that tells the next process where each cached file is in the slabs.
//!
//! It is an array of records, each overwritten in place: key u128, address u64, size u32 and a checksum u32,
//! little-endian. It is never synced. After a power cut a record may be missing, or name bytes that are
//! another file's by now, which fail their reader's checksum.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;

use bytes::{Buf, BufMut};
use tidemark_tree::FileKey;

use crate::file_name::Name;
use crate::folder::Folder;

const RECORD_BYTES: usize = 32;
const CHECKED_BYTES: usize = RECORD_BYTES - size_of::<u32>();

#[derive(Clone, Copy)]
pub(crate) struct Record {
    pub key: FileKey,
    pub address: u64,
    pub size_bytes: u32,
}

#[derive(Default)]
pub(crate) struct Catalog {
    /// It is made with the first record.
    file: Option<File>,
    /// The number of each record, by its address.
    slots: HashMap<u64, u64>,
    vacant: Vec<u64>,
}

impl Record {
    fn encode(self) -> [u8; RECORD_BYTES] {
        let mut bytes = [0; RECORD_BYTES];
        let mut fields = &mut bytes[..];
        fields.put_u128_le(self.key.0);
        fields.put_u64_le(self.address);
        fields.put_u32_le(self.size_bytes);
        let checksum = crc_fast::crc32_iscsi(&bytes[..CHECKED_BYTES]);
        bytes[CHECKED_BYTES..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// `None` if its slot is vacant or damaged.
    fn decode(bytes: [u8; RECORD_BYTES]) -> Option<Self> {
        let mut fields = &bytes[..];
        let (key, address) = (FileKey(fields.get_u128_le()), fields.get_u64_le());
        Some(Self { key, address, size_bytes: fields.get_u32_le() })
            .filter(|it| it.encode() == bytes)
    }
}

impl Catalog {
    /// Offers each record of an earlier process to `keeps`, and erases those that it declines.
    pub fn load(folder: &Folder, mut keeps: impl FnMut(Record) -> bool) -> Self {
        let (mut catalog, mut bytes) = (Self::default(), [0; RECORD_BYTES]);
        let Ok(file) = folder.open(Name::CATALOG) else { return catalog };
        let mut reader = BufReader::new(&file);
        while reader.read_exact(&mut bytes).is_ok() {
            let slot = catalog.len();
            match Record::decode(bytes) {
                Some(record) if keeps(record) => _ = catalog.slots.insert(record.address, slot),
                declined => {
                    declined.inspect(|_| erase(&file, slot));
                    catalog.vacant.push(slot);
                }
            }
        }
        Self { file: Some(file), ..catalog }
    }

    pub fn add(&mut self, folder: &Folder, record: Record) -> io::Result<()> {
        let slot = self.vacant.last().copied().unwrap_or(self.len());
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(folder.create(Name::CATALOG)?),
        };
        file.write_all_at(&record.encode(), slot * RECORD_BYTES as u64)?;
        self.vacant.pop();
        self.slots.insert(record.address, slot);
        Ok(())
    }

    pub fn remove(&mut self, address: u64) {
        if let Some((file, slot)) = self.file.as_ref().zip(self.slots.remove(&address)) {
            erase(file, slot);
            self.vacant.push(slot);
        }
    }

    fn len(&self) -> u64 {
        (self.slots.len() + self.vacant.len()) as u64
    }
}

/// If that fails, the record is as harmless as after a power cut.
fn erase(file: &File, slot: u64) {
    let _ = file.write_all_at(&[0; RECORD_BYTES], slot * RECORD_BYTES as u64);
}
