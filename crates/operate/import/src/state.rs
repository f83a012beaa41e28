//! How far an import has got. It is kept in the target, in a schema that goes when the import ends.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, bail};
use client::Connection;
use client::replication::Lsn;

use crate::schema::{Outline, Stage, Statement};
use crate::sql::{self, literal};

const TABLES: &str = "
    CREATE SCHEMA ledgerline_import;
    CREATE TABLE ledgerline_import.progress (
        name text PRIMARY KEY, source text NOT NULL, follows bool NOT NULL, phase text NOT NULL,
        snapshot text, lsn text NOT NULL, changes bigint NOT NULL);
    CREATE TABLE ledgerline_import.cut_over (is_asked_for bool PRIMARY KEY);
    CREATE TABLE ledgerline_import.tables (name text PRIMARY KEY, piece_pages int, is_carried bool NOT NULL);
    CREATE TABLE ledgerline_import.copied (first_page bigint, part text, PRIMARY KEY (first_page, part));
    CREATE TABLE ledgerline_import.source_schema (checksum text PRIMARY KEY, summary text NOT NULL);
    CREATE TABLE ledgerline_import.statements (number int PRIMARY KEY, is_at_switch bool NOT NULL, text text NOT NULL)";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Copying,
    /// The copy is whole. If the import follows, changes are being applied.
    Copied,
    /// The target takes writes.
    Live,
}

/// How much of the source's stream has been applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Position {
    pub lsn: Lsn,
    /// So many of the changes after `lsn` too, which are the start of a transaction that is too large for one commit.
    pub changes: u64,
}

pub struct State {
    /// Of what this import makes in the source: its slot, its publication and the session that holds its snapshot.
    pub name: String,
    /// Tells the source database from any other.
    pub source: String,
    pub follows: bool,
    pub phase: Phase,
    /// The source's snapshot that is being copied, once there is one.
    pub snapshot: Option<String>,
    pub position: Position,
    /// The source's tables that are carried over, each with how many of its pages make a piece.
    pub tables: BTreeMap<String, u64>,
    pub skipped_tables: HashSet<String>,
}

impl State {
    pub async fn exists(target: &mut Connection) -> Result<bool> {
        sql::is_true(target, "to_regclass('ledgerline_import.progress') IS NOT NULL").await
    }

    pub async fn load(target: &mut Connection) -> Result<Option<State>> {
        if !State::exists(target).await? {
            return Ok(None);
        }
        let [name, source, follows, phase, snapshot, lsn, changes] =
            sql::row(target, "SELECT * FROM ledgerline_import.progress").await?;
        let phases = [Phase::Copying, Phase::Copied, Phase::Live];
        let Some(phase) = phases.into_iter().find(|known| format!("{known:?}") == phase) else {
            bail!("ledgerline_import.progress has the unknown phase {phase}");
        };
        let mut state = State {
            name,
            source,
            follows: follows == "t",
            phase,
            snapshot: Some(snapshot).filter(|name| !name.is_empty()),
            position: Position { lsn: lsn.parse()?, changes: changes.parse()? },
            tables: BTreeMap::new(),
            skipped_tables: HashSet::new(),
        };
        for [name, piece_pages, is_carried] in
            sql::rows(target, "SELECT * FROM ledgerline_import.tables").await?
        {
            match is_carried.as_str() {
                "t" => _ = state.tables.insert(name, piece_pages.parse()?),
                _ => _ = state.skipped_tables.insert(name),
            }
        }
        Ok(Some(state))
    }

    /// Within the transaction that creates the schema. `later` are its statements that must wait.
    pub async fn create(&self, target: &mut Connection, later: &[&Statement]) -> Result<()> {
        let (name, source) = (literal(&self.name), literal(&self.source));
        let mut rows =
            vec![format!("progress VALUES ({name}, {source}, {}, 'Copying', NULL, '0/0', 0)", self.follows)];
        rows.extend(
            self.tables
                .iter()
                .map(|(name, pages)| format!("tables VALUES ({}, {pages}, true)", literal(name))),
        );
        rows.extend(
            self.skipped_tables.iter().map(|name| format!("tables VALUES ({}, NULL, false)", literal(name))),
        );
        rows.extend(later.iter().enumerate().map(|(number, statement)| {
            let (is_at_switch, text) = (statement.stage == Stage::AtSwitch, literal(&statement.text));
            format!("statements VALUES ({number}, {is_at_switch}, {text})")
        }));
        target.run(TABLES).await?;
        for row in rows {
            target.run(&format!("INSERT INTO ledgerline_import.{row}")).await?;
        }
        Ok(())
    }

    /// Forgets whatever was copied at an earlier snapshot.
    pub async fn begin_copy(&mut self, target: &mut Connection, snapshot: String, lsn: Lsn) -> Result<()> {
        let tables = sql::list(self.tables.keys().map(String::as_str).chain(["ledgerline_import.copied"]));
        let progress = format!("snapshot = {}, lsn = '{lsn}'", literal(&snapshot));
        target.run(&format!("TRUNCATE {tables}; UPDATE ledgerline_import.progress SET {progress}")).await?;
        (self.snapshot, self.position) = (Some(snapshot), Position { lsn, changes: 0 });
        Ok(())
    }

    pub async fn enter(&mut self, target: &mut Connection, phase: Phase) -> Result<()> {
        target.run(&format!("UPDATE ledgerline_import.progress SET phase = '{phase:?}'")).await?;
        self.phase = phase;
        Ok(())
    }

    pub async fn remove(target: &mut Connection) -> Result<()> {
        target.run("SET client_min_messages = warning; DROP SCHEMA ledgerline_import CASCADE").await?;
        Ok(())
    }
}

/// The pieces that have been copied, by the name of their partition or table and their first page.
pub async fn copied_pieces(target: &mut Connection) -> Result<HashSet<(String, u64)>> {
    let rows = sql::rows(target, "SELECT part, first_page FROM ledgerline_import.copied").await?;
    rows.into_iter().map(|[part, page]| Ok((part, page.parse()?))).collect()
}

/// The statement that goes with a piece's rows. Its key keeps them from being committed twice.
pub fn note_copied(part: &str, first_page: u64) -> String {
    format!("INSERT INTO ledgerline_import.copied VALUES ({first_page}, {})", literal(part))
}

/// Within the transaction that applies the changes in between. Returns false if the position was no longer `from`,
/// because the last commit of an importer that was killed has come through after all.
pub async fn advance(target: &mut Connection, from: Position, to: Position) -> Result<bool> {
    let [from, to] =
        [from, to].map(|position| format!("(lsn, changes) = ('{}', {})", position.lsn, position.changes));
    Ok(target.run(&format!("UPDATE ledgerline_import.progress SET {to} WHERE {from}")).await? == 1)
}

/// Records the source's schema, so that a later change of it can be noticed. Its stream does not tell of any.
pub async fn save_outline(target: &mut Connection, outline: &Outline) -> Result<()> {
    let rows = outline.iter().map(|(checksum, summary)| format!("('{checksum}', {})", literal(summary)));
    let mut statements = "DELETE FROM ledgerline_import.source_schema".to_owned();
    if !outline.is_empty() {
        statements += &format!("; INSERT INTO ledgerline_import.source_schema VALUES {}", sql::list(rows));
    }
    target.run(&statements).await?;
    Ok(())
}

pub async fn load_outline(target: &mut Connection) -> Result<Outline> {
    let rows = sql::rows(target, "SELECT checksum, summary FROM ledgerline_import.source_schema").await?;
    Ok(rows.into_iter().map(|[checksum, summary]| (checksum, summary)).collect())
}

pub async fn ask_for_cut_over(target: &mut Connection) -> Result<()> {
    target.run("INSERT INTO ledgerline_import.cut_over VALUES (true) ON CONFLICT DO NOTHING").await?;
    Ok(())
}

pub async fn is_cut_over_asked_for(target: &mut Connection) -> Result<bool> {
    sql::is_true(target, "EXISTS (SELECT FROM ledgerline_import.cut_over)").await
}

/// The statements of the schema that wait for the switch, or else those that come after it. All of the latter may be
/// run twice.
pub async fn statements(target: &mut Connection, are_at_switch: bool) -> Result<Vec<String>> {
    let query = format!(
        "SELECT text FROM ledgerline_import.statements WHERE is_at_switch = {are_at_switch} ORDER BY number"
    );
    Ok(sql::rows(target, &query).await?.into_iter().map(|[text]| text).collect())
}
