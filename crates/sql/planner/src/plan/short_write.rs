//! Statements that write or lock a few rows, with all decided that does not depend on their parameters.
//!
//! Invariant: as for [queries](super::lowered), lowering is opt-in. Every pattern here names all fields.

use std::rc::Rc;

use catalog::ForeignKey;
use protocol::{Key, Reading};
use types::{Result, Value};

use super::expression::{Expr, Slot};
use super::lowered::Turns;
use super::{Action, Layout, Limit, Lock, LockWait, Node, OnConflict, Plan, Program, Scan, Update, Write};

/// The most rows that a lowered `INSERT` has.
const MOST_INSERTED: usize = 16;

/// A write or a locking read that fires no trigger, and none of whose expressions waits. So it has no effect but its
/// locks until it has made all its rows, and may be given up at any point before that.
#[derive(Debug)]
pub struct ShortWrite {
    pub kind: Kind,
    pub foreign_keys: ForeignKeys,
    pub turns: Turns,
}

#[derive(Debug)]
pub enum Kind {
    /// `FOR UPDATE` and its kin, of rows that are named by key.
    Lock { scan: Scan, lock: Lock, limit: Option<Limit> },
    /// An `UPDATE` or a `DELETE` of such rows.
    Change {
        scan: Scan,
        write: Write,
        /// It is an update that leaves every key and every index entry as it is.
        is_in_place: bool,
    },
    /// An `INSERT` of some `rows`, each of which is put in `slots`, or an upsert of one.
    Insert { rows: Vec<Vec<Expr>>, slots: Vec<Slot>, write: Write },
}

/// What foreign keys ask of a statement.
#[derive(Debug)]
pub enum ForeignKeys {
    Nothing,
    /// Its new rows must have a parent in each of these, which are in step with the table's foreign keys.
    Parents(Vec<ParentIndex>),
    /// Only its rows can tell.
    Unknown,
}

/// The index in which a foreign key finds its parents.
#[derive(Debug)]
pub struct ParentIndex {
    pub layout: Rc<Layout>,
    pub index: usize,
    /// For each of its columns, the place among those of the foreign key.
    pub order: Vec<usize>,
}

impl ParentIndex {
    /// `layout` is that of the parents' table.
    pub fn new(key: &ForeignKey, layout: Rc<Layout>) -> ParentIndex {
        let index = layout.table.indexes.iter().position(|index| index.oid == key.parent_index);
        let index = index.expect("it cannot be dropped");
        let place_in_key =
            |part: &Expr| key.parent_columns.iter().position(|&place| Some(place) == part.as_slot());
        let order = layout.indexes[index].keys.iter().filter_map(place_in_key).collect();
        ParentIndex { layout, index, order }
    }

    /// Where the parent would be, given the `value` at each place of the foreign key. None may be NULL.
    pub fn key<'v>(&self, value: impl Fn(usize) -> &'v Value, scratch: &mut Vec<u8>) -> Key {
        self.layout.indexes[self.index].key(self.order.iter().map(|&place| value(place)), scratch)
    }
}

impl ShortWrite {
    pub(crate) fn of(
        program: &Program,
        layout_of: impl Fn(catalog::Oid) -> Result<Rc<Layout>>,
    ) -> Option<Box<ShortWrite>> {
        let has_triggers = program.nesting.is_interleaved || program.nesting.fires_stable;
        if !program.writes || has_triggers || !program.ctes.is_empty() || !never_wait(&program.outputs) {
            return None;
        }
        let (plan, input) = (&program.plan, program.plan.inputs.first()?);
        let (kind, foreign_keys) = match (&plan.node, &input.node) {
            (Node::Write(write), _) => (Kind::of_write(write, input)?, ForeignKeys::of(write, layout_of)?),
            (Node::Lock(lock), _) => (Kind::of_lock(lock, input, None)?, ForeignKeys::Nothing),
            (Node::Limit(limit), Node::Lock(lock)) if limit.is_plain() => {
                (Kind::of_lock(lock, &input.inputs[0], Some(limit))?, ForeignKeys::Nothing)
            }
            _ => return None,
        };
        Some(Box::new(ShortWrite { kind, foreign_keys, turns: Turns::default() }))
    }

    #[inline]
    pub fn layout(&self) -> &Rc<Layout> {
        match &self.kind {
            Kind::Lock { scan, .. } => &scan.layout,
            Kind::Change { write, .. } | Kind::Insert { write, .. } => &write.layout,
        }
    }
}

impl Kind {
    fn of_lock(lock: &Lock, input: &Plan, limit: Option<&Limit>) -> Option<Kind> {
        let Lock {
            tables,
            wait,
            limit: own_limit,
            mode: _,
            // These matter only where keys are locked, and nothing is lowered there.
            scope: _,
            has_calm_input: _,
            recheck: _,
            draws_numbers: _,
            is_ordered: _,
        } = lock;
        let scan = scan_by_key(input)?;
        let is_plain = matches!(tables[..], [(_, first)] if first == scan.first)
            && *wait != LockWait::Skip
            && own_limit.as_ref().is_none_or(Limit::is_plain);
        is_plain.then(|| Kind::Lock { scan, lock: lock.clone(), limit: limit.cloned() })
    }

    fn of_write(write: &Write, input: &Plan) -> Option<Kind> {
        let Write { layout, action, first: _, checks: None, recheck: _ } = write else { return None };
        let is_unsteady = layout.indexes.iter().any(|index| index.is_unsteady);
        if !layout.table.triggers.is_empty()
            || layout.table.successor.is_some()
            || layout.family.is_some()
            || layout.table.has_exclusions()
            || !layout.lineage.is_empty()
            || is_unsteady
        {
            return None;
        }
        let change = |is_in_place| {
            let scan = scan_by_key(input).filter(|scan| scan.first == write.first)?;
            Some(Kind::Change { scan, write: write.clone(), is_in_place })
        };
        match action {
            Action::Delete => change(false),
            Action::Update(update) if is_plain(update) => {
                let assigned = write.assigned();
                change(!(0..layout.indexes.len()).any(|index| depends_on(layout, index, &assigned)))
            }
            Action::Insert { values, on_conflict } if never_wait(values) => {
                let (rows, slots) = match (&input.node, on_conflict) {
                    (
                        _,
                        Some(OnConflict {
                            update: Some(update),
                            arbiters: _,
                            excluded: _,
                            xmax: _,
                            names_no_key: _,
                            open_condition: _,
                        }),
                    ) if !is_plain(update) => {
                        return None;
                    }
                    (_, Some(clause)) if !clause.open_condition.is_empty() => return None,
                    (Node::Unit, _) => (vec![Vec::new()], Vec::new()),
                    (Node::Values { rows, slots }, None)
                        if rows.len() <= MOST_INSERTED && never_wait(rows.iter().flatten()) =>
                    {
                        (rows.clone(), slots.clone())
                    }
                    _ => return None,
                };
                Some(Kind::Insert { rows, slots, write: write.clone() })
            }
            Action::Update(_) | Action::Insert { .. } | Action::Merge(_) => None,
        }
    }
}

impl ForeignKeys {
    fn of(write: &Write, layout_of: impl Fn(catalog::Oid) -> Result<Rc<Layout>>) -> Option<ForeignKeys> {
        let (layout, keys, assigned) = (&write.layout, &write.layout.table.foreign_keys, write.assigned());
        // The general path knows when an old orphan has to be checked, and when no row has.
        if write.update().is_some() && keys.iter().any(|key| key.validity == catalog::Validity::NotValid)
            || layout.table.options.ignores_foreign_keys
        {
            return None;
        }
        let moves_unique_key =
            |index: usize| layout.table.indexes[index].is_unique() && depends_on(layout, index, &assigned);
        let moves_keys = (0..layout.indexes.len()).any(moves_unique_key)
            || keys.iter().flat_map(|key| &key.columns).any(|place| assigned.contains(place));
        Some(match write.action {
            _ if moves_keys && layout.is_in_foreign_key() => ForeignKeys::Unknown,
            Action::Delete if layout.is_referenced => ForeignKeys::Unknown,
            Action::Insert { .. } if !keys.is_empty() => {
                let index = |key: &ForeignKey| {
                    let parent = layout_of(key.parent).ok().filter(|it| it.family.is_none())?;
                    key.padded.is_empty().then(|| ParentIndex::new(key, parent))
                };
                ForeignKeys::Parents(keys.iter().map(index).collect::<Option<_>>()?)
            }
            _ => ForeignKeys::Nothing,
        })
    }
}

fn scan_by_key(plan: &Plan) -> Option<Scan> {
    let Node::Scan(scan) = &plan.node else { return None };
    (scan.is_by_key && scan.layout.family.is_none() && matches!(scan.reading, Reading::Columns(_)))
        .then(|| Scan::clone(scan))
}

fn never_wait<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> bool {
    !exprs.into_iter().any(Expr::waits)
}

fn is_plain(Update { assignments, condition, counters, looked_at: _, no_delta: _ }: &Update) -> bool {
    let terms = counters.iter().flat_map(|counter| &counter.bounds).flat_map(|bound| &bound.terms);
    never_wait(assignments.iter().map(|it| &it.1).chain(condition).chain(terms.map(|term| &term.1)))
}

/// Whether a row's entries in an index are made from any of these `columns`.
fn depends_on(layout: &Layout, index: usize, columns: &[usize]) -> bool {
    let mut parts = layout.indexes[index].keys.iter().chain(&layout.indexes[index].predicate);
    parts.any(|part| part.reads(|place| columns.contains(&place)))
        || layout.table.indexes[index].included.iter().any(|place| columns.contains(place))
}
