//! The flags that say how to connect to the nodes of a running cluster.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tidemark_client::{Client, Config};
use tidemark_env::Env;
use tidemark_monitor::AdminClient;
use tidemark_rpc::Frames;

use super::CredentialArgs;
use crate::flag_values::parse_duration;

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The addresses of any nodes
    #[arg(long, env = "TIDEMARK_NODES", default_value = "127.0.0.1:7400")]
    #[arg(value_delimiter = ',', value_parser = tidemark_input::parse_address, value_name = "ADDR,...", help_heading = None::<&str>)]
    nodes: Vec<String>,
    /// How long to wait for a node to answer [default: 30s; for `status`, 3s]
    #[arg(long, value_parser = parse_duration, value_name = "TIME", help_heading = None::<&str>)]
    timeout: Option<Duration>,
    #[command(flatten)]
    caller: CredentialArgs,
}

impl NodeArgs {
    pub fn config(&self) -> Result<Config> {
        let config = Config { credentials: self.caller.credentials()?, ..Config::new(&self.nodes) };
        Ok(Config { timeout: self.timeout.unwrap_or(config.timeout), ..config })
    }

    /// On the current Tokio runtime.
    pub fn client(&self) -> Result<Client> {
        self.config().map(Client::new)
    }

    /// On the current Tokio runtime.
    pub fn admin(&self, default_timeout: Duration) -> Result<AdminClient> {
        admin(&self.caller, self.nodes.clone(), self.timeout.unwrap_or(default_timeout))
    }
}

pub fn admin(
    caller: &CredentialArgs,
    seeds: Vec<String>,
    timeout: Duration,
) -> Result<AdminClient> {
    Ok(AdminClient::new(
        Env::system(),
        Arc::new(Frames::new(caller.credentials()?)),
        seeds,
        timeout,
    ))
}
