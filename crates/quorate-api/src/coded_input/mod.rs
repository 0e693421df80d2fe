//! A report's input in a form of which each party stores one d-th. `docs/coded-inputs.md` has the protocol.
//!
//! | who | does | with |
//! | --- | --- | --- |
//! | the bank's client | masks the amounts, and signs a header | [`CodedUpload::encode_rows`] |
//! | any party, or the client | cuts the public vector into one piece per party | [`CodedInput::split_public_vector`] |
//! | each party | verifies its piece and its mask share | [`CodedInput::verify_upload`] |
//! | each party | adds up the inputs of a plan, and decodes its share of degree 2t | [`CodedParty`] |

mod header;
mod party;
mod sum;
#[cfg(test)]
mod tests;
mod upload;

pub use header::{CodedInput, CodedPiece};
pub use party::{CodedParty, CodedShare, Fragment, HeaderTerms};
pub use sum::{BlockSum, HashedBlocks};
pub use upload::CodedUpload;

const FIELD: quorate_math::Field = quorate_math::Field::Prime;
const ELEMENT_BYTES: usize = FIELD.get_element_size_bytes();
