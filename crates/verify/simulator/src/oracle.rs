//! Knows the one true order, and holds every node and every client to it.
//!
//! The oracle listens to the network. From the Raft groups' own messages it learns what each journal
//! holds and which cuts were made, and it applies the verdict rule itself. So it always knows an
//! epoch before any router can stream it, and a broken promise panics at the moment it is broken:
//!
//! 1. An acknowledged commit is in the order, and synced on a quorum of disks ([`Oracle::to_find`]).
//! 2. Every read is of one epoch, and no commit overwrites what it has not seen ([`conduct`]).
//! 3. A snapshot is no older than anything that a client has seen, and comes within two seconds.
//! 4. Every batch of a stream, and every answer of a replica, is the truth.
//! 5. What was reported aborted never commits, and nothing commits twice or in part.
//! 6. Whoever commits has had its locks to itself ([`locks`]).

mod checks;
pub mod conduct;
pub mod history;
pub mod locks;
mod order;

use crate::trace::Trace;
use checks::Checks;
use conduct::Conduct;
use history::{History, check_page, covered};
use order::{Order, Ordered};
use protocol::message::append::{Append, BasedAppend};
use protocol::message::check::{Check, FromChecker, Question, Refusal, ToChecker};
use protocol::message::detour::Detour;
use protocol::message::probe::{self, FilePiece, Probe};
use protocol::message::read::{Answer, Lookup, Page, Read, Relayed, Scan};
use protocol::message::stream::{Batch, FromRouter, ToRouter};
use protocol::reduce::{Reducer, Reduction};
use protocol::{
    Attachment, AttemptId, Change, Changes, Epoch, FileId, HashMap, HashSet, JournalId, Key, KeyRange,
    Message, NodeId, Operation, Position, Timeline, Topology, TransactionId,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use transaction::LogBatch;

pub struct Oracle {
    pub history: History,
    pub holders: locks::Holders,
    /// The newest epoch that a client has been given, as a snapshot or as its commit's.
    pub seen_by_clients: Epoch,
    /// Entries that were just acknowledged, and cuts that were just published, for whoever has the
    /// disks to look for. The sequencer's log is that of no journal.
    pub to_find: Vec<(Option<JournalId>, Position)>,
    /// Storage nodes that have just told placement that their copies of these keys would survive a crash.
    pub finished_copies: Vec<(NodeId, KeyRange)>,
    order: Order,
    trace: Trace,
    /// The committed changes of each epoch that has any, as a stream of all keys would have them.
    epochs: BTreeMap<Epoch, Changes>,
    attempts: HashMap<AttemptId, Checks>,
    commits: HashMap<TransactionId, (Epoch, JournalId, Position)>,
    conduct: HashMap<TransactionId, Conduct>,
    acknowledged: HashSet<TransactionId>,
    aborted: HashSet<TransactionId>,
    /// Those that a checker has refused as older than its history.
    too_old: HashSet<TransactionId>,
    sessions: HashMap<(NodeId, u64), Vec<KeyRange>>,
    outlined_sessions: HashSet<(NodeId, u64)>,
    reads: HashMap<(NodeId, u64), Read>,
    /// The pieces that builders have sent, by offset.
    files: HashMap<FileId, BTreeMap<u64, bytes::Bytes>>,
}

impl Oracle {
    pub fn new(seed: Arc<Topology>, trace: Trace) -> Oracle {
        Oracle {
            history: History::default(),
            holders: locks::Holders::default(),
            seen_by_clients: Epoch(0),
            to_find: Vec::new(),
            finished_copies: Vec::new(),
            order: Order::new(seed),
            trace,
            epochs: BTreeMap::new(),
            attempts: HashMap::default(),
            commits: HashMap::default(),
            conduct: HashMap::default(),
            acknowledged: HashSet::default(),
            aborted: HashSet::default(),
            too_old: HashSet::default(),
            sessions: HashMap::default(),
            outlined_sessions: HashSet::default(),
            reads: HashMap::default(),
            files: HashMap::default(),
        }
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.order.topology
    }

    pub fn newest_timeline(&self) -> Timeline {
        self.order.newest_cut().map(|cut| cut.id().timeline).unwrap_or_default()
    }

    pub fn last_covered_transaction(&self, journal: JournalId) -> Position {
        self.order.last_transactions.get(&journal).copied().unwrap_or_default()
    }

    pub fn newest_epoch(&self) -> Epoch {
        self.order.newest_epoch()
    }

    /// Every node that is or was a replica of the journal, or of the sequencer.
    pub fn replicas_ever(&self, journal: Option<JournalId>) -> Vec<NodeId> {
        let Some(journal) = journal else { return self.order.sequencers.iter().copied().collect() };
        self.order.journal_of.iter().filter(|(_, of)| **of == journal).map(|(node, _)| *node).collect()
    }

    /// Applies what has been made public. The newest such cut, if it is new, has to be on the disks at `position`.
    fn follow_order(&mut self, position: Option<Position>) {
        self.to_find.extend(position.map(|position| (None, position)));
        while let Some((epoch, entries)) = self.order.next_epoch(&self.trace) {
            self.apply(epoch, &entries);
        }
    }

    pub fn hear(&mut self, from: NodeId, to: NodeId, message: &Message) {
        match message {
            Message::Replication(replication) => self.order.hear_replica(from, replication),
            Message::FromSequencer(message) => {
                let position = self.order.hear_sequencer(message);
                self.follow_order(position);
            }
            Message::ToChecker(ToChecker::Check(check)) => self.hear_check(to, check),
            Message::ToChecker(ToChecker::Ask {
                question: Question::Lock { check: Some(check), .. },
                ..
            }) => {
                self.hear_check(to, check);
            }
            Message::ToChecker(ToChecker::Abandon(attempt) | ToChecker::AbandonVoid(attempt, _)) => {
                self.attempts.get_mut(attempt).into_iter().for_each(|checks| checks.hear_abandon(to));
            }
            Message::BasedAppend(BasedAppend {
                append: Append { entry: Some(entry), .. }, basis, ..
            }) => {
                if basis.era == self.topology().era() {
                    let position = self.order.publish_if_told(basis.epoch);
                    self.follow_order(position);
                }
                assert!(
                    basis.era < self.topology().era() || basis.epoch <= self.newest_epoch(),
                    "false basis: {from} names {basis:?}, which has not been cut"
                );
                let attempt = entry.changes.iter().next().expect("an entry has a receipt").attempt;
                self.attempts
                    .get_mut(&attempt)
                    .into_iter()
                    .for_each(|checks| checks.basis = Some(basis.epoch));
            }
            Message::FromChecker(
                FromChecker::Checked { attempt, revision, result: Ok(grant) }
                | FromChecker::Granted { attempt, revision, grant, .. },
            ) => {
                if let Some(checks) = self.attempts.get_mut(attempt) {
                    checks.hear_grant(from, *revision, *grant);
                }
            }
            Message::FromChecker(FromChecker::Checked { attempt, result: Err(Refusal::TooOld), .. }) => {
                self.too_old.extend(self.attempts.get(attempt).map(|checks| checks.transaction));
            }
            Message::ToRouter(ToRouter::Subscribe(subscribe)) => {
                self.outlined_sessions.extend(subscribe.wants_outlines.then_some((from, subscribe.session)));
                self.sessions.entry((from, subscribe.session)).or_insert_with(|| {
                    let bounds = subscribe.ranges.iter().flat_map(|range| [&range.start, &range.end]);
                    assert!(bounds.is_sorted(), "wrong stream: {from} asks for {:?}", subscribe.ranges);
                    subscribe.ranges.clone()
                });
            }
            Message::FromRouter(FromRouter::Batch(batch)) => self.check_batch(from, to, batch),
            Message::Detour(Detour::Pass { to, letter }) => {
                self.hear(from, *to, &Detour::open(from, letter).expect("a letter is a message"));
            }
            // A founder that has flushed nothing speaks of the empty ranges of epoch 0, which take no disk. If those
            // have changed since, and it has not heard, placement does not count its word.
            Message::Load(load)
                if load.durable == Epoch(0) && load.applied < self.order.topology.ranges_since => {}
            Message::Load(load) => {
                let is_joining = |keys: &&KeyRange| {
                    self.order.topology.ranges.get(&keys.start).1.joining.iter().any(|join| join.node == from)
                };
                let copies = load.ranges.iter().map(|range| &range.keys).filter(is_joining);
                self.finished_copies.extend(copies.map(|keys| (from, keys.clone())));
            }
            Message::ToSequencer(protocol::message::cut::ToSequencer::Alarm(losses)) => {
                panic!("false alarm: {from} believes in {losses:?}")
            }
            Message::Probe(Probe {
                question: probe::Question::TakeFile(FilePiece { file, offset, bytes, .. }),
                ..
            }) => {
                self.files.entry(*file).or_default().insert(*offset, bytes.clone());
            }
            Message::Relayed(Relayed::Pass { read, .. }) => {
                _ = self.reads.insert((from, read.id), *read.clone())
            }
            Message::Relayed(Relayed::Returned { from, reply }) => {
                self.check_answer(*from, &self.reads[&(to, reply.id)], &reply.answer)
            }
            _ if let Some(read) = message.read() => _ = self.reads.insert((from, read.id), read.clone()),
            Message::ReadReply(reply) => self.check_answer(from, &self.reads[&(to, reply.id)], &reply.answer),
            _ => {}
        }
    }

    fn hear_check(&mut self, checker: NodeId, check: &Check) {
        let checks = self.attempts.entry(check.attempt).or_insert_with(|| Checks::new(check.transaction));
        checks.hear_check(checker, check);
    }

    fn apply(&mut self, epoch: Epoch, entries: &[Ordered]) {
        for Attachment { keys, file } in entries.iter().flat_map(|entry| Attachment::all_in(&entry.changes)) {
            let packed = file.map(|file| Vec::from_iter(self.files[&file].values().flatten().copied()));
            let rows =
                packed.map(|it| protocol::codec::decode(&it).expect("an attached file was sent whole"));
            self.history.replace(epoch, &keys, rows.unwrap_or_default());
        }
        for Ordered { journal, position, changes } in entries {
            let attempt = changes.iter().next().expect("an entry has a receipt").attempt;
            let checks = self.attempts.get(&attempt).expect("unchecked commit: no checker was asked");
            let id = checks.transaction;
            self.trace.note(format_args!("{epoch} commits {id:?} from {journal} {position:?}"));
            assert!(!self.aborted.contains(&id), "reported aborted, yet committed: {id:?} at {epoch}");
            if let Some((first, ..)) = self.commits.insert(id, (epoch, *journal, *position)) {
                panic!("committed twice: {id:?} at {first} and at {epoch}");
            }
            let conduct = self.conduct.remove(&id);
            // A checker's word does not show that the transaction moved its snapshot, so the client's is preferred.
            let snapshot = match &conduct {
                Some(conduct) => conduct.snapshot.max(checks.named_snapshot),
                None => checks.judged_snapshot(),
            };
            assert!(
                checks.basis.is_none_or(|basis| snapshot <= basis),
                "hidden basis: {id:?} has read at {snapshot}, and its entry names {:?}",
                checks.basis
            );
            let verdict = match &conduct {
                Some(conduct) => {
                    conduct.check_commit(&self.history, snapshot, self.too_old.contains(&id), changes)
                }
                None => self.check_stranger(snapshot, changes),
            };
            let generation = self.topology().generation;
            // The mark of `FOR SHARE` looks like the touch of a shared update, which the client counts as a write.
            let is_mark = |change: &Change| {
                change.operation == Operation::SharedTouch
                    && conduct.as_ref().is_none_or(|it| !it.writes.contains_key(change.key))
            };
            let verdict =
                verdict.and_then(|()| checks.check_granted(changes, is_mark, snapshot, epoch, generation));
            verdict.unwrap_or_else(|fault| panic!("{fault}, by {id:?} at {epoch}"));
            self.history.apply(epoch, changes, is_mark);
        }
        if !entries.is_empty() {
            self.epochs.insert(epoch, entries.iter().flat_map(|entry| entry.changes.iter()).collect());
        }
    }

    /// Of a transaction that SQL or the gateway itself made, we know only the snapshot and the entry.
    fn check_stranger(&self, snapshot: Epoch, changes: &Changes) -> Result<(), String> {
        for change in changes.iter().filter(|change| change.operation != Operation::Mark) {
            let unseen = self.history.versions_after(change.key, snapshot);
            if !unseen.iter().all(|it| {
                it.may_be_passed_by(change.operation) || it.is_entry_renewed_by(change.operation, changes)
            }) {
                return Err(format!("lost update: {:?} was written after {snapshot}", Key::from(change.key)));
            }
        }
        Ok(())
    }

    fn check_batch(&self, router: NodeId, subscriber: NodeId, batch: &Batch) {
        let Batch { after, through, .. } = *batch;
        assert!(
            through <= self.newest_epoch(),
            "wrong stream: {router} streams {through}, which has not been cut"
        );
        let ranges = &self.sessions[&(subscriber, batch.session)];
        // Storage has a range in each bucket, and a change of schema a key in each.
        let wanted = |change: &protocol::Change| {
            let next = ranges.partition_point(|range| &range.end[..] <= change.key);
            ranges.get(next).is_some_and(|range| range.contains(change.key))
        };
        let (start, end) = (batch.start(), batch.end());
        let last = batch.epochs.last().map_or(through, |(epoch, _)| through.max(*epoch));
        let mut whole: Vec<(Epoch, Changes)> = self
            .epochs
            .range(Epoch(after.0 + 1)..)
            .take_while(|(epoch, _)| **epoch <= last)
            .map(|(epoch, changes)| (*epoch, changes.iter().filter(wanted).collect::<Changes>()))
            .filter(|(_, changes)| !changes.is_empty())
            .collect();
        if self.outlined_sessions.contains(&(subscriber, batch.session)) {
            for (_, changes) in &mut whole {
                *changes = changes.outline().unwrap_or_else(|| changes.clone());
            }
        }
        if let Some((_, changes)) = whole.last_mut().filter(|_| end.bytes > 0) {
            assert!(
                end.bytes < changes.as_bytes().len() as u64,
                "wrong stream: {router} does not finish {last}"
            );
            *changes = changes.between(0..end.bytes as usize);
        }
        if let Some((_, changes)) = whole.first_mut() {
            *changes = changes.between(start.bytes as usize..changes.as_bytes().len());
        }
        let truth = whole.iter().flat_map(|(epoch, changes)| flatten((epoch, changes)));
        let given = batch.epochs.iter().flat_map(|(epoch, changes)| flatten((epoch, changes)));
        if !truth.clone().eq(given) {
            let truth: Vec<_> = truth.collect();
            panic!(
                "wrong stream: {router} sends {subscriber} {batch:?} for {ranges:?}, and the truth is {truth:?}"
            );
        }
    }

    /// A reader of the row log, of all keys, has been given `batch` as what follows `after`.
    pub fn check_row_log(&self, after: Epoch, batch: &LogBatch) {
        assert!(batch.through <= self.newest_epoch(), "wrong row log: {} has not been cut", batch.through);
        let epochs = self.epochs.range(after.next()..).take_while(|(epoch, _)| **epoch <= batch.through);
        let truth = epochs.map(|(epoch, changes)| (*epoch, self.history.row_changes(*epoch, changes)));
        let truth: Vec<_> = truth.filter(|(_, changes)| !changes.is_empty()).collect();
        assert!(
            truth == batch.epochs,
            "wrong row log: {batch:?} follows {after}, and the truth is {truth:?}"
        );
    }

    fn check_answer(&self, replica: NodeId, read: &Read, answer: &Answer) {
        let at = read.snapshot;
        let verdict = match (&read.lookup, answer) {
            (_, Answer::Elsewhere | Answer::Busy | Answer::TooOld | Answer::AskAgain) => return,
            _ if at > self.newest_epoch() => Err("that epoch has not been cut".into()),
            (Lookup::Key(key), Answer::Row(row)) if row.as_ref() == self.history.row(key, at) => Ok(()),
            (Lookup::Key(key), _) => Err(format!("the truth is {:?}", self.history.row(key, at))),
            (Lookup::Scan(scan), Answer::Page(page)) => {
                let covered = covered(scan, page);
                let truth = self.history.rows(&covered, at).map(|(key, row)| (key.clone(), row.clone()));
                match &scan.reduction {
                    Some(reduction) => check_reduced_page(scan, reduction, page, truth),
                    None => check_page(scan, page, truth.collect()),
                }
            }
            (Lookup::Merge(merge), Answer::Page(page)) if page.rest.as_ref() == Some(&merge.scan.range) => {
                check_page(&merge.scan, page, Vec::new())
            }
            (Lookup::Merge(merge), Answer::Page(page)) => {
                let covered = covered(&merge.scan, page);
                let mut truth = Vec::new();
                for keys in
                    merge.buckets().map(|bucket| covered.in_bucket(bucket)).filter(|keys| !keys.is_empty())
                {
                    truth.extend(self.history.rows(&keys, at).map(|(key, row)| (key.clone(), row.clone())));
                }
                truth.sort_by(|left, right| left.0.columns().cmp(right.0.columns()));
                check_page(&merge.scan, page, truth)
            }
            // An estimate has no truth.
            (Lookup::Size(_), _) => Ok(()),
            // A client judges what it makes of these.
            (Lookup::Departures(_) | Lookup::Writes(_), _) => Ok(()),
            (Lookup::Scan(_) | Lookup::Merge(_), _) => Err("that is no page".into()),
        };
        verdict
            .unwrap_or_else(|fault| panic!("wrong answer: {replica} gives {answer:?} for {read:?}: {fault}"));
    }

    /// A client has been told about `epoch`, so no later snapshot may be older.
    pub fn show(&mut self, epoch: Epoch) {
        self.seen_by_clients = self.seen_by_clients.max(epoch);
    }

    /// A client is about to commit this.
    pub fn expect(&mut self, id: TransactionId, conduct: Conduct) {
        self.conduct.insert(id, conduct);
    }

    pub fn check_refresh(&self, conduct: &Conduct) {
        if let Some(key) = conduct.stale_read(&self.history, conduct.snapshot, true) {
            panic!("torn snapshot: {key:?} was read, and differs after a refresh to {}", conduct.snapshot);
        }
    }

    pub fn acknowledged(&mut self, id: TransactionId, claimed: Option<Epoch>) {
        let &(epoch, journal, position) =
            self.commits.get(&id).unwrap_or_else(|| panic!("acknowledged, not committed: {id:?}"));
        assert!(claimed.is_none_or(|claimed| claimed == epoch), "wrong epoch: {id:?} committed at {epoch}");
        self.acknowledged.insert(id);
        self.to_find.push((Some(journal), position));
        self.show(epoch);
    }

    pub fn was_acknowledged(&self, id: TransactionId) -> bool {
        self.acknowledged.contains(&id)
    }

    pub fn reported_aborted(&mut self, id: TransactionId) {
        assert!(!self.commits.contains_key(&id), "reported aborted, yet committed: {id:?}");
        self.aborted.insert(id);
    }
}

/// That a page is made from exactly the rows that it covers. The `twins` scenario checks what is made of them.
fn check_reduced_page(
    scan: &Scan,
    reduction: &Reduction,
    page: &Page,
    truth: impl Iterator<Item = (Key, bytes::Bytes)>,
) -> Result<(), String> {
    if page.rest.as_ref() == Some(&scan.range) {
        return Err("it makes no progress".into());
    }
    let mut rows: Vec<_> =
        truth.filter(|(_, row)| scan.filters.iter().all(|filter| filter.may_pass(row))).collect();
    if scan.reverse {
        rows.reverse();
    }
    let mut reducer = Reducer::default();
    rows.iter().for_each(|(key, row)| _ = reducer.add(reduction, key, row));
    let (rows, groups) = reducer.finish();
    if rows != page.rows || groups != page.groups {
        return Err(format!("the truth is {rows:?} and {groups:?}"));
    }
    Ok(())
}

fn flatten<'a>((epoch, changes): (&'a Epoch, &'a Changes)) -> Vec<(Epoch, protocol::Change<'a>)> {
    changes.iter().map(|change| (*epoch, change)).collect()
}
