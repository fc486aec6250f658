//! Token rotation as in docs/security.md, while other faults go on.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tidemark_checker::Promise;
use tidemark_client::Credentials;
use tidemark_env::Env;
use tidemark_harness::Secrets;
use tidemark_protocol::Reason;
use tidemark_protocol::wire::{self, request};
use tidemark_rpc::{CallError, Frames, Lane, Peers};
use tokio::process::Command;

use super::Injection;
use crate::clock::eventually;
use crate::constants::{FAULT_WAIT, NODES};
use crate::local_cluster::Node;
use crate::target_locks::Target;

/// Replaces the workers' token or the nodes'. No task may notice, and the old one must stop working.
pub(super) async fn replace(mut injection: Injection<'_>) -> Result<()> {
    let (context, cluster) = (injection.context, injection.context.cluster()?);
    let secrets = cluster.secrets.as_ref().context("the cluster has no tokens")?;
    let _lock = context.locks.take([Target::Tokens])?;
    let (right, jobs) =
        if injection.rng.u8(..3) == 0 { ("node", "") } else { ("admin", " --job *") };
    let [file, new, old, label] =
        ["token", "new", "old", "name"].map(|kind| secrets.path(&format!("{right}.{kind}")));
    let name = format!("{right}-{}", context.clock.now());
    let old_name = fs::read_to_string(&label).unwrap_or_else(|_| right.into());

    // Every node must know a token before it is used, and a stopped one cannot learn of it.
    let all_nodes = || async { context.locks.take((0..NODES).map(Target::Node)) };
    let nodes = eventually(FAULT_WAIT, all_nodes).await?;
    fs::write(&new, injection.token(secrets, &format!("add {name} --right {right}{jobs}")).await?)?;
    for node in &cluster.nodes {
        eventually(FAULT_WAIT, || async { Ok(present(secrets, &new, node).await?) }).await?;
    }
    drop(nodes);

    injection.note(format_args!("{name} takes the place of {old_name}")).await;
    fs::copy(&file, &old)?;
    fs::rename(&new, &file)?;
    fs::write(&label, name)?;
    injection.wait_a_while(8).await;
    injection.token(secrets, &format!("revoke {old_name}")).await?;
    for node in &cluster.nodes {
        // A node that is down has denied nothing, so it is asked until it is back.
        let refused = eventually(context.options.timeout, || async {
            match present(secrets, &old, node).await {
                Err(CallError::Refused(refusal)) if refusal.reason() == Reason::Denied => Ok(()),
                Err(error) => bail!("a revoked token was not denied: {error}"),
                Ok(()) => bail!("a revoked token still works"),
            }
        });
        if let Err(error) = refused.await {
            context.broken(Promise::Recovers, format!("{error:#}")).await;
        }
    }
    Ok(())
}

impl Injection<'_> {
    /// What `tidemark token` prints.
    async fn token(&self, secrets: &Secrets, words: &str) -> Result<Vec<u8>> {
        let mut command = Command::new(&self.context.options.binary);
        command.arg("token").args(words.split(' '));
        let output = command.arg("--keyring").arg(secrets.path("keyring.toml")).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(output.stdout)
    }
}

/// Succeeds if the node answers a new connection that shows this token.
async fn present(secrets: &Secrets, token: &Path, node: &Node) -> Result<(), CallError> {
    let credentials = Credentials { token_file: Some(token.into()), ..secrets.credentials() };
    let peers = Peers::new(Env::system(), Arc::new(Frames::new(credentials)));
    peers
        .call(&node.direct(), Lane::Quick, request::Body::Status(wire::Status {}), FAULT_WAIT)
        .await?;
    Ok(())
}
