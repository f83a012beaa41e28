//! Takes defaults and checks out of a `CREATE TABLE` or a `CREATE DOMAIN`, so that the rows can come without them.
//!
//! They are cut from the text, so all else stays as `pg_dump` wrote it.

use std::ops::Range;

use anyhow::Result;
use client::Connection;
use pg_query::NodeEnum;
use pg_query::protobuf::{ConstrType, Constraint, Node};

use crate::sql::{self, identifier};

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Default,
    Check,
    Generation,
}

#[derive(Clone)]
pub struct Part {
    pub kind: Kind,
    /// That of the check, or else of the column. It is not quoted.
    pub name: String,
    place: Range<usize>,
}

fn constraints(nodes: &[Node]) -> impl Iterator<Item = &Constraint> {
    nodes.iter().filter_map(|it| match &it.node {
        Some(NodeEnum::Constraint(constraint)) => Some(&**constraint),
        _ => None,
    })
}

/// In the order of the text. Any other statement has none.
pub fn of(statement: &str) -> Result<Vec<Part>> {
    let node = pg_query::parse(statement, 0)?.protobuf.stmts.pop().and_then(|raw| raw.stmt?.node);
    // Each with its column. That is empty for a domain's, and missing for a table's own.
    let (mut all, mut beginnings) = (Vec::new(), Vec::new());
    match &node {
        Some(NodeEnum::CreateDomainStmt(create)) => {
            all.extend(constraints(&create.constraints).map(|it| (it, Some(""))))
        }
        Some(NodeEnum::CreateStmt(create)) => {
            for element in &create.table_elts {
                if let Some(NodeEnum::ColumnDef(column)) = &element.node {
                    all.extend(
                        constraints(&column.constraints).map(|it| (it, Some(column.colname.as_str()))),
                    );
                    beginnings.extend(column.coll_clause.iter().map(|it| it.location));
                }
            }
            all.extend(constraints(&create.table_elts).map(|it| (it, None)));
        }
        _ => {}
    }
    beginnings.extend(all.iter().map(|(constraint, _)| constraint.location));
    let (tokens, mut parts) = (pg_query::scan(statement)?.tokens, Vec::new());
    for (constraint, column) in all {
        let (kind, name) = match (constraint.contype(), column) {
            (ConstrType::ConstrCheck, _) => (Kind::Check, constraint.conname.as_str()),
            (ConstrType::ConstrDefault, Some(column)) => (Kind::Default, column),
            (ConstrType::ConstrGenerated, Some(column)) => (Kind::Generation, column),
            _ => continue,
        };
        let mut depth = 0;
        let next = tokens.iter().filter(|token| token.start > constraint.location).find(|token| {
            let word = &statement[token.start as usize..token.end as usize];
            depth += i32::from(matches!(word, "(" | "[")) - i32::from(matches!(word, ")" | "]"));
            depth < 0 || depth == 0 && (word == "," || beginnings.contains(&token.start))
        });
        let before = &statement[..constraint.location as usize];
        let start = before.trim_end().strip_suffix(',').unwrap_or(before).len();
        let end = next.map_or(statement.len(), |token| token.start as usize);
        parts.push(Part { kind, name: name.into(), place: start..end });
    }
    Ok(parts)
}

/// `parts` are some of the statement's, in their order.
pub fn without(statement: &str, parts: &[Part]) -> String {
    let mut text = statement.to_owned();
    parts.iter().rev().for_each(|part| text.replace_range(part.place.clone(), ""));
    text
}

/// The defaults and checks for which the target refuses `statement`, each with the reason. There are none if it
/// refuses the statement even without them. It leaves the target's transaction as it was.
pub async fn refused(target: &mut Connection, statement: &str) -> Result<Vec<(Part, String)>> {
    let (mut parts, mut refused) = (of(statement)?, Vec::new());
    parts.retain(|part| part.kind != Kind::Generation);
    if parts.is_empty() || sql::try_out(target, &without(statement, &parts)).await?.is_err() {
        return Ok(refused);
    }
    for place in 0..parts.len() {
        let mut others = parts.clone();
        let part = others.remove(place);
        if let Err(error) = sql::try_out(target, &without(statement, &others)).await? {
            refused.push((part, error.to_string()));
        }
    }
    Ok(refused)
}

impl Part {
    /// For a report.
    pub fn subject(&self, statement: &str) -> String {
        let beginning = statement.lines().next().unwrap_or_default().trim_end_matches(" (");
        match self.kind {
            Kind::Check => format!("The check {} in {beginning}", identifier(&self.name)),
            _ if self.name.is_empty() => format!("The default in {beginning}"),
            _ => format!("The default of {} in {beginning}", identifier(&self.name)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_parts_are_cut() {
        let bare = |text| without(text, &of(text).unwrap());
        assert_eq!(
            bare(
                "CREATE TABLE t (\"é\" text[] DEFAULT ARRAY['),', f(1, 2)] NOT NULL, b text DEFAULT 'x' COLLATE \"C\", \
                 CONSTRAINT c CHECK (b <> ','), CONSTRAINT d CHECK (true) NO INHERIT) PARTITION BY LIST (b)"
            ),
            "CREATE TABLE t (\"é\" text[] NOT NULL, b text COLLATE \"C\") PARTITION BY LIST (b)"
        );
        assert_eq!(
            bare("CREATE DOMAIN d AS int NOT NULL DEFAULT f(1) CONSTRAINT c CHECK (VALUE > 0)"),
            "CREATE DOMAIN d AS int NOT NULL "
        );
    }
}
