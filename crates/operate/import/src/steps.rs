//! The steps of an import, in order. Each looks at the state to see whether it is still to be done.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use client::Connection;
use client::replication::Lsn;

use crate::follow::{Follower, follow};
use crate::schema::{self, Outline, Stage, Statement};
use crate::source::{self, PAGE_BYTES, Table};
use crate::sql::{self, IS_USERS, literal, qualified};
use crate::state::{self, Phase, Position, State};
use crate::{Arguments, PROGRESS_EVERY, compare, copy};

const POLL: Duration = Duration::from_millis(100);
/// The sessions of an importer that was killed take a moment to end.
const LOCK_PATIENCE: Duration = Duration::from_secs(5);
/// Writes are stopped only once the importer has caught up with a moment of the source within this time.
const CAUGHT_UP: Duration = Duration::from_secs(1);

/// One attempt at an import. `source` holds the lock that keeps other importers out.
pub struct Import<'a> {
    arguments: &'a Arguments,
    source: Connection,
    target: Connection,
}

impl<'a> Import<'a> {
    pub async fn open(arguments: &'a Arguments) -> Result<Import<'a>> {
        Ok(Import {
            arguments,
            source: arguments.connect_to_source().await?,
            target: arguments.connect_to_target(0).await?,
        })
    }

    pub async fn run(mut self) -> Result<()> {
        let (arguments, identity) = (self.arguments, source::identity(&mut self.source).await?);
        if let Some(state) = State::load(&mut self.target).await? {
            ensure!(state.source == identity, "the target holds an unfinished import from another database");
            ensure!(!arguments.check, "the target holds an unfinished import, so it is too late for --check");
            let is_alike = arguments.abandon || state.follows == (arguments.follow || arguments.cut_over);
            ensure!(
                is_alike,
                "this import was begun {} --follow",
                if state.follows { "with" } else { "without" }
            );
            if arguments.cut_over && !state::is_cut_over_asked_for(&mut self.target).await? {
                self.ask_for_cut_over(&state).await?;
            }
        } else {
            ensure!(!arguments.cut_over && !arguments.abandon, "the target holds no unfinished import");
        }
        if !self.take_over().await? {
            println!("The target has all that the source committed, and takes writes.");
            return Ok(());
        }
        let mut state = match State::load(&mut self.target).await? {
            Some(state) if arguments.abandon => return self.abandon(&state).await,
            // The importer that was asked may have called it off.
            Some(state) if arguments.cut_over && !state::is_cut_over_asked_for(&mut self.target).await? => {
                self.ask_for_cut_over(&state).await.map(|()| state)?
            }
            Some(state) => state,
            None if arguments.cut_over => return Ok(()),
            None => match self.begin(identity).await? {
                Some(state) => state,
                None => return Ok(()),
            },
        };
        if state.phase == Phase::Copying {
            let copied = self.copy(&mut state).await;
            copied.context("the copy is unfinished, and must be resumed or given up with --abandon")?;
        }
        let mut at_switch = None;
        if state.phase == Phase::Copied {
            source::release_snapshot(&mut self.source, &state.name).await?;
            at_switch = if state.follows { Some(self.follow(&mut state).await?) } else { None };
        }
        if state.phase == Phase::Copied {
            self.switch(&mut state).await?;
        }
        self.finish(&state, at_switch).await
    }

    /// Waits to be the only importer. Returns false if another has meanwhile made the cut-over that this one asked for.
    async fn take_over(&mut self) -> Result<bool> {
        let began = Instant::now();
        while !source::try_lock(&mut self.source).await? {
            if !self.arguments.cut_over {
                ensure!(
                    began.elapsed() < LOCK_PATIENCE,
                    "another importer is at work on the source. Stop it first"
                );
            } else if self.is_live().await? {
                return Ok(false);
            }
            tokio::time::sleep(POLL).await;
        }
        Ok(true)
    }

    async fn is_live(&mut self) -> Result<bool> {
        self.target.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
        let state = State::load(&mut self.target).await?;
        self.target.roll_back().await?;
        Ok(state.is_none_or(|state| state.phase == Phase::Live))
    }

    /// Reports what cannot be carried over. Then, unless that is all that was asked for, creates the schema.
    async fn begin(&mut self, identity: String) -> Result<Option<State>> {
        let Import { arguments, source, target } = self;
        let relations = format!(
            "EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE {IS_USERS})"
        );
        ensure!(!sql::is_true(target, &relations).await?, "the target database is not empty");
        let tables = source::tables(source).await?;
        let mut statements = schema::dump(&arguments.from, &tables).await?;
        let outline = schema::outline(&statements, &tables);
        let refused = schema::try_out(target, &mut statements).await?;

        schema::begin(target).await?;
        let (now, later): (Vec<_>, Vec<_>) = statements.iter().partition(|it| it.stage == Stage::BeforeCopy);
        run_all(target, now.iter().map(|statement| &statement.text)).await?;
        let (mut carried, mut skipped) = (Vec::new(), Vec::new());
        for table in &tables {
            let exists =
                sql::is_true(target, &format!("to_regclass({}) IS NOT NULL", literal(&table.name))).await?;
            if exists { &mut carried } else { &mut skipped }.push(table);
        }
        let obstacles = source::obstacles(source, &carried, arguments.follow).await?;
        report(&carried, &source::remarks(source, target).await?, &refused, &obstacles);
        ensure!(obstacles.is_empty(), "the source is not ready, and nothing has been changed");
        ensure!(
            refused.is_empty() || arguments.skip_unsupported,
            "nothing has been changed. Change the source, or go ahead without these by --skip-unsupported"
        );
        if arguments.check {
            return Ok(None);
        }
        // A table with long values has more in each of its pages.
        let piece_bytes = u64::from(arguments.piece_size) << 10;
        let piece_pages =
            |table: &Table| (piece_bytes / (table.bytes / table.pages().max(1)).max(PAGE_BYTES)).max(1);
        let state = State {
            name: format!("ledgerline_import_{:08x}", rand::random::<u32>()),
            source: identity,
            follows: arguments.follow,
            phase: Phase::Copying,
            snapshot: None,
            position: Position::default(),
            tables: carried.iter().map(|table| (table.name.clone(), piece_pages(table))).collect(),
            skipped_tables: skipped.iter().map(|table| table.name.clone()).collect(),
        };
        state.create(target, &later).await?;
        state::save_outline(target, &outline).await?;
        source::set_read_only(target, true).await?;
        target.run("COMMIT").await?;
        Ok(Some(state))
    }

    async fn copy(&mut self, state: &mut State) -> Result<()> {
        let snapshot = match state.snapshot.clone() {
            Some(snapshot) if self.still_has(&snapshot).await? => snapshot,
            lost => {
                lost.inspect(|_| {
                    eprintln!("The source no longer has the snapshot, so the copy starts again.")
                });
                self.take_snapshot(state).await?
            }
        };
        let tables = source::tables(&mut self.source).await?;
        copy::copy(self.arguments, &mut self.target, &snapshot, copy::pieces(&tables, &state.tables)).await?;
        if !self.arguments.no_compare {
            let copied = sql::export_snapshot(&mut self.target).await?;
            compare::compare(self.arguments, &tables, &state.tables, [&snapshot, &copied]).await?;
            self.target.roll_back().await?;
        }
        state.enter(&mut self.target, Phase::Copied).await
    }

    async fn still_has(&mut self, snapshot: &str) -> Result<bool> {
        match sql::read_at(&mut self.source, snapshot).await {
            Err(error) if error.is_disconnection() => Err(error.into()),
            imported => Ok(self.source.roll_back().await.map(|()| imported.is_ok())?),
        }
    }

    /// For an import that follows, it is the one at which a new slot begins.
    async fn take_snapshot(&mut self, state: &mut State) -> Result<String> {
        let (name, tables) = (&state.name, Vec::from_iter(state.tables.keys()));
        source::clean_up(&mut self.source, name).await?;
        let holder = self.arguments.connect_to_source().await?;
        let (snapshot, start) = if state.follows {
            source::publish(&mut self.source, name, &tables).await?;
            eprintln!(
                "Creating the replication slot {name}, which waits for the source's open transactions."
            );
            let mut replication = self.arguments.connect_for_replication().await?;
            let slot = replication.create_slot(name).await?;
            (source::hold_snapshot(holder, name, Some(&slot.snapshot), &tables).await?, slot.start)
        } else {
            (source::hold_snapshot(holder, name, None, &tables).await?, Lsn::default())
        };
        state.begin_copy(&mut self.target, snapshot.clone(), start).await.map(|()| snapshot)
    }

    /// Applies changes until the cut-over, and makes that. Returns a snapshot of the target as it then was, and the
    /// connection that keeps it.
    async fn follow(&mut self, state: &mut State) -> Result<(String, Connection)> {
        let tables = source::tables(&mut self.source).await?;
        let slot = format!("FROM pg_replication_slots WHERE slot_name = {}", literal(&state.name));
        ensure!(
            sql::is_true(&mut self.source, &format!("EXISTS (SELECT {slot} AND wal_status <> 'lost')"))
                .await?,
            "the source has dropped the import's slot or its log. Give up with --abandon, and begin again"
        );
        let replication = self.arguments.connect_for_replication().await?;
        let stream = replication.stream(&state.name, &state.name, state.position.lsn).await?;
        eprintln!("Following the source. To end that, run the same command with --cut-over.");
        let mut keeper = self.arguments.connect_to_target(1).await?;
        let stopped_at = follow(stream, state.position, &tables, async |follower| {
            self.follow_until_asked(follower).await?;
            let obstacle = self.obstacle_to_cut_over(state).await?;
            self.call_off_for(obstacle).await?;
            eprintln!("Catching up, before stopping writes.");
            while self.catch_up(follower, None).await? > CAUGHT_UP {}
            let stopped_at = Instant::now();
            let end = source::stop_writes(&mut self.source).await?;
            let obstacle = self.unfollowed_writes(state).await?;
            self.call_off_for(obstacle).await?;
            self.catch_up(follower, Some(end)).await.map(|_| stopped_at)
        })
        .await?;
        let snapshot = sql::export_snapshot(&mut keeper).await?;
        self.switch(state).await?;
        eprintln!(
            "The source is read-only. Writes were stopped for {:.2} s.",
            stopped_at.elapsed().as_secs_f64()
        );
        Ok((snapshot, keeper))
    }

    async fn follow_until_asked(&mut self, follower: &mut Follower<'_>) -> Result<()> {
        let (mut looked, mut shown) = (Instant::now(), (Instant::now(), 0));
        loop {
            follower.apply_next(&mut self.target).await?;
            if looked.elapsed() >= POLL {
                looked = Instant::now();
                if state::is_cut_over_asked_for(&mut self.target).await? {
                    return Ok(());
                }
            }
            if shown.0.elapsed() >= PROGRESS_EVERY {
                let rate = (follower.transactions - shown.1) as f64 / shown.0.elapsed().as_secs_f64();
                let megabytes = source::lag_bytes(&mut self.source, follower.applied()).await? as f64 / 1e6;
                eprintln!("Following: {rate:.0} transactions/s, {megabytes:.1} MB behind");
                shown = (Instant::now(), follower.transactions);
            }
        }
    }

    /// Applies all up to `end`, or else up to this moment. Returns how long that took.
    async fn catch_up(&mut self, follower: &mut Follower<'_>, end: Option<Lsn>) -> Result<Duration> {
        let began = Instant::now();
        let end = match end {
            Some(end) => end,
            None => {
                Lsn(follower.applied().0 + source::lag_bytes(&mut self.source, follower.applied()).await?)
            }
        };
        while follower.applied() < end {
            follower.apply_next(&mut self.target).await?;
        }
        Ok(began.elapsed())
    }

    /// Tells whichever importer follows. An obstacle is found here first, so that it does not stop that importer.
    async fn ask_for_cut_over(&mut self, state: &State) -> Result<()> {
        // A request that waited for the copy would stop writes at a time that nobody had chosen.
        ensure!(state.phase != Phase::Copying, "the cut-over is refused, because the copy is not finished");
        if self.arguments.accept_schema_changes {
            let outline = self.source_outline().await?;
            state::save_outline(&mut self.target, &outline).await?;
        }
        if let Some(obstacle) = self.obstacle_to_cut_over(state).await? {
            bail!("the cut-over is refused, because {obstacle}");
        }
        state::ask_for_cut_over(&mut self.target).await
    }

    async fn source_outline(&mut self) -> Result<Outline> {
        let tables = source::tables(&mut self.source).await?;
        Ok(schema::outline(&schema::dump(&self.arguments.from, &tables).await?, &tables))
    }

    /// What would be lost at the switch without anyone noticing, as the end of a sentence.
    async fn obstacle_to_cut_over(&mut self, state: &State) -> Result<Option<String>> {
        if let Some(writes) = self.unfollowed_writes(state).await? {
            return Ok(Some(writes));
        }
        let (old, new) = (state::load_outline(&mut self.target).await?, self.source_outline().await?);
        Ok((old != new).then(|| {
            let advice = "Make the same changes in the target, and cut over with --accept-schema-changes";
            format!("the source's schema has changed:{}\n{advice}", schema::differences(&old, &new))
        }))
    }

    /// Rows that the stream does not bring. This is quick enough to be asked while writes are stopped.
    async fn unfollowed_writes(&mut self, state: &State) -> Result<Option<String>> {
        let tables = source::tables(&mut self.source).await?;
        let is_new = |table: &&Table| {
            !state.tables.contains_key(&table.name) && !state.skipped_tables.contains(&table.name)
        };
        if let Some(Table { name, .. }) = tables.iter().find(is_new) {
            return Ok(Some(format!("{name} was created after the import began, and has not been copied")));
        }
        let is_prepared = "EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database())";
        let has_prepared = sql::is_true(&mut self.source, is_prepared).await?;
        Ok(has_prepared.then(|| "the source has prepared transactions".into()))
    }

    /// If there is an `obstacle`, lets the source take writes again, withdraws the request and fails.
    async fn call_off_for(&mut self, obstacle: Option<String>) -> Result<()> {
        let Some(obstacle) = obstacle else { return Ok(()) };
        source::set_read_only(&mut self.source, false).await?;
        self.target.run("DELETE FROM ledgerline_import.cut_over").await?;
        bail!("the cut-over is called off, because {obstacle}. The import can be resumed with --follow")
    }

    /// Opens the target to writes, in one commit with all that must hold for them.
    async fn switch(&mut self, state: &mut State) -> Result<()> {
        self.copy_sequences().await?;
        let statements = state::statements(&mut self.target, true).await?;
        schema::begin(&mut self.target).await?;
        run_all(&mut self.target, &statements).await?;
        source::set_read_only(&mut self.target, false).await?;
        state.enter(&mut self.target, Phase::Live).await?;
        self.target.run("COMMIT").await?;
        println!(
            "The target has all that {}, and takes writes.",
            if state.follows { "the source committed" } else { "was copied" }
        );
        Ok(())
    }

    /// Several at once, since each is a commit of its own and writes are stopped meanwhile.
    async fn copy_sequences(&mut self) -> Result<()> {
        let sequences =
            sql::rows(&mut self.target, "SELECT schemaname, sequencename FROM pg_sequences").await?;
        let mut calls = Vec::new();
        for name in sequences.iter().map(|[schema, name]| qualified(schema, name)) {
            let [last, is_called] =
                sql::row(&mut self.source, &format!("SELECT last_value, is_called FROM {name}")).await?;
            calls.push(format!("SELECT setval({}, {last}, '{is_called}')", literal(&name)));
        }
        let (arguments, share) = (self.arguments, calls.len().div_ceil(self.arguments.jobs.into()).max(1));
        let set = async |(turn, calls)| run_all(&mut arguments.connect_to_target(turn).await?, calls).await;
        futures_util::future::try_join_all(calls.chunks(share).enumerate().map(set)).await.map(drop)
    }

    /// What can be done while the target is in use. `at_switch` is missing if the import did not follow, or has been
    /// resumed since the switch.
    async fn finish(&mut self, state: &State, at_switch: Option<(String, Connection)>) -> Result<()> {
        source::clean_up(&mut self.source, &state.name).await?;
        match at_switch {
            _ if self.arguments.no_compare || !state.follows => {}
            Some((snapshot, _keeper)) => {
                let last = sql::export_snapshot(&mut self.source).await?;
                let tables = source::tables(&mut self.source).await?;
                let compared =
                    compare::compare(self.arguments, &tables, &state.tables, [&last, &snapshot]).await;
                compared.context("comparing the source with the target as it was at the cut-over")?;
                self.source.roll_back().await?;
            }
            None => eprintln!(
                "The import was interrupted after the cut-over, so the two sides cannot be compared again."
            ),
        }
        let statements = state::statements(&mut self.target, false).await?;
        run_all(&mut self.target, &statements).await?;
        State::remove(&mut self.target).await?;
        println!("The import is finished.");
        Ok(())
    }

    async fn abandon(&mut self, state: &State) -> Result<()> {
        ensure!(
            state.phase != Phase::Live,
            "the target already takes writes. Run the import again to finish it"
        );
        source::clean_up(&mut self.source, &state.name).await?;
        if state::is_cut_over_asked_for(&mut self.target).await? {
            source::set_read_only(&mut self.source, false).await?;
        }
        State::remove(&mut self.target).await?;
        println!(
            "The source is as it was. The target has part of the data, and is read-only: drop that database."
        );
        Ok(())
    }
}

async fn run_all(connection: &mut Connection, statements: impl IntoIterator<Item = &String>) -> Result<()> {
    for statement in statements {
        connection.run(statement).await.with_context(|| statement.clone())?;
    }
    Ok(())
}

fn report(carried: &[&Table], remarks: &[String], refused: &[(Statement, String)], obstacles: &[String]) {
    let megabytes = carried.iter().map(|table| table.bytes).sum::<u64>() as f64 / 1e6;
    println!("{} tables can be carried over, with {megabytes:.1} MB.", carried.len());
    for table in carried.iter().filter(|table| !table.partitions.is_empty()) {
        let Table { name, parts, .. } = table;
        println!(
            "  {name} becomes one table. What only some of its {} partitions have, such as an index, is left out.",
            parts.len()
        );
    }
    remarks.iter().for_each(|remark| println!("  {remark}"));
    if !refused.is_empty() {
        println!("This cannot be carried over:");
    }
    refused.iter().for_each(|(statement, reason)| println!("  {}\n    {reason}", statement.summary()));
    if !obstacles.is_empty() {
        println!("This must be put right first:");
    }
    obstacles.iter().for_each(|obstacle| println!("  {obstacle}"));
}
