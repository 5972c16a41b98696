//! Reading code. A state can have millions of small ones, so many are looked up, read and hashed together.

use alloy_primitives::{B256, Bytes};
use larkspur_trie::keccak_all;

use crate::code::{is_small_code, take_code};
use crate::files::{Location, Log, RecordKind, Stretch};
use crate::shared::Shared;
use crate::{Error, Result};

/// So many lookups wait for memory together, and so many hashes fill the processor's lanes. Whoever stops
/// early has read no more than this in vain, and only small codes.
const TOGETHER: usize = 32;

impl Log {
    /// The code with this hash, whose record is at `location`.
    pub(crate) fn read_code(&self, hash: &B256, location: Location) -> Result<Bytes> {
        let mut buffer = vec![0; location.bytes() as usize];
        let body = self.read(location, RecordKind::Code, &mut buffer)?;
        let (found, code) = take_code(&buffer[body])?;
        if found != *hash {
            return Err(Error::replaced(location));
        }
        let start = buffer.len() - code.len();
        Ok(Bytes::from(buffer).slice(start..))
    }
}

impl Shared {
    /// The code with this hash.
    pub(crate) fn code(&self, hash: &B256) -> Result<Option<Bytes>> {
        let locate = || self.index.read().codes().get(hash).copied();
        loop {
            let Some(location) = locate() else { return Ok(None) };
            match self.log.read_code(hash, location) {
                // Compaction has moved it, and removed its file, since it was looked up.
                Err(Error::Damaged(_)) if locate() != Some(location) => {}
                read => return read.map(Some),
            }
        }
    }

    /// The same for each of `hashes`.
    pub(crate) fn codes(&self, hashes: &[B256]) -> impl Iterator<Item = Result<Option<Bytes>>> {
        hashes.chunks(TOGETHER).flat_map(move |hashes| {
            hashes.iter().zip(self.small_codes(hashes)).map(move |(hash, small)| match small {
                Some(code) => Ok(Some(code)),
                None => self.code(hash),
            })
        })
    }

    /// For each of `hashes`, its code if that is small and has been read without any trouble.
    fn small_codes(&self, hashes: &[B256]) -> Vec<Option<Bytes>> {
        let index = self.index.read();
        let records = Vec::from_iter(
            index.codes().get_each(hashes.iter()).map(|(_, record)| record.copied()),
        );
        drop(index);
        let records = Vec::from_iter(records.iter().map(|it| it.filter(|it| is_small_code(*it))));

        let mut codes = vec![None; hashes.len()];
        let mut read = None::<(Stretch, Bytes)>;
        for (at, record) in records.iter().enumerate() {
            let Some(record) = *record else { continue };
            if read.as_ref().is_none_or(|(stretch, _)| !stretch.contains(record)) {
                let next = records[at + 1..].iter().flatten().copied();
                let stretch = Stretch::of(record, next, usize::MAX);
                let mut buffer = vec![0; stretch.bytes()];
                read = stretch.read(&self.log, &mut buffer).then(|| (stretch, buffer.into()));
            }
            if let Some((stretch, buffer)) = &read
                && let Some(body) = stretch.body(&self.log, record, RecordKind::Code, buffer)
            {
                codes[at] = Some(buffer.slice(body));
            }
        }

        let bodies = Vec::from_iter(codes.iter().flatten().map(|code: &Bytes| &code[..]));
        let mut found = keccak_all(&bodies).into_iter();
        for (code, hash) in codes.iter_mut().zip(hashes) {
            if code.is_some() && found.next() != Some(*hash) {
                *code = None;
            }
        }
        codes
    }
}
