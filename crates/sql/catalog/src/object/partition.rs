//! Partitioned tables and materialized views.
//!
//! A partition is a table like any other. Its parent has storage too, which stays empty. See journal/partitions.md.

use std::rc::Rc;

use protocol::codec::is_default;
use serde::{Deserialize, Serialize};

use super::{KeySource, Oid, Sql, Table, View};
use crate::Catalog;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partitioning {
    pub strategy: PartitionStrategy,
    pub keys: Vec<KeySource>,
    /// They are listed here, so that to add or remove one changes the parent, and none of its writers misses that.
    #[serde(default, skip_serializing_if = "is_default")]
    pub partitions: Vec<(Oid, PartitionBound)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartitionStrategy {
    Range,
    List,
    Hash,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PartitionBound {
    Default,
    List(Vec<BoundValue>),
    /// From the first, and up to but not including the second.
    Range(Vec<BoundValue>, Vec<BoundValue>),
    Hash {
        modulus: u32,
        remainder: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BoundValue {
    Least,
    Cell(#[serde(with = "serde_bytes")] Vec<u8>),
    Greatest,
}

/// What makes a table a materialized view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Materialized {
    pub query: Sql,
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_populated: bool,
}

impl PartitionStrategy {
    pub fn word(self) -> &'static str {
        match self {
            Self::Range => "RANGE",
            Self::List => "LIST",
            Self::Hash => "HASH",
        }
    }
}

impl Partitioning {
    pub fn names_column(&self, place: usize) -> bool {
        self.keys.iter().any(|key| match key {
            KeySource::Column(own) => *own == place,
            KeySource::Expression(sql) => sql.names_column(place),
        })
    }
}

impl Table {
    /// Its own, and not theirs.
    pub fn partitions(&self) -> impl Iterator<Item = Oid> {
        self.partitioning.iter().flat_map(|it| &it.partitions).map(|partition| partition.0)
    }

    /// If it is a materialized view: an ordinary one with the same query.
    pub fn as_view(&self) -> Option<View> {
        Some(View {
            query: self.materialized.as_ref()?.query.clone(),
            oid: self.oid,
            schema: self.schema,
            name: self.name.clone(),
            columns: self.visible().map(|column| column.1.clone()).collect(),
            comment: None,
            security: Default::default(),
        })
    }

    /// The oids of its indexes, constraints and triggers.
    pub fn parts(&self) -> impl Iterator<Item = Oid> {
        let (indexes, checks) = (self.indexes.iter().map(|it| it.oid), self.checks.iter().map(|it| it.oid));
        indexes
            .chain(checks)
            .chain(self.foreign_keys.iter().map(|it| it.oid))
            .chain(self.triggers.iter().map(|it| it.oid))
    }

    /// Whether both have the same of all that a partition inherits.
    pub fn asks_same_of_partitions(&self, other: &Table) -> bool {
        (&self.columns, &self.indexes, &self.checks, &self.foreign_keys, &self.triggers)
            == (&other.columns, &other.indexes, &other.checks, &other.foreign_keys, &other.triggers)
    }

    /// Its own copy of an index, a constraint or a trigger of its parent.
    pub fn copy_of(&self, part: Oid) -> Option<Oid> {
        self.inherited.iter().find(|it| *it.1 == part).map(|it| *it.0)
    }
}

impl Catalog {
    /// A table and all the partitions below it, each before its own.
    pub fn family(&self, table: Oid) -> Vec<&Rc<Table>> {
        let (mut family, mut visited) = (vec![self.table(table)], 0);
        while let Some(&member) = family.get(visited) {
            family.extend(member.partitions().map(|oid| self.table(oid)));
            visited += 1;
        }
        family
    }

    /// The copy that `table` has of a part of its `ancestor`. A table counts as its own ancestor.
    pub fn copy_in(&self, table: &Table, ancestor: Oid, part: Oid) -> Option<Oid> {
        if table.oid == ancestor {
            return Some(part);
        }
        table.copy_of(self.copy_in(self.table(*table.ancestors.first()?), ancestor, part)?)
    }

    /// Whether every partition has its copy of an index. `CREATE INDEX … ON ONLY` leaves them without.
    pub fn is_complete(&self, table: Oid, index: Oid) -> bool {
        self.family(table).iter().all(|member| self.copy_in(member, table, index).is_some())
    }

    pub fn bound_of(&self, partition: &Table) -> Option<&PartitionBound> {
        let siblings = &self.table(*partition.ancestors.first()?).partitioning.as_ref()?.partitions;
        siblings.iter().find(|it| it.0 == partition.oid).map(|it| &it.1)
    }
}
