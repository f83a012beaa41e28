//! Nodes' reports as a page for Prometheus.
//!
//! A node reports plain pairs of a name and a number, so that roles need no library and run in the simulator. The name
//! says the rest: `x_total` is a counter, `x_bucket{le="…"}` and `x_sum` are a histogram, and any other is a gauge.
//! A name may end in one label, whose value is quoted as in JSON. `help.txt` says what each metric means.

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use protocol::Report;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::LazyLock;

pub const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0";

/// What tells one series of a metric from the others, such as the node and its role.
pub type Labels = Vec<(&'static str, String)>;

static HELP: LazyLock<BTreeMap<&str, &str>> = LazyLock::new(|| {
    let lines = include_str!("exposition/help.txt").lines().filter(|line| !line.starts_with('#'));
    lines.filter_map(|line| line.split_once(' ')).map(|(name, help)| (name, help.trim())).collect()
});

/// A page of metrics that is being gathered.
#[derive(Debug, Default)]
pub struct Exposition {
    /// By name, without the suffix that gives the kind.
    families: BTreeMap<String, Family>,
}

type Family = BTreeMap<Vec<(String, String)>, Series>;

#[derive(Debug)]
enum Series {
    Gauge(u64),
    Counter(u64),
    /// Each bucket has its upper bound, and the count of all observations up to that.
    Histogram {
        sum: u64,
        buckets: Vec<(f64, u64)>,
    },
}

/// Whether the metric of this name, with or without a label, only ever rises.
pub fn is_counter(name: &str) -> bool {
    let name = name.split_once('{').map_or(name, |(name, _)| name);
    ["_total", "_bucket", "_sum"].iter().any(|suffix| name.ends_with(suffix))
}

impl Exposition {
    pub(crate) fn of(labels: &Labels, report: &Report) -> Exposition {
        let mut page = Exposition::default();
        page.add_report(labels, report, |_| true);
        page
    }

    /// Adds the state of a node, and those of its metrics that are `wanted`.
    pub fn add_report(&mut self, labels: &Labels, report: &Report, wanted: impl Fn(&str) -> bool) {
        self.add(labels, "ready", report.ready.into());
        self.add(labels, "leader", report.leader.into());
        report.epoch.into_iter().for_each(|epoch| self.add(labels, "epoch", epoch.0));
        for (name, value) in
            report.metrics.iter().filter(|(name, _)| wanted(name) && !crate::notes::Note::is_metric(name))
        {
            self.add(labels, name, *value);
        }
    }

    pub fn add(&mut self, labels: &Labels, name: &str, value: u64) {
        let mut labels: Vec<_> =
            labels.iter().map(|(key, value)| ((*key).to_owned(), value.clone())).collect();
        let (name, own_label) = split_label(name);
        if let Some(name) = name.strip_suffix("_bucket").or(name.strip_suffix("_sum")) {
            let series = self.family(name).entry(labels);
            if let Series::Histogram { sum, buckets } =
                series.or_insert(Series::Histogram { sum: 0, buckets: Vec::new() })
            {
                match own_label.and_then(|(_, bound)| bound.parse().ok()) {
                    Some(bound) => buckets.push((bound, value)),
                    None => *sum = value,
                }
            }
            return;
        }
        labels.extend(own_label);
        match name.strip_suffix("_total") {
            Some(name) => self.family(name).insert(labels, Series::Counter(value)),
            None => self.family(name).insert(labels, Series::Gauge(value)),
        };
    }

    fn family(&mut self, name: &str) -> &mut Family {
        self.families.entry(name.to_owned()).or_default()
    }

    /// In the format that [`METRICS_CONTENT_TYPE`] names.
    pub fn into_text(self) -> String {
        let (mut registry, mut page) = (Registry::with_prefix("ledgerline"), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut page, &registry).expect("writing to memory cannot fail");
        page
    }
}

impl Collector for Exposition {
    fn encode(&self, mut page: DescriptorEncoder) -> fmt::Result {
        for (name, family) in &self.families {
            let kind = match family.values().next() {
                Some(Series::Counter(_)) => MetricType::Counter,
                Some(Series::Histogram { .. }) => MetricType::Histogram,
                _ => MetricType::Gauge,
            };
            let help = HELP.get(&name[..]).copied().unwrap_or_default();
            let mut encoder = page.encode_descriptor(name, help, None, kind)?;
            for (labels, series) in family {
                let mut encoder = encoder.encode_family(labels)?;
                match series {
                    // Prometheus's gauges are signed.
                    Series::Gauge(value) => {
                        encoder.encode_gauge(&i64::try_from(*value).unwrap_or(i64::MAX))?
                    }
                    Series::Counter(value) => encoder.encode_counter::<NoLabelSet, _, u64>(value, None)?,
                    Series::Histogram { sum, buckets } => {
                        let buckets = counts_of_each(buckets);
                        let count = buckets.iter().map(|(_, count)| count).sum();
                        encoder.encode_histogram::<NoLabelSet>(*sum as f64, count, &buckets, None)?;
                    }
                }
            }
        }
        Ok(())
    }
}

/// Each bucket's own count, in the order of their bounds.
fn counts_of_each(cumulative: &[(f64, u64)]) -> Vec<(f64, u64)> {
    let mut buckets = cumulative.to_vec();
    buckets.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut below = 0;
    for (_, count) in &mut buckets {
        *count = count.saturating_sub(below);
        below += *count;
    }
    buckets
}

fn split_label(name: &str) -> (&str, Option<(String, String)>) {
    let Some((name, label)) = name.split_once('{') else { return (name, None) };
    let parsed = label.strip_suffix('}').and_then(|label| label.split_once('='));
    (name, parsed.and_then(|(key, quoted)| Some((key.to_owned(), serde_json::from_str(quoted).ok()?))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_decide_the_kind_of_each_metric() {
        let mut page = Exposition::default();
        for (name, value) in [
            (r#"gateway_read_microseconds_bucket{le="+Inf"}"#, 5),
            (r#"gateway_read_microseconds_bucket{le="1000"}"#, 4),
            (r#"gateway_read_microseconds_bucket{le="250"}"#, 1),
            ("gateway_read_microseconds_sum", 9000),
            (r#"gateway_statement_calls_total{statement="SELECT \"a\""}"#, 2),
            ("raft_term", 3),
        ] {
            page.add(&vec![("node", "n1".to_owned())], name, value);
        }
        let text = page.into_text();
        for line in [
            "# TYPE ledgerline_gateway_read_microseconds histogram",
            r#"ledgerline_gateway_read_microseconds_count{node="n1"} 5"#,
            r#"ledgerline_gateway_read_microseconds_bucket{le="1000.0",node="n1"} 4"#,
            r#"ledgerline_gateway_statement_calls_total{node="n1",statement="SELECT \"a\""} 2"#,
            "# HELP ledgerline_raft_term The Raft term of this replica.",
            "# TYPE ledgerline_raft_term gauge",
        ] {
            assert!(text.lines().any(|it| it == line), "expected {line} in {text}");
        }
    }
}
