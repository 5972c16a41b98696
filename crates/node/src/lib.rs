//! The Larkspur node.
