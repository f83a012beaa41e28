//! Joins that read their right input once. If it does not fit in memory, both inputs are sorted by key and merged.

use std::cell::Cell;

use context::failure::Outcome;
use context::pace;
use planner::expression::Expr;
use planner::plan::{Join, JoinKind, Node, Plan};
use protocol::HashMap;
use smallvec::SmallVec;
use types::Value;

use super::memory::Spool;
use super::sorter::Sorted;
use crate::{Cursor, Execution};

/// Right rows in memory, and whether each has met a left row.
struct Candidates<'a> {
    rows: Spool<'a>,
    paired: Vec<bool>,
}

/// Both inputs in the order of their keys, which come first in each row. A left row then has its number.
struct SortedInputs<'a> {
    left: Sorted<'a>,
    right: Sorted<'a>,
    key_columns: usize,
}

fn has_null(key: &[Value]) -> bool {
    key.iter().any(Value::is_null)
}

/// Whether it pairs every right row with every row of a list in the statement, as for grouping sets.
fn multiplies_by_list(join: &Join, left: &Plan) -> bool {
    matches!(join.kind, JoinKind::Inner | JoinKind::Left)
        && join.condition.is_empty()
        && matches!(left.node, Node::Values { .. })
}

impl Execution<'_> {
    pub(crate) async fn hash_join(
        &self,
        join: &Join,
        keys: [&[Expr]; 2],
        keeps_order: bool,
        inputs: &[Plan],
    ) -> Outcome<()> {
        let mut left = self.open(&inputs[0]);
        let mut has_left = left.next().await?;
        if !has_left && join.kind != JoinKind::Full {
            return Ok(());
        }
        let (mut right, mut rows) = (self.open(&inputs[1]), self.spool(&inputs[1].live));
        let mut table = HashMap::<SmallVec<[Value; 1]>, SmallVec<[usize; 2]>>::default();
        let (mut key, mut memory) = (Vec::new(), self.reservation());
        while right.next().await? {
            self.evaluate_all(keys[1], &mut key).await?;
            if !has_null(&key) {
                memory.add_row(&key)?;
                table.entry(key.drain(..).collect()).or_default().push(rows.len());
            }
            rows.push()?;
            if (rows.is_full() || memory.is_full()) && !keys[1].is_empty() {
                drop((table, memory));
                let sorted =
                    Box::pin(self.sort_inputs(keys, has_left.then_some(left), rows, right, inputs)).await?;
                return Box::pin(self.merge_join(join, sorted, keeps_order, inputs)).await;
            } else if rows.is_full() && !keeps_order && multiplies_by_list(join, &inputs[0]) {
                drop((table, memory));
                return Box::pin(self.pair_with_list(left, rows, right, &inputs[0])).await;
            }
        }
        if matches!(join.kind, JoinKind::Inner | JoinKind::Semi) {
            self.offer_join_filters(&inputs[0], keys[0], table.keys().map(|key| &key[..]));
        }
        let mut candidates = Candidates { paired: vec![false; rows.len()], rows };
        while has_left {
            self.evaluate_all(keys[0], &mut key).await?;
            let places = table.get(&key[..]).into_iter().flatten().copied();
            self.probe(join, &mut candidates, places, inputs).await?;
            has_left = left.next().await?;
        }
        self.emit_unpaired(join, &candidates, &inputs[0]).await;
        Ok(())
    }

    /// Holds the `left` rows in place of the right. It is at its first, and `right` has so far given those in `kept`.
    async fn pair_with_list(
        &self,
        mut left: Cursor<'_>,
        kept: Spool<'_>,
        mut right: Cursor<'_>,
        list: &Plan,
    ) -> Outcome<()> {
        let mut list = self.spool(&list.live);
        list.push()?;
        while left.next().await? {
            list.push()?;
        }
        let emit_pairs = async || {
            for place in 0..list.len() {
                pace(1);
                self.emit_row(list.slots, list.row(place)).await;
            }
        };
        for place in 0..kept.len() {
            kept.restore(place);
            emit_pairs().await;
        }
        drop(kept);
        while right.next().await? {
            emit_pairs().await;
        }
        Ok(())
    }

    /// Pairs the left row in the frame with the candidates at `places`, whose keys equal its own.
    #[inline]
    async fn probe(
        &self,
        join: &Join,
        candidates: &mut Candidates<'_>,
        places: impl Iterator<Item = usize>,
        inputs: &[Plan],
    ) -> Outcome<()> {
        let mut any = false;
        for place in places {
            pace(1);
            candidates.rows.restore(place);
            if self.passes(&join.condition).await? {
                (any, candidates.paired[place]) = (true, true);
                if !self.matched(join.kind).await {
                    break;
                }
            }
        }
        if !any {
            self.unmatched(join.kind, &inputs[1]).await;
        }
        Ok(())
    }

    async fn emit_unpaired(&self, join: &Join, Candidates { rows, paired }: &Candidates<'_>, left: &Plan) {
        for place in (0..rows.len()).filter(|&place| join.kind == JoinKind::Full && !paired[place]) {
            self.clear(&left.live);
            self.emit_row(rows.slots, rows.row(place)).await;
        }
    }

    /// `left` is at its first row, if it has one. `right` has so far given the rows in `kept`.
    async fn sort_inputs(
        &self,
        keys: [&[Expr]; 2],
        mut left: Option<Cursor<'_>>,
        kept: Spool<'_>,
        mut right: Cursor<'_>,
        inputs: &[Plan],
    ) -> Outcome<SortedInputs<'_>> {
        let (key_columns, mut key) = (keys[0].len(), Vec::new());
        let mut right_rows = self.sorter_by_first(key_columns, key_columns + inputs[1].live.len());
        // The last row restored is the last that the right input gave, as that input expects.
        for place in 0..kept.len() {
            kept.restore(place);
            self.evaluate_all(keys[1], &mut key).await?;
            right_rows.push(key.drain(..), &inputs[1].live)?;
        }
        drop(kept);
        while right.next().await? {
            self.evaluate_all(keys[1], &mut key).await?;
            right_rows.push(key.drain(..), &inputs[1].live)?;
        }
        let right = right_rows.finish()?;
        let mut left_rows = self.sorter_by_first(key_columns, key_columns + 1 + inputs[0].live.len());
        for number in 0.. {
            let Some(cursor) = &mut left else { break };
            self.evaluate_all(keys[0], &mut key).await?;
            left_rows.push(key.drain(..).chain([Value::Int(number)]), &inputs[0].live)?;
            if !cursor.next().await? {
                break;
            }
        }
        Ok(SortedInputs { left: left_rows.finish()?, right, key_columns })
    }

    async fn merge_join(
        &self,
        join: &Join,
        sorted: SortedInputs<'_>,
        keeps_order: bool,
        inputs: &[Plan],
    ) -> Outcome<()> {
        let number = Cell::new(0);
        let merging = Box::pin(self.merge(join, sorted, &number, inputs));
        if !keeps_order {
            return merging.await;
        }
        let slots = [&inputs[0].live[..], &inputs[1].live].concat();
        let mut cursor = Cursor { operator: Some(merging), emitted: &self.emitted };
        let mut joined = self.sorter_by_first(1, 1 + slots.len());
        while cursor.next().await? {
            joined.push([Value::Int(number.get())], &slots)?;
        }
        self.emit_sorted(joined, &slots).await
    }

    /// Holds the right rows of one key at a time. `number` is that of the left row in the frame.
    async fn merge(
        &self,
        join: &Join,
        sorted: SortedInputs<'_>,
        number: &Cell<i64>,
        inputs: &[Plan],
    ) -> Outcome<()> {
        let SortedInputs { mut left, mut right, key_columns } = sorted;
        let mut candidates = Candidates { rows: self.spool(&inputs[1].live), paired: Vec::new() };
        loop {
            let key = left.row().map(|row| row[..key_columns].to_vec());
            while let Some((own, values)) = right.row().map(|row| row.split_at(key_columns))
                && key.as_ref().is_none_or(|key| own <= key)
            {
                self.restore(&inputs[1].live, values);
                if key.as_deref() == Some(own) && !has_null(own) {
                    candidates.rows.push()?;
                } else if join.kind == JoinKind::Full {
                    self.clear(&inputs[0].live);
                    self.emit().await;
                }
                right.advance()?;
            }
            let Some(key) = key else { return Ok(()) };
            let count = candidates.rows.len();
            candidates.paired.resize(count, false);
            while let Some(row) = left.row().filter(|row| row.starts_with(&key)) {
                number.set(row[key_columns].int());
                self.restore(&inputs[0].live, &row[key_columns + 1..]);
                self.probe(join, &mut candidates, 0..count, inputs).await?;
                left.advance()?;
            }
            self.emit_unpaired(join, &candidates, &inputs[0]).await;
            candidates.rows.clear();
            candidates.paired.clear();
        }
    }
}
