//! What a transaction's change list says about a table as a whole. The row log keeps it until every slot has read it.

use std::collections::BTreeMap;
use std::rc::Rc;

use protocol::Epoch;
use protocol::codec::is_default;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Column, Object, Oid, Publication, Table};

/// What happened to a table as a whole.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum TableEvent {
    /// It has been changed or dropped, or has new storage. The earlier steps are told by this definition.
    Redefined(Box<Definition>),
    Truncated(Truncation),
    /// So many new rows have been put into this storage, which was empty.
    Loaded {
        storage: Oid,
        rows: u64,
    },
    /// As `Loaded`, for rows that were staged. After the epoch `copied_after`, old rows and later writes may have been stored there too.
    Appended {
        storage: Oid,
        rows: u64,
        copied_after: Epoch,
    },
    /// Some of its updates are told as a delete and an insert. It was in no publication then.
    #[serde(rename = "UpdatesSplit")]
    Split,
}

/// The options of a `TRUNCATE`, which consumers are told. A subscriber restarts its own sequences by them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Truncation {
    #[serde(default, skip_serializing_if = "is_default")]
    pub cascades: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub restarts_identity: bool,
}

/// All that a consumer's view of a table depends on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    pub database: Oid,
    pub table: Rc<Table>,
    /// Its ancestors, under whose names it may be sent, the types of its columns, and the schemas of all these.
    pub dependencies: Vec<Object>,
    /// Those that its transaction went on to change, without their other tables. All are there if it went on to drop the table,
    /// or to give it other ancestors. `None` for one that it created.
    #[serde(default, skip_serializing_if = "is_default")]
    pub publications: BTreeMap<Oid, Option<Publication>>,
}

impl Definition {
    /// As it is in `catalog`, with the publications that differ in `later`.
    pub fn of([catalog, later]: [&Catalog; 2], table: Oid) -> Option<Definition> {
        let Object::Table(table) = catalog.get(table)? else { return None };
        let types = table.visible().flat_map(|(_, column)| column.user_types());
        let (mut waiting, mut found) = (Vec::from_iter(types.chain([table.schema])), BTreeMap::new());
        for &oid in &table.ancestors {
            let mut ancestor = Table::clone(catalog.table(oid));
            // Or else each of its partitions would carry the bounds of all.
            ancestor.partitioning.iter_mut().for_each(|it| it.partitions.clear());
            waiting.push(ancestor.schema);
            found.insert(oid, ancestor.into());
        }
        while let Some(oid) = waiting.pop() {
            if let Some(object) = catalog.get(oid)
                && found.insert(oid, object.clone()).is_none()
                && let Object::Type(ty) = object
            {
                waiting.extend(object.fields().into_iter().flatten().flat_map(Column::user_types));
                waiting.push(ty.schema);
            }
        }
        let narrowed = |catalog: &Catalog, oid| {
            let Object::Publication(it) = catalog.get(oid)? else { return None };
            let tables = table
                .ancestors
                .iter()
                .chain([&table.oid])
                .filter_map(|oid| it.tables.get(oid))
                .copied()
                .collect();
            Some(Publication { tables, ..Publication::clone(it) })
        };
        let all = catalog.publications().chain(later.publications());
        let mut publications: BTreeMap<_, _> = all.map(|it| (it.oid, narrowed(catalog, it.oid))).collect();
        // No later table event tells of a table that is gone, or of ancestors that it no longer has.
        let stays =
            matches!(later.get(table.oid), Some(Object::Table(it)) if it.ancestors == table.ancestors);
        publications.retain(|&oid, then| !stays || *then != narrowed(later, oid));
        let dependencies = found.into_values().collect();
        Some(Definition { database: catalog.database, table: table.clone(), dependencies, publications })
    }
}
