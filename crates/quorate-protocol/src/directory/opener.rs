//! Verifies and opens one bank's bundle, inside a compute task.

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::Program;

use super::plan::BundleId;
use crate::bundle::{BundleError, OpenedBundle, VerifiedHeader};
use crate::evaluation::InputShares;
use crate::identity::Identity;
use crate::ids::{Digest, PartyId};
use crate::roster::Roster;

#[derive(Clone)]
pub(super) struct BundleOpener {
    pub(super) roster: Arc<Roster>,
    pub(super) identity: Arc<Identity>,
    pub(super) party: PartyId,
    pub(super) program: Arc<Program>,
    pub(super) bank: PartyId,
    /// The digest of the job that the bundle was submitted to.
    pub(super) job: Digest,
}

impl BundleOpener {
    /// Verifies that this party can open `header`, and that it names exactly the parts of `bundle`.
    pub(super) fn verify_bundle(
        &self,
        header: &[u8],
        bundle: &BundleId,
    ) -> Result<(), BundleError> {
        let opened = self.open_header(header)?;
        let expected = (opened.get_parts().iter())
            .map(|part| (part.digest, part.layout.get_size_bytes() as u64));
        let actual = bundle
            .parts
            .iter()
            .map(|part| (part.digest, part.size_bytes));
        expected
            .eq(actual)
            .then_some(())
            .ok_or(BundleError::WrongLayout)
    }

    pub(super) fn open_part(
        &self,
        header: &[u8],
        index: usize,
        part: Bytes,
    ) -> Result<InputShares, BundleError> {
        self.open_header(header)?.open_part(index, part)
    }

    fn open_header(&self, header: &[u8]) -> Result<OpenedBundle, BundleError> {
        let layout = self.program.get_input_layout(self.bank.to_index());
        VerifiedHeader::decode(header, &self.roster, self.bank, self.job, &layout)?.open(
            &self.roster,
            &self.identity,
            self.party,
        )
    }
}
