//! Samples the tables of statements that are planned by cost, and remembers what it found.
//!
//! Nothing is stored, and nothing runs in the background. Rows are spread over buckets by a hash, so a few
//! whole buckets are a fair sample, and reading them costs less than the statement that wants them. The same
//! buckets are read each time, so a table that has not changed keeps its plans.
//!
//! A sample serves the whole thread, and may be far larger than what its statement reads. So it does not make that a long
//! one, which would rest beside clients and lose its limit of two seconds. A statement that is short of time cuts it short.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;
use std::rc::Rc;

use std::time::Duration;

use bytes::Bytes;
use planner::plan::{Assumption, Layout, Statistics};
use protocol::message::read::{Page, Scan};
use protocol::reduce::{Fold, Goal, Group, Measure, Reduction};
use protocol::row::{self, Columns};
use protocol::term::Term;
use protocol::{HashMap, Key, KeyRange, TableId, Time};
use transaction::{Reading, Transaction};
use types::Type;

use crate::failure::Outcome;
use crate::pace;

/// Every bucket is asked for this many rows, which is all of a small table.
const GLANCE_ROWS: u32 = 4;
/// Of the buckets that have more, this many are read at first, and then as many again until there are enough rows.
const FIRST_BUCKETS: usize = 4;
const ENOUGH_ROWS: usize = 4096;
/// The pages of one bucket that are read, and how many more are only counted. The rest is overlooked.
const READ_PAGES: usize = 4;
const COUNTED_PAGES: usize = 32;

/// A statement with less time left than this needs it for its own rows.
const LEAST_TIME_LEFT: Duration = Duration::from_millis(700);

/// What is kept of each table, and for how many tables. The one that would expire first makes way.
const KEPT_ROWS: usize = 1024;
const KEPT_BYTES: usize = 256 << 10;
const KEPT_TABLES: usize = 128;

/// A large table takes longer to sample, and longer to change by much. So its statistics last longer.
const LIFETIME_PER_ROW: Duration = Duration::from_millis(1);
const SHORTEST_LIFETIME: Duration = Duration::from_secs(1);
const LONGEST_LIFETIME: Duration = Duration::from_secs(600);

/// They also expire once their plans have read this many rows, which is about ten times the work of a new sample. So a
/// plan that reads far more than was expected is soon made again.
const ROWS_READ_IN_A_LIFETIME: usize = 50_000;
/// Each sample that finds a table's size much as it was doubles both limits, up to this factor.
const MOST_PATIENCE: u32 = 32;

/// The statistics that one thread has gathered, by the id of each table's rows.
#[derive(Default)]
pub struct Samples {
    tables: RefCell<HashMap<TableId, Known>>,
    /// Until then, some session is probably taking a first sample, and those that can do without one do.
    busy_until: Cell<Time>,
}

struct Known {
    statistics: Rc<Statistics>,
    /// The sampled rows can be decoded only as these.
    types: Vec<Type>,
    expires: Time,
    /// Until then they are kept however many rows are read.
    kept_until: Time,
    patience: u32,
}

impl Known {
    fn is_current(&self, now: Time) -> bool {
        let is_worn = self.statistics.rows_read.get() > ROWS_READ_IN_A_LIFETIME * self.patience as usize;
        now < self.kept_until || now < self.expires && !is_worn
    }
}

fn types_of(layout: &Layout) -> impl Iterator<Item = Type> {
    layout.table.columns.iter().map(|column| column.ty)
}

impl Samples {
    /// The latest statistics of a table, even if they have expired.
    pub fn get(&self, layout: &Layout) -> Option<Rc<Statistics>> {
        let tables = self.tables.borrow();
        let known = tables.get(&layout.indexes[0].storage)?;
        types_of(layout).eq(known.types.iter().copied()).then(|| known.statistics.clone())
    }

    /// Whether a plan made now would be made from the same statistics.
    pub fn still_hold(&self, assumptions: &[Assumption]) -> bool {
        let address = |statistics: &Option<Rc<Statistics>>| statistics.as_ref().map(Rc::as_ptr);
        assumptions.iter().all(|assumed| address(&self.get(&assumed.layout)) == address(&assumed.statistics))
    }

    /// About how many rows a table has. Unlike a plan, this does not make the transaction depend on the table's definition.
    pub async fn rows(&self, transaction: &Transaction, layout: &Layout, now: Time) -> Outcome<f64> {
        let known = self
            .tables
            .borrow()
            .get(&layout.indexes[0].storage)
            .filter(|it| now < it.expires)
            .map(|it| it.statistics.rows);
        if let Some(rows) = known { Ok(rows) } else { Ok(sample(transaction, layout).await?.rows) }
    }

    /// Whether a plan with these assumptions, which [still hold](Self::still_hold), needs no [refresh](Self::refresh).
    #[inline]
    pub fn are_current(&self, assumptions: &[Assumption], now: impl Fn() -> Time) -> bool {
        assumptions.iter().all(|assumed| {
            let tables = self.tables.borrow();
            let known = tables.get(&assumed.layout.indexes[0].storage);
            assumed.statistics.is_some() && known.is_some_and(|known| known.is_current(now()))
        })
    }

    /// Has every table sampled again when it is next wanted.
    pub fn forget(&self) {
        self.tables.borrow_mut().clear();
    }

    /// Samples those of the tables that have no statistics, or expired ones. It does not count as reading them.
    pub async fn refresh(
        &self,
        transaction: &Transaction,
        assumptions: &[Assumption],
        now: Time,
    ) -> Outcome<()> {
        let (mut stale, is_busy) = (Vec::new(), now < self.busy_until.get());
        for Assumption { layout, is_vital, .. } in assumptions.iter().take(KEPT_TABLES) {
            let is_known = self.get(layout).is_some();
            match self.tables.borrow_mut().get_mut(&layout.indexes[0].storage).filter(|_| is_known) {
                Some(known) if known.is_current(now) => continue,
                // Other sessions go on with the old statistics meanwhile.
                Some(known) => known.kept_until = now + SHORTEST_LIFETIME,
                None if !is_vital && is_busy => continue,
                None => self.busy_until.set(now + SHORTEST_LIFETIME),
            }
            stale.push(layout);
        }
        for &layout in &stale {
            layout.definitions.iter().for_each(|&definition| transaction.use_schema(definition));
            if is_hurried(transaction) && self.get(layout).is_some() {
                continue;
            }
            let statistics = Rc::new(sample(transaction, layout).await?);
            let is_whole = !is_hurried(transaction);
            if !is_whole && self.get(layout).is_some() {
                continue;
            }
            let mut tables = self.tables.borrow_mut();
            let is_steady =
                |old: &&Known| (old.statistics.rows - statistics.rows).abs() <= statistics.rows / 4.0;
            let steady = tables.get(&layout.indexes[0].storage).filter(is_steady);
            let patience = steady.map_or(1, |old| (2 * old.patience).min(MOST_PATIENCE));
            let lifetime = LIFETIME_PER_ROW.mul_f64(statistics.rows).max(SHORTEST_LIFETIME) * patience;
            if tables.len() >= KEPT_TABLES {
                let first = tables.iter().map(|(&table, known)| (known.expires, table)).min();
                tables.remove(&first.expect("it is full").1);
            }
            let known = Known {
                statistics,
                types: types_of(layout).collect(),
                expires: now + lifetime.min(if is_whole { LONGEST_LIFETIME } else { SHORTEST_LIFETIME }),
                kept_until: now + SHORTEST_LIFETIME,
                patience,
            };
            tables.insert(layout.indexes[0].storage, known);
        }
        if !stale.is_empty() {
            self.busy_until.set(now);
        }
        Ok(())
    }
}

fn is_hurried(transaction: &Transaction) -> bool {
    transaction.time_left() < LEAST_TIME_LEFT
}

async fn scan(transaction: &Transaction, scans: &[Scan]) -> Outcome<Vec<Page>> {
    Ok(transaction.count_wait_for(transaction.scan(scans, Reading::Schema)).await?)
}

async fn sample(transaction: &Transaction, layout: &Layout) -> Outcome<Statistics> {
    governor::without_rests(take_sample(transaction, layout)).await
}

async fn take_sample(transaction: &Transaction, layout: &Layout) -> Outcome<Statistics> {
    let bucket = |bucket| KeyRange::with_prefix(Key::new(bucket, layout.indexes[0].storage, &[]));
    let glances: Vec<_> =
        (0..=u8::MAX).map(|at| Scan { limit: GLANCE_ROWS, ..Scan::whole(bucket(at)) }).collect();
    let (mut rows, mut large) = (Vec::new(), Vec::new());
    for (glance, page) in glances.iter().zip(scan(transaction, &glances).await?) {
        match page.rest {
            Some(_) => large.push(glance.range.clone()),
            None => rows.extend(page.rows.into_iter().map(|row| row.1)),
        }
    }
    let (in_small_buckets, mut visited, mut counted) = (rows.len(), 0, 0);
    while visited < large.len() && rows.len() - in_small_buckets < ENOUGH_ROWS {
        let next = (2 * visited).max(FIRST_BUCKETS).min(large.len());
        counted += read_buckets(transaction, &large[visited..next], &mut rows).await?;
        visited = next;
        if is_hurried(transaction) {
            break;
        }
    }
    let buckets_per_visit = large.len().max(1) as f64 / visited.max(1) as f64;
    let total =
        in_small_buckets as f64 + (rows.len() - in_small_buckets + counted) as f64 * buckets_per_visit;
    let tallies = tally(&rows, layout.width());
    let mut distinct: Vec<_> =
        tallies.iter().map(|tally| distinct_values(tally, rows.len(), total)).collect();
    // The first column of the key picks the bucket, so its values come whole, and no bucket shares one.
    let seen = tallies[layout.key[0]].len();
    distinct[layout.key[0]] = match seen > 2 * visited {
        true => seen as f64 * total / rows.len() as f64,
        false => seen as f64 * buckets_per_visit,
    };
    let mut alike = Vec::from_iter(tallies.iter().map(|tally| share_alike(tally, rows.len())));
    alike[layout.key[0]] /= buckets_per_visit;
    alike
        .iter_mut()
        .zip(&distinct)
        .for_each(|(share, distinct)| *share = share.max(distinct.max(1.0).recip()));
    Ok(Statistics { rows: total, distinct, alike, rows_read: Cell::new(0), sample: thinned(&rows) })
}

/// Adds the first rows of each bucket to `rows`, and returns how many more it counted.
async fn read_buckets(
    transaction: &Transaction,
    buckets: &[KeyRange],
    rows: &mut Vec<Bytes>,
) -> Outcome<usize> {
    let measures = vec![Measure { fold: Fold::Count, term: Term::Number { mantissa: 1, scale: 0 } }];
    let goal = Goal::Groups { keys: Columns::NONE, measures };
    let count = Reduction::new(Term::And(Vec::new()), Columns::NONE, goal);
    let (mut ranges, mut counted) = (buckets.to_vec(), 0);
    for round in 0..READ_PAGES + COUNTED_PAGES {
        let reduction = (round >= READ_PAGES).then(|| count.clone());
        let scan_of = |range| Scan { reduction: reduction.clone(), bulk: true, ..Scan::whole(range) };
        let scans: Vec<_> = ranges.drain(..).map(scan_of).collect();
        for page in scan(transaction, &scans).await? {
            if reduction.is_some() {
                let folded =
                    page.groups.iter().flat_map(|group| Group::read_partials(&group.partials).flatten());
                counted += page.rows.len() + folded.map(|(count, _)| count as usize).sum::<usize>();
            } else {
                rows.extend(page.rows.into_iter().map(|row| row.1));
            }
            ranges.extend(page.rest);
        }
        if ranges.is_empty() || is_hurried(transaction) {
            break;
        }
    }
    Ok(counted)
}

/// For each column, how often each value occurs, by the value's hash.
fn tally(rows: &[Bytes], width: usize) -> Vec<HashMap<u64, u32>> {
    let (mut tallies, hasher) = (vec![HashMap::default(); width], foldhash::quality::FixedState::default());
    for row in rows {
        pace(1);
        for (tally, cell) in tallies.iter_mut().zip(row::cells(row).flatten()) {
            *tally.entry(hasher.hash_one(cell)).or_default() += 1;
        }
    }
    tallies
}

/// The share of all pairs of sampled rows that have the same value.
fn share_alike(tally: &HashMap<u64, u32>, sampled: usize) -> f64 {
    let pairs = |count: f64| count * (count - 1.0);
    tally.values().map(|&times| pairs(times.into())).sum::<f64>() / pairs(sampled as f64).max(1.0)
}

/// Haas and Stokes's estimator: the more values were seen just once, the more have not been seen.
fn distinct_values(tally: &HashMap<u64, u32>, sampled: usize, total: f64) -> f64 {
    let (sampled, once) = (sampled.max(1) as f64, tally.values().filter(|&&times| times == 1).count() as f64);
    sampled * tally.len() as f64 / (sampled - once + once * sampled / total.max(1.0))
}

/// An even selection that fits the bounds. The rows are copied, since each holds on to the message that brought it.
fn thinned(rows: &[Bytes]) -> Vec<Bytes> {
    let bytes: usize = rows.iter().map(Bytes::len).sum();
    let step = rows.len().div_ceil(KEPT_ROWS).max(bytes.div_ceil(KEPT_BYTES)).max(1);
    rows.iter()
        .step_by(step)
        .filter(|row| row.len() <= KEPT_BYTES / 16)
        .map(|row| Bytes::copy_from_slice(row))
        .collect()
}
