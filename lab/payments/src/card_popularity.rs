//! Which card a payment uses.

use crate::constants::{BAND_PARTS, CLASSES};
use crate::random::{below, draw};

/// Zipf's law over ranks, from a table of a few hundred bands whatever the number of cards.
#[derive(Debug)]
pub(crate) struct Popularity {
    /// Band `i` holds ranks `edges[i]..edges[i + 1]`.
    edges: Vec<u64>,
    /// The chance of each band or an earlier one, out of 2^32. The last band's is left out.
    chances: Vec<u32>,
    class_cards: u64,
}

impl Popularity {
    /// Rounds `cards` up to whole classes.
    pub(crate) fn new(cards: u64, exponent: f64) -> Self {
        let class_cards = cards.div_ceil(CLASSES);
        let cards = class_cards * CLASSES;
        let next = |&edge: &u64| (edge < cards).then(|| cards.min(edge + 1 + edge / BAND_PARTS));
        let edges: Vec<u64> = std::iter::successors(Some(0), next).collect();
        let mut total = 0.0;
        let mut sums = Vec::new();
        for band in edges.windows(2) {
            let middle = (band[0] + band[1] + 1) as f64 / 2.0;
            total += (band[1] - band[0]) as f64 * middle.powf(-exponent);
            sums.push(total);
        }
        sums.pop();
        let chances = sums.iter().map(|sum| (sum / total * f64::from(u32::MAX)) as u32).collect();
        Self { edges, chances, class_cards }
    }

    pub(crate) fn cards(&self) -> u32 {
        (self.class_cards * CLASSES) as u32
    }

    pub(crate) fn rank(&self, bits: u64) -> u64 {
        let band = self.chances.partition_point(|&chance| chance < (bits >> 32) as u32);
        self.edges[band] + below(bits << 32, self.edges[band + 1] - self.edges[band])
    }

    /// The card that has `rank` in `era`. Each class of ranks turns on its own ring of cards, so
    /// every card always has exactly one rank.
    pub(crate) fn card(&self, seed: u64, rank: u64, era: u64) -> u32 {
        let (class, place) = (rank % CLASSES, rank / CLASSES);
        // Neighbouring ranks move far apart in time, and each task starts somewhere else.
        let moves = (era + (class * 37 + seed % CLASSES) % CLASSES) / CLASSES;
        let step = 1 + below(draw(seed, class), self.class_cards - 1);
        ((place + moves * step) % self.class_cards * CLASSES + class) as u32
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn ranks_follow_zipfs_law() {
        let popularity = Popularity::new(33_400, 0.99);
        let ranks: Vec<_> = (0..500_000).map(|index| popularity.rank(draw(1, index))).collect();
        let weight = |ranks: u64| (1..=ranks).map(|rank| (rank as f64).powf(-0.99)).sum::<f64>();
        for top in [1, 10, 100, 1000, 10_000, 33_400] {
            let share = ranks.iter().filter(|&&rank| rank < top).count() as f64 / 500_000.0;
            assert!((share - weight(top) / weight(33_400)).abs() < 0.003, "top {top}: {share}");
        }
    }

    #[test]
    fn each_era_gives_one_rank_in_a_hundred_to_another_card() {
        let popularity = Popularity::new(1000, 0.99);
        for era in 0..250 {
            let card = |rank, era| popularity.card(7, rank, era);
            assert_eq!((0..1000).filter(|&r| card(r, era) != card(r, era + 1)).count(), 10);
            let cards: BTreeSet<_> = (0..1000).map(|rank| card(rank, era)).collect();
            assert!(cards.into_iter().eq(0..1000));
        }
    }
}
