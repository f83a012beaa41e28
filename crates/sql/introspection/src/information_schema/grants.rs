//! The views about roles and privileges. Only an owner grants anything here.

use std::collections::BTreeMap;

use catalog::{ColumnState, EVERYONE, FOUNDER, Oid, Privileges};

use super::yes;
use crate::outline::Relation;
use crate::routines::is_built_in;
use crate::{CatalogView, Rows, row};

/// By role.
type Grants = BTreeMap<Oid, Privileges>;

impl CatalogView<'_> {
    pub(super) fn describe_roles(&self, rows: &mut Rows) {
        let (actor, view) = (self.context.role(), rows.table.name);
        for role in
            self.catalog.roles().filter(|it| it.oid != EVERYONE && self.catalog.acts_as(actor, it.oid))
        {
            if view == "enabled_roles" {
                row!(rows; role_name: role.name.as_str());
                continue;
            }
            for group in role.member_of.union(&role.administers) {
                let is_grantable = role.administers.contains(group);
                if let Some(name) =
                    self.role_name(*group).filter(|_| is_grantable || view == "applicable_roles")
                {
                    row!(rows; grantee: role.name.as_str(), role_name: name, is_grantable: yes(is_grantable));
                }
            }
        }
    }

    /// Adds a row for each privilege that the role may know of. `start` begins it, and names the object.
    fn describe_grants(&self, rows: &mut Rows, owner: Oid, grants: Grants, start: impl Fn(&mut Rows, &str)) {
        let is_enabled = |role| role != EVERYONE && self.catalog.acts_as(self.context.role(), role);
        let (shows_all, shows_public) = (is_enabled(owner), !rows.table.name.starts_with("role_"));
        for (role, held) in
            grants.into_iter().filter(|it| shows_all || is_enabled(it.0) || it.0 == EVERYONE && shows_public)
        {
            let grantee = if role == EVERYONE { Some("PUBLIC".into()) } else { self.role_name(role) };
            let is_grantable = yes(role != EVERYONE && self.catalog.acts_as(role, owner));
            for (_, privilege) in held.each() {
                rows.start();
                row!(rows + grantor: self.role_name(owner), grantee: grantee.as_deref(), privilege_type: privilege,
                    is_grantable: is_grantable);
                start(rows, privilege);
            }
        }
    }

    /// What is held on an object, as far as it is among `all`, which its owner has.
    fn grants_on(&self, oid: Oid, all: Privileges) -> Grants {
        let granted = self.catalog.roles().filter_map(|role| Some((role.oid, *role.grants.get(&oid)? & all)));
        granted.chain([(self.owner(oid), all)]).collect()
    }

    /// The same for an object whose privileges cannot be revoked from anybody.
    fn open_grants_on(&self, oid: Oid, all: Privileges) -> Grants {
        Grants::from([(EVERYONE, all), (self.owner(oid), all)])
    }

    fn grants_on_relation(&self, relation: Relation, all: Privileges) -> Grants {
        let Relation::System(_) = relation else { return self.grants_on(relation.oid(), all) };
        Grants::from([(if relation.is_public() { EVERYONE } else { FOUNDER }, Privileges::SELECT)])
    }

    pub(super) fn describe_table_grants(&self, rows: &mut Rows) {
        for relation in self.standard_relations() {
            let (oid, schema, name) = relation.identity();
            self.describe_grants(
                rows,
                self.owner(oid),
                self.grants_on_relation(relation, Privileges::ON_TABLES),
                |rows, privilege| {
                    self.name(rows, "table", schema, name);
                    row!(rows + with_hierarchy: yes(privilege == "SELECT"));
                },
            );
        }
    }

    pub(super) fn describe_column_grants(&self, rows: &mut Rows) {
        for relation in self.standard_relations() {
            let ((oid, schema, name), on_all) =
                (relation.identity(), self.grants_on_relation(relation, Privileges::ON_COLUMNS));
            let owner = self.owner(oid);
            for (_, column) in
                self.attributes(relation).iter().filter(|it| it.1.state == ColumnState::Visible)
            {
                let mut grants = on_all.clone();
                for (role, own) in self.column_grants(oid, &column.name) {
                    grants.entry(role).and_modify(|held| *held = *held | own).or_insert(own);
                }
                self.describe_grants(rows, owner, grants, |rows, _| {
                    self.name(rows, "table", schema, name);
                    row!(rows + column_name: column.name.as_str());
                });
            }
        }
    }

    pub(super) fn describe_routine_grants(&self, rows: &mut Rows) {
        for routine in self.all_routines() {
            let grants = match is_built_in(&routine) {
                true => self.open_grants_on(routine.oid, Privileges::EXECUTE),
                false => self.grants_on(routine.oid, Privileges::EXECUTE),
            };
            self.describe_grants(rows, self.owner(routine.oid), grants, |rows, _| {
                self.name(rows, "specific", routine.schema, &super::routines::specific_name(&routine));
                self.name(rows, "routine", routine.schema, &routine.name);
            });
        }
    }

    pub(super) fn describe_type_grants(&self, rows: &mut Rows) {
        for (oid, schema, name) in
            self.catalog.objects().filter(|it| it.fields().is_some()).map(|it| it.identity())
        {
            self.describe_grants(
                rows,
                self.owner(oid),
                self.open_grants_on(oid, Privileges::USAGE),
                |rows, _| {
                    self.name(rows, "udt", schema, name);
                    row!(rows + privilege_type: "TYPE USAGE");
                },
            );
        }
    }

    pub(super) fn describe_usage_grants(&self, rows: &mut Rows) {
        let mut describe = |kind: &str, owner, grants, schema, name: &str| {
            self.describe_grants(rows, owner, grants, |rows, _| {
                self.name(rows, "object", schema, name);
                row!(rows + object_type: kind);
            })
        };
        for (schema, name) in self.collation_names() {
            let own = self.catalog.collations().find(|it| it.0.oid == schema && it.1.name == name);
            let grants = Grants::from([(EVERYONE, Privileges::USAGE)]);
            describe("COLLATION", own.map_or(FOUNDER, |it| it.1.owner), grants, schema, &name);
        }
        for ty in self.catalog.user_types().filter(|ty| ty.domain().is_some()) {
            describe(
                "DOMAIN",
                self.owner(ty.oid),
                self.open_grants_on(ty.oid, Privileges::USAGE),
                ty.schema,
                &ty.name,
            );
        }
        for it in self.catalog.sequences().filter(|it| self.catalog.identity_column(it).is_none()) {
            describe(
                "SEQUENCE",
                self.owner(it.oid),
                self.grants_on(it.oid, Privileges::USAGE),
                it.schema,
                &it.name,
            );
        }
    }
}
