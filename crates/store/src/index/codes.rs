//! Where each code is, by its hash.
//!
//! A state can have millions of codes, and a download looks each up several times. So a lookup takes one or two
//! misses of the processor's cache, and a pass over all locations reads nothing else. It grows in small steps:
//! one table would take three times its size for a moment whenever it doubled, and hold up every reader meanwhile.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::hint::black_box;
use std::ops::RangeInclusive;

use alloy_primitives::B256;
use alloy_primitives::map::DefaultHashBuilder;
use hashbrown::HashTable;

use crate::files::Location;

/// With ten million codes, one of so many tables doubles in about a millisecond.
const TABLES: usize = 256;

/// The codes in one chunk of the list, which then has 176 KiB.
const CHUNK_CODES: usize = 4096;

/// Lookups whose misses overlap. More would push each other out of the first cache.
const FOUND_TOGETHER: usize = 64;

/// A map from hashes to locations, in no particular order. It takes 50 to 56 bytes for each code.
pub(crate) struct Codes {
    list: List,
    /// Indexes into the list.
    tables: Box<[HashTable<u32>]>,
    /// It has a random seed, so that nobody can make codes that collide.
    hasher: DefaultHashBuilder,
}

/// Every chunk but the last is full, and none is empty.
#[derive(Debug, Default)]
struct List(Vec<Chunk>);

#[derive(Debug, Default)]
struct Chunk {
    hashes: Vec<B256>,
    locations: Vec<Location>,
}

impl Default for Codes {
    fn default() -> Self {
        let tables = vec![HashTable::new(); TABLES].into();
        Self { list: List::default(), tables, hasher: DefaultHashBuilder::default() }
    }
}

impl std::fmt::Debug for Codes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

impl Codes {
    pub(crate) fn len(&self) -> usize {
        self.list.len()
    }

    pub(crate) fn get(&self, hash: &B256) -> Option<&Location> {
        let (chunk, at) = split(self.find(hash)?);
        Some(&self.list.0[chunk].locations[at])
    }

    pub(crate) fn contains_key(&self, hash: &B256) -> bool {
        self.find(hash).is_some()
    }

    /// Each of `hashes` with its location.
    pub(crate) fn get_each<'a>(
        &'a self,
        mut hashes: impl Iterator<Item = &'a B256>,
    ) -> impl Iterator<Item = (&'a B256, Option<&'a Location>)> {
        let next_few = move || {
            let few = Vec::from_iter(hashes.by_ref().take(FOUND_TOGETHER));
            self.prefetch(few.iter().copied());
            (!few.is_empty()).then_some(few)
        };
        std::iter::from_fn(next_few).flatten().map(|hash| (hash, self.get(hash)))
    }

    /// Those of `hashes` that it lacks.
    pub(crate) fn lacking<'a>(
        &'a self,
        hashes: impl Iterator<Item = &'a B256>,
    ) -> impl Iterator<Item = &'a B256> {
        self.get_each(hashes).filter(|(_, location)| location.is_none()).map(|(hash, _)| hash)
    }

    /// Brings what lookups of these will read into the processor's cache. Each step is taken for all of them
    /// before the next, and decides nothing by what it loads, so that their misses overlap.
    pub(crate) fn prefetch<'a>(&self, hashes: impl Iterator<Item = &'a B256>) {
        let likeliest = |hash| {
            let key = key_of(&self.hasher, hash);
            self.tables[table_of(key)].iter_hash(key).next()
        };
        let places = Vec::from_iter(hashes.filter_map(likeliest));
        for index in places {
            black_box(self.list.hash(*index)[0]);
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&B256, &Location)> {
        self.list.0.iter().flat_map(|chunk| chunk.hashes.iter().zip(&chunk.locations))
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &B256> {
        self.iter().map(|(hash, _)| hash)
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &Location> {
        self.iter().map(|(_, location)| location)
    }

    /// All numbers of files, in ranges that end as soon as they have `count` codes.
    pub(crate) fn portions(&self, count: usize) -> Vec<RangeInclusive<u32>> {
        let mut files = BTreeMap::<u32, usize>::new();
        for chunk in &self.list.0 {
            for run in chunk.locations.chunk_by(|a, b| a.start.file == b.start.file) {
                *files.entry(run[0].start.file).or_default() += run.len();
            }
        }
        let mut portions = Vec::new();
        let mut first = 0;
        let mut taken = 0;
        for (file, codes) in files {
            if taken >= count {
                portions.push(first..=file - 1);
                first = file;
                taken = 0;
            }
            taken += codes;
        }
        portions.push(first..=u32::MAX);
        portions
    }

    pub(super) fn insert(&mut self, hash: B256, location: Location) -> Option<Location> {
        if let Some(index) = self.find(&hash) {
            return Some(self.list.replace(index, hash, location));
        }
        let Self { list, tables, hasher } = self;
        let index = list.push(hash, location);
        let key = key_of(hasher, &hash);
        tables[table_of(key)].insert_unique(key, index, |other| key_of(hasher, list.hash(*other)));
        None
    }

    pub(super) fn remove(&mut self, hash: &B256) -> Option<Location> {
        let Self { list, tables, hasher } = self;
        let key = key_of(hasher, hash);
        let entry = tables[table_of(key)].find_entry(key, |it| list.hash(*it) == hash).ok()?;
        let (index, _) = entry.remove();
        let table = &mut tables[table_of(key)];
        if table.len() < table.capacity() / 4 {
            table.shrink_to_fit(|other| key_of(hasher, list.hash(*other)));
        }
        // The last of the list takes its place.
        let (last, location) = list.pop();
        let last_index = list.len() as u32;
        if index == last_index {
            return Some(location);
        }
        let key = key_of(hasher, &last);
        *tables[table_of(key)].find_mut(key, |it| *it == last_index).expect("it is listed") = index;
        Some(list.replace(index, last, location))
    }

    #[inline]
    fn find(&self, hash: &B256) -> Option<u32> {
        let key = key_of(&self.hasher, hash);
        self.tables[table_of(key)].find(key, |index| self.list.hash(*index) == hash).copied()
    }
}

/// Half of a hash is hashed in one multiplication, and nobody can make many codes that share as much.
#[inline]
fn key_of(hasher: &DefaultHashBuilder, hash: &B256) -> u64 {
    hasher.hash_one(u128::from_ne_bytes(hash.as_chunks().0[0]))
}

/// A table itself uses the lowest bits of a key, and the highest.
fn table_of(key: u64) -> usize {
    (key >> 32) as usize % TABLES
}

/// The chunk that an index is in, and the place in that.
fn split(index: u32) -> (usize, usize) {
    (index as usize / CHUNK_CODES, index as usize % CHUNK_CODES)
}

impl List {
    fn len(&self) -> usize {
        self.0.last().map_or(0, |last| (self.0.len() - 1) * CHUNK_CODES + last.hashes.len())
    }

    fn hash(&self, index: u32) -> &B256 {
        let (chunk, at) = split(index);
        &self.0[chunk].hashes[at]
    }

    fn push(&mut self, hash: B256, location: Location) -> u32 {
        let index = u32::try_from(self.len()).expect("so many codes would take 200 GB of memory");
        let (chunk, at) = split(index);
        if at == 0 {
            self.0.push(Chunk::default());
        }
        self.0[chunk].hashes.push(hash);
        self.0[chunk].locations.push(location);
        index
    }

    fn pop(&mut self) -> (B256, Location) {
        let last =
            self.0.last_mut().and_then(|chunk| chunk.hashes.pop().zip(chunk.locations.pop()));
        self.0.pop_if(|chunk| chunk.hashes.is_empty());
        last.expect("the list is not empty")
    }

    fn replace(&mut self, index: u32, hash: B256, location: Location) -> Location {
        let (chunk, at) = split(index);
        self.0[chunk].hashes[at] = hash;
        std::mem::replace(&mut self.0[chunk].locations[at], location)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::files::LogPosition;

    #[test]
    fn portions_cover_every_file_that_there_is_or_will_be_and_are_no_larger_than_they_must_be() {
        let mut codes = Codes::default();
        assert_eq!(codes.portions(2), [0..=u32::MAX]);
        for (byte, file) in (0..).zip([3, 9, 3, 3, 5, 7, 9]) {
            codes.insert(B256::repeat_byte(byte), LogPosition { file, offset: 0 }.locate(0..1));
        }
        assert_eq!(codes.portions(2), [0..=4, 5..=8, 9..=u32::MAX]);
    }

    #[test]
    fn it_agrees_with_a_plain_map_as_it_grows_over_chunks_and_is_emptied() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (mut codes, mut plain) = (Codes::default(), BTreeMap::new());
        for inserted_share in [0.9, 0.33, 0.0] {
            for turn in 0..40 * CHUNK_CODES {
                let number = rng.random_range(0..3 * CHUNK_CODES);
                let hash = B256::left_padding_from(&number.to_be_bytes());
                let location = LogPosition::default().locate(turn..turn + 1);
                assert_eq!(codes.get(&hash), plain.get(&hash));
                if rng.random_bool(inserted_share) {
                    assert_eq!(codes.insert(hash, location), plain.insert(hash, location));
                } else {
                    assert_eq!(codes.remove(&hash), plain.remove(&hash));
                }
            }
            assert_eq!(codes.len(), plain.len());
            let asked = Vec::from_iter((0..=255).map(B256::with_last_byte));
            assert!(codes.get_each(asked.iter()).eq(asked.iter().map(|it| (it, plain.get(it)))));
            assert_eq!(BTreeMap::from_iter(codes.iter().map(|(hash, at)| (*hash, *at))), plain);
        }
        assert!(codes.list.0.is_empty());
    }
}
