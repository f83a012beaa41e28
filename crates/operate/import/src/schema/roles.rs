//! How the source's owners and grants are carried over.
//!
//! Only what is a superuser's in the source goes to the user of `--to`. The target has no `pg_database_owner`, so the role
//! that owns the source's database takes its place. [`crate::mending`] sees to what another predefined role owns.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use client::Connection;
use pg_query::NodeEnum;
use pg_query::protobuf::{CreatePolicyStmt, Node, ObjectType, RoleSpec};

use super::{Stage, Statement};
use crate::sql::{self, identifier};

pub const DATABASE_OWNER: &str = "pg_database_owner";

/// `name` may be quoted.
pub fn is_predefined(name: &str) -> bool {
    name.trim_start_matches('"').starts_with("pg_")
}

pub async fn superusers(source: &mut Connection) -> Result<BTreeSet<String>> {
    let query = "SELECT rolname FROM pg_roles WHERE rolsuper
        UNION SELECT 'pg_database_owner' FROM pg_database JOIN pg_roles r ON r.oid = datdba
               WHERE datname = current_database() AND rolsuper";
    sql::names(source, query).await
}

pub async fn database_owner(source: &mut Connection) -> Result<String> {
    let query = "SELECT pg_get_userbyid(datdba) FROM pg_database WHERE datname = current_database()";
    sql::value(source, query).await
}

/// The `text` of a policy, which begins at `offset` of the dump, with the target's names for its roles.
pub fn translate_policy(
    policy: &CreatePolicyStmt,
    text: &str,
    offset: usize,
    superusers: &BTreeSet<String>,
    database_owner: &str,
) -> Result<String> {
    let (tokens, mut text) = (pg_query::scan(text)?.tokens, text.to_owned());
    for role in policy.roles.iter().rev() {
        let Some(NodeEnum::RoleSpec(role)) = &role.node else { continue };
        let name = match role.rolename.as_str() {
            name if superusers.contains(name) => "CURRENT_USER".into(),
            DATABASE_OWNER => identifier(database_owner),
            _ => continue,
        };
        let token = tokens.iter().find(|token| token.start as usize + offset == role.location as usize);
        let token = token.context("a policy's role is not where the parser says")?;
        text.replace_range(token.start as usize..token.end as usize, &name);
    }
    Ok(text)
}

/// `None` unless the statement is about owners or privileges.
pub fn translate(
    node: &NodeEnum,
    text: &str,
    superusers: &BTreeSet<String>,
    database_owner: &str,
) -> Result<Option<Vec<Statement>>> {
    let is_superuser = |role: &RoleSpec| superusers.contains(&role.rolename);
    let has_superuser = |roles: &[Node]| {
        roles.iter().any(|it| matches!(&it.node, Some(NodeEnum::RoleSpec(role)) if is_superuser(role)))
    };
    let is_special = |role: &RoleSpec| is_superuser(role) || is_predefined(&role.rolename);
    let mut statement = Statement::new(Stage::BeforeCopy, text);
    let is_needless = match node {
        NodeEnum::AlterOwnerStmt(alter) => alter.newowner.as_ref().is_some_and(is_special),
        NodeEnum::AlterTableStmt(alter) => match alter.cmds.first().and_then(|it| it.node.as_ref()) {
            Some(NodeEnum::AlterTableCmd(command)) if let Some(owner) = &command.newowner => {
                is_special(owner)
            }
            _ => return Ok(None),
        },
        NodeEnum::GrantStmt(grant) => {
            statement.is_changed_by_fence =
                matches!(grant.objtype(), ObjectType::ObjectSequence | ObjectType::ObjectSchema);
            statement.text = text.trim_end_matches(" WITH GRANT OPTION").into();
            // The target lacks this privilege, and would reject the others with it.
            if let Some((privileges, rest)) = statement.text.split_once(" ON TABLE ")
                && !privileges.contains('"')
            {
                let privileges = privileges.replace(",MAINTAIN", "").replace("MAINTAIN,", "");
                statement.text = format!("{privileges} ON TABLE {rest}");
            }
            // Any other that a dump revokes from is the owner, whose own rights only the closing of the source takes.
            let was_fenced =
                statement.is_changed_by_fence && !grant.is_grant && !text.ends_with(" FROM PUBLIC");
            was_fenced || has_superuser(&grant.grantees)
        }
        NodeEnum::AlterDefaultPrivilegesStmt(alter) => {
            let mut alter = alter.clone();
            alter.options.retain(|option| {
                let Some(NodeEnum::DefElem(option)) = &option.node else { return true };
                !matches!(option.arg.as_ref().and_then(|it| it.node.as_ref()), Some(NodeEnum::List(roles)) if has_superuser(&roles.items))
            });
            let is_for_superuser = alter.action.as_ref().is_some_and(|grant| has_superuser(&grant.grantees));
            // Any earlier, they would apply to what the importer creates.
            statement = Statement::new(
                Stage::AtSwitch,
                NodeEnum::AlterDefaultPrivilegesStmt(alter).deparse(Default::default())?,
            );
            is_for_superuser
        }
        _ => return Ok(None),
    };
    if let Some(beginning) = statement.text.strip_suffix(" pg_database_owner") {
        statement.text = format!("{beginning} {}", identifier(database_owner));
    }
    Ok(Some(Vec::from_iter((!is_needless).then_some(statement))))
}
