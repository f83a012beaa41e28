//! The source's schema, as statements for the target. `pg_dump` writes them, and PostgreSQL's parser sorts them.
//!
//! Nothing here knows what the target supports. [`trial`] asks it.

pub mod cascades;
pub mod routines;
pub mod trial;

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use client::{Connection, Url};
use pg_query::NodeEnum;
use pg_query::protobuf::{AlterTableStmt, AlterTableType, ConstrType};
use xxhash_rust::xxh3::xxh3_64;

use self::cascades::Owners;
use self::routines::Guarded;
use crate::source::Table;
use crate::sql::{identifier, qualified};
use crate::{SETTINGS, fence, publication};

/// When a statement is run.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Eq, Ord)]
pub enum Stage {
    /// Tables and their indexes. Filling the indexes with the rows is done in parallel, and building them later is not.
    BeforeCopy,
    /// Foreign keys and triggers, whose work the source has done already and sends as changes. Also the checks that
    /// old rows need not pass. None of these reads a row.
    AtSwitch,
    /// What may take long, or depends on the above: the validation of foreign keys, and comments.
    Afterwards,
}

pub struct Statement {
    pub stage: Stage,
    pub text: String,
    /// The text of the statement whose foreign key this one validates.
    validates: Option<String>,
    /// See [`trial::oid_of`].
    creates: Option<String>,
}

impl Statement {
    fn new(stage: Stage, text: impl Into<String>) -> Statement {
        Statement { stage, text: text.into(), validates: None, creates: None }
    }

    pub fn checksum(&self) -> String {
        checksum(&self.text)
    }

    /// Its first line, for a report.
    pub fn summary(&self) -> String {
        let words: Vec<_> = self.text.split_whitespace().collect();
        let line = words.join(" ");
        let end = line.floor_char_boundary(110);
        if end < line.len() { format!("{}…", &line[..end]) } else { line }
    }
}

/// The summaries of a schema's statements, by a checksum of each one's text.
pub type Outline = BTreeMap<String, String>;

/// It also has the file of each partition, because the stream lacks the rows that come or go when one is attached,
/// detached, dropped or truncated.
pub fn outline(statements: &[Statement], tables: &[Table]) -> Outline {
    let files = tables.iter().flat_map(|table| &table.partition_files).map(|it| (checksum(it), it.clone()));
    statements.iter().map(|it| (it.checksum(), it.summary())).chain(files).collect()
}

/// `outline` without the files of its partitions.
pub fn without_files(mut outline: Outline) -> Outline {
    outline.retain(|_, summary| !summary.starts_with("the partition "));
    outline
}

fn checksum(text: &str) -> String {
    format!("{:016x}", xxh3_64(text.as_bytes()))
}

/// A line for each statement that only one of the two has.
pub fn differences(old: &Outline, new: &Outline) -> String {
    let only_in = |label: &str, one: &Outline, other: &Outline| -> String {
        let own = one.iter().filter(|(checksum, _)| !other.contains_key(*checksum));
        own.map(|(_, summary)| format!("\n  {label}: {summary}")).collect()
    };
    only_in("before", old, new) + &only_in("now", new, old)
}

/// In the order in which they are to be run. The schema is that of `snapshot`, or else that of now.
pub async fn dump(
    source: &mut Connection,
    url: &Url,
    tables: &[Table],
    snapshot: Option<&str>,
) -> Result<Vec<Statement>> {
    let (guarded, owners) = (routines::guarded(source).await?, cascades::owners(source).await?);
    // Its own `SET`s are not carried over, so it must write its constants as the importer's sessions read them.
    let options = SETTINGS.map(|(name, value)| format!("-c {name}={}", value.replace(' ', "\\ "))).join(" ");
    let mut pg_dump = tokio::process::Command::new("pg_dump");
    pg_dump.env("PGOPTIONS", options).env("PGAPPNAME", "ledgerline import");
    pg_dump.args(snapshot.map(|snapshot| format!("--snapshot={snapshot}")));
    pg_dump.arg(format!("--exclude-schema={}{}", publication::PREFIX, "[0-9a-f]".repeat(8)));
    pg_dump.envs(url.environment()).args([
        "--exclude-schema=ledgerline_import",
        "--schema-only",
        "--encoding=UTF8",
        "--no-password",
        "--no-owner",
        "--no-privileges",
        "--no-publications",
        "--no-subscriptions",
        "--no-tablespaces",
        "--no-toast-compression",
    ]);
    pg_dump.args(
        tables.iter().flat_map(|table| &table.partitions).map(|name| format!("--exclude-table={name}")),
    );
    let output = pg_dump
        .output()
        .await
        .context("running pg_dump, which must be installed and no older than the source")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    let limits = fence::sequences::original_limits(source).await?.join(";\n");
    translate(&format!("{}\n{limits};", String::from_utf8(output.stdout)?), &guarded, &owners)
}

/// Takes out the two commands for psql, which a recent `pg_dump` puts around its statements. Both have a random key, so
/// no line of a constant is taken for one.
fn without_restriction(dump: &str) -> String {
    let first = dump.lines().find(|line| !line.is_empty() && !line.starts_with("--"));
    let Some(key) = first.and_then(|line| line.strip_prefix("\\restrict ")) else { return dump.into() };
    dump.replace(&format!("\\restrict {key}\n"), "").replace(&format!("\\unrestrict {key}\n"), "")
}

fn translate(dump: &str, guarded: &[Guarded], owners: &Owners) -> Result<Vec<Statement>> {
    let dump = without_restriction(dump);
    let mut statements = Vec::new();
    for raw in pg_query::parse(&dump, 0).context("reading pg_dump's output")?.protobuf.stmts {
        let mut text = dump[raw.stmt_location as usize..][..raw.stmt_len as usize].trim_start();
        while let Some((_, rest)) = text.split_once('\n').filter(|_| text.starts_with("--")) {
            text = rest.trim_start();
        }
        let one = |stage| vec![Statement::new(stage, text)];
        let node = raw.stmt.and_then(|node| node.node).context("an empty statement")?;
        let creates = trial::oid_of(&node);
        let translated = match node {
            NodeEnum::VariableSetStmt(_) | NodeEnum::SelectStmt(_) | NodeEnum::CreateStatsStmt(_) => {
                Vec::new()
            }
            NodeEnum::CreateStmt(mut create) if create.partspec.is_some() => {
                create.partspec = None;
                let text = NodeEnum::CreateStmt(create).deparse(Default::default())?;
                vec![Statement::new(Stage::BeforeCopy, text)]
            }
            NodeEnum::AlterTableStmt(alter) => translate_alteration(&alter, text, owners),
            NodeEnum::CreateFunctionStmt(create) => match guarded.iter().find(|it| it.is_created_by(text)) {
                Some(routine) => {
                    vec![Statement::new(Stage::BeforeCopy, format!("{text}; {}", routine.statements()))]
                }
                None => {
                    // `pg_dump` never writes SECURITY INVOKER.
                    let is_definer = create.options.iter().any(
                        |option| matches!(&option.node, Some(NodeEnum::DefElem(it)) if it.defname == "security"),
                    );
                    ensure!(!is_definer, "this has changed meanwhile, so run the command again: {text}");
                    one(Stage::BeforeCopy)
                }
            },
            NodeEnum::CreateTrigStmt(trigger) if trigger.trigname == fence::TRIGGER => Vec::new(),
            // The name of the one that closes the source begins in the same way.
            NodeEnum::CreateEventTrigStmt(trigger) if trigger.trigname.starts_with(publication::PREFIX) => {
                Vec::new()
            }
            NodeEnum::AlterEventTrigStmt(trigger) if trigger.trigname.starts_with(publication::PREFIX) => {
                Vec::new()
            }
            NodeEnum::CreateTrigStmt(_) => one(Stage::AtSwitch),
            NodeEnum::CommentStmt(_) => one(Stage::Afterwards),
            _ => one(Stage::BeforeCopy),
        };
        statements.extend(translated.into_iter().map(|it| Statement { creates: creates.clone(), ..it }));
    }
    statements.sort_by_key(|statement| statement.stage);
    Ok(statements)
}

/// `pg_dump` makes one change with each statement.
fn translate_alteration(alter: &AlterTableStmt, text: &str, owners: &Owners) -> Vec<Statement> {
    use AlterTableType::*;
    let one = |stage| vec![Statement::new(stage, text)];
    let (Some(table), Some(NodeEnum::AlterTableCmd(command))) =
        (&alter.relation, alter.cmds.first().and_then(|command| command.node.as_ref()))
    else {
        return one(Stage::BeforeCopy);
    };
    match (command.subtype(), command.def.as_ref().and_then(|definition| definition.node.as_ref())) {
        // These tune PostgreSQL's own storage, planner or replication, and change no answer.
        (AtSetStatistics | AtSetStorage | AtSetOptions | AtClusterOn | AtReplicaIdentity, _) => Vec::new(),
        (AtEnableAlwaysTrig, _) if command.name == fence::TRIGGER => Vec::new(),
        (AtEnableTrig | AtDisableTrig | AtEnableAlwaysTrig | AtEnableReplicaTrig, _) => one(Stage::AtSwitch),
        (_, Some(NodeEnum::Constraint(constraint))) if constraint.contype() == ConstrType::ConstrForeign => {
            let (table, name) =
                (qualified(&table.schemaname, &table.relname), identifier(&constraint.conname));
            let change_of_owner = cascades::change_of_owner(owners, &table);
            if constraint.skip_validation {
                return vec![Statement::new(Stage::AtSwitch, format!("{text}{change_of_owner}"))];
            }
            let key = Statement::new(Stage::AtSwitch, format!("{text} NOT VALID{change_of_owner}"));
            let text = format!("ALTER TABLE {table} VALIDATE CONSTRAINT {name}");
            let validation =
                Statement { validates: Some(key.text.clone()), ..Statement::new(Stage::Afterwards, text) };
            vec![key, validation]
        }
        (_, Some(NodeEnum::Constraint(constraint))) if constraint.skip_validation => one(Stage::AtSwitch),
        _ => one(Stage::BeforeCopy),
    }
}

/// Begins a transaction for statements of the schema. As in a dump, a function may name a table that comes later.
pub async fn begin(target: &mut Connection) -> Result<()> {
    target.run("BEGIN; SET LOCAL check_function_bodies = off").await?;
    Ok(())
}
