//! What a gateway measures: latencies, and which statements and rows the time goes to. The console,
//! `pg_stat_statements` and the log of slow statements all draw on it.
//!
//! Invariant: no statement's literals are kept, since one may be a password.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Write;
use std::rc::Rc;
use std::time::{Duration, Instant};

use protocol::{HashMap, limits};
use session::{Costs, Runner, Session, StatementReport, Status};

/// Shapes that one worker tells apart at a time. Further ones count only toward the histograms.
const MAX_SHAPES: usize = limits::HINTS;
/// Once the shapes have this many rows in `pg_stat_statements`, the half that has run least is forgotten.
const MAX_STATISTICS: usize = MAX_SHAPES / 2;
const MAX_SHAPE_BYTES: usize = 1024;
/// How much of a client's text gets into a label or the log.
pub const MAX_LABEL_BYTES: usize = 160;
/// Stands for a literal in the key of a shape. No statement can hold it.
const LITERAL: &str = "\0";
/// An overload makes every statement slow, and logging them all would add to it. The rest are only counted.
const SLOW_LINES_PER_SECOND: u32 = 20;
/// The statements, or rows, that a gateway reports on. It keeps the heaviest lately.
pub const MAX_RANKED: usize = 24;
const BOUNDS_MICROS: [u64; 20] = [
    250, 500, 1_000, 1_500, 2_000, 3_000, 5_000, 7_000, 10_000, 15_000, 20_000, 30_000, 50_000, 70_000,
    100_000, 200_000, 500_000, 1_000_000, 2_000_000, 10_000_000,
];

/// One worker's measurements.
#[derive(Default)]
pub struct Timings {
    shapes: RefCell<HashMap<String, Rc<Shape>>>,
    scratch: RefCell<String>,
    reads: Histogram,
    commits: Histogram,
    slow: RefCell<SlowLog>,
}

/// The statements that differ only in their literals.
pub struct Shape {
    /// With a parameter in place of each literal.
    text: String,
    kind: Kind,
    /// Runs, failed ones too, since they were last collected for the console.
    calls: Cell<u64>,
    micros: Cell<u64>,
    /// Of the runs that succeeded, since `pg_stat_statements_reset()`.
    costs: RefCell<BTreeMap<Runner, Costs>>,
}

#[derive(Default)]
struct SlowLog {
    count: u64,
    /// When the present second began, and how many lines it has had.
    second: Option<(Instant, u32)>,
    not_logged: u64,
}

#[derive(Clone, Copy)]
enum Kind {
    Read,
    Write,
    Commit,
    MayCommit,
    Other,
}

#[derive(Default)]
struct Histogram {
    counts: [Cell<u64>; BOUNDS_MICROS.len() + 1],
    sum_micros: Cell<u64>,
}

impl Timings {
    pub fn shape_of(&self, statement: &str) -> Rc<Shape> {
        let (mut text, mut shapes) = (self.scratch.borrow_mut(), self.shapes.borrow_mut());
        without_literals(statement, &mut text);
        if let Some(shape) = shapes.get(&*text) {
            return shape.clone();
        }
        let verb = text.split([' ', ';']).next().unwrap_or_default().to_ascii_uppercase();
        let kind = match &verb[..] {
            "SELECT" => Kind::Read,
            "INSERT" | "UPDATE" | "DELETE" | "MERGE" => Kind::Write,
            "COMMIT" | "END" => Kind::Commit,
            "BEGIN" | "START" | "WITH" | "CALL" | "DO" | "EXECUTE" | "NOTIFY" | "SET" | "RELEASE" => {
                Kind::MayCommit
            }
            _ => Kind::Other,
        };
        let (calls, micros, costs) = Default::default();
        let shape = Rc::new(Shape { text: with_parameters(&text), kind, calls, micros, costs });
        if shapes.len() < MAX_SHAPES {
            shapes.insert(text.clone(), shape.clone());
        }
        shape
    }

    /// Called once the statement is over. `rows` is `None` if it failed.
    pub fn record(&self, shape: &Shape, time: Duration, rows: Option<u64>, session: &mut Session) {
        let micros = time.as_micros() as u64;
        shape.calls.update(|calls| calls + 1);
        shape.micros.update(|sum| sum + micros);
        if let Some(rows) = rows {
            shape.costs.borrow_mut().entry(session.runner()).or_default().add(Costs::of_one(micros, rows));
        }
        // Statements that are refused at once, as by a standby, are no reason to hold anything back.
        if !matches!(shape.kind, Kind::Other) && (rows.is_some() || time > protocol::timing::STALL) {
            session.count_answer(time);
        }
        if session.is_slow(time) {
            self.slow.borrow_mut().log(shape, time, rows, session);
        }
        match (shape.kind, session.take_news_of_commit()) {
            // The time of a change of schema or a load says nothing of commits.
            (Kind::Other, _) => {}
            (_, true) | (Kind::Commit, _) => self.commits.add(micros),
            (Kind::Read, _) => self.reads.add(micros),
            (Kind::Write, _)
                if session.status() == Status::Idle
                    && (rows.is_none() || session.is_between_transactions()) =>
            {
                self.commits.add(micros)
            }
            _ => {}
        }
    }

    /// A pipeline commits at its Sync.
    pub fn record_sync(&self, time: Duration, session: &mut Session) {
        if session.take_news_of_commit() {
            self.commits.add(time.as_micros() as u64);
        }
    }

    pub fn metrics(&self) -> impl Iterator<Item = (String, u64)> {
        let histograms = [("read", &self.reads), ("commit", &self.commits)].into_iter();
        let histograms = histograms.flat_map(|(kind, histogram)| {
            let bounds = BOUNDS_MICROS.iter().map(u64::to_string).chain(["+Inf".to_owned()]);
            let buckets = bounds.zip(&histogram.counts).scan(0, move |sum, (bound, count)| {
                *sum += count.get();
                Some((format!("gateway_{kind}_microseconds_bucket{{le=\"{bound}\"}}"), *sum))
            });
            buckets.chain([(format!("gateway_{kind}_microseconds_sum"), histogram.sum_micros.get())])
        });
        histograms.chain([("gateway_slow_statements_total".to_owned(), self.slow.borrow().count)])
    }

    /// This worker's share of `pg_stat_statements`.
    pub fn statements(&self) -> Vec<StatementReport> {
        let mut reports = Vec::new();
        for shape in self.shapes.borrow().values() {
            let report = |(&runner, &costs)| StatementReport { runner, query: shape.text.clone(), costs };
            reports.extend(shape.costs.borrow().iter().map(report));
        }
        reports
    }

    pub fn reset_statements(&self) {
        self.shapes.borrow().values().for_each(|shape| shape.costs.borrow_mut().clear());
    }

    /// Moves the shapes' recent costs to `rankings`, and makes room for new shapes.
    pub fn collect_into(&self, rankings: &mut Rankings) {
        let mut shapes = self.shapes.borrow_mut();
        let mut statistics = 0;
        shapes.retain(|_, shape| {
            if shape.calls.get() > 0 {
                rankings.statements.add(label(&shape.text), shape.calls.take(), shape.micros.take());
            }
            statistics += shape.costs.borrow().len();
            Rc::strong_count(shape) > 1 || !shape.costs.borrow().is_empty()
        });
        if statistics > MAX_STATISTICS {
            let calls = |shape: &Rc<Shape>| Vec::from_iter(shape.costs.borrow().values().map(|it| it.calls));
            let mut calls: Vec<_> = shapes.values().flat_map(calls).collect();
            let median = *calls.select_nth_unstable(statistics / 2).1;
            shapes.values().for_each(|shape| shape.costs.borrow_mut().retain(|_, it| it.calls > median));
        }
    }
}

impl Histogram {
    fn add(&self, micros: u64) {
        self.counts[BOUNDS_MICROS.partition_point(|bound| *bound < micros)].update(|count| count + 1);
        self.sum_micros.update(|sum| sum + micros);
    }
}

impl SlowLog {
    #[cold]
    fn log(&mut self, shape: &Shape, time: Duration, rows: Option<u64>, session: &Session) {
        self.count += 1;
        self.second.take_if(|(began, _)| began.elapsed() >= Duration::from_secs(1));
        let (_, lines) = self.second.get_or_insert_with(|| (Instant::now(), 0));
        if *lines == SLOW_LINES_PER_SECOND {
            self.not_logged += 1;
            return;
        }
        *lines += 1;
        let (pid, user, database) = session.names();
        tracing::warn!(
            duration_ms = time.as_micros() as f64 / 1000.0,
            pid,
            user,
            database,
            rows,
            failed = rows.is_none(),
            not_logged = Some(std::mem::take(&mut self.not_logged)).filter(|count| *count > 0),
            statement = shape.text,
            "slow statement"
        );
    }
}

/// The start of a statement, without its literals.
pub fn statement_label(statement: &str) -> String {
    let mut shape = String::new();
    without_literals(statement, &mut shape);
    label(&with_parameters(&shape)).to_owned()
}

pub fn label(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_LABEL_BYTES)]
}

/// Numbers the literals of a shape after its own parameters, as PostgreSQL does.
fn with_parameters(shape: &str) -> String {
    let number = |rest: &str| rest.split(|letter: char| !letter.is_ascii_digit()).next()?.parse::<u16>().ok();
    let last = shape.split('$').skip(1).filter_map(number).max().unwrap_or(0);
    let mut pieces = shape.split(LITERAL);
    let mut text = pieces.next().unwrap_or_default().to_owned();
    for (piece, number) in pieces.zip(u32::from(last) + 1..) {
        let _ = write!(text, "${number}{piece}");
    }
    text
}

/// How many bytes at the start of `text`, up to `most`, are whole words and single spaces that a shape has as they are.
fn plain_words(text: &str, most: usize) -> usize {
    let (mut length, mut previous) = (0, b' ');
    for (place, byte) in text.bytes().take(most).enumerate() {
        match byte {
            b'a'..=b'z' | b'A'..=b'Z' | b'_' => {}
            b' ' if previous != b' ' => length = place,
            b',' | b'=' | b'(' | b')' => length = place + 1,
            _ => break,
        }
        previous = byte;
    }
    length
}

/// Writes the start of `statement` on one line, with [`LITERAL`] for each number and string. It stops at the
/// first quoting that it would take a real lexer to see the end of.
fn without_literals(statement: &str, out: &mut String) {
    out.clear();
    let is_word = |letter: char| letter.is_alphanumeric() || letter == '_' || letter == '$';
    let mut rest = statement.trim_start();
    while let Some(first) = rest.chars().next() {
        let run = |of: &dyn Fn(char) -> bool| rest.find(|letter| !of(letter)).unwrap_or(rest.len());
        let (length, token) = match first {
            'a'..='z' | 'A'..='Z' if let length @ 1.. = plain_words(rest, MAX_SHAPE_BYTES - out.len()) => {
                (length, None)
            }
            '\'' => match rest[1..].find(['\'', '\\']).filter(|end| rest[1 + end..].starts_with('\'')) {
                Some(end) => (end + 2, Some(if out.ends_with(LITERAL) { "" } else { LITERAL })),
                None => break,
            },
            '"' => (rest[1..].find('"').map_or(rest.len(), |end| end + 2), None),
            '$' => match rest[1..].len() - rest[1..].trim_start_matches(|it: char| it.is_ascii_digit()).len()
            {
                0 => break,
                digits => (1 + digits, None),
            },
            '-' if rest.starts_with("--") => match rest.find(['\n', '\r']) {
                Some(end) => (end + 1, Some("")),
                None => break,
            },
            // The star of an opening closes nothing, so in `/*/` a comment begins.
            '/' if let Some(body) = rest.strip_prefix("/*") => {
                match body.find("*/").filter(|&end| !body[..=end].contains("/*")) {
                    Some(end) => (end + 4, Some("")),
                    None => break,
                }
            }
            _ if rest.strip_prefix('.').unwrap_or(rest).starts_with(|next: char| next.is_ascii_digit()) => {
                (run(&|letter| letter.is_ascii_alphanumeric() || ['.', '_'].contains(&letter)), Some(LITERAL))
            }
            _ if first.is_whitespace() => {
                (run(&char::is_whitespace), Some(if out.is_empty() { "" } else { " " }))
            }
            _ if is_word(first) => (run(&is_word), None),
            _ => (first.len_utf8(), None),
        };
        let token = token.unwrap_or(&rest[..length]);
        if out.len() + token.len() > MAX_SHAPE_BYTES {
            break;
        }
        out.push_str(token);
        rest = &rest[length..];
    }
    if !rest.is_empty() {
        out.push('…');
    }
}

/// What all the workers have found.
#[derive(Default)]
pub struct Rankings {
    statements: Ranking,
    rows: Ranking,
    causes: Ranking,
}

#[derive(Default)]
struct Ranking(BTreeMap<String, Tally>);

#[derive(Default)]
struct Tally {
    count: u64,
    amount: u64,
    /// The amount, halved whenever room has to be made.
    weight: u64,
}

impl Rankings {
    pub fn add_contention(&mut self, row: &str, count: u64) {
        self.rows.add(label(row), count, count);
    }

    /// For those contentions that came of an update which is no delta.
    pub fn add_cause(&mut self, row: &str, advice: &str, count: u64) {
        self.causes.add(&format!("{}: {advice}", label(row)), count, count);
    }

    pub fn metrics(&self) -> impl Iterator<Item = (String, u64)> {
        let statements = self.statements.0.iter().flat_map(|(text, tally)| {
            [("calls", tally.count), ("microseconds", tally.amount)].map(|(unit, value)| {
                (format!("gateway_statement_{unit}_total{{statement={}}}", quoted(text)), value)
            })
        });
        let row = |(row, tally): (&String, &Tally)| {
            (format!("gateway_row_contentions_total{{row={}}}", quoted(row)), tally.count)
        };
        let cause = |(cause, tally): (&String, &Tally)| {
            (format!("gateway_row_contention_causes_total{{cause={}}}", quoted(cause)), tally.count)
        };
        statements.chain(self.rows.0.iter().map(row)).chain(self.causes.0.iter().map(cause))
    }
}

impl Ranking {
    fn add(&mut self, label: &str, count: u64, amount: u64) {
        if self.0.len() >= 2 * MAX_RANKED && !self.0.contains_key(label) {
            let mut tallies: Vec<_> = std::mem::take(&mut self.0).into_iter().collect();
            tallies.sort_by_key(|(_, tally)| std::cmp::Reverse(tally.weight));
            self.0.extend(tallies.into_iter().take(MAX_RANKED));
            self.0.values_mut().for_each(|tally| tally.weight /= 2);
        }
        let tally = self.0.entry(label.to_owned()).or_default();
        *tally = Tally {
            count: tally.count + count,
            amount: tally.amount + amount,
            weight: tally.weight + amount,
        };
    }
}

/// As the value of a label in Prometheus's format.
fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"").replace(char::is_control, " "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_literal_survives() {
        for (statement, shape) in [
            ("  SELECT a1,\n\t$2 FROM \"t'9\" WHERE n = 3.5", "SELECT a1, $2 FROM \"t'9\" WHERE n = $3"),
            ("CREATE ROLE r PASSWORD 'it''s secret' LOGIN", "CREATE ROLE r PASSWORD $1 LOGIN"),
            ("CREATE ROLE r PASSWORD E'it\\'s secret'", "CREATE ROLE r PASSWORD E…"),
            ("CREATE ROLE r PASSWORD $x$secret$x$", "CREATE ROLE r PASSWORD …"),
            ("/* don't */ ALTER ROLE r -- it's\nPASSWORD 'secret'", "ALTER ROLE r PASSWORD $1"),
            ("SELECT t.a * .25", "SELECT t.a * $1"),
            ("SELECT 'unfinished", "SELECT …"),
            ("ALTER ROLE r /*/ don't */PASSWORD 'secret'", "ALTER ROLE r PASSWORD $1"),
            ("ALTER ROLE r /* /*/ */ don't */ PASSWORD 'secret'", "ALTER ROLE r …"),
            ("SELECT 1 -- a comment\r, 'first\nsecond'", "SELECT $1 , $2"),
            ("SELECT 4111_1111, 0xC0FFEE, 1e55", "SELECT $1, $2, $3"),
            ("SELECT $1$$secret$$", "SELECT $1…"),
        ] {
            let mut out = String::new();
            without_literals(statement, &mut out);
            assert_eq!(with_parameters(&out), shape);
        }
    }

    #[test]
    fn a_hot_row_outlasts_a_crowd_of_lukewarm_ones() {
        let mut rankings = Rankings::default();
        for round in 0..1000 {
            rankings.add_contention("hot", 5);
            (0..20).for_each(|row| rankings.add_contention(&format!("{round}/{row}"), 1));
        }
        assert_eq!(rankings.rows.0["hot"].count, 5000);
        assert!(rankings.metrics().count() <= 2 * MAX_RANKED);
    }
}
