//! Policies, and the options of views.
//!
//! A policy is part of its table's definition, so no writer commits across a change of it. For readers that change counts
//! as a REVOKE.

use catalog::{CheckOption, EVERYONE, Object, Oid, Policy, PolicyCommand, Table, View, ViewSecurity};
use parser::{Name, ast, parse_boolean, required, syntax_error, unpack};
use types::{Error, Result, code};

use super::Editor;
use super::drop::depended_on;
use super::options::parameter_value;
use super::text::draft;

impl Editor<'_> {
    pub(super) fn create_policy(&mut self, create: &ast::CreatePolicyStmt) -> Result<&'static str> {
        let table = self.own_table(required(&create.table)?)?;
        let command = PolicyCommand::ALL.iter().find(|it| it.1.eq_ignore_ascii_case(&create.cmd_name));
        let policy = Policy {
            oid: self.catalog.allocate_oid(),
            name: create.policy_name.clone(),
            command: command.ok_or_else(parser::malformed)?.0,
            is_restrictive: !create.permissive,
            roles: self.policy_roles(&create.roles)?,
            using: create.qual.as_deref().map(draft).transpose()?,
            check: create.with_check.as_deref().map(draft).transpose()?,
            comment: None,
        };
        self.add_policy(table, policy).map(|()| "CREATE POLICY")
    }

    pub(super) fn alter_policy(&mut self, alter: &ast::AlterPolicyStmt) -> Result<&'static str> {
        let mut table = self.own_table(required(&alter.table)?)?;
        let mut policy = take_policy(&mut table, &alter.policy_name)?;
        if !alter.roles.is_empty() {
            policy.roles = self.policy_roles(&alter.roles)?;
        }
        policy.using = alter.qual.as_deref().map(draft).transpose()?.or(policy.using);
        policy.check = alter.with_check.as_deref().map(draft).transpose()?.or(policy.check);
        self.add_policy(table, policy).map(|()| "ALTER POLICY")
    }

    pub(super) fn rename_policy(&mut self, rename: &ast::RenameStmt) -> Result<&'static str> {
        let mut table = self.own_table(required(&rename.relation)?)?;
        let policy = take_policy(&mut table, &rename.subname)?;
        self.add_policy(table, Policy { name: rename.newname.clone(), ..policy }).map(|()| "ALTER POLICY")
    }

    pub(super) fn comment_on_policy(&mut self, written: &ast::Node, comment: Option<String>) -> Result<()> {
        let (mut table, name) = self.table_of_part(written)?;
        let policy = take_policy(&mut table, name)?;
        self.add_policy(table, Policy { comment, ..policy })
    }

    pub(super) fn drop_policies(&mut self, drop: &ast::DropStmt) -> Result<&'static str> {
        self.drop_named_parts(drop, |table, name| take_policy(table, name).map(|_| ()))
            .map(|()| "DROP POLICY")
    }

    fn policy_roles(&self, written: &[ast::Node]) -> Result<Vec<Oid>> {
        let roles = self.role_oids(written)?;
        Ok(if roles.contains(&EVERYONE) { vec![EVERYONE] } else { roles })
    }

    fn add_policy(&mut self, mut table: Table, policy: Policy) -> Result<()> {
        match policy.command {
            PolicyCommand::Select | PolicyCommand::Delete if policy.check.is_some() => {
                return Err(syntax_error("WITH CHECK cannot be applied to SELECT or DELETE"));
            }
            PolicyCommand::Insert if policy.using.is_some() => {
                return Err(syntax_error("only WITH CHECK expression allowed for INSERT"));
            }
            _ => {}
        }
        let policies = &mut table.row_security.policies;
        let Err(place) = policies.binary_search_by(|known| known.name.cmp(&policy.name)) else {
            let message = format!("policy \"{}\" for table \"{}\" already exists", policy.name, table.name);
            return Err(Error::new(code::DUPLICATE_OBJECT, message));
        };
        policies.insert(place, policy);
        self.catalog.put(table);
        Ok(())
    }

    /// `SET (…)` and `RESET (…)`. False if the relation is no view, or the commands are others.
    pub(super) fn alter_view_options(
        &mut self,
        name: Name,
        commands: &[&ast::AlterTableCmd],
    ) -> Result<bool> {
        use ast::AlterTableType::{AtResetRelOptions, AtSetRelOptions};
        let Some(Object::View(view)) = self.find(name) else { return Ok(false) };
        let mut view = View::clone(view);
        self.require_own(view.oid)?;
        for command in commands {
            if !matches!(command.subtype(), AtSetRelOptions | AtResetRelOptions) {
                return Ok(false);
            }
            let written = &unpack!(required(&command.def)?, List)?.items;
            change_view_options(&mut view.security, written, command.subtype() == AtResetRelOptions)?;
        }
        self.put_view(view).map(|()| true)
    }

    pub(super) fn put_view(&mut self, view: View) -> Result<()> {
        self.catalog.put(view.clone());
        let is_writable =
            || self.binder().unrestricted().writable_columns(&view).is_some_and(|it| it.contains(&true));
        parser::refuse([(
            view.security.check.is_some() && !is_writable(),
            "WITH CHECK OPTION on a view that is not automatically updatable",
        )])
    }
}

pub fn change_view_options(security: &mut ViewSecurity, written: &[ast::Node], is_reset: bool) -> Result<()> {
    for option in written {
        let option = unpack!(option, DefElem)?;
        let (name, value) = (&option.defname, parameter_value(option)?);
        let invalid = || {
            Error::new(code::INVALID_PARAMETER_VALUE, format!("invalid value for option \"{name}\": {value}"))
        };
        match name.as_str() {
            "security_barrier" => {
                security.is_barrier = !is_reset && parse_boolean(&value).ok_or_else(invalid)?
            }
            "security_invoker" => {
                security.is_invoker = !is_reset && parse_boolean(&value).ok_or_else(invalid)?
            }
            "check_option" if is_reset => security.check = None,
            "check_option" => {
                let mut known = [CheckOption::Local, CheckOption::Cascaded].into_iter();
                security.check =
                    Some(known.find(|it| it.word().eq_ignore_ascii_case(&value)).ok_or_else(invalid)?);
            }
            _ if is_reset => {}
            _ => {
                return Err(Error::new(
                    code::INVALID_PARAMETER_VALUE,
                    format!("unrecognized parameter \"{name}\""),
                ));
            }
        }
    }
    Ok(())
}

/// Removes the policies that depend on `what`, which is being dropped.
pub fn drop_dependent_policies(
    table: &mut Table,
    what: &str,
    cascade: bool,
    depends: impl Fn(&Policy) -> bool,
) -> Result<()> {
    let mut dependants = table.row_security.policies.extract_if(.., |policy| depends(policy));
    dependants
        .try_for_each(|it| depended_on(cascade, what, &format!("policy {} on table {}", it.name, table.name)))
}

fn take_policy(table: &mut Table, name: &str) -> Result<Policy> {
    let found = table.row_security.policies.extract_if(.., |policy| policy.name == name).next();
    found.ok_or_else(|| {
        Error::new(
            code::UNDEFINED_OBJECT,
            format!("policy \"{name}\" for table \"{}\" does not exist", table.name),
        )
    })
}
