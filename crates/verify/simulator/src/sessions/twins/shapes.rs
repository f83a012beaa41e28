//! Shapes of query for which the optimizer or the executor has a shortcut, each beside a spelling that allows none.

use super::{Author, Connection, for_both};
use crate::workload::Stage;

const ROWS: usize = 150;
const QUERIES: usize = 40;

/// `paid` is partitioned, and one of its partitions has its columns in another order.
const SCHEMA: &str = "ROLLBACK;
    CREATE TABLE sold (id int PRIMARY KEY, fan int, amount numeric); CREATE TABLE sold_plain (id int, fan int, amount numeric);
    CREATE TABLE paid (id int, fan int, amount numeric) PARTITION BY RANGE (id); CREATE TABLE paid_plain (id int, fan int, amount numeric);
    CREATE TABLE paid_1 PARTITION OF paid FOR VALUES FROM (0) TO (40); CREATE TABLE paid_2 PARTITION OF paid DEFAULT;
    CREATE TABLE paid_3 (amount numeric, fan int, id int); ALTER TABLE paid ATTACH PARTITION paid_3 FOR VALUES FROM (40) TO (90);
    CREATE FUNCTION sold_to(who int) RETURNS SETOF sold LANGUAGE sql STABLE AS 'SELECT * FROM sold WHERE fan <> who';
    CREATE FUNCTION sold_to_plain(who int) RETURNS SETOF sold_plain LANGUAGE sql AS 'SELECT * FROM sold_plain WHERE fan <> who';
    CREATE FUNCTION same(n int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN n; END'";

/// A statement for each twin, and whether their rows come in one order only.
type Question = ([String; 2], bool);

impl Author {
    fn small(&mut self) -> usize {
        self.dice.between(0..=40)
    }

    fn page(&mut self) -> &'static str {
        self.one_of("LIMIT 1|LIMIT 7|LIMIT 40 OFFSET 20|")
    }

    /// A list that is neither a constant nor in order.
    fn list(&mut self) -> Question {
        let mut items = Vec::from_iter((0..self.dice.between(1..=40)).map(|_| self.small().to_string()));
        if self.dice.percent(30) {
            items.insert(items.len() / 2, "NULL".into());
        }
        let (operator, quantifier, joint) = self.dice.pick(&[
            ("=", "ANY", " OR "),
            ("<>", "ALL", " AND "),
            ("<", "ANY", " OR "),
            ("=", "ALL", " AND "),
        ]);
        let own = self.one_of("(SELECT 3)|same(5)|id % 9");
        let tests = Vec::from_iter(
            items.iter().map(String::as_str).chain([own]).map(|it| format!("fan {operator} {it}")),
        );
        let listed = format!("fan {operator} {quantifier} (ARRAY[{}, {own}])", items.join(", "));
        let form = self.one_of("SELECT id, ? FROM sold|SELECT id FROM sold WHERE ?");
        ([form.replace('?', &listed), form.replace('?', &tests.join(joint))], false)
    }

    fn list_of_rows(&mut self) -> Question {
        let (rows, most) = ("FROM paid_plain p WHERE p.id", self.dice.between(0..=ROWS));
        let same = "(s.fan, s.id % 3) = (p.fan, p.id % 3)";
        let listed = format!("(fan, id % 3) IN (SELECT fan, id % 3 {rows} < {most})");
        let spelt = format!(
            "(SELECT coalesce(bool_or({same}), false) OR nullif(coalesce(bool_or(({same}) IS NULL), false), true) {rows} < {most})"
        );
        ([listed, spelt].map(|test| format!("SELECT id, {test} FROM sold s")), false)
    }

    /// A volatile argument has each frame added up by itself, once the whole partition has been read.
    fn window(&mut self) -> Question {
        let call = self.one_of(
            "sum({amount})|sum({fan})|avg({amount})|count({fan})|min({amount})|max({amount})|bool_or({fan > 30})|variance({fan})\
             |sum({fan}) FILTER (WHERE id % 3 > 0)|lag({fan})|lead({fan}, 3)|lag({fan}, -2)|last_value({fan})|nth_value({fan}, 2)",
        );
        let start = self.one_of("UNBOUNDED PRECEDING|25 PRECEDING|2 PRECEDING|CURRENT ROW");
        let end = self.one_of("CURRENT ROW|CURRENT ROW|3 FOLLOWING|30 FOLLOWING|UNBOUNDED FOLLOWING");
        let has_ties = call.starts_with("count") || call.starts_with("sum");
        let (order, unit) = match has_ties && self.dice.percent(50) {
            true => ("id / 4", self.one_of("RANGE|GROUPS")),
            false => ("id", self.one_of("ROWS|RANGE|GROUPS")),
        };
        let (parts, page) = (self.one_of("||PARTITION BY id / 100"), self.page());
        let window = format!("{parts} ORDER BY {order} {unit} BETWEEN {start} AND {end}");
        let rows = format!("SELECT {order}, {call} OVER ({window}) FROM sold# ORDER BY {order} {page}");
        (for_both(&rows), true)
    }

    fn union(&mut self) -> Question {
        let mut branches = Vec::new();
        for _ in 0..self.dice.between(2..=3) {
            let (fan, table) = (self.one_of("fan|fan|fan|7|fan + 1"), self.one_of("sold|paid"));
            branches.push(format!("SELECT id, {fan} AS fan FROM {table}# WHERE id > {}", self.small()));
        }
        let (rows, condition) = (branches.join(" UNION ALL "), self.one_of("true|true|fan > 20|id % 2 = 0"));
        let rows =
            self.dice.pick(&[format!("({rows})").as_str(), "paid#"]).to_owned() + " u WHERE " + condition;
        let (one, other, page) = (self.direction(), self.direction(), self.page());
        let query = match self.dice.between(0..=3) {
            0 => format!("SELECT {} FROM {rows}", self.one_of("max(id)|min(fan)|max(fan), min(id)")),
            1 => format!("SELECT fan, id FROM {rows} ORDER BY fan {one}, id {other} {page}"),
            _ => format!("SELECT {0} FROM {rows} ORDER BY {0} {one} {page}", self.one_of("id|fan")),
        };
        (for_both(&query), true)
    }

    fn joined_page(&mut self) -> Question {
        let link = self.one_of("p.fan = s.fan|p.id = s.id|p.id = s.fan AND p.amount > 2|p.fan = s.fan AND p.id < s.id|p.id BETWEEN s.id AND s.id + 2");
        let (other, page, few) =
            (self.one_of("paid|paid|sold"), self.page(), self.one_of("true|s.id < 9|s.id IN (3, 50, 120)"));
        let query = match self.one_of("LEFT JOIN|JOIN|EXISTS|NOT EXISTS") {
            join @ ("JOIN" | "LEFT JOIN") => format!(
                "SELECT s.id, p.* FROM sold# s {join} {other}# p ON {link} WHERE {few} ORDER BY s.id, p.id {page}"
            ),
            test => format!(
                "SELECT id FROM sold# s WHERE {few} AND {test} (SELECT FROM {other}# p WHERE {link}) ORDER BY id {page}"
            ),
        };
        (for_both(&query), true)
    }

    fn other_shape(&mut self) -> Question {
        let (one, other) = (self.small(), self.small());
        let query = match self.dice.between(0..=7) {
            0 | 1 => {
                let shown = self.one_of("count(*)|count(*)|count(a.c0)|count(b.c1)");
                format!("SELECT {shown} FROM a# a LEFT JOIN b# b ON {{{}}}", self.link())
            }
            2 => format!("SELECT s.id FROM sold# s LEFT JOIN sold# t ON t.{} = s.fan", self.one_of("id|fan")),
            3 | 6 => format!(
                "WITH w AS NOT MATERIALIZED (SELECT s.id, t.fan FROM sold# s JOIN {}# t ON t.fan = s.fan WHERE s.id > {one} / 8)
                 SELECT * FROM w x JOIN w y ON y.id = x.id + 1 WHERE x.id = {other}",
                self.one_of("sold|paid")
            ),
            4 => format!("SELECT * FROM sold_to#({one}) WHERE id < {other}"),
            5 => format!(
                "SELECT * FROM (SELECT id FROM sold# WHERE fan = same({one}) OR id = same({other}) ORDER BY id DESC LIMIT 3) s"
            ),
            _ => format!(
                "UPDATE sold# SET amount = 1 WHERE id = {one} AND {} IN (SELECT {} FROM sold# WHERE amount > 2) RETURNING id",
                self.one_of("id|fan"),
                self.one_of("id|fan")
            ),
        };
        (for_both(&query), false)
    }

    pub(super) async fn question_shapes(&mut self, connection: &mut Connection, stage: &Stage) {
        let mut schema = SCHEMA.to_owned();
        for (table, step) in [("sold", 7), ("paid", 11)] {
            let rows = format!(
                "SELECT n, nullif(n * {step} % 41, 13), nullif(round(n % 5, n % 3), 4) FROM generate_series(1, {ROWS}) n WHERE n % {step} > 0"
            );
            schema += &format!("; INSERT INTO {table} {rows}; INSERT INTO {table}_plain {rows}");
            for column in ["id", "fan"] {
                if self.dice.percent(80) {
                    schema += &format!("; CREATE INDEX ON {table} ({column} {})", self.direction());
                }
            }
        }
        connection.tell(&schema, stage).await.expect("the schema is sound");
        for _ in 0..QUERIES {
            let (texts, is_ordered) = match self.dice.between(0..=10) {
                0 => self.list(),
                1 => self.list_of_rows(),
                2..=4 => self.window(),
                5 | 6 => self.union(),
                7 | 8 => self.joined_page(),
                _ => self.other_shape(),
            };
            connection.compare_texts(texts, is_ordered, stage).await;
        }
    }
}
