//! Creates, amends, restates and cancels jobs, and creates their follow-ups.

pub(crate) mod amendment;
pub(crate) mod content;
pub(crate) mod creation;
pub(crate) mod follow_up;
pub(crate) mod options;
pub(crate) mod restatement;
