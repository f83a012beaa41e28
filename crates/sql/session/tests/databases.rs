//! What a database is created with, which is a locale and a template, and its sessions' temporary schemas.

use std::time::Duration;

use crate::support::World;
use crate::support::story::tell;

#[test]
fn a_databases_locale_orders_its_text_and_its_indexes() {
    let mut world = World::new();
    let mut founder = world.connect();
    for (number, options, expected) in [
        (1, "", "B; a10; a9; É; é"),
        (2, "LOCALE 'C'", "B; a10; a9; É; É"),
        (3, "LC_COLLATE 'en_US.UTF-8' LC_CTYPE 'en_US.UTF-8'", "a10; a9; B; É; é"),
        (4, "LOCALE_PROVIDER icu ICU_LOCALE 'en-u-kn-true'", "a9; a10; B; É; é"),
    ] {
        assert_eq!(
            world.ask(&mut founder, &format!("CREATE DATABASE d{number} {options}")),
            "CREATE DATABASE"
        );
        let mut session = world.connect_to(&format!("d{number}"), "ledgerline").unwrap();
        world.ask(
            &mut session,
            "CREATE TABLE t (name text PRIMARY KEY); INSERT INTO t VALUES ('É'), ('a9'), ('B'), ('a10')",
        );
        let ordered = "SELECT name FROM t WHERE name > '' ORDER BY name LIMIT 9";
        let answers = [ordered, "SELECT lower('É')"].map(|query| world.ask(&mut session, query));
        assert_eq!(answers.join("; "), expected, "with {options}");
        let plan = world.ask(&mut session, &format!("EXPLAIN {ordered}"));
        assert!(!plan.contains("Sort"), "with {options}, the index does not give the order: {plan}");
    }
    assert_eq!(world.ask(&mut founder, "CREATE DATABASE other LOCALE 'xx_YY'"), "ERROR 42809");
}

/// Indexes hold these. If they change, so must the version of the format on disk.
#[test]
fn sort_keys_stay_as_they_were_stored() {
    let key = types::Collation::named("de-x-icu").unwrap().sort_key(&"Äb1".into()).unwrap();
    assert_eq!(key.text(), "-/\u{16}\u{3}G\u{98}\u{8}\u{3}Þ\t\u{1}Äb1");
    assert_eq!(types::Collation::from_sort_key(&key), "Äb1".into());
}

/// The catalog stores these names, and any process must be able to read any number of them.
#[test]
fn a_collations_name_means_the_same_however_many_have_been_used() {
    let regions = || ('A'..='Z').flat_map(|first| ('A'..='Z').map(move |second| format!("{first}{second}")));
    let languages =
        types::Collation::listed().filter_map(|name| Some(name.strip_suffix("-x-icu")?.to_owned()));
    let languages = languages.filter(|language| language.len() == 2).take(40);
    let regional =
        languages.flat_map(|language| regions().map(move |region| format!("{language}-{region}-x-icu")));
    let others = ["C.UTF-8", "de_DE.UTF-8", "sr-Latn-RS-x-icu", "de-u-co-phonebk-kf-upper-kn-false-x-icu"];
    for name in regional.chain(types::Collation::listed()).chain(others.map(String::from)) {
        let collation = types::Collation::named(&name).unwrap();
        assert_eq!(collation.name(), name);
        collation.sort_key(&"a".into()).unwrap();
    }
    let key = |name, text: &str| types::Collation::named(name).unwrap().sort_key(&text.into()).unwrap();
    assert!(key("de-u-co-phonebk-x-icu", "äb").text() > key("de-u-co-phonebk-x-icu", "ac").text());
    assert!(key("de-x-icu", "äb").text() < key("de-x-icu", "ac").text());
}

#[test]
fn every_collation_that_has_a_name_can_sort() {
    for language in types::Collation::listed().filter_map(|it| Some(it.strip_suffix("-x-icu")?.to_owned())) {
        for kind in ["compat", "dict", "emoji", "phonebk", "pinyin", "search", "standard", "trad"] {
            if let Ok(collation) = types::Collation::named(&format!("{language}-u-co-{kind}-x-icu")) {
                collation.sort_key(&"a".into()).unwrap();
            }
        }
    }
}

#[test]
fn json_makes_no_vector_with_a_null() {
    let mut world = World::new();
    let mut connection = world.connect();
    for (elements, answer) in [("[1, 2]", "1 2"), ("[1, null]", "ERROR 22P03"), ("[[1], [2]]", "ERROR 22P03")]
    {
        let query = format!("SELECT v FROM json_to_record('{{\"v\": {elements}}}') AS given (v oidvector)");
        assert_eq!(world.ask(&mut connection, &query), answer);
    }
}

#[test]
fn a_copy_of_a_template_has_its_rows_and_rules_and_then_goes_its_own_way() {
    let mut world = World::new();
    let mut founder = world.set_up("CREATE USER clerk; CREATE USER stranger CREATEDB");
    world.ask(&mut founder, "CREATE DATABASE model");
    let mut model = world.connect_to("model", "ledgerline").unwrap();
    let contents = "
        CREATE TYPE mood AS ENUM ('calm', 'loud'); CREATE DOMAIN price AS int CHECK (VALUE > 0);
        CREATE TABLE shows (id serial PRIMARY KEY, name text UNIQUE, moods mood[], cost price);
        CREATE TABLE seats (show int REFERENCES shows, number int); CREATE INDEX ON seats (number);
        CREATE FUNCTION shout(mood) RETURNS text LANGUAGE sql AS 'SELECT upper($1::text)';
        CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO seats SELECT NEW.id, generate_series(1, 300); RETURN NULL; END';
        CREATE TRIGGER fill AFTER INSERT ON shows FOR EACH ROW EXECUTE FUNCTION fill();
        CREATE VIEW bill AS SELECT name, shout(moods[1]) FROM shows; GRANT SELECT ON bill TO clerk;
        CREATE TEMPORARY TABLE scratch (); INSERT INTO shows (name, moods, cost) VALUES ('first', '{loud}', 5)";
    assert!(world.ask(&mut model, contents).ends_with("INSERT 0 1"));
    let mut stranger = world.connect_as("stranger");
    assert_eq!(world.ask(&mut stranger, "CREATE DATABASE stolen TEMPLATE model"), "ERROR 42501");
    assert_eq!(world.ask(&mut founder, "CREATE DATABASE copy TEMPLATE model"), "CREATE DATABASE");
    world.ask(&mut model, "DELETE FROM seats");
    assert_eq!(world.ask(&mut founder, "DROP DATABASE model WITH (FORCE)"), "DROP DATABASE");

    let mut copy = world.connect_to("copy", "ledgerline").unwrap();
    for (statement, answer) in [
        ("INSERT INTO shows (name) VALUES ('second') RETURNING id", "2"),
        ("INSERT INTO shows (name) VALUES ('first')", "ERROR 23505"),
        ("UPDATE shows SET cost = 0", "ERROR 23514"),
        ("DELETE FROM shows WHERE id = 1", "ERROR 23503"),
        ("SELECT sum(show) FROM seats WHERE number = 300", "3"),
        ("SELECT count(*) FROM seats", "600"),
        ("SELECT count(*) FROM pg_class WHERE relname = 'scratch'", "0"),
    ] {
        assert_eq!(world.ask(&mut copy, statement), answer, "{statement}");
    }
    let mut clerk = world.connect_to("copy", "clerk").unwrap();
    assert_eq!(world.ask(&mut clerk, "SELECT shout FROM bill WHERE name = 'first'"), "LOUD");
    assert_eq!(world.ask(&mut clerk, "TABLE shows"), "ERROR 42501");
}

#[test]
fn each_session_has_temporary_tables_of_its_own() {
    tell(
        "CREATE TABLE t AS SELECT 'shared' AS whose; CREATE USER guest; CREATE USER other",
        "a     BEGIN
         guest BEGIN
         a     CREATE TEMPORARY TABLE t AS SELECT 'a' AS whose
         guest CREATE TEMPORARY TABLE t AS SELECT 'guest' AS whose
         a     COMMIT
         guest COMMIT
         a     TABLE t => a
         guest TABLE t => guest
         b     TABLE t => shared
         b     SELECT count(*) FROM information_schema.tables WHERE table_name = 't' => 1
         b     DO $$ DECLARE name text; begin SELECT max(oid::regclass::text) INTO name FROM pg_class WHERE relpersistence = 't'; EXECUTE 'TABLE ' || name; END $$ => ERROR 0A000
         b     REVOKE TEMPORARY ON DATABASE ledgerline FROM PUBLIC
         other CREATE TEMPORARY TABLE t () => ERROR 42501",
    );
}

#[test]
fn temporary_tables_last_as_long_as_their_session_and_its_gateway() {
    const LEFT: &str = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'";
    let mut world = World::new();
    world.bulk_sizes.lease = Duration::from_secs(2);
    let mut observer = world.set_up("CREATE TABLE t AS SELECT 'shared'");
    let (mut cut_off, mut leaving) = (world.connect(), observer.neighbour());
    for session in [&mut cut_off, &mut leaving] {
        world.ask(session, "CREATE TEMPORARY TABLE t AS SELECT 'own'");
    }
    world.tidy(&[&observer, &cut_off], 10);
    assert_eq!(world.ask(&mut observer, LEFT), "2", "leases are renewed");
    drop(leaving);
    world.tidy(&[&observer, &cut_off], 1);
    assert_eq!(world.ask(&mut observer, LEFT), "1");
    world.tidy(&[&observer], 10);
    assert_eq!(world.ask(&mut observer, LEFT), "0");
    assert_eq!(
        world.ask(&mut cut_off, "TABLE t"),
        "ERROR 55000",
        "the name must not change its meaning unasked"
    );
    world.ask(&mut cut_off, "DISCARD TEMP");
    assert_eq!(world.ask(&mut cut_off, "TABLE t"), "shared");
}

#[test]
fn a_databases_locale_orders_the_strings_within_jsonb() {
    let mut world = World::new();
    world.set_up("CREATE DATABASE english LOCALE_PROVIDER icu ICU_LOCALE 'en'");
    let mut session = world.connect_to("english", "ledgerline").unwrap();
    world.ask(
        &mut session,
        r#"CREATE TABLE t (id int, body jsonb PRIMARY KEY);
        INSERT INTO t VALUES (1, '"a"'), (2, '"B"'), (3, '7'), (4, '["b"]'), (5, '["C"]'), (6, '{"a": "b"}'),
            (7, '{"a": "C"}'), (8, '{"B": 1}'), (9, '{"z": 1, "aa": 2}'), (10, '{"Z": 1, "aa": 1}')"#,
    );
    for (query, answer) in [
        ("SELECT id FROM t ORDER BY body LIMIT 20", "1; 2; 3; 4; 5; 6; 7; 8; 9; 10"),
        ("SELECT array_agg(id ORDER BY ARRAY[body] DESC) FROM t", "{10,9,8,7,6,5,4,3,2,1}"),
        ("SELECT array_agg(id ORDER BY ROW(body)) FROM t", "{1,2,3,4,5,6,7,8,9,10}"),
        (r#"SELECT id FROM t WHERE body < '"b"'"#, "1"),
        (r#"SELECT id FROM t WHERE body = '"B"'"#, "2"),
        (r#"SELECT greatest('"a"'::jsonb, '"B"')"#, r#""B""#),
    ] {
        assert_eq!(world.ask(&mut session, query), answer, "{query}");
    }
}
