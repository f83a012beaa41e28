//! CREATE DATABASE and DROP DATABASE. A database is a set of schemas, which only its own sessions see.

use datum::{Error, Result, code};

use super::{Editor, require_alone};
use crate::catalog::{Catalog, Database, EVERYONE, FIRST_DATABASE, Privileges, Schema, denied};
use crate::catalog_store;
use crate::failure::Outcome;
use crate::parse::{ast, text_option, unpack};

impl Editor<'_> {
    pub(super) fn create_database(
        &mut self,
        create: &ast::CreatedbStmt,
        is_alone: bool,
    ) -> Outcome<&'static str> {
        require_alone(is_alone, "CREATE DATABASE")?;
        let (mut owner, before) = self.actor();
        if !before.role(owner).is_some_and(|role| role.superuser || role.creates_databases) {
            return Err(denied("permission denied to create database").into());
        }
        for option in &create.options {
            let option = unpack!(option, DefElem)?;
            match option.defname.as_str() {
                _ if option.arg.is_none() => {}
                "owner" => owner = self.new_owner(&role_spec(text_option(option)?))?,
                name => check_option(name, &text_option(option)?)?,
            }
        }
        let name = create.dbname.clone();
        if self.catalog.database_oid(&name).is_ok() {
            return Err(
                Error::new(code::DUPLICATE_DATABASE, format!("database \"{name}\" already exists")).into()
            );
        }
        let (oid, public) = (self.catalog.allocate_oid(), self.catalog.allocate_oid());
        self.catalog.put(Database { oid, name });
        [oid, public].into_iter().for_each(|object| self.give(object, owner));
        self.edit_role(EVERYONE, |role| _ = role.grants.insert(public, Privileges::USAGE));
        let mut contents = Catalog::empty(oid);
        contents.put(Schema::public(public, oid));
        catalog_store::save_objects(&contents, &Catalog::empty(oid), self.transaction)?;
        Ok("CREATE DATABASE")
    }

    /// Nobody knows which sessions are in it, so this is always WITH (FORCE): their next transaction fails.
    pub(super) async fn drop_database(
        &mut self,
        drop: &ast::DropdbStmt,
        is_alone: bool,
    ) -> Outcome<&'static str> {
        require_alone(is_alone, "DROP DATABASE")?;
        let oid = match self.catalog.database_oid(&drop.dbname) {
            Err(missing) if drop.missing_ok => {
                self.context.notice(format!("{}, skipping", missing.message));
                return Ok("DROP DATABASE");
            }
            found => found?,
        };
        let (actor, before) = self.actor();
        before.get(oid).into_iter().try_for_each(|database| before.require_ownership(actor, database))?;
        if oid == FIRST_DATABASE || oid == before.database {
            return Err(Error::new(
                code::OBJECT_IN_USE,
                "cannot drop the first database, or the one that is open",
            )
            .into());
        }
        let contents = catalog_store::load(self.transaction, oid).await?;
        let mut emptied = Catalog::empty(oid);
        contents.objects().filter(|object| object.is_shared()).for_each(|object| emptied.put(object.clone()));
        catalog_store::save_objects(&emptied, &contents, self.transaction)?;
        self.catalog.remove(oid);
        Ok("DROP DATABASE")
    }
}

fn role_spec(rolename: String) -> ast::RoleSpec {
    ast::RoleSpec { roletype: ast::RoleSpecType::RolespecCstring.into(), rolename, location: -1 }
}

/// Accepts the options that ask for what every database is anyway.
fn check_option(name: &str, value: &str) -> Result<()> {
    match (name, value.to_ascii_lowercase().as_str()) {
        ("encoding", "utf8" | "utf-8" | "unicode")
        | ("locale" | "lc_collate" | "lc_ctype", "c" | "posix")
        | ("locale_provider", "libc")
        | ("template", "template0" | "template1")
        | ("tablespace", "pg_default")
        | ("connection_limit", "-1")
        | ("strategy", _) => Ok(()),
        _ => Err(Error::unsupported(format_args!("a database with {name} = {value}"))),
    }
}
