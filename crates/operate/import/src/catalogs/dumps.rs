//! Compares what `pg_dump` says of the two sides, so that no kind of object and no property can be forgotten.
//!
//! Invariant: whatever the source's dump has gained since the import began must be in the target's, and whatever it has
//! lost must not. Only what [`clauses_of`] takes out by name is exempt.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use client::Connection;
use pg_query::NodeEnum;
use pg_query::protobuf::{AlterTableType, ConstrType, CreateStmt, Node, RangeVar};

use crate::Arguments;
use crate::schema::{self, Stage, Statement, checksum};
use crate::source::Table;
use crate::sql::{self, identifier, qualified};

const RECORD: &str = "ledgerline_import.clauses";

/// A statement of a dump, or a part of one.
pub struct Clause {
    /// The quoted name of the table or the sequence that it is about.
    pub relation: Option<String>,
    pub text: String,
}

/// By the checksums of their texts.
pub struct Clauses(BTreeMap<String, Clause>);

impl Clauses {
    /// Without the partitions and all that comes at the switch, which the importer makes from the latest dump.
    pub fn of_source(statements: &[Statement], tables: &[Table]) -> Result<Clauses> {
        let early = statements.iter().filter(|it| it.stage == Stage::BeforeCopy);
        let mut clauses = Clauses::of(&String::from_iter(early.flat_map(|it| [it.text.as_str(), ";\n"])))?;
        let partitions = BTreeSet::from_iter(tables.iter().flat_map(|table| &table.partitions));
        clauses.0.retain(|_, it| !it.relation.as_ref().is_some_and(|name| partitions.contains(name)));
        Ok(clauses)
    }

    fn of(dump: &str) -> Result<Clauses> {
        let mut clauses = BTreeMap::new();
        for raw in pg_query::parse(dump, 0)?.protobuf.stmts {
            let text = schema::text_of(&raw, dump);
            let Some(node) = raw.stmt.and_then(|it| it.node) else { continue };
            let (relation, texts) = clauses_of(node, text)?;
            clauses.extend(
                texts.into_iter().map(|text| (checksum(&text), Clause { relation: relation.clone(), text })),
            );
        }
        Ok(Clauses(clauses))
    }

    /// Within the transaction that creates the schema.
    pub async fn record(&self, target: &mut Connection) -> Result<()> {
        target.run(&format!("CREATE TABLE {RECORD} (checksum text PRIMARY KEY)")).await?;
        for rows in Vec::from_iter(self.0.keys().map(|checksum| format!("('{checksum}')"))).chunks(1000) {
            target.run(&format!("INSERT INTO {RECORD} VALUES {}", sql::list(rows))).await?;
        }
        Ok(())
    }
}

/// The changes of the source's dump that the target's does not show.
#[derive(Default)]
pub struct Unmatched {
    pub gained: Vec<Clause>,
    pub lost: Vec<Clause>,
}

impl Unmatched {
    /// Outside any transaction of the target, whose locks `pg_dump` would wait for.
    pub async fn find(
        arguments: &Arguments,
        source: &mut Connection,
        target: &mut Connection,
        tables: &[Table],
    ) -> Result<Unmatched> {
        if !sql::has_relation(target, RECORD).await? {
            return Ok(Unmatched::default());
        }
        let first = sql::names(target, &format!("TABLE {RECORD}")).await?;
        let statements = schema::dump(source, &arguments.from, tables, None, false).await?;
        let Clauses(mut theirs) = Clauses::of_source(&statements, tables)?;
        if theirs.keys().eq(&first) {
            return Ok(Unmatched::default());
        }
        let mut dump = Err(anyhow::anyhow!("there is no --to"));
        for url in &arguments.to {
            if dump.is_err() {
                dump = schema::pg_dump(url, Vec::new(), false).await;
            }
        }
        let Clauses(ours) =
            Clauses::of(&dump.map_err(|error| error.context("dumping the target's schema"))?)?;
        let mut lost = Vec::new();
        for (checksum, clause) in ours {
            if theirs.remove(&checksum).is_none() && first.contains(&checksum) {
                lost.push(clause);
            }
        }
        theirs.retain(|checksum, _| !first.contains(checksum));
        Ok(Unmatched { gained: theirs.into_values().collect(), lost })
    }
}

/// A statement's relation and clauses. They leave out the expressions, queries and indexes, which the two sides print
/// differently and whose whole text the catalogs' comparison has. They also leave out what only tunes PostgreSQL.
fn clauses_of(statement: NodeEnum, text: &str) -> Result<(Option<String>, Vec<String>)> {
    use AlterTableType::*;
    let whole = |relation| (name_of(relation), vec![text.into()]);
    Ok(match statement {
        NodeEnum::ViewStmt(_) | NodeEnum::CreateTableAsStmt(_) | NodeEnum::IndexStmt(_) => Default::default(),
        NodeEnum::AlterDomainStmt(alter) if alter.def.as_deref().is_some_and(is_in_catalogs) => {
            Default::default()
        }
        // The importer itself sees to owners, privileges, row security and partitions.
        NodeEnum::AlterOwnerStmt(_)
        | NodeEnum::GrantStmt(_)
        | NodeEnum::AlterDefaultPrivilegesStmt(_)
        | NodeEnum::SelectStmt(_) => Default::default(),
        NodeEnum::AlterTableStmt(ref alter) => match &alter.cmds[..] {
            [Node { node: Some(NodeEnum::AlterTableCmd(command)) }] => match command.subtype() {
                AtChangeOwner | AtEnableRowSecurity | AtForceRowSecurity | AtAttachPartition => {
                    Default::default()
                }
                AtAddConstraint | AtColumnDefault => Default::default(),
                _ => whole(&alter.relation),
            },
            _ => whole(&alter.relation),
        },
        NodeEnum::CreateStmt(create) => (name_of(&create.relation), clauses_of_table(create)?),
        NodeEnum::CreateSeqStmt(ref create) => whole(&create.sequence),
        NodeEnum::AlterSeqStmt(ref alter) => whole(&alter.sequence),
        NodeEnum::CreateDomainStmt(mut create) => {
            create.constraints.retain(|it| !is_in_catalogs(it));
            (None, vec![deparse(NodeEnum::CreateDomainStmt(create))?])
        }
        NodeEnum::CreateFunctionStmt(mut create) => {
            create.sql_body = None;
            create.options.retain(|option| {
                !matches!(&option.node, Some(NodeEnum::DefElem(it))
                    if matches!(it.defname.as_str(), "as" | "cost" | "rows" | "parallel"))
            });
            for option in &mut create.options {
                if let Some(NodeEnum::DefElem(option)) = &mut option.node
                    && let Some(Node { node: Some(NodeEnum::VariableSetStmt(setting)) }) =
                        option.arg.as_deref_mut()
                {
                    setting.name.make_ascii_lowercase();
                }
            }
            for parameter in &mut create.parameters {
                if let Some(NodeEnum::FunctionParameter(parameter)) = &mut parameter.node {
                    parameter.defexpr = None;
                }
            }
            (None, vec![deparse(NodeEnum::CreateFunctionStmt(create))?])
        }
        _ => whole(&None),
    })
}

fn deparse(statement: NodeEnum) -> Result<String> {
    Ok(statement.deparse(Default::default())?)
}

/// Each column stands alone, so that one which the target has always written otherwise does not count against the others.
fn clauses_of_table(mut create: CreateStmt) -> Result<Vec<String>> {
    let (mut clauses, mut order) = (Vec::new(), Vec::new());
    create.options.clear();
    for mut element in std::mem::take(&mut create.table_elts).into_iter().filter(|it| !is_in_catalogs(it)) {
        if let Some(NodeEnum::ColumnDef(column)) = &mut element.node {
            column.constraints.retain(|it| !is_in_catalogs(it));
            order.push(identifier(&column.colname));
        }
        let alone = CreateStmt {
            relation: create.relation.clone(),
            table_elts: vec![element],
            oncommit: create.oncommit,
            ..Default::default()
        };
        clauses.push(deparse(NodeEnum::CreateStmt(alone))?);
    }
    create.partspec = None;
    clauses.push(format!("{} with the columns {}", deparse(NodeEnum::CreateStmt(create))?, sql::list(order)));
    Ok(clauses)
}

fn is_in_catalogs(constraint: &Node) -> bool {
    use ConstrType::{ConstrCheck, ConstrDefault, ConstrGenerated, ConstrNotnull};
    matches!(&constraint.node, Some(NodeEnum::Constraint(it))
        if matches!(it.contype(), ConstrCheck | ConstrDefault | ConstrGenerated | ConstrNotnull))
}

fn name_of(relation: &Option<RangeVar>) -> Option<String> {
    relation.as_ref().map(|it| qualified(&it.schemaname, &it.relname))
}
