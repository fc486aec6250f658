//! A body's ETag, and the checksums that its sender may ask to have checked.

use base64::prelude::{BASE64_STANDARD, Engine};
use crc_fast::CrcAlgorithm;
use hyper::HeaderMap;
use md5::{Digest, Md5};
use xxhash_rust::xxh3::Xxh3Default;

use crate::constants::MD5_MAX_BYTES;
use crate::error::{Code, Result};
use crate::object::Headers;
use crate::operation::header;

const CONTENT_MD5: &str = "content-md5";
/// A header, its algorithm, and how many bytes that gives.
const CRCS: [(&str, CrcAlgorithm, usize); 3] = [
    ("x-amz-checksum-crc32", CrcAlgorithm::Crc32IsoHdlc, 4),
    ("x-amz-checksum-crc32c", CrcAlgorithm::Crc32Iscsi, 4),
    ("x-amz-checksum-crc64nvme", CrcAlgorithm::Crc64Nvme, 8),
];

pub struct Checksums {
    etag: Hash,
    crc: Option<(&'static str, crc_fast::Digest, usize)>,
    locked: Headers,
}

enum Hash {
    Md5(Md5),
    Fast(Box<Xxh3Default>),
}

impl Checksums {
    pub fn new(headers: &HeaderMap) -> Self {
        let trailer = header(headers, "x-amz-trailer");
        let crc = CRCS
            .into_iter()
            .find(|&(name, ..)| headers.contains_key(name) || trailer == Some(name))
            .map(|(name, algorithm, width)| (name, crc_fast::Digest::new(algorithm), width));
        let names = CRCS.into_iter().map(|(name, ..)| name).chain([CONTENT_MD5]);
        let locked: Headers =
            names.filter_map(|name| Some((name.into(), header(headers, name)?.into()))).collect();
        let size_bytes = header(headers, "content-length").and_then(|size| size.parse().ok());
        let fast = crc.is_none() && locked.is_empty() && size_bytes > Some(MD5_MAX_BYTES);
        let etag = if fast { Hash::Fast(Box::default()) } else { Hash::Md5(Md5::new()) };
        Self { etag, crc, locked }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        match &mut self.etag {
            Hash::Md5(hash) => hash.update(bytes),
            Hash::Fast(hash) => hash.update(bytes),
        }
        if let Some((_, crc, _)) = &mut self.crc {
            crc.update(bytes);
        }
    }

    /// The ETag, if the body is what its sender claimed.
    pub fn finish(mut self, trailers: Headers) -> Result<String> {
        self.locked.extend(trailers);
        let check = |name: &str, sum: &[u8]| {
            let sum = BASE64_STANDARD.encode(sum);
            if self.locked.iter().any(|lock| lock.0 == name && lock.1 != sum) {
                return Err(Code::BadDigest.because(format!("the body does not match {name}")));
            }
            Ok(())
        };
        if let Some((name, crc, width)) = self.crc {
            check(name, &crc.finalize().to_be_bytes()[8 - width..])?;
        }
        let etag = match self.etag {
            Hash::Md5(hash) => u128::from_be_bytes(hash.finalize().into()),
            Hash::Fast(hash) => hash.digest128(),
        };
        check(CONTENT_MD5, &etag.to_be_bytes())?;
        Ok(format!("{etag:032x}"))
    }
}

/// The ETag of an object made of parts with these ETags.
pub fn etag_of_parts(etags: &[&str]) -> String {
    let mut hash = Md5::new();
    for etag in etags {
        hash.update(u128::from_str_radix(etag, 16).expect("we made it").to_be_bytes());
    }
    format!("{:032x}-{}", u128::from_be_bytes(hash.finalize().into()), etags.len())
}
