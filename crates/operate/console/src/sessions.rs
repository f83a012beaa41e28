//! Who blocks whom, and the oldest transactions, gathered from the gateways' notes.

use protocol::Report;
use runtime::notes::{Note, SessionNote, WaitNote};
use serde::Serialize;
use std::cmp::Reverse;
use std::collections::BTreeMap;

const MOST_LISTED: usize = 16;
const MOST_WARNINGS: usize = 3;

#[derive(Serialize)]
pub struct Sessions {
    /// One for each holder of a lock that is awaited, the one that holds up most first.
    pub blockers: Vec<Blocker>,
    /// The transactions that have been open for a second or more, the oldest first.
    pub oldest: Vec<SessionNote>,
}

#[derive(Serialize)]
pub struct Blocker {
    #[serde(flatten)]
    pub wait: WaitNote,
    /// The session for which the holder itself waits.
    pub behind: Option<i32>,
    /// Its waiters, and those that wait for them in turn.
    pub held_up: u64,
}

impl Sessions {
    pub(crate) fn of<'a>(reports: impl Iterator<Item = &'a Report>) -> Sessions {
        let (mut waits, mut oldest) = (BTreeMap::<Option<i32>, WaitNote>::new(), Vec::new());
        for note in reports.flat_map(|it| &it.metrics).filter_map(|(name, _)| Note::from_metric(name)) {
            match note {
                Note::Busy(session) => oldest.push(session),
                Note::Wait(wait) => {
                    let holder = wait.holder.as_ref().map(|it| it.pid);
                    let all = waits.remove(&holder).into_iter().fold(wait, joined);
                    waits.insert(holder, all);
                }
            }
        }
        oldest.sort_by_key(|session| Reverse(session.transaction_ms));
        oldest.truncate(MOST_LISTED);
        Sessions { blockers: blockers(waits), oldest }
    }

    /// Each names a session at the head of a chain. In a deadlock there is none, but that ends by itself.
    pub(crate) fn warnings(&self) -> impl Iterator<Item = String> {
        self.blockers.iter().filter(|it| it.behind.is_none()).take(MOST_WARNINGS).map(|blocker| {
            let WaitNote { holder, lock, longest_ms, .. } = &blocker.wait;
            let waiters = match blocker.held_up {
                1 => "1 session has".to_owned(),
                count => format!("{count} sessions have"),
            };
            let line = match holder {
                None => format!("{waiters} waited for up to {} s, for {lock} and perhaps other locks", longest_ms / 1000),
                Some(SessionNote { pid, user, state, state_ms, .. }) => format!(
                    "{waiters} waited for up to {} s behind session {pid} of {user}, which holds {lock} and has been {state} \
                     for {} s. To end it: SELECT pg_terminate_backend({pid})",
                    longest_ms / 1000,
                    state_ms / 1000
                ),
            };
            // Names and keys are a client's, and this goes to a terminal.
            line.replace(char::is_control, " ")
        })
    }
}

fn joined(one: WaitNote, other: WaitNote) -> WaitNote {
    let (mut longer, shorter) = if one.longest_ms >= other.longest_ms { (one, other) } else { (other, one) };
    longer.sessions += shorter.sessions;
    longer.pids.extend(shorter.pids);
    longer
}

fn blockers(waits: BTreeMap<Option<i32>, WaitNote>) -> Vec<Blocker> {
    let pairs = waits.iter().filter_map(|(holder, wait)| Some(((*holder)?, wait)));
    let behind =
        BTreeMap::from_iter(pairs.flat_map(|(holder, it)| it.pids.iter().map(move |pid| (*pid, holder))));
    let mut held_up = BTreeMap::<Option<i32>, u64>::new();
    for (&holder, wait) in &waits {
        let chain =
            std::iter::successors(Some(holder), |it| behind.get(it.as_ref()?).map(|next| Some(*next)));
        // The notes are of different moments, and may make a cycle.
        chain.take(waits.len()).for_each(|it| *held_up.entry(it).or_default() += wait.sessions);
    }
    let blocker = |(holder, wait): (Option<i32>, WaitNote)| Blocker {
        wait,
        behind: holder.and_then(|pid| behind.get(&pid).copied()),
        held_up: held_up[&holder],
    };
    let mut blockers = Vec::from_iter(waits.into_iter().map(blocker));
    blockers.sort_by_key(|it| Reverse(it.held_up));
    blockers.truncate(MOST_LISTED);
    blockers
}
