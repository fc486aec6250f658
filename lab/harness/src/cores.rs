//! Which cores a process may run on. Only Linux can say, or limit that.

use std::io;

/// The numbers of the cores that the calling thread may run on, in rising order.
#[cfg(target_os = "linux")]
pub fn allowed_cores() -> io::Result<Vec<usize>> {
    let allowed = rustix::thread::sched_getaffinity(None)?;
    Ok((0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

/// Does nothing if there are no `cores`.
#[cfg(target_os = "linux")]
pub(crate) fn confine_this_thread(cores: &[usize]) -> io::Result<()> {
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    if cores.is_empty() { Ok(()) } else { Ok(rustix::thread::sched_setaffinity(None, &set)?) }
}

/// Fails, since this is not Linux.
#[cfg(not(target_os = "linux"))]
pub fn allowed_cores() -> io::Result<Vec<usize>> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn confine_this_thread(cores: &[usize]) -> io::Result<()> {
    if cores.is_empty() { Ok(()) } else { Err(io::ErrorKind::Unsupported.into()) }
}
