//! Reloads certificates and keyrings when their files change.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidemark_env::{Env, Instant};
use tokio::sync::watch;

use crate::Error;
use crate::constants::{RELOAD_OVERDUE, RELOAD_POLL_INTERVAL};
use crate::file_contents::FileContents;

type Parse<T> = Box<dyn Fn(&FileContents) -> Result<T, Error> + Send + Sync>;

pub(crate) struct Reloading<T> {
    paths: Vec<PathBuf>,
    parse: Parse<T>,
    first: FileContents,
    /// The last value that parsed.
    pub value: watch::Sender<T>,
    is_unusable: AtomicBool,
    /// When the files were last seen to be as they were parsed, and by which clock.
    confirmed: watch::Sender<Option<(Env, Instant)>>,
}

impl<T> Reloading<T> {
    pub fn new(
        paths: Vec<PathBuf>,
        parse: impl Fn(&FileContents) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let first = FileContents::read(paths.clone());
        let value = watch::Sender::new(parse(&first)?);
        Ok(Self {
            paths,
            parse: Box::new(parse),
            first,
            value,
            is_unusable: false.into(),
            confirmed: watch::Sender::new(None),
        })
    }

    /// Whether the last reload failed.
    pub fn is_unusable(&self) -> bool {
        self.is_unusable.load(Relaxed)
    }

    /// After a pause of the process, waits a little for the reload that it has missed.
    pub async fn catch_up(&self) {
        let Some((env, _)) = self.confirmed.borrow().clone() else { return };
        let mut confirmed = self.confirmed.subscribe();
        let is_recent = |it: &Option<(Env, Instant)>| {
            it.as_ref().is_some_and(|(_, at)| env.now() - *at < RELOAD_OVERDUE)
        };
        _ = env.timeout(RELOAD_OVERDUE, confirmed.wait_for(is_recent)).await;
    }

    /// Never ends.
    pub async fn reload_loop(&self, env: &Env) {
        let (mut tried, mut seen) = (self.first.clone(), self.first.clone());
        self.confirmed.send_replace(Some((env.clone(), env.now())));
        loop {
            env.sleep(RELOAD_POLL_INTERVAL).await;
            let began = env.now();
            let before =
                std::mem::replace(&mut seen, FileContents::fetch(self.paths.clone()).await);
            if seen != before {
                continue;
            }
            if seen != tried {
                tried = before;
                self.reload(&tried);
            }
            self.confirmed.send_replace(Some((env.clone(), began)));
        }
    }

    fn reload(&self, files: &FileContents) {
        let parsed = (self.parse)(files).map(|value| self.value.send_replace(value));
        self.is_unusable.store(parsed.is_err(), Relaxed);
        match parsed {
            Ok(_) => tracing::info!(file = %self.paths[0].display(), "reloaded"),
            Err(error) => tracing::error!("reload failed; keeping the previous version: {error}"),
        }
    }
}
