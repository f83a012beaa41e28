//! The source's schema, as statements for the target. `pg_dump` writes them, and PostgreSQL's parser sorts them.
//!
//! Nothing here knows what the target supports. [`trial`] asks it.

pub mod cascades;
pub mod momentary;
pub mod partitions;
mod parts;
pub mod roles;
pub mod routines;
pub mod trial;
pub mod views;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use client::{Connection, Url};
use pg_query::NodeEnum;
use pg_query::protobuf::{AlterTableStmt, AlterTableType, ConstrType, RawStmt};
use xxhash_rust::xxh3::xxh3_64;

use self::cascades::Owners;
use self::routines::Guarded;
use crate::source::Table;
use crate::sql::{self, identifier, qualified};
use crate::{SETTINGS, fence, publication};

/// Stands among the statements of an import that carries owners and privileges, so that its outline tells.
const WITH_RIGHTS: &str = "SELECT 'with owners and privileges'";

/// A policy is made at the switch. An import that carries privileges also makes it before the copy, with those.
pub const CREATE_POLICY: &str = "CREATE POLICY ";

/// When a statement is run.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Eq, Ord)]
pub enum Stage {
    /// Tables and their indexes. Filling the indexes with the rows is done in parallel, and building them later is not.
    BeforeCopy,
    /// Foreign keys and triggers, whose work the source has done already and sends as changes. Also the checks that
    /// old rows need not pass. None of these reads a row.
    AtSwitch,
    /// What may take long, or depends on the above: the rows of materialized views, the validation of foreign keys, and comments.
    Afterwards,
    /// The validation of a partitioned table's foreign key, which reads the partitions that are not validated by then.
    Last,
}

#[derive(Clone)]
pub struct Statement {
    pub stage: Stage,
    pub text: String,
    /// The text of the statement whose foreign key this one validates, or whose view it fills.
    validates: Option<String>,
    /// See [`trial::oid_of`].
    creates: Option<String>,
    /// What must be run in its place if it is left out.
    substitute: Option<String>,
    /// To close the source revokes such rights, so they cannot be compared.
    is_changed_by_fence: bool,
}

/// What `pg_dump` does not say of the source.
struct Facts<'a> {
    tables: &'a [Table],
    guarded: Vec<Guarded>,
    owners: Owners,
    populated_views: BTreeSet<String>,
    /// Present if owners and privileges are carried over.
    superusers: Option<BTreeSet<String>>,
    database_owner: String,
    lone_generations: Vec<partitions::LoneGeneration>,
    momentary_checks: Vec<momentary::Check>,
}

impl Statement {
    pub fn new(stage: Stage, text: impl Into<String>) -> Statement {
        Statement {
            stage,
            text: text.into(),
            validates: None,
            creates: None,
            substitute: None,
            is_changed_by_fence: false,
        }
    }

    pub fn checksum(&self) -> String {
        checksum(&self.text)
    }

    /// Its first line, for a report.
    pub fn summary(&self) -> String {
        let words: Vec<_> = self.text.split_whitespace().take_while(|word| *word != "PASSWORD").collect();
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
    statements
        .iter()
        .filter(|it| !it.is_changed_by_fence)
        .map(|it| (it.checksum(), it.summary()))
        .chain(files)
        .collect()
}

pub fn has_rights(outline: &Outline) -> bool {
    outline.contains_key(&checksum(WITH_RIGHTS))
}

/// `outline` without the files of its partitions.
pub fn without_files(mut outline: Outline) -> Outline {
    outline.retain(|_, summary| !summary.starts_with("the partition "));
    outline
}

pub fn checksum(text: &str) -> String {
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
    has_rights: bool,
) -> Result<Vec<Statement>> {
    let arguments = Vec::from_iter(snapshot.map(|snapshot| format!("--snapshot={snapshot}")));
    let mut statements = dump_of(source, url, tables, arguments, has_rights).await?;
    statements.splice(..0, has_rights.then(|| Statement::new(Stage::BeforeCopy, WITH_RIGHTS)));
    Ok(statements)
}

async fn dump_of(
    source: &mut Connection,
    url: &Url,
    tables: &[Table],
    arguments: Vec<String>,
    has_rights: bool,
) -> Result<Vec<Statement>> {
    let views =
        sql::rows(source, "SELECT schemaname, matviewname FROM pg_matviews WHERE ispopulated").await?;
    let mut owners = cascades::owners(source).await?;
    owners.retain(|_, owner| !(has_rights && roles::is_predefined(owner)));
    let facts = Facts {
        tables,
        guarded: routines::guarded(source).await?,
        owners,
        momentary_checks: momentary::checks(source).await?,
        lone_generations: partitions::lone_generations(source).await?,
        populated_views: views.iter().map(|[schema, name]| qualified(schema, name)).collect(),
        superusers: Some(roles::superusers(source).await?).filter(|_| has_rights),
        database_owner: roles::database_owner(source).await?,
    };
    let dump = pg_dump(url, arguments, has_rights).await?;
    let limits = fence::sequences::original_limits(source).await?.join(";\n");
    translate(&format!("{dump}\n{limits};"), &facts)
}

/// A schema as `pg_dump` writes it, without the importer's own schemas.
pub async fn pg_dump(url: &Url, arguments: Vec<String>, has_rights: bool) -> Result<String> {
    // Its own `SET`s are not carried over, so it must write its constants as the importer's sessions read them.
    let options = SETTINGS.map(|(name, value)| format!("-c {name}={}", value.replace(' ', "\\ "))).join(" ");
    let mut pg_dump = tokio::process::Command::new("pg_dump");
    pg_dump.env("PGOPTIONS", options).env("PGAPPNAME", "ledgerline import");
    pg_dump.args(arguments).args(["--no-owner", "--no-privileges"].iter().filter(|_| !has_rights));
    pg_dump.arg(format!("--exclude-schema={}{}", publication::PREFIX, "[0-9a-f]".repeat(8)));
    pg_dump.envs(url.environment()).args([
        "--exclude-schema=ledgerline_import",
        "--schema-only",
        "--encoding=UTF8",
        "--no-password",
        "--no-publications",
        "--no-subscriptions",
        "--no-tablespaces",
        "--no-toast-compression",
    ]);

    let output = pg_dump
        .output()
        .await
        .context("running pg_dump, which must be installed and no older than the source")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(without_restriction(&String::from_utf8(output.stdout)?))
}

/// What the target lacks of the source's relations although none of `refused` creates it, each with the reason.
pub async fn omissions(
    source: &mut Connection,
    target: &mut Connection,
    refused: &[(Statement, String)],
) -> Result<Vec<(Statement, String)>> {
    // Of views and sequences, only those that were added to an extension after it was made.
    let query = format!(
        "SELECT n.nspname, c.relname, e.extname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
           LEFT JOIN pg_depend d ON d.classid = c.tableoid AND d.objid = c.oid AND d.deptype = 'e'
           LEFT JOIN pg_extension e ON e.oid = d.refobjid
          WHERE {} AND (c.relkind IN ('r', 'p') OR c.relkind IN ('v', 'm', 'S') AND e.oid IS NOT NULL AND d.xmin <> e.xmin)
          ORDER BY 1, 2",
        sql::IS_USERS
    );
    let mut omissions = Vec::new();
    for [schema, name, extension] in sql::rows(source, &query).await? {
        let name = qualified(&schema, &name);
        let oid = Some(trial::oid_of_relation(&name));
        if refused.iter().all(|(it, _)| it.creates != oid) && !sql::has_relation(target, &name).await? {
            let reason = match extension.as_str() {
                "" => "pg_dump leaves it out".into(),
                _ => format!(
                    "It belongs to the extension {extension}. ALTER EXTENSION … DROP makes it an ordinary one"
                ),
            };
            omissions.push((Statement::new(Stage::BeforeCopy, format!("The relation {name}")), reason));
        }
    }
    for generation in partitions::lone_generations(source).await? {
        let reason = "A partition cannot generate a column that its table does not".into();
        omissions.push((Statement::new(Stage::BeforeCopy, generation.remark()), reason));
    }
    Ok(omissions)
}

/// Takes out the two commands for psql, which a recent `pg_dump` puts around its statements. Both have a random key, so
/// no line of a constant is taken for one.
fn without_restriction(dump: &str) -> String {
    let first = dump.lines().find(|line| !line.is_empty() && !line.starts_with("--"));
    let Some(key) = first.and_then(|line| line.strip_prefix("\\restrict ")) else { return dump.into() };
    dump.replace(&format!("\\restrict {key}\n"), "").replace(&format!("\\unrestrict {key}\n"), "")
}

/// Without the comments before it.
pub fn text_of<'a>(statement: &RawStmt, dump: &'a str) -> &'a str {
    let mut text = dump[statement.stmt_location as usize..][..statement.stmt_len as usize].trim_start();
    while let Some((_, rest)) = text.split_once('\n').filter(|_| text.starts_with("--")) {
        text = rest.trim_start();
    }
    text
}

fn translate(dump: &str, facts: &Facts) -> Result<Vec<Statement>> {
    let mut statements = Vec::from_iter(facts.momentary_checks.iter().flat_map(momentary::Check::statements));
    for raw in pg_query::parse(dump, 0).context("reading pg_dump's output")?.protobuf.stmts {
        let text = text_of(&raw, dump);
        let one = |stage| vec![Statement::new(stage, text)];
        let node = raw.stmt.and_then(|node| node.node).context("an empty statement")?;
        let creates = trial::oid_of(&node);
        if let Some(superusers) = &facts.superusers
            && let Some(translated) = roles::translate(&node, text, superusers, &facts.database_owner)?
        {
            statements.extend(translated);
            continue;
        }
        let translated = match node {
            NodeEnum::VariableSetStmt(_) | NodeEnum::SelectStmt(_) | NodeEnum::CreateStatsStmt(_) => {
                Vec::new()
            }
            NodeEnum::CreateTableAsStmt(create) => {
                let name =
                    create.into.and_then(|into| into.rel).map(|it| qualified(&it.schemaname, &it.relname));
                let refresh = |name| Statement {
                    validates: Some(text.into()),
                    ..Statement::new(Stage::Afterwards, format!("{}{name}", views::REFRESH))
                };
                // Its query would run as the user of `--to`, whoever wrote it.
                let is_due =
                    |name: &String| facts.populated_views.contains(name) && facts.superusers.is_some();
                one(Stage::BeforeCopy).into_iter().chain(name.filter(is_due).map(refresh)).collect()
            }
            NodeEnum::CreateStmt(create)
                if !facts.lone_generations.is_empty() || !facts.momentary_checks.is_empty() =>
            {
                let table =
                    create.relation.map(|it| qualified(&it.schemaname, &it.relname)).unwrap_or_default();
                let mut cut = parts::of(text)?;
                cut.retain(|part| match part.kind {
                    parts::Kind::Generation => facts
                        .lone_generations
                        .iter()
                        .any(|it| it.partition == table && it.column == part.name),
                    parts::Kind::Check => facts.is_momentary(&table, &part.name),
                    parts::Kind::Default => false,
                });
                vec![Statement::new(Stage::BeforeCopy, parts::without(text, &cut))]
            }
            NodeEnum::CreateDomainStmt(create) => {
                let (domain, mut cut) = (trial::dotted(&create.domainname), parts::of(text)?);
                cut.retain(|part| part.kind == parts::Kind::Check && facts.is_momentary(&domain, &part.name));
                vec![Statement::new(Stage::BeforeCopy, parts::without(text, &cut))]
            }
            NodeEnum::AlterDomainStmt(alter) => match alter.def.and_then(|it| it.node) {
                Some(NodeEnum::Constraint(check))
                    if facts.is_momentary(&trial::dotted(&alter.type_name), &check.conname) =>
                {
                    Vec::new()
                }
                Some(NodeEnum::Constraint(check)) if check.skip_validation => {
                    let (domain, name) = (trial::dotted(&alter.type_name), identifier(&check.conname));
                    // The operator may have repeated the migration that added it.
                    let removal = format!("ALTER DOMAIN {domain} DROP CONSTRAINT IF EXISTS {name}");
                    vec![Statement::new(Stage::AtSwitch, format!("{removal}; {text}"))]
                }
                _ => one(Stage::BeforeCopy),
            },
            NodeEnum::CreatePolicyStmt(policy) => {
                let offset = (raw.stmt_location + raw.stmt_len) as usize - text.len();
                let text = match &facts.superusers {
                    Some(superusers) => {
                        roles::translate_policy(&policy, text, offset, superusers, &facts.database_owner)?
                    }
                    None => text.into(),
                };
                let table = policy
                    .table
                    .filter(|_| !policy.permissive)
                    .map(|it| qualified(&it.schemaname, &it.relname));
                let name = identifier(&policy.policy_name);
                let substitute = table
                    .map(|table| format!("CREATE POLICY {name} ON {table} AS RESTRICTIVE USING (false)"));
                vec![Statement { substitute, ..Statement::new(Stage::AtSwitch, text) }]
            }
            NodeEnum::AlterTableStmt(alter) => translate_alteration(&alter, text, facts),
            NodeEnum::CreateFunctionStmt(create) => {
                match facts.guarded.iter().find(|it| it.is_created_by(text)) {
                    Some(routine) => {
                        vec![Statement::new(
                            Stage::BeforeCopy,
                            format!("{text}; {}", routine.statements(facts.superusers.is_some())),
                        )]
                    }
                    None => {
                        // `pg_dump` never writes SECURITY INVOKER.
                        let is_definer = create.options.iter().any(
                        |option| matches!(&option.node, Some(NodeEnum::DefElem(it)) if it.defname == "security"),
                    );
                        ensure!(!is_definer, "this has changed meanwhile, so run the command again: {text}");
                        one(Stage::BeforeCopy)
                    }
                }
            }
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

impl Facts<'_> {
    fn is_momentary(&self, subject: &str, check: &str) -> bool {
        self.momentary_checks.iter().any(|it| it.subject == subject && it.name == check)
    }

    /// It must come with the grants. An importer that carries none may be no superuser, and must not be bound by it.
    fn stage_of_row_security(&self) -> Stage {
        if self.superusers.is_some() { Stage::BeforeCopy } else { Stage::AtSwitch }
    }
}

/// `pg_dump` makes one change with each statement.
fn translate_alteration(alter: &AlterTableStmt, text: &str, facts: &Facts) -> Vec<Statement> {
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
        (AtEnableRowSecurity | AtForceRowSecurity, _) => one(facts.stage_of_row_security()),
        (AtEnableAlwaysTrig, _) if command.name == fence::TRIGGER => Vec::new(),
        (AtEnableTrig | AtDisableTrig | AtEnableAlwaysTrig, _) => one(Stage::AtSwitch),
        (AtEnableReplicaTrig, _) => {
            let (table, name) = (qualified(&table.schemaname, &table.relname), identifier(&command.name));
            let substitute = Some(format!("ALTER TABLE {table} DISABLE TRIGGER {name}"));
            vec![Statement { substitute, ..Statement::new(Stage::AtSwitch, text) }]
        }
        (_, Some(NodeEnum::Constraint(constraint))) if constraint.contype() == ConstrType::ConstrForeign => {
            let (table, name) =
                (qualified(&table.schemaname, &table.relname), identifier(&constraint.conname));
            let change_of_owner = cascades::change_of_owner(&facts.owners, &table);
            if constraint.skip_validation {
                return vec![Statement::new(Stage::AtSwitch, format!("{text}{change_of_owner}"))];
            }
            let key = Statement::new(Stage::AtSwitch, format!("{text} NOT VALID{change_of_owner}"));
            // Only a table that holds rows is validated beside its writers.
            let partitioned = facts.tables.iter().filter(|it| it.name == table && it.is_partitioned);
            let validation = |stage, table| Statement {
                validates: Some(key.text.clone()),
                ..Statement::new(stage, format!("ALTER TABLE {table} VALIDATE CONSTRAINT {name}"))
            };
            let parts = partitioned.flat_map(|it| &it.parts);
            let mut validations = Vec::from_iter(parts.map(|part| validation(Stage::Afterwards, &part.0)));
            validations.push(validation(
                if validations.is_empty() { Stage::Afterwards } else { Stage::Last },
                &table,
            ));
            [key].into_iter().chain(validations).collect()
        }
        (_, Some(NodeEnum::Constraint(check)))
            if facts.is_momentary(&qualified(&table.schemaname, &table.relname), &check.conname) =>
        {
            Vec::new()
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
