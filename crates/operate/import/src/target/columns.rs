//! The columns of one table of the target, and the `COPY` that fills it.
//!
//! Invariant: the importer computes no default that could run anybody's code or use its own rights. A column that the
//! source's rows lack, as after the source has dropped it, gets NULL unless its default is plainly harmless.

use std::borrow::Cow;

use anyhow::{Context, Result};
use client::Connection;
use client::replication::ColumnType;
use pg_query::NodeEnum;
use pg_query::protobuf::Node;

use crate::sql::{self, identifier, literal};

const HARMLESS_CALLS: [&str; 3] = ["now()", "clock_timestamp()", "gen_random_uuid()"];
/// Types with lower oids are built in.
const FIRST_USERS_OID: u32 = 16384;

/// Names are quoted.
pub struct Columns<'a> {
    table: &'a str,
    /// Those that are not generated.
    stored: Vec<Column>,
}

struct Column {
    name: String,
    ty: String,
    /// Its own or its domain's.
    modifier: i32,
    has_domain: bool,
    /// Its type without those two.
    unlimited: String,
}

impl<'a> Columns<'a> {
    pub async fn of(target: &mut Connection, table: &'a str) -> Result<Self> {
        let query = format!(
            "SELECT attname, format_type(atttypid, atttypmod), greatest(atttypmod, typtypmod), typbasetype <> 0,
                    format_type(CASE typbasetype WHEN 0 THEN atttypid ELSE typbasetype END, -1)
               FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
              WHERE attrelid = {}::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum",
            literal(table)
        );
        let column = |[name, ty, modifier, has_domain, unlimited]: [String; 5]| {
            let (name, has_domain) = (identifier(&name), has_domain == "t");
            Ok(Column { name, ty, modifier: modifier.parse()?, has_domain, unlimited })
        };
        Ok(Columns {
            table,
            stored: sql::rows(target, &query).await?.into_iter().map(column).collect::<Result<_>>()?,
        })
    }

    pub fn stored(&self) -> impl Iterator<Item = &String> {
        self.stored.iter().map(|column| &column.name)
    }

    fn named(&self, name: &str) -> Option<&Column> {
        self.stored.iter().find(|column| column.name == name)
    }

    /// If a column has a length or a precision that the source's `given` type does not: its type with and without that.
    pub fn other_limit(&self, name: &str, given: ColumnType) -> Option<[&str; 2]> {
        let column = self.named(name).filter(|column| column.modifier >= 0)?;
        let is_same = given.modifier == column.modifier || column.has_domain && given.oid >= FIRST_USERS_OID;
        (!is_same).then_some([&column.ty, &column.unlimited])
    }

    pub fn types(&self, columns: &[String]) -> Result<Vec<String>> {
        let type_of = |column: &String| {
            let found = self.named(column).map(|it| it.ty.clone());
            found.with_context(|| {
                format!(
                    "the source has a new column {column}. Add it to the target too, and resume the import"
                )
            })
        };
        columns.iter().map(type_of).collect()
    }

    /// The statement and the data that copy in `lines`, which have the `given` columns.
    pub async fn copy<'l>(
        &self,
        target: &mut Connection,
        given: &[String],
        lines: &'l [u8],
    ) -> Result<(String, Cow<'l, [u8]>)> {
        let (statement, ending) = self.statement(target, given).await?;
        Ok((statement, with_ending(lines, &ending)))
    }

    /// That statement, and what each line must end with.
    pub async fn statement(&self, target: &mut Connection, given: &[String]) -> Result<(String, String)> {
        let mut nulled = Vec::new();
        if self.stored().any(|name| !given.contains(name)) {
            nulled = self.with_risky_defaults(target).await?;
            nulled.retain(|name| !given.contains(name));
        }
        let statement =
            format!("COPY {} ({}) FROM STDIN", self.table, sql::list(given.iter().chain(&nulled)));
        Ok((statement, "\t\\N".repeat(nulled.len()) + "\n"))
    }

    async fn with_risky_defaults(&self, target: &mut Connection) -> Result<Vec<String>> {
        let query = format!(
            "SELECT attname, coalesce(pg_get_expr(adbin, adrelid), typdefault, 'NULL')
               FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
              WHERE attrelid = {}::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = ''",
            literal(self.table)
        );
        let rows = sql::rows(target, &query).await?.into_iter();
        Ok(rows.filter(|[_, default]| !is_harmless(default)).map(|[name, _]| identifier(&name)).collect())
    }
}

pub fn with_ending<'l>(lines: &'l [u8], ending: &str) -> Cow<'l, [u8]> {
    match ending {
        "\n" => lines.into(),
        _ => Vec::from_iter(lines.split(|&byte| byte == b'\n')).join(ending.as_bytes()).into(),
    }
}

fn is_harmless(default: &str) -> bool {
    fn is_plain(node: &Node) -> bool {
        match &node.node {
            Some(NodeEnum::SelectStmt(select)) => select.target_list.iter().all(is_plain),
            Some(NodeEnum::ResTarget(output)) => output.val.as_deref().is_some_and(is_plain),
            Some(NodeEnum::TypeCast(cast)) => cast.arg.as_deref().is_some_and(is_plain),
            Some(NodeEnum::AArrayExpr(array)) => array.elements.iter().all(is_plain),
            Some(NodeEnum::AConst(_) | NodeEnum::SqlvalueFunction(_)) => true,
            _ => false,
        }
    }
    let query = pg_query::parse(&format!("SELECT {default}"), 0).ok();
    HARMLESS_CALLS.contains(&default)
        || query.and_then(|mut it| it.protobuf.stmts.pop()?.stmt).is_some_and(|it| is_plain(&it))
}

#[cfg(test)]
mod tests {
    use super::is_harmless;

    #[test]
    fn only_constants_and_the_time_are_harmless_defaults() {
        for default in ["0", "'-1'::integer", "ARRAY[]::text[]", "CURRENT_TIMESTAMP", "now()", "NULL"] {
            assert!(is_harmless(default), "{default}");
        }
        for default in
            ["public.now()", "(public.card())::text", "ARRAY[public.card()]", "nextval('s'::regclass)"]
        {
            assert!(!is_harmless(default), "{default}");
        }
    }
}
