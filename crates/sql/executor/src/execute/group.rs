//! Aggregation, by hashing. Groups come out in the order in which they were first seen.

use indexmap::IndexSet;
use planner::expression::Slot;
use planner::plan::{AggregateCall, Plan};
use smallvec::SmallVec;
use types::{Accumulator, Result, Value};

use super::Execution;
use super::sort::compare_by;
use crate::failure::Outcome;

/// About what a group costs beyond its key, for each aggregate.
const STATE_BYTES: usize = 128;

struct State<'a> {
    accumulator: Accumulator<'a>,
    /// With DISTINCT or ORDER BY, the inputs wait here until all are known.
    held: Vec<Vec<Value>>,
}

impl Execution<'_> {
    pub(super) async fn aggregate(
        &self,
        keys: &[Slot],
        calls: &[AggregateCall],
        input: &Plan,
    ) -> Outcome<()> {
        let fresh =
            || calls.iter().map(|call| State { accumulator: call.function.accumulator(), held: Vec::new() });
        let mut groups = IndexSet::<SmallVec<[Value; 1]>, foldhash::fast::FixedState>::default();
        let (mut states, mut memory) = (Vec::new(), self.reservation());
        if keys.is_empty() {
            groups.insert(SmallVec::new());
            states.extend(fresh());
        }
        let (mut cursor, mut key, mut arguments, mut group) = (self.open(input), Vec::new(), Vec::new(), 0);
        while cursor.next().await? {
            key.clear();
            self.save(keys, &mut key);
            // Rows of one group often come together.
            if groups.get_index(group).is_none_or(|last| last[..] != key[..]) {
                let added;
                (group, added) = groups.insert_full(key.iter().cloned().collect());
                if added {
                    memory.add_row(&key)?;
                    memory.add(STATE_BYTES * calls.len())?;
                    states.extend(fresh());
                }
            }
            for (call, state) in calls.iter().zip(&mut states[group * calls.len()..]) {
                if !self.passes(call.filter.as_slice()).await? {
                    continue;
                }
                self.evaluate_all(&call.arguments, &mut arguments).await?;
                let holds = call.distinct || !call.order.is_empty();
                if holds || call.function.name.ends_with("_agg") {
                    memory.add_row(&arguments)?;
                }
                if holds {
                    state.held.push(std::mem::take(&mut arguments));
                } else {
                    state.accumulator.add(&arguments, self.context)?;
                }
            }
        }
        let mut states = states.into_iter();
        for key in groups {
            for (call, state) in calls.iter().zip(&mut states) {
                self.set(call.slot, self.conclude(call, state)?);
            }
            self.emit_row(keys, &key).await;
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
