//! Times, shares and lists of names, as they stand in a sentence.

use crate::constants::NAMES_SHOWN;

pub(crate) fn time(ms: u64) -> String {
    match ms / 1000 {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7200 => format!("{} min", seconds / 60),
        seconds @ ..172_800 => format!("{} h", seconds / 3600),
        seconds @ ..63_072_000 => format!("{} days", seconds / 86_400),
        seconds => format!("{} years", seconds / 31_536_000),
    }
}

pub(crate) fn percent(share: f64) -> String {
    format!("{:.0}%", share.min(1.0) * 100.0)
}

/// Shown as "job a", "jobs a and b", or "jobs a, b, c and 9 more".
pub(crate) struct Names<'a> {
    noun: &'static str,
    names: Vec<&'a str>,
}

impl<'a> Names<'a> {
    /// `None` if there are none.
    pub fn of(noun: &'static str, names: impl IntoIterator<Item = &'a str>) -> Option<Self> {
        Some(Self { noun, names: names.into_iter().collect() }).filter(|it| !it.names.is_empty())
    }

    /// The words that agree with their number.
    pub fn pick(&self, one: &'static str, several: &'static str) -> &'static str {
        if self.names.len() == 1 { one } else { several }
    }
}

impl std::fmt::Display for Names<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { noun, names } = self;
        match &names[..] {
            [only] => write!(f, "{noun} {only}"),
            [rest @ .., last] if rest.len() <= NAMES_SHOWN => {
                write!(f, "{noun}s {} and {last}", rest.join(", "))
            }
            _ => {
                let (shown, more) = names.split_at(NAMES_SHOWN.min(names.len()));
                write!(f, "{noun}s {} and {} more", shown.join(", "), more.len())
            }
        }
    }
}
