//! Gets from other nodes what a slot needs of the row log, from before this node had the keys.
//!
//! Invariant: a hole is given up only if every storage node has said that it lacks that part, or if one that should
//! have had it has given it up and no other that answers has it. Until then the node is not ready.
//!
//! A peer reads its whole log for each pass, whichever keys are asked for. So one pass takes all the keys that lack
//! the same epoch.
//!
//! Nobody waits for the log but an operator. So a node that is serving gateways rests after each page.

use crate::Config;
use crate::copier::MAX_TIMEOUT_FACTOR;
use crate::engine::{Engine, Result};
use crate::row_log::Hole;
use crate::store::Store;
use protocol::message::probe::{Finding, LogPosition, Probe, ProbeReply, Question};
use protocol::message::row_log::{LogPage, ReadLog, Tables};
use protocol::{Context, Epoch, KeySet, NodeId, Role, Time, Topology, timing};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// After a pass that has come to nothing, because somebody who may have the log is silent.
const PAUSE: Duration = timing::REVIEW_INTERVAL;
/// A node that serves gateways rests for this many times as long as a page has taken, and for [`PAUSE`] at most.
const REST_FACTOR: u32 = 4;

/// One walk through the log, for some keys.
struct Pass {
    keys: KeySet,
    from: LogPosition,
    through: Epoch,
    /// Those who have given nothing at `from`. `None` for one that did not answer.
    refusals: BTreeMap<NodeId, Option<LogPage>>,
    /// Who gave the last page.
    source: Option<NodeId>,
    asked: Option<Asked>,
}

struct Asked {
    id: u64,
    peer: NodeId,
    sent: Time,
    /// Zero once the peer has answered, or is known to be gone.
    until: Time,
    page: Option<LogPage>,
}

pub struct LogCopier {
    least_timeout: Duration,
    /// How long the next page may take. It doubles whenever one is late, since a page may have two versions of a very long row.
    timeout: Duration,
    /// The longest that a page has taken since there was last nothing to copy. One long row is seldom the only one.
    slowest: Duration,
    pass: Option<Pass>,
    /// Those who did not answer when they were last asked. They are asked last.
    silent: BTreeSet<NodeId>,
    paused_until: Time,
    /// A gateway has read from this node since the last page.
    pub has_readers: bool,
}

impl LogCopier {
    pub fn new(config: &Config) -> LogCopier {
        LogCopier {
            least_timeout: config.copy_timeout,
            timeout: config.copy_timeout,
            slowest: Duration::ZERO,
            pass: None,
            silent: BTreeSet::new(),
            paused_until: Time::ZERO,
            has_readers: false,
        }
    }

    /// To be called when the store has lost what was copied into it.
    pub fn start_over(&mut self) {
        self.pass = None;
    }

    fn asked(&mut self) -> Option<&mut Asked> {
        self.pass.as_mut()?.asked.as_mut()
    }

    /// Gives back a reply that is somebody else's.
    pub fn receive(&mut self, reply: ProbeReply, now: Time) -> Option<ProbeReply> {
        let Some(asked) = self.asked().filter(|asked| asked.id == reply.id) else { return Some(reply) };
        asked.until = Time::ZERO;
        let Some(Finding::RowLog(page)) = reply.finding else { return None };
        // Nodes that lack the log answer at once, which says nothing of how long its next page takes.
        if !asked.page.insert(page).keys.is_empty() {
            self.slowest = (now - asked.sent).max(self.slowest).min(4 * self.least_timeout);
            self.timeout = self.least_timeout.max(2 * self.slowest);
        }
        None
    }

    pub fn disconnected(&mut self, peer: NodeId) {
        if let Some(asked) = self.asked().filter(|asked| asked.peer == peer) {
            asked.until = Time::ZERO;
        }
    }

    /// Returns when it wants to go on, and whether a pass has ended.
    pub fn tick<E: Engine>(
        &mut self,
        store: &mut Store<E>,
        topology: &Topology,
        context: &mut Context,
    ) -> Result<(Time, bool)> {
        let now = context.now;
        if now < self.paused_until {
            return Ok((self.paused_until, false));
        }
        let Some(mut pass) = self.pass.take().or_else(|| Pass::begin(store, context)) else {
            (self.timeout, self.slowest) = (self.least_timeout, Duration::ZERO);
            return Ok((Time::NEVER, false));
        };
        if let Some(Asked { peer, page, sent, until, .. }) = pass.asked.take_if(|asked| asked.until <= now) {
            if until > Time::ZERO {
                self.timeout = (2 * self.timeout).min(MAX_TIMEOUT_FACTOR * self.least_timeout);
            }
            _ = if page.is_some() { self.silent.remove(&peer) } else { self.silent.insert(peer) };
            match page {
                Some(page) if !page.keys.is_empty() => {
                    store.fill_row_log(pass.from.epoch, &page)?;
                    (pass.keys, pass.from, pass.source) = (page.keys, page.rest, Some(peer));
                    pass.refusals.clear();
                    if std::mem::take(&mut self.has_readers) && pass.from.epoch <= pass.through {
                        (self.pass, self.paused_until) =
                            (Some(pass), now + PAUSE.min(REST_FACTOR * (now - sent)));
                        return Ok((self.paused_until, false));
                    }
                }
                refusal => _ = pass.refusals.insert(peer, refusal),
            }
        }
        if pass.asked.is_none() {
            // Keys only leave a pass, so those that stay have all the earlier parts of this epoch.
            let keys = pass.keys.intersection(&store.row_log.awaited_keys(Some(pass.from.epoch)));
            if keys.is_empty() || pass.from.epoch > pass.through {
                return Ok((now, true));
            }
            pass.keys = keys;
            let Some(peer) = self.choose(&pass, topology, context) else {
                match pass.lost() {
                    Some(lost) => {
                        tracing::warn!(?lost, "no node has this part of the row log");
                        store.row_log.give_up(&lost);
                    }
                    None => self.paused_until = now + PAUSE,
                }
                return Ok((now, true));
            };
            let question = ReadLog {
                keys: pass.keys.clone(),
                tables: Tables::All,
                from: pass.from.clone(),
                wants_old_rows: true,
            };
            let id = context.random.random();
            let question = Question::RowLog(question);
            context.send(
                peer,
                Probe {
                    id,
                    era: store.era(),
                    timeline: store.history.timeline,
                    snapshot: pass.through,
                    question,
                },
            );
            pass.asked = Some(Asked { id, peer, sent: now, until: now + self.timeout, page: None });
        }
        Ok((self.pass.insert(pass).asked.as_ref().map_or(now, |asked| asked.until), false))
    }

    /// A range's replicas are the likeliest to have its log, but it also stays where the range has been.
    fn choose(&self, pass: &Pass, topology: &Topology, context: &mut Context) -> Option<NodeId> {
        let replicas = &topology.ranges.get(&pass.keys.ranges()[0].start).1.replicas;
        let is_left = |node: &NodeId| *node != context.me && !pass.refusals.contains_key(node);
        let mut peers: Vec<_> = topology.nodes_in(Role::Storage).filter(is_left).collect();
        peers.shuffle(&mut context.random);
        let rank = |node: &NodeId| {
            (self.silent.contains(node), pass.source != Some(*node), !replicas.contains(node))
        };
        peers.into_iter().min_by_key(rank)
    }
}

impl Pass {
    /// Each starts at any hole, so that none waits behind one that cannot be filled just now.
    fn begin<E: Engine>(store: &Store<E>, context: &mut Context) -> Option<Pass> {
        store.row_log.awaited().next()?;
        let first = store.row_log.awaited().choose(&mut context.random)?.after.next();
        let open = store.row_log.awaited().filter(|hole| hole.is_open_at(first));
        Some(Pass {
            keys: store.row_log.awaited_keys(Some(first)),
            from: LogPosition::start_of(first),
            through: open.map(|hole| hole.through).max()?,
            refusals: BTreeMap::new(),
            source: None,
            asked: None,
        })
    }

    /// What is gone for good, now that everybody has been asked. It ends where somebody's log may begin.
    fn lost(&self) -> Option<Hole> {
        let pages = || self.refusals.values().flatten();
        let keys = match pages().count() == self.refusals.len() {
            true => self.keys.clone(),
            false => pages().flat_map(|page| page.lost.ranges()).cloned().collect(),
        };
        let through = pages().filter_map(|page| page.lacks_through).fold(self.through, Epoch::min);
        Some(Hole::new(keys.intersection(&self.keys), Epoch(self.from.epoch.0 - 1), through))
            .filter(|lost| !lost.is_empty())
    }
}
