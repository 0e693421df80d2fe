//! Pseudorandom secret sharing (Cramer, Damgard and Ishai, 2005) for up to 13 parties.
//!
//! Each t-subset T has a seed that all parties outside T hold. With `r_T` the keystream of that
//! seed and `f_T` a degree-t polynomial that vanishes on T, a random sharing is `sum_T r_T f_T`.
//!
//! Sharings of zero deviate from the paper, which needs t keystreams per subset. They are
//! `sum_V r_V x prod_{v in V}(v - x)` over a small family of (2t-1)-subsets V, and the key of V is
//! a hash of the seeds of all t-subsets of V. A coalition T lacks exactly the keys of the V that
//! contain T; the family is chosen so that their polynomials span all t dimensions that T must
//! not know.

mod binary_sum;
mod key_set;
mod keys;
mod prime_sum;
mod subset;
mod zero_family;

pub use keys::{PrssDealer, PrssError, PrssKeys, PrssSeed};
pub(crate) use prime_sum::PrimeSum;
pub use subset::{Subset, list_held_subsets, list_subsets};
pub use zero_family::list_zero_subsets;
