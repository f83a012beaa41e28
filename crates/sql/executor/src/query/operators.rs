//! The operators that need only a few lines each.

use std::rc::Rc;

use context::failure::Outcome;
use context::pace;
use planner::expression::{Expr, Op, Slot};
use planner::plan::{Limit, Node, Plan, SetCall, SortKey, Union};
use protocol::{HashMap, HashSet};
use types::{Kind, Type, Value};

use super::sort::compare_by;
use crate::{Cursor, Execution};

/// What is compared in place of a `row`, which holds text `queries` in these places.
fn unmarked(row: &[Value], queries: &[(usize, Type)]) -> types::Result<Vec<Value>> {
    let mut key = row.to_vec();
    for &(place, ty) in queries {
        key[place] = row[place].unmarked(ty)?;
    }
    Ok(key)
}

impl Execution<'_> {
    pub(crate) async fn values(&self, rows: &[Vec<Expr>], slots: &[Slot]) -> Outcome<()> {
        let mut row = Vec::new();
        for exprs in rows {
            self.evaluate_all(exprs, &mut row).await?;
            self.emit_row(slots, &row).await;
        }
        Ok(())
    }

    pub(crate) async fn emit_row(&self, slots: &[Slot], row: &[Value]) {
        pace(1);
        self.restore(slots, row);
        self.emit().await;
    }

    pub(crate) async fn functions(&self, calls: &[SetCall], ordinality: Option<Slot>) -> Outcome<()> {
        let (mut sets, mut arguments) = (Vec::new(), Vec::new());
        for set_call @ SetCall { call, .. } in calls {
            let set: types::Rows = match &call.op {
                Op::Call(function) if function.kind == Kind::Set => {
                    self.evaluate_all(&call.arguments, &mut arguments).await?;
                    function.rows(&arguments, self.context)?
                }
                Op::Routine(callee) => {
                    // A procedure that is being resumed after its COMMIT has its variables already.
                    if self.context.suspended.borrow().is_empty() {
                        self.evaluate_all(&call.arguments, &mut arguments).await?;
                    }
                    Box::new(Box::pin(self.call_routine(callee, &arguments)).await?.into_iter().map(Ok))
                }
                _ => Box::new(std::iter::once(Ok(self.evaluate(call).await?))),
            };
            sets.push(set.fuse());
            if !set_call.is_in_select_list {
                let is_alone = calls.len() == 1 && ordinality.is_none();
                self.note_end_of_set(call, is_alone && !call.is_volatile() && !call.has_subquery());
            }
        }
        for number in 1i64.. {
            let mut any = false;
            for (set, call) in sets.iter_mut().zip(calls) {
                let value = set.next().transpose()?;
                any |= value.is_some();
                if value.is_none() && call.is_in_select_list {
                    self.note_end_of_set(&call.call, false);
                }
                match value.unwrap_or_default() {
                    Value::Record(fields) if call.spread => {
                        call.slots
                            .iter()
                            .zip(fields.iter())
                            .for_each(|(&slot, field)| self.set(slot, field.value.clone()));
                    }
                    Value::Null => self.clear(&call.slots),
                    value => self.set(call.slots[0], value),
                }
            }
            if !any {
                break;
            }
            self.emit_row(ordinality.as_slice(), &[number.into()]).await;
        }
        Ok(())
    }

    /// Its function is no longer [unfinished](crate::routine::UnfinishedSet), unless both allow it to be inlined.
    fn note_end_of_set(&self, call: &Expr, may_be_inlined: bool) {
        if let Op::Routine(callee) = &call.op {
            let sets = &mut *self.unfinished_sets.borrow_mut();
            sets.retain(|&oid, set| oid != callee.routine.oid || may_be_inlined && set.may_be_inlined);
        }
    }

    fn new_generation(&self, slot: Slot) {
        self.set(slot, self.generations.replace(self.generations.get() + 1).into());
    }

    pub(crate) async fn with(
        &self,
        cte: usize,
        generation: Slot,
        reads: &[Slot],
        input: &Plan,
    ) -> Outcome<()> {
        self.begin_with(cte, generation, reads);
        self.filter(&[], input).await
    }

    pub(crate) fn begin_with(&self, cte: usize, generation: Slot, reads: &[Slot]) {
        if !reads.is_empty() {
            self.ctes.borrow_mut().remove(&cte);
            self.partly_locked.borrow_mut().remove(&cte);
        }
        self.new_generation(generation);
    }

    pub(crate) async fn cte_rows(&self, cte: usize) -> Outcome<Rc<Vec<Vec<Value>>>> {
        if let Some(rows) = self.ctes.borrow().get(&cte) {
            return Ok(rows.clone());
        }
        let body = &self.program.ctes[cte];
        let rows = self.collect_rows(&body.plan, &body.outputs).await;
        let rows = Rc::new(rows.inspect_err(|_| self.with_writes.has_failed.set(true))?);
        self.ctes.borrow_mut().insert(cte, rows.clone());
        Ok(rows)
    }

    /// Whether a WITH query has one reader, which is opened once and has a LIMIT or a loop that locks above it.
    pub(crate) fn is_read_in_part(&self, cte: usize) -> bool {
        self.leads_to(&self.program.plan, cte, self.loop_first_batch.is_some())
    }

    /// Whether a loop that locks nothing takes its rows from a WITH query, one for one or filtered.
    fn is_looped_through(&self, wanted: usize) -> bool {
        let mut plan = &self.program.plan;
        while self.is_looped_over && self.program.nesting.targets.is_empty() {
            governor::work(1);
            plan = match plan.node {
                Node::CteScan { cte, .. } if self.program.ctes[cte].references != 1 => break,
                Node::CteScan { cte, .. } if cte == wanted => return true,
                Node::CteScan { cte, .. } => &self.program.ctes[cte].plan,
                Node::Project(_) | Node::Filter(_) | Node::With { .. } | Node::Limit(_) => &plan.inputs[0],
                _ => break,
            };
        }
        false
    }

    pub(crate) fn leads_to(&self, plan: &Plan, wanted: usize, is_limited: bool) -> bool {
        governor::work(1);
        let inputs = match plan.node {
            Node::CteScan { cte, .. } => {
                let body = &self.program.ctes[cte];
                let leads_on = || cte == wanted || self.leads_to(&body.plan, wanted, true);
                return is_limited && body.references == 1 && !body.writes && leads_on();
            }
            Node::Project(_) | Node::Filter(_) | Node::With { .. } | Node::Limit(_) | Node::Append(_) => {
                &plan.inputs[..]
            }
            Node::Join(_) => &plan.inputs[..1],
            _ => return false,
        };
        let is_limited = is_limited || matches!(plan.node, Node::Limit(_));
        inputs.iter().any(|input| self.leads_to(input, wanted, is_limited))
    }

    pub(crate) async fn cte_scan(&self, cte: usize, slots: &[Slot]) -> Outcome<()> {
        if self.program.ctes[cte].is_read_in_part || self.is_read_in_part(cte) || self.is_looped_through(cte)
        {
            // It makes only the rows that are asked for, which matters if it locks, has effects or has no end.
            let body = &self.program.ctes[cte];
            let (mut cursor, mut row) = (self.open(&body.plan), Vec::new());
            while cursor.next().await? {
                self.evaluate_all(&body.outputs, &mut row).await?;
                self.emit_row(slots, &row).await;
            }
            return Ok(());
        }
        for row in self.cte_rows(cte).await?.iter() {
            self.emit_row(slots, row).await;
        }
        Ok(())
    }

    pub(crate) async fn recursive(
        &self,
        work: usize,
        generation: Slot,
        distinct: bool,
        union: &Union,
        queries: &[(usize, Type)],
        inputs: &[Plan],
    ) -> Outcome<()> {
        let (mut seen, mut memory, mut branch) = (HashSet::default(), self.reservation(), 0);
        loop {
            let (mut cursor, mut round, mut row) = (self.open(&inputs[branch]), Vec::new(), Vec::new());
            while cursor.next().await? {
                self.evaluate_all(&union.branches[branch], &mut row).await?;
                if !distinct || seen.insert(unmarked(&row, queries)?) {
                    memory.add_row(&row)?;
                    self.emit_row(&union.slots, &row).await;
                    round.push(std::mem::take(&mut row));
                }
            }
            if round.is_empty() {
                return Ok(());
            }
            if !distinct {
                memory.clear();
            }
            self.ctes.borrow_mut().insert(work, Rc::new(round));
            self.new_generation(generation);
            branch = 1;
        }
    }

    pub(crate) async fn filter(&self, conjuncts: &[Expr], input: &Plan) -> Outcome<()> {
        let mut cursor = self.open(input);
        while cursor.next().await? {
            if self.passes(conjuncts).await? {
                self.emit().await;
            }
        }
        Ok(())
    }

    pub(crate) async fn project(&self, values: &[(Slot, Expr)], mut input: Cursor<'_>) -> Outcome<()> {
        while input.next().await? {
            self.compute(values).await?;
            self.emit().await;
        }
        Ok(())
    }

    #[inline]
    pub(crate) async fn compute(&self, values: &[(Slot, Expr)]) -> Outcome<()> {
        for (slot, value) in values {
            self.set(*slot, self.evaluate(value).await?);
        }
        Ok(())
    }

    /// How many rows to skip, and the place of the first row after those that are wanted.
    pub(crate) async fn bounds(&self, limit: &Limit) -> Outcome<(usize, usize)> {
        let offset = Limit::rows_to_skip(self.evaluate(&limit.offset).await?)?;
        Ok((offset, Limit::end(offset, self.evaluate(&limit.count).await?)?))
    }

    pub(crate) async fn rows_wanted(&self, limit: &Option<Limit>) -> Outcome<usize> {
        let Some(limit) = limit else { return Ok(usize::MAX) };
        Ok(Box::pin(self.bounds(limit)).await?.1)
    }

    pub(crate) async fn limit(&self, limit: &Limit, input: &Plan) -> Outcome<()> {
        let (offset, end) = self.bounds(limit).await?;
        if self.program.writes && end < usize::MAX {
            self.expect_at_most(input, end);
        }
        let (mut cursor, mut place) = (self.open(input), 0);
        while place < end && cursor.next().await? {
            if place >= offset {
                self.emit().await;
            }
            place += 1;
        }
        Ok(())
    }

    async fn merge_branches(&self, union: &Union, inputs: &[Plan]) -> Outcome<()> {
        let order = SortKey::among(&union.order, &union.slots);
        let mut unread =
            Vec::from_iter(inputs.iter().map(|input| self.open(input)).zip(&union.branches).rev());
        // The next row of each branch. The first in order is last.
        let mut heads = Vec::<(Vec<Value>, _)>::new();
        loop {
            while let Some((mut cursor, branch)) = unread.pop() {
                if cursor.next().await? {
                    let mut row = Vec::new();
                    self.evaluate_all(branch, &mut row).await?;
                    let place = heads.partition_point(|head| compare_by(&order, &head.0, &row).is_gt());
                    heads.insert(place, (row, (cursor, branch)));
                }
            }
            let Some((row, source)) = heads.pop() else { return Ok(()) };
            self.emit_row(&union.slots, &row).await;
            unread.push(source);
        }
    }

    pub(crate) async fn append(&self, union: &Union, inputs: &[Plan]) -> Outcome<()> {
        if !union.order.is_empty() {
            return Box::pin(self.merge_branches(union, inputs)).await;
        }
        let mut row = Vec::new();
        for (input, branch) in inputs.iter().zip(&union.branches) {
            let mut cursor = self.open(input);
            while cursor.next().await? {
                self.evaluate_all(branch, &mut row).await?;
                self.emit_row(&union.slots, &row).await;
            }
        }
        Ok(())
    }

    pub(crate) async fn compare(
        &self,
        keep_matches: bool,
        all: bool,
        union: &Union,
        queries: &[(usize, Type)],
        inputs: &[Plan],
    ) -> Outcome<()> {
        // For each row, how many of the right's are still unmatched, and how many of the left's were seen.
        let mut counts = HashMap::<Vec<Value>, (u64, u64)>::default();
        let (mut row, mut memory) = (Vec::new(), self.reservation());
        for side in [1, 0] {
            let mut cursor = self.open(&inputs[side]);
            while cursor.next().await? {
                self.evaluate_all(&union.branches[side], &mut row).await?;
                let key = unmarked(&row, queries)?;
                if !counts.contains_key(&key) {
                    memory.add_row(&key)?;
                }
                let (unmatched, seen) = counts.entry(key).or_default();
                if side == 1 {
                    *unmatched += 1;
                    continue;
                }
                let wanted = (*unmatched > 0) == keep_matches && (all || *seen == 0);
                (*unmatched, *seen) = (unmatched.saturating_sub(1), *seen + 1);
                if wanted {
                    self.emit_row(&union.slots, &row).await;
                }
            }
        }
        Ok(())
    }
}
