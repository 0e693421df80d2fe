//! Turns the old parties' shares of a vector into shares of the new parties. `docs/design/resharing.md` has the arguments.
//!
//! Each old party is a [`Dealer`], and shares its own share. The new parties' [`Resharing`] selects 2t+1 dealers,
//! checks that their shares lie on one polynomial, and interpolates their *pieces*. Neither stores anything, so the
//! owner of an [`Item`] makes the new parties keep the same sharing.

mod algebra;
mod attempt;
mod coded;
mod dealer;
mod download;
mod message;
mod receiver;
#[cfg(test)]
mod tests;

pub(crate) use self::algebra::compute_twice;
pub(crate) use self::attempt::scale_query_interval;
pub(crate) use self::dealer::{Dealer, OldShare};
pub(crate) use self::download::ResharedVector;
pub use self::message::{
    Announcements, DealerAnswer, DealerQuery, Item, PartId, Piece, ResharingOutput,
};
pub(crate) use self::receiver::{Resharing, ResharingEvent};
