//! Exclusion constraints, and unique ones that can be deferred.
//!
//! Their index is ordered by the keys that must be equal, which make a *group*, and then by the others. A new entry is
//! compared with others of its group, and the part of the index that was read for that is required to be unchanged
//! at commit. So the constraint holds at any isolation level, and writers of different groups never meet.
//! A rival's entry that has come there meanwhile is compared with the transaction's own: see [`Clashes`].
//! Where keys are locked, writers take [turns] instead.
//!
//! Invariant: once a check has passed, no two entries clash. If some of a sorted list of ranges overlap, two neighbours do.
//! So where the only other operator is `&&` of ranges, it is enough to read a new entry's two neighbours.

mod entries;
mod turns;

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;

use catalog::{Deferral, Exclusion, IndexKind, Oid, Table};
use context::failure::{Failure, Outcome, show};
use context::report::{about, with_values};
use context::{Context, Obligation};
use planner::bind::Binder;
use planner::plan::Layout;
use protocol::message::read::Scan;
use protocol::row::Columns;
use protocol::{HashMap, HashSet, Key, KeyRange};
use transaction::{Clashes, Isolation, Reading, Transaction, Wait};
use types::{Error, Result, Value, code};

use self::entries::{Claim, Entries};
use super::apply::{Change, duplicate_in_new_index, duplicate_key, key_names};

/// The searches for so many rows share a round trip.
const ROWS_AT_ONCE: usize = 256;
const PAGE_ENTRIES: u32 = 1024;
const PAGE_BYTES: u32 = 64 << 10;

/// What changes that have yet to be written do to the indexes.
#[derive(Default)]
pub(super) struct Claims {
    /// The entries that come, by group.
    made: HashMap<Key, Vec<Claim>>,
    /// The keys of those that go.
    given_up: HashSet<Key>,
}

/// The deferrable constraints that a part of a statement has left broken, each with its table and its index's place. A
/// later part may mend them.
#[derive(Default)]
pub(crate) struct Broken(RefCell<BTreeMap<Oid, (Rc<Table>, usize)>>);

impl Broken {
    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    /// Due once all of the statement's changes have been written.
    pub(crate) async fn check(&self, context: &Context, transaction: &Transaction) -> Outcome<()> {
        for (table, index) in self.0.take().into_values() {
            check_put_off(context, transaction, &table, index).await?;
        }
        Ok(())
    }
}

fn is_clash(failure: &Failure) -> bool {
    matches!(failure, Failure::Sql(it) if it.code == code::UNIQUE_VIOLATION || it.code == code::EXCLUSION_VIOLATION)
}

/// One constraint, as a transaction checks it.
#[derive(Clone, Copy)]
pub struct Excluder<'a> {
    context: &'a Context,
    transaction: &'a Transaction,
    layout: &'a Layout,
    index: usize,
    rule: &'a Exclusion,
}

impl<'a> Excluder<'a> {
    /// `None` if the index at this place is of another kind, or only stands in for one that is being rebuilt.
    pub fn new(
        context: &'a Context,
        transaction: &'a Transaction,
        layout: &'a Layout,
        index: usize,
    ) -> Option<Self> {
        let definition = &layout.table.indexes[index];
        let rule = definition.exclusion.as_deref().filter(|_| definition.ready)?;
        Some(Excluder { context, transaction, layout, index, rule })
    }

    fn is_deferred(self) -> bool {
        self.context.defers(self.layout.table.indexes[self.index].oid, self.rule.deferral)
    }

    fn put_off(self, rows: &[&[Value]]) {
        let (table, key) = (&self.layout.table, &self.layout.key);
        let keys = rows.iter().map(|row| key.iter().map(|&place| row[place].clone()).collect());
        let (constraint, busy_table) = (table.indexes[self.index].oid, Some(table.oid));
        self.context.put_off(Obligation {
            constraint,
            busy_table,
            keys: keys.collect(),
            ..Default::default()
        });
    }

    /// Follows the write that has taken the entries of the `old` rows out of the index, and put those of the `new` in.
    /// `broken` is given if the statement has more to write.
    pub(super) async fn enforce(
        self,
        old: &[&[Value]],
        new: &[&[Value]],
        wait: Option<Wait>,
        broken: Option<&Broken>,
    ) -> Outcome<()> {
        if self.context.locks_keys() {
            let given_up = old.iter().filter_map(|row| self.known_claim_of(row)).map(Ok);
            let claims = given_up.chain(new.iter().filter_map(|row| self.claim_of(row).transpose()));
            self.take_turn(&claims.collect::<Result<Vec<_>>>()?, wait).await?;
        }
        if !new.is_empty() && self.is_deferred() {
            self.put_off(new);
            return Ok(());
        }
        if new.is_empty() || self.rule.deferral == Deferral::NotDeferrable {
            return self.check(new).await;
        }
        let constraint = self.layout.table.indexes[self.index].oid;
        match (self.check(new).await, broken) {
            (Err(failure), Some(broken)) if is_clash(&failure) => {
                broken.0.borrow_mut().insert(constraint, (self.layout.table.clone(), self.index));
            }
            // While two entries clash, one of them may stand between a new entry and its rival.
            (Ok(()), _)
                if self.rule.equalities() < self.rule.operators.len()
                    && self.context.is_pending(constraint) => {}
            (checked, _) => return checked,
        }
        self.put_off(new);
        Ok(())
    }

    async fn check(self, rows: &[&[Value]]) -> Outcome<()> {
        // The marks of its turn tell of any rival that matters, and this level passes no neighbour in a gap.
        let has_marks =
            self.transaction.isolation() == Isolation::ReadCommitted && self.slotted_key().is_some();
        let reading = if has_marks { Reading::Untracked } else { Reading::Required(Columns::NONE) };
        match self.first_clash(rows, reading).await? {
            Some(pair) => Err(self.violation(&pair, false).into()),
            None => Ok(()),
        }
    }

    /// Checks those rows that are at these `keys` now.
    async fn check_stored(self, keys: BTreeSet<Key>) -> Outcome<()> {
        for keys in Vec::from_iter(keys).chunks(ROWS_AT_ONCE) {
            let stored = self.transaction.get(keys, Reading::Untracked).await?;
            let rows =
                stored.iter().flatten().map(|row| self.layout.decode_all(row)).collect::<Result<Vec<_>>>()?;
            self.check(&Vec::from_iter(rows.iter().map(Vec::as_slice))).await?;
        }
        Ok(())
    }

    /// Checks `rows` against an index that is filled, and that nobody else can write. If they `are_loaded`, they are
    /// newer than the constraint.
    pub async fn validate(self, rows: &[Vec<Value>], are_loaded: bool) -> Outcome<()> {
        let rows = Vec::from_iter(rows.iter().map(Vec::as_slice));
        match self.first_clash(&rows, Reading::Untracked).await? {
            Some(_) if are_loaded && self.is_deferred() => self.put_off(&rows),
            Some(pair) => return Err(self.violation(&pair, !are_loaded).into()),
            None => {}
        }
        Ok(())
    }

    /// The values of one of these `rows`, which are in the index, and of an entry that it clashes with.
    async fn first_clash(self, rows: &[&[Value]], reading: Reading) -> Outcome<Option<[Vec<Value>; 2]>> {
        // Of two that clash, the later is the one to blame.
        for rows in rows.rchunks(ROWS_AT_ONCE) {
            let claims = rows.iter().rev().filter_map(|row| self.claim_of(row).transpose());
            let claims = claims.collect::<Result<Vec<_>>>()?;
            let search = pin!(self.search(&claims, None, reading));
            let may_get_neighbours = !self.context.locks_keys() || self.slotted_key().is_some();
            let found = if matches!(reading, Reading::Required(_)) && may_get_neighbours {
                let rule = || Rc::new(self.entries().into_owned()) as Rc<dyn Clashes>;
                let keys = claims.iter().map(|claim| claim.key.clone());
                self.transaction.read_gaps(self.entries().index.storage, keys, rule, search).await?
            } else {
                search.await?
            };
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// The `claims` are in the index, unless there are `unwritten` changes, which then count too.
    async fn search(
        self,
        claims: &[Claim],
        unwritten: Option<&Claims>,
        reading: Reading,
    ) -> Outcome<Option<[Vec<Value>; 2]>> {
        let limit = if self.only_neighbours_matter() { 1 } else { PAGE_ENTRIES };
        let scan = |range, reverse| Scan {
            range,
            reverse,
            limit,
            enough_bytes: PAGE_BYTES,
            filters: Vec::new(),
            reduction: None,
            bulk: false,
        };
        let (mut owners, mut scans) = (Vec::new(), Vec::new());
        for claim in claims {
            for earlier in unwritten.and_then(|it| it.made.get(&claim.group)).into_iter().flatten() {
                if self.entries().clash(claim, earlier)? {
                    return Ok(Some([claim.values.clone(), earlier.values.clone()]));
                }
            }
            for bucket in self.entries().buckets_of(claim) {
                let (KeyRange { start, end }, own) =
                    (KeyRange::with_prefix(claim.group.in_bucket(bucket)), claim.key.in_bucket(bucket));
                let next = if unwritten.is_none() { own.successor() } else { own.clone() };
                scans.extend([
                    scan(KeyRange { start, end: own }, true),
                    scan(KeyRange { start: next, end }, false),
                ]);
                owners.extend([claim; 2]);
            }
        }
        while !scans.is_empty() {
            let pages = self.transaction.scan_as_of(None, &scans, reading).await?;
            for ((claim, asked), page) in
                std::mem::take(&mut owners).into_iter().zip(std::mem::take(&mut scans)).zip(pages)
            {
                let mut goes_on = limit > 1 || page.rows.is_empty();
                for (key, _) in page.rows {
                    let other = self.entries().read(key)?;
                    if !self.entries().clash(claim, &other)? {
                        continue;
                    } else if unwritten.is_none_or(|it| !it.given_up.contains(&other.key)) {
                        return Ok(Some([claim.values.clone(), other.values]));
                    }
                    // The range may reach past this neighbour.
                    goes_on = true;
                }
                if let Some(rest) = page.rest.filter(|_| goes_on) {
                    scans.push(scan(rest, asked.reverse));
                    owners.push(claim);
                }
            }
        }
        Ok(None)
    }

    fn entries(self) -> Entries<'a> {
        Entries { index: Cow::Borrowed(&self.layout.indexes[self.index]), equalities: self.rule.equalities() }
    }

    /// Adds the change of a row to those that are `unwritten`.
    pub(super) fn note(self, [old, new]: [Option<&[Value]>; 2], unwritten: &mut Claims) -> Result<()> {
        let [old, new] = [old, new].map(|row| row.map_or(Ok(None), |row| self.claim_of(row)));
        unwritten.given_up.extend(old?.map(|claim| claim.key));
        if let Some(claim) = new? {
            unwritten.made.entry(claim.group.clone()).or_default().push(claim);
        }
        Ok(())
    }

    /// Whether a new `row` would clash with another, once the changes that are `unwritten` have been made.
    pub(super) async fn excludes(self, row: &[Value], unwritten: &Claims) -> Outcome<bool> {
        let Some(claim) = self.claim_of(row)? else { return Ok(false) };
        if self.context.locks_keys() {
            self.take_turn(std::slice::from_ref(&claim), Some(self.context.lock_wait())).await?;
        }
        Ok(self.search(&[claim], Some(unwritten), Columns::NONE.into()).await?.is_some())
    }

    /// The place of the first of these unwritten `changes` that would fail at once, if they were made one by one.
    pub(super) async fn first_excluded(self, changes: &[Change]) -> Outcome<Option<usize>> {
        if self.rule.deferral != Deferral::NotDeferrable {
            return Ok(None);
        }
        let mut earlier = Claims::default();
        for (place, change) in governor::paced(changes).enumerate() {
            let Change::Row { old, new } = change else { continue };
            self.note([old.as_deref(), None], &mut earlier)?;
            if let Some(new) = new
                && self.excludes(new, &earlier).await?
            {
                return Ok(Some(place));
            }
            self.note([None, new.as_deref()], &mut earlier)?;
        }
        Ok(None)
    }

    /// Of rows that are given as they were and as they become: each pair of places at which the first's new form clashes
    /// with the second's old one. Whoever applies them one by one must begin with the second.
    pub(super) fn hand_overs(self, rows: &[[Option<&[Value]>; 2]]) -> Result<Vec<(usize, usize)>> {
        let (mut given_up, mut taken, mut pairs) = (Vec::new(), Vec::new(), Vec::new());
        for (place, sides) in rows.iter().enumerate() {
            let [old, new] = sides.map(|row| self.known_claim_of(row?));
            if old.as_ref().map(|it| &it.key) != new.as_ref().map(|it| &it.key) {
                given_up.extend(old.map(|claim| (claim, place)));
                taken.extend(new.map(|claim| (claim, place)));
            }
        }
        given_up.sort_unstable_by(|one, other| one.0.key.columns().cmp(other.0.key.columns()));
        for (claim, taker) in taken {
            let split = given_up.partition_point(|it| it.0.key.columns() < claim.key.columns());
            let sides: [&mut dyn Iterator<Item = &(Claim, usize)>; 2] =
                [&mut given_up[..split].iter().rev(), &mut given_up[split..].iter()];
            for side in sides {
                for (other, giver) in side.take_while(|it| it.0.group == claim.group) {
                    if self.entries().clash(&claim, other)? {
                        pairs.extend((taker != *giver).then_some((taker, *giver)));
                    } else if self.only_neighbours_matter() {
                        break;
                    }
                }
            }
        }
        Ok(pairs)
    }

    fn only_neighbours_matter(self) -> bool {
        let equalities = self.rule.equalities();
        match (&self.rule.operators[equalities..], &self.layout.indexes[self.index].keys[equalities..]) {
            ([], _) => true,
            ([operator], [key]) => {
                operator == "&&" && key.ty.subtype().is_some() && key.ty.member_range().is_none()
            }
            _ => false,
        }
    }

    /// `None` if the row can clash with no other.
    fn claim_of(self, row: &[Value]) -> Result<Option<Claim>> {
        let entry = self.layout.entry(self.index, row, self.context, &mut Vec::new())?;
        let nulls_distinct = self.layout.table.indexes[self.index].nulls_distinct;
        let claim = entry.map(|entry| self.entries().read(entry.key)).transpose()?;
        Ok(claim.filter(|claim| !(nulls_distinct && claim.values.iter().any(Value::is_null))))
    }

    /// As [`Self::claim_of`], for a row whose entry may be [lost](super::lost_entries).
    fn known_claim_of(self, row: &[Value]) -> Option<Claim> {
        self.claim_of(row).ok()?
    }

    fn violation(self, [own, other]: &[Vec<Value>; 2], is_new_index: bool) -> Error {
        let Excluder { context, layout, index, rule, .. } = self;
        let (table, definition) = (&layout.table, &layout.table.indexes[index]);
        if definition.kind != IndexKind::Exclusion {
            let error = duplicate_key(layout, index, own, context);
            return if is_new_index { duplicate_in_new_index(error, layout, index) } else { error };
        }
        let (what, which) = match is_new_index {
            true => ("could not create", "key"),
            false => ("conflicting key value violates", "existing key"),
        };
        let list = |values: &[Value]| {
            let shown = |&place: &usize| show(&values[place], layout.indexes[index].keys[place].ty, context);
            Vec::from_iter(rule.declared_order.iter().map(shown)).join(", ")
        };
        let error = Error::new(
            code::EXCLUSION_VIOLATION,
            format!("{what} exclusion constraint \"{}\"", definition.name),
        );
        with_values(about(error, table, context).with_constraint(&definition.name), table, context, || {
            let names = key_names(table, &definition.as_declared(), context);
            format!("Key ({names})=({}) conflicts with {which} ({names})=({}).", list(own), list(other))
        })
    }
}

/// Checks the rows that were put off for the constraint whose index is at this place.
pub(super) async fn check_put_off(
    context: &Context,
    transaction: &Transaction,
    table: &Rc<Table>,
    index: usize,
) -> Outcome<()> {
    let (layout, constraint) =
        (Binder::new(context, &context.catalog()).layout(table)?, table.indexes[index].oid);
    let excluder = Excluder::new(context, transaction, &layout, index).expect("it has put rows off");
    let due: Vec<_> = context.pending(|it| (it.constraint == constraint).then(|| it.keys.clone()));
    let keys = due.iter().flatten().map(|values| layout.indexes[0].key(values, &mut Vec::new()));
    excluder.check_stored(keys.collect()).await?;
    context.discharge(constraint);
    Ok(())
}

/// Checks the rows that were put off ahead of time, and leaves only those constraints pending that they break. PostgreSQL
/// has no check pending for a row without a rival, so such a row must not keep its table from being changed.
pub async fn discharge_rows_without_rivals(context: &Context, transaction: &Transaction) -> Outcome<()> {
    let catalog = context.catalog();
    for (table, constraint) in context.pending::<_, BTreeSet<_>>(|it| Some((it.busy_table?, it.constraint))) {
        let Some(catalog::Object::Table(table)) = catalog.get(table) else { continue };
        if let Some(index) = table.indexes.iter().position(|index| index.oid == constraint) {
            match check_put_off(context, transaction, table, index).await {
                Err(failure) if is_clash(&failure) => {}
                checked => checked?,
            }
        }
    }
    Ok(())
}
