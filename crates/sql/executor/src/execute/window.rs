//! Window functions, one partition at a time.
//!
//! As a rule the arguments are computed once for each row. If any is volatile, each is computed whenever it is needed.

use std::ops::Range;

use planner::expression::Expr;
use planner::plan::{FrameEdge, FrameUnit, Plan, SortKey, Window, WindowFunction};
use types::{Accumulator, Error, Result, Value, code};

use super::Execution;
use super::memory::Spool;
use super::pace;
use super::sort::{among, compare_by, compare_values};
use crate::failure::Outcome;

struct Partition<'a> {
    window: &'a Window,
    rows: Vec<Row>,
    /// Where each group of rows that tie in the order starts, and last where the partition ends.
    groups: Vec<usize>,
    /// The first row whose first argument is not NULL. `ntile` reads no other, and starts counting there.
    first_with_argument: Option<usize>,
}

/// Where a function other than an aggregate gets its value.
enum Source {
    Known(Value),
    Argument { row: usize, argument: usize },
}

struct Row {
    arguments: Vec<Value>,
    passes_filter: bool,
    group: usize,
    /// The offsets of the frame's start and end.
    offsets: [Value; 2],
}

impl Execution<'_> {
    pub(super) async fn window(&self, window: &Window, input: &Plan) -> Outcome<()> {
        let (mut cursor, mut rows) = (self.open(input), self.spool(&input.live));
        let keys =
            among(&window.partition.iter().copied().map(SortKey::ascending).collect::<Vec<_>>(), rows.slots);
        while cursor.next().await? {
            rows.push()?;
            let last = rows.len() - 1;
            if compare_by(&keys, rows.row(0), rows.row(last)).is_ne() {
                self.emit_partition(window, &rows, last).await?;
                rows.restore(last);
                rows.retain(&[last])?;
            }
        }
        self.emit_partition(window, &rows, rows.len()).await
    }

    async fn emit_partition(&self, window: &Window, rows: &Spool<'_>, length: usize) -> Outcome<()> {
        let order = among(&window.order, rows.slots);
        let is_lazy = window.arguments.iter().chain(&window.filter).any(Expr::is_volatile);
        let mut partition =
            Partition { window, rows: Vec::new(), groups: Vec::new(), first_with_argument: None };
        for place in 0..length {
            rows.restore(place);
            if place == 0 || compare_by(&order, rows.row(place - 1), rows.row(place)).is_ne() {
                partition.groups.push(place);
            }
            let (mut arguments, mut offsets) = (Vec::new(), [Value::Null, Value::Null]);
            let passes_filter = !is_lazy && self.window_arguments(window, &mut arguments).await?;
            for (value, edge) in offsets.iter_mut().zip([&window.frame.start, &window.frame.end]) {
                if let FrameEdge::Offset { offset, .. } = edge {
                    *value = self.evaluate(offset).await?;
                }
            }
            if arguments.first().is_some_and(|first| !first.is_null()) {
                partition.first_with_argument.get_or_insert(place);
            }
            partition.rows.push(Row { arguments, passes_filter, group: partition.groups.len() - 1, offsets });
        }
        partition.groups.push(length);
        let mut running: Option<(Accumulator, Range<usize>)> = None;
        for place in 0..length {
            let value = match &window.function {
                WindowFunction::Aggregate(function) => {
                    let frame = partition.frame(place)?;
                    // A frame that only grows at its end carries on from the last.
                    let has_gaps = window.frame.excludes_own_row || window.frame.excludes_peers;
                    let grown = running
                        .take()
                        .filter(|(_, last)| !has_gaps && last.start == frame.start && last.end <= frame.end);
                    let (mut accumulator, done) =
                        grown.unwrap_or((function.accumulator(), frame.start..frame.start));
                    for other in partition.without_excluded(place, done.end..frame.end) {
                        let row = &mut partition.rows[other];
                        if is_lazy {
                            rows.restore(other);
                            row.passes_filter = self.window_arguments(window, &mut row.arguments).await?;
                        }
                        if row.passes_filter {
                            accumulator.add(&row.arguments, self.context)?;
                        }
                        pace(1);
                    }
                    running.insert((accumulator, frame)).0.finish(self.context)?
                }
                _ if is_lazy => Box::pin(self.lazy_value(&mut partition, rows, place)).await?,
                _ => match partition.source(place)? {
                    Source::Known(value) => value,
                    Source::Argument { row, argument } => partition.rows[row].arguments[argument].clone(),
                },
            };
            rows.restore(place);
            self.emit_row(&[window.slot], &[value]).await;
        }
        Ok(())
    }

    /// Computes the arguments for the row in the frame. False if it fails the filter.
    async fn window_arguments(&self, window: &Window, arguments: &mut Vec<Value>) -> Outcome<bool> {
        let passes_filter = self.passes(window.filter.as_slice()).await?;
        if passes_filter {
            self.evaluate_all(&window.arguments, arguments).await?;
        }
        Ok(passes_filter)
    }

    /// Computes the argument that says which row is meant, and then the one that gives the value.
    async fn lazy_value(
        &self,
        partition: &mut Partition<'_>,
        rows: &Spool<'_>,
        place: usize,
    ) -> Outcome<Value> {
        let (window, own) = (partition.window, &mut partition.rows[place].arguments);
        own.resize(window.arguments.len(), Value::Null);
        rows.restore(place);
        if let Some(count) = window.arguments.get(1) {
            own[1] = self.evaluate(count).await?;
        } else if let (WindowFunction::Ntile, None) = (&window.function, partition.first_with_argument) {
            own[0] = self.evaluate(&window.arguments[0]).await?;
            partition.first_with_argument = own[0].non_null().map(|_| place);
        }
        match partition.source(place)? {
            Source::Known(value) => Ok(value),
            Source::Argument { row, argument } => {
                rows.restore(row);
                self.evaluate(&window.arguments[argument]).await
            }
        }
    }
}

impl Partition<'_> {
    fn source(&self, place: usize) -> Result<Source> {
        let (Row { arguments, group, .. }, length) = (&self.rows[place], self.rows.len());
        let peers = self.groups[*group]..self.groups[group + 1];
        let value_at = |row: Option<usize>| {
            Ok(row.map_or(Source::Known(Value::Null), |row| Source::Argument { row, argument: 0 }))
        };
        let positive = |count: i64, code, name| {
            let invalid = || Error::new(code, format!("argument of {name} must be greater than zero"));
            usize::try_from(count).ok().filter(|&count| count > 0).ok_or_else(invalid)
        };
        Ok(Source::Known(match (&self.window.function, &arguments[..]) {
            (_, [_, Value::Null, ..]) => Value::Null,
            (WindowFunction::RowNumber, _) => (place as i64 + 1).into(),
            (WindowFunction::Rank, _) => (peers.start as i64 + 1).into(),
            (WindowFunction::DenseRank, _) => (*group as i64 + 1).into(),
            (WindowFunction::PercentRank, _) => (peers.start as f64 / (length - 1).max(1) as f64).into(),
            (WindowFunction::CumulativeDistribution, _) => (peers.end as f64 / length as f64).into(),
            (WindowFunction::Ntile, _) => {
                let Some(first) = self.first_with_argument.filter(|&first| first <= place) else {
                    return value_at(None);
                };
                let tiles = self.rows[first].arguments[0].int();
                let tiles = positive(tiles, code::INVALID_ARGUMENT_FOR_NTILE_FUNCTION, "ntile")?;
                let place = place - first;
                let (size, larger) = (length / tiles, length % tiles);
                let tile =
                    if place < larger * (size + 1) { place / (size + 1) } else { (place - larger) / size };
                (tile as i64 + 1).into()
            }
            (function @ (WindowFunction::Lag | WindowFunction::Lead), _) => {
                let distance = arguments.get(1).map_or(1, Value::int) as isize;
                let other = place.checked_add_signed(if let WindowFunction::Lag = function {
                    -distance
                } else {
                    distance
                });
                return match other.filter(|&other| other < length) {
                    None if arguments.len() > 2 => Ok(Source::Argument { row: place, argument: 2 }),
                    other => value_at(other),
                };
            }
            (WindowFunction::FirstValue, _) => {
                return value_at(self.without_excluded(place, self.frame(place)?).next());
            }
            (WindowFunction::LastValue, _) => {
                return value_at(self.without_excluded(place, self.frame(place)?).next_back());
            }
            (WindowFunction::NthValue, _) => {
                let nth =
                    positive(arguments[1].int(), code::INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION, "nth_value")?;
                return value_at(self.without_excluded(place, self.frame(place)?).nth(nth - 1));
            }
            (WindowFunction::Aggregate(_), _) => unreachable!("the caller keeps an aggregate's state"),
        }))
    }

    /// Those of `rows` that the frame of the row at `place` does not exclude.
    fn without_excluded(
        &self,
        place: usize,
        rows: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = usize> + use<> {
        let (frame, group) = (&self.window.frame, self.rows[place].group);
        let gap =
            if frame.excludes_peers { self.groups[group]..self.groups[group + 1] } else { place..place + 1 };
        let own = (!frame.excludes_own_row && rows.contains(&place)).then_some(place);
        (rows.start..rows.end.min(gap.start)).chain(own).chain(rows.start.max(gap.end)..rows.end)
    }

    fn frame(&self, place: usize) -> Result<Range<usize>> {
        let start = self.edge(place, &self.window.frame.start, 0)?;
        Ok(start..self.edge(place, &self.window.frame.end, 1)?.max(start))
    }

    /// The first row in the frame if `side` is 0, and the first after it if `side` is 1.
    fn edge(&self, place: usize, edge: &FrameEdge, side: usize) -> Result<usize> {
        let (row, unit) = (&self.rows[place], self.window.frame.unit);
        let invalid = || {
            Error::new(
                code::INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                "invalid preceding or following size in window function",
            )
        };
        let distance = match (edge, &row.offsets[side]) {
            (FrameEdge::Unbounded, _) => return Ok(side * self.rows.len()),
            (FrameEdge::Current, _) => 0,
            (FrameEdge::Offset { preceding, .. }, Value::Record(pair)) => {
                let (key, own, limit) = (&self.window.order[0], &pair[0].value, &pair[1].value);
                let direction = compare_values(key, limit, own);
                let is_lost = |value: &Value| match value {
                    Value::Float(number) => number.is_nan(),
                    Value::Numeric(number) => number.to_string() == "NaN",
                    other => other.is_null(),
                };
                if is_lost(own) != is_lost(limit) || direction.is_ne() && direction.is_lt() != *preceding {
                    return Err(invalid());
                }
                let is_before = |other: &Row| {
                    let ordering = compare_values(key, &other.offsets[side].record()[0].value, limit);
                    ordering.is_lt() || side == 1 && ordering.is_eq()
                };
                return Ok(self.rows.partition_point(is_before));
            }
            (FrameEdge::Offset { preceding, .. }, &Value::Int(offset @ 0..)) => {
                if *preceding {
                    -offset
                } else {
                    offset
                }
            }
            _ => return Err(invalid()),
        };
        let moved =
            |from: usize, last: usize| (from + side).saturating_add_signed(distance as isize).min(last);
        Ok(match unit {
            FrameUnit::Rows => moved(place, self.rows.len()),
            FrameUnit::Range | FrameUnit::Groups => self.groups[moved(row.group, self.groups.len() - 1)],
        })
    }
}
