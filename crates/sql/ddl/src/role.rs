//! Roles and their members.
//!
//! `CREATEROLE` follows PostgreSQL 16 and later: a role manages only those that it administers, and gives none an
//! attribute that it lacks itself. Under the older rule it could make itself a member of nearly any role.

use catalog::{EVERYONE, EVERYWHERE, FOUNDER, NO_PASSWORD, Object, Oid, Role, Table, Verifier, denied};
use context::failure::Outcome;
use parser::{ast, boolean_option, literal_text, refuse, required, unpack};
use types::{Environment, Error, Result, Type, code};

use super::Editor;
use super::database::parse_connection_limit;

impl Editor<'_> {
    /// Whether the actor is a superuser, or has this attribute itself. No attribute is inherited.
    fn actor_has(&self, attribute: impl Fn(&Role) -> bool) -> bool {
        let (actor, before) = self.actor();
        self.context
            .is_true(&before, |roles| roles.role(actor).is_some_and(|it| it.superuser || attribute(it)))
    }

    /// It goes by the edited catalog, which knows of a role that this statement makes.
    fn require_to_administer(&self, group: Oid, action: &str) -> Result<()> {
        let name = self.catalog.role(group).map_or("", |role| &role.name);
        let may = self.catalog.administers(self.actor().0, group);
        may.then_some(()).ok_or_else(|| denied(format!("permission denied to {action} role \"{name}\"")))
    }

    pub(super) fn require_to_manage(&self, role: Oid, action: &str) -> Result<()> {
        self.require_to_create_roles(action)?;
        self.require_to_administer(role, action)
    }

    fn require_to_create_roles(&self, action: &str) -> Result<()> {
        let may = self.actor_has(|actor| actor.creates_roles);
        may.then_some(()).ok_or_else(|| denied(format!("permission denied to {action} role")))
    }

    pub(super) async fn create_role(&mut self, create: &ast::CreateRoleStmt) -> Outcome<&'static str> {
        self.require_to_create_roles("create")?;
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
        if !self.actor_has(|_| false) {
            self.edit_role(self.actor().0, |creator| _ = creator.administers.insert(role.oid));
        }
        self.configure_role(role, &create.options)?;
        Ok("CREATE ROLE")
    }

    pub(super) fn alter_role(&mut self, alter: &ast::AlterRoleStmt) -> Result<&'static str> {
        let oid = self.role_oid(required(&alter.role)?)?;
        let is_password =
            |option: &ast::Node| unpack!(option, DefElem).is_ok_and(|option| option.defname == "password");
        // This is ALTER GROUP.
        if let [option] = &alter.options[..]
            && let option = unpack!(option, DefElem)?
            && option.defname == "rolemembers"
        {
            let group =
                ast::AccessPriv { priv_name: required(&alter.role)?.rolename.clone(), cols: Vec::new() };
            let grant = ast::GrantRoleStmt {
                granted_roles: vec![parser::node(parser::Syntax::AccessPriv(group))],
                grantee_roles: unpack!(required(&option.arg)?, List)?.items.clone(),
                is_grant: alter.action > 0,
                ..Default::default()
            };
            return self.grant_roles(&grant).map(|_| "ALTER ROLE");
        }
        if oid != self.actor().0 || !alter.options.iter().all(is_password) {
            self.require_to_manage(oid, "alter")?;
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
        let (old, mut memberships) = (role.clone(), Vec::new());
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
                (how @ ("addroleto" | "rolemembers" | "adminmembers"), Some(others)) => {
                    for other in self.role_oids(&unpack!(others, List)?.items)? {
                        let (group, member) =
                            if how == "addroleto" { (other, role.oid) } else { (role.oid, other) };
                        memberships.push((group, member, (how == "adminmembers").then_some(true)));
                    }
                }
                ("inherit", _) => role.inherits_nothing = !boolean_option(option)?,
                ("createrole", _) => role.creates_roles = boolean_option(option)?,
                ("bypassrls", _) => role.bypasses_row_security = boolean_option(option)?,
                ("validUntil", Some(time)) => {
                    role.valid_until =
                        Some(types::parse_text(Type::TIMESTAMPTZ, &literal_text(time)?, self.context)?.int());
                }
                (name, _) => return Err(Error::unsupported(format_args!("the role option {name}"))),
            }
        }
        if role.oid == FOUNDER && !(role.superuser && role.login) {
            return Err(denied("the first superuser must stay one, and able to log in"));
        }
        let attributes = [
            ("SUPERUSER", (|it| it.superuser) as fn(&Role) -> bool),
            ("CREATEDB", |it| it.creates_databases),
            ("REPLICATION", |it| it.replication),
            ("BYPASSRLS", |it| it.bypasses_row_security),
        ];
        if let Some((name, _)) =
            attributes.iter().find(|(_, has)| has(&old) != has(&role) && !self.actor_has(has))
        {
            return Err(denied(format!("only roles with the {name} attribute may give it or take it away")));
        }
        self.catalog.put(role);
        memberships.into_iter().try_for_each(|(group, member, admin)| self.add_member(group, member, admin))
    }

    fn verifier(&self, password: &str) -> Result<Option<String>> {
        refuse([(password.len() == 35 && password.starts_with("md5"), "an MD5 password")])?;
        let salt = || [(); 2].map(|()| self.context.random().to_be_bytes()).concat();
        let verifier = || Verifier::parse(password).unwrap_or_else(|| Verifier::new(password, salt()));
        Ok((!password.is_empty()).then(|| verifier().to_string()))
    }

    pub(super) fn drop_roles(&mut self, drop: &ast::DropRoleStmt) -> Result<&'static str> {
        self.require_to_create_roles("drop")?;
        for spec in &drop.roles {
            let name = &unpack!(spec, RoleSpec)?.rolename;
            if drop.missing_ok && self.catalog.role_named(name).is_none() {
                self.context.notice(format!("role \"{name}\" does not exist, skipping"));
                continue;
            }
            let oid = self.role_named(name)?;
            self.require_to_administer(oid, "drop")?;
            let is_in_use = oid == self.actor().0 || oid == self.context.login;
            if oid == FOUNDER || check_not_reserved(name).is_err() || is_in_use || self.is_depended_on(oid) {
                let message = format!("role \"{name}\" cannot be dropped because some objects depend on it");
                return Err(Error::new(code::DEPENDENT_OBJECTS_STILL_EXIST, message));
            }
            self.catalog.remove(oid);
            let members: Vec<_> = self.catalog.roles().map(|role| role.oid).collect();
            for member in members {
                self.edit_role(member, |role| {
                    role.member_of.remove(&oid);
                    role.administers.remove(&oid);
                });
            }
        }
        Ok("DROP ROLE")
    }

    /// Whether a role owns anything, or is named in any privilege.
    fn is_depended_on(&self, oid: Oid) -> bool {
        let catalog = &self.catalog;
        let mut held = catalog
            .role(oid)
            .into_iter()
            .flat_map(|role| role.owns.iter().chain(role.grants.keys()).chain(role.column_grants.keys()));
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
        let mut admin = None;
        for option in &grant.opt {
            let option = unpack!(option, DefElem)?;
            match (option.defname.as_str(), boolean_option(option)?) {
                ("admin", given) => admin = Some(given),
                ("set", true) => {}
                ("inherit", given) if grant.is_grant => {
                    let differs = |&member: &Oid| {
                        self.catalog.role(member).is_some_and(|it| it.inherits_nothing == given)
                    };
                    refuse([(
                        self.role_oids(&grant.grantee_roles)?.iter().any(differs),
                        "a membership that is not inherited as its member's others are",
                    )])?;
                }
                _ => return Err(Error::unsupported("this option of a membership")),
            }
        }
        // Who has granted a membership is not kept.
        refuse([(grant.grantor.is_some() && !self.actor_has(|_| false), "GRANTED BY")])?;
        for group in &grant.granted_roles {
            let group = self.role_named(&unpack!(group, AccessPriv)?.priv_name)?;
            self.require_to_administer(group, if grant.is_grant { "grant" } else { "revoke" })?;
            for member in self.role_oids(&grant.grantee_roles)? {
                if grant.is_grant {
                    self.add_member(group, member, admin)?;
                } else {
                    self.edit_role(member, |role| {
                        role.administers.remove(&group);
                        role.member_of.retain(|&own| own != group || admin.is_some());
                    });
                    if !self.changes_membership(group, member) {
                        self.missed_memberships.push((group, member));
                    } else if self.actor_has(|_| false) {
                        self.changed_memberships.push((group, member));
                    }
                }
            }
        }
        Ok(if grant.is_grant { "GRANT ROLE" } else { "REVOKE ROLE" })
    }

    fn add_member(&mut self, group: Oid, member: Oid, admin: Option<bool>) -> Result<()> {
        if [group, member].contains(&EVERYONE) {
            return Err(Error::new(code::UNDEFINED_OBJECT, "role \"public\" does not exist"));
        }
        self.require_to_administer(group, "grant")?;
        if self.catalog.all_memberships(group).contains(&member) {
            return Err(Error::new(code::INVALID_GRANT_OPERATION, "a role cannot be a member of itself"));
        }
        self.edit_role(member, |role| {
            role.member_of.insert(group);
            match admin {
                Some(true) => _ = role.administers.insert(group),
                Some(false) => _ = role.administers.remove(&group),
                None => {}
            }
        });
        if self.changes_membership(group, member) {
            self.changed_memberships.push((group, member));
        } else {
            self.missed_memberships.push((group, member));
        }
        Ok(())
    }

    fn changes_membership(&self, group: Oid, member: Oid) -> bool {
        self.membership_differs_in(&self.context.catalog(), group, member)
    }

    pub(super) fn membership_differs_in(&self, other: &catalog::Catalog, group: Oid, member: Oid) -> bool {
        let standing = |role: &Role| [&role.member_of, &role.administers].map(|it| it.contains(&group));
        other.role(member).map(standing) != self.catalog.role(member).map(standing)
    }

    /// The roles of `DROP OWNED` or `REASSIGN OWNED`, and what they own in this database.
    fn owned_by(&self, written: &[ast::Node]) -> Result<(Vec<Oid>, Vec<Oid>)> {
        let (roles, (actor, before)) = (self.role_oids(written)?, self.actor());
        if roles.iter().any(|&role| role == EVERYONE || !before.acts_as(actor, role)) {
            return Err(denied("permission denied to drop or reassign objects"));
        } else if roles.contains(&FOUNDER) {
            let message = "the objects of the first superuser are required by the database system";
            return Err(Error::new(code::DEPENDENT_OBJECTS_STILL_EXIST, message));
        }
        let owns_configuration = before.search_configurations().any(|it| roles.contains(&it.1.owner));
        let owns_collation = before.collations().any(|it| roles.contains(&it.1.owner));
        refuse([(
            owns_configuration || owns_collation,
            "this statement for the owner of a text search configuration or a collation",
        )])?;
        let owned = roles.iter().filter_map(|&role| before.role(role)).flat_map(|role| &role.owns);
        let owned = owned.copied().filter(|&oid| before.get(oid).is_some()).collect();
        Ok((roles, owned))
    }

    pub(super) fn reassign_owned(&mut self, reassign: &ast::ReassignOwnedStmt) -> Result<&'static str> {
        let heir = required(&reassign.newrole)?;
        self.role_oid(heir).and_then(|_| self.new_owner(heir))?;
        for oid in self.owned_by(&reassign.roles)?.1 {
            self.change_owner(self.catalog.get(oid).expect("it is of this database").clone(), heir)?;
        }
        Ok("REASSIGN OWNED")
    }

    pub(super) fn drop_owned(&mut self, drop: &ast::DropOwnedStmt) -> Result<&'static str> {
        let ((roles, mut doomed), (actor, before)) = (self.owned_by(&drop.roles)?, self.actor());
        doomed.retain(|&oid| before.get(oid).is_some_and(|it| !it.is_shared()));
        let cascade = drop.behavior() == ast::DropBehavior::DropCascade;
        doomed.iter().try_for_each(|&oid| self.drop_object(oid, cascade, &doomed))?;
        // Only a table's owner may do this to it: a role would otherwise shed a restrictive policy.
        for table in Vec::from_iter(self.catalog.tables().cloned()) {
            if Object::Table(table.clone()).named_roles().iter().any(|role| roles.contains(role)) {
                let mut table = Table::clone(&table);
                table
                    .row_security
                    .policies
                    .iter_mut()
                    .for_each(|it| it.roles.retain(|role| !roles.contains(role)));
                table.row_security.policies.retain(|policy| !policy.roles.is_empty());
                self.catalog.put(table);
            }
        }
        let is_kept =
            |object: &Oid| before.get(*object).is_none() || !before.acts_as(actor, before.owner(*object));
        for holder in before.roles().map(|role| role.oid) {
            self.edit_role(holder, |role| {
                let is_meant = roles.contains(&holder);
                role.default_grants.retain(|it, _| {
                    it.database != before.database || !is_meant && !roles.contains(&it.grantee)
                });
                role.grants.retain(|object, _| !is_meant || is_kept(object));
                role.column_grants.retain(|object, _| !is_meant || is_kept(object));
            });
        }
        Ok("DROP OWNED")
    }
}

fn check_not_reserved(role: &str) -> Result<()> {
    let reserved = || Error::new(code::RESERVED_NAME, format!("role name \"{role}\" is reserved"));
    if role.starts_with("pg_") { Err(reserved()) } else { Ok(()) }
}
