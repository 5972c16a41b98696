//! The store's files: what they are called, how records are framed, and how they become durable.
//!
//! Nothing here knows what a page or a trie is.

mod buffers;
mod clone;
mod cut;
mod deltas;
mod device;
mod direct;
mod folder;
mod frozen;
mod header;
mod lock;
mod log;
mod mark;
mod note;
mod os;
mod ownership;
mod parity;
mod parts;
mod pin;
mod prefetch;
mod probe;
mod protect;
mod record;
mod records;
mod retry;
mod scan;
mod snapshot;
mod stretch;
mod system;

pub use self::buffers::mapped_buffer_bytes;
pub(crate) use self::deltas::HeldDeltas;
pub(crate) use self::device::{OnDevice, restore};
pub(crate) use self::folder::{Folder, Name};
pub(crate) use self::frozen::Frozen;
pub use self::header::FORMAT;
pub(crate) use self::header::{HEADER_BYTES, Header};
pub use self::lock::LOCK_FILE;
pub(crate) use self::log::Log;
pub(crate) use self::mark::MarkCopies;
pub(crate) use self::note::Note;
pub use self::os::OsFileSystem;
pub use self::ownership::{is_store_file, is_store_folder};
pub(crate) use self::parity::{NewParity, parity_bytes};
pub use self::parity::{Parity, mended_sectors};
pub(crate) use self::pin::BaseMark;
pub(crate) use self::prefetch::GAP_BYTES;
pub(crate) use self::record::{Location, LogPosition, RecordKind, record_bytes};
pub use self::records::Part;
pub(crate) use self::records::{Records, SharedRecord, SharedRecords};
pub use self::retry::read_either_way;
pub(crate) use self::scan::{Found, Scanner, read_scattered};
pub(crate) use self::snapshot::Snapshot;
pub(crate) use self::stretch::Stretch;
pub(crate) use self::system::SECTOR_BYTES;
pub use self::system::{Cache, File, FileSystem, Lock};
