//! Gives a table of the target the partitions that it has in the source now.
//!
//! Rows are copied, followed and compared through their partitioned table. So the partitions need agree only when a row
//! finds none, when a copy begins, and at the cut-over.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use client::{Connection, Url};
use pg_query::NodeEnum;

use super::{Stage, Statement, begin, dump_of, trial};
use crate::source::Table;
use crate::sql::{self, IS_USERS, identifier, literal, qualified};
use crate::target;

/// What would make the two sides agree, were it not for the rows.
#[derive(Default)]
pub struct Rearrangement {
    dropped: Vec<String>,
    /// The default partitions that stay. They may hold rows that belong in a new partition.
    defaults: Vec<String>,
    missing: Vec<String>,
    creation: Creation,
    /// These empty and attach the tables that the target has already, so that the views of those can stay.
    attachments: Vec<String>,
}

#[derive(PartialEq)]
struct Partition {
    parent: String,
    bound: String,
    key: String,
}

type Tree = BTreeMap<String, Partition>;

/// All below `root`, by name.
async fn tree(connection: &mut Connection, root: &str) -> Result<Tree> {
    let query = format!(
        "SELECT n.nspname, c.relname, pn.nspname, p.relname, pg_get_expr(c.relpartbound, c.oid), pg_get_partkeydef(c.oid)
         FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_inherits i ON i.inhrelid = c.oid
         JOIN pg_class p ON p.oid = i.inhparent JOIN pg_namespace pn ON pn.oid = p.relnamespace
         WHERE c.relkind IN ('r', 'p') AND pg_partition_root(c.oid) = to_regclass({})",
        literal(root)
    );
    let partition = |[schema, name, parent_schema, parent, bound, key]: [String; 6]| {
        (qualified(&schema, &name), Partition { parent: qualified(&parent_schema, &parent), bound, key })
    };
    Ok(sql::rows_in_utc(connection, &query).await?.into_iter().map(partition).collect())
}

fn stays(name: &String, wanted: &Tree, present: &Tree) -> bool {
    std::iter::successors(present.get_key_value(name), |it| present.get_key_value(&it.1.parent))
        .all(|(name, it)| wanted.get(name) == Some(it))
}

/// The uppermost of the partitions that must go.
fn surplus(wanted: &Tree, present: &Tree) -> Vec<String> {
    let goes = |(name, it): &(&String, &Partition)| {
        !stays(name, wanted, present) && stays(&it.parent, wanted, present)
    };
    present.iter().filter(goes).map(|(name, _)| name.clone()).collect()
}

/// Within a transaction. Their rows are lost.
pub async fn drop_surplus(source: &mut Connection, target: &mut Connection, table: &Table) -> Result<()> {
    let (wanted, present) = (tree(source, &table.name).await?, tree(target, &table.name).await?);
    drop_all(target, &surplus(&wanted, &present)).await
}

async fn drop_all(target: &mut Connection, names: &[String]) -> Result<()> {
    for name in names {
        let dropped = target.run(&format!("DROP TABLE IF EXISTS {name}")).await;
        dropped.with_context(|| {
            format!("dropping the partition {name}, which the source has dropped, renamed or moved")
        })?;
    }
    Ok(())
}

/// The statement that gives `child` the checks of `parent`, which it must have got at the source before it was attached.
fn copy_missing_checks(parent: &str, child: &str) -> String {
    let [parent, child] = [parent, child].map(literal);
    let block = format!(
        "DECLARE missing record; BEGIN
           FOR missing IN SELECT conname, pg_get_constraintdef(oid) AS definition FROM pg_constraint
             WHERE conrelid = {parent}::regclass AND contype = 'c'
               AND conname NOT IN (SELECT conname FROM pg_constraint WHERE conrelid = {child}::regclass)
           LOOP
             EXECUTE format('ALTER TABLE %s ADD CONSTRAINT %I %s', {child}, missing.conname, missing.definition);
           END LOOP;
         END"
    );
    format!("DO {}", literal(&block))
}

impl Rearrangement {
    pub async fn of(
        source: &mut Connection,
        target: &mut Connection,
        url: &Url,
        tables: &[&Table],
    ) -> Result<Self> {
        let mut change = Self::default();
        for Table { name: root, .. } in tables.iter().filter(|table| table.is_partitioned) {
            if !sql::is_true(
                target,
                &format!("pg_get_partkeydef(to_regclass({})) IS NOT NULL", literal(root)),
            )
            .await?
            {
                continue;
            }
            let (wanted, present) = (tree(source, root).await?, tree(target, root).await?);
            if wanted == present {
                continue;
            }
            let is_kept = |name: &String| present.contains_key(name) && stays(name, &wanted, &present);
            change.dropped.extend(surplus(&wanted, &present));
            let existing = target::tables(target).await?;
            for (name, Partition { parent, bound, key }) in &wanted {
                if is_kept(name) {
                    change.defaults.extend((bound == "DEFAULT").then(|| name.clone()));
                } else if existing.get(name) == Some(&None) && key.is_empty() {
                    let checks = copy_missing_checks(parent, name);
                    change.attachments.push(format!(
                        "TRUNCATE {name}; {checks}; ALTER TABLE {parent} ATTACH PARTITION {name} {bound}"
                    ));
                } else {
                    change.dropped.extend((existing.get(name) == Some(&None)).then(|| name.clone()));
                    change.missing.push(name.clone());
                }
            }
        }
        change.creation = Creation::of(source, target, url, &change.missing).await?;
        Ok(change)
    }

    fn is_empty(&self) -> bool {
        self.dropped.is_empty() && self.missing.is_empty() && self.attachments.is_empty()
    }

    /// Within a transaction. The rows of the partitions that go are lost. Returns what it has left out, in sentences.
    pub async fn make(&self, target: &mut Connection) -> Result<Vec<String>> {
        drop_all(target, &self.dropped).await?;
        let remarks = self.creation.make(target).await?;
        for statements in &self.attachments {
            target.run(statements).await.with_context(|| statements.clone())?;
        }
        Ok(remarks)
    }

    /// Within a transaction that is rolled back. The importer that follows may have made the change meanwhile.
    pub async fn try_out(&self, target: &mut Connection) -> Result<Vec<String>> {
        drop_all(target, &self.missing).await?;
        for name in &self.defaults {
            target.run(&format!("TRUNCATE {name} CASCADE")).await?;
        }
        self.make(target).await
    }

    /// As [`Self::try_out`], for the one table that it was made for. Also returns whether that has kept all its rows.
    pub async fn rehearse(&self, target: &mut Connection, table: &str) -> Result<(Vec<String>, bool)> {
        if self.is_empty() {
            return Ok((Vec::new(), true));
        }
        for emptied in [&[], &self.defaults[..]] {
            target.run("SAVEPOINT moving").await?;
            match self.make_around_rows(target, table, emptied).await {
                Ok(remarks) => {
                    target.run("RELEASE moving").await?;
                    return Ok((remarks, true));
                }
                Err(error) if crate::is_passing(&error) => return Err(error),
                Err(_) => target.run("ROLLBACK TO moving; RELEASE moving").await?,
            };
        }
        Ok((self.try_out(target).await?, false))
    }

    /// Within a transaction. It leaves `table` with the rows that it has. Those of `emptied` are put in anew.
    async fn make_around_rows(
        &self,
        target: &mut Connection,
        table: &str,
        emptied: &[String],
    ) -> Result<Vec<String>> {
        const ASIDE: &str = "ledgerline_import.moved_rows";
        target::drop_early_objects(target).await?;
        let columns = sql::list(target::Columns::of(target, table).await?.stored());
        target.run(&format!("CREATE TABLE {ASIDE} AS SELECT {columns} FROM {table} WITH NO DATA")).await?;
        for partition in self.dropped.iter().chain(emptied) {
            target.run(&format!("INSERT INTO {ASIDE} SELECT {columns} FROM {partition}")).await?;
            target.run(&format!("TRUNCATE {partition}")).await?;
        }
        // A cut-over may have detached one meanwhile. From here on, that would conflict with this commit.
        let existing = target::tables(target).await?;
        let takes_a_table =
            !self.attachments.is_empty() || self.dropped.iter().any(|name| existing.get(name) == Some(&None));
        ensure!(!takes_a_table, "another table would lose its rows");
        let remarks = self.make(target).await?;
        target
            .run(&format!("INSERT INTO {table} ({columns}) OVERRIDING SYSTEM VALUE SELECT * FROM {ASIDE}"))
            .await?;
        target.run(&format!("DROP TABLE {ASIDE}")).await?;
        Ok(remarks)
    }
}

/// The statements that create some of the source's tables or partitions.
#[derive(Default)]
pub struct Creation(Vec<Statement>);

impl Creation {
    pub async fn of(
        source: &mut Connection,
        target: &mut Connection,
        url: &Url,
        names: &[String],
    ) -> Result<Self> {
        if names.is_empty() {
            return Ok(Self::default());
        }
        let has_rights = super::has_rights(&crate::state::load_outline(target).await?);
        let options = names.iter().map(|name| format!("--table={name}")).collect();
        let versions = format!(
            "SELECT xmin FROM pg_class WHERE oid IN ({}) ORDER BY oid",
            sql::list(names.iter().map(|name| trial::oid_of_relation(name)))
        );
        let before = sql::rows::<1>(source, &versions).await?;
        let dumped = dump_of(source, url, &[], options, has_rights).await;
        if before.len() < names.len() || sql::rows(source, &versions).await? != before {
            return Err(crate::passing("a partition of the source has changed while it was read"));
        }
        let mut statements = dumped?;
        // The parent has its indexes already. A table that is attached with the like of them keeps those, and else gets new ones.
        statements.retain(|it| it.stage == Stage::BeforeCopy && !it.text.starts_with("ALTER INDEX"));
        statements.sort_by_key(Self::is_attachment);
        Ok(Creation(statements))
    }

    fn is_attachment(statement: &Statement) -> bool {
        attachment(&statement.text).is_some()
    }

    /// Within a transaction. Rows must find their place, so it leaves out whatever else is refused, and returns that in sentences.
    pub async fn make(&self, target: &mut Connection) -> Result<Vec<String>> {
        let mut refused = Vec::new();
        for mut statement in self.0.iter().cloned() {
            if let Some([parent, partition]) = attachment(&statement.text) {
                pass_on_checks(target, &parent, &partition).await?;
            }
            let outcome = trial::attempt_without_refused_parts(target, &mut statement, &mut refused).await?;
            let is_table =
                ["CREATE TABLE", "CREATE UNLOGGED"].iter().any(|it| statement.text.starts_with(it));
            match outcome {
                Err(error) if !is_table && !Self::is_attachment(&statement) => {
                    refused.push((statement, error.to_string()))
                }
                outcome => outcome.with_context(|| statement.summary())?,
            }
        }
        refused.extend(trial::drop_failing_parts(target, &self.0).await?);
        // A role may be as new as the partition. Both it and its rights come with the switch.
        refused.retain(|(it, _)| !it.text.starts_with("GRANT ") && !it.text.contains(" OWNER TO "));
        Ok(refused
            .iter()
            .map(|(it, reason)| format!("This is not carried over: {} ({reason}).", it.summary()))
            .collect())
    }
}

/// The table and the partition, if `statement` attaches one.
fn attachment(statement: &str) -> Option<[String; 2]> {
    let node = pg_query::parse(statement, 0).ok()?.protobuf.stmts.pop()?.stmt?.node?;
    let NodeEnum::AlterTableStmt(mut alter) = node else { return None };
    let NodeEnum::AlterTableCmd(command) = alter.cmds.pop()?.node? else { return None };
    let NodeEnum::PartitionCmd(partition) = command.def?.node? else { return None };
    Some([alter.relation?, partition.name?].map(|it| qualified(&it.schemaname, &it.relname)))
}

/// To be attached, a partition needs its table's checks as the target spells them. The operator may have added some.
async fn pass_on_checks(target: &mut Connection, parent: &str, partition: &str) -> Result<()> {
    let [wanted, present] = [parent, partition].map(|table| {
        let oid = trial::oid_of_relation(table);
        format!("SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = {oid} AND contype = 'c'")
    });
    for [name, definition] in sql::rows(target, &format!("{wanted} EXCEPT {present}")).await? {
        let name = identifier(&name);
        target.run(&format!("ALTER TABLE {partition} DROP CONSTRAINT IF EXISTS {name}")).await?;
        target.run(&format!("ALTER TABLE {partition} ADD CONSTRAINT {name} {definition}")).await?;
    }
    Ok(())
}

#[derive(PartialEq)]
pub enum Outcome {
    Unchanged,
    Rearranged,
    /// As when the target has rows of a partition that the source has dropped.
    Impossible,
}

/// Makes the partitions agree, if the table can keep its rows and takes none from another.
pub async fn rearrange(
    source: &mut Connection,
    target: &mut Connection,
    url: &Url,
    table: &Table,
) -> Result<Outcome> {
    let change = Rearrangement::of(source, target, url, &[table]).await?;
    if change.is_empty() {
        return Ok(Outcome::Unchanged);
    }
    for emptied in [&[], &change.defaults[..]] {
        let commit = async {
            begin(target).await?;
            let remarks = change.make_around_rows(target, &table.name, emptied).await?;
            target.run("COMMIT").await?;
            remarks.iter().for_each(|remark| eprintln!("{remark}"));
            anyhow::Ok(())
        };
        match commit.await {
            Ok(()) => return Ok(Outcome::Rearranged),
            Err(error) if crate::is_passing(&error) => return Err(error),
            Err(_) => target.roll_back().await?,
        }
    }
    Ok(Outcome::Impossible)
}

/// A column that a partition generates and its table does not, as PostgreSQL allows before version 16.
pub struct LoneGeneration {
    pub partition: String,
    /// It is not quoted.
    pub column: String,
}

impl LoneGeneration {
    pub fn remark(&self) -> String {
        format!(
            "{} of {} keeps its values, but is no longer generated",
            identifier(&self.column),
            self.partition
        )
    }
}

pub async fn lone_generations(source: &mut Connection) -> Result<Vec<LoneGeneration>> {
    let query = format!(
        "SELECT n.nspname, c.relname, a.attname
           FROM pg_attribute a JOIN pg_class c ON c.oid = a.attrelid JOIN pg_namespace n ON n.oid = c.relnamespace
           JOIN pg_attribute r ON r.attrelid = pg_partition_root(c.oid) AND r.attname = a.attname
          WHERE c.relispartition AND a.attgenerated <> '' AND r.attgenerated = '' AND NOT a.attisdropped AND {IS_USERS}"
    );
    let generation =
        |[schema, name, column]: [String; 3]| LoneGeneration { partition: qualified(&schema, &name), column };
    Ok(sql::rows(source, &query).await?.into_iter().map(generation).collect())
}
