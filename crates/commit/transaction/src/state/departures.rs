//! Reads from storage's change log which rows have been deleted, moved or written, where a checker no longer remembers that.
//!
//! A replica walks its log for each question, however few keys that is about. So a statement keeps what it has read.

use super::buffer::{Read, Target};
use super::existence_key;
use super::staged::buckets_of;
use crate::{Error, Result, Transaction};
use protocol::message::check::{Access, Fate};
use protocol::message::probe::LogPosition;
use protocol::message::read::{Answer, Departure, DepartureQuery, Lookup};
use protocol::row::Columns;
use protocol::{ClusterVersion, Epoch, Key, KeyRange, Node, TableId};
use std::collections::{BTreeMap, BTreeSet};

/// A statement asks about this many rows one by one, and then about whole ranges. One that is about a few rows thus
/// never has to hold the keys of a rival's huge deletion.
const MOST_SINGLE_ROWS: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Subject {
    Departures,
    /// Every write counts as a departure.
    Writes,
}

/// All departures from some keys of one table, in the epochs after `after` and up to `through`.
pub(crate) struct LogExcerpt {
    subject: Subject,
    table: TableId,
    keys: KeyRange,
    after: Epoch,
    through: Epoch,
    /// By the key that was left, and when: the new key, unless the row was deleted. The statement's memory bounds it.
    departures: BTreeMap<(Key, Epoch), Option<Key>>,
}

impl LogExcerpt {
    fn tells_of(&self, subject: Subject, key: &Key, from: Epoch) -> bool {
        self.subject == subject
            && key.table() == Some(self.table)
            && self.keys.contains(key)
            && self.after <= from
    }
}

/// The keys in one table at which others may have put or deleted a row, between an earlier snapshot and the present one.
pub struct WrittenRows {
    /// `None` if that could be any.
    keys: Option<BTreeSet<Key>>,
}

impl WrittenRows {
    pub async fn since(transaction: &Transaction, table: TableId, from: Epoch) -> Result<WrittenRows> {
        let (database, to) = (&transaction.database, transaction.snapshot().await?);
        let (topology, mut keys) = (database.assigned_topology().await?, BTreeSet::new());
        if transaction.state().copies.have_any_of(&[Key::new(0, table, &[])], from, to) {
            return Ok(WrittenRows { keys: None });
        }
        let reads =
            Vec::from_iter(buckets_of(table).map(|it| Read::new(Target::Range(it), Columns::ALL, true)));
        let read_write_sets = transaction.state().read_write_sets_since(from, Vec::new(), &reads, &topology);
        if from >= to || database.confirm_read_write_sets(read_write_sets, to).await.is_ok() {
            return Ok(WrittenRows { keys: Some(keys) });
        } else if database.cluster_version() < ClusterVersion::V10 {
            return Ok(WrittenRows { keys: None });
        }
        let mut reached = Key::default();
        for bucket in buckets_of(table) {
            while reached < bucket.end {
                let range = database.topology().ranges.get((&reached).max(&bucket.start)).0.clone();
                reached = range.end.clone();
                let (subject, departures) = (Subject::Writes, BTreeMap::new());
                let mut excerpt =
                    LogExcerpt { subject, table, keys: range, after: from, through: from, departures };
                match transaction.extend_excerpt(&mut excerpt, to).await {
                    Err(Error::RowsUntraceable) => return Ok(WrittenRows { keys: None }),
                    extended => extended?,
                }
                keys.extend(excerpt.departures.into_keys().map(|(key, _)| key));
            }
        }
        Ok(WrittenRows { keys: Some(keys) })
    }

    pub fn are_none(&self) -> bool {
        self.keys.as_ref().is_some_and(BTreeSet::is_empty)
    }

    pub fn may_have(&self, key: &Key) -> bool {
        self.keys.as_ref().is_none_or(|keys| keys.contains(key))
    }
}

impl Transaction {
    /// False only if it is certain that no rival has written any of these `rows` between `from` and the snapshot. A write
    /// that changed no value counts, and a mere lock may.
    pub async fn may_have_been_written(&self, rows: &[Key], from: Epoch) -> Result<bool> {
        let to = self.snapshot().await?;
        if let Some(is_so) = self.has_conflicted(rows, Access::reading(Columns::ALL), from, to).await? {
            return Ok(is_so);
        } else if self.database.cluster_version() < ClusterVersion::V10 {
            return Ok(true);
        }
        for row in rows {
            match self.first_departure(Subject::Writes, row, from, to).await {
                Ok(None) => {}
                Ok(Some(_)) | Err(Error::RowsUntraceable) => return Ok(true),
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }

    /// What first became of the row that was at `key` at `from`, by the snapshot, which is `to`.
    pub(super) async fn fate_in_storage(&self, key: &Key, from: Epoch, to: Epoch) -> Result<Fate> {
        let own = self.first_departure(Subject::Departures, key, from, to).await?;
        // A commit that puts another row in its place deletes only the key beside it.
        let replaced = self
            .first_departure(Subject::Departures, &existence_key(key), from, to)
            .await?
            .map(|(epoch, _)| epoch);
        Ok(match (own, replaced) {
            (Some((epoch, Some(moved))), _) if replaced.is_none_or(|it| epoch <= it) => {
                Fate::Moved(moved, epoch)
            }
            (None, None) => Fate::Stays,
            _ => Fate::Deleted,
        })
    }

    async fn first_departure(
        &self,
        subject: Subject,
        key: &Key,
        from: Epoch,
        to: Epoch,
    ) -> Result<Option<(Epoch, Option<Key>)>> {
        let mut excerpt = self.take_excerpt_for(subject, key, from);
        self.extend_excerpt(&mut excerpt, to).await?;
        let mut within = excerpt.departures.range((key.clone(), from.next())..=(key.clone(), to));
        let first = within.next().map(|((_, epoch), moved)| (*epoch, moved.clone()));
        self.state().statements.log_excerpts.push(excerpt);
        Ok(first)
    }

    fn take_excerpt_for(&self, subject: Subject, key: &Key, from: Epoch) -> LogExcerpt {
        let excerpts = &mut self.state().statements.log_excerpts;
        if let Some(index) = excerpts.iter().rposition(|excerpt| excerpt.tells_of(subject, key, from)) {
            return excerpts.remove(index);
        }
        let mut keys = self.database.topology().ranges.get(key).0.clone();
        if excerpts.len() < MOST_SINGLE_ROWS {
            keys = KeyRange { start: key.clone(), end: keys.end.min(existence_key(key).successor()) };
        }
        let table = key.table().expect("a row is in a table");
        LogExcerpt { subject, table, keys, after: from, through: from, departures: BTreeMap::new() }
    }

    async fn extend_excerpt(&self, excerpt: &mut LogExcerpt, to: Epoch) -> Result<()> {
        let mut next = (excerpt.through < to).then(|| LogPosition::start_of(excerpt.through.next()));
        while let Some(from) = next {
            let query =
                [DepartureQuery { table: excerpt.table, keys: excerpt.keys.clone(), from, through: to }];
            let lookup = match excerpt.subject {
                Subject::Departures => Lookup::Departures,
                Subject::Writes => Lookup::Writes,
            };
            let answers = self.look_up(&query, |_, query| Some(lookup(query.clone().into())), Some(to));
            let answer = match answers.await {
                Err(Error::SnapshotTooOld) => return Err(Error::RowsUntraceable),
                answers => answers?.pop().flatten(),
            };
            let Some(Answer::Departures { rows, rest }) = answer else {
                unreachable!("{answer:?} does not answer {query:?}")
            };
            excerpt
                .departures
                .extend(rows.into_iter().map(|Departure { epoch, from, to }| ((from, epoch), to)));
            next = rest;
        }
        excerpt.through = excerpt.through.max(to);
        Ok(())
    }
}
