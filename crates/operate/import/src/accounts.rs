//! The roles that the source's database knows, with their attributes, members and settings.
//!
//! Invariant: an import gives nobody a right outside the target's database. So it carries no attribute that holds in the
//! whole cluster, leaves a role alone that the cluster has already, and adds no member to one.
//!
//! The stream tells of no change to a role. So each trait is recorded with the statement that takes it back, and the commit
//! that opens the target applies the difference between that record and the source.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use client::Connection;

use crate::schema::{Stage, Statement};
use crate::sql::{self, identifier, literal};

const RECORD: &str = "ledgerline_import.traits";

/// The database's owner, those that own something in it or are named by it, and their members.
const KNOWN: &str = "WITH RECURSIVE known (oid) AS (
        SELECT refobjid FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass
            AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
        UNION SELECT datdba FROM pg_database WHERE datname = current_database()
        UNION SELECT member FROM pg_auth_members JOIN known ON known.oid = roleid)";

/// That a role exists, or one of its attributes, members or settings.
struct Trait {
    role: String,
    /// The role itself, unless this is a membership.
    member: String,
    giving: String,
    /// Empty for the role's existence. Without its other traits, nobody can use a role.
    taking: String,
}

impl Trait {
    fn statement(&self) -> Statement {
        Statement::new(Stage::BeforeCopy, &self.giving)
    }
}

/// The source's roles that are the import's to make.
#[derive(Default)]
pub struct Accounts {
    traits: Vec<Trait>,
    /// For the report.
    pub remarks: Vec<String>,
}

impl Accounts {
    /// Those that the target lacks.
    pub async fn missing(source: &mut Connection, target: &mut Connection) -> Result<Accounts> {
        Accounts::read(source, &roles_of(target).await?, &BTreeSet::new()).await
    }

    /// `made` are those of the `existing` roles that this import has created.
    async fn read(
        source: &mut Connection,
        existing: &BTreeSet<String>,
        made: &BTreeSet<String>,
    ) -> Result<Accounts> {
        let has_passwords = sql::is_true(source, "has_table_privilege('pg_authid', 'SELECT')").await?;
        let query = format!(
            "{KNOWN} SELECT rolname, oid IN (TABLE known), rolcanlogin, rolinherit, rolconnlimit, rolvaliduntil,
                CASE WHEN rolpassword LIKE 'SCRAM-SHA-256$%' THEN rolpassword END,
                concat_ws(', ', CASE WHEN rolcreatedb THEN 'CREATEDB' END, CASE WHEN rolcreaterole THEN 'CREATEROLE' END,
                    CASE WHEN rolreplication THEN 'REPLICATION' END, CASE WHEN rolbypassrls THEN 'BYPASSRLS' END,
                    CASE WHEN rolcanlogin AND rolpassword NOT LIKE 'SCRAM-SHA-256$%' THEN 'its password' END)
             FROM {} WHERE NOT rolsuper AND rolname !~ '^pg_' ORDER BY 1",
            if has_passwords { "pg_authid" } else { "pg_roles" }
        );
        let (mut accounts, mut own) = (Accounts::default(), BTreeSet::new());
        for [name, is_known, can_log_in, inherits, limit, expiry, password, left_out] in
            sql::rows(source, &query).await?
        {
            let role = identifier(&name);
            if !made.contains(&name) {
                if is_known != "t" {
                    continue;
                }
                if existing.contains(&name) {
                    accounts.remarks.push(format!(
                        "The target has a role {role} already, which gets the rights of the source's."
                    ));
                    continue;
                }
            }
            accounts.add(&name, &name, format!("CREATE ROLE {role}"), String::new());
            let attributes = [
                (inherits != "t", "NOINHERIT".into(), "INHERIT"),
                (limit != "-1", format!("CONNECTION LIMIT {limit}"), "CONNECTION LIMIT -1"),
                (!expiry.is_empty(), format!("VALID UNTIL {}", literal(&expiry)), "VALID UNTIL 'infinity'"),
                (!password.is_empty(), format!("PASSWORD {}", literal(&password)), "PASSWORD NULL"),
                (can_log_in == "t", "LOGIN".into(), "NOLOGIN"),
            ];
            for (_, with, without) in attributes.iter().filter(|it| it.0) {
                accounts.alter(&name, with, without);
            }
            let without = if left_out.is_empty() { "" } else { ", without " };
            accounts.remarks.push(format!("The role {role} is created{without}{left_out}."));
            own.insert(name);
        }

        let memberships = "SELECT pg_get_userbyid(roleid), pg_get_userbyid(member), bool_or(admin_option),
                bool_and(to_jsonb(m) ->> 'set_option' = 'false' OR rolinherit AND to_jsonb(m) ->> 'inherit_option' = 'false')
            FROM pg_auth_members m JOIN pg_roles r ON r.oid = member GROUP BY 1, 2 ORDER BY 1, 2";
        for [group, member, is_admin, is_limited] in sql::rows(source, memberships).await? {
            let grant = format!("GRANT {} TO {}", identifier(&group), identifier(&member));
            if own.contains(&group)
                && is_limited != "t"
                && (own.contains(&member) || existing.contains(&member))
            {
                let option = if is_admin == "t" { " WITH ADMIN OPTION" } else { "" };
                let revoke = format!("REVOKE {} FROM {}", identifier(&group), identifier(&member));
                accounts.add(&group, &member, grant + option, revoke);
            } else if own.contains(&member) {
                accounts.remarks.push(format!("This is not carried over: {grant}."));
            }
        }
        let settings = "SELECT pg_get_userbyid(setrole), unnest(setconfig) FROM pg_db_role_setting WHERE setdatabase = 0";
        for [role, setting] in
            sql::rows(source, settings).await?.into_iter().filter(|it| own.contains(&it[0]))
        {
            let (name, value) = setting.split_once('=').unwrap_or_default();
            let value = match name {
                "search_path" => sql::list(schemas_of(value).map(|schema| literal(&schema))),
                _ => literal(value),
            };
            let name = identifier(name);
            accounts.alter(&role, &format!("SET {name} = {value}"), &format!("RESET {name}"));
        }
        Ok(accounts)
    }

    fn add(&mut self, role: &str, member: &str, giving: String, taking: String) {
        self.traits.push(Trait { role: role.into(), member: member.into(), giving, taking });
    }

    fn alter(&mut self, name: &str, with: &str, without: &str) {
        let role = identifier(name);
        self.add(name, name, format!("ALTER ROLE {role} {with}"), format!("ALTER ROLE {role} {without}"));
    }

    pub fn statements(&self) -> impl Iterator<Item = Statement> {
        self.traits.iter().map(Trait::statement)
    }

    /// Within the transaction that creates the import's state. The record holds no password.
    pub async fn record(&self, target: &mut Connection) -> Result<()> {
        target
            .run(&format!(
                "CREATE TABLE {RECORD} (checksum text PRIMARY KEY, name text, member text, taking text)"
            ))
            .await?;
        for it in &self.traits {
            let row = [&it.statement().checksum(), &it.role, &it.member, &it.taking].map(|it| literal(it));
            target.run(&format!("INSERT INTO {RECORD} VALUES ({})", sql::list(row))).await?;
        }
        Ok(())
    }
}

/// Within the transaction that opens the target: repeats what the source has done to its roles since they were recorded.
pub async fn bring_up_to_date(source: &mut Connection, target: &mut Connection) -> Result<()> {
    if !sql::has_relation(target, RECORD).await? {
        return Ok(());
    }
    let existing = roles_of(target).await?;
    let mut recorded = sql::rows(target, &format!("SELECT * FROM {RECORD}")).await?;
    recorded.retain(|[_, role, member, _]| existing.contains(role) && existing.contains(member));
    let made = recorded.iter().map(|[_, role, ..]| role.clone()).collect();
    let wanted = Vec::from_iter(Accounts::read(source, &existing, &made).await?.statements());
    let old = BTreeSet::from_iter(recorded.iter().map(|[checksum, ..]| checksum.clone()));
    let new = BTreeSet::from_iter(wanted.iter().map(Statement::checksum));
    let lost = recorded.iter().filter(|[checksum, .., taking]| !new.contains(checksum) && !taking.is_empty());
    let takings = lost.map(|[.., taking]| Statement::new(Stage::AtSwitch, taking));
    for statement in takings.chain(wanted.into_iter().filter(|it| !old.contains(&it.checksum()))) {
        eprintln!("The source's roles have changed, so: {}", statement.summary());
        target.run(&statement.text).await.with_context(|| statement.summary())?;
    }
    Ok(())
}

async fn roles_of(target: &mut Connection) -> Result<BTreeSet<String>> {
    sql::names(target, "SELECT rolname FROM pg_roles").await
}

/// The names in a value of `search_path`, without their quotes.
fn schemas_of(path: &str) -> impl Iterator<Item = String> {
    let mut is_quoted = false;
    let is_separator = move |character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    };
    path.split(is_separator).map(str::trim).map(|name| {
        match name.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
            Some(quoted) => quoted.replace("\"\"", "\""),
            None => name.to_ascii_lowercase(),
        }
    })
}
