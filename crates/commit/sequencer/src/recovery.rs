//! What a start of the whole cluster, or an override of the sequencer, does with the entries that no cut covers.
//!
//! The sequencer's disks may be older than the journals', and a forgotten cut may have committed some of those entries.
//! Each names its *basis*: the newest cut that its gateway, or any checker that granted it, had gone by. If none names a
//! later cut than our last, they were all pending together. So none conflict, and one cut can commit them all.
//! Otherwise the alarm is raised, or after an operator's override all are void. The argument is in journal/recovering-uncovered-entries.md.
//!
//! Invariant: no cut is made until every open journal and every [witness](crate::roll_call) has been heard, or an
//! operator has given up on it. Any earlier cut could void an entry that has been acknowledged.

use crate::continuity::Continuity;
use crate::digests::Digests;
use crate::history::State;
use crate::roll_call::{self, RollCall};
use bytes::Bytes;
use consensus::Group;
use protocol::message::cut::{Awaited, Cut, FromSequencer, GetUncovered, Losses};
use protocol::{
    Basis, ClusterVersion, Context, JournalId, NodeId, Position, Standing, Time, Timeline, Topology, timing,
};
use std::collections::{BTreeMap, BTreeSet};

/// It is in one leader's memory. The next begins again.
pub struct Recovery {
    witnesses: BTreeSet<NodeId>,
    /// How far each is to be covered, once it has answered.
    journals: BTreeMap<JournalId, Option<Position>>,
    /// The index of an empty entry, and the losses that its commit proves.
    proof: Option<(u64, Losses)>,
    pub call_at: Time,
}

impl Recovery {
    pub fn new(topology: &Topology, calls_roll: bool) -> Recovery {
        // No cut covers more of a closed journal, or anything in a sealed cluster.
        let open =
            topology.journals.iter().filter(|(_, it)| it.open && topology.standing != Standing::Sealed);
        Recovery {
            witnesses: if calls_roll { roll_call::witnesses(topology) } else { BTreeSet::new() },
            journals: open.map(|(id, _)| (*id, None)).collect(),
            proof: None,
            call_at: Time::ZERO,
        }
    }

    pub fn awaited(&self, roll_call: &RollCall) -> Awaited {
        let journals = self.journals.iter().filter(|(_, through)| through.is_none());
        Awaited { nodes: roll_call.missing(&self.witnesses), journals: journals.map(|(id, _)| *id).collect() }
    }

    /// No entry of `journal` up to `through` names a cut that we lack.
    pub fn hear_journal(&mut self, journal: JournalId, through: Position) {
        self.journals.entry(journal).and_modify(|known| *known = Some(through));
    }

    /// A journal is left as it is once most of its replicas are gone. Any part of what was pending may commit alone.
    pub fn give_up(&mut self, nodes: &BTreeSet<NodeId>, topology: &Topology) {
        self.witnesses.retain(|witness| !nodes.contains(witness));
        self.journals.retain(|id, through| {
            let replicas = &topology.journals[id].replicas;
            through.is_some() || 2 * replicas.iter().filter(|it| nodes.contains(it)).count() <= replicas.len()
        });
    }

    /// Asks all who are `awaited`.
    pub fn call(
        &mut self,
        awaited: &Awaited,
        timeline: Timeline,
        State { cut, topology, .. }: &State,
        digests: &Digests,
        context: &mut Context,
    ) {
        self.call_at = context.now + timing::REVIEW_INTERVAL;
        let greeting = FromSequencer::Leader { leader: context.me, term: timeline.term };
        awaited.nodes.iter().for_each(|node| context.send(*node, greeting.clone()));
        for &journal in &awaited.journals {
            let (last, covered) = (Basis { era: cut.era, epoch: cut.epoch }, cut.position(journal));
            let question = GetUncovered { timeline, last, covered, digest: digests.last_covered(journal) };
            let question = match topology.cluster_version >= ClusterVersion::V11 {
                true => FromSequencer::GetUncoveredOf(journal, Box::new(question)),
                false => FromSequencer::GetUncovered(Box::new(question)),
            };
            // A replica that is being replaced is no longer listed, and may still lead.
            let leavers =
                topology.nodes.iter().filter(|(_, it)| it.role == protocol::Role::Journal && it.draining);
            for replica in topology.journals[&journal].replicas.iter().chain(leavers.map(|(id, _)| id)) {
                context.send(*replica, question.clone());
            }
        }
    }

    /// Proves a doubt by an empty entry in place of a cut. So the log stays as it is, and the next start finds the same.
    /// Returns whether any doubt is left.
    pub fn settle_doubts(
        &mut self,
        continuity: &mut Continuity,
        group: &mut Group,
        losses: &mut Losses,
    ) -> bool {
        if let Some((_, proved)) = self.proof.take_if(|(index, _)| *index <= group.applied().index) {
            losses.merge(proved);
        }
        if self.proof.is_none()
            && continuity.is_in_doubt()
            && let Some(barrier) = group.propose(Bytes::new())
        {
            self.proof = continuity.take_doubt().map(|doubt| (barrier.index, doubt));
        }
        self.proof.is_some() || continuity.is_in_doubt()
    }

    /// Those of the cut after `last`. They rest on the journals' word alone, since only a cut can replace lost routers.
    pub fn positions(&self, last: &Cut) -> Vec<(JournalId, Position)> {
        let furthest = |&(journal, covered): &(JournalId, Position)| {
            (journal, self.journals.get(&journal).copied().flatten().unwrap_or(covered))
        };
        last.positions.iter().map(furthest).collect()
    }
}
