//! Key setup, and the import graph of a party's modules.

mod key_setup;
mod module_graph;
