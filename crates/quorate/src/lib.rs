//! What the `quorate` command shares with tests and benchmarks: control of a cluster of local
//! processes, and generated data with its cleartext result.

pub mod cluster;
pub mod dataset;
