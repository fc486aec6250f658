//! Sparse files: a chunk that is not cached is a hole. Only on Linux can one be punched. Elsewhere that
//! fails, and so the whole file goes.

use std::fs::File;
use std::io;
use std::ops::Range;

use rustix::fs::{SeekFrom, seek};

/// The parts of `file` that are no holes, in order. An error ends them.
pub(crate) fn data_ranges(file: &File) -> impl Iterator<Item = Range<u64>> {
    let next = move |from| {
        let start = seek(file, SeekFrom::Data(from)).ok()?;
        Some(start..seek(file, SeekFrom::Hole(start)).ok().filter(|&end| end > from)?)
    };
    std::iter::successors(next(0), move |last| next(last.end))
}

/// Allocates `range` before it is written. On ext4 a write into a hole would keep the file's reads waiting for
/// as long as it takes. If this fails, the write finds out why.
#[allow(unused_variables, reason = "only Linux needs it")]
pub(crate) fn reserve(file: &File, range: Range<u64>) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fallocate(
        file,
        rustix::fs::FallocateFlags::empty(),
        range.start,
        range.end - range.start,
    );
}

#[cfg(target_os = "linux")]
pub(crate) fn punch_hole(file: &File, range: Range<u64>) -> io::Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(fallocate(file, flags, range.start, range.end - range.start)?)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn punch_hole(_: &File, _: Range<u64>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
