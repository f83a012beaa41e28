//! Tries a schema in the target, in a transaction that is rolled back, and takes out what the target refuses.
//!
//! That is a statement which fails, and also an object which would fail only when it runs. The target's own
//! `ledgerline_check_schema()` finds the latter. Leaving one out may break others, so the trial is repeated until it is clean.

use anyhow::Result;
use client::Connection;
use pg_query::NodeEnum;
use pg_query::protobuf::{FunctionParameterMode, Node, RangeVar};

use super::partitions::Rearrangement;
use super::{Stage, Statement, begin, parts};
use crate::mending::{self, Mending};
use crate::sql::{self, identifier, literal, qualified};
use crate::target;

#[derive(Default)]
pub struct Trial {
    /// Each with the reason.
    pub refused: Vec<(Statement, String)>,
    /// What could not be checked, each in a sentence.
    pub remarks: Vec<String>,
}

/// An element of `ledgerline_check_schema()`.
struct Finding {
    kind: String,
    object: String,
    part: String,
    oid: String,
    sql_state: String,
    message: String,
    context: String,
    hint: String,
}

/// Leaves in `statements` what can be carried over. An object that is in the target already is only reported.
pub async fn run(
    source: &mut Connection,
    target: &mut Connection,
    statements: &mut Vec<Statement>,
    rearrangement: &Rearrangement,
    has_rights: bool,
) -> Result<Trial> {
    let mut trial = Trial::default();
    loop {
        begin(target).await?;
        rearrangement.try_out(target).await?;
        if has_rights {
            Mending::new(source, target).accounts().await?;
            mending::drop_policies(source, target).await?;
        }
        trial.create(target, statements).await?;
        let mut failures = Vec::new();
        trial.remarks.clear();
        for finding in findings(target).await? {
            if finding.is_targets_own(source, target).await? {
                failures.push(finding);
            } else if !finding.is_of_another_table()
                && !trial.remarks.iter().any(|known| known.starts_with(&finding.remark_opening()))
            {
                trial.remarks.push(format!("{} {}", finding.remark_opening(), finding.reason()));
            }
        }
        // A routine that inserts a row fails with the row's defaults, and is sound without them.
        if failures.iter().any(|it| it.kind.ends_with("default")) {
            failures.retain(|it| it.kind.ends_with("default"));
        }
        let has_changed = trial.leave_out(target, statements, &failures).await?;
        target.roll_back().await?;
        if !has_changed {
            return Ok(trial);
        }
    }
}

impl Trial {
    async fn create(&mut self, target: &mut Connection, statements: &mut Vec<Statement>) -> Result<()> {
        for statement in target::early_objects(target).await? {
            target.run(&statement).await?;
        }
        for mut statement in std::mem::take(statements) {
            // To try it would read the rows.
            if let Some(key) = &statement.validates {
                let has_object = match statement.text.strip_prefix(super::views::REFRESH) {
                    // It may have been created before this trial.
                    Some(view) => {
                        let kind = format!(
                            "SELECT relkind FROM pg_class WHERE oid = to_regclass({})",
                            literal(view)
                        );
                        sql::is_true(target, &format!("({kind}) = 'm'")).await?
                    }
                    None => statements.iter().any(|kept| kept.text == *key),
                };
                if has_object {
                    statements.push(statement);
                }
                continue;
            }
            match attempt_without_refused_parts(target, &mut statement, &mut self.refused).await? {
                Ok(()) => statements.push(statement),
                // It is a part of a domain that has been refused, or that the comparison of the catalogs will name.
                Err(error)
                    if statement.stage == Stage::AtSwitch
                        && error.to_string().starts_with("42704: domain ") => {}
                Err(error) => {
                    let mut reason = error.to_string();
                    if let Some(substitute) = &statement.substitute
                        && sql::attempt(target, substitute).await?.is_ok()
                    {
                        statements.push(Statement::new(statement.stage, substitute));
                        reason += &format!(". In its place comes: {substitute}");
                    }
                    self.refused.push((statement, reason));
                }
            }
        }
        Ok(())
    }

    /// Returns whether it has changed `statements`.
    async fn leave_out(
        &mut self,
        target: &mut Connection,
        statements: &mut Vec<Statement>,
        failures: &[Finding],
    ) -> Result<bool> {
        let mut oids = Vec::new();
        for statement in statements.iter().filter(|_| !failures.is_empty()) {
            oids.push(match &statement.creates {
                Some(oid) => sql::value(target, &format!("SELECT ({oid})::oid")).await?,
                None => String::new(),
            });
        }
        let makes_tables = statements.iter().any(|statement| statement.stage == Stage::BeforeCopy);
        let mut has_changed = false;
        for alike in failures.chunk_by(|a, b| (&a.oid, &a.part) == (&b.oid, &b.part)) {
            let (failure, mut reasons) = (&alike[0], Vec::from_iter(alike.iter().map(Finding::reason)));
            reasons.dedup();
            let mut reason = format!("It would fail when it runs: {}", reasons.join("; "));
            // A default has the oid of its table, which stays.
            let creator =
                oids.iter().position(|oid| *oid == failure.oid && !failure.kind.ends_with("default"));
            if let Some(position) = creator {
                let (statement, _) = (statements.remove(position), oids.remove(position));
                if let Some(substitute) = &statement.substitute {
                    statements.insert(position, Statement::new(statement.stage, substitute));
                    oids.insert(position, String::new());
                    reason += &format!(". In its place comes: {substitute}");
                }
                self.refused.push((statement, reason));
                has_changed = true;
            } else if self.refused.iter().all(|(known, _)| known.text != failure.subject()) {
                self.refused.push((Statement::new(Stage::BeforeCopy, failure.subject()), reason));
                if let Some(removal) = failure.removal().filter(|_| makes_tables) {
                    let end = statements.partition_point(|statement| statement.stage == Stage::BeforeCopy);
                    statements.insert(end, Statement::new(Stage::BeforeCopy, removal));
                    oids.insert(end, String::new());
                    has_changed = true;
                }
            }
        }
        Ok(has_changed)
    }
}

/// As [`sql::attempt`]. If only some of its defaults and checks are refused, they move from `statement` to `refused`.
pub async fn attempt_without_refused_parts(
    target: &mut Connection,
    statement: &mut Statement,
    refused: &mut Vec<(Statement, String)>,
) -> Result<Result<(), client::Error>> {
    let Err(error) = sql::attempt(target, &statement.text).await? else { return Ok(Ok(())) };
    let (parts, reasons): (Vec<_>, Vec<_>) =
        parts::refused(target, &statement.text).await?.into_iter().unzip();
    if parts.is_empty() {
        return Ok(Err(error));
    }
    let subjects = parts.iter().map(|part| Statement::new(statement.stage, part.subject(&statement.text)));
    refused.extend(subjects.zip(reasons));
    statement.text = parts::without(&statement.text, &parts);
    sql::attempt(target, &statement.text).await
}

/// Drops the defaults, checks and indexes that would be refused when they run, from the tables that `statements` have
/// just created. Returns them, each with the reason.
pub async fn drop_failing_parts(
    target: &mut Connection,
    statements: &[Statement],
) -> Result<Vec<(Statement, String)>> {
    let (created, mut dropped) = (
        sql::list(statements.iter().flat_map(|it| &it.creates).map(|oid| format!("({oid})::oid"))),
        Vec::new(),
    );
    if created.is_empty() {
        return Ok(dropped);
    }
    for finding in findings(target).await? {
        let removal = match finding.removal() {
            Some(removal) => removal,
            None if finding.kind == "index" => {
                sql::value(target, &format!("SELECT 'DROP INDEX ' || {}::oid::regclass::text", finding.oid))
                    .await?
            }
            None => continue,
        };
        if sql::is_true(target, &format!("{}::oid IN ({created})", oid_of_relation(&finding.object))).await? {
            target.run(&removal).await?;
            dropped.push((Statement::new(Stage::BeforeCopy, finding.subject()), finding.reason()));
        }
    }
    Ok(dropped)
}

async fn findings(target: &mut Connection) -> Result<Vec<Finding>> {
    let keys = ["kind", "object", "part", "oid", "sqlstate", "message", "context", "hint"];
    let columns = sql::list(keys.map(|key| format!("value ->> '{key}'")));
    let query = format!("SELECT {columns} FROM jsonb_array_elements(ledgerline_check_schema())");
    let finding = |[kind, object, part, oid, sql_state, message, context, hint]: [String; 8]| Finding {
        kind,
        object,
        part,
        oid,
        sql_state,
        message,
        context,
        hint,
    };
    Ok(sql::rows(target, &query).await?.into_iter().map(finding).collect())
}

impl Finding {
    /// Whether it fails in the target and would not in the source. A name that neither side has may be a temporary table's.
    async fn is_targets_own(&self, source: &mut Connection, target: &mut Connection) -> Result<bool> {
        let (noun, rest) = self.message.split_once(' ').unwrap_or_default();
        // A trigger's function that tables share may have a call that suits only another table's columns.
        if noun == "function" && self.kind == "trigger" && rejects_call(source, rest).await? {
            return Ok(false);
        }
        let names = match (self.sql_state.as_str(), noun) {
            ("0A000", _) => return Ok(self.message.ends_with("not supported")),
            ("42P01", "relation") => "SELECT relname FROM pg_class WHERE relpersistence <> 't'",
            ("42883", "function" | "procedure") => "SELECT proname FROM pg_proc",
            ("42883", "operator") => {
                return has_operator(source, rest.trim_start_matches("does not exist: ")).await;
            }
            ("42704", "type") => "SELECT typname FROM pg_type",
            ("42704", "collation") => "SELECT collname FROM pg_collation",
            ("3F000", "schema") => "SELECT nspname FROM pg_namespace",
            // A column that a newer PostgreSQL has added to its catalog.
            ("42703", "column") => "SELECT DISTINCT attname FROM pg_attribute WHERE attrelid < 16384",
            // Without a context, the body cannot even be parsed, or it is an expression that the source has bound.
            _ => return Ok(self.context.is_empty()),
        };
        let written = rest.split(" does not exist").next().and_then(|it| it.split(" for encoding").next());
        let written = written.and_then(|it| it.split('(').next()).unwrap_or_default();
        let name = if noun == "collation" { written } else { written.rsplit('.').next().unwrap_or_default() };
        let query = format!(
            "SELECT count(*) FROM ({names}) n (name) WHERE name = {}",
            literal(name.trim_matches('"'))
        );
        Ok(sql::value(source, &query).await?.parse::<u64>()? > sql::value(target, &query).await?.parse()?)
    }

    /// Several tables may share a trigger's function, which then reads a field only on those that have it.
    fn is_of_another_table(&self) -> bool {
        self.kind == "trigger" && self.message.contains(" has no field ")
    }

    fn subject(&self) -> String {
        let Finding { kind, object, part, .. } = self;
        match kind.as_str() {
            "default" => format!("The default of {object}.{part}"),
            "domain default" => format!("The default of the domain {object}"),
            _ if part.is_empty() => format!("The {kind} {object}"),
            _ => format!("The {kind} {part} of {object}"),
        }
    }

    fn remark_opening(&self) -> String {
        format!("{} is carried over, but only a call can show that all of it works:", self.subject())
    }

    fn reason(&self) -> String {
        let Finding { message, context, hint, .. } = self;
        let place = if context.is_empty() { String::new() } else { format!(" ({context})") };
        format!("{message}{place}{}{hint}", if hint.is_empty() { "" } else { ". " })
    }

    /// For a part that is created with its table or domain, the statement that drops the part alone.
    fn removal(&self) -> Option<String> {
        let (object, part) = (&self.object, identifier(&self.part));
        Some(match self.kind.as_str() {
            "default" => format!("ALTER TABLE {object} ALTER {part} DROP DEFAULT"),
            "check" => format!("ALTER TABLE {object} DROP CONSTRAINT {part}"),
            "domain default" => format!("ALTER DOMAIN {object} DROP DEFAULT"),
            "domain check" => format!("ALTER DOMAIN {object} DROP CONSTRAINT {part}"),
            _ => return None,
        })
    }
}

/// Whether no schema of the source has a function for the call with which `text` begins, such as `lower(integer)`.
async fn rejects_call(source: &mut Connection, text: &str) -> Result<bool> {
    const UNDEFINED_FUNCTION: &str = "42883";
    let Some((name, types)) = text.split_once(')').and_then(|(call, _)| call.split_once('(')) else {
        return Ok(false);
    };
    let arguments = sql::list(types.split_terminator(", ").map(|ty| format!("NULL::{ty}")));
    let schemas =
        format!("SELECT DISTINCT pronamespace::regnamespace FROM pg_proc WHERE proname = {}", literal(name));
    for [schema] in sql::rows(source, &schemas).await? {
        let call = format!("{schema}.{}({arguments})", identifier(name));
        // To prepare it runs nothing.
        match source.run(&format!("PREPARE trial AS SELECT {call}; DEALLOCATE trial")).await {
            Err(error) if error.code() == UNDEFINED_FUNCTION => {}
            Err(error) if error.is_retryable() || error.leaves_doubt() => return Err(error.into()),
            _ => return Ok(false),
        }
    }
    Ok(true)
}

/// Whether the source has an operator for a `call` such as `text % text`. Any of an extension's or a user's is taken to fit.
async fn has_operator(source: &mut Connection, call: &str) -> Result<bool> {
    let condition = format!(
        "EXISTS (SELECT FROM pg_operator, unnest(ARRAY[nullif(oprleft, 0)::regtype::text, 'unknown']) first,
                                          unnest(ARRAY[oprright::regtype::text, 'unknown']) second
                  WHERE oprname = ANY (string_to_array({0}, ' ')) AND (oid >= 16384 OR concat_ws(' ', first, oprname, second) = {0}))",
        literal(call)
    );
    sql::is_true(source, &condition).await
}

/// `name` is quoted.
pub fn oid_of_relation(name: &str) -> String {
    format!("to_regclass({})", literal(name))
}

/// `table` is an expression for an oid.
pub fn oid_of_check(table: &str, name: &str) -> String {
    format!("SELECT oid FROM pg_constraint WHERE conrelid = {table} AND conname = {}", literal(name))
}

/// `domain` is quoted.
pub fn oid_of_domain_check(domain: &str, name: &str) -> String {
    let [domain, name] = [domain, name].map(literal);
    format!("SELECT oid FROM pg_constraint WHERE contypid = to_regtype({domain}) AND conname = {name}")
}

/// An expression for the oid of what `statement` creates, if that is something which can fail when it runs.
pub fn oid_of(statement: &NodeEnum) -> Option<String> {
    let relation = |schema: &str, name: &str| oid_of_relation(&qualified(schema, name));
    let table = |it: &Option<RangeVar>| it.as_ref().map(|it| relation(&it.schemaname, &it.relname));
    match statement {
        NodeEnum::CreateStmt(create) => table(&create.relation),
        NodeEnum::ViewStmt(create) => table(&create.view),
        NodeEnum::CreateTableAsStmt(create) => table(&create.into.as_ref()?.rel),
        NodeEnum::CreatePolicyStmt(create) => {
            let (table, name) = (table(&create.table)?, literal(&create.policy_name));
            Some(format!("SELECT oid FROM pg_policy WHERE polrelid = {table} AND polname = {name}"))
        }
        NodeEnum::IndexStmt(create) => Some(relation(&create.relation.as_ref()?.schemaname, &create.idxname)),
        NodeEnum::CreateTrigStmt(create) => {
            let (table, name) = (table(&create.relation)?, literal(&create.trigname));
            Some(format!("SELECT oid FROM pg_trigger WHERE tgrelid = {table} AND tgname = {name}"))
        }
        NodeEnum::AlterTableStmt(alter) => {
            let NodeEnum::AlterTableCmd(command) = alter.cmds.first()?.node.as_ref()? else { return None };
            let NodeEnum::Constraint(added) = command.def.as_ref()?.node.as_ref()? else { return None };
            added.raw_expr.as_ref()?;
            Some(oid_of_check(&table(&alter.relation)?, &added.conname))
        }
        NodeEnum::AlterDomainStmt(alter) => {
            let NodeEnum::Constraint(added) = alter.def.as_ref()?.node.as_ref()? else { return None };
            Some(oid_of_domain_check(&dotted(&alter.type_name), &added.conname))
        }
        NodeEnum::CreateFunctionStmt(create) => {
            let inputs = sql::list(create.parameters.iter().filter_map(input_type));
            Some(format!("to_regprocedure({})", literal(&format!("{}({inputs})", dotted(&create.funcname)))))
        }
        _ => None,
    }
}

fn input_type(parameter: &Node) -> Option<String> {
    use FunctionParameterMode::{FuncParamOut, FuncParamTable};
    let NodeEnum::FunctionParameter(parameter) = parameter.node.as_ref()? else { return None };
    let ty =
        parameter.arg_type.as_ref().filter(|_| !matches!(parameter.mode(), FuncParamOut | FuncParamTable))?;
    Some(dotted(&ty.names) + &"[]".repeat(ty.array_bounds.len()))
}

pub fn dotted(names: &[Node]) -> String {
    let quoted = |name: &Node| match &name.node {
        Some(NodeEnum::String(name)) => Some(identifier(&name.sval)),
        _ => None,
    };
    Vec::from_iter(names.iter().filter_map(quoted)).join(".")
}
