//! Roles, and what they may do.
//!
//! Invariant: who owns an object and who may use it are kept with the roles, not with the object, so a
//! GRANT never disturbs the writers of a table. Oids are never reused, so what a role still says about a
//! dropped object is harmless.
//!
//! Invariant: every object but a role is listed by the role that owns it. Nothing is anybody's by default, and a role
//! that is not in the catalog has no rights, not even PUBLIC's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{BitAnd, BitOr};
use std::rc::Rc;

use protocol::codec::is_default;
use serde::{Deserialize, Serialize};
use types::{Error, Result, code};

use super::map_as_pairs;
use crate::{Catalog, FIRST_DATABASE, Object, Oid, PUBLIC_SCHEMA, Verifier};

/// Stands in for the schema of roles' names.
pub(crate) const ROLES: Oid = 1;
/// PUBLIC, of which every role is a member.
pub const EVERYONE: Oid = 9;
/// The owner of what no role lists. No role has this oid.
pub const NOBODY: Oid = 0;
/// The first superuser.
pub const FOUNDER: Oid = 10;
pub const FOUNDER_NAME: &str = "ledgerline";
/// `pg_monitor`, which monitoring tools ask for.
pub const MONITOR: Oid = 3373;
/// `pg_read_all_stats`. Its members see what every session is doing.
pub const READ_ALL_STATS: Oid = 3375;
/// `pg_signal_backend`. Its members may stop any session but a superuser's.
pub const SIGNAL_BACKEND: Oid = 4200;
/// `pg_read_all_data` and `pg_write_all_data`. Their members have those rights to every relation, but row security binds them.
const READ_ALL_DATA: Oid = 6181;
const WRITE_ALL_DATA: Oid = 6182;

/// In place of a database or a schema, for what holds in all of them.
pub const EVERYWHERE: Oid = 0;
/// A verifier that no password satisfies.
pub const NO_PASSWORD: &str = "";

/// By the place of each column.
pub type ColumnGrants = BTreeMap<usize, Privileges>;

/// The values that settings have when a session starts, by name, in the order in which they were given.
pub type Defaults = Vec<(String, String)>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Role {
    pub oid: Oid,
    pub name: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub superuser: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub login: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub creates_databases: bool,
    /// It may use replication slots, and so read every change.
    #[serde(default, skip_serializing_if = "is_default")]
    pub replication: bool,
    /// Of SCRAM-SHA-256, in PostgreSQL's format. While the founder has none, the cluster's first password
    /// serves, so one that is removed becomes [`NO_PASSWORD`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub verifier: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub member_of: BTreeSet<Oid>,
    /// Stored by object, as are the grants.
    #[serde(skip)]
    pub owns: BTreeSet<Oid>,
    #[serde(skip)]
    pub grants: BTreeMap<Oid, Privileges>,
    /// The most sessions that it may have, on all gateways together.
    #[serde(default, skip_serializing_if = "is_default")]
    pub connection_limit: Option<u32>,
    /// From `ALTER ROLE … SET`, by database or [`EVERYWHERE`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub defaults: BTreeMap<Oid, Defaults>,
    /// From `ALTER DEFAULT PRIVILEGES`: what others get on the objects that this role creates.
    #[serde(default, skip_serializing_if = "is_default", with = "map_as_pairs")]
    pub default_grants: BTreeMap<DefaultGrant, Privileges>,
    /// By table or view. These too are stored by object.
    #[serde(skip)]
    pub column_grants: BTreeMap<Oid, ColumnGrants>,
    /// It may create roles, and change and drop those that it administers.
    #[serde(default, skip_serializing_if = "is_default")]
    pub creates_roles: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub bypasses_row_security: bool,
    /// `NOINHERIT`: it has the rights of its groups only by `SET ROLE`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub inherits_nothing: bool,
    /// The roles whose members it may choose: those that it has created, or was granted `WITH ADMIN OPTION`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub administers: BTreeSet<Oid>,
    /// When its password expires, as a `timestamptz`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub valid_until: Option<i64>,
}

/// Who owns an object, and who else may use it. Only an object that has been dropped may lack an owner.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rights {
    #[serde(default, skip_serializing_if = "is_default")]
    pub owner: Option<Oid>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub grants: BTreeMap<Oid, Privileges>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub column_grants: BTreeMap<Oid, ColumnGrants>,
}

/// To whom a role's future objects are opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DefaultGrant {
    pub database: Oid,
    /// Or [`EVERYWHERE`].
    pub schema: Oid,
    pub class: Class,
    pub grantee: Oid,
}

/// The kinds of object that can have default privileges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    TablesAndViews,
    Sequences,
    Schemas,
}

impl Class {
    pub fn of(object: &Object) -> Option<Class> {
        match object {
            Object::Table(_) | Object::View(_) => Some(Class::TablesAndViews),
            Object::Sequence(_) => Some(Class::Sequences),
            Object::Schema(_) => Some(Class::Schemas),
            Object::Type(_)
            | Object::Routine(_)
            | Object::Role(_)
            | Object::Database(_)
            | Object::Publication(_) => None,
        }
    }

    /// All that can be held on such an object.
    pub fn privileges(self) -> Privileges {
        match self {
            Class::TablesAndViews => Privileges::ON_TABLES,
            Class::Sequences => Privileges::ON_SEQUENCES,
            Class::Schemas => Privileges::ON_SCHEMAS,
        }
    }
}

impl Role {
    pub(crate) fn founding() -> [Role; 7] {
        let named = |oid, name: &str| Role { oid, name: name.into(), ..Role::default() };
        let grants =
            BTreeMap::from([(PUBLIC_SCHEMA, Privileges::USAGE), (FIRST_DATABASE, Privileges::OPEN_DATABASE)]);
        let owns = [FIRST_DATABASE, PUBLIC_SCHEMA].into();
        [
            Role { grants, ..named(EVERYONE, "public") },
            Role { superuser: true, login: true, replication: true, owns, ..named(FOUNDER, FOUNDER_NAME) },
            Role { member_of: [READ_ALL_STATS].into(), ..named(MONITOR, "pg_monitor") },
            named(READ_ALL_STATS, "pg_read_all_stats"),
            named(SIGNAL_BACKEND, "pg_signal_backend"),
            named(READ_ALL_DATA, "pg_read_all_data"),
            named(WRITE_ALL_DATA, "pg_write_all_data"),
        ]
    }

    /// Whether a password lets it in, so many microseconds after 1970.
    pub fn may_give_password_at(&self, unix_micros: i64) -> bool {
        self.login && self.valid_until.is_none_or(|end| unix_micros + types::calendar::UNIX_EPOCH <= end)
    }

    /// What its password is checked by, if it has one. `first` is that of the cluster's first password.
    pub fn verifier_given(&self, first: &Verifier) -> Option<Verifier> {
        match &self.verifier {
            Some(text) => Verifier::parse(text),
            None => (self.oid == FOUNDER).then(|| first.clone()),
        }
    }

    /// Whether this role lacks any of its rights in a later `catalog`. Of objects, only those that `count` are looked at.
    pub(crate) fn loses_rights_in(&self, catalog: &Catalog, count: impl Fn(Oid) -> bool) -> bool {
        let Some(later) = catalog.role(self.oid) else { return true };
        // The founder alone stops listing what is dropped. See [`Catalog::disown_dropped`].
        let is_loss = |object: &Oid| (self.oid != FOUNDER || catalog.exists(*object)) && count(*object);
        let keeps = |(object, held): (&Oid, &Privileges)| {
            later.grants.get(object).is_some_and(|it| it.contains(*held)) || !count(*object)
        };
        let keeps_columns = |(object, held): (&Oid, &ColumnGrants)| {
            let left = |place| later.column_grants.get(object)?.get(place);
            held.iter().all(|(place, held)| left(place).is_some_and(|it| it.contains(*held)))
                || !count(*object)
        };
        self.superuser && !later.superuser
            || self.creates_roles && !later.creates_roles
            || self.bypasses_row_security && !later.bypasses_row_security
            || !self.inherits_nothing && later.inherits_nothing
            || self.administers.difference(&later.administers).any(|&role| catalog.role(role).is_some())
            || !self.column_grants.iter().all(keeps_columns)
            || self.creates_databases && !later.creates_databases
            || self.replication && !later.replication
            || !self.member_of.is_subset(&later.member_of)
            || self.owns.difference(&later.owns).any(is_loss)
            || !self.grants.iter().all(keeps)
    }

    /// Adds the rights that `new` has and `old` lacks.
    pub(crate) fn gain(&mut self, old: &Role, new: &Role) {
        fn add<K: Copy + Ord>(
            held: &mut BTreeMap<K, Privileges>,
            old: Option<&BTreeMap<K, Privileges>>,
            new: &BTreeMap<K, Privileges>,
        ) {
            for (key, given) in new {
                let had = old.and_then(|old| old.get(key)).map_or(0, |it| it.0);
                if given.0 & !had != 0 {
                    held.entry(*key).or_default().0 |= given.0 & !had;
                }
            }
        }
        self.superuser |= new.superuser && !old.superuser;
        self.creates_roles |= new.creates_roles && !old.creates_roles;
        self.creates_databases |= new.creates_databases && !old.creates_databases;
        self.replication |= new.replication && !old.replication;
        self.bypasses_row_security |= new.bypasses_row_security && !old.bypasses_row_security;
        self.inherits_nothing &= new.inherits_nothing || !old.inherits_nothing;
        self.member_of.extend(new.member_of.difference(&old.member_of));
        self.administers.extend(new.administers.difference(&old.administers));
        self.owns.extend(new.owns.difference(&old.owns));
        add(&mut self.grants, Some(&old.grants), &new.grants);
        for (object, columns) in &new.column_grants {
            add(self.column_grants.entry(*object).or_default(), old.column_grants.get(object), columns);
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges(pub(crate) u16);

/// By bit: the letter in an access list, and the word.
const NAMES: [(char, &str); 12] = [
    ('a', "INSERT"),
    ('r', "SELECT"),
    ('w', "UPDATE"),
    ('d', "DELETE"),
    ('D', "TRUNCATE"),
    ('x', "REFERENCES"),
    ('t', "TRIGGER"),
    ('U', "USAGE"),
    ('C', "CREATE"),
    ('T', "TEMPORARY"),
    ('c', "CONNECT"),
    ('X', "EXECUTE"),
];

impl Privileges {
    pub const NONE: Privileges = Privileges(0);
    pub const INSERT: Privileges = Privileges(1);
    pub const SELECT: Privileges = Privileges(1 << 1);
    pub const UPDATE: Privileges = Privileges(1 << 2);
    pub const DELETE: Privileges = Privileges(1 << 3);
    pub const TRUNCATE: Privileges = Privileges(1 << 4);
    pub const REFERENCES: Privileges = Privileges(1 << 5);
    pub const TRIGGER: Privileges = Privileges(1 << 6);
    pub const USAGE: Privileges = Privileges(1 << 7);
    pub const CREATE: Privileges = Privileges(1 << 8);
    pub const TEMPORARY: Privileges = Privileges(1 << 9);
    pub const CONNECT: Privileges = Privileges(1 << 10);
    pub const EXECUTE: Privileges = Privileges(1 << 11);
    /// What everyone has on a new database.
    pub const OPEN_DATABASE: Privileges = Privileges(Self::TEMPORARY.0 | Self::CONNECT.0);
    pub const ON_DATABASES: Privileges = Privileges(Self::OPEN_DATABASE.0 | Self::CREATE.0);
    pub const ON_TABLES: Privileges = Privileges(Self::USAGE.0 - 1);
    pub const ON_COLUMNS: Privileges =
        Privileges(Self::INSERT.0 | Self::SELECT.0 | Self::UPDATE.0 | Self::REFERENCES.0);
    pub const ON_SEQUENCES: Privileges = Privileges(Self::SELECT.0 | Self::UPDATE.0 | Self::USAGE.0);
    pub const ON_SCHEMAS: Privileges = Privileges(Self::USAGE.0 | Self::CREATE.0);

    /// All that can be held on this kind of object.
    pub fn on(object: &Object) -> Privileges {
        match object {
            Object::Database(_) => Self::ON_DATABASES,
            Object::Routine(_) => Self::EXECUTE,
            _ => Class::of(object).map_or(Self::NONE, Class::privileges),
        }
    }

    pub fn named(word: &str) -> Result<Privileges> {
        let word = if word.eq_ignore_ascii_case("TEMP") { "TEMPORARY" } else { word };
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

impl BitAnd for Privileges {
    type Output = Privileges;

    fn bitand(self, other: Privileges) -> Privileges {
        Privileges(self.0 & other.0)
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
        self.roles().find(|role| role.owns.contains(&object)).map_or(NOBODY, |role| role.oid)
    }

    /// Gives the founder those of `inherited` that have no owner: the objects whose rows
    /// [imply](crate::format::implies_owner) that they are its. Whoever writes such a row must store its owner too.
    pub fn add_implied_owners(&mut self, mut inherited: Vec<Oid>) {
        inherited.retain(|&oid| self.exists(oid) && self.role(oid).is_none() && self.owner(oid) == NOBODY);
        if let Some(founder) = self.stored_role(FOUNDER) {
            founder.owns.extend(&inherited);
        }
        self.unstored_owners = Rc::new(inherited.into_iter().collect());
    }

    pub fn is_owner_stored(&self, object: Oid) -> bool {
        !self.unstored_owners.contains(&object)
    }

    /// Takes the objects that have been dropped off the founder's list, which would otherwise only grow. Other roles
    /// keep theirs, so that an old snapshot is judged by who owned an object last.
    pub fn disown_dropped(&mut self, dropped: impl IntoIterator<Item = Oid>) {
        if let Some(Object::Role(founder)) = self.objects.get_mut(&FOUNDER) {
            dropped.into_iter().for_each(|object| _ = Rc::make_mut(founder).owns.remove(&object));
        }
    }

    /// By object, in every database.
    pub fn rights(&self) -> BTreeMap<Oid, Rights> {
        self.rights_where(|_| true)
    }

    /// The same, for the objects that are `wanted`.
    pub fn rights_where(&self, wanted: impl Fn(&Oid) -> bool) -> BTreeMap<Oid, Rights> {
        let mut rights = BTreeMap::<Oid, Rights>::new();
        for role in self.roles() {
            for &object in role.owns.iter().filter(|it| wanted(it)) {
                rights.entry(object).or_default().owner = Some(role.oid);
            }
            for (&object, &privileges) in role.grants.iter().filter(|it| wanted(it.0)) {
                rights.entry(object).or_default().grants.insert(role.oid, privileges);
            }
            for (&object, columns) in role.column_grants.iter().filter(|it| wanted(it.0)) {
                rights.entry(object).or_default().column_grants.insert(role.oid, columns.clone());
            }
        }
        rights
    }

    /// The objects to which some role has a right here that it does not have in the same way in `other`.
    pub fn objects_with_rights_beyond(&self, other: &Catalog) -> BTreeSet<Oid> {
        fn beyond<T: PartialEq>(
            own: &BTreeMap<Oid, T>,
            other: &BTreeMap<Oid, T>,
        ) -> impl Iterator<Item = Oid> {
            let own = (own != other).then_some(own).into_iter().flatten();
            own.filter(|(object, held)| other.get(object) != Some(held)).map(|it| *it.0)
        }
        let (mut objects, nobody) = (BTreeSet::new(), Role::default());
        for role in self.roles() {
            let same = other.role(role.oid).unwrap_or(&nobody);
            if !std::ptr::eq(role, same) {
                objects.extend(role.owns.difference(&same.owns));
                objects.extend(beyond(&role.grants, &same.grants));
                objects.extend(beyond(&role.column_grants, &same.column_grants));
            }
        }
        objects
    }

    /// Undoes [`Self::add_rights`] for these objects.
    pub(crate) fn remove_stored_rights(&mut self, objects: &BTreeSet<Oid>) {
        for (object, Rights { owner, grants, column_grants }) in self.rights_where(|it| objects.contains(it))
        {
            for holder in owner.into_iter().chain(grants.into_keys()).chain(column_grants.into_keys()) {
                let role = self.stored_role(holder).expect("it has the right");
                role.owns.remove(&object);
                role.grants.remove(&object);
                role.column_grants.remove(&object);
            }
        }
    }

    /// A role that is not there gets nothing, and what it owned is then nobody's.
    pub(crate) fn add_rights(&mut self, object: Oid, Rights { owner, grants, column_grants }: Rights) {
        if let Some(owner) = owner.and_then(|owner| self.stored_role(owner)) {
            owner.owns.insert(object);
        }
        for (grantee, privileges) in grants {
            if let Some(grantee) = self.stored_role(grantee) {
                grantee.grants.insert(object, privileges);
            }
        }
        for (grantee, columns) in column_grants {
            if let Some(grantee) = self.stored_role(grantee) {
                grantee.column_grants.insert(object, columns);
            }
        }
    }

    /// Takes an object out of what the roles own and may use.
    pub fn forget_rights(&mut self, object: Oid) {
        let concerned = self.roles().filter(|role| {
            role.owns.contains(&object)
                || role.grants.contains_key(&object)
                || role.column_grants.contains_key(&object)
        });
        for mut role in concerned.cloned().collect::<Vec<_>>() {
            role.owns.remove(&object);
            role.grants.remove(&object);
            role.column_grants.remove(&object);
            self.put(role);
        }
    }

    fn stored_role(&mut self, oid: Oid) -> Option<&mut Role> {
        if let Object::Role(role) = self.objects.get_mut(&oid)? { Some(Rc::make_mut(role)) } else { None }
    }

    pub fn is_superuser(&self, role: Oid) -> bool {
        self.role(role).is_some_and(|role| role.superuser)
    }

    /// The role itself, and every role whose rights it inherits, however indirectly. None if there is no such role.
    pub fn memberships(&self, role: Oid) -> BTreeSet<Oid> {
        self.groups_through(role, |member| !member.inherits_nothing)
    }

    /// Likewise every role that it is a member of, whether or not it inherits its rights.
    pub fn all_memberships(&self, role: Oid) -> BTreeSet<Oid> {
        self.groups_through(role, |_| true)
    }

    /// By `SET ROLE`.
    pub fn may_become(&self, role: Oid, other: Oid) -> bool {
        self.is_superuser(role) || self.all_memberships(role).contains(&other)
    }

    /// Whether `role` may choose the members of `group`.
    pub fn administers(&self, role: Oid, group: Oid) -> bool {
        let has_option = |own: Oid| self.role(own).is_some_and(|it| it.administers.contains(&group));
        self.is_superuser(role)
            || !self.is_superuser(group) && self.memberships(role).into_iter().any(has_option)
    }

    fn groups_through(&self, role: Oid, leads_on: impl Fn(&&Role) -> bool) -> BTreeSet<Oid> {
        let mut found = BTreeSet::new();
        let mut unvisited = self.role(role).map_or(Vec::new(), |_| vec![role, EVERYONE]);
        while let Some(next) = unvisited.pop() {
            if found.insert(next) {
                unvisited
                    .extend(self.role(next).filter(&leads_on).into_iter().flat_map(|role| &role.member_of));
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
        let held_by = |group| match (group, self.get(object)) {
            (READ_ALL_DATA | WRITE_ALL_DATA, Some(Object::Schema(_))) => Some(Privileges::USAGE),
            (READ_ALL_DATA, Some(it)) => Some(Privileges::SELECT & Privileges::on(it)),
            (WRITE_ALL_DATA, Some(it)) => {
                Some((Privileges::INSERT | Privileges::UPDATE | Privileges::DELETE) & Privileges::on(it))
            }
            _ => self.role(group)?.grants.get(&object).copied(),
        };
        self.memberships(role).into_iter().filter_map(held_by).fold(Privileges::NONE, BitOr::bitor)
    }

    /// What `role` may do with the column in this `place`, or without one, with some column or other.
    pub fn column_privileges(&self, role: Oid, relation: Oid, place: Option<usize>) -> Privileges {
        let groups = self.memberships(role).into_iter();
        let columns = groups.filter_map(|group| self.role(group)?.column_grants.get(&relation)).flatten();
        let held =
            columns.filter(|column| place.is_none_or(|place| place == *column.0)).map(|column| *column.1);
        held.fold(self.privileges(role, relation), BitOr::bitor)
    }

    /// Using an object by its name also takes USAGE on its schema.
    pub fn require(&self, role: Oid, wanted: Privileges, oid: Oid) -> Result<()> {
        self.require_under(self, role, wanted, oid)
    }

    /// As [`Self::require`] for an object of this catalog, but by the roles of another.
    pub fn require_under(&self, roles: &Catalog, role: Oid, wanted: Privileges, oid: Oid) -> Result<()> {
        if let Some((_, name)) = crate::system::SECRET_TABLES.iter().find(|it| it.0 == oid)
            && wanted != Privileges::NONE
            && !roles.is_superuser(role)
        {
            return Err(denied(format!("permission denied for {name}")));
        }
        let Some(object) = self.get(oid) else { return Ok(()) };
        if self.is_temporary(oid) {
            return self.require_under(roles, role, Privileges::TEMPORARY, self.database);
        }
        self.require_under(roles, role, Privileges::USAGE, object.identity().1)?;
        if !std::ptr::eq(self, roles)
            && let Some(schema) = roles.new_schema_of(object)
        {
            roles.require(role, Privileges::USAGE, schema)?;
        }
        self.require_unnamed_under(roles, role, wanted, oid)
    }

    /// For an object that is reached by its oid, as from stored SQL. Only naming it takes USAGE on its schema.
    pub fn require_unnamed_under(
        &self,
        roles: &Catalog,
        role: Oid,
        wanted: Privileges,
        oid: Oid,
    ) -> Result<()> {
        let Some(object) = self.get(oid) else { return Ok(()) };
        let held = roles.privileges(role, oid).contains(wanted);
        held.then_some(()).ok_or_else(|| denied(format!("permission denied for {}", object.description())))
    }

    /// What a role's new session in a database is to set. A later value overrides an earlier one.
    pub fn defaults(&self, role: Oid, database: Oid) -> impl Iterator<Item = &(String, String)> {
        let of_role = |role, place| self.role(role)?.defaults.get(&place);
        let of_database = self.database_by_oid(database).map(|database| &database.defaults);
        let layers =
            [of_role(EVERYONE, EVERYWHERE), of_database, of_role(role, EVERYWHERE), of_role(role, database)];
        layers.into_iter().flatten().flatten()
    }

    pub fn require_ownership(&self, role: Oid, object: &Object) -> Result<()> {
        let owns = self.acts_as(role, self.owner(object.oid()));
        owns.then_some(()).ok_or_else(|| denied(format!("must be owner of {}", object.description())))
    }
}
