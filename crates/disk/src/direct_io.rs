//! `O_DIRECT`, `O_NOATIME` and detecting tmpfs and FUSE, on Linux. Elsewhere reads go through the page
//! cache.

pub(crate) use self::this::{NO_ACCESS_TIME, bypass_page_cache, is_in_memory, is_on_fuse};

#[cfg(target_os = "linux")]
mod this {
    use std::fs::File;

    use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl, fstatfs};

    /// Updating a file's access time can wait for the file system's journal, even under io_uring.
    pub const NO_ACCESS_TIME: OFlags = OFlags::NOATIME;
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    const FUSE_MAGIC: u32 = 0x6573_5546;

    pub fn is_in_memory(folder: &File) -> bool {
        fstatfs(folder).is_ok_and(|system| system.f_type as u32 == TMPFS_MAGIC)
    }

    pub fn is_on_fuse(folder: &File) -> bool {
        fstatfs(folder).is_ok_and(|system| system.f_type as u32 == FUSE_MAGIC)
    }

    /// If the file system refuses, it is at least told not to read ahead.
    pub fn bypass_page_cache(file: &File) {
        // This sets all flags that can change, and not only those that it names.
        if fcntl_setfl(file, OFlags::DIRECT | NO_ACCESS_TIME).is_err() {
            let _ = fadvise(file, 0, None, Advice::Random);
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod this {
    use std::fs::File;

    use rustix::fs::OFlags;

    pub const NO_ACCESS_TIME: OFlags = OFlags::empty();

    pub fn is_in_memory(_: &File) -> bool {
        false
    }

    pub fn is_on_fuse(_: &File) -> bool {
        false
    }

    pub fn bypass_page_cache(_: &File) {}
}
