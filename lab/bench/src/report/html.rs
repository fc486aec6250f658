//! The report as one page, with plots over time.

use super::Report;
use super::plot::{PLOTS, escape};

const STYLE: &str = "\
    body { font: 14px system-ui, sans-serif; max-width: 860px; margin: 2em auto; color: #222 }
    pre { font-size: 12px; white-space: pre-wrap }";

impl Report {
    /// A page that needs no other file.
    pub fn html(&self) -> String {
        let (title, summary) = (escape(&self.title()), escape(&self.to_string()));
        let plots = self.image(&PLOTS);
        format!(
            "<!doctype html>\n<html lang='en'><meta charset='utf-8'><title>{title}</title>\n\
             <style>{STYLE}</style>\n<h1>Tidemark benchmark</h1><pre>{summary}</pre>\n{plots}</html>\n"
        )
    }
}
