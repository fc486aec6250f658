//! What a run says while it goes on.

/// What a run tells the person who watches it.
#[derive(Clone, Debug)]
pub enum Progress {
    /// A phase or an event begins.
    Step(String),
    /// What came of the last step.
    Outcome(String),
    /// How things stand. It replaces the last status.
    Status(String),
}

pub(crate) type ProgressSink<'a> = &'a (dyn Fn(Progress) + Sync);
