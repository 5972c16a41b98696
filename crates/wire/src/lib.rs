//! The messages of snap/1, eth and lark/1.
