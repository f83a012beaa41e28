//! How far the next cut may go.
//!
//! A journal's leader sends each entry to its followers and to the routers at the same moment. The followers
//! then report what is committed, and the routers what they hold.
//!
//! Invariant: a cut covers an entry only once it is committed, and some router of every live shard holds its
//! slice. So nothing that a journal does afterwards, even freezing whole, can hold up the merge.

use protocol::message::cut::{Cut, Holdings, position_in};
use protocol::{Epoch, JournalId, NodeId, Position, Time, Topology};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
struct Router {
    heard: Time,
    /// It has shown a cut of our history.
    has_reported: bool,
    merged: Epoch,
    /// By journal. Those that are left out are no further than the cut that it last had.
    positions: Vec<(JournalId, Position)>,
    committed: Vec<(JournalId, Position)>,
    /// Some entry up to those positions changes the schema.
    changes_schema: bool,
}

pub struct Watermark {
    /// Some router of each shard has reported to this leader. Until then no entry may be covered, however long it takes,
    /// since the silent routers may have seen cuts that we lack. Empty cuts go on, so that they can be replaced.
    pub has_heard_every_shard: bool,
    routers: BTreeMap<NodeId, Router>,
    /// The furthest that any replica of each journal has reported.
    committed: BTreeMap<JournalId, Position>,
    pub timeout: Duration,
}

impl Watermark {
    /// Every router starts with the benefit of the doubt.
    pub fn new(topology: &Topology, timeout: Duration) -> Watermark {
        let routers = topology.shards.values().flatten().map(|router| (*router, Router::default()));
        Watermark {
            routers: routers.collect(),
            has_heard_every_shard: false,
            committed: BTreeMap::new(),
            timeout,
        }
    }

    /// A router that has just joined holds nothing yet, but is alive.
    pub fn joined(&mut self, router: NodeId, topology: &Topology, now: Time) {
        if topology.shards.values().any(|routers| routers.contains(&router)) {
            self.routers.entry(router).or_default().heard = now;
        }
    }

    pub fn hear(&mut self, router: NodeId, holdings: Holdings, topology: &Topology, now: Time) {
        let (shard, routers) = topology.shards.get(&holdings.shard.start);
        if *shard == holdings.shard && routers.contains(&router) {
            let Holdings { merged, positions, committed, changes_schema, .. } = holdings;
            self.routers.insert(
                router,
                Router { heard: now, has_reported: true, merged, positions, committed, changes_schema },
            );
            let has_reported = |router| self.routers.get(router).is_some_and(|it| it.has_reported);
            self.has_heard_every_shard = self.has_heard_every_shard
                || topology.shards.values().all(|routers| routers.iter().any(has_reported));
        }
    }

    /// Returns whether this is news.
    pub fn hear_journal(&mut self, journal: JournalId, position: Position) -> bool {
        let committed = self.committed.entry(journal).or_default();
        let is_news = position.index > committed.index;
        *committed = position.max(*committed);
        is_news
    }

    /// The journals that have committed more than `last` covers, each with the index that it does cover.
    pub fn journals_beyond(&self, last: &Cut) -> impl Iterator<Item = (JournalId, u64)> {
        let covered = last.positions.iter().map(|(journal, position)| (*journal, position.index));
        covered.filter(|(journal, index)| self.committed.get(journal).is_some_and(|it| it.index > *index))
    }

    /// What they held may have been of other keys.
    pub fn shards_changed(&mut self) {
        self.routers.values_mut().for_each(|router| {
            router.positions.clear();
            router.committed.clear();
        });
    }

    pub fn live_routers(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.routers.iter().filter(move |(_, router)| now - router.heard <= self.timeout).map(|(id, _)| *id)
    }

    /// The live routers of each shard.
    fn shards<'a>(&'a self, topology: &'a Topology, now: Time) -> impl Iterator<Item = Vec<&'a Router>> {
        topology.shards.values().map(move |routers| {
            let known = routers.iter().filter_map(|router| self.routers.get(router));
            known.filter(|router| now - router.heard <= self.timeout).collect()
        })
    }

    /// The positions for the cut after `last`. A closed journal stays where it is, so that it can
    /// be trimmed away: whatever still reaches it goes void.
    pub fn positions(&self, last: &Cut, topology: &Topology, now: Time) -> Vec<(JournalId, Position)> {
        let shards: Vec<_> = self.shards(topology, now).filter(|routers| !routers.is_empty()).collect();
        let position = |journal: JournalId, open: bool| {
            let committed = self.committed.get(&journal).copied().unwrap_or_default();
            // A term has one leader, so of two positions in one term the lower is a prefix of the higher.
            // What a router holds from another term may be entries that have since been replaced.
            let usable = |router: &&Router| {
                let held = position_in(&router.positions, journal);
                let confirmed =
                    if held.term == committed.term { held.min(committed) } else { Position::default() };
                confirmed.max(position_in(&router.committed, journal))
            };
            let best = |routers: &Vec<&Router>| routers.iter().map(usable).max().unwrap_or_default();
            let everywhere = shards.iter().map(best).min().filter(|_| open);
            last.position(journal).max(everywhere.unwrap_or_default())
        };
        topology.journals.iter().map(|(&journal, spec)| (journal, position(journal, spec.open))).collect()
    }

    /// Whether [`Self::positions`] may cover a change of schema. A shard with no live router could hide one.
    pub fn may_change_schema(&self, topology: &Topology, now: Time) -> bool {
        self.shards(topology, now)
            .any(|routers| routers.is_empty() || routers.iter().any(|it| it.changes_schema))
    }

    /// The epoch that every shard can stream. `None` if some shard has no live router.
    pub fn streamed(&self, topology: &Topology, now: Time) -> Option<Epoch> {
        self.shards(topology, now).map(|routers| routers.iter().map(|router| router.merged).max()).min()?
    }
}
