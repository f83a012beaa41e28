//! CREATE DATABASE and DROP DATABASE. A database is a set of schemas, which only its own sessions see.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{
    Catalog, Database, EVERYONE, FIRST_DATABASE, Locale, Oid, Privileges, Schema, TEMPLATE_DATABASE, denied,
};
use context::catalog_store;
use context::failure::Outcome;
use context::survey::{Answer, Question};
use parser::{ast, literal_text, required, text_option, unpack};
use transaction::LockMode;
use types::{Error, Result, code};

use super::{Editor, require_alone};

/// A client that has just closed its connection is not gone at once. PostgreSQL waits as long.
const WAIT_FOR_SESSIONS: Duration = Duration::from_secs(5);

impl Editor<'_> {
    pub(super) async fn create_database(
        &mut self,
        create: &ast::CreatedbStmt,
        is_alone: bool,
    ) -> Outcome<&'static str> {
        require_alone(is_alone, "CREATE DATABASE")?;
        let (mut owner, before) = self.actor();
        if !before.role(owner).is_some_and(|role| role.superuser || role.creates_databases) {
            return Err(denied("permission denied to create database").into());
        }
        let (mut database, mut given) = (Database::default(), BTreeMap::new());
        for option in &create.options {
            let option = unpack!(option, DefElem)?;
            match option.defname.as_str() {
                _ if option.arg.is_none() => {}
                "owner" => owner = self.new_owner(&role_spec(text_option(option)?))?,
                "connection_limit" | "is_template" => configure(&mut database, option)?,
                name @ ("template" | "locale" | "lc_collate" | "lc_ctype" | "icu_locale"
                | "locale_provider") => {
                    given.insert(name, text_option(option)?);
                }
                name => check_option(name, &text_option(option)?)?,
            }
        }
        let template =
            given.get("template").filter(|name| !["template0", "template1"].contains(&name.as_str()));
        let template = template.map(|name| self.template(name)).transpose()?;
        database.locale = locale(&given, template.as_ref())?;
        let name = create.dbname.clone();
        if self.catalog.database_oid(&name).is_ok() {
            return Err(
                Error::new(code::DUPLICATE_DATABASE, format!("database \"{name}\" already exists")).into()
            );
        }
        let oid = self.allocate_database_oid().await?;
        self.catalog.put(Database { oid, name, ..database });
        self.give(oid, owner)?;
        self.edit_role(EVERYONE, |role| _ = role.grants.insert(oid, Privileges::OPEN_DATABASE));
        if let Some(template) = template {
            return self.copy_database(template.oid, oid).await.map(|()| "CREATE DATABASE");
        }
        let public = self.catalog.allocate_oid();
        self.give(public, owner)?;
        self.edit_role(EVERYONE, |role| _ = role.grants.insert(public, Privileges::USAGE));
        let mut contents = Catalog::empty(oid);
        contents.put(Schema::public(public, oid));
        self.elsewhere.add(&Catalog::empty(oid), &contents);
        Ok("CREATE DATABASE")
    }

    /// In the [template](TEMPLATE_DATABASE), only roles and other databases may change.
    pub(super) fn keep_template_empty(&self, before: &Catalog) -> Result<()> {
        let after = &self.catalog;
        let is_changed = || {
            after.objects().any(|object| !object.is_shared())
                || after.get(TEMPLATE_DATABASE) != before.get(TEMPLATE_DATABASE)
                || after.rights().contains_key(&TEMPLATE_DATABASE)
                || after
                    .roles()
                    .flat_map(|it| it.default_grants.keys())
                    .any(|it| it.database == TEMPLATE_DATABASE)
        };
        if before.database == TEMPLATE_DATABASE && is_changed() {
            return Err(Error::unsupported("a change of template1")
                .with_hint("Create a database to copy, and name it in CREATE DATABASE … TEMPLATE."));
        }
        Ok(())
    }

    /// One that no session or slot of a dropped database names.
    async fn allocate_database_oid(&mut self) -> Outcome<Oid> {
        if self.catalog.wraparound == 0 {
            return Ok(self.catalog.allocate_oid());
        }
        if let Some(oid) = self.context.services.draw_late_database_oid().await? {
            return Ok(oid);
        }
        loop {
            let oid = self.catalog.allocate_oid();
            if !self.is_still_named(oid).await? {
                return Ok(oid);
            }
        }
    }

    /// Whether a session or a slot has outlasted a database with this oid.
    async fn is_still_named(&self, database: Oid) -> Outcome<bool> {
        let services = &self.context.services;
        let gateways = services.database.gateways_that_may_commit().await?;
        let survey = services.host.survey_among(&Question::Close { database }, gateways).await;
        if !survey.is_complete() {
            let message = "a gateway did not answer, and may have sessions of a dropped database";
            return Err(Error::new(code::SERIALIZATION_FAILURE, message).into());
        }
        Ok(survey.answers.iter().any(|answer| matches!(answer, Answer::Count { of_database: 1.., .. }))
            || services.logical_slots().await?.iter().any(|slot| slot.state.database == database))
    }

    fn template(&self, name: &str) -> Result<Database> {
        let template =
            self.catalog.database_by_oid(self.catalog.database_oid(name)?).expect("the name led to it");
        if template.is_template { Ok(template.clone()) } else { self.own_database(name) }
    }

    /// A copy to edit, and then to put back. Only its owner may.
    pub(super) fn own_database(&self, name: &str) -> Result<Database> {
        let oid = self.catalog.database_oid(name)?;
        self.require_own(oid)?;
        Ok(self.catalog.database_by_oid(oid).expect("the name led to it").clone())
    }

    pub(super) fn alter_database(&mut self, alter: &ast::AlterDatabaseStmt) -> Result<&'static str> {
        let mut database = self.own_database(&alter.dbname)?;
        for option in &alter.options {
            let option = unpack!(option, DefElem)?;
            configure(&mut database, option)?;
        }
        self.catalog.put(database);
        Ok("ALTER DATABASE")
    }

    /// Its schema `public` goes with it unless that has been given away, since in PostgreSQL it belongs to whoever owns the database.
    pub(super) async fn change_database_owner(
        &mut self,
        alter: &ast::AlterOwnerStmt,
    ) -> Outcome<&'static str> {
        let database = self.own_database(&unpack!(required(&alter.object)?, String)?.sval)?.oid;
        let (former, owner) = (self.catalog.owner(database), self.new_owner(required(&alter.newowner)?)?);
        if owner == former {
            return Ok("ALTER DATABASE");
        }
        let (actor, before) = self.actor();
        if !before.role(actor).is_some_and(|role| role.superuser || role.creates_databases) {
            return Err(denied("permission denied to change owner of database").into());
        }
        let public = match database == self.catalog.database {
            true => self.catalog.schema_oid("public"),
            false => catalog_store::load(self.transaction, database).await?.schema_oid("public"),
        };
        let public = public.ok().filter(|&schema| self.catalog.owner(schema) == former);
        public.into_iter().chain([database]).try_for_each(|object| self.give(object, owner))?;
        Ok("ALTER DATABASE")
    }

    /// WITH (FORCE), the sessions that are in it fail from their next commit or transaction on.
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
        if before.database_by_oid(oid).is_some_and(|database| database.is_template) {
            return Err(Error::new(code::WRONG_OBJECT_TYPE, "cannot drop a template database").into());
        }
        let slots = self.context.services.logical_slots().await?;
        if let Some(slot) = slots.iter().find(|slot| slot.state.database == oid) {
            let message =
                format!("database \"{}\" is used by the replication slot \"{}\"", drop.dbname, slot.name);
            return Err(Error::new(code::OBJECT_IN_USE, message).with_hint("Drop the slot first.").into());
        }
        if !drop.options.iter().any(|option| unpack!(option, DefElem).is_ok_and(|it| it.defname == "force")) {
            self.transaction
                .lock(&[catalog_store::door_key(oid)], LockMode::Write, self.context.lock_wait())
                .await?;
            self.require_unused(oid, &drop.dbname).await?;
        } else if !before.is_superuser(actor) {
            let gateways = self.context.services.database.gateways_that_may_commit().await?;
            let survey = self.context.services.host.survey_among(&Question::Sessions(None), gateways).await;
            let mut roles = Vec::new();
            for answer in &survey.answers {
                let Answer::Sessions(reports) = answer else { continue };
                roles.extend(reports.iter().filter(|it| it.database == oid).map(|it| it.role));
            }
            self.context.require_right_to_stop(&roles).await?;
            if let Some(gateway) = survey.silent.first() {
                return Err(unheard(gateway, &drop.dbname).into());
            }
        }
        let contents = catalog_store::load(self.transaction, oid).await?;
        let mut emptied = Catalog::empty(oid);
        contents.objects().filter(|object| object.is_shared()).for_each(|object| emptied.put(object.clone()));
        self.elsewhere.add(&contents, &emptied);
        self.catalog.remove(oid);
        self.catalog.disown_dropped(contents.objects().filter(|it| !it.is_shared()).map(|it| it.oid()));
        Ok("DROP DATABASE")
    }

    /// Fails if some session is in the database, or may be, and has not left after a little while.
    /// Those of an absent gateway do not count, since they can commit nothing.
    async fn require_unused(&self, database: Oid, name: &str) -> Outcome<()> {
        let (services, question) = (&self.context.services, Question::Close { database });
        let give_up = services.database.now() + WAIT_FOR_SESSIONS;
        loop {
            let gateways = services.database.gateways_that_may_commit().await?;
            let survey = services.host.survey_among(&question, gateways).await;
            let count = |answer: &Answer| {
                if let Answer::Count { of_database, .. } = answer { *of_database } else { 0 }
            };
            let in_use = |detail: String| {
                let message = format!("database \"{name}\" is being accessed by other users");
                Error::new(code::OBJECT_IN_USE, message).with_detail(detail)
            };
            let obstacle = match (survey.answers.iter().map(count).sum(), survey.silent.first()) {
                (0, None) => return Ok(()),
                (0, Some(gateway)) => unheard(gateway, name),
                (1, _) => in_use("There is 1 other session using the database.".to_owned()),
                (count, _) => in_use(format!("There are {count} other sessions using the database.")),
            };
            if services.database.now() >= give_up {
                return Err(obstacle.into());
            }
            services.database.sleep(WAIT_FOR_SESSIONS / 50).await;
        }
    }
}

/// `CONNECTION LIMIT -1` means that there is none.
pub fn parse_connection_limit(option: &ast::DefElem) -> Result<Option<u32>> {
    let Some(limit) = option.arg.as_deref().map(literal_text).transpose()?.filter(|limit| limit != "-1")
    else {
        return Ok(None);
    };
    let invalid = |_| Error::new(code::INVALID_PARAMETER_VALUE, format!("invalid connection limit: {limit}"));
    limit.parse().map(Some).map_err(invalid)
}

fn role_spec(rolename: String) -> ast::RoleSpec {
    ast::RoleSpec { roletype: ast::RoleSpecType::RolespecCstring.into(), rolename, location: -1 }
}

/// Applies an option that can also be changed later.
fn configure(database: &mut Database, option: &ast::DefElem) -> Result<()> {
    match option.defname.as_str() {
        "connection_limit" => database.connection_limit = parse_connection_limit(option)?,
        "is_template" => database.is_template = parser::boolean_option(option)?,
        name => return Err(Error::unsupported(format_args!("the database option {name}"))),
    }
    Ok(())
}

/// The locale that these options ask for. A copy must keep that of its template, by which the indexes are ordered.
fn locale(given: &BTreeMap<&str, String>, template: Option<&Database>) -> Result<Locale> {
    let inherited = template.map_or_else(Locale::default, |template| template.locale.clone());
    let named = |name| given.get(name).or(given.get("locale")).cloned();
    let icu = match given.get("locale_provider").map(|provider| provider.to_ascii_lowercase()).as_deref() {
        None => inherited.icu.clone(),
        Some("libc") => None,
        Some("icu") => {
            let unnamed = || Error::new(code::INVALID_PARAMETER_VALUE, "ICU locale must be specified");
            Some(given.get("icu_locale").cloned().or(inherited.icu.clone()).ok_or_else(unnamed)?)
        }
        Some(other) => {
            return Err(Error::new(
                code::INVALID_OBJECT_DEFINITION,
                format!("unrecognized locale provider: {other}"),
            ));
        }
    };
    if given.contains_key("icu_locale") && icu.as_ref() != given.get("icu_locale") {
        let message = "ICU locale cannot be specified unless locale provider is ICU";
        return Err(Error::new(code::INVALID_OBJECT_DEFINITION, message));
    }
    let collate = named("lc_collate").unwrap_or(inherited.collate.clone());
    let locale = Locale { collate, ctype: named("lc_ctype").unwrap_or(inherited.ctype.clone()), icu };
    if template.is_some() && locale != inherited {
        return Err(Error::new(
            code::INVALID_PARAMETER_VALUE,
            "the new locale is incompatible with that of the template",
        ));
    }
    locale.collation().map(|_| locale)
}
/// Accepts the options that ask for what every database is anyway.
fn check_option(name: &str, value: &str) -> Result<()> {
    match (name, value.to_ascii_lowercase().as_str()) {
        ("encoding", "utf8" | "utf-8" | "unicode") | ("tablespace", "pg_default") | ("strategy", _) => Ok(()),
        _ => Err(Error::unsupported(format_args!("a database with {name} = {value}"))),
    }
}

/// That is a fault of ours, which passes.
fn unheard(gateway: impl std::fmt::Display, database: &str) -> Error {
    let message =
        format!("gateway {gateway} did not answer, and may have sessions in database \"{database}\"");
    Error::new(code::SERIALIZATION_FAILURE, message)
}
