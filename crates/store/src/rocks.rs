//! The [`Disk`] on RocksDB. Nothing else knows that database.
//!
//! Bulk writes skip its log and become durable by an atomic flush of all columns, and pages and
//! code live in blob files, which compaction leaves alone. So downloaded data is written once.

use std::fs;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use larkspur_trie::Branch;
use rocksdb::checkpoint::Checkpoint;
use rocksdb::{
    BlockBasedOptions, Cache, ColumnFamily, ColumnFamilyDescriptor, DB, DBRawIterator, ErrorKind,
    FlushOptions, Options, WriteBatch, WriteOptions,
};

use crate::{Batch, Column, Disk, Error, Iter, Op, Result, Snapshot};

/// Preallocation is off because it would count a hundred megabytes of empty log as used.
/// The kernel's read-ahead is on because a scan reads its pages one by one: without it, each is a
/// request to the disk.
const SETTINGS: &str = "create_if_missing=true; create_missing_column_families=true; \
    atomic_flush=true; avoid_flush_during_shutdown=true; allow_fallocate=false; \
    max_background_jobs=3; max_open_files=4096; max_file_opening_threads=4; \
    advise_random_on_open=false; \
    max_bgerror_resume_count=0; allow_concurrent_memtable_write=false; \
    info_log_level=WARN_LEVEL; keep_log_file_num=2; max_log_file_size=1048576; \
    stats_dump_period_sec=0; stats_persist_period_sec=0";

/// Memtables are larger than a checkpoint, so that the checkpoints decide when they are flushed.
/// Keys and hashes do not compress.
const COLUMN_SETTINGS: &str = "compression=kNoCompression; write_buffer_size=134217728; \
    max_write_buffer_number=4; arena_block_size=1048576; target_file_size_base=33554432; \
    level0_slowdown_writes_trigger=40; level0_stop_writes_trigger=60";

/// A record in a blob file costs about 100 bytes more than one in a table.
const BLOB_SETTINGS: &str = "enable_blob_files=true; min_blob_size=1024";

/// Every fold writes a little all over these columns. Merging it by levels would rewrite the whole
/// column every fourth fold; this merges runs of like size, and all of them once half is new.
const SCATTERED_SETTINGS: &str = "compaction_style=kCompactionStyleUniversal; \
    compaction_options_universal={max_size_amplification_percent=50}";

/// Blob files are rewritten only while more than this share of them is dead. Collection rewrites
/// live pages too, so it must not run during a download, or for a few replaced pages.
const GARBAGE_SHARE: f64 = 0.3;

/// Room for what RocksDB adds to each step of a batch: a tag, a column and two lengths.
const STEP_BYTES: usize = 12;

/// With this many bits a key, a filter spares 99% of the reads for keys that are not there.
const FILTER_BITS: f64 = 10.0;

/// A RocksDB database.
#[derive(Debug)]
pub struct Rocks(Arc<DB>);

impl Rocks {
    /// Opens the database in `dir`, or makes one. It caches at most `cache_bytes` of its tables.
    pub fn open(dir: &Path, cache_bytes: usize) -> Result<Self> {
        check_record_types(dir)?;
        let cache = Cache::new_lru_cache(cache_bytes);
        let columns = Column::ALL.into_iter().map(|column| {
            Ok(ColumnFamilyDescriptor::new(name(column), column_options(column, &cache)?))
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;
        let options = Options::default().get_options_from_string(SETTINGS)?;
        Ok(Self(Arc::new(DB::open_cf_descriptors(&options, dir, columns)?)))
    }

    fn apply(&self, batch: Batch, durably: bool) -> Result<()> {
        let size = |op: &Op| match op {
            Op::Put(_, a, b) | Op::Patch(a, b) | Op::DeleteRange(_, a, b) => {
                a.len() + b.len() + STEP_BYTES
            }
            Op::Delete(_, key) => key.len() + STEP_BYTES,
        };
        let mut steps = WriteBatch::with_capacity_bytes(batch.iter().map(size).sum());
        let handles = Column::ALL.map(|column| handle(&self.0, column));
        for op in batch {
            match op {
                Op::Put(column, key, value) => steps.put_cf(handles[column as usize], key, value),
                Op::Patch(key, patch) => {
                    steps.merge_cf(handles[Column::Branches as usize], key, patch);
                }
                Op::Delete(column, key) => steps.delete_cf(handles[column as usize], key),
                Op::DeleteRange(column, from, to) => {
                    steps.delete_range_cf(handles[column as usize], from, to);
                }
            }
        }
        let mut options = WriteOptions::default();
        options.disable_wal(!durably);
        options.set_sync(durably);
        Ok(self.0.write_opt(steps, &options)?)
    }

    fn property(&self, column: Column, name: &str) -> u64 {
        self.0.property_int_value_cf(handle(&self.0, column), name).ok().flatten().unwrap_or(0)
    }

    /// Turns the collection of dead pages on or off, as [`GARBAGE_SHARE`] says.
    fn steer_garbage_collection(&self) -> Result<()> {
        let all = self.property(Column::Pages, "rocksdb.live-blob-file-size");
        let dead = self.property(Column::Pages, "rocksdb.live-blob-file-garbage-size");
        // Each change writes a settings file, so a download, which has no garbage, makes none.
        if dead as f64 > all as f64 * GARBAGE_SHARE / 2.0 {
            let collect = (dead as f64 > all as f64 * GARBAGE_SHARE).to_string();
            let setting = [("enable_blob_garbage_collection", collect.as_str())];
            self.0.set_options_cf(handle(&self.0, Column::Pages), &setting)?;
        }
        Ok(())
    }
}

/// RocksDB 11.8 spins for ever on a record of its manifest or log whose type has been damaged into
/// one of a recycled file, which we never write. All else that is wrong it finds by itself.
fn check_record_types(dir: &Path) -> Result<()> {
    const BLOCK_BYTES: usize = 32 << 10;
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if !(name.starts_with("MANIFEST-") || name.ends_with(".log")) {
            continue;
        }
        for mut block in fs::read(entry.path()).unwrap_or_default().chunks(BLOCK_BYTES) {
            // A record starts with its checksum, its length and its type. Type zero is a hole that a
            // torn write left, after which the block holds no records.
            while let Some((&[_, _, _, _, low, high, kind @ 1..=u8::MAX], rest)) =
                block.split_first_chunk()
            {
                if matches!(kind, 5..=8 | 11 | 131) {
                    return Err(Error::Damaged(format!("{name} has a record of a wrong type")));
                }
                block = rest.get(u16::from_le_bytes([low, high]).into()..).unwrap_or_default();
            }
        }
    }
    Ok(())
}

fn name(column: Column) -> &'static str {
    match column {
        // RocksDB always has a column of this name.
        Column::Meta => "default",
        Column::Pages => "pages",
        Column::Deltas => "deltas",
        Column::Branches => "branches",
        Column::Code => "code",
        Column::Debts => "debts",
        Column::Log => "log",
    }
}

fn handle(db: &DB, column: Column) -> &ColumnFamily {
    db.cf_handle(name(column)).expect("every column is opened with the database")
}

fn column_options(column: Column, cache: &Cache) -> Result<Options> {
    let mut options = Options::default().get_options_from_string(COLUMN_SETTINGS)?;
    match column {
        Column::Pages | Column::Code => options = options.get_options_from_string(BLOB_SETTINGS)?,
        Column::Deltas | Column::Branches => {
            options = options.get_options_from_string(SCATTERED_SETTINGS)?;
        }
        Column::Meta | Column::Debts | Column::Log => {}
    }
    if column == Column::Branches {
        options.set_merge_operator_associative("patch", |_, record, patches| {
            Branch::overlay(record.into_iter().chain(patches)).ok()
        });
    }
    // Indexes and filters stay out of the cache. They take a thousandth of the state's size, and
    // one that is pushed out costs as much to read again as a hundred records.
    let mut tables = BlockBasedOptions::default();
    tables.set_block_cache(cache);
    if matches!(column, Column::Branches | Column::Code) {
        tables.set_bloom_filter(FILTER_BITS, false);
    }
    options.set_block_based_table_factory(&tables);
    Ok(options)
}

impl Disk for Rocks {
    fn write(&self, batch: Batch) -> Result<()> {
        self.apply(batch, false)
    }

    fn write_durably(&self, batch: Batch) -> Result<()> {
        self.apply(batch, true)
    }

    fn checkpoint(&self) -> Result<()> {
        let handles = Column::ALL.map(|column| handle(&self.0, column));
        self.0.flush_cfs_opt(&handles, &FlushOptions::default())?;
        self.steer_garbage_collection()
    }

    fn snapshot(&self) -> Arc<dyn Snapshot> {
        let moment = Moment::new(self.0.clone(), |db| db.snapshot());
        Arc::new(Frozen { moment, lacks_deltas: OnceLock::new() })
    }

    fn clone_to(&self, dir: &Path) -> Result<()> {
        Ok(Checkpoint::new(&*self.0)?.create_checkpoint(dir)?)
    }

    fn size(&self, column: Column) -> u64 {
        self.property(column, "rocksdb.live-sst-files-size")
            + self.property(column, "rocksdb.live-blob-file-size")
    }
}

type Borrowed<'db> = rocksdb::Snapshot<'db>;

self_cell::self_cell! {
    /// A snapshot that keeps its database open.
    struct Moment {
        owner: Arc<DB>,
        #[covariant]
        dependent: Borrowed,
    }
}

struct Frozen {
    moment: Moment,
    /// A seek steps over every key written since the snapshot, until it finds an older one. A store
    /// that has just joined has no deltas, so after its first fold each seek would pass them all.
    lacks_deltas: OnceLock<bool>,
}

impl Snapshot for Frozen {
    fn get(&self, column: Column, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.moment.with_dependent(|db, snapshot| Ok(snapshot.get_cf(handle(db, column), key)?))
    }

    fn iter(&self, column: Column) -> Box<dyn Iter + '_> {
        let handle = handle(self.moment.borrow_owner(), column);
        let open = || self.moment.borrow_dependent().raw_iterator_cf(handle);
        let is_empty = || {
            let mut iter = open();
            iter.seek_to_first();
            !iter.valid() && iter.status().is_ok()
        };
        if column == Column::Deltas && *self.lacks_deltas.get_or_init(is_empty) {
            return Box::new(Nothing);
        }
        Box::new(open())
    }
}

/// The iterator of an empty column.
struct Nothing;

impl Iter for Nothing {
    fn seek(&mut self, _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn next(&mut self) -> Result<()> {
        Ok(())
    }

    fn item(&self) -> Option<(&[u8], &[u8])> {
        None
    }
}

impl Iter for DBRawIterator<'_> {
    fn seek(&mut self, key: &[u8]) -> Result<()> {
        DBRawIterator::seek(self, key);
        Ok(self.status()?)
    }

    fn next(&mut self) -> Result<()> {
        DBRawIterator::next(self);
        Ok(self.status()?)
    }

    fn item(&self) -> Option<(&[u8], &[u8])> {
        DBRawIterator::item(self)
    }
}

impl From<rocksdb::Error> for Error {
    fn from(error: rocksdb::Error) -> Self {
        let (kind, text) = (error.kind(), error.into_string());
        let says = |words: &str| text.contains(words);
        if says("No space left") || says("quota exceeded") {
            Self::Full
        } else if says("LOCK") && (says("lock file") || says("lock hold")) {
            Self::Locked
        } else if matches!(kind, ErrorKind::Corruption | ErrorKind::NotSupported)
            || says("No such file")
            || says("Input/output error") && says("read")
        {
            Self::Damaged(text)
        } else {
            Self::Io(text)
        }
    }
}
