//! Seed-compressed dealing and extraction.

use quorate_math::{
    Dealing, Field, Keystream, ShareIndex, SharingKind, SharingParameters, check_degree,
    extract_sharings, index_shares, reconstruct_checked,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STREAM: u64 = 5;

/// Returns every party's extracted shares. The dealers are the last 2t+1 parties, and chosen
/// secrets are random bits.
fn deal_and_extract(
    field: Field,
    parameters: SharingParameters,
    kind: SharingKind,
    size_bytes: usize,
) -> Vec<Vec<u8>> {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let party_count = parameters.party_count;
    let deal = |dealer| {
        let keystreams: Vec<_> = (0..party_count)
            .map(|_| Keystream::new(random.random()))
            .collect();
        let dealing = Dealing {
            absent_parties: 0,
            field,
            parameters,
            kind,
            dealer,
            stream: STREAM,
        };
        let mut corrections: Vec<_> = (0..party_count)
            .map(|party| {
                dealing
                    .has_correction(ShareIndex(party))
                    .then(|| vec![0; size_bytes])
            })
            .collect();
        let mut outputs: Vec<_> = (corrections.iter_mut().enumerate())
            .filter_map(|(party, correction)| Some((ShareIndex(party), correction.as_deref_mut()?)))
            .collect();
        let write_bits = |_, tile: &mut [u8]| tile.fill_with(|| random.random_range(0..2));
        dealing.write_corrections(&keystreams, write_bits, &mut outputs);
        (keystreams, corrections)
    };
    let dealings: Vec<_> = (party_count - parameters.get_quorum_size()..party_count)
        .map(deal)
        .collect();
    let extract = |party: usize| {
        let received: Vec<_> = dealings
            .iter()
            .map(|(keystreams, corrections)| (&keystreams[party], corrections[party].as_deref()))
            .collect();
        let mut shares = vec![0; size_bytes * (parameters.threshold + 1)];
        extract_sharings(
            field,
            kind == SharingKind::Chosen,
            STREAM,
            &received,
            &mut shares.chunks_mut(size_bytes).collect::<Vec<_>>(),
        );
        shares
    };
    (0..party_count).map(extract).collect()
}

fn list_cases() -> impl Iterator<Item = (SharingParameters, usize)> {
    [(3, 1, 8200), (7, 2, 4608), (16, 5, 64), (100, 33, 64)]
        .into_iter()
        .filter_map(|(party_count, threshold, size_bytes)| {
            Some((
                SharingParameters::new(party_count, threshold).ok()?,
                size_bytes,
            ))
        })
}

#[test]
fn random_sharings_have_exactly_degree_t() {
    for (parameters, size_bytes) in list_cases() {
        for field in [Field::Binary, Field::Prime] {
            let shares = deal_and_extract(field, parameters, SharingKind::Random, size_bytes);
            let shares = index_shares(&shares);
            assert!(check_degree(field, parameters.threshold, &shares).is_ok());
            assert!(check_degree(field, parameters.threshold - 1, &shares).is_err());
        }
    }
}

#[test]
fn zero_sharings_have_exactly_degree_2t() {
    for (parameters, size_bytes) in list_cases() {
        for field in [Field::Binary, Field::Prime] {
            let shares = deal_and_extract(field, parameters, SharingKind::Zero, size_bytes);
            let (shares, degree) = (index_shares(&shares), 2 * parameters.threshold);
            let secrets = reconstruct_checked(field, degree, &shares).unwrap();
            assert!(secrets.iter().all(|&byte| byte == 0));
            assert!(check_degree(field, degree - 1, &shares).is_err());
        }
    }
}

#[test]
fn extracted_bits_are_balanced_bits() {
    for (parameters, size_bytes) in list_cases() {
        let shares = deal_and_extract(Field::Binary, parameters, SharingKind::Chosen, size_bytes);
        let bits = reconstruct_checked(Field::Binary, parameters.threshold, &index_shares(&shares));
        let bits = bits.unwrap();
        assert!(bits.iter().all(|&bit| bit <= 1));
        let one_count = bits.iter().filter(|&&bit| bit == 1).count();
        assert!((40..60).contains(&(100 * one_count / bits.len())));
    }
}

/// Returns the change of the outputs of 7 dealings when byte `index` of the dealing at `position` is 1.
fn extract_unit(
    (field, is_bits): (Field, bool),
    output_count: usize,
    position: usize,
    index: usize,
) -> Vec<u64> {
    let keystream = Keystream::new([0; 16]);
    let mut zero = [0; 8];
    keystream.add_bytes(STREAM, 0, &mut zero);
    let mut unit = zero;
    unit[index] ^= 1;
    let dealings: Vec<_> = (0..7)
        .map(|other| {
            (
                &keystream,
                Some(&(if other == position { &unit } else { &zero })[..]),
            )
        })
        .collect();
    let mut output = vec![0; 8 * output_count];
    extract_sharings(
        field,
        is_bits,
        STREAM,
        &dealings,
        &mut output.chunks_mut(8).collect::<Vec<_>>(),
    );
    field.decode_elements(&output)
}

#[test]
fn any_m_honest_dealers_make_m_outputs_uniform() {
    for (field, is_bits) in [
        (Field::Prime, false),
        (Field::Binary, false),
        (Field::Binary, true),
    ] {
        let element_count = 8 / field.get_element_size_bytes();
        for honest_dealers in (0..128u32).filter(|dealers| matches!(dealers.count_ones(), 4 | 5)) {
            let output_count = honest_dealers.count_ones() as usize;
            let rows = (0..7)
                .filter(|position| honest_dealers >> position & 1 == 1)
                .flat_map(|position| {
                    (0..element_count).map(move |index| {
                        extract_unit((field, is_bits), output_count, position, index)
                    })
                });
            assert_eq!(field.compute_rank(rows), output_count * element_count);
        }
    }
}
