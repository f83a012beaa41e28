//! Who notices a change of schema: those who use the changed object, and nobody else.

use crate::support::World;

const SETUP: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n int);
    CREATE TABLE other (id int PRIMARY KEY, n int);
    INSERT INTO t VALUES (1, 10), (2, 20);
    INSERT INTO other VALUES (1, 1);
    CREATE TYPE mood AS ENUM ('calm');
    CREATE SEQUENCE numbers;
    CREATE SCHEMA empty;
    CREATE USER alice;
    CREATE USER mallory;
    CREATE ROLE unused;
    GRANT CREATE ON SCHEMA public TO alice";

fn tell(story: &str) {
    crate::support::story::tell(SETUP, story);
}

#[test]
fn a_change_elsewhere_fails_no_waiter() {
    for change in [
        "CREATE TABLE z ()",
        "ALTER TABLE other ADD COLUMN extra int",
        "CREATE INDEX ON other (n)",
        "DROP TABLE other",
        "CREATE DATABASE elsewhere",
        "GRANT SELECT ON t TO alice",
        "CREATE VIEW v AS SELECT * FROM t",
    ] {
        tell(&format!(
            "
            a BEGIN; UPDATE t SET n = 11 WHERE id = 1
            b BEGIN; SELECT n FROM t WHERE id = 2
            b UPDATE t SET n = n * 2 WHERE id = 1   => …
            c {change}
            a COMMIT
            b …                                     => UPDATE 1
            b COMMIT
            c SELECT n FROM t WHERE id = 1          => 22"
        ));
    }
}

/// Each session has a new gateway, so `a` reads the catalog within its transaction.
#[test]
fn a_change_elsewhere_fails_no_writer() {
    tell(
        "
        a BEGIN; UPDATE t SET n = 11 WHERE id = 1
        b CREATE TABLE z (); TRUNCATE other
        a COMMIT                                    => COMMIT",
    );
}

#[test]
fn a_waiter_goes_on_with_the_schema_of_its_new_snapshot() {
    tell(
        "
        a BEGIN; UPDATE t SET n = 11 WHERE id = 1
        b BEGIN; CREATE TABLE own (i int); INSERT INTO own VALUES (7); SAVEPOINT s
        b UPDATE t SET n = n * 2 WHERE id = 1       => …
        c TRUNCATE other; ALTER TABLE other ADD UNIQUE (n); INSERT INTO other VALUES (5, 5)
        a COMMIT
        b …                                         => UPDATE 1
        b SELECT id FROM other UNION ALL TABLE own  => 5; 7
        b ROLLBACK TO s
        b INSERT INTO other VALUES (6, 5)           => ERROR 23505
        b ROLLBACK TO s
        b INSERT INTO other VALUES (6, 6); COMMIT
        c SELECT id FROM other WHERE n = 6          => 6",
    );
}

#[test]
fn a_snapshot_does_not_move_past_a_change_of_a_table_that_was_read() {
    tell(
        "
        a BEGIN; UPDATE t SET n = 11 WHERE id = 1
        b BEGIN; SELECT count(*) FROM other
        b UPDATE t SET n = 12 WHERE id = 1          => …
        c TRUNCATE other
        a COMMIT
        b …                                         => ERROR 40001",
    );
}

/// The statement was planned before it waited, and comes to the other table only afterwards.
#[test]
fn a_statement_that_waited_uses_no_outdated_definition() {
    tell(
        "
        a BEGIN; UPDATE t SET n = 11 WHERE id = 1
        b BEGIN
        b UPDATE t SET n = 12 WHERE id = 1 RETURNING (SELECT count(*) FROM other) => …
        c TRUNCATE other
        a COMMIT
        b …                                         => ERROR 40001",
    );
}

#[test]
fn emptying_a_table_counts_as_writing_it() {
    tell(
        "
        a SELECT 1
        a BEGIN; SELECT count(*) FROM other
        b BEGIN; SELECT count(*) FROM t; TRUNCATE other; COMMIT
        a INSERT INTO t VALUES (3, 30)
        a COMMIT                                    => COMMIT / ERROR 40001",
    );
}

#[test]
fn unrelated_changes_neither_wait_nor_fail() {
    tell(
        "
        a BEGIN; CREATE TABLE one (id serial PRIMARY KEY, m mood); GRANT SELECT ON one TO mallory
        b BEGIN; CREATE TABLE two (id serial PRIMARY KEY, m mood); GRANT SELECT ON two TO mallory
        c BEGIN; SELECT count(*) FROM t
        alice BEGIN; CREATE TABLE three (i int)
        d ALTER TABLE other ADD COLUMN extra int; CREATE ROLE fresh; ALTER ROLE alice CREATEDB
        d CREATE TABLE four (); ALTER TABLE four OWNER TO alice
        c CREATE INDEX ON t (n); CREATE SCHEMA s
        d GRANT SELECT ON other TO unused
        d REVOKE SELECT ON other FROM unused
        alice CREATE INDEX ON three (i)
        b COMMIT
        a COMMIT
        alice COMMIT
        c COMMIT
        mallory SELECT count(*) FROM one, two       => 0
        alice DROP TABLE three, four
        d SELECT count(*) - count(DISTINCT oid) FROM pg_class => 0",
    );
}

#[test]
fn a_snapshot_that_cannot_move_is_good_enough_for_an_unrelated_change() {
    tell(
        "
        a BEGIN; SELECT count(*) FROM other
        b ALTER TABLE other ADD COLUMN extra int
        a CREATE TABLE one (id serial PRIMARY KEY)  => CREATE TABLE
        a COMMIT                                    => COMMIT / ERROR 40001",
    );
}

#[test]
fn the_first_changes_of_a_cluster_do_not_conflict() {
    crate::support::story::tell(
        "SELECT 1",
        "
        a BEGIN; CREATE TABLE one ()
        b BEGIN; CREATE TABLE two ()
        a COMMIT
        b COMMIT
        c DROP SCHEMA public CASCADE
        a CREATE TABLE public.three ()              => ERROR 3F000",
    );
}

/// Pairs of changes that clash, and what each answers when it comes second.
const CLASHES: &[[(&str, &str); 2]] = &[
    [("CREATE TABLE x ()", "ERROR 42P07"), ("CREATE SEQUENCE x", "ERROR 42P07")],
    [("CREATE INDEX x ON t (n)", "ERROR 42P07"), ("ALTER TABLE other RENAME TO x", "ERROR 42P07")],
    [("CREATE ROLE x", "ERROR 42710"), ("CREATE USER x", "ERROR 42710")],
    [("CREATE SCHEMA x", "ERROR 42P06"), ("ALTER SCHEMA empty RENAME TO x", "ERROR 42P06")],
    [("DROP TABLE t", "ERROR 2BP01"), ("CREATE TABLE x (id int REFERENCES t)", "ERROR 42P01")],
    [("DROP TABLE t", "ERROR 2BP01"), ("CREATE VIEW x AS TABLE t", "ERROR 42P01")],
    [("ALTER TABLE t DROP n", "ERROR 2BP01"), ("CREATE VIEW x AS SELECT n FROM t", "ERROR 42703")],
    [("DROP TABLE t", "DROP TABLE"), ("GRANT SELECT ON t TO alice", "ERROR 42P01")],
    [("DROP TABLE t", "DROP TABLE"), ("ALTER SEQUENCE numbers OWNED BY t.n", "ERROR 42P01")],
    [("DROP TYPE mood", "ERROR 2BP01"), ("ALTER TABLE t ADD m mood[]", "ERROR 42704")],
    [("DROP SCHEMA empty", "ERROR 2BP01"), ("CREATE TABLE empty.x ()", "ERROR 3F000")],
    [("DROP ROLE unused", "ERROR 2BP01"), ("GRANT SELECT ON t TO unused", "ERROR 42704")],
    [("DROP ROLE unused", "ERROR 2BP01"), ("CREATE SCHEMA x AUTHORIZATION unused", "ERROR 42704")],
    [("DROP ROLE unused", "DROP ROLE"), ("GRANT unused TO alice", "ERROR 42704")],
    [("ALTER TABLE t ADD x int", "ALTER TABLE"), ("ALTER TABLE t ADD y int", "ALTER TABLE")],
    [("GRANT SELECT ON t TO alice", "GRANT"), ("GRANT INSERT ON t TO unused", "GRANT")],
];

#[test]
fn changes_that_clash_take_turns() {
    for &[one, another] in CLASHES {
        for [(first, _), (second, answer)] in [[one, another], [another, one]] {
            let end = if answer.starts_with("ERROR") { "ROLLBACK" } else { "COMMIT" };
            tell(&format!(
                "
                a BEGIN; {first}
                b BEGIN; SELECT 1
                b {second}                          => …
                a COMMIT
                b …                                 => {answer}
                b COMMIT                            => {end}"
            ));
        }
    }
}

/// A transaction that has seen too much to move its snapshot, or whose locks have lapsed, relies on this.
#[test]
fn of_two_changes_that_clash_one_fails_although_neither_waits() {
    for &[(one, _), (another, _)] in CLASHES {
        for [first, second] in [[one, another], [another, one]] {
            tell(&format!(
                "
                c CREATE TABLE pin (id int PRIMARY KEY)
                b BEGIN; SELECT count(*) FROM pin
                a INSERT INTO pin VALUES (1); {first}
                b {second}; COMMIT                  => ERROR 40001"
            ));
        }
    }
}

#[test]
fn a_name_in_stored_sql_keeps_its_meaning() {
    let mention = "CREATE TABLE empty.x (n int DEFAULT nextval('numbers'))";
    for rival in ["DROP SEQUENCE numbers", "ALTER SEQUENCE numbers RENAME TO y"] {
        for [first, second] in [[mention, rival], [rival, mention]] {
            tell(&format!(
                "
                a BEGIN; {first}
                b BEGIN; {second}
                b COMMIT
                a COMMIT                            => ERROR 40001"
            ));
        }
    }
}

#[test]
fn a_newcomer_does_not_take_a_name_in_stored_sql() {
    let mention = "CREATE TABLE empty.x (n int DEFAULT nextval('numbers'))";
    let newcomer = "CREATE SEQUENCE empty.numbers START 500";
    for [first, second] in [[mention, newcomer], [newcomer, mention]] {
        tell(&format!(
            "
            a BEGIN; {first}
            b BEGIN; {second}
            b COMMIT
            a COMMIT
            c INSERT INTO empty.x DEFAULT VALUES RETURNING n => 1"
        ));
    }
}

#[test]
fn what_an_index_calls_does_not_change_beside_its_creation() {
    let function = |name: &str, body: &str| {
        format!(
            "CREATE OR REPLACE FUNCTION {name}(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {body}'"
        )
    };
    let (inner, outer) = (function("inside", "$1"), function("outside", "inside($1)"));
    let index = "CREATE INDEX ON calls (outside(n), digest(s, 'md5'))";
    for rival in [
        &function("outside", "0"),
        &function("inside", "0"),
        "DROP FUNCTION inside",
        "DROP EXTENSION pgcrypto",
    ] {
        for [first, second] in [[index, rival], [rival, index]] {
            tell(&format!(
                "
                c CREATE EXTENSION pgcrypto; CREATE TABLE calls (n int, s text); {inner}; {outer}
                a BEGIN; {first}
                b BEGIN; {second}
                b COMMIT
                a COMMIT                            => ERROR 40001"
            ));
        }
    }
}

#[test]
fn a_label_in_stored_sql_is_not_renamed_under_it() {
    let mention = "CREATE VIEW at_ease AS SELECT 1 FROM moods WHERE m = 'calm'";
    let rename = "ALTER TYPE mood RENAME VALUE 'calm' TO 'serene'";
    for [first, second] in [[mention, rename], [rename, mention]] {
        tell(&format!(
            "
            c CREATE TABLE moods (m mood)
            a BEGIN; {first}
            b {second}
            a COMMIT                                => ERROR 40001"
        ));
    }
}

#[test]
fn two_changes_cannot_close_a_cycle_between_them() {
    tell(
        "
        c CREATE VIEW v1 AS SELECT 1 AS i; CREATE VIEW v2 AS TABLE v1
        c CREATE VIEW v3 AS SELECT 1 AS i; CREATE VIEW v4 AS TABLE v3
        a BEGIN; CREATE OR REPLACE VIEW v1 AS TABLE v4
        b CREATE OR REPLACE VIEW v3 AS TABLE v2     => …
        a COMMIT
        b …                                         => ERROR 42P17
        c CREATE ROLE r1; CREATE ROLE r2 IN ROLE r1; CREATE ROLE r3; CREATE ROLE r4 IN ROLE r3
        a BEGIN; GRANT r4 TO r1
        b GRANT r2 TO r3
        a COMMIT                                    => ERROR 40001",
    );
}

#[test]
fn nothing_is_created_in_a_database_that_is_dropped() {
    for create in ["CREATE TABLE x ()", "CREATE SCHEMA x"] {
        let mut world = crate::support::World::new();
        let mut admin = world.set_up("CREATE DATABASE doomed");
        let mut inside = world.connect_to("doomed", "ledgerline").unwrap();
        world.ask(&mut inside, "BEGIN; SELECT 1");
        assert_eq!(world.ask(&mut admin, "DROP DATABASE doomed WITH (FORCE)"), "DROP DATABASE");
        assert_eq!(world.ask(&mut inside, &format!("{create}; COMMIT")), "ERROR 3D000");
    }
}

#[test]
fn a_user_without_rights_holds_up_no_change() {
    tell(
        "
        mallory BEGIN; DROP TABLE IF EXISTS nosuch
        mallory SAVEPOINT s
        mallory DROP TABLE t                        => ERROR 42501
        a ALTER TABLE t ADD extra int; CREATE TABLE nosuch ()
        mallory ROLLBACK TO s
        mallory ALTER ROLE mallory PASSWORD 'mine'; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO unused
        a DROP ROLE unused
        a ALTER ROLE mallory NOLOGIN PASSWORD NULL
        mallory COMMIT                              => ERROR 40001
        mallory BEGIN; ALTER ROLE mallory PASSWORD 'mine'
        a DROP ROLE mallory
        mallory COMMIT                              => ERROR 40001",
    );
}

#[test]
fn a_change_falls_with_the_right_to_a_role_that_was_left() {
    tell(
        "
        a CREATE ROLE admin SUPERUSER ROLE alice
        alice BEGIN; SET ROLE admin; CREATE USER heir SUPERUSER; RESET ROLE
        a REVOKE admin FROM alice
        alice COMMIT                                => ERROR 40001
        b BEGIN; SET ROLE admin; CREATE USER heir SUPERUSER; RESET ROLE
        a ALTER ROLE admin NOSUPERUSER
        b COMMIT                                    => ERROR 40001",
    );
}

#[test]
fn a_change_falls_with_its_right_although_its_snapshot_moves() {
    tell(
        "
        a GRANT ALL ON t TO alice
        a BEGIN; UPDATE t SET n = 11 WHERE id = 1
        alice BEGIN; CREATE TABLE own ()
        alice UPDATE t SET n = n * 2 WHERE id = 1   => …
        b REVOKE CREATE ON SCHEMA public FROM alice
        a COMMIT
        alice …                                     => UPDATE 1
        alice SELECT 1                              => ERROR 40001",
    );
}

#[test]
fn a_transactions_own_role_counts_while_its_maker_keeps_her_rights() {
    tell(
        "
        a ALTER ROLE alice SUPERUSER; GRANT SELECT ON other TO mallory
        alice BEGIN; CREATE ROLE reader ROLE alice; GRANT SELECT ON t TO reader; SET ROLE reader
        a REVOKE SELECT ON other FROM mallory
        alice SELECT count(*) FROM t                => 2
        alice ROLLBACK
        alice BEGIN; GRANT SELECT ON t TO PUBLIC
        a ALTER ROLE alice NOSUPERUSER
        alice SELECT count(*) FROM t                => ERROR 42501",
    );
}

#[test]
fn an_admins_revoke_waits_for_an_open_grant() {
    tell(
        "
        a CREATE ROLE staff ADMIN alice, mallory
        mallory BEGIN; GRANT staff TO unused
        alice REVOKE staff FROM unused              => …
        mallory COMMIT
        alice …                                     => REVOKE ROLE
        a SELECT pg_has_role('unused', 'staff', 'member') => f",
    );
}

#[test]
fn a_revoke_waits_for_an_open_grant_on_any_of_its_tables() {
    tell(
        "
        a BEGIN; GRANT SELECT ON t TO unused
        b REVOKE SELECT ON t FROM unused            => …
        a COMMIT
        b …                                         => REVOKE
        a GRANT SELECT ON other TO unused
        a BEGIN; GRANT SELECT ON t TO unused
        b REVOKE SELECT ON t, other FROM unused     => …
        a COMMIT
        b …                                         => REVOKE
        a SELECT has_table_privilege('unused', 't', 'select') => f",
    );
}

#[test]
fn a_statement_may_need_more_oids_than_a_block_has() {
    let columns: Vec<_> = (0..200).map(|column| format!("c{column} int UNIQUE")).collect();
    let mut world = crate::support::World::new();
    let mut session =
        world.set_up(&format!("CREATE TABLE small (); CREATE TABLE wide ({})", columns.join(", ")));
    let oids =
        "SELECT count(DISTINCT oid), max(oid::bigint) < 20000 FROM pg_class WHERE relname LIKE 'wide%'";
    assert_eq!(world.ask(&mut session, oids), "201 | t");
}

/// The marker comes unannounced here, as it does for a statement that had its catalog a moment before.
#[test]
fn no_oid_is_reserved_while_a_backup_is_being_restored() {
    let mut world = crate::support::World::new();
    let mut session = world.set_up("SELECT 1");
    let restore = world.cluster.add_gateway().begin(transaction::Isolation::Snapshot);
    restore.put(protocol::Key::unfinished_restore(), "marker".into()).unwrap();
    world.cluster.block_on(restore.commit()).unwrap();
    assert_eq!(world.ask(&mut session, "CREATE TABLE early (n int)"), "ERROR 57P03");
}

#[test]
fn only_a_change_of_its_sequence_voids_a_block_of_values() {
    let mut world = crate::support::World::new();
    let (mut busy, mut other) = (world.set_up(SETUP), world.connect());
    world.ask(&mut busy, "ALTER SEQUENCE numbers CACHE 32");
    let next = "SELECT nextval('numbers')";
    assert_eq!(world.ask(&mut busy, "SELECT max(nextval('numbers')) FROM generate_series(1, 100)"), "100");
    world.ask(&mut other, next);
    let after_block: i64 = world.ask(&mut other, "SELECT last_value FROM numbers").parse().unwrap();
    world.ask(&mut other, "ALTER ROLE mallory PASSWORD 'new'; TRUNCATE t");
    assert_eq!(world.ask(&mut busy, next), "101");
    world.ask(&mut other, "ALTER SEQUENCE numbers INCREMENT 1000");
    assert_eq!(world.ask(&mut busy, next), (after_block + 1000).to_string());
}

#[test]
fn two_changes_do_not_mend_an_index_between_them() {
    let function = |name: &str, body: &str| {
        format!("CREATE FUNCTION {name}(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {body}'")
    };
    let mut world = World::new();
    let mut first = world.set_up(&format!(
        "{}; {}; {}; CREATE TABLE t (n int); CREATE INDEX ON t (total(n)); INSERT INTO t VALUES (1);
         DROP FUNCTION price, fee",
        function("price", "$1"),
        function("fee", "$1"),
        function("total", "price($1) + fee($1)")
    ));
    let mut second = world.set_up(&format!("BEGIN; {}", function("fee", "5")));
    assert_eq!(world.ask(&mut first, &function("price", "5")), "CREATE FUNCTION");
    assert_eq!(world.ask(&mut second, "COMMIT"), "ERROR 40001");
    assert_eq!(world.ask(&mut second, &function("fee", "5")), "CREATE FUNCTION");
    assert_eq!(world.ask(&mut first, "SELECT n FROM t WHERE total(n) = 10"), "1");
}

#[test]
fn a_change_that_finds_nothing_to_do_waits_for_its_rival() {
    crate::support::story::tell(
        "CREATE TABLE seats (id int NOT NULL, price int)",
        "
        a BEGIN; ALTER TABLE seats ALTER id DROP NOT NULL
        b ALTER TABLE seats ALTER id SET NOT NULL        => …
        a COMMIT
        b …                                              => ALTER TABLE
        a INSERT INTO seats VALUES (NULL)                => ERROR 23502
        a BEGIN; ALTER TABLE seats ADD IF NOT EXISTS price int
        b BEGIN
        b ALTER TABLE seats ADD IF NOT EXISTS price int  => …
        a ALTER TABLE seats ADD zone int; COMMIT
        b …                                              => ALTER TABLE
        b COMMIT",
    );
}

#[test]
fn a_change_that_recurses_meets_the_rival_of_a_partition_that_it_leaves_alone() {
    for other_partition in ["", "ALTER TABLE rest ALTER price SET DEFAULT 9"] {
        crate::support::story::tell_at(
            "REPEATABLE READ",
            &format!(
                "CREATE TABLE log (id int); CREATE TABLE seats (id int, price int) PARTITION BY LIST (id);
                CREATE TABLE front PARTITION OF seats FOR VALUES IN (1);
                CREATE TABLE rest PARTITION OF seats DEFAULT; {other_partition}"
            ),
            "
            b BEGIN; INSERT INTO log VALUES (1); TABLE log
            a BEGIN; INSERT INTO log VALUES (2); ALTER TABLE front ALTER price SET DEFAULT 4
            b ALTER TABLE seats ALTER price DROP DEFAULT; COMMIT  => …
            a COMMIT
            b …                                                   => ERROR 40001",
        );
    }
}

#[test]
fn a_swap_misses_no_row_in_a_partitions_new_storage() {
    let (copy, rename) = ("CREATE TABLE fresh AS TABLE", "ALTER TABLE orders RENAME TO former");
    for (first, last) in
        [(format!("{copy} orders"), rename.into()), (rename.into(), format!("{copy} former"))]
    {
        for change in ["TRUNCATE rest", "CREATE TABLE today PARTITION OF east FOR VALUES IN (2)"] {
            crate::support::story::tell_at(
                "REPEATABLE READ",
                "CREATE TABLE orders (region int, day int) PARTITION BY LIST (region);
                CREATE TABLE east PARTITION OF orders DEFAULT PARTITION BY LIST (day);
                CREATE TABLE rest PARTITION OF east DEFAULT",
                &format!(
                    "
                    a BEGIN; {first}
                    b {change}; INSERT INTO orders VALUES (1, 2)
                    a {last}; COMMIT  => ERROR 40001"
                ),
            );
        }
    }
}

#[test]
fn a_swap_of_a_view_misses_no_turn_of_the_view_below() {
    crate::support::story::tell_at(
        "REPEATABLE READ",
        "CREATE TABLE first (id int); CREATE TABLE second (id int);
        CREATE VIEW latest AS TABLE first; CREATE VIEW sold AS TABLE latest",
        "
        a BEGIN; CREATE TABLE fresh AS TABLE sold
        b CREATE OR REPLACE VIEW latest AS TABLE second; INSERT INTO sold VALUES (1)
        a CREATE OR REPLACE VIEW sold AS TABLE fresh; COMMIT  => ERROR 40001",
    );
}

#[test]
fn a_swap_of_a_view_misses_no_reload_of_its_table() {
    crate::support::story::tell_at(
        "REPEATABLE READ",
        "CREATE TABLE orders (id int); CREATE VIEW sold AS TABLE orders",
        "
        a BEGIN; CREATE TABLE fresh AS TABLE orders
        b TRUNCATE orders; INSERT INTO sold VALUES (1)
        a CREATE OR REPLACE VIEW sold AS TABLE fresh; COMMIT  => ERROR 40001",
    );
}

#[test]
fn a_view_that_is_dropped_before_its_table_is_copied_misses_no_turn_below() {
    crate::support::story::tell_at(
        "REPEATABLE READ",
        "CREATE TABLE first (id int); CREATE TABLE second (id int);
        CREATE VIEW latest AS TABLE first; CREATE VIEW sold AS TABLE latest",
        "
        a BEGIN; DROP VIEW sold
        b CREATE OR REPLACE VIEW latest AS TABLE second; INSERT INTO sold VALUES (1)
        a CREATE TABLE sold AS TABLE first; COMMIT  => ERROR 40001",
    );
}

#[test]
fn another_gateway_reads_only_the_catalogs_rows_that_have_changed() {
    let mut world = World::new();
    let tables = (0..40).map(|table| format!("CREATE TABLE t{table} (id int PRIMARY KEY);"));
    let (mut author, mut other) = (world.set_up(&String::from_iter(tables)), world.connect());
    world.ask(&mut other, "SELECT FROM t0 WHERE id = 1");
    let scans = std::rc::Rc::new(std::cell::Cell::new(0));
    let counted = scans.clone();
    world.cluster.world.wiretap = Box::new(move |_, _, message| {
        let message = format!("{message:?}");
        counted.update(|count| count + usize::from(message.contains("limit: 4096")));
    });
    let columns = "SELECT count(*) FROM pg_attribute WHERE attname = 'note'";
    let many = String::from_iter((0..40).map(|table| format!("CREATE TABLE u{table} (note text);")));
    let changes = [
        ("ALTER TABLE t1 ADD note text; CREATE TABLE fresh (note text)", "2", false),
        ("BEGIN; SAVEPOINT a; DROP TABLE t1; ROLLBACK TO a; DROP TABLE fresh; COMMIT", "1", false),
        (&many, "41", true),
        ("DROP TABLE u0", "40", false),
    ];
    for (change, notes, has_too_many_rows) in changes {
        assert!(!world.ask(&mut author, change).contains("ERROR"));
        scans.take();
        assert_eq!(world.ask(&mut other, columns), notes, "after {change}");
        assert_eq!(scans.get() > 0, has_too_many_rows, "after {change}");
    }
}
