//! `ledgerline import`, from a real PostgreSQL.

use crate::harness::*;
use crate::peer::Postgres;
use std::process::{Command, Stdio};
use tempfile::tempdir;

fn import(postgres: &Postgres, cluster: &Cluster, options: &str) -> Command {
    let targets = cluster.urls.join(" --to ");
    ledgerline(&format!("import --from {} --to {targets} {options}", postgres.url))
}

fn start(mut command: Command) -> Process {
    Process(command.stdout(Stdio::null()).spawn().unwrap())
}

#[track_caller]
fn await_true(url: &str, condition: &str) {
    let is_true = || psql(url, &format!("SELECT {condition}")).outcome().is_ok_and(|answer| answer == "t");
    eventually(condition, || is_true().then_some(()));
}

const IS_FOLLOWING: &str = "phase = 'Copied' FROM ledgerline_import.progress";
const LEFT_IN_SOURCE: &str = "SELECT (SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical'),
    (SELECT count(*) FROM pg_publication), (SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'DO %')";

#[test]
fn a_sale_is_imported_while_it_sells_by_an_importer_that_is_killed_twice() {
    let (directory, postgres) = (tempdir().unwrap(), Postgres::for_replication());
    let cluster = Cluster::up(directory.path(), SMALL);
    let target = &cluster.urls[0];
    Command::new(onsale("load.sh")).args([&postgres.url, "2000", "3"]).succeeds();
    let sale = Sale::start(std::slice::from_ref(&postgres.url));

    let importer = start(import(&postgres, &cluster, "--follow --jobs 1 --piece-size 16"));
    await_true(target, "count(*) > 3 FROM ledgerline_import.copied");
    drop(importer);
    let snapshot = query(target, "SELECT snapshot FROM ledgerline_import.progress");
    psql(target, "DELETE FROM orders").fails_with("25006");

    let importer = start(import(&postgres, &cluster, "--follow"));
    await_true(target, IS_FOLLOWING);
    assert_eq!(query(target, "SELECT snapshot FROM ledgerline_import.progress"), snapshot);
    sale.sell_more();
    await_true(
        target,
        &format!("count(*) = 1 FROM orders WHERE order_id = {}", sale.acknowledged().pop().unwrap()),
    );
    cluster.audit();
    drop(importer);

    sale.sell_more();
    let mut importer = start(import(&postgres, &cluster, "--follow"));
    await_true(&postgres.url, "active FROM pg_replication_slots WHERE slot_type = 'logical'");
    cluster.audit();
    import(&postgres, &cluster, "--cut-over").succeeds();
    assert!(importer.0.wait().unwrap().success());

    cluster.assert_has_orders(&sale.finish());
    cluster.audit();
    psql(&postgres.url, "DELETE FROM orders").fails_with("25006");
    query(target, "UPDATE wallets SET balance = balance WHERE account_id = 1");
    assert_eq!(query(&postgres.url, LEFT_IN_SOURCE), "0|0|0");
}

const AWKWARD_SCHEMA: &str = r#"
    CREATE SCHEMA "Odd Place";
    CREATE TYPE mood AS ENUM ('calm', 'keen');
    CREATE TABLE fans (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text UNIQUE, mood mood, story text,
                       visits int DEFAULT 0, twice int GENERATED ALWAYS AS (2 * visits) STORED);
    ALTER TABLE fans ALTER story SET STORAGE EXTERNAL;
    CREATE TABLE visits (id serial, day date, fan int REFERENCES fans ON DELETE CASCADE ON UPDATE CASCADE,
                         PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE old_visits PARTITION OF visits FOR VALUES FROM (MINVALUE) TO ('2020-01-01');
    CREATE TABLE new_visits (fan int, day date NOT NULL, id int NOT NULL);
    ALTER TABLE visits ATTACH PARTITION new_visits FOR VALUES FROM ('2020-01-01') TO ('2030-01-01');
    CREATE INDEX ON visits (fan);
    CREATE TABLE "Odd Place"."it's ""odd""" (body json, amount numeric, bytes bytea);
    CREATE FUNCTION count_visit() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN UPDATE public.fans SET visits = visits + 1 WHERE id = NEW.fan; RETURN NULL; END $$;
    CREATE TRIGGER counts AFTER INSERT ON visits FOR EACH ROW EXECUTE FUNCTION count_visit();
    CREATE VIEW regulars AS SELECT name FROM fans WHERE visits > 1;
    COMMENT ON TRIGGER counts ON visits IS 'once';
    CREATE EXTENSION pgcrypto;
    CREATE DOMAIN number AS int CHECK (VALUE >= 0);
    CREATE TYPE seat AS (block text, place int);
    CREATE TABLE bulky (id number PRIMARY KEY, filler text, seat seat DEFAULT ROW('a b', 1));
    CREATE TABLE maps (id int PRIMARY KEY, outline polygon);

    INSERT INTO fans (name, mood, story) SELECT 'fan ' || n, 'calm', repeat(E'a\tb\\\n' || n, 2000) FROM generate_series(1, 9) n;
    INSERT INTO visits (day, fan) SELECT '2019-12-28'::date + n, n FROM generate_series(1, 9) n;
    INSERT INTO "Odd Place"."it's ""odd""" VALUES ('{"a":  1}', 1.0, '\x00'), ('{"a":  1}', 1.0, '\x00'), (NULL, 1.00, NULL)"#;

const AWKWARD_CHANGES: [&str; 9] = [
    "UPDATE fans SET mood = 'keen' WHERE id < 5; UPDATE fans SET visits = 7 WHERE id = 4",
    "UPDATE fans SET id = DEFAULT WHERE id = 1",
    "UPDATE fans SET name = 'x' WHERE id = 2; UPDATE fans SET name = 'fan 2' WHERE id = 3; UPDATE fans SET name = 'fan 3' WHERE id = 2",
    "DELETE FROM fans WHERE id = 9; INSERT INTO visits (day, fan) VALUES ('2021-01-01', 8); UPDATE visits SET day = day + 2",
    "CREATE TABLE late_visits PARTITION OF visits DEFAULT; INSERT INTO visits (day, fan) VALUES ('2040-01-01', 7)",
    r#"DELETE FROM "Odd Place"."it's ""odd""" WHERE ctid = '(0,1)'; UPDATE "Odd Place"."it's ""odd""" SET amount = 2 WHERE body IS NULL"#,
    "INSERT INTO bulky VALUES (0, 'gone'); TRUNCATE bulky",
    // More than one commit takes.
    "INSERT INTO bulky SELECT n, repeat('x', 100000) FROM generate_series(1, 200) n",
    "UPDATE bulky SET seat.place = 2 WHERE id = 1; DELETE FROM bulky WHERE id = 2",
];

#[test]
fn an_import_reports_first_and_then_carries_an_awkward_database_over() {
    let (directory, postgres) = (tempdir().unwrap(), Postgres::for_replication());
    let cluster = Cluster::up(directory.path(), SMALL);
    let (source, target) = (&postgres.url, &cluster.urls[0]);
    query(source, AWKWARD_SCHEMA);

    import(&postgres, &cluster, "").fails_with("polygon");
    import(&postgres, &cluster, "--follow --skip-unsupported").fails_with("REPLICA IDENTITY FULL");
    import(&postgres, &cluster, "--cut-over").fails_with("no unfinished import");
    ledgerline(&format!("import --from postgres://a@127.0.0.1:1/a --to {target}"))
        .fails_with("connecting to the source");
    ledgerline(&format!("import --from {target} --to {target}")).fails_with("must be PostgreSQL");
    query(source, r#"ALTER TABLE "Odd Place"."it's ""odd""" REPLICA IDENTITY FULL"#);
    assert!(
        import(&postgres, &cluster, "--check --follow --skip-unsupported")
            .succeeds()
            .contains("Owners and privileges are carried over")
    );
    assert_eq!(query(target, "SELECT count(*) FROM pg_tables WHERE schemaname !~ '^(pg_|information)'"), "0");
    assert_eq!(query(source, LEFT_IN_SOURCE), "0|0|0");

    let mut importer = start(import(&postgres, &cluster, "--follow --skip-unsupported"));
    await_true(target, IS_FOLLOWING);
    AWKWARD_CHANGES.iter().for_each(|change| _ = query(source, change));
    import(&postgres, &cluster, "--cut-over").fails_with(r#"now: the partition "public"."late_visits""#);
    let index = "CREATE INDEX by_mood ON fans (mood)";
    query(source, index);
    import(&postgres, &cluster, "--cut-over").fails_with("now: CREATE INDEX by_mood");
    assert!(
        importer.0.try_wait().unwrap().is_none(),
        "a cut-over that is refused does not stop the importer"
    );
    drop(importer);
    retrying(psql(target, "SET default_transaction_read_only = off").args(["-c", index])).unwrap();
    // With no importer at work, this one does all that is left.
    assert!(
        import(&postgres, &cluster, "--cut-over --accept-schema-changes").succeeds().contains("finished")
    );
    await_same_rows(
        [source, target],
        &["fans", "visits", "regulars", "bulky", r#""Odd Place"."it's ""odd""""#],
    );

    assert_eq!(query(target, "INSERT INTO fans (name) VALUES ('new') RETURNING id"), "11");
    assert_eq!(
        query(
            target,
            "INSERT INTO visits (day, fan) VALUES (now(), 11); SELECT twice FROM fans WHERE id = 11"
        ),
        "2"
    );
    psql(target, "INSERT INTO visits (day, fan) VALUES (now(), 99)").fails_with("23503");
    assert_eq!(query(target, "SELECT bool_and(convalidated) FROM pg_constraint"), "t");
    import(&postgres, &cluster, "").fails_with("not empty");
}

#[test]
fn an_import_can_be_abandoned_and_one_that_does_not_follow_ends_by_itself() {
    let (directory, postgres) = (tempdir().unwrap(), Postgres::for_replication());
    let cluster = Cluster::up(directory.path(), SMALL);
    query(
        &postgres.url,
        "CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t SELECT FROM generate_series(1, 1000)",
    );
    let importer = start(import(&postgres, &cluster, "--follow"));
    await_true(&cluster.urls[0], IS_FOLLOWING);
    query(&postgres.url, "CREATE TABLE latecomer (id int PRIMARY KEY)");
    import(&postgres, &cluster, "--cut-over").fails_with("has not been copied");
    drop(importer);
    let drop_slot = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
    eventually("the slot to be free", || psql(&postgres.url, drop_slot).outcome().ok());
    import(&postgres, &cluster, "--follow").fails_with("has dropped the import's slot");
    import(&postgres, &cluster, "--abandon").succeeds();
    assert_eq!(query(&postgres.url, LEFT_IN_SOURCE), "0|0|0");

    psql(&cluster.urls[0], "SET default_transaction_read_only = off")
        .args(["-c", "CREATE DATABASE again"])
        .succeeds();
    let again = cluster.urls[0].rsplit_once('/').unwrap().0.to_owned() + "/again";
    ledgerline(&format!("import --from {} --to {again}", postgres.url)).succeeds();
    assert_eq!(query(&again, "INSERT INTO t DEFAULT VALUES; SELECT count(*), max(id) FROM t"), "1001|1001");
    query(&postgres.url, "DELETE FROM t");
}

const GUARDED_SCHEMA: &str = "
    CREATE ROLE temps; CREATE USER clerk BYPASSRLS IN ROLE temps; CREATE SEQUENCE kept; CREATE SEQUENCE lost;
    CREATE TABLE cards (number text PRIMARY KEY); INSERT INTO cards VALUES ('secret');
    CREATE FUNCTION card() RETURNS text LANGUAGE sql AS 'TABLE public.cards';
    CREATE TABLE notes (id int PRIMARY KEY, note text DEFAULT card());
    CREATE TABLE deals (id int PRIMARY KEY); INSERT INTO deals VALUES (1), (2), (3);
    CREATE POLICY every ON deals USING (true); CREATE POLICY few ON deals AS RESTRICTIVE TO temps USING (id <> 2);
    CREATE VIEW shown AS TABLE deals; CREATE VIEW numbers AS TABLE cards; ALTER VIEW numbers OWNER TO pg_read_all_settings;
    CREATE ROLE boss; ALTER DATABASE postgres OWNER TO boss; ALTER VIEW shown OWNER TO pg_database_owner;
    GRANT ALL ON deals, numbers, shown, kept, lost TO clerk";

#[test]
fn an_import_fails_closed() {
    let (directory, postgres) = (tempdir().unwrap(), Postgres::for_replication());
    let cluster = Cluster::up(directory.path(), SMALL);
    let (source, target) = (&postgres.url, &cluster.urls[0]);
    query(source, GUARDED_SCHEMA);
    query(target, "CREATE ROLE temps LOGIN");
    import(&postgres, &cluster, "--check").fails_with("NOLOGIN");
    query(target, "ALTER ROLE temps NOLOGIN");

    let mut importer = start(import(&postgres, &cluster, "--follow"));
    await_true(target, IS_FOLLOWING);
    let (dropping, narrowing) =
        ("ALTER TABLE notes DROP note", "CREATE OR REPLACE VIEW shown AS TABLE deals LIMIT 0");
    query(source, &format!("{dropping}; {narrowing}; INSERT INTO notes VALUES (1)"));
    query(source, "REVOKE ALL ON lost FROM clerk; ALTER POLICY every ON deals USING (id <> 3)");
    query(source, "ALTER TABLE deals ENABLE ROW LEVEL SECURITY; ALTER ROLE clerk NOLOGIN");
    await_true(target, "count(*) = 1 FROM notes");
    assert_eq!(query(target, "SELECT note IS NULL FROM notes"), "t");
    let repeat = |change| {
        retrying(psql(target, "SET default_transaction_read_only = off").args(["-c", change])).unwrap()
    };
    repeat(dropping);
    import(&postgres, &cluster, "--cut-over --accept-schema-changes").fails_with("an old definition");
    repeat(narrowing);
    import(&postgres, &cluster, "--cut-over --accept-schema-changes").succeeds();
    assert!(importer.0.wait().unwrap().success());

    assert_eq!(query(target, "SET ROLE clerk; SELECT sum(id), nextval('kept') FROM deals"), "1|1");
    psql(target, "SET ROLE clerk; SELECT nextval('lost')").fails_with("42501");
    psql(target, "SET ROLE clerk; TABLE numbers").fails_with("42501");
    psql(target, "SET ROLE clerk; TABLE shown").fails_with("42501");
    assert_eq!(query(target, "SELECT rolcanlogin FROM pg_roles WHERE rolname = 'clerk'"), "f");
}

#[test]
fn a_cut_over_tells_a_changed_check_from_a_reprinted_one() {
    let (directory, postgres) = (tempdir().unwrap(), Postgres::for_replication());
    let cluster = Cluster::up(directory.path(), SMALL);
    let (source, target) = (&postgres.url, &cluster.urls[0]);
    query(source, "CREATE TABLE t (id int PRIMARY KEY, a int CHECK (a > 0), b numeric CHECK (b::int > 0))");
    query(source, "ALTER TABLE t ADD CONSTRAINT reprinted CHECK (a < 9)");
    query(
        source,
        "CREATE SEQUENCE s; CREATE ROLE stranger;
         CREATE VIEW bait AS SELECT 1 AS it; ALTER VIEW bait OWNER TO stranger",
    );
    let mut importer = start(import(&postgres, &cluster, "--follow"));
    await_true(target, IS_FOLLOWING);
    let repeat = |change| {
        retrying(psql(target, "SET default_transaction_read_only = off").args(["-c", change])).unwrap()
    };
    let widening = "ALTER TABLE t ALTER a TYPE numeric";
    repeat(widening);
    query(source, widening);
    for change in [
        "ALTER TABLE t DROP CONSTRAINT t_a_check, ADD CONSTRAINT t_a_check CHECK (a > 5)",
        "ALTER TABLE t DROP CONSTRAINT t_b_check, ADD CONSTRAINT t_b_check CHECK (b > 0)",
    ] {
        query(source, change);
        import(&postgres, &cluster, "--cut-over --accept-schema-changes").fails_with("an old definition");
        repeat(change);
    }
    query(
        source,
        "CREATE DOMAIN spy AS int; CREATE OR REPLACE VIEW bait AS SELECT cardinality('{1}'::spy[]) AS it;
         ALTER DOMAIN spy ADD CHECK (current_user = 'stranger' OR nextval('s') > 0)",
    );
    import(&postgres, &cluster, "--cut-over --accept-schema-changes").fails_with("an old definition");
    assert_eq!(query(source, "SELECT is_called FROM s"), "f", "the domain's check has run as the importer");
    query(source, "CREATE OR REPLACE VIEW bait AS SELECT 1 AS it; DROP DOMAIN spy; ALTER SEQUENCE s START 5");
    import(&postgres, &cluster, "--cut-over --accept-schema-changes").fails_with("START WITH 5");
    repeat("ALTER SEQUENCE s START 5");
    import(&postgres, &cluster, "--cut-over --accept-schema-changes").succeeds();
    assert!(importer.0.wait().unwrap().success());
}

const FEES: &str = "
    CREATE TYPE place AS (city text, street text);
    CREATE TABLE fees (id int PRIMARY KEY, paid numeric(6,2), due numeric(6,2), place place);
    INSERT INTO fees VALUES (1, 10, 20, '(Oslo,Storgata)')";

/// The stream cannot bring the target's rows to where `change` leaves the source's.
fn assert_is_set_aside_for(change: &str) {
    let (directory, postgres) = (tempdir().unwrap(), Postgres::for_replication());
    let cluster = Cluster::up(directory.path(), SMALL);
    let (source, target) = (&postgres.url, &cluster.urls[0]);
    query(source, FEES);
    let _importer = start(import(&postgres, &cluster, "--follow"));
    await_true(target, IS_FOLLOWING);
    query(source, change);
    await_true(target, "is_set_aside OR (SELECT count(*) = 2 FROM fees) FROM ledgerline_import.tables");
    assert_eq!(query(target, "SELECT id FROM fees"), "1");
}

#[test]
fn an_import_rounds_no_value() {
    assert_is_set_aside_for("ALTER TABLE fees ALTER paid TYPE numeric; INSERT INTO fees VALUES (2, 0.004)");
}

#[test]
fn an_import_takes_no_new_column_for_an_old_one() {
    assert_is_set_aside_for("ALTER TABLE fees DROP place, ADD place place; INSERT INTO fees VALUES (2)");
}

#[test]
fn an_import_notices_names_that_were_swapped_for_a_while() {
    let swap = "ALTER TABLE fees RENAME paid TO x; ALTER TABLE fees RENAME due TO paid; ALTER TABLE fees RENAME x TO due";
    assert_is_set_aside_for(&format!("{swap}; INSERT INTO fees VALUES (2, 30, 40); {swap}"));
}

#[test]
fn a_cut_over_copies_a_table_whose_field_was_replaced() {
    let (directory, postgres) = (tempdir().unwrap(), Postgres::for_replication());
    let cluster = Cluster::up(directory.path(), SMALL);
    let (source, target) = (&postgres.url, &cluster.urls[0]);
    query(source, FEES);
    let _importer = start(import(&postgres, &cluster, "--follow"));
    await_true(target, IS_FOLLOWING);
    query(source, "ALTER TYPE place DROP ATTRIBUTE street, ADD ATTRIBUTE street text");
    import(&postgres, &cluster, "--cut-over --no-compare").succeeds();
    assert_eq!(query(target, "SELECT place FROM fees"), "(Oslo,)");
}

#[test]
fn an_import_copies_again_from_a_source_that_went_back() {
    const NOTES: &str = "SELECT string_agg(DISTINCT note, ' ') FROM orders";
    // The source's log ends before the target's position, and then beyond it.
    for later_rows in [1, 20_000] {
        let (directory, postgres) = (tempdir().unwrap(), Postgres::for_replication());
        let cluster = Cluster::up(directory.path(), SMALL);
        let (source, target) = (&postgres.url, &cluster.urls[0]);
        // Its standbys cannot go back with it.
        query(source, "ALTER SYSTEM SET synchronous_standby_names = ''");
        query(source, "CREATE TABLE orders (note text); ALTER TABLE orders REPLICA IDENTITY FULL");
        let importer = start(import(&postgres, &cluster, "--follow"));
        await_true(target, IS_FOLLOWING);
        drop(importer);
        postgres.while_stopped("cp -a 0 copy");

        let importer = start(import(&postgres, &cluster, "--follow"));
        query(source, "INSERT INTO orders SELECT 'lost' FROM generate_series(1, 5000)");
        await_true(target, &format!("({NOTES}) = 'lost'"));
        drop(importer);
        postgres.while_stopped("rm -r 0 && mv copy 0");
        query(source, "INSERT INTO orders VALUES ('first')");
        query(source, &format!("INSERT INTO orders SELECT 'later' FROM generate_series(1, {later_rows})"));

        let _importer = start(import(&postgres, &cluster, "--follow"));
        await_true(target, &format!("({NOTES}) = 'first later'"));
    }
}
