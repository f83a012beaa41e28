//! What becomes of SQL that has the rules of 0.4.0. A mark stores a definition with those rules, as that release did.

use crate::support::World;

#[test]
fn an_old_index_means_what_it_says_once_it_is_copied_or_rebuilt() {
    let mut world = World::new();
    world.set_up(
        "CREATE TABLE fees (event int, rate real, usual real) PARTITION BY LIST (event);
         CREATE TABLE rebuilt PARTITION OF fees FOR VALUES IN (1);
         CREATE TABLE untouched PARTITION OF fees FOR VALUES IN (2)",
    );
    // The last adopts the others, as in a dump.
    for table in ["rebuilt", "untouched", "fees"] {
        world.set_up(&format!(
            "CREATE UNIQUE INDEX ON {table} (event) WHERE ledgerline.as_in_0_4(rate IN (1.1, 2.2, usual))"
        ));
    }
    let mut owner = world.set_up(
        "REINDEX TABLE rebuilt; CREATE TABLE part PARTITION OF fees FOR VALUES IN (3);
         CREATE TABLE alike (LIKE fees INCLUDING ALL)",
    );
    let answers = [("rebuilt", 1), ("untouched", 2), ("part", 3), ("alike", 4)].map(|(table, event)| {
        world.ask(&mut owner, &format!("INSERT INTO {table} VALUES ({event}, 1.1, 5), ({event}, 1.1, 5)"))
    });
    assert_eq!(answers, ["ERROR 23505", "INSERT 0 2", "ERROR 23505", "ERROR 23505"]);
}

#[test]
fn an_old_check_keeps_its_cases_and_its_collation() {
    const CHECKS: [&str; 5] = [
        "word ~* 's'",
        "word ~ ANY ('{(?i)s}')",
        "regexp_like(word, 's', 'i')",
        r#"to_jsonb(word) @? '$ ? (@ like_regex "s" flag "i")'"#,
        "upper(word || ''::name) = 'S'",
    ];
    let mut world = World::new();
    let mut writer = world.connect();
    for (number, check) in CHECKS.iter().enumerate() {
        world.set_up(&format!(
            "CREATE TABLE old{number} (word text CHECK (ledgerline.as_in_0_4({check})));
             CREATE TABLE new{number} (word text CHECK ({check}))"
        ));
        let insert = |age| world.ask(&mut writer, &format!("INSERT INTO {age}{number} VALUES ('ſ')"));
        assert_eq!(["old", "new"].map(insert), ["INSERT 0 1", "ERROR 23514"], "{check}");
    }
}

#[test]
fn only_what_keeps_another_meaning_is_printed_with_a_mark() {
    let mut world = World::new();
    let mut reader = world.set_up(
        "CREATE TABLE fans (name text CONSTRAINT misread CHECK (ledgerline.as_in_0_4(name ~* 's'))
                                      CONSTRAINT sound CHECK (ledgerline.as_in_0_4(name ~ 's')));
         CREATE VIEW found AS SELECT ledgerline.as_in_0_4((SELECT name FROM fans WHERE name ~* 's' UNION VALUES ('x')));
         CREATE VIEW above AS SELECT ledgerline.as_in_0_4((TABLE found));
         CREATE FUNCTION misread(t text) RETURNS bool LANGUAGE sql SET ledgerline.rules = 8 AS $$SELECT t ~* 's'$$;
         CREATE FUNCTION sound(t text) RETURNS bool LANGUAGE sql SET ledgerline.rules = 8 AS $$SELECT t ~ 's'$$",
    );
    for (marked, answer) in [
        (
            "conname FROM pg_constraint WHERE pg_get_constraintdef(oid) LIKE '%ledgerline.as_in_0_4(%'",
            "misread",
        ),
        ("viewname FROM pg_views WHERE definition LIKE '%ledgerline.as_in_0_4(%'", "found"),
        ("proname FROM pg_proc WHERE proconfig = '{ledgerline.rules=8}'", "misread"),
    ] {
        assert_eq!(world.ask(&mut reader, &format!("SELECT {marked}")), answer);
    }
}

#[test]
fn a_mark_gives_a_definition_the_old_meaning_through_a_change_of_type() {
    let mut world = World::new();
    let mut owner = world.set_up(
        "CREATE TABLE fans (name varchar(9) CHECK (ledgerline.as_in_0_4(name ~* 's')));
         CREATE VIEW found (word) AS SELECT ledgerline.as_in_0_4((SELECT 'ſ' WHERE 'ſ' ~* 's'));
         CREATE FUNCTION has_s(t text) RETURNS bool LANGUAGE plpgsql SET ledgerline.rules = 8 AS $$ BEGIN RETURN t ~* 's'; END $$;
         INSERT INTO fans VALUES ('ſ'); ALTER TABLE fans ALTER name TYPE text",
    );
    for (statement, answer) in [
        ("INSERT INTO fans VALUES ('ſ')", "INSERT 0 1"),
        ("SELECT word FROM found", "ſ"),
        ("SELECT has_s('ſ') AND ledgerline.as_in_0_4('ſ' ~* 's') AND NOT 'ſ' ~* 's'", "t"),
        ("CREATE TABLE part (name text CHECK (NOT ledgerline.as_in_0_4(name ~* 's')))", "ERROR 0A000"),
        (
            "CREATE FUNCTION other() RETURNS int LANGUAGE sql SET ledgerline.rules = 7 AS 'SELECT 1'",
            "ERROR 0A000",
        ),
        ("ALTER FUNCTION has_s RESET ledgerline.rules", "ERROR 0A000"),
    ] {
        assert_eq!(world.ask(&mut owner, statement), answer, "{statement}");
    }
}

#[test]
fn a_mark_gives_no_privilege() {
    let mut world = World::new();
    let mut owner = world.set_up(
        "CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk;
         CREATE TABLE fans (name text); INSERT INTO fans VALUES ('ſ'); ALTER TABLE fans ENABLE ROW LEVEL SECURITY;
         CREATE POLICY latin ON fans USING (name ~* 's');
         CREATE VIEW latin WITH (security_barrier) AS SELECT name FROM fans WHERE name ~* 's';
         CREATE FUNCTION has_s(t text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$ select t ~* 's' $$;
         GRANT SELECT ON fans, latin TO clerk",
    );
    let mut clerk = world.set_up(
        "SET ROLE clerk; CREATE TABLE own (name text) PARTITION BY LIST ((ledgerline.as_in_0_4(name ~* 's')));
         CREATE FUNCTION peek() RETURNS bigint LANGUAGE sql SET ledgerline.rules = 8 SET search_path = public
         AS 'SELECT count(*) FROM fans'",
    );
    for (statement, answer) in [
        (
            "SELECT ledgerline.as_in_0_4((SELECT count(*) FROM fans) + (SELECT count(*) FROM latin)) + peek()",
            "0",
        ),
        ("SELECT ledgerline.as_in_0_4(has_s('ſ'))", "f"),
        ("SET ledgerline.rules = 8", "ERROR 42602"),
        ("ALTER TABLE own SET (ledgerline.rules = 9)", "ERROR 0A000"),
    ] {
        assert_eq!(world.ask(&mut clerk, statement), answer, "{statement}");
    }
    // A body that may be a standard one would forbid this.
    assert_eq!(world.ask(&mut owner, "ALTER TABLE fans RENAME TO admirers"), "ALTER TABLE");
}
