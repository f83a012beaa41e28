//! Merges the row logs of storage nodes into one stream of whole epochs.
//!
//! Invariant: the cursors' keys divide the query's among them, and each cursor has fetched every change to its keys
//! before its position. So an epoch is whole once every cursor has passed it.
//!
//! A cursor fetches once the reader has got to its last page, so the reader holds about two pages for each node, besides the
//! epoch that it is putting together. An epoch may be larger than memory, so its caller may say
//! [how to gather](Gather) it. A reader that is not called costs nobody anything.

use crate::{Cost, Database, Error, Result};
use bytes::Bytes;
use flow::Backoff;
use futures_util::future::join_all;
use protocol::message::probe::{Finding, LogPosition, Question};
use protocol::message::row_log::{FOUND, LogPage, ReadLog, Tables};
use protocol::{
    AttemptId, Change, Changes, Epoch, Key, KeyRange, KeySet, Node, NodeId, Operation, Role, Time, Topology,
    timing,
};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long a node is first given for a page. It doubles with each failure, since a page may have a very long row.
const PAGE_TIMEOUT: Backoff = Backoff { first: Duration::from_millis(600), longest: timing::IDLE_TIMEOUT };

/// A reader that is further behind than this is catching up, which is background work…
const LAG_OF_A_FOLLOWER: Duration = timing::MAX_DELAY;
/// …but it is held back only while it reads this many times as fast as the log was written.
const LEAST_GAIN: u32 = 2;

/// The part of the stream that a reader wants.
#[derive(Clone, Debug)]
pub struct LogQuery {
    pub keys: KeyRange,
    pub tables: Tables,
}

/// What one transaction made of one row. Both sides are `None` for the deletion of a key that had no row, such as
/// [`Key::to_empty`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowChange<Row = Bytes> {
    pub key: Key,
    /// The same for all the changes of one transaction.
    pub attempt: AttemptId,
    pub before: Option<Row>,
    pub after: Option<Row>,
}

/// Everything from the end of the last batch to the end of epoch `through`.
#[derive(Debug)]
pub struct LogBatch<G = Vec<RowChange>> {
    pub through: Epoch,
    /// Only those with changes.
    pub epochs: Vec<(Epoch, G)>,
}

/// One version of a row, as it arrives.
pub struct Arrival<'a> {
    pub key: &'a [u8],
    /// As a rule a slice of a whole page, which stays in memory for as long as this does.
    pub row: Bytes,
    /// It is what the epoch found, and so only ever a change's `before`.
    pub is_old: bool,
}

/// Takes the changes of one epoch. Those of a key come together, in the order of commits, but the keys in any order.
pub trait Gather {
    type Row: Clone;

    fn keep(&mut self, arrival: Arrival) -> Self::Row;

    fn add(&mut self, change: RowChange<Self::Row>);

    /// The epoch is whole.
    fn finish(&mut self) {}
}

/// Takes the parts of one epoch as storage has logged them. It may leave it to another thread to [`resolve`] them.
pub trait GatherParts {
    fn add_part(&mut self, part: Changes);

    fn end_epoch(&mut self) {}
}

impl<G: Gather> GatherParts for G {
    fn add_part(&mut self, part: Changes) {
        resolve(&part, self);
    }

    fn end_epoch(&mut self) {
        self.finish();
    }
}

/// All in memory, in the order of their keys, and for one key in the order of commits.
impl Gather for Vec<RowChange> {
    type Row = Bytes;

    fn keep(&mut self, arrival: Arrival) -> Bytes {
        arrival.row
    }

    fn add(&mut self, change: RowChange) {
        self.push(change);
    }

    fn finish(&mut self) {
        self.sort_by(|left, right| left.key.cmp(&right.key));
    }
}

struct Cursor {
    keys: KeySet,
    next: LogPosition,
    /// The epoch in which its last page began.
    fetched_from: Epoch,
    /// The nodes that have no log of these keys at this position.
    lacking: BTreeSet<NodeId>,
}

/// A node's failures to answer since it last did.
struct Failures {
    count: u32,
    latest: Time,
}

/// Reads the row log in order. It may be dropped, or a call to it cancelled, at any time.
pub struct LogReader<G = Vec<RowChange>> {
    database: Database,
    tables: Tables,
    wants_old_rows: bool,
    yielded: Epoch,
    cursors: Vec<Cursor>,
    /// What has come of the epochs after `yielded`.
    fetched: BTreeMap<Epoch, G>,
    failures: BTreeMap<NodeId, Failures>,
    /// A node has said that this epoch is further back than its log may reach.
    overrun_through: Option<Epoch>,
    /// The version of the topology under which the nodes said what they lack.
    topology_version: u64,
    /// When it last began to fetch, and how far it had got by then.
    last_step: (Time, Epoch),
}

impl Database {
    /// Reads the epochs after `after`, which some slot must be keeping.
    pub fn read_log<G>(&self, query: LogQuery, after: Epoch) -> LogReader<G> {
        let (keys, next) = (KeySet::from_iter([query.keys]), LogPosition::start_of(after.next()));
        LogReader {
            database: self.clone(),
            tables: query.tables,
            wants_old_rows: true,
            yielded: after,
            cursors: vec![Cursor { keys, next, fetched_from: after, lacking: BTreeSet::new() }],
            fetched: BTreeMap::new(),
            failures: BTreeMap::new(),
            overrun_through: None,
            topology_version: 0,
            last_step: (Time::ZERO, after),
        }
    }
}

impl LogReader {
    /// The next whole epochs, up to `through` at most, which must be committed. After [`Error::Unavailable`] it may be
    /// called again. [`Error::HistoryLost`] is final.
    pub async fn next(&mut self, through: Epoch) -> Result<LogBatch> {
        self.next_into(through, |_| Vec::new()).await
    }
}

impl<G: GatherParts> LogReader<G> {
    /// Spares storage the sending of rows that were replaced or deleted. A change's `before` then means nothing.
    pub fn without_old_rows(self) -> LogReader<G> {
        LogReader { wants_old_rows: false, ..self }
    }

    /// The epoch at which the last batch ended.
    pub fn position(&self) -> Epoch {
        self.yielded
    }

    /// Like [`LogReader::next`], but each epoch is gathered by what `begin` returns.
    pub async fn next_into(&mut self, through: Epoch, begin: impl Fn(Epoch) -> G) -> Result<LogBatch<G>> {
        // Then the topology names every node that may have logged these epochs.
        self.database.reach(through).await?;
        let mut give_up_at = None;
        let is_catching_up = through.since(self.yielded.min(through)) > LAG_OF_A_FOLLOWER;
        while self.yielded < through && self.whole_through() == self.yielded {
            if is_catching_up {
                let (began, from) = self.last_step;
                self.database.await_step_until(began + self.yielded.since(from) / LEAST_GAIN).await;
            }
            self.last_step = (self.database.now(), self.yielded);
            if self.fetch(through, &begin).await? {
                give_up_at = None;
                continue;
            }
            let config = self.database.config();
            if self.database.now() >= *give_up_at.get_or_insert(self.database.now() + config.read_timeout) {
                return Err(Error::Unavailable("the row log"));
            }
            self.database.sleep(config.hedge_after).await;
        }
        self.yielded = self.whole_through().min(through).max(self.yielded);
        let mut epochs: Vec<_> = self.fetched.extract_if(..=self.yielded, |_, _| true).collect();
        epochs.iter_mut().for_each(|(_, changes)| changes.end_epoch());
        Ok(LogBatch { through: self.yielded, epochs })
    }

    fn whole_through(&self) -> Epoch {
        Epoch(self.cursors.iter().map(|cursor| cursor.next.epoch.0 - 1).min().expect("there is a cursor"))
    }

    /// Asks for a page for each cursor that holds up the next epoch, or soon will. Pages end at different epochs, so
    /// only one node would otherwise be asked in each round trip. Returns whether every node answered.
    async fn fetch(&mut self, through: Epoch, begin: &impl Fn(Epoch) -> G) -> Result<bool> {
        let topology = self.database.topology();
        // A node that is given a range fetches its log, and the others may then leave.
        if std::mem::replace(&mut self.topology_version, topology.version) != topology.version {
            self.cursors.iter_mut().for_each(|cursor| cursor.lacking.clear());
        }
        let mut questions = Vec::new();
        let is_behind = |cursor: &Cursor| cursor.next.epoch == self.yielded.next();
        let is_due = |cursor: &Cursor| {
            is_behind(cursor)
                || cursor.fetched_from <= self.yielded
                    && cursor.next.epoch <= through
                    && cursor.lacking.is_empty()
        };
        for (index, cursor) in self.cursors.iter().enumerate().filter(|(_, cursor)| is_due(cursor)) {
            questions
                .extend(self.assign(cursor, &topology)?.into_iter().map(|(node, keys)| (index, node, keys)));
        }
        let answers = questions.iter().map(|(index, node, keys)| {
            let from = self.cursors[*index].next.clone();
            let question = Question::RowLog(ReadLog {
                keys: keys.clone(),
                tables: self.tables.clone(),
                from,
                wants_old_rows: self.wants_old_rows,
            });
            let timeout = PAGE_TIMEOUT.after_tries(self.failures_of(*node));
            self.database.probe(*node, through, question, timeout)
        });
        let answers = join_all(answers).await;

        let (now, mut all_answered) = (self.database.now(), true);
        for ((index, node, keys), answer) in questions.into_iter().zip(answers) {
            let mut has_answered = false;
            if let Some(Finding::RowLog(page)) = answer {
                // Keys whose log the node is fetching stay in their cursor, as if it had been silent.
                has_answered = page.awaited.is_empty();
                if through.since(self.yielded) > LAG_OF_A_FOLLOWER {
                    // Its reader decodes and sends each byte too, which costs about as much as writing it did.
                    let bytes = page.changes.iter().map(|(_, changes)| changes.as_bytes().len()).sum();
                    self.database.charge_step(Cost::of_writing(0, bytes));
                }
                self.take_page(index, node, &keys.without(&page.awaited), page, begin);
            }
            if has_answered {
                self.failures.remove(&node);
            } else {
                let failures = Failures { count: self.failures_of(node) + 1, latest: now };
                self.failures.insert(node, failures);
                all_answered = false;
            }
        }
        self.merge_cursors();
        Ok(all_answered)
    }

    fn failures_of(&self, node: NodeId) -> u32 {
        self.failures.get(&node).map_or(0, |failures| failures.count)
    }

    /// Chooses whom to ask about each of a cursor's keys. A range's replicas are the likeliest to have its log, but
    /// any node may, since the log stays behind when a range moves. Each node that is asked reads all of its log, so
    /// few are chosen. Those that have failed take turns, however often each has, since any of them may be back.
    fn assign(&self, cursor: &Cursor, topology: &Topology) -> Result<BTreeMap<NodeId, KeySet>> {
        let mut chosen = BTreeMap::<NodeId, Vec<KeyRange>>::new();
        for (keys, range) in topology.ranges.pieces().iter().filter(|(keys, _)| cursor.keys.overlaps(keys)) {
            // A silent node is not removed while a slot may need it. So to wait for it could last for ever, and
            // beyond the log's bounds nothing is promised.
            let is_given_up = |node: &NodeId| {
                self.overrun_through >= Some(cursor.next.epoch)
                    && self.failures_of(*node) > 0
                    && topology.nodes[node].draining
            };
            let may_have = |node: &NodeId| !cursor.lacking.contains(node) && !is_given_up(node);
            let healthy =
                range.replicas.iter().copied().filter(|node| may_have(node) && self.failures_of(*node) == 0);
            let any = topology.nodes_in(Role::Storage).filter(may_have);
            let last_failure = |node: &NodeId| self.failures.get(node).map(|failures| failures.latest);
            let node = healthy
                .min_by_key(|node| Reverse(chosen.contains_key(node)))
                .or_else(|| any.min_by_key(|node| (last_failure(node), !range.replicas.contains(node))))
                .ok_or(Error::HistoryLost)?;
            chosen.entry(node).or_default().push(keys.clone());
        }
        Ok(chosen
            .into_iter()
            .map(|(node, keys)| (node, cursor.keys.intersection(&keys.into_iter().collect())))
            .collect())
    }

    /// Moves the keys that `node` was `asked` about out of their cursor, into ones that have learned from its answer.
    fn take_page(
        &mut self,
        index: usize,
        node: NodeId,
        asked: &KeySet,
        page: LogPage,
        begin: &impl Fn(Epoch) -> G,
    ) {
        let cursor = &mut self.cursors[index];
        if page.is_overrun {
            self.overrun_through = self.overrun_through.max(Some(cursor.next.epoch));
        }
        cursor.keys = cursor.keys.without(asked);
        let lacking = cursor.lacking.iter().copied().chain([node]).collect();
        let fetched_from = cursor.next.epoch;
        let refused =
            Cursor { keys: asked.without(&page.keys), next: cursor.next.clone(), fetched_from, lacking };
        self.cursors.extend([
            refused,
            Cursor { keys: page.keys, next: page.rest, fetched_from, lacking: BTreeSet::new() },
        ]);
        for (epoch, changes) in page.changes {
            assert!(epoch > self.yielded, "{node} sent changes of {epoch}, after {} was whole", self.yielded);
            self.fetched.entry(epoch).or_insert_with(|| begin(epoch)).add_part(changes);
        }
    }

    fn merge_cursors(&mut self) {
        self.cursors.retain(|cursor| !cursor.keys.is_empty());
        self.cursors.sort_by(|left, right| (&left.next, &left.lacking).cmp(&(&right.next, &right.lacking)));
        self.cursors.dedup_by(|later, earlier| {
            let is_level = (&later.next, &later.lacking) == (&earlier.next, &earlier.lacking);
            if is_level {
                earlier.keys = earlier.keys.union(&later.keys);
            }
            is_level
        });
    }
}

/// Works out every version of the rows in a part of one epoch, from the rows that it found.
pub fn resolve<G: Gather>(part: &Changes, resolved: &mut G) {
    let changes: Vec<Change> = part.iter().collect();
    for of_key in changes.chunk_by(|left, right| left.key == right.key) {
        let (mut row, mut kept): (Option<Bytes>, Option<G::Row>) = (None, None);
        for of_attempt in of_key.chunk_by(|left, right| left.attempt == right.attempt) {
            let Change { key, attempt, operation } = of_attempt[0];
            row = match operation {
                Operation::Put(whole) | Operation::Load(whole) | Operation::Note(whole)
                    if of_attempt.len() == 1 =>
                {
                    Some(part.as_bytes().slice_ref(whole))
                }
                Operation::Put(_) => Some(join_pieces(of_attempt.iter().map(|change| change.operation))),
                Operation::Add(delta) => {
                    let sum = row.as_ref().and_then(|row| delta.apply(row).ok());
                    Some(sum.expect("storage has applied this delta to this row").into())
                }
                Operation::Delete => None,
                other => panic!("{other:?} of {:?} does not belong in the row log", Key::from(key)),
            };
            let after = row.clone().map(|row| resolved.keep(Arrival { key, row, is_old: attempt == FOUND }));
            let before = std::mem::replace(&mut kept, after.clone());
            if attempt != FOUND {
                resolved.add(RowChange { key: key.into(), attempt, before, after });
            }
        }
    }
}

fn join_pieces<'a>(operations: impl Iterator<Item = Operation<'a>>) -> Bytes {
    let piece = |operation| match operation {
        Operation::Put(piece) | Operation::Extend(piece) => piece,
        other => panic!("{other:?} is no piece of a row"),
    };
    operations.map(piece).collect::<Vec<_>>().concat().into()
}
