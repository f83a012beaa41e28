//! Keeps a function from giving anybody more in the target than it did in the source.
//!
//! Owners and privileges may not be carried over. That closes a table, but a new function is open to all, and one that is
//! `SECURITY DEFINER` would run as the user of `--to`. So the statement that creates it comes with those that close it,
//! and they are carried over or refused together.

use anyhow::Result;
use client::Connection;

use crate::sql::{self, IS_USERS, identifier};

/// A function or procedure that is `SECURITY DEFINER`, or that not everybody may call.
pub struct Guarded {
    /// The ways in which `pg_dump` may begin its definition. Which names need quotes depends on its version.
    beginnings: Vec<String>,
    pub signature: String,
    pub is_definer: bool,
    /// As whom it must run, if that is no superuser.
    pub owner: Option<String>,
    kind: &'static str,
    is_public: bool,
}

impl Guarded {
    pub fn is_created_by(&self, text: &str) -> bool {
        self.beginnings.iter().any(|beginning| text.starts_with(beginning))
    }

    pub fn statements(&self, has_rights: bool) -> String {
        let Guarded { kind, signature, owner, .. } = self;
        let change_of_owner = owner
            .iter()
            .filter(|it| !(has_rights && super::roles::is_predefined(it)))
            .map(|owner| format!("; ALTER {kind} {signature} OWNER TO {owner}"));
        let (verb, preposition) =
            if has_rights && self.is_public { ("GRANT", "TO") } else { ("REVOKE", "FROM") };
        format!("{verb} ALL ON {kind} {signature} {preposition} PUBLIC") + &String::from_iter(change_of_owner)
    }
}

pub async fn guarded(source: &mut Connection) -> Result<Vec<Guarded>> {
    let query = format!(
        "SELECT n.nspname, quote_ident(n.nspname), p.proname, quote_ident(p.proname), pg_get_function_arguments(p.oid),
                p.oid::regprocedure, p.prokind, p.prosecdef, CASE WHEN p.prosecdef AND NOT r.rolsuper THEN r.rolname END,
                has_function_privilege('public', p.oid, 'EXECUTE')
           FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace JOIN pg_roles r ON r.oid = p.proowner
          WHERE {IS_USERS} AND p.prokind IN ('f', 'p')
            AND (p.prosecdef OR NOT has_function_privilege('public', p.oid, 'EXECUTE')) ORDER BY 1, 3, 5"
    );
    let mut routines = Vec::new();
    for [schema, bare_schema, name, bare_name, arguments, signature, kind, is_definer, owner, is_public] in
        sql::rows(source, &query).await?
    {
        let kind = if kind == "p" { "PROCEDURE" } else { "FUNCTION" };
        let mut beginnings = Vec::new();
        for schema in [identifier(&schema), bare_schema] {
            let names = [&identifier(&name), &bare_name];
            beginnings.extend(names.map(|name| format!("CREATE {kind} {schema}.{name}({arguments})")));
        }
        let owner = (!owner.is_empty()).then(|| identifier(&owner));
        routines.push(Guarded {
            beginnings,
            signature,
            is_definer: is_definer == "t",
            owner,
            kind,
            is_public: is_public == "t",
        });
    }
    Ok(routines)
}

/// For the report.
pub async fn remarks(source: &mut Connection) -> Result<Vec<String>> {
    let remark = |Guarded { signature, is_definer, owner, .. }| match (is_definer, owner) {
        (false, _) => format!("{signature} is closed to PUBLIC, as in the source."),
        (true, None) => {
            format!("{signature} will run as the user of --to, and is closed until you grant EXECUTE.")
        }
        (true, Some(owner)) => format!(
            "{signature} runs as {owner}, so the target must have that role first. It is closed until you grant EXECUTE."
        ),
    };
    Ok(guarded(source).await?.into_iter().map(remark).collect())
}
