//! What each checker has been asked about one attempt, and what it has answered.
//!
//! A checker may be asked before COMMIT, about a read and write set that is only expected. If the real one turns out to
//! lie within it, the grant is used as it is. Otherwise the checker is asked again, under a higher revision.
//! So it is if the question or its answer may have been lost.
//!
//! Invariant: only the latest revision that was sent to a checker is relied on, since it replaces the others.

use protocol::message::check::{Access, Allowance, Check, Grant, LockLeaseId, ReadWriteSet, Refusal};
use protocol::row::Columns;
use protocol::{AttemptId, Epoch, Generation, Key, NodeId, TransactionId, limits};
use smallvec::SmallVec;

/// Those under which a transaction holds its locks, each with the checker that has the keys now.
pub type LeaseIds = SmallVec<[(NodeId, LockLeaseId); 2]>;

/// No copy is kept of a larger read and write set, so its check is not repeated. Its attempt goes void instead.
const MOST_KEYS_KEPT: usize = limits::KEYS_PER_TURN;

pub struct Grants {
    attempt: AttemptId,
    pub transaction: TransactionId,
    last_revision: u32,
    parts: SmallVec<[Part; 4]>,
    /// Known from COMMIT on.
    lease_ids: LeaseIds,
}

/// One checker's part of the attempt.
struct Part {
    checker: NodeId,
    revision: u32,
    /// What was asked, if that was before COMMIT.
    expected: Option<ReadWriteSet>,
    /// The real read and write set, for as long as it waits for an answer, which may be about the expected one.
    needed: Option<ReadWriteSet>,
    answer: Answer,
    /// The way to the checker has broken or changed since it was asked.
    was_cut_off: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Answer {
    Awaited,
    Granted(Grant),
    /// A check that waits in a row's queue is refused at first, and may be granted later.
    Refused,
}

/// What a checker's answer means for an attempt that is collecting its grants.
pub enum Progress {
    Nothing,
    /// An early check was of no use, so this one must be sent.
    AskAgain(Check),
    Refused(Refusal),
    AllGranted,
}

/// Whether the grants show that some rows stay unchanged for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    Unchanged,
    Awaited,
    None,
}

/// What a grant says of one row.
pub struct Promise {
    /// These are unchanged, and so is whether the row exists.
    pub columns: Columns,
    /// Its counters have room for these.
    pub allowances: SmallVec<[Allowance; 1]>,
}

impl Grants {
    pub fn new(attempt: AttemptId, transaction: TransactionId) -> Grants {
        Grants { attempt, transaction, last_revision: 0, parts: SmallVec::new(), lease_ids: LeaseIds::new() }
    }

    pub fn checkers(&self) -> impl Iterator<Item = NodeId> {
        self.parts.iter().map(|part| part.checker)
    }

    /// Those that have yet to answer.
    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.parts.iter().filter(|part| part.answer == Answer::Awaited).map(|part| part.checker)
    }

    /// Whether `checker` has been asked about all of `read_write_set`, and has not refused.
    pub fn expects(&self, checker: NodeId, read_write_set: &ReadWriteSet) -> bool {
        self.parts.iter().any(|part| part.checker == checker && part.may_serve(read_write_set))
    }

    /// Whether some checker has been asked for `key` exclusively.
    pub fn reserves(&self, key: &Key) -> bool {
        self.parts.iter().find_map(|part| part.access(key)).is_some_and(|access| access.exclusive)
    }

    pub fn any_refused(&self) -> bool {
        self.parts.iter().any(|part| part.answer == Answer::Refused)
    }

    /// Whether an answer is awaited, and none has been a refusal.
    pub fn is_open(&self) -> bool {
        !self.any_refused() && !self.are_complete()
    }

    /// What an early check has asked about `key`.
    pub fn promise(&self, key: &Key) -> Option<Promise> {
        let mut asked = self.parts.iter().filter_map(|part| part.expected.as_ref());
        let (access, asked) = asked.find_map(|asked| Some((asked.access(key)?, asked)))?;
        let allowances = asked.allowances.iter().filter(|it| it.0 == *key).map(|it| it.1).collect();
        Some(Promise { columns: if access.exclusive { Columns::ALL } else { access.reads }, allowances })
    }

    /// The check to send before COMMIT. Its deadline is for the sender to set.
    pub fn ask_early(&mut self, checker: NodeId, read_write_set: ReadWriteSet) -> Check {
        self.revise(checker, Some(read_write_set.clone()), read_write_set, Epoch::default())
    }

    /// The check that takes back what `checker` was asked before COMMIT. To abandon the attempt there instead could
    /// overtake a later check of it.
    pub fn take_back(&mut self, checker: NodeId) -> Option<Check> {
        let asked = self.parts.iter().find(|part| part.checker == checker)?.expected.as_ref()?;
        let (generation, snapshot) = (asked.generation, asked.snapshot);
        Some(self.ask_early(checker, ReadWriteSet { generation, snapshot, ..ReadWriteSet::default() }))
    }

    /// At COMMIT: no grant will do that names another lease id.
    pub fn require_lease_ids(&mut self, lease_ids: LeaseIds) {
        self.lease_ids = lease_ids;
    }

    /// Whether a grant of `checker` shows that none of the transaction's locks there has been lost.
    fn keeps_locks(&self, checker: NodeId, grant: Grant) -> bool {
        self.lease_ids.iter().all(|&(other, lease_id)| other != checker || lease_id == grant.lease_id)
    }

    /// At COMMIT: the check to send for `needed`, unless an early one serves, or yet may.
    pub fn require(&mut self, checker: NodeId, needed: ReadWriteSet, deadline: Epoch) -> Option<Check> {
        let early = self.parts.iter().position(|part| part.checker == checker && part.may_serve(&needed));
        match early.map(|place| (self.parts[place].answer, place)) {
            Some((Answer::Granted(grant), _))
                if serves(grant, &needed, deadline) && self.keeps_locks(checker, grant) =>
            {
                None
            }
            Some((Answer::Awaited, place)) => {
                self.parts[place].needed = Some(needed);
                None
            }
            _ => Some(self.revise(checker, None, needed, deadline)),
        }
    }

    /// Forgets the checkers that are not `needed`, and returns them.
    pub fn drop_others(&mut self, needed: impl Fn(NodeId) -> bool) -> SmallVec<[NodeId; 2]> {
        let others = self.checkers().filter(|checker| !needed(*checker)).collect();
        self.parts.retain(|part| needed(part.checker));
        others
    }

    pub fn are_complete(&self) -> bool {
        self.parts.iter().all(|part| matches!(part.answer, Answer::Granted(_)))
    }

    /// What was on its way to or from `checker` may be lost.
    pub fn note_cut_off(&mut self, checker: NodeId) {
        self.parts.iter_mut().filter(|part| part.checker == checker).for_each(|part| part.was_cut_off = true);
    }

    /// After COMMIT: a check to send in the place of one that may be lost, and whether that one was early.
    pub fn repeat_lost(&mut self, deadline: Epoch) -> Option<(NodeId, Check, bool)> {
        let part = self.parts.iter_mut().find(|part| part.may_be_lost() && part.needed.is_some())?;
        let (checker, needed, was_early) = (part.checker, part.needed.take()?, part.expected.is_some());
        Some((checker, self.revise(checker, None, needed, deadline), was_early))
    }

    /// Takes an answer before COMMIT.
    pub fn hear_early(&mut self, checker: NodeId, revision: u32, result: Result<Grant, Refusal>) {
        if let Some(part) = self.open_part(checker, revision) {
            part.answer = result.map_or(Answer::Refused, Answer::Granted);
        }
    }

    /// Takes an answer after COMMIT, for an entry with this deadline.
    pub fn hear(
        &mut self,
        checker: NodeId,
        revision: u32,
        result: Result<Grant, Refusal>,
        deadline: Epoch,
    ) -> Progress {
        let keeps_locks = result.as_ref().is_ok_and(|grant| self.keeps_locks(checker, *grant));
        let result = result.and_then(|grant| keeps_locks.then_some(grant).ok_or(Refusal::OtherLeaseId));
        let Some(part) = self.open_part(checker, revision) else { return Progress::Nothing };
        match (result, part.needed.take().filter(|_| part.expected.is_some())) {
            (Ok(grant), None) => part.answer = Answer::Granted(grant),
            (Ok(grant), Some(needed)) if serves(grant, &needed, deadline) => {
                part.answer = Answer::Granted(grant)
            }
            // The objection may be to something that was expected and never done.
            (_, Some(needed)) => return Progress::AskAgain(self.revise(checker, None, needed, deadline)),
            (Err(refusal), None) => return Progress::Refused(refusal),
        }
        if self.are_complete() { Progress::AllGranted } else { Progress::Nothing }
    }

    /// Whether an early check that asks about `key` has been granted. `None` if there is none, or if it has been refused.
    pub fn is_granted_early(&self, key: &Key) -> Option<bool> {
        match self.parts.iter().find(|part| part.access(key).is_some())?.answer {
            Answer::Granted(_) => Some(true),
            Answer::Awaited => Some(false),
            _ => None,
        }
    }

    /// Whether `key` is the same at epoch `to` as at `from`. No generation after `generation` has begun by `to`.
    pub fn evidence(&self, key: &Key, from: Epoch, to: Epoch, generation: Generation) -> Evidence {
        if self.reserves(key) { self.evidence_of_access(key, from, to, generation) } else { Evidence::None }
    }

    /// The same for as much of its row as has been [asked about](Self::promise).
    pub fn evidence_of_access(&self, key: &Key, from: Epoch, to: Epoch, generation: Generation) -> Evidence {
        let is_current = |part: &&Part| part.expected.as_ref().is_some_and(|it| it.generation >= generation);
        match self.parts.iter().find(|part| part.access(key).is_some()).filter(is_current).map(|it| it.answer)
        {
            Some(Answer::Granted(grant)) if grant.snapshot <= from && to <= grant.deadline => {
                Evidence::Unchanged
            }
            Some(Answer::Awaited) => Evidence::Awaited,
            _ => Evidence::None,
        }
    }

    /// A repeated check may be refused after it has been granted, which takes nothing back.
    fn open_part(&mut self, checker: NodeId, revision: u32) -> Option<&mut Part> {
        let part = self.parts.iter_mut().find(|part| part.checker == checker && part.revision == revision)?;
        (!matches!(part.answer, Answer::Granted(_))).then_some(part)
    }

    fn revise(
        &mut self,
        checker: NodeId,
        expected: Option<ReadWriteSet>,
        read_write_set: ReadWriteSet,
        deadline: Epoch,
    ) -> Check {
        self.last_revision += 1;
        let (revision, is_early) = (self.last_revision, expected.is_some());
        self.parts.retain(|part| part.checker != checker);
        let needed = (!is_early && read_write_set.size() <= MOST_KEYS_KEPT).then(|| read_write_set.clone());
        let answer = Answer::Awaited;
        self.parts.push(Part { checker, revision, expected, needed, answer, was_cut_off: false });
        Check {
            attempt: self.attempt,
            revision,
            transaction: self.transaction,
            deadline,
            read_write_set,
            is_early,
        }
    }
}

impl Part {
    fn may_be_lost(&self) -> bool {
        self.was_cut_off && self.answer == Answer::Awaited
    }

    fn may_serve(&self, needed: &ReadWriteSet) -> bool {
        self.answer != Answer::Refused
            && !self.may_be_lost()
            && self.expected.as_ref().is_some_and(|expected| expected.covers(needed))
    }

    fn access(&self, key: &Key) -> Option<Access> {
        self.expected.as_ref()?.access(key)
    }
}

/// Whether the grant spans all the epochs from the transaction's snapshot to its entry's deadline.
fn serves(grant: Grant, needed: &ReadWriteSet, deadline: Epoch) -> bool {
    grant.snapshot <= needed.snapshot && deadline <= grant.deadline
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHECKER: NodeId = NodeId(1);
    const GENERATION: Generation = Generation(5);
    const GRANT: Grant = Grant { snapshot: Epoch(10), deadline: Epoch(20), lease_id: LockLeaseId(1) };

    fn row() -> Key {
        Key::from(&b"row"[..])
    }

    fn writing(snapshot: u64, generation: Generation) -> ReadWriteSet {
        let keys = vec![(row(), Access::EXCLUSIVE)];
        ReadWriteSet { generation, snapshot: Epoch(snapshot), keys, ..ReadWriteSet::default() }
    }

    fn granted_early() -> Grants {
        let mut grants = Grants::new(AttemptId::default(), TransactionId::default());
        let check = grants.ask_early(CHECKER, writing(5, GENERATION));
        grants.hear_early(CHECKER, check.revision, Ok(GRANT));
        grants
    }

    #[test]
    fn an_early_grant_serves_only_within_its_span_and_its_generation() {
        let serves = |needed, deadline| granted_early().require(CHECKER, needed, Epoch(deadline)).is_none();
        assert!(serves(writing(10, GENERATION), 20));
        assert!(!serves(writing(9, GENERATION), 20));
        assert!(!serves(writing(10, GENERATION), 21));
        assert!(!serves(writing(10, Generation(6)), 20));
    }

    #[test]
    fn no_grant_serves_under_another_lease_id_than_that_of_the_locks() {
        let mut grants = granted_early();
        grants.require_lease_ids([(CHECKER, LockLeaseId(0))].into_iter().collect());
        let check = grants.require(CHECKER, writing(10, GENERATION), Epoch(20)).expect("it is asked again");
        let progress = grants.hear(CHECKER, check.revision, Ok(GRANT), Epoch(20));
        assert!(matches!(progress, Progress::Refused(Refusal::OtherLeaseId)));
    }

    #[test]
    fn it_shows_a_row_unchanged_only_within_the_same() {
        let evidence =
            |from, to, generation| granted_early().evidence(&row(), Epoch(from), Epoch(to), generation);
        assert_eq!(evidence(10, 20, GENERATION), Evidence::Unchanged);
        assert_eq!(evidence(9, 20, GENERATION), Evidence::None);
        assert_eq!(evidence(10, 21, GENERATION), Evidence::None);
        assert_eq!(evidence(10, 20, Generation(6)), Evidence::None);
    }

    #[test]
    fn a_grant_of_an_earlier_revision_does_not_count() {
        let mut grants = granted_early();
        let check = grants.require(CHECKER, writing(10, GENERATION), Epoch(30)).expect("it is asked again");
        assert!(matches!(grants.hear(CHECKER, check.revision - 1, Ok(GRANT), Epoch(30)), Progress::Nothing));
        assert!(!grants.are_complete());
    }
}
