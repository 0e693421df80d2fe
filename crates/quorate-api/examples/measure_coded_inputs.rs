//! Prints the sizes of one coded input, and the time that it takes each role on one core.
//!
//!     cargo run --release --example measure_coded_inputs [ROWS]

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use quorate_api::bundle::BundleError;
use quorate_api::coded_input::{CodedAccumulator, CodedInput, CodedParty, CodedUpload};
use quorate_api::content_id::ContentId;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_math::{Field, SharingParameters};
use quorate_types::ids::{Digest, MemberId, PartyId};
use quorate_types::roster::Roster;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

/// Returns the median of 21 calls.
fn measure_milliseconds<T>(
    mut run: impl FnMut() -> Result<T, BundleError>,
) -> Result<f64, BundleError> {
    let mut durations = Vec::new();
    for _ in 0..21 {
        let start = Instant::now();
        black_box(run()?);
        durations.push(start.elapsed());
    }
    durations.sort_unstable();
    Ok(durations[10].as_secs_f64() * 1e3)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let row_count = std::env::args()
        .nth(1)
        .map_or(Ok(40_000), |count| count.parse())?;
    let random = &mut ChaCha20Rng::seed_from_u64(1);
    let rows = Field::Prime.sample_vector(row_count, random);
    println!("parties  upload kB  header kB  piece kB  client ms  gateway ms  receipt ms  sum ms");
    for party_count in [11, 16, 31, 100] {
        let (roster, identities) = Roster::generate_local(
            SharingParameters::with_default_threshold(party_count)?,
            random,
        );
        let keys = PairwiseKeys::new(
            &roster,
            &identities[party_count - 1],
            PartyId(party_count as u8 - 1),
        );
        let (party, owner) = (
            CodedParty::new(Arc::new(keys), random),
            (MemberId(0), Digest::default()),
        );
        let mut encode_rows = || {
            Ok(CodedUpload::encode_rows(
                &roster,
                &identities[0],
                owner,
                &rows,
                random,
            ))
        };
        let CodedUpload { header, public } = encode_rows()?;
        let decode_header = || CodedInput::decode_header(&header, &roster, &party.scheme);
        let split_upload = || CodedInput::split_public_vector(&header, &party.scheme, &public);
        let (piece, digest) = (
            split_upload()?.swap_remove(party_count - 1),
            Digest::from_bytes(&header),
        );
        let verify_upload = || {
            let (expected, piece) = (
                (owner.0, owner.1, row_count),
                (ContentId::from_bytes(&piece), &piece[..]),
            );
            decode_header()?.verify_upload((&roster, &party.scheme), expected, &party.keys, piece)
        };
        let (mut sum, mut is_negative) = (CodedAccumulator::default(), true);
        let add_input = || {
            is_negative = !is_negative;
            let term = party.open_term(digest, &header, &piece)?;
            sum.apply_term(&term, is_negative);
            Ok(())
        };
        let [upload, header, piece] =
            [header.len() + public.len(), header.len(), piece.len()].map(|size| size as f64 / 1e3);
        println!(
            "{party_count:7}  {upload:9.1}  {header:9.1}  {piece:8.1}  {:9.2}  {:10.2}  {:10.3}  {:6.3}",
            measure_milliseconds(encode_rows)?,
            measure_milliseconds(split_upload)?,
            measure_milliseconds(verify_upload)?,
            measure_milliseconds(add_input)?,
        );
    }
    Ok(())
}
