//! Policies and the options of views, as the system tables show them.

use catalog::{EVERYONE, Policy, PolicyCommand, Sql, Table, ViewSecurity};
use types::Value;

use super::{CatalogView, Rows, row};

impl CatalogView<'_> {
    pub(super) fn policies(&self) -> impl Iterator<Item = (&Table, &Policy)> {
        self.catalog
            .tables()
            .flat_map(|table| table.row_security.policies.iter().map(move |it| (&**table, it)))
    }

    /// `pg_policy` or `pg_policies`.
    pub(super) fn pg_policy(&self, rows: &mut Rows) {
        for (table, policy) in self.policies() {
            let print = |sql: &Option<Sql>| sql.as_ref().map(|sql| self.condition(table, sql, false));
            let (_, word, letter) = PolicyCommand::ALL[policy.command as usize];
            let roles = policy.roles.iter().copied();
            if rows.table.name == "pg_policy" {
                row!(rows; oid: policy.oid, polname: policy.name.as_str(), polrelid: table.oid, polcmd: letter,
                    polroles: Value::from_iter(roles.map(|role| if role == EVERYONE { 0 } else { role })),
                    polpermissive: !policy.is_restrictive, polqual: print(&policy.using), polwithcheck: print(&policy.check));
            } else {
                let names =
                    std::collections::BTreeSet::from_iter(roles.filter_map(|role| self.role_name(role)));
                row!(rows; schemaname: self.schema_name(table.schema), tablename: table.name.as_str(), cmd: word,
                    policyname: policy.name.as_str(), permissive: if policy.is_restrictive { "RESTRICTIVE" } else { "PERMISSIVE" },
                    roles: Value::from_iter(names), qual: print(&policy.using), with_check: print(&policy.check));
            }
        }
    }
}

/// `reloptions`.
pub fn view_options(security: ViewSecurity) -> Value {
    let options = [
        security.is_barrier.then(|| "security_barrier=true".into()),
        security.is_invoker.then(|| "security_invoker=true".into()),
        security.check.map(|check| format!("check_option={}", check.word())),
    ];
    if security == ViewSecurity::default() { Value::Null } else { options.into_iter().flatten().collect() }
}
