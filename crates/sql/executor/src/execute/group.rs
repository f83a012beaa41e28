//! Aggregation, by hashing. Groups come out in the order in which they were first seen.

use catalog::corrupt;
use indexmap::IndexSet;
use planner::expression::Slot;
use planner::plan::{AggregateCall, Plan};
use protocol::reduce::Group;
use smallvec::SmallVec;
use types::{Accumulator, Result, Value};

use super::pushdown::{Folding, Source, partial_type};
use super::sort::compare_by;
use super::{Execution, Reservation, pace};
use crate::failure::Outcome;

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
}

impl Groups<'_> {
    /// Makes the group of the row in the frame the current one.
    fn find(&mut self) -> Result<()> {
        self.scratch.clear();
        self.execution.save(self.slots, &mut self.scratch);
        if self.keys.get_index(self.current).is_some_and(|last| last[..] == self.scratch[..]) {
            return Ok(());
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
        Ok(())
    }

    async fn add_row(&mut self) -> Outcome<()> {
        self.find()?;
        for place in 0..self.calls.len() {
            self.feed(place).await?;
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
        self.find()?;
        let mut partials = group.partials();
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
        let (mut reader, mut received) = (execution.reader(scan, 1).await?, 0);
        reader.reduction = Some(folding.reduction.clone());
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
                }
            }
        }
        if let Some(counts) = &execution.counts {
            let mut counts = counts.borrow_mut();
            let (loops, rows) = counts.entry(source.plan).or_default();
            (*loops, *rows) = (*loops + 1, *rows + received);
        }
        Ok(())
    }
}

impl Execution<'_> {
    pub(super) async fn aggregate(
        &self,
        slots: &[Slot],
        calls: &[AggregateCall],
        input: &Plan,
    ) -> Outcome<()> {
        let (keys, states, scratch) = Default::default();
        let mut groups = Groups {
            execution: self,
            slots,
            calls,
            keys,
            states,
            current: 0,
            scratch,
            memory: self.reservation(),
        };
        if slots.is_empty() {
            groups.find()?;
        }
        if let Some(source) = Source::of(input)
            && let Some(folding) = self.folding(&source, slots, calls)
        {
            Box::pin(groups.add_folded(&source, &folding)).await?;
        } else {
            let mut cursor = self.open(input);
            while cursor.next().await? {
                groups.add_row().await?;
            }
        }
        let mut states = groups.states.into_iter();
        for key in groups.keys {
            for (call, state) in calls.iter().zip(&mut states) {
                self.set(call.slot, self.conclude(call, state)?);
            }
            self.emit_row(slots, &key).await;
        }
        Ok(())
    }

    fn conclude(&self, call: &AggregateCall, State { mut accumulator, mut held }: State) -> Result<Value> {
        if call.distinct {
            held.sort();
            held.dedup();
        }
        held.sort_by(|left, right| compare_by(&call.order, left, right));
        for arguments in held {
            accumulator.add(&arguments[..call.function.arguments.len()], self.context)?;
        }
        accumulator.finish(self.context)
    }
}
