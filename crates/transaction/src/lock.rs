//! Claims: waiting for a contested row, instead of doing all the work and aborting.
//!
//! Claims only save work. Losing one costs time and never a right answer, which rests on the check
//! at commit.

use crate::buffer::Target;
use crate::oneshot::Receiver;
use crate::transaction::State;
use crate::{Error, Reading, Result, Transaction};
use futures_util::future::{OptionFuture, try_join_all};
use protocol::message::check::{Claim, ClaimMode, Patience, Pick, Question, Reply};
use protocol::row::Columns;
use protocol::{Epoch, Key, Node, NodeId, Topology, TransactionId};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// A transaction claims no more rows than this. It meets its rivals for the rest at commit.
const MAX_PLACES: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockMode {
    /// Before `put` or `delete`.
    Write,
    /// `FOR UPDATE`: counts as a write of the row even if none follows.
    Update,
    /// `FOR SHARE`: the commit fails if the row changes first.
    Share,
}

impl LockMode {
    fn claim_mode(self) -> ClaimMode {
        if self == LockMode::Share { ClaimMode::Share } else { ClaimMode::Exclusive }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Forever,
    For(Duration),
    No,
}

/// The queues in which a transaction stands.
#[derive(Default)]
pub struct Places {
    places: BTreeMap<Key, Place>,
    /// How many places are not held.
    queued: usize,
    /// Shared with the lease, which lapses if this stays false.
    activity: Option<Rc<Cell<bool>>>,
    ahead: Option<Ahead>,
}

/// A claim that was sent beside the read of its rows.
struct Ahead {
    /// In order.
    keys: Vec<Key>,
    mode: ClaimMode,
    reply: Receiver<Option<Reply>>,
}

impl Ahead {
    /// The reply, if it settles a claim of these keys.
    async fn reply_for(self, keys: &[Key], mode: ClaimMode) -> Option<Reply> {
        let covers = self.mode == mode && keys.iter().all(|key| self.keys.binary_search(key).is_ok());
        let reply = covers.then_some(self.reply)?.await?;
        // Trouble with a row that the statement turned out not to want is none of its business.
        (reply == Reply::Turn || self.keys.len() == keys.len()).then_some(reply)
    }
}

struct Place {
    checker: NodeId,
    /// `None` until its turn has come with the row unchanged.
    held: Option<ClaimMode>,
    saw_change: bool,
}

impl Places {
    pub fn note_activity(&mut self) {
        if let Some(activity) = &self.activity {
            activity.set(true);
        }
    }

    fn holds(&self, key: &Key, mode: ClaimMode) -> bool {
        let held = self.places.get(key).and_then(|place| place.held);
        held == Some(mode) || held == Some(ClaimMode::Exclusive)
    }

    fn queue(&mut self, key: &Key, checker: NodeId) {
        let place = self.places.entry(key.clone()).or_insert_with(|| {
            self.queued += 1;
            Place { checker, held: None, saw_change: false }
        });
        place.checker = checker;
    }

    fn hold(&mut self, key: &Key, mode: ClaimMode) {
        if let Some(place) = self.places.get_mut(key) {
            self.queued -= usize::from(place.held.replace(mode).is_none());
        }
    }

    fn remove_if(&mut self, unwanted: impl Fn(&Key, &Place) -> bool) -> BTreeMap<NodeId, Vec<Key>> {
        let mut left = BTreeMap::<_, Vec<_>>::new();
        for (key, place) in self.places.extract_if(.., |key, place| unwanted(key, place)) {
            self.queued -= usize::from(place.held.is_none());
            left.entry(place.checker).or_default().push(key);
        }
        left
    }
}

impl Transaction {
    /// Says that the statement is about to read these rows, and to lock those that it wants. The
    /// claim then travels beside the read, which saves a round trip.
    pub fn claim_ahead(&self, keys: &[Key], mode: LockMode) {
        let (topology, mode) = (self.database.topology(), mode.claim_mode());
        let Some(keys) = self.still_to_claim(keys, mode, &topology).into_iter().next() else { return };
        if let Some(seat) = topology.checkers.get(&keys[0]).1.filter(|_| self.has_snapshot()) {
            let question =
                Question::Claim { claim: self.enter_queues(seat.node, &keys, mode), wait: Patience::None };
            let reply = self.database.ask(seat.node, question, self.database.config().ask_again_after);
            self.state().places.ahead = Some(Ahead { keys, mode, reply });
        }
    }

    /// Waits its turn for rows that the statement has read. Fails with [`Error::Rerun`] if one has
    /// changed and the snapshot could follow, so call it before the client sees any result.
    pub async fn lock(&self, keys: &[Key], mode: LockMode, wait: Wait) -> Result<()> {
        self.snapshot().await?;
        let topology = self.database.seated_topology().await?;
        for keys in self.still_to_claim(keys, mode.claim_mode(), &topology) {
            if let Some((key, epoch)) = self.claim(keys, mode.claim_mode(), wait).await? {
                self.state().undo_statement();
                self.state().places.ahead = None;
                self.refresh(key, epoch).await?;
                return Err(Error::Rerun);
            }
        }
        keys.iter().for_each(|key| self.note_locked(key, mode));
        Ok(())
    }

    fn note_locked(&self, key: &Key, mode: LockMode) {
        match mode {
            LockMode::Write => {}
            LockMode::Update => self.state().writes.touch(key),
            LockMode::Share => self.require(key.clone(), Columns::ALL),
        }
    }

    /// One group for each checker, in key order, so that two statements cannot deadlock by
    /// claiming the same rows.
    fn still_to_claim(&self, keys: &[Key], mode: ClaimMode, topology: &Topology) -> Vec<Vec<Key>> {
        let state = self.state();
        let mut keys: Vec<Key> = keys.iter().filter(|key| !state.places.holds(key, mode)).cloned().collect();
        keys.sort_unstable();
        keys.dedup();
        keys.truncate(MAX_PLACES.saturating_sub(state.places.places.len() - state.places.queued));
        let same_seat = |a: &Key, b: &Key| topology.checkers.index_of(a) == topology.checkers.index_of(b);
        keys.chunk_by(same_seat).map(<[Key]>::to_vec).collect()
    }

    /// Queues for keys of one checker. Returns a key and an epoch if the rows changed meanwhile.
    pub(crate) async fn claim(
        &self,
        keys: Vec<Key>,
        mode: ClaimMode,
        wait: Wait,
    ) -> Result<Option<(Key, Epoch)>> {
        // One that saw a change and came back wants the row whatever it holds.
        let came_back = self.state().places.places.get(&keys[0]).is_some_and(|place| place.saw_change);
        let patient =
            if came_back || mode == ClaimMode::Add { Patience::UntilTurn } else { Patience::UntilChanged };
        let mut patience = if wait == Wait::No { Patience::None } else { patient };
        let config = self.database.config();
        let (mut waited, mut unanswered, mut was_blocked) = (Duration::ZERO, Duration::ZERO, false);
        let (id, ahead) = (self.id(), self.state().places.ahead.take());
        let mut early = OptionFuture::from(ahead.map(|ahead| ahead.reply_for(&keys, mode))).await.flatten();
        let result = loop {
            let timeout = match wait {
                Wait::For(limit) if waited < limit => config.ask_again_after.min(limit - waited),
                _ => config.ask_again_after,
            };
            let reply = match early.take() {
                Some(reply) => Some(reply),
                None => {
                    let checker = self.database.checker_of(&keys[0]).await?;
                    let claim = self.enter_queues(checker, &keys, mode);
                    self.database.ask(checker, Question::Claim { claim, wait: patience }, timeout).await
                }
            };
            match reply {
                Some(Reply::Turn) => {
                    keys.iter().for_each(|key| self.state().places.hold(key, mode));
                    break Ok(None);
                }
                Some(Reply::Changed(epoch)) => {
                    self.state()
                        .places
                        .places
                        .entry(keys[0].clone())
                        .and_modify(|place| place.saw_change = true);
                    break Ok(Some((keys[0].clone(), epoch)));
                }
                Some(Reply::Blocked { key, chain }) => {
                    if wait == Wait::No || matches!(wait, Wait::For(limit) if waited >= limit) {
                        break Err(Error::LockNotAvailable(key));
                    }
                    // The checker may be as cut off as we are, and our other claims hold up the rest.
                    if !self.database.hears_the_cluster() {
                        break Err(Error::Unavailable("the stream"));
                    }
                    if is_victim(id, &chain) {
                        break Err(Error::Deadlock(key));
                    }
                    self.database.checkers(|checkers| checkers.set_chain(id, chain));
                    (patience, unanswered, was_blocked) = (patient, Duration::ZERO, true);
                }
                _ if unanswered >= config.read_patience => break Err(Error::Unavailable("a checker")),
                // Silence is a long queue or a lost message. Ask which.
                _ => {
                    (patience, waited, unanswered) = (Patience::None, waited + timeout, unanswered + timeout)
                }
            }
        };
        if let Ok(Some((key, _))) | Err(Error::LockNotAvailable(key) | Error::Deadlock(key)) = &result {
            self.database.note_contention(key);
        }
        if was_blocked {
            self.database.checkers(|checkers| checkers.set_chain(id, Vec::new()));
        }
        if result.is_err() {
            self.leave_unwanted_places(&mut self.state());
        }
        result
    }

    fn enter_queues(&self, checker: NodeId, keys: &[Key], mode: ClaimMode) -> Claim {
        let mut state = self.state();
        keys.iter().for_each(|key| state.places.queue(key, checker));
        let activity = state.places.activity.get_or_insert_default().clone();
        activity.set(true);
        self.database.checkers(|checkers| checkers.lease(state.id, checker, activity));
        let snapshot = state.snapshot.expect("rows are read before they are claimed");
        Claim { transaction: state.id, snapshot, mode, keys: keys.to_vec() }
    }

    /// `SKIP LOCKED`: locks the first `want` candidates that nobody has claimed or changed since the
    /// snapshot, and returns their indexes in order. Read the candidates [`Reading::Untracked`].
    pub async fn lock_some(&self, candidates: &[Key], want: usize, mode: LockMode) -> Result<Vec<usize>> {
        let mut open: Vec<usize> = (0..candidates.len()).collect();
        let mut taken = Vec::new();
        self.snapshot().await?;
        while taken.len() < want && !open.is_empty() {
            let picks = self.pick(candidates, &open, want - taken.len(), mode.claim_mode()).await?;
            let with =
                |wanted| picks.iter().filter(move |(_, pick)| **pick == wanted).map(|(index, _)| *index);
            taken.extend(with(Pick::Taken));
            open = with(Pick::Free).collect();
        }
        taken.sort_unstable();
        for key in taken.iter().map(|&index| &candidates[index]) {
            self.state().note(Reading::Columns(Columns::ALL), || Target::Key(key.clone()));
            self.note_locked(key, mode);
        }
        Ok(taken)
    }

    /// One exchange. It takes only keys that are sure to be among the first `want` free ones, and
    /// learns about the others.
    async fn pick(
        &self,
        candidates: &[Key],
        open: &[usize],
        want: usize,
        mode: ClaimMode,
    ) -> Result<BTreeMap<usize, Pick>> {
        let mut groups = BTreeMap::<NodeId, Vec<usize>>::new();
        for &index in open {
            groups.entry(self.database.checker_of(&candidates[index]).await?).or_default().push(index);
        }
        let first = groups.values().find(|group| group[0] == open[0]).expect("every key is in a group");
        let leading_run = first.iter().zip(open).take_while(|(a, b)| a == b).count();
        let last_eligible = open[want.max(leading_run).min(open.len()) - 1];
        let asks = groups.iter().map(async |(&checker, indexes)| {
            let keys = indexes.iter().map(|&index| candidates[index].clone()).collect();
            let claim = Claim { keys, ..self.enter_queues(checker, &[], mode) };
            let eligible = indexes.partition_point(|&index| index <= last_eligible) as u32;
            let question = Question::Pick { claim, eligible, want: want.try_into().unwrap_or(u32::MAX) };
            let picks = match self.database.ask(checker, question, self.database.config().read_patience).await
            {
                Some(Reply::Picked(picks)) if picks.len() == indexes.len() => picks,
                _ => return Err(Error::Unavailable("a checker")),
            };
            let places = &mut self.state().places;
            for (&index, _) in indexes.iter().zip(&picks).filter(|(_, pick)| **pick == Pick::Taken) {
                places.queue(&candidates[index], checker);
                places.hold(&candidates[index], mode);
            }
            Ok(indexes.iter().copied().zip(picks))
        });
        Ok(try_join_all(asks).await?.into_iter().flatten().collect())
    }

    pub(crate) fn leave_unwanted_places(&self, state: &mut State) {
        state.places.ahead = None;
        if state.places.queued > 0 {
            self.leave(state.id, state.places.remove_if(|_, place| place.held.is_none()));
        }
    }

    /// After a rollback to a savepoint. The claim that tells others "in progress" stays.
    pub(crate) fn leave_unwritten_places(&self, state: &mut State) {
        let State { places, writes, .. } = state;
        let left = places.remove_if(|key, place| {
            let is_row = key.table() != Some(protocol::TableId::OUTCOMES);
            is_row && place.held != Some(ClaimMode::Share) && writes.get(key).is_none()
        });
        self.leave(state.id, left);
    }

    pub(crate) fn leave_place(&self, key: &Key) {
        let mut state = self.state();
        self.leave(state.id, state.places.remove_if(|other, _| other == key));
    }

    fn leave(&self, id: TransactionId, places: BTreeMap<NodeId, Vec<Key>>) {
        for (checker, keys) in places {
            self.database.checkers(|checkers| checkers.release(id, checker, keys));
        }
    }

    pub(crate) fn leave_all_places(&self) {
        let mut state = self.state();
        if state.places.activity.take().is_some() {
            self.database.checkers(|checkers| checkers.end_lease(state.id, |_| false));
        }
    }
}

/// Everyone in a cycle finds it. Only the youngest gives up.
fn is_victim(me: TransactionId, chain: &[TransactionId]) -> bool {
    chain.iter().find(|&&other| other >= me) == Some(&me)
}
