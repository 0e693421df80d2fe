//! The field GF(2^16), as pairs of bytes `low + high * y` with `y^2 = y + 0x20`.

use std::sync::LazyLock;

use quorate_math::Field;

use crate::Builder;
use crate::gadgets::pack_planes;
use crate::stage::{NodeId, Term};

/// The number of nonzero elements.
pub(super) const GROUP_ORDER: usize = (1 << 16) - 1;

const MODULUS_CONSTANT: u64 = 0x20;

/// The low and the high byte of a public element.
pub(super) type Element = [u8; 2];

pub(super) const ONE: Element = [1, 0];

/// The powers of the first generator, in the order of the elements' little-endian values.
static POWERS: LazyLock<Vec<Element>> = LazyLock::new(|| {
    let list_powers = |base: u16| {
        let compute_next = |&power: &Element| {
            Some(multiply_elements(power, base.to_le_bytes())).filter(|&next| next != ONE)
        };
        Vec::from_iter(std::iter::successors(Some(ONE), compute_next))
    };
    ((1 << 8..=u16::MAX).map(list_powers))
        .find(|powers| powers.len() == GROUP_ORDER)
        .expect("the multiplicative group of a finite field is cyclic")
});

static LOGARITHMS: LazyLock<Vec<u16>> = LazyLock::new(|| {
    let mut logarithms = vec![0; GROUP_ORDER + 1];
    for (exponent, &power) in POWERS.iter().enumerate() {
        logarithms[usize::from(u16::from_le_bytes(power))] = exponent as u16;
    }
    logarithms
});

/// Returns the generator to the power of `exponent`.
pub(super) fn get_power(exponent: usize) -> Element {
    POWERS[exponent % GROUP_ORDER]
}

/// Returns the powers of the generator from `exponent` down, `count` in all, as two ascending slices.
pub(super) fn list_powers_below(exponent: usize, count: usize) -> [&'static [Element]; 2] {
    let end = exponent % GROUP_ORDER + 1;
    [
        &POWERS[end.saturating_sub(count)..end],
        &POWERS[GROUP_ORDER - count.saturating_sub(end)..],
    ]
}

/// Inverts [`get_power`], or returns `None` for zero.
fn get_logarithm(element: Element) -> Option<usize> {
    let index = usize::from(u16::from_le_bytes(element));
    (index > 0).then(|| LOGARITHMS[index].into())
}

/// Returns the element-wise product of two vectors, each given by its planes of low and of high bytes.
pub(super) fn multiply_vectors(
    builder: &mut Builder,
    left: [NodeId; 2],
    right: [NodeId; 2],
) -> [NodeId; 2] {
    let length = builder.get_length(left[0]);
    let right_times_y = [
        builder.sum_terms(length, [Term::Scaled(MODULUS_CONSTANT, right[1])]),
        builder.add_values(&right),
    ];
    [0, 1].map(|byte| {
        let terms = [
            Term::Product(left[0], right[byte]),
            Term::Product(left[1], right_times_y[byte]),
        ];
        builder.sum_terms(length, terms)
    })
}

/// Returns each element times its conjugate, which is its power 257 and lies in GF(2^8).
pub(super) fn compute_norms(builder: &mut Builder, vector: [NodeId; 2]) -> NodeId {
    let conjugates = conjugate_vector(builder, vector);
    multiply_vectors(builder, vector, conjugates)[0]
}

/// Returns the inverse of each element of a public `vector`, or zero for zero.
pub(super) fn invert_public_vector(builder: &mut Builder, vector: [NodeId; 2]) -> [NodeId; 2] {
    let norms = compute_norms(builder, vector);
    let inverses = invert_public_bytes(builder, norms);
    conjugate_vector(builder, vector).map(|plane| builder.multiply_values(plane, inverses))
}

/// Like [`invert_public_vector`], in GF(2^8): the power 254.
pub(super) fn invert_public_bytes(builder: &mut Builder, bytes: NodeId) -> NodeId {
    let one = builder.create_constant(1, builder.get_length(bytes));
    (0..7).fold(one, |power, _| {
        let odd_power = builder.multiply_values(power, bytes);
        builder.multiply_values(odd_power, odd_power)
    })
}

fn conjugate_vector(builder: &mut Builder, vector: [NodeId; 2]) -> [NodeId; 2] {
    [builder.add_values(&vector), vector[1]]
}

/// Returns the vector with these 16 bit `planes`.
pub(super) fn pack_pair(builder: &mut Builder, planes: &[NodeId]) -> [NodeId; 2] {
    let bytes = pack_planes(builder, planes);
    [bytes[0], bytes[1]]
}

/// Yields the logarithms of the revealed elements `[byte][element]`, if there are `count` of them.
pub(super) fn parse_logarithms(
    output: &[u8],
    count: usize,
) -> Option<impl Iterator<Item = Option<usize>>> {
    let parse_element = move |index| get_logarithm([output[index], output[count + index]]);
    (output.len() == 2 * count).then(|| (0..count).map(parse_element))
}

fn multiply_elements(left: Element, right: Element) -> Element {
    let multiply_bytes = |a: u8, b: u8| Field::Binary.multiply_elements(a.into(), b.into()) as u8;
    let right_times_y = [
        multiply_bytes(MODULUS_CONSTANT as u8, right[1]),
        right[0] ^ right[1],
    ];
    [0, 1].map(|byte| {
        multiply_bytes(left[0], right[byte]) ^ multiply_bytes(left[1], right_times_y[byte])
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_product_adds_the_logarithms() {
        assert_eq!(get_logarithm([0, 0]), None);
        for exponent in 0..GROUP_ORDER {
            let product = multiply_elements(get_power(exponent), get_power(7 * exponent + 3));
            assert_eq!(
                get_logarithm(product),
                Some((8 * exponent + 3) % GROUP_ORDER)
            );
        }
    }
}
