//! Window functions, one partition at a time.
//!
//! As a rule the arguments are computed once for each row. If any is volatile, each is computed whenever it is needed.

use std::ops::Range;

use context::failure::Outcome;
use context::pace;
use planner::plan::{FrameEdge, FrameUnit, Plan, SortKey, Window, WindowFunction};
use types::{Accumulator, Error, Result, Value, code};

use super::memory::Spool;
use super::sort::{compare_by, compare_values};
use crate::{Cursor, Execution};

struct Partition<'a> {
    window: &'a Window,
    /// Its arguments are computed whenever they are needed.
    is_lazy: bool,
    rows: Vec<Row>,
    /// Where each group of rows that tie in the order starts, and last where the partition ends.
    groups: Vec<usize>,
    /// The first row whose first argument is not NULL. `ntile` reads no other, and starts counting there.
    first_with_argument: Option<usize>,
}

/// The states of a window's aggregates, and the frame that those have taken in.
struct Totals<'a> {
    frame: Range<usize>,
    /// For each of the frame's first rows, the states from there to the last of them. The very first row's come last.
    ///
    /// So a frame whose start moves takes each row in twice in all, and never has to take one out again.
    earlier: Vec<Vec<Accumulator<'a>>>,
    /// The states of its other rows.
    accumulators: Vec<Accumulator<'a>>,
}

/// A partition of which only the first rows are wanted is computed at this length, and again at each multiple by `GROWTH`.
const FIRST_ROWS: usize = 32;
const GROWTH: usize = 4;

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
    /// For each edge of a RANGE: the row, up to this one, whose limit is the furthest on. As in PostgreSQL an edge never
    /// moves back, although "a month before" does at a month's end.
    furthest: [usize; 2],
}

impl Execution<'_> {
    pub(crate) async fn window(&self, windows: &[Window], input: &Plan) -> Outcome<()> {
        let (mut cursor, mut rows) = (self.open(input), self.spool(&input.live));
        let keys = SortKey::among(
            &windows[0].partition.iter().copied().map(SortKey::ascending).collect::<Vec<_>>(),
            rows.slots,
        );
        if windows.iter().all(Window::is_running_rank) {
            return Box::pin(self.rank(windows, &keys, cursor, rows)).await;
        }
        let ahead = windows.iter().try_fold(0, |most, window| Some(window.rows_ahead()?.max(most)));
        let ahead = ahead.filter(|_| windows[0].may_be_read_in_part);
        let order = SortKey::among(&windows[0].order, rows.slots);
        let (mut given, mut due) = (0, FIRST_ROWS);
        while cursor.next().await? {
            rows.push()?;
            let last = rows.len() - 1;
            if compare_by(&keys, rows.row(0), rows.row(last)).is_ne() {
                self.emit_partition(windows, &rows, last, given..last).await?;
                rows.restore(last);
                rows.retain(&[last])?;
                (given, due) = (0, FIRST_ROWS);
            } else if let Some(ahead) = ahead.filter(|_| last >= due)
                && compare_by(&order, rows.row(last - 1), rows.row(last)).is_ne()
            {
                let settled = last.saturating_sub(ahead);
                self.emit_partition(windows, &rows, last, given..settled).await?;
                rows.restore(last);
                (given, due) = (settled, last * GROWTH);
            }
        }
        self.emit_partition(windows, &rows, rows.len(), given..rows.len()).await
    }

    /// Ranks need only the row before, so each row is given as soon as it has been read.
    async fn rank(
        &self,
        windows: &[Window],
        partition: &[SortKey],
        mut cursor: Cursor<'_>,
        mut rows: Spool<'_>,
    ) -> Outcome<()> {
        let order = SortKey::among(&windows[0].order, rows.slots);
        let (mut number, mut rank, mut dense_rank) = (0i64, 0, 0);
        while cursor.next().await? {
            rows.push()?;
            let last = rows.len() - 1;
            let differs_in = |keys| compare_by(keys, rows.row(0), rows.row(last)).is_ne();
            if differs_in(partition) {
                (number, dense_rank) = (0, 0);
            }
            number += 1;
            if number == 1 || differs_in(&order) {
                (rank, dense_rank) = (number, dense_rank + 1);
            }
            rows.retain(&[last])?;
            for window in windows {
                let value = match window.function {
                    WindowFunction::Rank => rank,
                    WindowFunction::DenseRank => dense_rank,
                    _ => number,
                };
                self.set(window.slot, value.into());
            }
            self.emit().await;
        }
        Ok(())
    }

    /// Emits the rows at these `places` of a partition that has the first `length` rows.
    async fn emit_partition(
        &self,
        windows: &[Window],
        rows: &Spool<'_>,
        length: usize,
        places: Range<usize>,
    ) -> Outcome<()> {
        let mut partitions = Vec::new();
        for window in windows {
            partitions.push(self.take_in(window, rows, length).await?);
        }
        let (others, aggregates) = partitions.split_at_mut(windows.partition_point(|it| !it.is_aggregate()));
        let slots: Vec<_> = windows.iter().map(|window| window.slot).collect();
        let (mut values, mut running) = (Vec::new(), None);
        for place in places {
            values.clear();
            for partition in others.iter_mut() {
                values.push(match partition.is_lazy {
                    true => Box::pin(self.lazy_value(partition, rows, place)).await?,
                    false => partition.value(place)?,
                });
            }
            if !aggregates.is_empty() {
                let totals = self.add_up(aggregates, rows, place, running.take()).await?;
                let Totals { earlier, accumulators, .. } = running.insert(totals);
                for (which, later) in accumulators.iter().enumerate() {
                    values.push(match earlier.last() {
                        Some(first) => first[which].followed_by(later, self.context)?.finish(self.context)?,
                        None => later.finish(self.context)?,
                    });
                }
            }
            rows.restore(place);
            self.emit_row(&slots, &values).await;
        }
        Ok(())
    }

    /// What one function needs to know of the first `length` rows.
    async fn take_in<'w>(
        &self,
        window: &'w Window,
        rows: &Spool<'_>,
        length: usize,
    ) -> Outcome<Partition<'w>> {
        let (order, is_lazy) = (SortKey::among(&window.order, rows.slots), window.is_volatile());
        let mut partition =
            Partition { window, is_lazy, rows: Vec::new(), groups: Vec::new(), first_with_argument: None };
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
            let furthest = [0, 1].map(|side| partition.beyond(&offsets[side], side).unwrap_or(place));
            partition.rows.push(Row {
                arguments,
                passes_filter,
                group: partition.groups.len() - 1,
                offsets,
                furthest,
            });
        }
        partition.groups.push(length);
        Ok(partition)
    }

    /// The totals for the row at `place`. A frame that only moves on carries on from the `last`.
    async fn add_up<'w>(
        &self,
        aggregates: &mut [Partition<'w>],
        rows: &Spool<'_>,
        place: usize,
        last: Option<Totals<'w>>,
    ) -> Outcome<Totals<'w>> {
        let (window, frame) = (aggregates[0].window, aggregates[0].frame(place)?);
        let has_gaps = window.frame.excludes_own_row || window.frame.excludes_peers;
        let last = last.filter(|it| !has_gaps && it.frame.start <= frame.start && it.frame.end <= frame.end);
        let has_moved = last.as_ref().is_some_and(|it| it.frame.start < frame.start);
        let Totals { frame: done, mut earlier, mut accumulators } = match last {
            Some(mut last)
                if let Some(left) = last.earlier.len().checked_sub(frame.start - last.frame.start) =>
            {
                last.earlier.truncate(left);
                last
            }
            _ => Totals {
                frame: frame.start..frame.start,
                earlier: Vec::new(),
                accumulators: aggregates.iter().map(Partition::accumulator).collect(),
            },
        };
        if has_moved
            && done.is_empty()
            && aggregates.iter().all(|it| !it.is_lazy && it.accumulator().can_be_joined())
        {
            for other in frame.clone().rev() {
                let mut states = accumulators.clone();
                for (which, (partition, state)) in aggregates.iter().zip(&mut states).enumerate() {
                    if partition.rows[other].passes_filter {
                        state.add(&partition.rows[other].arguments, self.context)?;
                    }
                    if let Some(next) = earlier.last() {
                        *state = state.followed_by(&next[which], self.context)?;
                    }
                    pace(1);
                }
                earlier.push(states);
            }
            return Ok(Totals { frame, earlier, accumulators });
        }
        for other in aggregates[0].without_excluded(place, done.end..frame.end) {
            for (partition, accumulator) in aggregates.iter_mut().zip(&mut accumulators) {
                let row = &mut partition.rows[other];
                if partition.is_lazy {
                    rows.restore(other);
                    row.passes_filter = self.window_arguments(partition.window, &mut row.arguments).await?;
                }
                if row.passes_filter {
                    accumulator.add(&row.arguments, self.context)?;
                }
                pace(1);
            }
        }
        Ok(Totals { frame, earlier, accumulators })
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

impl<'a> Partition<'a> {
    fn accumulator(&self) -> Accumulator<'a> {
        let WindowFunction::Aggregate(function) = &self.window.function else {
            unreachable!("aggregates come last")
        };
        function.accumulator()
    }

    fn value(&self, place: usize) -> Result<Value> {
        Ok(match self.source(place)? {
            Source::Known(value) => value,
            Source::Argument { row, argument } => self.rows[row].arguments[argument].clone(),
        })
    }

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

    /// The row so far whose limit on this `side` is the furthest on, if that is beyond the limit in `offset`.
    fn beyond(&self, offset: &Value, side: usize) -> Option<usize> {
        let (Value::Record(pair), place) = (offset, self.rows.last()?.furthest[side]) else { return None };
        let limit = &self.rows[place].offsets[side].record()[1].value;
        compare_values(&self.window.order[0], limit, &pair[1].value).is_gt().then_some(place)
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
        let null = || Error::new(code::NULL_VALUE_NOT_ALLOWED, "a frame's offset must not be null");
        let distance = match (edge, &row.offsets[side]) {
            (FrameEdge::Unbounded, _) => return Ok(side * self.rows.len()),
            (FrameEdge::Current, _) => 0,
            (_, Value::Null) => return Err(null()),
            (FrameEdge::Offset { preceding, .. }, Value::Record(pair)) => {
                let (key, own, limit) = (&self.window.order[0], &pair[0].value, &pair[1].value);
                if limit.is_null() && !own.is_null() {
                    return Err(null());
                }
                let direction = compare_values(key, limit, own);
                let is_lost = |value: &Value| match value {
                    Value::Float(number) => number.is_nan(),
                    Value::Numeric(number) => number.to_string() == "NaN",
                    other => other.is_null(),
                };
                if is_lost(own) != is_lost(limit) || direction.is_ne() && direction.is_lt() != *preceding {
                    return Err(invalid());
                }
                let limit = &self.rows[row.furthest[side]].offsets[side].record()[1].value;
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
