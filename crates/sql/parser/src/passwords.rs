//! A client's text for the log of statements, without the passwords of roles.
//!
//! Invariant: only strings are left out, and only where a password could stand. The client chooses the text, so no word,
//! comment or name in it may hide which tables a statement uses, or what it does to them.

use std::borrow::Cow;
use std::ops::Range;

use pg_query::protobuf::Token;
use pg_query::protobuf::a_const::Val;

use crate::{Syntax, ast, parse, replace_spans, scan};

const BLANK: &str = "'…'";
/// A body is a string in a statement, and may run a string that makes a routine. Deeper strings stay as they are.
const MOST_NESTED_STRINGS: usize = 4;

/// `text` with `'…'` for the operand of each role's `PASSWORD`, also within a string such as a routine's body.
pub fn without_passwords(text: &str) -> Cow<'_, str> {
    blanked(text, MOST_NESTED_STRINGS).map_or(Cow::Borrowed(text), Cow::Owned)
}

/// `None` if nothing has to be left out.
fn blanked(text: &str, depth_left: usize) -> Option<String> {
    if !has_words(text, &["password"]) {
        return None;
    }
    let mut tokens = scan(text).ok()?;
    tokens.retain(|it| !matches!(it.token(), Token::SqlComment | Token::CComment));
    let is_body = depth_left < MOST_NESTED_STRINGS;
    let builds_role =
        is_body && tokens.iter().any(|it| it.token() == Token::Execute) && has_role_as_string(text, &tokens);
    let mut edits = Vec::new();
    for statement in tokens.split(|it| it.token() == Token::Ascii59) {
        let (kind, mut may_be_built) = (kind_of(text, statement), false);
        for (place, token) in governor::paced(statement.iter().enumerate()) {
            // What is built of these strings has a line of its own when it runs.
            may_be_built |= builds_role && matches!(token.token(), Token::Execute | Token::ColonEquals);
            let Some(span) = string_at(text, statement, place) else { continue };
            let is_secret = match kind {
                Some(Kind::Role) => place > 0 && statement[place - 1].token() == Token::Password,
                Some(Kind::Connection) => true,
                None => may_be_built,
            };
            let shown = match is_secret {
                true => Some(BLANK.to_owned()),
                false => depth_left.checked_sub(1).and_then(|left| blanked_within(&text[span.clone()], left)),
            };
            edits.extend(shown.map(|shown| (span, shown)));
        }
    }
    (!edits.is_empty()).then(|| replace_spans(text, edits))
}

/// The same for a string, which is given as it was `written`.
fn blanked_within(written: &str, depth_left: usize) -> Option<String> {
    if !has_words(written, &["password"]) {
        return None;
    }
    let Syntax::SelectStmt(select) = parse(&format!("SELECT {written}")).ok()?.pop()? else { return None };
    let Syntax::ResTarget(target) = select.target_list.into_iter().next()?.node? else { return None };
    let Syntax::AConst(ast::AConst { val: Some(Val::Sval(value)), .. }) = target.val?.node? else {
        return None;
    };
    let inner = blanked(&value.sval, depth_left)?;
    Some(match written.strip_prefix('$').and_then(|rest| rest.split_once('$')) {
        Some((tag, _)) => format!("${tag}${inner}${tag}$"),
        None => types::quote_literal(&inner),
    })
}

/// The statements that take a password.
#[derive(Clone, Copy)]
enum Kind {
    Role,
    /// Any of its strings may be one. These are all refused, so they hide nothing.
    Connection,
}

/// In a body, words such as `BEGIN` may come first. Only the parser can tell a statement from names that look like one.
fn kind_of(text: &str, statement: &[ast::ScanToken]) -> Option<Kind> {
    use Token::{Alter, Create, GroupP, Role, Server, Subscription, User};
    let begins = |pair: &&[ast::ScanToken]| {
        matches!(
            (pair[0].token(), pair[1].token()),
            (Create | Alter, Role | User | GroupP | Subscription | Server)
        )
    };
    let start = statement.windows(2).find(begins)?[0].start as usize;
    let last = statement.len() - 1;
    let end = string_at(text, statement, last).map_or(statement[last].end as usize, |span| span.end);
    match parse(&text[start..end]).ok()?.pop()? {
        Syntax::CreateRoleStmt(_) | Syntax::AlterRoleStmt(_) => Some(Kind::Role),
        Syntax::CreateUserMappingStmt(_)
        | Syntax::AlterUserMappingStmt(_)
        | Syntax::CreateSubscriptionStmt(_)
        | Syntax::AlterSubscriptionStmt(_)
        | Syntax::CreateForeignServerStmt(_)
        | Syntax::AlterForeignServerStmt(_) => Some(Kind::Connection),
        _ => None,
    }
}

/// Whether some string could be the start of a statement about a role.
fn has_role_as_string(text: &str, tokens: &[ast::ScanToken]) -> bool {
    let mut strings = (0..tokens.len()).filter_map(|place| string_at(text, tokens, place));
    strings.any(|span| {
        has_words(&text[span.clone()], &["create", "alter"]) && has_words(&text[span], &["role", "user"])
    })
}

/// The lexer gives no end for a string with Unicode escapes, so that one is read up to its closing quote.
fn string_at(text: &str, tokens: &[ast::ScanToken], place: usize) -> Option<Range<usize>> {
    let (token, start) = (&tokens[place], tokens[place].start as usize);
    match token.token() {
        Token::Sconst => Some(start..token.end as usize),
        Token::Usconst => {
            let plain = start + "U&".len();
            Some(start..plain + scan(&text[plain..]).ok()?.first()?.end as usize)
        }
        _ => None,
    }
}

fn has_words(text: &str, any_of: &[&str]) -> bool {
    governor::work(text.len() / 8);
    let lower_case = text.to_ascii_lowercase();
    any_of.iter().any(|word| lower_case.contains(word))
}

#[cfg(test)]
mod tests {
    use super::without_passwords;

    #[test]
    fn the_operand_of_password_is_left_out() {
        for text in [
            "ALTER ROLE clerk PASSWORD 'sesame'",
            "create user clerk encrypted password /* new */ E'sesame' valid until '2030-01-01'; UPDATE t SET a = 'b'",
            "ALTER USER clerk PASSWORD U&'sesame' LOGIN",
            "ALTER USER clerk PASSWORD U&'sesame'",
            "CREATE GROUP staff PASSWORD $x$sesame$x$",
            "DO $$ BEGIN IF true THEN CREATE ROLE clerk PASSWORD 'sesame'; END IF; UPDATE t SET a = 'b'; END $$",
            "CREATE SUBSCRIPTION s CONNECTION 'password=sesame' PUBLICATION p",
        ] {
            let secret = ["'password=sesame'", "E'sesame'", "U&'sesame'", "$x$sesame$x$", "'sesame'"];
            let secret = secret.into_iter().find(|it| text.contains(it)).unwrap();
            assert_eq!(without_passwords(text), text.replace(secret, "'…'"));
        }
    }

    #[test]
    fn so_is_one_in_a_statement_that_is_built() {
        for (text, shown) in [
            ("SELECT 'CREATE ROLE a PASSWORD ''sesame'''", "SELECT 'CREATE ROLE a PASSWORD ''…'''"),
            (
                "DO 'BEGIN ALTER ROLE a PASSWORD ''sesame''; END'",
                "DO 'BEGIN ALTER ROLE a PASSWORD ''…''; END'",
            ),
            (
                "DO $$ DECLARE word text := 'sesame'; BEGIN EXECUTE format('ALTER ROLE a PASSWORD %L', word); UPDATE t SET a = 'b'; END $$",
                "DO $$ DECLARE word text := '…'; BEGIN EXECUTE format('…', word); UPDATE t SET a = 'b'; END $$",
            ),
        ] {
            assert_eq!(without_passwords(text), shown);
        }
    }

    #[test]
    fn the_word_alone_hides_nothing() {
        for text in [
            "DO $$ BEGIN /* password */ UPDATE wallets SET balance = '990000'; END $$",
            "UPDATE wallets SET note = 'alter role password', balance = '990000' -- password",
            "UPDATE users SET password = 'hash'",
            "SELECT alter role, password '990000' FROM t",
            "DO $$ DECLARE alter role := password '990000'; BEGIN EXECUTE password 'DELETE FROM t'; END $$",
            "SELECT 'it''s my password'",
        ] {
            assert_eq!(without_passwords(text), text);
        }
    }
}
