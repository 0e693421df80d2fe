//! Tests that drive real party processes through the `quorate` binary.

// The helpers are test code too, but `allow-unwrap-in-tests` covers only `#[test]` functions.
#![allow(clippy::unwrap_used)]

mod abandoned_changes;
mod audit_export;
mod audit_files;
mod banks;
mod command;
mod command_timeouts;
mod commands;
mod consortium;
mod containers;
mod corrections;
mod dealt;
mod default_policy;
mod deployment;
mod disaster_recovery;
mod disks;
mod faults;
mod harness;
mod holders;
mod http;
mod http_access;
mod http_cache;
mod http_following;
mod http_refusals;
mod http_server;
mod http_tokens;
mod input_options;
mod key_rotation;
mod late_inputs;
mod lifecycle;
mod list_programs;
mod members;
mod monitoring;
mod network;
mod options;
mod overflow;
mod party_changes;
mod privacy;
mod programs;
mod refused_requests;
mod removed_parties;
mod report_sets;
mod resources;
mod restored_epochs;
mod results;
mod retirement_confirmations;
mod roster_following;
mod running_clients;
mod seal_conditions;
mod series_results;
mod submission_traffic;
mod submissions;
mod upgrade;
mod utilization;
