//! Attempts so large that judging them, and later applying them, silences a checker for seconds.
//!
//! The sequencer would give the partition away, which voids the attempt, and so again for every retry.
//! So such an attempt waits at least one turn, in which the checker asks for grace. That excuses only a checker whose
//! process shows signs of life. In a long turn, another thread gives those for it.
//!
//! Most of the work is to find its keys' slots. That changes nothing, so it is spread over many turns, and other
//! attempts are judged in between. When the attempt commits, the same slots serve again.

use crate::intents::{Intent, Intents};
use crate::keys::{Keys, Slot};
use protocol::message::admin::Admin;
use protocol::message::check::{Access, Check};
use protocol::{AttemptId, ClusterVersion, Context, Time, Topology, timing};
use std::collections::VecDeque;
use std::iter::Peekable;
use std::rc::Rc;
use std::time::Duration;

/// Several times what a key costs on an idle machine.
pub const GRACE_PER_KEY: Duration = Duration::from_micros(10);
/// So much grace ends no later than the sequencer would miss a sign of life.
const GRACE_WITHOUT_SIGNS: Duration = timing::FAILURE_TIMEOUT.saturating_mul(2);

#[derive(Default)]
pub struct Huge {
    /// The grace for each that may still have work in store.
    graces: Vec<(AttemptId, Duration)>,
    /// In order of arrival.
    waiting: VecDeque<Waiting>,
    next_sign_of_life: Time,
}

pub type Slots = Vec<(Rc<Slot>, Access)>;

struct Waiting {
    check: Check,
    /// Those of its first keys.
    slots: Slots,
    has_waited: bool,
}

/// The slots of the huge attempts of one epoch, which its changes come to in the same order.
#[derive(Default)]
pub struct CommittedSlots(Vec<(AttemptId, Peekable<<Slots as IntoIterator>::IntoIter>)>);

impl CommittedSlots {
    pub fn add(&mut self, intent: Intent) {
        self.0.push((intent.attempt, intent.read_write_set.keys.into_iter().peekable()));
    }

    pub fn take(&mut self, attempt: AttemptId, key: &[u8]) -> Option<Rc<Slot>> {
        let (_, slots) = self.0.iter_mut().find(|(other, _)| *other == attempt)?;
        while slots.next_if(|(slot, _)| *slot.key < *key).is_some() {}
        slots.next_if(|(slot, _)| *slot.key == *key).map(|(slot, _)| slot)
    }
}

impl Huge {
    pub fn hold_back(&mut self, check: Check) {
        let is_same = |other: &Check| other.attempt == check.attempt && other.revision == check.revision;
        if self.waiting.iter().any(|waiting| is_same(&waiting.check)) {
            return;
        }
        self.graces.push((check.attempt, GRACE_PER_KEY * check.read_write_set.size() as u32));
        let slots = Vec::with_capacity(check.read_write_set.keys.len());
        self.waiting.push_back(Waiting { check, slots, has_waited: false });
    }

    pub fn abandon(&mut self, attempt: AttemptId) {
        self.waiting.retain(|waiting| waiting.check.attempt != attempt);
    }

    /// Called once in each turn, to find up to `most` more slots. Returns a check that has them all, in place of its keys.
    pub fn take_due(&mut self, keys: &mut Keys, most: usize) -> Option<(Check, Slots)> {
        let Waiting { check, slots, has_waited } = self.waiting.front_mut()?;
        let rest = &check.read_write_set.keys[slots.len()..];
        slots.extend(rest.iter().take(most).map(|(key, access)| (keys.slot(key), *access)));
        if !std::mem::replace(has_waited, true) || rest.len() > most {
            return None;
        }
        let Waiting { mut check, slots, .. } = self.waiting.pop_front()?;
        check.read_write_set.keys = Vec::new();
        Some((check, slots))
    }

    /// Its reports go through the routers, which a huge commit holds up too. So while it needs much `grace`, it also tells the
    /// sequencer directly that it is alive. Returns when to call again.
    pub fn show_life(&mut self, grace: Duration, topology: &Topology, context: &mut Context) -> Time {
        if grace <= GRACE_WITHOUT_SIGNS || topology.cluster_version < ClusterVersion::V11 {
            return Time::NEVER;
        }
        if context.now >= self.next_sign_of_life {
            self.next_sign_of_life = context.now + timing::HEARTBEAT;
            topology.sequencer.iter().for_each(|replica| context.send(*replica, Admin::Busy(context.me)));
        }
        self.next_sign_of_life
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn grace(&mut self, intents: &Intents) -> Duration {
        let is_waiting = |attempt| self.waiting.iter().any(|waiting| waiting.check.attempt == attempt);
        self.graces.retain(|(attempt, _)| is_waiting(*attempt) || intents.get(*attempt).is_some());
        self.graces.iter().map(|(_, grace)| *grace).sum()
    }
}
