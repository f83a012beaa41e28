//! GRANT and REVOKE on columns.

use catalog::{Object, Oid, Privileges};
use parser::{ast, strings, unpack};
use types::{Error, Result, code};

use super::Editor;
use super::access::apply;

impl Editor<'_> {
    /// Applies what a statement says of the columns of `object`. To revoke privileges on the `whole` revokes them on each.
    pub(super) fn grant_on_columns(
        &mut self,
        grant: &ast::GrantStmt,
        object: &Object,
        whole: Privileges,
        grantee: Oid,
    ) -> Result<()> {
        let (oid, mut named) = (object.oid(), named_columns(grant, object)?);
        if let Some(held) =
            self.catalog.role(grantee).and_then(|it| it.column_grants.get(&oid)).filter(|_| !grant.is_grant)
        {
            named.extend(held.keys().map(|&place| (place, whole)));
        }
        if !named.is_empty() {
            self.edit_role(grantee, |role| {
                let held = role.column_grants.entry(oid).or_default();
                named.into_iter().for_each(|(place, privileges)| apply(grant, privileges, held, place));
                role.column_grants.retain(|_, held| !held.is_empty());
            });
        }
        Ok(())
    }

    pub(super) fn forget_column_grants(&mut self, table: Oid, place: usize) {
        let holders = self.catalog.roles().filter(|role| role.column_grants.contains_key(&table));
        for holder in Vec::from_iter(holders.map(|role| role.oid)) {
            self.edit_role(holder, |role| {
                role.column_grants.entry(table).or_default().remove(&place);
                role.column_grants.retain(|_, held| !held.is_empty());
            });
        }
    }
}

fn named_columns(grant: &ast::GrantStmt, object: &Object) -> Result<Vec<(usize, Privileges)>> {
    let mut named = Vec::new();
    for privilege in &grant.privileges {
        let ast::AccessPriv { priv_name: word, cols } = unpack!(privilege, AccessPriv)?;
        for name in strings(cols)? {
            parser::refuse([(catalog::SYSTEM_COLUMNS.contains(&name), "a privilege on a system column")])?;
            let privileges = if word.is_empty() { Privileges::ON_COLUMNS } else { Privileges::named(word)? };
            let Some(mut columns) =
                object.placed_fields().filter(|_| Privileges::ON_COLUMNS.contains(privileges))
            else {
                return Err(Error::new(code::INVALID_GRANT_OPERATION, "invalid privilege type for column"));
            };
            let Some((place, _)) = columns.find(|(_, column)| column.name == name) else {
                let message =
                    format!("column \"{name}\" of relation \"{}\" does not exist", object.identity().2);
                return Err(Error::new(code::UNDEFINED_COLUMN, message));
            };
            named.push((place, privileges));
        }
    }
    Ok(named)
}
