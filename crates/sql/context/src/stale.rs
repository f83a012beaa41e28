//! Finds the indexes of a session's temporary tables that another session's change has left [stale](Catalog::stale_storage).
//!
//! A change of schema passes over other sessions' temporary indexes, since any role could otherwise fail it by her rows
//! or her writes. So a session itself compares each catalog that it comes to use with the last that it made.
//!
//! Invariant: an index is read or written only under a catalog that computes its entries as they were computed.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::slice::from_ref;

use catalog::{Catalog, Index, Object, Oid, Table};
use planner::bind::Binder;
use planner::expression::{Expr, Op};
use planner::plan::{IndexLayout, Layout};
use types::{Result, Type, Volatility};

use crate::context::Context;

/// What a session knows of the entries of its temporary indexes.
#[derive(Clone, Default)]
pub(crate) struct Entries {
    /// The catalog after the session's last change, which has refilled what it had to. `None` if no index may vary.
    computed_under: Option<Rc<Catalog>>,
    /// No rollback and no later change takes anything out of this, since a stale index misses writes.
    stale_storage: Rc<RefCell<BTreeSet<Oid>>>,
}

impl Entries {
    /// Which indexes are stale in `view`, a catalog as the session is about to see it.
    pub(crate) fn stale_in(&self, context: &Context, view: &Catalog) -> BTreeSet<Oid> {
        let mut found = BTreeSet::new();
        let mut tables = watched_tables(view).peekable();
        if tables.peek().is_none() {
            return found;
        }
        // What is bound before the session has moved to a catalog must not be kept in it.
        let view = &view.clone();
        for table in tables {
            let sound = self.sound_storage(context, view, table).unwrap_or_default();
            let storages = table.indexes.iter().filter(|it| may_vary(it)).map(|index| index.storage);
            let is_stale = |it: &Oid| !sound.contains(it) || self.stale_storage.borrow().contains(it);
            found.extend(storages.filter(is_stale));
        }
        self.stale_storage.borrow_mut().extend(&found);
        found
    }

    /// That of the indexes of `table` whose entries `view` is known to compute as before.
    fn sound_storage(&self, context: &Context, view: &Catalog, table: &Rc<Table>) -> Option<Vec<Oid>> {
        let before = self.computed_under.as_deref()?;
        let Object::Table(old) = before.get(table.oid)? else { return None };
        let was = layout_as_defined(context, before, old).ok()?;
        let is = layout_as_defined(context, view, table).ok()?;
        // Even a new label counts, since it may be written, and then be renamed.
        let is_redefined = |ty, _| is_redefined([before, view], ty, true);
        let sound = is.indexes.iter().filter(|new| {
            // One that cannot be bound now, perhaps only for want of time, has not been compared.
            let mut known = was.indexes.iter().filter(|old| old.storage == new.storage);
            !is_broken(new) && known.any(|old| are_alike(old, new, &is_redefined))
        });
        Some(sound.map(|index| index.storage.0).collect())
    }
}

/// Notes that the session has made `catalog`, and so has entries that agree with it in all indexes that are not stale.
pub fn note_own_change(context: &Context, catalog: &Catalog) {
    let Some(temporary) = &mut context.state.borrow_mut().temporary else { return };
    let computed_under = watched_tables(catalog).next().map(|_| Rc::new(catalog.clone()));
    if computed_under.is_some() || temporary.entries.computed_under.is_some() {
        Rc::make_mut(temporary).entries.computed_under = computed_under;
    }
}

/// The layout that `table` would have if none of its indexes were stale.
pub fn layout_as_defined(context: &Context, catalog: &Catalog, table: &Rc<Table>) -> Result<Rc<Layout>> {
    let is_stale = |index: &Index| catalog.stale_storage.contains(&index.storage);
    if !table.indexes.iter().any(is_stale) {
        return Binder::new(context, catalog).layout(table);
    }
    let mut catalog = catalog.clone();
    catalog.stale_storage.clear();
    Binder::new(context, &catalog).layout(table)
}

/// The layout by which a rewrite fills new storage. If a cascade has reached another session's temporary table, the
/// indexes that may vary get no entries: that session has not filled their new storage, and so finds them stale.
pub fn layout_to_fill(catalog: &Catalog, mut layout: Rc<Layout>) -> Rc<Layout> {
    let schema = layout.table.schema;
    if catalog.is_temporary(schema) && catalog.temporary_schema != Some(schema) {
        let Layout { table, indexes, .. } = Rc::make_mut(&mut layout);
        for (_, bound) in table.indexes.iter().zip(indexes).filter(|(index, _)| may_vary(index)) {
            bound.predicate.insert(0, Expr::constant(false, Type::BOOL));
        }
    }
    layout
}

/// The session's own temporary tables that have an index whose meaning others can change.
fn watched_tables(catalog: &Catalog) -> impl Iterator<Item = &Rc<Table>> {
    let own = catalog.tables().filter(|table| catalog.temporary_schema == Some(table.schema));
    own.filter(|table| table.indexes.iter().any(may_vary))
}

/// Whether a change of another object than its table can alter what an index computes.
pub fn may_vary(index: &Index) -> bool {
    index.sql().any(|sql| sql.names_row() || !sql.foundations().is_empty())
}

pub fn is_broken(index: &IndexLayout) -> bool {
    index.predicate.iter().any(|it| matches!(it.op, Op::Broken(_)))
}

/// Whether a type, or any within it, has other labels or fields in the second catalog. A label that has only been added
/// matters to whatever `lists_labels`.
pub fn is_redefined(catalogs: [&Catalog; 2], ty: Type, lists_labels: bool) -> bool {
    let Some(oid) = ty.user_id() else { return false };
    let [old, new] = catalogs.map(|it| it.user_type(oid).map_or(&[][..], |it| it.labels()));
    let [old_fields, new_fields] = catalogs.map(|it| {
        let fields = it.get(oid).and_then(Object::fields).into_iter().flatten();
        Vec::from_iter(governor::paced(fields).map(|it| (it.ty, &it.name, it.modifier)))
    });
    lists_labels && old != new
        || old.iter().any(|label| !new.contains(label))
        || old_fields != new_fields
        || new_fields.iter().any(|field| is_redefined(catalogs, field.0, lists_labels))
}

/// Whether two forms of an index give every row the same entry. One that is broken gives none, and can wait.
pub fn are_alike(old: &IndexLayout, new: &IndexLayout, is_redefined: &dyn Fn(Type, bool) -> bool) -> bool {
    is_broken(new)
        || old.collations == new.collations
            && old.is_unsteady == new.is_unsteady
            && (!new.reads_times || old.calendar() == new.calendar())
            && compute_alike(&old.keys, &new.keys, is_redefined)
            && compute_alike(&old.predicate, &new.predicate, is_redefined)
}

pub fn compute_alike(old: &[Expr], new: &[Expr], is_redefined: &dyn Fn(Type, bool) -> bool) -> bool {
    steps_are_alike(old, new, is_redefined, false)
}

/// A step that fails gives no entry, so as a rule it does not matter when it does. It does if its failure `is_caught`.
fn steps_are_alike(
    old: &[Expr],
    new: &[Expr],
    is_redefined: &dyn Fn(Type, bool) -> bool,
    is_caught: bool,
) -> bool {
    let is_alike = |(old, new): (&Expr, &Expr)| {
        let is_caught = is_caught || matches!(new.op, Op::Catch(_));
        let are_bodies_alike =
            |old, new| steps_are_alike(from_ref(old), from_ref(new), is_redefined, is_caught);
        let is_same_step = match (&old.op, &new.op) {
            (Op::Constant(old), Op::Constant(new)) => old.is_identical(new),
            (Op::Domain(old), Op::Domain(new)) => {
                !is_caught
                    || (old.not_null, old.checks.len()) == (new.not_null, new.checks.len())
                        && old
                            .checks
                            .iter()
                            .zip(&new.checks)
                            .all(|(old, new)| are_bodies_alike(&old.1, &new.1))
            }
            (Op::Inline(old), Op::Inline(new)) => {
                old.routine.strict == new.routine.strict && are_bodies_alike(&old.body, &new.body)
            }
            (old, new) => old == new,
        };
        // Within a function that only claims to be immutable, a step may go by the labels or the fields of a type.
        let lists_labels =
            is_caught || matches!(&new.op, Op::Call(function) if function.name.starts_with("enum_"));
        let shows_change = new.op.volatility() != Volatility::Immutable
            && new.arguments.iter().chain([new]).any(|it| may_hold(it, &|ty| is_redefined(ty, lists_labels)));
        is_same_step
            && !shows_change
            && old.ty == new.ty
            && steps_are_alike(&old.arguments, &new.arguments, is_redefined, is_caught)
    };
    old.len() == new.len() && governor::paced(old.iter().zip(new)).all(is_alike)
}

/// Whether `value` has a type that `is_wanted`. An anonymous record may hold anything that it is made from.
fn may_hold(value: &Expr, is_wanted: &dyn Fn(Type) -> bool) -> bool {
    is_wanted(value.ty)
        || value.ty.element_or_self() == Type::RECORD && value.any(&mut |part| is_wanted(part.ty))
}
