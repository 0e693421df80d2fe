//! The module `quorate._native`. The Python files of the package give it types and operators.

#![cfg(feature = "extension")]

mod audit;
mod builder;
mod client;
mod error;
mod list_orders;
mod manifest;
mod program;
mod rows;
mod runtime;
mod tables;
mod tokens;

/// The Rust half of the package `quorate`.
#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        audit::verify_documents,
        builder::Builder,
        client::Client,
        program::Program,
        rows::untrack_row,
        runtime::stop_runtime,
        tables::{Cells, matches_column},
        tokens::Tokens,
    };

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}
