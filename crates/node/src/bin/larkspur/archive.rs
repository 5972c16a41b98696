//! A backup as a stream: a tar archive of its data folder.
//!
//! The first entry says what the archive is, and the last has the SHA-256 of every other, as `sha256sum` writes
//! it. So a stream that is foreign, damaged or cut short is never taken for a whole one.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Component, Path};
use std::sync::Arc;

use alloy_primitives::hex;
use anyhow::{Context, Result, bail, ensure};
use larkspur_store::{Detached, LOCK_FILE};
use ring::digest::{self, SHA256};
use tar::{Archive, Builder, Header};

const LABEL: (&str, &[u8]) = ("LARKSPUR-BACKUP", b"Restore this with `larkspur restore`.\n");
const SUMS: &str = "SHA256SUMS";

/// Large enough that a disk or a pipe is kept busy.
const BUFFER_BYTES: usize = 1 << 20;

/// Every file of a backup, open, with its path there and its length. They can be read after the folder is removed.
pub(crate) struct Files(Vec<(String, u64, Box<dyn Read>)>);

impl Files {
    /// Those in the data folder `dir`, and those of its store, which are open in `state`.
    pub(crate) fn open(dir: &Path, state: Arc<Detached>) -> Result<Self> {
        let mut files = Self(Vec::new());
        for file in state.into_files()? {
            files.0.push((format!("state/{}", file.name), file.bytes, Box::new(file)));
        }
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            let name = entry.file_name().display().to_string();
            if !entry.file_type()?.is_dir() && name != LOCK_FILE {
                let file = File::open(entry.path())?;
                files.0.push((name, file.metadata()?.len(), Box::new(file)));
            }
        }
        files.0.sort_by(|(a, ..), (b, ..)| a.cmp(b));
        Ok(files)
    }

    /// Writes the archive. Each file is closed once it is in there, which gives back the room of any that the node has deleted.
    pub(crate) fn write(self, output: impl Write) -> Result<()> {
        let mut archive = Builder::new(io::BufWriter::with_capacity(BUFFER_BYTES, output));
        append(&mut archive, LABEL.0, LABEL.1.len() as u64, LABEL.1)?;
        let mut sums = String::new();
        for (name, bytes, file) in self.0 {
            let mut source = Summed::new(file.take(bytes));
            append(&mut archive, &name, bytes, &mut source)
                .with_context(|| format!("at {name}"))?;
            ensure!(source.inner.limit() == 0, "{name} has become shorter while it was read");
            sums += &source.line(&name);
        }
        append(&mut archive, SUMS, sums.len() as u64, sums.as_bytes())?;
        Ok(archive.into_inner()?.flush()?)
    }
}

fn append(
    archive: &mut Builder<impl Write>,
    name: &str,
    bytes: u64,
    data: impl Read,
) -> io::Result<()> {
    let mut header = Header::new_ustar();
    header.set_size(bytes);
    header.set_mode(0o600);
    header.set_uid(rustix::process::geteuid().as_raw().into());
    header.set_gid(rustix::process::getegid().as_raw().into());
    header.set_mtime(larkspur_sync::Now::unix_ms() / 1_000);
    archive.append_data(&mut header, name, data)
}

/// Unpacks an archive into the empty folder `dir`. Nothing there may be used unless this succeeds.
pub(crate) fn unpack(input: impl Read, dir: &Path) -> Result<()> {
    const CUT: &str = "the stream ends too soon, so it was cut short, or the backup failed";
    let mut archive = Archive::new(io::BufReader::with_capacity(BUFFER_BYTES, input));
    // Otherwise the library would read an entry that extends the next into memory, however large it is.
    let mut entries = archive.entries()?.raw(true);
    let label = entries.next().context("the stream is empty, so the backup may have failed")?;
    ensure!(
        label.is_ok_and(|it| *it.path_bytes() == *LABEL.0.as_bytes()),
        "the stream is not from `larkspur backup --to -`. If it is compressed, decompress it first"
    );
    let mut sums = String::new();
    loop {
        // The library's words quote the damaged bytes.
        let entry = entries.next().context(CUT)?;
        let entry = entry.ok().context("the stream is damaged or cut short between two files")?;
        let name = String::from_utf8_lossy(&entry.path_bytes()).into_owned();
        if name == SUMS {
            let mut theirs = Vec::new();
            let bytes = entry.size();
            entry.take(sums.len() as u64 + 1).read_to_end(&mut theirs)?;
            ensure!(theirs.len() as u64 >= bytes.min(sums.len() as u64), CUT);
            ensure!(theirs == sums.as_bytes(), "the stream is damaged: a checksum does not match");
            break;
        }
        let is_inside = Path::new(&name).components().all(|it| matches!(it, Component::Normal(_)));
        if !is_inside || name.is_empty() || !entry.header().entry_type().is_file() {
            bail!("the stream has {name:?}, which is not a plain file inside the data folder");
        }
        let bytes = entry.size();
        let mut source = Summed::new(entry);
        let saved = save(&mut source, &dir.join(&name));
        ensure!(saved.with_context(|| format!("cannot unpack {name:?}"))? == bytes, CUT);
        sums += &source.line(&name);
    }
    // An archive ends in zeros. Whoever writes the stream would fail on a closed pipe if those were left unread.
    // The command's closing note follows them if its standard error went to the same file, as under `nohup`.
    let mut rest = Vec::new();
    archive.into_inner().take(BUFFER_BYTES as u64).read_to_end(&mut rest)?;
    ensure!(
        !rest.windows(LABEL.0.len()).any(|it| it == LABEL.0.as_bytes()),
        "the stream goes on after its first backup; was a second appended to the file with `>>`?"
    );
    Ok(())
}

fn save(source: &mut impl Read, path: &Path) -> io::Result<u64> {
    fs::create_dir_all(path.with_file_name(""))?;
    let mut file = io::BufWriter::with_capacity(BUFFER_BYTES, File::create_new(path)?);
    let bytes = io::copy(source, &mut file)?;
    file.flush()?;
    Ok(bytes)
}

/// Hashes what is read through it.
struct Summed<R> {
    inner: R,
    hash: digest::Context,
}

impl<R> Summed<R> {
    fn new(inner: R) -> Self {
        Self { inner, hash: digest::Context::new(&SHA256) }
    }

    fn line(self, name: &str) -> String {
        format!("{}  {name}\n", hex::encode(self.hash.finish()))
    }
}

impl<R: Read> Read for Summed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.inner.read(buffer)?;
        self.hash.update(&buffer[..count]);
        Ok(count)
    }
}
