//! Tells the sequencer, after a start of the whole cluster, what the log has beyond the last cut.
//!
//! Invariant: the answer ends at an empty entry that this leader proposed after the question came, and that is
//! committed. So the leader had not been deposed, and no entry that a forgotten cut has covered lies beyond it.

use crate::batch;
use bytes::Bytes;
use consensus::Group;
use protocol::message::cut::{GetUncovered, ToSequencer, Uncovered};
use protocol::{Basis, Context, CutsSeen, Fatal, JournalId, NodeId, Position};

/// It lasts for one term of leadership. The sequencer repeats its question until it has an answer.
#[derive(Default)]
pub struct Inquiry {
    question: Option<GetUncovered>,
    /// Who has asked since the last answer.
    asker: Option<NodeId>,
    barrier: Option<Position>,
}

impl Inquiry {
    pub fn ask(&mut self, asker: NodeId, question: GetUncovered) {
        if self.question.replace(question) != Some(question) {
            self.barrier = None;
        }
        self.asker = Some(asker);
    }

    /// `seen` must have the cuts that the log names.
    pub fn tick(
        &mut self,
        journal: JournalId,
        seen: &CutsSeen,
        group: &mut Group,
        context: &mut Context,
    ) -> Result<(), Fatal> {
        let (Some(question), Some(asker)) = (self.question, self.asker) else { return Ok(()) };
        if self.barrier.is_none() && !group.has_reservation() {
            self.barrier = group.propose(Bytes::new());
        }
        if let Some(through) = self.barrier.filter(|barrier| barrier.index <= group.applied().index) {
            let (timeline, later) = (question.timeline, later_basis(&question, through, group)?);
            let answer = Uncovered { journal, timeline, through, later, seen: seen.shown() };
            context.send(asker, ToSequencer::Uncovered(Box::new(answer)));
            self.asker = None;
        }
        Ok(())
    }
}

/// The search is short. If the sequencer has forgotten much, one of the last batches shows that.
fn later_basis(question: &GetUncovered, through: Position, group: &Group) -> Result<Option<Basis>, Fatal> {
    for index in (question.covered.index.max(group.base().index) + 1..through.index).rev() {
        let basis = group.read(index, 0)?.first().map(batch::basis).transpose()?.flatten();
        if basis > Some(question.last) {
            return Ok(basis);
        }
    }
    Ok(None)
}
