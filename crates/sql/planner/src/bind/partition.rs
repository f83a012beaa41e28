//! The layouts of partitioned tables and of partitions.

use std::rc::Rc;

use catalog::{Column, ColumnState, IndexKind, KeySource, PartitionStrategy, Table};
use parser::refuse;
use protocol::TableId;
use types::{NO_MODIFIER, Result, Type};

use super::typing::check_comparable;
use super::{Binder, Output};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{Branch, Family, Fork, Layout, Leaf, Membership, Router};

/// Expressions over the columns of `from`, for a table that has the same columns in other places.
fn moved(keys: &[Expr], from: &Table, to: &Table) -> Vec<Expr> {
    let place =
        |place: usize| to.place_of(&from.columns[place].name).expect("relatives have the same key columns");
    keys.iter().map(|key| key.moved(place)).collect()
}

impl Binder<'_> {
    /// Fails for a key by which no row could be routed.
    pub fn router(&self, table: &Table) -> Result<Option<Rc<Router>>> {
        let Some(partitioning) = &table.partitioning else { return Ok(None) };
        let (mut binder, mut keys, mut collations) = (self.over_table(table), Vec::new(), Vec::new());
        for source in &partitioning.keys {
            let key = match source {
                KeySource::Column(place) => Expr::slot(*place, table.columns[*place].ty),
                KeySource::Expression(sql) => binder.immutable("partition key expression", sql)?,
            };
            check_comparable(key.ty)?;
            refuse([
                // It could be replaced, and would then look for rows in other partitions.
                (
                    key.any(&mut |part| matches!(part.op, Op::Inline(_))),
                    "a user's function in a partition key",
                ),
                (
                    key.ty.element_or_self().is_record() || key.ty.element_or_self().is_object_name(),
                    "a partition key of this type",
                ),
                (
                    partitioning.strategy == PartitionStrategy::Hash && !types::has_partition_hash(key.ty),
                    "a hash partition key of this type",
                ),
            ])?;
            collations.push(binder.ordering_of(std::slice::from_ref(&key))?);
            keys.push(key.uncollated());
        }
        Ok(Some(Rc::new(Router::new(partitioning, keys, collations)?)))
    }

    /// A statement that is changing the family may ask for the layout of a table that is no longer a part of it.
    pub(super) fn lineage(&self, table: &Table) -> Result<Vec<Membership>> {
        let (mut lineage, mut member) = (Vec::new(), table.oid);
        for &oid in &table.ancestors {
            let Some(catalog::Object::Table(parent)) = self.catalog.get(oid) else { break };
            let Some(place) = parent.partitions().position(|it| it == member) else { break };
            let router = self.layout(parent)?.router.clone().expect("it has partitions");
            lineage.push(Membership { keys: moved(&router.keys, parent, table), router, place });
            member = oid;
        }
        Ok(lineage)
    }

    /// As [`Self::layout`], but that of a partitioned table has its [`Family`].
    pub fn layout_for_statement(&self, table: &Rc<Table>) -> Result<Rc<Layout>> {
        let own = self.layout(table)?;
        if own.router.is_none() {
            return Ok(own);
        }
        // Nothing else is kept under the oid of an index.
        let known = self.catalog.derived::<Layout>(table.indexes[0].oid);
        if let Some(known) =
            known.filter(|it| it.family.as_ref().is_some_and(|it| Rc::ptr_eq(&it.root.layout, &own)))
        {
            return Ok(known);
        }
        let mut members = self.catalog.family(table.oid);
        let row_id_place = members.iter().map(|member| member.columns.len()).max().unwrap_or(0);
        let definitions = own
            .definitions
            .iter()
            .copied()
            .chain(members[1..].iter().filter(|it| it.partitioning.is_some()).map(|it| TableId(it.oid)))
            .collect();
        members.retain(|member| member.partitioning.is_none());
        members.sort_by_key(|member| member.oid);
        let leaves: Vec<_> =
            members.iter().map(|it| self.leaf(table, it, row_id_place)).collect::<Result<_>>()?;
        let in_keys =
            leaves.iter().flat_map(|leaf| leaf.places.iter().filter(|it| leaf.layout.key.contains(&it.1)));
        let key = [row_id_place + 1]
            .into_iter()
            .chain(crate::plan::Slots::from_iter(in_keys.map(|it| it.0)))
            .collect();

        let mut wide = Table::clone(table);
        let hidden =
            |name: &str, ty| Column { state: ColumnState::Dropped, ..Column::new(name, ty, NO_MODIFIER) };
        wide.columns.resize(row_id_place + 1, hidden("", Type::UUID));
        wide.columns.push(hidden("tableoid", Type::OID));
        // The leaves have copies of the others.
        let for_statement =
            table.triggers.iter().zip(&own.trigger_conditions).filter(|it| !it.0.for_each_row);
        let trigger_conditions;
        (wide.triggers, trigger_conditions) =
            for_statement.map(|(trigger, condition)| (trigger.clone(), condition.clone())).unzip();

        let is_shared = members.iter().all(|leaf| self.catalog.derived::<Layout>(leaf.oid).is_some());
        let family = Some(Rc::new(Family {
            root: self.fork(table, table, &members)?,
            leaves,
            oid_place: row_id_place + 1,
        }));
        let layout = Rc::new(Layout {
            table: Rc::new(wide),
            key,
            family,
            definitions,
            trigger_conditions,
            ..Layout::clone(&own)
        });
        if is_shared {
            self.catalog.keep_derived(table.indexes[0].oid, layout.clone());
        }
        Ok(layout)
    }

    fn leaf(&self, root: &Table, leaf: &Rc<Table>, row_id_place: usize) -> Result<Leaf> {
        let layout = self.layout(leaf)?;
        let mut places: Vec<_> =
            root.visible().map(|(place, it)| Ok((place, leaf.place_of(&it.name)?))).collect::<Result<_>>()?;
        let is_in_place = places.iter().all(|(shared, own)| shared == own);
        places.extend((leaf.indexes[0].kind == IndexKind::RowId).then(|| (row_id_place, layout.key[0])));
        let copy = |index: &catalog::Index| {
            let copy = self.catalog.copy_in(leaf, root.oid, index.oid)?;
            leaf.indexes.iter().position(|it| it.oid == copy)
        };
        Ok(Leaf { layout, places, is_in_place, indexes: root.indexes.iter().map(copy).collect() })
    }

    fn fork(&self, root: &Table, table: &Rc<Table>, leaves: &[&Rc<Table>]) -> Result<Fork> {
        let branch = |oid| match leaves.binary_search_by_key(&oid, |leaf| leaf.oid) {
            Ok(place) => Ok(Branch::Leaf(place)),
            Err(_) => self.fork(root, self.catalog.table(oid), leaves).map(Branch::Fork),
        };
        let (layout, branches) =
            (self.layout(table)?, table.partitions().map(branch).collect::<Result<_>>()?);
        let router = layout.router.clone().expect("it is partitioned");
        Ok(Fork { keys: moved(&router.keys, table, root), layout, router, branches })
    }
}

/// The column `tableoid`, which partitions and their parents have.
pub(super) fn table_oid(layout: &Layout, first: Slot) -> Option<Output> {
    let value = match &layout.family {
        Some(family) => Expr::slot(first + family.oid_place, Type::OID),
        None if layout.lineage.is_empty() => return None,
        None => {
            let is_absent = Expr::test(Op::IsNull, vec![Expr::slot(first + layout.key[0], Type::UNKNOWN)]);
            Expr::new(
                Op::Case,
                vec![is_absent, Expr::null(Type::OID), Expr::constant(layout.table.oid, Type::OID)],
                Type::OID,
            )
        }
    };
    Some(Output { name: "tableoid".into(), value })
}

impl Family {
    /// Whether what the parent's definition allows to be done with deltas can be done so in every leaf.
    pub(super) fn allows_deltas(&self) -> bool {
        let count = |table: &Table| table.indexes.len() + table.checks.len() + table.foreign_keys.len();
        self.leaves.iter().all(|Leaf { layout, is_in_place, indexes, .. }| {
            *is_in_place
                && count(&layout.table) == count(&self.root.layout.table)
                && indexes.iter().all(Option::is_some)
                && layout.generated == self.root.layout.generated
                && layout.table.successor.is_none()
                && layout.table.columns.iter().all(|column| column.missing_value.is_none())
        })
    }
}
