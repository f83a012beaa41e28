//! What a scene's schema has beyond its tables, and the changes of schema that are made while it runs.
//!
//! Invariant: such a change alters no statement's answer, but for the errors of an [extra](EXTRA) constraint.
//! So the reference need not make it, and an [audit](Audit) judges what it has built.

use simulator::Dice;

use super::scene::{
    ACCOUNTS, Addition, Audit, COUNTERS, ENTRIES, EXTRA, ITEMS, JOBS, Kind, Step, Table, either,
};
use super::scene::{Line, Traits};
use super::tables::TRIGGERS_COUNTER;

/// Something that an indexed function may depend on.
#[derive(Clone, Copy)]
pub struct Foundation {
    definition: &'static str,
    /// An expression of `word`.
    usage: &'static str,
    may_fail: bool,
    changes: &'static [&'static str],
}

pub const FOUNDATIONS: [Foundation; 4] = [
    Foundation {
        definition: "CREATE FUNCTION helper(word text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(word)'",
        usage: "helper(word)",
        may_fail: false,
        changes: &[
            "CREATE OR REPLACE FUNCTION helper(word text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper(word)'",
            "CREATE OR REPLACE FUNCTION helper(word text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN left(word, 1); END'",
        ],
    },
    Foundation {
        definition: "CREATE TYPE mood AS ENUM ('ann', 'jobs')",
        usage: "word::mood::text",
        may_fail: true,
        changes: &["ALTER TYPE mood ADD VALUE 'held'", "ALTER TYPE mood RENAME VALUE 'ann' TO 'Ann'"],
    },
    Foundation {
        definition: "CREATE DOMAIN brief AS text CONSTRAINT is_brief CHECK (length(VALUE) < 4)",
        usage: "word::brief::text",
        may_fail: true,
        changes: &[
            "ALTER DOMAIN brief DROP CONSTRAINT is_brief",
            "ALTER DOMAIN brief ADD CHECK (VALUE <> 'ann')",
        ],
    },
    Foundation {
        definition: "CREATE TEXT SEARCH CONFIGURATION words (COPY = english)",
        usage: "to_tsvector('words', word)::text",
        may_fail: false,
        changes: &[
            "ALTER TEXT SEARCH CONFIGURATION words ALTER MAPPING FOR asciiword WITH simple",
            "ALTER TEXT SEARCH CONFIGURATION words DROP MAPPING FOR uint",
        ],
    },
];

#[derive(Clone, Copy, PartialEq)]
pub enum Migration {
    Index,
    Foundation,
    Constraint,
    Rewrite,
    Upkeep,
}

pub const MIGRATIONS: [Migration; 6] = {
    use Migration::*;
    [Index, Index, Foundation, Constraint, Rewrite, Upkeep]
};

pub struct Architect<'a> {
    pub dice: Dice,
    pub tables: &'a [Table],
    /// If present, many of the scene's indexes are on a function that depends on it.
    pub foundation: Option<Foundation>,
    pub indexes: Vec<String>,
    pub migrations: u32,
}

/// Only the tested reading has it.
fn tested(text: &str) -> String {
    either(text, "")
}

impl Architect<'_> {
    pub fn additions(&mut self) -> Vec<Addition> {
        let mut all = Vec::new();
        for _ in 0..self.dice.pick(&[0, 0, 0, 1, 1, 2]) {
            let (mut definitions, create, audit) = self.index("");
            definitions.push(tested(&create));
            all.push(Addition { kind: Kind::Index, definitions, audit: Some(audit) });
        }
        let mut add_constraint = |kind, (name, definition, breaches): (String, String, String)| {
            all.push(Addition {
                kind,
                definitions: vec![definition],
                audit: Some(Audit::Constraint { name, breaches }),
            })
        };
        let table = self.dice.pick(self.tables);
        if self.dice.percent(35) {
            add_constraint(Kind::Check, check("stocked", table, "amount >= 0", ""));
        }
        if self.dice.percent(30) {
            let constraint = if self.dice.percent(60) { unique } else { exclusion };
            add_constraint(Kind::Unique, constraint("one_code", table));
        }
        if self.dice.percent(if self.tables.contains(&ITEMS) { 60 } else { 10 }) {
            let actions =
                ["", " ON DELETE CASCADE ON UPDATE CASCADE", " ON DELETE SET NULL", " INITIALLY DEFERRED"];
            let action = self.dice.pick(&actions);
            let kind = if action.contains("DEFERRED") { Kind::DeferredKey } else { Kind::ForeignKey };
            add_constraint(kind, foreign_key("owned", ITEMS, action));
        }
        let table = self.dice.pick(self.tables);
        let mut add = |kind, definitions| all.push(Addition { kind, definitions, audit: None });
        if self.dice.percent(20) && table != COUNTERS {
            add(Kind::Trigger, self.trigger(table));
        }
        if self.dice.percent(12) && table != COUNTERS {
            let rule = self.dice.pick(&["USING (kind <> 2)", "USING (amount < 5) WITH CHECK (true)"]);
            let enable = format!("ALTER TABLE {table} ENABLE ROW LEVEL SECURITY");
            add(Kind::Policy, vec![enable, format!("CREATE POLICY few ON {table} {rule}")]);
        }
        if self.dice.percent(5) {
            add(Kind::CachedSequence, vec![format!("ALTER SEQUENCE {ENTRIES}_id_seq CACHE 4")]);
        }
        all
    }

    fn trigger(&mut self, table: Table) -> Vec<String> {
        let count = format!("UPDATE {COUNTERS} SET amount = amount + 1 WHERE id = {TRIGGERS_COUNTER};");
        let log = format!("INSERT INTO {ENTRIES} (mark) VALUES (0);");
        let work = self.dice.pick(&[count.clone(), log.clone(), format!("{count} {log}")]);
        let (time, level, body) = match self.dice.between(0..=5) {
            0 => ("BEFORE UPDATE", "ROW", "IF NEW.amount > 5 THEN RETURN NULL; END IF; RETURN NEW;".into()),
            1 => ("BEFORE UPDATE", "ROW", format!("{work} RETURN NEW;")),
            2 => ("BEFORE DELETE", "ROW", format!("{work} RETURN OLD;")),
            3 => ("AFTER UPDATE OR DELETE", "STATEMENT", format!("{work} RETURN NULL;")),
            _ => ("AFTER INSERT OR UPDATE OR DELETE", "ROW", format!("{work} RETURN NULL;")),
        };
        vec![
            format!("CREATE FUNCTION react() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body} END $$"),
            format!("CREATE TRIGGER react {time} ON {table} FOR EACH {level} EXECUTE FUNCTION react()"),
        ]
    }

    /// What it needs, its statement and its audit.
    fn index(&mut self, manner: &str) -> (Vec<String>, String, Audit) {
        let (table, name) = (self.dice.pick(self.tables), format!("index_{}", self.indexes.len()));
        self.indexes.push(name.clone());
        let (mut definitions, mut predicate, mut rest) = (Vec::new(), "true", "");
        let expression = match self.foundation.filter(|_| self.dice.percent(70)) {
            Some(Foundation { definition, usage, may_fail, .. }) => {
                let body = match if may_fail { 0 } else { self.dice.between(0..=3) } {
                    0 => format!(
                        "LANGUAGE plpgsql AS $$ BEGIN RETURN {usage}; EXCEPTION WHEN others THEN RETURN 'other'; END $$"
                    ),
                    1 => format!("LANGUAGE plpgsql AS $$ BEGIN RETURN {usage}; END $$"),
                    2 => format!("LANGUAGE sql AS $$ SELECT {usage} $$"),
                    _ => format!("RETURN {usage}"),
                };
                let function = format!("CREATE FUNCTION of_{name}(word text) RETURNS text IMMUTABLE {body}");
                definitions = vec![tested(definition), tested(&function)];
                format!("of_{name}(label::text)")
            }
            None => {
                predicate = self.dice.pick(&["true", "true", "true", "true", "true", "amount >= 3"]);
                rest = self.dice.pick(&["", "", "", " INCLUDE (amount)"]);
                self.dice
                    .pick(&[
                        "kind",
                        "kind",
                        "kind",
                        "kind",
                        "kind",
                        "kind",
                        "amount",
                        "label",
                        "lower(label::text)",
                    ])
                    .into()
            }
        };
        let partial = if predicate == "true" { String::new() } else { format!(" WHERE {predicate}") };
        let create = format!("CREATE INDEX{manner} {name} ON {table} ({expression}){rest}{partial}");
        (definitions, create, Audit::Index { table, expression, predicate: predicate.into() })
    }

    /// The steps of one migration, each of which may be a transaction of its own.
    pub fn steps(&mut self, migration: Migration) -> Vec<Step> {
        self.migrations += 1;
        let (table, number) = (self.dice.pick(self.tables), self.migrations);
        let (mut definitions, mut audit) = (Vec::new(), None);
        let (part, texts) = match (migration, self.foundation) {
            (Migration::Foundation, Some(Foundation { definition, changes, .. })) => {
                definitions.push(tested(definition));
                ("changed function", vec![self.dice.pick(changes).to_owned()])
            }
            (Migration::Index | Migration::Foundation, _) => {
                let manner = self.dice.pick(&["", " CONCURRENTLY"]);
                let (needed, create, of_index) = self.index(manner);
                (definitions, audit) = (needed, Some(of_index));
                let removal = self.indexes.last().map(|name| format!("DROP INDEX{manner} {name}"));
                ("new index", [create].into_iter().chain(removal.filter(|_| self.dice.percent(80))).collect())
            }
            (Migration::Constraint, _) if self.dice.percent(25) => {
                let name = format!("{EXTRA}{number}");
                let function =
                    |limit| format!("FUNCTION {name}(n int) RETURNS bool IMMUTABLE RETURN n < {limit}");
                definitions.push(tested(&format!("CREATE {}", function(1000))));
                let replace = format!("CREATE OR REPLACE {}", function(7));
                let (name, add, breaches) = check(&name, table, &format!("{name}(amount)"), " NOT VALID");
                let validate = format!("ALTER TABLE {table} VALIDATE CONSTRAINT {name}");
                audit = Some(Audit::Constraint { name, breaches });
                ("stricter check", vec![add, replace, validate])
            }
            (Migration::Constraint, _) => {
                let (name, validity) = (format!("{EXTRA}{number}"), self.dice.pick(&["", " NOT VALID"]));
                let (name, add, breaches) = match self.dice.between(0..=2) {
                    0 => check(&name, table, "amount < 6", validity),
                    1 => unique(&name, table),
                    _ => foreign_key(&name, JOBS, validity),
                };
                let owner = add.split(' ').nth(2).unwrap_or(table);
                let validate = add
                    .ends_with("NOT VALID")
                    .then(|| format!("ALTER TABLE {owner} VALIDATE CONSTRAINT {name}"));
                audit = Some(Audit::Constraint { name, breaches });
                ("new constraint", [add].into_iter().chain(validate).collect())
            }
            (Migration::Rewrite, _) => {
                let change = match self.dice.between(0..=3) {
                    0 => format!("ADD COLUMN added_{number} int DEFAULT 5"),
                    1 => format!("ADD COLUMN added_{number} float8 DEFAULT random()"),
                    2 => "ALTER COLUMN mark TYPE bigint".into(),
                    _ => "ALTER COLUMN code TYPE int USING code + 0".into(),
                };
                ("rewrite", vec![format!("ALTER TABLE {table} {change}")])
            }
            (Migration::Upkeep, _) => {
                let manner = self.dice.pick(&["", " CONCURRENTLY"]);
                let text = match (self.dice.between(0..=3), self.dice.pick_any(&self.indexes)) {
                    (0 | 1, Some(index)) => format!("DROP INDEX{manner} {index}"),
                    (2, Some(index)) => format!("REINDEX INDEX{manner} {index}"),
                    (0, None) => format!("COMMENT ON TABLE {table} IS 'busy'"),
                    _ => format!("ANALYZE {table}"),
                };
                ("upkeep", vec![text])
            }
        };
        let step = |text: String| Step {
            mark: 0,
            traits: Traits {
                parts: vec![part],
                changes_schema: true,
                // A function that is replaced after its check was validated may rightly reject old rows.
                needs_no_block: text.contains("CONCURRENTLY") || part == "stricter check",
                ..Traits::default()
            },
            lines: vec![Line { text: tested(&text), ..Line::default() }],
            definitions: definitions.clone(),
            audit: audit.clone(),
        };
        texts.into_iter().map(step).collect()
    }
}

/// A constraint's name, the statement that adds it, and a query of the rows that break it.
type Constraint = (String, String, String);

fn check(name: &str, table: Table, test: &str, rest: &str) -> Constraint {
    let add = format!("ALTER TABLE {table} ADD CONSTRAINT {name} CHECK ({test}){rest}");
    (name.into(), add, format!("SELECT id FROM {table} WHERE (NOT ({test}))::text = 'true'"))
}

fn unique(name: &str, table: Table) -> Constraint {
    let add = format!("ALTER TABLE {table} ADD CONSTRAINT {name} UNIQUE (code)");
    (name.into(), add, format!("SELECT code + 0 FROM {table} GROUP BY 1 HAVING count(code) > 1"))
}

fn exclusion(name: &str, table: Table) -> Constraint {
    let rule = "EXCLUDE USING gist (int4range(code, code + 1) WITH &&) WHERE (code IS NOT NULL)";
    (name.into(), format!("ALTER TABLE {table} ADD CONSTRAINT {name} {rule}"), unique(name, table).2)
}

fn foreign_key(name: &str, child: Table, rest: &str) -> Constraint {
    let add =
        format!("ALTER TABLE {child} ADD CONSTRAINT {name} FOREIGN KEY (kind) REFERENCES {ACCOUNTS}{rest}");
    (
        name.into(),
        add,
        format!(
            "SELECT mark FROM {child} WHERE kind + 0 NOT IN (SELECT id + 0 FROM {ACCOUNTS}) AND kind > 0"
        ),
    )
}
