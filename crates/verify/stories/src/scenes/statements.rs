//! Puts single statements together from parts: a verb, a table, a condition and clauses.
//!
//! Invariant: run alone, a statement has one right answer, whatever the order in which it meets its rows.

use std::collections::BTreeSet;

use simulator::Dice;

use super::scene::{ACCOUNTS, ADVISORY, COUNTERS, ENTRIES, ITEMS, JOBS, Lock, Mode, Table, Traits, either};
use super::tables::LABELS;

#[derive(Clone, Copy, PartialEq)]
pub enum Verb {
    Read,
    Report,
    Lock,
    Advisory,
    Delta,
    Update,
    Delete,
    Insert,
    Upsert,
    Merge,
    Draw,
}

pub const VERBS: [Verb; 11] = {
    use Verb::*;
    [Read, Report, Lock, Advisory, Delta, Update, Delete, Insert, Upsert, Merge, Draw]
};

/// A condition that any number of rows may meet.
#[derive(Clone, Copy, PartialEq)]
pub enum Test {
    Kind,
    Amount,
    Label,
    Volatile,
    Membership,
    Existence,
    Keys,
    All,
    Draw,
}

pub const TESTS: [Test; 14] = {
    use Test::*;
    [Kind, Kind, Kind, Kind, Amount, Label, Volatile, Membership, Existence, Existence, Keys, All, All, Draw]
};

/// What one scene favours. Each leaves most parts out, so that the others meet often.
pub struct Taste {
    pub verbs: Vec<Verb>,
    pub tests: Vec<Test>,
    pub tables: Vec<Table>,
    /// Statements name the keys from 1 to this.
    pub keys: i32,
    pub rows: i32,
    pub percent_by_key: u32,
    pub has_wide_rows: bool,
}

pub struct Author<'a> {
    pub taste: &'a Taste,
    /// These decide a statement's form, and `values` its constants. So a form can come again, as an application's does.
    pub form: Dice,
    pub values: Dice,
    /// The step's mark, or in a routine the name of the parameter that has it.
    pub mark: String,
    pub traits: Traits,
    pub definitions: Vec<String>,
}

pub struct Piece {
    pub text: String,
    pub returns_rows: bool,
}

struct Condition {
    text: String,
    key: Option<i32>,
}

const LOCKS: [(&str, Mode); 6] = [
    ("FOR UPDATE", Mode::Update),
    ("FOR UPDATE", Mode::Update),
    ("FOR UPDATE", Mode::Update),
    ("FOR NO KEY UPDATE", Mode::NoKeyUpdate),
    ("FOR SHARE", Mode::Share),
    ("FOR KEY SHARE", Mode::KeyShare),
];

fn query(text: String) -> Piece {
    Piece { text, returns_rows: true }
}

fn command(text: String) -> Piece {
    Piece { text, returns_rows: false }
}

impl Author<'_> {
    pub fn note(&mut self, part: &'static str) {
        self.traits.parts.push(part);
    }

    pub fn table(&mut self) -> Table {
        self.form.pick(&self.taste.tables)
    }

    /// One that may gain and lose rows.
    pub fn table_but(&mut self, other: Table) -> Table {
        let fits = |table: &Table| *table != other && *table != COUNTERS;
        let favoured = Vec::from_iter(self.taste.tables.iter().copied().filter(fits));
        let any = Vec::from_iter([ACCOUNTS, ITEMS, JOBS].into_iter().filter(fits));
        self.form.pick(if favoured.is_empty() { &any } else { &favoured })
    }

    pub fn key(&mut self, table: Table) -> i32 {
        self.values.between(1..=if table == COUNTERS { self.taste.keys.min(2) } else { self.taste.keys })
    }

    /// It is often free, and others want it too.
    pub fn new_key(&mut self, table: Table) -> i32 {
        if self.values.percent(25) { self.key(table) } else { self.taste.rows + self.values.between(1..=3) }
    }

    pub fn small(&mut self) -> i32 {
        self.values.between(1..=3)
    }

    pub fn label(&mut self) -> &'static str {
        self.values.pick(&LABELS)
    }

    pub fn statement(&mut self) -> Piece {
        let (verb, table) = (self.form.pick(&self.taste.verbs), self.table());
        self.statement_of(verb, table)
    }

    pub fn statement_of(&mut self, verb: Verb, table: Table) -> Piece {
        let steady = matches!(verb, Verb::Read | Verb::Lock | Verb::Delta | Verb::Update);
        let table = if table == COUNTERS && !steady { self.table_but(COUNTERS) } else { table };
        self.traits.outruns_snapshot |= !matches!(verb, Verb::Read | Verb::Report);
        match verb {
            Verb::Read => self.read(table),
            Verb::Report => self.report(table),
            Verb::Lock => self.lock(table),
            Verb::Advisory => self.advisory_lock(),
            Verb::Delta => self.delta(table),
            Verb::Update => self.update(table),
            Verb::Delete => self.delete(table),
            Verb::Insert => self.insert(table),
            Verb::Upsert => self.upsert(table),
            Verb::Merge => self.merge(table),
            Verb::Draw => self.draw(table),
        }
    }

    /// The table is called `t`.
    fn condition(&mut self, table: Table) -> Condition {
        if table == COUNTERS || self.form.percent(self.taste.percent_by_key) {
            self.traits.looks.push(table);
            let key = self.key(table);
            let further =
                if self.form.percent(15) { format!(" AND {}", self.test(table)) } else { String::new() };
            return Condition { text: format!("t.id = {key}{further}"), key: Some(key) };
        }
        Condition { text: self.search(table), key: None }
    }

    /// A condition that any number of rows may meet.
    pub fn search(&mut self, table: Table) -> String {
        self.traits.looks.push(table);
        match self.form.percent(12) {
            true => format!("{} AND {}", self.test(table), self.test(table)),
            false => self.test(table),
        }
    }

    fn test(&mut self, table: Table) -> String {
        match self.form.pick(&self.taste.tests) {
            Test::All => "true".into(),
            Test::Draw => {
                self.note("draw in a condition");
                self.definitions.push("CREATE SEQUENCE tickets".into());
                format!("t.kind = {} AND nextval('tickets') > 0", self.small())
            }
            Test::Keys if self.form.percent(50) => format!("t.id >= {}", self.key(table)),
            Test::Keys => format!("t.id IN ({}, {})", self.key(table), self.key(table) + 1),
            Test::Kind => format!("t.kind = {}", self.small()),
            Test::Amount => format!("t.amount {} {}", self.form.pick(&[">=", "<="]), 2 * self.small()),
            Test::Label => format!("t.label = '{}'", self.label()),
            Test::Volatile => {
                self.note("volatile condition");
                self.definitions.push(
                    "CREATE FUNCTION as_is(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN n; END $$"
                        .into(),
                );
                format!("t.kind = {} AND as_is(t.id) > 0", self.small())
            }
            Test::Membership => format!(
                "t.id IN (SELECT o.kind FROM {} o WHERE o.amount > {})",
                self.joined(table),
                self.small()
            ),
            Test::Existence => {
                let (not, other) = (self.form.pick(&["", "NOT "]), self.joined(table));
                format!("{not}EXISTS (SELECT FROM {other} o WHERE o.kind = t.id)")
            }
        }
    }

    /// Takes a turn at one of the first rows, as an application does before its real work.
    pub fn opening(&mut self, table: Table, is_exclusive: bool) -> String {
        let key = if self.values.percent(80) { 1 } else { self.key(table) };
        self.traits.looks.push(table);
        self.traits.outruns_snapshot = true;
        let update = format!("UPDATE {table} t SET amount = t.amount + 1 WHERE t.id = {key}");
        let (part, mode, proof, text) = match self.form.between(0..=if is_exclusive { 3 } else { 6 }) {
            0 => ("delta", Mode::NoKeyUpdate, "UPDATE 1", update),
            1 | 2 => ("update", Mode::NoKeyUpdate, "UPDATE 1", format!("{update} RETURNING t.amount")),
            way => {
                let (clause, mode) = if way == 3 { LOCKS[0] } else { self.form.pick(&LOCKS[2..]) };
                let part = if mode >= Mode::NoKeyUpdate { "exclusive lock" } else { "shared lock" };
                (part, mode, "SELECT 1", format!("SELECT t.id FROM {table} t WHERE t.id = {key} {clause}"))
            }
        };
        self.note(part);
        self.holds(table, Some(key), mode, proof);
        text
    }

    /// Changes a row that few others write.
    pub fn touch(&mut self, table: Table) -> String {
        self.note("update");
        self.traits.outruns_snapshot = true;
        self.traits.looks.push(table);
        let key = if table == COUNTERS { 2 } else { 3 };
        self.holds(table, Some(key), Mode::NoKeyUpdate, "UPDATE 1");
        format!("UPDATE {table} SET amount = (amount + 1) % 7 WHERE id = {key}")
    }

    /// Reads the rows that others are likeliest to have written, and so shows which state its transaction has.
    pub fn census(&mut self, further: Option<Table>) -> String {
        self.note("read");
        let ids =
            Vec::from_iter((1..=3).chain(self.taste.rows + 1..=self.taste.rows + 3).map(|it| it.to_string()));
        let tables = BTreeSet::from_iter(self.taste.tables.iter().copied().chain(further));
        self.traits.looks.extend(&tables);
        let of =
            |table| format!("SELECT id, kind, amount, label FROM {table} WHERE id IN ({})", ids.join(", "));
        Vec::from_iter(tables.into_iter().map(of)).join(" UNION ALL ")
    }

    fn joined(&mut self, table: Table) -> Table {
        self.note("join");
        let other = self.table_but(table);
        self.traits.looks.push(other);
        other
    }

    fn holds(&mut self, table: Table, key: Option<i32>, mode: Mode, proof: &str) {
        self.traits.reach.push((table, key));
        self.traits.locks.extend(key.map(|key| Lock { row: (table, key), mode, proof: proof.into() }));
    }

    /// For a write that a foreign key may lead from one table to the other.
    pub fn involves_relatives(&mut self, table: Table) {
        let relative = [(ACCOUNTS, ITEMS), (ITEMS, ACCOUNTS)].into_iter().find(|it| it.0 == table);
        self.traits.reach.extend(relative.map(|it| (it.1, None)));
        self.traits.looks.extend(relative.map(|it| it.1));
    }

    fn returning(&mut self, text: String) -> Piece {
        match self.form.between(0..=5) {
            0 => query(format!("{text} RETURNING t.id")),
            1 | 2 => query(format!("{text} RETURNING t.id, t.kind, t.amount")),
            _ => command(text),
        }
    }

    fn read(&mut self, table: Table) -> Piece {
        self.note("read");
        let test = self.condition(table).text;
        query(match self.form.between(0..=7) {
            0 => format!("SELECT count(*), sum(t.amount) FROM {table} t WHERE {test}"),
            1 => format!("SELECT t.id, t.amount FROM {table} t WHERE {test} ORDER BY t.id LIMIT 2"),
            2 => {
                let (join, other) = (self.form.pick(&["JOIN", "LEFT JOIN"]), self.joined(table));
                format!(
                    "SELECT t.id, t.amount, j.id, j.amount FROM {table} t {join} {other} j ON j.kind = t.id WHERE {test}"
                )
            }
            3 => {
                let other = self.joined(table);
                format!(
                    "SELECT (SELECT sum(amount) FROM {table}), (SELECT sum(amount) FROM {other}), (SELECT count(*) FROM {ENTRIES})"
                )
            }
            4 => format!("SELECT t.id, t.{} FROM {table} t WHERE {test}", self.form.pick(&["kind", "label"])),
            _ => format!("SELECT t.id, t.kind, t.amount FROM {table} t WHERE {test}"),
        })
    }

    /// A condition outside a subquery, which the plain reading cannot move into it.
    fn report(&mut self, table: Table) -> Piece {
        self.note("report");
        self.traits.looks.push(table);
        let column = self.form.pick(&["kind", "label"]);
        let value = if column == "kind" { self.small().to_string() } else { self.label().into() };
        let (inner, tells_spellings_apart) = match self.form.between(0..=4) {
            0 => (format!("SELECT {column}, sum(amount) AS n FROM {table} GROUP BY {column}"), false),
            1 => (
                format!("SELECT DISTINCT ON ({column}) {column}, id AS n FROM {table} ORDER BY {column}, id"),
                true,
            ),
            2 => (
                format!("SELECT {column}, rank() OVER (PARTITION BY {column} ORDER BY id) AS n FROM {table}"),
                true,
            ),
            3 => (format!("SELECT {column}, sum(amount) OVER (PARTITION BY kind) AS n FROM {table}"), true),
            _ => (
                format!("SELECT {column}, amount AS n FROM {table} UNION SELECT {column}, id FROM {JOBS}"),
                false,
            ),
        };
        let test = match self.form.between(0..=3) {
            0 if tells_spellings_apart => format!("{column}::text = '{value}'"),
            1 => format!("{column} <> '{value}'"),
            2 => format!("{column} = '{value}' OR n = {}", self.small()),
            _ => format!("{column} = '{value}'"),
        };
        query(format!("SELECT n FROM ({inner}{}) r WHERE {test}", either("", " OFFSET 0")))
    }

    pub fn locking_clause(&mut self) -> (&'static str, Mode) {
        self.form.pick(&LOCKS)
    }

    fn lock(&mut self, table: Table) -> Piece {
        let (Condition { text: test, key }, (clause, mode)) = (self.condition(table), self.locking_clause());
        self.note(if mode >= Mode::NoKeyUpdate { "exclusive lock" } else { "shared lock" });
        self.holds(table, key, mode, "SELECT 1");
        let columns = self.form.pick(&["t.id", "t.id, t.kind, t.amount"]);
        query(match self.form.between(0..=7) {
            0 => {
                self.note("nowait");
                self.traits.waits_not_for = Some((table, key));
                format!("SELECT {columns} FROM {table} t WHERE {test} {clause} NOWAIT")
            }
            1 => format!("SELECT {columns} FROM {table} t WHERE {test} ORDER BY t.id LIMIT 2 {clause}"),
            2 => {
                let other = self.joined(table);
                format!(
                    "SELECT {columns}, j.amount FROM {table} t JOIN {other} j ON j.id = t.kind WHERE {test} {clause} OF t"
                )
            }
            _ => format!("SELECT {columns} FROM {table} t WHERE {test} {clause}"),
        })
    }

    fn advisory_lock(&mut self) -> Piece {
        self.note("advisory lock");
        let (suffix, mode) =
            self.form.pick(&[("", Mode::Update), ("", Mode::Update), ("_shared", Mode::Share)]);
        let key = self.key(COUNTERS);
        self.holds(ADVISORY, Some(key), mode, "SELECT 1");
        query(format!("SELECT pg_advisory_xact_lock{suffix}({key})"))
    }

    fn delta(&mut self, table: Table) -> Piece {
        self.note("delta");
        let (Condition { text: test, key }, amount) = (self.condition(table), self.small());
        self.holds(table, key, Mode::NoKeyUpdate, "UPDATE 1");
        let text = match self.form.between(0..=6) {
            0 => format!("UPDATE {table} t SET amount = t.amount - {amount} WHERE {test}"),
            1 => format!(
                "UPDATE {table} t SET amount = t.amount - {amount} WHERE {test} AND t.amount >= {amount}"
            ),
            2 => {
                let other = self.joined(table);
                format!(
                    "UPDATE {table} t SET amount = t.amount + j.amount FROM {other} j WHERE j.id = t.kind AND {test}"
                )
            }
            _ => format!("UPDATE {table} t SET amount = t.amount + {amount} WHERE {test}"),
        };
        self.returning(text)
    }

    fn update(&mut self, table: Table) -> Piece {
        self.note("update");
        let Condition { text: test, key } = self.condition(table);
        self.holds(table, key, Mode::NoKeyUpdate, "UPDATE 1");
        let assignment = match self.form.between(0..=9) {
            0..=2 if self.taste.has_wide_rows => {
                self.note("wide rows");
                format!("pad = repeat('x', {})", 1500 * self.small())
            }
            3 if key.is_some() && table != COUNTERS => {
                self.note("new key");
                self.involves_relatives(table);
                self.traits.reach.push((table, None));
                self.traits.looks.push(table);
                format!("id = {}", self.new_key(table))
            }
            4 if key.is_some() => {
                self.traits.reach.push((table, None));
                format!("code = {}", self.new_key(table))
            }
            5 if self.form.percent(60) => format!("label = '{}'", self.label()),
            5 | 8 => format!("{} = NULL", self.form.pick(&["kind", "kind", "amount", "label"])),
            6 => format!("amount = (SELECT count(*) FROM {} o WHERE o.kind = t.id)", self.joined(table)),
            7 => format!("amount = (t.amount * 2 + {}) % 11", self.small()),
            _ => {
                if table == ITEMS {
                    self.involves_relatives(table);
                }
                format!("kind = {}", self.small())
            }
        };
        self.returning(format!("UPDATE {table} t SET {assignment} WHERE {test}"))
    }

    fn delete(&mut self, table: Table) -> Piece {
        self.note("delete");
        let Condition { text: test, key } = self.condition(table);
        self.holds(table, key, Mode::Update, "DELETE 1");
        self.involves_relatives(table);
        let text = match self.form.percent(15) {
            true => {
                format!("DELETE FROM {table} t USING {} j WHERE j.id = t.kind AND {test}", self.joined(table))
            }
            false => format!("DELETE FROM {table} t WHERE {test}"),
        };
        self.returning(text)
    }

    /// For the columns of [`Author::insertion`]. Also gives its kind.
    fn new_row(&mut self, table: Table, key: i32) -> (String, i32) {
        self.traits.looks.push(table);
        self.traits.new_keys.push((table, key));
        if table == ITEMS {
            self.involves_relatives(table);
        }
        let (kind, amount, label) = (self.key(ACCOUNTS), self.small(), self.label());
        let code = if self.form.percent(50) { self.new_key(table).to_string() } else { "NULL".into() };
        (format!("{key}, {kind}, {amount}, '{label}', {code}, {}", self.mark), kind)
    }

    fn insertion(table: Table) -> String {
        format!("INSERT INTO {table} AS t (id, kind, amount, label, code, mark)")
    }

    fn insert(&mut self, table: Table) -> Piece {
        self.note("insert");
        let (key, insertion) = (self.new_key(table), Author::insertion(table));
        let (row, kind) = self.new_row(table, key);
        let text = match self.form.between(0..=4) {
            0 => format!(
                "{insertion} SELECT {row} WHERE (SELECT count(*) FROM {table} WHERE kind = {kind}) < {}",
                {
                    self.traits.looks.push(table);
                    self.taste.rows / 3 + self.small()
                }
            ),
            1 => {
                self.note("insert from a query");
                self.traits.reach.push((table, None));
                let (other, first) = (self.table_but(table), 100 * self.small());
                let (test, mark) = (self.search(other), &self.mark);
                let rest = self.form.pick(&["", " ON CONFLICT (id) DO NOTHING"]);
                return command(format!(
                    "{insertion} SELECT t.id % 100 + {first}, t.kind, t.amount, t.label, NULL, {mark} FROM {other} t WHERE t.id < 100 AND {test}{rest}"
                ));
            }
            _ => format!("{insertion} VALUES ({row})"),
        };
        if table == ITEMS {
            self.holds(ACCOUNTS, Some(kind), Mode::Parent, "INSERT 0 1");
        }
        self.returning(text)
    }

    fn upsert(&mut self, table: Table) -> Piece {
        self.note("upsert");
        let key = if self.form.percent(60) { self.key(table) } else { self.new_key(table) };
        let (row, _) = self.new_row(table, key);
        self.traits.reach.push((table, Some(key)));
        let action = match self.form.between(0..=4) {
            0 => "NOTHING".into(),
            1 => format!("UPDATE SET kind = excluded.kind WHERE t.amount > {}", 2 * self.small()),
            2 => "UPDATE SET label = excluded.label".into(),
            _ => "UPDATE SET amount = t.amount + excluded.amount".to_owned(),
        };
        if action != "NOTHING" {
            self.holds(table, Some(key), Mode::NoKeyUpdate, "INSERT 0 0");
            self.holds(table, Some(key), Mode::NoKeyUpdate, "INSERT 0 1");
        }
        self.returning(format!("{} VALUES ({row}) ON CONFLICT (id) DO {action}", Author::insertion(table)))
    }

    fn merge(&mut self, table: Table) -> Piece {
        self.note("merge");
        self.involves_relatives(table);
        self.traits.reach.push((table, None));
        self.traits.looks.extend([table, table]);
        let source = match self.form.percent(50) {
            true => format!("(VALUES ({}, {})) s (id, amount)", self.new_key(table), self.small()),
            false => {
                format!("(SELECT id, amount FROM {} WHERE kind = {}) s", self.joined(table), self.small())
            }
        };
        let removal = self.form.pick(&["", "WHEN MATCHED AND t.amount > 4 THEN DELETE "]);
        command(format!(
            "MERGE INTO {table} t USING {source} ON t.id = s.id {removal}WHEN MATCHED THEN UPDATE SET amount = t.amount + s.amount \
             WHEN NOT MATCHED THEN INSERT (id, kind, amount, mark) VALUES (s.id, 1, s.amount, {})",
            self.mark
        ))
    }

    fn draw(&mut self, table: Table) -> Piece {
        self.note("draw");
        let mark = self.mark.clone();
        match self.form.between(0..=6) {
            0 => command(format!(
                "INSERT INTO {ENTRIES} (mark) SELECT {mark} FROM {table} t WHERE {}",
                self.condition(table).text
            )),
            1 => command(format!("INSERT INTO {ENTRIES} (mark) VALUES ({mark}), ({mark})")),
            _ => {
                self.traits.proof_of_draw = Some("INSERT 0 1".into());
                command(format!("INSERT INTO {ENTRIES} (mark) VALUES ({mark})"))
            }
        }
    }
}
