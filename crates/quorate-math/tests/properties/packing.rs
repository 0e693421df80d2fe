//! Packed sharings in both fields.

use quorate_math::{
    Dealing, Field, Keystream, ReedSolomon, ShareIndex, SharingKind, SharingParameters,
    check_degree, compute_lane_weights, index_shares, reconstruct_lanes, split_lanes,
};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// One whole tile of a dealing, and part of a second.
const SHARE_BYTES: usize = 4096 + 104;

fn iter_cases() -> impl Iterator<Item = (Field, SharingParameters)> {
    let sizes = [(7, 1), (7, 2), (16, 3), (31, 4), (100, 8)].into_iter();
    sizes.flat_map(|(party_count, lane_count)| {
        let cluster = SharingParameters::with_default_threshold(party_count).expect("allowed size");
        let parameters = cluster
            .with_lane_count(lane_count)
            .expect("the quorum fits");
        [Field::Binary, Field::Prime].map(|field| (field, parameters))
    })
}

fn sample_secrets(
    (field, parameters): (Field, SharingParameters),
    rng: &mut ChaCha8Rng,
) -> Vec<u8> {
    let length = parameters.lane_count * SHARE_BYTES / field.get_element_size_bytes();
    field.sample_vector(length, rng)
}

/// Returns the shares of all parties.
fn deal_shares(
    (field, parameters): (Field, SharingParameters),
    kind: SharingKind,
    secrets: &[u8],
    rng: &mut ChaCha8Rng,
) -> Vec<Vec<u8>> {
    let dealing = Dealing {
        absent_parties: 0,
        field,
        parameters,
        kind,
        dealer: 5,
        stream: 1,
    };
    let keystreams =
        Vec::from_iter((0..parameters.party_count).map(|_| Keystream::new(rng.random())));
    let mut shares = vec![vec![0; SHARE_BYTES]; parameters.party_count];
    let outputs = (0..)
        .map(ShareIndex)
        .zip(shares.iter_mut().map(Vec::as_mut_slice));
    dealing.write_corrections(
        &keystreams,
        |offset, tile| tile.copy_from_slice(&secrets[offset..][..tile.len()]),
        &mut Vec::from_iter(outputs.filter(|&(party, _)| dealing.has_correction(party))),
    );
    for (keystream, share) in keystreams.iter().zip(&mut shares) {
        keystream.add_bytes(dealing.stream, 0, share);
    }
    shares
}

#[test]
fn any_packed_quorum_opens_a_product_and_no_smaller_set_does() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for case @ (field, parameters) in iter_cases() {
        let (degree, lane_count) = (parameters.get_degree(), parameters.lane_count);
        let [left, right, mut expected] = [(); 3].map(|()| sample_secrets(case, rng));
        let [left_shares, right_shares] =
            [&left, &right].map(|secrets| deal_shares(case, SharingKind::Chosen, secrets, rng));
        assert_eq!(
            check_degree(field, degree, &index_shares(&left_shares)),
            Ok(())
        );
        let public_lanes = split_lanes(field, lane_count, &expected);
        let public_lanes = Vec::from_iter(public_lanes.chunks(SHARE_BYTES));
        let mut shares = deal_shares(case, SharingKind::Zero, &[], rng);
        for (party, share) in shares.iter_mut().enumerate() {
            field.add_products(share, &left_shares[party], &right_shares[party]);
            let weights = compute_lane_weights(field, lane_count, ShareIndex(party));
            field.add_combination(share, &weights, &public_lanes);
        }
        field.add_products(&mut expected, &left, &right);
        let mut shares = index_shares(&shares);
        shares.shuffle(rng);
        shares.truncate(parameters.get_quorum_size());
        let open_shares = |degree| reconstruct_lanes(field, degree, lane_count, &shares).unwrap();
        assert!(open_shares(2 * degree) == expected, "{case:?}");
        assert!(open_shares(2 * degree - 1) != expected, "{case:?}");
    }
}

#[test]
fn each_kind_of_sharing_has_all_its_degrees_of_freedom() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    for case @ (field, parameters) in iter_cases() {
        let (threshold, degree) = (parameters.threshold, parameters.get_degree());
        let zeros = vec![0; parameters.lane_count * SHARE_BYTES];
        // With fixed secrets, the shares of so many parties are still uniform.
        for (kind, party_count) in [
            (SharingKind::Chosen, threshold),
            (SharingKind::Random, degree + 1),
            (SharingKind::Zero, degree + threshold),
        ] {
            let mut shares = deal_shares(case, kind, &zeros, rng);
            shares.shuffle(rng);
            let rows = shares
                .iter()
                .map(|share| field.decode_elements(&share[..1024]));
            assert_eq!(
                field.compute_rank(rows.take(party_count)),
                party_count,
                "{case:?}, {kind:?}"
            );
        }
    }
}

#[test]
fn a_symbol_of_packed_shares_is_a_share_of_the_interleaved_symbol() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    for case @ (field, parameters) in iter_cases() {
        let secrets = sample_secrets(case, rng);
        let shares = deal_shares(case, SharingKind::Chosen, &secrets, rng);
        let share_code = ReedSolomon::new(field, parameters);
        let value_code = share_code
            .clone()
            .with_interleaved_lanes(parameters.lane_count);
        for index in [
            0,
            parameters.get_quorum_size() - 1,
            parameters.party_count - 1,
        ] {
            let symbols = Vec::from_iter(
                shares
                    .iter()
                    .map(|share| share_code.encode_symbol(share, index)),
            );
            let opened = reconstruct_lanes(
                field,
                parameters.get_degree(),
                parameters.lane_count,
                &index_shares(&symbols),
            );
            assert!(
                opened.unwrap() == *value_code.encode_symbol(&secrets, index),
                "{case:?}, symbol {index}"
            );
        }
    }
}

#[test]
fn the_packed_quorum_fits_the_cluster() {
    for (party_count, max_lane_count) in [(4, 1), (14, 2), (16, 3), (100, 8)] {
        let cluster = SharingParameters::with_default_threshold(party_count).unwrap();
        assert!(
            cluster
                .with_lane_count(max_lane_count)
                .unwrap()
                .get_quorum_size()
                <= party_count
        );
        for lane_count in [0, max_lane_count + 1, usize::MAX] {
            assert_eq!(cluster.with_lane_count(lane_count), None);
        }
    }
}
