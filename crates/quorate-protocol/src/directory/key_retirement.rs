//! Retires superseded key epochs, and deletes those that no job uses or can come to use.
//!
//! A job uses the epoch that its closing names. `register::retirement` has the proof.

use std::collections::BTreeSet;

use bytes::Bytes;
use quorate_agreement::register::{RegisterKey, UsableEpochs};
use quorate_api::plan::Closing;
use quorate_types::ids::encode_value;
use quorate_types::time::Timestamp;

use super::keys::encode_group;
use super::{Directory, GROUP_PREFIX, JobRegister};
use crate::context::Context;

fn is_closing_register(key: &RegisterKey) -> bool {
    key.group.starts_with(GROUP_PREFIX)
        && JobRegister::from_index(key.index) == Some(JobRegister::Closing)
}

/// Returns the closing that `value` starts with, if `key` decides one, and the bytes that follow it.
pub(super) fn decode_closing<'a>(
    key: &RegisterKey,
    value: &'a [u8],
) -> Option<(Closing, &'a [u8])> {
    is_closing_register(key)
        .then(|| postcard::take_from_bytes(value))?
        .ok()
}

/// Returns the closing `value` with a usable epoch, if it names a retired one.
pub(super) fn replace_key_epoch(
    usable_epochs: &UsableEpochs,
    key: &RegisterKey,
    value: &[u8],
) -> Option<Bytes> {
    let (
        Closing::Run {
            key_epoch: epoch,
            roster,
        },
        suffix,
    ) = decode_closing(key, value)?
    else {
        return None;
    };
    let key_epoch = usable_epochs.first_epoch;
    (!usable_epochs.contains_epoch(epoch)).then(|| {
        [&encode_value(&Closing::Run { key_epoch, roster }), suffix]
            .concat()
            .into()
    })
}

/// Supports retiring the epochs that were superseded before `cutoff`, unless an open job is prepared with one.
pub(super) fn retire_key_epochs(
    context: &mut Context,
    directory: &mut Directory,
    cutoff: Timestamp,
) {
    let Some(first_epoch) = directory.keys.find_latest_epoch_before(cutoff) else {
        return;
    };
    let claims = directory
        .iter_open_jobs()
        .filter_map(|(_, job)| job.get_claim());
    let earlier_epochs = (claims.map(|claim| claim.get_key_epoch()))
        .filter(|&epoch| epoch < first_epoch)
        .collect();
    directory.registers.support_retirement(
        context,
        &UsableEpochs {
            first_epoch,
            earlier_epochs,
        },
    );
}

/// Supports deleting the retired epochs that this party knows no use of.
pub(super) fn delete_unused_key_epochs(context: &mut Context, directory: &mut Directory) {
    let mut epochs = BTreeSet::from_iter(directory.keys.iter_epochs());
    epochs.retain(|&epoch| {
        !directory
            .registers
            .get_usable_epochs()
            .contains_epoch(epoch)
    });
    let epochs = (select_unused_key_epochs(directory, epochs).into_iter())
        .map(|epoch| (epoch, encode_group(epoch).into()));
    directory.registers.support_epoch_deletions(context, epochs);
}

/// Returns those of `epochs` that no job and no unsettled result of this party may need.
pub(crate) fn select_unused_key_epochs(
    directory: &Directory,
    mut epochs: BTreeSet<u64>,
) -> BTreeSet<u64> {
    let registers = &directory.registers;
    for epoch in directory.archive.iter_key_epochs() {
        epochs.remove(&epoch);
    }
    // The registers are read directly, because a closing can arrive before its job's definition.
    let mut decisions = registers.iter_decisions(GROUP_PREFIX);
    while !epochs.is_empty()
        && let Some((key, value)) = decisions.next()
    {
        if let Some(epoch) =
            decode_closing(key, value).and_then(|(closing, _)| closing.get_key_epoch())
        {
            epochs.remove(&epoch);
        }
    }
    // An archive entry that is not indexed, and an undecided closing, may name any epoch.
    if !epochs.is_empty()
        && (registers.iter_voted_keys().any(is_closing_register)
            || directory.archive.has_unknown_entry)
    {
        epochs.clear();
    }
    epochs
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::JobRegisters;
    use crate::directory::fixture::get_job_id;

    #[test]
    fn only_a_closing_with_a_retired_epoch_is_replaced_and_keeps_its_suffix() {
        let usable_epochs = UsableEpochs {
            first_epoch: 300,
            earlier_epochs: [100].into(),
        };
        let roster = Some(quorate_types::ids::Digest([7; 32]));
        let encode_run = |key_epoch| encode_value(&(Closing::Run { key_epoch, roster }, 1u8));
        let cancellation = encode_value(&Closing::Cancelled { ends_series: false });
        for (register, value, expected) in [
            (JobRegister::Closing, encode_run(200), Some(encode_run(300))),
            (JobRegister::Closing, encode_run(100), None),
            (JobRegister::Closing, encode_run(400), None),
            (JobRegister::Closing, cancellation, None),
            (JobRegister::Definition, encode_run(200), None),
        ] {
            let key = get_job_id().to_register_key(register);
            let replacement = replace_key_epoch(&usable_epochs, &key, &value);
            assert_eq!(replacement, expected.map(Bytes::from));
        }
    }
}
