//! Shows that two definitions mean the same although their texts differ, by having the source print both.
//!
//! Invariant: the source keeps nothing of it, and runs nobody's code with the importer's rights. Even to read a constant
//! may call a domain's check, so each text is read within a `SECURITY DEFINER` function of its author's.

use anyhow::{Context, Result, bail, ensure};
use client::Connection;
use pg_query::NodeEnum;

use super::Entry;
use crate::sql::{self, identifier, literal};

/// Outside any transaction of the source. The inner error says why the source cannot tell.
pub async fn are_alike(source: &mut Connection, theirs: &Entry, ours: &Entry) -> Result<Result<bool>> {
    if theirs.properties != ours.properties || theirs.code.is_empty() || ours.code.is_empty() {
        return Ok(Ok(false));
    }
    let our_author = if ours.author.is_empty() { &theirs.author } else { &ours.author };
    let compared = async {
        let [theirs, ours] =
            [print(source, theirs, &theirs.author).await?, print(source, ours, our_author).await?];
        Ok(theirs.iter().zip(&ours).any(|(theirs, ours)| theirs == ours))
    };
    match compared.await {
        Err(error) if crate::is_passing(&error) => Err(error),
        verdict => Ok(source.roll_back().await.map(|()| verdict)?),
    }
}

/// Each of these gives the statement that creates the object again, the names that it shows, and its stored tree.
const OF_VIEW: &str = "SELECT 'CREATE TEMPORARY VIEW reprinted AS ' || pg_get_viewdef(ev_class),
        ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = ev_class ORDER BY attnum)::text,
        replace(ev_action::text, concat(':relid ', ev_class, ' '), '')
    FROM pg_rewrite WHERE ev_class = 'pg_temp.reprinted'::regclass";
const OF_ROUTINE: &str = "SELECT pg_get_functiondef(oid), pg_get_function_arguments(oid), prosqlbody::text
    FROM pg_proc WHERE pronamespace = pg_my_temp_schema() AND NOT prosecdef";

/// A tree refers to tables and columns by number. Its aliases, by which the target follows a renaming, mean nothing
/// unless it uses a whole row or returns a record, whose fields they name.
const SPELLING: &str = r"\{ALIAS (\\.|[^}\\])*\}|:resname (\\.|[^ \\])+";
const NAMES_OF_RELATIONS: &str = r":aliasname (\\.|[^ \\])+|\{ALIAS :aliasname (\\.|[^ \\])+ :colnames <>\}";
const POSITIONS: &str = r":(\w*location|stmt_len) -?\d+";

/// The definition as a text, and as a tree.
async fn print(source: &mut Connection, entry: &Entry, author: &str) -> Result<[String; 2]> {
    let view = |query: &str| format!("CREATE TEMPORARY VIEW reprinted AS {query}");
    let (creation, reading, frame) = match parse(&entry.code)? {
        NodeEnum::SelectStmt(_) => (view(&entry.code), OF_VIEW, String::new()),
        NodeEnum::IndexStmt(index) => {
            let table = index.relation.context("an index has no table")?;
            let (expressions, frame) = take_apart(&entry.code)?;
            let outputs =
                sql::list(expressions.iter().enumerate().map(|(place, it)| format!("{it} AS e{place}")));
            let table = sql::qualified(&table.schemaname, &table.relname);
            (view(&format!("SELECT {outputs} FROM {table}")), OF_VIEW, frame)
        }
        NodeEnum::CreateFunctionStmt(_) => (entry.code.clone(), OF_ROUTINE, String::new()),
        _ => bail!("this is no definition: {}", entry.code),
    };
    let printing = format!(
        "SELECT creation, concat(names, regexp_replace(tree, idle, '<>', 'g')) FROM ({reading}) r (creation, names, tree),
            concat('{POSITIONS}', CASE WHEN strpos(tree, ':varattno 0 ') = 0 AND creation !~ 'RETURNS (SETOF )?record'
                THEN '|{SPELLING}' ELSE '|{NAMES_OF_RELATIONS}' END) idle"
    );
    let mut printed = [creation, String::new()];
    // PostgreSQL moves some casts when it reads its own text again, so the second text is final, and the tree made of that.
    for _ in 0..3 {
        printed = create_and_print(source, author, &printed[0], &printing).await?;
    }
    Ok(printed.map(|it| it + &frame))
}

async fn create_and_print(
    source: &mut Connection,
    author: &str,
    creation: &str,
    printing: &str,
) -> Result<[String; 2]> {
    const CREATOR: &str = "pg_temp.create_as_author";
    source
        .run(&format!(
            "BEGIN; SET LOCAL check_function_bodies = off; SET LOCAL client_min_messages = error;
             CREATE FUNCTION {CREATOR}() RETURNS void SECURITY DEFINER LANGUAGE sql AS {}",
            literal(creation)
        ))
        .await?;
    if !author.is_empty() {
        let closed = format!(
            "SELECT current_database() WHERE NOT has_database_privilege({}, current_database(), 'TEMPORARY')",
            literal(author)
        );
        let author = identifier(author);
        for [database] in sql::rows(source, &closed).await? {
            source.run(&format!("GRANT TEMPORARY ON DATABASE {} TO {author}", identifier(&database))).await?;
        }
        source.run(&format!("ALTER FUNCTION {CREATOR}() OWNER TO {author}")).await?;
    }
    source.run(&format!("SELECT {CREATOR}()")).await?;
    let printed = sql::row(source, printing).await?;
    source.roll_back().await?;
    Ok(printed)
}

fn parse(text: &str) -> Result<NodeEnum> {
    let mut statements = pg_query::parse(text, 0)?.protobuf.stmts;
    ensure!(statements.len() == 1, "this is not one statement: {text}");
    statements.pop().and_then(|raw| raw.stmt?.node).context("an empty statement")
}

/// The keys and the condition of a printed index, and all its other words. To create it would read the table.
fn take_apart(index: &str) -> Result<(Vec<&str>, String)> {
    let tokens = pg_query::scan(index)?.tokens;
    let mut words =
        tokens.iter().map(|it| (it.start as usize, &index[it.start as usize..it.end as usize])).peekable();
    let (mut expressions, mut frame) = (Vec::new(), Vec::new());
    let (mut depth, mut lists, mut key) = (0, 0, None);
    while let Some((start, word)) = words.next() {
        let end = start + word.len();
        lists += i32::from(depth == 0 && word == "(");
        depth += i32::from(word == "(") - i32::from(word == ")");
        if let Some(beginning) = key {
            if depth == 1 && !matches!(words.peek(), Some((_, "(" | "."))) && word != "." {
                expressions.push(index[beginning..end].trim());
                key = None;
            }
            continue;
        }
        frame.push(word);
        if (depth, word) == (0, "WHERE") {
            expressions.push(index[end..].trim());
            break;
        }
        key = ((depth, lists) == (1, 1) && matches!(word, "(" | ",")).then_some(end);
    }
    Ok((expressions, frame.join(" ")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_word_of_an_index_is_lost() {
        let index = "CREATE INDEX ON s.t USING btree (a DESC, s.f(b, ',') ops (x = 1, y = 2), ((c + 1))) INCLUDE (d, e) WHERE (a > 0)";
        let (expressions, frame) = take_apart(index).unwrap();
        assert_eq!(expressions, ["a", "s.f(b, ',')", "((c + 1))", "(a > 0)"]);
        assert_eq!(
            frame,
            "CREATE INDEX ON s . t USING btree ( DESC , ops ( x = 1 , y = 2 ) , ) INCLUDE ( d , e ) WHERE"
        );
    }
}
