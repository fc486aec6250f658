use std::collections::VecDeque;

use crate::Micros;

/// A running maximum over time: the highest value that had been seen by each moment.
#[derive(Default)]
pub(crate) struct RunningMax<T> {
    /// Both the moments and the values rise.
    steps: VecDeque<(Micros, T)>,
}

impl<T: Copy + Ord + Default> RunningMax<T> {
    /// Notes a value. Moments may come in any order.
    pub fn raise(&mut self, at: Micros, value: T) {
        let index = self.steps.partition_point(|step| step.0 <= at);
        if index > 0 && self.steps[index - 1].1 >= value {
            return;
        }
        let overtaken = self.steps.range(index..).take_while(|step| step.1 <= value).count();
        self.steps.drain(index..index + overtaken);
        self.steps.insert(index, (at, value));
    }

    /// The highest value seen before `moment`.
    pub fn before(&self, moment: Micros) -> T {
        let index = self.steps.partition_point(|step| step.0 < moment);
        index.checked_sub(1).map_or_else(T::default, |last| self.steps[last].1)
    }

    /// Keeps only what is needed to answer for `moment` and later.
    pub fn forget_before(&mut self, moment: Micros) {
        let index = self.steps.partition_point(|step| step.0 < moment);
        self.steps.drain(..index.saturating_sub(1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_that_is_told_late_counts_from_when_it_was_seen() {
        let mut staircase = RunningMax::default();
        for (at, value) in [(10, 1), (30, 2), (40, 9), (20, 5), (25, 3)] {
            staircase.raise(at, value);
        }
        assert_eq!([10, 11, 21, 35, 41].map(|moment| staircase.before(moment)), [0, 1, 5, 5, 9]);
        staircase.forget_before(35);
        assert_eq!(staircase.before(35), 5);
    }
}
