//! Ends a run before the kernel would, and says what took the machine's memory.
//!
//! Files on tmpfs count against it too, and the untrimmed log grows for as long as a job falls behind.

use anyhow::{Error, anyhow};
use bytesize::ByteSize;

use crate::constants::{LEAST_FREE_MEMORY_PERCENT, POLL};

/// Never completes on a system without `/proc`.
pub(crate) async fn until_short() -> Error {
    loop {
        if let Some(error) = shortage(&std::fs::read_to_string("/proc/meminfo").unwrap_or_default())
        {
            return error;
        }
        tokio::time::sleep(POLL).await;
    }
}

fn shortage(meminfo: &str) -> Option<Error> {
    let size = |name| {
        let line = meminfo.lines().find_map(|line| line.strip_prefix(name))?;
        line.split_whitespace().next()?.parse().ok().map(ByteSize::kib)
    };
    let (total, free) = (size("MemTotal:")?, size("MemAvailable:")?);
    let (files, processes) = (size("Shmem:")?, size("AnonPages:")?);
    (free.0 < total.0 / 100 * LEAST_FREE_MEMORY_PERCENT).then(|| {
        anyhow!(
            "the machine has only {free} of its {total} of memory left, with {files} on tmpfs and \
             {processes} in processes: lower the scale"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_that_is_nearly_out_of_memory_is_told_by_what_has_it() {
        let said = |free_kib: u64| {
            let meminfo = format!(
                "MemTotal: 104857600 kB\nMemAvailable: {free_kib} kB\nAnonPages: 20971520 kB\n\
                 Shmem: 73400320 kB\nShmemHugePages: 0 kB\n"
            );
            shortage(&meminfo).map(|error| error.to_string())
        };
        assert_eq!(said(4 << 20), None);
        assert!(said(1 << 20).unwrap().contains("70.0 GiB on tmpfs and 20.0 GiB in processes"));
    }
}
