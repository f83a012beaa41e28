//! An external merge sort. It is how every operator spills: what does not fit a hash table is sorted instead.
//!
//! Invariant: rows come out in the order of the keys, and those that tie in the order in which they went in.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use context::pace;
use context::temporary::TemporaryFile;
use planner::plan::SortKey;
use types::{Error, Result, Value, code};

use super::sort::compare_by;
use crate::{Execution, Reservation};

/// Under a LIMIT, no fewer rows than this are sorted at a time.
const LEAST_PRUNED: usize = 4096;
/// A merge holds one block of each run. A block is this part of the statement's memory limit, within bounds.
const BLOCK_SHARE: usize = 4096;
const BLOCK_BYTES: Range<usize> = 1 << 10..256 << 10;

/// Takes rows of one width. Each key's `slot` is a place in them.
pub struct Sorter<'a> {
    execution: &'a Execution<'a>,
    keys: Vec<SortKey>,
    width: usize,
    /// No more than the first so many rows will be asked for.
    keep: usize,
    /// The rows that are in no run yet, end to end.
    values: Vec<Value>,
    length: usize,
    memory: Reservation<'a>,
    file: Option<SpillFile<'a>>,
    runs: Vec<Run>,
}

/// The rows of a [`Sorter`], at the first of them to begin with.
pub struct Sorted<'a> {
    sorter: Sorter<'a>,
    /// The places of the rows that are still to come, last first. If it has spilled, those of the runs, by their heads.
    order: Vec<usize>,
}

/// Sorted rows in the file.
#[derive(Default)]
struct Run {
    /// Those that have not been read. A row never straddles two.
    blocks: VecDeque<Range<u64>>,
    block: Vec<u8>,
    offset: usize,
    rows_left: usize,
    head: Vec<Value>,
}

impl Execution<'_> {
    pub(super) fn sorter(&self, keys: Vec<SortKey>, width: usize) -> Sorter<'_> {
        let (values, file, runs) = Default::default();
        Sorter {
            execution: self,
            keys,
            width,
            keep: usize::MAX,
            values,
            length: 0,
            memory: self.reservation(),
            file,
            runs,
        }
    }

    /// One that orders rows by their first `columns`.
    pub(super) fn sorter_by_first(&self, columns: usize, width: usize) -> Sorter<'_> {
        self.sorter((0..columns).map(SortKey::ascending).collect(), width)
    }
}

impl<'a> Sorter<'a> {
    /// Lets it drop any row that is not among the first `keep`.
    pub fn keeping(self, keep: usize) -> Sorter<'a> {
        Sorter { keep, ..self }
    }

    /// Adds a row of the `leading` values, followed by those that `slots` have in the frame.
    pub fn push(&mut self, leading: impl IntoIterator<Item = Value>, slots: &[usize]) -> Result<()> {
        self.values.extend(leading);
        self.execution.save(slots, &mut self.values);
        self.length += 1;
        assert_eq!(self.values.len(), self.length * self.width, "a row is not {} wide", self.width);
        self.memory.add_row(&self.values[self.values.len() - self.width..])?;
        if self.memory.is_full() {
            self.write_run()?;
        } else if self.length >= self.keep.saturating_mul(2).max(LEAST_PRUNED) {
            self.values = self.order().iter().flat_map(|&place| self.row(place)).cloned().collect();
            self.length = self.keep;
            self.memory.clear();
            self.memory.add_row(&self.values)?;
        }
        Ok(())
    }

    fn row(&self, place: usize) -> &[Value] {
        &self.values[place * self.width..][..self.width]
    }

    /// The places of the wanted rows in memory, in order. Most comparisons are settled without looking at a row.
    fn order(&self) -> Vec<usize> {
        let prefix = |place| self.keys.first().map_or(0, |key| abbreviated(key, &self.row(place)[key.slot]));
        let mut order: Vec<_> = (0..self.length).map(|place| (prefix(place), place)).collect();
        order.sort_by(|left, right| {
            governor::work(1);
            left.0.cmp(&right.0).then_with(|| compare_by(&self.keys, self.row(left.1), self.row(right.1)))
        });
        order.iter().take(self.keep).map(|entry| entry.1).collect()
    }

    fn write_run(&mut self) -> Result<()> {
        let mut file = self.file.take().map_or_else(|| SpillFile::new(self.execution), Ok)?;
        let limit = self.execution.context.settings().statement_memory_bytes;
        let block_bytes = (limit / BLOCK_SHARE).clamp(BLOCK_BYTES.start, BLOCK_BYTES.end);
        let (order, mut block) = (self.order(), Vec::new());
        let mut run = Run { rows_left: order.len(), ..Run::default() };
        for place in order {
            self.row(place).iter().for_each(|value| value.pack(&mut block));
            if block.len() >= block_bytes {
                run.blocks.push_back(file.append(std::mem::take(&mut block))?);
            }
        }
        run.blocks.push_back(file.append(block)?);
        self.runs.push(run);
        self.file = Some(file);
        self.values.clear();
        self.length = 0;
        self.memory.clear();
        Ok(())
    }

    pub fn finish(mut self) -> Result<Sorted<'a>> {
        if self.runs.is_empty() {
            let mut order = self.order();
            order.reverse();
            return Ok(Sorted { sorter: self, order });
        }
        self.write_run()?;
        self.values = Vec::new();
        let mut sorted = Sorted { sorter: self, order: Vec::new() };
        (0..sorted.sorter.runs.len()).try_for_each(|run| sorted.step(run))?;
        Ok(sorted)
    }
}

impl Sorted<'_> {
    /// `None` after the last.
    pub fn row(&self) -> Option<&[Value]> {
        let place = *self.order.last()?;
        Some(if self.sorter.runs.is_empty() { self.sorter.row(place) } else { &self.sorter.runs[place].head })
    }

    pub fn advance(&mut self) -> Result<()> {
        pace(1);
        match self.order.pop() {
            Some(run) if !self.sorter.runs.is_empty() => self.step(run),
            _ => Ok(()),
        }
    }

    /// Reads a run's next row, if it has one, and puts the run where that row belongs.
    fn step(&mut self, place: usize) -> Result<()> {
        let Sorter { keys, width, file, runs, .. } = &mut self.sorter;
        let run = &mut runs[place];
        if run.rows_left == 0 {
            *run = Run::default();
            return Ok(());
        }
        if run.offset == run.block.len()
            && let (Some(block), Some(file)) = (run.blocks.pop_front(), file)
        {
            run.block = file.read(block)?;
            run.offset = 0;
        }
        let mut rest = &run.block[run.offset..];
        run.head.clear();
        for _ in 0..*width {
            run.head.push(Value::unpack(&mut rest)?);
        }
        run.offset = run.block.len() - rest.len();
        run.rows_left -= 1;
        let is_later = |&other: &usize| {
            compare_by(keys, &runs[other].head, &runs[place].head).then(other.cmp(&place))
                == Ordering::Greater
        };
        self.order.insert(self.order.partition_point(is_later), place);
        Ok(())
    }
}

/// A number that never orders two values of one type otherwise than `key` does, though it may tie them.
fn abbreviated(key: &SortKey, value: &Value) -> u64 {
    let leading =
        |bytes: &[u8]| u64::from_be_bytes(std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0)));
    let ascending = match value {
        Value::Null => return if key.nulls_first { u64::MIN } else { u64::MAX },
        Value::Int(number) => number.abs_diff(i64::MIN),
        Value::Text(text) => leading(text.as_bytes()),
        Value::Bytes(bytes) => leading(bytes),
        _ => 0,
    };
    if key.descending { !ascending } else { ascending }
}

/// A temporary file that counts against the statement's limit, and is read and written on a helper thread.
struct SpillFile<'a> {
    execution: &'a Execution<'a>,
    file: Arc<dyn TemporaryFile>,
    length: u64,
}

impl<'a> SpillFile<'a> {
    fn new(execution: &'a Execution<'a>) -> Result<Self> {
        Ok(SpillFile {
            execution,
            file: execution.context.services.host.temporary_file().map_err(failed)?,
            length: 0,
        })
    }

    fn append(&mut self, block: Vec<u8>) -> Result<Range<u64>> {
        let (start, file, total) = (self.length, self.file.clone(), &self.execution.spilled_bytes);
        self.length += block.len() as u64;
        total.update(|total| total + block.len() as u64);
        let limit = self.execution.context.settings().temporary_file_bytes;
        if total.get() > limit {
            let message = format!("temporary file size exceeds temp_file_limit ({}kB)", limit >> 10);
            return Err(Error::new(code::CONFIGURATION_LIMIT_EXCEEDED, message));
        }
        governor::offload(0, move || file.append(&block)).map_err(failed)?;
        Ok(start..self.length)
    }

    fn read(&self, place: Range<u64>) -> Result<Vec<u8>> {
        let (mut block, file) = (vec![0; (place.end - place.start) as usize], self.file.clone());
        governor::offload(0, move || file.read_at(place.start, &mut block).map(|()| block)).map_err(failed)
    }
}

impl Drop for SpillFile<'_> {
    fn drop(&mut self) {
        self.execution.spilled_bytes.update(|total| total - self.length);
    }
}

fn failed(error: io::Error) -> Error {
    let code = if error.kind() == io::ErrorKind::StorageFull { code::DISK_FULL } else { code::IO_ERROR };
    Error::new(code, format!("could not use a temporary file: {error}"))
}
