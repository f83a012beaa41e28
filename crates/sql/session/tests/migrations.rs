//! A migration loses nothing: neither what others write meanwhile, nor what the rows held before it.

use std::pin::pin;
use std::time::Duration;

use crate::support::story::{tell, tell_at};
use crate::support::{Connection, World};
use futures_util::FutureExt;
use futures_util::future::{Either, join, select};
use protocol::Role;
use session::BulkSizes;

const SHOP: &str = "
    CREATE TABLE fans (id int PRIMARY KEY);
    CREATE TABLE orders (id int PRIMARY KEY, fan int, cents int);
    CREATE INDEX ON orders (cents);
    INSERT INTO fans VALUES (1), (2);
    INSERT INTO orders VALUES (1, 1, 100)";

/// Runs each statement, and compares its answer.
#[track_caller]
fn check(setup: &str, steps: &[(&str, &str)]) {
    let mut world = World::new();
    let mut session = world.set_up(setup);
    for (statement, answer) in steps {
        assert_eq!(world.ask(&mut session, statement), *answer, "{statement}");
    }
}

fn lose_checkers(world: &mut World) {
    let clock = world.cluster.clock();
    world.cluster.block_on(clock.sleep(Duration::from_secs(2)));
    world.cluster.restart(Role::Checker);
    world.cluster.block_on(clock.sleep(Duration::from_secs(2)));
}

/// Holds `change` still at one moment after another, each time in a new world, and then calls `meanwhile`.
/// `audit` gets its answer.
fn at_every_moment(
    setup: &str,
    change: &str,
    meanwhile: impl Fn(&mut World, &mut Connection),
    mut audit: impl FnMut(&mut World, &mut Connection, String),
) {
    for steps in 0.. {
        let mut world = World::new();
        let (mut changer, mut other) = (world.set_up(setup), world.connect());
        let mut changing = pin!(changer.ask(change));
        let moment = pin!(world.cluster.clock().sleep(Duration::from_micros(700) * steps));
        if let Either::Left(_) = world.cluster.block_on(select(changing.as_mut(), moment)) {
            return;
        }
        meanwhile(&mut world, &mut other);
        let answer = world.cluster.block_on(changing);
        audit(&mut world, &mut other, answer);
    }
}

#[test]
fn a_migration_fails_if_what_it_has_read_of_its_table_is_written() {
    let copy = "CREATE TABLE copy AS SELECT cents FROM orders WHERE cents > 0";
    for migration in [
        format!("ALTER TABLE orders ADD note text; {copy}; DROP TABLE orders"),
        format!("ALTER TABLE orders ADD note text; {copy}; TRUNCATE orders"),
        format!("{copy}; DROP TABLE orders"),
        "ALTER TABLE orders ADD euros int; UPDATE orders SET euros = cents; ALTER TABLE orders DROP cents"
            .into(),
    ] {
        tell(
            SHOP,
            &format!(
                "a BEGIN; {migration}
                b INSERT INTO orders VALUES (2, 2, 200)
                a COMMIT                        => ERROR 40001
                a SELECT sum(cents) FROM orders => 300"
            ),
        );
    }
}

#[test]
fn a_migration_minds_neither_what_it_has_not_read_nor_a_change_that_it_has_undone() {
    tell_at(
        "REPEATABLE READ",
        SHOP,
        "a BEGIN; ALTER TABLE orders ADD note text; UPDATE orders SET note = 'x' WHERE id = 1; TABLE fans
        b INSERT INTO orders VALUES (2, 2, 200); INSERT INTO fans VALUES (3)
        a COMMIT => COMMIT
        a BEGIN; SAVEPOINT s; ALTER TABLE orders DROP note; ROLLBACK TO s; TABLE orders; DELETE FROM fans
        b INSERT INTO orders VALUES (3, 2, 200)
        a COMMIT => COMMIT",
    );
}

#[test]
fn a_migration_still_minds_a_row_whose_lock_it_has_given_back() {
    tell(
        SHOP,
        "a BEGIN; ALTER TABLE orders ADD note text
        a SAVEPOINT s; SELECT cents FROM orders WHERE id = 1 FOR SHARE; ROLLBACK TO s
        a CREATE TABLE copy AS SELECT 100 AS cents; DROP TABLE orders
        b UPDATE orders SET cents = 200 WHERE id = 1 => UPDATE 1
        a COMMIT => ERROR 40001",
    );
}

#[test]
fn a_change_that_has_lost_its_turn_is_not_held_up_by_the_next_in_line() {
    for change in ["CREATE TABLE gifts (id int)", "ALTER TABLE orders ADD note text"] {
        let mut world = World::new();
        world.set_up(SHOP);
        let mut first = world.set_up(&format!("BEGIN; {change}"));
        lose_checkers(&mut world);
        let mut second = world.set_up(&format!("BEGIN; {change}"));
        assert_eq!(world.ask(&mut first, "COMMIT"), "COMMIT", "{change}");
        assert_eq!(world.ask(&mut second, "COMMIT"), "ERROR 40001", "{change}");
    }
}

#[test]
fn a_check_that_fails_to_be_added_is_in_no_copy_of_its_table() {
    let setup = format!("{SHOP}; INSERT INTO orders VALUES (2)");
    for change in ["ADD CHECK (cents IS NOT NULL)", "ALTER cents SET NOT NULL"] {
        at_every_moment(
            &setup,
            &format!("ALTER TABLE orders {change}"),
            |world, other| {
                world.ask(other, "CREATE TABLE copy (LIKE orders INCLUDING CONSTRAINTS)");
                world.ask(other, "CREATE DATABASE twin TEMPLATE ledgerline");
            },
            |world, other, answer| {
                assert!(answer.starts_with("ERROR 23"), "{answer}");
                assert_eq!(world.ask(other, "INSERT INTO copy VALUES (1)"), "INSERT 0 1");
                if world.ask(other, "SELECT count(*) FROM pg_database WHERE datname = 'twin'") == "1" {
                    let mut twin = world.connect_to("twin", "ledgerline").unwrap();
                    assert_eq!(world.ask(&mut twin, "INSERT INTO orders VALUES (3)"), "INSERT 0 1");
                }
            },
        );
    }
}

#[test]
fn a_foreign_key_that_is_new_in_its_transaction_keeps_its_parents() {
    for migration in [
        "ALTER TABLE orders ADD FOREIGN KEY (fan) REFERENCES fans",
        "ALTER TABLE orders ADD FOREIGN KEY (fan) REFERENCES fans NOT VALID; INSERT INTO orders VALUES (2, 1)",
        "CREATE TABLE gifts (fan int REFERENCES fans INITIALLY DEFERRED); INSERT INTO gifts VALUES (1)",
    ] {
        tell(
            SHOP,
            &format!(
                "a BEGIN; {migration}
                b DELETE FROM fans WHERE id = 1 => DELETE 1
                a COMMIT                        => ERROR 40001"
            ),
        );
    }
}

#[test]
fn a_foreign_key_that_fails_to_be_added_has_changed_no_row() {
    for (action, deed) in [
        ("ON DELETE CASCADE", "DELETE FROM fans WHERE id = 1"),
        ("ON UPDATE SET NULL", "UPDATE fans SET id = 3 WHERE id = 1"),
        ("", "SET lock_timeout = 100; TRUNCATE fans CASCADE"),
    ] {
        at_every_moment(
            &format!("{SHOP}; INSERT INTO orders VALUES (2, 99)"),
            &format!("ALTER TABLE orders ADD FOREIGN KEY (fan) REFERENCES fans {action}"),
            |world, other| drop(world.ask(other, deed)),
            |world, other, answer| {
                assert!(answer.starts_with("ERROR"), "{answer}");
                assert_eq!(world.ask(other, "SELECT fan FROM orders WHERE id = 1"), "1");
            },
        );
    }
}

/// Both kinds of batch, that of an index and that of a successor, are committed by the same code.
#[test]
fn a_batch_that_outlasts_its_checkers_adds_nothing_for_a_deleted_row() {
    at_every_moment(
        SHOP,
        "CREATE UNIQUE INDEX ON orders (fan)",
        |world, other| {
            world.ask(other, "DELETE FROM orders");
            lose_checkers(world);
        },
        |world, other, _| assert_eq!(world.ask(other, "INSERT INTO orders VALUES (7, 1)"), "INSERT 0 1"),
    );
}

#[test]
fn an_online_change_whose_last_commit_is_in_doubt_tells_no_lie() {
    let is_not_null =
        "SELECT attnotnull FROM pg_attribute WHERE attrelid = 'orders'::regclass AND attname = 'fan'";
    for steps in 0.. {
        let mut world = World::new();
        let (mut changer, mut other) = (world.set_up(SHOP), world.connect());
        let (mut changing, clock) =
            (pin!(changer.ask("ALTER TABLE orders ALTER fan SET NOT NULL").fuse()), world.cluster.clock());
        let mut run_for = |world: &mut World, time| match world
            .cluster
            .block_on(select(changing.as_mut(), pin!(clock.sleep(time))))
        {
            Either::Left((answer, _)) => Some(answer),
            Either::Right(_) => None,
        };
        if run_for(&mut world, Duration::from_micros(700) * steps).is_some() {
            break;
        }
        world.cluster.pause(Role::Sequencer);
        let early = run_for(&mut world, Duration::from_secs(12));
        world.cluster.resume(Role::Sequencer);
        let answer = early.or_else(|| run_for(&mut world, Duration::from_secs(120))).unwrap();
        world.cluster.block_on(other.wait(3000));
        let is_applied = world.ask(&mut other, is_not_null) == "t";
        assert!(
            answer == "ERROR 40003" || is_applied == (answer == "ALTER TABLE"),
            "{answer} after {steps} steps"
        );
    }
}

#[test]
fn if_not_exists_vouches_only_for_an_index_that_is_finished() {
    let create = "CREATE UNIQUE INDEX IF NOT EXISTS one_each ON orders (fan)";
    at_every_moment(
        &format!("{SHOP}; INSERT INTO orders VALUES (2, 1)"),
        create,
        |world, other| {
            let answer = world.ask(other, &format!("BEGIN; SET LOCAL lock_timeout = 100; {create}"));
            assert!(answer.starts_with("ERROR"), "{answer}");
            world.ask(other, "ROLLBACK");
        },
        |_, _, answer| assert_eq!(answer, "ERROR 23505"),
    );
}

#[test]
fn a_validation_that_is_abandoned_ends() {
    let setup = format!(
        "{SHOP}; INSERT INTO orders VALUES (2, 99); ALTER TABLE orders ADD CONSTRAINT f FOREIGN KEY (fan) REFERENCES fans NOT VALID"
    );
    for steps in 0.. {
        let mut world = World::new();
        world.bulk_sizes = BulkSizes { lease: Duration::from_secs(2), ..BulkSizes::default() };
        let (mut changer, mut other) = (world.set_up(&setup), world.connect());
        let moment = pin!(world.cluster.clock().sleep(Duration::from_micros(700) * steps));
        let validating = Box::pin(changer.ask("ALTER TABLE orders VALIDATE CONSTRAINT f"));
        if let Either::Left(_) = world.cluster.block_on(select(validating, moment)) {
            break;
        }
        world.tidy(&[&other], 4);
        assert_eq!(world.ask(&mut other, "UPDATE orders SET id = 3 WHERE id = 2"), "UPDATE 1");
    }
}

#[test]
fn a_write_that_has_waited_for_a_change_of_type_reads_its_literals_again() {
    tell_at(
        "READ COMMITTED",
        "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'; CREATE TABLE t (id int, v text)",
        "a BEGIN; ALTER TABLE t ALTER v TYPE int USING v::int
        b BEGIN
        b INSERT INTO t VALUES (1, '042') => …
        a COMMIT
        b …                               => INSERT 0 1
        b COMMIT
        a SELECT v FROM t                 => 42",
    );
}

#[test]
fn the_commands_of_one_statement_compute_from_the_same_row() {
    check(
        "CREATE TABLE t (id int PRIMARY KEY, a int, b int, up int REFERENCES t, whole text, CHECK (a <> b));
        INSERT INTO t VALUES (1, 10, 20, 1), (2, 30, 40, 1); CREATE SEQUENCE numbers",
        &[
            (
                "ALTER TABLE t ALTER a TYPE text USING b, ALTER b TYPE text USING a, ALTER whole TYPE text USING t",
                "ALTER TABLE",
            ),
            ("SELECT a, b, whole FROM t WHERE id = 1", "20 | 10 | (1,10,20,1,)"),
            (
                "ALTER TABLE t ADD n int DEFAULT nextval('numbers'), ADD m int DEFAULT currval('numbers')",
                "ALTER TABLE",
            ),
            ("SELECT count(DISTINCT n) FROM t WHERE n = m", "2"),
            ("ALTER TABLE t ALTER id TYPE text USING id + 5, ALTER up TYPE text USING up + 5", "ALTER TABLE"),
            ("ALTER TABLE t ALTER id TYPE text USING id || 'x', DROP n", "ERROR 23503"),
            (
                "ALTER TABLE t ADD c int DEFAULT 1, ALTER c SET DEFAULT 2, ALTER m TYPE text USING a, DROP a",
                "ALTER TABLE",
            ),
            ("SELECT up, c, m FROM t WHERE id = '7'", "6 | 1 | 40"),
        ],
    );
}

#[test]
fn a_rewrite_is_skipped_only_if_nothing_would_come_out_otherwise() {
    check(
        "CREATE TABLE t (code varchar(20), hash int, bits int CHECK (bits << 31 < 0));
        CREATE UNIQUE INDEX ON t (to_hex(hash)); INSERT INTO t VALUES ('abcdefgh', -5, 1)",
        &[
            ("ALTER TABLE t ALTER code TYPE varchar USING code::varchar(3)", "ALTER TABLE"),
            ("SELECT code FROM t", "abc"),
            ("ALTER TABLE t ALTER hash TYPE bigint", "ALTER TABLE"),
            ("INSERT INTO t (hash) VALUES (-5)", "ERROR 23505"),
            ("ALTER TABLE t ALTER bits TYPE bigint", "ERROR 23514"),
        ],
    );
    let mut world = World::new();
    world.set_up("CREATE DATABASE shop TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'de'");
    let mut shop = world.connect_to("shop", "ledgerline").unwrap();
    world.ask(&mut shop, "CREATE TABLE t (k \"char\" PRIMARY KEY); INSERT INTO t VALUES ('A'); ALTER TABLE t ALTER k TYPE text");
    assert_eq!(world.ask(&mut shop, "INSERT INTO t VALUES ('A')"), "ERROR 23505");
}

#[test]
fn a_counter_with_its_usual_checks_and_indexes_is_still_widened_in_one_commit() {
    tell_at(
        "REPEATABLE READ",
        "CREATE TABLE t (id int PRIMARY KEY, sold int CHECK (sold >= 0 AND sold + 1 <= 9), name varchar(9));
        CREATE INDEX ON t (lower(name)) WHERE sold > 0",
        "a BEGIN; ALTER TABLE t ALTER id TYPE bigint, ALTER sold TYPE bigint USING sold::bigint
        a ALTER TABLE t ALTER name TYPE varchar(20) USING name::varchar(20); ALTER TABLE t ALTER name TYPE text
        b INSERT INTO t VALUES (1, 1, 'A')
        a COMMIT => COMMIT
        a SELECT id FROM t WHERE lower(name) = 'a' AND sold > 0 => 1",
    );
}

#[test]
fn a_rewrite_leaves_alone_what_it_was_not_asked_to_change() {
    let slug = "CREATE OR REPLACE FUNCTION slug(text) RETURNS text IMMUTABLE LANGUAGE sql AS";
    check(
        &format!(
            "{slug} 'SELECT lower($1)';
            CREATE TABLE t (title text, slug text GENERATED ALWAYS AS (slug(title)) STORED, n int);
            INSERT INTO t (title, n) VALUES ('Home', -1); {slug} 'SELECT upper($1)';
            CREATE FUNCTION least_n() RETURNS int STABLE LANGUAGE sql AS 'SELECT min(n) FROM t';
            CREATE FUNCTION more() RETURNS int LANGUAGE sql AS 'INSERT INTO t (n) VALUES (5) RETURNING n'"
        ),
        &[
            ("UPDATE t SET n = -2 RETURNING slug", "home"),
            ("ALTER TABLE t ADD CHECK (n > 0) NOT VALID", "ALTER TABLE"),
            ("ALTER TABLE t ADD low int DEFAULT least_n()", "ALTER TABLE"),
            ("SELECT slug, low FROM t", "home | -2"),
            ("ALTER TABLE t ADD lost int DEFAULT more()", "ERROR 0A000"),
            ("UPDATE t SET n = 1, title = title RETURNING slug", "HOME"),
        ],
    );
}

#[test]
fn a_new_tables_foreign_key_finds_the_table_as_any_name_would() {
    let create = "CREATE TABLE t (id int PRIMARY KEY, up int REFERENCES t)";
    check(
        &format!(
            "{create}; INSERT INTO t VALUES (9); CREATE SCHEMA tenant; SET search_path = tenant, public; {create}"
        ),
        &[
            ("INSERT INTO t VALUES (1, 9)", "ERROR 23503"),
            ("CREATE TABLE u (id int PRIMARY KEY REFERENCES public.u)", "ERROR 42P01"),
        ],
    );
}

#[test]
fn a_database_that_is_in_use_is_dropped_only_by_force() {
    let mut world = World::new();
    let mut admin = world.set_up("CREATE DATABASE shop");
    let inside = world.connect_to("shop", "ledgerline").unwrap();
    assert_eq!(world.ask(&mut admin, "DROP DATABASE shop"), "ERROR 55006");
    drop(inside);
    world.silent_gateways.borrow_mut().push(protocol::NodeId::visitor(1));
    assert_eq!(world.ask(&mut admin, "DROP DATABASE shop"), "ERROR 40001");
    world.silent_gateways.take();
    assert_eq!(world.ask(&mut admin, "DROP DATABASE shop"), "DROP DATABASE");
}

#[test]
fn a_temporary_table_is_leased_from_its_commit() {
    let mut world = World::new();
    world.bulk_sizes = BulkSizes { lease: Duration::from_secs(2), ..BulkSizes::default() };
    let (mut owner, other) = (world.set_up("BEGIN; CREATE TEMP TABLE work AS SELECT 1"), world.connect());
    world.tidy(&[&owner, &other], 5);
    assert_eq!(world.ask(&mut owner, "COMMIT"), "COMMIT");
    world.tidy(&[&other], 1);
    assert_eq!(world.ask(&mut owner, "TABLE work"), "1");
}

#[test]
fn a_temporary_table_is_made_and_indexed_like_any_other() {
    let create = "DO $$ BEGIN PERFORM pg_sleep(1); CREATE TEMP TABLE t (id serial, v int); END $$";
    let made_up =
        "DO $$ BEGIN PERFORM pg_sleep(1); EXECUTE format('CREATE TABLE %I ()', gen_random_uuid()); END $$";
    check("SELECT 1", &[(create, "DO"), ("CREATE INDEX ON t (v)", "CREATE INDEX"), (made_up, "DO")]);
}

#[test]
fn a_migration_outlasts_its_checkers_unless_it_has_a_rival() {
    for (deed, outcome) in
        [("INSERT INTO fans VALUES (3)", "COMMIT"), ("INSERT INTO orders VALUES (2)", "ERROR 40001")]
    {
        let mut world = World::new();
        let migration = "BEGIN; CREATE INDEX ON orders (fan); INSERT INTO orders VALUES (5)";
        let (mut other, mut changer) = (world.set_up(SHOP), world.set_up(migration));
        world.ask(&mut other, deed);
        lose_checkers(&mut world);
        assert_eq!(world.ask(&mut changer, "COMMIT"), outcome);
    }
}

const BACKFILL: &str = "BEGIN; ALTER TABLE orders ADD euros int; UPDATE orders SET euros = cents / 100";

/// A backfill whose locks have gone with their checkers, and a session at another gateway.
fn backfill_without_its_locks(world: &mut World, backfill: &str) -> (Connection, Connection) {
    let (other, mut changer) = (world.set_up(&format!("{SHOP}; UPDATE orders SET fan = 2")), world.connect());
    world.cluster.block_on(other.wait(500));
    assert!(!world.ask(&mut changer, backfill).contains("ERROR"));
    lose_checkers(world);
    (changer, other)
}

#[test]
fn a_backfill_regains_its_locks_unless_another_has_had_one_in_its_table() {
    let lock = "SELECT id FROM orders FOR UPDATE";
    for (deed, outcome) in [
        ("SELECT * FROM orders", "COMMIT"),
        ("SELECT id FROM fans FOR UPDATE", "COMMIT"),
        (lock, "ERROR 40001"),
        ("SELECT id FROM orders FOR SHARE SKIP LOCKED", "ERROR 40001"),
        ("UPDATE orders SET fan = fan", "ERROR 40001"),
        (&format!("BEGIN; {lock}"), "ERROR 40001"),
        (&format!("BEGIN; {lock}; ROLLBACK"), "ERROR 40001"),
    ] {
        for is_forgotten_by_checkers in [false, true] {
            let mut world = World::new();
            let (mut changer, mut other) = backfill_without_its_locks(&mut world, BACKFILL);
            assert!(!world.ask(&mut other, deed).contains("ERROR"), "{deed}");
            if is_forgotten_by_checkers {
                lose_checkers(&mut world);
            }
            assert_eq!(world.ask(&mut changer, "COMMIT"), outcome, "{deed}");
        }
    }
}

/// Ends with the answer to `after`, if `deed` has been done between two losses of the checkers.
fn load_without_its_locks(sizes: BulkSizes, before: &str, deed: &str, after: &str) -> String {
    let mut world = World::new();
    let stride = session::Stride { batch_bytes: 16 << 10, batches_in_flight: 4 };
    world.bulk_sizes = BulkSizes { stride, buffer_bytes: 64 << 10, ..sizes };
    world.set_up("CREATE TABLE notes (id int PRIMARY KEY, note text); INSERT INTO notes VALUES (0, '')");
    world.set_up(&format!("{SHOP}; ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'"));
    let (mut loader, mut other) = (world.connect(), world.connect());
    world.cluster.block_on(other.wait(500));
    assert!(!world.ask(&mut loader, &format!("BEGIN; {before}")).contains("ERROR"));
    lose_checkers(&mut world);
    assert!(!world.ask(&mut other, deed).contains("ERROR"), "{deed}");
    lose_checkers(&mut world);
    world.ask(&mut loader, after)
}

#[test]
fn a_load_at_read_committed_regains_its_table_unless_another_has_locked_that() {
    let load = |from| {
        format!("INSERT INTO notes SELECT {from} + n, repeat('x', 1000) FROM generate_series(1, 300) n")
    };
    let updated = format!("{}; SELECT pg_sleep(0.1); UPDATE notes SET note = 'y' WHERE id = 0", load(0));
    let (ordinary, loaded_again) = (BulkSizes::default(), format!("{}; COMMIT", load(1000)));
    let staged = BulkSizes { shared_table_bytes: 32 << 10, ..ordinary };
    let spilled = BulkSizes { shared_table_bytes: 500 << 10, changed_bytes: 500 << 10, ..ordinary };
    for (sizes, before, after) in [
        (ordinary, &load(0), "COMMIT"),
        (ordinary, &updated, "SELECT 1; COMMIT"),
        (staged, &load(0), "SELECT 1; COMMIT"),
        (staged, &updated, "COMMIT"),
        (spilled, &updated, &loaded_again),
    ] {
        let answer = load_without_its_locks(sizes, before, "BEGIN; LOCK fans; COMMIT", after);
        assert!(answer.ends_with("COMMIT"), "{before}; {after}: {answer}");
        for deed in [
            "BEGIN; LOCK notes IN SHARE MODE; COMMIT",
            "BEGIN; LOCK notes; ROLLBACK",
            "INSERT INTO notes VALUES (1, '')",
        ] {
            let answer = load_without_its_locks(sizes, before, deed, after);
            assert!(answer.ends_with("ERROR 40001"), "{before}; {after} beside {deed}: {answer}");
        }
    }
    // This leaves no trace in storage, so it matters only to a load that has locked rows. A staged one has not.
    let in_vain = "BEGIN; INSERT INTO notes VALUES (1, ''); DELETE FROM notes WHERE id = 1; COMMIT";
    for (sizes, before, outcome) in [
        (ordinary, &load(0), "ERROR 40001"),
        (ordinary, &updated, "ERROR 40001"),
        (staged, &load(0), "COMMIT"),
    ] {
        assert_eq!(load_without_its_locks(sizes, before, in_vain, "COMMIT"), outcome, "{before}");
    }
}

#[test]
fn a_load_at_read_committed_regains_its_table_without_the_word_of_a_dead_gateway() {
    for (own, deed, outcome) in [
        ("SELECT 1", "BEGIN; LOCK fans; COMMIT", "COMMIT"),
        ("SELECT 1", "BEGIN; LOCK notes IN ROW EXCLUSIVE MODE; COMMIT", "COMMIT"),
        ("SELECT 1", "BEGIN; LOCK notes IN SHARE MODE; COMMIT", "ERROR 40001"),
        ("SELECT 1", "BEGIN; LOCK notes", "ERROR 40001"),
        ("SELECT 1", "ALTER TABLE notes ADD n int", "ERROR 40001"),
        ("UPDATE fans SET id = id", "SELECT 1", "ERROR 40001"),
    ] {
        for is_restarted in [false, true] {
            let mut world = World::new();
            let stride = session::Stride { batch_bytes: 16 << 10, batches_in_flight: 4 };
            world.bulk_sizes = BulkSizes { stride, shared_table_bytes: 32 << 10, ..BulkSizes::default() };
            world.set_up("CREATE TABLE notes (id int PRIMARY KEY, note text)");
            world.set_up(&format!(
                "{SHOP}; ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'"
            ));
            let (mut loader, mut other) = (world.connect(), world.set_up("BEGIN; LOCK notes; COMMIT"));
            world.cluster.block_on(other.wait(500));
            let load = "INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series(1, 300) n";
            assert!(!world.ask(&mut loader, &format!("BEGIN; {own}; {load}")).contains("ERROR"));
            lose_checkers(&mut world);
            assert!(!world.ask(&mut other, deed).contains("ERROR"), "{deed}");
            drop(other);
            lose_checkers(&mut world);
            let _restarted = is_restarted.then(|| world.connect());
            world.silent_gateways.borrow_mut().extend((!is_restarted).then_some(protocol::NodeId(1)));
            assert_eq!(world.ask(&mut loader, "COMMIT"), outcome, "{own}, beside {deed}");
        }
    }
}

#[test]
fn a_change_of_a_table_at_read_committed_does_not_regain_it_past_a_writer() {
    let change = "ALTER TABLE notes ADD n int";
    for (deed, outcome) in
        [("SELECT 1", "COMMIT"), ("BEGIN; INSERT INTO notes VALUES (1, '')", "ERROR 40001")]
    {
        assert_eq!(load_without_its_locks(BulkSizes::default(), change, deed, "COMMIT"), outcome);
    }
}

#[test]
fn a_change_of_a_sequence_outlasts_its_lock_unless_somebody_has_drawn() {
    for (deed, outcome, next) in
        [("SELECT 1", "COMMIT", "100"), ("SELECT nextval('ids')", "ERROR 40001", "2")]
    {
        let mut world = World::new();
        let (mut changer, mut other) = (world.set_up("CREATE SEQUENCE ids"), world.connect());
        assert!(!world.ask(&mut changer, "BEGIN; ALTER SEQUENCE ids RESTART 100").contains("ERROR"));
        lose_checkers(&mut world);
        assert_eq!(world.ask(&mut other, deed), "1");
        assert_eq!(world.ask(&mut changer, "COMMIT"), outcome);
        assert_eq!(world.ask(&mut other, "SELECT nextval('ids')"), next);
    }
}

#[test]
fn a_backfill_does_not_regain_its_locks_without_the_word_of_every_gateway() {
    let mut world = World::new();
    let (mut changer, _other) = backfill_without_its_locks(&mut world, BACKFILL);
    world.silent_gateways.borrow_mut().push(protocol::NodeId(1));
    assert_eq!(world.ask(&mut changer, "COMMIT"), "ERROR 40001");

    let mut world = World::new();
    let (mut changer, mut other) = backfill_without_its_locks(&mut world, BACKFILL);
    world.ask(&mut other, "SELECT id FROM orders FOR UPDATE");
    drop(other);
    let _restarted = world.connect();
    assert_eq!(world.ask(&mut changer, "COMMIT"), "ERROR 40001");
}

#[test]
fn neither_a_lock_that_was_asked_for_nor_that_of_a_small_write_is_regained() {
    for work in [&format!("{BACKFILL}; SELECT id FROM fans FOR SHARE"), "BEGIN; UPDATE orders SET fan = 1"] {
        let mut world = World::new();
        let (mut changer, _other) = backfill_without_its_locks(&mut world, work);
        assert_eq!(world.ask(&mut changer, "COMMIT"), "ERROR 40001", "{work}");
    }
}

#[test]
fn a_rival_at_any_moment_of_a_regaining_commit_sees_the_backfill_or_fails_it() {
    for steps in 0.. {
        let mut world = World::new();
        let backfill = format!("{BACKFILL}, fan = 1");
        let (mut changer, mut other) = backfill_without_its_locks(&mut world, &backfill);
        let mut committing = pin!(changer.ask("COMMIT"));
        let moment = pin!(world.cluster.clock().sleep(Duration::from_millis(3) * steps));
        if let Either::Left((answer, _)) = world.cluster.block_on(select(committing.as_mut(), moment)) {
            return assert_eq!(answer, "COMMIT");
        }
        let seen = world.ask(&mut other, "SELECT fan FROM orders FOR UPDATE NOWAIT");
        let answer = world.cluster.block_on(committing);
        assert!(seen != "2" || answer == "ERROR 40001", "both have had the row, after {steps} steps");
    }
}

#[test]
fn a_migration_of_any_kind_outlasts_its_checkers() {
    for migration in [
        "CREATE TABLE gifts (id serial, fan int REFERENCES fans); INSERT INTO gifts (fan) VALUES (1)",
        "DROP TABLE orders",
        "GRANT SELECT ON orders TO PUBLIC",
        "ALTER TABLE orders ADD note text; NOTIFY reload",
        "ALTER TABLE orders ADD note text; SELECT txid_current()",
    ] {
        let mut world = World::new();
        world.set_up(SHOP);
        let mut changer = world.set_up(&format!("BEGIN; {migration}"));
        lose_checkers(&mut world);
        assert_eq!(world.ask(&mut changer, "COMMIT"), "COMMIT", "{migration}");
    }
}

#[test]
fn a_migration_that_outlasts_its_checkers_still_minds_what_it_has_built_on() {
    for (migration, deed) in [
        ("GRANT SELECT ON orders TO clerk", "DROP ROLE clerk"),
        ("ALTER TABLE orders OWNER TO clerk", "DROP ROLE clerk"),
        ("GRANT SELECT ON orders TO clerk", "GRANT INSERT ON orders TO clerk"),
        ("GRANT SELECT ON orders TO clerk", "DROP TABLE orders"),
        ("DROP TABLE orders", "GRANT SELECT ON orders TO clerk"),
        ("DROP TABLE fans", "CREATE VIEW crowd AS TABLE fans"),
        ("CREATE VIEW crowd AS TABLE fans", "DROP TABLE fans"),
        ("CREATE TABLE gifts ()", "CREATE VIEW gifts AS SELECT 1"),
        ("CREATE TABLE annex.gifts ()", "DROP SCHEMA annex"),
        ("DROP SCHEMA annex", "CREATE TABLE annex.gifts ()"),
    ] {
        let mut world = World::new();
        world.set_up(&format!("{SHOP}; CREATE ROLE clerk; CREATE SCHEMA annex"));
        let mut changer = world.set_up(&format!("BEGIN; {migration}"));
        lose_checkers(&mut world);
        world.set_up(deed);
        lose_checkers(&mut world);
        assert_eq!(world.ask(&mut changer, "COMMIT"), "ERROR 40001", "{migration} beside {deed}");
    }
}

#[test]
fn a_migration_that_outlasts_its_checkers_stays_aborted_once_it_is_called_so() {
    let mut world = World::new();
    let (mut other, mut changer) = (world.set_up(SHOP), world.set_up("BEGIN; DROP TABLE orders"));
    let id = world.ask(&mut changer, "SELECT txid_current()");
    lose_checkers(&mut world);
    assert_eq!(world.ask(&mut other, &format!("SELECT txid_status({id})")), "aborted");
    lose_checkers(&mut world);
    assert_eq!(world.ask(&mut changer, "COMMIT"), "ERROR 40001");
}

#[test]
fn two_who_make_the_same_index_if_it_is_not_there_both_get_it() {
    let create = "CREATE UNIQUE INDEX IF NOT EXISTS one_each ON orders (fan)";
    for milliseconds in 0..12 {
        let mut world = World::new();
        let (mut first, mut second) = (world.set_up(SHOP), world.connect());
        let later = async {
            second.wait(milliseconds).await;
            second.ask(create).await
        };
        let answers = world.cluster.block_on(join(first.ask(create), later));
        assert_eq!(answers, ("CREATE INDEX".into(), "CREATE INDEX".into()));
    }
}

#[test]
fn a_check_is_not_called_valid_over_rows_that_were_rewritten_after_its_scan() {
    for (change, using) in [("ADD CHECK (cents > 0)", "-cents"), ("ALTER cents SET NOT NULL", "NULL")] {
        at_every_moment(
            SHOP,
            &format!("ALTER TABLE orders {change}"),
            |world, other| {
                let rewrite = format!("ALTER TABLE orders ALTER cents TYPE int USING {using}");
                world.ask(other, &format!("SET lock_timeout = 100; {rewrite}"));
            },
            |world, other, answer| {
                assert!(answer.starts_with("ERROR") || world.ask(other, "SELECT cents FROM orders") == "100");
            },
        );
    }
}

#[test]
fn nobody_waits_long_for_an_index_whose_builder_is_gone() {
    let create = "CREATE INDEX IF NOT EXISTS by_fan ON orders (fan)";
    let mut answers = std::collections::BTreeSet::new();
    for steps in 0.. {
        let mut world = World::new();
        let (mut builder, mut other) = (world.set_up(SHOP), world.connect());
        let moment = pin!(world.cluster.clock().sleep(Duration::from_micros(700) * steps));
        if let Either::Left(_) = world.cluster.block_on(select(Box::pin(builder.ask(create)), moment)) {
            break;
        }
        drop(builder);
        let timeout = pin!(world.cluster.clock().sleep(Duration::from_secs(20)));
        match world.cluster.block_on(select(Box::pin(other.ask(create)), timeout)) {
            Either::Left((answer, _)) => answers.insert(answer),
            Either::Right(_) => panic!("it still waits, after {steps} steps"),
        };
    }
    assert_eq!(Vec::from_iter(answers), ["CREATE INDEX", "ERROR 40001"]);
}

#[test]
fn a_holder_gets_its_oids_and_numbers_although_its_waiters_fill_the_checker() {
    let mut world =
        World::on(simulator::Cluster::start_adjusted(|settings| settings.checker.max_pending = 2));
    world.set_up(&format!("{SHOP}; INSERT INTO fans SELECT generate_series(3, 20)"));
    let mut holder = world.set_up("BEGIN; SELECT FROM fans FOR UPDATE");
    let mut waiters: Vec<_> = (1..=20).map(|id| (id, world.connect())).collect();
    let waiting = waiters
        .iter_mut()
        .map(async |(id, waiter)| waiter.ask(&format!("SELECT FROM fans WHERE id = {id} FOR UPDATE")).await);
    let creating = async {
        holder.wait(100).await;
        let began = holder.database.now();
        let answer =
            holder.ask("CREATE TABLE more (id serial); INSERT INTO more DEFAULT VALUES; ROLLBACK").await;
        assert!(holder.database.now() - began < Duration::from_secs(1), "an errand has waited for room");
        answer
    };
    let answer = world.cluster.block_on(join(creating, futures_util::future::join_all(waiting))).0;
    assert_eq!(answer, "CREATE TABLE; INSERT 0 1; ROLLBACK");
}

#[test]
fn a_large_commit_does_not_wait_for_a_lane_at_a_checker_that_is_full() {
    let mut world = World::on(simulator::Cluster::start_adjusted(|settings| {
        (settings.checker.max_pending, settings.gateway.large_commit_bytes) = (2, 1);
    }));
    let mut writer = world.set_up(&format!("{SHOP}; INSERT INTO fans SELECT generate_series(3, 20)"));
    let _holder = world.set_up("BEGIN; SELECT FROM fans FOR UPDATE");
    let mut waiters: Vec<_> = (1..=20).map(|id| (id, world.connect())).collect();
    let waiting = waiters
        .iter_mut()
        .map(async |(id, waiter)| waiter.ask(&format!("SELECT FROM fans WHERE id = {id} FOR UPDATE")).await);
    let deadline = world.cluster.clock().sleep(Duration::from_millis(500));
    let writing = async {
        writer.wait(100).await;
        writer.ask("INSERT INTO orders VALUES (2)").await
    };
    let others = select(Box::pin(deadline), futures_util::future::join_all(waiting));
    assert!(
        matches!(world.cluster.block_on(select(pin!(writing), others)), Either::Left((it, _)) if it == "INSERT 0 1")
    );
}

#[test]
fn a_short_migration_does_not_wait_long_for_storage_to_vouch_for_it() {
    let mut world = World::new();
    world.set_up(SHOP);
    let mut changer = world.set_up("BEGIN; CREATE INDEX ON orders (fan)");
    lose_checkers(&mut world);
    world.cluster.pause(Role::Storage);
    let deadline = pin!(world.cluster.clock().sleep(Duration::from_secs(20)));
    let committing = pin!(changer.ask("COMMIT"));
    assert!(
        matches!(world.cluster.block_on(select(committing, deadline)), Either::Left((it, _)) if it == "ERROR 40001")
    );
}
