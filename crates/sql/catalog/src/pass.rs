//! The terms of a pass: the rights by which a gateway runs a role's statements without asking whether they still hold.
//!
//! Invariant: whatever takes from a statement a right that it needs on these objects [breaks](Terms::are_broken_in) the terms.
//! They have copies of the roles, so a loss is here what it is [for an open transaction](crate::revocation).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::revocation::asks_for_privileges;
use crate::{Catalog, ColumnGrants, Object, Oid, Privileges, ReferentialAction, Role, system};

/// Stored by name.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    database: Oid,
    /// Plain tables, types and schemas, each with the schema that it is in.
    objects: BTreeMap<Oid, Oid>,
    /// Those that the session is, and all their groups.
    roles: Vec<Holding>,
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
}

impl Aim {
    /// One that meets whatever either meets.
    pub fn and(self, other: Aim) -> Aim {
        let union = |one: Option<BTreeSet<Oid>>, other| one.zip(other).map(|(one, other)| &one | &other);
        Aim { roles: union(self.roles, other.roles), objects: union(self.objects, other.objects) }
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
        let groups = BTreeSet::from_iter(actors.iter().flat_map(|&it| catalog.all_memberships(it)));
        let roles = groups.iter().filter_map(|&it| Some(Holding::of(catalog.role(it)?, &objects))).collect();
        let exist = actors.iter().all(|&it| catalog.role(it).is_some());
        exist.then_some(Terms { database: catalog.database, objects, roles })
    }

    pub fn objects(&self) -> impl ExactSizeIterator<Item = Oid> {
        self.objects.keys().copied()
    }

    pub fn cover(&self, object: Oid) -> bool {
        self.objects.contains_key(&object)
    }

    /// Whether they give more than `catalog` does. That of another database shows only what the roles have lost.
    pub fn are_broken_in(&self, catalog: &Catalog) -> bool {
        let is_changed = |(&oid, &schema)| standing(catalog, oid).is_some_and(|it| it != (schema, false));
        self.roles.iter().any(|holding| holding.loses_rights_in(catalog))
            || self.database == catalog.database && self.objects.iter().any(is_changed)
    }

    /// Whether the change from `before` to `after` is one that may break them.
    pub fn are_touched_by(&self, before: &Catalog, after: &Catalog) -> bool {
        let mut roles = self.roles.iter().filter_map(|it| before.role(it.role.oid));
        let is_changed = |oid| standing(before, oid).zip(standing(after, oid)).is_some_and(|(a, b)| a != b);
        roles.any(|role| Holding::of(role, &self.objects).loses_rights_in(after))
            || self.objects().any(is_changed)
    }

    pub fn are_met_by(&self, aim: &Aim) -> bool {
        aim.roles.as_ref().is_none_or(|roles| self.roles.iter().any(|it| roles.contains(&it.role.oid)))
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

impl Catalog {
    /// Whether the rights to it are all in the roles. Whatever has code, or lends rights, can lose them in many more ways.
    fn is_coverable(&self, object: &Object) -> bool {
        let is_plain = match object {
            Object::Table(table) => !table.row_security.is_enabled && table.materialized.is_none(),
            Object::Schema(_) | Object::Type(_) => true,
            _ => false,
        };
        is_plain && self.is_lasting(object.oid())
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
            let reached = self.reached_by_writing(&needs, changes)?;
            needs.extend(governor::paced(reached).flat_map(|it| self.family(it)).map(|it| it.oid));
        }
        let is_coverable = |&oid: &Oid| self.get(oid).is_some_and(|it| self.is_coverable(it));
        needs.iter().all(is_coverable).then(|| needs.into_iter().collect())
    }

    /// The tables whose keys an error may quote. `None` if the write may run code, or act as another role.
    fn reached_by_writing(&self, written: &BTreeSet<Oid>, changes: Changes) -> Option<BTreeSet<Oid>> {
        let acts = |action| !matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict);
        let mut reached = BTreeSet::new();
        for table in governor::paced(self.tables()) {
            if written.contains(&table.oid) {
                if !table.triggers.is_empty() || asks_for_privileges(self.get(table.oid)?) {
                    return None;
                }
                reached.extend(table.foreign_keys.iter().map(|key| key.parent));
            }
            for key in table.foreign_keys.iter().filter(|key| written.contains(&key.parent)) {
                if acts(key.on_update) || changes.may_delete && acts(key.on_delete) {
                    return None;
                }
                reached.insert(table.oid);
            }
        }
        Some(reached)
    }
}
