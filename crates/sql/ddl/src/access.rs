//! Owners, GRANT and REVOKE, and who may change what.
//!
//! Invariant: no edit of the catalog is published without passing [`Editor::authorize`]. It judges the
//! difference and not the statement, so no kind of statement can forget to ask.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{
    Catalog, EVERYONE, FOUNDER, Index, IndexKind, NOBODY, Object, Oid, Privileges, Role, Table, Trigger,
    denied, undefined_relation,
};
use context::failure::Failure;
use parser::{Name, Syntax, ast, refuse, required, unpack};
use types::{Error, Result, code};

use super::drop::{kind_name, missing, object_name};
use super::routine::{alter_tag, is_of_kind, is_routine_kind};
use super::{EDIT_COST, Editor, wrong_kind};

impl Editor<'_> {
    /// The session's role, with the rights that it had when the statement began.
    pub(super) fn actor(&self) -> (Oid, std::rc::Rc<Catalog>) {
        (self.context.role(), self.context.catalog())
    }

    pub(super) fn require(&self, wanted: Privileges, object: Oid) -> Result<()> {
        let (actor, before) = self.actor();
        self.context.require(&before, actor, wanted, object)
    }

    /// For asking before anything is read or computed. What this statement has made is the actor's own.
    pub(super) fn require_own(&self, oid: Oid) -> Result<()> {
        let (actor, before) = self.actor();
        self.require(Privileges::NONE, oid)?;
        let object = before.get(oid).filter(|object| !self.drops_from_own(object.identity().1));
        object.map_or(Ok(()), |object| before.require_ownership(actor, object))?;
        self.subjects.borrow_mut().push(oid);
        Ok(())
    }

    /// Whether the statement is a DROP, and `schema` is the actor's.
    pub(super) fn drops_from_own(&self, schema: Oid) -> bool {
        let (actor, before) = self.actor();
        self.is_dropping
            && matches!(before.get(schema), Some(Object::Schema(_)))
            && before.acts_as(actor, before.owner(schema))
    }

    /// To lock a view is to lock what it reads, with the rights by which it would read that. Returns all of those, and the object.
    pub(super) fn require_sources_of(&self, object: &Object) -> Result<BTreeSet<Oid>> {
        let ((actor, before), mut unvisited) = (self.actor(), vec![object.oid()]);
        let mut found = BTreeSet::new();
        while let Some(next) = unvisited.pop() {
            let is_new = found.insert(next);
            let Some(Object::View(view)) = before.get(next).filter(|_| is_new) else { continue };
            self.context.require_not_withdrawn(next)?;
            let reader = if view.security.is_invoker { actor } else { before.owner(next) };
            for source in governor::paced(view.sources()) {
                if !matches!(before.get(source.oid), Some(Object::Sequence(_))) {
                    self.context.require_unnamed_as(&before, reader, Privileges::SELECT, source.oid)?;
                    unvisited.push(source.oid);
                }
            }
        }
        Ok(found)
    }

    pub(super) fn require_superuser(&self, action: &str) -> Result<()> {
        let may = self.context.is_superuser(&self.context.catalog());
        may.then_some(()).ok_or_else(|| denied(format!("must be superuser to {action}")))
    }

    /// If the statement is a `TRUNCATE`: all on which it may have needed a right. Its triggers' statements answer for themselves.
    fn grounds_of_truncate(&self, before: &Catalog) -> Option<BTreeSet<Oid>> {
        if self.truncated.is_empty() {
            return None;
        }
        let changed =
            before.objects().filter(|old| self.catalog.get(old.oid()) != Some(old)).map(Object::oid);
        let mut grounds = BTreeSet::from([before.database]);
        for oid in changed.chain(self.truncated.keys().copied()) {
            match before.get(oid)? {
                // A refresh also runs a query.
                Object::Table(table) if table.materialized.is_none() => {
                    let lineage = table.ancestors.iter().chain([&oid]);
                    grounds.extend(lineage.flat_map(|&it| [it, before.table(it).schema]));
                }
                Object::Sequence(sequence) => grounds.extend([oid, sequence.schema]),
                _ => return None,
            }
        }
        Some(grounds)
    }

    /// Checks the edits so far, and gives each new object an owner. Roles and databases are checked as they are made.
    pub(super) fn authorize(&mut self) -> Result<()> {
        let (actor, before) = self.actor();
        // The checks below, and those of each statement, go by the roles at the snapshot.
        self.context
            .admit_author(before.has_lasting_change_in(&self.catalog), self.grounds_of_truncate(&before))?;
        self.context.require_standing()?;
        let is_ordinary = |object: &&Object| !object.is_shared();
        for old in before.objects().filter(is_ordinary).filter(|old| self.catalog.get(old.oid()) != Some(old))
        {
            match (old, self.catalog.get(old.oid())) {
                _ if self.cascaded.contains(&old.oid()) || self.drops_from_own(old.identity().1) => {}
                (Object::Table(table), Some(Object::Table(new)))
                    if self.tasks.is_empty() && is_emptied(table, new) =>
                {
                    before.require(actor, Privileges::TRUNCATE, table.oid)?;
                }
                _ => before.require_ownership(actor, old)?,
            }
        }
        let mut created = Vec::new();
        for new in self.catalog.objects().filter(is_ordinary).filter(|new| before.get(new.oid()) != Some(new))
        {
            let ((oid, schema, _), old) = (new.identity(), before.get(new.oid()));
            match new {
                _ if old.is_some_and(|old| {
                    old.identity().1 == schema && !takes_a_name(old, new, &self.stand_ins)
                }) => {}
                Object::Schema(_) if self.catalog.is_temporary(oid) => {
                    // It is the founder's, so that nobody else can drop it or open it to others.
                    before.require(actor, Privileges::TEMPORARY, before.database)?;
                    created.push((oid, FOUNDER));
                    continue;
                }
                Object::Schema(_) => before.require(actor, Privileges::CREATE, before.database)?,
                _ => before.require(actor, Privileges::CREATE, schema)?,
            }
            match new {
                Object::Table(table) => {
                    let added = table
                        .foreign_keys
                        .iter()
                        .filter(|key| before.references_to(key.parent).all(|it| it.1.oid != key.oid));
                    for key in added {
                        let may_refer = |&place: &usize| {
                            before
                                .column_privileges(actor, key.parent, Some(place))
                                .contains(Privileges::REFERENCES)
                        };
                        let wanted = if key.parent_columns.iter().all(may_refer) {
                            Privileges::NONE
                        } else {
                            Privileges::REFERENCES
                        };
                        before.require(actor, wanted, key.parent)?;
                    }
                }
                Object::Sequence(sequence)
                    if let Some(table) = sequence.owned_by.and_then(|it| before.get(it.0)) =>
                {
                    before.require_ownership(actor, table)?;
                    created.push((oid, before.owner(table.oid())));
                    continue;
                }
                _ => {}
            }
            created.extend((old.is_none() && self.catalog.owner(oid) == NOBODY).then_some((oid, actor)));
        }
        created.into_iter().try_for_each(|(object, owner)| self.give(object, owner))?;
        let dropped: Vec<_> =
            before.objects().map(Object::oid).filter(|&oid| !self.catalog.exists(oid)).collect();
        self.catalog.disown_dropped(dropped);
        let new: Vec<_> =
            self.catalog.objects().filter(|new| before.get(new.oid()).is_none()).cloned().collect();
        for object in new.iter().filter(|object| !matches!(object, Object::Role(_))) {
            assert_ne!(self.catalog.owner(object.oid()), NOBODY, "{} has no owner", object.description());
            if !self.context.is_commands_own {
                self.grant_by_default(object);
            }
        }
        Ok(())
    }

    /// Checks what partitions have been given to keep them like their parents. As in PostgreSQL, an index or a foreign key
    /// takes no right to the partition, and nor does what goes because something else was dropped.
    pub(super) fn authorize_partitions(&self) -> Result<()> {
        let (actor, before) = self.actor();
        for new in self.catalog.tables().filter(|table| !table.ancestors.is_empty()) {
            let Some(Object::Table(old)) = before.get(new.oid) else { continue };
            let has_cascaded = new.ancestors.iter().chain([&new.oid]).any(|oid| self.cascaded.contains(oid));
            let keeps_checks = |from: &Table, to: &Table| {
                let is_kept = |it: &catalog::Check| {
                    to.own_checks()
                        .any(|own| (own.oid, &own.name, own.validated) == (it.oid, &it.name, it.validated))
                };
                from.own_checks().all(is_kept)
            };
            if !keeps_checks(new, old) || !has_cascaded && !keeps_checks(old, new) {
                before.require_ownership(actor, &Object::Table(old.clone()))?;
            }
            let is_known = |it: &Trigger| {
                let renamed =
                    |own: &Trigger| Trigger { name: it.name.clone(), enabled: it.enabled, ..own.clone() };
                old.triggers.iter().any(|own| renamed(own) == *it)
            };
            if !new.triggers.iter().all(is_known) {
                before.require_unnamed_under(&before, actor, Privileges::TRIGGER, new.oid)?;
            }
        }
        Ok(())
    }

    /// Whether the actor may learn what is in a table. An owner can turn its policies off.
    pub(super) fn may_see_rows_of(&self, table: Oid) -> bool {
        let (actor, before) = self.actor();
        let Some(Object::Table(old)) = before.get(table) else { return true };
        let is_own = |&oid: &Oid| before.acts_as(actor, before.owner(oid));
        old.ancestors.iter().chain([&table]).any(is_own) || self.context.may_read_all_of(table)
    }

    pub(super) fn edit_role(&mut self, oid: Oid, edit: impl FnOnce(&mut Role)) {
        if let Some(mut role) = self.catalog.role(oid).cloned() {
            governor::work(EDIT_COST + role.owns.len() + role.grants.len() + role.default_grants.len());
            edit(&mut role);
            self.catalog.put(role);
        }
    }

    /// The former owner keeps nothing, not even what it had granted to itself.
    pub(super) fn give(&mut self, object: Oid, owner: Oid) -> Result<()> {
        if owner == EVERYONE || self.catalog.role(owner).is_none() {
            return Err(Error::new(code::UNDEFINED_OBJECT, format!("role {owner} was concurrently dropped")));
        }
        let former = self.catalog.owner(object);
        if former != owner {
            self.edit_role(former, |role| {
                role.owns.remove(&object);
                role.grants.remove(&object);
                role.column_grants.remove(&object);
            });
            self.edit_role(owner, |role| _ = role.owns.insert(object));
        }
        Ok(())
    }

    pub(super) fn role_oid(&self, spec: &ast::RoleSpec) -> Result<Oid> {
        match spec.roletype() {
            ast::RoleSpecType::RolespecPublic => Ok(EVERYONE),
            ast::RoleSpecType::RolespecCstring => self.role_named(&spec.rolename),
            ast::RoleSpecType::RolespecSessionUser => Ok(self.context.settings().identity.session),
            _ => Ok(self.actor().0),
        }
    }

    pub(super) fn role_named(&self, name: &str) -> Result<Oid> {
        let role = self.catalog.role_named(name).map(|role| role.oid).filter(|&oid| oid != EVERYONE);
        refuse([(role.is_none() && name.starts_with("pg_"), "this predefined role")])?;
        role.ok_or_else(|| Error::new(code::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist")))
    }

    pub(super) fn role_oids(&self, specs: &[ast::Node]) -> Result<Vec<Oid>> {
        governor::paced(specs).map(|spec| self.role_oid(unpack!(spec, RoleSpec)?)).collect()
    }

    pub(super) fn new_owner(&self, spec: &ast::RoleSpec) -> Result<Oid> {
        let (actor, before) = self.actor();
        let owner = self.role_oid(spec)?;
        if owner == EVERYONE || !before.may_become(actor, owner) {
            return Err(denied(format!("must be member of role \"{}\"", spec.rolename)));
        }
        Ok(owner)
    }

    pub(super) fn change_relation_owner(&mut self, name: Name, spec: &ast::RoleSpec) -> Result<()> {
        let object = self.find(name).filter(|object| object.identity().2 == name.name);
        self.change_owner(object.ok_or_else(|| undefined_relation(name))?.clone(), spec)
    }

    pub(super) fn change_owner(&mut self, object: Object, spec: &ast::RoleSpec) -> Result<()> {
        let ((actor, before), owner) = (self.actor(), self.new_owner(spec)?);
        self.require_own(object.oid())?;
        if !before.is_superuser(actor) {
            match object {
                Object::Schema(_) => before.require(actor, Privileges::CREATE, before.database)?,
                _ => before.require(owner, Privileges::CREATE, object.identity().1)?,
            }
        }
        let sequences = self.owned_sequences(object.oid(), None).into_iter().map(|sequence| sequence.oid);
        sequences.chain([object.oid()]).try_for_each(|oid| self.give(oid, owner))
    }

    pub(super) fn alter_owner(&mut self, alter: &ast::AlterOwnerStmt) -> Result<&'static str> {
        if alter.object_type() == ast::ObjectType::ObjectPublication {
            return self.change_publication_owner(alter);
        } else if alter.object_type() == ast::ObjectType::ObjectCollation {
            return self.change_collation_owner(alter);
        } else if alter.object_type() == ast::ObjectType::ObjectTsconfiguration {
            return self.change_configuration_owner(alter);
        } else if is_routine_kind(alter.object_type()) {
            let routine = self.own_routine(alter.object_type(), required(&alter.object)?)?;
            self.change_owner(routine.into(), required(&alter.newowner)?)?;
            return Ok(alter_tag(alter.object_type()));
        }
        let parts = object_name(required(&alter.object)?)?;
        let (kind, name) = (alter.object_type(), Name::from_parts(&parts)?);
        self.change_owner(
            self.object(kind, name)?.ok_or_else(|| missing(kind, name))?,
            required(&alter.newowner)?,
        )?;
        Ok(match alter.object_type() {
            ast::ObjectType::ObjectSchema => "ALTER SCHEMA",
            ast::ObjectType::ObjectDomain => "ALTER DOMAIN",
            _ => "ALTER TYPE",
        })
    }

    pub(super) fn grant(&mut self, grant: &ast::GrantStmt) -> Result<&'static str> {
        let (actor, before) = self.actor();
        for object in self.grant_targets(grant)? {
            before.require_ownership(actor, &object)?;
            self.grant_objects.insert(object.oid());
            let privileges = named_privileges(grant, Privileges::on(&object), object.kind())?;
            for grantee in self.role_oids(&grant.grantees)? {
                self.check_owner_keeps_all(grant, before.owner(object.oid()), grantee)?;
                self.edit_role(grantee, |role| apply(grant, privileges, &mut role.grants, object.oid()));
                self.grant_on_columns(grant, &object, privileges, grantee)?;
            }
        }
        Ok(if grant.is_grant { "GRANT" } else { "REVOKE" })
    }

    /// An owner has every privilege, and must not be left believing that it has given one up. A superuser
    /// would have them all in PostgreSQL too, and old dumps revoke them from it.
    fn check_owner_keeps_all(&self, grant: &ast::GrantStmt, owner: Oid, grantee: Oid) -> Result<()> {
        let takes_from_owner = !grant.is_grant && grantee == owner && !self.catalog.is_superuser(owner);
        refuse([(takes_from_owner, "revoking an owner's own privileges")])
    }

    pub(super) fn grant_targets(&self, grant: &ast::GrantStmt) -> Result<Vec<Object>> {
        use ast::ObjectType::{ObjectDatabase, ObjectSchema, ObjectSequence, ObjectTable};
        let (kind, mut targets) = (grant.objtype(), Vec::new());
        for target in &grant.objects {
            match (kind, required(&target.node)?) {
                (ObjectTable | ObjectSequence, Syntax::RangeVar(relation)) => {
                    let found = self
                        .find(Name::of(relation))
                        .filter(|object| object.identity().2 == relation.relname);
                    targets.push(match (kind, found.ok_or_else(|| missing(kind, Name::of(relation)))?) {
                        (_, it @ Object::Sequence(_))
                        | (ObjectTable, it @ (Object::Table(_) | Object::View(_))) => it.clone(),
                        _ => return Err(wrong_kind(Name::of(relation), &kind_name(kind))),
                    });
                }
                (_, Syntax::ObjectWithArgs(written)) if is_routine_kind(kind) => {
                    targets.push(Object::Routine(self.find_routine(kind, written)?));
                }
                (_, Syntax::String(name)) if is_routine_kind(kind) => {
                    let schema = self.catalog.schema_oid(&name.sval)?;
                    let meant =
                        self.catalog.routines().filter(|it| it.schema == schema && is_of_kind(it, kind));
                    targets.extend(meant.cloned().map(Object::Routine));
                }
                (ObjectDatabase, Syntax::String(name)) => targets.push(self.own_database(&name.sval)?.into()),
                (ObjectSchema | ObjectTable | ObjectSequence, Syntax::String(name)) => {
                    let schema = self.catalog.schema_oid(&name.sval)?;
                    let is_meant = |object: &&Object| match object {
                        Object::Schema(it) => kind == ObjectSchema && it.oid == schema,
                        Object::Table(_) | Object::View(_) => {
                            kind == ObjectTable && object.identity().1 == schema
                        }
                        Object::Sequence(it) => kind == ObjectSequence && it.schema == schema,
                        Object::Type(_)
                        | Object::Routine(_)
                        | Object::Role(_)
                        | Object::Database(_)
                        | Object::Publication(_) => false,
                    };
                    targets.extend(governor::paced(self.catalog.objects()).filter(is_meant).cloned());
                }
                _ => {
                    return Err(Error::unsupported(
                        "a privilege on anything but a table, view, sequence, routine, schema or database",
                    ));
                }
            }
        }
        Ok(targets)
    }
}

/// What a GRANT or REVOKE names, out of `all` that can be held on this `kind` of object.
pub fn named_privileges(grant: &ast::GrantStmt, all: Privileges, kind: &str) -> Result<Privileges> {
    refuse([(grant.grant_option || grant.grantor.is_some(), "passing a privilege on")])?;
    let mut named = if grant.privileges.is_empty() { all } else { Privileges::NONE };
    for privilege in &grant.privileges {
        let privilege = unpack!(privilege, AccessPriv)?;
        if privilege.cols.is_empty() {
            named = named | Privileges::named(&privilege.priv_name)?;
        }
    }
    let invalid = || Error::new(code::INVALID_GRANT_OPERATION, format!("invalid privilege type for {kind}"));
    all.contains(named).then_some(named).ok_or_else(invalid)
}

/// Applies a GRANT or REVOKE to one entry of a role's privileges, and keeps no empty entry.
pub fn apply<K: Ord>(grant: &ast::GrantStmt, named: Privileges, held: &mut BTreeMap<K, Privileges>, key: K) {
    let entry = held.entry(key).or_default();
    *entry = if grant.is_grant { *entry | named } else { entry.without(named) };
    held.retain(|_, privileges| *privileges != Privileges::NONE);
}

/// Whether all that differs is where the rows are kept, as after TRUNCATE.
fn is_emptied(old: &Table, new: &Table) -> bool {
    let mut moved = old.clone();
    moved.indexes.iter_mut().zip(&new.indexes).for_each(|(index, new)| index.storage = new.storage);
    moved == *new
}

/// Whether a change counts as creating something where the object is. In PostgreSQL, renaming a type does not.
fn takes_a_name(old: &Object, new: &Object, stand_ins: &[Oid]) -> bool {
    match (old, new) {
        (Object::Table(old), Object::Table(new)) => {
            let is_known =
                |it: &Index| stand_ins.contains(&it.oid) || old.indexes.iter().any(|own| own.oid == it.oid);
            old.name != new.name
                || governor::paced(&new.indexes).any(|it| it.kind != IndexKind::RowId && !is_known(it))
        }
        (Object::Routine(old), Object::Routine(new)) => old.name != new.name,
        (Object::Type(_) | Object::Publication(_), _) => false,
        _ => old.identity().2 != new.identity().2,
    }
}

/// For work on a table that the actor may not read, where an error's text may quote a value.
pub(super) fn without_values(failure: Failure, table: &Table) -> Failure {
    match failure {
        Failure::Sql(error) if !["23", "40", "53", "55", "57"].contains(&&error.code.as_str()[..2]) => {
            let message = format!("the change fails for a row of table \"{}\"", table.name);
            Error::new(code::DATA_EXCEPTION, message).into()
        }
        other => other,
    }
}
