//! Finds out whether an S3 server wants the ETag in `If-Match` with its quotes, as the standard says,
//! or without, as the gateway of Ceph 16 does.

use std::sync::{Arc, OnceLock};

use object_store::path::Path;
use object_store::{
    Error, ObjectStore, ObjectStoreExt, PutMode, PutPayload, PutResult, Result, UpdateVersion,
};

/// It is settled by a bucket's first replacement. In a node that is the probe's, which goes on to check
/// that a condition in this form is honoured.
#[derive(Default)]
pub(super) struct EtagQuoting {
    is_bare: OnceLock<bool>,
}

impl EtagQuoting {
    /// Writes `path` if it has the `expected` version.
    pub async fn replace(
        &self,
        store: &Arc<dyn ObjectStore>,
        path: &Path,
        body: PutPayload,
        expected: UpdateVersion,
    ) -> Result<PutResult> {
        let put = |is_bare: bool| {
            let bare = |etag: &String| etag.trim_matches('"').to_owned();
            let e_tag =
                if is_bare { expected.e_tag.as_ref().map(bare) } else { expected.e_tag.clone() };
            let mode = PutMode::Update(UpdateVersion { e_tag, version: None });
            store.put_opts(path, body.clone(), mode.into())
        };
        if let Some(&is_bare) = self.is_bare.get() {
            return put(is_bare).await;
        }
        let is_unchanged =
            async || store.get(path).await.is_ok_and(|it| it.meta.e_tag == expected.e_tag);
        match put(false).await {
            // Never without proof that the condition held: a server might ignore a bare ETag.
            Err(Error::Precondition { .. }) if is_unchanged().await => {
                put(*self.is_bare.get_or_init(|| true)).await
            }
            quoted => quoted.inspect(|_| _ = self.is_bare.set(false)),
        }
    }
}
