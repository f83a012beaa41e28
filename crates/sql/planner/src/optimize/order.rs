//! Orders inner joins by cost: for every set of inputs, the cheapest way to join them, smaller sets first.
//!
//! The right side of a hash join is held in memory, and may itself be a join. So a large table streams past
//! the small ones, or is looked up by key if few of its rows are wanted.

use protocol::HashMap;

use super::join::{self, Input};
use super::{Optimized, Wish, disjunction, estimate, optimize};
use crate::plan::expression::{Comparison, Expr, Op};
use crate::plan::{JoinKind, Node, Slots};

/// The search takes time in proportion to three to this power.
pub(super) const MOST_INPUTS: usize = 11;
/// A join without a condition is ruinous if an estimate was low, so it must seem this many times better.
const CROSS_JOIN_PENALTY: f64 = 1000.0;

/// One bit for each input.
type Set = usize;

/// A condition on more than one input.
struct Link {
    conjunct: Expr,
    inputs: Set,
    /// The share of combinations that pass it.
    share: f64,
}

/// The best known way to join a set.
#[derive(Clone, Copy)]
struct Best {
    rows: f64,
    cost: f64,
    /// The inputs of its last join's right side.
    right: Set,
}

struct Search {
    inputs: Vec<Input>,
    /// For each input, the conditions on it alone.
    local: Vec<Vec<Expr>>,
    links: Vec<Link>,
    /// For each input, those that it shares a condition with.
    neighbours: Vec<Set>,
    /// By set.
    best: Vec<Best>,
    /// The cost of one lookup in an input, by the input and its neighbours on the left. `None` without a key.
    lookups: HashMap<(usize, Set), Option<f64>>,
}

/// No input may read another's slots, and no condition may be volatile.
pub(super) fn by_cost(inputs: Vec<Input>, conjuncts: Vec<Expr>) -> Optimized {
    let count = inputs.len();
    let unknown = Best { rows: 1.0, cost: f64::INFINITY, right: 0 };
    let mut search = Search {
        inputs,
        local: vec![Vec::new(); count],
        links: Vec::new(),
        neighbours: vec![0; count],
        best: vec![unknown; 1 << count],
        lookups: HashMap::default(),
    };
    conjuncts.into_iter().for_each(|conjunct| search.add_condition(conjunct));
    (0..count).for_each(|input| search.best[1 << input] = search.alone(input));
    search.estimate_links();
    let all = (1 << count) - 1;
    (1..=all).filter(|set: &Set| !set.is_power_of_two()).for_each(|set| search.solve(set));
    search.build(all)
}

fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..MOST_INPUTS).filter(move |input| set >> input & 1 == 1)
}

/// The only member of a set that has one.
fn only(set: Set) -> Option<usize> {
    set.is_power_of_two().then_some(set.trailing_zeros() as usize)
}

impl Link {
    /// Whether the join of these two sets is the first that can test it.
    fn joins(&self, left: Set, right: Set) -> bool {
        self.inputs & !(left | right) == 0 && self.inputs & left != 0 && self.inputs & right != 0
    }
}

impl Search {
    fn read_by(&self, expr: &Expr) -> Set {
        let is_read = |&input: &usize| join::reads(expr, &self.inputs[input].writes);
        (0..self.inputs.len()).filter(is_read).map(|input| 1 << input).sum()
    }

    fn add_condition(&mut self, conjunct: Expr) {
        let inputs = self.read_by(&conjunct);
        // One that reads no input at all goes with the first.
        if let Some(input) = only(inputs.max(1)) {
            return self.local[input].push(conjunct);
        }
        for input in members(inputs) {
            self.neighbours[input] |= inputs;
            let implied = disjunction::implied(&conjunct, |part| self.read_by(part) == 1 << input);
            self.local[input].extend(implied);
        }
        self.links.push(Link { share: estimate::share_of_pairs(&conjunct), conjunct, inputs });
    }

    /// What is not a table is run once whatever the order, so its cost decides nothing.
    fn alone(&self, input: usize) -> Best {
        let (plan, local) = (&self.inputs[input].plan, &self.local[input]);
        let (rows, cost) = match &plan.node {
            Node::Scan(scan) if let Some(statistics) = &scan.statistics => {
                (estimate::rows(scan, statistics, local), estimate::table_cost(scan, statistics, local))
            }
            _ => (join::rows_on_trial(plan, local), 0.0),
        };
        Best { rows: rows.max(1.0), cost, right: 0 }
    }

    /// Each value on the side with fewer is taken to occur on the other. Several equalities between the same
    /// inputs are as a rule one composite key, which has no more values than the smaller table has rows.
    fn estimate_links(&mut self) {
        let mut values_so_far = HashMap::<Set, f64>::default();
        for place in 0..self.links.len() {
            let link = &self.links[place];
            let (Op::Compare(Comparison::Equal), [left, right]) =
                (&link.conjunct.op, &link.conjunct.arguments[..])
            else {
                continue;
            };
            let column = |side: &Expr| {
                let input = only(self.read_by(side))?;
                let rows = self.best[1 << input].rows;
                let known = side.as_slot().and_then(|slot| estimate::column(&self.inputs[input].plan, slot));
                known.or(Some(estimate::Column { distinct: rows, table_rows: rows }))
            };
            let (Some(left), Some(right)) = (column(left), column(right)) else { continue };
            let (own, so_far) =
                (left.distinct.max(right.distinct), values_so_far.entry(link.inputs).or_insert(1.0));
            let values = (*so_far * own).min(left.table_rows.min(right.table_rows)).max(own).max(*so_far);
            self.links[place].share = std::mem::replace(so_far, values) / values;
        }
    }

    fn solve(&mut self, set: Set) {
        let shares = self.links.iter().filter(|link| link.inputs & !set == 0).map(|link| link.share);
        let rows = members(set).map(|input| self.best[1 << input].rows).chain(shares).product::<f64>();
        let (rows, mut best) = (rows.clamp(1.0, f64::from(f32::MAX)), None::<Best>);
        let sides =
            std::iter::successors(Some(set), |right| Some((right - 1) & set).filter(|&next| next != 0));
        for right in sides.skip(1) {
            governor::work(1 + self.links.len());
            let cost = self.best[set - right].cost + self.join_cost(set - right, right) + rows;
            if best.is_none_or(|best| cost < best.cost) {
                best = Some(Best { rows, cost, right });
            }
        }
        self.best[set] = best.expect("a set of several inputs can be divided");
    }

    /// With the cost of the right side, which a lookup join does not run whole.
    fn join_cost(&mut self, left: Set, right: Set) -> f64 {
        let (probing, built) = (self.best[left], self.best[right]);
        let mut links = self.links.iter().filter(|link| link.joins(left, right)).peekable();
        let is_cross = links.peek().is_none();
        let pairs = match links.any(|link| link.conjunct.op == Op::Compare(Comparison::Equal)) {
            true => 0.0,
            false => probing.rows * built.rows * if is_cross { CROSS_JOIN_PENALTY } else { 1.0 },
        };
        let hashed = built.cost + estimate::hash_cost(probing.rows, built.rows) + pairs;
        let each = only(right).and_then(|input| self.lookup_cost(left, input));
        each.map_or(hashed, |each| hashed.min(each * probing.rows))
    }

    fn lookup_cost(&mut self, left: Set, input: usize) -> Option<f64> {
        let (left, Node::Scan(scan)) = (left & self.neighbours[input], &self.inputs[input].plan.node) else {
            return None;
        };
        if let Some(&known) = self.lookups.get(&(input, left)) {
            return known;
        }
        let condition = [&self.local[input][..], &self.condition(left, 1 << input)].concat();
        let slots: Slots = members(left).flat_map(|input| &self.inputs[input].writes).copied().collect();
        let cost = join::lookup_cost(scan, &condition, &slots);
        self.lookups.insert((input, left), cost);
        cost
    }

    fn condition(&self, left: Set, right: Set) -> Vec<Expr> {
        self.links.iter().filter(|link| link.joins(left, right)).map(|link| link.conjunct.clone()).collect()
    }

    fn build(&mut self, set: Set) -> Optimized {
        if let Some(input) = only(set) {
            let (plan, local) = (&mut self.inputs[input].plan, &mut self.local[input]);
            return optimize(std::mem::take(plan), std::mem::take(local), &Wish::default());
        }
        let Best { rows, right, .. } = self.best[set];
        let (left, mut condition) = (self.build(set - right), self.condition(set - right, right));
        let joined = match only(right) {
            Some(input) => {
                condition.append(&mut self.local[input]);
                join::attach(
                    JoinKind::Inner,
                    left,
                    std::mem::take(&mut self.inputs[input].plan),
                    condition,
                    &Wish::default(),
                )
            }
            None => join::hash(JoinKind::Inner, left, self.build(right), condition),
        };
        Optimized { rows: rows.max(super::UNCERTAIN_ROWS), ordered: false, ..joined }
    }
}
