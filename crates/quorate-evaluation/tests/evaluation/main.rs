//! Runs stages on the shares of several parties, in one process and in lock step.

mod carried_state;
mod chunked_report;
mod cluster;
mod conversion_mask;
mod corrupted_share;
mod corruption;
mod dealing;
mod dealt_report;
mod filtered_report;
mod fixture;
mod integrity;
mod lifecycle;
mod packed_preparation;
mod permutation;
mod prepared_mask;
mod prepared_report;
mod privacy;
mod programs;
mod report;
mod report_job;
mod report_limits;
mod utilization_memory;
