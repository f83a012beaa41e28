//! Row security where one session's answers cannot show it: in open transactions, shared plans, errors and costs.

use protocol::Node;

use crate::support::story::{tell, tell_at};
use crate::support::{Connection, World};

const SETUP: &str = "
    CREATE USER ann; CREATE USER bob; CREATE USER auditor BYPASSRLS;
    CREATE TABLE events (id int PRIMARY KEY, promoter text, title text UNIQUE, sold int CHECK (sold >= 0));
    INSERT INTO events VALUES (1, 'ann', 'open', 0), (2, 'bob', 'secret', 0);
    GRANT ALL ON events TO PUBLIC;
    ALTER TABLE events ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON events USING (promoter = current_user)";

#[test]
fn a_tighter_policy_stops_an_open_transaction() {
    tell(
        SETUP,
        "
        ann BEGIN
        ann SELECT id FROM events => 1
        a ALTER POLICY own ON events USING (false)
        ann SELECT id FROM events => ERROR 40001",
    );
}

#[test]
fn a_practised_statement_heeds_the_policy_of_whoever_runs_it_next() {
    let mut world = World::new();
    let mut session = world.set_up(SETUP);
    for (role, rows) in [("NONE", 1), ("ann", 0), ("auditor", 1), ("ann", 0), ("bob", 1)] {
        world.ask(&mut session, &format!("SET ROLE {role}"));
        for _ in 0..8 {
            let read = world.cluster.block_on(session.call("SELECT title FROM events WHERE id = $1", &[2]));
            assert_eq!(read.matches("secret").count(), rows, "{role}: {read}");
            let added = world.ask(&mut session, "UPDATE events SET sold = sold + 1 WHERE id = 2");
            assert_eq!(added, format!("UPDATE {rows}"), "{role}");
        }
    }
}

#[test]
fn an_error_shows_no_values() {
    let mut world = World::new();
    world.set_up(SETUP);
    let mut ann = world.connect_as("ann");
    for statement in [
        "UPDATE events SET title = 'secret'",
        "UPDATE events SET sold = -1",
        "INSERT INTO events VALUES (2, 'ann') ON CONFLICT (id) DO UPDATE SET sold = events.title::int",
    ] {
        let error = world.cluster.block_on(ann.run(statement)).expect_err(statement);
        assert!(error.detail.is_none() && !error.message.contains("secret"), "{error:?}");
    }
}

#[test]
fn a_policy_on_a_column_adds_no_lookup() {
    let lookups = |connection: &Connection| {
        let metrics = connection.database.report().metrics;
        metrics.into_iter().find(|it| it.0 == "gateway_lookups_total").expect("it is counted").1
    };
    let [bound, free] = ["ann", "auditor"].map(|user| {
        let mut world = World::new();
        world.set_up(SETUP);
        let mut session = world.connect_as(user);
        world.ask(&mut session, "SELECT 1 FROM events WHERE id = 0");
        [
            "SELECT * FROM events WHERE id = 1",
            "UPDATE events SET sold = 5 WHERE id = 1",
            "INSERT INTO events VALUES (3, 'ann')",
        ]
        .map(|statement| {
            let before = lookups(&session);
            world.cluster.block_on(session.run(statement)).expect(statement);
            lookups(&session) - before
        })
    });
    assert_eq!(bound, free);
}

#[test]
fn a_row_that_a_policy_or_its_new_partitions_trigger_changes_is_not_overwritten() {
    tell(
        &format!(
            "{SETUP}; CREATE INDEX ON events (sold);
            CREATE FUNCTION meddle() RETURNS bool SECURITY DEFINER LANGUAGE sql AS 'UPDATE events SET sold = sold + 1; SELECT true';
            ALTER POLICY own ON events WITH CHECK (meddle());
            CREATE TABLE tours (year int, n int) PARTITION BY LIST (year); CREATE INDEX ON tours (n);
            CREATE TABLE first PARTITION OF tours FOR VALUES IN (1); CREATE TABLE later PARTITION OF tours DEFAULT;
            INSERT INTO tours VALUES (1, 0);
            CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'begin UPDATE tours SET n = n + 1; RETURN NEW; end';
            CREATE TRIGGER bump BEFORE INSERT ON tours FOR EACH ROW EXECUTE FUNCTION bump()"
        ),
        "
        ann UPDATE events SET title = 'new' => ERROR 27000
        a UPDATE tours SET year = 2         => UPDATE 1
        a SELECT array_agg(year || ':' || n) FROM tours                    => {2:0}
        a SELECT array_agg(year || ':' || n) FROM tours WHERE n IN (0, 1)  => {2:0}",
    );
}

#[test]
fn a_waiter_keeps_a_row_that_its_policy_allows_for_another_reason_now() {
    let setup = format!(
        "{SETUP}; ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql';
        CREATE TABLE partners (name text PRIMARY KEY); INSERT INTO partners VALUES ('ann'), ('bob');
        GRANT SELECT ON partners TO PUBLIC; CREATE INDEX ON events (promoter)"
    );
    for policy in ["promoter IN (TABLE partners)", "EXISTS (SELECT FROM partners WHERE name = promoter)"] {
        for waiter in [
            "UPDATE events SET sold = 1 WHERE id + 0 = 1 RETURNING promoter",
            "DELETE FROM events USING (VALUES (1), (7)) v (n) WHERE id = n RETURNING promoter",
            "SELECT promoter FROM events ORDER BY id LIMIT 1 FOR UPDATE",
        ] {
            tell_at(
                "READ COMMITTED",
                &format!("{setup}; ALTER POLICY own ON events USING ({policy})"),
                &format!(
                    "a BEGIN; UPDATE events SET promoter = 'bob' \n ann {waiter} => … \n a COMMIT \n ann … => bob"
                ),
            );
        }
    }
}

#[test]
fn a_waiter_keeps_a_row_that_is_still_within_a_barrier_or_a_list_of_values() {
    let setup = format!(
        "{SETUP}; ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql';
        CREATE TABLE partners AS SELECT promoter FROM events;
        CREATE VIEW shared WITH (security_barrier) AS SELECT * FROM events WHERE promoter IN (TABLE partners)"
    );
    for waiter in [
        "UPDATE shared SET sold = 1",
        "UPDATE events SET sold = 1 WHERE promoter IN (VALUES ('ann'), ('bob'))",
    ] {
        tell_at(
            "READ COMMITTED",
            &setup,
            &format!(
                "a BEGIN; UPDATE events SET promoter = 'bob' \n b {waiter} => … \n a COMMIT \n b … => UPDATE 2"
            ),
        );
    }
}
