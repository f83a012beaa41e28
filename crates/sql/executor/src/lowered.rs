//! Runs a [lowered](planner::plan::lowered) plan: one round trip or two for each stage, and plain loops between them.
//!
//! Invariant: it gives the rows that the plan's operators would, in their order, or else gives up. It has no rules of
//! its own: keys, filters, decoding and expressions are those of the operators.

mod in_transaction;
mod read;
mod write;

use context::Context;
use context::failure::{Failure, Outcome};
use planner::expression::{Expr, Slot};
use planner::plan::lowered::{Lowered, Read, Source, Stage, Step};
use planner::plan::{AggregateCall, JoinKind, Limit, Program, SortKey};
use types::{Result, Value};

pub use self::in_transaction::InTransaction;
pub use self::read::Rows;
use self::read::{Found, Wave};
pub use self::write::Writer;
use crate::query::sort::compare_by;

/// Takes a row of the result. Returns false if it has no room for it.
pub type Output<'a> = &'a mut dyn FnMut(&[Value]) -> Result<bool>;

/// Why a lowered run has ended early.
enum Halt {
    /// The plan is to be run in its place.
    GivenUp,
    Failed(Failure),
}

type Flow<T> = std::result::Result<T, Halt>;

/// Operators are lazier than stages, so they might never have come to the row that has failed.
impl From<types::Error> for Halt {
    fn from(_: types::Error) -> Halt {
        Halt::GivenUp
    }
}

impl From<transaction::Error> for Halt {
    fn from(error: transaction::Error) -> Halt {
        Halt::Failed(error.into())
    }
}

/// All that an expression may read.
struct Frame<'a> {
    /// The slots, and then room for the outputs.
    values: Vec<Value>,
    parameters: &'a [Value],
    context: &'a Context,
}

impl Frame<'_> {
    #[inline(always)]
    fn value(&self, expr: &Expr) -> Result<Value> {
        match expr.compute_at_once(&self.values, self.parameters) {
            Some(value) => Ok(value),
            None => expr.compute_with(&self.values, self.parameters, self.context),
        }
    }

    #[inline]
    fn passes(&self, conjuncts: &[Expr]) -> Result<bool> {
        for conjunct in conjuncts {
            if !matches!(self.value(conjunct)?, Value::Bool(true)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn bounds(&self, limit: &Option<Limit>) -> Result<(usize, usize)> {
        let Some(Limit { count, offset }) = limit else { return Ok((0, usize::MAX)) };
        let offset = Limit::rows_to_skip(self.value(offset)?)?;
        Ok((offset, Limit::end(offset, self.value(count)?)?))
    }
}

/// The rows that one stage leaves to the next, end to end.
#[derive(Default)]
struct Batch<'a> {
    slots: &'a [Slot],
    values: Vec<Value>,
    length: usize,
}

impl Batch<'_> {
    fn row(&self, place: usize) -> &[Value] {
        &self.values[place * self.slots.len()..][..self.slots.len()]
    }

    fn restore(&self, place: usize, frame: &mut Frame) {
        governor::work(1 + self.slots.len());
        self.slots
            .iter()
            .zip(self.row(place))
            .for_each(|(&slot, value)| frame.values[slot].clone_from(value));
    }
}

/// One run of a lowered query.
pub struct Query<'a, R> {
    program: &'a Program,
    lowered: &'a Lowered,
    rows: &'a R,
    frame: Frame<'a>,
    output: Output<'a>,
    /// What the present stage has made. For the last, only their number.
    made: Batch<'a>,
    /// How many rows the stage has yet to skip, and how many it has yet to reach, those included.
    to_skip: usize,
    to_reach: usize,
}

impl<'a, R: Rows> Query<'a, R> {
    /// `None` if the program is to be run by its operators.
    #[inline]
    pub fn new(
        context: &'a Context,
        rows: &'a R,
        program: &'a Program,
        parameters: &'a [Value],
        output: Output<'a>,
    ) -> Option<Self> {
        let lowered = program.lowered.as_ref().filter(|_| context.settings().lowers)?.for_this_run()?;
        let mut values = Vec::new();
        values.resize_with(program.slot_names.len() + program.outputs.len(), Value::default);
        let frame = Frame { values, parameters, context };
        Some(Query { program, lowered, rows, frame, output, made: Batch::default(), to_skip: 0, to_reach: 0 })
    }

    /// Returns how many rows there were, or `None` if it has given up. Its output must then be taken back.
    pub async fn run(&mut self) -> Outcome<Option<u64>> {
        match self.run_stages().await {
            Ok(()) => Ok(Some(self.made.length as u64)),
            Err(Halt::Failed(failure)) => Err(failure),
            Err(Halt::GivenUp) => {
                self.lowered.turns.sit_out();
                Ok(None)
            }
        }
    }

    async fn run_stages(&mut self) -> Flow<()> {
        // Whether further rows may follow those that the latest stage has made.
        let mut is_partial = false;
        for stage in &self.lowered.stages {
            let input = std::mem::replace(&mut self.made, Batch { slots: &stage.kept, ..Batch::default() });
            (self.to_skip, self.to_reach) = self.frame.bounds(&stage.limit)?;
            match &stage.source {
                _ if self.to_reach == 0 => return Err(Halt::GivenUp),
                Source::Read(read) | Source::Join(_, read) => {
                    let (kind, outer_rows) = match stage.source {
                        Source::Join(kind, _) => (kind, input.length),
                        _ => (JoinKind::Inner, 1),
                    };
                    let mut wave = Wave::new(read);
                    for place in 0..outer_rows {
                        input.restore(place, &mut self.frame);
                        wave.add(&self.frame, outer_rows)?;
                    }
                    wave.fetch(self.rows).await?;
                    is_partial |= self.join(stage, kind, read, &input, &wave.found)?;
                }
                Source::Sort(keys) if !is_partial || keys.is_empty() => self.sort(stage, keys, &input)?,
                Source::Aggregate(calls) if !is_partial => self.aggregate(stage, calls, &input)?,
                Source::Sort(_) | Source::Aggregate(_) => return Err(Halt::GivenUp),
            }
            is_partial &= self.to_reach > 0;
        }
        if is_partial { Err(Halt::GivenUp) } else { Ok(()) }
    }

    /// Pairs each row of `input` with those that were `found` for it. Returns whether it has had to stop, at one for
    /// which there are more.
    fn join(
        &mut self,
        stage: &Stage,
        kind: JoinKind,
        read: &Read,
        input: &Batch,
        found: &Found,
    ) -> Flow<bool> {
        let scan = &read.scan;
        for (place, (rows, has_more)) in found.shares().enumerate() {
            input.restore(place, &mut self.frame);
            let (mut has_match, mut wants_more) = (false, true);
            for (_, stored) in rows {
                context::pace(1);
                let slots = &mut self.frame.values[scan.first..];
                scan.layout.decode(stored, scan.decoded.iter().copied(), slots)?;
                if !self.frame.passes(&scan.filter)? {
                    continue;
                }
                self.rows.show_row(&self.frame.values[scan.slots()]);
                (has_match, wants_more) = (true, !matches!(kind, JoinKind::Semi | JoinKind::Anti));
                if kind != JoinKind::Anti && !self.emit(stage)? {
                    return Ok(false);
                }
                if !wants_more {
                    break;
                }
            }
            if has_more && wants_more {
                return Ok(true);
            }
            if !has_match && matches!(kind, JoinKind::Left | JoinKind::Anti) {
                self.frame.values[scan.slots()].fill(Value::Null);
                if !self.emit(stage)? {
                    break;
                }
            }
        }
        Ok(false)
    }

    fn sort(&mut self, stage: &Stage, keys: &[SortKey], input: &Batch) -> Flow<()> {
        // Records may turn out to have no order.
        if input.values.iter().any(|value| matches!(value, Value::Record(_))) {
            return Err(Halt::GivenUp);
        }
        let mut order = Vec::from_iter(0..input.length);
        order.sort_by(|&left, &right| compare_by(keys, input.row(left), input.row(right)));
        for place in order {
            input.restore(place, &mut self.frame);
            if !self.emit(stage)? {
                break;
            }
        }
        Ok(())
    }

    fn aggregate(&mut self, stage: &Stage, calls: &[AggregateCall], input: &Batch) -> Flow<()> {
        let mut accumulators = Vec::from_iter(calls.iter().map(|call| call.function.accumulator()));
        let (frame, mut arguments) = (&mut self.frame, Vec::new());
        for place in 0..input.length {
            input.restore(place, frame);
            for (call, accumulator) in calls.iter().zip(&mut accumulators) {
                if frame.passes(call.filter.as_slice())? {
                    arguments.clear();
                    for argument in &call.arguments {
                        arguments.push(frame.value(argument)?);
                    }
                    accumulator.add(&arguments, frame.context)?;
                }
            }
        }
        for (call, accumulator) in calls.iter().zip(accumulators) {
            frame.values[call.slot] = accumulator.finish(frame.context)?;
        }
        self.emit(stage).map(drop)
    }

    /// Takes the row in the frame through the rest of `stage`. Returns whether another is wanted.
    fn emit(&mut self, stage: &Stage) -> Flow<bool> {
        let frame = &mut self.frame;
        for step in &stage.steps {
            match step {
                Step::Filter(conjuncts) if frame.passes(conjuncts)? => {}
                Step::Filter(_) => return Ok(true),
                Step::Project(values) => {
                    for (slot, value) in values {
                        frame.values[*slot] = frame.value(value)?;
                    }
                }
            }
        }
        self.to_reach -= 1;
        if self.to_skip > 0 {
            self.to_skip -= 1;
            return Ok(self.to_reach > 0);
        }
        if self.lowered.stages.last().is_some_and(|last| std::ptr::eq(last, stage)) {
            let first = self.program.slot_names.len();
            for (place, output) in self.program.outputs.iter().enumerate() {
                frame.values[first + place] = frame.value(output)?;
            }
            if !(self.output)(&frame.values[first..]).map_err(|error| Halt::Failed(error.into()))? {
                return Err(Halt::GivenUp);
            }
        } else {
            self.made.values.extend(stage.kept.iter().map(|&slot| frame.values[slot].clone()));
        }
        self.made.length += 1;
        Ok(self.to_reach > 0)
    }
}
