//! The families of (2t-1)-subsets whose keys generate sharings of zero.

use super::subset::{Subset, list_subsets_of_size};
use crate::SharingParameters;

/// Returns the family for `parameters`, or none if the cluster is too large for PRSS.
pub fn list_zero_subsets(parameters: SharingParameters) -> Vec<Subset> {
    list_subsets_of_size(parameters, 2 * parameters.threshold - 1)
}
