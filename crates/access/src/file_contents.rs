//! The contents of keyrings, certificates and token files, read together and compared to detect a
//! change.

use std::path::{Path, PathBuf};

use tidemark_input::{quotable_path, read_text};

use crate::Error;

/// What some files held at one moment, or why they could not be read.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct FileContents(Vec<(PathBuf, Result<String, String>)>);

impl FileContents {
    pub(crate) fn read(paths: Vec<PathBuf>) -> Self {
        let read = |path: PathBuf| {
            let text = read_text(&path).map_err(|error| error.to_string());
            (path, text)
        };
        Self(paths.into_iter().map(read).collect())
    }

    /// As [`FileContents::read`], on a blocking thread: a mounted secret may be slow.
    pub(crate) async fn fetch(paths: Vec<PathBuf>) -> Self {
        let files = tokio::task::spawn_blocking(|| Self::read(paths)).await;
        files.unwrap_or(Self(Vec::new()))
    }

    /// Parses one file. An error names the file.
    pub(crate) fn parse<T, E: ToString>(
        &self,
        path: &Path,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T, Error> {
        let parsed = match self.0.iter().find(|(known, _)| known == path) {
            Some((_, Ok(text))) => parse(text).map_err(|error| error.to_string()),
            Some((_, Err(why))) => Err(why.clone()),
            None => Err("it was not read".into()),
        };
        parsed.map_err(|why| Error(format!("cannot use {}: {why}", quotable_path(path))))
    }
}
