//! Scalar arithmetic in GF(2^8) with the AES polynomial x^8 + x^4 + x^3 + x + 1.

/// Multiplies by x.
pub(crate) const fn multiply_by_x(value: u8) -> u8 {
    (value << 1) ^ ((value >> 7) * 0x1b)
}

/// Multiplies without a branch or a table index that depends on the operands.
#[inline]
pub(crate) const fn multiply_elements(mut left: u8, right: u8) -> u8 {
    let mut product = 0;
    let mut bit = 0;
    while bit < 8 {
        product ^= left & ((right >> bit) & 1).wrapping_neg();
        left = multiply_by_x(left);
        bit += 1;
    }
    product
}

/// All nonzero elements: the 15 of the subfield GF(16) in ascending order, then the others.
///
/// With at most 15 parties every PRSS coefficient therefore lies in the subfield.
pub(crate) const EVALUATION_POINTS: [u8; 255] = {
    let mut points = [0; 255];
    let mut subfield_index = 0;
    let mut other_index = 15;
    let mut value = 1;
    while value < 256 {
        let mut power = value as u8;
        let mut squaring = 0;
        while squaring < 4 {
            power = multiply_elements(power, power);
            squaring += 1;
        }
        let index = if power == value as u8 {
            &mut subfield_index
        } else {
            &mut other_index
        };
        points[*index] = value as u8;
        *index += 1;
        value += 1;
    }
    points
};

/// Returns the XOR of the nibbles of `element`, which differs for all elements of the subfield.
pub(crate) const fn get_subfield_index(element: u8) -> usize {
    ((element ^ element >> 4) & 0x0f) as usize
}

/// The element of the subfield GF(16) with each index.
pub(crate) const SUBFIELD_ELEMENTS: [u8; 16] = {
    let mut elements = [0; 16];
    let mut rank = 0;
    while rank < 15 {
        elements[get_subfield_index(EVALUATION_POINTS[rank])] = EVALUATION_POINTS[rank];
        rank += 1;
    }
    elements
};
