//! Publications: which changes a logical replication stream carries.

use std::collections::{BTreeMap, BTreeSet};

use protocol::codec::is_default;
use serde::{Deserialize, Serialize};
use types::{Error, Result, code};

use crate::{Catalog, Event, Object, Oid, Table};

/// A set of tables, and the kinds of change to them that are sent. No oid that is mentioned is reused, so it may go
/// on naming a table or a schema that has been dropped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    pub oid: Oid,
    pub database: Oid,
    pub name: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_all_tables: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub tables: BTreeSet<Oid>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub schemas: BTreeSet<Oid>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub actions: BTreeSet<PublishedAction>,
    /// A partition's changes are sent as those of its highest ancestor in the publication.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_via_root: bool,
    /// For those of `tables` that are not sent whole.
    #[serde(default, skip_serializing_if = "is_default")]
    pub excerpts: BTreeMap<Oid, Excerpt>,
}

/// The part of a table that a publication sends.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Excerpt {
    /// Their places. Empty for all.
    pub columns: BTreeSet<usize>,
    pub filter: Option<crate::Sql>,
}

impl Excerpt {
    pub fn shows(&self, place: usize) -> bool {
        self.columns.is_empty() || self.columns.contains(&place)
    }

    pub fn filters_by(&self, place: usize) -> bool {
        self.filter.as_ref().is_some_and(|sql| sql.names_column(place))
    }
}

impl Table {
    /// Whether any consumer can get its changes, whichever plugin it uses.
    pub fn is_sent(&self) -> bool {
        self.materialized.is_none() && !self.options.is_unlogged
    }

    /// Whether a row is identified by all its columns. PostgreSQL would refuse to update a published table that has no
    /// primary key, but the log has every old row anyway.
    pub fn is_identified_by_all(&self) -> bool {
        self.has_full_identity || self.indexes[0].kind == crate::IndexKind::RowId
    }

    /// Whether the column at `place` is among those that identify a row to a consumer.
    pub fn is_identified_by(&self, place: usize) -> bool {
        self.is_identified_by_all()
            || self.indexes[0].keys.iter().any(|key| key.source == crate::KeySource::Column(place))
    }
}

/// A kind of change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PublishedAction {
    Insert,
    Update,
    Delete,
    Truncate,
}

impl PublishedAction {
    /// Each with its name in the option `publish`.
    pub const ALL: [(PublishedAction, &str); 4] = [
        (PublishedAction::Insert, "insert"),
        (PublishedAction::Update, "update"),
        (PublishedAction::Delete, "delete"),
        (PublishedAction::Truncate, "truncate"),
    ];
}

impl Publication {
    pub fn includes(&self, table: &Table) -> bool {
        let is_listed = table.ancestors.iter().chain([&table.oid]).any(|oid| self.tables.contains(oid));
        (self.has_all_tables || is_listed || self.schemas.contains(&table.schema))
            && table.materialized.is_none()
    }

    /// The ancestor under whose name the changes of `table` are sent, if any.
    pub fn root_for(&self, table: &Table) -> Option<Oid> {
        let has_all = self.has_all_tables || self.schemas.contains(&table.schema);
        table
            .ancestors
            .iter()
            .copied()
            .rfind(|oid| self.is_via_root && (has_all || self.tables.contains(oid)))
    }

    /// Whether any changes are sent under the name of `table`.
    pub fn names(&self, table: &Table) -> bool {
        self.sends(table) && self.root_for(table).is_none()
    }

    /// What it sends of the changes that go under the name of `table`, unless that is everything. To publish the table's
    /// schema too makes its filter void.
    pub fn excerpt_of(&self, table: &Table) -> Option<&Excerpt> {
        self.excerpts.get(&table.oid).filter(|_| !self.schemas.contains(&table.schema))
    }

    /// As in PostgreSQL, an unlogged table is neither listed nor sent. Its writers still act as if it might be.
    pub fn sends(&self, table: &Table) -> bool {
        self.includes(table) && table.is_sent() && (self.is_via_root || table.partitioning.is_none())
    }
}

/// How a table's changes reach a consumer, who may have asked for several publications.
pub struct Route<'a> {
    /// The table under whose name they go: the highest that any of the publications would name.
    pub named: Oid,
    /// Those that name that table. The others have no say in which columns and rows are sent.
    pub publications: Vec<&'a Publication>,
}

impl<'a> Route<'a> {
    pub fn of(table: &Table, asked: impl Iterator<Item = &'a Publication>) -> Route<'a> {
        let mut publications = Vec::from_iter(asked.filter(|it| it.sends(table)));
        let is_root = |oid: &Oid| publications.iter().any(|it| it.root_for(table) == Some(*oid));
        let root = table.ancestors.iter().copied().rfind(is_root);
        publications.retain(|it| it.root_for(table) == root);
        Route { named: root.unwrap_or(table.oid), publications }
    }
}

impl Catalog {
    pub fn publications(&self) -> impl Iterator<Item = &Publication> {
        self.objects()
            .filter_map(|object| if let Object::Publication(it) = object { Some(&**it) } else { None })
    }

    /// Subscribers must get such a table's changes row by row, and never as a rewrite, which they would take for a
    /// TRUNCATE and might be set to skip.
    pub fn is_published(&self, table: &Table) -> bool {
        self.publications().any(|publication| publication.includes(table))
    }

    /// Fails if a consumer could not follow such a change of a row of `table` from the part that it is sent. PostgreSQL goes
    /// by a partition's own identity. That of the root under whose name it is sent serves as well.
    pub fn require_followable(&self, table: &Table, event: Event) -> Result<()> {
        let action = match event {
            Event::Update => PublishedAction::Update,
            Event::Delete => PublishedAction::Delete,
            _ => return Ok(()),
        };
        let oids = self.names.get(&self.database).into_iter().flat_map(BTreeMap::values);
        for publication in
            oids.filter_map(|&oid| if let Object::Publication(it) = self.get(oid)? { Some(it) } else { None })
        {
            let named = publication.root_for(table).map_or(table, |root| self.table(root));
            let is_sent = publication.sends(table) && publication.actions.contains(&action);
            // As in PostgreSQL, even a filter that is void counts here.
            let Some(excerpt) = publication.excerpts.get(&named.oid).filter(|_| is_sent) else { continue };
            let suits_identity_of = |identified: &Table| {
                named.visible().all(|(place, column)| {
                    let identifies =
                        identified.place_of(&column.name).is_ok_and(|it| identified.is_identified_by(it));
                    if identifies { excerpt.shows(place) } else { !excerpt.filters_by(place) }
                })
            };
            if !suits_identity_of(table) && !suits_identity_of(named) {
                let error = Error::new(
                    code::INVALID_COLUMN_REFERENCE,
                    format!("cannot update or delete from table \"{}\"", table.name),
                );
                return Err(error.with_detail(
                    "A publication must send all columns of the replica identity, and filter by no others.",
                ));
            }
        }
        Ok(())
    }

    pub fn publication(&self, name: &str) -> Result<&Publication> {
        match self.named(self.database, name) {
            Some(Object::Publication(publication)) => Ok(publication),
            _ => Err(Error::new(code::UNDEFINED_OBJECT, format!("publication \"{name}\" does not exist"))),
        }
    }
}
