use std::ops::{Index, IndexMut, Range};

use tidemark_payments::Table;

/// A sequence of answers from one table, each of any number of rows, in one buffer.
#[derive(Default)]
pub struct Rows {
    bytes: Vec<u8>,
    /// For each row: where its key starts, where its value starts, and where that ends.
    rows: Vec<[usize; 3]>,
    /// For each row, its timestamp. A get's is 0.
    times_ms: Vec<u64>,
    /// For each answer, how many rows there are up to its end.
    ends: Vec<usize>,
}

impl Rows {
    /// Adds a row to the answer under way.
    pub fn push(&mut self, key: &[u8], value: &[u8], time_ms: u64) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.rows.push([start, start + key.len(), self.bytes.len()]);
        self.times_ms.push(time_ms);
    }

    /// Ends the answer under way.
    pub fn end_answer(&mut self) {
        self.ends.push(self.rows.len());
    }

    /// Adds a whole answer to a get.
    pub fn push_get(&mut self, value: Option<&[u8]>) {
        value.inspect(|value| self.push(&[], value, 0));
        self.end_answer();
    }

    /// The keys and values of an answer.
    pub fn answer(&self, index: usize) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
        let rows = self.rows[self.rows_of(index)].iter();
        rows.map(|&[key, value, end]| (&self.bytes[key..value], &self.bytes[value..end]))
    }

    /// The timestamps of an answer's rows.
    pub fn times_ms(&self, index: usize) -> impl Iterator<Item = u64> {
        self.times_ms[self.rows_of(index)].iter().copied()
    }

    fn rows_of(&self, index: usize) -> Range<usize> {
        index.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[index]
    }
}

/// The [`Rows`] of each table.
#[derive(Default)]
pub struct Tables([Rows; 3]);

impl Tables {
    /// With room for the usual answers to this many payments.
    pub fn for_payments(payments: usize) -> Self {
        Self([(0, 0), (1, 350), (10, 2000)].map(|(rows, bytes)| Rows {
            bytes: Vec::with_capacity(bytes * payments),
            rows: Vec::with_capacity(rows * payments),
            times_ms: Vec::with_capacity(rows * payments),
            ends: Vec::with_capacity(payments),
        }))
    }

    /// Adds the answers of `later` after these.
    pub fn append(&mut self, later: &Self) {
        for (rows, later) in self.0.iter_mut().zip(&later.0) {
            rows.ends.extend(later.ends.iter().map(|end| end + rows.rows.len()));
            rows.rows.extend(later.rows.iter().map(|row| row.map(|at| at + rows.bytes.len())));
            rows.times_ms.extend_from_slice(&later.times_ms);
            rows.bytes.extend_from_slice(&later.bytes);
        }
    }
}

impl Index<Table> for Tables {
    type Output = Rows;

    fn index(&self, table: Table) -> &Rows {
        &self.0[table as usize]
    }
}

impl IndexMut<Table> for Tables {
    fn index_mut(&mut self, table: Table) -> &mut Rows {
        &mut self.0[table as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appended_answers_keep_their_rows_and_their_gaps() {
        let [mut all, later] = [[Some(&b"a"[..]), None], [None, Some(b"bc")]].map(|values| {
            let mut tables = Tables::default();
            values.into_iter().for_each(|value| tables[Table::Seen].push_get(value));
            tables
        });
        all.append(&later);
        let values = [0, 1, 2, 3].map(|index| all[Table::Seen].answer(index).next().map(|r| r.1));
        assert_eq!(values, [Some(&b"a"[..]), None, None, Some(b"bc")]);
    }
}
