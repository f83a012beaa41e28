//! How far an import has got. It is kept in the target, in a schema that goes when the import ends.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result, anyhow, bail};
use client::Connection;
use client::replication::Lsn;

use crate::files::{self, Files};
use crate::schema::partitions::Rearrangement;
use crate::schema::{Outline, Stage, Statement};
use crate::source::{PAGE_BYTES, Table};
use crate::sql::{self, literal};

const TABLES: &str = "
    CREATE SCHEMA ledgerline_import;
    CREATE TABLE ledgerline_import.progress (
        name text PRIMARY KEY, source text NOT NULL, follows bool NOT NULL, phase text NOT NULL,
        snapshot text, lsn text NOT NULL, verdict text);
    CREATE TABLE ledgerline_import.cut_over (
        is_the_one bool PRIMARY KEY, id text NOT NULL, step text NOT NULL, compares_all bool NOT NULL, reason text);
    CREATE TABLE ledgerline_import.tables (
        name text PRIMARY KEY, is_carried bool NOT NULL, piece_pages int, source_oid bigint, fingerprint text, is_set_aside bool);
    CREATE TABLE ledgerline_import.files (part bigint PRIMARY KEY, source_oid bigint, number bigint, authors text);
    CREATE TABLE ledgerline_import.copied (first_page bigint, part text, PRIMARY KEY (first_page, part));
    CREATE TABLE ledgerline_import.source_schema (checksum text PRIMARY KEY, summary text NOT NULL);
    CREATE TABLE ledgerline_import.statements (number int PRIMARY KEY, is_at_switch bool NOT NULL, text text NOT NULL)";
/// An import that 0.4.0 began lacks it.
const SOURCE_START: &str = "CREATE TABLE ledgerline_import.source_start (is_the_one bool PRIMARY KEY, started text NOT NULL, last_commit text)";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Copying,
    /// The copy is whole. If the import follows, changes are being applied.
    Copied,
    /// The target takes writes.
    Live,
}

/// A table that is carried over.
pub struct Carried {
    /// How many of its pages make a piece.
    pub piece_pages: u64,
    /// These two are the source's, from just before the snapshot that was copied.
    pub oid: u32,
    pub fingerprint: u64,
    /// Its changes cannot be followed, and are passed over. It is copied again at the cut-over.
    pub is_set_aside: bool,
}

impl Carried {
    pub fn new(table: &Table, piece_kilobytes: u32) -> Carried {
        // A table with long values has more in each of its pages.
        let page_bytes = (table.bytes / table.pages().max(1)).max(PAGE_BYTES);
        let piece_pages = ((u64::from(piece_kilobytes) << 10) / page_bytes).max(1);
        Carried { piece_pages, oid: table.oid, fingerprint: table.fingerprint, is_set_aside: false }
    }
}

/// The latest request for a cut-over. The commit that opens the target deletes it.
pub struct Request {
    pub id: String,
    pub step: Step,
    pub compares_all: bool,
    /// Why it was called off.
    reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Asked,
    /// The target can no longer be opened, and the source may still be closed.
    CallingOff,
    CalledOff,
}

impl Request {
    pub fn is_open(&self) -> bool {
        self.step == Step::Asked
    }

    pub fn refusal(&self) -> anyhow::Error {
        anyhow!(
            "the cut-over is called off, because {}\nThe source takes writes, and the import can be resumed with --follow",
            self.reason
        )
    }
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
    /// Every transaction of the source before this is in the target.
    pub position: Lsn,
    pub tables: BTreeMap<String, Carried>,
    pub skipped_tables: HashSet<String>,
}

impl State {
    pub fn set_aside(&self) -> impl Iterator<Item = &String> {
        self.tables.iter().filter(|(_, carried)| carried.is_set_aside).map(|(name, _)| name)
    }

    /// Whether the table is carried over or skipped.
    pub fn knows(&self, table: &str) -> bool {
        self.tables.contains_key(table) || self.skipped_tables.contains(table)
    }

    pub fn carried<'a>(&self, tables: &'a [Table]) -> Vec<&'a Table> {
        tables.iter().filter(|table| self.tables.contains_key(&table.name)).collect()
    }

    /// The state and the request as of one moment, since another importer may be changing or removing them.
    pub async fn load(target: &mut Connection) -> Result<Option<(State, Option<Request>)>> {
        target.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        let mut loaded = None;
        if sql::is_true(target, "to_regclass('ledgerline_import.progress') IS NOT NULL").await? {
            loaded = Some((State::read(target).await?, request(target).await?));
        }
        target.roll_back().await?;
        Ok(loaded)
    }

    pub async fn reload(target: &mut Connection) -> Result<State> {
        let loaded = State::load(target).await?.map(|(state, _)| state);
        loaded
            .filter(|state| state.phase != Phase::Live)
            .ok_or_else(|| crate::passing("another importer has gone on"))
    }

    async fn read(target: &mut Connection) -> Result<State> {
        const UNDEFINED_COLUMN: &str = "42703";
        match target.run("SELECT verdict FROM ledgerline_import.progress").await {
            Err(error) if error.code() == UNDEFINED_COLUMN => {
                bail!("an earlier release began this import. Abandon it with that release, and begin again")
            }
            read => read?,
        };
        let [name, source, follows, phase, snapshot, lsn] =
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
            position: lsn.parse()?,
            tables: BTreeMap::new(),
            skipped_tables: HashSet::new(),
        };
        for [name, is_carried, piece_pages, oid, fingerprint, is_set_aside] in
            sql::rows(target, "SELECT * FROM ledgerline_import.tables").await?
        {
            if is_carried == "t" {
                let (piece_pages, oid, fingerprint) =
                    (piece_pages.parse()?, oid.parse()?, fingerprint.parse()?);
                state.tables.insert(
                    name,
                    Carried { piece_pages, oid, fingerprint, is_set_aside: is_set_aside == "t" },
                );
            } else {
                state.skipped_tables.insert(name);
            }
        }
        Ok(state)
    }

    /// Within the transaction that creates the schema.
    pub async fn create(&self, target: &mut Connection) -> Result<()> {
        let (name, source) = (literal(&self.name), literal(&self.source));
        let progress = format!("({name}, {source}, {}, 'Copying', NULL, '0/0', NULL)", self.follows);
        target
            .run(&format!(
                "{TABLES}; {SOURCE_START}; INSERT INTO ledgerline_import.progress VALUES {progress}"
            ))
            .await?;
        for name in &self.skipped_tables {
            save_table(target, name, None).await?;
        }
        self.save_tables(target).await
    }

    async fn save_tables(&self, target: &mut Connection) -> Result<()> {
        for (name, carried) in &self.tables {
            save_table(target, name, Some(carried)).await?;
        }
        Ok(())
    }

    /// Forgets whatever was copied at an earlier snapshot. `tables` and `files` are as they were just before this one.
    pub async fn begin_copy(
        &mut self,
        target: &mut Connection,
        snapshot: String,
        lsn: Lsn,
        tables: &[Table],
        files: &Files,
        rearrangement: &Rearrangement,
    ) -> Result<()> {
        // The source may have dropped or renamed some.
        self.tables.values_mut().for_each(|carried| carried.is_set_aside = true);
        for table in tables {
            if let Some(carried) = self.tables.get_mut(&table.name) {
                (carried.oid, carried.fingerprint, carried.is_set_aside) =
                    (table.oid, table.fingerprint, false);
            }
        }
        save_source_start(target, "").await?;
        crate::schema::begin(target).await?;
        save_last_commit(target, Commit::default()).await?;
        crate::target::drop_early_objects(target).await?;
        crate::target::keep_readers_from(target, self.set_aside()).await?;
        let present = crate::target::tables(target).await?;
        empty(target, self.tables.keys().filter(|name| present.contains_key(*name))).await?;
        rearrangement.make(target).await?.iter().for_each(|remark| eprintln!("{remark}"));
        self.save_tables(target).await?;
        files::save(target, files).await?;

        let progress = format!("snapshot = {}, lsn = '{lsn}'", literal(&snapshot));
        target.run(&format!("UPDATE ledgerline_import.progress SET {progress}; COMMIT")).await?;
        (self.snapshot, self.position) = (Some(snapshot), lsn);
        Ok(())
    }

    /// For when the stream cannot bring the target up to date.
    pub async fn copy_again(&mut self, target: &mut Connection) -> Result<()> {
        target.run("UPDATE ledgerline_import.progress SET phase = 'Copying', snapshot = NULL").await?;
        (self.phase, self.snapshot) = (Phase::Copying, None);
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

/// With no `carried`, as one that is skipped.
pub async fn save_table(target: &mut Connection, name: &str, carried: Option<&Carried>) -> Result<()> {
    let fields = carried.map_or("false".into(), |Carried { piece_pages, oid, fingerprint, is_set_aside }| {
        format!("true, {piece_pages}, {oid}, '{fingerprint}', {is_set_aside}")
    });
    forget_table(target, name).await?;
    target.run(&format!("INSERT INTO ledgerline_import.tables VALUES ({}, {fields})", literal(name))).await?;
    Ok(())
}

pub async fn forget_table(target: &mut Connection, name: &str) -> Result<()> {
    target.run(&format!("DELETE FROM ledgerline_import.tables WHERE name = {}", literal(name))).await?;
    Ok(())
}

pub async fn set_aside(target: &mut Connection, name: &str) -> Result<()> {
    let update = "UPDATE ledgerline_import.tables SET is_set_aside = true";
    target.run(&format!("{update} WHERE name = {}", literal(name))).await?;
    Ok(())
}

/// Notes that the table has been altered in the source, in case that leaves no trace there.
pub async fn note_altered(target: &mut Connection, name: &str) -> Result<()> {
    let update = "UPDATE ledgerline_import.tables SET fingerprint = '0'";
    target.run(&format!("{update} WHERE name = {} AND fingerprint <> '0'", literal(name))).await?;
    Ok(())
}

/// Makes `tables` ready to be copied.
pub async fn empty(target: &mut Connection, tables: impl IntoIterator<Item = &String>) -> Result<()> {
    let tables = sql::list(tables.into_iter().map(String::as_str).chain(["ledgerline_import.copied"]));
    target.run(&format!("TRUNCATE {tables}")).await?;
    Ok(())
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

/// Within the transaction that applies the changes in between. It fails if the position was no longer `from`, because
/// the last commit of an importer that was killed has come through after all.
pub async fn advance(target: &mut Connection, from: Lsn, to: Lsn) -> Result<()> {
    let update = format!(
        "UPDATE ledgerline_import.progress SET lsn = '{to}' WHERE lsn = '{from}' AND phase = 'Copied'"
    );
    match target.run(&update).await? {
        1 => Ok(()),
        _ => Err(crate::passing("an earlier commit has come through")),
    }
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

pub async fn ask_for_cut_over(target: &mut Connection, compares_all: bool) -> Result<()> {
    let request = format!("true, '{:016x}', 'Asked', {compares_all}", rand::random::<u64>());
    let statements = format!(
        "DELETE FROM ledgerline_import.cut_over WHERE step <> 'Asked';
         INSERT INTO ledgerline_import.cut_over VALUES ({request}) ON CONFLICT DO NOTHING"
    );
    target.run(&statements).await?;
    Ok(())
}

pub async fn request(target: &mut Connection) -> Result<Option<Request>> {
    let query = "SELECT id, step, compares_all, reason FROM ledgerline_import.cut_over";
    let Some([id, step, compares_all, reason]) = sql::rows(target, query).await?.pop() else {
        return Ok(None);
    };
    let steps = [Step::Asked, Step::CallingOff, Step::CalledOff];
    let step = steps.into_iter().find(|known| format!("{known:?}") == step);
    let step = step.context("ledgerline_import.cut_over has an unknown step")?;
    Ok(Some(Request { id, step, compares_all: compares_all == "t", reason }))
}

/// Does nothing unless a cut-over is asked for, and the target has not been opened.
pub async fn call_off(target: &mut Connection, reason: &str) -> Result<()> {
    let update =
        format!("UPDATE ledgerline_import.cut_over SET step = 'CallingOff', reason = {}", literal(reason));
    target
        .run(&format!(
            "{update} WHERE step = 'Asked' AND (SELECT phase <> 'Live' FROM ledgerline_import.progress)"
        ))
        .await?;
    Ok(())
}

/// Within the transaction that opens the target.
pub async fn note_switch(target: &mut Connection, verdict: &str, request: Option<&Request>) -> Result<()> {
    if let Some(Request { id, .. }) = request {
        let delete =
            format!("DELETE FROM ledgerline_import.cut_over WHERE id = {} AND step = 'Asked'", literal(id));
        if target.run(&delete).await? != 1 {
            return Err(crate::passing("another importer has decided the cut-over"));
        }
    }
    target
        .run(&format!("UPDATE ledgerline_import.progress SET phase = 'Live', verdict = {}", literal(verdict)))
        .await?;
    Ok(())
}

/// Keeps those of `statements` that must wait, in place of any earlier ones.
pub async fn save_statements(target: &mut Connection, statements: &[Statement]) -> Result<()> {
    target.run("DELETE FROM ledgerline_import.statements").await?;
    for (number, statement) in statements.iter().filter(|it| it.stage != Stage::BeforeCopy).enumerate() {
        let row = format!("({number}, {}, {})", statement.stage == Stage::AtSwitch, literal(&statement.text));
        target.run(&format!("INSERT INTO ledgerline_import.statements VALUES {row}")).await?;
    }
    Ok(())
}

/// The statements of the schema that wait for the switch, or else those that come after it. All of the latter may be
/// run twice.
pub async fn statements(target: &mut Connection, are_at_switch: bool) -> Result<Vec<String>> {
    let query = format!(
        "SELECT text FROM ledgerline_import.statements WHERE is_at_switch = {are_at_switch} ORDER BY number"
    );
    Ok(sql::rows(target, &query).await?.into_iter().map(|[text]| text).collect())
}

async fn add_source_start(target: &mut Connection) -> Result<()> {
    if !sql::has_relation(target, "ledgerline_import.source_start").await? {
        target.run(SOURCE_START).await?;
    }
    Ok(())
}

/// When the source's server had started, as it was last followed.
pub async fn source_start(target: &mut Connection) -> Result<Option<String>> {
    add_source_start(target).await?;
    Ok(sql::rows(target, "SELECT started FROM ledgerline_import.source_start").await?.pop().map(|[it]| it))
}

pub async fn save_source_start(target: &mut Connection, started: &str) -> Result<()> {
    add_source_start(target).await?;
    let insert = format!("INSERT INTO ledgerline_import.source_start VALUES (true, {})", literal(started));
    target
        .run(&format!("{insert} ON CONFLICT (is_the_one) DO UPDATE SET started = excluded.started"))
        .await?;
    Ok(())
}

/// A transaction of the source. The default stands for none since the copy.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Commit {
    pub end: Lsn,
    pub id: u32,
    /// Another history of the source may have a transaction with the same end and id.
    pub time_micros: i64,
}

/// Within the transaction that applies it.
pub async fn save_last_commit(target: &mut Connection, commit: Commit) -> Result<()> {
    let Commit { end, id, time_micros } = commit;
    target
        .run(&format!("UPDATE ledgerline_import.source_start SET last_commit = '{end} {id} {time_micros}'"))
        .await?;
    Ok(())
}

/// The last that was applied. It is unknown if 0.4.0 applied it.
pub async fn last_commit(target: &mut Connection) -> Result<Option<Commit>> {
    let saved = sql::rows(target, "SELECT last_commit FROM ledgerline_import.source_start").await?.pop();
    let [saved] = saved.unwrap_or_default();
    let [end, id, time] = Vec::from_iter(saved.split(' '))[..] else { return Ok(None) };
    Ok(Some(Commit { end: end.parse()?, id: id.parse()?, time_micros: time.parse()? }))
}
