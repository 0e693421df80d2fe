//! A report's input in a form of which each party stores one d-th. `docs/design/coded-inputs.md` has the protocol.
//!
//! | who | does | with |
//! | --- | --- | --- |
//! | the bank's client | masks the amounts, and signs a header | [`CodedUpload::encode_rows`] |
//! | any party, or the client | cuts the public vector into one piece per party | [`CodedInput::split_public_vector`] |
//! | each party | verifies its piece and its mask share | [`CodedInput::verify_upload`] |
//! | each party | adds up the inputs of a plan | [`CodedAccumulator`] |
//! | each party | derives its share of that sum from its peers' [`Fragment`]s | [`CodedParty`] |

mod hashed_blocks;
mod header;
mod opening;
mod party;
mod sum;
#[cfg(test)]
mod tests;
mod upload;

pub use header::{CodedInput, CodedPiece};
pub use party::{CodedParty, CodedShare, Fault, Fragment};
pub use sum::{CodedAccumulator, CodedSum, CodedTerm};
pub use upload::{Alterations, CodedUpload};

const FIELD: quorate_math::Field = quorate_math::Field::Prime;
const ELEMENT_BYTES: usize = FIELD.get_element_size_bytes();
