//! How a leader finds out that the journal's log has forgotten entries.
//!
//! Every tail names the position that the router's newest cut covers. A leader that lacks it serves that router
//! nothing, so no cut comes to cover other entries at the same indexes. It also appends nothing until some tail has
//! matched: a group that has forgotten uses its terms again, so its log could grow to look like the one that was lost.

use bytes::Bytes;
use consensus::Group;
use protocol::message::tail::{FromJournal, Tail};
use protocol::{Context, JournalId, NodeId, Position};

/// It lasts for one term of leadership.
#[derive(Default)]
pub struct Continuity {
    /// The log had what the latest tail named.
    pub is_confirmed: bool,
    /// A position of a later term than ours, which as a rule means only that we have been deposed. With it is the index
    /// of an entry that we proposed after hearing of it. If that commits, we had not been.
    doubt: Option<(Position, u64)>,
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
        group: &mut Group,
        context: &mut Context,
    ) -> bool {
        let Tail { session, covered, settled, .. } = *tail;
        self.is_confirmed = holds(group, covered);
        if !self.is_confirmed {
            if self.is_sure_to_be_lost(covered, group) {
                context.send(router, FromJournal::Forgotten { journal, session, index: covered.index });
            }
            return false;
        }
        if !holds(group, settled) && settled.term <= group.term() {
            // No cut has covered those entries, so no commit is lost if the router drops them and starts again.
            context.send(router, FromJournal::Trimmed { journal, session });
        }
        holds(group, settled)
    }

    /// A leader has every committed entry of its own term and of earlier ones.
    fn is_sure_to_be_lost(&mut self, lacking: Position, group: &mut Group) -> bool {
        if lacking.term <= group.term() {
            return true;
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
