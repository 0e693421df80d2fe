//! What a client uses of its host: the environment, caches, threads and progress reports.

pub(crate) mod api_tokens;
pub(crate) mod config_files;
pub(crate) mod disk_cache;
pub(crate) mod environment;
pub(crate) mod list_cache;
pub(crate) mod local_steps;
pub(crate) mod progress;
