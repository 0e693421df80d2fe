//! Parties load an input of release 0.1.0, which has no proof, with the test acting as their links and disks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::coded_input::CodedParty;
use quorate_api::dealt_bundle::{DealtBundle, DealtHeader};
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::stage::InputId;
use quorate_circuit::{InputKind, InputPart};
use quorate_math::{ShareIndex, SharingParameters};
use quorate_types::ids::{Digest, MemberId, PartyId, PartySet, PlanDigest, encode_value};
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::{TICK_INTERVAL, Timestamp};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::super::{DealtInputs, PartId, Reader};
use crate::action::{Action, Outbox, TaskOutput};
use crate::context::Context;
use crate::directory::fixture::{create_context, create_resources};
use crate::inputs::{Consumer, InputOutput, InputStore};
use crate::message::{DirectoryMessage, Message};

const PARTY_COUNT: usize = 7;
/// The parties after the bank, which is party 0, need no correction.
const THRESHOLD: usize = 2;

/// Returns the parties of `running` whose engines get their shares within two minutes. `change_share` gets
/// each party's correction.
fn load_input(
    kind: InputKind,
    running: PartySet,
    change_share: impl Fn(usize, &mut [u8]),
) -> PartySet {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let parameters = SharingParameters::new(PARTY_COUNT, THRESHOLD)
        .and_then(SharingParameters::with_dealt_randomness)
        .unwrap();
    let (roster, identities) = Roster::generate_local(parameters, random);
    let layout = [InputPart {
        kind,
        length: 128,
        is_bank_randomness: false,
    }];
    let values = [vec![5; layout[0].get_size_bytes()]];
    let (bank, binding) = (MemberId(0), Digest([1; 32]));
    let bundle = DealtBundle::share_values(
        &roster,
        &identities[0],
        bank,
        binding,
        &layout,
        &values,
        random,
    )
    .unwrap();
    let (header, _) = postcard::take_from_bytes::<Signed<DealtHeader>>(&bundle.header).unwrap();
    let header = Bytes::from(encode_value(&header));
    let id = PartId {
        header: Digest::from_bytes(&header),
        index: 0,
    };

    let mut outbox = Outbox::default();
    let mut resources = create_resources(&mut create_context(&mut outbox));
    let (content, directory) = (&mut resources.content, &resources.directory);
    let mut stores = Vec::from_iter(roster.get_parties().iter().zip(&identities).map(
        |(party, identity)| {
            DealtInputs::new(
                roster.clone().into(),
                Arc::new(CodedParty::new(
                    PairwiseKeys::new(&roster, identity, party).into(),
                    &mut quorate_types::entropy::Entropy::System,
                )),
            )
        },
    ));
    let (mut inboxes, mut served) = (vec![Vec::new(); PARTY_COUNT], PartySet::default());
    for tick in 0..Duration::from_secs(120).div_duration_f32(TICK_INTERVAL) as u32 {
        for party in running.iter() {
            let (index, peers) = (party.to_index(), roster.get_parties().without_party(party));
            let context = &mut Context {
                now: Timestamp(0) + tick * TICK_INTERVAL,
                party,
                peers,
                responsive_peers: peers,
                ..create_context(&mut outbox)
            };
            let store = &mut stores[index];
            if tick == 0 {
                store.decode_header(context, content, id.header, &header);
                let reader = Reader::Job(
                    Consumer::Engine(PlanDigest::default()),
                    InputId::from_bank(0, 0),
                );
                store.read_share(context, content, id, reader, Default::default());
            }
            for (sender, message) in std::mem::take(&mut inboxes[index]) {
                store.handle_message(context, content, sender, message);
            }
            store.handle_tick(context, content, directory);
            if let Some(correction) = bundle.corrections[index].first() {
                let mut changed = correction.to_vec();
                change_share(index, &mut changed);
                let digest = Digest::from_bytes(correction);
                store.handle_blob(context, content, digest, &changed.into());
            }
            while let Some(action) = context.outbox.poll_action() {
                match action {
                    Action::Send {
                        receivers,
                        message: Message::Directory(DirectoryMessage::Repair(message)),
                        ..
                    } => {
                        for receiver in receivers.iter() {
                            inboxes[receiver.to_index()].push((party, message.clone()));
                        }
                    }
                    Action::Compute(task) => {
                        let TaskOutput::Input(output) = (task.run)() else {
                            continue;
                        };
                        match *output {
                            InputOutput::Shares(..) => drop(served.insert(party)),
                            output => store.handle_computed(context, content, output),
                        }
                    }
                    _ => {}
                }
            }
        }
    }
    served
}

#[test]
#[ignore = "second tier"]
fn a_valid_input_reaches_the_engines_of_2t_plus_1_parties() {
    for kind in [InputKind::Integers, InputKind::Bits] {
        for running in [PARTY_COUNT, 2 * THRESHOLD + 1].map(PartySet::with_all) {
            assert_eq!(load_input(kind, running, |_, _| {}), running);
        }
    }
}

#[test]
#[ignore = "second tier"]
fn only_the_party_with_a_share_of_another_polynomial_gets_no_share() {
    let parties = PartySet::with_all(PARTY_COUNT);
    for kind in [InputKind::Integers, InputKind::Bits] {
        let served = load_input(kind, parties, |party, share| {
            share[8] ^= u8::from(party == 4)
        });
        assert_eq!(served, parties.without_party(PartyId(4)), "{kind:?}");
    }
}

#[test]
#[ignore = "second tier"]
fn no_party_gets_a_share_unless_2t_plus_1_lie_on_one_polynomial() {
    let parties = PartySet::with_all(PARTY_COUNT);
    for kind in [InputKind::Integers, InputKind::Bits] {
        let served = load_input(kind, parties, |party, share| {
            share[8 * party] ^= u8::from(party > 3)
        });
        assert_eq!(served, PartySet::default(), "{kind:?}");
    }
}

#[test]
#[ignore = "second tier"]
fn no_party_gets_a_share_of_a_bit_that_is_no_bit() {
    // Adds a polynomial of degree t that is zero at the parties without a correction.
    let field = quorate_math::Field::Binary;
    let evaluate = |point| {
        let factors = (1..=THRESHOLD).map(|party| {
            field.subtract_elements(point, field.get_evaluation_point(ShareIndex(party)))
        });
        factors.fold(1, |product, factor| {
            field.multiply_elements(product, factor)
        }) as u8
    };
    assert!(evaluate(0) > 1);
    let served = load_input(
        InputKind::Bits,
        PartySet::with_all(PARTY_COUNT),
        |party, share| share[3] ^= evaluate(field.get_evaluation_point(ShareIndex(party))),
    );
    assert_eq!(served, PartySet::default());
}
