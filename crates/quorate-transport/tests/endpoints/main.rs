//! Endpoints on loopback sockets. Durations are asserted as lower bounds only, which load cannot break.

mod black_hole;
mod chain;
mod clients;
mod duplicates;
mod emulation;
mod harness;
mod parties;
mod sockets;
