//! The system tables about roles, databases and privileges.

use std::collections::BTreeMap;

use catalog::{Class, Database, Defaults, EVERYONE, EVERYWHERE, FOUNDER, Object, Oid, Privileges};
use types::Value;

use super::{CatalogView, Rows, row};

/// The rows of `pg_default_acl` have no oids of their own, so they are counted from here.
const FIRST_DEFAULT_ACL: Oid = 3 << 30;

/// The role, the schema and the kind of object that an access list is for, and its items.
type DefaultAccess = ((Oid, Oid, Class), Vec<String>);

fn limit(limit: Option<u32>) -> i64 {
    limit.map_or(-1, i64::from)
}

pub(super) fn config(defaults: &Defaults) -> Value {
    defaults.iter().map(|(name, value)| format!("{name}={value}")).collect()
}

impl CatalogView<'_> {
    fn databases(&self) -> impl Iterator<Item = &Database> {
        self.catalog.objects().filter_map(|object| self.catalog.database_by_oid(object.oid()))
    }

    /// The first database goes by the name under which the session entered it.
    pub(super) fn database_name(&self, oid: Oid) -> Option<&str> {
        let own = (oid == self.context.database).then_some(&self.context.database_name);
        own.or(self.catalog.database_by_oid(oid).map(|database| &database.name)).map(String::as_str)
    }

    pub(super) fn pg_database(&self, rows: &mut Rows) {
        for &Database { oid, connection_limit, ref locale, is_template, .. } in self.databases() {
            row!(rows; oid: oid, datname: self.database_name(oid), datdba: self.catalog.owner(oid),
                datconnlimit: limit(connection_limit), datacl: self.access_list(oid), datistemplate: is_template,
                datcollate: locale.collate.as_str(), datctype: locale.ctype.as_str(), daticulocale: locale.icu.as_deref(),
                datlocprovider: if locale.icu.is_some() { "i" } else { "c" });
        }
    }

    /// Of its figures only the number of sessions is kept by database.
    pub(super) fn pg_stat_database(
        &self,
        sessions: Option<&[context::survey::SessionReport]>,
        rows: &mut Rows,
    ) {
        for &Database { oid, .. } in self.databases() {
            row!(rows; datid: oid, datname: self.database_name(oid));
            if let Some(sessions) = sessions {
                row!(rows + numbackends: sessions.iter().filter(|session| session.database == oid).count() as i64);
            }
        }
    }

    pub(super) fn roles(&self, rows: &mut Rows) {
        for role in self.catalog.roles().filter(|role| role.oid != EVERYONE) {
            let (name, defaults) = (self.role_name(role.oid), role.defaults.get(&EVERYWHERE).map(config));
            let verifier = role.verifier.as_deref().filter(|it| *it != catalog::NO_PASSWORD);
            match rows.table.name {
                "pg_roles" | "pg_authid" => {
                    row!(rows; oid: role.oid, rolname: name, rolsuper: role.superuser, rolcanlogin: role.login,
                        rolcreatedb: role.creates_databases, rolconnlimit: limit(role.connection_limit),
                        rolreplication: role.replication, rolcreaterole: role.creates_roles,
                        rolinherit: !role.inherits_nothing, rolbypassrls: role.bypasses_row_security, rolvaliduntil: role.valid_until);
                    if rows.table.name == "pg_authid" {
                        row!(rows + rolpassword: verifier);
                    } else {
                        row!(rows + rolconfig: defaults);
                    }
                }
                "pg_user" | "pg_shadow" if role.login => {
                    row!(rows; usesysid: role.oid, usename: name, usesuper: role.superuser,
                        usecreatedb: role.creates_databases, userepl: role.replication, useconfig: defaults,
                        usebypassrls: role.bypasses_row_security, valuntil: role.valid_until);
                    if rows.table.name == "pg_shadow" {
                        row!(rows + passwd: verifier);
                    }
                }
                "pg_group" if !role.login => {
                    let members = self
                        .catalog
                        .roles()
                        .filter(|it| it.member_of.contains(&role.oid) || it.administers.contains(&role.oid));
                    row!(rows; groname: name, grosysid: role.oid, grolist: Value::from_iter(members.map(|it| it.oid)));
                }
                "pg_user" | "pg_shadow" | "pg_group" => {}
                _ => {
                    for &group in role.member_of.union(&role.administers) {
                        row!(rows; roleid: group, member: role.oid, grantor: FOUNDER, admin_option: role.administers.contains(&group));
                    }
                }
            }
        }
    }

    /// It has the verifiers of passwords, which pg_dumpall copies.
    pub(super) fn pg_authid(&self, rows: &mut Rows) -> types::Result<()> {
        if !self.context.is_superuser(&self.catalog) {
            return Err(catalog::denied(format!("permission denied for table {}", rows.table.name)));
        }
        self.roles(rows);
        Ok(())
    }

    /// A zero stands for all databases, or all roles.
    pub(super) fn pg_db_role_setting(&self, rows: &mut Rows) {
        for database in self.databases().filter(|database| !database.defaults.is_empty()) {
            row!(rows; setdatabase: database.oid, setrole: 0, setconfig: config(&database.defaults));
        }
        for role in self.catalog.roles() {
            let oid = if role.oid == EVERYONE { 0 } else { role.oid };
            for (&database, defaults) in role.defaults.iter().filter(|(place, _)| self.is_place(**place)) {
                row!(rows; setdatabase: database, setrole: oid, setconfig: config(defaults));
            }
        }
    }

    /// False for a database or a schema that has been dropped.
    fn is_place(&self, oid: Oid) -> bool {
        oid == EVERYWHERE || self.catalog.exists(oid)
    }

    /// Each after its oid.
    pub(super) fn default_access_lists(&self) -> impl Iterator<Item = (Oid, DefaultAccess)> {
        let mut lists = BTreeMap::<_, Vec<String>>::new();
        for role in self.catalog.roles() {
            for (grant, &held) in &role.default_grants {
                // A list for one schema adds to the list for all, so only that one names the owner.
                let own = (grant.schema == EVERYWHERE)
                    .then(|| self.access_item(role.oid, grant.class.privileges(), role.oid));
                if grant.database == self.context.database && self.is_place(grant.schema) {
                    let list =
                        lists.entry((role.oid, grant.schema, grant.class)).or_insert(Vec::from_iter(own));
                    list.push(self.access_item(grant.grantee, held, role.oid));
                }
            }
        }
        (FIRST_DEFAULT_ACL..).zip(lists)
    }

    pub(super) fn pg_default_acl(&self, rows: &mut Rows) {
        for (oid, ((role, schema, class), list)) in self.default_access_lists() {
            let letter = match class {
                Class::TablesAndViews => "r",
                Class::Sequences => "S",
                Class::Schemas => "n",
            };
            row!(rows; oid: oid, defaclrole: role, defaclnamespace: schema, defaclobjtype: letter,
                defaclacl: Value::from_iter(list));
        }
    }

    /// An object's `aclitem[]`, or NULL if it is that of a new object.
    pub(super) fn access_list(&self, oid: Oid) -> Value {
        let Some(object) = self.catalog.get(oid) else { return Value::Null };
        let owner = self.catalog.owner(oid);
        let others = self.catalog.roles().filter(|role| role.oid != owner);
        let granted: Vec<_> = others.filter_map(|role| Some((role.oid, *role.grants.get(&oid)?))).collect();
        let at_first = matches!(object, Object::Database(_)).then_some((EVERYONE, Privileges::OPEN_DATABASE));
        if granted == at_first.as_slice() {
            return Value::Null;
        }
        let all = [(owner, Privileges::on(object))].into_iter().chain(granted);
        all.map(|(role, held)| self.access_item(role, held, owner)).collect()
    }

    /// The place of a table's or a view's column.
    pub(super) fn place_of_column(&self, relation: Oid, name: &str) -> Option<usize> {
        Some(self.catalog.get(relation)?.placed_fields()?.find(|(_, column)| column.name == name)?.0)
    }

    /// What has been granted on a column itself, by role.
    pub(super) fn column_grants(&self, relation: Oid, name: &str) -> Vec<(Oid, Privileges)> {
        let held = |role: &catalog::Role| {
            role.column_grants.get(&relation)?.get(&self.place_of_column(relation, name)?).copied()
        };
        self.catalog.roles().filter_map(|role| Some((role.oid, held(role)?))).collect()
    }

    pub(super) fn column_access_list(&self, relation: Oid, name: &str) -> Value {
        let granted = self.column_grants(relation, name);
        let item = |&(role, held): &(Oid, Privileges)| self.access_item(role, held, self.owner(relation));
        if granted.is_empty() { Value::Null } else { granted.iter().map(item).collect() }
    }

    /// What is built in is not in the catalog, and is shown as the founder's.
    pub(super) fn owner(&self, oid: Oid) -> Oid {
        self.catalog.get(oid).map_or(FOUNDER, |_| self.catalog.owner(oid))
    }

    pub(super) fn access_item(&self, role: Oid, held: Privileges, owner: Oid) -> String {
        let name = |oid| self.role_name(oid).filter(|_| oid != EVERYONE).unwrap_or_default();
        let letters = held.each().map(|(letter, _)| letter).collect();
        types::AccessItem { grantee: name(role), letters, grantor: name(owner) }.to_string()
    }
}
