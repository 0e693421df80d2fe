//! AES-128 keystreams, addressed by stream and byte offset, and weighted sums of them.

use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::kernel;

/// Kernels generate keystream in groups of 32 AES blocks.
pub(crate) const GROUP_BYTES: usize = 512;

/// An AES-128 key.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub(crate) struct AesKey {
    pub(crate) bytes: [u8; 16],
}

impl AesKey {
    pub(crate) fn new(bytes: [u8; 16]) -> Self {
        Self { bytes }
    }
}

/// Returns the AES input for block `block` (below 32) of group `group` of `stream`.
///
/// `block` is alone on the diagonal (bytes 0, 5, 10, 15) that the first round maps to column 0.
/// The state after two rounds is thus the XOR of a term that depends on `block` only and a term
/// that depends on `group` only, and kernels run 8 of the 10 rounds for each block.
#[inline(always)]
pub(crate) fn build_counter_block(stream: u64, group: u32, block: u8) -> [u8; 16] {
    let stream = u128::from(stream);
    let stream_bytes = (stream & 0xffff_ffff) << 48 | (stream >> 32) << 88;
    (u128::from(block) | u128::from(group) << 8 | stream_bytes).to_le_bytes()
}

/// XORs the keystream of `key`, from `offset_bytes` on, into `output`.
pub(crate) fn add_keystream(key: &AesKey, stream: u64, offset_bytes: u64, output: &mut [u8]) {
    kernel::add_keystream(key, stream, offset_bytes, output);
}
