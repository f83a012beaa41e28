//! The chain of files under a log.
//!
//! Invariant: a replay finds the log as it was at some moment. After a crash, that moment is no
//! earlier than the last completed sync. After corruption it may be any, which makes a corrupt disk
//! just an old one, and the group's rule for old disks repairs it. Unlike other old disks it can tell, by the sound records
//! that follow, and an operator who would override that rule is told.
//!
//! The files beyond a damaged record are *stranded*. They may have the last copy of their entries, so they stay until the
//! replica has caught up with its peers. They are removed if that has brought the entries back, and otherwise set aside.
//!
//! A sync that need not touch a file's length is several times faster, so files are filled with
//! zeros a little ahead of the records, and reused when the log is trimmed.

use super::index::{Index, Location};
use super::record::{HEADER_BYTES, Header, Record, Salt, Versioned};
use super::remnants::{Remnants, Trail};
use crate::group::recency;
use crate::{Config, Disk, FileId, Operation};
use protocol::codec;
use protocol::format::LAYOUT_VERSION;
use protocol::{Fatal, NodeId, Position};
use std::collections::{BTreeMap, VecDeque};

/// Trimmed files that are kept for reuse. Any more are removed.
const SPARE_FILES: usize = 4;
const SHORTEST_SEGMENT_DIVISOR: u64 = 128;
/// Zeros are written ahead in steps that double between these, so that an idle log stays small.
const PADDING_BYTES: std::ops::RangeInclusive<u64> = 16 << 10..=1 << 20;

#[derive(Clone, Copy)]
struct File {
    id: FileId,
    length: u64,
}

struct Segment {
    file: File,
    header: Header,
    /// Where its records begin and end.
    start: u64,
    end: u64,
}

pub struct Segments {
    cluster: u64,
    me: NodeId,
    segment_bytes: u64,
    chain: VecDeque<Segment>,
    /// Whether records may be added to the chain's last segment. Not to one from an earlier process,
    /// where an intact record beyond a torn one could come back to life behind a new one.
    writable: bool,
    spare: VecDeque<File>,
    /// Each stranded file, with the last entry of the run that it is part of. `None` if its header is unreadable.
    stranded: Vec<(FileId, Option<Position>)>,
    /// How far the log seems to have gone, by the sound records that follow a bad one in the same file.
    beyond_damage: Vec<Position>,
    pub remnants: Remnants,
    /// Above every sequence number and file id on the disk.
    next_number: u64,
    batch: Vec<Operation>,
}

impl Segments {
    pub fn new(config: &Config) -> Segments {
        Segments {
            cluster: config.cluster,
            me: config.me,
            segment_bytes: config.segment_bytes,
            chain: VecDeque::new(),
            writable: false,
            spare: VecDeque::new(),
            stranded: Vec::new(),
            beyond_damage: Vec::new(),
            remnants: Remnants::default(),
            next_number: 1,
            batch: Vec::new(),
        }
    }

    /// Finds the newest whole log on `disk`. The first batch removes every other file that is not stranded.
    pub fn replay(config: &Config, disk: &dyn Disk) -> Result<(Segments, Index), Fatal> {
        let mut segments = Segments::new(config);
        let files = disk.files()?;
        let mut found = Vec::new();
        for &(id, length) in &files {
            match segments.read_header(disk, File { id, length })? {
                Some(segment) => found.push(segment),
                None if disk.read_durable(id, length as usize)?.iter().all(|byte| *byte == 0) => {
                    segments.batch.push(Operation::Remove { file: id });
                }
                None => segments.stranded.push((id, None)),
            }
        }
        found.sort_by_key(|segment| segment.header.sequence);
        let numbers = files.iter().map(|(id, _)| id.0).chain(found.last().map(|last| last.header.sequence));
        segments.next_number = numbers.max().unwrap_or(0) + 1;

        let mut runs: Vec<(VecDeque<Segment>, Index)> = Vec::new();
        for mut segment in found {
            // A segment that was begun after damage continues a run from before the stranded ones.
            let continued = runs.iter().rposition(|(chain, _)| {
                chain.back().map(|last| (last.header.sequence, last.end)) == Some(segment.header.previous)
            });
            let (mut chain, mut index) = match continued {
                Some(run) => runs.remove(run),
                None => (VecDeque::new(), Index::starting_at(&segment.header)),
            };
            segments.beyond_damage.extend(segment.replay(disk, &mut index)?);
            chain.push_back(segment);
            runs.push((chain, index));
        }
        // Earlier runs are as a rule just spare files, and a run is seldom whole before its last trim.
        if runs.last().is_some_and(|(_, index)| !index.is_whole()) {
            tracing::warn!(
                "the log has a gap, from a crash or from corruption; the peers will make up for it"
            );
        }
        let newest_whole = runs.iter().rposition(|(_, index)| index.is_whole());
        let (chain, index) = newest_whole.map(|run| runs.remove(run)).unwrap_or_default();
        for (run, run_index) in &runs {
            segments.stranded.extend(run.iter().map(|segment| (segment.file.id, Some(run_index.last()))));
        }
        segments.remove_stranded_through(index.last());
        if segments.end_before_damage().is_some_and(|end| recency(end) > recency(index.last())) {
            let all = chain.iter().chain(runs.iter().flat_map(|(run, _)| run));
            segments.remnants = find_remnants(all.collect(), index.last(), disk)?;
        }
        segments.chain = chain;
        Ok((segments, index))
    }

    /// Removes the stranded files that have nothing more recent than `last`, the end of a durable log.
    fn remove_stranded_through(&mut self, last: Position) {
        let is_covered = |end: Position| recency(end) <= recency(last);
        let covered = self.stranded.extract_if(.., |(_, end)| end.is_some_and(is_covered));
        self.batch.extend(covered.map(|(file, _)| Operation::Remove { file }));
    }

    /// To be called once the log has all that its peers could give, and is durable up to `last`.
    pub fn dispose_of_stranded(&mut self, last: Position) {
        self.remove_stranded_through(last);
        for (file, end) in self.stranded.drain(..) {
            tracing::error!(
                file = file.0,
                ?end,
                ?last,
                "setting aside a log file that may have entries which no peer has"
            );
            self.batch.push(Operation::SetAside { file });
        }
    }

    /// Writes `records` to a file that is no part of the log.
    pub fn set_aside(&mut self, records: impl Iterator<Item = Record>) {
        let (file, mut bytes) = (FileId(self.next_number), Vec::new());
        self.next_number += 1;
        records.for_each(|record| Salt::new(self.cluster, file.0).frame(&record, &mut bytes));
        self.batch.extend([Operation::Write { file, offset: 0, bytes }, Operation::SetAside { file }]);
    }

    /// The most recent entry of which there is a trace outside the chain. A file without a header may have any.
    pub fn end_before_damage(&self) -> Option<Position> {
        let any = Position { index: u64::MAX, term: u64::MAX };
        let stranded = self.stranded.iter().map(|(_, end)| end.unwrap_or(any));
        stranded.chain(self.beyond_damage.iter().copied()).max_by_key(|end| recency(*end))
    }

    pub fn has_stranded(&self) -> bool {
        !self.stranded.is_empty()
    }

    fn read_header(&self, disk: &dyn Disk, file: File) -> Result<Option<Segment>, Fatal> {
        let bytes = disk.read_durable(file.id, file.length.min(HEADER_BYTES) as usize)?;
        let versioned = Salt::HEADER.unframe::<Versioned>(&bytes).map_err(|_| too_new(file.id, 0))?;
        let Some(((version, header), end)) = versioned else {
            return Ok(None);
        };
        let header = codec::decode::<Header>(&header).ok().filter(|_| version == LAYOUT_VERSION);
        let header =
            header.ok_or_else(|| Fatal(format!("the log has format {version}, not {LAYOUT_VERSION}")))?;
        if (header.cluster, header.node) != (self.cluster, self.me) {
            return Err(Fatal(format!(
                "this disk belongs to {} of cluster {:x}, not to {} of cluster {:x}",
                header.node, header.cluster, self.me, self.cluster
            )));
        }
        Ok(Some(Segment { file, header, start: end as u64, end: end as u64 }))
    }

    /// Adds a record to the next batch, and to `index`.
    pub fn write(&mut self, record: &Record, index: &mut Index) -> Location {
        if !self.writable || self.chain.back().is_none_or(|last| self.is_finished(last, index)) {
            self.begin_segment(index);
        }
        let segment = self.chain.back_mut().expect("a segment was begun");
        let length = segment.write(&mut self.batch, segment.salt(), record);
        let location =
            Location { sequence: segment.header.sequence, offset: segment.end - u64::from(length), length };
        index.apply(record, location);
        location
    }

    /// A slow log ends a segment as soon as trimming reaches it. So its files hold a few times what is
    /// retained, and it does not take hours to grow into the files of a busy one.
    fn is_finished(&self, segment: &Segment, index: &Index) -> bool {
        let is_being_trimmed = index.base.position.index > segment.header.last_index;
        segment.end >= self.segment_bytes / if is_being_trimmed { SHORTEST_SEGMENT_DIVISOR } else { 1 }
    }

    fn begin_segment(&mut self, index: &Index) {
        let header = Header {
            cluster: self.cluster,
            node: self.me,
            sequence: self.next_number,
            previous: self.end(),
            last_index: index.last().index,
            ballot: index.ballot,
        };
        let versioned: Versioned = (LAYOUT_VERSION, codec::encode(&header).into());
        let file = self.spare.pop_front().unwrap_or(File { id: FileId(self.next_number), length: 0 });
        let mut segment = Segment { file, header, start: 0, end: 0 };
        segment.start = segment.write(&mut self.batch, Salt::HEADER, &versioned).into();
        if !index.incarnations.latest.is_empty() {
            segment.write(&mut self.batch, segment.salt(), &Record::Incarnations(index.incarnations.clone()));
        }
        self.chain.push_back(segment);
        self.next_number += 1;
        self.writable = true;
    }

    /// The sequence number and the length of the last segment.
    pub fn end(&self) -> (u64, u64) {
        self.chain.back().map_or((0, 0), |last| (last.header.sequence, last.end))
    }

    pub fn has_batch(&self) -> bool {
        !self.batch.is_empty()
    }

    pub fn take_batch(&mut self) -> Vec<Operation> {
        if let Some(Operation::Write { file, bytes, .. }) = self.batch.last_mut()
            && let Some(segment) = self.chain.back_mut().filter(|last| last.file.id == *file)
            && segment.end == segment.file.length
        {
            let padding = segment.end.clamp(*PADDING_BYTES.start(), *PADDING_BYTES.end());
            let padding = padding.min(self.segment_bytes.saturating_sub(segment.end));
            // Zeros only pay if several batches of this size will fit in them.
            if padding > 4 * bytes.len() as u64 {
                bytes.resize(bytes.len() + padding as usize, 0);
                segment.file.length += padding;
            }
        }
        std::mem::take(&mut self.batch)
    }

    /// Frees the segments that a durable base at `index`, recorded in segment `sequence`, makes useless.
    pub fn release(&mut self, index: u64, sequence: u64) {
        while self
            .chain
            .get(1)
            .is_some_and(|next| next.header.last_index <= index && next.header.sequence <= sequence)
        {
            self.spare.extend(self.chain.pop_front().map(|segment| segment.file));
        }
        let surplus = self.spare.drain(..self.spare.len().saturating_sub(SPARE_FILES));
        self.batch.extend(surplus.map(|file| Operation::Remove { file: file.id }));
    }

    /// The records at `locations`, which are in one segment and in order.
    pub fn read(&self, disk: &dyn Disk, locations: &[Location]) -> Result<Vec<Record>, Fatal> {
        let (Some(first), Some(last)) = (locations.first(), locations.last()) else { return Ok(Vec::new()) };
        let segment =
            &self.chain[self.chain.partition_point(|segment| segment.header.sequence < first.sequence)];
        assert_eq!(segment.header.sequence, first.sequence, "a segment was released with {first:?} in it");
        let length = (last.offset - first.offset) as usize + last.length as usize;
        let bytes = disk.read(segment.file.id, first.offset, length)?;
        let unframe = |location: &Location| {
            let record = segment.salt().unframe(&bytes[(location.offset - first.offset) as usize..]);
            let record = record.map_err(|_| too_new(segment.file.id, location.offset))?;
            record.map(|(record, _)| record).ok_or_else(|| {
                let (file, offset) = (segment.file.id.0, location.offset);
                Fatal(format!(
                    "log file {file} is corrupt at byte {offset}; a restart repairs it from the peers"
                ))
            })
        };
        locations.iter().map(unframe).collect()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.chain.iter().map(|segment| &segment.file).chain(&self.spare).map(|file| file.length).sum()
    }
}

fn find_remnants(mut segments: Vec<&Segment>, last: Position, disk: &dyn Disk) -> Result<Remnants, Fatal> {
    segments.sort_by_key(|segment| segment.header.sequence);
    let (mut remnants, mut last_entries) = (Remnants::default(), BTreeMap::new());
    for segment in segments {
        let Segment { file, header, start, .. } = segment;
        let bytes = disk.read_durable(file.id, file.length as usize)?;
        let trail = Trail { offset: *start as usize, entry: last_entries.get(&header.previous).copied() };
        let trail = remnants.search(file.id, segment.salt(), &bytes, trail, last);
        last_entries.extend(trail.entry.map(|entry| ((header.sequence, trail.offset as u64), entry)));
    }
    Ok(remnants)
}

fn too_new(FileId(file): FileId, offset: u64) -> Fatal {
    Fatal(format!("log file {file} has a record at byte {offset} that {}", codec::TOO_NEW))
}

impl Segment {
    fn salt(&self) -> Salt {
        Salt::new(self.header.cluster, self.header.sequence)
    }

    /// If sound records follow the first bad one, returns how far the log seems to have gone.
    fn replay(&mut self, disk: &dyn Disk, index: &mut Index) -> Result<Option<Position>, Fatal> {
        let (bytes, salt) = (disk.read_durable(self.file.id, self.file.length as usize)?, self.salt());
        while let Some((record, length)) =
            salt.unframe(&bytes[self.end as usize..]).map_err(|_| too_new(self.file.id, self.end))?
        {
            index.apply(
                &record,
                Location { sequence: self.header.sequence, offset: self.end, length: length as u32 },
            );
            self.end += length as u64;
        }
        let (mut rest, mut end) = (&bytes[self.end as usize..], None);
        while let Some(start) = salt.find_sound(rest) {
            rest = &rest[start..];
            // The bad record may have been an entry.
            let end = end.get_or_insert(index.last());
            end.index += 1;
            while let Ok(Some((record, length))) = salt.unframe(rest) {
                match record {
                    Record::Entry { index, entry, .. } => *end = Position { index, term: entry.term },
                    Record::Install(base) => *end = base.position,
                    Record::State { commit, .. } => end.index = end.index.max(commit),
                    Record::Trim(_) | Record::Incarnations(_) | Record::RollbackCounters(_) => {}
                }
                rest = &rest[length..];
            }
        }
        Ok(end)
    }

    /// Returns the length of what it wrote.
    fn write(&mut self, batch: &mut Vec<Operation>, salt: Salt, value: &impl serde::Serialize) -> u32 {
        if !matches!(batch.last(), Some(Operation::Write { file, .. }) if *file == self.file.id) {
            batch.push(Operation::Write { file: self.file.id, offset: self.end, bytes: Vec::new() });
        }
        let Some(Operation::Write { offset, bytes, .. }) = batch.last_mut() else { unreachable!() };
        salt.frame(value, bytes);
        let start = std::mem::replace(&mut self.end, *offset + bytes.len() as u64);
        self.file.length = self.file.length.max(self.end);
        (self.end - start) as u32
    }
}
