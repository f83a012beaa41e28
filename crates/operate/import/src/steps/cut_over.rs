//! The cut-over: close the source, apply its last changes, compare, and only then open the target.
//!
//! Invariant: at most one side takes writes. The request's row in the target decides which: the commit that opens the
//! target deletes it, and the source is opened again only after a commit has marked it as called off.
//!
//! A verdict holds only while the source stays closed. So it is stored by the commit that opens the target, and an
//! importer that is stopped before that closes the source and compares anew.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use super::{Import, POLL};
use crate::follow::{Follower, Unapplied, Unfollowed, follow};
use crate::schema::partitions::{self, Outcome, Rearrangement};
use crate::schema::{self, Stage};
use crate::source::{self, Table};
use crate::sql::{self, literal};
use crate::state::{self, Carried, Phase, Request, State, Step};
use crate::{PROGRESS_EVERY, compare, copy, fence, files, is_passing, passing, publication, target};

/// Writes are stopped only once the importer has caught up with a moment of the source within this time.
const CAUGHT_UP: Duration = Duration::from_secs(1);

impl Import<'_> {
    /// Tells whichever importer follows. An obstacle is found here first, so that it does not stop that importer.
    pub(super) async fn ask_for_cut_over(&mut self, state: &State) -> Result<()> {
        // A request that waited for the copy would stop writes at a time that nobody had chosen.
        ensure!(state.phase != Phase::Copying, "the cut-over is refused, because the copy is not finished");
        let tables = target::tables(&mut self.target).await?;
        if let Err(error) = self.prepare_cut_over().await {
            self.target.roll_back().await?;
            let is_as_it_was = target::tables(&mut self.target).await? == tables;
            return Err(if is_as_it_was {
                error
            } else {
                passing("the target's partitions have changed meanwhile")
            });
        }
        state::ask_for_cut_over(&mut self.target, !self.arguments.no_compare).await
    }

    async fn prepare_cut_over(&mut self) -> Result<()> {
        if self.arguments.accept_schema_changes {
            self.regroup_tables().await?;
            self.accept_schema_changes().await?;
        }
        if let Some(obstacle) = self.obstacle_to_cut_over().await? {
            bail!("the cut-over is refused, because {obstacle}");
        }
        self.rehearse().await.context("the cut-over is refused")
    }

    /// Takes the source's present schema for the one to carry over.
    async fn accept_schema_changes(&mut self) -> Result<()> {
        let Import { arguments, source, target, .. } = self;
        let (state, tables) = (State::reload(target).await?, source::tables(source).await?);
        let has_rights = schema::has_rights(&state::load_outline(target).await?);
        let mut statements = schema::dump(source, &arguments.from, &tables, None, has_rights).await?;
        let outline = schema::outline(&statements, &tables);
        statements.retain(|statement| statement.stage != Stage::BeforeCopy);
        // What was left out at the start stays out.
        let (known, waiting) = (state::load_outline(target).await?, state::statements(target, true).await?);
        let later = state::statements(target, false).await?;
        statements.retain(|it| {
            !it.text.starts_with(schema::views::REFRESH)
                || !known.contains_key(&it.checksum())
                || later.contains(&it.text)
        });
        let rearrangement =
            Rearrangement::of(source, target, &arguments.from, &Vec::from_iter(&tables)).await?;
        let mut refused =
            schema::trial::run(source, target, &mut statements, &rearrangement, has_rights).await?.refused;
        refused.retain(|(it, _)| !known.contains_key(&it.checksum()) || waiting.contains(&it.text));
        if let Some((statement, reason)) = refused.first().filter(|_| !arguments.skip_unsupported) {
            bail!(
                "the cut-over is refused, because the target does not take this:\n  {}\n    {reason}\n\
                 Change either side, or go ahead without it by --skip-unsupported",
                statement.summary()
            );
        }
        target.run("BEGIN").await?;
        let columns = target::columns(target).await?;
        for table in tables.iter().filter(|table| !state.knows(&table.name)) {
            if columns.contains_key(&table.name) {
                let carried = Carried { is_set_aside: true, ..Carried::new(table, arguments.piece_size) };
                state::save_table(target, &table.name, Some(&carried)).await?;
            } else if arguments.skip_unsupported {
                state::save_table(target, &table.name, None).await?;
            }
        }
        for name in state.tables.keys() {
            if !columns.contains_key(name) && tables.iter().all(|table| table.name != *name) {
                state::forget_table(target, name).await?;
            }
        }
        state::save_statements(target, &statements).await?;
        state::save_outline(target, &outline).await?;
        target.run("COMMIT").await?;
        Ok(())
    }

    /// What would be lost at the switch without anyone noticing, as the end of a sentence.
    async fn obstacle_to_cut_over(&mut self) -> Result<Option<String>> {
        const ADVICE: &str = "Make the same changes in the target, and cut over with --accept-schema-changes";
        let state = State::reload(&mut self.target).await?;
        let Import { arguments, source, target, .. } = self;
        let tables = source::tables(source).await?;
        if let Some(Table { name, .. }) = tables.iter().find(|table| !state.knows(&table.name)) {
            return Ok(Some(format!(
                "{name} was created after the import began, and has not been copied.\n{ADVICE}"
            )));
        }
        let old = state::load_outline(target).await?;
        let new = schema::outline(
            &schema::dump(source, &arguments.from, &tables, None, schema::has_rights(&old)).await?,
            &tables,
        );
        if old != new {
            return Ok(Some(format!(
                "the source's schema has changed:{}\n{ADVICE}",
                schema::differences(&old, &new)
            )));
        }
        let columns = target::columns(target).await?;
        for name in state.tables.keys() {
            let Some(table) = tables.iter().find(|table| table.name == *name) else {
                return Ok(Some(format!("the source no longer has {name}.\n{ADVICE}")));
            };
            if columns.get(name) != Some(&table.all_columns().cloned().collect()) {
                return Ok(Some(format!("{name} has other columns in the target.\n{ADVICE}")));
            }
        }
        fence::obstacle(source).await
    }

    /// Applies changes until the cut-over is asked for, and makes that.
    pub(super) async fn follow_and_cut_over(&mut self, state: &mut State) -> Result<()> {
        self.stand_still_if_set_aside(state).await?;
        self.hide_set_aside(state).await?;
        let tables = source::tables(&mut self.source).await?;
        for table in state.carried(&tables) {
            if table.fingerprint != state.tables[&table.name].fingerprint {
                state::note_altered(&mut self.target, &table.name).await?;
            }
        }
        let files = files::load(&mut self.target).await?;
        let replication = self.arguments.connect_for_replication().await?;
        let publications = publication::names(&mut self.source, &state.name).await?;
        let stream = replication.stream(&state.name, &publications, state.position).await?;
        eprintln!("Following the source. To end that, run the same command with --cut-over.");
        let (request, stopped_at) = follow(stream, state, &tables, files, async |follower| {
            let request = self.follow_until_asked(follower).await?;
            eprintln!("Catching up, before stopping writes.");
            if let Some(obstacle) = self.obstacle_to_cut_over().await? {
                bail!(obstacle);
            }
            // The request may have come with other tables.
            let state = State::reload(&mut self.target).await?;
            self.hide_set_aside(&state).await?;
            while self.catch_up(follower).await? > CAUGHT_UP {}
            let state = State::reload(&mut self.target).await?;
            let (stopped_at, tables) = (Instant::now(), source::tables(&mut self.source).await?);
            let mut closed = state.carried(&tables);
            for table in tables.iter().filter(|table| state.skipped_tables.contains(&table.name)) {
                closed.extend(fence::can_close(&mut self.source, table).await?.then_some(table));
            }
            let end = fence::close(&mut self.source, &state.name, &closed).await?;
            while follower.applied() < end {
                follower.apply_next(&mut self.source, &mut self.target).await?;
            }
            Ok((request, stopped_at))
        })
        .await?;
        *state = State::reload(&mut self.target).await?;
        for table in state.carried(&source::tables(&mut self.source).await?) {
            if self.rearrange(state, table).await? == Outcome::Impossible {
                state::set_aside(&mut self.target, &table.name).await?;
            }
        }
        *state = State::reload(&mut self.target).await?;
        let verdict = self.make_sides_equal(state, request.compares_all).await?;
        if let Some(obstacle) = self.obstacle_to_cut_over().await? {
            bail!(obstacle);
        }
        self.copy_sequences().await?;
        let tables = source::tables(&mut self.source).await?;
        ensure!(
            fence::is_closed(&mut self.source, &state.carried(&tables)).await?,
            "the source was opened or changed meanwhile"
        );
        let how_to_open = fence::how_to_open(&mut self.source).await?;
        self.switch(state, &verdict, Some(&request)).await?;
        eprintln!(
            "The source is read-only. Writes were stopped for {:.2} s. This would open it again:\n  {how_to_open}",
            stopped_at.elapsed().as_secs_f64()
        );
        Ok(())
    }

    async fn rearrange(&mut self, state: &State, table: &Table) -> Result<Outcome> {
        match state.tables.get(&table.name) {
            Some(carried) if !carried.is_set_aside => {
                partitions::rearrange(&mut self.source, &mut self.target, &self.arguments.from, table).await
            }
            _ => Ok(Outcome::Unchanged),
        }
    }

    /// To apply the changes of the other tables would show readers a part of each transaction.
    async fn hide_set_aside(&mut self, state: &State) -> Result<()> {
        let names = Vec::from_iter(state.set_aside());
        if !names.is_empty() {
            eprintln!(
                "These cannot be read in the target until the cut-over has copied them again: {}",
                sql::list(&names)
            );
            target::keep_readers_from(&mut self.target, names).await?;
        }
        Ok(())
    }

    /// So all of the target can still be read. But partitions come and go daily, and the source would keep its log for long.
    async fn stand_still_if_set_aside(&mut self, state: &mut State) -> Result<()> {
        let (tables, mut has_told) = (source::tables(&mut self.source).await?, false);
        let is_partitioned = |name: &String| tables.iter().any(|it| it.name == *name && it.is_partitioned);
        while let Some(name) = { state.set_aside().find(|name| !is_partitioned(name)).cloned() }
            && !state::request(&mut self.target).await?.is_some_and(|request| request.is_open())
        {
            if !std::mem::replace(&mut has_told, true) {
                eprintln!(
                    "Following is suspended until the cut-over, which copies {name} again. The target stays as it is, \
                     and the source keeps its log meanwhile, so cut over soon."
                );
            }
            tokio::time::sleep(POLL).await;
            // With this session goes the lock that keeps other importers out.
            self.source.run("SELECT").await?;
            *state = State::reload(&mut self.target).await?;
        }
        Ok(())
    }

    /// After an `error` in following: sets its table aside and returns true, if that is the only way on. The changes to a
    /// table that has been altered need not fit the target's rows. A column that the target lacks can still be added.
    pub(super) async fn sets_aside_for(&mut self, error: &anyhow::Error) -> Result<bool> {
        if let Some(unfollowed @ Unfollowed { table, .. }) = error.downcast_ref() {
            eprintln!("{unfollowed}. It will be copied again at the cut-over.");
            self.target.roll_back().await?;
            return state::set_aside(&mut self.target, table).await.map(|()| true);
        }
        let Some(Unapplied { table: name }) = error.downcast_ref().filter(|_| !is_passing(error)) else {
            return Ok(false);
        };
        self.target.roll_back().await?;
        let (state, tables) =
            (State::reload(&mut self.target).await?, source::tables(&mut self.source).await?);
        let columns = target::columns(&mut self.target).await?.remove(name).unwrap_or_default();
        // The row's partition may have gone again, and left the table as it was.
        let lacks_partition = format!("{error:#}").contains("no partition of relation");
        if let Some(table) = tables.iter().find(|table| table.name == *name)
            && lacks_partition
            && self.rearrange(&state, table).await? == Outcome::Rearranged
        {
            return Ok(true);
        }
        let is_way_on = match (state.tables.get(name), tables.iter().find(|table| table.name == *name)) {
            (Some(carried), Some(table)) if !lacks_partition => {
                carried.fingerprint != table.fingerprint && table.all_columns().all(|it| columns.contains(it))
            }
            _ => true,
        };
        if is_way_on {
            eprintln!(
                "{name} has been altered, and will be copied again at the cut-over, after this: {error:#}"
            );
            state::set_aside(&mut self.target, name).await?;
        }
        Ok(is_way_on)
    }

    async fn follow_until_asked(&mut self, follower: &mut Follower<'_>) -> Result<Request> {
        let (mut looked, mut shown) = (Instant::now(), (Instant::now(), 0));
        loop {
            follower.apply_next(&mut self.source, &mut self.target).await?;
            if looked.elapsed() >= POLL {
                looked = Instant::now();
                if let Some(request) = state::request(&mut self.target).await?.filter(Request::is_open) {
                    return Ok(request);
                }
            }
            if shown.0.elapsed() >= PROGRESS_EVERY {
                let rate = (follower.transactions - shown.1) as f64 / shown.0.elapsed().as_secs_f64();
                let end = source::end_of_log(&mut self.source).await?;
                let megabytes = end.0.saturating_sub(follower.applied().0) as f64 / 1e6;
                eprintln!("Following: {rate:.0} transactions/s, {megabytes:.1} MB behind");
                shown = (Instant::now(), follower.transactions);
            }
        }
    }

    /// Applies all up to this moment. Returns how long that took.
    async fn catch_up(&mut self, follower: &mut Follower<'_>) -> Result<Duration> {
        let (began, end) = (Instant::now(), source::end_of_log(&mut self.source).await?);
        while follower.applied() < end {
            follower.apply_next(&mut self.source, &mut self.target).await?;
        }
        Ok(began.elapsed())
    }

    /// Compares the closed source with the target, and returns the verdict if they are the same.
    ///
    /// The stream does not carry all rows of a table that has been replaced or altered, so such a table is always
    /// compared, and copied again if need be. One that is set aside cannot be read, and is copied in any case. Any other difference has no known cause, and is an error.
    async fn make_sides_equal(&mut self, state: &State, compares_all: bool) -> Result<String> {
        let snapshot = sql::export_snapshot(&mut self.source).await?;
        let tables = source::tables(&mut self.source).await?;
        let is_changed = |table: &Table| {
            let carried = &state.tables[&table.name];
            carried.is_set_aside || carried.fingerprint != table.fingerprint
        };
        let mut chosen = state.carried(&tables);
        // Nor does the stream carry generated columns, whose functions may have been others for a while.
        chosen.retain(|table| compares_all || is_changed(table) || !table.generated_columns.is_empty());
        let is_set_aside = |table: &Table| state.tables[&table.name].is_set_aside;
        let readable = Vec::from_iter(chosen.iter().copied().filter(|table| !is_set_aside(table)));
        let mut differences = self.compare(state, &readable, &snapshot).await?;
        let verdict =
            format!("{} of {} tables were compared, and are the same", chosen.len(), state.tables.len());
        // Even if the cut-over is going to be called off, since readers would go on seeing their old rows beside new ones.
        chosen.retain(|table| {
            is_set_aside(table) || is_changed(table) && differences.remove(&table.name).is_some()
        });
        if !chosen.is_empty() {
            let names = Vec::from_iter(chosen.iter().map(|table| &table.name));
            eprintln!(
                "The stream did not carry all of these, so they are copied again: {}",
                sql::list(&names)
            );
            self.target.run("BEGIN").await?;
            target::drop_early_objects(&mut self.target).await?;
            // The stream could not be applied to a table that is half copied.
            for name in &names {
                state::set_aside(&mut self.target, name).await?;
            }
            let uncopied = Vec::from_iter(state.set_aside().filter(|name| !names.contains(name)));
            target::keep_readers_from(&mut self.target, names.iter().chain(&uncopied).copied()).await?;
            state::empty(&mut self.target, names).await?;
            let rearrangement =
                Rearrangement::of(&mut self.source, &mut self.target, &self.arguments.from, &chosen).await?;
            rearrangement.make(&mut self.target).await?.iter().for_each(|remark| eprintln!("{remark}"));
            self.target.run("COMMIT").await?;
            copy::copy(self.arguments, &mut self.target, &snapshot, copy::pieces(&chosen, state)).await?;
            target::keep_readers_from(&mut self.target, uncopied).await?;
            differences.extend(self.compare(state, &chosen, &snapshot).await?);
        }
        self.source.roll_back().await?;
        compare::ensure_none(&differences).map(|()| verdict)
    }

    /// With the target as it is now.
    pub(super) async fn compare(
        &mut self,
        state: &State,
        tables: &[&Table],
        source_snapshot: &str,
    ) -> Result<BTreeMap<String, String>> {
        let now = sql::export_snapshot(&mut self.target).await?;
        let differences = compare::compare(self.arguments, tables, state, [source_snapshot, &now]).await?;
        self.target.roll_back().await?;
        Ok(differences)
    }

    /// After an `error` that will not pass: if a cut-over was asked for, the source must not be left closed.
    pub(super) async fn call_off(&mut self, state: &State, error: &anyhow::Error) -> Result<()> {
        self.source.roll_back().await?;
        self.target.roll_back().await?;
        state::call_off(&mut self.target, &format!("{error:#}")).await?;
        match state::request(&mut self.target).await? {
            Some(request) if request.step == Step::CallingOff => {
                self.finish_calling_off(state).await?;
                Err(request.refusal())
            }
            _ => Ok(()),
        }
    }

    /// Before a new request, which may be refused. The importer that was opening the source again may have been killed.
    pub(super) async fn await_calling_off(&mut self, state: &State) -> Result<()> {
        while state::request(&mut self.target).await?.is_some_and(|it| it.step == Step::CallingOff) {
            match source::try_lock(&mut self.source).await? {
                true => self.finish_calling_off(state).await?,
                false => tokio::time::sleep(POLL).await,
            }
        }
        Ok(())
    }

    pub(super) async fn finish_calling_off(&mut self, state: &State) -> Result<()> {
        if let Some(request) =
            state::request(&mut self.target).await?.filter(|it| it.step == Step::CallingOff)
        {
            fence::open(&mut self.source, &state.name).await?;
            let update = "UPDATE ledgerline_import.cut_over SET step = 'CalledOff'";
            self.target.run(&format!("{update} WHERE id = {}", literal(&request.id))).await?;
        }
        Ok(())
    }
}
