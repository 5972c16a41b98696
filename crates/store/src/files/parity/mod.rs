//! Parity: mending a bad sector of a file from the rest of that file, and from a small file beside it.
//!
//! This module knows files and sectors, and nothing of what they hold. A file must only grow, and must begin with
//! a header. It is cut into [stripes](stripe), and `NAME.parity` has one [entry] for each stripe. A small file
//! that is written in place has a [mirror] there instead.
//!
//! - Parity is made from the bytes that are being written, and is durable as soon as they are ([`write`]).
//! - Parity is read only after a read has failed, or has given bytes that fail the reader's own check. Mended bytes
//!   must pass that check before they are used or written back ([`mend`]).
//! - A parity file that is missing, torn or another file's mends nothing, and is no damage.
//! - A write for whose parity the disk has no room fails, like one for which it has no room itself.

mod encoder;
mod entry;
mod format_13;
mod growing;
mod mend;
mod mirror;
mod names;
mod stored;
mod stripe;
mod write;

pub(crate) use self::entry::parity_bytes;
pub(super) use self::mend::count_mended;
pub use self::mend::mended_sectors;
pub(super) use self::mirror::open_mirror;
pub(super) use self::names::protected_name;
pub use self::stored::Parity;
pub(super) use self::stored::Protected;
pub(super) use self::write::HeadParity;
pub(crate) use self::write::NewParity;
