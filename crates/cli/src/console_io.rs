//! Results on stdout; progress and questions on stderr.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use crate::exit_code::Exit;

#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    // For scripts. Off since people read tables more easily. Nothing was measured, and it has no
    // journal entry.
    /// Print JSON
    #[arg(long, help_heading = None::<&str>)]
    pub json: bool,
}

impl Output {
    /// One line of JSON, or the text. If nobody reads it, as after `| head`, the command still runs to
    /// its end, so that its exit code is true.
    pub fn print<T: Display>(self, value: &impl Serialize, text: impl FnOnce() -> T) -> Result<()> {
        let line = if self.json { serde_json::to_string(value)? } else { text().to_string() };
        match writeln!(io::stdout(), "{line}") {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// A line for people, which stays out of the way of JSON.
    #[cfg(feature = "kafka")]
    pub fn remark(self, line: &str) {
        if self.json { eprintln!("{line}") } else { println!("{line}") }
    }
}

#[derive(Clone, Copy, clap::Args)]
pub struct Confirmation {
    // For scripts, which cannot answer. Off since a mistake costs a store, or a node. Nothing
    // was measured, and it has no journal entry.
    /// Do not ask first
    #[arg(long, short, help_heading = None::<&str>)]
    pub yes: bool,
}

impl Confirmation {
    /// Says what is about to happen, and fails unless the answer is `word`.
    pub fn ask(self, warning: &str, word: &str) -> Result<()> {
        if self.yes {
            return Ok(());
        }
        eprint!("{warning}\nType `{word}` to go on: ");
        let mut answer = String::new();
        if io::stdin().read_line(&mut answer)? == 0 {
            eprintln!();
            return Err(Exit::Failed.because("nothing was changed; in a script, give --yes"));
        }
        ensure!(answer.trim() == word, "nothing was changed");
        Ok(())
    }
}

/// It shows only on a terminal, and leaves no trace. Without a length it just counts.
pub fn progress(doing: &'static str, length: Option<u64>) -> ProgressBar {
    match length {
        Some(length) => show(
            ProgressBar::new(length),
            "{msg} [{bar:32}] {human_pos}/{human_len} {elapsed}",
            doing,
        ),
        None => show(ProgressBar::no_length(), "{spinner} {human_pos} {msg} {elapsed}", doing),
    }
}

/// As [`progress`], with the rate and the time that is left.
pub fn byte_progress(doing: &'static str, length_bytes: u64) -> ProgressBar {
    let template = "{msg} [{bar:32}] {bytes}/{total_bytes} {bytes_per_sec}, {eta} left";
    show(ProgressBar::new(length_bytes), template, doing)
}

/// A spinner, for work of unknown length.
pub fn waiting(doing: &'static str) -> ProgressBar {
    show(ProgressBar::no_length(), "{spinner} {msg} {elapsed}", doing)
}

fn show(bar: ProgressBar, template: &str, doing: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("it is well formed");
    let bar = bar.with_style(style.progress_chars("=> ")).with_message(doing);
    if io::stderr().is_terminal() {
        bar.enable_steady_tick(Duration::from_millis(200));
    }
    bar.with_finish(ProgressFinish::AndClear)
}

/// Columns that line up. The first `left` are words, and the rest numbers.
pub fn table<const N: usize>(
    heads: [&str; N],
    left: usize,
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<_> = [heads.map(str::to_uppercase)].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: Vec<_> = (0..N).filter_map(width).collect();
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(&widths).enumerate().map(|(column, (cell, &width))| {
            if column < left { format!("{cell:<width$}") } else { format!("{cell:>width$}") }
        });
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

pub fn size(bytes: u64) -> String {
    bytesize::ByteSize(bytes).to_string()
}

/// As in "1 row" and "2 rows".
pub fn some(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// As in "90 s" and "3 d".
pub fn age(seconds: u64) -> String {
    let mut units = [(86_400, "d"), (3600, "h"), (60, "min")].into_iter();
    let (unit_s, name) = units.find(|(unit_s, _)| seconds >= 2 * unit_s).unwrap_or((1, "s"));
    format!("{} {name}", seconds / unit_s)
}
