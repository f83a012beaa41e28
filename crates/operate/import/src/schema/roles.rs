//! How the source's owners and grants are carried over.
//!
//! Only what is a superuser's in the source goes to the user of `--to`. The target has no `pg_database_owner`, so the role
//! that owns the source's database takes its place.

use std::collections::BTreeSet;

use anyhow::Result;
use client::Connection;
use pg_query::NodeEnum;
use pg_query::protobuf::{Node, ObjectType, RoleSpec};

use super::{Stage, Statement};
use crate::sql::{self, identifier};

pub async fn superusers(source: &mut Connection) -> Result<BTreeSet<String>> {
    let query = "SELECT rolname FROM pg_roles WHERE rolsuper
        UNION SELECT 'pg_database_owner' FROM pg_database JOIN pg_roles r ON r.oid = datdba
               WHERE datname = current_database() AND rolsuper";
    sql::names(source, query).await
}

/// Quoted.
pub async fn database_owner(source: &mut Connection) -> Result<String> {
    let query = "SELECT pg_get_userbyid(datdba) FROM pg_database WHERE datname = current_database()";
    Ok(identifier(&sql::value(source, query).await?))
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
    let mut statement = Statement::new(Stage::BeforeCopy, text);
    let is_needless = match node {
        NodeEnum::AlterOwnerStmt(alter) => alter.newowner.as_ref().is_some_and(is_superuser),
        NodeEnum::AlterTableStmt(alter) => match alter.cmds.first().and_then(|it| it.node.as_ref()) {
            Some(NodeEnum::AlterTableCmd(command)) if let Some(owner) = &command.newowner => {
                is_superuser(owner)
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
        statement.text = format!("{beginning} {database_owner}");
    }
    Ok(Some(Vec::from_iter((!is_needless).then_some(statement))))
}
