//! What holds for the sessions and objects that are yet to come: the defaults of settings and of privileges.

use catalog::{
    Catalog, Class, DefaultGrant, Defaults, EVERYONE, EVERYWHERE, Object, Oid, Privileges, denied,
};
use context::failure::Outcome;
use context::settings::{self, MOST_SETTINGS, READ_COMMITTED, Settings};
use context::{catalog_store, locks_keys};
use parser::{ast, refuse, required, strings, unpack};
use protocol::TableId;
use types::{Error, Result, code};

use super::Editor;
use super::access::{apply, named_privileges};

/// Every gateway thread holds the whole catalog, and any user may give itself defaults.
const MOST_DEFAULT_BYTES: usize = 16 * MOST_SETTINGS;

impl Editor<'_> {
    /// ALTER ROLE … SET and RESET.
    pub(super) fn set_role_default(&mut self, alter: &ast::AlterRoleSetStmt) -> Result<&'static str> {
        let (set, database) = (required(&alter.setstmt)?, alter.database.as_str());
        if alter.role.is_none() && !database.is_empty() {
            return self.edit_database_defaults(database, set).map(|()| "ALTER ROLE");
        }
        let oid = alter.role.as_ref().map_or(Ok(EVERYONE), |role| self.role_oid(role))?;
        if oid != self.actor().0 {
            self.require_to_manage(oid, "alter the settings of")?;
        }
        if set.name.eq_ignore_ascii_case(READ_COMMITTED) && set.kind() != ast::VariableSetKind::VarReset {
            return Err(settings::only_for_a_database());
        }
        let place = if database.is_empty() { EVERYWHERE } else { self.catalog.database_oid(database)? };
        let known = self.catalog.role(oid).and_then(|role| role.defaults.get(&place));
        let defaults = self.edited(known.cloned().unwrap_or_default(), set)?;
        self.edit_role(oid, |role| {
            role.defaults.insert(place, defaults);
            role.defaults.retain(|_, defaults| !defaults.is_empty());
        });
        Ok("ALTER ROLE")
    }

    /// ALTER DATABASE … SET and RESET.
    pub(super) fn set_database_default(&mut self, alter: &ast::AlterDatabaseSetStmt) -> Result<&'static str> {
        self.edit_database_defaults(&alter.dbname, required(&alter.setstmt)?).map(|()| "ALTER DATABASE")
    }

    /// Once a database locks keys, `LOCK TABLE` is believed there. Those who have written a table without its lock must not commit.
    /// Once it has ceased to, nor must those who rely on their rivals' marks.
    pub(super) async fn fail_unlocked_writers(&self, before: &Catalog) -> Outcome<()> {
        let has_switched = |oid: &Oid| {
            self.catalog.exists(*oid) && locks_keys(&self.catalog, *oid) != locks_keys(before, *oid)
        };
        let databases = before.objects().filter(|it| matches!(it, Object::Database(_))).map(Object::oid);
        for database in Vec::from_iter(databases.filter(has_switched)) {
            let contents = catalog_store::load(self.transaction, database).await?;
            contents.tables().for_each(|table| self.transaction.change_schema(TableId(table.oid)));
        }
        Ok(())
    }

    fn edit_database_defaults(&mut self, name: &str, set: &ast::VariableSetStmt) -> Result<()> {
        let mut database = self.own_database(name)?;
        database.defaults = self.edited(database.defaults, set)?;
        self.catalog.put(database);
        Ok(())
    }

    fn edited(&self, mut defaults: Defaults, set: &ast::VariableSetStmt) -> Result<Defaults> {
        use ast::VariableSetKind::*;
        let lower_case = set.name.to_ascii_lowercase();
        let name = settings::proper_name(&lower_case);
        let may_limit = self.require_superuser("change the default of a limit");
        if settings::is_limit(name) {
            may_limit.clone()?;
        }
        let value = match set.kind() {
            VarSetValue => Some(settings::written_value(set)?),
            VarSetCurrent => Some(self.context.show(name)?),
            VarSetDefault | VarReset => None,
            VarResetAll => {
                defaults.retain(|known| may_limit.is_err() && settings::is_limit(&known.0));
                return Ok(defaults);
            }
            _ => return Err(Error::unsupported("a default for SET TRANSACTION")),
        };
        let Some(value) = value else {
            defaults.retain(|known| known.0 != name);
            return Ok(defaults);
        };
        // Nobody may store what they could not set themselves.
        let mut trial = Settings::clone(&self.context.settings());
        match name {
            "role" => self.context.assume(&mut trial, (self.actor().0, ""), &value, &self.catalog)?,
            READ_COMMITTED => trial.impose(name, &value)?,
            _ => trial.set(name, &value)?,
        }
        match defaults.iter_mut().find(|known| known.0 == name) {
            Some(known) => known.1 = value,
            None => defaults.push((name.into(), value)),
        }
        if defaults.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() > MOST_DEFAULT_BYTES {
            return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, "the default settings are too long"));
        }
        Ok(defaults)
    }

    pub(super) fn alter_default_privileges(
        &mut self,
        alter: &ast::AlterDefaultPrivilegesStmt,
    ) -> Result<&'static str> {
        let ((actor, before), grant) = (self.actor(), required(&alter.action)?);
        let (mut creators, mut schemas) = (vec![actor], vec![EVERYWHERE]);
        for option in &alter.options {
            let option = unpack!(option, DefElem)?;
            let items = &unpack!(required(&option.arg)?, List)?.items;
            if option.defname == "roles" {
                creators = self.role_oids(items)?;
            } else {
                schemas =
                    strings(items)?.iter().map(|name| before.schema_oid(name)).collect::<Result<_>>()?;
            }
        }
        let class = match grant.objtype() {
            ast::ObjectType::ObjectTable => Class::TablesAndViews,
            ast::ObjectType::ObjectSequence => Class::Sequences,
            ast::ObjectType::ObjectSchema if schemas == [EVERYWHERE] => Class::Schemas,
            ast::ObjectType::ObjectSchema => {
                let message = "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS";
                return Err(Error::new(code::INVALID_GRANT_OPERATION, message));
            }
            _ => {
                return Err(Error::unsupported(
                    "default privileges on anything but tables, sequences and schemas",
                ));
            }
        };
        let privileges = named_privileges(grant, class.privileges(), "this kind of object")?;
        if grant.privileges.iter().any(|it| unpack!(it, AccessPriv).is_ok_and(|it| !it.cols.is_empty())) {
            return Err(Error::new(
                code::INVALID_GRANT_OPERATION,
                "default privileges cannot be set for columns",
            ));
        }
        let grantees = self.role_oids(&grant.grantees)?;
        for creator in creators {
            if creator == EVERYONE || !before.acts_as(actor, creator) {
                return Err(denied("must be member of the role to alter its default privileges"));
            }
            refuse([(!grant.is_grant && grantees.contains(&creator), "revoking an owner's own privileges")])?;
            for (&schema, &grantee) in
                schemas.iter().flat_map(|schema| grantees.iter().map(move |it| (schema, it)))
            {
                let key = DefaultGrant { database: before.database, schema, class, grantee };
                self.edit_role(creator, |role| apply(grant, privileges, &mut role.default_grants, key));
            }
        }
        Ok("ALTER DEFAULT PRIVILEGES")
    }

    /// Gives a new object the default privileges of its owner.
    pub(super) fn grant_by_default(&mut self, object: &Object) {
        if self.catalog.is_temporary(object.oid()) {
            return;
        }
        let (oid, schema, _) = object.identity();
        let Some(owner) = self.catalog.role(self.catalog.owner(oid)) else { return };
        for (grant, privileges) in owner.default_grants.clone() {
            let is_here =
                grant.database == self.catalog.database && [EVERYWHERE, schema].contains(&grant.schema);
            if is_here && Class::of(object) == Some(grant.class) {
                self.edit_role(grant.grantee, |role| {
                    let held = role.grants.entry(oid).or_insert(Privileges::NONE);
                    *held = *held | privileges;
                });
            }
        }
    }
}
