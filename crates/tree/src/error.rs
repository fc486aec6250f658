/// Why a tree could not do what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Object storage did not answer. Try again.
    #[error("{0}")]
    Unavailable(String),
    /// An object that the newest manifest needs is corrupt or missing.
    #[error("object {object} is corrupt: {problem}")]
    Corrupt {
        /// Its path.
        object: String,
        /// What is wrong with it.
        problem: String,
    },
    /// The manifest at this path is sound, but of a later release. Nothing may replace it.
    #[error("object {0}: its format is unknown to this version of Tidemark; upgrade this node")]
    UnknownFormat(String),
    /// The view is old, and its files have been deleted. The tree has loaded a newer one.
    #[error("the view is too old")]
    Outdated,
    /// The lookup needs more memory than its request may have now. Ask for it in another.
    #[error("the node has no memory to spare for the result")]
    NoRoom,
    /// The node's replicas have as many files as its memory allows.
    #[error("the node has no memory for more files")]
    TooManyFiles,
    /// The disk cache has lost applied records that were spilled to it. The owner still has them.
    /// Drop the writer.
    #[error("the disk cache has lost records that were not flushed yet")]
    SpillLost,
    /// Another primary has claimed the tree, or this node may no longer claim it. Drop the writer.
    #[error("another primary has claimed the partition")]
    Superseded,
}

/// What is wrong with some bytes. It never quotes them.
pub(crate) type Problem = &'static str;

const MISSING: Problem = "it is missing";

impl Error {
    pub(crate) fn is_missing(&self) -> bool {
        matches!(self, Self::Corrupt { problem, .. } if problem == MISSING)
    }

    /// For work whose task was dropped.
    pub(crate) fn stopping() -> Self {
        Self::Unavailable("the node is stopping".into())
    }

    pub(crate) fn missing(object: &str) -> Self {
        Self::corrupt(object, MISSING)
    }

    pub(crate) fn corrupt(object: &str, problem: Problem) -> Self {
        Self::Corrupt { object: object.into(), problem: problem.into() }
    }

    /// For a request about an object that has to exist.
    pub(crate) fn from_storage(object: &str, error: tidemark_storage::Error) -> Self {
        match error {
            tidemark_storage::Error::NotFound => Self::missing(object),
            other => Self::Unavailable(other.to_string()),
        }
    }
}

impl From<tidemark_bundle::Error> for Error {
    fn from(error: tidemark_bundle::Error) -> Self {
        match error {
            tidemark_bundle::Error::Unavailable(why) => Self::Unavailable(why),
            tidemark_bundle::Error::Corrupt { object, problem } => Self::corrupt(&object, problem),
            tidemark_bundle::Error::Superseded => Self::Superseded,
        }
    }
}
