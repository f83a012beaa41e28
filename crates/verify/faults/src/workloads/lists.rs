//! Appends to lists, from which the order of all transactions can be recovered (Kingsbury and Alvaro's method).
//!
//! Every item is written once, so the final list is the order of its versions, and a read names the version that
//! it saw. That gives each dependency between transactions. With a transaction's snapshot and its commit as two
//! separate points, the history has strong snapshot isolation exactly if those dependencies and real time admit
//! one order of all the points (Cerone and Gotsman). With the two as one point, it is serializable.

use std::collections::{BTreeMap, HashMap};

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::{Sizes, numbers, series, snapshot_level};
use crate::check::graph::Graph;
use crate::check::{Case, Fate, Judge, Promise};
use crate::history::Outcome;
use crate::transaction::{Level, Transaction};

/// Half of them are touched only at SERIALIZABLE, which promises nothing about weaker transactions.
const KEYS_PER_ROUND: i64 = 16;
const STEPS_MAX: usize = 4;

const READ: &str = "SELECT items FROM check_lists WHERE id = $1";
const APPEND: &str = "UPDATE check_lists SET items = items || ' ' || CAST($2 AS bigint) WHERE id = $1";
const UPSERT: &str = "INSERT INTO check_lists VALUES ($1, '') \
                      ON CONFLICT (id) DO UPDATE SET items = check_lists.items || ' ' || CAST($2 AS bigint)";

pub fn schema(sizes: Sizes) -> Vec<String> {
    vec![
        "CREATE TABLE check_lists (id bigint PRIMARY KEY, items text NOT NULL)".into(),
        format!("INSERT INTO check_lists SELECT n, '' FROM {}", series(sizes.rounds * KEYS_PER_ROUND)),
    ]
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    Read { key: i64, seen: Option<Vec<i64>> },
    Append { key: i64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// `None` for a single statement outside any transaction.
    pub level: Option<Level>,
    pub steps: Vec<Step>,
}

/// What an operation appends in one of its steps.
pub fn item(operation: i64, step: usize) -> i64 {
    operation * 10 + step as i64
}

impl Call {
    pub fn draw(random: &mut SmallRng, round: i64) -> Call {
        let serializable = random.random_bool(0.4);
        let level = if serializable { Level::Serializable } else { snapshot_level(random) };
        let first_key = round * KEYS_PER_ROUND + i64::from(serializable) * KEYS_PER_ROUND / 2;
        let steps = (0..random.random_range(1..=STEPS_MAX)).map(|_| {
            let key = first_key + random.random_range(0..KEYS_PER_ROUND / 2);
            if random.random_bool(0.4) { Step::Append { key } } else { Step::Read { key, seen: None } }
        });
        let steps: Vec<_> = steps.collect();
        Call { level: (serializable || steps.len() > 1).then_some(level), steps }
    }

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        if let Some(level) = self.level {
            transaction.begin(level).await?;
        }
        let append = if transaction.id % 5 == 0 { UPSERT } else { APPEND };
        for (place, step) in self.steps.iter_mut().enumerate() {
            let item = item(transaction.id, place);
            match step {
                Step::Read { key, seen } => {
                    let items = |row: client::Row| numbers(row.text(0).unwrap_or("null")).collect();
                    *seen = Some(transaction.read(READ, &[*key], items).await?.pop().unwrap_or(vec![-1]));
                }
                Step::Append { key } if self.level.is_none() => {
                    transaction.write_alone(append, &[*key, item]).await?;
                }
                Step::Append { key } => _ = transaction.write(append, &[*key, item]).await?,
            }
        }
        match self.level {
            None => Ok(()),
            Some(_) if self.steps.iter().all(|step| matches!(step, Step::Read { .. })) => {
                transaction.finish().await
            }
            Some(_) => transaction.commit().await,
        }
    }
}

/// That one case must come before another, by their places among the cases.
#[derive(Clone, Copy)]
struct Dependency {
    from: usize,
    to: usize,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Overwritten,
    Seen,
    Missed,
}

impl Kind {
    fn label(self) -> &'static str {
        match self {
            Kind::Overwritten => "was appended to by",
            Kind::Seen => "was seen by",
            Kind::Missed => "did not see",
        }
    }
}

/// A final list, with the case that appended each item.
struct Versions<'a> {
    items: &'a [i64],
    writers: Vec<usize>,
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let lists = final_lists(cases, judge);
    let mut dependencies = Vec::new();
    for versions in lists.values() {
        let pairs = versions.writers.windows(2);
        dependencies.extend(pairs.map(|pair| Dependency {
            from: pair[0],
            to: pair[1],
            kind: Kind::Overwritten,
        }));
    }
    for (place, case) in cases.iter().enumerate() {
        trace_reads(place, case, &lists, &mut dependencies, judge);
    }
    dependencies.retain(|dependency| dependency.from != dependency.to);
    check_snapshots(cases, &dependencies, judge);
    check_serial_order(cases, &dependencies, judge);
}

/// Checks that the final lists hold what was committed, once, and nothing else. Returns those that do.
fn final_lists<'a>(cases: &[Case<Call>], judge: &mut Judge<'a>) -> BTreeMap<i64, Versions<'a>> {
    let mut unaccounted = HashMap::new();
    for (place, case) in cases.iter().enumerate().filter(|(_, case)| case.fate != Fate::Void) {
        for (index, step) in case.call.steps.iter().enumerate() {
            if let Step::Append { key } = step {
                unaccounted.insert((*key, item(case.id, index)), place);
            }
        }
    }
    let mut lists = BTreeMap::new();
    for (&key, items) in judge.table("check_lists").iter().filter_map(|row| row.split_first()) {
        let writers: Vec<_> =
            items.iter().map(|item| unaccounted.remove(&(key, *item)).ok_or(item)).collect();
        match writers.into_iter().collect() {
            Ok(writers) => _ = lists.insert(key, Versions { items, writers }),
            Err(item) => {
                let evidence =
                    format!("list {key} holds {item} twice, or though it was never committed: {items:?}");
                judge.accuse(Promise::NeverHalfApplied, evidence);
            }
        }
    }
    for ((key, item), place) in BTreeMap::from_iter(unaccounted) {
        if cases[place].fate == Fate::Applied {
            judge.accuse(Promise::NoLostUpdate, format!("list {key} lacks {item}, from {}", cases[place]));
        }
    }
    lists
}

/// A transaction that failed in the end is held to a whole snapshot too, for as far as it got.
fn trace_reads(
    place: usize,
    case: &Case<Call>,
    lists: &BTreeMap<i64, Versions>,
    dependencies: &mut Vec<Dependency>,
    judge: &mut Judge,
) {
    let mut own_items = BTreeMap::<i64, Vec<i64>>::new();
    for (index, step) in case.call.steps.iter().enumerate() {
        let (key, seen) = match step {
            Step::Read { key, seen: Some(seen) } => (key, seen),
            Step::Read { seen: None, .. } => return,
            Step::Append { key } => {
                own_items.entry(*key).or_default().push(item(case.id, index));
                continue;
            }
        };
        let Some(versions) = lists.get(key) else { continue };
        let Some(others) = seen.strip_suffix(own_items.get(key).map_or(&[][..], Vec::as_slice)) else {
            return judge.accuse(
                Promise::WholeSnapshots,
                format!("its own appends are not last in list {key}: {case}"),
            );
        };
        if !versions.items.starts_with(others) {
            let evidence =
                format!("list {key} ended as {:?}, which never was as {case} saw it", versions.items);
            return judge.accuse(Promise::OneOrder, evidence);
        }
        let (earlier, later) = versions.writers.split_at(others.len());
        if earlier.contains(&place) {
            return judge
                .accuse(Promise::WholeSnapshots, format!("it saw an append before making it: {case}"));
        }
        dependencies.extend(earlier.last().map(|&from| Dependency { from, to: place, kind: Kind::Seen }));
        dependencies.extend(later.first().map(|&to| Dependency { from: place, to, kind: Kind::Missed }));
    }
}

fn check_snapshots(cases: &[Case<Call>], dependencies: &[Dependency], judge: &mut Judge) {
    // Three points for each case: its snapshot, its commit, and the moment that its client had the answer.
    let [snapshot, commit, answer] = [0, 1, 2].map(|point| move |case: usize| 3 * case + point);
    let mut graph = Graph::new(3 * cases.len());
    (0..cases.len()).for_each(|case| graph.link(snapshot(case), commit(case), None));
    for &Dependency { from, to, kind } in dependencies {
        match kind {
            Kind::Missed => graph.link(snapshot(from), commit(to), Some(kind.label())),
            Kind::Overwritten | Kind::Seen => graph.link(commit(from), snapshot(to), Some(kind.label())),
        }
    }
    if let Some(cycle) = graph.find_cycle() {
        return judge.accuse(Promise::WholeSnapshots, describe(&cycle, |point| &cases[point / 3]));
    }

    // The answers form a chain in time, which stands for all the pairs in which one ended before the other began.
    let is_answered = |case: &usize| !matches!(cases[*case].outcome, Outcome::InDoubt { .. });
    let mut answered: Vec<_> = (0..cases.len()).filter(is_answered).collect();
    answered.sort_by_key(|&case| cases[case].span.end);
    answered
        .iter()
        .for_each(|&case| graph.link(commit(case), answer(case), Some("ended before the start of")));
    answered.windows(2).for_each(|pair| graph.link(answer(pair[0]), answer(pair[1]), None));
    for (place, case) in cases.iter().enumerate() {
        let earlier = &answered[..answered.partition_point(|&other| cases[other].span.end < case.span.start)];
        earlier.last().into_iter().for_each(|&latest| graph.link(answer(latest), snapshot(place), None));
    }
    if let Some(cycle) = graph.find_cycle() {
        judge.accuse(Promise::FreshReads, describe(&cycle, |point| &cases[point / 3]));
    }
}

fn check_serial_order(cases: &[Case<Call>], dependencies: &[Dependency], judge: &mut Judge) {
    let counts = |case: usize| {
        cases[case].fate == Fate::Applied && cases[case].call.level == Some(Level::Serializable)
    };
    let mut graph = Graph::new(cases.len());
    for dependency in
        dependencies.iter().filter(|dependency| counts(dependency.from) && counts(dependency.to))
    {
        graph.link(dependency.from, dependency.to, Some(dependency.kind.label()));
    }
    if let Some(cycle) = graph.find_cycle() {
        judge.accuse(Promise::Serializable, describe(&cycle, |point| &cases[point]));
    }
}

fn describe<'a>(cycle: &[(usize, &str)], case_at: impl Fn(usize) -> &'a Case<'a, Call>) -> String {
    let links = cycle.iter().map(|&(point, label)| format!("\n      {}\n        {label}", case_at(point)));
    format!("a cycle:{} the first", links.collect::<String>())
}
