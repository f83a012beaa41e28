//! What the checkers were asked about one attempt, and what they granted.
//!
//! A write without a grant does harm only if a rival comes at the same moment. Requiring the grant itself finds
//! such a bug in every run that takes its path.

use protocol::message::check::{Access, Check, Grant, ReadWriteSet};
use protocol::row::Columns;
use protocol::{Change, Changes, Epoch, Generation, Key, NodeId, Operation, TableId, TransactionId};
use std::collections::BTreeMap;

pub struct Checks {
    pub transaction: TransactionId,
    /// The newest snapshot that the gateway has named in a check.
    pub named_snapshot: Epoch,
    /// That which its entry names, from version 10 on.
    pub basis: Option<Epoch>,
    /// The latest revision that each checker was asked.
    parts: BTreeMap<NodeId, Part>,
}

struct Part {
    revision: u32,
    read_write_set: ReadWriteSet,
    /// A check that is heard twice may be granted twice.
    grants: Vec<Grant>,
}

impl Checks {
    pub fn new(transaction: TransactionId) -> Checks {
        Checks { transaction, named_snapshot: Epoch(0), basis: None, parts: BTreeMap::new() }
    }

    pub fn hear_check(&mut self, checker: NodeId, check: &Check) {
        self.named_snapshot = self.named_snapshot.max(check.read_write_set.snapshot);
        if self.parts.get(&checker).is_none_or(|part| part.revision < check.revision) {
            let part = Part {
                revision: check.revision,
                read_write_set: check.read_write_set.clone(),
                grants: Vec::new(),
            };
            self.parts.insert(checker, part);
        }
    }

    pub fn hear_grant(&mut self, checker: NodeId, revision: u32, grant: Grant) {
        if let Some(part) = self.parts.get_mut(&checker).filter(|part| part.revision == revision) {
            part.grants.push(grant);
        }
    }

    /// The gateway has given this checker's intents back.
    pub fn hear_abandon(&mut self, checker: NodeId) {
        self.parts.remove(&checker);
    }

    /// The newest snapshot from which a check was judged. One that waited for its row's lock is judged from a
    /// later snapshot than it names.
    pub fn judged_snapshot(&self) -> Epoch {
        let grants = self.parts.values().flat_map(|part| &part.grants);
        grants.map(|grant| grant.snapshot).fold(self.named_snapshot, Epoch::max)
    }

    /// Fails unless each write has a grant from `snapshot` or earlier, which lasts until this commit.
    pub fn check_granted(
        &self,
        changes: &Changes,
        is_mark: impl Fn(&Change) -> bool,
        snapshot: Epoch,
        epoch: Epoch,
        generation: Generation,
    ) -> Result<(), String> {
        let is_in_force = |part: &&Part| {
            part.read_write_set.generation == generation
                && part.grants.iter().any(|grant| grant.snapshot <= snapshot && epoch <= grant.deadline)
        };
        if !self.parts.values().any(|part| is_in_force(&part)) {
            return Err("unchecked commit: no grant in force".into());
        }
        for change in changes.iter().filter(|change| change.operation.is_checked()) {
            let (key, is_delta) = (
                Key::from(change.key),
                matches!(change.operation, Operation::Add(_) | Operation::SharedTouch),
            );
            // The mark of `FOR SHARE` needs a grant that keeps every writer and delta out.
            let permits_mark = |access: Access| is_mark(&change) && access.reads == Columns::ALL;
            let permits =
                |access: Access| access.exclusive || is_delta && access.changes() || permits_mark(access);
            let mut accesses =
                self.parts.values().filter(is_in_force).filter_map(|it| it.read_write_set.access(&key));
            if key.table() != Some(TableId::RECEIPTS) && !accesses.any(permits) {
                return Err(format!("unchecked commit: no grant in force for {key:?}"));
            }
        }
        Ok(())
    }
}
