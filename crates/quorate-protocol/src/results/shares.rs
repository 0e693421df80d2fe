//! One party's shares of all views of a result, and their stored form.
//!
//! The shares end in a *tag*, `hash(shares) + z`: a linear hash, plus the party's share of a public sharing
//! of zero. Tags are therefore shares too, which has two uses:
//!
//! - If a party's tag lies on the polynomial of t+1 other tags, so do its shares.
//! - A recovered vector has a valid tag only if every helper has used right shares of the same sharing.
//!   Without `z`, that would also hold after a wrong Lagrange weight.
//!
//! A tag is as secret as the shares.

use std::ops::Range;

use bytes::Bytes;
use quorate_circuit::OutputFormat;
use quorate_math::{LinearHash, ShareIndex, compute_share_tag};
use quorate_types::ids::{Digest, PartySet, PlanDigest, encode_value};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// The first byte of a file and of a record.
const FORMAT_VERSION: u8 = 1;

pub(super) const TAG_BYTES: usize = LinearHash::OUTPUT_SIZE_BYTES;
pub(super) type Tag = [u8; TAG_BYTES];

/// The public description of the polynomials of a result. Only shares with equal ones can be combined.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sharing {
    /// The digest of the snapshot that the shares were derived from, or the ID of their last resharing.
    pub snapshot: Digest,
    /// The version of the compiler that made that snapshot.
    pub compiler_version: u32,
    /// The number of layers before that snapshot.
    pub layer_count: u32,
    /// The field and the layout of the views.
    pub format: OutputFormat,
    /// The size of each view.
    pub view_sizes_bytes: Vec<usize>,
}

impl Sharing {
    pub(super) fn compute_digest(&self) -> Digest {
        Digest::from_value("quorate v1 result sharing", self)
    }

    /// Returns the size of one party's shares with their tag.
    pub(crate) fn get_size_bytes(&self) -> usize {
        self.view_sizes_bytes.iter().sum::<usize>() + TAG_BYTES
    }

    /// Compares field elements, which have several encodings.
    pub(super) fn are_tags_equal(&self, mut left: Tag, right: &[u8]) -> bool {
        self.format.get_field().subtract_vector(&mut left, right);
        left == Tag::default()
    }

    fn find_view_range(&self, view: usize) -> Option<Range<usize>> {
        let start = self.view_sizes_bytes.get(..view)?.iter().sum();
        Some(start..start + self.view_sizes_bytes.get(view)?)
    }
}

/// Whose shares they are: the evaluation point and the degree, and the roster that defines them.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owner {
    pub roster: Digest,
    pub threshold: usize,
    /// The value of a [`ShareIndex`].
    pub share_index: usize,
}

impl Owner {
    fn compute_tag(self, sharing: &Sharing, elements: &[u8]) -> Tag {
        let (field, seed) = (sharing.format.get_field(), sharing.compute_digest().0);
        compute_share_tag(
            field,
            &seed,
            (self.threshold, ShareIndex(self.share_index)),
            elements,
        )
    }
}

/// What one party reports about the run of a finished job.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunSummary {
    pub finished_at: Option<Timestamp>,
    pub committee: PartySet,
    pub handoff_counts: Vec<u32>,
}

/// What a party knows of its shares without reading their file.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ResultRecord {
    pub sharing: Sharing,
    pub run: RunSummary,
    pub(super) tag: Tag,
}

impl ResultRecord {
    pub(super) fn encode_record(&self) -> Bytes {
        Bytes::copy_from_slice(&encode_value(&(FORMAT_VERSION, self)))
    }

    pub(super) fn decode_record(data: &[u8]) -> Option<Self> {
        postcard::from_bytes(data.strip_prefix(&[FORMAT_VERSION])?).ok()
    }
}

/// What one party has derived from the last snapshot of a job. [`Sharing`] describes the fields.
pub struct DerivedViews {
    pub(crate) snapshot: Digest,
    pub(crate) compiler_version: u32,
    pub(crate) layer_count: u32,
    pub(crate) format: OutputFormat,
    pub(crate) views: Vec<Zeroizing<Vec<u8>>>,
    pub(crate) run: RunSummary,
}

/// One party's shares of a result.
#[derive(Clone)]
pub struct OutputShares {
    pub(crate) record: ResultRecord,
    /// The views, followed by the tag.
    pub(super) data: Bytes,
}

fn join_secrets(parts: &[&[u8]]) -> Bytes {
    Bytes::from_owner(Zeroizing::new(parts.concat()))
}

impl OutputShares {
    /// Adds the tag.
    pub(super) fn new(owner: Owner, derived: DerivedViews) -> Self {
        let views = Vec::from_iter(derived.views.iter().map(|view| &view[..]));
        let sharing = Sharing {
            snapshot: derived.snapshot,
            compiler_version: derived.compiler_version,
            layer_count: derived.layer_count,
            format: derived.format,
            view_sizes_bytes: views.iter().map(|view| view.len()).collect(),
        };
        let (elements, run) = (join_secrets(&views), derived.run);
        let tag = owner.compute_tag(&sharing, &elements);
        Self {
            record: ResultRecord { sharing, run, tag },
            data: join_secrets(&[&elements, &tag]),
        }
    }

    /// Returns `None` unless `data` has the size of `sharing` and ends in its tag.
    pub(super) fn from_tagged_data(
        owner: Owner,
        sharing: Sharing,
        run: RunSummary,
        data: Bytes,
    ) -> Option<Self> {
        let (elements, &tag) = data.split_last_chunk()?;
        let is_valid = data.len() == sharing.get_size_bytes()
            && sharing.are_tags_equal(owner.compute_tag(&sharing, elements), &tag);
        let record = ResultRecord { sharing, run, tag };
        is_valid.then_some(Self { record, data })
    }

    /// Returns the shares of `view`, if the result has it.
    pub(crate) fn get_view(&self, view: usize) -> Option<Bytes> {
        Some(self.data.slice(self.record.sharing.find_view_range(view)?))
    }

    pub(super) fn encode_file(&self, owner: Owner, plan: PlanDigest) -> Bytes {
        let header = encode_value(&(FORMAT_VERSION, owner, plan, &self.record));
        join_secrets(&[&header, &crc32fast::hash(&header).to_le_bytes(), &self.data])
    }

    /// Returns `None` unless `file` has intact shares of `owner` and `plan`. It may have been corrupted in
    /// memory, where the checksum of the storage layer does not cover it.
    pub(super) fn decode_file(file: &Bytes, owner: Owner, plan: PlanDigest) -> Option<Self> {
        let content = file.strip_prefix(&encode_value(&(FORMAT_VERSION, owner, plan))[..])?;
        let (ResultRecord { sharing, run, .. }, rest) = postcard::take_from_bytes(content).ok()?;
        let checksum = crc32fast::hash(&file[..file.len() - rest.len()]);
        let data = file.slice_ref(rest.strip_prefix(&checksum.to_le_bytes())?);
        Self::from_tagged_data(owner, sharing, run, data)
    }
}
