//! Turning a file's bytes into entries, as the bytes are written. It holds one stripe in memory.

use super::growing::Growing;
use super::stripe::Heading;
use crate::files::Part;

pub(super) struct Encoder {
    /// The heading of the stripe that is being filled.
    heading: Heading,
    /// That stripe's bytes come first.
    buffer: Vec<u8>,
    growing: Growing,
    /// The entries of earlier stripes that have not been taken.
    entries: Vec<u8>,
}

impl Encoder {
    pub(super) fn new(sector_bytes: usize) -> Self {
        Self {
            heading: Heading::first(sector_bytes),
            buffer: Vec::new(),
            growing: Growing::default(),
            entries: Vec::new(),
        }
    }

    /// Takes the memory for a whole stripe at once, so that no later write needs any for it.
    pub(super) fn reserve_stripe(&mut self) {
        self.buffer.reserve_exact(self.heading.full_stripe_bytes());
    }

    pub(super) fn push(&mut self, bytes: &[u8]) {
        self.push_with(bytes.len(), |start, out| out.copy_from_slice(&bytes[start..][..out.len()]));
    }

    pub(super) fn push_parts(&mut self, parts: &[Part]) {
        for part in parts {
            self.push_with(part.len(), |start, out| part.copy_to(start, out));
        }
    }

    /// Takes `len` bytes, which `copy` gives from any start. A full stripe waits for the next byte, so that the
    /// last stripe is never empty.
    fn push_with(&mut self, len: usize, copy: impl Fn(usize, &mut [u8])) {
        let stripe_bytes = self.heading.full_stripe_bytes();
        let mut done = 0;
        while done < len {
            if self.heading.len == stripe_bytes {
                self.heading.put_entry(&self.heading.parts(&self.buffer), &mut self.entries);
                self.heading.stripe += 1;
                self.heading.len = 0;
                self.growing = Growing::default();
            }
            let start = self.heading.len;
            let end = stripe_bytes.min(start + len - done);
            if self.buffer.len() < end {
                let room = end.next_power_of_two().min(stripe_bytes);
                self.buffer.reserve_exact(room - self.buffer.len());
                self.buffer.resize(end, 0);
            }
            copy(done, &mut self.buffer[start..end]);
            done += end - start;
            self.heading.len = end;
            if let Some(label) = self.buffer.first_chunk().filter(|_| self.heading.stripe == 0) {
                self.heading.label = *label;
            }
        }
    }

    /// The entries of the stripes that have been finished since the last call.
    pub(super) fn take_entries(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.entries)
    }

    /// The entry of the stripe that is being filled, as it is now.
    pub(super) fn open_entry(&mut self, is_last: bool) -> Vec<u8> {
        let mut entry = Vec::new();
        let heading = Heading { is_last, ..self.heading };
        heading.put_entry(&self.growing.parts(&heading, &self.buffer[..heading.len]), &mut entry);
        entry
    }
}
