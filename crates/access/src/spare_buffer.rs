//! A buffer that a thread's connections take turns with, so that an idle one holds none.

use std::cell::Cell;

/// At most one empty buffer. Keep it in a `thread_local!`.
#[derive(Default)]
pub struct SpareBuffer(Cell<Vec<u8>>);

impl SpareBuffer {
    /// The buffer, or one with no capacity if another connection has it.
    pub fn take(&self) -> Vec<u8> {
        self.0.take()
    }

    /// Empties `buffer`, and keeps its memory, if it has any, for the next to take.
    pub fn put_back(&self, buffer: &mut Vec<u8>) {
        if buffer.capacity() > 0 {
            buffer.clear();
            self.0.set(std::mem::take(buffer));
        }
    }
}
