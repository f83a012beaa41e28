//! Finds the rights that an older release may have left to a table's former owner.
//!
//! Up to 0.4.0, a change of owner left her the rights on columns that she had granted to herself. The catalog keeps no
//! grantors and no former owners, so each is stored just as one that the new owner gave, and only a person can tell.

use crate::own_session;
use crate::schema::qualified;
use crate::schema::{Schema, living_catalog};
use anyhow::Result;
use backup::Cluster;
use catalog::{EVERYONE, Object};
use types::quote_identifier;

/// For each such right, the statement that would end it, with the name of its database.
pub fn rights_to_review(cluster: &Cluster) -> Result<Vec<String>> {
    own_session::visit(cluster, async |database| {
        let mut lines = Vec::new();
        for (database_name, Schema { catalog, .. }) in Schema::all(&living_catalog(database).await?.1)? {
            for role in catalog.roles().filter(|role| role.oid != EVERYONE) {
                for (&oid, grants) in role.column_grants.iter().filter(|it| catalog.owner(*it.0) != role.oid)
                {
                    let Some(object) = catalog.get(oid).filter(|it| !catalog.is_temporary(it.identity().1))
                    else {
                        continue;
                    };
                    let columns = Object::placed_fields(object).into_iter().flatten();
                    let rights = columns.flat_map(|(place, column)| {
                        let held = grants.get(&place).into_iter().flat_map(|held| held.each());
                        held.map(|(_, right)| format!("{right} ({})", quote_identifier(&column.name)))
                    });
                    let (rights, (_, schema, name)) = (Vec::from_iter(rights).join(", "), object.identity());
                    let (name, role) = (qualified(&catalog, schema, name), quote_identifier(&role.name));
                    lines.extend((!rights.is_empty()).then(|| {
                        format!("REVOKE {rights} ON {name} FROM {role};  -- in the database {database_name}")
                    }));
                }
            }
        }
        Ok(lines)
    })
}
