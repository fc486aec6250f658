//! How the commands for operators reach a running cluster.

use tidemark_client::{Client, Config};
use tidemark_log::LogClient;

#[derive(clap::Args)]
pub struct Endpoints {
    /// The addresses of any nodes
    #[arg(long, required = true, value_delimiter = ',', value_name = "ADDR,...")]
    nodes: Vec<String>,
    /// The addresses of all the log's processes, in order
    #[arg(long, required = true, value_delimiter = ',', value_name = "ADDR,...")]
    logs: Vec<String>,
}

impl Endpoints {
    /// On the current Tokio runtime.
    pub fn connect(self) -> (Client, LogClient) {
        (Client::new(Config::new(self.nodes)), LogClient::new(self.logs))
    }
}
