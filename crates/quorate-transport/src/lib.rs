//! Prioritized messages over mutual TLS, with optional link emulation.
