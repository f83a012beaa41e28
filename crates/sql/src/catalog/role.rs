//! Roles, and what they may do.
//!
//! Invariant: who owns an object and who may use it are kept with the roles, not with the object, so a
//! GRANT never disturbs the writers of a table. Oids are never reused, so what a role still says about a
//! dropped object is harmless.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::BitOr;

use datum::{Error, Result, code};
use serde::{Deserialize, Serialize};

use super::{Catalog, Object, Oid, PUBLIC_SCHEMA};

/// Stands in for the schema of roles' names.
pub const ROLES: Oid = 1;
/// PUBLIC, of which every role is a member.
pub const EVERYONE: Oid = 9;
/// The first superuser, who owns all that no other role does.
pub const FOUNDER: Oid = 10;
pub const FOUNDER_NAME: &str = "ledgerline";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Role {
    pub oid: Oid,
    pub name: String,
    pub superuser: bool,
    pub login: bool,
    pub creates_databases: bool,
    /// Of SCRAM-SHA-256, in PostgreSQL's format. The founder's starts as the cluster's password.
    pub verifier: Option<String>,
    pub member_of: BTreeSet<Oid>,
    pub owns: BTreeSet<Oid>,
    pub grants: BTreeMap<Oid, Privileges>,
}

impl Role {
    pub(super) fn founding() -> [Role; 2] {
        let grants = BTreeMap::from([(PUBLIC_SCHEMA, Privileges::USAGE)]);
        [
            Role { oid: EVERYONE, name: "public".into(), grants, ..Role::default() },
            Role { oid: FOUNDER, name: FOUNDER_NAME.into(), superuser: true, login: true, ..Role::default() },
        ]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges(u16);

/// By bit: the letter in an access list, and the word.
const NAMES: [(char, &str); 9] = [
    ('a', "INSERT"),
    ('r', "SELECT"),
    ('w', "UPDATE"),
    ('d', "DELETE"),
    ('D', "TRUNCATE"),
    ('x', "REFERENCES"),
    ('t', "TRIGGER"),
    ('U', "USAGE"),
    ('C', "CREATE"),
];

impl Privileges {
    pub const NONE: Privileges = Privileges(0);
    pub const INSERT: Privileges = Privileges(1);
    pub const SELECT: Privileges = Privileges(1 << 1);
    pub const UPDATE: Privileges = Privileges(1 << 2);
    pub const DELETE: Privileges = Privileges(1 << 3);
    pub const TRUNCATE: Privileges = Privileges(1 << 4);
    pub const REFERENCES: Privileges = Privileges(1 << 5);
    pub const USAGE: Privileges = Privileges(1 << 7);
    pub const CREATE: Privileges = Privileges(1 << 8);
    pub const ON_TABLES: Privileges = Privileges(Self::USAGE.0 - 1);
    pub const ON_SEQUENCES: Privileges = Privileges(Self::SELECT.0 | Self::UPDATE.0 | Self::USAGE.0);
    pub const ON_SCHEMAS: Privileges = Privileges(Self::USAGE.0 | Self::CREATE.0);

    /// All that can be held on this kind of object.
    pub fn on(object: &Object) -> Privileges {
        match object {
            Object::Table(_) | Object::View(_) => Self::ON_TABLES,
            Object::Sequence(_) => Self::ON_SEQUENCES,
            Object::Schema(_) => Self::ON_SCHEMAS,
            Object::Enum(_) | Object::Role(_) | Object::Database(_) => Self::NONE,
        }
    }

    pub fn named(word: &str) -> Result<Privileges> {
        let unknown =
            || Error::new(code::INVALID_PARAMETER_VALUE, format!("unrecognized privilege type \"{word}\""));
        NAMES
            .iter()
            .position(|name| name.1.eq_ignore_ascii_case(word))
            .map(|bit| Privileges(1 << bit))
            .ok_or_else(unknown)
    }

    pub fn each(self) -> impl Iterator<Item = (char, &'static str)> {
        NAMES.into_iter().enumerate().filter(move |(bit, _)| self.0 >> bit & 1 == 1).map(|(_, name)| name)
    }

    pub fn contains(self, other: Privileges) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn without(self, other: Privileges) -> Privileges {
        Privileges(self.0 & !other.0)
    }
}

impl BitOr for Privileges {
    type Output = Privileges;

    fn bitor(self, other: Privileges) -> Privileges {
        Privileges(self.0 | other.0)
    }
}

pub fn denied(message: impl Into<String>) -> Error {
    Error::new(code::INSUFFICIENT_PRIVILEGE, message)
}

impl Catalog {
    pub fn role(&self, oid: Oid) -> Option<&Role> {
        if let Object::Role(role) = self.get(oid)? { Some(role) } else { None }
    }

    pub fn role_named(&self, name: &str) -> Option<&Role> {
        self.role(self.named(ROLES, name)?.oid())
    }

    pub fn roles(&self) -> impl Iterator<Item = &Role> {
        self.names.get(&ROLES).into_iter().flat_map(BTreeMap::values).filter_map(|&oid| self.role(oid))
    }

    pub fn owner(&self, object: Oid) -> Oid {
        self.roles().find(|role| role.owns.contains(&object)).map_or(FOUNDER, |role| role.oid)
    }

    pub fn is_superuser(&self, role: Oid) -> bool {
        self.role(role).is_some_and(|role| role.superuser)
    }

    /// The role itself, and every role that it is a member of, however indirectly.
    pub fn memberships(&self, role: Oid) -> BTreeSet<Oid> {
        let (mut found, mut unvisited) = (BTreeSet::new(), vec![role, EVERYONE]);
        while let Some(next) = unvisited.pop() {
            if found.insert(next) {
                unvisited.extend(self.role(next).into_iter().flat_map(|role| &role.member_of));
            }
        }
        found
    }

    pub fn acts_as(&self, role: Oid, other: Oid) -> bool {
        self.is_superuser(role) || self.memberships(role).contains(&other)
    }

    pub fn privileges(&self, role: Oid, object: Oid) -> Privileges {
        if self.is_superuser(role) || self.acts_as(role, self.owner(object)) {
            return Privileges(u16::MAX);
        }
        let grants = self
            .memberships(role)
            .into_iter()
            .filter_map(|group| self.role(group)?.grants.get(&object).copied());
        grants.fold(Privileges::NONE, BitOr::bitor)
    }

    /// Using an object also takes USAGE on its schema.
    pub fn require(&self, role: Oid, wanted: Privileges, oid: Oid) -> Result<()> {
        let Some(object) = self.get(oid) else { return Ok(()) };
        let (_, schema, name) = object.identity();
        self.require(role, Privileges::USAGE, schema)?;
        let held = self.privileges(role, oid).contains(wanted);
        held.then_some(()).ok_or_else(|| denied(format!("permission denied for {} {name}", object.kind())))
    }

    pub fn require_ownership(&self, role: Oid, object: &Object) -> Result<()> {
        let (oid, _, name) = object.identity();
        let owns = self.acts_as(role, self.owner(oid));
        owns.then_some(()).ok_or_else(|| denied(format!("must be owner of {} {name}", object.kind())))
    }
}
