//! The vector operations that the kernels are written in.

/// A value of this type proves that the CPU supports its instructions.
pub(super) trait Simd: Copy {
    type Vector: Copy;
    /// A GF(2^8) scalar, prepared for [`Self::scale_bytes`].
    type ByteFactor: Copy;
    /// The size of a vector.
    const BYTES: usize;
    /// Whether one instruction multiplies in GF(2^8).
    const HAS_BYTE_PRODUCTS: bool;

    /// Loads the first `BYTES` of `source`, which must have that many.
    fn load(self, source: &[u8]) -> Self::Vector;
    /// Stores to the first `BYTES` of `destination`, which must have that many.
    fn store(self, destination: &mut [u8], value: Self::Vector);
    /// Loads `source`, which is shorter than a vector, padded with zeros.
    fn load_partial(self, source: &[u8]) -> Self::Vector;
    /// Fills `destination`, which is shorter than a vector.
    fn store_partial(self, destination: &mut [u8], value: Self::Vector);

    fn broadcast_word(self, word: u64) -> Self::Vector;
    /// Fills both halves of each word.
    fn broadcast_half(self, half: i32) -> Self::Vector;
    fn broadcast_block(self, block: &[u8; 16]) -> Self::Vector;
    fn xor(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    fn and(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;

    fn add_words(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    fn shift_words_left(self, value: Self::Vector, bit_count: u64) -> Self::Vector;
    fn shift_words_right(self, value: Self::Vector, bit_count: u64) -> Self::Vector;
    /// Multiplies the unsigned low halves of 64-bit words.
    fn multiply_unsigned_halves(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    /// Multiplies the signed low halves of 64-bit words.
    fn multiply_signed_halves(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;

    fn prepare_byte_factor(self, factor: u8) -> Self::ByteFactor;
    /// Multiplies each byte by `factor` in GF(2^8).
    fn scale_bytes(self, factor: Self::ByteFactor, value: Self::Vector) -> Self::Vector;
    /// Multiplies byte by byte in GF(2^8).
    fn multiply_bytes(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    /// Returns the even and the odd elements of packed nibbles, prepared for [`Self::scale_nibbles`].
    fn split_nibbles(self, nibbles: Self::Vector) -> [Self::Vector; 2];
    /// Multiplies one result of [`Self::split_nibbles`] by `factor` in GF(2^8).
    fn scale_nibbles(self, factor: u8, elements: Self::Vector) -> Self::Vector;
    /// Returns the bytes of both vectors in turn.
    fn interleave_bytes(self, vectors: [Self::Vector; 2]) -> [Self::Vector; 2];
    /// Returns the low byte of each 64-bit word, in order.
    fn extract_low_bytes(self, value: Self::Vector) -> u64;
    /// Keeps byte `i` of `value` if bit `i` of `mask` is set, and clears it otherwise.
    fn select_bytes(self, mask: u64, value: Self::Vector) -> Self::Vector;

    /// `key` is the same in all blocks.
    fn run_aes_round(self, state: Self::Vector, key: Self::Vector) -> Self::Vector;
    fn run_last_aes_round(self, state: Self::Vector, key: Self::Vector) -> Self::Vector;
}

/// Implements methods of [`Simd`] whose bodies consist of intrinsics.
macro_rules! implement_operations {
    ($(fn $name:ident($this:ident $(, $argument:ident: $kind:ty)*) $(-> $result:ty)? $body:block)*) => {$(
        #[inline(always)]
        fn $name($this $(, $argument: $kind)*) $(-> $result)? {
            // SAFETY: `self` proves that the instructions are supported, and each pointer comes
            // from a slice or array that covers the bytes accessed.
            unsafe { $body }
        }
    )*};
}
pub(super) use implement_operations;
