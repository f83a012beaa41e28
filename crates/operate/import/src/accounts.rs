//! The roles that the source's database knows, with their attributes, members and settings.
//!
//! Invariant: an import gives nobody a right outside the target's database. So it carries no attribute that holds in the
//! whole cluster, leaves a role alone that the cluster has already, and adds no member to one.
//!
//! The stream tells of no change to a role. So each trait is recorded with the statement that takes it back, and the commit
//! that opens the target applies the difference between that record and the source.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use client::Connection;

use crate::mending::Mending;
use crate::schema::{Stage, Statement};
use crate::sql::{self, identifier, literal};

const RECORD: &str = "ledgerline_import.traits";

/// The database's owner, those that own something in it or are named by it, and their members.
const KNOWN: &str = "WITH RECURSIVE known (oid) AS (
        SELECT refobjid FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass
            AND (SELECT oid FROM pg_database WHERE datname = current_database())
                = CASE WHEN classid = 'pg_database'::regclass THEN objid ELSE dbid END
        UNION SELECT datdba FROM pg_database WHERE datname = current_database()
        UNION SELECT member FROM pg_auth_members JOIN known ON known.oid = roleid)";

/// Whether the role `r` inherits. From PostgreSQL 16 on, each of its memberships says so for itself.
const INHERITS: &str = "(r.rolinherit OR EXISTS (SELECT FROM pg_auth_members i
    WHERE i.member = r.oid AND to_jsonb(i) ->> 'inherit_option' = 'true'))";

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
    /// These two are for the report: the roles that are made as they are, and what differs.
    pub creations: Vec<String>,
    pub remarks: Vec<String>,
    /// Why some role would get more than it has in the source, each in a sentence.
    pub obstacles: Vec<String>,
}

impl Accounts {
    /// Those that the target lacks.
    pub async fn missing(source: &mut Connection, target: &mut Connection) -> Result<Accounts> {
        Accounts::read(source, target, &BTreeSet::new()).await
    }

    /// `made` are the roles that this import has created.
    async fn read(
        source: &mut Connection,
        target: &mut Connection,
        made: &BTreeSet<String>,
    ) -> Result<Accounts> {
        let existing = roles_of(target).await?;
        let has_passwords = sql::is_true(source, "has_table_privilege('pg_authid', 'SELECT')").await?;
        let query = format!(
            "{KNOWN} SELECT rolname, oid IN (TABLE known), rolcanlogin, {INHERITS}, rolconnlimit, rolvaliduntil,
                CASE WHEN rolpassword LIKE 'SCRAM-SHA-256$%' THEN rolpassword END,
                concat_ws(', ', CASE WHEN rolcreatedb THEN 'CREATEDB' END, CASE WHEN rolcreaterole THEN 'CREATEROLE' END,
                    CASE WHEN rolreplication THEN 'REPLICATION' END, CASE WHEN rolbypassrls THEN 'BYPASSRLS' END,
                    CASE WHEN rolcanlogin AND rolpassword NOT LIKE 'SCRAM-SHA-256$%' THEN 'its password' END),
                has_database_privilege(oid, current_database(), 'CONNECT')
             FROM {} r WHERE NOT rolsuper AND rolname !~ '^pg_' ORDER BY 1",
            if has_passwords { "pg_authid" } else { "pg_roles" }
        );
        let (mut accounts, mut own) = (Accounts::default(), BTreeSet::new());
        let (mut namesakes, mut strangers) = (BTreeSet::new(), Vec::new());
        for [name, is_known, can_log_in, inherits, limit, expiry, password, left_out, may_connect] in
            sql::rows(source, &query).await?
        {
            let role = identifier(&name);
            if !made.contains(&name) {
                if is_known != "t" {
                    strangers.extend(
                        (can_log_in == "t" && may_connect == "t" && !existing.contains(&name))
                            .then_some(role),
                    );
                    continue;
                }
                if existing.contains(&name) {
                    accounts.remarks.push(format!(
                        "The target has a role {role} already, which gets the rights of the source's."
                    ));
                    namesakes.insert(name);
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
            if !left_out.is_empty() {
                accounts.remarks.push(format!("The role {role} is created, without {left_out}."));
            } else {
                accounts.creations.push(format!("The role {role} is created."));
            }
            if left_out.contains("BYPASSRLS") {
                accounts.remarks.push(format!(
                    "So policies will hide rows from {role}, and from its views and routines. \
                     This would lift them in every database: ALTER ROLE {role} BYPASSRLS"
                ));
            }
            own.insert(name);
        }
        if !strangers.is_empty() {
            let roles = sql::list(strangers);
            accounts
                .remarks
                .push(format!("These roles have only the rights of PUBLIC, and are not created: {roles}."));
        }
        accounts.obstacles = surplus_of(&namesakes, source, target).await?;

        let memberships = format!("SELECT pg_get_userbyid(roleid), pg_get_userbyid(member), bool_or(admin_option),
                bool_and(to_jsonb(m) ->> 'set_option' = 'false' OR {INHERITS} AND to_jsonb(m) ->> 'inherit_option' = 'false')
            FROM pg_auth_members m JOIN pg_roles r ON r.oid = member GROUP BY 1, 2 ORDER BY 1, 2");
        for [group, member, is_admin, is_limited] in sql::rows(source, &memberships).await? {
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
        let settings = "SELECT pg_get_userbyid(setrole), setting, split_part(setting, '=', 1) LIKE '%.%'
                OR lower(split_part(setting, '=', 1)) IN (SELECT lower(name) FROM pg_settings WHERE context = 'user')
            FROM pg_db_role_setting, unnest(setconfig) setting WHERE setdatabase = 0";
        let only_here =
            format!("IN DATABASE {} ", identifier(&sql::value(target, "SELECT current_database()").await?));
        for [role, setting, is_anybodys] in
            sql::rows(source, settings).await?.into_iter().filter(|it| own.contains(&it[0]))
        {
            let (name, value) = setting.split_once('=').unwrap_or_default();
            let value = match name {
                "search_path" => sql::list(schemas_of(value).map(|schema| literal(&schema))),
                _ => literal(value),
            };
            // A setting that only a superuser may change is a right, as that which turns off foreign keys is.
            let (name, scope) = (identifier(name), if is_anybodys == "t" { "" } else { &only_here });
            accounts.alter(&role, &format!("{scope}SET {name} = {value}"), &format!("{scope}RESET {name}"));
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

impl Mending<'_> {
    /// Repeats what the source has done to its roles since they were recorded.
    pub async fn accounts(&mut self) -> Result<()> {
        if !sql::has_relation(self.target, RECORD).await? {
            return Ok(());
        }
        let existing = roles_of(self.target).await?;
        let mut recorded = sql::rows(self.target, &format!("SELECT * FROM {RECORD}")).await?;
        recorded.retain(|[_, role, member, _]| existing.contains(role) && existing.contains(member));
        let made = recorded.iter().map(|[_, role, ..]| role.clone()).collect();
        let wanted = Accounts::read(self.source, self.target, &made).await?;
        ensure!(
            wanted.obstacles.is_empty(),
            "a role would gain rights:\n  {}",
            wanted.obstacles.join("\n  ")
        );
        let old = BTreeSet::from_iter(recorded.iter().map(|[checksum, ..]| checksum.clone()));
        let new = BTreeSet::from_iter(wanted.statements().map(|it| it.checksum()));
        let lost =
            recorded.iter().filter(|[checksum, .., taking]| !new.contains(checksum) && !taking.is_empty());
        let gained = wanted.traits.iter().filter(|it| !old.contains(&it.statement().checksum()));
        for (role, statement) in
            lost.map(|[_, role, _, taking]| (role, taking)).chain(gained.map(|it| (&it.role, &it.giving)))
        {
            // The target lacks many of PostgreSQL's settings.
            let is_setting =
                |verb| statement.starts_with(&format!("ALTER ROLE {} {verb} ", identifier(role)));
            match ["SET", "RESET", "IN DATABASE"].into_iter().any(is_setting) {
                true => self.attempt(statement).await?,
                false => self.require(statement).await?,
            }
        }
        self.remarks.extend(wanted.remarks);
        Ok(())
    }
}

/// The ways to use the roles `namesakes` that only the target has. Each would pass on the rights of the source's role.
async fn surplus_of(
    namesakes: &BTreeSet<String>,
    source: &mut Connection,
    target: &mut Connection,
) -> Result<Vec<String>> {
    let query = &format!("SELECT rolname, 'LOGIN', NULL FROM pg_roles WHERE rolcanlogin AND NOT rolsuper
        UNION SELECT rolname, 'BYPASSRLS', NULL FROM pg_roles WHERE rolbypassrls AND NOT rolsuper
        UNION SELECT rolname, 'INHERIT', NULL FROM pg_roles r WHERE {INHERITS} AND NOT rolsuper
        UNION SELECT rolname, 'SUPERUSER', NULL FROM pg_roles WHERE rolsuper
        UNION SELECT pg_get_userbyid(roleid), NULL, rolname::text FROM pg_auth_members JOIN pg_roles r ON r.oid = member
               WHERE NOT rolsuper");
    let mut theirs = BTreeSet::from_iter(sql::rows(source, query).await?);
    // The user of `--from` is the operator, whom a hosted PostgreSQL does not make a superuser.
    theirs.insert([sql::value(source, "SELECT current_user").await?, "SUPERUSER".into(), String::new()]);
    let mut ours = sql::rows(target, query).await?;
    ours.retain(|it| namesakes.contains(&it[0]) && !theirs.contains(it));
    let sentence = |[role, attribute, member]: [String; 3]| {
        let role = identifier(&role);
        let statement = match member.as_str() {
            "" => format!("ALTER ROLE {role} NO{attribute}"),
            _ => format!("REVOKE {role} FROM {}", identifier(&member)),
        };
        format!(
            "The target's own {role} is not like the source's. Rename either, or run in the target: {statement}"
        )
    };
    Ok(ours.into_iter().map(sentence).collect())
}

pub async fn roles_of(target: &mut Connection) -> Result<BTreeSet<String>> {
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
