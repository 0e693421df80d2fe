//! The encoding of a bundle in a transfer.

use bytes::Bytes;
use quorate_math::{CodedScheme, SharingParameters};
use quorate_types::ids::{PartyId, append_encoding};

use serde::Deserialize;

use super::packing::PackedPart;
use crate::coded_input::CodedInput;

/// The content of a transfer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BundleData {
    /// The postcard encoding of the signed header.
    pub header: Bytes,
    /// One list of parts for every receiver, or with dealt randomness a list for each party.
    pub part_lists: Vec<Vec<Bytes>>,
}

impl BundleData {
    /// Returns one encoding with all lists of the output of [`Self::into_payloads`].
    pub fn join_payloads(payloads: &[Bytes]) -> Bytes {
        if let [payload] = payloads {
            return payload.clone();
        }
        let bundles = Vec::from_iter(payloads.iter().filter_map(Self::from_payload));
        let lists = bundles.iter().flat_map(|bundle| &bundle.part_lists);
        let header = bundles.first().map(|bundle| bundle.header.clone());
        encode_lists(&header.unwrap_or_default(), lists)
    }

    /// Returns one encoding for each list.
    pub fn into_payloads(self) -> Vec<Bytes> {
        let encode_list = |list| encode_lists(&self.header, [&list]);
        self.part_lists.into_iter().map(encode_list).collect()
    }

    /// Returns one encoding of `payload` for all parties, or one for each. A coded input gets its pieces here,
    /// unless they all equal its public vector.
    pub fn split_payload(payload: Bytes, parameters: SharingParameters) -> Option<Vec<Bytes>> {
        let has_pieces = Self::is_coded(&payload) && CodedScheme::compute_dimension(parameters) > 1;
        if decode_lists(&payload)?.1.len() == 1 && !has_pieces {
            return Some(vec![payload]);
        }
        let bundle = Self::from_payload(&payload)?.split_public_vector(parameters);
        [1, parameters.party_count]
            .contains(&bundle.part_lists.len())
            .then(|| bundle.into_payloads())
    }

    /// Returns whether `payload` is a coded input, whose split encodes a piece for each party.
    pub fn is_coded(payload: &[u8]) -> bool {
        decode_lists(payload).is_some_and(|(header, _)| CodedInput::is_coded(header))
    }

    /// Replaces the public vector of a coded input by one piece per party, and changes no other bundle.
    fn split_public_vector(self, parameters: SharingParameters) -> Self {
        let find_pieces = || {
            let [public] = self.part_lists.as_array::<1>()?[0].as_array()?;
            CodedInput::is_coded(&self.header).then_some(())?;
            CodedInput::split_public_vector(&self.header, &CodedScheme::new(parameters), public)
                .ok()
        };
        match find_pieces() {
            Some(pieces) => Self {
                part_lists: pieces.into_iter().map(|piece| vec![piece]).collect(),
                ..self
            },
            None => self,
        }
    }

    /// Decodes `payload`. Only the parts that were not packed keep it in memory.
    pub fn from_payload(payload: &Bytes) -> Option<Self> {
        let (header, lists) = decode_lists(payload)?;
        let unpack_list = |list: &PartList| list.iter().map(|part| part.to_part(payload)).collect();
        Some(Self {
            header: Bytes::copy_from_slice(header),
            part_lists: lists.iter().map(unpack_list).collect::<Option<_>>()?,
        })
    }

    /// Returns the header and the parts of `party`, with its piece in place of the public vector of a coded input.
    pub fn to_blobs(&self, scheme: &CodedScheme, party: PartyId) -> Vec<Bytes> {
        let parts = self.get_parts(party).unwrap_or_default();
        if let [public] = parts
            && let Ok(piece) = CodedInput::cut_piece(&self.header, scheme, public, party)
        {
            return vec![self.header.clone(), piece];
        }
        [std::slice::from_ref(&self.header), parts].concat()
    }

    /// Returns the parts that `party` stores.
    pub fn get_parts(&self, party: PartyId) -> Option<&[Bytes]> {
        select_list(&self.part_lists, party)
    }

    /// Returns the sizes of the header and of the parts of `party` in `payload`, without unpacking them.
    pub fn list_blob_sizes(payload: &[u8], party: PartyId) -> Option<Vec<usize>> {
        let (header, lists) = decode_lists(payload)?;
        let parts = select_list(&lists, party).unwrap_or_default();
        let part_sizes = parts.iter().map(PackedPart::get_size_bytes);
        Some(std::iter::once(header.len()).chain(part_sizes).collect())
    }
}

fn select_list<Part>(lists: &[Vec<Part>], party: PartyId) -> Option<&[Part]> {
    match lists {
        [list] => Some(list),
        lists => lists.get(party.to_index()).map(Vec::as_slice),
    }
}

type PartList<'a> = Vec<PackedPart<&'a [u8]>>;

fn encode_lists<'a>(header: &Bytes, lists: impl IntoIterator<Item = &'a Vec<Bytes>>) -> Bytes {
    let pack_list = |list: &Vec<_>| Vec::from_iter(list.iter().map(PackedPart::from_part));
    append_encoding(
        &[],
        &(header, Vec::from_iter(lists.into_iter().map(pack_list))),
    )
    .into()
}

/// Checks each count before it allocates, since an empty part has two bytes and its handle has 32.
fn decode_lists(payload: &[u8]) -> Option<(&[u8], Vec<PartList<'_>>)> {
    let mut input = postcard::Deserializer::from_bytes(payload);
    let header = Deserialize::deserialize(&mut input).ok()?;
    let is_allowed = |count: &usize| *count <= crate::limits::MAX_BUNDLE_PART_COUNT;
    let mut lists = Vec::new();
    for _ in 0..usize::deserialize(&mut input).ok().filter(is_allowed)? {
        let part_count = usize::deserialize(&mut input).ok().filter(is_allowed)?;
        let parts = (0..part_count).map(|_| Deserialize::deserialize(&mut input).ok());
        lists.push(parts.collect::<Option<_>>()?);
    }
    (input.finalize().ok()?.is_empty()).then_some((header, lists))
}
