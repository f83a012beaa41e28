//! Partitions, as the system tables and `pg_dump` see them.

use catalog::{
    BoundValue, IndexKey, IndexMethod, KeySource, Oid, PartitionBound, PartitionStrategy, Table,
    literal_value,
};
use planner::bind::{Binder, Subject};
use types::{Type, Value};

use super::outline::Relation;
use super::{CatalogView, Rows, row};

impl CatalogView<'_> {
    /// The table or the index of which this one is a partition.
    pub(super) fn parent_of(&self, relation: Relation) -> Option<Oid> {
        match relation {
            Relation::Table(table) => table.ancestors.first().copied(),
            Relation::Index(table, index) => table.inherited.get(&index.oid).copied(),
            _ => None,
        }
    }

    pub(super) fn pg_inherits(&self, rows: &mut Rows) {
        for (own, parent) in self.relations().filter_map(|it| Some((it.oid(), self.parent_of(it)?))) {
            row!(rows; inhrelid: own, inhparent: parent, inhseqno: 1);
        }
    }

    pub(super) fn pg_partitioned_table(&self, rows: &mut Rows) {
        for (table, partitioning) in
            self.catalog.tables().filter_map(|it| Some((it, it.partitioning.as_ref()?)))
        {
            let number = |key: &KeySource| {
                if let KeySource::Column(place) = key { table.attribute_number(*place) } else { 0 }
            };
            let default = partitioning.partitions.iter().find(|it| it.1 == PartitionBound::Default);
            let texts = Vec::from_iter(
                partitioning
                    .keys
                    .iter()
                    .filter_map(|key| Some(self.print(key.sql()?, Subject::Table(table)))),
            );
            let method = if partitioning.strategy == PartitionStrategy::Hash {
                IndexMethod::Hash
            } else {
                IndexMethod::Btree
            };
            let class =
                |key| Some(self.catalog.operator_class(method, self.key_type(table, key)?, None).ok()?.oid);
            let collation = |source: &KeySource| {
                self.key_collation_oid(table, &IndexKey { source: source.clone(), ..IndexKey::column(0) })
            };
            row!(rows; partclass: Value::from_iter(partitioning.keys.iter().map(|key| class(key).unwrap_or(0))),
                partcollation: Value::from_iter(partitioning.keys.iter().map(collation)), partrelid: table.oid, partstrat: partitioning.strategy.word()[..1].to_lowercase(),
                partnatts: partitioning.keys.len() as i64, partdefid: default.map_or(0, |it| it.0),
                partattrs: Value::from_iter(partitioning.keys.iter().map(number)),
                partexprs: (!texts.is_empty()).then(|| texts.join(", ")));
        }
    }

    pub(super) fn partition_key_definition(&self, table: &Table) -> Option<String> {
        let partitioning = table.partitioning.as_ref()?;
        let binder = Binder::new(self.context, &self.catalog).unrestricted();
        let router = binder.router(table).ok().flatten();
        let key = |(place, source): (usize, &KeySource)| match source {
            // Only 0.4.0 took such a key, which tells equal queries apart.
            _ if router.as_ref().is_some_and(|it| self.catalog.holds_text_query(it.keys[place].ty)) => {
                planner::bind::marked(&match source {
                    KeySource::Column(column) => types::quote_identifier(&table.columns[*column].name),
                    KeySource::Expression(sql) => binder.print(sql, Subject::Table(table)),
                })
            }
            _ => self.key_definition(
                table,
                &catalog::IndexKey { source: source.clone(), ..catalog::IndexKey::column(0) },
            ),
        };
        Some(format!(
            "{} ({})",
            partitioning.strategy.word(),
            Vec::from_iter(partitioning.keys.iter().enumerate().map(key)).join(", ")
        ))
    }

    pub(super) fn bound_definition(&self, table: &Table) -> Option<String> {
        let bound = self.catalog.bound_of(table)?;
        let parent =
            Binder::new(self.context, &self.catalog).layout(self.catalog.table(table.ancestors[0])).ok()?;
        let keys = &parent.router.as_ref()?.keys;
        let list = |values: &[BoundValue]| {
            let each =
                values.iter().zip(keys.iter().cycle()).map(|(value, key)| self.bound_value(value, key.ty));
            Some(each.collect::<Option<Vec<_>>>()?.join(", "))
        };
        Some(match bound {
            PartitionBound::Default => "DEFAULT".into(),
            PartitionBound::List(values) => format!("FOR VALUES IN ({})", list(values)?),
            PartitionBound::Range(from, to) => {
                format!("FOR VALUES FROM ({}) TO ({})", list(from)?, list(to)?)
            }
            PartitionBound::Hash { modulus, remainder } => {
                format!("FOR VALUES WITH (modulus {modulus}, remainder {remainder})")
            }
        })
    }

    fn bound_value(&self, value: &BoundValue, ty: Type) -> Option<String> {
        Some(match value {
            BoundValue::Least => "MINVALUE".into(),
            BoundValue::Greatest => "MAXVALUE".into(),
            BoundValue::Cell(cell) => match literal_value(ty, cell).ok()? {
                Value::Null => "NULL".into(),
                Value::Bool(truth) => truth.to_string(),
                Value::Int(number @ 0..) if ty == Type::INT4 => number.to_string(),
                value => types::quote_literal(&types::to_text(&value, ty, self.context).ok()?),
            },
        })
    }

    /// A table or an index that takes part in partitioning, and then its ancestors. Nothing for any other.
    pub(super) fn partition_ancestors(&self, oid: Oid) -> Vec<Oid> {
        let takes_part = |it: &Relation| self.parent_of(*it).is_some() || matches!(it.kind(), "p" | "I");
        let lineage = std::iter::successors(self.relation(oid).filter(takes_part), |it| {
            self.relation(self.parent_of(*it)?)
        });
        lineage.map(Relation::oid).collect()
    }

    /// The values of all the rows of `pg_partition_tree`, one after another.
    pub(super) fn partition_tree(&self, oid: Oid) -> Vec<Value> {
        let (mut values, mut depth) = (Vec::new(), 0);
        let mut level =
            Vec::from_iter(self.partition_ancestors(oid).first().and_then(|&it| self.relation(it)));
        while !level.is_empty() {
            for &member in &level {
                let is_leaf = !matches!(member.kind(), "p" | "I");
                values.extend([
                    member.oid().into(),
                    self.parent_of(member).into(),
                    is_leaf.into(),
                    Value::Int(depth),
                ]);
            }
            let is_next =
                |it: &Relation| level.iter().any(|parent| self.parent_of(*it) == Some(parent.oid()));
            (level, depth) = (self.relations().filter(is_next).collect(), depth + 1);
        }
        values
    }
}
