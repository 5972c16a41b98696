//! Sorts more short records than fit in memory.
//!
//! Memory is bounded by one run. The rest waits in files without names, which a crash cannot leave
//! behind.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;

use rayon::slice::ParallelSliceMut;

/// About 250 MB of leaves. A state of 1.5 billion then has 750 runs, which merge in one pass.
pub(super) const RUN_RECORDS: usize = 2_000_000;

/// Takes records of under 256 bytes in any order, and gives them back in ascending order.
pub(super) struct Sorter<'a> {
    dir: &'a Path,
    run_records: usize,
    records: Vec<Vec<u8>>,
    runs: Vec<BufReader<File>>,
}

impl<'a> Sorter<'a> {
    pub(super) fn new(dir: &'a Path, run_records: usize) -> Self {
        Self { dir, run_records, records: Vec::new(), runs: Vec::new() }
    }

    pub(super) fn push(&mut self, record: Vec<u8>) -> io::Result<()> {
        if self.records.len() == self.run_records {
            self.spill()?;
        }
        self.records.push(record);
        Ok(())
    }

    /// Hands over every record, and is then empty.
    pub(super) fn drain<E: From<io::Error>>(
        &mut self,
        mut each: impl FnMut(Vec<u8>) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.runs.is_empty() {
            self.records.par_sort_unstable();
            return self.records.drain(..).try_for_each(each);
        }
        self.spill()?;
        let mut runs = std::mem::take(&mut self.runs);
        let mut least = BinaryHeap::new();
        for (index, run) in runs.iter_mut().enumerate() {
            if let Some(record) = next_record(run)? {
                least.push(Reverse((record, index)));
            }
        }
        while let Some(Reverse((record, index))) = least.pop() {
            each(record)?;
            if let Some(next) = next_record(&mut runs[index])? {
                least.push(Reverse((next, index)));
            }
        }
        Ok(())
    }

    fn spill(&mut self) -> io::Result<()> {
        self.records.par_sort_unstable();
        let mut run = BufWriter::new(tempfile::tempfile_in(self.dir)?);
        for record in self.records.drain(..) {
            run.write_all(&[u8::try_from(record.len()).map_err(io::Error::other)?])?;
            run.write_all(&record)?;
        }
        let mut run = run.into_inner()?;
        run.rewind()?;
        self.runs.push(BufReader::new(run));
        Ok(())
    }
}

fn next_record(run: &mut BufReader<File>) -> io::Result<Option<Vec<u8>>> {
    let Some(&len) = run.fill_buf()?.first() else { return Ok(None) };
    run.consume(1);
    let mut record = vec![0; len.into()];
    run.read_exact(&mut record)?;
    Ok(Some(record))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_record_comes_back_in_order_wherever_the_runs_end(
            mut records in vec(vec(any::<u8>(), 0..4), 0..40),
            run_records in 1..10_usize,
        ) {
            let dir = tempfile::tempdir()?;
            let mut sorter = Sorter::new(dir.path(), run_records);
            records.iter().try_for_each(|record| sorter.push(record.clone()))?;
            let mut sorted = Vec::new();
            sorter.drain(|record| {
                sorted.push(record);
                io::Result::Ok(())
            })?;
            records.sort();
            prop_assert_eq!(sorted, records);
        }
    }
}
