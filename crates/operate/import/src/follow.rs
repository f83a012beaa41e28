//! Applies the source's logical replication stream.
//!
//! Invariant: each commit in the target holds whole transactions of the source, and the position after them. All that
//! arrived during one commit goes into the next, so the importer keeps up with a source that commits far more often.
//! Only a transaction that is too large for one commit is divided.

mod batch;

use std::cell::Cell;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use client::Connection;
use client::replication::{Action, Field, Lsn, Message, Stream};
use tokio::sync::mpsc;

use self::batch::{Batch, Shape};
use crate::source::Table;
use crate::sql::qualified;
use crate::state::{self, Position};

/// Each confirmation asks for a keepalive, which tells how far a source with nothing to send has got.
const CONFIRM_EVERY: Duration = Duration::from_millis(100);
/// When this many are waiting, the source is no longer read.
const QUEUED_MESSAGES: usize = 8192;
/// A commit takes no further transaction once it has this much…
const BATCH_BYTES: usize = 1 << 20;
/// …and ends in the middle of one at this size, which leaves room for many indexes within a commit's limit.
const DIVIDED_BYTES: usize = 16 << 20;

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
    /// By relation. One that is no known table has just its name: the source also describes each partition, but sends
    /// its changes under its table.
    shapes: HashMap<u32, Result<Rc<Shape>, String>>,
    /// What the target has.
    saved: Position,
    /// What has been taken from the queue.
    taken: Position,
    is_in_transaction: bool,
    applied: &'a Cell<Lsn>,
    /// How many of the source's transactions this follower has applied.
    pub transactions: u64,
}

/// Runs `work`, which is to call [`Follower::apply_next`], while `stream` is being received. It starts at `position`.
pub async fn follow<T>(
    stream: Stream,
    position: Position,
    tables: &[Table],
    work: impl AsyncFnOnce(&mut Follower) -> Result<T>,
) -> Result<T> {
    let ((sender, queue), applied) = (mpsc::channel(QUEUED_MESSAGES), &Cell::new(position.lsn));
    let mut follower = Follower {
        queue,
        tables,
        shapes: HashMap::new(),
        saved: position,
        taken: Position { changes: 0, ..position },
        is_in_transaction: false,
        applied,
        transactions: 0,
    };
    tokio::select! {
        biased;
        Err(error) = receive(stream, sender, applied) => Err(error.context("following the source")),
        outcome = work(&mut follower) => outcome,
    }
}

impl Follower<'_> {
    /// Every transaction before this is in the target.
    pub fn applied(&self) -> Lsn {
        self.saved.lsn
    }

    /// Waits for the source's next word, and commits all that has come by then.
    pub async fn apply_next(&mut self, target: &mut Connection) -> Result<()> {
        let mut batch = Batch::default();
        loop {
            let message = self.queue.recv().await.context("the stream has ended")?;
            self.take(message, &mut batch)?;
            let is_enough = match self.is_in_transaction {
                true => batch.bytes >= DIVIDED_BYTES,
                false => batch.bytes >= BATCH_BYTES || self.queue.is_empty(),
            };
            if is_enough {
                break;
            }
        }
        if self.taken <= self.saved {
            return Ok(());
        }
        target.run("BEGIN").await?;
        if !state::advance(target, self.saved, self.taken).await? {
            let message = "an earlier commit has come through".into();
            return Err(client::Error::Server { code: "40001".into(), message }.into());
        }
        batch.apply(target).await?;
        target.run("COMMIT").await?;
        self.saved = self.taken;
        self.applied.set(self.saved.lsn);
        Ok(())
    }

    fn take(&mut self, message: Message, batch: &mut Batch) -> Result<()> {
        self.taken.changes += u64::from(matches!(message, Message::Row { .. } | Message::Truncate(_)));
        match message {
            Message::Begin => self.is_in_transaction = true,
            Message::Commit(end) => {
                self.transactions += u64::from(self.taken.changes > 0);
                self.is_in_transaction = false;
                self.pass(end);
            }
            Message::Keepalive(position) if !self.is_in_transaction => self.pass(position),
            Message::Keepalive(_) => {}
            Message::Relation(relation) => {
                let name = qualified(&relation.schema, &relation.name);
                let table = self.tables.iter().find(|table| table.name == name);
                let shape = table.map(|table| Rc::new(Shape::new(table, &relation)));
                self.shapes.insert(relation.id, shape.ok_or(name));
            }
            Message::Row { .. } | Message::Truncate(_) if self.taken <= self.saved => {}
            Message::Row { relation, action: Action::Insert, new: Some(new), .. } => {
                batch.insert(self.shape(relation)?, new)
            }
            Message::Row { relation, old, new, .. } => batch.replace(self.shape(relation)?, old, new),
            Message::Truncate(relations) => {
                relations
                    .into_iter()
                    .try_for_each(|relation| self.shape(relation).map(|it| batch.truncate(it)))?;
            }
        }
        Ok(())
    }

    /// While the start of a divided transaction is still to be passed over, its place is counted from where it was.
    fn pass(&mut self, lsn: Lsn) {
        let is_resuming = self.taken < self.saved;
        if lsn > self.taken.lsn && !is_resuming {
            self.taken = Position { lsn, changes: 0 };
        }
    }

    fn shape(&self, relation: u32) -> Result<&Rc<Shape>> {
        match self.shapes.get(&relation) {
            Some(Ok(shape)) => Ok(shape),
            Some(Err(name)) => bail!("{name} has been renamed or dropped in the source"),
            None => bail!("the source has sent a change of a table that it has not described"),
        }
    }
}

/// About what a row takes in memory, and in a commit.
fn size_bytes(row: &[Field]) -> usize {
    row.iter().map(|field| 16 + if let Field::Text(text) = field { text.len() } else { 0 }).sum()
}
