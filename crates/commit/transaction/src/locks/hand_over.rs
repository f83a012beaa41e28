//! Passing a row from its holder to those who wait for it, one round trip sooner than the stream would.
//!
//! Without this, a waiter hears of the holder's commit by way of a router and the checker. But gateways see
//! the cuts themselves. So the checker tells the holder's gateway who is waiting. That answers with a
//! *preview*: where the holder's entry lies in its journal, and what it leaves at the wanted keys. The waiter's
//! gateway then applies the verdict rule to that entry, just as the holder's own does.
//!
//! The rows of a preview are those of the epoch in which its entry commits. Nobody else can write them in that
//! epoch, since the holder's intents last until its checker has seen the epoch whole.
//!
//! Invariant: a preview reaches no transaction until a cut has committed its entry. If any message here is lost
//! or late, the waiter hears from the checker as it otherwise would.

use protocol::message::append::{Appended, Verdict};
use protocol::message::check::{LONGEST_IMAGE, LockLeaseId, News, Preview, Waiter};
use protocol::message::cut::Cut;
use protocol::{Changes, NodeId, Operation};

/// A question to a checker: whom it was put to, and its number.
pub type Asked = (NodeId, u64);

/// What an entry leaves at the keys for which `waiter` waits. `None` if it replaces none of them.
pub fn preview(waiter: &Waiter, entry: Appended, changes: &Changes) -> Option<Preview> {
    let mut rows = Vec::new();
    for change in changes.iter() {
        let Some(key) = waiter.keys.iter().find(|key| &key[..] == change.key) else { continue };
        match change.operation {
            Operation::Put(row) if row.len() <= LONGEST_IMAGE => {
                rows.push((key.clone(), Some(changes.as_bytes().slice_ref(row))))
            }
            Operation::Delete => rows.push((key.clone(), None)),
            Operation::Touch if key.is_parent_lock() => rows.push((key.clone(), None)),
            _ => rows.retain(|(other, _)| other != key),
        }
    }
    rows.iter().any(|(key, _)| !key.is_parent_lock()).then_some(Preview { entry, rows })
}

/// The previews whose entries no cut has covered yet. There is one at most for each open question.
#[derive(Default)]
pub struct Previews(Vec<(Asked, Preview, Option<LockLeaseId>)>);

impl Previews {
    pub fn watch(&mut self, question: Asked, preview: Preview, lock_grant: Option<LockLeaseId>) {
        self.keep_only(|other| *other != question);
        self.0.push((question, preview, lock_grant));
    }

    pub fn keep_only(&mut self, is_open: impl Fn(&Asked) -> bool) {
        self.0.retain(|(question, ..)| is_open(question));
    }

    /// The answers that follow from `cut`, which was heard next after `last`.
    pub fn judge_by_cut(&mut self, last: &Cut, cut: &Cut) -> Vec<(Asked, News)> {
        let verdict = |preview: &Preview| preview.entry.verdict(last, cut);
        self.0
            .extract_if(.., |(_, preview, _)| verdict(preview) != Verdict::NotYet)
            .filter(|(_, preview, _)| verdict(preview) == Verdict::Committed)
            .map(|(question, Preview { rows, .. }, lock_grant)| {
                (question, News { epoch: cut.epoch, lock_grant, rows })
            })
            .collect()
    }
}
