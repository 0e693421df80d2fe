//! The HTTP API and the dashboard of one organization.
//!
//! Each handler translates a request into calls of [`quorate_client::NetworkClient`], which holds the
//! organization's key and policy. `docs/http.md` describes the API, its limits and its protections.

mod access;
mod api;
mod dashboard;
mod error;
mod extract;
mod guard;
mod monitoring;
mod server;
mod socket_table;
mod timed_stream;
mod token;
mod upload;

pub use access::{ACCESS_LOG_TARGET, LogConfirmation};
pub use server::{Server, ServerConfig, ServerError};
