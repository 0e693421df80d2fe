//! With PRSS, turns a sum of coded inputs into shares of degree t, range by range.
//!
//! The sum is `x = y + r(0)`, with the public vector `y` and the mask shares `r(i)`. The parties open `x - m`:
//!
//! ```text
//! i sends j   symbol j of  r(i) - m(i) + Z(i),  and the checksums of m(i)
//! j sends all piece j of y plus the opened symbol, which is piece j of x - m,  and the checksums of x - m
//! i decodes   x - m from d pieces, and adds m(i)
//! ```
//!
//! `m` is a uniform sharing of degree t, and `Z` one of zero, of degree 2t. Their keys derive from the ID of the sum,
//! which determines `x` and `r`. So they cover one value, whichever plans have that sum. The checksums of `m` are the
//! difference of two public values, and with t shares they determine all other shares.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use quorate_circuit::machine::Buffer;
use quorate_math::{BlockLayout, PrssKeys, TagHashes, reconstruct_checked, reconstruct_vector};
use quorate_types::ids::{Digest, PartyId, encode_value};

use super::hashed_blocks::HashedBlocks;
use super::party::{SumRange, select_fragments};
use super::sum::{MASK_SHARE, PIECE};
use super::{CodedParty, CodedSum, ELEMENT_BYTES, FIELD, Fault, Fragment};

impl CodedSum {
    /// Returns the name and the keys of this sum's opening under `epoch_keys`.
    pub fn derive_opening(&self, epoch_keys: &PrssKeys) -> (Digest, PrssKeys) {
        let id = Digest::from_value(
            "quorate v6 opening of a coded sum",
            &(self.id, epoch_keys.get_setup_digest()),
        );
        (id, epoch_keys.derive_keys(&encode_value(&id)))
    }
}

impl CodedParty {
    /// Returns this party's share of the symbol of each party, for one `range` of `sum`.
    pub fn compute_symbols(
        &self,
        (sum, keys): (&CodedSum, &PrssKeys),
        range: usize,
    ) -> Result<Vec<Fragment>, Fault> {
        let SumRange {
            layout,
            blocks: mask_share,
            ..
        } = self.copy_range(sum, MASK_SHARE, range)?;
        let (random, mut masks) = (
            expand_mask(keys, layout, range),
            Buffer::new(mask_share.data.len()),
        );
        let checksums = Bytes::from(TagHashes::with_checksum(layout).compute_tags(&random));
        keys.add_zero_shares(FIELD, range as u64, 0, &mut masks);
        FIELD.subtract_vector(&mut masks, &random);
        // From here on, no client can predict the checksum of any error.
        let masked = self.add_blocks(layout, masks, &mask_share);
        self.verify_hashes(layout, &masked)?;
        let symbols = self.scheme.encode_pieces(&masked.data).into_iter();
        Ok(Vec::from_iter(symbols.map(|symbol| {
            Fragment::new(symbol.into_owned().into(), checksums.clone())
        })))
    }

    /// Returns this party's piece of one `range` of the masked `sum`, from 2t+1 or more shares of its symbol.
    pub fn open_symbol(
        &self,
        sum: &CodedSum,
        range: usize,
        shares: &BTreeMap<PartyId, Fragment>,
    ) -> Result<Fragment, Fault> {
        let SumRange {
            layout,
            checksums,
            blocks: piece,
        } = self.copy_range(sum, PIECE, range)?;
        let (hashes, threshold) = (
            TagHashes::with_checksum(layout),
            self.keys.parameters.threshold,
        );
        let sum_checksums = self.scheme.open_tags(&checksums);
        let (well_formed, malformed): (Vec<_>, Vec<_>) = shares.iter().partition(|(_, share)| {
            (share.data.len(), share.checksums.len()) == (piece.data.len(), sum_checksums.len())
                && share.is_intact()
        });
        self.verify_hashes(layout, &piece)?;
        let piece_tag = hashes.compute_tags(&piece.data);
        let tagged_shares = well_formed.iter().map(|&(sender, share)| {
            (
                sender.to_share_index(),
                share,
                hashes.compute_tags(&share.data),
            )
        });
        // The first quorum passes unless a share is wrong. There are at most 1,287, and each takes only the tags.
        let (quorum, checksums) = (Vec::from_iter(tagged_shares)
            .iter()
            .combinations(2 * threshold + 1))
        .find_map(|quorum| {
            let mask_checksums = Vec::from_iter(
                quorum
                    .iter()
                    .map(|(sender, share, _)| (*sender, &share.checksums[..])),
            );
            let mut checksums = sum_checksums.clone();
            FIELD.subtract_vector(
                &mut checksums,
                &reconstruct_checked(FIELD, threshold, &mask_checksums).ok()?,
            );
            let tags = Vec::from_iter(quorum.iter().map(|(sender, _, tag)| (*sender, &tag[..])));
            let mut tag = reconstruct_vector(FIELD, 2 * threshold, &tags).ok()?;
            FIELD.add_vector(&mut tag, &piece_tag);
            let shares = quorum
                .iter()
                .map(|&&(sender, share, _)| (sender, &share.data[..]));
            (tag == self.scheme.encode_piece(&checksums, self.get_share_index()))
                .then(|| (Vec::from_iter(shares), checksums))
        })
        .ok_or_else(|| match well_formed.len() > 2 * threshold {
            true => Fault::Senders(shares.keys().copied().collect()),
            false => Fault::Senders(malformed.iter().map(|(sender, _)| **sender).collect()),
        })?;
        let symbol =
            reconstruct_vector(FIELD, 2 * threshold, &quorum).map_err(|_| Fault::OwnSum)?;
        let masked = self.add_blocks(layout, symbol.into(), &piece);
        let fragment = Fragment::new(Bytes::copy_from_slice(&masked.data), checksums.into());
        self.verify_hashes(
            layout,
            &HashedBlocks {
                data: fragment.data.to_vec().into(),
                ..masked
            },
        )?;
        (self
            .has_masked_checksum(&hashes, self.keys.party, &fragment)
            .then_some(fragment))
        .ok_or(Fault::OwnSum)
    }

    /// Returns this party's shares of degree t of the rows in one `range` of a sum with `layout`, from d or more
    /// results of [`Self::open_symbol`].
    pub fn unmask_rows(
        &self,
        (layout, keys): (BlockLayout, &PrssKeys),
        range: usize,
        pieces: &BTreeMap<PartyId, Fragment>,
    ) -> Result<Buffer, Fault> {
        let layout = layout.select_range(range);
        let hashes = TagHashes::with_checksum(layout);
        // A piece verifies only some of the checksums that it comes with, so d senders must agree on them.
        let mut attempts =
            (pieces.values().map(|piece| &piece.checksums).unique()).map(|checksums| {
                select_fragments(self.scheme.get_dimension(), pieces, |sender, piece| {
                    (piece.checksums == checksums
                        && self.has_masked_checksum(&hashes, sender, piece)
                        && piece.is_intact())
                    .then_some(piece)
                })
            });
        let fault = Fault::Senders(pieces.keys().copied().collect());
        let selected = attempts.find_map(Result::ok).ok_or(fault)?;
        let mut blocks = Buffer::new(layout.block_count * layout.get_block_bytes());
        let symbols = Vec::from_iter(
            selected
                .iter()
                .map(|(sender, piece)| (*sender, &piece.data[..])),
        );
        self.scheme
            .write_public_part(self.get_share_index(), &symbols, &mut blocks)
            .map_err(|_| fault)?;
        if !hashes.has_tags(&blocks, &selected[0].1.checksums) {
            return Err(fault);
        }
        FIELD.add_vector(&mut blocks, &expand_mask(keys, layout, range));
        let mut rows = Buffer::new(layout.row_count * ELEMENT_BYTES);
        layout.write_rows(&blocks, &mut rows);
        Ok(rows)
    }

    /// Returns `data` plus `term`, with the hashes that this sum should have.
    fn add_blocks(&self, layout: BlockLayout, data: Buffer, term: &HashedBlocks) -> HashedBlocks {
        let mut sum = HashedBlocks::new(&self.secret_hash, Some(layout), data);
        FIELD.add_vector(&mut sum.data, &term.data);
        FIELD.add_vector(&mut sum.hashes, &term.hashes);
        sum
    }

    /// Returns whether `piece` matches the checksums that it comes with, as the piece of `sender`.
    fn has_masked_checksum(&self, hashes: &TagHashes, sender: PartyId, piece: &Fragment) -> bool {
        piece.checksums.len() == self.scheme.get_dimension() * ELEMENT_BYTES
            && hashes.has_tags(
                &piece.data,
                &self
                    .scheme
                    .encode_piece(&piece.checksums, sender.to_share_index()),
            )
    }
}

/// Returns this party's share of `m` for the range with `index` and `layout`. It covers the pads too.
fn expand_mask(keys: &PrssKeys, layout: BlockLayout, index: usize) -> Buffer {
    let mut mask = Buffer::new(layout.block_count * layout.get_block_bytes());
    keys.add_random_elements(FIELD, index as u64, 0, &mut mask);
    mask
}
