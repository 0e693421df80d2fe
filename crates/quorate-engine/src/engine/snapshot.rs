//! Checkpoints as they are certified, stored and handed off.
//!
//! The encoding ends with the variables that come unchanged from the job's preparation. They can be
//! most of a snapshot, and a peer that holds the preparation gets only the part before them. The result
//! of a preparation has only such variables, and in memory they are slices of its encoding.

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::stage::VariableId;
use quorate_evaluation::evaluation::{Checkpoint, MaskShares, MaskedVariable};
use quorate_math::Field;
use quorate_types::ids::{Digest, append_encoding, encode_value};
use quorate_types::roster::Roster;
use serde::{Deserialize, Serialize};

use super::attempt::Attempt;
use super::certificate::Certificate;
use super::final_snapshot::split_final_snapshot;
use super::progress::Position;
use super::{Assignment, RandomnessSource};
use crate::preparation::PreparationId;

/// The first byte of an encoded snapshot, on disk and on the wire. The compiler version follows.
const FORMAT_VERSION: u8 = 6;
/// The same layout with dealt masks in plaintext, as release 0.4.0 writes it.
const PLAINTEXT_FORMAT_VERSION: u8 = 5;

/// Dealt masks up to this size are always written to disk.
const SMALL_STATE_BYTES: usize = 1 << 20;

/// Everything that a party needs, besides its keys and the inputs, to continue a job. All secret
/// values in its encoding are masked.
#[derive(Clone, Serialize, Deserialize)]
pub struct Snapshot {
    /// The position in the job.
    pub position: Position,
    /// The masked live state.
    pub checkpoint: Checkpoint,
    /// With dealt randomness, this party's shares of the masks.
    #[serde(skip)]
    pub masks: MaskShares,
    /// The preparation that the computation has started from.
    pub preparation: Option<PreparationId>,
    /// Whether a later stage reads the dealers' bundles. Like them, the snapshot is then not written.
    pub needs_dealers: bool,
}

impl Snapshot {
    /// Returns the state before the first layer.
    pub(crate) fn with_no_layers(attempt: Attempt) -> Self {
        Self {
            position: Position {
                attempt,
                layer: 0,
                is_result: false,
            },
            checkpoint: Checkpoint::default(),
            masks: MaskShares::default(),
            preparation: None,
            needs_dealers: false,
        }
    }

    /// Returns this state before the first layer as that of an attempt with `preparation`.
    pub(crate) fn with_preparation(&self, preparation: PreparationId) -> Self {
        Self {
            preparation: Some(preparation),
            needs_dealers: true,
            ..self.clone()
        }
    }

    /// Returns the snapshot as the base of `attempt`, which may be later than the one that made it.
    pub(crate) fn move_to_attempt(&self, attempt: Attempt) -> Arc<Self> {
        Arc::new(Self {
            position: Position {
                attempt,
                ..self.position
            },
            ..self.clone()
        })
    }

    /// No other result needs the dealers.
    fn is_preparation_result(&self) -> bool {
        self.position.is_result && self.needs_dealers
    }

    /// Returns whether the snapshot is written. One with large masks is skipped unless its
    /// stage made a third of it, so that the writes of a job are proportional to its work. All
    /// parties skip the same ones.
    fn is_persisted(&self) -> bool {
        let last_stage_index = self.checkpoint.revealed.len() as u32 - 1;
        let sum_sizes = |first_stage_index| {
            let masks = self
                .masks
                .0
                .iter()
                .filter(|(label, _)| label.stage_index >= first_stage_index);
            masks.map(|(_, share)| share.len()).sum::<usize>()
        };
        let is_small = sum_sizes(0) <= SMALL_STATE_BYTES.max(3 * sum_sizes(last_stage_index));
        !self.needs_dealers && (self.position.is_result || is_small)
    }

    /// Returns the digest that check votes sign, and that the next stage's transcript starts from.
    pub(crate) fn get_digest(&self, job: &Assignment) -> Digest {
        let scope = (job.plan, job.compiler_version, job.get_key_digest());
        let content = (
            self.position,
            self.checkpoint.get_digest(),
            self.preparation,
            self.needs_dealers,
        );
        Digest::from_value("quorate v5 snapshot", &(scope, content))
    }
}

/// A snapshot with proof that all layers before it passed the integrity check, so that one copy
/// from any source is enough.
#[derive(Clone)]
pub struct CertifiedSnapshot {
    /// The snapshot.
    pub snapshot: Arc<Snapshot>,
    /// That of the job.
    pub compiler_version: u32,
    /// The proof.
    pub certificate: Certificate,
    /// What is written to disk, if anything: the encoding of both, followed by any dealt masks.
    pub disk_form: Option<Bytes>,
    /// For the result of a preparation, the encoding that holds its variables.
    pub(super) shared_encoding: Option<Bytes>,
}

impl CertifiedSnapshot {
    /// Encodes `snapshot` with the `certificate` of its digest. Returns `None` if this party's dealt
    /// masks contradict the certificate.
    pub(crate) fn new(
        snapshot: Arc<Snapshot>,
        certificate: Certificate,
        job: &Assignment,
    ) -> Option<Self> {
        let mut public = Self {
            snapshot,
            compiler_version: job.compiler_version,
            certificate,
            disk_form: None,
            shared_encoding: None,
        };
        if public.snapshot.is_preparation_result() {
            (public, _) = Self::decode_public(&public.encode_for_peer(false), None)?;
        }
        public.add_disk_form(&*job.randomness)
    }

    /// Sets [`Self::disk_form`]. Returns `None` if this party's dealt masks contradict the certificate.
    pub(crate) fn add_disk_form(mut self, randomness: &dyn RandomnessSource) -> Option<Self> {
        if !randomness.has_valid_masks(&self.snapshot, &self.certificate) {
            return None;
        }
        self.disk_form = (self.snapshot.is_persisted())
            .then(|| randomness.append_masks(self.encode_for_peer(false), &self.snapshot));
        Some(self)
    }

    /// Returns the field of the dealt masks.
    pub(crate) fn get_mask_field(&self) -> Field {
        (self.snapshot.checkpoint).get_mask_field(self.certificate.claim.field)
    }

    /// Returns the encoding for a peer, without the prepared variables if it `has_preparation`.
    pub(crate) fn encode_for_peer(&self, has_preparation: bool) -> Bytes {
        if let Some(encoding) = &self.shared_encoding {
            return encoding.clone();
        }
        let mut head = Snapshot::clone(&self.snapshot);
        let prepared = match head.is_preparation_result() {
            true => std::mem::take(&mut head.checkpoint.variables),
            false => head.checkpoint.take_prepared_variables(),
        };
        let (ids, variables): (Vec<_>, Vec<_>) = prepared.into_iter().unzip();
        let head = encode_value(&(
            FORMAT_VERSION,
            self.compiler_version,
            &self.certificate,
            head,
            ids,
        ));
        match has_preparation || variables.is_empty() {
            true => head.into(),
            false => append_encoding(&head, &variables).into(),
        }
    }

    /// Decodes a snapshot. Returns `None` unless it has the job's compiler version and a valid certificate.
    /// `prepared_state`
    /// supplies the prepared variables if `data` omits them. Dealt masks follow if it `is_stored`.
    pub(crate) fn decode_verified(
        data: &Bytes,
        assignment: &Assignment,
        roster: &Roster,
        prepared_state: Option<&Checkpoint>,
        is_stored: bool,
    ) -> Option<Self> {
        let (public, rest) = Self::decode_public(data, prepared_state)?;
        let (snapshot, certificate) = (&public.snapshot, &public.certificate);
        let is_valid = public.compiler_version == assignment.compiler_version
            && certificate.claim.digest == snapshot.get_digest(assignment)
            && certificate.is_valid(assignment, snapshot.position.attempt, roster);
        let public = is_valid.then_some(public)?;
        (assignment.randomness).restore_masks(public, is_stored.then_some(&rest))
    }

    /// Decodes the result of [`Self::encode_for_peer`] without verifying it, and returns the bytes after it.
    fn decode_public(data: &Bytes, prepared_state: Option<&Checkpoint>) -> Option<(Self, Bytes)> {
        let (compiler_version, content) = decode_prefix(data)?;
        let ((certificate, mut snapshot, ids), rest): (
            (Certificate, Snapshot, Vec<VariableId>),
            _,
        ) = postcard::take_from_bytes(content).ok()?;
        let rest = data.slice_ref(rest);
        let (variables, rest) = if ids.is_empty() || rest.is_empty() {
            let find_variable = |id| prepared_state?.variables.get(id).cloned();
            (ids.iter().map(find_variable).collect::<Option<_>>()?, rest)
        } else {
            MaskedVariable::decode_slices(rest)?
        };
        (snapshot.checkpoint.variables).extend(ids.into_iter().zip(variables));
        let public = Self {
            shared_encoding: (snapshot.is_preparation_result()).then(|| data.clone()),
            snapshot: Arc::new(snapshot),
            compiler_version,
            certificate,
            disk_form: None,
        };
        Some((public, rest))
    }

    /// Adds this party's dealt `masks`, if they are complete and agree with the certificate.
    pub(crate) fn with_masks(
        mut self,
        randomness: &dyn RandomnessSource,
        masks: MaskShares,
    ) -> Option<Self> {
        Arc::make_mut(&mut self.snapshot).masks = masks;
        self.add_disk_form(randomness)
    }
}

/// Returns the offset in an encoded snapshot from which it is the same at all parties.
pub(crate) fn find_certificate_end(data: &[u8]) -> Option<usize> {
    let (_, rest) = postcard::take_from_bytes::<Certificate>(decode_prefix(data)?.1).ok()?;
    Some(data.len() - rest.len())
}

/// Returns whether the stored snapshot `data` is the last one of its job. It verifies nothing.
pub fn is_result_snapshot(data: &[u8]) -> bool {
    decode_prefix(data).is_some_and(|(_, content)| {
        postcard::from_bytes::<(Certificate, Position)>(content)
            .is_ok_and(|(_, position)| position.is_result)
    })
}

/// Returns the compiler version of an encoded snapshot, and the remaining bytes.
fn decode_prefix(data: &[u8]) -> Option<(u32, &[u8])> {
    let data = split_final_snapshot(data).map_or(data, |(_, snapshot)| snapshot);
    match data.split_first()? {
        (&(PLAINTEXT_FORMAT_VERSION | FORMAT_VERSION), content) => {
            postcard::take_from_bytes(content).ok()
        }
        _ => None,
    }
}
