//! Keeps nodes out that are too old or too new for the bucket.
//!
//! The [`Format`] is the first byte of the placement, so a node that is too old cannot read that, and does not join.
//! An empty *marker* object repeats it outside `cluster/`, for when the placement is lost.

use bytes::Bytes;
use tidemark_protocol::Format;
use tidemark_storage::{Error, Storage};

use crate::cluster_state::Shared;
use crate::overlapping_retry::retry_until_available;

const MARKERS: &str = "formats";

/// The highest format that has a marker. Format 1 needs none.
pub(crate) async fn marked_format(storage: &Storage) -> Result<Format, Error> {
    let markers = storage.list(MARKERS).await?;
    let numbers = markers.iter().filter_map(|it| it.path.rsplit_once('/')?.1.parse().ok());
    Ok(numbers.map(Format::new).max().unwrap_or_default())
}

impl Shared {
    /// Before it founds a cluster. `None` if this node is too old for the one whose placement was lost.
    pub async fn mark_format(&self) -> Option<()> {
        let (env, lease) = (&self.env, self.config.lease);
        let marked = retry_until_available(env, lease, || marked_format(&self.storage)).await;
        if marked < Format::NEWEST {
            let path = format!("{MARKERS}/{}", Format::NEWEST);
            retry_until_available(env, lease, || self.storage.put(&path, Bytes::new())).await;
        }
        (marked <= Format::NEWEST).then_some(())
    }
}
