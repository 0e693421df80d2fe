//! What a coalition of old and new parties learns.

use quorate_math::Keystream;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::*;
use crate::resharing::algebra::{combine_pieces, compute_piece};
use crate::resharing::message::Request;

/// Reshares one random element, and returns it followed by all that `coalition` sees. Every old party deals twice,
/// and the new parties open the checks of each of `dealer_sets` with the first dealings, and with a mixture.
fn sample_view(
    field: Field,
    [old, new]: [SharingParameters; 2],
    (coalition, dealer_sets): ([PartySet; 2], &[PartySet]),
    random: &mut ChaCha8Rng,
) -> Vec<u64> {
    let mut view = field.sample_vector(1, random);
    let shares = share_vector(field, &view, old.threshold, old.party_count, random);
    (coalition[0].iter()).for_each(|party| view.extend(&shares[party.to_index()]));
    let keys = Vec::from_iter(
        shares
            .iter()
            .map(|_| random.random::<[_; 2]>().map(Keystream::new)),
    );
    for receiver in PartySet::with_all(new.party_count).iter() {
        let pieces = Vec::from_iter(shares.iter().zip(&keys).map(|(share, keys)| {
            (keys.each_ref()).map(|key| compute_piece(field, share, (key, new.threshold), receiver))
        }));
        for (dealer, pieces) in (0..).map(PartyId).zip(&pieces) {
            if coalition[0].contains(dealer) || coalition[1].contains(receiver) {
                pieces.iter().for_each(|piece| view.extend(piece.iter()));
            }
        }
        for (&dealers, modulus) in itertools::iproduct!(dealer_sets, [1, 2]) {
            let indices = dealers.iter().map(PartyId::to_index);
            let pieces = Vec::from_iter(indices.map(|index| &pieces[index][index % modulus][..]));
            view.extend(combine_pieces(field, (dealers, &pieces), (&[modulus as u8], 0)).1);
        }
    }
    field.decode_elements(&view)
}

/// The view is linear in the secret and the coefficients. It is independent of the secret exactly if that adds to its rank.
#[test]
fn t_old_and_t_new_parties_learn_nothing_and_one_more_of_either_learns_the_secret() {
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    let changes = [[(4, 1), (7, 3)], [(7, 3), (4, 1)], [(7, 2), (7, 2)]];
    for (field, sizes, excess_counts) in
        itertools::iproduct!(FIELDS, changes, [[0, 0], [1, 0], [0, 1]])
    {
        let epochs = sizes.map(|(n, t)| SharingParameters::new(n, t).unwrap());
        let mut draw_parties = |epoch: SharingParameters, count| {
            PartySet::from_iter(
                PartySet::with_all(epoch.party_count)
                    .iter()
                    .choose_multiple(random, count),
            )
        };
        let coalition = [0, 1].map(|index| {
            draw_parties(
                epochs[index],
                epochs[index].threshold + excess_counts[index],
            )
        });
        let dealer_sets = [(); 3].map(|()| draw_parties(epochs[0], epochs[0].get_quorum_size()));
        let variable_count =
            1 + epochs[0].threshold + 2 * epochs[0].party_count * epochs[1].threshold;
        let samples = Vec::from_iter(
            (0..variable_count + 8)
                .map(|_| sample_view(field, epochs, (coalition, &dealer_sets), random)),
        );
        let view_rank = field.compute_rank(samples.iter().map(|sample| sample[1..].to_vec()));
        assert_eq!(
            field.compute_rank(samples) > view_rank,
            excess_counts == [0, 0],
            "{field:?}, {sizes:?}, {coalition:?}"
        );
    }
}

#[test]
fn coefficients_repeat_only_for_the_same_share_in_the_same_process() {
    let compute_masks = |process_seed, byte| {
        let mut cluster = Cluster::new(Field::Binary, (3, 1), (3, 1), 0);
        *cluster.get_old_party(0) = OldParty {
            dealer: Dealer::new(&mut ChaCha8Rng::seed_from_u64(process_seed)),
            share: Some((0, vec![byte; 2 * CHUNK_BYTES])),
        };
        let query = DealerQuery(
            [0, 1]
                .map(|index| (ITEM, Urgency::LOWEST, Request::Piece(index)))
                .into(),
        );
        (cluster.get_old_party(0).dealer).handle_query(Timestamp::default(), PartyId(0), query);
        cluster.run_old_party(PartyId(0));
        (cluster.run_old_party(PartyId(0)).into_iter()).map(move |(_, answer)| match answer {
            DealerAnswer::Pieces(pieces) => {
                Vec::from_iter(pieces[0].data[..16].iter().map(|value| value ^ byte))
            }
            DealerAnswer::Offers(_) => unreachable!(),
        })
    };
    assert!(compute_masks(1, 5).eq(compute_masks(1, 5)));
    let masks = [(1, 5), (1, 6), (2, 5)]
        .into_iter()
        .flat_map(|(seed, byte)| compute_masks(seed, byte));
    assert_eq!(std::collections::BTreeSet::from_iter(masks).len(), 6);
}
