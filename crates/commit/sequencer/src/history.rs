//! The committed cuts. They stay in the Raft log, and only an index of them is kept here.
//!
//! Invariant: every cut from the oldest on can be read, and the oldest is no later than any epoch
//! that a cut has declared unwanted.

use crate::Stored;
use crate::digests::{self, CoveredDigests};
use consensus::Group;
use protocol::message::cut::{Cut, DigestedCut};
use protocol::{Ancestry, Epoch, Fatal, Timeline, Topology};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;

/// All that the sequencer knows as of one cut, and so what stands in for a trimmed log.
#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    pub cut: Arc<Cut>,
    pub topology: Arc<Topology>,
    /// Those of the cuts up to here. Only a state that stands in for a trimmed log has them.
    pub timelines: Vec<Timeline>,
}

impl State {
    pub fn after(&self, cut: Arc<Cut>) -> State {
        let next = cut.topology.as_ref().map(|difference| {
            assert_eq!(
                difference.follows(),
                self.topology.version,
                "the cut of {} skips a topology",
                cut.epoch
            );
            Arc::new(difference.apply(&self.topology).expect("the leader took it from the version before"))
        });
        State { topology: next.unwrap_or_else(|| self.topology.clone()), cut, timelines: Vec::new() }
    }
}

pub struct History {
    pub oldest: State,
    pub newest: State,
    pub ancestry: Ancestry,
    /// Those of the newest cut, which is never trimmed.
    pub digests: CoveredDigests,
    /// The epoch and log index of each cut after the oldest.
    indexes: VecDeque<(Epoch, u64)>,
    /// Those that came in after the oldest cut.
    topologies: VecDeque<Arc<Topology>>,
}

impl History {
    pub fn beginning_with(mut state: State) -> History {
        History {
            ancestry: Ancestry::new(std::mem::take(&mut state.timelines), state.cut.id()),
            digests: Vec::new(),
            oldest: state.clone(),
            newest: state,
            indexes: VecDeque::new(),
            topologies: VecDeque::new(),
        }
    }

    pub fn len(&self) -> usize {
        1 + self.indexes.len()
    }

    pub fn push(&mut self, cut: Arc<Cut>, digests: CoveredDigests, index: u64) {
        assert!(cut.follows(&self.newest.cut), "the cut at index {index} does not follow the last");
        let last = &self.newest.cut;
        assert!(last.epoch < cut.epoch, "the cut of {} came after that of {}", cut.epoch, last.epoch);
        assert!(last.generation <= cut.generation, "{} came after {}", cut.generation, last.generation);
        assert!(
            (last.unwanted..cut.epoch).contains(&cut.unwanted),
            "the cut of {} takes the trimming from {} to {}",
            cut.epoch,
            last.unwanted,
            cut.unwanted
        );
        self.indexes.push_back((cut.epoch, index));
        self.ancestry.push(cut.id());
        self.digests = digests;
        self.newest = self.newest.after(cut);
        self.topologies.extend(self.newest.cut.topology.is_some().then(|| self.newest.topology.clone()));
    }

    /// How many cuts after the oldest are at or before `epoch`.
    fn count_through(&self, epoch: Epoch) -> usize {
        self.indexes.partition_point(|(cut, _)| *cut <= epoch)
    }

    /// The last cut at or before `epoch`, or else the oldest.
    pub fn at(&self, epoch: Epoch, group: &Group) -> Result<Arc<Cut>, Fatal> {
        let Some(last) = self.count_through(epoch).checked_sub(1) else { return Ok(self.oldest.cut.clone()) };
        let read = group.read(self.indexes[last].1, 0)?;
        let cut: Arc<Cut> = decode(&read.first().expect("the log holds every cut that is indexed").1)?;
        assert_eq!(cut.epoch, self.indexes[last].0, "the log has another cut at {}", self.indexes[last].1);
        Ok(cut)
    }

    /// [`Self::at`], and about `limit_bytes` of the cuts that follow it.
    pub fn since(&self, epoch: Epoch, limit_bytes: u64, group: &Group) -> Result<Vec<DigestedCut>, Fatal> {
        let mut cuts = vec![DigestedCut::from(self.at(epoch, group)?)];
        if let Some(&(_, next)) = self.indexes.get(self.count_through(epoch)) {
            for (_, data) in group.read_through(next, group.applied().index, limit_bytes)? {
                if !data.is_empty() {
                    let (cut, covered) = Cut::from_stored_with_digests(&data)?;
                    cuts.push(digests::for_routers(Arc::new(cut), &covered, &cuts[cuts.len() - 1].cut));
                }
            }
        }
        Ok(cuts)
    }

    /// The last cut that is synced here, or known to be committed.
    pub fn synced(&self, group: &Group) -> Result<Arc<Cut>, Fatal> {
        for index in (group.applied().index + 1..=group.synced()).rev() {
            if let Some((_, data)) = group.read(index, 0)?.first().filter(|(_, data)| !data.is_empty()) {
                return decode(data);
            }
        }
        Ok(self.newest.cut.clone())
    }

    /// Drops the cuts that are no longer wanted, from here and from the log.
    pub fn trim(&mut self, group: &mut Group) -> Result<(), Fatal> {
        let unwanted = self.newest.cut.unwanted;
        let cut = self.at(unwanted, group)?;
        let Some((_, index)) = self.indexes.drain(..self.count_through(unwanted)).next_back() else {
            return Ok(());
        };
        while let Some(topology) = self.topologies.pop_front_if(|topology| topology.since <= cut.epoch) {
            self.oldest.topology = topology;
        }
        assert_eq!(
            self.oldest.topology.generation, cut.generation,
            "{} is kept with another's topology",
            cut.epoch
        );
        let timelines = self.ancestry.timelines_through(cut.epoch).to_vec();
        self.oldest.cut = cut;
        group.trim(index, State { timelines, ..self.oldest.clone() }.to_stored());
        Ok(())
    }
}

fn decode(entry: &[u8]) -> Result<Arc<Cut>, Fatal> {
    Cut::from_stored(entry).map(Arc::new)
}
