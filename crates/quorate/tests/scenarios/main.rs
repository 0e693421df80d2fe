//! Real clients and parties on an in-memory network, under a fake clock.

#![allow(clippy::unwrap_used)]

mod amendment_disclosure;
mod amendments;
mod archive;
mod blob_retention;
mod cluster;
mod completeness;
mod creation;
mod earlier_archive_entries;
mod faulty_party;
mod follow_ups;
mod forgery;
mod held_inputs;
mod key_epochs;
mod limits;
mod members;
mod packed_ranking;
mod packet_filter;
mod partial_uploads;
mod recovery;
mod repair;
mod results;
mod retention_period;
mod roles;
mod series;
mod series_results;
mod slot_requests;
mod snapshot_files;
mod stalls;
mod submission;
mod submission_traffic;
mod transient_refusals;
mod unconfirmed_clocks;
mod upgrade;
mod world;
