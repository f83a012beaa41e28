//! Where the requests of a sale spend their time, from the traces of their sessions.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

/// How many of the commonest paths are shown for each kind of request, and how many of its slowest requests.
const PATHS_SHOWN: usize = 8;
const SLOWEST_SHOWN: usize = 3;

/// Each event of one request, with the milliseconds from the start of its transaction.
pub type Events = Vec<(f64, String)>;

#[derive(Default)]
pub struct Steps(BTreeMap<&'static str, Vec<(Duration, Events)>>);

/// Reads the notice that follows a traced statement.
pub fn events_of(notice: &str) -> impl Iterator<Item = (f64, String)> {
    notice.lines().filter_map(|line| {
        let (millis, what) = line.split_once(" ms  ")?;
        Some((millis.trim().parse().ok()?, what.to_owned()))
    })
}

/// The same events, whichever nodes and epochs they name. Of several alike in a row only the last is kept.
fn path_of(events: &Events) -> Events {
    let without_numbers = |what: &str| {
        Vec::from_iter(what.split(' ').filter(|word| !word.contains(char::is_numeric))).join(" ")
    };
    let mut path = Events::new();
    for (millis, what) in events {
        let what = without_numbers(what);
        path.pop_if(|(_, last)| *last == what);
        path.push((*millis, what));
    }
    path
}

impl Steps {
    pub fn add(&mut self, kind: &'static str, latency: Duration, events: Events) {
        if !events.is_empty() {
            self.0.entry(kind).or_default().push((latency, events));
        }
    }

    /// The mean time of each event on the commonest paths, and the requests at the 99th percentile.
    pub fn report(self) -> String {
        let mut text = String::new();
        for (kind, mut requests) in self.0 {
            let mut paths = BTreeMap::<Vec<String>, (usize, Vec<f64>)>::new();
            for (_, events) in &requests {
                let (times, path): (Vec<_>, _) = path_of(events).into_iter().unzip();
                let (count, sums) = paths.entry(path).or_insert_with(|| (0, vec![0.0; times.len()]));
                *count += 1;
                sums.iter_mut().zip(times).for_each(|(sum, millis)| *sum += millis);
            }
            let mut paths = Vec::from_iter(paths);
            paths.sort_by_key(|(_, (count, _))| std::cmp::Reverse(*count));
            for (path, (count, sums)) in paths.into_iter().take(PATHS_SHOWN) {
                _ = writeln!(text, "{kind}: {}% take this path", 100 * count / requests.len());
                for (what, sum) in path.iter().zip(sums) {
                    _ = writeln!(text, "{:9.1}  {what}", sum / count as f64);
                }
            }
            requests.sort_by_key(|(latency, _)| *latency);
            for (latency, events) in requests[requests.len() * 99 / 100..].iter().take(SLOWEST_SHOWN) {
                _ = writeln!(text, "{kind}: one that took {latency:.1?}");
                events.iter().for_each(|(millis, what)| _ = writeln!(text, "{millis:9.1}  {what}"));
            }
        }
        text
    }
}
