//! The bytes of values, as a function of a number.

use std::sync::LazyLock;

/// The store's limit.
pub(crate) const MAX_VALUE_BYTES: u32 = 8 << 20;

/// Values take their random halves from here. It is too large for a compressor to find repeats.
static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut noise = vec![0; MAX_VALUE_BYTES as usize];
    fastrand::Rng::with_seed(0).fill(&mut noise);
    noise
});

/// Stands for a value's bytes, of which half are random and half compress well.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value {
    pub(crate) stamp: u32,
    pub(crate) len: u32,
}

impl Value {
    /// How long it is.
    pub fn size_bytes(self) -> u64 {
        self.len.into()
    }

    /// Replaces what `buffer` holds with the bytes.
    pub fn write_to(self, buffer: &mut Vec<u8>) {
        let (len, start) = (self.len as usize, self.stamp as usize % (NOISE.len() / 2));
        buffer.clear();
        buffer.extend_from_slice(&self.stamp.to_le_bytes());
        buffer.extend_from_slice(&NOISE[start..][..(len / 2).saturating_sub(buffer.len())]);
        buffer.resize(len, b'.');
    }
}
