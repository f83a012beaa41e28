//! Answers reads and probes.
//!
//! Invariant: an answer comes from the version of the request's own snapshot, and covers only keys
//! that version holds. Each turn answers a bounded part of what is short. Long scans then get one slice, and as many rows
//! again as the short scans took, so neither kind starves the other or the stream. Long rows are rationed to each reader likewise. What is known to be bulk
//! work is left to the [`Background`], and so is any read that has to wait for the disk, or to pass over many deleted rows.
//! No read is begun once its time is over.

mod queue;

use crate::Config;
use crate::background::{Background, Done, Work};
use crate::engine::{Delay, Effort, Engine, Error, Result, Snapshot};
use crate::index::WARMED_KEYS;
use crate::lender::Lender;
use crate::load;
use crate::row_log::PageReader;
use crate::scan::{Cursor, Sink};
use crate::store::{Ahead, Gap, PageLimit, Store, View};
use bytes::Bytes;
use protocol::message::probe::{Contents, Finding, ProbeReply, Question};
use protocol::message::read::{Answer, Lookup, Page, ReadReply, Relayed, Scan};
use protocol::message::row_log::ReadLog;
use protocol::{ClusterVersion, Context, Epoch, Era, Key, KeyRange, KeySet, NodeId, Time, limits, timing};
use queue::Queue;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Included};
use std::time::Duration;

/// Shorter answers are not counted against a reader's ration, since it has only thousands in flight.
const LONG_ANSWER_BYTES: usize = 4 << 10;

/// An answer of this size is slow enough on its way that the reader asks again meanwhile. Each copy would
/// make it slower still, so for a while the question is not heard again.
const HUGE_ANSWER_BYTES: usize = limits::BYTES_PER_TURN;
const HUGE_ANSWER_TRAVELS: Duration = timing::MAX_DELAY;

/// A turn serves this many reads, looks at this many rows for them, or sends the rations of this many readers. Then the
/// stream has its turn. Where so many reads would make a turn long, it serves fewer, down to the least.
const READS_PER_TURN: usize = limits::BACKLOG;
const LEAST_READS_PER_TURN: usize = READS_PER_TURN / 8;
const ROWS_PER_TURN: usize = 2 * READS_PER_TURN;
const RATIONS_PER_TURN: usize = 16;

/// A long scan that has been here for this long gets one more slice, and is then answered.
const LONG_SCAN_WAIT: Duration = timing::STALL;

/// One verifier asks every store, so each must send it only a few answers a second.
const LONGEST_SWEEP: Duration = timing::FAILURE_TIMEOUT;

/// Beyond this many in the background's queue, a scan that meets many deleted rows is shed.
const MOST_DELAYED_SCANS: usize = limits::BACKLOG;

pub enum Subject {
    Read(Lookup),
    Probe(Question),
}

impl Subject {
    /// The key that it begins with, and about how many rows it reads.
    fn first_rows(&self) -> Option<(&[u8], usize)> {
        match self {
            Subject::Read(Lookup::Key(key)) => Some((key, 1)),
            Subject::Read(Lookup::Scan(scan)) if !scan.bulk => Some((&scan.range.start, 12)),
            _ => None,
        }
    }
}

/// Whether the keys that a lookup of rows begins with are among `keys`.
fn begins_within(lookup: &Lookup, keys: &KeySet) -> bool {
    match lookup {
        Lookup::Key(key) => keys.around(key).is_some(),
        Lookup::Scan(Scan { range, reverse, .. }) => {
            let run = if *reverse { keys.leading_to(&range.end) } else { keys.around(&range.start) };
            run.is_some() && !range.is_empty()
        }
        Lookup::Size(_) | Lookup::Departures(_) | Lookup::Writes(_) | Lookup::Merge(_) => false,
    }
}

/// Whether `ahead` has reached a read's snapshot, and knows the keys that it begins with.
fn is_answered_ahead(asker: Asker, subject: &Subject, ahead: Option<&Ahead>) -> bool {
    let Some(Ahead { known, .. }) = ahead.filter(|ahead| asker.snapshot <= ahead.through) else {
        return false;
    };
    matches!(subject, Subject::Read(lookup) if begins_within(lookup, known))
}

/// What only a [`TimedRead`](protocol::message::read::TimedRead) tells.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    pub until: Option<Time>,
    pub holds_locks: bool,
}

/// Who asked, and about when.
#[derive(Clone, Copy)]
pub struct Asker {
    pub node: NodeId,
    pub id: u64,
    pub era: Era,
    pub snapshot: Epoch,
    /// The store that has passed on its lookup of one key.
    pub relay: Option<NodeId>,
    pub terms: Terms,
}

/// A question that is asked again has other terms, and is still the same.
impl PartialEq for Asker {
    fn eq(&self, other: &Asker) -> bool {
        let question = |it: &Asker| (it.node, it.id, it.era, it.snapshot, it.relay);
        question(self) == question(other)
    }
}

impl Asker {
    pub fn answer(self, answer: Answer, context: &mut Context) {
        let Some(relay) = self.relay else {
            return context.send(self.node, ReadReply { id: self.id, answer });
        };
        let is_long = matches!(&answer, Answer::Row(Some(row)) if row.len() > limits::FULL_BUFFER_BYTES);
        let reply = ReadReply { id: self.id, answer: if is_long { Answer::AskAgain } else { answer } };
        context.send(relay, Relayed::Return { to: self.node, reply });
    }

    fn tell(self, finding: Option<Finding>, context: &mut Context) {
        context.send(self.node, ProbeReply { id: self.id, finding });
    }

    /// Replies with as much as the scan has got.
    fn finish(self, cursor: Cursor, context: &mut Context) {
        let (rest, examined) = (cursor.rest(), cursor.examined);
        match cursor.sink {
            Sink::Rows(rows) => {
                self.answer(Answer::Page(Page { rows, groups: Vec::new(), rest, examined }), context)
            }
            Sink::Reduced(reducer) => {
                let (rows, groups) = reducer.finish();
                self.answer(Answer::Page(Page { rows, groups, rest, examined }), context);
            }
            Sink::Checksum(contents) => self.tell(Some(Finding::Contents { contents, rest }), context),
        }
    }
}

struct LongScan {
    asker: Asker,
    cursor: Cursor,
    /// From then on it is answered with what it has, before its reader takes this replica for dead.
    due: Time,
}

/// A read that has found that it needs the disk.
enum DiskRead {
    Row(Key),
    Slice(Box<Cursor>),
}

/// One reader's reads of long rows, which another thread makes one after another until they have used up a ration.
#[derive(Default)]
struct LongReads {
    /// The id of the one that is under way.
    running: u64,
    sent_bytes: usize,
    /// A reader has only thousands of reads in flight.
    parked: VecDeque<(Asker, DiskRead)>,
}

struct Waiting {
    until: Time,
    requests: Vec<(Asker, Subject)>,
}

#[derive(Default)]
pub struct Counters {
    pub reads: u64,
    pub waited: u64,
    /// For how long they have waited, all together.
    pub wait_micros: u64,
    pub ahead: u64,
    pub elsewhere: u64,
    pub shed: u64,
    pub too_old: u64,
    pub long_scans: u64,
    pub from_disk: u64,
}

pub struct Reader {
    config: Config,
    /// What came in this turn.
    arrived: Vec<(Asker, Subject)>,
    /// What is ready to be served. One whose time is over, or that has too many behind it, is shed. So a crowd leaves no
    /// work behind, and keeps no turn from ending.
    ready: Queue<Subject>,
    /// How many of those a turn may serve, and how many the last one has.
    quota: usize,
    served: usize,
    /// The bytes of all long answers of this turn.
    turn_bytes: usize,
    /// The rows that short scans have looked at in this turn.
    turn_rows: usize,
    /// By the snapshot that they wait for. When there are too many, more are sent elsewhere.
    waiting: BTreeMap<Epoch, Waiting>,
    waiting_count: usize,
    last_turn: Time,
    /// Those that wait for no later snapshot than this could not be answered ahead.
    foreseen: Epoch,
    /// When there are too many, more are answered with their short beginning.
    long_scans: VecDeque<LongScan>,
    /// Those that wait for a thread in the background. They count as long scans.
    bulk_scans: VecDeque<LongScan>,
    background: Background,
    /// Short reads that other threads are making from the disk.
    disk_reads: Background,
    /// Those that wait to be among them. When there are too many, more are shed.
    /// The node's own thread must not make them, or a disk that is behind would make each turn longer than the last.
    disk_queue: Queue<DiskRead>,
    /// The bytes of this turn's long answers. A gateway and a snapshot stand for a transaction.
    rations_used: BTreeMap<(NodeId, Epoch), usize>,
    /// For no more readers than there may be reads from the disk.
    long_reads: BTreeMap<(NodeId, Epoch), LongReads>,
    /// When each was sent, oldest first. Beyond the most, the oldest is forgotten.
    huge_answers: VecDeque<(Time, Asker)>,
    pub lender: Lender,
    /// Says which answers its askers know.
    pub cluster_version: ClusterVersion,
    pub counters: Counters,
}

impl Reader {
    pub fn new(config: Config) -> Reader {
        let (arrived, waiting, long_scans, rations_used, huge_answers, counters) = Default::default();
        Reader {
            lender: Lender::new(&config),
            arrived,
            ready: Queue::new(config.most_lag),
            quota: READS_PER_TURN,
            served: 0,
            turn_bytes: 0,
            turn_rows: 0,
            waiting,
            waiting_count: 0,
            last_turn: Time::ZERO,
            foreseen: Epoch(0),
            long_scans,
            bulk_scans: VecDeque::new(),
            background: Background::default(),
            disk_reads: Background::default(),
            disk_queue: Queue::new(config.most_lag),
            long_reads: BTreeMap::new(),
            rations_used,
            huge_answers,
            cluster_version: ClusterVersion::OLDEST,
            counters,
            config,
        }
    }

    /// Waits until no other thread is reading the engine. Those readers will ask again.
    pub fn abandon_jobs(&mut self) {
        self.background.abandon_all();
        self.disk_reads.abandon_all();
        self.lender.abandon_jobs();
        self.long_reads.clear();
    }

    /// How many reads other threads are making, or are yet to make, from the disk.
    pub fn disk_reads(&self) -> usize {
        self.disk_reads.running().len() + self.disk_queue.len()
    }

    pub fn awaits_stream(&self) -> bool {
        self.waiting_count > 0
    }

    /// For how long the first of those has done so.
    pub fn wait_for_stream(&self, now: Time) -> Duration {
        let until = self.waiting.values().filter(|it| !it.requests.is_empty()).map(|it| it.until).min();
        now + self.config.most_lag - until.unwrap_or(Time::NEVER)
    }

    /// For how long the first of the reads that could be answered has waited for this thread, or for one that reads the disk.
    pub fn wait_for_threads(&self, now: Time) -> Duration {
        self.ready.longest_wait(now).max(self.disk_queue.longest_wait(now))
    }

    /// Fits the next turn's reads to what the last one's took. That differs a hundredfold, with the cache and the machine's load.
    pub fn fit_quota(&mut self, last_turn: Duration) {
        if last_turn >= timing::LONG_WAIT {
            let fitting = self.served as f64 * timing::LONG_WAIT.div_duration_f64(last_turn);
            self.quota = (fitting as usize).max(LEAST_READS_PER_TURN);
        } else if last_turn < timing::LONG_WAIT / 2 {
            self.quota = (2 * self.quota).min(READS_PER_TURN);
        }
    }

    /// So much of `whole` as the last turn's reads have used of that turn.
    pub fn in_proportion(&self, whole: usize) -> usize {
        if self.ready.is_empty() { whole * self.served / self.quota } else { whole }
    }

    /// Those whose requests have come in this turn.
    pub fn newcomers(&self) -> impl Iterator<Item = NodeId> {
        self.arrived.iter().filter(|(asker, _)| asker.relay.is_none()).map(|(asker, _)| asker.node)
    }

    pub fn receive(&mut self, asker: Asker, subject: Subject) {
        self.counters.reads += 1;
        self.arrived.push((asker, subject));
    }

    pub fn tick<E: Engine>(&mut self, store: &Store<E>, context: &mut Context) -> Result<Time> {
        let (now, ahead) = (context.now, store.ahead.as_ref());
        while self.huge_answers.pop_front_if(|(sent, _)| now - *sent >= HUGE_ANSWER_TRAVELS).is_some() {}
        let elapsed = now - std::mem::replace(&mut self.last_turn, now);
        self.counters.wait_micros += self.waiting_count as u64 * elapsed.as_micros() as u64;
        let mut due = std::mem::take(&mut self.arrived);
        let foreseen = ahead.map_or(store.applied(), |ahead| ahead.through);
        let is_early = |(asker, subject): &mut (Asker, _)| {
            asker.snapshot > store.applied() && !is_answered_ahead(*asker, subject, ahead)
        };
        for (asker, subject) in due.extract_if(.., is_early) {
            match self.may_wait(asker.snapshot, foreseen) {
                true => self.wait(asker, subject, now),
                false => self.serve(asker, subject, store, context)?,
            }
        }
        let before = std::mem::replace(&mut self.foreseen, foreseen);
        if ahead.is_some() && before < foreseen {
            for (_, Waiting { requests, .. }) in
                self.waiting.range_mut((Excluded(before), Included(foreseen)))
            {
                let count = due.len();
                due.extend(
                    requests.extract_if(.., |(asker, subject)| is_answered_ahead(*asker, subject, ahead)),
                );
                self.waiting_count -= due.len() - count;
            }
        }
        while let Some(first) = self.waiting.first_entry()
            && (*first.key() <= store.applied() || first.get().until <= now)
        {
            self.waiting_count -= first.get().requests.len();
            due.extend(first.remove().requests);
        }
        due.drain(..).for_each(|(asker, subject)| self.ready.push(asker, subject, now));
        self.arrived = due;
        self.serve_ready(store, context)?;
        self.tend_disk_reads(store, context)?;
        let for_loans = self.lender.tick(store, context)?;
        self.rations_used.clear();
        self.continue_long_scans(store, context)?;
        self.tend_bulk_scans(store, context)?;
        let expiry =
            self.waiting.first_key_value().map_or(for_loans, |(_, first)| first.until.min(for_loans));
        let expiry = expiry.min(self.disk_queue.next_expiry());
        let may_read =
            !self.disk_queue.is_empty() && self.disk_reads.running().len() < self.config.most_disk_reads;
        Ok(if self.long_scans.is_empty() && self.ready.is_empty() && !may_read { expiry } else { now })
    }

    fn serve_ready<E: Engine>(&mut self, store: &Store<E>, context: &mut Context) -> Result<()> {
        let most_bytes = RATIONS_PER_TURN * self.config.reader_bytes_per_turn;
        (self.served, self.turn_bytes, self.turn_rows) = (0, 0, 0);
        loop {
            let is_too_long = self.ready.len() > limits::LONG_QUEUE;
            match if is_too_long { self.ready.pop() } else { self.ready.pop_expired(context.now) } {
                Some((asker, Subject::Read(_))) => self.shed(asker, context),
                Some((asker, Subject::Probe(_))) => asker.tell(None, context),
                None if self.served == self.quota
                    || self.turn_rows >= ROWS_PER_TURN
                    || self.turn_bytes >= most_bytes =>
                {
                    return Ok(());
                }
                None => {
                    if self.served.is_multiple_of(WARMED_KEYS) {
                        store
                            .index
                            .warm(self.ready.upcoming().take(WARMED_KEYS).filter_map(Subject::first_rows));
                    }
                    let Some((asker, subject)) = self.ready.pop() else { return Ok(()) };
                    self.served += 1;
                    self.serve(asker, subject, store, context)?;
                }
            }
        }
    }

    fn has_had_huge_answer(&self, asker: Asker) -> bool {
        self.huge_answers.iter().any(|(_, answered)| *answered == asker)
    }

    fn may_wait(&self, snapshot: Epoch, applied: Epoch) -> bool {
        snapshot <= applied.after(self.config.most_lag) && self.waiting_count < self.config.most_waiting_reads
    }

    fn wait(&mut self, asker: Asker, subject: Subject, now: Time) {
        let fresh = || Waiting { until: now + self.config.most_lag, requests: Vec::new() };
        self.waiting.entry(asker.snapshot).or_insert_with(fresh).requests.push((asker, subject));
        self.waiting_count += 1;
        self.counters.waited += 1;
    }

    fn serve<E: Engine>(
        &mut self,
        asker: Asker,
        subject: Subject,
        store: &Store<E>,
        context: &mut Context,
    ) -> Result<()> {
        let is_ahead =
            asker.snapshot > store.applied() && is_answered_ahead(asker, &subject, store.ahead.as_ref());
        self.counters.ahead += u64::from(is_ahead);
        match (subject, if is_ahead { store.rows_at(asker.snapshot) } else { store.at(asker.snapshot) }) {
            // One of us has yet to hear of an override, and may mean other commits by that epoch.
            (Subject::Read(_), _) if asker.era != store.era() => asker.answer(Answer::Elsewhere, context),
            (Subject::Probe(_), _) if asker.era != store.era() => asker.tell(None, context),
            (Subject::Read(_), _) if self.has_had_huge_answer(asker) => {}
            (Subject::Read(_), _) if self.has_had_its_ration(asker) => {
                asker.answer(Answer::AskAgain, context)
            }
            (Subject::Read(Lookup::Key(key)), Some(version)) if version.held.around(&key).is_some() => {
                match version.rows.get_with(&key, Effort::Memory) {
                    Err(Error::Slow(delay)) => {
                        self.read_from_disk(asker, DiskRead::Row(key), delay, &version, store, context)
                    }
                    row => self.answer_with_row(asker, row?, context),
                }
            }
            (Subject::Read(Lookup::Scan(scan)), Some(_)) => {
                let sink = Sink::of(&scan);
                self.start_scan(asker, Cursor::new(scan, sink), store, context)?;
            }
            (Subject::Read(Lookup::Merge(merge)), Some(version)) => {
                let page =
                    crate::merge::first_rows(&merge, &version.rows, version.held, self.config.page_bytes)?;
                self.charge(asker, page.rows.iter().map(|(_, row)| row.len()).sum(), context.now);
                // Each bucket is a read of its own, for the bound on a turn's work.
                self.turn_bytes +=
                    merge.buckets().len() * RATIONS_PER_TURN * self.config.reader_bytes_per_turn
                        / (4 * READS_PER_TURN);
                asker.answer(Answer::Page(page), context);
            }
            (Subject::Read(ref lookup @ (Lookup::Departures(ref query) | Lookup::Writes(ref query))), _) => {
                let tells_writes = matches!(lookup, Lookup::Writes(_));
                // Even an empty page may have taken this much work.
                self.charge(asker, self.config.page_bytes, context.now);
                asker.answer(store.departures(query, tells_writes, self.config.page_bytes)?, context);
            }
            (Subject::Read(Lookup::Size(asked)), Some(version))
                if let Some(keys) =
                    version.held.around(&asked.start).and_then(|run| run.intersection(&asked)) =>
            {
                let bytes = load::size_bytes(store, &version.rows, &keys)?;
                let rest = Some(KeyRange { start: keys.end, end: asked.end }).filter(|rest| !rest.is_empty());
                asker.answer(Answer::Size { bytes, rest }, context);
            }
            // If its peer replicas have restarted too, the reader must not go on asking.
            (Subject::Read(_), None) if asker.snapshot < store.lost_before() => {
                self.call_too_old(asker, context)
            }
            (Subject::Read(lookup), _) => {
                self.refuse(asker, begins_within(&lookup, store.held()), store, context)
            }
            (Subject::Probe(Question::Contents(keys)), Some(_)) => {
                let cursor = Cursor::new(Scan::whole(keys), Sink::Checksum(Contents::default()));
                self.start_scan(asker, cursor, store, context)?;
            }
            (Subject::Probe(Question::Sweep(keys)), Some(_)) => {
                let mut cursor = Cursor::new(Scan::whole(keys), Sink::Checksum(Contents::default()));
                cursor.further_pages = (self.config.sweep_pages - 1, context.now + LONGEST_SWEEP);
                self.start_scan(asker, cursor, store, context)?;
            }
            (Subject::Probe(Question::Digest { keys, since }), Some(version)) => {
                asker.tell(version.digest(&keys, since)?.map(Finding::Digest), context);
            }
            (Subject::Probe(Question::Changes { keys, from, through }), Some(_)) => {
                let gap = Gap { keys: keys.into_iter().collect(), from, through };
                let rows = self.config.page_rows.min(crate::copier::PAGE_ROWS as usize);
                let factor = store.page_factor(asker.node);
                let limit = PageLimit { rows: factor * rows, bytes: factor * self.config.page_bytes };
                asker.tell(store.changes_in(gap, asker.snapshot, limit)?, context);
            }
            (Subject::Probe(Question::Lend(keys)), _) => self.lender.lend(asker, keys, store, context)?,
            (Subject::Probe(Question::Piece { loan, table, offset }), _) => {
                self.lender.want_piece(asker, (loan, table, offset), context)
            }
            (Subject::Probe(Question::RowLog(question)), _) => {
                self.read_row_log(asker, &question, store, context)?;
            }
            (Subject::Probe(_), None)
            | (
                Subject::Probe(
                    Question::Durable
                    | Question::Room
                    | Question::TakeFile(_)
                    | Question::Holds(_)
                    | Question::Crowded,
                ),
                _,
            ) => asker.tell(None, context),
        }
        Ok(())
    }

    fn read_row_log<E: Engine>(
        &mut self,
        asker: Asker,
        question: &ReadLog,
        store: &Store<E>,
        context: &mut Context,
    ) -> Result<()> {
        let factor = store.page_factor(asker.node);
        let (most_rows, most_bytes) = (factor * self.config.page_rows, factor * self.config.page_bytes);
        let (reader, rows) =
            (store.row_log_reader(question, asker.snapshot, most_bytes), store.index.newest());
        // Many peers may be copying the log, and each reads all of it. That must not hold up our readers.
        let read = |reader: &PageReader| match asker.node.is_visitor() || reader.is_empty() {
            true => reader.read(&rows, &reader.entries.end, Effort::Disk),
            false => Err(Error::Slow(Delay::Disk)),
        };
        match reader.map(|reader| (read(&reader), reader)) {
            Some((Err(Error::Slow(_)), _)) if self.is_under_way(asker) => {}
            Some((Err(Error::Slow(_)), reader))
                if self.disk_reads.running().len() < self.config.most_disk_reads =>
            {
                let rows = rows.excerpt(&reader.entries, false, most_rows, most_bytes);
                store.engine.read_from_disk(self.disk_reads.job(
                    asker,
                    Work::RowLog(reader.into(), rows),
                    context.waker.clone(),
                ));
            }
            None | Some((Err(Error::Slow(_)), _)) => asker.tell(None, context),
            Some((page, _)) => asker.tell(page?.map(Finding::RowLog), context),
        }
        Ok(())
    }

    /// Leaves a read to another thread, or queues it for one. The `view` holds its keys.
    fn read_from_disk<E: Engine>(
        &mut self,
        asker: Asker,
        read: DiskRead,
        delay: Delay,
        view: &View<E::Snapshot>,
        store: &Store<E>,
        context: &mut Context,
    ) {
        let (reader, is_long) = ((asker.node, asker.snapshot), delay == Delay::LongRow);
        if let Some(LongReads { running, parked, .. }) = self.long_reads.get_mut(&reader).filter(|_| is_long)
        {
            if *running != asker.id && parked.iter().all(|(other, _)| other.id != asker.id) {
                parked.push_back((asker, read));
            }
        } else if self.disk_reads.running().len() >= self.config.most_disk_reads {
            match self.disk_queue.len() < self.config.most_queued_disk_reads {
                true => self.disk_queue.push(asker, read, context.now),
                false => self.shed(asker, context),
            }
        } else if !self.is_under_way(asker) {
            let work = match read {
                DiskRead::Row(key) => Work::Row(key, view.rows.stored()),
                DiskRead::Slice(cursor) => {
                    let most = self.next_slice(&cursor);
                    Work::page(cursor, view, most, if is_long { Effort::Any } else { Effort::Disk })
                }
            };
            if is_long {
                self.long_reads.insert(reader, LongReads { running: asker.id, ..LongReads::default() });
            }
            self.counters.from_disk += 1;
            store.engine.read_from_disk(self.disk_reads.job(asker, work, context.waker.clone()));
        }
    }

    /// Answers the reads that have come back from the disk, and starts as many of those that wait.
    fn tend_disk_reads<E: Engine>(&mut self, store: &Store<E>, context: &mut Context) -> Result<()> {
        self.shed_expired_disk_reads(context);
        self.finish_disk_reads(store, context)?;
        // Those that find their rows in memory by now take no thread.
        let mut budget = 0..READS_PER_TURN;
        while self.disk_reads.running().len() < self.config.most_disk_reads
            && budget.next().is_some()
            && let Some((asker, read)) = self.disk_queue.pop()
        {
            self.resume(asker, read, store, context)?;
            self.finish_disk_reads(store, context)?;
            self.shed_expired_disk_reads(context);
        }
        Ok(())
    }

    fn shed_expired_disk_reads(&mut self, context: &mut Context) {
        while let Some((asker, _)) = self.disk_queue.pop_expired(context.now) {
            self.shed(asker, context);
        }
    }

    fn resume<E: Engine>(
        &mut self,
        asker: Asker,
        read: DiskRead,
        store: &Store<E>,
        context: &mut Context,
    ) -> Result<()> {
        match read {
            DiskRead::Row(key) => self.serve(asker, Subject::Read(Lookup::Key(key)), store, context),
            DiskRead::Slice(cursor) => self.start_scan(asker, *cursor, store, context),
        }
    }

    /// If it was a long read that has `ended`, starts its reader's next, or tells the others to come again.
    fn continue_long_reads<E: Engine>(
        &mut self,
        ended: Asker,
        bytes: usize,
        store: &Store<E>,
        context: &mut Context,
    ) -> Result<()> {
        let reader = (ended.node, ended.snapshot);
        if self.long_reads.get(&reader).is_none_or(|reads| reads.running != ended.id) {
            return Ok(());
        }
        let mut reads = self.long_reads.remove(&reader).expect("it has just been found");
        reads.sent_bytes += bytes;
        while let Some((asker, read)) = reads.parked.pop_front() {
            if reads.sent_bytes >= self.config.reader_bytes_per_turn {
                asker.answer(Answer::AskAgain, context);
                continue;
            }
            self.resume(asker, read, store, context)?;
            if let Some(next) = self.long_reads.get_mut(&reader) {
                *next = LongReads { running: next.running, ..reads };
                break;
            }
        }
        Ok(())
    }

    fn finish_disk_reads<E: Engine>(&mut self, store: &Store<E>, context: &mut Context) -> Result<()> {
        while let Some((asker, outcome)) = self.disk_reads.poll() {
            let bytes = match &outcome {
                Ok(Done::Row(Some(row))) => row.len(),
                Ok(Done::Page(cursor, _)) => cursor.seen_bytes,
                _ => 0,
            };
            match outcome {
                Ok(Done::Finding(finding)) => asker.tell(finding, context),
                Ok(_) if self.has_had_its_ration(asker) => asker.answer(Answer::AskAgain, context),
                Ok(Done::Row(row)) => self.answer_with_row(asker, row, context),
                Ok(Done::Page(cursor, delay)) => self.end_slice(asker, *cursor, delay, store, context),
                // The files of a saved snapshot have been removed under it. Its reader will ask again.
                Err(_) if store.rows_at(asker.snapshot).is_none() => {}
                Err(error) => return Err(error),
            }
            self.continue_long_reads(asker, bytes, store, context)?;
        }
        Ok(())
    }

    fn answer_with_row(&mut self, asker: Asker, row: Option<Bytes>, context: &mut Context) {
        self.charge(asker, row.as_ref().map_or(0, |row| row.len()), context.now);
        asker.answer(Answer::Row(row), context);
    }

    fn is_under_way(&self, asker: Asker) -> bool {
        let queued = self.long_scans.iter().chain(&self.bulk_scans).map(|scan| &scan.asker);
        queued.chain(self.background.running()).chain(self.disk_reads.running()).any(|other| *other == asker)
    }

    fn has_had_its_ration(&self, asker: Asker) -> bool {
        let used = self.rations_used.get(&(asker.node, asker.snapshot));
        used.is_some_and(|&bytes| bytes >= self.config.reader_bytes_per_turn)
    }

    fn note_if_huge(&mut self, asker: Asker, bytes: usize, now: Time) {
        if bytes >= HUGE_ANSWER_BYTES {
            self.huge_answers.drain(..self.huge_answers.len().saturating_sub(limits::SHORT_LIST - 1));
            self.huge_answers.push_back((now, asker));
        }
    }

    /// Such a page counts against no ration, but may end with a huge row.
    fn finish_long_scan(&mut self, asker: Asker, cursor: Cursor, context: &mut Context) {
        self.note_if_huge(asker, cursor.seen_bytes, context.now);
        asker.finish(cursor, context);
    }

    fn charge(&mut self, asker: Asker, bytes: usize, now: Time) {
        self.note_if_huge(asker, bytes, now);
        if bytes >= LONG_ANSWER_BYTES {
            self.turn_bytes += bytes;
            *self.rations_used.entry((asker.node, asker.snapshot)).or_default() += bytes;
        }
    }

    fn call_too_old(&mut self, asker: Asker, context: &mut Context) {
        self.counters.too_old += 1;
        asker.answer(Answer::TooOld, context);
    }

    /// For lack of time, which says nothing of whether the snapshot can still be read.
    fn shed(&mut self, asker: Asker, context: &mut Context) {
        self.counters.shed += 1;
        let knows_busy = self.cluster_version >= ClusterVersion::V11;
        asker.answer(if knows_busy { Answer::Busy } else { Answer::Elsewhere }, context);
    }

    /// For lack of the keys or of the version. A snapshot within the retention may still be read here at a later try, unless
    /// this store `has_keys_now`, and so has got them only since.
    fn refuse<E: Engine>(
        &mut self,
        asker: Asker,
        has_keys_now: bool,
        store: &Store<E>,
        context: &mut Context,
    ) {
        let applied = store.applied();
        if asker.snapshot < applied.before(self.config.retention) || has_keys_now && asker.snapshot < applied
        {
            self.call_too_old(asker, context);
        } else {
            self.counters.elsewhere += 1;
            asker.answer(Answer::Elsewhere, context);
        }
    }

    fn refuse_scan<E: Engine>(
        &mut self,
        asker: Asker,
        cursor: &Cursor,
        store: &Store<E>,
        context: &mut Context,
    ) {
        match cursor.sink {
            Sink::Rows(_) | Sink::Reduced(_) => {
                self.refuse(asker, cursor.next_keys(store.held()).is_some(), store, context)
            }
            Sink::Checksum(_) => asker.tell(None, context),
        }
    }

    fn start_scan<E: Engine>(
        &mut self,
        asker: Asker,
        mut cursor: Cursor,
        store: &Store<E>,
        context: &mut Context,
    ) -> Result<()> {
        // A scan that is slow gets asked for again. Doing it twice would make the next one slower still.
        if self.is_under_way(asker) {
            return Ok(());
        }
        let is_held =
            store.rows_at(asker.snapshot).is_some_and(|version| cursor.next_keys(version.held).is_some());
        if !is_held && cursor.rest().is_some() {
            self.refuse_scan(asker, &cursor, store, context);
        } else if is_held && self.has_room_for_long_scan() && cursor.is_bulk() {
            self.counters.long_scans += 1;
            self.bulk_scans.push_back(LongScan { asker, cursor, due: context.now + LONG_SCAN_WAIT });
        } else {
            let rows_before = cursor.seen_rows;
            let delay = self.advance(asker, &mut cursor, store)?;
            self.turn_rows += cursor.seen_rows.saturating_sub(rows_before);
            self.end_slice(asker, cursor, delay, store, context);
        }
        Ok(())
    }

    fn has_room_for_long_scan(&self) -> bool {
        self.long_scans.len() + self.bulk_scans.len() < self.config.most_long_scans
    }

    /// A scan that has met a `delay` goes on in another thread, and one that wants more as a long one.
    fn end_slice<E: Engine>(
        &mut self,
        asker: Asker,
        mut cursor: Cursor,
        delay: Option<Delay>,
        store: &Store<E>,
        context: &mut Context,
    ) {
        let due = context.now + LONG_SCAN_WAIT;
        match (self.view_for_more(asker, &cursor, store), delay) {
            (Some(view), Some(delay @ (Delay::Disk | Delay::LongRow))) => {
                self.read_from_disk(asker, DiskRead::Slice(cursor.into()), delay, &view, store, context);
            }
            (Some(_), Some(Delay::DeletedRows)) if self.bulk_scans.len() < MOST_DELAYED_SCANS => {
                self.bulk_scans.push_back(LongScan { asker, cursor, due });
            }
            (Some(_), Some(_)) if !matches!(cursor.sink, Sink::Checksum(_)) => self.shed(asker, context),
            (_, Some(_)) => self.refuse_scan(asker, &cursor, store, context),
            (Some(_), None) if self.has_room_for_long_scan() => {
                self.counters.long_scans += u64::from(!std::mem::replace(&mut cursor.is_long, true));
                self.long_scans.push_back(LongScan { asker, cursor, due });
            }
            _ => {
                self.charge(asker, cursor.seen_bytes, context.now);
                asker.finish(cursor, context);
            }
        }
    }

    /// Many scans are only a little too long to be short, and a busy node has few turns. So one slice in each would not do.
    fn continue_long_scans<E: Engine>(&mut self, store: &Store<E>, context: &mut Context) -> Result<()> {
        let (mut rows, mut bytes) =
            (self.config.long_scan_rows_per_turn + self.turn_rows, self.config.page_bytes);
        while rows > 0
            && bytes > 0
            && let Some(mut scan) = self.long_scans.pop_front()
        {
            let before = (scan.cursor.seen_rows, scan.cursor.seen_bytes);
            let delay = self.advance(scan.asker, &mut scan.cursor, store)?;
            rows = rows.saturating_sub(scan.cursor.seen_rows.saturating_sub(before.0).max(1));
            bytes = bytes.saturating_sub(scan.cursor.seen_bytes.saturating_sub(before.1));
            self.end_long_slice(scan, delay, store, context);
        }
        Ok(())
    }

    fn end_long_slice<E: Engine>(
        &mut self,
        scan: LongScan,
        delay: Option<Delay>,
        store: &Store<E>,
        context: &mut Context,
    ) {
        let (asker, is_due) = (scan.asker, context.now >= scan.due);
        // A reduction that has had a whole slice, and goes on beyond the cache, is most likely the first page of a report.
        // One that has merely met the disk may be of a small table, and must not queue behind copies and exports.
        let is_uncached = scan.cursor.seen_rows >= self.config.long_scan_rows_per_turn
            && scan.cursor.rest().is_some_and(|rest| !store.index.knows(&rest.start));
        if is_due || self.view_for_more(asker, &scan.cursor, store).is_none() {
            self.finish_long_scan(asker, scan.cursor, context);
        } else if is_uncached && matches!(scan.cursor.sink, Sink::Reduced(_)) {
            self.bulk_scans.push_back(scan);
        } else if delay.is_some() {
            self.end_slice(asker, scan.cursor, delay, store, context);
        } else {
            self.long_scans.push_front(scan);
        }
    }

    /// Sends the pages that are done, and starts more.
    fn tend_bulk_scans<E: Engine>(&mut self, store: &Store<E>, context: &mut Context) -> Result<()> {
        let were_running = self.background.running().len();
        self.send_bulk_pages(store, context)?;
        let is_progressing = self.background.running().len() < were_running;
        // One more for each thread, so that none stands idle until our next turn.
        while !self.bulk_scans.is_empty()
            && self.background.running().len() < 2 * store.engine.background_threads()
        {
            let LongScan { asker, cursor, due } = self.bulk_scans.pop_front().expect("it is not empty");
            if asker.terms.until.is_some_and(|until| until <= context.now) {
                self.shed(asker, context);
                continue;
            }
            let view = store.rows_at(asker.snapshot);
            let Some(view) = view.filter(|view| cursor.next_keys(view.held).is_some()) else {
                // Its version or its keys went away while it waited.
                self.refuse_scan(asker, &cursor, store, context);
                continue;
            };
            let Config { page_rows, page_bytes: bytes, long_scan_rows_per_turn, .. } = self.config;
            let rows = if context.now < due { page_rows } else { page_rows.min(long_scan_rows_per_turn) };
            let work = Work::page(cursor.into(), &view, PageLimit { rows, bytes }, Effort::Any);
            store.engine.run_in_background(self.background.job(asker, work, context.waker.clone()));
            self.send_bulk_pages(store, context)?;
        }
        // A wave has a scan for every bucket, and starved threads may not get through them all within a read's time
        // limit. So while they work, a gateway's scan that has queued for long is answered with what it has, if only with no rows.
        let (now, most_lag) = (context.now, self.config.most_lag);
        let is_overdue = |scan: &mut LongScan| {
            is_progressing && scan.asker.node.is_visitor() && now >= scan.due + most_lag
        };
        while let Some(scan) = self.bulk_scans.pop_front_if(is_overdue) {
            scan.asker.finish(scan.cursor, context);
        }
        Ok(())
    }

    fn send_bulk_pages<E: Engine>(&mut self, store: &Store<E>, context: &mut Context) -> Result<()> {
        while let Some((asker, outcome)) = self.background.poll() {
            match outcome {
                Ok(Done::Finding(finding)) => asker.tell(finding, context),
                Ok(Done::Page(mut cursor, _)) => match cursor.turn_page(context.now) {
                    true => self.bulk_scans.push_back(LongScan {
                        asker,
                        cursor: *cursor,
                        due: context.now + LONG_SCAN_WAIT,
                    }),
                    false => self.finish_long_scan(asker, *cursor, context),
                },
                Ok(Done::Row(row)) => self.answer_with_row(asker, row, context),
                // The files of a saved snapshot have been removed under it. Its reader will ask again.
                Err(_) if store.rows_at(asker.snapshot).is_none() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// How far a scan may get with its next slice.
    fn next_slice(&self, cursor: &Cursor) -> PageLimit {
        let Config { short_scan_rows, long_scan_rows_per_turn, page_rows, page_bytes, .. } = self.config;
        let rows = if cursor.is_long { cursor.seen_rows + long_scan_rows_per_turn } else { short_scan_rows };
        PageLimit { rows: rows.min(page_rows), bytes: page_bytes }
    }

    /// Gives a scan its next slice, as far as that can be done at once.
    fn advance<E: Engine>(
        &self,
        asker: Asker,
        cursor: &mut Cursor,
        store: &Store<E>,
    ) -> Result<Option<Delay>> {
        let Some(view) = store.rows_at(asker.snapshot) else { return Ok(None) };
        // A stretch may lead past keys whose changes are still waiting.
        if asker.snapshot <= store.applied() {
            cursor.jump(&store.empty_ranges, asker.snapshot);
        }
        let Some(keys) = cursor.next_keys(view.held) else { return Ok(None) };
        let most = self.next_slice(cursor);
        match cursor.sink {
            Sink::Rows(_) | Sink::Reduced(_) => {
                cursor.advance(&view.rows, &keys, most, Effort::Memory, Some(&store.empty_ranges))
            }
            // It is the disk that is to be checked.
            Sink::Checksum(_) => {
                let rows = cursor.excerpt(&view, most);
                cursor.advance_through(&rows, most, Effort::Any)
            }
        }
    }

    /// `None` if the scan's page is full, or no more of its keys are here.
    fn view_for_more<'a, E: Engine>(
        &self,
        asker: Asker,
        cursor: &Cursor,
        store: &'a Store<E>,
    ) -> Option<View<'a, E::Snapshot>> {
        let has_room = cursor.seen_rows < self.config.page_rows && cursor.seen_bytes < self.config.page_bytes;
        store.rows_at(asker.snapshot).filter(|view| has_room && cursor.next_keys(view.held).is_some())
    }
}
