//! The roles that the source's database knows, and how its owners and grants are carried over.
//!
//! Invariant: an import gives nobody a right outside the target's database. So it makes no superuser, leaves a role alone
//! that the cluster has already, and adds no member to one. What is a superuser's in the source goes to the user of `--to`.

use std::collections::BTreeSet;

use anyhow::Result;
use client::Connection;
use pg_query::NodeEnum;
use pg_query::protobuf::{Node, ObjectType, RoleSpec};

use super::{Stage, Statement};
use crate::sql::{self, identifier, literal};

/// Those that own something in the database or are named by it, and their members.
const KNOWN: &str = "WITH RECURSIVE known (oid) AS (
        SELECT refobjid FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass
            AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
        UNION SELECT member FROM pg_auth_members JOIN known ON known.oid = roleid)";

pub async fn superusers(source: &mut Connection) -> Result<BTreeSet<String>> {
    names(source, "SELECT rolname FROM pg_roles WHERE rolsuper OR rolname = 'pg_database_owner'").await
}

async fn names(connection: &mut Connection, query: &str) -> Result<BTreeSet<String>> {
    Ok(sql::rows(connection, query).await?.into_iter().map(|[name]| name).collect())
}

/// The statements that create the roles which the target lacks, and remarks for the report.
pub async fn creations(
    source: &mut Connection,
    target: &mut Connection,
) -> Result<(Vec<Statement>, Vec<String>)> {
    let has_passwords = sql::is_true(source, "has_table_privilege('pg_authid', 'SELECT')").await?;
    let query = format!(
        "{KNOWN} SELECT rolname,
            concat_ws(' ', CASE WHEN rolcanlogin THEN 'LOGIN' END, CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
                CASE WHEN rolbypassrls THEN 'BYPASSRLS' END, 'CONNECTION LIMIT ' || nullif(rolconnlimit, -1),
                'VALID UNTIL ' || quote_literal(rolvaliduntil)),
            CASE WHEN rolpassword LIKE 'SCRAM-SHA-256$%' THEN rolpassword END,
            concat_ws(', ', CASE WHEN rolcreatedb THEN 'CREATEDB' END, CASE WHEN rolcreaterole THEN 'CREATEROLE' END,
                CASE WHEN rolreplication THEN 'REPLICATION' END,
                CASE WHEN rolcanlogin AND rolpassword NOT LIKE 'SCRAM-SHA-256$%' THEN 'its password' END)
         FROM {} JOIN known USING (oid) WHERE NOT rolsuper AND rolname !~ '^pg_' ORDER BY 1",
        if has_passwords { "pg_authid" } else { "pg_roles" }
    );
    let existing = names(target, "SELECT rolname FROM pg_roles").await?;
    let (mut texts, mut remarks, mut created) = (Vec::new(), Vec::new(), BTreeSet::new());
    for [name, attributes, password, left_out] in sql::rows(source, &query).await? {
        let role = identifier(&name);
        if existing.contains(&name) {
            remarks.push(format!(
                "The target has a role {role} already, which gets the rights of the source's."
            ));
            continue;
        }
        let password = if password.is_empty() { "NULL".into() } else { literal(&password) };
        texts.push(format!("CREATE ROLE {role} {attributes} PASSWORD {password}"));
        let without = if left_out.is_empty() { "" } else { ", without " };
        remarks.push(format!("The role {role} is created{without}{left_out}."));
        created.insert(name);
    }

    let memberships = "SELECT pg_get_userbyid(roleid), pg_get_userbyid(member), bool_or(admin_option),
            bool_and(to_jsonb(m) ->> 'set_option' = 'false' OR rolinherit AND to_jsonb(m) ->> 'inherit_option' = 'false')
        FROM pg_auth_members m JOIN pg_roles r ON r.oid = member GROUP BY 1, 2 ORDER BY 1, 2";
    for [group, member, is_admin, is_limited] in sql::rows(source, memberships).await? {
        let grant = format!("GRANT {} TO {}", identifier(&group), identifier(&member));
        if created.contains(&group)
            && is_limited != "t"
            && (created.contains(&member) || existing.contains(&member))
        {
            texts.push(grant + if is_admin == "t" { " WITH ADMIN OPTION" } else { "" });
        } else if created.contains(&member) {
            remarks.push(format!("This is not carried over: {grant}."));
        }
    }
    let settings =
        "SELECT pg_get_userbyid(setrole), unnest(setconfig) FROM pg_db_role_setting WHERE setdatabase = 0";
    for [role, setting] in
        sql::rows(source, settings).await?.into_iter().filter(|it| created.contains(&it[0]))
    {
        let (name, value) = setting.split_once('=').unwrap_or_default();
        let value = match name {
            "search_path" => {
                sql::list(value.split(',').map(|schema| literal(schema.trim().trim_matches('"'))))
            }
            _ => literal(value),
        };
        texts.push(format!("ALTER ROLE {} SET {} = {value}", identifier(&role), identifier(name)));
    }
    Ok((texts.into_iter().map(|text| Statement::new(Stage::BeforeCopy, text)).collect(), remarks))
}

/// `None` unless the statement is about owners or privileges.
pub fn translate(
    node: &NodeEnum,
    text: &str,
    superusers: &BTreeSet<String>,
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
    Ok(Some(Vec::from_iter((!is_needless).then_some(statement))))
}
