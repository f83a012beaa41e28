//! Statements as text for a log.

use pg_query::protobuf::Token;
use pg_query::protobuf::a_const::Val;
use types::Result;

use crate::deparse::{Deparsed, deparse};
use crate::walk::walk;
use crate::{Syntax, ast, scan};

/// The statement in the parser's own spelling.
pub fn print(statement: Syntax) -> Result<String> {
    deparse(statement).map(|deparsed| deparsed.text)
}

/// Likewise, with `'…'` for each string.
pub fn print_without_strings(mut statement: Syntax) -> Result<String> {
    // The deparser leaves out the new members of a role, unless they are all that the statement changes.
    if let Syntax::AlterRoleStmt(alter) = &mut statement
        && alter.options.len() > 1
        && let Some(place) = alter
            .options
            .iter()
            .position(|it| matches!(&it.node, Some(Syntax::DefElem(it)) if it.defname == "rolemembers"))
    {
        let members = ast::AlterRoleStmt { options: vec![alter.options.remove(place)], ..alter.clone() };
        let members = print_without_strings(Syntax::AlterRoleStmt(members))?;
        return Ok(format!("{}; {members}", print_without_strings(statement)?));
    }
    walk(&mut statement, &mut |syntax| match syntax {
        Syntax::VariableSetStmt(set)
        | Syntax::AlterRoleSetStmt(ast::AlterRoleSetStmt { setstmt: Some(set), .. })
        | Syntax::AlterDatabaseSetStmt(ast::AlterDatabaseSetStmt { setstmt: Some(set), .. }) => {
            blank_value(set)
        }
        _ => {}
    });
    let Deparsed { text, is_exact } = deparse(statement)?;
    match text.split_once(['\'', '$']) {
        // Nothing tells where the strings of such a text end.
        Some((start, _)) if !is_exact => Ok(format!("{start}…")),
        _ => without_strings(&text),
    }
}

/// The deparser writes the string of a `SET` as a name, unless it is empty.
fn blank_value(set: &mut ast::VariableSetStmt) {
    let is_of_names = ["search_path", "role", "session_authorization"].contains(&set.name.as_str());
    for value in set.args.iter_mut().filter(|_| !is_of_names) {
        if let Some(Syntax::AConst(ast::AConst { val: Some(Val::Sval(text)), .. })) = &mut value.node {
            text.sval.clear();
        }
    }
}

/// `text` without its comments, and with `'…'` for each string.
fn without_strings(text: &str) -> Result<String> {
    let (tokens, mut shown) = (scan(text)?, String::new());
    let ends = tokens.iter().skip(1).map(|next| next.start as usize).chain([text.len()]);
    for (token, end) in governor::paced(&tokens).zip(ends) {
        let written = &text[token.start as usize..end];
        match token.token() {
            Token::Sconst | Token::Usconst => shown.extend(["'…'", &written[written.trim_end().len()..]]),
            Token::SqlComment | Token::CComment => shown.push(' '),
            _ => shown.push_str(written),
        }
    }
    Ok(shown)
}
