//! A part of a split's copy, so that several machines can work side by side.

use std::str::FromStr;

use crate::constants::SPLIT_COPIERS;

/// Some of a split's copiers. A command that has one never switches.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Share {
    index: usize,
    count: usize,
}

impl Share {
    /// Only this one makes the topics, since nothing fences their marks.
    pub(super) fn is_first(self) -> bool {
        self.index == 0
    }

    pub(super) fn has_copier(self, number: usize) -> bool {
        number % self.count == self.index
    }
}

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = |text: &str| text.trim().parse::<usize>().ok();
        match text.split_once('/').and_then(|(first, second)| number(first).zip(number(second))) {
            Some((place, count)) if (1..=count).contains(&place) && count <= SPLIT_COPIERS => {
                Ok(Self { index: place - 1, count })
            }
            _ => Err(format!(
                "write 2/4 for the second of four shares. There are at most {SPLIT_COPIERS}"
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_copier_is_in_one_share() {
        for count in 1..=SPLIT_COPIERS {
            let share = |place| format!("{place} / {count}").parse::<Share>().unwrap();
            for copier in 0..SPLIT_COPIERS {
                assert_eq!((1..=count).filter(|&it| share(it).has_copier(copier)).count(), 1);
            }
        }
        for wrong in ["", "1", "0/2", "3/2", "1/0", "1/17", "-1/2", "1/2/3"] {
            assert!(wrong.parse::<Share>().is_err(), "{wrong}");
        }
    }
}
