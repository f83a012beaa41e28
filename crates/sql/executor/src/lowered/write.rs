//! Runs a [short write](ShortWrite): finds its rows, locks them, makes the new ones, and writes them all at once.
//!
//! Invariant: it reads, locks and writes what the plan's operators would, or gives up before its first write. Its
//! keys, deltas, checks, index entries and waits are theirs.

use std::future::ready;

use bytes::Bytes;
use context::failure::{Failure, Outcome};
use context::{Context, pace, table_locks};
use governor::{boxed, pinned};
use planner::expression::{Expr, Slot};
use planner::plan::short_write::{ForeignKeys, Kind, ShortWrite};
use planner::plan::{
    Action, KeyBounds, KeyValues, Layout, Limit, Lock, MAX_KEY_BYTES, OnConflict, Program, Scan, Write,
};
use protocol::{Key, Spread, rarely};
use transaction::{FoundRows, Isolation, LockMode, Transaction};
use types::Value;

use super::{Flow, Frame, Halt, Output};
use crate::locking::found_rows::note_wait_of;
use crate::locking::{MOST_LOCKS, lock_first, lock_rows_to_write};
use crate::query::by_key::few_keys;
use crate::query::inverted::in_full;
use crate::query::reader::request_locks_beside_read;
use crate::query::scan::{Bounding, locks_to_request_ahead};
use crate::routine::nesting::Caller;
use crate::write::apply::{self, Change, Changes, InPlace, complete_row};
use crate::write::conflicts::find_conflicts;
use crate::write::first_error::is_of_a_row;
use crate::write::foreign;
use crate::write::update::Updating;
use crate::{Execution, Lookout};

/// Several rows of more than this each are left to the operators, which count their memory.
const LONGEST_ROW_BYTES: usize = 64 << 10;

impl From<Failure> for Halt {
    fn from(failure: Failure) -> Halt {
        Halt::Failed(failure)
    }
}

/// One run of a short write.
pub struct Writer<'a> {
    program: &'a Program,
    plan: &'a ShortWrite,
    transaction: &'a Transaction,
    frame: Frame<'a>,
    output: Output<'a>,
    count: u64,
    /// It has made all of its rows, and can no longer give up.
    is_writing: bool,
    /// Is shown the first row that is found or made.
    pub lookout: Option<Lookout<'a>>,
    /// Present if this is a routine's statement.
    pub(crate) caller: Option<Caller<'a>>,
    /// A locking read gives up if it might lock more rows than this.
    pub(crate) most_rows: usize,
}

impl Bounding for Writer<'_> {
    fn evaluate<'e>(&'e self, expr: &'e Expr) -> impl Future<Output = Outcome<Value>> {
        ready(self.value(expr).map_err(Into::into))
    }

    fn context(&self) -> &Context {
        self.frame.context
    }
}

impl Updating for Writer<'_> {
    fn transaction(&self) -> &Transaction {
        self.transaction
    }
}

impl<'a> Writer<'a> {
    /// `None` if the program is to be run by its operators.
    #[inline]
    pub fn new(
        context: &'a Context,
        transaction: &'a Transaction,
        program: &'a Program,
        parameters: &'a [Value],
        output: Output<'a>,
    ) -> Option<Self> {
        // Only the operators lock keys and tables, and look at a row again after a wait.
        let plan = program.short_write.as_deref().filter(|plan| {
            context.settings().lowers
                && !context.has_skipped_keys()
                && !table_locks::is_due(context, plan.layout().table.oid)
                && transaction.isolation() != Isolation::ReadCommitted
                && transaction.first_run().is_none()
                && plan.turns.take()
        })?;
        crate::execution::use_program(transaction, program);
        let mut values = Vec::new();
        values.resize_with(program.slot_names.len() + program.outputs.len(), Value::default);
        let (frame, most_rows) = (Frame { values, parameters, context }, usize::MAX);
        Some(Writer {
            program,
            plan,
            transaction,
            frame,
            output,
            count: 0,
            is_writing: false,
            lookout: None,
            caller: None,
            most_rows,
        })
    }

    /// Returns how many rows there were, or `None` if it has given up. Its output must then be taken back.
    pub async fn run(&mut self) -> Outcome<Option<u64>> {
        let plan = self.plan;
        plan.layout().definitions.iter().for_each(|&definition| self.transaction.use_schema(definition));
        let done = match &plan.kind {
            Kind::Change { scan, write, is_in_place } => self.change(scan, write, *is_in_place).await,
            Kind::Insert { rows, slots, write } => self.insert(rows, slots, write).await,
            Kind::Lock { scan, lock, limit } => self.lock(scan, lock, limit).await,
        };
        match done {
            Ok(()) => Ok(Some(self.count)),
            // The operators find out whether an earlier row has an error of its own.
            Err(Halt::Failed(failure)) if self.count > 0 && !self.is_writing && is_of_a_row(&failure) => {
                Ok(None)
            }
            Err(Halt::Failed(failure)) => Err(failure),
            Err(Halt::GivenUp) => Ok(None),
        }
    }

    /// Gives up for a reason that the next runs are likely to have too.
    #[cold]
    fn sit_out(&self) -> Halt {
        self.plan.turns.sit_out();
        Halt::GivenUp
    }

    /// Never inlined, so that all of a statement's expressions run the same few lines of code.
    #[inline(never)]
    fn value(&self, expr: &Expr) -> types::Result<Value> {
        self.frame.value(expr)
    }

    /// The keys that `scan` names, in the order of its rows.
    fn keys(&self, scan: &Scan) -> Flow<Vec<Key>> {
        let index = &scan.layout.indexes[scan.access.index];
        if let [KeyBounds { prefix, .. }] = &scan.access.ranges[..]
            && prefix.len() == index.keys.len()
            && prefix.iter().all(|values| matches!(values, KeyValues::One(_)))
            && index.spread == Spread::ByFirstColumn
        {
            let (mut columns, mut first_bytes) = (self.frame.context.services.scratch.take(), None);
            columns.clear();
            for (place, values) in prefix.iter().enumerate() {
                let KeyValues::One(value) = values else { continue };
                index.encode(place, self.value(value)?.non_null().ok_or(Halt::GivenUp)?, &mut columns);
                first_bytes.get_or_insert(columns.len());
            }
            let key =
                Key::new(index.spread.bucket(&columns, first_bytes.unwrap_or(0)), index.storage, &columns);
            self.frame.context.services.scratch.set(columns);
            return if key.len() <= MAX_KEY_BYTES { Ok(vec![key]) } else { Err(Halt::GivenUp) };
        }
        Ok(few_keys(&self.frame, scan).ok_or_else(|| self.sit_out())?.into_vec())
    }

    fn decode(&mut self, scan: &Scan, stored: &[u8]) -> types::Result<()> {
        scan.layout.decode(stored, scan.decoded.iter().copied(), &mut self.frame.values[scan.first..])
    }

    /// Returns the stored rows that `scan` finds by these `keys`, and leaves the rows' own keys there.
    /// If it had only one to look at, that is in the frame.
    async fn find(&mut self, scan: &Scan, keys: &mut Vec<Key>) -> Flow<Vec<Option<Bytes>>> {
        let (transaction, is_indirect) = (self.transaction, scan.access.index != 0);
        let locks = locks_to_request_ahead(scan, keys.len() == 1, is_indirect);
        if is_indirect {
            let entries = rarely(|| transaction.get(keys, in_full(scan.reading))).await?;
            *keys = entries.iter().flatten().map(|it| Layout::decode_entry(it)).collect::<Result<_, _>>()?;
        }
        request_locks_beside_read(transaction, keys, locks);
        let (mut rows, mut found) = (transaction.get(keys, scan.reading).await?, 0);
        for place in 0..rows.len() {
            pace(1);
            match &rows[place] {
                Some(stored) => self.decode(scan, stored)?,
                None if is_indirect => return Err(Halt::GivenUp),
                None => continue,
            }
            if self.frame.passes(&scan.filter)? {
                self.lookout.take().inspect(|lookout| lookout(&self.frame.values[scan.slots()]));
                keys.swap(found, place);
                rows.swap(found, place);
                found += 1;
            }
        }
        keys.truncate(found);
        rows.truncate(found);
        Ok(rows)
    }

    /// Counts the row that is in the frame, and sends what the statement returns of it.
    fn emit(&mut self) -> Flow<()> {
        self.count += 1;
        if self.program.columns.is_none() {
            return Ok(());
        }
        let first = self.program.slot_names.len();
        for (place, output) in self.program.outputs.iter().enumerate() {
            self.frame.values[first + place] = self.value(output)?;
        }
        let has_room = (self.output)(&self.frame.values[first..]).map_err(Failure::from)?;
        if has_room { Ok(()) } else { Err(Halt::GivenUp) }
    }

    /// The same for a new `row` of the table that is written.
    fn emit_new(&mut self, write: &Write, row: &[Value]) -> Flow<()> {
        if self.program.columns.is_some() {
            self.frame.values[write.layout.slots(write.first)].clone_from_slice(row);
        }
        self.emit()
    }

    async fn lock(&mut self, scan: &Scan, lock: &Lock, limit: &Option<Limit>) -> Flow<()> {
        let mut keys = self.keys(scan)?;
        let ((skipped, end), has_several) = (self.frame.bounds(limit)?, keys.len() > 1);
        if skipped > 0 || keys.len() > end.min(self.frame.bounds(&lock.limit)?.1).min(self.most_rows) {
            return Err(Halt::GivenUp);
        }
        let rows = self.find(scan, &mut keys).await?;
        if !rows.is_empty() {
            let keys = [keys];
            pinned(|| lock_first(self.frame.context, self.transaction, lock, &keys, 1)).await?;
        }
        for stored in rows.iter().flatten() {
            if has_several {
                self.decode(scan, stored)?;
            }
            self.emit()?;
        }
        Ok(())
    }

    async fn change(&mut self, scan: &Scan, write: &Write, is_in_place: bool) -> Flow<()> {
        let (layout, mut keys, has_deltas) = (&write.layout, self.keys(scan)?, write.action.has_deltas());
        let has_several = keys.len() > 1;
        let rows = self.find(scan, &mut keys).await?;
        if rows.is_empty() {
            return Ok(());
        } else if has_several && rows.iter().flatten().any(|row| row.len() > LONGEST_ROW_BYTES) {
            return Err(self.sit_out());
        } else if !has_deltas {
            let locked = pinned(|| self.lock_to_write(&keys)).await;
            locked.inspect_err(|_| note_wait_of(self.frame.context, write, &keys))?;
        }
        let is_in_place = is_in_place && matches!(self.plan.foreign_keys, ForeignKeys::Nothing);
        let (mut in_place, mut changes) = (Vec::with_capacity(keys.len()), Vec::new());
        for (key, stored) in keys.into_iter().zip(rows.iter().flatten()) {
            if has_several {
                self.decode(scan, stored)?;
            }
            let old = &self.frame.values[layout.slots(write.first)];
            let Action::Update(update) = &write.action else {
                changes.push(Change::Row { old: Some(old.to_vec()), new: None });
                self.look_at_whole_row(&key);
                self.emit()?;
                continue;
            };
            let new = self.assign(write, update, old, true).await;
            if has_deltas {
                let delta = self.delta(write, update, &key, old, new).await?;
                in_place.push((key, InPlace::Add(delta)));
                self.emit()?;
                continue;
            }
            self.look_at_whole_row(&key);
            let Some(new) = new? else { continue };
            if has_several && new.iter().map(Value::size_bytes).sum::<usize>() > LONGEST_ROW_BYTES {
                return Err(self.sit_out());
            }
            let old = (!is_in_place).then(|| old.to_vec());
            self.emit_new(write, &new)?;
            if is_in_place {
                let mut scratch = self.frame.context.services.scratch.take();
                in_place.push((key, InPlace::Put(layout.encode(&new, &mut scratch))));
                self.frame.context.services.scratch.set(scratch);
            } else {
                changes.push(Change::Row { old, new: Some(new) });
            }
        }
        self.is_writing = true;
        if !in_place.is_empty() {
            apply::write_in_place(self.frame.context, self.transaction, &layout.table, in_place)?;
            self.caller.inspect(|caller| caller.execution.note_written(layout));
        } else if !changes.is_empty() {
            pinned(|| self.write(changes)).await?;
        }
        Ok(())
    }

    /// See [`Execution::look_at_whole_row`].
    fn look_at_whole_row(&self, key: &Key) {
        if self.transaction.has_made_savepoint() {
            self.transaction.note_whole_row(key.clone());
        }
    }

    async fn lock_to_write(&self, keys: &[Key]) -> transaction::Result<()> {
        let (transaction, wait) = (self.transaction, self.frame.context.lock_wait());
        // As in `find_and_lock`, the client's statement fails if each of its runs finds further rows.
        let mut found = if self.caller.is_none() { transaction.swap_found_rows(None) } else { None };
        if let Some(found) = &mut found {
            for key in keys {
                found.note(key)?;
            }
        }
        let locked = lock_rows_to_write(transaction, keys, LockMode::Write, wait, MOST_LOCKS).await;
        if matches!(locked, Err(transaction::Error::Rerun)) && keys.len() > 1 && self.caller.is_none() {
            found = Some(FoundRows::new(keys.to_vec(), found));
        }
        if found.is_some() {
            transaction.swap_found_rows(found);
        }
        locked
    }

    async fn insert(&mut self, rows: &[Vec<Expr>], slots: &[Slot], write: &Write) -> Flow<()> {
        let Action::Insert { values, on_conflict } = &write.action else { return Err(Halt::GivenUp) };
        let (layout, mut changes) = (&write.layout, Vec::with_capacity(rows.len()));
        for given in rows {
            pace(1);
            for (&slot, value) in slots.iter().zip(given) {
                self.frame.values[slot] = self.value(value)?;
            }
            let mut row = Vec::with_capacity(values.len());
            for value in values {
                row.push(self.value(value)?);
            }
            let is_in_domain = |column: usize| values[column].has_domain_of(&layout.table.columns[column]);
            complete_row(layout, &mut row, self.frame.context, is_in_domain)?;
            if let Some(clause) = on_conflict {
                changes.extend(boxed(|| self.upsert(write, clause, row)).await?);
                continue;
            }
            self.lookout.take().inspect(|lookout| lookout(&row));
            self.emit_new(write, &row)?;
            changes.push(Change::Row { old: None, new: Some(row) });
        }
        self.is_writing = true;
        if !changes.is_empty() {
            pinned(|| self.write(changes)).await?;
        }
        Ok(())
    }

    /// What becomes of the only `row` of an upsert.
    async fn upsert(&mut self, write: &Write, clause: &OnConflict, row: Vec<Value>) -> Flow<Option<Change>> {
        let (layout, context, mut probes) = (&write.layout, self.frame.context, Vec::new());
        let mut scratch = context.services.scratch.take();
        for &index in &clause.arbiters {
            let entry = layout.entry(index, &row, context, &mut scratch)?;
            probes.extend(entry.filter(|entry| entry.unique).map(|entry| (index, entry.key)));
        }
        context.services.scratch.set(scratch);
        let found =
            find_conflicts(context, self.transaction, layout, clause, &Vec::from_iter(&probes)).await?;
        let Some((key, stored)) = found.into_iter().flatten().next() else {
            self.frame.values[clause.xmax] = Value::Int(0);
            self.emit_new(write, &row)?;
            return Ok(Some(Change::Row { old: None, new: Some(row) }));
        };
        let Some(update) = &clause.update else { return Ok(None) };
        let old = layout.decode_all(&stored)?;
        self.frame.values[layout.slots(write.first)].clone_from_slice(&old);
        self.frame.values[layout.slots(clause.excluded)].clone_from_slice(&row);
        let new = self.assign(write, update, &old, true).await;
        self.frame.values[clause.xmax] = Value::Int(1);
        if !update.counters.is_empty() {
            let delta = self.delta(write, update, &key, &old, new).await?;
            self.emit()?;
            return Ok(Some(Change::Add { key, delta }));
        }
        let Some(new) = new? else { return Ok(None) };
        self.emit_new(write, &new)?;
        Ok(Some(Change::Row { old: Some(old), new: Some(new) }))
    }

    /// Writes rows with their index entries, and sees to the foreign keys.
    async fn write(&self, rows: Vec<Change>) -> Outcome<()> {
        let (context, transaction) = (self.frame.context, self.transaction);
        let (changes, wait) =
            (Changes { layout: self.plan.layout().clone(), rows }, Some(context.lock_wait()));
        let is_checked = match &self.plan.foreign_keys {
            ForeignKeys::Unknown => {
                let finish = async || {
                    let execution = self.execution();
                    execution.changes.borrow_mut().push(changes);
                    execution.finish().await
                };
                return rarely(finish).await;
            }
            ForeignKeys::Parents(indexes) => {
                foreign::insert_children(context, transaction, &changes, indexes).await?
            }
            ForeignKeys::Nothing => {
                if !context.sequence_values.borrow().is_empty() {
                    apply::prefetch(context, transaction, std::slice::from_ref(&changes), Vec::new()).await?;
                }
                apply::write(context, transaction, &changes, wait).await?;
                true
            }
        };
        self.caller.inspect(|caller| caller.execution.note_written(&changes.layout));
        if is_checked {
            return Ok(());
        }
        rarely(async || foreign::enforce(&self.execution(), vec![changes], Default::default(), wait).await)
            .await
    }

    /// The actions of foreign keys may fire triggers, which need one.
    fn execution(&self) -> Execution<'a> {
        let Frame { context, parameters, .. } = self.frame;
        Execution {
            caller: self.caller,
            ..Execution::new(context, self.transaction, self.program, parameters)
        }
    }
}
