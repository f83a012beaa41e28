//! ORs of ANDs over twins that are large enough for their indexes to compete, with long lists, and at times wide rows.

use super::{Author, Connection};
use crate::workload::Stage;

const ROWS: usize = 600;
const QUERIES: usize = 60;
/// The rows of a long list then take more than one fetch.
const WIDE_BYTES: usize = 17_000;
/// Each column, and how many values it has.
const COLUMNS: [(&str, usize); 5] =
    [("id", ROWS), ("holder", 299), ("event", 50), ("section", 7), ("status", 3)];

/// The places of some of [`COLUMNS`].
type Index = Vec<usize>;

impl Author {
    fn value_of(&mut self, column: usize) -> usize {
        self.dice.between(0..=COLUMNS[column].1)
    }

    fn test_of(&mut self, column: usize) -> String {
        let ((name, count), value) = (COLUMNS[column], self.value_of(column));
        match self.dice.between(0..=9) {
            0..=3 if column == 0 => {
                let ids = Vec::from_iter((0..ROWS / 2).map(|id| (id + value / 2).to_string()));
                format!("id = ANY (ARRAY[{}])", ids.join(", "))
            }
            0 => format!("{name} IS NULL"),
            1 => format!("{name} IN ({value}, {})", self.value_of(column)),
            4 => format!("{name} < {}", value / 10 + 1),
            5 => format!("{name} > {}", count - value / 10 - 2),
            _ => format!("{name} = {value}"),
        }
    }

    /// It tests the first key of an index, and perhaps some of the others.
    fn alternative(&mut self, indexes: &[Index]) -> String {
        if self.dice.percent(10) {
            return "pinned".into();
        }
        let mut keys = indexes[self.dice.between(0..=indexes.len() - 1)].clone();
        let first = keys[0];
        keys.retain(|&key| key == first || self.dice.percent(40));
        Vec::from_iter(keys.into_iter().map(|key| self.test_of(key))).join(" AND ")
    }

    fn alternatives(&mut self, indexes: &[Index]) -> String {
        let all =
            Vec::from_iter((0..self.dice.between(2..=4)).map(|_| self.alternative(indexes))).join(" OR ");
        let (name, count) = COLUMNS[indexes[self.dice.between(0..=indexes.len() - 1)][0]];
        match self.dice.between(0..=4) {
            // This is guessed to find more rows than the table has.
            0 | 1 => {
                format!("({name} IS NULL OR {name} < {} OR {name} > {}) AND ({all})", count / 3, count / 2)
            }
            2 => format!("{} AND ({all})", self.alternative(indexes)),
            _ => all,
        }
    }

    pub(super) async fn question_alternatives(&mut self, connection: &mut Connection, stage: &Stage) {
        let width = if self.dice.percent(10) { WIDE_BYTES } else { 1 };
        let [columns, values] = [
            Vec::from_iter(COLUMNS[1..].iter().map(|(name, _)| format!("{name} int"))).join(", "),
            Vec::from_iter(COLUMNS[1..].iter().map(|(_, count)| format!("nullif(n % {count}, 0)")))
                .join(", "),
        ];
        let mut schema = format!(
            "ROLLBACK; CREATE TABLE seats (id int PRIMARY KEY, {columns}, pinned bool, body text);
             INSERT INTO seats SELECT n, {values}, n % 4 = 0, repeat('x', {width}) FROM generate_series(1, {ROWS}) n;
             CREATE TABLE seats_plain (id int, {columns}, pinned bool);
             INSERT INTO seats_plain SELECT n, {values}, n % 4 = 0 FROM generate_series(1, {ROWS}) n"
        );
        let names = |index: &Index| Vec::from_iter(index.iter().map(|&key| COLUMNS[key].0)).join(", ");
        let mut indexes = vec![vec![0]];
        for _ in 0..self.dice.between(1..=3) {
            let mut index = Index::from_iter(1..COLUMNS.len());
            self.dice.shuffle(&mut index);
            index.truncate(self.dice.pick(&[1, 2, 3, 3]));
            schema += &format!("; CREATE INDEX ON seats ({})", names(&index));
            indexes.push(index);
        }
        if connection.tell(&schema, stage).await.is_err() {
            return stage.count("sql_refusals_total");
        }
        for _ in 0..if width == WIDE_BYTES { QUERIES / 4 } else { QUERIES } {
            let rows = format!("FROM seats# WHERE {{{}}}", self.alternatives(&indexes));
            let order = names(&indexes[self.dice.between(0..=indexes.len() - 1)]);
            let (query, is_ordered) = match self.dice.between(0..=2) {
                0 => (format!("SELECT id {rows} ORDER BY {order}, id LIMIT 5"), true),
                1 => (format!("SELECT count(*) {rows}"), false),
                _ => (format!("SELECT id, pinned {rows}"), false),
            };
            connection.compare(&query, is_ordered, stage).await;
        }
    }
}
