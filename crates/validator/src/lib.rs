//! What a validator needs without a node: the [`BlockFile`] that signers pass on, and the [`Record`] that keeps a key
//! from signing a number twice. Nothing here reads or writes a file.

mod block_file;
mod record;

pub use block_file::{BadBlockFile, BlockFile, check_header, decode_header};
pub use record::{BadRecord, Consent, Record, Refusal};
