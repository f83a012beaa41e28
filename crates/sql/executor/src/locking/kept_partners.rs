//! A changed row in an outer join, or in a loop over a subquery or a function.
//!
//! Its partners are sought for the row [as it was found](super::as_found). Each pair is then put through the join's
//! [second test](Join::second_test) with the row as it is.
//!
//! Invariant: above the join, the frame has the left row as it is now.

use std::cell::RefCell;
use std::collections::VecDeque;

use context::failure::Outcome;
use planner::expression::{Expr, Slot};
use planner::plan::{Join, Node, Plan, SecondTest};
use types::Value;

use crate::Execution;

/// The slots in which a row differs from what it was when it was found.
pub(crate) struct Difference {
    slots: Vec<Slot>,
    then: Vec<Value>,
    now: Vec<Value>,
}

/// The row that a join is giving at this moment, for conditions above it that must see it as it was found.
pub(super) struct GivenPair {
    /// The join's address.
    join: usize,
    pair: Difference,
    /// Its left row as it is now. A consumer that reads ahead may have put an earlier one back in the frame.
    left: (Vec<Slot>, Vec<Value>),
}

/// Takes a join's [`GivenPair`] back, also if nobody asks that join for another row.
struct Giving<'a>(&'a RefCell<Vec<GivenPair>>, usize);

impl Drop for Giving<'_> {
    fn drop(&mut self) {
        self.0.borrow_mut().retain(|given| given.join != self.1);
    }
}

/// Returns whether `row` was among the `rows`.
fn take_out(rows: &mut VecDeque<Vec<Value>>, row: &[Value]) -> bool {
    let is_same = |other: &Vec<Value>| {
        governor::work(1);
        other.iter().zip(row).all(|(a, b)| a.is_identical(b))
    };
    rows.iter().position(is_same).and_then(|place| rows.remove(place)).is_some()
}

impl Execution<'_> {
    /// If the left row in the frame has changed, and must be joined by [`Self::pair_as_at_first`]: how it has.
    pub(crate) async fn change_of_left_row(
        &self,
        join: &Join,
        inputs: &[Plan],
    ) -> Outcome<Option<Difference>> {
        if self.second_test_of(join).is_none_or(|test| test.looks_back) {
            return Ok(None);
        }
        let frame = async { Ok(self.frame.borrow().clone()) };
        let Some(frame) = self.look_as_at_first(&inputs[0], frame).await? else { return Ok(None) };
        let differs = |(slot, then): &(Slot, Value)| !then.is_identical(&self.get(*slot));
        let (slots, then): (Vec<_>, _) = frame.into_iter().enumerate().filter(differs).unzip();
        Ok(Some(Difference { now: self.values_of(&slots), slots, then }))
    }

    pub(super) fn second_test_of<'j>(&self, join: &'j Join) -> Option<&'j SecondTest> {
        let is_volatile =
            |step: &Node| matches!(step, Node::Filter(all) if all.iter().any(Expr::is_volatile));
        // A loop's row has passed those as it was, with all their effects.
        join.second_test.as_ref().filter(|it| !(self.is_testing_again() && it.steps.iter().any(is_volatile)))
    }

    /// Takes a `look` with the row as it was before this `change`.
    pub(crate) async fn before<T>(&self, change: &Difference, look: impl Future<Output = T>) -> T {
        self.restore(&change.slots, &change.then);
        let seen = look.await;
        self.restore(&change.slots, &change.now);
        seen
    }

    /// Gives the join's rows for the left row in the frame. `next` puts each of its partners there in turn.
    pub(crate) async fn pair_as_at_first(
        &self,
        join: &Join,
        inputs: &[Plan],
        change: &Difference,
        mut next: impl AsyncFnMut() -> Outcome<bool>,
    ) -> Outcome<()> {
        let (right, mut had_partner) = (&inputs[1].live, false);
        let sought = join.second_test.as_ref().map_or(&[][..], |test| &test.sought_again);
        let mut present = self.all_values_of(sought, &inputs[1]).await?;
        while self.before(change, next()).await? {
            had_partner = true;
            let partner = self.values_of(right);
            let is_kept = (sought.is_empty() || take_out(&mut present, &self.values_of(sought)))
                && self.passes_second_test(join).await?;
            if !is_kept {
                self.clear(right);
            }
            let giving = self.begin_giving(join, inputs, change, &partner);
            if is_kept {
                if !self.matched(join.kind).await {
                    break;
                }
            } else if !join.seeks_lone_rows {
                // As in PostgreSQL, an outer join gives a row for each pair that has ended.
                self.unmatched(join.kind, &inputs[1]).await;
            }
            drop(giving);
            // The right input expects to find its last row in the frame.
            self.restore(right, &partner);
        }
        if !had_partner {
            let _giving = self.begin_giving(join, inputs, change, &[]);
            self.unmatched(join.kind, &inputs[1]).await;
        }
        Ok(())
    }

    /// What `slots` hold in each row of `plan`, which does not run if there are none.
    async fn all_values_of(&self, slots: &[Slot], plan: &Plan) -> Outcome<VecDeque<Vec<Value>>> {
        let mut all = VecDeque::new();
        if !slots.is_empty() {
            let mut rows = self.open(plan);
            while rows.next().await? {
                all.push_back(self.values_of(slots));
            }
        }
        Ok(all)
    }

    /// `partner` is empty if the left row had none.
    fn begin_giving(
        &self,
        join: &Join,
        inputs: &[Plan],
        change: &Difference,
        partner: &[Value],
    ) -> Giving<'_> {
        let slots = [&change.slots, &inputs[1].live[..partner.len()]].concat();
        let pair = Difference { then: [&change.then, partner].concat(), now: self.values_of(&slots), slots };
        let (join, left) =
            (std::ptr::from_ref(join).addr(), (inputs[0].live.clone(), self.values_of(&inputs[0].live)));
        self.runs.given_pairs.borrow_mut().push(GivenPair { join, pair, left });
        Giving(&self.runs.given_pairs, join)
    }

    /// The slots to put back, if the frame has a row that `join` is giving at this moment, to see that as it was found.
    pub(super) fn pair_as_found(&self, join: &Join) -> Option<(Vec<Slot>, Vec<Value>)> {
        let given = self.runs.given_pairs.borrow();
        let GivenPair { pair, left, .. } =
            given.iter().find(|given| given.join == std::ptr::from_ref(join).addr())?;
        let is_in_frame = self.values_of(&pair.slots) == pair.now && self.values_of(&left.0) == left.1;
        is_in_frame.then(|| (pair.slots.clone(), pair.then.clone()))
    }

    fn values_of(&self, slots: &[Slot]) -> Vec<Value> {
        slots.iter().map(|&slot| self.get(slot)).collect()
    }

    pub(super) async fn passes_second_test(&self, join: &Join) -> Outcome<bool> {
        for step in join.second_test.iter().flat_map(|test| &test.steps) {
            match step {
                Node::Filter(conjuncts) if !self.passes(conjuncts).await? => return Ok(false),
                Node::Project(values) => self.compute(values).await?,
                _ => {}
            }
        }
        Ok(true)
    }
}
