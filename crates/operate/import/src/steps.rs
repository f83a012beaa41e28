//! The steps of an import, in order. Each looks at the state to see whether it is still to be done.

mod cut_over;
mod regroup;
mod switch;

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use client::replication::Lsn;
use client::{Connection, within};

use crate::accounts::Accounts;
use crate::catalogs::Beginning;
use crate::catalogs::dumps::Clauses;
use crate::follow::TooLarge;
use crate::mending::Mending;
use crate::schema::partitions::Rearrangement;
use crate::schema::trial::Trial;
use crate::schema::views::{self, Filling};
use crate::schema::{self, Stage, Statement};
use crate::source::{self, Table};
use crate::sql::{self, IS_USERS};
use crate::state::{self, Carried, Phase, Request, State, Step};
use crate::{
    Arguments, CONNECT_LIMIT, collations, compare, copy, files, is_passing, passing, publication, target,
};

const POLL: Duration = Duration::from_millis(100);
/// The sessions of an importer that was killed take a moment to end.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// What one command remembers from attempt to attempt. Between two, another importer may do the rest.
#[derive(Default)]
pub struct Memory {
    has_seen_import: Cell<bool>,
    has_had_lock: Cell<bool>,
    has_asked: Cell<bool>,
}

/// One attempt at an import. `source` holds the lock that keeps other importers out.
pub struct Import<'a> {
    arguments: &'a Arguments,
    memory: &'a Memory,
    source: Connection,
    target: Connection,
}

impl<'a> Import<'a> {
    pub async fn open(arguments: &'a Arguments, memory: &'a Memory) -> Result<Import<'a>> {
        Ok(Import {
            arguments,
            memory,
            source: arguments.connect_to_source().await?,
            target: arguments.connect_to_target(0).await?,
        })
    }

    pub async fn run(mut self) -> Result<()> {
        let (arguments, identity) = (self.arguments, source::identity(&mut self.source).await?);
        if let Some((state, request)) = self.load(&identity).await?
            && arguments.cut_over
            && !self.memory.has_asked.get()
        {
            if state.phase != Phase::Live && !request.is_some_and(|request| request.is_open()) {
                self.await_calling_off(&state).await?;
                self.ask_for_cut_over(&state).await?;
            }
            self.memory.has_asked.set(true);
        }
        if !self.take_over(&identity).await? {
            println!("The target has all that the source committed, and takes writes.");
            return Ok(());
        }
        let mut state = match self.load(&identity).await? {
            Some((state, _)) if arguments.abandon => return self.abandon(&state).await,
            Some((state, request)) => {
                self.finish_calling_off(&state).await?;
                match request {
                    Some(request) if arguments.cut_over && !request.is_open() => {
                        return Err(request.refusal());
                    }
                    _ => state,
                }
            }
            None if self.memory.has_seen_import.get() => return self.end_as_another_did().await,
            None => match self.begin(identity).await? {
                Some(state) => state,
                None => return Ok(()),
            },
        };
        self.memory.has_seen_import.set(true);
        let (name, follows) = (state.name.clone(), state.follows);
        let switched = tokio::select! {
            switched = self.reach_switch(&mut state) => switched,
            never = publication::keep_updatable(arguments, &name), if follows => match never {},
        };
        if let Err(error) = switched {
            if !is_passing(&error) {
                self.call_off(&state, &error).await?;
            }
            return Err(error);
        }
        self.finish(&state).await
    }

    /// The import that the target holds, which must be one that this command can go on with.
    async fn load(&mut self, identity: &str) -> Result<Option<(State, Option<Request>)>> {
        let arguments = self.arguments;
        let Some((state, request)) = State::load(&mut self.target).await? else {
            let needs_one = (arguments.cut_over || arguments.abandon) && !self.memory.has_seen_import.get();
            ensure!(!needs_one, "the target holds no unfinished import");
            return Ok(None);
        };
        ensure!(state.source == identity, "the target holds an unfinished import from another database");
        ensure!(!arguments.check, "the target holds an unfinished import, so it is too late for --check");
        let is_alike = arguments.abandon || state.follows == (arguments.follow || arguments.cut_over);
        ensure!(
            is_alike,
            "this import was begun {} --follow",
            if state.follows { "with" } else { "without" }
        );
        self.memory.has_seen_import.set(true);
        Ok(Some((state, request)))
    }

    /// Waits to be the only importer. Returns false if another has meanwhile made the cut-over that this one asked for.
    async fn take_over(&mut self, identity: &str) -> Result<bool> {
        let began = Instant::now();
        while !source::try_lock(&mut self.source).await? {
            if self.arguments.cut_over {
                match self.load(identity).await? {
                    Some((state, _)) if state.phase == Phase::Live => return Ok(false),
                    Some((_, Some(request))) if request.step == Step::CalledOff => {
                        return Err(request.refusal());
                    }
                    _ => {}
                }
            } else {
                // One that took over from this one may be in the middle of the cut-over, and must not be stopped.
                ensure!(
                    self.memory.has_had_lock.get() || began.elapsed() < LOCK_TIMEOUT,
                    "another importer is at work on the source. Stop it first"
                );
            }
            tokio::time::sleep(POLL).await;
        }
        self.memory.has_had_lock.set(true);
        Ok(true)
    }

    /// The import's state is gone, so it was finished or abandoned. Only the latter leaves the target read-only.
    async fn end_as_another_did(&mut self) -> Result<()> {
        let mut plain = Err(client::Error::timed_out());
        for url in &self.arguments.to {
            if plain.is_err() {
                plain = within(CONNECT_LIMIT, Connection::open(url)).await;
            }
        }
        let was_abandoned = sql::value(&mut plain?, "SHOW default_transaction_read_only").await? == "on";
        match (was_abandoned, self.arguments.abandon) {
            (true, true) => println!("The import is abandoned."),
            (false, false) => println!("The import is finished."),
            (true, false) => bail!("the import has been abandoned meanwhile"),
            (false, true) => bail!("the import has been finished meanwhile, and the target takes writes"),
        }
        Ok(())
    }

    /// All up to the opening of the target.
    async fn reach_switch(&mut self, state: &mut State) -> Result<()> {
        while state.phase != Phase::Live {
            if state.phase == Phase::Copying {
                let copied = self.copy(state).await;
                copied.context("the copy is unfinished, and must be resumed or given up with --abandon")?;
            }
            source::release_snapshot(&mut self.source, &state.name).await?;
            if !state.follows {
                self.copy_sequences().await?;
                return self.switch(state, "the copy is whole", None).await;
            }
            let start = source::start_of_slot(&mut self.source, &state.name).await?;
            // The slot is told only of positions that the target has committed, so it is read first.
            *state = State::reload(&mut self.target).await?;
            let reason = if start > state.position {
                "the source's slot is ahead of the target, as after a restore".into()
            } else if self.has_source_gone_back(state, start).await? {
                "the source has lost transactions that the target has, as after a failover or a restore"
                    .into()
            } else if publication::hides_partitions(&mut self.source, &state.name).await? {
                "an earlier release has left the truncations of partitions out of the stream".into()
            } else {
                match self.follow_and_cut_over(state).await {
                    Err(error) if error.is::<TooLarge>() => format!("{error:#}"),
                    Err(error) if self.sets_aside_for(&error).await? => continue,
                    outcome => return outcome,
                }
            };
            self.target.roll_back().await?;
            // A copy takes too long for a source that may be closed.
            ensure!(
                !state::request(&mut self.target).await?.is_some_and(|request| request.is_open()),
                reason
            );
            eprintln!("The copy starts again, because {reason}.");
            state.copy_again(&mut self.target).await?;
        }
        Ok(())
    }

    /// A source that has started anew, or has been put back with its memory, may have lost the end of its log, and have written other transactions in its place.
    /// The stream would pass over those. Only up to the `start` of its slot is its log known to be the one that was applied.
    async fn has_source_gone_back(&mut self, state: &mut State, start: Lsn) -> Result<bool> {
        if source::end_of_log(&mut self.source).await? < state.position {
            return Ok(true);
        }
        let started = source::time_of_start(&mut self.source).await?;
        let has_restarted = state::source_start(&mut self.target).await?.as_ref() != Some(&started);
        let (is_unproven, applied) = (start < state.position, state::last_commit(&mut self.target).await?);
        let mut logged = None;
        if is_unproven && applied.is_some() {
            logged = match source::last_commit_before(&mut self.source, &state.name, state.position).await {
                Err(error) if source::lacks_room(&error) => None,
                logged => Some(logged?),
            };
        }
        if let Some(logged) = logged {
            if logged != applied.filter(|it| it.end > start) {
                // An importer that was killed may have had its last commit come through meanwhile.
                if State::reload(&mut self.target).await?.position != state.position {
                    return Err(passing("an earlier commit has come through"));
                }
                return Ok(true);
            }
        } else if is_unproven && has_restarted {
            eprintln!(
                "The source has no room to decode its log again, or an earlier release has recorded too little, to tell whether it has lost transactions. The cut-over will compare every table."
            );
            for name in state.tables.keys() {
                state::note_altered(&mut self.target, name).await?;
            }
            *state = State::reload(&mut self.target).await?;
        }
        if has_restarted {
            state::save_source_start(&mut self.target, &started).await?;
        }
        Ok(false)
    }

    /// Reports what cannot be carried over. Then, unless that is all that was asked for, creates the schema.
    async fn begin(&mut self, identity: String) -> Result<Option<State>> {
        let Import { arguments, source, target, .. } = self;
        let relations = format!(
            "EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE {IS_USERS})"
        );
        ensure!(!sql::is_true(target, &relations).await?, "the target database is not empty");
        let (beginning, tables) = (Beginning::read(source).await?, source::tables(source).await?);
        let has_rights = !arguments.no_roles && sql::value(target, "SHOW is_superuser").await? == "on";
        let mut statements = schema::dump(source, &arguments.from, &tables, None, has_rights).await?;
        let outline = schema::outline(&statements, &tables);
        let clauses = Clauses::of_source(&statements, &tables)?;
        let accounts = if has_rights { Some(Accounts::missing(source, target).await?) } else { None };
        let about_rights = if let Some(accounts) = &accounts {
            statements.splice(..0, accounts.statements());
            [
                vec![
                    "Owners and privileges are carried over. The user of --to gets what is a superuser's."
                        .into(),
                ],
                accounts.creations.clone(),
                accounts.remarks.clone(),
            ]
            .concat()
        } else {
            let general = "Roles, owners and privileges are not carried over. The user of --to will own everything, and must refresh any materialized view.";
            [
                vec![general.into()],
                schema::routines::remarks(source).await?,
                schema::cascades::remarks(source).await?,
            ]
            .concat()
        };
        let Trial { mut refused, remarks: unchecked } =
            schema::trial::run(source, target, &mut statements, &Rearrangement::default(), false).await?;

        schema::begin(target).await?;
        // The last commit of an importer that was killed may have come through since, and made the trial's objects.
        if sql::is_true(target, &relations).await? {
            return Err(crate::passing("the target has got tables during the trial"));
        }
        let is_due = |it: &&Statement| {
            it.stage == Stage::BeforeCopy || has_rights && it.text.starts_with(schema::CREATE_POLICY)
        };
        run_all(target, statements.iter().filter(is_due).map(|statement| &statement.text)).await?;
        let name = format!("{}{:08x}", publication::PREFIX, rand::random::<u32>());
        let mut mending = Mending::new(source, target);
        if has_rights {
            mending.rights(&name).await?;
        }
        let Mending { done, remarks: mut unlike, .. } = mending;
        unlike.extend(done.iter().map(|statement| format!("To match the source: {statement}")));
        unlike.extend(arguments.habits.remarks(target).await?);
        refused.extend(leave_out_failing_refreshes(arguments, source, target, &mut statements).await?);
        let (mut carried, mut skipped) = (Vec::new(), Vec::new());
        for table in &tables {
            let exists = sql::has_relation(target, &table.name).await?;
            if exists { &mut carried } else { &mut skipped }.push(table);
        }
        refused.extend(schema::omissions(source, target, &refused).await?);
        let mut obstacles = source::obstacles(source, &carried, arguments.follow).await?;
        obstacles.extend(accounts.iter().flat_map(|it| it.obstacles.clone()));
        let present = target::tables(target).await?;
        let unplaced = carried
            .iter()
            .flat_map(|it| &it.partitions)
            .filter(|it| !matches!(present.get(*it), Some(Some(_))));
        obstacles.extend(
            unplaced.map(|name| format!("The partition {name} is refused, so its rows would have no place.")),
        );
        let remarks = [
            arguments.habits.advice_on_isolation(target).await?,
            source::remarks(source).await?,
            collations::remarks(source, target).await?,
            if arguments.follow { publication::remarks(source).await? } else { Vec::new() },
            about_rights,
            unlike,
            unchecked,
        ]
        .concat();
        report(&carried, &remarks, &refused, &obstacles);
        ensure!(obstacles.is_empty(), "the source is not ready, and nothing has been changed");
        ensure!(
            refused.is_empty() || arguments.skip_unsupported,
            "nothing has been changed. Change the source, or go ahead without these by --skip-unsupported"
        );
        if arguments.check {
            return Ok(None);
        }
        let state = State {
            name,
            source: identity,
            follows: arguments.follow,
            phase: Phase::Copying,
            snapshot: None,
            position: Lsn::default(),
            tables: carried
                .iter()
                .map(|table| (table.name.clone(), Carried::new(table, arguments.piece_size)))
                .collect(),
            skipped_tables: skipped.iter().map(|table| table.name.clone()).collect(),
        };
        state.create(target).await?;
        beginning.record(target).await?;
        clauses.record(target).await?;
        if let Some(accounts) = &accounts {
            accounts.record(target).await?;
        }
        state::save_statements(target, &statements).await?;
        state::save_outline(target, &outline).await?;
        let read_only = source::read_only_statement(target, true).await?;
        target.run(&read_only).await?;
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
        let carried = state.carried(&tables);
        // The snapshot's locks do not keep a partition from being attached, and its rows would be copied twice.
        let is_as_it_was = |table: &&Table| table.fingerprint == state.tables[&table.name].fingerprint;
        if !state.follows && !carried.iter().all(is_as_it_was) {
            state.copy_again(&mut self.target).await?;
            return Err(passing("a table of the source has been altered since the snapshot"));
        }
        copy::copy(self.arguments, &mut self.target, &snapshot, copy::pieces(&carried, state)).await?;
        if !self.arguments.no_compare {
            compare::ensure_none(&self.compare(state, &carried, &snapshot).await?)?;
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
        if state.follows {
            self.regroup_tables().await?;
            *state = State::reload(&mut self.target).await?;
        }
        let all = source::tables(&mut self.source).await?;
        let (name, tables) =
            (&state.name, Vec::from_iter(state.carried(&all).iter().map(|table| &table.name)));
        source::clean_up(&mut self.source, name).await?;
        let holder = self.arguments.connect_to_source().await?;
        if state.follows {
            publication::create(&mut self.source, name, &tables).await?;
            let partitioned = state.carried(&all).into_iter().filter(|table| table.is_partitioned);
            let parts = files::in_source(&mut self.source, partitioned.map(|table| table.oid)).await?;
            let partitions = parts.iter().filter(|(_, file)| file.holds_rows());
            publication::keep_logged(&mut self.source, name, partitions.map(|(oid, _)| *oid)).await?;
        }
        let before = source::tables(&mut self.source).await?;
        let files =
            files::in_source(&mut self.source, state.carried(&before).iter().map(|it| it.oid)).await?;
        let (snapshot, start) = if state.follows {
            eprintln!(
                "Creating the replication slot {name}, which waits for the source's open transactions."
            );
            let mut replication = self.arguments.connect_for_replication().await?;
            let slot = replication.create_slot(name).await?;
            (source::hold_snapshot(holder, name, Some(&slot.snapshot), &tables).await?, slot.start)
        } else {
            (source::hold_snapshot(holder, name, None, &tables).await?, Lsn::default())
        };
        // A table that was rewritten before it was locked looks empty at the snapshot.
        let after = source::tables(&mut self.source).await?;
        let fingerprints =
            |tables| Vec::from_iter(state.carried(tables).iter().map(|table| table.fingerprint));
        if fingerprints(&before) != fingerprints(&after) {
            return Err(passing("a table of the source was altered while the snapshot was taken"));
        }
        // An import that follows sees to this at its cut-over.
        if !state.follows {
            let old = schema::without_files(state::load_outline(&mut self.target).await?);
            let statements = schema::dump(
                &mut self.source,
                &self.arguments.from,
                &after,
                Some(&snapshot),
                schema::has_rights(&old),
            )
            .await?;
            let new = schema::outline(&statements, &[]);
            if old != new {
                source::release_snapshot(&mut self.source, name).await?;
                bail!(
                    "the source's schema has changed since the import began:{}",
                    schema::differences(&old, &new)
                );
            }
        }
        let Import { arguments, source, target, .. } = self;
        let rearranged = if state.follows { state.carried(&after) } else { Vec::new() };
        let rearrangement = Rearrangement::of(source, target, &arguments.from, &rearranged).await?;
        state
            .begin_copy(target, snapshot.clone(), start, &before, &files, &rearrangement)
            .await
            .map(|()| snapshot)
    }

    async fn abandon(&mut self, state: &State) -> Result<()> {
        state::call_off(&mut self.target, "the import is being abandoned").await?;
        ensure!(
            State::load(&mut self.target).await?.is_some_and(|(state, _)| state.phase != Phase::Live),
            "the target already takes writes. Run the import again to finish it"
        );
        self.finish_calling_off(state).await?;
        source::clean_up(&mut self.source, &state.name).await?;
        State::remove(&mut self.target).await?;
        println!(
            "The source is as it was. The target has part of the data, and is read-only: drop that database."
        );
        Ok(())
    }
}

/// Returns those that it has taken out of `statements`, each with the reason.
async fn leave_out_failing_refreshes(
    arguments: &Arguments,
    source: &mut Connection,
    target: &mut Connection,
    statements: &mut Vec<Statement>,
) -> Result<Vec<(Statement, String)>> {
    let refreshes = statements.iter().map(|it| it.text.clone()).filter(|it| it.starts_with(views::REFRESH));
    let mut failures = views::fill(arguments, source, target, refreshes.collect(), Filling::Trial).await?;
    // Any other class of error may be for want of rows.
    failures.retain(|(_, error)| {
        ["0A", "25", "3F", "42", "55"].iter().any(|class| error.code().starts_with(class))
    });
    statements.retain(|statement| failures.iter().all(|(refresh, _)| *refresh != statement.text));
    Ok(failures
        .into_iter()
        .map(|(it, error)| (Statement::new(Stage::Afterwards, it), error.to_string()))
        .collect())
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
