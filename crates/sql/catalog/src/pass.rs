//! The terms of a pass: the rights by which a gateway runs a role's statements without asking whether they still hold.
//!
//! Invariant: whatever takes from a statement a right that it needs on these objects [breaks](Terms::are_broken_in) the terms.
//! They have copies of the roles, so a loss is here what it is [for an open transaction](crate::revocation).

use std::collections::{BTreeMap, BTreeSet};

use protocol::codec::named;
use serde::{Deserialize, Serialize};

use crate::revocation::{asks_for_privileges, lends_rights, parts_of};
use crate::{Catalog, ColumnGrants, Object, Oid, Privileges, ReferentialAction, Role, system};

/// Stored by name.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    database: Oid,
    /// Tables without row security, views, routines, sequences, types and schemas, each with the schema that it is in.
    objects: BTreeMap<Oid, Oid>,
    /// Those that the session is, those whose rights the objects lend it, and all their groups.
    roles: Vec<Holding>,
    /// Present if a view or a routine is among the objects: a digest of all that its meaning may rest on.
    definitions: Option<u64>,
}

/// A role, with its rights on the objects of some terms.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Holding {
    role: Role,
    owns: BTreeSet<Oid>,
    grants: BTreeMap<Oid, Privileges>,
    column_grants: BTreeMap<Oid, ColumnGrants>,
}

/// From whom, and on what, statements were meant to take rights, whether or not any were left. `None` stands for all.
#[derive(Clone)]
pub struct Aim {
    pub roles: Option<BTreeSet<Oid>>,
    pub objects: Option<BTreeSet<Oid>>,
    /// They can only have taken what a view or a routine gives.
    pub is_at_code: bool,
}

impl Aim {
    /// One that meets whatever either meets.
    pub fn and(self, other: Aim) -> Aim {
        let union = |one: Option<BTreeSet<Oid>>, other| one.zip(other).map(|(one, other)| &one | &other);
        let is_at_code = self.is_at_code && other.is_at_code;
        Aim { roles: union(self.roles, other.roles), objects: union(self.objects, other.objects), is_at_code }
    }
}

impl Holding {
    fn of(role: &Role, objects: &BTreeMap<Oid, Oid>) -> Holding {
        let objects = || governor::paced(objects.keys().copied());
        Holding {
            owns: objects().filter(|it| role.owns.contains(it)).collect(),
            grants: objects().filter_map(|it| Some((it, *role.grants.get(&it)?))).collect(),
            column_grants: objects()
                .filter_map(|it| Some((it, role.column_grants.get(&it)?.clone())))
                .collect(),
            // The attributes that the statements of a pass can use.
            role: Role {
                oid: role.oid,
                superuser: role.superuser,
                bypasses_row_security: role.bypasses_row_security,
                inherits_nothing: role.inherits_nothing,
                member_of: role.member_of.clone(),
                ..Role::default()
            },
        }
    }

    fn loses_rights_in(&self, later: &Catalog) -> bool {
        let (owns, grants, column_grants) =
            (self.owns.clone(), self.grants.clone(), self.column_grants.clone());
        Role { owns, grants, column_grants, ..self.role.clone() }.loses_rights_in(later, |_| true)
    }
}

impl Terms {
    /// For a session that is these `actors`, on those of `objects` that a pass can cover. `None` if an actor is gone.
    pub fn new(catalog: &Catalog, actors: [Oid; 3], objects: impl Iterator<Item = Oid>) -> Option<Terms> {
        let coverable = objects.filter_map(|oid| catalog.get(oid)).filter(|it| catalog.is_coverable(it));
        let with_schemas = coverable.flat_map(|it| [Some(it), catalog.get(it.identity().1)]).flatten();
        let objects = BTreeMap::from_iter(with_schemas.map(|it| (it.oid(), it.identity().1)));
        let lenders = objects.keys().filter(|&&it| catalog.get(it).is_some_and(acts_as_its_owner));
        let acting = BTreeSet::from_iter(lenders.map(|&it| catalog.owner(it)).chain(actors));
        let groups = BTreeSet::from_iter(acting.iter().flat_map(|&it| catalog.all_memberships(it)));
        let is_code = |&oid| matches!(catalog.get(oid), Some(Object::View(_) | Object::Routine(_)));
        let definitions = objects.keys().any(is_code).then(|| catalog.digest_of_definitions(&objects));
        let roles = groups.iter().filter_map(|&it| Some(Holding::of(catalog.role(it)?, &objects))).collect();
        let exist = actors.iter().all(|&it| catalog.role(it).is_some());
        exist.then_some(Terms { database: catalog.database, objects, roles, definitions })
    }

    pub fn objects(&self) -> impl ExactSizeIterator<Item = Oid> {
        self.objects.keys().copied()
    }

    pub fn cover(&self, object: Oid) -> bool {
        self.objects.contains_key(&object)
    }

    pub fn cover_role(&self, role: Oid) -> bool {
        self.roles.iter().any(|it| it.role.oid == role)
    }

    /// Whether a change of this object, or of the rights to it, could break them. If `catalog` lacks it, it is new or in another database.
    pub fn may_rest_on(&self, object: Oid, catalog: &Catalog) -> bool {
        self.cover(object) || self.definitions.is_some() || catalog.get(object).is_some_and(Object::is_shared)
    }

    /// Whether they may give more than `catalog` does. That of another database shows only what the roles have lost.
    pub fn are_broken_in(&self, catalog: &Catalog) -> bool {
        let is_changed = |(&oid, &schema)| standing(catalog, oid).is_some_and(|it| it != (schema, false));
        let is_redefined =
            || self.definitions.is_some_and(|it| it != catalog.digest_of_definitions(&self.objects));
        self.roles.iter().any(|holding| holding.loses_rights_in(catalog))
            || self.database == catalog.database && (self.objects.iter().any(is_changed) || is_redefined())
    }

    /// Whether the change from `before` to `after` is one that may break them.
    pub fn are_touched_by(&self, before: &Catalog, after: &Catalog) -> bool {
        let mut roles = self.roles.iter().filter_map(|it| before.role(it.role.oid));
        let is_changed = |oid| standing(before, oid).zip(standing(after, oid)).is_some_and(|(a, b)| a != b);
        roles.any(|role| Holding::of(role, &self.objects).loses_rights_in(after))
            || self.objects().any(is_changed)
            || self.definitions.is_some() && self.objects().any(|it| before.is_withdrawn_in(after, it, None))
    }

    pub fn are_met_by(&self, aim: &Aim) -> bool {
        (self.definitions.is_some() || !aim.is_at_code)
            && aim.roles.as_ref().is_none_or(|roles| self.roles.iter().any(|it| roles.contains(&it.role.oid)))
            && aim.objects.as_ref().is_none_or(|objects| self.objects().any(|it| objects.contains(&it)))
    }
}

/// An object's schema, and whether it has row security.
fn standing(catalog: &Catalog, oid: Oid) -> Option<(Oid, bool)> {
    catalog
        .get(oid)
        .map(|it| (it.identity().1, matches!(it, Object::Table(it) if it.row_security.is_enabled)))
}

/// What a statement does to rows.
#[derive(Clone, Copy)]
pub struct Changes {
    pub writes: bool,
    pub may_delete: bool,
}

fn acts(action: ReferentialAction) -> bool {
    !matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict)
}

fn acts_as_its_owner(object: &Object) -> bool {
    match object {
        Object::Table(table) => {
            table.foreign_keys.iter().any(|key| acts(key.on_update) || acts(key.on_delete))
        }
        other => lends_rights(other),
    }
}

impl Catalog {
    /// Policies can take rights in many more ways, such as by a role's joining a group.
    fn is_coverable(&self, object: &Object) -> bool {
        let is_plain = match object {
            Object::Table(table) => !table.row_security.is_enabled && table.materialized.is_none(),
            Object::Schema(_)
            | Object::Type(_)
            | Object::View(_)
            | Object::Routine(_)
            | Object::Sequence(_) => true,
            _ => false,
        };
        is_plain && self.is_lasting(object.oid())
    }

    /// It changes with the text of any code among `objects`, and with any name, column, field or label that code may go by.
    fn digest_of_definitions(&self, objects: &BTreeMap<Oid, Oid>) -> u64 {
        let mut digest = ring::digest::Context::new(&ring::digest::SHA256);
        let is_lasting_type = |it: &Object| matches!(it, Object::Type(_)) && self.is_lasting(it.oid());
        for object in governor::paced(self.objects()) {
            if objects.contains_key(&object.oid()) || is_lasting_type(object) {
                let names = (object.oid(), object.identity().2, Vec::from_iter(parts_of(object)));
                digest.update(&protocol::codec::encode(&names));
                match object {
                    Object::View(view) => digest.update(&named::encode(&**view)),
                    Object::Routine(routine) => digest.update(&named::encode(&**routine)),
                    _ => {}
                }
            }
        }
        u64::from_be_bytes(*digest.finish().as_ref().first_chunk().expect("it has 32 bytes"))
    }

    /// All that a pass must cover for a statement that has been bound to the objects `used`. `None` if no pass will do.
    pub fn needs_of_a_pass(&self, used: &BTreeSet<Oid>, changes: Changes) -> Option<Box<[Oid]>> {
        let mut needs = BTreeSet::new();
        for &oid in governor::paced(used) {
            match self.get(oid) {
                Some(Object::Table(table)) => needs
                    .extend(self.family(oid).iter().map(|it| it.oid).chain(table.ancestors.iter().copied())),
                Some(_) => _ = needs.insert(oid),
                None if system::TABLES.iter().any(|it| it.oid == oid) => return None,
                None => {}
            }
        }
        if changes.writes {
            let reached = self.reached_by_writing(needs.clone(), changes)?;
            needs.extend(reached);
        }
        let is_coverable = |&oid: &Oid| self.get(oid).is_some_and(|it| self.is_coverable(it));
        needs.iter().all(is_coverable).then(|| needs.into_iter().collect())
    }

    /// The tables that a write's foreign keys act on or whose keys an error may quote, and the functions of their triggers.
    /// `None` if one of them asks for privileges.
    fn reached_by_writing(&self, mut written: BTreeSet<Oid>, changes: Changes) -> Option<BTreeSet<Oid>> {
        let family = |table| self.family(table).into_iter().map(|it| it.oid);
        loop {
            let (mut reached, known) = (BTreeSet::new(), written.len());
            for table in governor::paced(self.tables()) {
                if written.contains(&table.oid) {
                    if asks_for_privileges(self.get(table.oid)?) {
                        return None;
                    }
                    reached.extend(table.foreign_keys.iter().flat_map(|key| family(key.parent)));
                    reached.extend(table.triggers.iter().map(|it| it.function).filter(|&it| self.exists(it)));
                }
                for key in &table.foreign_keys {
                    if written.contains(&key.parent) {
                        reached.extend(family(table.oid));
                        if acts(key.on_update) || changes.may_delete && acts(key.on_delete) {
                            written.extend(family(table.oid));
                        }
                    }
                }
            }
            if written.len() == known {
                return Some(reached);
            }
        }
    }
}
