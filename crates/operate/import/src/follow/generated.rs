//! From PostgreSQL 18 on the stream has stored generated columns, since a replica identity may only have published ones.
//! The target computes them itself, so they are taken out as soon as they arrive.

use anyhow::Result;
use client::Connection;
use client::replication::Relation;

use crate::sql;

/// Says for each column that the stream has of a relation whether it is generated.
pub struct GeneratedColumns(Vec<bool>);

impl GeneratedColumns {
    pub async fn of(source: &mut Connection, relation: &Relation) -> Result<GeneratedColumns> {
        let query = format!(
            "SELECT attname FROM pg_attribute WHERE attrelid = {} AND attgenerated <> ''",
            relation.id
        );
        let names: Vec<[String; 1]> = sql::rows(source, &query).await?;
        let is_generated = |(column, _): &(String, bool)| names.as_flattened().contains(column);
        Ok(GeneratedColumns(relation.columns.iter().map(is_generated).collect()))
    }

    /// Whether the other columns of `relation`'s replica identity might not tell its rows apart.
    pub fn are_in_key_of(&self, relation: &Relation) -> bool {
        let mut columns = relation.columns.iter().zip(&self.0);
        !relation.has_full_identity && columns.any(|((_, is_key), is_generated)| *is_key && *is_generated)
    }

    /// `items` has one for each column in the stream.
    pub fn remove_from<T>(&self, items: &mut Vec<T>) {
        let mut is_generated = self.0.iter();
        items.retain(|_| is_generated.next() != Some(&true));
    }
}
