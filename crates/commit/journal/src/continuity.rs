//! How a leader finds out that the journal's log has forgotten entries.
//!
//! Every tail names the position that the router's newest cut covers. A leader that lacks it serves that router
//! nothing, so no cut comes to cover other entries at the same indexes. It also appends nothing until some tail has
//! matched: a group that has forgotten uses its terms again, so its log could grow to look like the one that was lost.
//! It may do so all the same, as when its leader is put back with its memory. So a tail also names a committed batch's digest.

use crate::batch;
use bytes::Bytes;
use consensus::Group;
use protocol::message::tail::{BatchDigest, FromJournal, Tail};
use protocol::{Context, JournalId, NodeId, Position};

/// It lasts for one term of leadership.
#[derive(Default)]
pub struct Continuity {
    /// The log had what the latest tail named.
    pub is_confirmed: bool,
    /// A position of a later term than ours, which as a rule means only that we have been deposed. With it is the index
    /// of an entry that we proposed after hearing of it. If that commits, we had not been.
    doubt: Option<(Position, u64)>,
    /// Our rollback counter when we first lacked an entry of our own term.
    lacked_at: Option<u64>,
    /// The last digest that the log had. An idle journal is shown the same one for ever.
    matched: Option<BatchDigest>,
}

/// What has been trimmed away was covered by a cut, and so has been checked.
fn holds(group: &Group, position: Position) -> bool {
    position.index == 0
        || position.index < group.base().index
        || group.term_at(position.index) == Some(position.term)
}

impl Continuity {
    /// Returns whether the tail may be served.
    pub fn check(
        &mut self,
        journal: JournalId,
        router: NodeId,
        tail: &Tail,
        digest: Option<BatchDigest>,
        group: &mut Group,
        context: &mut Context,
    ) -> bool {
        let Tail { session, covered, settled, .. } = *tail;
        let lacking = self.lacking(covered, digest, group);
        self.is_confirmed = lacking.is_none();
        if let Some(lacking) = lacking {
            group.rouse(context);
            if self.is_sure_to_be_lost(lacking, group, context.me) {
                context.send(router, FromJournal::Forgotten { journal, session, index: lacking.index });
            }
            return false;
        }
        if !holds(group, settled) && settled.term <= group.term() {
            // No cut has covered those entries, so no commit is lost if the router drops them and starts again.
            context.send(router, FromJournal::Trimmed { journal, session });
        }
        holds(group, settled)
    }

    /// Where the log differs from what a cut has `covered`, if it does.
    pub fn lacking(
        &mut self,
        covered: Position,
        digest: Option<BatchDigest>,
        group: &Group,
    ) -> Option<Position> {
        match holds(group, covered) {
            true => digest.filter(|digest| self.has_another_batch(*digest, group)).map(|it| it.position),
            false => Some(covered),
        }
    }

    /// A batch that has been trimmed, or cannot be read, proves nothing.
    fn has_another_batch(&mut self, shown: BatchDigest, group: &Group) -> bool {
        if self.matched == Some(shown) {
            return false;
        }
        let batches = group.read(shown.position.index, 0).unwrap_or_default();
        let own = batches.first().map(batch::digest);
        self.matched = own.filter(|own| *own == shown);
        own != self.matched
    }

    /// A leader has every committed entry of earlier terms. It lacks one of its own only if it has gone back in time,
    /// and if it has done so alone, its followers still have that entry.
    fn is_sure_to_be_lost(&mut self, lacking: Position, group: &mut Group, me: NodeId) -> bool {
        if lacking.term < group.term() {
            return true;
        }
        if lacking.term == group.term() {
            return group.is_accepted_since(*self.lacked_at.get_or_insert(group.rollback_counter_of(me)));
        }
        let is_settled = self.doubt.is_none_or(|(_, barrier)| barrier <= group.applied().index);
        match self.doubt {
            Some((doubted, _)) if doubted == lacking => return is_settled,
            _ if is_settled && !group.has_reservation() => {
                self.doubt = group.propose(Bytes::new()).map(|barrier| (lacking, barrier.index));
            }
            _ => {}
        }
        false
    }
}
