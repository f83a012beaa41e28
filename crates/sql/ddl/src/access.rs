//! Roles, GRANT and REVOKE, and who may change what.
//!
//! Invariant: no edit of the catalog is published without passing [`Editor::authorize`]. It judges the
//! difference and not the statement, so no kind of statement can forget to ask.

use std::collections::BTreeMap;

use catalog::Verifier;
use catalog::{
    Catalog, EVERYONE, EVERYWHERE, FOUNDER, Index, IndexKind, NO_PASSWORD, NOBODY, Object, Oid, Privileges,
    Role, Table, denied, undefined_relation,
};
use context::failure::Outcome;
use parser::{Name, Syntax, ast, boolean_option, literal_text, refuse, required, unpack};
use types::{Environment, Error, Result, code};

use super::database::parse_connection_limit;
use super::drop::{missing, object_name};
use super::routine::{alter_tag, is_of_kind, is_routine_kind};
use super::{EDIT_COST, Editor};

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
        before.get(oid).map_or(Ok(()), |object| before.require_ownership(actor, object))
    }

    pub(super) fn require_superuser(&self, action: &str) -> Result<()> {
        let may = self.context.is_superuser(&self.context.catalog());
        may.then_some(()).ok_or_else(|| denied(format!("must be superuser to {action}")))
    }

    /// Checks the edits so far, and gives each new object an owner. Roles and databases are checked as they are made.
    pub(super) fn authorize(&mut self) -> Result<()> {
        let (actor, before) = self.actor();
        // The checks below, and those of each statement, go by the roles at the snapshot.
        if self.context.rights.are_reduced_for(self.context.role()) {
            let message = "privileges were revoked during the transaction";
            return Err(Error::new(code::SERIALIZATION_FAILURE, message));
        }
        self.context.require_standing()?;
        let is_ordinary = |object: &&Object| !object.is_shared();
        for old in before.objects().filter(is_ordinary).filter(|old| self.catalog.get(old.oid()) != Some(old))
        {
            match (old, self.catalog.get(old.oid())) {
                _ if self.cascaded.contains(&old.oid()) => {}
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
                    added
                        .into_iter()
                        .try_for_each(|key| before.require(actor, Privileges::REFERENCES, key.parent))?;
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
            if self.context.grants_by_default {
                self.grant_by_default(object);
            }
        }
        Ok(())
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
            });
            self.edit_role(owner, |role| _ = role.owns.insert(object));
        }
        Ok(())
    }

    pub(super) fn role_oid(&self, spec: &ast::RoleSpec) -> Result<Oid> {
        match spec.roletype() {
            ast::RoleSpecType::RolespecPublic => Ok(EVERYONE),
            ast::RoleSpecType::RolespecCstring if spec.rolename == self.context.user => {
                Ok(self.context.login)
            }
            ast::RoleSpecType::RolespecCstring => self.role_named(&spec.rolename),
            ast::RoleSpecType::RolespecSessionUser => Ok(self.context.settings().identity.session),
            _ => Ok(self.actor().0),
        }
    }

    fn role_named(&self, name: &str) -> Result<Oid> {
        let role = self.catalog.role_named(name).map(|role| role.oid).filter(|&oid| oid != EVERYONE);
        refuse([(role.is_none() && name.starts_with("pg_"), "this predefined role")])?;
        role.ok_or_else(|| Error::new(code::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist")))
    }

    pub(super) fn role_oids(&self, specs: &[ast::Node]) -> Result<Vec<Oid>> {
        governor::paced(specs).map(|spec| self.role_oid(unpack!(spec, RoleSpec)?)).collect()
    }

    /// Without passwords, any name that is no role's logs in as the founder, so it means the founder here too.
    pub(super) fn new_owner(&self, spec: &ast::RoleSpec) -> Result<Oid> {
        let (actor, before) = self.actor();
        let owner = self
            .role_oid(spec)
            .or_else(|error| if self.context.gave_password { Err(error) } else { Ok(FOUNDER) })?;
        if owner == EVERYONE || !before.acts_as(actor, owner) {
            return Err(denied(format!("must be member of role \"{}\"", spec.rolename)));
        }
        Ok(owner)
    }

    pub(super) fn change_relation_owner(&mut self, name: Name, spec: &ast::RoleSpec) -> Result<()> {
        let object = self.find(name).filter(|object| object.identity().2 == name.name);
        self.change_owner(object.ok_or_else(|| undefined_relation(name))?.clone(), spec)
    }

    fn change_owner(&mut self, object: Object, spec: &ast::RoleSpec) -> Result<()> {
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
        Ok(if alter.object_type() == ast::ObjectType::ObjectSchema { "ALTER SCHEMA" } else { "ALTER TYPE" })
    }

    pub(super) async fn create_role(&mut self, create: &ast::CreateRoleStmt) -> Outcome<&'static str> {
        self.require_superuser("create a role")?;
        check_not_reserved(&create.role)?;
        if self.catalog.role_named(&create.role).is_some() {
            return Err(Error::new(
                code::DUPLICATE_OBJECT,
                format!("role \"{}\" already exists", create.role),
            )
            .into());
        }
        let login = create.stmt_type() == ast::RoleStmtType::RolestmtUser;
        let role = Role {
            oid: self.allocate_role_oid().await?,
            name: create.role.clone(),
            login,
            ..Role::default()
        };
        self.configure_role(role, &create.options)?;
        Ok("CREATE ROLE")
    }

    pub(super) fn alter_role(&mut self, alter: &ast::AlterRoleStmt) -> Result<&'static str> {
        let oid = self.role_oid(required(&alter.role)?)?;
        let is_password =
            |option: &ast::Node| unpack!(option, DefElem).is_ok_and(|option| option.defname == "password");
        if oid != self.actor().0 || !alter.options.iter().all(is_password) {
            self.require_superuser("alter a role")?;
        }
        let role = self.catalog.role(oid).filter(|role| role.oid != EVERYONE);
        self.configure_role(
            role.cloned().ok_or_else(|| denied("PUBLIC cannot be altered"))?,
            &alter.options,
        )?;
        Ok("ALTER ROLE")
    }

    fn configure_role(&mut self, mut role: Role, options: &[ast::Node]) -> Result<()> {
        check_not_reserved(&role.name)?;
        for option in options {
            let option = unpack!(option, DefElem)?;
            match (option.defname.as_str(), &option.arg) {
                ("superuser", _) => role.superuser = boolean_option(option)?,
                ("createdb", _) => role.creates_databases = boolean_option(option)?,
                ("isreplication", _) => role.replication = boolean_option(option)?,
                ("canlogin", _) => role.login = boolean_option(option)?,
                ("connectionlimit", _) => role.connection_limit = parse_connection_limit(option)?,
                ("password", password) => {
                    let password = password.as_deref().map(literal_text).transpose()?.unwrap_or_default();
                    let removed = (role.oid == FOUNDER).then(|| NO_PASSWORD.into());
                    role.verifier = self.verifier(&password)?.or(removed);
                }
                ("addroleto", Some(groups)) if self.catalog.get(role.oid).is_none() => {
                    role.member_of.extend(self.role_oids(&unpack!(groups, List)?.items)?);
                }
                ("inherit", _) if boolean_option(option)? => {}
                ("createrole" | "bypassrls", _) if !boolean_option(option)? => {}
                (name, _) => return Err(Error::unsupported(format_args!("the role option {name}"))),
            }
        }
        if role.oid == FOUNDER && !(role.superuser && role.login) {
            return Err(denied("the first superuser must stay one, and able to log in"));
        }
        self.catalog.put(role);
        Ok(())
    }

    fn verifier(&self, password: &str) -> Result<Option<String>> {
        refuse([(password.len() == 35 && password.starts_with("md5"), "an MD5 password")])?;
        let salt = || [(); 2].map(|()| self.context.random().to_be_bytes()).concat();
        let verifier = || Verifier::parse(password).unwrap_or_else(|| Verifier::new(password, salt()));
        Ok((!password.is_empty()).then(|| verifier().to_string()))
    }

    pub(super) fn drop_roles(&mut self, drop: &ast::DropRoleStmt) -> Result<&'static str> {
        self.require_superuser("drop a role")?;
        for spec in &drop.roles {
            let name = &unpack!(spec, RoleSpec)?.rolename;
            if drop.missing_ok && self.catalog.role_named(name).is_none() {
                self.context.notice(format!("role \"{name}\" does not exist, skipping"));
                continue;
            }
            let oid = self.role_named(name)?;
            let is_in_use = oid == self.actor().0 || oid == self.context.login;
            if oid == FOUNDER || check_not_reserved(name).is_err() || is_in_use || self.is_depended_on(oid) {
                let message = format!("role \"{name}\" cannot be dropped because some objects depend on it");
                return Err(Error::new(code::DEPENDENT_OBJECTS_STILL_EXIST, message));
            }
            self.catalog.remove(oid);
            let members: Vec<_> = self.catalog.roles().map(|role| role.oid).collect();
            members
                .into_iter()
                .for_each(|member| self.edit_role(member, |role| _ = role.member_of.remove(&oid)));
        }
        Ok("DROP ROLE")
    }

    /// Whether a role owns anything, or is named in any privilege.
    fn is_depended_on(&self, oid: Oid) -> bool {
        let catalog = &self.catalog;
        let mut held =
            catalog.role(oid).into_iter().flat_map(|role| role.owns.iter().chain(role.grants.keys()));
        let mut defaults =
            catalog.roles().flat_map(|role| role.default_grants.keys().map(|it| (role.oid, it)));
        held.any(|&object| catalog.exists(object))
            || catalog.names_role(oid)
            || defaults.any(|(creator, grant)| {
                let place = if grant.schema == EVERYWHERE { grant.database } else { grant.schema };
                [creator, grant.grantee].contains(&oid) && catalog.exists(place)
            })
    }

    pub(super) fn grant_roles(&mut self, grant: &ast::GrantRoleStmt) -> Result<&'static str> {
        self.require_superuser("grant or revoke a role")?;
        refuse([(!grant.opt.is_empty() || grant.grantor.is_some(), "an option of a membership")])?;
        for group in &grant.granted_roles {
            let group = self.role_named(&unpack!(group, AccessPriv)?.priv_name)?;
            for member in self.role_oids(&grant.grantee_roles)? {
                if grant.is_grant && self.catalog.memberships(group).contains(&member) {
                    return Err(Error::new(
                        code::INVALID_GRANT_OPERATION,
                        "a role cannot be a member of itself",
                    ));
                }
                self.edit_role(member, |role| {
                    _ = if grant.is_grant {
                        role.member_of.insert(group)
                    } else {
                        role.member_of.remove(&group)
                    }
                });
            }
        }
        Ok(if grant.is_grant { "GRANT ROLE" } else { "REVOKE ROLE" })
    }

    pub(super) fn grant(&mut self, grant: &ast::GrantStmt) -> Result<&'static str> {
        let (actor, before) = self.actor();
        for object in self.grant_targets(grant)? {
            before.require_ownership(actor, &object)?;
            let privileges = named_privileges(grant, Privileges::on(&object), object.kind())?;
            for grantee in self.role_oids(&grant.grantees)? {
                self.check_owner_keeps_all(grant, before.owner(object.oid()), grantee)?;
                self.edit_role(grantee, |role| apply(grant, privileges, &mut role.grants, object.oid()));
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

    fn grant_targets(&self, grant: &ast::GrantStmt) -> Result<Vec<Object>> {
        use ast::ObjectType::{ObjectDatabase, ObjectSchema, ObjectSequence, ObjectTable};
        let (kind, mut targets) = (grant.objtype(), Vec::new());
        for target in &grant.objects {
            match (kind, required(&target.node)?) {
                (ObjectTable | ObjectSequence, Syntax::RangeVar(relation)) => {
                    let found = self
                        .find(Name::of(relation))
                        .filter(|object| object.identity().2 == relation.relname);
                    targets.push(found.ok_or_else(|| missing(kind, Name::of(relation)))?.clone());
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
        refuse([(!privilege.cols.is_empty(), "a privilege on a column")])?;
        named = named | Privileges::named(&privilege.priv_name)?;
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

fn check_not_reserved(role: &str) -> Result<()> {
    let reserved = || Error::new(code::RESERVED_NAME, format!("role name \"{role}\" is reserved"));
    if role.starts_with("pg_") { Err(reserved()) } else { Ok(()) }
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
