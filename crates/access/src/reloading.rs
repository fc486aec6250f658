//! Something that is made of files, and made again whenever they change.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidemark_env::Env;
use tokio::sync::watch;

use crate::Error;
use crate::file_contents::FileContents;

/// A change counts once two looks in a row have seen it, so a file is not used half written.
const LOOK_EVERY: Duration = Duration::from_millis(250);

type Make<T> = Box<dyn Fn(&FileContents) -> Result<T, Error> + Send + Sync>;

pub(crate) struct Reloading<T> {
    paths: Vec<PathBuf>,
    make: Make<T>,
    first: FileContents,
    /// The last that could be made.
    pub value: watch::Sender<T>,
    is_unusable: AtomicBool,
}

impl<T> Reloading<T> {
    pub fn new(
        paths: Vec<PathBuf>,
        make: impl Fn(&FileContents) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let first = FileContents::read(paths.clone());
        let value = watch::Sender::new(make(&first)?);
        Ok(Self { paths, make: Box::new(make), first, value, is_unusable: false.into() })
    }

    /// Whether the files have changed into something of which no value can be made.
    pub fn is_unusable(&self) -> bool {
        self.is_unusable.load(Relaxed)
    }

    /// Never ends.
    pub async fn follow(&self, env: &Env) {
        let (mut tried, mut seen) = (self.first.clone(), self.first.clone());
        loop {
            env.sleep(LOOK_EVERY).await;
            let before =
                std::mem::replace(&mut seen, FileContents::fetch(self.paths.clone()).await);
            if seen != before || seen == tried {
                continue;
            }
            tried = before;
            let made = (self.make)(&tried).map(|value| self.value.send_replace(value));
            self.is_unusable.store(made.is_err(), Relaxed);
            match made {
                Ok(_) => {
                    tracing::info!(file = %self.paths[0].display(), "read again, and in force")
                }
                Err(error) => tracing::error!("what was read before stays in force: {error}"),
            }
        }
    }
}
