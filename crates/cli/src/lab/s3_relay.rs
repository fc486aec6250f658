//! `tidemark s3-relay`.

use std::net::SocketAddr;
use std::process::ExitCode;

use tidemark_s3::Relay;

#[derive(clap::Args)]
pub struct Args {
    /// The S3 stand-ins
    #[arg(required = true, value_delimiter = ',', value_name = "ADDR,...")]
    servers: Vec<SocketAddr>,
    /// The address that leads to the first of them. The next ports lead to the others
    #[arg(long, default_value = "127.0.0.1:8000", value_name = "ADDR")]
    listen: SocketAddr,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let relay = Relay::bind(args.listen, &args.servers)?;
    relay.addresses()?.iter().for_each(|address| println!("listening on {address}"));
    match relay.run().await {}
}
