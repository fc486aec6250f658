//! Raises the cluster's format.

use futures::future::join_all;
use tidemark_protocol::wire::{self, request};
use tidemark_protocol::{Format, Reason, Refusal};
use tidemark_rpc::CallError;

use crate::AdminClient;
use crate::admin_client::no_address;
use crate::collect_reports::{cluster, members};
use crate::constants::RAISE_FORMAT_TIMEOUT;

impl AdminClient {
    /// Raises the cluster's format to `format`, unless it is there already. It is refused while a node is
    /// too old for that, and can never be taken back.
    pub async fn raise_format(&self, format: Format) -> Result<(), CallError> {
        let collected = self.collect_reports(&wire::Report::default(), None).await?;
        let joined = || collected.reports.values().filter(|node| members(node).next().is_some());
        let node = joined().max_by_key(|node| newest_format(node)).ok_or_else(no_address)?;
        // It may not even know the request.
        if newest_format(node) < format {
            let why = format!("no node can read format {format}: upgrade them first");
            return Err(CallError::Refused(Refusal::new(Reason::OldFormat, why).into()));
        }
        let raise_at = async |node: &wire::NodeReport| {
            let raise = request::Body::RaiseFormat(wire::RaiseFormat { format: format.number() });
            self.call(cluster(node), &node.address, raise, RAISE_FORMAT_TIMEOUT).await
        };
        raise_at(node).await?;
        // This makes each read the placement now, so that none tells a client the old format
        // afterwards. One that does not answer reads it at its next renewal.
        join_all(joined().map(&raise_at)).await;
        Ok(())
    }
}

/// The highest format that the node can read.
pub(crate) fn newest_format(node: &wire::NodeReport) -> Format {
    Format::new(node.status.as_ref().map_or(0, |status| status.newest_format))
}
