//! Whether a peer may be given another answer.
//!
//! An answer that has been made cannot go to anyone else. So one that the asker could get elsewhere is made only when
//! it can begin soon, at the rate that the sending queue and the link leave this connection.

use std::time::Duration;

use crate::class::Class;
use crate::requests::Service;

/// Any other answer is made while less than this is queued: 20 ms at 100 Mbit/s.
const QUEUED_BYTES: usize = 256 << 10;

/// An answer can begin soon if those before it take less than this, or have fewer bytes than two chunks.
const SOON: Duration = Duration::from_millis(250);
const SOON_BYTES: usize = 32 << 10;

/// Chunks overtake state, of which this much can be queued. More would be chunks that were asked for again.
const OVERTAKEN_BYTES: usize = 3 << 20;

/// What a connection's socket has not taken yet.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unsent {
    /// By [`Class`].
    pub queued_bytes: [usize; 3],
    /// The class and the whole size of what is being written.
    pub writing: Option<(Class, usize)>,
}

impl Unsent {
    /// All that is queued.
    pub fn queued(&self) -> usize {
        self.queued_bytes.iter().sum()
    }

    /// That, and what is being written.
    pub fn bytes(&self) -> usize {
        self.queued() + self.writing.map_or(0, |(_, bytes)| bytes)
    }

    fn bytes_of(&self, class: Class) -> usize {
        let writing = self.writing.filter(|(its, _)| *its == class);
        self.queued_bytes[class as usize] + writing.map_or(0, |(_, bytes)| bytes)
    }
}

/// How much may be [`Unsent`] for one kind of answer to be made.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    /// If it must begin soon, its class and how many bytes of that may be before it.
    soon: Option<(Class, usize)>,
}

impl Room {
    pub(crate) const NONE: Self = Self { soon: Some((Class::State, 0)) };

    pub(crate) fn new(service: Service, allows_busy: bool, rate: f64) -> Self {
        let class = if service == Service::Blocks { Class::Block } else { Class::State };
        let bytes = ((rate * SOON.as_secs_f64()) as usize).max(SOON_BYTES);
        Self { soon: allows_busy.then_some((class, bytes)) }
    }

    /// Whether there is room. With spare memory the next answer is made while the last is written, so that a fast
    /// link is not idle in between.
    pub fn admits(&self, unsent: &Unsent, has_spare_memory: bool) -> bool {
        let bytes = if has_spare_memory { unsent.queued() } else { unsent.bytes() };
        let overtakes = matches!(self.soon, Some((Class::Block, _)));
        bytes < if overtakes { OVERTAKEN_BYTES } else { QUEUED_BYTES }
            && self.soon.is_none_or(|(class, most)| unsent.bytes_of(class) < most)
    }
}
