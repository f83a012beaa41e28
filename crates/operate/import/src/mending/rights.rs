//! Owners and privileges. One query reads them on both sides, and only objects that both sides have are changed.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use client::Connection;

use super::Mending;
use crate::accounts::roles_of;
use crate::fence;
use crate::schema::roles;
use crate::sql::{self, ARGUMENT_TYPES, IS_USERS, identifier, qualified};

/// The grantee that stands for `PUBLIC`. No role can have this name.
const PUBLIC: &str = "public";

/// Its name is quoted. The database has none, since the two sides call it differently.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Object {
    kind: String,
    name: String,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Grant {
    grantee: String,
    /// With its column, if it is for one.
    privilege: String,
}

#[derive(Default)]
struct Access {
    owner: String,
    grants: BTreeSet<Grant>,
}

type Rights = BTreeMap<Object, Access>;

async fn read(connection: &mut Connection) -> Result<Rights> {
    let query = format!(
        "SELECT kind, n.nspname, name, arguments, part, pg_get_userbyid(owner),
                CASE WHEN grantee = 0 THEN '{PUBLIC}' ELSE pg_get_userbyid(grantee) END, privilege_type
           FROM (SELECT CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END, relnamespace, relname::text, '', '', relowner, relacl
                   FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'S')
                 UNION ALL SELECT 'TABLE', relnamespace, relname::text, '', attname::text, relowner, attacl
                   FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
                  WHERE attacl IS NOT NULL AND NOT attisdropped AND relkind <> 'S'
                 UNION ALL SELECT 'ROUTINE', pronamespace, proname::text, {ARGUMENT_TYPES}, '', proowner,
                                  coalesce(proacl, acldefault('f', proowner)) FROM pg_proc WHERE oid >= 16384
                 UNION ALL SELECT 'TYPE', typnamespace, typname::text, '', '', typowner, NULL FROM pg_type
                  WHERE typtype IN ('d', 'e', 'r') OR typrelid IN (SELECT oid FROM pg_class WHERE relkind = 'c')
                 UNION ALL SELECT 'SCHEMA', oid, '', '', '', nspowner, nspacl FROM pg_namespace
                 UNION ALL SELECT 'DATABASE', NULL, '', '', '', datdba, coalesce(datacl, acldefault('d', datdba))
                   FROM pg_database WHERE datname = current_database()) o (kind, home, name, arguments, part, owner, list)
           LEFT JOIN pg_namespace n ON n.oid = home LEFT JOIN LATERAL aclexplode(list) ON true
          WHERE home IS NULL OR {IS_USERS}"
    );
    let mut rights = Rights::new();
    for [kind, schema, name, arguments, column, owner, grantee, mut privilege] in
        sql::rows(connection, &query).await?
    {
        let name = match kind.as_str() {
            "DATABASE" => String::new(),
            "SCHEMA" => identifier(&schema),
            _ => qualified(&schema, &name) + &arguments,
        };
        let access = rights.entry(Object { kind, name }).or_default();
        access.owner = owner;
        if !column.is_empty() {
            privilege += &format!(" ({})", identifier(&column));
        }
        // The target has no such privilege.
        if !privilege.is_empty() && privilege != "MAINTAIN" {
            access.grants.insert(Grant { grantee, privilege });
        }
    }
    Ok(rights)
}

/// Each step changes what the next one finds: a sequence follows its table's owner, an owner's privileges go with
/// the object, and to revoke a table's privilege revokes its columns'.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    Owners,
    OwnersOfSequences,
    Revoking,
    Granting,
}

/// What the target is to have.
struct Wanted {
    /// With the target's names for the roles. The owner is empty for what is a superuser's.
    rights: Rights,
    /// These two are the target's.
    superusers: BTreeSet<String>,
    database: String,
}

impl Wanted {
    fn statements(&self, step: Step, object: &Object, present: &Access) -> Vec<String> {
        let Some(wanted) = self.rights.get(object) else { return Vec::new() };
        let (kind, is_database) = (&object.kind, object.name.is_empty());
        let name = if is_database { &self.database } else { &object.name };
        let each = |one: &Access, other: &Access| {
            Vec::from_iter(
                one.grants.difference(&other.grants).filter(|it| it.grantee != present.owner).cloned(),
            )
        };
        let write = |verb: &str, preposition: &str, grants: Vec<Grant>| {
            let statement = |Grant { grantee, privilege }| {
                let grantee = if grantee == PUBLIC { "PUBLIC".into() } else { identifier(&grantee) };
                format!("{verb} {privilege} ON {kind} {name} {preposition} {grantee}")
            };
            grants.into_iter().map(statement).collect()
        };
        match step {
            Step::Owners | Step::OwnersOfSequences => {
                let is_due = !is_database && (kind == "SEQUENCE") == (step == Step::OwnersOfSequences);
                let (owner, is_right) = match wanted.owner.as_str() {
                    "" => ("CURRENT_USER".into(), self.superusers.contains(&present.owner)),
                    owner => (identifier(owner), owner == present.owner),
                };
                Vec::from_iter((is_due && !is_right).then(|| format!("ALTER {kind} {name} OWNER TO {owner}")))
            }
            Step::Revoking => {
                let mut surplus = each(present, wanted);
                // The operator may have closed the database to all but some of those whom the source admits.
                let is_public =
                    |it: &Grant| wanted.grants.contains(&Grant { grantee: PUBLIC.into(), ..it.clone() });
                surplus.retain(|grant| !(is_database && is_public(grant)));
                write("REVOKE", "FROM", surplus)
            }
            Step::Granting => {
                let mut missing = each(wanted, present);
                missing.retain(|grant| !(is_database && grant.grantee == PUBLIC));
                write("GRANT", "TO", missing)
            }
        }
    }
}

impl Mending<'_> {
    /// Owners, privileges and row security. `import` is its name.
    pub async fn rights(&mut self, import: &str) -> Result<()> {
        let wanted = self.wanted(import).await?;
        let mut present = read(self.target).await?;
        for step in [Step::Owners, Step::OwnersOfSequences, Step::Revoking, Step::Granting] {
            let statements =
                present.iter().flat_map(|(object, access)| wanted.statements(step, object, access));
            let statements = Vec::from_iter(statements);
            for statement in &statements {
                match step {
                    Step::Granting => self.attempt(statement).await?,
                    _ => self.require(statement).await?,
                }
            }
            if !statements.is_empty() && step != Step::Granting {
                present = read(self.target).await?;
            }
        }
        self.row_security().await
    }

    async fn wanted(&mut self, import: &str) -> Result<Wanted> {
        fence::begin_as_if_open(self.source, import).await?;
        let mut rights = read(self.source).await?;
        let superusers = roles::superusers(self.source).await?;
        let database_owner = roles::database_owner(self.source).await?;
        self.source.roll_back().await?;

        let in_target = |role: &str| match role {
            _ if superusers.contains(role) => None,
            roles::DATABASE_OWNER => Some(database_owner.clone()),
            _ => Some(role.to_owned()),
        };
        let mut existing = roles_of(self.target).await?;
        for access in rights.values_mut() {
            let grant = |it: &Grant| Some(Grant { grantee: in_target(&it.grantee)?, ..it.clone() });
            access.grants = access.grants.iter().filter_map(grant).collect();
            access.owner = in_target(&access.owner).unwrap_or_default();
            if roles::is_predefined(&access.owner) && !existing.contains(&access.owner) {
                let stand_in = format!("imported_{}", access.owner);
                if existing.insert(stand_in.clone()) {
                    self.require(&format!("CREATE ROLE {}", identifier(&stand_in))).await?;
                    self.remarks.push(format!(
                        "The target has no {}. What that owns goes to the role {stand_in}, which has no members.",
                        access.owner
                    ));
                }
                access.grants.retain(|grant| grant.grantee != access.owner);
                access.owner = stand_in;
            }
        }
        Ok(Wanted {
            rights,
            superusers: roles::superusers(self.target).await?,
            database: identifier(&sql::value(self.target, "SELECT current_database()").await?),
        })
    }
}
