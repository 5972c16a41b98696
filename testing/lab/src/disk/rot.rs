//! Bit-rot: a few bytes of a dead node's files change, and nobody else's do.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rand::seq::index;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use super::{unshare, walk};

/// How many bytes a scenario's `bit-rot` changes.
const FLIPS: usize = 16;

/// One byte that was changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Flip {
    /// Its file.
    pub file: PathBuf,
    /// Its place there.
    pub offset: u64,
}

/// Changes 16 different bytes, drawn evenly from all data under `folder`.
pub fn rot(folder: &Path, seed: u64) -> io::Result<Vec<Flip>> {
    // The store never reads its reserve, so a flip there would be wasted.
    let mut files = walk(folder)?;
    // A file that is shared across file systems is a symbolic link.
    for (path, metadata) in &mut files {
        *metadata = fs::metadata(path)?;
    }
    files.retain(|(path, metadata)| metadata.is_file() && !path.ends_with("reserve"));
    let total = files.iter().map(|(_, metadata)| metadata.len() as usize).sum();

    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let places = index::sample(&mut rng, total, FLIPS.min(total));
    let mut flips = Vec::new();
    let mut start = 0;
    for (path, metadata) in files {
        let offsets = places.iter().filter_map(|place| (place as u64).checked_sub(start));
        for offset in offsets.filter(|offset| *offset < metadata.len()) {
            flip(&path, offset, rng.random_range(1..=u8::MAX))?;
            flips.push(Flip { file: path.clone(), offset });
        }
        start += metadata.len();
    }
    Ok(flips)
}

fn flip(path: &Path, offset: u64, bits: u8) -> io::Result<()> {
    if fs::metadata(path)?.nlink() > 1 {
        unshare(path)?;
    }
    let file = File::options().read(true).write(true).open(path)?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ bits], offset)
}
