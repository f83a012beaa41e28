//! Random statements of several writes do with deltas just what they do without.
//!
//! With `--nocapture` it prints them as stories, which can be recorded on PostgreSQL.

use simulator::Dice;

use crate::support::World;

const SEEDS: u64 = 12;
const STATEMENTS_FOR_A_SEED: usize = 25;

/// `{extra}` is a further condition on each counter.
const SCHEMA: &str = "
    CREATE TABLE a (id int PRIMARY KEY, n int CHECK (n >= 0 {extra}), m int, at date);
    CREATE TABLE b (id int PRIMARY KEY, n int CHECK (n >= 0 {extra}), m int REFERENCES a ON DELETE CASCADE, at date);
    CREATE TABLE c (id int PRIMARY KEY, n int CHECK (n >= 0 {extra}), m int, at date) PARTITION BY RANGE (id);
    CREATE TABLE c1 PARTITION OF c FOR VALUES FROM (0) TO (3); CREATE TABLE c2 PARTITION OF c FOR VALUES FROM (3) TO (99);
    CREATE TABLE log (id serial PRIMARY KEY, n int, m int);
    CREATE TABLE lines (n int, m int);
    CREATE FUNCTION give() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE a SET n = n + 1 WHERE id = NEW.m; RETURN NEW; END';
    CREATE TRIGGER give AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION give();
    INSERT INTO a SELECT i, 2 * i, i FROM generate_series(1, 4) i; INSERT INTO b TABLE a; INSERT INTO c TABLE a";

const CONTENTS: &str = "SELECT 'a', id, n, m, at FROM a UNION ALL SELECT 'b', * FROM b UNION ALL SELECT 'c', * FROM c \
    UNION ALL SELECT 'log', max(id), sum(n)::int, sum(m)::int, NULL FROM log ORDER BY 1, 2";

/// A write or a lock that returns the columns `k` and `v`. It may read one of the `earlier` ones.
fn part(dice: &mut Dice, earlier: u64) -> String {
    let table = dice.pick(&["a", "a", "a", "b", "b", "c", "c1"]);
    let (id, amount) = (dice.between(1..=4), dice.between(1..=3));
    let source = (earlier > 0 && dice.percent(67)).then(|| format!("w{}", dice.number() % earlier));
    let rows = match (&source, dice.number() % 3) {
        (Some(source), 0) => format!("WHERE t.id IN (SELECT k FROM {source})"),
        (Some(source), _) => format!("FROM {source} WHERE t.id = k"),
        (None, 0) => format!("WHERE t.id >= {id}"),
        (None, _) => format!("WHERE t.id = {id}"),
    };
    let values = source.map_or(format!("VALUES ({id}, {amount})"), |it| format!("SELECT k, k FROM {it}"));
    let returning = format!("RETURNING t.id AS k, {} AS v", dice.pick(&["t.n", "t.n", "t.m", "t.id + 1"]));
    let guard = if dice.percent(50) { format!("AND t.n >= {amount}") } else { String::new() };
    let stamp = dice.pick(&["", "", ", at = '2027-01-01'"]);
    match dice.number() % 16 {
        0..5 => format!("UPDATE {table} t SET n = n - {amount}{stamp} {rows} {guard} {returning}"),
        5..8 => format!("UPDATE {table} t SET n = n + {amount}{stamp} {rows} {returning}"),
        8 => format!("UPDATE {table} t SET n = {amount} {rows} {guard} {returning}"),
        9 => format!("DELETE FROM {table} t WHERE id = {id} {returning}"),
        10 => format!("INSERT INTO {table} AS t VALUES ({id}, 5, {id}) {returning}"),
        11 | 12 => format!(
            "INSERT INTO {table} AS t (id, n) {values} ON CONFLICT (id) DO UPDATE SET n = t.n + 2 {returning}"
        ),
        13 => format!("INSERT INTO log (m, n) {values} RETURNING m AS k, n AS v"),
        14 => format!("INSERT INTO lines (m, n) {values} RETURNING m AS k, n AS v"),
        _ => format!("SELECT id AS k, m AS v FROM {table} WHERE id = {id} FOR UPDATE"),
    }
}

fn statement(dice: &mut Dice) -> String {
    let count = dice.between(1..=3);
    let parts = Vec::from_iter((0..count).map(|place| format!("w{place} AS ({})", part(dice, place))));
    let read = dice.number() % count;
    let main = match dice.number() % 5 {
        0 => format!("SELECT k FROM w{read} ORDER BY 1"),
        1 => format!("SELECT k, v FROM w{read} ORDER BY 1, 2"),
        _ => part(dice, count).replace(", t.n AS v", ""),
    };
    format!("WITH {} {main}", parts.join(", "))
}

#[test]
fn random_statements_do_the_same_with_deltas_as_without() {
    let mut with_deltas = 0;
    for seed in 0..SEEDS {
        let (mut dice, mut worlds) = (Dice::new(seed), [World::new(), World::new()]);
        // No bound of a delta can express the second table's constraint.
        let [plain, hampered] = ["", "AND n <> -1"].map(|extra| SCHEMA.replace("{extra}", extra));
        let mut sessions = [worlds[0].set_up(&plain), worlds[1].set_up(&hampered)];
        println!("\n=== seed_{seed}\n{};", plain.trim());
        let mut ask = |text: &str| [0, 1].map(|side| worlds[side].ask(&mut sessions[side], text));
        for _ in 0..STATEMENTS_FOR_A_SEED {
            let statement = statement(&mut dice);
            let [has_deltas, has_them_too] =
                ask(&format!("EXPLAIN {statement}")).map(|it| it.contains("Deltas"));
            assert!(!has_them_too, "{statement}");
            with_deltas += usize::from(has_deltas);
            let text = match dice.number() % 3 {
                0 => format!(
                    "DO $$ DECLARE r record; BEGIN FOR r IN {statement} LOOP END LOOP; \
                     EXCEPTION WHEN check_violation THEN INSERT INTO log (n) VALUES (100); END $$"
                ),
                _ => statement,
            };
            for text in [&text, CONTENTS] {
                println!("{text};");
                let [answer, expected] = ask(text);
                assert_eq!(answer, expected, "seed {seed}: {text}");
            }
        }
    }
    assert!(with_deltas > SEEDS as usize * STATEMENTS_FOR_A_SEED / 3, "only {with_deltas} had deltas");
}
