//! A range's rows in very many consecutive batches, merged a window at a time. An iterator for each
//! would take more memory than the batches do.

use std::collections::BTreeMap;
use std::iter::Take;

use tidemark_protocol::Direction;

use super::range_query::RangeQuery;
use super::source::{Layer, Layers};
use crate::constants::MERGED_WINDOW_ROWS;
use crate::format::Entry;

pub struct MergedBatches<'a> {
    /// All of them are batches in memory.
    layers: Take<Layers<'a>>,
    /// In key order, the youngest row or tombstone of each key.
    pub window: Vec<Entry<'a>>,
    is_last: bool,
}

impl<'a> MergedBatches<'a> {
    pub fn new(layers: Take<Layers<'a>>) -> Self {
        Self { layers, window: Vec::new(), is_last: false }
    }

    /// Moves the window on, and makes it larger. Says whether there are rows in it.
    pub fn advance(&mut self, query: &RangeQuery<'_>) -> bool {
        if self.is_last {
            return false;
        }
        let is_forward = query.direction == Direction::Forward;
        let passed = if is_forward { self.window.last() } else { self.window.first() };
        let most_rows = (4 * self.window.len()).clamp(MERGED_WINDOW_ROWS[0], MERGED_WINDOW_ROWS[1]);
        // Once the window is full, its last key in the range's order.
        let (mut window, mut edge) = (BTreeMap::new(), None);
        for layer in self.layers.clone() {
            let Layer::Batch(batch) = layer else { unreachable!("only batches are merged") };
            let mut rows = query.within(batch.sorted_refs().len(), |key| batch.keys_below(key));
            match passed.map(|it| (batch.keys_below(it.key), batch.find(it.key).is_some())) {
                Some((below, has_it)) if is_forward => rows.start = below + usize::from(has_it),
                Some((below, _)) => rows.end = below,
                None => {}
            }
            for row in query.direction.arrange(rows) {
                let entry = batch.entry(batch.sorted_refs()[row]);
                if edge.is_some_and(|edge| query.direction.order(entry.key, edge).is_ge()) {
                    break;
                }
                window.entry(entry.key).or_insert(entry);
                if window.len() > most_rows {
                    _ = if is_forward { window.pop_last() } else { window.pop_first() };
                }
                if window.len() == most_rows {
                    edge = query.direction.arrange(window.keys().rev()).next().copied();
                }
            }
        }
        (self.window, self.is_last) = (window.into_values().collect(), edge.is_none());
        !self.window.is_empty()
    }
}
