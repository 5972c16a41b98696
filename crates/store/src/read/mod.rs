//! Reading: held roots, their leaves, and their trie nodes. No read waits for the writer's disk.

mod ahead;
mod codes;
mod cursor;
mod node_pages;
mod nodes;
mod old_blocks;
mod read_trie;
mod reader;
mod sharing;
mod trail;
mod view;

pub use self::ahead::{PartsRead, Scans};
pub use self::cursor::Cursor;
pub use self::old_blocks::OldBlocks;
pub use self::reader::{Reader, Sizes};
pub use self::sharing::Sources;
pub use self::trail::Reach;
pub use self::view::View;
