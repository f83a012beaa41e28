//! `INSERT … ON CONFLICT`.
//!
//! Invariant: a conflict is judged by the rows as they are now. Those are the stored ones, with the changes that the
//! statement has gathered and not yet written. Nothing is remembered of a change once it has been written, since a
//! routine may then change the row again.

use std::collections::BTreeMap;

use catalog::{Event, Oid};
use context::failure::Outcome;
use context::pace;
use planner::expression::Expr;
use planner::plan::{Layout, Leaf, OnConflict, Plan, Write};
use protocol::{HashSet, Key};
use types::{Error, Result, Value, code};

use super::apply::{Change, remove_if_left_over};
use super::conflicts::find_conflicts;
use super::exclusion::{Claims, Excluder};
use super::first_error::is_of_a_row;
use super::{routing, unsteady};
use crate::Execution;

/// The indexes by which a row may conflict, in the table that would store it.
#[derive(Clone, Copy)]
struct Arbiters<'a> {
    statement: &'a Execution<'a>,
    clause: &'a OnConflict,
    layout: &'a Layout,
    /// Present if the statement names a partitioned table.
    leaf: Option<&'a Leaf>,
}

/// What the changes that have been gathered for one table do to its arbiters.
#[derive(Default)]
struct Unwritten {
    /// How often the table had been written when the first of them was gathered.
    writes: usize,
    /// How many of them count here.
    changes: usize,
    /// The keys of the stored rows that they replace or delete.
    replaced: HashSet<Key>,
    /// The unique keys of their new rows.
    taken: HashSet<Key>,
    claims: Claims,
}

impl<'a> Arbiters<'a> {
    fn of(statement: &'a Execution<'a>, named: &'a Layout, clause: &'a OnConflict, row: &[Value]) -> Self {
        let leaf = named.family.as_ref().map(|family| family.leaf_of(row));
        Arbiters { statement, clause, layout: leaf.map_or(named, |leaf| &leaf.layout), leaf }
    }

    fn places(self) -> impl Iterator<Item = usize> {
        let Arbiters { clause, leaf, .. } = self;
        let own = move |&named: &usize| leaf.map_or(Some(named), |leaf| leaf.indexes[named]);
        (0..self.layout.indexes.len()).filter(move |&place| {
            let may_be_unlisted = leaf.is_some() || self.layout.table.indexes[place].exclusion.is_some();
            clause.names_no_key && may_be_unlisted
                || clause.arbiters.iter().filter_map(own).any(|it| it == place)
        })
    }

    fn excluders(self) -> impl Iterator<Item = Excluder<'a>> {
        let Execution { context, transaction, .. } = *self.statement;
        self.places().filter_map(move |place| Excluder::new(context, transaction, self.layout, place))
    }

    /// The unique keys of a row of this table, each with the place of its index.
    fn keys(self, own: &[Value], scratch: &mut Vec<u8>) -> Result<Vec<(usize, Key)>> {
        let mut keys = Vec::new();
        for place in self.places().filter(|&place| self.layout.table.indexes[place].is_unique()) {
            let entry = self.layout.entry(place, own, self.statement.context, scratch)?;
            keys.extend(entry.filter(|entry| entry.unique).map(|entry| (place, entry.key)));
        }
        Ok(keys)
    }

    /// Brings this table's part of `all` up to date. `None` if all its changes have been written.
    fn unwritten<'u>(
        self,
        all: &'u mut BTreeMap<Oid, Unwritten>,
        scratch: &mut Vec<u8>,
    ) -> Result<Option<&'u Unwritten>> {
        let (table, gathered) = (self.layout.table.oid, self.statement.changes.borrow());
        let Some(gathered) = gathered.iter().find(|it| it.layout.table.oid == table) else { return Ok(None) };
        let (known, writes) = (all.entry(table).or_default(), self.statement.writes_to(table));
        if known.writes != writes {
            *known = Unwritten { writes, ..Unwritten::default() };
        }
        for change in governor::paced(&gathered.rows[known.changes..]) {
            let Change::Row { old, new } = change else { continue };
            known.replaced.extend(old.as_ref().map(|old| self.layout.row_key(old, scratch)));
            if let Some(new) = new {
                known.taken.extend(self.keys(new, scratch)?.into_iter().map(|(_, key)| key));
            }
            self.excluders()
                .try_for_each(|it| it.note([old.as_deref(), new.as_deref()], &mut known.claims))?;
        }
        known.changes = gathered.rows.len();
        Ok(Some(known))
    }

    /// Whether `DO NOTHING` skips a proposed `row` for an exclusion constraint.
    async fn exclude(self, row: &[Value], unwritten: Option<&Unwritten>) -> Outcome<bool> {
        let (own, none) = (self.leaf.map(|leaf| leaf.own_row(row)), Claims::default());
        for excluder in self.excluders() {
            if excluder
                .excludes(own.as_deref().unwrap_or(row), unwritten.map_or(&none, |it| &it.claims))
                .await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Execution<'_> {
    pub(super) async fn upsert(
        &self,
        write: &Write,
        values: &[Expr],
        clause: &OnConflict,
        input: &Plan,
    ) -> Outcome<()> {
        self.try_constants(values, input).await?;
        let Execution { context, transaction, .. } = *self;
        let is_open = !clause.open_condition.is_empty();
        let for_parameters =
            is_open.then(|| clause.settled(write, self.parameters, context).map(Box::new)).transpose()?;
        let clause = for_parameters.as_deref().unwrap_or(clause);
        let settled = match unsteady::unsettled_indexes(&write.layout).next() {
            Some(_) => Some(Box::pin(unsteady::settle_keys(context, transaction, &write.layout)).await?),
            None => None,
        };
        let (layout, mut scratch) = (settled.as_ref().unwrap_or(&write.layout), Vec::new());
        let (mut cursor, mut memory) = (self.open(input), self.reservation());
        let inserting = self.begin_operation(layout, Event::Insert, Vec::new).await?;
        let updating = match clause.update {
            Some(_) => self.begin_operation(layout, Event::Update, || write.assigned()).await?,
            None => None,
        };
        // A routine must see each row's outcome before the next row is made. Otherwise all are looked up at once.
        let batch =
            if self.program.nesting.is_interleaved || self.returned().is_some() { 1 } else { usize::MAX };
        let mut all_unwritten = BTreeMap::new();
        loop {
            let mut proposals = Vec::new();
            let proposing = async {
                while proposals.len() < batch && cursor.next().await? {
                    let Some(row) = self.proposed_row(write, inserting.as_ref(), values).await? else {
                        continue;
                    };
                    memory.add_row(&row)?;
                    let arbiters = Arbiters::of(self, layout, clause, &row);
                    let own = arbiters.leaf.map(|leaf| leaf.own_row(&row));
                    proposals.push((arbiters.keys(own.as_deref().unwrap_or(&row), &mut scratch)?, row));
                }
                Ok(())
            };
            // A row's error waits for the rows before it, which may have their own. But a write that has failed in WITH
            // must not be asked for rows again.
            let proposed = proposing.await;
            if proposed.as_ref().is_err_and(|failure| {
                proposals.is_empty() || self.with_writes.has_failed.get() || !is_of_a_row(failure)
            }) {
                return proposed;
            }
            let is_last = proposals.len() < batch;
            let probes: Vec<_> = proposals.iter().flat_map(|(keys, _)| keys).collect();
            for (index, key) in
                probes.iter().filter(|probe| layout.family.is_none() && layout.indexes[probe.0].is_unsteady)
            {
                Box::pin(remove_if_left_over(context, transaction, layout, *index, key)).await?;
            }
            let finding = Box::pin(find_conflicts(context, transaction, layout, clause, &probes));
            let found = match self.runs.can_be_undone_alone {
                true => self.keeping_to_its_rows(finding).await?,
                false => self.keeping_to_its_source(finding).await?,
            };
            let mut found = found.into_iter();
            for (keys, row) in proposals {
                pace(1);
                let arbiters = Arbiters::of(self, layout, clause, &row);
                let unwritten = arbiters.unwritten(&mut all_unwritten, &mut scratch)?;
                let existing: Vec<_> = found.by_ref().take(keys.len()).flatten().collect();
                let existing = existing
                    .into_iter()
                    .find(|(key, _)| unwritten.is_none_or(|it| !it.replaced.contains(key)));
                let is_own = unwritten.is_some_and(|it| keys.iter().any(|(_, key)| it.taken.contains(key)))
                    || clause.update.is_some()
                        && existing.as_ref().is_some_and(|(key, _)| {
                            self.changed.borrow().contains(key) || self.is_overtaken_at(key)
                        });
                let (operation, change) = match (is_own, existing, &clause.update) {
                    (false, None, _) => {
                        if arbiters.layout.table.has_exclusions()
                            && Box::pin(arbiters.exclude(&row, unwritten)).await?
                        {
                            continue;
                        }
                        (&inserting, Change::Row { old: None, new: Some(row) })
                    }
                    (_, _, None) => continue,
                    (true, _, Some(_)) => {
                        let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
                        return Err(Error::new(code::CARDINALITY_VIOLATION, message).into());
                    }
                    (false, Some((key, stored)), Some(update)) => {
                        let old = routing::decode_found(layout, &key, &stored)?;
                        self.set_row(write.first, &old);
                        self.set_row(clause.excluded, &row);
                        let Some(change) =
                            self.updated(write, updating.as_ref(), update, key.clone(), old).await?
                        else {
                            continue;
                        };
                        // Its assignments may have run a WITH query that changed the row first.
                        if !self.changed.borrow_mut().insert(key) {
                            continue;
                        }
                        (&updating, change)
                    }
                };
                self.set(clause.xmax, i64::from(!matches!(change, Change::Row { old: None, .. })).into());
                self.record(write, operation.as_ref(), change);
                self.emit().await;
            }
            if is_last {
                return proposed;
            }
        }
    }
}
