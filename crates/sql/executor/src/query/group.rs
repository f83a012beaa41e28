//! Aggregation, by hashing. Groups come out in the order in which they were first seen.
//!
//! Once the groups fill their memory, the rows of any further group are sorted by key, and aggregated afterwards.

use catalog::corrupt;
use context::failure::Outcome;
use context::pace;
use indexmap::IndexSet;
use planner::expression::{Slot, require_alike};
use planner::plan::{AggregateCall, Plan};
use protocol::reduce::Group;
use smallvec::SmallVec;
use types::{Accumulator, Result, Type, Value};

use super::pushdown::{Folding, Source, partial_type};
use super::sort::compare_by;
use super::sorter::Sorter;
use crate::{Execution, Reservation};

/// About what a group costs beyond its key, for each aggregate.
const STATE_BYTES: usize = 128;

struct State<'a> {
    accumulator: Accumulator<'a>,
    /// With DISTINCT or ORDER BY, the inputs wait here until all are known.
    held: Vec<Vec<Value>>,
}

/// The groups so far, each with a state for each call.
struct Groups<'a> {
    execution: &'a Execution<'a>,
    slots: &'a [Slot],
    calls: &'a [AggregateCall],
    keys: IndexSet<SmallVec<[Value; 1]>, foldhash::fast::FixedState>,
    states: Vec<State<'a>>,
    /// The group of the latest row. Rows of one group often come together.
    current: usize,
    scratch: Vec<Value>,
    memory: Reservation<'a>,
    /// The slots of the input that matter.
    live: &'a [Slot],
    /// Each row is a key, then storage's partial aggregates or NULL, then the values of `live`.
    overflow: Option<Sorter<'a>>,
}

impl Groups<'_> {
    /// Makes the group of the row in the frame the current one. If it is new and there is no room for it, the row
    /// is set aside with the `partials` that came with it, and the result is false.
    fn find(&mut self, partials: Option<&[u8]>) -> Result<bool> {
        self.scratch.clear();
        self.execution.save(self.slots, &mut self.scratch);
        if self.keys.get_index(self.current).is_some_and(|last| last[..] == self.scratch[..]) {
            return Ok(true);
        }
        if self.overflow.is_some() || self.memory.is_full() {
            let Some(known) = self.keys.get_index_of(&self.scratch[..]) else {
                let width = self.slots.len() + 1 + self.live.len();
                let rows = self
                    .overflow
                    .get_or_insert_with(|| self.execution.sorter_by_first(self.slots.len(), width));
                rows.push(
                    self.scratch.drain(..).chain([partials.map_or(Value::Null, Value::from)]),
                    self.live,
                )?;
                return Ok(false);
            };
            self.current = known;
            return Ok(true);
        }
        let added;
        (self.current, added) = self.keys.insert_full(self.scratch.iter().cloned().collect());
        if added {
            self.memory.add_row(&self.scratch)?;
            self.memory.add(STATE_BYTES * self.calls.len())?;
            let fresh = self
                .calls
                .iter()
                .map(|call| State { accumulator: call.function.accumulator(), held: Vec::new() });
            self.states.extend(fresh);
        }
        Ok(true)
    }

    async fn add_row(&mut self) -> Outcome<()> {
        if self.find(None)? {
            for place in 0..self.calls.len() {
                self.feed(place).await?;
            }
        }
        Ok(())
    }

    /// Gives the row in the frame to one call of the current group.
    #[inline]
    async fn feed(&mut self, place: usize) -> Outcome<()> {
        let (call, state) = (&self.calls[place], &mut self.states[self.current * self.calls.len() + place]);
        if !self.execution.passes(call.filter.as_slice()).await? {
            return Ok(());
        }
        self.execution.evaluate_all(&call.arguments, &mut self.scratch).await?;
        let holds = call.distinct || !call.order.is_empty();
        if holds || call.function.name.ends_with("_agg") {
            self.memory.add_row(&self.scratch)?;
        }
        if holds {
            state.held.push(std::mem::take(&mut self.scratch));
        } else {
            state.accumulator.add(&self.scratch, self.execution.context)?;
        }
        Ok(())
    }

    /// Takes in the rows that storage has folded into `group`.
    async fn add_group(&mut self, source: &Source<'_>, folding: &Folding<'_>, group: &Group) -> Outcome<()> {
        let execution = self.execution;
        execution.decode(source.scan, &group.row)?;
        for &conjunct in &folding.residue {
            if !execution.passes(std::slice::from_ref(conjunct)).await? {
                return Ok(());
            }
        }
        execution.compute(source.computed).await?;
        self.add_partials(folding, &group.partials).await
    }

    /// The frame has the row that stands for those that were folded.
    async fn add_partials(&mut self, folding: &Folding<'_>, partials: &[u8]) -> Outcome<()> {
        if !self.find(Some(partials))? {
            return Ok(());
        }
        let (execution, mut partials) = (self.execution, Group::read_partials(partials));
        for (place, call) in self.calls.iter().enumerate() {
            if !folding.measured[place] {
                self.feed(place).await?;
                continue;
            }
            let Some(Ok((count, cell))) = partials.next() else {
                return Err(corrupt("a partial aggregate cannot be read").into());
            };
            let folded =
                partial_type(call).filter(|_| count > 0).map(|ty| Value::from_cell(cell, ty)).transpose()?;
            let state = &mut self.states[self.current * self.calls.len() + place];
            state.accumulator.add_partial(count, folded.unwrap_or_default(), execution.context)?;
        }
        Ok(())
    }

    /// Runs a scan whose rows storage folds where it can.
    async fn add_folded(&mut self, source: &Source<'_>, folding: &Folding<'_>) -> Outcome<()> {
        let (execution, scan) = (self.execution, source.scan);
        let (mut reader, mut received) = (execution.reader(scan).await?, 0);
        if reader.scans_index_of(scan) {
            reader.reduction = Some(folding.reduction.clone());
        }
        let mut removed = 0;
        while reader.advance(execution.transaction).await? {
            for group in std::mem::take(&mut reader.groups) {
                pace(1);
                received += 1;
                self.add_group(source, folding, &group).await?;
            }
            while let Some(stored) = reader.take_ready() {
                pace(1);
                execution.decode(scan, &stored)?;
                if execution.passes(&scan.filter).await? {
                    received += 1;
                    execution.compute(source.computed).await?;
                    self.add_row().await?;
                } else {
                    removed += 1;
                }
            }
        }
        execution.measure(scan, |measures| {
            measures.loops += 1;
            measures.read += received + removed;
            measures.removed += removed;
        });
        Ok(())
    }

    /// Emits the groups that are in memory, and forgets them.
    async fn emit(&mut self) -> Outcome<()> {
        let mut states = self.states.drain(..);
        for key in self.keys.drain(..) {
            for (call, state) in self.calls.iter().zip(&mut states) {
                self.execution.set(call.slot, self.execution.conclude(call, state)?);
            }
            self.execution.emit_row(self.slots, &key).await;
        }
        self.memory.clear();
        Ok(())
    }

    /// Whether the row in the frame is of another group than the latest.
    fn is_past_the_last(&self) -> bool {
        let frame = self.execution.frame.borrow();
        self.keys.last().is_some_and(|key| !key.iter().eq(self.slots.iter().map(|&slot| &frame[slot])))
    }

    /// As [`Self::emit`], and then puts the input's row back in the frame.
    async fn emit_and_come_back(&mut self) -> Outcome<()> {
        let mut row = Vec::new();
        self.execution.save(self.live, &mut row);
        self.emit().await?;
        self.execution.restore(self.live, &row);
        Ok(())
    }

    /// Aggregates and emits the rows that were set aside, one group at a time.
    async fn emit_overflow(&mut self, rows: Sorter<'_>, folding: Option<&Folding<'_>>) -> Outcome<()> {
        (self.keys, self.states, self.current) = Default::default();
        let mut rows = rows.finish()?;
        while let Some((key, rest)) = rows.row().map(|row| row.split_at(self.slots.len())) {
            if self.keys.first().is_some_and(|last| last[..] != *key) {
                self.emit().await?;
            }
            self.execution.restore(self.live, &rest[1..]);
            match (&rest[0], folding) {
                (Value::Bytes(partials), Some(folding)) => self.add_partials(folding, partials).await?,
                _ => self.add_row().await?,
            }
            rows.advance()?;
        }
        assert!(self.overflow.is_none(), "a group that is alone in memory has spilled");
        self.emit().await
    }
}

impl Execution<'_> {
    pub(crate) async fn aggregate(
        &self,
        slots: &[Slot],
        calls: &[AggregateCall],
        is_sorted: bool,
        input: &Plan,
    ) -> Outcome<()> {
        let (keys, states, scratch, overflow) = Default::default();
        let (live, memory) = (&input.live, self.reservation());
        let mut groups = Groups {
            execution: self,
            slots,
            calls,
            keys,
            states,
            current: 0,
            scratch,
            memory,
            live,
            overflow,
        };
        if slots.is_empty() {
            groups.find(None)?;
        }
        let source = Source::of(input);
        let folding = source.as_ref().and_then(|source| self.folding(source, slots, calls));
        if let (Some(source), Some(folding)) = (&source, &folding) {
            Box::pin(groups.add_folded(source, folding)).await?;
        } else {
            let (mut cursor, mut leading_type) = (self.open(input), None);
            let sorted_key = self.key_that_postgresql_sorts_by(slots, input);
            while cursor.next().await? {
                self.require_like_records(sorted_key, &mut leading_type)?;
                if is_sorted && groups.is_past_the_last() {
                    Box::pin(groups.emit_and_come_back()).await?;
                }
                groups.add_row().await?;
            }
        }
        groups.emit().await?;
        let Some(rows) = groups.overflow.take() else { return Ok(()) };
        Box::pin(groups.emit_overflow(rows, folding.as_ref())).await
    }

    fn conclude(&self, call: &AggregateCall, State { mut accumulator, mut held }: State) -> Result<Value> {
        if call.distinct {
            held.sort();
            for pair in held.windows(2).filter(|_| call.arguments.iter().any(|it| it.ty == Type::RECORD)) {
                require_alike(&call.arguments[0], &pair[0][0], &pair[1][0])?;
            }
            held.dedup();
        }
        held.sort_by(|left, right| compare_by(&call.order, left, right));
        // Queries that differ only in their marks have the same sort key.
        if let (true, 1, [query, _]) = (call.distinct, call.function.arguments.len(), &call.arguments[..])
            && query.ty.may_hold_text_query()
        {
            held.dedup_by(|later, first| later[1] == first[1]);
        }
        for arguments in held {
            accumulator.add(&arguments[..call.function.arguments.len()], self.context)?;
        }
        accumulator.finish(self.context)
    }
}
