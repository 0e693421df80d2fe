//! Creates, amends, restates and cancels jobs.

pub(crate) mod amendment;
pub(crate) mod content;
pub(crate) mod creation;
pub(crate) mod options;
pub(crate) mod restatement;
