//! `tidemark completions`.

use std::io::Write;
use std::process::ExitCode;

use clap_complete::Shell;

use crate::exit_code::stdout_error;

#[derive(clap::Args)]
pub struct Args {
    /// For bash, try `source <(tidemark completions bash)`
    shell: Shell,
}

pub fn run(Args { shell }: Args, mut command: clap::Command) -> anyhow::Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command, "tidemark", &mut script);
    std::io::stdout().write_all(&script).map_err(stdout_error)?;
    Ok(ExitCode::SUCCESS)
}
