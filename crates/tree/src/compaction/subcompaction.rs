//! Splits a compaction by key, so that several threads can work on it.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{ready, try_join_all};
use tidemark_env::Pool;
use tidemark_protocol::KeyRange;

use super::job::{compact, compaction_buffer_bytes, input_bytes};
use super::new_rows::NewRows;
use super::output::{Cause, DropRules};
use crate::constants::{MAX_SUBCOMPACTIONS, MIN_SUBCOMPACTION_FILES};
use crate::error::Error;
use crate::manifest::ManifestWriter;
use crate::resources::Grant;
use crate::version::Run;

/// Ranges that cover all keys, each with about as many SSTs of `runs`. Only while the tree is being filled,
/// since one thread merges fewer rows a second than a replay brings.
pub fn parts_of(manifest: &ManifestWriter, runs: &[Arc<Run>]) -> Option<Vec<KeyRange>> {
    manifest.version().meta.as_ref().filter(|meta| meta.is_filling())?;
    let mut lasts = Vec::from_iter(runs.iter().flat_map(|run| &run.files).map(|it| &it.meta.last));
    lasts.sort_unstable();
    let parts = (lasts.len() / MIN_SUBCOMPACTION_FILES).min(MAX_SUBCOMPACTIONS);
    let mut bounds = Vec::from_iter((1..parts).map(|part| lasts[part * lasts.len() / parts]));
    bounds.dedup();
    let bounds = bounds.into_iter().map(|bound| Bytes::copy_from_slice(bound));
    let starts = [Bytes::new()].into_iter().chain(bounds.clone());
    let ends = bounds.map(Some).chain([None]);
    (parts > 1).then(|| starts.zip(ends).map(|(start, end)| KeyRange { start, end }).collect())
}

/// As [`compact`], for each of `parts` at once and with no stages. `grant` is for the first, and the
/// others wait for their own.
pub async fn compact_in_parts(
    manifest: &Arc<ManifestWriter>,
    (runs, parts): (Vec<Arc<Run>>, Vec<KeyRange>),
    rules: &DropRules,
    cause: Cause,
    grant: Grant,
) -> Result<Option<Arc<Run>>, Error> {
    let is_compaction = matches!(cause, Cause::Compaction(_));
    let mut first_grant = Some(grant);
    let start = |keys| {
        let (manifest, runs, rules) = (manifest.clone(), runs.clone(), rules.clone());
        let (io, grant) = (manifest.io.clone(), first_grant.take());
        io.spawn_on(if is_compaction { Pool::Compaction } else { Pool::Flush }, async move {
            let resources = &manifest.io.resources;
            let buffer_bytes = compaction_buffer_bytes(resources, &runs, 0);
            let grant = match grant {
                Some(grant) => grant,
                None if !is_compaction => resources.buffers.merges.acquire(buffer_bytes).await,
                None => resources.compactions.acquire(input_bytes(&runs), buffer_bytes).await,
            };
            let no_stage = |_| ready(Ok(()));
            compact(&manifest, (runs, &keys), NewRows::default(), &rules, cause, grant, no_stage)
                .await
        })
    };
    let written = try_join_all(parts.into_iter().map(start)).await?;
    let files = written.iter().flatten().flat_map(|run| run.files.clone()).collect();
    Ok(Run::new(files, written.iter().flatten().map(|run| run.shape.replaced_rows).sum()))
}
