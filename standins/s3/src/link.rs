//! A limit on the bandwidth of all requests together.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::constants::{LINK_BURST, LINK_PIECE_BYTES};

/// One direction of a link. Requests take turns at it piece by piece, so that each gets an equal share.
#[derive(Default)]
pub struct Link {
    free_at: Mutex<Option<Instant>>,
}

impl Link {
    /// Waits until `size_bytes` have passed, or `bytes_per_s` gives no limit any more. A request that is
    /// dropped takes no further turn.
    pub async fn carry(&self, mut size_bytes: u64, bytes_per_s: impl Fn() -> Option<u64>) {
        while size_bytes > 0 && bytes_per_s().is_some() {
            let mut free_at = self.free_at.lock().await;
            let Some(bytes_per_s) = bytes_per_s() else { return };
            let (piece_bytes, now) = (size_bytes.min(LINK_PIECE_BYTES), Instant::now());
            let start = free_at.filter(|&at| at + LINK_BURST > now).unwrap_or(now);
            let end = start + Duration::from_secs_f64(piece_bytes as f64 / bytes_per_s as f64);
            tokio::time::sleep_until(end).await;
            *free_at = Some(end);
            size_bytes -= piece_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn requests_share_it_alike() {
        let (link, start) = (Link::default(), Instant::now());
        let seconds = async |megabytes: u64| {
            link.carry(megabytes << 20, || Some(1 << 20)).await;
            start.elapsed().as_secs_f64().round()
        };
        assert_eq!(tokio::join!(seconds(4), seconds(4), seconds(1)), (9.0, 9.0, 3.0));
    }
}
