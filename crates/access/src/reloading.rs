//! Reloads certificates and keyrings when their files change.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidemark_env::Env;
use tokio::sync::watch;

use crate::Error;
use crate::constants::RELOAD_POLL_INTERVAL;
use crate::file_contents::FileContents;

type Parse<T> = Box<dyn Fn(&FileContents) -> Result<T, Error> + Send + Sync>;

pub(crate) struct Reloading<T> {
    paths: Vec<PathBuf>,
    parse: Parse<T>,
    first: FileContents,
    /// The last value that parsed.
    pub value: watch::Sender<T>,
    is_unusable: AtomicBool,
}

impl<T> Reloading<T> {
    pub fn new(
        paths: Vec<PathBuf>,
        parse: impl Fn(&FileContents) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let first = FileContents::read(paths.clone());
        let value = watch::Sender::new(parse(&first)?);
        Ok(Self { paths, parse: Box::new(parse), first, value, is_unusable: false.into() })
    }

    /// Whether the last reload failed.
    pub fn is_unusable(&self) -> bool {
        self.is_unusable.load(Relaxed)
    }

    /// Never ends.
    pub async fn reload_loop(&self, env: &Env) {
        let (mut tried, mut seen) = (self.first.clone(), self.first.clone());
        loop {
            env.sleep(RELOAD_POLL_INTERVAL).await;
            let before =
                std::mem::replace(&mut seen, FileContents::fetch(self.paths.clone()).await);
            if seen != before || seen == tried {
                continue;
            }
            tried = before;
            let parsed = (self.parse)(&tried).map(|value| self.value.send_replace(value));
            self.is_unusable.store(parsed.is_err(), Relaxed);
            match parsed {
                Ok(_) => {
                    tracing::info!(file = %self.paths[0].display(), "reloaded")
                }
                Err(error) => {
                    tracing::error!("reload failed; keeping the previous version: {error}")
                }
            }
        }
    }
}
