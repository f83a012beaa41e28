//! Serves one `START_REPLICATION`: reads the log, sends what the plugin wants, and saves how far the consumer has got.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use catalog::table_event::Definition;
use catalog::{Catalog, ColumnState, PublishedAction, Table};
use context::Context;
use context::failure::{Failure, Outcome};
use context::replication::{HeldSlot, OpenLoad, Past, epoch_before, lsn_after};
use protocol::{Epoch, HashSet, KeyRange, TableId, Time};
use transaction::{Database, LogQuery, RowChange, Tables};
use types::{Lsn, Result, Value, calendar};

use crate::command::Start;
use crate::decoder::{Change, Commit, Decoder, Event, Events, Gathered};
use crate::lens::Lens;
use crate::link::{Duplex, Link, Stop};
use crate::logged_load::LoggedLoad;
use crate::output::{self, Output, Row};
use crate::overflow::{Image, Overflow};
use crate::sorter::Sorter;

/// The pause of a stream that has caught up. Each look costs a snapshot, and a question to some storage nodes.
const POLL: Duration = Duration::from_millis(20);
/// The pause before trying again while the cluster is unwell.
const RETRY: Duration = Duration::from_millis(100);
/// Saving a position is a change of topology. After a gateway's crash, a consumer that keeps no position of its own is
/// sent up to this much again, as it would be after PostgreSQL's.
const SAVE_EVERY: Duration = Duration::from_secs(10);

/// One stream, from one slot.
pub struct Sender<'a> {
    context: &'a Context,
    slot: Rc<HeldSlot<'a>>,
    output: Box<dyn Output + 'a>,
    link: Link<'a>,
    /// Transactions that committed before this are not sent.
    start: Lsn,
    /// The slot's position, and when to save the next.
    saved: (Lsn, Time),
    /// When each bulk load began that may have been under way at an unsaved position, and the last epoch at which it
    /// was. `None` until they are known.
    loads: Option<Vec<(Epoch, Epoch)>>,
    /// The newest epoch known, and the time then. A commit without a change list has no time, so that is reckoned
    /// from this.
    present: (Epoch, i64),
}

impl<'a> Sender<'a> {
    /// `catalog` is that of the present. Unless this fails, the client has been told that the stream begins.
    pub async fn start(
        context: &'a Context,
        start: &Start,
        catalog: &Catalog,
        client: &'a mut dyn Duplex,
    ) -> Outcome<Sender<'a>> {
        let slot = context.hold_slot(&start.slot).await?;
        let output = output::open(&slot.slot.state.plugin, &start.options, context, catalog)?;
        slot.note_publications(output.publications()).await?;
        let confirmed = slot.slot.confirmed().unwrap_or_default();
        let start = start.position.max(confirmed);
        Ok(Sender {
            context,
            slot: slot.into(),
            output,
            link: Link::open(context, client, start),
            start,
            saved: (confirmed, context.services.database.now() + SAVE_EVERY),
            loads: None,
            present: Default::default(),
        })
    }

    /// Returns when the consumer ends the stream. It may be cancelled at any point. Call [`Self::finish`] in any case.
    pub async fn run(&mut self) -> Outcome<()> {
        // The reader of the log keeps the pace, since only it knows whether the consumer is gaining.
        let Err(stop) = governor::without_rests(self.stream()).await;
        match stop {
            Stop::Asked => {
                self.link.close();
                Ok(())
            }
            Stop::Failed(Failure::Transaction(error)) if *error == transaction::Error::HistoryLost => {
                Err(self.slot.slot.too_far_behind().into())
            }
            Stop::Failed(failure) => Err(failure),
        }
    }

    /// Saves the consumer's last position if it can, and lets go of the slot.
    pub async fn finish(mut self) {
        if let Some((position, loads)) = self.unsaved() {
            _ = self.slot.confirm(position, loads.into_iter()).await;
        }
    }

    fn database(&self) -> &'a Database {
        &self.context.services.database
    }

    async fn stream(&mut self) -> Result<std::convert::Infallible, Stop> {
        let (context, database, start) = (self.context, self.database(), self.start);
        let after = epoch_before(start);
        self.slot.show_progress(self.start, self.saved.0);
        let past = self.persist(async || Past::at(&context.services, after).await).await?;
        let mut decoder = Decoder::new(context, past)?;
        self.note_loads(&decoder, after)?;
        self.adopt_catalog().await?;
        let mut reader = database.read_log(LogQuery { keys: KeyRange::all(), tables: Tables::All }, after);
        loop {
            let present = self.persist(async || Ok(database.begin_internal().snapshot().await?)).await?;
            self.present = (present, self.link.clock());
            let slot = self.slot.clone();
            self.persist(async || slot.ensure_is_held().await).await?;
            while reader.position() < present {
                let begin = |_| Gathered::new(&*context.services.host);
                let next = async || Ok(reader.next_into(present, begin).await?);
                let batch = self.persist(next).await?;
                for (epoch, mut changes) in batch.epochs {
                    Box::pin(self.fetch_staged_steps(epoch, &mut changes)).await?;
                    self.note_loads(&decoder, epoch)?;
                    let catalog = context.catalog();
                    let (commits, mut events) = decoder.decode(epoch, changes)?;
                    if !Rc::ptr_eq(&catalog, &context.catalog()) {
                        self.adopt_catalog().await?;
                        self.link.send_notices();
                    }
                    for commit in commits.iter().filter(|commit| commit.lsn >= start) {
                        self.send(commit, &mut events).await?;
                    }
                }
                self.note_loads(&decoder, batch.through)?;
                self.link.sent = self.link.sent.max(lsn_after(batch.through));
                self.save_if_due().await?;
            }
            self.link.during(database.sleep(POLL)).await?;
        }
    }

    async fn adopt_catalog(&mut self) -> Result<(), Stop> {
        let Context { services, database, .. } = self.context;
        let present = async || services.catalog(&services.database.begin_internal(), *database).await;
        let present = self.persist(present).await?;
        // Roles are part of the catalog, so nothing is sent that was committed after the right was lost.
        self.context.require_standing_in(&present)?;
        self.context.require_replication(&present, "go on streaming")?;
        Ok(self.output.adopt(&self.context.catalog(), &present)?)
    }

    /// Repeats `step` for as long as the cluster is unwell. The consumer only sees a pause.
    async fn persist<T>(&mut self, mut step: impl AsyncFnMut() -> Outcome<T>) -> Result<T, Stop> {
        loop {
            match self.link.during(step()).await? {
                Err(failure) if failure.is_timeout() => {
                    self.link.during(self.database().sleep(RETRY)).await?
                }
                done => return Ok(done?),
            }
        }
    }

    async fn send(&mut self, commit: &Commit, events: &mut Events<'_>) -> Result<(), Stop> {
        let mut lens = Lens::new(self.context, commit);
        commit.split.iter().try_for_each(|table| self.output.accept_split(table, lens.former(table)))?;
        let reckoned = || self.present.1 - self.present.0.since(commit.epoch).as_micros() as i64;
        let time = commit.time.map_or_else(reckoned, |time| time + calendar::UNIX_EPOCH);
        let (mut next, mut has_begun) = (commit.first_lsn.0 + 1, false);
        while let Some(event) = &events.next_of(commit)? {
            let lsns = next..next + event.width();
            next = lsns.end;
            lens.show(event);
            let action = match event {
                Event::Truncate(..) => PublishedAction::Truncate,
                Event::Load { .. } => PublishedAction::Insert,
                Event::Row(change) => action(&change.before, &change.after),
            };
            let wanted = || event.tables().iter().filter(|it| self.output.wants(it, lens.former(it), action));
            if wanted().next().is_none() {
                continue;
            }
            if event.tables().iter().any(|it| !commit.followed.contains(&it.oid)) {
                let mut untold = wanted().filter(|it| !commit.followed.contains(&it.oid));
                untold.try_for_each(|table| self.output.require_foreseen(table, action))?;
            }
            let mut truncated = Vec::new();
            if action == PublishedAction::Truncate {
                let mut seen = HashSet::default();
                truncated.extend(wanted().filter(|it| seen.insert(it.oid)).map(|it| (it, lens.former(it))));
            }
            if !std::mem::replace(&mut has_begun, true) {
                self.output.begin(commit, time, &mut self.link)?;
            }
            match event {
                Event::Truncate(_, how) => {
                    self.output.truncate(&truncated, *how, Lsn(lsns.start), &mut self.link)?
                }
                Event::Load { table, began, copied_after, .. } => {
                    assert!(*copied_after < Some(commit.epoch), "a load's rows are staged before its commit");
                    let epochs = [*began, Epoch(commit.epoch.0 - 1)];
                    self.send_load(table, lens.former(table), (epochs, *copied_after), lsns).await?
                }
                Event::Row(change) => {
                    self.send_row(change, lens.former(&change.table), Lsn(lsns.start), events.overflow())?
                }
            }
            self.link.make_room().await?;
        }
        if has_begun {
            self.output.commit(commit, time, &mut self.link)?;
        }
        self.link.sent = commit.end();
        Ok(())
    }

    /// What a transaction has staged was passed over when it was committed, since no catalog named its storage. So that part of
    /// the log is read a second time, and nothing has to be held in between. `take` gets the changes of each epoch.
    async fn read_again(
        &mut self,
        tables: Vec<TableId>,
        [began, through]: [Epoch; 2],
        mut take: impl FnMut(Epoch, Vec<RowChange>),
    ) -> Result<(), Stop> {
        // The slot may have passed `began` before the load's lease was committed, and so before any of its rows were.
        let slot = self.slot.slot.clone();
        let context = self.context;
        let kept_after = self.persist(async || context.services.log_kept_after(&slot).await).await?;
        let query = LogQuery { keys: KeyRange::all(), tables: Tables::Only(tables) };
        let mut reader = self.database().read_log(query, began.max(kept_after));
        while reader.position() < through {
            let batch = self.persist(async || Ok(reader.next(through).await?)).await?;
            batch.epochs.into_iter().for_each(|(epoch, changes)| take(epoch, changes));
        }
        Ok(())
    }

    async fn fetch_staged_steps(&mut self, epoch: Epoch, gathered: &mut Gathered<'_>) -> Result<(), Stop> {
        for OpenLoad { began, storages, .. } in gathered.staged_change_lists(self.context.database)? {
            let add = |_, changes: Vec<RowChange>| {
                for (key, row) in changes.into_iter().filter_map(|it| Some((it.key, it.after?))) {
                    gathered.add_staged(&key, Bytes::copy_from_slice(&row));
                }
            };
            let storages = storages.into_iter().map(TableId).collect();
            self.read_again(storages, [began, Epoch(epoch.0 - 1)], add).await?;
        }
        Ok(())
    }

    /// If the disk has no room to sort the rows, the log is read once for each part that fits in memory. They cannot come in
    /// another order instead, since a consumer that resumes by the LSNs of changes would then miss some.
    async fn send_load(
        &mut self,
        table: &Rc<Table>,
        former: Option<&Definition>,
        epochs: ([Epoch; 2], Option<Epoch>),
        mut lsns: Range<u64>,
    ) -> Result<(), Stop> {
        let mut next = Some((0, 0));
        while let Some(first) = next {
            next = self.send_part_of_load(table, former, epochs, first, &mut lsns).await?;
        }
        Ok(())
    }

    /// A row without a place comes last.
    /// `first` is a row's place, and its number in the log. Returns the same of the first row that is left to send.
    async fn send_part_of_load(
        &mut self,
        table: &Rc<Table>,
        former: Option<&Definition>,
        (epochs, copied_after): ([Epoch; 2], Option<Epoch>),
        first: (u64, u64),
        lsns: &mut Range<u64>,
    ) -> Result<Option<(u64, u64)>, Stop> {
        let (storage, overflow) =
            (table.indexes[0].storage, Rc::new(Overflow::new(&*self.context.services.host)));
        let (mut rows, mut arrival, mut end) = (Sorter::new(&overflow), 0u64, None);
        let held_bytes = |sides: &[Option<Image>; 2]| sides.iter().flatten().map(Image::held_bytes).sum();
        let mut load = LoggedLoad::new(TableId(storage), copied_after);
        let tables = load.tables();
        let sort = |epoch, changes| {
            load.take(epoch, changes, |place, sides| {
                arrival += 1;
                let rank = (place.unwrap_or(u64::MAX), arrival);
                if rank >= first && end.is_none_or(|end| rank < end) {
                    // A slice would keep a whole page in memory.
                    let sides = sides.map(|row| row.map(|row| overflow.take(Bytes::copy_from_slice(row))));
                    let bytes = held_bytes(&sides);
                    rows.push(rank, sides, bytes);
                    end = rows.give_up_greatest(held_bytes).or(end);
                }
            })
        };
        self.read_again(tables, epochs, sort).await?;
        assert!(end.is_none_or(|end| end > first), "each part of a load has a row");
        let mut rows = rows.finish()?;
        while let Some((_, [before, after])) = rows.next_if(|rank| end.is_none_or(|end| *rank < end))? {
            let lsn = Lsn(lsns.next().unwrap_or(lsns.end - 1));
            self.send_row(
                &Change { table: table.clone(), before, after, is_moved: false },
                former,
                lsn,
                &overflow,
            )?;
            self.link.make_room().await?;
        }
        Ok(end)
    }

    fn send_row(
        &mut self,
        change: &Change,
        former: Option<&Definition>,
        lsn: Lsn,
        overflow: &Overflow,
    ) -> Result<()> {
        let Change { table, before, after, is_moved } = change;
        governor::work(table.columns.len());
        let shows_old = after.is_none() || *is_moved || table.is_identified_by_all();
        let read = |row: &Image| values(table, &overflow.read(row)?);
        let new = after.as_ref().map(read).transpose()?;
        // Equal keys may be spelt differently, as `citext` and `numeric` allow, and a consumer may compare the spellings.
        let is_respelt = |old: &Vec<Value>| {
            let mut pairs = old.iter().zip(new.iter().flatten()).enumerate();
            pairs.any(|(place, (old, new))| table.is_identified_by(place) && !old.is_identical(new))
        };
        let has_one_spelling =
            |value: &Value| matches!(value, Value::Int(_) | Value::Text(_) | Value::Bytes(_));
        let mut key = new.iter().flatten().enumerate().filter(|(place, _)| table.is_identified_by(*place));
        let needs_old = shows_old
            || !key.all(|(_, value)| has_one_spelling(value))
            || before.is_some() && self.output.looks_at_old_rows(table, former);
        let old = before.as_ref().filter(|_| needs_old).map(read).transpose()?;
        let row = Row {
            table,
            former,
            lsn,
            old: old.as_deref(),
            shows_old: shows_old || old.as_ref().is_some_and(is_respelt),
            new: new.as_deref(),
            action: action(before, after),
        };
        self.output.row(row, &mut self.link)
    }

    /// The loads that `decoder` knows of were under way until `epoch`, at least.
    fn note_loads(&mut self, decoder: &Decoder, epoch: Epoch) -> Result<()> {
        let loads = self.loads.get_or_insert_default();
        for open in decoder.open_loads()? {
            loads.retain(|(began, _)| *began != open.began);
            loads.push((open.began, epoch));
        }
        Ok(())
    }

    /// The position that the consumer has confirmed, if that is news, and when the loads under way there began.
    fn unsaved(&mut self) -> Option<(Lsn, Vec<Epoch>)> {
        let position = Some(self.link.flushed).filter(|flushed| *flushed > self.saved.0)?;
        // Nothing is known of the loads before the start of this stream.
        let loads = self.loads.as_mut().filter(|_| position >= self.start)?;
        loads.retain(|(_, last_seen)| *last_seen >= epoch_before(position));
        Some((position, loads.iter().map(|(began, _)| *began).collect()))
    }

    async fn save_if_due(&mut self) -> Result<(), Stop> {
        self.slot.show_progress(self.link.sent, self.link.flushed.max(self.saved.0));
        let now = self.database().now();
        if now < self.saved.1 {
            return Ok(());
        }
        self.saved.1 = now + SAVE_EVERY;
        let Some((position, loads)) = self.unsaved() else { return Ok(()) };
        match self.link.during(self.slot.confirm(position, loads.into_iter())).await? {
            Ok(()) => self.saved.0 = position,
            // The next attempt will make up for it.
            Err(Failure::Transaction(_)) => {}
            Err(dropped) => return Err(dropped.into()),
        }
        Ok(())
    }
}

/// This binds nothing, since what a former definition of the table refers to may be gone.
fn values<'a>(table: &'a Table, mut stored: &'a [u8]) -> Result<Vec<Value>> {
    let value = |column: &'a catalog::Column| {
        let cell = column.take_cell(&mut stored)?;
        if column.state == ColumnState::Dropped { Ok(Value::Null) } else { Value::from_cell(cell, column.ty) }
    };
    table.columns.iter().map(value).collect()
}

fn action(before: &Option<Image>, after: &Option<Image>) -> PublishedAction {
    match (before, after) {
        (None, _) => PublishedAction::Insert,
        (Some(_), Some(_)) => PublishedAction::Update,
        (Some(_), None) => PublishedAction::Delete,
    }
}
