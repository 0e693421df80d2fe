//! The party process: event loop, compute pool and durable storage.

mod pool;
pub mod storage;
