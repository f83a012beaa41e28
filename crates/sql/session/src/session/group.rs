//! Which transactions may [commit in groups](transaction::Grouping), and keeping a follower's answers from its client.
//!
//! Invariant: nothing that a follower has seen leaves the gateway before its group has committed. Whatever makes one fail, it
//! is run again alone. Where that cannot be, its answers are taken back, and the client hears only of the failure.

use context::failure::{Failure, Outcome};
use parser::{Syntax, ast};
use types::code;

use super::sink::Sink;
use super::{Session, Status};

/// What is known of the statements that follow a transaction's first.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Ending {
    /// The client may wait for an answer before it sends the rest, or one of them could not be in a group.
    #[default]
    Unknown,
    /// All are plain, and the last ends the implicit transaction.
    Implicit,
    /// All are plain, up to a `COMMIT`.
    Commit,
}

impl Ending {
    /// `later` has all up to the end of the client's request.
    pub fn of<'a>(mut later: impl Iterator<Item = &'a Syntax>) -> Ending {
        match later.find(|statement| !is_plain(statement)) {
            None => Ending::Implicit,
            Some(other) if is_control(other, &[ast::TransactionStmtKind::TransStmtCommit]) => Ending::Commit,
            Some(_) => Ending::Unknown,
        }
    }
}

/// Whether it may run in a group. Any such statement can be run again unseen.
fn is_plain(statement: &Syntax) -> bool {
    use Syntax::*;
    matches!(statement, SelectStmt(_) | InsertStmt(_) | UpdateStmt(_) | DeleteStmt(_) | MergeStmt(_))
}

fn is_control(statement: &Syntax, kinds: &[ast::TransactionStmtKind]) -> bool {
    matches!(statement, Syntax::TransactionStmt(control) if !control.chain && kinds.contains(&control.kind()))
}

impl Session {
    /// Before a transaction's first Execute: says that all messages up to a Sync have arrived, and do nothing but run
    /// these `later` statements in the unnamed portal. Each is prepared under its name, or else is about to be, from its text.
    pub fn note_whole_pipeline(&mut self, later: &[(&str, Option<&str>)]) {
        let statement = |&(name, text): &(&str, Option<&str>)| match text {
            Some(text) => self.engine.parse_ahead(text)?.first().cloned(),
            None => self.prepared.get(name)?.statement.clone(),
        };
        let later: Option<Vec<_>> = later.iter().map(statement).collect();
        self.ending = later.map_or(Ending::Unknown, |all| Ending::of(all.iter().map(|it| &it.syntax)));
    }

    /// Whether its answers must not be sent yet, however many they are.
    pub fn holds_answers_back(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.transaction.grouping().is_member())
    }

    /// Its statement is then stopped as if it had been cancelled, and run again alone.
    #[inline]
    fn is_overdue_in_group(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.transaction.grouping().is_overdue())
    }

    /// The same, for a statement that is about to wait.
    #[inline]
    pub(super) fn poll_overdue_in_group(&self, task: &std::task::Context) -> bool {
        self.open.as_ref().is_some_and(|it| it.transaction.grouping().is_overdue_or_will_wake(task.waker()))
    }

    /// To be called before an error is sent. The output from this position on must be taken back.
    pub fn take_unsettled_position(&mut self) -> Option<u64> {
        self.unsettled_from.take()
    }

    /// Before each statement, of which the transaction's first `is_first`. A follower fails if this one may not be in a group.
    #[inline]
    pub(super) fn admit_to_groups(
        &mut self,
        call: super::Call<'_>,
        is_first: bool,
        sink: &Sink,
    ) -> Outcome<()> {
        use ast::TransactionStmtKind::*;
        let (context, syntax) = (&self.context, &call.statement.syntax);
        let open = self.open.as_mut().expect("a statement runs in a transaction");
        let is_plain = sink.wanted.is_none() && is_plain(syntax);
        if is_first {
            let ending = std::mem::take(&mut self.ending);
            open.is_whole = match is_plain {
                true => call.is_last || ending != Ending::Unknown,
                false => ending == Ending::Commit && is_control(syntax, &[TransStmtBegin, TransStmtStart]),
            } && self.status == Status::Idle;
        } else if !is_plain && !is_control(syntax, &[TransStmtCommit]) {
            open.is_whole = false;
            open.transaction.grouping().leave()?;
        }
        if is_plain && !std::mem::replace(&mut open.has_opening, true) {
            let is_unbound =
                self.replaying.is_none() && !context.has_cursors.get() && context.locks.are_none();
            if open.is_whole && is_unbound && !context.locks_keys() {
                open.transaction.grouping().allow();
            }
        }
        Ok(())
    }

    /// After a statement whose answer begins at `position`, and again after the checks that precede a commit.
    #[inline]
    pub(super) fn mind_group<T>(&mut self, done: Outcome<T>, position: Option<u64>) -> Outcome<T> {
        let Some(loss) = self.open.as_ref().and_then(|open| open.transaction.grouping().loss()) else {
            return done;
        };
        self.unsettled_from = self.unsettled_from.or(position);
        let is_clients_own_stop = self.canceller.0.is_raised() || !self.is_overdue_in_group();
        done.map_err(|failure| match failure {
            Failure::Sql(error) if error.code == code::QUERY_CANCELED && is_clients_own_stop => {
                self.context.notices.borrow_mut().clear();
                Failure::Sql(error)
            }
            _ => loss.into(),
        })
    }
}
