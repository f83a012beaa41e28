//! The last commit of an online change, which puts it to use or takes it away, and what the client is then told.
//!
//! Invariant: the statement succeeds if the change has been applied, and fails with anything but 40003 only if it has
//! not been and never will be. So a client may repeat a failed statement, even one whose USING would not bear that.

use catalog::{Catalog, Object, Oid, Table, Validity};
use context::Context;
use context::failure::{Failure, Outcome};
use transaction::Transaction;
use types::code;

use super::drop::remove_part;
use super::task::{Premise, Task, given_up, mark_done, own_catalog, stop_validating};
use super::writers::Manner;
use super::{Editor, Unfinished, rewrite, writers};

/// What the taking away of a change has found.
enum Found {
    Applied,
    /// It has now been taken away, by a commit that an earlier one cannot follow.
    Unfinished,
    /// Somebody else has changed the table, before or after the change could have been applied.
    Nothing,
}

/// A session, whose client may cancel its statement or have given it a time limit.
pub trait Interruptible {
    /// Fails `work` with 57014 then.
    fn until_interrupted<T>(
        &self,
        work: impl Future<Output = Outcome<T>>,
    ) -> impl Future<Output = Outcome<T>>;
}

impl Unfinished {
    /// Deals with the old rows. It may be interrupted.
    pub async fn scan(&self, context: &Context) -> Outcome<Premise> {
        let premise = self.task.run_online(context, self.is_concurrent).await?;
        if self.is_concurrent && self.task.has_noticed_end(&context.catalog()) {
            writers::await_writers(context, &[self.task.table()]).await?;
        }
        Ok(premise)
    }

    /// Puts to use what [`Self::scan`] has finished, or removes what it could not.
    pub async fn conclude(
        &self,
        context: &Context,
        session: &impl Interruptible,
        scanned: Outcome<Premise>,
    ) -> Outcome<()> {
        self.task.conclude(context, session, scanned, Manner::after_scan(context, self.is_concurrent)).await
    }
}

/// Whether it has ended a wait, which must then not begin again.
fn ends_waiting(failure: &Failure) -> bool {
    let codes = [code::QUERY_CANCELED, code::DEADLOCK_DETECTED];
    failure.is_lock_not_available()
        || matches!(failure, Failure::Sql(error) if codes.contains(&error.code.as_str()))
}

impl Task {
    /// Whether the writers of its table must notice that its index is put to use.
    fn has_noticed_end(&self, catalog: &Catalog) -> bool {
        let (Task::Fill { index, replaces, .. }, Some(Object::Table(table))) =
            (self, catalog.get(self.table()))
        else {
            return false;
        };
        replaces.is_some() || table.indexes.iter().any(|it| it.oid == *index && it.is_unique())
    }

    async fn conclude(
        &self,
        context: &Context,
        session: &impl Interruptible,
        scanned: Outcome<Premise>,
        manner: Manner,
    ) -> Outcome<()> {
        let part = self.part().expect("only a part is built online");
        let (services, mut is_in_doubt) = (&context.services, false);
        let mut done = match scanned {
            Ok(premise) => {
                let apply = async |transaction: &Transaction| {
                    let work = Box::pin(self.apply(context, transaction, part, premise, manner));
                    session.until_interrupted(work).await
                };
                services.patiently_noting_doubt(apply, &mut is_in_doubt).await
            }
            Err(failure) => Err(failure),
        };
        if let Err(failure) = &done {
            let mut found = None;
            if !ends_waiting(failure) {
                let withdraw = async |transaction: &Transaction| {
                    let work = Box::pin(self.withdraw(context, transaction, part, is_in_doubt, manner));
                    session.until_interrupted(work).await
                };
                found = Some(services.patiently(withdraw).await)
                    .filter(|it| !it.as_ref().is_err_and(ends_waiting));
            }
            let in_haste = async |transaction: &Transaction| {
                Box::pin(self.withdraw(context, transaction, part, is_in_doubt, Manner::Hurried)).await
            };
            let found = match found {
                Some(found) => found,
                None => services.patiently(in_haste).await,
            };
            match found {
                Ok(Found::Applied) => done = Ok(()),
                Ok(Found::Nothing) | Err(_) if is_in_doubt => {
                    done = Err(transaction::Error::OutcomeUnknown.into())
                }
                // If it is still there, it goes with its lease.
                _ => {}
            }
        }
        services.untidy.raise();
        // The first transaction has committed, so the statement must not be run again.
        done.map_err(|failure| Failure::Sql(failure.into_error(context)))
    }

    fn is_applied(&self, catalog: &Catalog, part: Oid) -> bool {
        let Some(Object::Table(table)) = catalog.get(self.table()) else { return false };
        match *self {
            Task::Mirror { rows, .. } => table.indexes[0].storage == rows,
            Task::Fill { replaces: Some(replaced), .. } => table
                .indexes
                .iter()
                .any(|index| (index.oid, index.storage) == (replaced.index, replaced.storage)),
            Task::NotNull { column, .. } => table.columns[column].not_null && !self.is_upheld(catalog),
            _ => {
                table.indexes.iter().any(|index| index.oid == part && index.ready)
                    || table.checks.iter().any(|check| check.oid == part && check.validated)
                    || table.foreign_keys.iter().any(|key| key.oid == part && key.validity == Validity::Valid)
            }
        }
    }

    async fn apply(
        &self,
        context: &Context,
        transaction: &Transaction,
        part: Oid,
        premise: Premise,
        manner: Manner,
    ) -> Outcome<()> {
        let catalog = own_catalog(context, transaction).await?;
        context.state.borrow_mut().catalog = catalog.clone();
        // An earlier try may have committed unbeknown to us.
        if self.is_applied(&catalog, part) {
            return Ok(());
        }
        let mut editor = Editor::new(context, transaction);
        editor.manner = manner;
        if let Task::Mirror { statement, .. } = self {
            return rewrite::finish(&mut editor, part, statement, |after| self.is_applied(after, part)).await;
        }
        let Some(Object::Table(table)) = catalog.get(self.table()) else { return Ok(()) };
        // Since the last batch it may have been removed, so that writers have not upheld it, or the rows rewritten.
        if !self.still_holds(premise, &catalog) || self.has_new_code(context, premise)? {
            return Err(given_up().into());
        }
        let mut table = Table::clone(table);
        if let Task::NotNull { column, .. } = *self {
            table.columns[column].not_null = true;
            remove_part(&mut table, part);
        } else if let Task::Fill { replaces: Some(replaced), .. } = *self {
            replaced.take_over(&mut table, part);
        } else {
            mark_done(&mut table, part);
        }
        editor.catalog.put(table);
        editor.publish().await
    }

    async fn withdraw(
        &self,
        context: &Context,
        transaction: &Transaction,
        part: Oid,
        may_be_applied: bool,
        manner: Manner,
    ) -> Outcome<Found> {
        let catalog = own_catalog(context, transaction).await?;
        context.state.borrow_mut().catalog = catalog.clone();
        if may_be_applied && self.is_applied(&catalog, part) {
            return Ok(Found::Applied);
        }
        let Some(Object::Table(old)) = catalog.get(self.table()) else { return Ok(Found::Nothing) };
        let mut table = Table::clone(old);
        if matches!(self, Task::Validate { is_new: false, .. }) {
            stop_validating(&mut table, |key| key.oid == part);
        } else {
            remove_part(&mut table, part);
        }
        if table == **old {
            return Ok(Found::Nothing);
        }
        let mut editor = Editor::new(context, transaction);
        editor.manner = manner;
        editor.catalog.put(table);
        editor.publish().await.map(|()| Found::Unfinished)
    }
}
