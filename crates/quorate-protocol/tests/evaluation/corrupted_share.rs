//! What t parties learn if a share that one of them sends is corrupted.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::InputKind;
use quorate_circuit::stage::{Encoding, Operation, Term};
use quorate_math::{Field, PrssDealer, SharingParameters, reconstruct_vector};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, Hooks};
use crate::fixture::{INPUT, StageBuilder};

const FIELD: Field = Field::Prime;
const SECRET: u64 = 123_456_789;
const RECEIVER: usize = 3;

/// A wrong share of party 0 adds 1 to the value that [`RECEIVER`] opens in round 0.
#[derive(Default)]
struct WrongShare {
    /// The shares of round 1, which every party receives.
    next_shares: RefCell<Vec<u64>>,
}

impl Hooks for WrongShare {
    fn intercept_sent(&self, _party: usize, round: usize, shares: &mut [u8]) {
        if round == 1 {
            (self.next_shares.borrow_mut()).push(FIELD.read_element(shares, 0));
        }
    }

    fn intercept_opened(&self, party: usize, round: usize, opened: &mut Bytes) {
        if (party, round) == (RECEIVER, 0) {
            let value = FIELD.add_elements(FIELD.read_element(opened, 0), 1);
            *opened = FIELD.encode_elements(&[value]).into();
        }
    }
}

/// A known issue: the integrity check runs only after the receiver has sent its next share.
#[test]
#[should_panic(expected = "party 0 has reconstructed the secret")]
fn a_corrupted_share_exposes_no_secret() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let parameters = SharingParameters::new(4, 1).unwrap();
    let dealer = PrssDealer::generate_seeds(parameters, random).unwrap();
    let mut cluster = Cluster::new(&dealer, parameters);
    let input = FIELD.encode_elements(&[7, SECRET]);
    cluster.share_input(INPUT, InputKind::Integers, &input, random);
    let mut builder = StageBuilder::new(FIELD);
    let [factor, secret] = [0, 1].map(|offset| builder.add_input(offset, 1));
    let first = builder.add_opening(0, 1, &[Term::Scaled(1, factor)], Encoding::Elements, false);
    let opened = builder.add_node(1, Operation::Opened(first));
    builder.add_opening(
        1,
        1,
        &[Term::Product(opened, secret)],
        Encoding::Elements,
        false,
    );
    let hooks = WrongShare::default();
    cluster.run_stage(&Arc::new(builder.0), &hooks);

    // The third difference of a polynomial of degree 2 at four consecutive points is zero. What remains
    // is the error of the receiver's share: its share of the secret.
    let weights = [FIELD.negate_element(1), 3, FIELD.negate_element(3), 1];
    let receiver_share = (weights.into_iter().zip(hooks.next_shares.take()))
        .map(|(weight, share)| FIELD.multiply_elements(weight, share))
        .fold(0, |sum, term| FIELD.add_elements(sum, term));
    let mut own_share = FIELD.encode_elements(&[0]);
    cluster.parties[0].inputs[&INPUT].write_shares(1, &mut own_share);
    let receiver_share = FIELD.encode_elements(&[receiver_share]);
    let guess = reconstruct_vector(FIELD, 1, &[(0, &own_share), (RECEIVER, &receiver_share)]);
    assert_ne!(
        FIELD.read_element(&guess.unwrap(), 0),
        SECRET,
        "party 0 has reconstructed the secret"
    );
}
