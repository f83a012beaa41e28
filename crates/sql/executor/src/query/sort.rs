//! ORDER BY. Under a LIMIT it keeps only as many rows as could be among the first.

use std::cmp::Ordering;

use context::failure::Outcome;
use planner::expression::Slot;
use planner::plan::{Limit, Node, Plan, SortKey};
use types::{Error, Result, Type, Value, code};

use super::sorter::Sorter;
use crate::{Cursor, Execution};

use super::pushdown::Source;

impl Execution<'_> {
    pub(crate) async fn sort(&self, keys: &[SortKey], keep: &Option<Limit>, input: &Plan) -> Outcome<()> {
        let keep = self.rows_wanted(keep).await?;
        let mut cursor = self.open_for_top(input, keys, keep);
        let mut rows = self.sorter(SortKey::among(keys, &input.live), input.live.len()).keeping(keep);
        let mut leading_type = None;
        while cursor.next().await? {
            self.require_like_records(keys.first().map(|key| key.slot), &mut leading_type)?;
            rows.push([], &input.live)?;
        }
        self.emit_sorted(rows, &input.live).await
    }

    /// For an input that is in the order of the first key: sorts and emits each run of rows that agree in that.
    pub(crate) async fn sort_in_runs(
        &self,
        keys: &[SortKey],
        keep: &Option<Limit>,
        input: &Plan,
    ) -> Outcome<()> {
        let (keep, mut cursor, mut next) = (self.rows_wanted(keep).await?, self.open(input), Vec::new());
        let mut has_more = cursor.next().await?;
        while has_more {
            let mut rows = self.sorter(SortKey::among(keys, &input.live), input.live.len()).keeping(keep);
            let leading = self.get(keys[0].slot);
            while has_more && self.get(keys[0].slot) == leading {
                rows.push([], &input.live)?;
                has_more = cursor.next().await?;
            }
            next.clear();
            self.save(&input.live, &mut next);
            self.emit_sorted(rows, &input.live).await?;
            self.restore(&input.live, &next);
        }
        Ok(())
    }

    /// Records in the first key cannot be ordered if their first fields differ in type. `known` is that of earlier rows.
    #[inline]
    pub(super) fn require_like_records(&self, key: Option<Slot>, known: &mut Option<Type>) -> Result<()> {
        let frame = self.frame.borrow();
        let Some(Value::Record(fields)) = key.map(|slot| &frame[slot]) else { return Ok(()) };
        // A `record` may have a composite type in PostgreSQL.
        let ty =
            fields.first().map(|field| field.ty).filter(|ty| ![Type::UNKNOWN, Type::RECORD].contains(ty));
        if ty.is_some_and(|ty| *known.get_or_insert(ty) != ty) {
            return Err(Error::new(
                code::DATATYPE_MISMATCH,
                "cannot compare records with dissimilar columns",
            ));
        }
        Ok(())
    }

    /// The first of the `keys` by which the rows of `input` are grouped, if PostgreSQL surely sorts them all by it, as it
    /// does with records. Under a join, a condition or a subquery it may skip the grouping, or some of its rows.
    pub(super) fn key_that_postgresql_sorts_by(&self, keys: &[Slot], input: &Plan) -> Option<Slot> {
        let (mut plan, mut is_reordered) = (&self.program.plan, matches!(input.node, Node::Sort { .. }));
        while !std::ptr::eq(plan, input) {
            governor::work(1);
            match plan.node {
                Node::CteScan { cte, .. } => {
                    plan = &self.program.ctes[cte].plan;
                    continue;
                }
                Node::Sort { .. } => is_reordered = true,
                Node::Project(_) | Node::Limit(_) | Node::With { .. } => {}
                Node::Aggregate { .. } | Node::Distinct(_) | Node::Write(_) => {}
                _ => return None,
            }
            plan = plan.inputs.first()?;
        }
        // The query of any other function may become a part of its caller's.
        let is_whole_query = self.caller.is_none_or(|caller| caller.is_volatile);
        keys.first().copied().filter(|_| is_whole_query && (keys.len() == 1 || !is_reordered))
    }

    /// Emits each row, whose last values are those of `slots`.
    pub(super) async fn emit_sorted(&self, rows: Sorter<'_>, slots: &[Slot]) -> Outcome<()> {
        let mut rows = rows.finish()?;
        while let Some(row) = rows.row() {
            self.restore(slots, &row[row.len() - slots.len()..]);
            self.emit().await;
            rows.advance()?;
        }
        Ok(())
    }

    /// Opens `input`, which may leave out any row that is not among the first `keep` in this order.
    fn open_for_top<'b>(&'b self, input: &'b Plan, keys: &[SortKey], keep: usize) -> Cursor<'b> {
        let Some(source) = (keep < usize::MAX).then(|| Source::of(input)).flatten() else {
            return self.open(input);
        };
        let reduction = self.reduction_to_top(&source, keys, keep);
        let scan = self.cursor(source.plan, Box::pin(self.scan(source.scan, reduction)));
        if source.computed.is_empty() {
            scan
        } else {
            self.cursor(input, Box::pin(self.project(source.computed, scan)))
        }
    }
}

pub fn compare_by(keys: &[SortKey], left: &[Value], right: &[Value]) -> Ordering {
    let mut orderings = keys.iter().map(|key| compare_values(key, &left[key.slot], &right[key.slot]));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

pub fn compare_values(key: &SortKey, left: &Value, right: &Value) -> Ordering {
    let reversed = if left.is_null() || right.is_null() { key.nulls_first } else { key.descending };
    if reversed { right.cmp(left) } else { left.cmp(right) }
}
