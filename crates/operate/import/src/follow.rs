//! Applies the source's logical replication stream.
//!
//! Invariant: each commit in the target holds whole transactions of the source, and the position after them. All that
//! arrived during one commit goes into the next, so the importer keeps up with a source that commits far more often.
//! A change that cannot be followed stops it before that commit. Its table is then *set aside* until the cut-over
//! copies it again, and no further change is applied while that table can be read.

mod batch;

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use client::Connection;
use client::replication::{Action, Field, Lsn, Message, Stream};
use tokio::sync::mpsc;

use self::batch::{Batch, Shape, Unfollowable};
use crate::files::{self, Files};
use crate::source::Table;
use crate::sql::{self, literal, qualified};
use crate::state::{self, State};
use crate::target;

/// Each confirmation asks for a keepalive, which tells how far a source with nothing to send has got.
const CONFIRM_EVERY: Duration = Duration::from_millis(100);
/// When this many are waiting, the source is no longer read.
const QUEUED_MESSAGES: usize = 8192;
/// A commit takes no further transaction once it has this much…
const BATCH_BYTES: usize = 1 << 20;
/// …and the changes of a large one are sent to the target in parts of this size.
const PART_BYTES: usize = 16 << 20;

/// The target cannot take a transaction of the source in one commit.
#[derive(Debug)]
pub struct TooLarge;

impl std::fmt::Display for TooLarge {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a transaction of the source is too large for the target")
    }
}

/// The stream does not say what became of a table's rows.
#[derive(Debug)]
pub struct Unfollowed {
    pub table: String,
    pub reason: Unfollowable,
}

impl std::fmt::Display for Unfollowed {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} can no longer be followed, since {}", self.table, self.reason)
    }
}

impl std::error::Error for Unfollowed {}

/// The context of an error that has to do with one table's changes.
#[derive(Debug)]
pub struct Unapplied {
    pub table: String,
}

impl std::fmt::Display for Unapplied {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "applying changes to {}", self.table)
    }
}

/// Reads `stream` until it fails. It goes on confirming while the queue is full, or the source would hang up.
async fn receive(mut stream: Stream, queue: mpsc::Sender<Message>, applied: &Cell<Lsn>) -> Result<()> {
    let mut confirmations = tokio::time::interval(CONFIRM_EVERY);
    confirmations.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        let forward = async {
            let place = queue.reserve().await?;
            place.send(stream.receive().await?);
            anyhow::Ok(())
        };
        tokio::select! {
            biased;
            _ = confirmations.tick() => stream.confirm(applied.get()).await?,
            forwarded = forward => forwarded?,
        }
    }
}

/// The receiving end of the queue, and what is known of the stream so far.
pub struct Follower<'a> {
    queue: mpsc::Receiver<Message>,
    tables: &'a [Table],
    /// The names of the carried tables, by their oids in the source.
    carried: HashMap<u32, &'a String>,
    set_aside: HashSet<String>,
    /// By relation. There is none for one that is not carried, or has taken the name of another that is. The source also
    /// describes each partition, but sends its changes under its table.
    shapes: HashMap<u32, Option<Rc<Shape>>>,
    /// The next change is to this partition, which is new, and may be dropped again before anyone looks.
    new_partition: Option<u32>,
    /// Such partitions that have been changed since the last commit, each with its table.
    new_partitions: HashMap<u32, u32>,
    /// The source's transactions since the last commit.
    transaction_ids: Vec<u32>,
    /// As they were at the last commit.
    files: Files,
    /// What has been taken from the queue.
    taken: Lsn,
    is_in_transaction: bool,
    /// What the target has.
    applied: &'a Cell<Lsn>,
    /// How many of the source's transactions this follower has applied.
    pub transactions: u64,
}

/// Runs `work`, which is to call [`Follower::apply_next`], while `stream` is being received from the state's position.
pub async fn follow<T>(
    stream: Stream,
    state: &State,
    tables: &[Table],
    files: Files,
    work: impl AsyncFnOnce(&mut Follower) -> Result<T>,
) -> Result<T> {
    let ((sender, queue), applied) = (mpsc::channel(QUEUED_MESSAGES), &Cell::new(state.position));
    let mut follower = Follower {
        queue,
        tables,
        carried: state.tables.iter().map(|(name, carried)| (carried.oid, name)).collect(),
        set_aside: state.set_aside().cloned().collect(),
        shapes: HashMap::new(),
        new_partition: None,
        new_partitions: HashMap::new(),
        transaction_ids: Vec::new(),
        files,
        taken: state.position,
        is_in_transaction: false,
        applied,
        transactions: 0,
    };
    let mut work = std::pin::pin!(work(&mut follower));
    let error = tokio::select! {
        biased;
        Err(error) = receive(stream, sender, applied) => error,
        outcome = &mut work => return outcome,
    };
    // It ends when it finds the queue empty. To cancel it would leave its connections in the middle of a statement.
    work.await.map_err(|_| error.context("following the source"))
}

impl Follower<'_> {
    /// Every transaction before this is in the target.
    pub fn applied(&self) -> Lsn {
        self.applied.get()
    }

    /// Waits for the source's next word, and commits all whole transactions that have come by then.
    pub async fn apply_next(&mut self, source: &mut Connection, target: &mut Connection) -> Result<()> {
        const LIMIT_EXCEEDED: &str = "54000";
        let batch = self.next_batch().await?;
        if self.taken == self.applied() && batch.is_empty() {
            return Ok(());
        }
        let is_large = self.is_in_transaction;
        self.commit(batch, source, target).await.map_err(|error| {
            match error.downcast_ref::<client::Error>() {
                Some(cause) if is_large && cause.code() == LIMIT_EXCEEDED => error.context(TooLarge),
                _ => error,
            }
        })
    }

    async fn commit(
        &mut self,
        mut batch: Batch,
        source: &mut Connection,
        target: &mut Connection,
    ) -> Result<()> {
        const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";
        target.run(BEGIN).await?;
        while !batch.is_empty() && target::drop_early_objects(target).await? {
            target.run(&format!("COMMIT; {BEGIN}")).await?;
        }
        let mut noted = self.applied();
        loop {
            state::advance(target, noted, self.taken).await?;
            noted = self.taken;
            batch.apply(target).await?;
            if !self.is_in_transaction {
                break;
            }
            batch = self.next_batch().await?;
        }
        files::await_alterations(source, &std::mem::take(&mut self.transaction_ids)).await?;
        self.require_same_tables(source).await?;
        self.require_same_rows(source, target).await?;
        target.run("COMMIT").await?;
        self.applied.set(noted);
        Ok(())
    }

    /// A new table under a carried one's name is not published, so the stream lacks its part of each transaction.
    async fn require_same_tables(&self, source: &mut Connection) -> Result<()> {
        let followed = self.carried.iter().filter(|(_, name)| !self.set_aside.contains(**name));
        let rows = sql::list(followed.map(|(oid, name)| format!("({}, {oid}::oid)", literal(name))));
        if rows.is_empty() {
            return Ok(());
        }
        let query =
            format!("SELECT name FROM (VALUES {rows}) c (name, oid) WHERE to_regclass(name)::oid <> oid");
        match sql::rows(source, &query).await?.pop() {
            Some([table]) => Err(Unfollowed { table, reason: "another table has taken its name" }.into()),
            None => Ok(()),
        }
    }

    /// Fails if a followed table has changed in a way that the stream does not carry.
    async fn require_same_rows(&mut self, source: &mut Connection, target: &mut Connection) -> Result<()> {
        let followed = self.carried.iter().filter(|(_, name)| !self.set_aside.contains(**name));
        let now = files::in_source(source, followed.map(|(oid, _)| *oid)).await?;
        let mut stale = files::stale_tables(source, [&self.files, &now]).await?;
        let is_gone =
            |(partition, table): &(u32, u32)| !now.contains_key(partition) && now.contains_key(table);
        stale.extend(self.new_partitions.drain().filter(is_gone).map(|(_, table)| table));
        if let Some(table) = stale.first() {
            let reason = "it has been rewritten, or has gained or lost a partition's rows";
            return Err(Unfollowed { table: self.carried[table].clone(), reason }.into());
        }
        if now != self.files {
            files::save(target, &now).await?;
            self.files = now;
        }
        Ok(())
    }

    /// It ends within a transaction only if that is large.
    async fn next_batch(&mut self) -> Result<Batch> {
        let mut batch = Batch::default();
        loop {
            let message = self.queue.recv().await.context("the stream has ended")?;
            self.take(message, &mut batch)?;
            let is_enough = match self.is_in_transaction {
                true => batch.bytes >= PART_BYTES,
                false => batch.bytes >= BATCH_BYTES || self.queue.is_empty(),
            };
            if is_enough {
                return Ok(batch);
            }
        }
    }

    fn take(&mut self, message: Message, batch: &mut Batch) -> Result<()> {
        match message {
            Message::Begin(id) => {
                self.is_in_transaction = true;
                self.transaction_ids.push(id);
            }
            Message::Commit(end) => {
                (self.taken, self.is_in_transaction) = (self.taken.max(end), false);
                self.transactions += 1;
            }
            Message::Keepalive(position) if !self.is_in_transaction => self.taken = self.taken.max(position),
            Message::Keepalive(_) => {}
            Message::Relation(relation) => {
                let name = qualified(&relation.schema, &relation.name);
                let is_new = !self.carried.contains_key(&relation.id)
                    && self.tables.iter().all(|table| !table.partition_oids.contains(&relation.id));
                self.new_partition = is_new.then_some(relation.id);
                let is_anothers = self.carried.iter().any(|(oid, it)| *oid != relation.id && **it == name);
                let now = self.tables.iter().find(|table| table.oid == relation.id);
                let shape =
                    |carried: &&String| Shape::new(carried, now.map_or(&[], |it| &it.primary_key), &relation);
                let shape = self.carried.get(&relation.id).filter(|_| !is_anothers).map(shape);
                self.shapes.insert(relation.id, shape.map(Rc::new));
            }
            Message::Row { relation, action: Action::Insert, new: Some(new), .. } => {
                self.change(relation, batch, |batch, shape| batch.insert(shape, new))?
            }
            Message::Row { relation, old, new, .. } => {
                self.change(relation, batch, |batch, shape| batch.replace(shape, old, new))?
            }
            Message::Truncate(relations) => {
                for relation in relations {
                    self.change(relation, batch, |batch, shape| {
                        batch.truncate(shape);
                        Ok(())
                    })?;
                }
            }
        }
        Ok(())
    }

    /// Has `add` put a change of `relation` into the batch, unless its table is set aside.
    fn change(
        &mut self,
        relation: u32,
        batch: &mut Batch,
        add: impl FnOnce(&mut Batch, &Rc<Shape>) -> Result<(), Unfollowable>,
    ) -> Result<()> {
        let shape = self
            .shapes
            .get(&relation)
            .context("the source has sent a change of a table that it has not described")?;
        let new_partition = self.new_partition.take();
        // Any other table is new or has been replaced, which the cut-over finds out by itself.
        let Some(&name) = self.carried.get(&relation).filter(|name| !self.set_aside.contains(**name)) else {
            return Ok(());
        };
        let unfollowed = |reason| Unfollowed { table: name.clone(), reason };
        let shape = shape.as_ref().ok_or_else(|| unfollowed("it has taken the name of another table"))?;
        self.new_partitions.extend(new_partition.map(|partition| (partition, relation)));
        if new_partition.is_some() || shape.new_name.is_some() {
            batch.altered.insert(name.clone());
        }
        Ok(add(batch, shape).map_err(unfollowed)?)
    }
}

/// About what a row takes in memory, and in a commit.
fn size_bytes(row: &[Field]) -> usize {
    row.iter().map(|field| 16 + if let Field::Text(text) = field { text.len() } else { 0 }).sum()
}
