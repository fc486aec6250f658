//! Writes a scenario's report to files, and turns its verdict into an exit code.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use tidemark_bench::Report;

type Form = fn(&Report) -> String;

#[derive(clap::Args)]
pub struct ReportFiles {
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Write the report as a page with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Write a plot of the rate and the reads over time, with the events marked
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
    /// Write every metric of every second, one JSON object a line
    #[arg(long, value_name = "FILE")]
    series: Option<PathBuf>,
}

impl ReportFiles {
    /// Before the run: a bad path should not show only after minutes, nor an earlier report outlast
    /// a run that fails.
    pub fn clear(&self) -> Result<()> {
        self.wanted().try_for_each(|(path, _)| write(path, ""))
    }

    pub fn write(&self, report: &Report) -> Result<()> {
        self.wanted().try_for_each(|(path, form)| write(path, &form(report)))
    }

    fn wanted(&self) -> impl Iterator<Item = (&PathBuf, Form)> {
        let all: [(_, Form); 4] = [
            (&self.json, Report::json),
            (&self.html, Report::html),
            (&self.svg, Report::svg),
            (&self.series, Report::series),
        ];
        all.into_iter().filter_map(|(path, form)| Some((path.as_ref()?, form)))
    }
}

pub fn write(path: &Path, text: &str) -> Result<()> {
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

pub fn verdict(report: &Report) -> Result<ExitCode> {
    ensure!(
        report.is_correct(),
        "the store gave a wrong answer, lost an update or applied a stale segment"
    );
    Ok(ExitCode::SUCCESS)
}
