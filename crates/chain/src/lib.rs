//! The network file, signed headers and blocks.
