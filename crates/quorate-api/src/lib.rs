//! What clients and parties exchange: specifications, plans, requests, statements and inputs.

pub mod bundle;
mod client_frame;
pub mod coded_input;
pub mod content_id;
pub mod dealt_bundle;
pub mod input_shares;
pub mod input_terms;
pub mod input_upload;
pub mod job_filter;
pub mod job_id;
pub mod limits;
pub mod list_change;
pub mod mac;
pub mod names;
pub mod pairwise_keys;
pub mod plan;
pub mod policy;
pub mod refusal;
pub mod request;
pub mod roster_change;
pub mod sealed_seeds;
mod sharing_proof;
pub mod specification;
pub mod statement;
pub mod stored_list;
pub mod transfer;
pub mod write_error;
