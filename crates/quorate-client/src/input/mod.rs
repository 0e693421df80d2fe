//! Submits a bank's input.

pub(crate) mod amounts_tag;
pub(crate) mod bounds;
mod commit;
mod extra_turns;
pub(crate) mod file_opening;
pub(crate) mod file_submission;
pub(crate) mod gateway;
pub(crate) mod group_floor;
pub(crate) mod late;
pub(crate) mod manifest;
pub(crate) mod parsing_turn;
pub(crate) mod submission;
pub(crate) mod submission_turn;
pub(crate) mod terms;
mod turn_queue;
pub(crate) mod upload;
pub(crate) mod upload_seeds;
