//! A busy role's statements do not ask about their rights, and whatever takes those away waits for its gateway.

use std::pin::pin;
use std::time::Duration;

use catalog::pass::Terms;
use catalog::{Catalog, FIRST_DATABASE, Role};
use futures_util::future::{Either, LocalBoxFuture, select};
use protocol::{ClusterVersion, NodeId};
use session::PassHolder;

use crate::support::{Connection, World};

const SCHEMA: &str = "CREATE SCHEMA office; CREATE SCHEMA attic;
    CREATE TABLE office.notes (id int PRIMARY KEY, body text); CREATE TABLE office.others (id int PRIMARY KEY);
    INSERT INTO office.notes VALUES (1, 'secret');
    CREATE USER clerk; CREATE USER porter; CREATE ROLE staff;
    GRANT USAGE ON SCHEMA office TO clerk, porter; GRANT ALL ON office.others TO clerk;
    GRANT ALL ON office.notes TO porter";
const GRANT: &str = "GRANT ALL ON office.notes TO clerk";
const REVOKE: &str = "REVOKE SELECT ON office.notes FROM clerk";
const READ: &str = "SELECT body FROM office.notes WHERE id = 1";
const HOLDER: PassHolder =
    PassHolder { gateway: NodeId(0), seat: 1, process: 0xab, clears_seat: true, questions: 8 };

/// An owner, and a clerk at another gateway. That is silent whenever nobody runs its `tending`.
struct Office {
    world: World,
    owner: Connection,
    clerk: Connection,
    tending: LocalBoxFuture<'static, ()>,
}

fn tending(connection: &Connection) -> LocalBoxFuture<'static, ()> {
    let engine = connection.engine.clone();
    Box::pin(async move { engine.tend_passes().await })
}

fn metric(connection: &Connection, name: &str) -> u64 {
    connection.engine.metrics().iter().filter(|it| it.0.starts_with(name)).map(|it| it.1).sum()
}

impl Office {
    fn new(setup: &str) -> Office {
        Office::in_world(World::new(), setup)
    }

    fn in_world(mut world: World, setup: &str) -> Office {
        let mut owner = world.set_up(SCHEMA);
        let answer = world.ask(&mut owner, setup);
        assert!(!answer.contains("ERROR"), "{setup}: {answer}");
        world.holder = Some(HOLDER);
        let clerk = world.connect_as("clerk");
        Office { tending: tending(&clerk), world, owner, clerk }
    }

    /// The clerk has a pass for [`READ`], and a transaction that goes by it.
    fn with_pass(setup: &str) -> Office {
        let mut office = Office::new(setup);
        assert!(office.earns_pass_for(READ), "no pass after {setup}");
        office
    }

    fn attended<T>(world: &mut World, tending: &mut LocalBoxFuture<()>, work: impl Future<Output = T>) -> T {
        match world.cluster.block_on(select(pin!(work), tending)) {
            Either::Left((done, _)) => done,
            Either::Right(_) => unreachable!("passes are tended for ever"),
        }
    }

    fn clerk(&mut self, text: &str) -> String {
        self.clerk.session.pause();
        Office::attended(&mut self.world, &mut self.tending, self.clerk.ask(text))
    }

    /// The clerk's answer, and whether a pass served for it. Her gateway does nothing else meanwhile.
    fn clerk_alone(&mut self, text: &str) -> (String, bool) {
        let before = metric(&self.clerk, "gateway_passed");
        self.clerk.session.pause();
        (self.world.ask(&mut self.clerk, text), metric(&self.clerk, "gateway_passed") > before)
    }

    fn wait(&mut self, milliseconds: u64) {
        Office::attended(&mut self.world, &mut self.tending, self.clerk.wait(milliseconds))
    }

    fn earns_pass_for(&mut self, text: &str) -> bool {
        self.clerk("ROLLBACK; BEGIN");
        for _ in 0..12 {
            let answer = self.clerk(text);
            assert!(!answer.contains("ERROR"), "{text}: {answer}");
            self.wait(50);
        }
        self.clerk_alone(text).1
    }

    fn owner(&mut self, text: &str) -> String {
        Office::attended(&mut self.world, &mut self.tending, self.owner.ask(text))
    }

    fn owner_while_silent(&mut self, text: &str) -> String {
        self.world.ask(&mut self.owner, text)
    }
}

#[test]
fn a_statement_with_a_pass_waits_for_nothing() {
    let mut office = Office::with_pass(GRANT);
    let write = "UPDATE office.notes SET body = 'new' WHERE id = 1";
    assert!(office.earns_pass_for(write));
    let began = office.world.cluster.clock().now();
    assert_eq!(office.clerk_alone(write), ("UPDATE 1".into(), true));
    assert_eq!(office.world.cluster.clock().now() - began, Duration::ZERO);
}

#[test]
fn every_loss_waits_for_a_silent_holder_and_so_does_its_repetition() {
    let through = |role| format!("GRANT SELECT ON office.notes TO {role}");
    let as_staff = format!("GRANT staff TO clerk; {}", through("staff"));
    let with_policy = "ALTER TABLE office.notes ENABLE ROW LEVEL SECURITY";
    for (setup, loss, answer) in [
        (GRANT, REVOKE, "ERROR 42501"),
        (GRANT, "REVOKE ALL ON ALL TABLES IN SCHEMA office FROM porter, clerk", "ERROR 42501"),
        (GRANT, &format!("DO $$ BEGIN {REVOKE}; END $$"), "ERROR 42501"),
        (GRANT, "REVOKE USAGE ON SCHEMA office FROM clerk", "ERROR 42501"),
        (GRANT, "DROP OWNED BY clerk", "ERROR 42501"),
        (GRANT, with_policy, "ERROR 40001"),
        (GRANT, "ALTER TABLE IF EXISTS office.notes SET SCHEMA attic", "ERROR 42501"),
        (&through("PUBLIC"), "REVOKE SELECT ON office.notes FROM PUBLIC", "ERROR 42501"),
        (
            "GRANT SELECT (id, body) ON office.notes TO clerk",
            "REVOKE SELECT (body) ON office.notes FROM clerk",
            "ERROR 42501",
        ),
        (&as_staff, "REVOKE staff FROM clerk", "ERROR 42501"),
        (&as_staff, "ALTER GROUP staff DROP USER clerk", "ERROR 42501"),
        (&as_staff, "REVOKE SELECT ON office.notes FROM staff", "ERROR 42501"),
        (&as_staff, "ALTER ROLE clerk NOINHERIT", "ERROR 42501"),
        ("GRANT pg_read_all_data TO clerk", "REVOKE pg_read_all_data FROM clerk", "ERROR 42501"),
        ("GRANT pg_read_all_data TO staff; GRANT staff TO clerk", "DROP ROLE IF EXISTS staff", "ERROR 42501"),
        ("DROP OWNED BY clerk; GRANT pg_read_all_data TO clerk", "DROP ROLE IF EXISTS clerk", "ERROR 42501"),
        ("ALTER ROLE clerk SUPERUSER", "ALTER ROLE clerk NOSUPERUSER", "ERROR 42501"),
        (
            "ALTER TABLE office.notes OWNER TO clerk",
            "ALTER TABLE office.notes OWNER TO porter",
            "ERROR 42501",
        ),
        ("ALTER TABLE office.notes OWNER TO clerk", "REASSIGN OWNED BY clerk TO porter", "ERROR 42501"),
        (
            &format!("{GRANT}; REVOKE USAGE ON SCHEMA office FROM clerk; ALTER SCHEMA office OWNER TO clerk"),
            "ALTER SCHEMA office OWNER TO porter",
            "ERROR 42501",
        ),
    ] {
        let mut office = Office::with_pass(setup);
        assert_eq!(office.owner_while_silent(loss), "ERROR 40003", "{loss}");
        assert_eq!(office.owner_while_silent(loss), "ERROR 40003", "{loss}, again");
        assert!(!office.owner(loss).contains("ERROR"), "{loss}, once the holder is back");
        assert_eq!(office.clerk(READ), answer, "after {loss}");
    }
}

#[test]
fn a_revoke_in_another_database_waits_only_for_its_own_role() {
    let mut office = Office::with_pass("GRANT staff TO clerk; GRANT SELECT ON office.notes TO staff");
    assert_eq!(office.owner("CREATE DATABASE annex"), "CREATE DATABASE");
    let mut elsewhere = office.world.connect_to("annex", "ledgerline").unwrap();
    assert_eq!(office.world.ask(&mut elsewhere, "REVOKE staff FROM porter"), "REVOKE ROLE");
    assert_eq!(office.world.ask(&mut elsewhere, "REVOKE USAGE ON SCHEMA public FROM clerk"), "REVOKE");
    assert_eq!(office.world.ask(&mut elsewhere, "REVOKE staff FROM clerk"), "ERROR 40003");
}

#[test]
fn a_silent_holder_holds_up_nothing_else() {
    let mut office = Office::with_pass(&format!("{GRANT}; GRANT staff TO porter"));
    for is_broken in [false, true] {
        if is_broken {
            assert_eq!(office.owner_while_silent(REVOKE), "ERROR 40003");
        }
        for change in [
            "REVOKE ALL ON office.notes FROM porter",
            "REVOKE ALL ON office.others FROM clerk",
            "REVOKE staff FROM porter",
            "GRANT ALL ON office.others TO clerk",
            "GRANT staff TO clerk",
            "ALTER ROLE clerk PASSWORD 'another'",
            "ALTER TABLE office.others ENABLE ROW LEVEL SECURITY",
            "ALTER TABLE office.notes ADD COLUMN IF NOT EXISTS author text",
            "CREATE INDEX ON office.notes (body)",
            "TRUNCATE office.notes",
        ] {
            assert!(!office.owner_while_silent(change).contains("ERROR"), "{change}, broken: {is_broken}");
        }
    }
    assert_eq!(office.owner_while_silent("DROP TABLE office.notes"), "DROP TABLE");
}

#[test]
fn a_revoke_returns_at_once_if_the_holder_answers() {
    let mut office = Office::with_pass(GRANT);
    let began = office.world.cluster.clock().now();
    assert_eq!(office.owner("REVOKE DELETE ON office.notes FROM clerk"), "REVOKE");
    assert!(office.world.cluster.clock().now() - began < Duration::from_millis(200));
    assert!(office.earns_pass_for(READ), "what is left gets a new pass");
}

#[test]
fn a_gateway_that_knows_of_a_revoke_uses_no_pass() {
    let mut office = Office::with_pass(GRANT);
    assert_eq!(office.owner_while_silent(REVOKE), "ERROR 40003");
    assert_eq!(office.clerk_alone(READ), ("ERROR 42501".into(), false));
}

#[test]
fn a_right_that_is_newer_than_the_pass_is_asked_about() {
    let mut office = Office::with_pass("GRANT SELECT ON office.notes TO clerk");
    assert_eq!(office.owner_while_silent(GRANT), "GRANT");
    office.clerk_alone("ROLLBACK; BEGIN; SELECT 1");
    assert_eq!(office.clerk_alone("DELETE FROM office.notes"), ("DELETE 1".into(), false));
    assert!(office.earns_pass_for("DELETE FROM office.notes"));
}

#[test]
fn a_transaction_that_is_older_than_the_pass_asks_once() {
    let mut office = Office::new(GRANT);
    office.clerk_alone("BEGIN");
    for _ in 0..12 {
        office.clerk_alone(READ);
    }
    office.wait(200);
    assert_eq!([0, 1].map(|_| office.clerk_alone(READ).1), [false, true]);
}

#[test]
fn a_thread_that_seldom_asks_gets_a_pass_if_its_gateway_is_busy() {
    let mut world = World::new();
    world.demand = Some(Default::default());
    let mut office = Office::in_world(world, GRANT);
    assert!(office.earns_pass_for(READ));
    office.clerk = office.world.connect_as("clerk");
    office.tending = tending(&office.clerk);
    let passes = [(); 2].map(|()| {
        office.clerk_alone("ROLLBACK; BEGIN; SELECT 1");
        let passes = office.clerk_alone(READ).1;
        office.wait(200);
        passes
    });
    assert_eq!(passes, [false, true]);
}

#[test]
fn a_table_outside_the_pass_is_asked_about() {
    let mut office = Office::with_pass(GRANT);
    assert!(!office.clerk_alone("SELECT FROM office.notes, office.others").1);
    assert!(office.earns_pass_for("SELECT FROM office.notes, office.others"));
}

#[test]
fn whatever_has_policies_or_looks_at_rights_always_asks() {
    let mut office = Office::with_pass(&format!(
        "{GRANT}; SET search_path = office;
        CREATE VIEW shown AS SELECT * FROM notes; CREATE MATERIALIZED VIEW kept AS SELECT * FROM notes;
        CREATE TABLE guarded (id int); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
        CREATE TABLE numbered (id serial); CREATE TABLE counted (id int GENERATED ALWAYS AS IDENTITY);
        CREATE FUNCTION one() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
        CREATE TABLE checked (id int CHECK (id = one())); CREATE TABLE filled (id int DEFAULT one());
        CREATE FUNCTION nothing() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TABLE watched (id int); CREATE TRIGGER watch AFTER INSERT ON watched FOR EACH ROW EXECUTE FUNCTION nothing();
        CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (id int REFERENCES parents ON DELETE CASCADE);
        CREATE TABLE parted (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parted DEFAULT;
        GRANT ALL ON ALL TABLES IN SCHEMA office TO clerk; GRANT ALL ON ALL SEQUENCES IN SCHEMA office TO clerk"
    ));
    office.clerk("ROLLBACK; SET search_path = office; CREATE TEMPORARY TABLE own (id int)");
    for (text, passes) in [
        ("SELECT FROM shown", true),
        ("SELECT FROM kept", false),
        ("SELECT FROM guarded", false),
        ("SELECT FROM own", false),
        ("SELECT pg_relation_size('notes')", false),
        ("SELECT setval('numbered_id_seq', 100)", false),
        ("SELECT FROM pg_class WHERE oid = 1", false),
        ("SELECT one()", true),
        ("SELECT has_table_privilege('others', 'SELECT')", false),
        ("SELECT name::regclass FROM (VALUES ('others')) names (name)", false),
        ("INSERT INTO numbered DEFAULT VALUES", true),
        ("INSERT INTO counted DEFAULT VALUES", true),
        ("INSERT INTO checked VALUES (1)", true),
        ("INSERT INTO filled DEFAULT VALUES", true),
        ("INSERT INTO watched VALUES (1)", true),
        ("DELETE FROM parents", true),
        ("UPDATE parents SET id = 2", true),
        ("UPDATE numbered SET id = 2", true),
        ("INSERT INTO children VALUES (NULL)", true),
        ("INSERT INTO parted VALUES (1)", true),
        ("SELECT now(), count(*)::text FROM watched", true),
    ] {
        assert_eq!(office.earns_pass_for(text), passes, "{text}");
    }
}

/// The porter lends the clerk the notes, in several ways.
const LOANS: &str = "SET search_path = office; GRANT CREATE ON SCHEMA office TO porter; SET ROLE porter;
    CREATE VIEW shown AS SELECT body FROM notes WHERE id = 1;
    CREATE FUNCTION fetched() RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS
        'BEGIN RETURN (SELECT body FROM office.notes WHERE id = 1); END';
    CREATE FUNCTION counted() RETURNS bigint LANGUAGE plpgsql AS
        'DECLARE n bigint; BEGIN SELECT count(*) INTO n FROM office.others WHERE id = 1; RETURN n; END';
    CREATE SEQUENCE numbers;
    CREATE FUNCTION watch() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS
        'BEGIN PERFORM FROM office.notes WHERE id = 1; RETURN NULL; END';
    CREATE TABLE watched (id int); CREATE TRIGGER watch AFTER INSERT ON watched FOR EACH ROW EXECUTE FUNCTION watch();
    CREATE FUNCTION named() RETURNS text LANGUAGE plpgsql AS
        'DECLARE it regclass := ''attic.box''::text; BEGIN RETURN 1; END';
    GRANT ALL ON shown, watched TO clerk; GRANT USAGE ON SEQUENCE numbers TO clerk; RESET ROLE;
    CREATE TABLE attic.box (); GRANT USAGE ON SCHEMA attic TO clerk";

fn snapshots(connection: &Connection) -> u64 {
    let metrics = protocol::Node::report(&connection.database).metrics;
    metrics.iter().find(|it| it.0 == "gateway_waits_total{stage=\"snapshot\"}").unwrap().1
}

#[test]
fn a_loss_by_way_of_code_waits_for_a_silent_holder_too() {
    let (view, definer) = ("SELECT FROM office.shown", "SELECT office.fetched()");
    let from_porter = "REVOKE SELECT ON office.notes FROM porter";
    let replaced = "CREATE OR REPLACE FUNCTION office.fetched() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT NULL'";
    for (text, loss, answer) in [
        (view, "REVOKE SELECT ON office.shown FROM clerk", "ERROR 42501"),
        (view, from_porter, "ERROR 42501"),
        (view, "CREATE OR REPLACE VIEW office.shown AS SELECT 'hidden' AS body", "ERROR 40001"),
        (view, "ALTER VIEW office.shown SET (security_invoker)", "ERROR 40001"),
        (view, "DROP VIEW IF EXISTS office.shown", "ERROR 40001"),
        (view, "ALTER TABLE office.notes DROP COLUMN IF EXISTS body CASCADE", "ERROR 40001"),
        (definer, "ALTER TABLE office.notes DROP COLUMN IF EXISTS body CASCADE", "ERROR 40001"),
        (definer, "ALTER TABLE IF EXISTS office.notes RENAME TO memos", "ERROR 40001"),
        (definer, "REVOKE EXECUTE ON FUNCTION office.fetched FROM PUBLIC", "ERROR 42501"),
        (definer, from_porter, "ERROR 42501"),
        (definer, replaced, "ERROR 40001"),
        (definer, "ALTER FUNCTION office.fetched SECURITY INVOKER", "ERROR 40001"),
        (definer, "ALTER FUNCTION office.fetched OWNER TO staff", "ERROR 40001"),
        (definer, "DROP FUNCTION IF EXISTS office.fetched", "ERROR 40001"),
        ("SELECT office.counted()", "REVOKE SELECT ON office.others FROM clerk", "ERROR 42501"),
        ("INSERT INTO office.watched VALUES (1)", from_porter, "ERROR 42501"),
        (
            "SELECT nextval('office.numbers')",
            "REVOKE USAGE ON SEQUENCE office.numbers FROM clerk",
            "ERROR 42501",
        ),
        ("SELECT office.named()", "REVOKE USAGE ON SCHEMA attic FROM clerk", "ERROR 42501"),
    ] {
        let mut office = Office::new(LOANS);
        assert!(office.earns_pass_for(text) && office.earns_pass_for(text), "{text}");
        let before = snapshots(&office.clerk);
        office.clerk_alone(text);
        // A draw must know who owns its sequence.
        assert_eq!(snapshots(&office.clerk) - before, u64::from(text.contains("nextval")), "{text}");
        assert_eq!(office.owner_while_silent("REVOKE ALL ON office.others FROM staff"), "REVOKE");
        assert_eq!(
            office.owner_while_silent("CREATE OR REPLACE VIEW office.other AS SELECT 1"),
            "CREATE VIEW"
        );
        assert_eq!(office.owner_while_silent(loss), "ERROR 40003", "{loss}");
        assert_eq!(office.owner_while_silent(loss), "ERROR 40003", "{loss}, again");
        assert!(!office.owner(loss).contains("ERROR"), "{loss}, once the holder is back");
        assert_eq!(office.clerk(text), answer, "after {loss}");
    }
}

#[test]
fn whatever_a_statement_comes_to_outside_its_pass_is_asked_about() {
    let mut office = Office::new(&format!(
        "{LOANS}; CREATE FUNCTION any_of(way int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            IF way = 1 THEN PERFORM FROM office.others WHERE id = 1; END IF;
            IF way = 2 THEN PERFORM nextval('office.numbers'); END IF;
            IF way = 3 THEN DECLARE it regclass := 'attic.box'::text; BEGIN END; END IF;
            IF way = 4 THEN EXECUTE 'SELECT 1'; END IF;
            RETURN way; END $$"
    ));
    assert!(office.earns_pass_for("SELECT office.any_of(0)"));
    for (way, questions) in [(0, 0), (1, 1), (3, 1), (4, 1)] {
        let before = snapshots(&office.clerk);
        assert!(office.clerk_alone(&format!("SELECT office.any_of({way})")).1, "{way}");
        assert_eq!(snapshots(&office.clerk) - before, questions, "{way}");
    }
    // The first asks who owns the sequence and whether she may use it. The second only asks the former.
    let draws = [(); 2].map(|()| {
        let began = office.world.cluster.clock().now();
        office.clerk_alone("SELECT office.any_of(2)");
        let time = office.world.cluster.clock().now() - began;
        assert!(office.earns_pass_for("SELECT office.any_of(2)"));
        time
    });
    assert!(draws[0] > draws[1], "{draws:?}");
    assert_eq!(
        office.owner_while_silent("REVOKE USAGE ON SEQUENCE office.numbers FROM clerk"),
        "ERROR 40003"
    );
}

#[test]
fn an_idle_role_or_a_stopping_gateway_gives_its_pass_back() {
    let mut office = Office::with_pass(GRANT);
    office.wait(11_000);
    assert!(!office.clerk_alone(READ).1);
    assert_eq!(office.owner_while_silent(REVOKE), "REVOKE");

    let mut office = Office::with_pass(GRANT);
    assert!(!office.clerk.engine.retire_passes());
    office.wait(200);
    assert!(office.clerk.engine.retire_passes() && !office.earns_pass_for(READ));
    assert_eq!(office.owner_while_silent(REVOKE), "REVOKE");
}

#[test]
fn a_pass_stays_until_no_image_of_memory_can_use_it() {
    for is_given_back_first in [false, true] {
        let mut office = Office::with_pass(GRANT);
        office.world.are_images_kept.set(true);
        if is_given_back_first {
            office.wait(11_000);
        }
        assert_eq!(office.owner(REVOKE), "ERROR 40003");
        office.world.are_images_kept.set(false);
        assert_eq!(office.owner(REVOKE), "REVOKE");
    }
}

#[test]
fn only_a_successor_in_its_seat_or_a_superuser_ends_a_holders_pass() {
    for (holder, answer) in [
        (HOLDER, "ERROR 40003"),
        (PassHolder { process: 2, seat: 2, ..HOLDER }, "ERROR 40003"),
        (PassHolder { process: 2, gateway: NodeId(1), ..HOLDER }, "ERROR 40003"),
        (PassHolder { process: 2, ..HOLDER }, "REVOKE"),
    ] {
        let mut office = Office::with_pass(GRANT);
        office.world.holder = Some(holder);
        let successor = office.world.connect();
        office.tending = tending(&successor);
        assert_eq!(office.owner(REVOKE), answer, "{holder:?}");
    }
    let mut office = Office::with_pass(GRANT);
    assert_eq!(office.owner_while_silent(REVOKE), "ERROR 40003");
    assert_eq!(metric(&office.owner, "gateway_overdue_passes{holder=\"n0/00000000000000ab\"}"), 1);
    let release = |process| format!("SELECT ledgerline_release_passes('{process}')");
    let mut porter = office.world.connect_as("porter");
    assert_eq!(office.world.ask(&mut porter, &release("00000000000000ab")), "ERROR 42501");
    for (process, answer) in [("n1", "ERROR 22023"), ("00000000000000ac", "0"), ("00000000000000ab", "1")] {
        assert_eq!(office.owner_while_silent(&release(process)), answer);
    }
    assert_eq!(office.owner_while_silent(REVOKE), "REVOKE");
}

#[test]
fn a_revoke_is_in_progress_until_it_is_in_force() {
    let mut office = Office::with_pass(GRANT);
    let ids = [REVOKE, "INSERT INTO office.others VALUES (1)"].map(|change| {
        office.owner_while_silent("BEGIN");
        let id = office.owner_while_silent("SELECT pg_current_xact_id()");
        office.owner_while_silent(change);
        office.owner_while_silent("COMMIT");
        format!("SELECT pg_xact_status('{id}')")
    });
    assert_eq!(ids.each_ref().map(|it| office.owner_while_silent(it)), ["in progress", "committed"]);
    office.wait(300);
    assert_eq!(office.owner(&ids[0]), "committed");
}

#[test]
fn postgresqls_read_committed_needs_no_pass() {
    let mut office = Office::new(&format!(
        "{GRANT}; ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'"
    ));
    let mut founder = office.world.connect();
    let waits = [&mut founder, &mut office.clerk].map(|connection| {
        office.world.ask(connection, &format!("BEGIN; {READ}"));
        let before = snapshots(connection);
        for _ in 0..20 {
            connection.session.pause();
            assert_eq!(office.world.ask(connection, READ), "secret");
        }
        snapshots(connection) - before
    });
    assert_eq!(waits, [20, 20]);
}

#[test]
fn before_the_upgrade_no_pass_is_taken() {
    let mut office = Office::in_world(World::on(simulator::Cluster::start_at(ClusterVersion::V9)), GRANT);
    assert!(!office.earns_pass_for(READ));
    office.world.cluster.rearrange(|topology| topology.cluster_version = ClusterVersion::V10);
    assert!(office.earns_pass_for(READ));
}

#[test]
fn a_loss_touches_a_pass_whatever_statement_made_it() {
    let with_superusers = |[first, second]: [bool; 2]| {
        let mut catalog = Catalog::empty(FIRST_DATABASE);
        catalog.put(Role { oid: 20_000, name: "first".into(), superuser: first, ..Role::default() });
        catalog.put(Role { oid: 20_001, name: "second".into(), superuser: second, ..Role::default() });
        catalog
    };
    let before = with_superusers([true, true]);
    let terms = Terms::new(&before, [20_000; 3], std::iter::empty()).unwrap();
    assert!(terms.are_touched_by(&before, &with_superusers([false, true])));
    assert!(!terms.are_touched_by(&before, &with_superusers([true, false])));
}

#[test]
fn a_role_that_keeps_losing_rights_gets_no_pass() {
    let mut office = Office::new(GRANT);
    for _ in 0..6 {
        office.clerk("ROLLBACK; BEGIN; SELECT 1");
        assert_eq!([0; 4].map(|_| office.clerk(READ)), ["secret"; 4]);
        assert_eq!(office.owner_while_silent(REVOKE), "REVOKE");
        assert_eq!(office.clerk(READ), "ERROR 42501");
        assert_eq!(office.owner(GRANT), "GRANT");
    }
}

#[test]
fn a_pass_serves_past_the_changes_of_other_objects_only() {
    let beside = ["CREATE TABLE attic.boxes (id int)", "ALTER TABLE office.others ADD note text"];
    let within = [
        "COMMENT ON TABLE office.notes IS 'a'",
        "ALTER ROLE clerk CREATEDB",
        "GRANT CREATE ON SCHEMA office TO staff",
    ];
    for change in beside.into_iter().chain(within) {
        let mut office = Office::with_pass(GRANT);
        assert!(!office.owner_while_silent(change).contains("ERROR"));
        office.world.cluster.block_on(office.clerk.wait(200));
        assert_eq!(office.clerk_alone(READ), ("secret".into(), beside.contains(&change)), "after {change}");
    }
}
