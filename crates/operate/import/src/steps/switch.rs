//! The commit that opens the target, its rehearsal, and what is left to do afterwards.
//!
//! Invariant: all that the switch does has been tried, and both catalogs compared, before the source is closed.

use anyhow::{Context, Result, bail, ensure};

use super::{Import, run_all};
use crate::catalogs::dumps::Unmatched;
use crate::catalogs::{self, Differences};
use crate::mending::{self, Mending};
use crate::schema::partitions::{self, Rearrangement};
use crate::schema::views::{self, Filling};
use crate::sql::{self, literal, qualified};
use crate::state::{self, Phase, Request, State};
use crate::{fence, schema, source, target};

impl Import<'_> {
    /// Opens the target to writes, in one commit with all that must hold for them.
    pub(super) async fn switch(
        &mut self,
        state: &mut State,
        verdict: &str,
        request: Option<&Request>,
    ) -> Result<()> {
        let writable = source::read_only_statement(&mut self.target, false).await?;
        schema::begin(&mut self.target).await?;
        state::note_switch(&mut self.target, verdict, request).await?;
        target::keep_readers_from(&mut self.target, []).await?;
        let Mending { done, mut remarks, .. } = self.complete_schema(state).await?;
        if !state.follows {
            let Differences { outdated, missing, others } =
                catalogs::compare(&mut self.source, &mut self.target, &Unmatched::default()).await?;
            remarks.extend([outdated, missing, others].concat());
        }
        self.target.run(&writable).await?;
        self.target.run("COMMIT").await?;
        state.phase = Phase::Live;
        done.iter().for_each(|statement| eprintln!("To match the source: {statement}"));
        tell_differences(&remarks);
        println!(
            "The target has all that {}, and takes writes.",
            if state.follows { "the source committed" } else { "was copied" }
        );
        Ok(())
    }

    /// Within a transaction, gives the target all that has waited for the switch.
    async fn complete_schema(&mut self, state: &State) -> Result<Mending<'_>> {
        let statements = state::statements(&mut self.target, true).await?;
        let has_rights = schema::has_rights(&state::load_outline(&mut self.target).await?);
        // An import that 0.4.0 began has no policies among its statements, until it accepts a change of schema.
        let has_policies = catalogs::are_recorded(&mut self.target).await?
            || statements.iter().any(|it| it.starts_with(schema::CREATE_POLICY));
        let mut mending = Mending::new(&mut self.source, &mut self.target);
        mending.accounts().await?;
        target::drop_early_objects(mending.target).await?;
        if has_rights && has_policies {
            mending::drop_policies(mending.source, mending.target).await?;
        }
        run_all(mending.target, &statements).await?;
        mending.identities().await?;
        if has_rights {
            mending.rights(&state.name).await?;
        }
        Ok(mending)
    }

    /// Tries the switch and the filling of the views, compares the catalogs, and rolls all back.
    pub(super) async fn rehearse(&mut self) -> Result<()> {
        const LIMIT_EXCEEDED: &str = "54000";
        let (arguments, state) = (self.arguments, State::reload(&mut self.target).await?);
        let tables = source::tables(&mut self.source).await?;
        let unmatched = Unmatched::find(arguments, &mut self.source, &mut self.target, &tables).await?;
        schema::begin(&mut self.target).await?;
        let (mut remarks, mut lacking_rows) = (Vec::new(), Vec::from_iter(state.set_aside()));
        for table in state.carried(&tables) {
            let change =
                Rearrangement::of(&mut self.source, &mut self.target, &arguments.from, &[table]).await?;
            let (left_out, has_rows) = change.rehearse(&mut self.target, &table.name).await?;
            remarks.extend(left_out);
            lacking_rows.extend((!has_rows).then_some(&table.name));
        }
        remarks.extend(self.complete_schema(&state).await?.remarks);
        let Import { source, target, .. } = self;
        remarks
            .extend(partitions::lone_generations(source).await?.iter().map(|it| format!("{}.", it.remark())));
        let Differences { outdated, mut missing, others } =
            catalogs::compare(source, target, &unmatched).await?;
        ensure!(
            outdated.is_empty(),
            "the source has changes that the target lacks:{}\nMake them there too, or drop those objects",
            lines(&[outdated, missing].concat())
        );
        target::keep_readers_from(target, lacking_rows).await?;
        let mut refreshes = state::statements(target, false).await?;
        refreshes.retain(|statement| statement.starts_with(views::REFRESH));
        let mut failures = views::fill(arguments, source, target, refreshes, Filling::Trial).await?;
        // The cut-over copies the tables that are out of date, and then fills each view in a transaction of its own.
        failures.retain(|(_, error)| !matches!(error.code(), views::NOT_READY | LIMIT_EXCEEDED));
        missing.extend(failures.iter().map(|(refresh, error)| format!("{refresh} fails: {error}.")));
        ensure!(
            missing.is_empty() || arguments.skip_unsupported,
            "the target would not have all that the source has:{}\n\
             Change either side, or go ahead without these by --skip-unsupported",
            lines(&missing)
        );
        self.positions_of_sequences().await?;
        self.target.roll_back().await?;
        tell_differences(&[remarks, missing, others].concat());
        Ok(())
    }

    /// The calls that set the target's sequences as the source's are.
    async fn positions_of_sequences(&mut self) -> Result<Vec<String>> {
        let sequences =
            sql::rows(&mut self.target, "SELECT schemaname, sequencename FROM pg_sequences").await?;
        let (mut calls, unused) = (Vec::new(), fence::sequences::first_unused(&mut self.source).await?);
        for name in sequences.iter().map(|[schema, name]| qualified(schema, name)) {
            let position =
                sql::row(&mut self.source, &format!("SELECT last_value, is_called FROM {name}")).await;
            let [last, is_called] =
                position.with_context(|| format!("reading the sequence {name} in the source"))?;
            let is_called = is_called == "t" && unused.get(&name) != Some(&last);
            calls.push(format!("SELECT setval({}, {last}, {is_called})", literal(&name)));
        }
        Ok(calls)
    }

    /// Several at once, since each is a commit of its own and writes are stopped meanwhile.
    pub(super) async fn copy_sequences(&mut self) -> Result<()> {
        let calls = self.positions_of_sequences().await?;
        let (arguments, share) = (self.arguments, calls.len().div_ceil(self.arguments.jobs.into()).max(1));
        let set = async |(turn, calls)| run_all(&mut arguments.connect_to_target(turn).await?, calls).await;
        futures_util::future::try_join_all(calls.chunks(share).enumerate().map(set)).await.map(drop)
    }

    /// What can be done while the target is in use. A statement that the target refuses holds up no other.
    pub(super) async fn finish(&mut self, state: &State) -> Result<()> {
        const UNDEFINED_OBJECT: &str = "42704";
        const CHECK_VIOLATION: &str = "23514";
        const DATA_EXCEPTIONS: &str = "22";
        assert_eq!(state.phase, Phase::Live, "the slot is needed until the target is open");
        let Import { arguments, source, target, .. } = self;
        let stopped = fence::sequences::stop(source, &state.name).await;
        source::clean_up(source, &state.name).await?;
        let (refreshes, others): (Vec<_>, _) = state::statements(target, false)
            .await?
            .into_iter()
            .partition(|it| it.starts_with(views::REFRESH));
        let mut failures = Vec::new();
        for statement in others {
            match sql::outcome(target, &statement).await? {
                Ok(()) => {}
                // A partition may have its table's foreign key under another name. To validate the table's covers that one.
                Err(error) if error.code() == UNDEFINED_OBJECT => {}
                Err(error)
                    if error.code() == CHECK_VIOLATION || error.code().starts_with(DATA_EXCEPTIONS) =>
                {
                    println!(
                        "As in the source, old rows no longer pass this check. It binds new ones, and stays NOT VALID: {error}"
                    )
                }
                Err(error) => failures.push((statement, error)),
            }
        }
        let may_skip = failures.is_empty() && arguments.skip_unsupported;
        failures.extend(views::fill(arguments, source, target, refreshes, Filling::Final).await?);
        failures.iter().for_each(|(statement, error)| println!("This has failed: {statement}\n  {error}"));
        stopped.context(
            "stopping the source's sequences. The target takes writes, and the same command tries again",
        )?;
        State::remove(target).await?;
        if !failures.is_empty() && !may_skip {
            bail!(
                "the target takes writes, and all else is done. Mend what has failed, and run those statements there"
            );
        }
        println!("The import is finished.");
        Ok(())
    }
}

fn lines(sentences: &[String]) -> String {
    sentences.iter().map(|sentence| format!("\n  {sentence}")).collect()
}

fn tell_differences(remarks: &[String]) {
    if !remarks.is_empty() {
        println!("The target is not like the source in this:{}", lines(remarks));
    }
}
