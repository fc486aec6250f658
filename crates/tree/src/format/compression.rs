//! lz4 for small pieces, whose size is kept beside them.

/// `None` if that would not save an eighth.
pub fn compress(bytes: &[u8]) -> Option<Vec<u8>> {
    let packed = lz4::block::compress(bytes, None, false).ok()?;
    (packed.len() < bytes.len() - bytes.len() / 8).then_some(packed)
}

/// `None` unless it comes to exactly `size_bytes`.
pub fn decompress(packed: &[u8], size_bytes: usize) -> Option<Vec<u8>> {
    let bytes = lz4::block::decompress(packed, Some(size_bytes.try_into().ok()?)).ok()?;
    (bytes.len() == size_bytes).then_some(bytes)
}
