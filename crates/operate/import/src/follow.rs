//! Applies the source's logical replication stream.
//!
//! Invariant: each commit in the target holds whole transactions of the source, and the position after them. All that
//! arrived during one commit goes into the next, so the importer keeps up with a source that commits far more often.
//! A change that cannot be followed stops it before that commit. Its table is then *set aside* until the cut-over
//! copies it again, and no further change is applied while that table can be read.

mod batch;
mod generated;
mod partitions;

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use client::Connection;
use client::replication::{Action, Field, Lsn, Message, Relation, Stream};
use tokio::sync::mpsc;

use self::batch::{Batch, Shape, Unfollowable};
use self::generated::GeneratedColumns;
use self::partitions::Layout;
use crate::files::{self, Files, Moment};
use crate::source::Table;
use crate::sql::{self, literal, qualified};
use crate::state::{self, Commit, State};
use crate::{publication, target};

/// Each confirmation asks for a keepalive, which tells how far a source with nothing to send has got.
const CONFIRM_EVERY: Duration = Duration::from_millis(100);
/// When this many are waiting, the source is no longer read.
const QUEUED_MESSAGES: usize = 8192;
/// A commit takes no further transaction once it has this much…
const BATCH_BYTES: usize = 1 << 20;
/// …and the changes of a large one are sent to the target in parts of this size.
const PART_BYTES: usize = 16 << 20;
const HAS_ANOTHERS_COLUMN: Unfollowable = "one of its columns has taken the name of another";
const HAS_ANOTHERS_NAME: Unfollowable = "it has taken the name of another table";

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

/// A followed table, or one of its partitions, as the stream last described it.
struct Described {
    /// The oid of the table.
    table: u32,
    /// None if it has taken the name of another that is carried.
    shape: Option<Rc<Shape>>,
    /// Only a partition has one.
    layout: Option<Layout>,
    generated: GeneratedColumns,
}

/// The receiving end of the queue, and what is known of the stream so far.
pub struct Follower<'a> {
    queue: mpsc::Receiver<Message>,
    publication: &'a str,
    tables: &'a [Table],
    /// The names of the carried tables, by their oids in the source.
    carried: HashMap<u32, &'a String>,
    set_aside: HashSet<String>,
    /// By relation. There is none for one whose changes are passed over.
    described: HashMap<u32, Option<Described>>,
    /// The partitions that the stream has named since the last commit, and that `files` lacks.
    new_partitions: Files,
    /// The source's transactions since the last commit.
    transaction_ids: Vec<u32>,
    /// As they were last seen, at a commit.
    files: Files,
    /// What has been taken from the queue.
    taken: Lsn,
    /// The last among that, until the target has it.
    last_commit: Option<Commit>,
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
        publication: &state.name,
        tables,
        carried: state.tables.iter().map(|(name, carried)| (carried.oid, name)).collect(),
        set_aside: state.set_aside().cloned().collect(),
        described: HashMap::new(),
        new_partitions: Files::new(),
        transaction_ids: Vec::new(),
        files,
        taken: state.position,
        last_commit: None,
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
        let batch = self.next_batch(source).await?;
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
        // A unique key need not hold between the parts of a large transaction.
        if self.is_in_transaction {
            target.run("SET CONSTRAINTS ALL DEFERRED").await?;
        }
        let mut noted = self.applied();
        loop {
            state::advance(target, noted, self.taken).await?;
            noted = self.taken;
            self.note_new_names(source, &mut batch).await?;
            batch.apply(target).await?;
            if !self.is_in_transaction {
                break;
            }
            batch = self.next_batch(source).await?;
        }
        if let Some(commit) = self.last_commit.take() {
            state::save_last_commit(target, commit).await?;
        }
        files::await_alterations(source, &std::mem::take(&mut self.transaction_ids)).await?;
        self.require_same_tables(source).await?;
        self.require_same_rows(source, target).await?;
        target.run("COMMIT").await?;
        self.applied.set(noted);
        Ok(())
    }

    /// The oids and names of the tables that are carried, and not set aside.
    fn followed(&self) -> impl Iterator<Item = (u32, &String)> {
        self.carried
            .iter()
            .map(|(oid, name)| (*oid, *name))
            .filter(|(_, name)| !self.set_aside.contains(*name))
    }

    fn is_followed(&self, table: u32) -> bool {
        self.carried.get(&table).is_some_and(|name| !self.set_aside.contains(*name))
    }

    fn is_partitioned(&self, table: u32) -> bool {
        self.files.get(&table).is_some_and(|file| !file.holds_rows())
    }

    fn is_anothers(&self, name: &str, table: u32) -> bool {
        self.carried.iter().any(|(oid, it)| *oid != table && *it == name)
    }

    fn unfollowed(&self, table: u32, reason: Unfollowable) -> anyhow::Error {
        Unfollowed { table: self.carried[&table].clone(), reason }.into()
    }

    /// The stream never names a partitioned table, so only the catalog says that one has been renamed.
    async fn note_new_names(&self, source: &mut Connection, batch: &mut Batch) -> Result<()> {
        let changed = self.followed().filter(|(oid, name)| self.is_partitioned(*oid) && batch.has(name));
        let oids = sql::list(changed.map(|(oid, _)| oid.to_string()));
        if oids.is_empty() {
            return Ok(());
        }
        let query = format!(
            "SELECT c.oid, nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid IN ({oids})"
        );
        for [oid, schema, name] in sql::rows(source, &query).await? {
            let (table, name) = (oid.parse()?, qualified(&schema, &name));
            if self.is_anothers(&name, table) {
                return Err(self.unfollowed(table, HAS_ANOTHERS_NAME));
            }
            batch.rename(self.carried[&table], &name);
        }
        Ok(())
    }

    /// A new table under a carried one's name is not published, so the stream lacks its part of each transaction.
    async fn require_same_tables(&self, source: &mut Connection) -> Result<()> {
        let rows = sql::list(self.followed().map(|(oid, name)| format!("({}, {oid}::oid)", literal(name))));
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
        let mut now = files::in_source(source, self.followed().map(|(oid, _)| oid)).await?;
        for (oid, file) in &mut now {
            file.first_seen = match self.files.get(oid) {
                Some(was) => was.first_seen.clone(),
                None => Some(Moment::now(source).await?),
            };
        }
        let mut stale = files::stale_tables(source, [&self.files, &now], &self.new_partitions).await?;
        for (oid, was) in &self.new_partitions {
            let has_left = now.get(oid).is_none_or(|is| is.table != was.table);
            stale.extend((has_left && now.contains_key(&was.table)).then_some(was.table));
        }
        if let Some(&table) = stale.iter().find(|table| self.is_followed(**table)) {
            return Err(
                self.unfollowed(table, "it has been rewritten, or has gained or lost a partition's rows")
            );
        }
        self.require_same_columns(target, &mut now).await?;
        let followed = self.followed().map(|(oid, _)| oid);
        if let Some(table) = publication::missing_from(source, self.publication, followed).await?.pop() {
            return Err(
                self.unfollowed(table, "it or a partition has been without a replica identity to publish")
            );
        }
        let added = now.iter().filter(|(oid, file)| file.holds_rows() && !self.files.contains_key(oid));
        publication::keep_logged(source, self.publication, added.map(|(oid, _)| *oid)).await?;
        // What is gone or set aside is remembered, because the stream may yet name it.
        let mut files = self.files.clone();
        files.extend(std::mem::take(&mut self.new_partitions).into_iter().chain(now));
        if files != self.files {
            files::save(target, &files).await?;
            self.files = files;
        }
        Ok(())
    }

    /// The target's values under a name are those of the column that had it first. Leaves the names to remember in `now`.
    async fn require_same_columns(&self, target: &mut Connection, now: &mut Files) -> Result<()> {
        for (oid, table) in self.followed() {
            let (Some(was), Some(is)) = (self.files.get(&oid), now.get_mut(&oid)) else { continue };
            for (name, number) in Vec::from_iter(is.lost_names(was)) {
                if target::lacks_column(target, table, name).await? {
                    continue;
                }
                if is.columns.insert(name.clone(), number).is_some() {
                    return Err(self.unfollowed(oid, HAS_ANOTHERS_COLUMN));
                }
            }
        }
        Ok(())
    }

    /// It ends within a transaction only if that is large.
    async fn next_batch(&mut self, source: &mut Connection) -> Result<Batch> {
        let mut batch = Batch::default();
        loop {
            let message = self.queue.recv().await.context("the stream has ended")?;
            self.take(source, message, &mut batch).await?;
            let is_enough = match self.is_in_transaction {
                true => batch.bytes >= PART_BYTES,
                false => batch.bytes >= BATCH_BYTES || self.queue.is_empty(),
            };
            if is_enough {
                return Ok(batch);
            }
        }
    }

    async fn take(&mut self, source: &mut Connection, message: Message, batch: &mut Batch) -> Result<()> {
        match message {
            Message::Begin(id) => {
                self.is_in_transaction = true;
                self.transaction_ids.push(id);
            }
            Message::Commit(end, time_micros) => {
                (self.taken, self.is_in_transaction) = (self.taken.max(end), false);
                self.last_commit = self.transaction_ids.last().map(|&id| Commit { end, id, time_micros });
                self.transactions += 1;
            }
            Message::Keepalive(position) if !self.is_in_transaction => self.taken = self.taken.max(position),
            Message::Keepalive(_) => {}
            Message::Relation(relation) => {
                let (id, described) = (relation.id, self.describe(source, relation).await?);
                self.described.insert(id, described);
            }
            Message::Row { relation, action, mut old, mut new } => {
                let Some((described, shape)) = self.begin_change(relation, batch)? else { return Ok(()) };
                old.iter_mut().chain(&mut new).for_each(|row| described.generated.remove_from(row));
                if let Some(layout) = &described.layout {
                    if !layout.identifies_rows && !matches!(action, Action::Insert) {
                        return Err(
                            self.unfollowed(described.table, "a partition has another key than its table")
                        );
                    }
                    (old, new) = (old.map(|row| layout.arrange(row)), new.map(|row| layout.arrange(row)));
                }
                let added = match (action, new) {
                    (Action::Insert, Some(new)) => batch.insert(shape, new),
                    (_, new) => batch.replace(shape, old, new),
                };
                added.map_err(|reason| self.unfollowed(described.table, reason))?;
            }
            Message::Truncate(relations) => self.truncate(&relations, batch)?,
        }
        Ok(())
    }

    async fn describe(
        &mut self,
        source: &mut Connection,
        mut relation: Relation,
    ) -> Result<Option<Described>> {
        let Some(table) = self.table_of(source, &relation).await?.filter(|table| self.is_followed(*table))
        else {
            return Ok(None);
        };
        let (carried, now) = (self.carried[&table], self.tables.iter().find(|it| it.oid == table));
        let generated = GeneratedColumns::of(source, &relation).await?;
        if table == relation.id && generated.are_in_key_of(&relation) {
            return Err(self.unfollowed(table, "its key has a generated column"));
        }
        generated.remove_from(&mut relation.columns);
        if table == relation.id {
            // Names that were swapped and swapped back leave no trace in the catalog.
            let names = relation.columns.iter().map(|(name, _)| name);
            if self.files.get(&table).is_some_and(|file| !file.has_order_of(names)) {
                return Err(self.unfollowed(table, HAS_ANOTHERS_COLUMN));
            }
            let name = qualified(&relation.schema, &relation.name);
            let shape = Shape::new(carried, now.map_or(&[], |it| &it.primary_key), &relation).named(&name);
            let shape = (!self.is_anothers(&name, table)).then(|| Rc::new(shape));
            return Ok(Some(Described { table, shape, layout: None, generated }));
        }
        if partitions::generates_alone(source, relation.id, table).await? {
            return Err(self.unfollowed(table, "only a partition generates one of its columns"));
        }
        // An importer that is behind may have found it empty before the stream came to these rows.
        if let Some(&writer) = self.transaction_ids.last()
            && partitions::was_emptied_since(source, relation.id, writer, &self.files).await?
        {
            return Err(self.unfollowed(table, "a partition may have lost rows while it was detached"));
        }
        let key = now.map_or(&[][..], |it| &it.key);
        let layout = Some(Layout::new(&mut relation, key));
        Ok(Some(Described {
            table,
            shape: Some(Rc::new(Shape::new(carried, key, &relation))),
            layout,
            generated,
        }))
    }

    /// The oid of the carried table that `relation` is, or is a partition of.
    async fn table_of(&mut self, source: &mut Connection, relation: &Relation) -> Result<Option<u32>> {
        if self.is_followed(relation.id) {
            return Ok(Some(relation.id));
        }
        if let Some(file) = self.files.get(&relation.id).or(self.new_partitions.get(&relation.id)) {
            return Ok(Some(file.table));
        }
        files::await_alterations(source, &self.transaction_ids).await?;
        let found = files::in_source(source, self.carried.keys().copied()).await?.remove(&relation.id);
        if let Some(file) = found.filter(|file| file.table != relation.id) {
            return Ok(Some(self.new_partitions.entry(relation.id).or_insert(file).table));
        }
        let strangers = partitions::strangers_to(source, relation, self.publication).await?;
        match self.followed().find(|(oid, _)| self.is_partitioned(*oid) && !strangers.contains(oid)) {
            Some((table, _)) => {
                Err(self.unfollowed(table, "a partition that may have been its own has come and gone"))
            }
            None => Ok(None),
        }
    }

    /// The target cannot tell the rows of one partition from those of another, so only all can be truncated.
    fn truncate(&self, relations: &[u32], batch: &mut Batch) -> Result<()> {
        let (relations, mut truncated) =
            (HashSet::<u32>::from_iter(relations.iter().copied()), HashSet::new());
        for &relation in &relations {
            let Some((&Described { table, .. }, shape)) = self.begin_change(relation, batch)? else {
                continue;
            };
            if truncated.insert(table) {
                let mut parts = self.files.iter().chain(&self.new_partitions);
                if parts
                    .any(|(oid, file)| file.table == table && file.holds_rows() && !relations.contains(oid))
                {
                    return Err(self.unfollowed(table, "only some of its partitions have been truncated"));
                }
                batch.truncate(shape);
            }
        }
        Ok(())
    }

    /// What a change of `relation` is put into the batch by, unless it is passed over.
    fn begin_change(&self, relation: u32, batch: &mut Batch) -> Result<Option<(&Described, &Rc<Shape>)>> {
        let described = self.described.get(&relation);
        let described =
            described.context("the source has sent a change of a table that it has not described")?;
        let Some(described @ Described { table, shape, .. }) = described else { return Ok(None) };
        let shape = shape.as_ref().ok_or_else(|| self.unfollowed(*table, HAS_ANOTHERS_NAME))?;
        if shape.new_name.is_some() {
            batch.altered.insert(self.carried[table].clone());
        }
        Ok(Some((described, shape)))
    }
}

/// About what a row takes in memory, and in a commit.
fn size_bytes(row: &[Field]) -> usize {
    row.iter().map(|field| 16 + if let Field::Text(text) = field { text.len() } else { 0 }).sum()
}
