//! The join of a `MERGE` that has waited, if it keeps the rows of its source that have no match.
//!
//! What such a row is due depends on the pairs that it had, and its source may not bear being run twice to find out. So,
//! as in PostgreSQL, the join is made once, of the target's rows [as they were found](super::first_run). A pair whose row
//! has changed is tested again at its turn.
//!
//! Invariant: no row is locked or written as it was found, unless it is still so.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use context::failure::Outcome;
use planner::expression::Slot;
use planner::plan::{JoinKind, JoinMethod, Node, Plan, Write};
use protocol::{HashMap, Key};
use types::Value;

use super::migrants::in_new_leaf;
use super::row_in_turn::Retested;
use crate::Execution;
use crate::query::memory::Reservation;

/// What has become of a row that a rival has changed.
#[derive(Clone)]
pub(super) struct Fate {
    pub as_found: Bytes,
    /// Where it is now, and what is stored there. `None` if it has gone.
    pub now: Option<(Key, Bytes)>,
}

/// By the keys at which they were found.
pub(super) type Fates = Rc<RefCell<HashMap<Key, Fate>>>;

/// The table whose scans give their rows as they were found.
pub(crate) struct FoundTarget {
    pub(super) first: Slot,
    pub(super) fates: Fates,
}

/// A pair whose row of the target is no longer as it was found.
pub(crate) struct ChangedPair {
    found_at: Key,
    fate: Fate,
    /// All that the join has of the source's row. That is more than the clauses read.
    source: Vec<Value>,
}

fn scans_target(plan: &Plan, merge: &Write) -> bool {
    match &plan.node {
        Node::Scan(scan) => scan.first == merge.first,
        Node::Partitions(node) => node.first == merge.first,
        _ => plan.inputs.iter().any(|input| scans_target(input, merge)),
    }
}

impl Execution<'_> {
    /// Must come before `input` is opened.
    pub(crate) fn join_as_found_if_repeated(&self, merge: &Write, input: &Plan) {
        if self.repeated_statement().is_some()
            && matches!(&input.node, Node::Join(join) if join.kind == JoinKind::Left)
            // Otherwise it is a left join of the source, which the optimizer has put last.
            && scans_target(&input.inputs[1], merge)
        {
            self.runs
                .found_target
                .get_or_init(|| FoundTarget { first: merge.first, fates: Fates::default() });
        }
    }

    #[inline]
    pub(crate) fn joins_as_found(&self) -> bool {
        self.runs.found_target.get().is_some()
    }

    /// For the row that `input` has just given.
    pub(crate) fn changed_pair(
        &self,
        merge: &Write,
        input: &Plan,
        memory: &mut Reservation<'_>,
    ) -> Outcome<Option<ChangedPair>> {
        let Some(target) = self.runs.found_target.get() else { return Ok(None) };
        let Some(found_at) = self.matched_key(merge) else { return Ok(None) };
        let Some(fate) = target.fates.borrow().get(&found_at).cloned() else { return Ok(None) };
        let mut source = Vec::new();
        self.save(&input.inputs[0].live, &mut source);
        memory.add_row(&source)?;
        Ok(Some(ChangedPair { found_at, fate, source }))
    }

    /// Puts the pair in the frame as it is now, or its source's row alone if the two match no more.
    pub(crate) async fn renew_pair(&self, merge: &Write, input: &Plan, pair: ChangedPair) -> Outcome<()> {
        if !self.still_matches(merge, input, pair).await? {
            self.clear(&input.inputs[1].live);
        }
        Ok(())
    }

    async fn still_matches(&self, merge: &Write, input: &Plan, pair: ChangedPair) -> Outcome<bool> {
        let Node::Join(join) = &input.node else { unreachable!("only a join has pairs") };
        let ChangedPair { found_at, fate: Fate { mut as_found, now }, source } = pair;
        let Some((key, now)) = now else { return Ok(false) };
        if let Some(family) = merge.layout.family.as_ref().filter(|_| key.table() != found_at.table()) {
            let Some((_, converted)) = in_new_leaf(family, &found_at, &key, &as_found)? else {
                return Ok(false);
            };
            as_found = converted;
        }
        self.restore(&input.inputs[0].live, &source);
        let changed = self.swap_rows_as_found(HashMap::from_iter([(key.clone(), as_found)]));
        // As it was, it has passed already.
        self.retested.replace(vec![Retested { first: merge.first, key, as_found: now.clone(), now }]);
        let passes = self.open(&input.inputs[1]).next().await;
        self.retested.take();
        self.swap_rows_as_found(changed);
        if !passes? {
            return Ok(false);
        }
        if let JoinMethod::Hash { left, right, .. } = &join.method {
            for (left, right) in left.iter().zip(right) {
                let value = self.evaluate(right).await?;
                if value.is_null() || value != self.evaluate(left).await? {
                    return Ok(false);
                }
            }
        }
        self.passes(&join.condition).await
    }
}
