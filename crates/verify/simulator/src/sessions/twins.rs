//! Finds wrong answers from the optimizer, by asking each question of twin tables.
//!
//! One twin has random keys and indexes. The other has none, and is asked with every condition
//! wrapped so that no rewrite can see into it. Both get the same writes, often still uncommitted.

mod alternatives;
mod bookings;
mod shapes;

use super::{Connection, Rows, engine};
use crate::dice::Dice;
use crate::run::Run;
use crate::workload::Stage;
use types::Result;

const STATEMENTS: usize = 120;
const COLUMNS: usize = 4;
const TABLES: [&str; 2] = ["a", "b"];

/// Types that can be compared with one another. Each list has a bar between its items.
struct Family {
    types: &'static str,
    /// Every type of the family accepts these.
    stored: &'static str,
    /// Values to compare with, of any type and beyond the range of some.
    probes: &'static str,
}

const NUMBERS: Family = Family {
    types: "smallint|int|int|bigint|numeric|numeric(7,2)|float8|real",
    stored: "0|1|1|2|3|-1|1.0|1.50|2.5|255|256|-32000",
    probes: "0|1|2|3|-1|1.0|1.5|2.50|0.999|-0.5|255|'1'|2::bigint|1::smallint|1.5::float8|40000|3000000000|-1e30|'NaN'::numeric|'infinity'::float8",
};

const FAMILIES: &[Family] = &[
    NUMBERS,
    NUMBERS,
    NUMBERS,
    Family {
        types: "text|text|varchar(4)|char(3)",
        stored: "''|'a'|'a '|'ab'|'abc'|'b'|'B'|'é'|'a%'|'a_'",
        probes: "''|'a'|'a '|'ab'|'abcde'|'b'|'é'|'a'::text|'a '::text|'a'::char(3)|'ab'::varchar",
    },
    Family {
        types: "date|timestamp|timestamptz",
        stored: "'2000-01-01'|'1999-12-31'|'2000-01-01 12:00'|'2000-01-02'|'infinity'",
        probes: "'2000-01-01'|date '2000-01-02'|timestamp '2000-01-01 12:00'|timestamptz '2000-01-01 00:00+03'|'-infinity'",
    },
    Family { types: "bool", stored: "true|false", probes: "true|false" },
];

/// Says one thing twice. Braces hold what the plain twin must not see into, and `#` follows a table's name.
fn for_both(text: &str) -> [String; 2] {
    let plain =
        text.replace('#', "_plain").replace('{', "(CASE WHEN random() < 2 THEN ").replace('}', " END)");
    [text.replace('#', "").replace('{', "(").replace('}', ")"), plain]
}

struct Author {
    dice: Dice,
    /// The family of each column, which is the same in both tables so that they can be joined.
    families: Vec<&'static Family>,
    /// The columns that hold floating-point numbers in either table.
    inexact: Vec<usize>,
}

impl Author {
    fn one_of(&mut self, items: &'static str) -> &'static str {
        self.dice.pick(&items.split('|').collect::<Vec<_>>())
    }

    fn column(&mut self) -> usize {
        self.dice.between(0..=COLUMNS - 1)
    }

    fn is_number(&self, column: usize) -> bool {
        self.families[column].types == NUMBERS.types
    }

    fn some_columns(&mut self, mut describe: impl FnMut(&mut Author, usize) -> String) -> String {
        let mut columns: Vec<usize> = (0..COLUMNS).collect();
        self.dice.shuffle(&mut columns);
        columns.truncate(self.dice.pick(&[1, 1, 2, 3]));
        columns.into_iter().map(|column| describe(self, column)).collect::<Vec<_>>().join(", ")
    }

    fn direction(&mut self) -> &'static str {
        self.one_of("|||DESC|DESC|NULLS FIRST|DESC NULLS LAST")
    }

    fn table(&mut self, name: &str) -> String {
        let columns: Vec<_> =
            (0..COLUMNS).map(|at| format!("c{at} {}", self.one_of(self.families[at].types))).collect();
        self.inexact.extend(
            (0..COLUMNS).filter(|&at| columns[at].ends_with("float8") || columns[at].ends_with("real")),
        );
        let key = self.some_columns(|_, column| format!("c{column}"));
        let key = if self.dice.percent(80) { format!(", PRIMARY KEY ({key})") } else { String::new() };
        let columns = columns.join(", ");
        let mut script =
            format!("CREATE TABLE {name} ({columns}{key}); CREATE TABLE {name}_plain ({columns})");
        for number in 0..self.dice.between(0..=3) {
            let all_but_one = Vec::from_iter((1..COLUMNS).map(|at| format!("c{at}"))).join(", ");
            let included = if number == 2 { format!("INCLUDE ({all_but_one})") } else { String::new() };
            let columns = self.some_columns(|author, column| format!("c{column} {}", author.direction()));
            let partial = if self.dice.percent(15) {
                format!("WHERE {}", self.comparison(name))
            } else {
                String::new()
            };
            script += &format!(
                "; CREATE {} INDEX ON {name} ({columns}) {included} {partial}",
                self.one_of("||||UNIQUE")
            );
        }
        script
    }

    fn stored(&mut self, column: usize) -> &'static str {
        if self.dice.percent(10) { "NULL" } else { self.one_of(self.families[column].stored) }
    }

    fn probe(&mut self, column: usize) -> &'static str {
        if self.dice.percent(4) { "NULL" } else { self.one_of(self.families[column].probes) }
    }

    fn comparison(&mut self, table: &str) -> String {
        let (at, second) = (self.column(), self.column());
        let (column, one, other) = (format!("{table}.c{at}"), self.probe(at), self.probe(at));
        let (operator, not) = (self.one_of("=|=|=|<|<=|>|>=|<>"), self.one_of("|||NOT"));
        match self.dice.between(0..=11) {
            0 => format!("{one} {operator} {column}"),
            1 => format!("{column} {not} BETWEEN {one} AND {other}"),
            2 | 3 => format!("{column} {not} IN ({one}, {other}, {})", self.probe(at)),
            4 => format!("{column} IS {not} NULL"),
            5 => format!("({column}, {table}.c{second}) {operator} ({one}, {})", self.probe(second)),
            6 if self.families[at].types.contains("text") => {
                format!("{column} {not} LIKE {}", self.one_of("'a%'|'a_'|'a'|'%'|'a\\%'|'é%'|'ab%c'"))
            }
            6 => format!("{column} IS {not} DISTINCT FROM {one}"),
            // Such a range may be turned into a list of keys.
            7 if self.is_number(at) => {
                let (low, length) = (self.dice.pick(&[-2, -1, 0, 1]), self.dice.pick(&[1, 2, 3, 5]));
                let (above, below) = (self.one_of(">|>="), self.one_of("<|<="));
                format!("{column} {above} {low} AND {column} {below} {}", low + length)
            }
            _ => format!("{column} {operator} {one}"),
        }
    }

    fn condition(&mut self, tables: &[&str]) -> String {
        match self.dice.between(0..=9) {
            0..=2 => format!("{} AND {}", self.condition(tables), self.condition(tables)),
            3 => format!("({} OR {})", self.condition(tables), self.condition(tables)),
            _ => {
                let table = self.dice.pick(tables);
                self.comparison(table)
            }
        }
    }

    fn link(&mut self) -> String {
        let (column, operator) = (self.column(), self.one_of("=|=|=|=|<|>="));
        let more = match self.dice.between(0..=3) {
            0 => format!("AND {}", self.link()),
            1 => format!("AND {}", self.condition(&TABLES)),
            _ => String::new(),
        };
        format!("a.c{column} {operator} b.c{column} {more}")
    }

    /// Equal values may be written differently, as 1.0 and 1.00 are, and either may stand for both.
    fn canonical(&self, column: usize, value: &str) -> String {
        if self.is_number(column) { format!("{value}::float8 + 0") } else { value.into() }
    }

    /// A query, and whether its rows come in one order only.
    fn query(&mut self) -> (String, bool) {
        let (at, only_a, both) = (self.column(), self.condition(&["a"]), self.condition(&TABLES));
        let (not, column) = (self.one_of("|NOT"), format!("a.c{at}"));
        let query = match self.dice.between(0..=13) {
            10..=13 => self.report(&only_a),
            0 | 1 => format!("SELECT * FROM a# a WHERE {{{only_a}}}"),
            2 => format!("SELECT {column} FROM a# a WHERE {{{only_a}}}"),
            3 | 4 => return (self.ordered(&only_a), true),
            5 => {
                let extreme =
                    self.one_of(if self.families[at].types == "bool" { "count" } else { "min|max|count" });
                format!(
                    "SELECT {} FROM a# a WHERE {{{only_a}}}",
                    self.canonical(at, &format!("{extreme}({column})"))
                )
            }
            6 | 7 => {
                let join = self.one_of("JOIN|JOIN|LEFT JOIN|RIGHT JOIN");
                format!("SELECT * FROM a# a {join} b# b ON {{{}}} WHERE {{{both}}}", self.link())
            }
            8 => format!(
                "SELECT * FROM a# a WHERE {{{not} EXISTS (SELECT FROM b# b WHERE {{{}}})}}",
                self.link()
            ),
            _ => format!(
                "SELECT * FROM a# a WHERE {{{column} {not} IN (SELECT c{at} FROM b# b WHERE {{{}}})}}",
                self.condition(&["b"])
            ),
        };
        (query, false)
    }

    /// An aggregation, which storage begins for one twin and not for the other.
    fn report(&mut self, condition: &str) -> String {
        let (at, by) = (self.column(), self.column());
        let (column, key) = (format!("a.c{at}"), format!("a.c{by}"));
        let filter = if self.dice.percent(25) {
            format!("FILTER (WHERE {})", self.comparison("a"))
        } else {
            String::new()
        };
        let measure = match self.dice.between(0..=4) {
            0 | 1 if self.is_number(at) => {
                let (function, rest) =
                    (self.one_of("sum|sum|avg"), self.one_of("||* 2|* 1.5 - 1|+ 32000::smallint"));
                // A sum of floating-point numbers depends on their order, so those are made exact first.
                let cast = if self.inexact.contains(&at) { "::numeric" } else { "" };
                format!("{function}({column}{cast} {rest}) {filter}")
            }
            2 if self.families[at].types != "bool" => {
                let extreme = self.one_of("min|max");
                self.canonical(at, &format!("({extreme}({column}) {filter})"))
            }
            3 => format!("count({} {column}) {filter}", self.one_of("|DISTINCT")),
            _ => format!("count(*) {filter}"),
        };
        let condition = self.dice.pick(&[condition, "true"]);
        let rest = format!("{measure} FROM a# a WHERE {{{condition}}}");
        match self.dice.between(0..=2) {
            0 => format!("SELECT {rest}"),
            1 => format!("SELECT {key} IS NULL, count(*), {rest} GROUP BY 1"),
            _ => format!("SELECT {}, count(*), {rest} GROUP BY {key}", self.canonical(by, &key)),
        }
    }

    fn ordered(&mut self, condition: &str) -> String {
        let mut shown = Vec::new();
        let order = self.some_columns(|author, at| {
            shown.push(author.canonical(at, &format!("a.c{at}")));
            format!("a.c{at} {}", author.direction())
        });
        let (condition, limit) =
            (self.dice.pick(&[condition, "true"]), self.one_of("|LIMIT 1|LIMIT 3|LIMIT 2 OFFSET 2"));
        format!("SELECT {} FROM a# a WHERE {{{condition}}} ORDER BY {order} {limit}", shown.join(", "))
    }

    fn insert(&mut self) -> String {
        let values: Vec<_> = (0..COLUMNS).map(|column| self.stored(column)).collect();
        format!("INSERT INTO {}# VALUES ({})", self.dice.pick(&TABLES), values.join(", "))
    }

    fn write(&mut self) -> String {
        let (table, at) = (self.dice.pick(&TABLES), self.column());
        let rest = format!("WHERE {{{}}} RETURNING {}", self.condition(&[table]), self.one_of("1|*"));
        match self.dice.between(0..=9) {
            0 => format!("DELETE FROM {table}# {table} {rest}"),
            1..=3 if self.is_number(at) => {
                format!(
                    "UPDATE {table}# {table} SET c{at} = {{c{at} {}}} {rest}",
                    self.one_of("+ 1|- 2|+ 0.5|- 0.004")
                )
            }
            4 => format!("UPDATE {table}# {table} SET c{at} = {} {rest}", self.stored(at)),
            _ => self.insert(),
        }
    }
}

impl Run {
    pub fn question_twins(&mut self) {
        self.recover();
        let families = (0..COLUMNS).map(|_| &FAMILIES[self.dice.between(0..=FAMILIES.len() - 1)]).collect();
        let mut author = Author { dice: self.dice.fork(), families, inexact: Vec::new() };
        let engine = engine(&self.cluster.add_gateway(), self.cluster.clock(), self.dice.fork());
        let (mut connection, stage) = (Connection::open(engine), &*self.stage);
        self.cluster.block_on(async {
            let schema = format!("{}; {}", author.table("a"), author.table("b"));
            // A partial index may have a condition that an index is not allowed.
            if connection.tell(&schema, stage).await.is_err() {
                return;
            }
            for number in 0..STATEMENTS {
                let (statement, is_ordered) = match author.dice.between(0..=19) {
                    _ if number < STATEMENTS / 3 => (author.insert(), false),
                    0..=4 => (author.write(), false),
                    5 => {
                        let control =
                            author.one_of("BEGIN; SAVEPOINT s|BEGIN; SAVEPOINT s|COMMIT|ROLLBACK TO s");
                        _ = connection.tell(control, stage).await;
                        continue;
                    }
                    _ => author.query(),
                };
                connection.compare(&statement, is_ordered, stage).await;
            }
            author.question_alternatives(&mut connection, stage).await;
            author.question_shapes(&mut connection, stage).await;
            author.question_bookings(&mut connection, stage).await;
        });
    }
}

impl Connection {
    async fn tell(&mut self, text: &str, stage: &Stage) -> Result<Rows> {
        let result = self.simple(text).await;
        stage.trace.note(format_args!("{text};\n  -- {:?}", result.as_ref().map_err(|error| &error.message)));
        if self.session.status() == session::Status::Failed {
            self.simple("ROLLBACK").await.expect("a rollback cannot fail");
        }
        result
    }

    async fn compare(&mut self, statement: &str, is_ordered: bool, stage: &Stage) {
        self.compare_texts(for_both(statement), is_ordered, stage).await
    }

    async fn compare_texts(&mut self, [keyed, plain]: [String; 2], is_ordered: bool, stage: &Stage) {
        let Ok(mut given) = self.tell(&keyed, stage).await else { return stage.count("sql_refusals_total") };
        // The plain twin looks at more rows, so a value out of range may stop it alone.
        let mut expected = match self.tell(&plain, stage).await {
            Err(_) if keyed.starts_with("SELECT") => return stage.count("sql_refusals_total"),
            result => result
                .unwrap_or_else(|error| panic!("wrong answer: {keyed} works, but its twin says {error:?}")),
        };
        if !is_ordered {
            given.sort();
            expected.sort();
        }
        assert!(given == expected, "wrong answer: {keyed} gives {given:?}, and its twin {expected:?}");
        stage.count(if given.is_empty() { "sql_empty_answers_total" } else { "sql_successes_total" });
    }
}
