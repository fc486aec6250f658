//! A simple moving average of a rate, over [`LOAD_WINDOW`]. Unlike an exponential one, it cancels a
//! swing whose period divides the window, and forgets a burst entirely, however large.

use std::collections::VecDeque;
use std::time::Duration;

use crate::constants::{LOAD_BUCKET, LOAD_WINDOW, SHORTEST_SPAN};

/// Until the window is full, it is the mean so far.
#[derive(Default)]
pub(crate) struct WindowedMean {
    /// Oldest first: a span of time, and the amount in it.
    buckets: VecDeque<(Duration, f64)>,
}

impl WindowedMean {
    /// As if the rate had been `per_s` for a whole window.
    pub fn starting_at(per_s: f64) -> Self {
        Self { buckets: [(LOAD_WINDOW, per_s * LOAD_WINDOW.as_secs_f64())].into() }
    }

    pub fn add(&mut self, elapsed: Duration, amount: f64) {
        match self.buckets.back_mut().filter(|(span, _)| *span < LOAD_BUCKET) {
            Some(newest) => *newest = (newest.0 + elapsed, newest.1 + amount),
            None => self.buckets.push_back((elapsed, amount)),
        }
        let mut excess = self.span().saturating_sub(LOAD_WINDOW);
        while !excess.is_zero() {
            let (span, amount) = self.buckets.pop_front().expect("they span more than the window");
            let kept = span.saturating_sub(excess);
            excess = excess.saturating_sub(span);
            if !kept.is_zero() {
                self.buckets.push_front((kept, amount * kept.div_duration_f64(span)));
            }
        }
    }

    pub fn per_s(&self) -> f64 {
        let amount: f64 = self.buckets.iter().map(|(_, amount)| amount).sum();
        amount / self.span().max(SHORTEST_SPAN).as_secs_f64()
    }

    fn span(&self) -> Duration {
        self.buckets.iter().map(|(span, _)| span).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn feed(average: &mut WindowedMean, seconds: u32, per_s: f64) -> f64 {
        (0..seconds).for_each(|_| average.add(SECOND, per_s));
        average.per_s().round()
    }

    #[test]
    fn it_is_right_from_the_first_second_and_forgets_a_burst_after_a_window() {
        let mut average = WindowedMean::default();
        assert_eq!(feed(&mut average, 1, 100.0), 100.0);
        assert_eq!(feed(&mut average, 99, 100.0), 100.0);
        assert_eq!(feed(&mut average, 1, 100.0 + 60e6), 100.0 + 1e6);
        assert_eq!(feed(&mut average, 55, 100.0), 100.0 + 1e6);
        assert_eq!(feed(&mut average, 10, 100.0), 100.0);
    }

    #[test]
    fn a_starting_rate_gives_way_over_one_window() {
        let mut average = WindowedMean::starting_at(100.0);
        assert_eq!(feed(&mut average, 30, 300.0), 200.0);
        assert_eq!(feed(&mut average, 30, 300.0), 300.0);
    }
}
