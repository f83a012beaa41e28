//! Row security. The policies themselves are statements of the schema, which the switch runs anew.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use client::Connection;

use super::Mending;
use crate::sql::{self, IS_USERS, identifier, qualified};

const POLICIES: &str =
    "pg_policy p JOIN pg_class c ON c.oid = polrelid JOIN pg_namespace n ON n.oid = c.relnamespace";

/// For each table, the clauses that set its two switches as they are.
async fn switches(connection: &mut Connection) -> Result<BTreeMap<String, String>> {
    let query = format!(
        "SELECT n.nspname, c.relname, CASE WHEN relrowsecurity THEN 'ENABLE' ELSE 'DISABLE' END,
                CASE WHEN relforcerowsecurity THEN 'FORCE' ELSE 'NO FORCE' END
           FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE relkind IN ('r', 'p') AND {IS_USERS}"
    );
    let entry = |[schema, name, enable, force]: [String; 4]| {
        (qualified(&schema, &name), format!("{enable} ROW LEVEL SECURITY, {force} ROW LEVEL SECURITY"))
    };
    Ok(sql::rows(connection, &query).await?.into_iter().map(entry).collect())
}

/// For each restrictive policy that is not for everybody, the roles that it names, and the others that it binds.
async fn restrictions(connection: &mut Connection) -> Result<BTreeMap<String, [BTreeSet<String>; 2]>> {
    let query = format!(
        "SELECT n.nspname, c.relname, polname, r.rolname, r.oid = named FROM {POLICIES}, unnest(polroles) named, pg_roles r
          WHERE NOT polpermissive
            AND CASE WHEN named <> 0 THEN r.oid = named OR NOT r.rolsuper AND pg_has_role(r.oid, named, 'USAGE') END"
    );
    let mut all = BTreeMap::<_, [BTreeSet<_>; 2]>::new();
    for [schema, table, name, role, is_named] in sql::rows(connection, &query).await? {
        let policy = format!("{} ON {}", identifier(&name), qualified(&schema, &table));
        all.entry(policy).or_default()[usize::from(is_named != "t")].insert(role);
    }
    Ok(all)
}

/// Drops the target's policies on the tables that the source has, so that the source's can take their place.
pub async fn drop_policies(source: &mut Connection, target: &mut Connection) -> Result<()> {
    let tables = switches(source).await?;
    for [schema, table, name] in
        sql::rows(target, &format!("SELECT n.nspname, c.relname, polname FROM {POLICIES}")).await?
    {
        let table = qualified(&schema, &table);
        if tables.contains_key(&table) {
            target.run(&format!("DROP POLICY {} ON {table}", identifier(&name))).await?;
        }
    }
    Ok(())
}

impl Mending<'_> {
    pub(super) async fn row_security(&mut self) -> Result<()> {
        let wanted = switches(self.source).await?;
        for (table, present) in switches(self.target).await? {
            if let Some(clauses) = wanted.get(&table).filter(|it| **it != present) {
                self.require(&format!("ALTER TABLE {table} {clauses}")).await?;
            }
        }
        // A membership that is not carried over would free its member from the group's restrictions.
        let (wanted, existing) =
            (restrictions(self.source).await?, crate::accounts::roles_of(self.target).await?);
        for (policy, [named, members]) in restrictions(self.target).await? {
            let bound = wanted.get(&policy).into_iter().flatten().flatten();
            let is_free = |role: &&String| {
                existing.contains(*role) && !named.contains(*role) && !members.contains(*role)
            };
            let free = BTreeSet::from_iter(bound.filter(is_free));
            if !free.is_empty() {
                let roles = sql::list(named.iter().chain(free).map(|role| identifier(role)));
                self.require(&format!("ALTER POLICY {policy} TO {roles}")).await?;
            }
        }
        Ok(())
    }
}
