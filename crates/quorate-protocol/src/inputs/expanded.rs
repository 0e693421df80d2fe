//! Shares of integer inputs that are derived while their job still waits for other banks.
//!
//! With PRSS, deriving the shares of all inputs is a quarter of a report's evaluation. Each entry
//! serves one read, so a retry derives the shares again from the stored input.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use quorate_api::input_shares::InputShares;
use quorate_api::job_id::JobId;
use quorate_api::plan::BundleId;
use quorate_types::ids::Digest;

/// Names the input of one bank to one job.
pub(super) type InputKey = (JobId, usize);

/// The early shares of the latest input of each bank.
#[derive(Default)]
pub(super) struct ExpandedInputs {
    entries: BTreeMap<InputKey, Entry>,
}

struct Entry {
    /// The header and the part.
    digests: [Digest; 2],
    size_bytes: u64,
    state: State,
}

enum State {
    Loading([Option<Bytes>; 2]),
    /// The task holds a weak reference to this token.
    Expanding(Arc<()>),
    Expanded(InputShares),
}

/// An input whose blobs are loaded.
pub struct Expansion {
    pub(super) key: InputKey,
    /// The header and the part.
    pub(super) blobs: [Bytes; 2],
    token: Weak<()>,
}

impl Expansion {
    /// Returns whether the input has been read or replaced in the meantime.
    pub(super) fn is_cancelled(&self) -> bool {
        self.token.strong_count() == 0
    }
}

impl ExpandedInputs {
    /// Records that `bundle` is the input `key`. Returns whether its blobs must be loaded, which is so
    /// if it is new, has one part, and all entries then fit `limit_bytes`.
    pub(super) fn add_input(&mut self, key: InputKey, bundle: &BundleId, limit_bytes: u64) -> bool {
        let [part] = bundle.parts[..] else {
            return false;
        };
        let digests = [bundle.header.digest, part.digest];
        if (self.entries.get(&key)).is_some_and(|entry| entry.digests == digests) {
            return false;
        }
        self.entries.remove(&key);
        if self.get_size_bytes() + part.size_bytes > limit_bytes {
            return false;
        }
        let entry = Entry {
            digests,
            size_bytes: part.size_bytes,
            state: State::Loading([None, None]),
        };
        self.entries.insert(key, entry);
        true
    }

    pub(super) fn get_size_bytes(&self) -> u64 {
        self.entries.values().map(|entry| entry.size_bytes).sum()
    }

    /// Returns the inputs that the loaded blob `digest` completes.
    pub(super) fn handle_blob(&mut self, digest: Digest, data: &Bytes) -> Vec<Expansion> {
        let complete_entry = |(key, entry): (&InputKey, &mut Entry)| {
            let State::Loading(blobs) = &mut entry.state else {
                return None;
            };
            blobs[entry.digests.iter().position(|&other| other == digest)?] = Some(data.clone());
            let (blobs, token) = ([blobs[0].clone()?, blobs[1].clone()?], Arc::new(()));
            let expansion = Expansion {
                key: key.clone(),
                blobs,
                token: Arc::downgrade(&token),
            };
            entry.state = State::Expanding(token);
            Some(expansion)
        };
        self.entries.iter_mut().filter_map(complete_entry).collect()
    }

    /// Keeps the `shares` of `expansion`, unless it is cancelled.
    pub(super) fn store_shares(&mut self, expansion: &Expansion, shares: InputShares) {
        if let Some(entry) = self.entries.get_mut(&expansion.key)
            && let State::Expanding(token) = &entry.state
            && Arc::downgrade(token).ptr_eq(&expansion.token)
        {
            entry.state = State::Expanded(shares);
        }
    }

    /// Removes the input `key`, and returns its shares if they are complete and belong to `header`.
    pub(super) fn take_shares(&mut self, key: &InputKey, header: Digest) -> Option<InputShares> {
        let entry = self.entries.remove(key)?;
        match entry.state {
            State::Expanded(shares) if entry.digests[0] == header => Some(shares),
            _ => None,
        }
    }

    /// Removes the inputs of all jobs but those that `is_running` accepts.
    pub(super) fn retain_jobs(&mut self, is_running: impl Fn(&JobId) -> bool) {
        self.entries.retain(|(id, _), _| is_running(id));
    }
}

#[cfg(test)]
mod tests {
    use quorate_api::content_id::ContentId;
    use quorate_circuit::InputKind;
    use quorate_circuit::machine::WireVector;

    use super::*;

    const PART_SIZE_BYTES: u64 = 8;

    fn build_key(bank: usize) -> InputKey {
        ("report".parse().unwrap(), bank)
    }

    fn build_blobs(revision: u8) -> [Bytes; 2] {
        [1, PART_SIZE_BYTES as usize].map(|size_bytes| vec![revision; size_bytes].into())
    }

    fn build_bundle(revision: u8) -> BundleId {
        let [header, part] = build_blobs(revision).map(|blob| ContentId::from_bytes(&blob));
        BundleId {
            header,
            parts: vec![part],
        }
    }

    /// Adds and loads `revision` of the input of bank 0.
    fn load_input(inputs: &mut ExpandedInputs, revision: u8) -> Expansion {
        assert!(inputs.add_input(build_key(0), &build_bundle(revision), PART_SIZE_BYTES));
        let [early, mut complete] =
            build_blobs(revision).map(|blob| inputs.handle_blob(Digest::from_bytes(&blob), &blob));
        assert!(early.is_empty());
        complete.pop().unwrap()
    }

    fn finish_expansion(inputs: &mut ExpandedInputs, expansion: &Expansion) {
        let shares = WireVector::from_input(InputKind::Integers, expansion.blobs[1].clone());
        inputs.store_shares(expansion, InputShares::from_explicit(shares));
    }

    fn take_part(inputs: &mut ExpandedInputs, revision: u8) -> Option<Bytes> {
        let shares = inputs.take_shares(&build_key(0), build_bundle(revision).header.digest)?;
        Some(shares.get_masked().data.clone())
    }

    #[test]
    fn shares_serve_one_read_of_their_own_bundle() {
        let mut inputs = ExpandedInputs::default();
        for (revision, expected) in [(1, Some(build_blobs(1)[1].clone())), (2, None)] {
            let expansion = load_input(&mut inputs, 1);
            finish_expansion(&mut inputs, &expansion);
            assert_eq!(take_part(&mut inputs, revision), expected);
            assert_eq!(take_part(&mut inputs, 1), None);
        }
    }

    #[test]
    fn a_late_expansion_of_a_replaced_input_is_dropped() {
        let mut inputs = ExpandedInputs::default();
        let [replaced, current] = [1, 2].map(|revision| load_input(&mut inputs, revision));
        assert!(replaced.is_cancelled() && !current.is_cancelled());
        finish_expansion(&mut inputs, &replaced);
        assert_eq!(take_part(&mut inputs, 2), None);
        assert!(current.is_cancelled());
    }

    #[test]
    fn an_input_above_the_limit_waits_for_the_end_of_a_job() {
        let mut inputs = ExpandedInputs::default();
        load_input(&mut inputs, 1);
        assert!(!inputs.add_input(build_key(1), &build_bundle(2), PART_SIZE_BYTES));
        inputs.retain_jobs(|_| false);
        assert!(inputs.add_input(build_key(1), &build_bundle(2), PART_SIZE_BYTES));
    }
}
