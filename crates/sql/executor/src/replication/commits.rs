//! Lets a new slot start after the commits that began without knowing of it.
//!
//! Such a commit may lack its [trail](super::trail), so its consumer could be told only the net effect. A commit that
//! begins later sees the slot in the topology.

use std::cell::RefCell;

use catalog::Oid;
use protocol::{Node, timing};
use transaction::Transaction;

use super::POLL;
use crate::context::Context;
use crate::services::Services;
use crate::survey::{Answer, Question};

/// An engine's commits that are under way, each as its database and the version of the topology that it began under.
#[derive(Default)]
pub(crate) struct Commits(RefCell<Vec<(Oid, u64)>>);

/// Holds up new slots until it is dropped.
pub struct Committing<'a> {
    commits: &'a Commits,
    entry: (Oid, u64),
}

impl Drop for Committing<'_> {
    fn drop(&mut self) {
        let mut commits = self.commits.0.borrow_mut();
        let place = commits.iter().position(|it| *it == self.entry).expect("it has been listed");
        commits.swap_remove(place);
    }
}

impl Context {
    /// To be called before the commit decides anything about its trail. `None` if no slot would make a difference.
    #[inline]
    pub fn begin_commit(&self, transaction: &Transaction) -> Option<Committing<'_>> {
        transaction.has_optional_trail().then(|| {
            let Services { commits, database, .. } = &*self.services;
            let entry = (self.database, database.topology().version);
            commits.0.borrow_mut().push(entry);
            Committing { commits, entry }
        })
    }
}

impl Services {
    /// The answer to [`Question::CommitsBefore`].
    pub fn commits_before(&self, database: Oid, topology_version: u64) -> Answer {
        let are_any = self.commits.0.borrow().iter().any(|it| it.0 == database && it.1 < topology_version);
        Answer::Commits { are_any, is_behind: self.database.topology().version < topology_version }
    }

    /// Waits for the commits in `database` that began under an older topology than this engine has. A gateway that is
    /// silent or behind is given the time after which an ordinary attempt is void.
    pub(super) async fn await_older_commits(&self, database: Oid) {
        let question =
            Question::CommitsBefore { database, topology_version: self.database.topology().version };
        let (give_up_at, mut pause) = (self.database.now() + timing::MAX_DELAY, timing::RESOLUTION);
        loop {
            let survey = self.host.survey(&question).await;
            let is_patient = self.database.now() < give_up_at;
            let holds_up = |answer: &Answer| matches!(*answer, Answer::Commits { are_any, is_behind } if are_any || is_behind && is_patient);
            if !survey.answers.iter().any(holds_up) && (survey.silent.is_empty() || !is_patient) {
                return;
            }
            self.database.sleep(pause).await;
            pause = POLL.min(2 * pause);
        }
    }
}
