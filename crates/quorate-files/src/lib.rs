//! Counterparty lists, exposure files and result tables.
