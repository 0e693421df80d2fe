//! Reads jobs, their status and the health of the cluster.

pub(crate) mod cluster;
mod end_times;
pub(crate) mod follow_ups;
pub(crate) mod job;
pub(crate) mod job_views;
pub(crate) mod listing;
pub(crate) mod status;
pub(crate) mod summary;
pub(crate) mod trace;
mod trace_tables;
pub(crate) mod upgrade;
