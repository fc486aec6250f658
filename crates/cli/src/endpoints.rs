//! How the commands for operators reach a running cluster.

use tidemark_client::{Client, Config};
use tidemark_log::LogClient;

use crate::access::CallerArgs;

#[derive(clap::Args)]
pub struct Endpoints {
    /// The addresses of any nodes
    #[arg(long, required = true, value_delimiter = ',', value_name = "ADDR,...")]
    nodes: Vec<String>,
    /// The addresses of all the log's processes, in order
    #[arg(long, required = true, value_delimiter = ',', value_name = "ADDR,...")]
    logs: Vec<String>,
    #[command(flatten)]
    caller: CallerArgs,
}

impl Endpoints {
    /// On the current Tokio runtime.
    pub fn connect(self) -> anyhow::Result<(Client, LogClient)> {
        let config = Config { credentials: self.caller.credentials()?, ..Config::new(self.nodes) };
        Ok((Client::new(config), LogClient::new(self.logs)))
    }
}
