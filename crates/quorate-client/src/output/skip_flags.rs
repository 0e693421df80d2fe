//! Decrypts the skip flags of a plan from the shares that come with a result.

use std::cell::LazyCell;

use quorate_api::plan::Plan;
use quorate_api::skip_flag::{FlagShares, SkippedIds};
use quorate_types::ids::PartyId;
use quorate_types::threshold::{Ciphertext, Weights};

/// Returns the flags of each bank, or `None` if its input has no valid ones. `shares` are those of distinct parties.
///
/// A wrong share is detected, and the next `threshold + 1` consecutive parties are tried.
pub(super) fn decrypt_flags(
    plan: &Plan,
    threshold: usize,
    shares: &[(PartyId, &FlagShares)],
) -> Vec<Option<SkippedIds>> {
    let select_window = |start| shares.iter().cycle().skip(start).take(threshold + 1);
    let compute_weights = |start| {
        let parties = select_window(start).map(|(party, _)| *party);
        LazyCell::new(move || Weights::new(&Vec::from_iter(parties)))
    };
    let weights = Vec::from_iter((0..shares.len()).map(compute_weights));
    let decrypt_byte = |bank: usize, ciphertext: &Ciphertext| {
        weights.iter().enumerate().find_map(|(start, weights)| {
            let window = select_window(start).map(|(_, shares)| *shares.get(bank)?);
            let window = window.collect::<Option<Vec<_>>>()?;
            ciphertext.decrypt_byte(weights, &window)
        })
    };
    (plan.iter_encrypted_flags().enumerate())
        .map(|(bank, flag)| match flag {
            Some(flag) => decrypt_byte(bank, &flag.ciphertext).map(SkippedIds::from_byte),
            None => Some(SkippedIds {
                has_skipped_ids: plan.inputs[bank].as_ref()?.skip_flag.get_plain_flag()?,
                ..SkippedIds::default()
            }),
        })
        .collect()
}
