//! Readers of what formats 10 to 12 have written, and this version no longer writes.

pub(crate) mod pages;
