//! Puts in the log the cuts that gateways have gone by, so that a sequencer which forgets one is noticed.
//!
//! A cut rides with the next batch, so a busy journal makes no further sync.
//!
//! Invariant: a gateway is answered only once a committed batch names a cut that is no older than its own.

use crate::batch;
use consensus::Group;
use protocol::message::append::AppendReply;
use protocol::{Basis, Context, CutId, Fatal, NodeId, Position, limits};
use std::collections::VecDeque;

/// The leader's side. It lasts for one term.
#[derive(Default)]
pub struct KeptCuts {
    /// When it is full, a request is dropped, and its gateway asks again.
    askers: Vec<(NodeId, CutId)>,
    wanted: CutId,
    /// The batches that name a cut and are not committed yet, by rising index.
    proposed: VecDeque<(u64, CutId)>,
    durable: CutId,
}

impl KeptCuts {
    /// `seen` is no older than any cut that earlier leaders have written. So the cuts in the log only rise.
    pub fn ask(&mut self, asker: Option<NodeId>, cut: CutId, seen: CutId) {
        if let Some(gateway) = asker.filter(|_| self.askers.len() < limits::BACKLOG) {
            self.askers.push((gateway, cut));
        }
        if cut > self.wanted {
            self.wanted = cut.max(seen);
        }
    }

    /// The cut that the next batch is to name.
    pub fn unwritten(&self) -> Option<CutId> {
        Some(self.wanted).filter(|cut| *cut > self.proposed.back().map_or(self.durable, |(_, last)| *last))
    }

    pub fn note_batch(&mut self, index: u64) {
        self.proposed.extend(self.unwritten().map(|cut| (index, cut)));
    }

    pub fn answer(&mut self, committed: u64, context: &mut Context) {
        while let Some((_, cut)) = self.proposed.pop_front_if(|(index, _)| *index <= committed) {
            self.durable = cut;
        }
        for (gateway, cut) in self.askers.extract_if(.., |(_, cut)| *cut <= self.durable) {
            context.send(gateway, AppendReply::Kept(cut.epoch));
        }
    }
}

/// Every replica's side. Only committed cuts are ever named, so it does not matter whether their batches are.
#[derive(Default)]
pub struct CutFinder {
    /// The log's end at the last search, and how much of it could no longer be replaced.
    last: Position,
    committed: u64,
    /// The newest of the batches that have been searched.
    pub basis: Basis,
}

impl CutFinder {
    /// The last cut in the batches that have come since the last call.
    pub fn find(&mut self, group: &Group) -> Result<Option<CutId>, Fatal> {
        if std::mem::replace(&mut self.last, group.last()) == group.last() {
            return Ok(None);
        }
        let searched = std::mem::replace(&mut self.committed, group.committed()).max(group.base().index);
        for index in (searched + 1..=self.last.index).rev() {
            let Some(batch) = group.read(index, 0)?.pop() else { continue };
            self.basis = self.basis.max(batch::basis(&batch)?.unwrap_or_default());
            if let Some(cut) = batch::cut(&batch) {
                return Ok(Some(cut));
            }
        }
        Ok(None)
    }
}
