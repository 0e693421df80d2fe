//! Targets for what arrives over the network.

use std::cell::RefCell;

use bytes::Bytes;
use quorate_api::request::{Request, RequestBody, Response, ResponseBody};
use quorate_protocol::message::Message;
use quorate_types::ids::{ClientId, MemberId};
use quorate_types::signed::Signed;

use crate::Target;
use crate::cluster::Cluster;
use crate::fixture::{RECORDING, create_fixture, create_runtime};
use crate::world::Packet;

/// Enough for a request to be decided and answered.
const TICKS_PER_REQUEST: usize = 5;
/// Enough for the open job to pass its deadline and run.
const REQUESTS_PER_FIXTURE: usize = 200;

/// The transport's frames.
pub const STREAM: Target = Target {
    name: "stream",
    run_input: |input| {
        let messages = create_runtime().block_on(quorate_transport::decode_stream(input));
        assert!(messages.iter().map(Bytes::len).sum::<usize>() <= input.len());
    },
    build_seeds: || {
        let build_frame = |kind: u8, fields: [u32; 3], chunk: &[u8]| {
            [&[kind], fields.map(u32::to_le_bytes).as_flattened(), chunk].concat()
        };
        let frames = [
            build_frame(1, [7, 5, 2], b"ab"),
            build_frame(1, [8, 9, 1], b"x"),
            build_frame(3, [5, 1, 9], b""),
            build_frame(2, [8, 0, 0], b""),
            build_frame(1, [7, 5, 3], b"cde"),
        ];
        vec![frames.concat()]
    },
};

/// A party's message, which must decode to a value that encodes and decodes to itself.
pub const MESSAGE: Target = Target {
    name: "message",
    run_input: |input| {
        let frame = input.get(1..).unwrap_or_default();
        // Mutations rarely keep the checksum valid, so the encoding is also decoded without it.
        let message = (Message::from_frame(Bytes::copy_from_slice(frame)).ok())
            .or_else(|| postcard::from_bytes(frame.get(1..)?).ok());
        if let Some(frame) = message.map(|message| message.to_frame().concat()) {
            let decoded = Message::from_frame(frame.clone().into()).ok();
            assert_eq!(
                decoded.map(|message| message.to_frame().concat()),
                Some(frame)
            );
        }
    },
    build_seeds: || RECORDING.messages.clone(),
};

/// Any member's request, which all parties of a running cluster handle.
pub const REQUEST: Target = Target {
    name: "request",
    run_input: |input| {
        thread_local!(static FIXTURE: RefCell<Option<(Cluster, usize)>> = const { RefCell::new(None) });
        let Ok((member, request)) = postcard::from_bytes(input) else {
            return;
        };
        FIXTURE.with_borrow_mut(|fixture| {
            fixture.take_if(|(_, request_count)| *request_count == REQUESTS_PER_FIXTURE);
            let (cluster, request_count) = fixture.get_or_insert_with(|| (create_fixture().0, 0));
            *request_count += 1;
            handle_request(cluster, member, request);
        });
    },
    build_seeds: || RECORDING.requests.clone(),
};

/// A party's response, with the computations that a client does before it checks a signature.
pub const RESPONSE: Target = Target {
    name: "response",
    run_input: |input| match postcard::from_bytes(input).map(|response: Response| response.body) {
        Ok(ResponseBody::Definition(definition)) => {
            let _ = definition.verify_signature(&RECORDING.roster);
        }
        Ok(ResponseBody::ResultShare(share)) => {
            share.plan.get_due_time(&RECORDING.roster);
            share.plan.compute_digest();
        }
        _ => {}
    },
    build_seeds: || RECORDING.responses.clone(),
};

/// Signs what the member could sign, so that mutations pass the signature checks.
fn handle_request(cluster: &Cluster, member: u8, mut request: Request) {
    let index = usize::from(member) % cluster.identities.len();
    let (member, identity) = (MemberId(index as u16), &cluster.identities[index]);
    match &mut request.body {
        RequestBody::CreateJob(signed) => {
            **signed = Signed::new(&cluster.roster, identity, member, signed.value.clone());
        }
        RequestBody::Relay(_, signed) => {
            **signed = Signed::new(&cluster.roster, identity, member, signed.value.clone());
        }
        _ => {}
    }
    let connection = member.0.into();
    let client = ClientId { member, connection };
    let mut world = cluster.lock_world();
    let parties = cluster.roster.get_parties().iter();
    (world.packets).extend(parties.map(|party| Packet::Request(client, party, request.clone())));
    (0..TICKS_PER_REQUEST).for_each(|_| world.advance_time());
}
