//! A scene's tables, and their rows as the judge holds them.

use std::collections::BTreeMap;

use super::scene::{CLERK, COUNTERS, ENTRIES, ITEMS, Reading, Scene, Schema, TABLES, Table};
use crate::reply::Event;

pub const LABELS: [&str; 6] = ["ann", "Ann", "held", "7", "jobs", "singing"];
/// Only triggers write this row of the counters.
pub const TRIGGERS_COUNTER: i32 = 9;
const COLUMNS: &str = "id, kind, amount, label, code, mark, pad";

pub type Key = (Table, i32);

#[derive(Clone, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct State {
    /// Each is written as for `VALUES`.
    pub rows: BTreeMap<Key, String>,
    /// The mark of each entry, in order. Their ids depend on what has been rolled back, so they are judged apart.
    pub entries: Vec<i32>,
}

/// What a transaction has done to a state.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Changes {
    pub rows: BTreeMap<Key, Option<String>>,
    pub entries: Vec<i32>,
}

/// A scan of a table asks storage about each of 256 buckets. The judge reads the reference's tables so often that
/// they have a constant column, whose index has all rows in one bucket. No statement of a scene names it.
fn all_rows(table: Table, reading: Reading) -> String {
    if reading == Reading::Plain { format!("{table} WHERE shelf = 0") } else { table.into() }
}

/// The statements that create a scene's objects.
pub fn definitions(scene: &Scene, reading: Reading) -> Vec<String> {
    let Schema { has_citext, partitioned, additions, .. } = &scene.schema;
    let mut all = Vec::from_iter(has_citext.then(|| "CREATE EXTENSION citext".to_owned()));
    let label = if *has_citext { "citext" } else { "text" };
    for table in TABLES {
        let columns =
            format!("id int PRIMARY KEY, kind int, amount int, label {label}, code int, mark int, pad text");
        if *partitioned == Some(table) && reading == Reading::Tested {
            all.push(format!("CREATE TABLE {table} ({columns}) PARTITION BY RANGE (id)"));
            all.push(format!(
                "CREATE TABLE {table}_low PARTITION OF {table} FOR VALUES FROM (MINVALUE) TO (3)"
            ));
            all.push(format!(
                "CREATE TABLE {table}_high PARTITION OF {table} FOR VALUES FROM (3) TO (MAXVALUE)"
            ));
        } else {
            all.push(format!("CREATE TABLE {table} ({columns})"));
        }
    }
    all.push(format!("CREATE TABLE {ENTRIES} (id bigserial PRIMARY KEY, mark int)"));
    for table in TABLES.into_iter().chain([ENTRIES]).filter(|_| reading == Reading::Plain) {
        all.push(format!(
            "ALTER TABLE {table} ADD shelf int NOT NULL DEFAULT 0; CREATE INDEX ON {table} (shelf)"
        ));
    }
    let of_additions = additions.iter().flat_map(|it| &it.definitions);
    for text in of_additions.chain(scene.steps().flat_map(|it| &it.definitions)).map(|it| reading.of(it)) {
        if !text.is_empty() && !all.contains(&text) {
            all.push(text);
        }
    }
    if scene.clients.iter().any(|it| it.is_clerk) {
        all.push(format!("CREATE USER {CLERK}"));
        all.push(format!("GRANT ALL ON ALL TABLES IN SCHEMA public TO {CLERK}"));
        all.push(format!("GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO {CLERK}"));
    }
    all
}

impl State {
    pub fn first(schema: &Schema) -> State {
        let mut rows = BTreeMap::new();
        for table in TABLES {
            let ids =
                if table == COUNTERS { vec![1, 2, TRIGGERS_COUNTER] } else { (1..=schema.rows).collect() };
            for id in ids {
                let (kind, label) = (1 + (id - 1) % 3, LABELS[(id as usize - 1) % LABELS.len()]);
                let (kind, amount) = (if table == ITEMS { 1 + (id - 1) % 2 } else { kind }, 2 + id % 4);
                rows.insert((table, id), format!("({id}, {kind}, {amount}, '{label}', {id}, 0, NULL)"));
            }
        }
        State { rows, entries: Vec::new() }
    }

    /// The query whose answer [`State::read`] takes.
    pub fn query(reading: Reading) -> String {
        let of = |table| {
            format!(
                "SELECT '{table}', id, kind, amount, label::text, code, mark, length(pad) FROM {}",
                all_rows(table, reading)
            )
        };
        let entries =
            format!("SELECT '{ENTRIES}', id, 0, 0, '', 0, mark, 0 FROM {}", all_rows(ENTRIES, reading));
        format!("{} UNION ALL {entries}", TABLES.map(of).join(" UNION ALL "))
    }

    /// Also gives the id and the mark of each entry. A key that comes twice keeps both rows' values.
    pub fn read(events: &[Event]) -> (State, Vec<(i32, i32)>) {
        let (mut state, mut ids) = (State::default(), Vec::new());
        for event in events {
            let Event::Row(values) = event else { continue };
            let values = Vec::from_iter(values.iter().map(|it| it.as_deref().unwrap_or("NULL")));
            let [table, id, kind, amount, label, code, mark, pad] = values[..] else { continue };
            let number = |text: &str| text.parse::<i32>().unwrap_or(-1);
            let Some(&table) = TABLES.iter().find(|it| **it == table) else {
                ids.push((number(id), number(mark)));
                continue;
            };
            let label = if label == "NULL" { label.into() } else { format!("'{label}'") };
            let pad = if pad == "NULL" { pad.into() } else { format!("repeat('x', {pad})") };
            let row = format!("({id}, {kind}, {amount}, {label}, {code}, {mark}, {pad})");
            state.rows.entry((table, number(id))).or_default().push_str(&row);
        }
        state.entries = ids.iter().map(|it| it.1).collect();
        state.entries.sort_unstable();
        (state, ids)
    }

    /// The statements that fill empty tables with it. What triggers write meanwhile is replaced afterwards.
    pub fn insertions(&self, most_rows: usize, reading: Reading) -> Vec<String> {
        let mut all = Vec::new();
        for table in TABLES {
            let rows = Vec::from_iter(self.rows.iter().filter(|it| it.0.0 == table).map(|it| it.1.as_str()));
            for rows in rows.chunks(most_rows) {
                all.push(format!("INSERT INTO {table} ({COLUMNS}) VALUES {}", rows.join(", ")));
            }
        }
        all.push(format!("DELETE FROM {}", all_rows(ENTRIES, reading)));
        if !self.entries.is_empty() {
            all.push(format!("INSERT INTO {ENTRIES} (mark) SELECT unnest(ARRAY{:?})", self.entries));
        }
        all
    }

    pub fn changes_since(&self, before: &State) -> Changes {
        let keys = self.rows.keys().chain(before.rows.keys());
        let changed = keys.filter(|key| self.rows.get(key) != before.rows.get(key));
        let mut entries = self.entries.clone();
        for mark in &before.entries {
            entries.binary_search(mark).into_iter().for_each(|place| _ = entries.remove(place));
        }
        Changes { rows: changed.map(|key| (*key, self.rows.get(key).cloned())).collect(), entries }
    }

    pub fn with(&self, changes: &Changes) -> State {
        let mut state = self.clone();
        changes.rows.iter().for_each(|(key, row)| state.put(*key, row.as_ref()));
        state.entries.extend(&changes.entries);
        state.entries.sort_unstable();
        state
    }

    pub fn put(&mut self, key: Key, row: Option<&String>) {
        match row {
            Some(row) => self.rows.insert(key, row.clone()),
            None => self.rows.remove(&key),
        };
    }

    /// How it differs from what was `expected`, in words.
    pub fn difference(&self, expected: &State) -> String {
        let show = |row: Option<&String>| row.map_or("no row", String::as_str).to_owned();
        let changes = self.changes_since(expected);
        let mut lines = Vec::from_iter(changes.rows.iter().map(|(key, row)| {
            format!("{} has {}, and not {}", key.0, show(row.as_ref()), show(expected.rows.get(key)))
        }));
        if self.entries != expected.entries {
            lines.push(format!(
                "the entries have the marks {:?}, and not {:?}",
                self.entries, expected.entries
            ));
        }
        lines.join("\n")
    }
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.entries.is_empty()
    }

    pub fn then(&self, later: &Changes) -> Changes {
        let mut all = self.clone();
        all.rows.extend(later.rows.clone());
        all.entries.extend(&later.entries);
        all.entries.sort_unstable();
        all
    }
}
