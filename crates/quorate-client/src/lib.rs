//! Job creation, input submission and result retrieval.
