//! Keeps a foreign key's action from giving anybody more in the target than it did in the source.
//!
//! An action runs its table's triggers and defaults as that table's owner, who would be the user of `--to`. So if the
//! table is a stranger's, the statement that adds the key gives it back to her, and both are carried over or refused together.

use std::collections::BTreeMap;

use anyhow::Result;
use client::Connection;

use crate::sql::{self, IS_USERS, identifier, qualified};

/// The owner of each table whose code an action runs, unless she owns the database or is trusted with the import.
/// Names are quoted.
pub type Owners = BTreeMap<String, String>;

pub async fn owners(source: &mut Connection) -> Result<Owners> {
    let query = format!(
        "SELECT n.nspname, c.relname, r.rolname
           FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_roles r ON r.oid = c.relowner
          WHERE {IS_USERS} AND NOT c.relispartition AND NOT r.rolsuper AND r.rolname <> current_user
            AND r.oid <> (SELECT datdba FROM pg_database WHERE datname = current_database())
            AND EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f'
                  AND ('d' IN (confdeltype, confupdtype) OR ARRAY[confdeltype, confupdtype]::text[] && '{{c,n}}'
                       AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal AND tgname <> '{}')))",
        crate::fence::TRIGGER
    );
    let rows = sql::rows(source, &query).await?;
    Ok(rows.iter().map(|[schema, table, owner]| (qualified(schema, table), identifier(owner))).collect())
}

/// What follows the statement that adds a foreign key to `table`.
pub fn change_of_owner(owners: &Owners, table: &str) -> String {
    let statements = |owner| format!("; ALTER TABLE {table} OWNER TO {owner}");
    owners.get(table).map(statements).unwrap_or_default()
}

/// For the report.
pub async fn remarks(source: &mut Connection) -> Result<Vec<String>> {
    let remark = |(table, owner)| {
        format!(
            "A foreign key runs the code of {table} as {owner}, who stays its owner, so the target must have that role first."
        )
    };
    Ok(owners(source).await?.into_iter().map(remark).collect())
}
