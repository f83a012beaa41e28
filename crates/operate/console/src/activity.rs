//! What the cluster has been doing: the nodes' counters, turned into rates once a second.

use crate::Monitor;
use crate::monitor::Word;
use protocol::{NodeId, Time};
use serde::Serialize;
use std::collections::{BTreeMap, VecDeque};
use std::time::{SystemTime, UNIX_EPOCH};

/// Older moments are forgotten. Keeping history is Prometheus's job.
const MAX_MOMENTS: usize = 300;
const MAX_RANKED: usize = 8;
/// A row that is fought over less often each second is not worth a look.
const MIN_HOT_RATE: f64 = 0.5;
/// How much of a ranking's past is left after each second.
const DECAY: f64 = 0.7;

/// Increases each second, by metric.
type Rates = BTreeMap<String, f64>;

#[derive(Default)]
pub struct Activity {
    nodes: BTreeMap<NodeId, Reading>,
    /// The sum over all nodes, smoothed over a few seconds.
    recent: Rates,
    moments: VecDeque<Moment>,
}

struct Reading {
    at: Time,
    counters: BTreeMap<String, u64>,
    rates: Rates,
}

#[derive(Clone, Serialize)]
pub struct Moment {
    unix_seconds: u64,
    commits: f64,
    reads: f64,
    /// Transactions that were told to try again, and attempts that a gateway made again unseen.
    retries: f64,
    commit_p50_ms: Option<f64>,
    commit_p99_ms: Option<f64>,
    read_p99_ms: Option<f64>,
}

#[derive(Serialize)]
pub struct Summary {
    moments: VecDeque<Moment>,
    /// Of each node's counters that have no labels.
    rates: BTreeMap<u64, Rates>,
    /// How long transactions have lately waited at each stage of their way, on average.
    waits_ms: BTreeMap<String, f64>,
    hottest_rows: Vec<HotRow>,
    slowest_statements: Vec<Statement>,
}

#[derive(Serialize)]
struct HotRow {
    row: String,
    contentions_per_s: f64,
    /// What keeps its updates from being deltas, and what to change.
    no_delta: Option<String>,
}

#[derive(Serialize)]
struct Statement {
    text: String,
    calls_per_s: f64,
    mean_ms: f64,
}

impl Activity {
    pub fn sample(&mut self, monitor: &Monitor) {
        let state = monitor.0.borrow();
        self.nodes.retain(|node, _| state.report(*node).is_some());
        for (node, contact) in &state.contacts {
            let Word::Heard { report, at, .. } = &contact.word else { continue };
            let previous = self.nodes.get(node);
            if previous.is_none_or(|previous| previous.at < *at) {
                let counters = report.metrics.iter().filter(|(name, _)| runtime::is_counter(name));
                self.nodes.insert(*node, Reading::new(*at, counters.cloned().collect(), previous));
            }
        }
        let mut total = Rates::new();
        for (name, rate) in self.nodes.values().flat_map(|reading| &reading.rates) {
            *total.entry(name.clone()).or_default() += rate;
        }
        if self.moments.len() == MAX_MOMENTS {
            self.moments.pop_front();
        }
        self.moments.push_back(Moment::of(&total));
        self.recent.retain(|_, rate| {
            *rate *= DECAY;
            *rate > 0.01
        });
        for (name, rate) in total {
            *self.recent.entry(name).or_default() += rate * (1.0 - DECAY);
        }
    }

    fn cause_of(&self, row: &str) -> Option<String> {
        let causes = labelled(&self.recent, "gateway_row_contention_causes_total{cause=");
        let own = causes.filter_map(|(cause, rate)| {
            Some((cause.strip_prefix(row)?.strip_prefix(": ")?.to_owned(), rate))
        });
        own.max_by(|one, other| one.1.total_cmp(&other.1)).map(|(cause, _)| cause)
    }

    pub fn summary(&self, may_see_keys: bool) -> Summary {
        let unlabelled =
            |rates: &Rates| rates.clone().into_iter().filter(|(name, _)| !name.contains('{')).collect();
        let rows = labelled(&self.recent, "gateway_row_contentions_total{row=");
        let rows = rows.filter(|(_, rate)| *rate >= MIN_HOT_RATE);
        let statements = means(
            &self.recent,
            "gateway_statement_calls_total{statement=",
            "gateway_statement_microseconds_total{statement=",
        );
        let statements =
            statements.map(|(text, calls_per_s, mean_ms)| Statement { text, calls_per_s, mean_ms });
        let stages =
            means(&self.recent, "gateway_waits_total{stage=", "gateway_wait_microseconds_total{stage=");
        Summary {
            moments: self.moments.clone(),
            rates: self.nodes.iter().map(|(node, reading)| (node.0, unlabelled(&reading.rates))).collect(),
            waits_ms: stages.map(|(stage, _, mean_ms)| (stage, mean_ms)).collect(),
            hottest_rows: top(
                rows.map(|(mut row, contentions_per_s)| {
                    let no_delta = self.cause_of(&row);
                    if !may_see_keys {
                        crate::keys::leave_out(&mut row);
                    }
                    HotRow { row, contentions_per_s, no_delta }
                }),
                |row| row.contentions_per_s,
            ),
            slowest_statements: top(statements, |statement| statement.mean_ms),
        }
    }
}

/// For each value of a label: how often something happens each second, and for how many milliseconds.
fn means<'a>(rates: &'a Rates, counts: &'a str, micros: &'a str) -> impl Iterator<Item = (String, f64, f64)> {
    let micros: Rates = labelled(rates, micros).collect();
    labelled(rates, counts).filter_map(move |(label, rate)| {
        let mean_ms = micros.get(&label)? / rate / 1000.0;
        Some((label, rate, mean_ms))
    })
}

impl Reading {
    /// A counter that is new, or has fallen because its node restarted, has counted from zero.
    fn new(at: Time, counters: BTreeMap<String, u64>, previous: Option<&Reading>) -> Reading {
        let rates = previous.iter().flat_map(|previous| {
            counters.iter().filter_map(|(name, &now)| {
                let increase =
                    now - previous.counters.get(name).filter(|before| **before <= now).unwrap_or(&0);
                (increase > 0).then(|| (name.clone(), increase as f64 / (at - previous.at).as_secs_f64()))
            })
        });
        Reading { at, rates: rates.collect(), counters }
    }
}

impl Moment {
    fn of(total: &Rates) -> Moment {
        let rate = |name| total.get(name).copied().unwrap_or(0.0);
        Moment {
            unix_seconds: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs(),
            commits: rate("gateway_commits_total"),
            reads: rate(r#"gateway_read_microseconds_bucket{le="+Inf"}"#),
            retries: rate("gateway_retryable_errors_total") + rate("gateway_attempts_void_total"),
            commit_p50_ms: quantile_ms(total, "gateway_commit_microseconds_bucket{le=", 0.5),
            commit_p99_ms: quantile_ms(total, "gateway_commit_microseconds_bucket{le=", 0.99),
            read_p99_ms: quantile_ms(total, "gateway_read_microseconds_bucket{le=", 0.99),
        }
    }
}

/// The rates whose names begin with `prefix`, by the value of the label that it ends in.
fn labelled<'a>(rates: &'a Rates, prefix: &'a str) -> impl Iterator<Item = (String, f64)> {
    rates.iter().filter_map(move |(name, rate)| {
        let quoted = name.strip_prefix(prefix)?.strip_suffix('}')?;
        Some((serde_json::from_str(quoted).ok()?, *rate))
    })
}

/// The upper bound of the histogram's bucket in which the quantile falls.
fn quantile_ms(rates: &Rates, prefix: &str, quantile: f64) -> Option<f64> {
    let buckets =
        labelled(rates, prefix).filter_map(|(bound, rate)| Some((bound.parse::<f64>().ok()?, rate)));
    let buckets: Vec<_> = buckets.collect();
    let all = buckets.iter().map(|(_, rate)| *rate).reduce(f64::max)?;
    let largest_finite =
        buckets.iter().map(|(bound, _)| *bound).filter(|it| it.is_finite()).reduce(f64::max)?;
    let covering = buckets.iter().filter(|(_, rate)| *rate >= all * quantile).map(|(bound, _)| *bound);
    Some(covering.fold(largest_finite, f64::min) / 1000.0)
}

fn top<T>(items: impl Iterator<Item = T>, score: impl Fn(&T) -> f64) -> Vec<T> {
    let mut items: Vec<_> = items.collect();
    items.sort_by(|a, b| score(b).total_cmp(&score(a)));
    items.truncate(MAX_RANKED);
    items
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_node_counts_from_zero() {
        let reading = |seconds: u64, count, previous| {
            Reading::new(
                Time { micros: seconds * 1_000_000 },
                [("a_total".to_owned(), count)].into(),
                previous,
            )
        };
        let first = reading(0, 100, None);
        let second = reading(2, 160, Some(&first));
        let third = reading(3, 5, Some(&second));
        assert_eq!((first.rates.len(), second.rates["a_total"], third.rates["a_total"]), (0, 30.0, 5.0));
    }

    #[test]
    fn a_quantile_is_the_first_bucket_that_covers_it() {
        let buckets = [("1000", 60.0), ("20000", 98.0), ("300000", 100.0), ("+Inf", 100.0)];
        let rates = buckets.map(|(bound, rate)| (format!("h{{le=\"{bound}\"}}"), rate)).into();
        assert_eq!(quantile_ms(&rates, "h{le=", 0.5), Some(1.0));
        assert_eq!(quantile_ms(&rates, "h{le=", 0.99), Some(300.0));
        assert_eq!(quantile_ms(&rates, "other{le=", 0.99), None);
    }
}
