/// Why a read or a commit has failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Try again.
    #[error("{0}")]
    Unavailable(String),
    /// Neither copy of a bundle that is needed can be read.
    #[error("object {object} is corrupt: {problem}")]
    Corrupt {
        /// The path of its first copy.
        object: String,
        /// What is wrong with it. It never quotes its bytes.
        problem: &'static str,
    },
    /// The slot or the partition has a later claim, or is about to.
    #[error("another primary has claimed the partition")]
    Superseded,
}

impl From<tidemark_storage::Error> for Error {
    fn from(error: tidemark_storage::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl Error {
    /// What an operator can do about it, to end a line of the log with.
    pub fn advice(&self) -> &'static str {
        match self {
            Self::Corrupt { .. } => "; put a copy of that back, or run `tidemark give-up-bundle`",
            _ => "",
        }
    }
}
