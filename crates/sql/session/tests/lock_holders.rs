//! A lock has one holder, and a free one is granted.

use crate::support::story::{LEVELS, tell, tell_at};
use crate::support::{Connection, World};
use futures_util::future::{Either, join_all, select, select_all};
use protocol::{NodeId, PartitionOwner, RangeMap, Role, Slot, SlotScope, Topology};
use simulator::{Cluster, Disturbance, Effect};
use std::time::Duration;
use transaction::Isolation;

const SETUP: &str = "
    CREATE TABLE jobs (id int PRIMARY KEY, n int, note text);
    CREATE TABLE done (job int);
    INSERT INTO jobs VALUES (1, 0, ''), (2, 0, '')";

const READ_COMMITTED: &str = "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'";
const TRY: &str = "SELECT id FROM jobs WHERE id = 1 FOR UPDATE NOWAIT";
const FREE: &str = "SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED";

/// A checker that is given keys knows nothing of their past.
fn world_without_heirs() -> World {
    World::on(Cluster::start_adjusted(|settings| settings.sequencer.names_heirs = false))
}

fn disturb(world: &mut World, from: Vec<NodeId>, effect: Effect, millis: u64) {
    let to = world.cluster.topology().nodes_in(Role::Checker).collect();
    let until = world.cluster.clock().now() + Duration::from_millis(millis);
    world.cluster.world.network.disturb(Disturbance { from, to, effect, until });
}

fn hold(world: &mut World, from: &[NodeId], to: &[NodeId], millis: u64) {
    let (from, to) = (from.to_vec(), to.to_vec());
    let until = world.cluster.clock().now() + Duration::from_millis(millis);
    world.cluster.world.network.disturb(Disturbance { from, to, effect: Effect::Hold, until });
}

/// What the gateway of `connection` says to checkers meets with `effect` for a while.
fn disturb_gateway(world: &mut World, connection: &Connection, effect: Effect, millis: u64) {
    let probe = connection.database.begin(Isolation::Snapshot);
    world.cluster.block_on(probe.snapshot()).unwrap();
    disturb(world, vec![probe.id().gateway], effect, millis);
}

/// Has the holder's gateway fall silent for a second, runs `rival` meanwhile, and returns the answer to `after`.
fn after_silence(setting: &str, before: &str, rival: &str, after: &str) -> String {
    let mut world = World::new();
    world.set_up(&format!("{SETUP}; {setting}"));
    let (mut holder, mut other) = (world.connect(), world.connect());
    assert!(!world.ask(&mut holder, &format!("BEGIN; {before}")).starts_with("ERROR"));
    disturb_gateway(&mut world, &holder, Effect::Lose { percent: 100 }, 1000);
    world.cluster.block_on(other.wait(700));
    assert!(!world.ask(&mut other, rival).starts_with("ERROR"), "{rival}, after {before}");
    world.cluster.block_on(other.wait(500));
    world.ask(&mut holder, after)
}

#[test]
fn a_cursor_or_a_loop_that_has_lost_a_lock_shows_no_half_of_a_transfer() {
    const QUERY: &str = "SELECT n FROM jobs ORDER BY id FOR UPDATE";
    const TRANSFER: &str = "UPDATE jobs SET n = CASE id WHEN 1 THEN 9 ELSE -9 END";
    let cursor = format!("DECLARE c CURSOR FOR {QUERY}; FETCH c");
    assert_eq!(after_silence(READ_COMMITTED, &cursor, TRANSFER, "FETCH c"), "ERROR 40001");

    // The confirmation that comes with time would notice too, but only by luck before the loop's next row.
    let mut world = World::on(simulator::Cluster::start_adjusted(|settings| {
        settings.gateway.confirm_statements_after = Duration::from_secs(60)
    }));
    world.set_up(&format!(
        "{SETUP}; INSERT INTO jobs SELECT generate_series(3, 11), 0; {READ_COMMITTED};
        CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$ DECLARE part int; total int := 0; BEGIN
            FOR part IN {QUERY} LOOP total := total + part; PERFORM pg_sleep(0.2); END LOOP; RETURN total; END $$"
    ));
    let (mut holder, mut other) = (world.connect(), world.connect());
    let probe = holder.database.begin(Isolation::Snapshot);
    world.cluster.block_on(probe.snapshot()).unwrap();
    world.ask(&mut holder, "BEGIN");
    let mut total = Box::pin(holder.ask("SELECT total()"));
    world.cluster.block_on(select(total.as_mut(), Box::pin(other.wait(100))));
    disturb(&mut world, vec![probe.id().gateway], Effect::Lose { percent: 100 }, 1000);
    let answers = world.cluster.block_on(futures_util::future::join(total, other.ask(TRANSFER)));
    assert_eq!(answers, ("ERROR 40001".into(), "UPDATE 11".into()));
}

#[test]
fn whoever_has_lost_a_lock_to_a_rival_does_not_commit() {
    let locks = [
        "SELECT FROM jobs WHERE id = 1 FOR UPDATE",
        "SELECT FROM jobs WHERE id = 1 FOR SHARE",
        "SELECT FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
        "UPDATE jobs SET note = 'mine' WHERE id = 1",
        "DELETE FROM jobs WHERE id = 1",
        "INSERT INTO jobs VALUES (1, 0, '') ON CONFLICT (id) DO UPDATE SET note = 'mine'",
    ];
    for (setting, lock) in
        ["SELECT 1", READ_COMMITTED].into_iter().flat_map(|it| locks.map(|lock| (it, lock)))
    {
        for after in ["", "INSERT INTO done VALUES (1);", "SELECT FROM jobs WHERE id = 1 FOR UPDATE;"] {
            let answer = after_silence(setting, lock, TRY, &format!("{after} COMMIT"));
            assert_eq!(answer, "ERROR 40001", "{setting}; {lock}; {after}");
        }
    }
    let lock_table = "BEGIN; LOCK TABLE done NOWAIT; ROLLBACK";
    assert_eq!(
        after_silence(READ_COMMITTED, "INSERT INTO done VALUES (1)", lock_table, "COMMIT"),
        "ERROR 40001"
    );
}

#[test]
fn a_lost_lock_is_not_reported_as_a_broken_rule() {
    let setup = format!(
        "CREATE TABLE parts (job int REFERENCES jobs, later int REFERENCES jobs INITIALLY DEFERRED); {READ_COMMITTED}"
    );
    let (lock, rival) = (
        "SELECT FROM jobs WHERE id = 1 FOR SHARE",
        format!("BEGIN; {TRY}; ROLLBACK; DELETE FROM jobs WHERE id = 2"),
    );
    for after in [
        "INSERT INTO parts VALUES (2, NULL)",
        "INSERT INTO parts VALUES (NULL, 2); COMMIT",
        "SELECT 1 / count(*) FROM jobs WHERE id = 2",
        "DO $$ BEGIN IF (SELECT count(*) FROM jobs) < 2 THEN RAISE 'gone'; END IF; END $$",
    ] {
        let answer = after_silence(&setup, lock, &rival, after);
        assert!(answer.ends_with("ERROR 40001"), "{after}: {answer}");
    }
}

#[test]
fn silence_costs_no_lock_that_nobody_wants() {
    let rival = "UPDATE jobs SET note = 'other' WHERE id = 2";
    for lock in [TRY, "UPDATE jobs SET note = 'mine' WHERE id = 1"] {
        assert_eq!(after_silence("SELECT 1", lock, rival, "COMMIT"), "COMMIT", "{lock}");
    }
}

#[test]
fn an_insert_does_not_commit_under_a_shared_lock_that_has_died_with_its_checker() {
    let mut world = World::new();
    let mut worker = world.set_up(SETUP);
    world.ask(&mut worker, "BEGIN; SELECT * FROM jobs FOR SHARE; INSERT INTO done VALUES (1)");
    world.cluster.block_on(worker.wait(2000));
    world.cluster.restart(Role::Checker);
    world.cluster.block_on(worker.wait(1000));
    assert_eq!(world.ask(&mut worker, "COMMIT"), "ERROR 40001");
}

#[test]
fn locks_outlast_a_redrawing_of_the_partitions_that_leaves_a_checker_without_any() {
    let mut world = World::new();
    world.set_up(&format!("{SETUP}; INSERT INTO jobs SELECT generate_series(3, 50), 0, ''"));
    let (mut holder, mut rival) = (world.connect(), world.connect());
    world.ask(&mut holder, "BEGIN; SELECT FROM jobs FOR UPDATE; INSERT INTO done VALUES (1)");
    world
        .cluster
        .rearrange(|topology| topology.checkers = RangeMap::<Option<PartitionOwner>>::even(vec![None]));
    assert_eq!(world.ask(&mut rival, &format!("SELECT count(*) FROM ({FREE}) free")), "0");
    assert_eq!(world.ask(&mut holder, "COMMIT"), "COMMIT");
}

/// Has all locks held through `changes`, each proposed as soon as the last is made. One role hears another 60 ms
/// late meanwhile, which is no fault. Returns how many rows a rival then finds free, and the answer to the holder's commit.
fn hold_through(late_link: [Role; 2], changes: [&dyn Fn(&mut Topology); 2]) -> [String; 2] {
    let mut world = World::new();
    world.set_up(&format!("{SETUP}; INSERT INTO jobs SELECT generate_series(3, 50), 0, ''"));
    let (mut holder, mut rival) = (world.connect(), world.connect());
    world.cluster.block_on(rival.wait(1000));
    world.ask(&mut holder, "BEGIN; SELECT FROM jobs FOR UPDATE; INSERT INTO done VALUES (1)");
    let [from, to] = late_link.map(|role| world.cluster.topology().nodes_in(role).collect());
    let until = world.cluster.clock().now() + Duration::from_millis(60);
    world.cluster.world.network.disturb(Disturbance { from, to, effect: Effect::Hold, until });
    changes.into_iter().for_each(|change| world.cluster.rearrange(change));
    let free = world.ask(&mut rival, &format!("SELECT count(*) FROM ({FREE}) free"));
    [free, world.ask(&mut holder, "COMMIT")]
}

fn give_all_keys_to_checker(number: usize) -> impl Fn(&mut Topology) {
    move |topology| {
        let node = topology.nodes_in(Role::Checker).nth(number).unwrap();
        topology.checkers = RangeMap::even(vec![Some(PartitionOwner { node, incarnation: 0 })]);
    }
}

#[test]
fn locks_outlast_two_moves_of_their_keys_in_quick_succession() {
    for late_link in [[Role::Sequencer, Role::Router], [Role::Checker, Role::Checker]] {
        let outcome = hold_through(late_link, [&give_all_keys_to_checker(1), &give_all_keys_to_checker(2)]);
        assert_eq!(outcome, ["0", "COMMIT"], "{late_link:?}");
    }
}

#[test]
fn locks_outlast_the_first_slots_of_two_databases_in_quick_succession() {
    let add_slot = |database: u32| {
        move |topology: &mut Topology| {
            let (scope, (id, after, state)) =
                (Some(SlotScope { database, wants_all_tables: false }), Default::default());
            topology.slots.insert(database.to_string(), Slot { id, after, scope, state });
        }
    };
    assert_eq!(hold_through([Role::Sequencer, Role::Router], [&add_slot(1), &add_slot(2)]), ["0", "COMMIT"]);
}

/// Nothing here confirms a holder in the background, just as if its gateway were late.
#[test]
fn old_locks_are_vouched_for_by_the_checker_that_hands_them_over() {
    for lock in ["FOR UPDATE", "FOR SHARE"] {
        let mut world = World::new();
        let mut other =
            world.set_up(&format!("{SETUP}; INSERT INTO jobs SELECT generate_series(3, 50), 0, ''"));
        let mut holder = world.connect();
        world.ask(&mut holder, &format!("BEGIN; SELECT FROM jobs {lock}"));
        for partitions in [1, 2, 1] {
            world.cluster.block_on(other.wait(1500));
            world.ask(&mut other, "INSERT INTO done VALUES (1)");
            world.cluster.rearrange(|topology| topology.checkers = RangeMap::even(vec![None; partitions]));
        }
        assert_eq!(world.ask(&mut holder, "COMMIT"), "COMMIT", "{lock}");
    }
}

/// A transaction runs `first`, and a rival commits `meanwhile`. Then the keys go to a checker that knows nothing of
/// that time, and the transaction runs `last`. Returns the answer to its commit.
fn lock_after_a_move(first: &str, meanwhile: &str, last: &str) -> String {
    let mut world = world_without_heirs();
    let mut rival = world.set_up(SETUP);
    let mut holder = world.connect();
    world.cluster.block_on(rival.wait(1000));
    world.cluster.rearrange(give_all_keys_to_checker(1));
    world.ask(&mut holder, &format!("BEGIN; {first}"));
    world.ask(&mut rival, &format!("BEGIN; {meanwhile}"));
    assert_eq!(world.ask(&mut rival, "COMMIT"), "COMMIT");
    world.cluster.block_on(rival.wait(2000));
    world.cluster.rearrange(give_all_keys_to_checker(2));
    // Until the news has spread, the old checker answers, and has the statement run on the rival's rows.
    world.cluster.block_on(rival.wait(20));
    let answer = world.ask(&mut holder, last);
    // The new checker may have been told of the rival's lock. Then it is not left to the commit to find what was missed.
    if answer == "ERROR 40001" && meanwhile.contains("FOR UPDATE") && last.starts_with("SELECT") {
        return answer;
    }
    assert!(!answer.contains("ERROR"), "{last}: {answer}");
    world.ask(&mut holder, "COMMIT")
}

#[test]
fn rows_that_are_locked_after_their_keys_have_moved_are_judged_by_storage() {
    let (one, two) = ("SELECT note FROM jobs WHERE id = 1", "SELECT note FROM jobs WHERE id = 2");
    let under_lock = |write: &str| format!("{one} FOR UPDATE; {write}");
    let (insert, update) = ("INSERT INTO done VALUES (1)", "UPDATE jobs SET note = 'b' WHERE id = 2");
    for mode in ["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE", "UPDATE SKIP LOCKED"] {
        let lock = format!("{one} FOR {mode}");
        assert_eq!(lock_after_a_move(two, insert, &lock), "COMMIT", "{mode}");
        assert_eq!(lock_after_a_move(two, "UPDATE jobs SET n = 1 WHERE id = 2", &lock), "COMMIT", "{mode}");
        for change in ["UPDATE jobs SET note = 'b' WHERE id = 1", "DELETE FROM jobs WHERE id = 1"] {
            assert_eq!(lock_after_a_move(two, change, &lock), "ERROR 40001", "{mode} after {change}");
        }
    }
    // It has missed what the last holder did.
    for (write, read) in [(insert, "SELECT count(*) FROM done"), (update, two)] {
        assert_eq!(lock_after_a_move(read, &under_lock(write), &under_lock(one)), "ERROR 40001", "{read}");
        assert_eq!(lock_after_a_move(one, &under_lock(write), &under_lock(read)), "ERROR 40001", "{read}");
    }
    assert_eq!(lock_after_a_move(two, &under_lock(insert), &under_lock(insert)), "ERROR 40001");
}

#[test]
fn a_late_lock_is_judged_by_what_earlier_checkers_have_handed_over() {
    let lock = "SELECT FROM jobs WHERE id = 1 FOR UPDATE";
    for write in ["", "; UPDATE jobs SET n = 7 WHERE id = 1"] {
        for (rivals_lock, answer) in [("SELECT 1", "COMMIT"), (lock, "ERROR 40001")] {
            let mut world = World::new();
            let mut rival = world.set_up(SETUP);
            let mut holder = world.connect();
            world.cluster.block_on(rival.wait(1000));
            world.ask(&mut holder, "BEGIN; SELECT * FROM jobs");
            world.ask(
                &mut rival,
                &format!("BEGIN; {rivals_lock}; UPDATE jobs SET n = 5 WHERE id = 2; COMMIT"),
            );
            for checker in [1, 2, 0] {
                world.cluster.block_on(rival.wait(2000));
                world.cluster.rearrange(give_all_keys_to_checker(checker));
            }
            assert!(!world.ask(&mut holder, &format!("{lock}{write}")).contains("ERROR"));
            assert_eq!(world.ask(&mut holder, "COMMIT"), answer, "{rivals_lock}{write}");
        }
    }
}

#[test]
fn storage_vouches_for_a_late_lock_if_the_last_checker_has_died() {
    let mut world = World::new();
    let mut holder = world.set_up(SETUP);
    world.ask(&mut holder, "BEGIN; SELECT * FROM jobs");
    world.cluster.block_on(holder.wait(2000));
    world.cluster.restart(Role::Checker);
    world.cluster.block_on(holder.wait(1000));
    assert_eq!(world.ask(&mut holder, "SELECT id FROM jobs ORDER BY id FOR UPDATE"), "1; 2");
    assert_eq!(world.ask(&mut holder, "COMMIT"), "COMMIT");
}

#[test]
fn storage_vouches_for_no_late_lock_on_a_stale_row_at_any_level() {
    let (update, delete) = ("UPDATE jobs SET n = n + 1 WHERE id = 1", "DELETE FROM jobs WHERE id = 1");
    for level in ["REPEATABLE READ", "SERIALIZABLE"] {
        let first = format!("SET TRANSACTION ISOLATION LEVEL {level}; SELECT FROM jobs WHERE id = 2");
        for (mode, change) in [("UPDATE", update), ("SHARE", update), ("KEY SHARE", delete)] {
            let lock = format!("SELECT id FROM jobs WHERE id = 1 FOR {mode}");
            let last = format!("SAVEPOINT s; {lock}; ROLLBACK TO s; {lock}; SAVEPOINT t; ROLLBACK TO t");
            assert_eq!(lock_after_a_move(&first, change, &last), "ERROR 40001", "{level}, {mode}");
            assert_eq!(lock_after_a_move(&first, "INSERT INTO done VALUES (1)", &last), "COMMIT", "{level}");
        }
    }
}

#[test]
fn a_second_run_gives_back_what_its_caught_exception_had_locked() {
    let shared = "SELECT id FROM jobs ORDER BY id FOR SHARE SKIP LOCKED";
    for (before, free) in [("NULL", "1; 2"), ("PERFORM FROM jobs WHERE id = 1 FOR SHARE", "2")] {
        tell_at(
            "READ COMMITTED",
            SETUP,
            &format!(
                "
                b BEGIN; UPDATE jobs SET note = 'b' WHERE id = 2
                a BEGIN; DO $$ begin {before}; begin PERFORM FROM jobs WHERE id = 1 FOR UPDATE; PERFORM FROM jobs WHERE id = 2 FOR UPDATE; RAISE 'no'; EXCEPTION WHEN raise_exception THEN END; END $$ => …
                b COMMIT
                a …
                b {FREE}    => {free}
                b {shared}  => 1; 2
                a COMMIT    => COMMIT"
            ),
        );
    }
}

#[test]
fn a_caught_exception_gives_back_only_the_locks_of_its_block() {
    let routines = "
        CREATE FUNCTION careful(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
        DECLARE keeps_it_a_call int; BEGIN RETURN 1 / n; EXCEPTION WHEN division_by_zero THEN RETURN 7; END $$;
        CREATE FUNCTION second_try() RETURNS int LANGUAGE plpgsql AS $$ DECLARE job int; BEGIN
            PERFORM FROM jobs WHERE id = 2 FOR SHARE;
            SELECT id INTO STRICT job FROM jobs WHERE id = 1 AND n = 9 FOR UPDATE;
        EXCEPTION WHEN no_data_found THEN
            SELECT id INTO job FROM jobs WHERE id = 1 FOR UPDATE; RETURN job;
        END $$";
    tell(
        &format!("{SETUP}; {routines}"),
        &format!(
            "
            a BEGIN; UPDATE jobs SET n = careful(n) WHERE id = 1
            b {FREE}                    => 2
            a ROLLBACK; BEGIN; SELECT second_try()
            b {FREE}                    => 2
            a ROLLBACK; BEGIN; INSERT INTO jobs VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE false
            a SAVEPOINT later; ROLLBACK TO later
            b {FREE}                    => 2
            a COMMIT                    => COMMIT"
        ),
    );
}

#[test]
fn a_shared_lock_goes_with_its_savepoint_and_leaves_the_row_free_to_change() {
    tell_at(
        "REPEATABLE READ",
        SETUP,
        "
        a BEGIN; SAVEPOINT s; SELECT FROM jobs FOR SHARE; ROLLBACK TO s
        b UPDATE jobs SET note = 'b'    => UPDATE 2
        a INSERT INTO done VALUES (1)
        a COMMIT                        => COMMIT",
    );
}

#[test]
fn no_lock_is_given_away_to_break_a_cycle() {
    for lock in ["SELECT 1 FROM pg_advisory_xact_lock(7)", "UPDATE jobs SET note = 'x' WHERE id = 2"] {
        tell_at(
            "REPEATABLE READ",
            SETUP,
            &format!(
                "
                a BEGIN; UPDATE jobs SET n = n + 1 WHERE id = 1; {lock}
                b BEGIN; UPDATE jobs SET note = 'b' WHERE id = 1
                b {lock}                                    => …
                a UPDATE jobs SET note = 'a' WHERE id = 1   => ERROR 40001
                b …"
            ),
        );
    }
}

#[test]
fn every_row_is_locked_however_many_there_are() {
    for lock in ["SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE) s", "UPDATE jobs SET note = 'x'"] {
        for setting in ["SELECT 1", READ_COMMITTED] {
            tell_at(
                "READ COMMITTED",
                &format!("{SETUP}; INSERT INTO jobs SELECT generate_series(3, 40000), 0, ''; {setting}"),
                &format!(
                    "
                    a BEGIN; {lock}
                    b SELECT count(*) FROM ({FREE}) free    => 0
                    a ROLLBACK
                    b SELECT count(*) FROM ({FREE}) free    => 40000"
                ),
            );
        }
    }
}

#[test]
fn for_update_reaches_the_tables_of_a_join_with_an_alias() {
    tell(
        &format!("{SETUP}; INSERT INTO done VALUES (1)"),
        &format!(
            "
            a BEGIN; SELECT id FROM (jobs JOIN done ON job = id) AS pair FOR UPDATE
            b {FREE}                                                                    => 2
            b SELECT count(*) FROM (TABLE done FOR UPDATE SKIP LOCKED) free             => 0
            b SELECT id FROM (jobs JOIN done ON job = id) AS pair FOR UPDATE OF pair    => ERROR 0A000"
        ),
    );
}

#[test]
fn for_update_locks_a_row_that_a_cascade_has_written() {
    tell(
        &format!(
            "{SETUP}; CREATE TABLE steps (id int PRIMARY KEY, job int REFERENCES jobs ON DELETE SET NULL); INSERT INTO steps VALUES (1, 1)"
        ),
        "
        a BEGIN; DELETE FROM jobs WHERE id = 1; SELECT FROM steps FOR UPDATE
        b SELECT FROM steps FOR UPDATE NOWAIT   => ERROR 55P03",
    );
}

#[test]
fn a_locked_table_is_written_by_no_routine_trigger_or_cascade() {
    let setup = format!(
        "{SETUP}; {READ_COMMITTED};
        CREATE TABLE log (job int REFERENCES jobs ON DELETE CASCADE); INSERT INTO log VALUES (1);
        CREATE TABLE archive (job int);
        CREATE FUNCTION post() RETURNS void LANGUAGE sql AS 'INSERT INTO log VALUES (2)';
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM post(); RETURN NULL; END';
        CREATE TRIGGER note AFTER INSERT ON done FOR EACH ROW EXECUTE FUNCTION note()"
    );
    let writers = [
        ("SELECT post()", 1),
        ("DO 'begin EXECUTE ''INSERT INTO log VALUES (2)''; END'", 1),
        ("INSERT INTO done VALUES (1)", 1),
        ("DELETE FROM jobs WHERE id = 1", 0),
    ];
    for (writer, rows) in writers {
        tell_at(
            "READ COMMITTED",
            &setup,
            &format!(
                "
                a BEGIN; LOCK TABLE log; INSERT INTO archive TABLE log
                b {writer}                      => …
                a TRUNCATE log; COMMIT
                b …
                a SELECT count(*) FROM log      => {rows}
                b INSERT INTO jobs VALUES (1) ON CONFLICT DO NOTHING; BEGIN; {writer}
                a BEGIN; LOCK TABLE log NOWAIT  => ERROR 55P03"
            ),
        );
    }
}

#[test]
fn a_row_is_not_skipped_for_a_lock_that_has_ended() {
    let update = "UPDATE jobs SET note = 'x' WHERE id = 1";
    for (work, end) in [(update, "COMMIT"), (update, "ROLLBACK"), (TRY, "COMMIT"), (update, "ROLLBACK TO s")]
    {
        let mut world = World::new();
        let (mut holder, mut next) = (world.set_up(SETUP), world.connect());
        world.ask(&mut next, "TABLE jobs");
        world.ask(&mut holder, &format!("BEGIN; SAVEPOINT s; {work}"));
        world.cluster.block_on(holder.wait(20));
        let routers = world.cluster.topology().nodes_in(Role::Router).collect();
        if end == "COMMIT" && work == update {
            disturb(&mut world, routers, Effect::Hold, 60);
        } else {
            disturb_gateway(&mut world, &holder, Effect::Slow { by: Duration::from_millis(40) }, 1000);
        }
        assert!(!world.ask(&mut holder, end).starts_with("ERROR"));
        assert_eq!(world.ask(&mut next, FREE), "1; 2", "after {work}; {end}");
    }
}

#[test]
fn a_later_statement_skips_no_row_for_a_commit_that_its_checker_has_yet_to_see() {
    for (clause, expected) in [("", "1; 2"), ("LIMIT 1", "1")] {
        let mut world = World::new();
        let (mut holder, mut next) = (world.set_up(SETUP), world.connect());
        world.ask(&mut holder, "BEGIN; UPDATE jobs SET note = 'x' WHERE id = 1");
        world.ask(&mut next, "BEGIN; TABLE done");
        world.cluster.block_on(holder.wait(20));
        let routers = world.cluster.topology().nodes_in(Role::Router).collect();
        disturb(&mut world, routers, Effect::Hold, 60);
        assert_eq!(world.ask(&mut holder, "COMMIT"), "COMMIT");
        assert_eq!(world.ask(&mut next, &format!("{FREE} {clause}")), expected);
        let left = if clause.is_empty() { "" } else { "2" };
        assert_eq!(world.ask(&mut holder, &format!("SELECT concat(({FREE} LIMIT 1))")), left);
    }
}

#[test]
fn a_first_query_skips_no_free_row_at_a_snapshot_that_is_older_than_itself() {
    let ways = [
        "SET TRANSACTION SNAPSHOT '$exported'",
        "LOCK TABLE done IN ACCESS SHARE MODE; SET TRANSACTION SNAPSHOT '$exported'",
        "SELECT pg_export_snapshot()",
        "DECLARE later CURSOR FOR TABLE done",
        "PREPARE later AS TABLE done",
        "EXPLAIN TABLE done",
        "CREATE TEMPORARY TABLE notes (note text)",
    ];
    for (way, lag_millis) in ways.into_iter().flat_map(|way| [(way, 0), (way, 60)]) {
        let mut world = World::new();
        let (mut holder, mut next, mut exporter) = (world.set_up(SETUP), world.connect(), world.connect());
        world.ask(&mut holder, "BEGIN; UPDATE jobs SET note = 'x' WHERE id = 1");
        world.ask(&mut exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ");
        let way = way.replace("$exported", &world.ask(&mut exporter, "SELECT pg_export_snapshot()"));
        let begun = world.ask(&mut next, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {way}"));
        assert!(!begun.starts_with("ERROR"), "{way}: {begun}");
        next.session.pause();
        world.cluster.block_on(holder.wait(20));
        let routers = world.cluster.topology().nodes_in(Role::Router).collect();
        disturb(&mut world, routers, Effect::Hold, lag_millis);
        assert_eq!(world.ask(&mut holder, "COMMIT"), "COMMIT");
        // PostgreSQL fails too, where the snapshot cannot move to the free row.
        let answer = world.ask(&mut next, FREE);
        assert!(
            ["1; 2", "ERROR 40001"].contains(&&*answer),
            "{way}, with a lag of {lag_millis} ms: {answer}"
        );
    }
}

#[test]
fn a_blocker_is_named_however_many_locks_it_or_its_waiter_has() {
    let (all, last) = (
        "SELECT count(*) FROM (SELECT FROM many FOR UPDATE) locked",
        "SELECT FROM many WHERE id = 40000 FOR UPDATE",
    );
    for (held, wanted) in [(all, last), (last, all)] {
        let mut world = World::new();
        let mut watcher = world.set_up(
            "CREATE TABLE many (kind int, id int, PRIMARY KEY (kind, id)); INSERT INTO many SELECT 1, generate_series(1, 40000)",
        );
        let (mut holder, mut waiter) = (world.connect(), world.connect());
        let pids = [&mut holder, &mut waiter].map(|it| world.ask(it, "SELECT pg_backend_pid()"));
        world.ask(&mut holder, &format!("BEGIN; {held}"));
        let watch = async {
            watcher.wait(500).await;
            watcher.ask(&format!("SELECT pg_blocking_pids({})", pids[1])).await
        };
        match world.cluster.block_on(select(Box::pin(waiter.ask(wanted)), Box::pin(watch))) {
            Either::Left((answer, _)) => panic!("{wanted} has not waited: {answer}"),
            Either::Right((blockers, _)) => assert_eq!(blockers, format!("{{{}}}", pids[0]), "{wanted}"),
        }
    }
}

/// The last shard's routers are late, so that the checker hears of a new topology before it sees any commit.
fn delay_stream(world: &mut World, checker: NodeId) {
    let late = world.cluster.topology().shards.values().last().unwrap().clone();
    hold(world, &late, &[checker], 100);
}

/// The holder says `end` just as its keys go to another checker, and hears of that 60 ms late. Returns the answer to `next`.
fn after_a_move_at(work: &str, end: &str, next: &str) -> String {
    let mut world = World::new();
    let (mut holder, mut other) = (world.set_up(SETUP), world.connect());
    world.cluster.rearrange(give_all_keys_to_checker(0));
    world.cluster.block_on(other.wait(1000));
    world.ask(&mut other, "TABLE jobs");
    assert!(!world.ask(&mut holder, &format!("BEGIN; {work}")).starts_with("ERROR"));
    world.cluster.block_on(holder.wait(20));
    let probe = holder.database.begin(Isolation::Snapshot);
    world.cluster.block_on(probe.snapshot()).unwrap();
    let checkers = Vec::from_iter(world.cluster.topology().nodes_in(Role::Checker));
    let gateway = [probe.id().gateway];
    if end == "COMMIT" {
        // The old checker hears of the move before it sees the commit.
        delay_stream(&mut world, checkers[0]);
        assert_eq!(world.ask(&mut holder, end), "COMMIT");
        hold(&mut world, &checkers, &gateway, 120);
        world.cluster.rearrange(give_all_keys_to_checker(1));
    } else {
        // It reads the release after it has sent the locks on.
        hold(&mut world, &checkers, &gateway, 60);
        world.cluster.rearrange(give_all_keys_to_checker(1));
        world.cluster.block_on(other.wait(10));
        assert!(!world.ask(&mut holder, end).starts_with("ERROR"));
    }
    world.ask(&mut other, next)
}

#[test]
fn a_lock_that_ends_as_it_is_handed_over_keeps_nobody_from_its_row() {
    let (update, share) =
        ("UPDATE jobs SET note = 'x' WHERE id = 1", "SELECT id FROM jobs WHERE id = 1 FOR SHARE");
    let second = "SELECT FROM jobs WHERE id = 2 FOR UPDATE";
    let cases = [
        (update.to_string(), "COMMIT", FREE, "1; 2"),
        (update.to_string(), "COMMIT", TRY, "1"),
        (update.to_string(), "ROLLBACK", FREE, "1; 2"),
        (update.to_string(), "ROLLBACK", TRY, "1"),
        (format!("{second}; SAVEPOINT s; {TRY}"), "ROLLBACK TO s", FREE, "1"),
        (format!("{share}; SAVEPOINT s; {TRY}"), "ROLLBACK TO s", &format!("{share} NOWAIT"), "1"),
        (format!("{share}; SAVEPOINT s; {TRY}"), "ROLLBACK TO s", FREE, "2"),
        (format!("{second}; SAVEPOINT s; {TRY}; ROLLBACK TO s; {TRY}"), "SELECT 1", FREE, ""),
        (update.to_string(), "SELECT 1", TRY, "ERROR 55P03"),
    ];
    let answers = cases.each_ref().map(|(work, end, next, _)| after_a_move_at(work, end, next));
    assert_eq!(answers, cases.map(|case| case.3));
}

#[test]
fn a_row_that_is_given_back_as_it_is_handed_over_and_then_offered_is_held_only_if_taken() {
    let lock = |id, strength| format!("SELECT id FROM jobs WHERE id = {id} FOR {strength}");
    let work = format!("{}; SAVEPOINT s; {}", lock(1, "SHARE"), lock(2, "UPDATE"));
    let upgrade = format!("{}; {work}", lock(2, "SHARE"));
    let share = format!("{} NOWAIT", lock(2, "SHARE"));
    let cases = [
        (&work, 1, FREE, "2"),
        (&work, 2, FREE, ""),
        (&upgrade, 1, &share, "2"),
        (&upgrade, 1, FREE, ""),
        (&upgrade, 2, &share, "ERROR 55P03"),
    ];
    let answers = cases.map(|(work, limit, next, _)| {
        after_a_move_at(work, &format!("ROLLBACK TO s; {FREE} LIMIT {limit}"), next)
    });
    assert_eq!(answers, cases.map(|case| case.3));
}

/// The commit is ordered before the move, and acknowledged after its gateway has vouched for the lock.
#[test]
fn a_commit_whose_lock_has_moved_is_acknowledged_once_that_is_free() {
    let mut world = world_without_heirs();
    let (mut holder, mut other) = (world.set_up(SETUP), world.connect());
    world.cluster.rearrange(give_all_keys_to_checker(0));
    world.cluster.block_on(other.wait(1000));
    world.ask(&mut other, "TABLE jobs");
    world.ask(&mut holder, "BEGIN; UPDATE jobs SET note = 'x' WHERE id = 1");
    let probe = holder.database.begin(Isolation::Snapshot);
    world.cluster.block_on(probe.snapshot()).unwrap();
    let gateway = vec![probe.id().gateway];
    let [checkers, journals] =
        [Role::Checker, Role::Journal].map(|role| Vec::from_iter(world.cluster.topology().nodes_in(role)));
    delay_stream(&mut world, checkers[0]);
    // Either could tell the gateway of its commit.
    let routers = Vec::from_iter(world.cluster.topology().nodes_in(Role::Router));
    hold(&mut world, &[journals, routers].concat(), &gateway, 160);
    let mut commit = Box::pin(holder.ask("COMMIT"));
    world.cluster.block_on(select(commit.as_mut(), Box::pin(other.wait(25))));
    world.cluster.rearrange(give_all_keys_to_checker(1));
    let early = world.cluster.block_on(select(commit.as_mut(), Box::pin(other.wait(100))));
    assert!(matches!(early, Either::Right(_)), "the commit was acknowledged too soon");
    drop(early);
    disturb(&mut world, gateway, Effect::Hold, 120);
    assert_eq!(world.cluster.block_on(commit), "COMMIT");
    assert_eq!(world.ask(&mut other, FREE), "1; 2");
}

#[test]
fn a_free_row_is_not_skipped_because_it_has_changed() {
    tell(
        SETUP,
        "
        a BEGIN; SELECT 1
        b UPDATE jobs SET note = 'new' WHERE id = 1
        a SELECT id, note FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED  => 1 | new
        b SELECT id FROM jobs FOR UPDATE SKIP LOCKED                            => 2
        a ROLLBACK; BEGIN; TABLE jobs
        b UPDATE jobs SET note = 'newer' WHERE id = 1
        a SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED        => 2
        a SELECT id FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED               => ERROR 40001",
    );
}

#[test]
fn skip_locked_takes_what_for_update_takes() {
    tell_at(
        "READ COMMITTED",
        &format!("{SETUP}; CREATE TABLE steps (job int REFERENCES jobs); {READ_COMMITTED}"),
        &format!(
            "
            a BEGIN; INSERT INTO steps VALUES (1)
            b BEGIN; SELECT 1
            b {FREE}                                                    => 2
            a UPDATE jobs SET note = 'a' WHERE id = 1                   => UPDATE 1
            c SELECT id FROM jobs FOR KEY SHARE SKIP LOCKED             => 1
            c INSERT INTO steps VALUES (2)                              => …
            b COMMIT
            c …                                                         => INSERT 0 1"
        ),
    );
}

#[test]
fn a_plain_query_makes_nobody_skip_its_row() {
    let mut world = World::new();
    let (mut reader, mut rival) = (world.set_up(SETUP), world.connect());
    for round in 0..8 {
        world.ask(&mut reader, "BEGIN");
        world.ask(&mut reader, "SELECT note FROM jobs WHERE id = 1");
        world.ask(&mut rival, &format!("UPDATE jobs SET note = '{round}' WHERE id = 1"));
        world.ask(&mut reader, "UPDATE jobs SET note = '' WHERE id = 1");
        world.ask(&mut reader, "ROLLBACK");
        world.ask(&mut reader, "BEGIN");
        world.ask(&mut reader, "SELECT note FROM jobs WHERE id = 2");
        assert_eq!(world.ask(&mut rival, FREE), "1; 2");
        assert_eq!(
            world.ask(&mut rival, "BEGIN; SELECT id FROM jobs WHERE id = 2 FOR UPDATE NOWAIT"),
            "BEGIN; id:int4; 2"
        );
        assert_eq!(
            world.ask(&mut reader, "SELECT id FROM jobs WHERE id = 2 FOR UPDATE NOWAIT"),
            "ERROR 55P03"
        );
        world.ask(&mut reader, "ROLLBACK");
        world.ask(&mut rival, "ROLLBACK");
    }
}

#[test]
fn a_routine_does_not_keep_a_row_that_it_has_not_matched() {
    let routine = "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        UPDATE jobs SET note = 'b' WHERE id = 2 AND n = 9; UPDATE jobs SET note = 'b' WHERE id = 1; RETURN 1; END $$";
    tell_at(
        "READ COMMITTED",
        &format!("{SETUP}; {routine}; {READ_COMMITTED}"),
        "
        a BEGIN; UPDATE jobs SET note = 'a' WHERE id = 1
        b SELECT f()                                            => …
        a SELECT id FROM jobs WHERE id = 2 FOR UPDATE NOWAIT    => 2
        a COMMIT
        b …                                                     => 1",
    );
}

fn at_read_committed(setup: &str, story: &str) {
    tell_at("READ COMMITTED", &format!("{SETUP}; {setup}; {READ_COMMITTED}"), story);
}

#[test]
fn a_row_is_locked_only_when_it_is_fetched() {
    let routine = "CREATE FUNCTION next_job() RETURNS int LANGUAGE plpgsql AS $$ DECLARE job int; BEGIN
        SELECT id INTO job FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED; RETURN job; END $$";
    let with = format!("WITH free AS ({FREE}) SELECT id FROM free LIMIT 1");
    let endless = "WITH RECURSIVE tried (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM tried)";
    let advisory = format!("{endless} SELECT id FROM tried WHERE pg_try_advisory_xact_lock(id) LIMIT 1");
    for take in ["SELECT next_job()", &format!("SELECT id FROM ({FREE}) free LIMIT 1"), &with, &advisory] {
        tell(
            &format!("{SETUP}; {routine}"),
            &format!(
                "
                a BEGIN
                a {take}    => 1
                b {take}    => 2"
            ),
        );
    }
}

#[test]
fn a_delta_that_waits_at_its_commit_heeds_its_time_limits() {
    tell(
        SETUP,
        &format!(
            "
            a BEGIN; {TRY}
            b SET lock_timeout = 200
            b UPDATE jobs SET n = n + 1     => ERROR 55P03
            c SET statement_timeout = 200
            c UPDATE jobs SET n = n + 1     => ERROR 57014
            a COMMIT
            a SELECT sum(n) FROM jobs       => 0"
        ),
    );
}

#[test]
fn each_statement_of_a_routine_is_fresh_and_its_caller_keeps_its_snapshot() {
    at_read_committed(
        "CREATE FUNCTION await_done() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
            WHILE NOT EXISTS (TABLE done) LOOP PERFORM pg_sleep(0.05); END LOOP;
            RETURN (SELECT sum(n) FROM jobs);
        END $$;
        CREATE FUNCTION lock_late(job int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            PERFORM await_done(); PERFORM FROM jobs WHERE id = job FOR UPDATE; RETURN true;
        END $$",
        "
        a SELECT await_done(), (SELECT sum(n) FROM jobs WHERE random() < 2)     => …
        b UPDATE jobs SET n = 5; INSERT INTO done VALUES (1)
        a …                                                                     => 10 | 0
        b DELETE FROM done
        a BEGIN; UPDATE jobs SET n = n + 1 WHERE id = 1 AND lock_late(id)       => …
        b UPDATE jobs SET n = 7; INSERT INTO done VALUES (1)
        a …
        a COMMIT                                                                => COMMIT
        a SELECT n FROM jobs ORDER BY id                                        => 8; 7",
    );
}

#[test]
fn a_routine_that_has_waited_for_a_parent_sees_its_new_children() {
    let setup = "CREATE TABLE steps (job int REFERENCES jobs ON DELETE CASCADE);
        CREATE FUNCTION count_steps() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM FROM jobs WHERE id = 1 FOR UPDATE;
            IF NOT EXISTS (TABLE steps) THEN RAISE 'none'; END IF;
            INSERT INTO done SELECT count(*) FROM steps; RETURN OLD;
        END $$;
        CREATE TRIGGER keep BEFORE DELETE ON jobs FOR EACH ROW EXECUTE FUNCTION count_steps();
        CREATE TRIGGER settle AFTER UPDATE ON jobs FOR EACH STATEMENT EXECUTE FUNCTION count_steps()";
    for statement in ["DELETE FROM jobs WHERE id = 1", "UPDATE jobs SET n = n + 1 WHERE id = 2"] {
        at_read_committed(
            setup,
            &format!(
                "
                a BEGIN; INSERT INTO steps VALUES (1)
                b {statement}   => …
                a COMMIT
                b …
                a TABLE done    => 1"
            ),
        );
    }
}

#[test]
fn a_routine_may_lock_a_row_and_then_catch_an_exception() {
    at_read_committed(
        "CREATE TABLE steps (job int REFERENCES jobs); INSERT INTO steps VALUES (1);
        CREATE FUNCTION close() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            PERFORM FROM jobs FOR UPDATE; DELETE FROM jobs; RETURN true;
        EXCEPTION WHEN foreign_key_violation THEN RETURN false; END $$",
        &format!(
            "
            a BEGIN
            a SELECT close()    => f
            b {FREE}            => 1; 2"
        ),
    );
}

#[test]
fn a_key_that_is_being_removed_is_not_yet_a_conflict() {
    at_read_committed(
        "SELECT 1",
        "
        a BEGIN; DELETE FROM jobs WHERE id = 1
        b INSERT INTO jobs VALUES (1) ON CONFLICT DO NOTHING    => …
        a COMMIT
        b …                                                     => INSERT 0 1
        b BEGIN; INSERT INTO jobs VALUES (1) ON CONFLICT DO NOTHING
        a DELETE FROM jobs WHERE id = 1                         => DELETE 1",
    );
}

#[test]
fn for_update_keeps_out_children_that_refer_to_any_unique_key() {
    at_read_committed(
        "CREATE TABLE events (id int PRIMARY KEY, code text UNIQUE); INSERT INTO events VALUES (1, 'final');
        CREATE TABLE tickets (code text REFERENCES events (code))",
        "
        a BEGIN; SELECT FROM events FOR UPDATE
        b BEGIN; INSERT INTO tickets VALUES ('final')   => …
        a COMMIT
        b …
        a SELECT FROM events FOR UPDATE NOWAIT          => ERROR 55P03",
    );
}

#[test]
fn a_session_that_is_older_than_the_setting_heeds_the_locks_of_tables() {
    tell_at(
        "READ COMMITTED",
        SETUP,
        &format!(
            "
            a INSERT INTO done VALUES (1)
            d BEGIN; INSERT INTO done VALUES (2)
            b {READ_COMMITTED}
            c BEGIN; LOCK done
            d COMMIT                        => ERROR 40001
            a INSERT INTO done VALUES (1)   => …
            c COMMIT
            a …                             => INSERT 0 1"
        ),
    );
}

#[test]
fn to_lock_a_table_takes_no_snapshot_and_keeps_the_table() {
    for (setting, mode) in
        [("SELECT 1", "ACCESS SHARE"), (READ_COMMITTED, "ACCESS SHARE"), (READ_COMMITTED, "SHARE")]
    {
        for change in ["TRUNCATE jobs", "DROP TABLE jobs"] {
            tell(
                &format!("{SETUP}; {setting}"),
                &format!(
                    "
                    a BEGIN; LOCK jobs IN {mode} MODE
                    b INSERT INTO done VALUES (1)
                    b {change}                                                  => …
                    a SELECT count(*), (SELECT count(*) FROM done) FROM jobs    => 2 | 1
                    a COMMIT                                                    => COMMIT
                    b …"
                ),
            );
        }
    }
}

#[test]
fn a_snapshot_can_be_imported_after_a_table_is_locked() {
    let (begin, export) = ("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT pg_export_snapshot()");
    for (setting, mode) in [("SELECT 1", "ACCESS SHARE"), (READ_COMMITTED, "SHARE")] {
        for (is_exported_first, last) in [
            (true, "SELECT 1"),
            (false, "SELECT 1"),
            (true, "UPDATE jobs SET n = 1"),
            (false, "DELETE FROM jobs"),
        ] {
            let mut world = World::new();
            world.set_up(&format!("{SETUP}; {setting}"));
            let [mut exporter, mut importer, mut writer] = [(); 3].map(|()| world.connect());
            world.ask(&mut exporter, begin);
            let early = is_exported_first.then(|| world.ask(&mut exporter, export));
            world.ask(&mut writer, "INSERT INTO done VALUES (1)");
            world.ask(&mut importer, &format!("{begin}; LOCK jobs IN {mode} MODE"));
            world.ask(&mut writer, "INSERT INTO done VALUES (2)");
            let name = early.unwrap_or_else(|| world.ask(&mut exporter, export));
            world.ask(&mut writer, "INSERT INTO done VALUES (3)");
            assert_eq!(world.ask(&mut importer, &format!("SET TRANSACTION SNAPSHOT '{name}'")), "SET");
            let count = world.ask(&mut importer, "SELECT count(*) FROM done");
            assert_eq!(count, if is_exported_first { "0" } else { "2" }, "{mode}");
            world.ask(&mut importer, last);
            assert_eq!(world.ask(&mut importer, "COMMIT"), "COMMIT", "{mode}: {last}");
        }
    }
}

#[test]
fn a_savepoint_from_before_the_snapshot_gives_back_all_later_locks() {
    at_read_committed(
        "SELECT 1",
        &format!(
            "
            a BEGIN; SAVEPOINT first; LOCK jobs; ROLLBACK TO first; SAVEPOINT second
            a {TRY}                 => 1
            a ROLLBACK TO second
            b {TRY}                 => 1"
        ),
    );
}

#[test]
fn a_subquery_locks_only_the_rows_that_are_wanted_of_it() {
    for take in [
        "SELECT id FROM (SELECT * FROM jobs FOR UPDATE) all_jobs WHERE id = 1",
        "SELECT id FROM locked_jobs WHERE id + n = 1",
        "SELECT EXISTS (SELECT FROM jobs ORDER BY id FOR UPDATE)::int",
        "SELECT 1 WHERE EXISTS (SELECT FROM jobs ORDER BY id FOR SHARE SKIP LOCKED)",
    ] {
        tell(
            &format!("{SETUP}; CREATE VIEW locked_jobs AS SELECT * FROM jobs FOR UPDATE"),
            &format!(
                "
                a BEGIN
                a {take}    => 1
                b {FREE}    => 2"
            ),
        );
    }
}

#[test]
fn a_statement_that_has_waited_keeps_to_the_rows_that_it_found() {
    let cases = [
        ("UPDATE jobs SET note = 'a' WHERE id = 1; INSERT INTO jobs VALUES (3)", "DELETE 2"),
        ("DELETE FROM jobs WHERE id = 1; INSERT INTO jobs VALUES (3)", "DELETE 1"),
        ("UPDATE jobs SET id = 3 WHERE id = 1", "DELETE 2"),
        ("UPDATE jobs SET id = 3 - id", "DELETE 2"),
        ("DELETE FROM jobs WHERE id = 1; INSERT INTO jobs VALUES (1)", "DELETE 1"),
        ("SELECT FROM jobs FOR UPDATE; UPDATE jobs SET note = 'a'", "DELETE 2"),
    ];
    for (rival, answer) in cases {
        at_read_committed(
            "SELECT 1",
            &format!(
                "
                a BEGIN; {rival}
                b DELETE FROM jobs  => …
                a COMMIT            => COMMIT
                b …                 => {answer}"
            ),
        );
    }
}

#[test]
fn a_write_that_has_waited_sees_all_other_rows_as_it_did_at_first() {
    let writes = [
        "DELETE FROM jobs USING done WHERE job = id",
        "DELETE FROM jobs WHERE id IN (TABLE done)",
        "DELETE FROM jobs WHERE EXISTS (SELECT FROM done WHERE job = id)",
        "DELETE FROM jobs WHERE is_done(id)",
        "DELETE FROM jobs j USING jobs k WHERE j.id = k.id AND k.note = '' AND k.id <> 2",
        "WITH gone AS (DELETE FROM jobs WHERE id <> 2 RETURNING id) SELECT count(*) FROM gone",
        "DO 'begin INSERT INTO done VALUES (9); DELETE FROM jobs WHERE id <> 2; END'",
    ];
    for write in writes {
        at_read_committed(
            "INSERT INTO done VALUES (1), (3);
            CREATE FUNCTION is_done(int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT $1 IN (TABLE done)'",
            &format!(
                "
                a BEGIN; UPDATE jobs SET note = 'a' WHERE id = 1; INSERT INTO jobs VALUES (3, 0, '')
                a UPDATE done SET job = 2 WHERE job = 1
                b {write}                           => …
                a COMMIT                            => COMMIT
                b …
                b SELECT id FROM jobs ORDER BY id   => 2; 3"
            ),
        );
    }
}

#[test]
fn a_statement_that_is_run_again_whole_keeps_to_its_rows_and_sees_them_as_they_are_now() {
    let statements = [
        "MERGE INTO jobs USING done ON job = id AND n = 0 WHEN MATCHED THEN DELETE",
        "DELETE FROM jobs WHERE n = 0 AND random() < 2",
        "DELETE FROM jobs WHERE id IN (SELECT id FROM jobs WHERE n = 0 ORDER BY id LIMIT 2 FOR UPDATE)",
        "DELETE FROM jobs WHERE id IN (SELECT id FROM jobs WHERE n < 1 ORDER BY n LIMIT 9 FOR UPDATE)",
        "DELETE FROM jobs WHERE id IN (SELECT id FROM jobs JOIN done ON job = id AND n = 0 FOR UPDATE)",
        "WITH gone AS (DELETE FROM done) DELETE FROM jobs USING done WHERE job = id AND n = 0",
        "DO 'begin INSERT INTO done VALUES (9); MERGE INTO jobs USING done ON job = id AND n = 0 WHEN MATCHED THEN DELETE; END'",
        "DO 'declare j int; begin SELECT id INTO j FROM jobs WHERE n = 0 ORDER BY id FOR UPDATE; DELETE FROM jobs WHERE id >= j; END'",
    ];
    for (statement, index) in statements.into_iter().flat_map(|it| [(it, "note"), (it, "n"), (it, "n, id")]) {
        at_read_committed(
            &format!(
                "CREATE INDEX ON jobs ({index}); INSERT INTO jobs VALUES (3, 0, ''), (4, 0, '');
                INSERT INTO done SELECT generate_series(0, 4)"
            ),
            &format!(
                "
                a BEGIN; UPDATE jobs SET n = 1 WHERE id = 1; DELETE FROM jobs WHERE id = 2
                a UPDATE jobs SET note = 'a' WHERE id = 3; INSERT INTO jobs VALUES (0, 0, ''), (2, 0, '')
                b {statement}                       => …
                a COMMIT                            => COMMIT
                b …
                b SELECT id FROM jobs ORDER BY id   => 0; 1; 2"
            ),
        );
    }
}

#[test]
fn a_rivals_change_neither_makes_a_row_match_nor_moves_it_in_the_order() {
    let statements = [
        "UPDATE jobs SET note = 'b' WHERE n <> 1 AND random() < 2",
        "UPDATE jobs SET note = 'b' WHERE is_even(n)",
        "UPDATE jobs SET note = 'b' WHERE id = (SELECT id FROM jobs ORDER BY n LIMIT 1 FOR UPDATE)",
        "UPDATE jobs SET note = 'b' WHERE id = (SELECT id FROM jobs ORDER BY -n DESC LIMIT 1 FOR UPDATE)",
        "UPDATE jobs SET note = 'b' WHERE id = (SELECT id FROM (TABLE jobs FOR UPDATE) locked ORDER BY n DESC LIMIT 1)",
        "UPDATE jobs SET note = 'b' FROM done WHERE job = n % 2 AND random() < 2",
        "UPDATE jobs SET note = 'b' FROM evens WHERE even = n % 2 AND id IN (1, 2) AND random() < 2",
        "MERGE INTO jobs USING done ON job = n % 2 WHEN MATCHED THEN UPDATE SET note = 'b'",
        "MERGE INTO jobs USING done ON job + 1 <> n WHEN MATCHED THEN UPDATE SET note = 'b'",
    ];
    for (statement, index) in statements.into_iter().flat_map(|it| [(it, "note"), (it, "n")]) {
        at_read_committed(
            &format!(
                "CREATE INDEX ON jobs ({index}); UPDATE jobs SET n = id - 1; INSERT INTO done VALUES (0);
                CREATE TABLE evens (even int PRIMARY KEY); INSERT INTO evens VALUES (0);
                CREATE FUNCTION is_even(int) RETURNS bool LANGUAGE plpgsql AS 'begin RETURN $1 % 2 = 0; END'"
            ),
            &format!(
                "
                a BEGIN; UPDATE jobs SET n = 6 - 2 * id
                b {statement}                               => …
                a COMMIT                                    => COMMIT
                b …
                b SELECT id, n FROM jobs WHERE note = 'b'   => 1 | 4"
            ),
        );
    }
}

#[test]
fn a_lone_update_of_a_counter_that_has_waited_keeps_to_its_rows() {
    for condition in ["id <> 2", "n >= 0"] {
        at_read_committed(
            "UPDATE jobs SET n = -1 WHERE id = 2",
            &format!(
                "
                a BEGIN; UPDATE jobs SET n = 5 WHERE id = 1; INSERT INTO jobs VALUES (3, 0)
                b UPDATE jobs SET n = n + 1 WHERE {condition}   => …
                a COMMIT                                        => COMMIT
                b …                                             => UPDATE 1
                b UPDATE jobs SET n = n + 1 WHERE {condition}   => UPDATE 2
                b SELECT n FROM jobs ORDER BY id                => 7; -1; 1"
            ),
        );
    }
}

#[test]
fn a_routines_statement_with_effects_is_undone_and_run_again_by_itself() {
    at_read_committed(
        "CREATE FUNCTION log(int) RETURNS bool LANGUAGE plpgsql AS 'begin INSERT INTO done VALUES ($1); RETURN true; END';
        CREATE FUNCTION sweep() RETURNS int LANGUAGE plpgsql AS $$ begin
            INSERT INTO done SELECT 100 * count(*) FROM jobs; UPDATE jobs SET n = n + 1 WHERE log(n); RETURN 70; END $$",
        "
        a BEGIN; UPDATE jobs SET n = 5 WHERE id = 2; INSERT INTO jobs VALUES (3, 9)
        b INSERT INTO done VALUES (60), (sweep())       => …
        a COMMIT                                        => COMMIT
        b …                                             => INSERT 0 2
        b SELECT n FROM jobs ORDER BY id                => 1; 6; 9
        b SELECT job FROM done ORDER BY job             => 0; 0; 5; 60; 70; 200",
    );
}

#[test]
fn a_loop_that_has_waited_goes_on_with_the_rows_that_it_found() {
    for (query, leave) in [("", ""), ("LIMIT 3", ""), ("", "EXIT WHEN j.id > 9;")] {
        at_read_committed(
            "INSERT INTO jobs VALUES (3, 0), (4, 0)",
            &format!(
                "
                a BEGIN; UPDATE jobs SET n = 1 WHERE id = 2; INSERT INTO jobs VALUES (0, 0)
                c BEGIN; UPDATE jobs SET n = 9 WHERE id = 3; UPDATE jobs SET n = -1 WHERE id = 4
                b DO 'declare j record; begin FOR j IN SELECT * FROM jobs WHERE n < 9 ORDER BY n, id {query} FOR UPDATE LOOP \
                    {leave} UPDATE jobs SET n = n + 2, note = (SELECT count(*) FROM done) WHERE id = j.id; \
                    INSERT INTO done VALUES (j.n); END LOOP; END'    => …
                a COMMIT                                            => COMMIT
                b …                                                 => …
                c COMMIT                                            => COMMIT
                b …                                                 => DO
                b SELECT n, note FROM jobs ORDER BY id              => 0 | NULL; 2 | 0; 3 | 1; 9 | NULL; 1 | 2
                b SELECT job FROM done ORDER BY job                 => -1; 0; 1"
            ),
        );
    }
}

#[test]
fn a_cursor_that_has_met_a_changed_row_keeps_to_its_rows_and_their_order() {
    at_read_committed(
        "INSERT INTO jobs VALUES (3, 0), (4, 0), (5, 0)",
        "
        b BEGIN; DECLARE c CURSOR FOR SELECT id, n FROM jobs ORDER BY n, id LIMIT 4 FOR UPDATE
        b FETCH c                                                                       => 1 | 0
        a UPDATE jobs SET n = 1 WHERE id = 2; DELETE FROM jobs WHERE id = 3; INSERT INTO jobs VALUES (0, 0), (3, 0)
        b FETCH ALL c                                                                   => 2 | 1; 4 | 0; 5 | 0
        b COMMIT                                                                        => COMMIT",
    );
}

#[test]
fn a_login_that_cannot_reach_a_checker_does_not_pass_a_drop_of_its_database() {
    let mut world =
        World::on(simulator::Cluster::start_adjusted(|settings| settings.checker.max_pending = 2));
    let mut dropper = world.set_up("CREATE DATABASE shop");
    let (_inside, outside) = (world.connect_to("shop", "ledgerline").unwrap(), world.connect());
    let startup = [("user".into(), "ledgerline".into()), ("database".into(), "shop".into())];
    let login = async |number| {
        let mut session = session::Session::new(outside.engine.clone(), number, &startup).unwrap();
        outside.wait(100).await;
        session.enter_database(&startup, None).await
    };
    // More than the checker has room for, even among internal transactions.
    let logins =
        select_all((0..protocol::limits::BACKLOG as i32 + 10).map(|number| Box::pin(login(100 + number))));
    let first = world.cluster.block_on(select(logins, Box::pin(dropper.ask("DROP DATABASE shop"))));
    let Either::Left(((entered, ..), _)) = first else { panic!("no login has been turned away") };
    let refusal = entered.err().expect("it got in while the sessions were being counted");
    assert_eq!(refusal.code, "40001");
}

#[test]
fn a_locking_query_that_has_waited_keeps_to_the_rows_that_it_found() {
    at_read_committed(
        "INSERT INTO jobs VALUES (3, 0, ''); INSERT INTO done VALUES (1), (2), (3), (4)",
        "
        a BEGIN; UPDATE jobs SET note = 'a'; DELETE FROM jobs WHERE id = 2; DELETE FROM done WHERE job = 3
        a INSERT INTO jobs VALUES (2), (4)
        b SELECT id, note FROM jobs JOIN done ON job = id ORDER BY id FOR UPDATE OF jobs    => …
        a COMMIT                                                                            => COMMIT
        b …                                                                                 => 1 | a; 3 | a",
    );
}

#[test]
fn a_row_that_was_waited_for_keeps_its_place_whichever_index_wins() {
    at_read_committed(
        "CREATE TABLE queue (id int PRIMARY KEY, rank int, team int);
        INSERT INTO queue SELECT i, i, i / 4 FROM generate_series(1, 100) i;
        CREATE INDEX ON queue (rank); CREATE INDEX ON queue (team)",
        "
        a BEGIN; UPDATE queue SET rank = 50 WHERE id = 1
        b SELECT rank FROM queue WHERE team = 0 ORDER BY rank, id LIMIT 2 FOR UPDATE    => …
        a COMMIT
        b …                                                                             => 50; 2
        a BEGIN; UPDATE queue SET id = 0, rank = 99 WHERE id = 92
        b SELECT rank FROM queue WHERE team = 23 ORDER BY rank, id LIMIT 2 FOR UPDATE   => …
        a COMMIT
        b …                                                                             => 99; 93",
    );
}

#[test]
fn a_row_that_is_deleted_and_inserted_by_two_rivals_is_a_new_one() {
    at_read_committed(
        "INSERT INTO done VALUES (1); CREATE TABLE steps (job int, step int, PRIMARY KEY (job, step));
        INSERT INTO steps VALUES (1, 1), (1, 2)",
        "
        a BEGIN; DELETE FROM steps WHERE step = 1
        b UPDATE steps SET job = job        => …
        c DELETE FROM steps WHERE step = 2  => DELETE 1
        c INSERT INTO steps VALUES (1, 2)   => INSERT 0 1
        a COMMIT                            => COMMIT
        b …                                 => UPDATE 0",
    );
}

#[test]
fn a_duplicate_waits_for_a_row_whose_key_is_changing() {
    at_read_committed(
        "CREATE TABLE fans (id int PRIMARY KEY, email text UNIQUE); INSERT INTO fans VALUES (1, 'a')",
        "
        a BEGIN; UPDATE fans SET id = 2
        b INSERT INTO fans VALUES (3, 'a')  => …
        a DELETE FROM fans; COMMIT
        b …                                 => INSERT 0 1",
    );
}

#[test]
fn the_nullable_side_of_a_join_is_locked_only_if_a_condition_may_rule_out_its_absence() {
    tell(
        &format!("{SETUP}; INSERT INTO done VALUES (1)"),
        "
        a SELECT id FROM jobs LEFT JOIN done ON job = id FOR UPDATE                         => ERROR 0A000
        a SELECT id FROM done RIGHT JOIN jobs ON job = id WHERE job IS NULL FOR SHARE       => ERROR 0A000
        a SELECT id FROM jobs FULL JOIN done ON job = id FOR UPDATE OF jobs                 => ERROR 0A000
        a SELECT id FROM jobs LEFT JOIN done ON job = id ORDER BY id FOR UPDATE OF jobs     => 1; 2
        a SELECT id FROM jobs LEFT JOIN done ON job = id WHERE job IS NOT NULL FOR UPDATE   => 1
        a SELECT k FROM (SELECT job + 1 AS k FROM jobs LEFT JOIN done ON job = id) s WHERE k = 2 FOR UPDATE => 2",
    );
}

#[test]
fn an_update_of_a_busy_queue_comes_to_an_end() {
    for setting in ["SELECT 1", READ_COMMITTED] {
        let mut world = World::new();
        world.set_up(&format!("{SETUP}; {setting}"));
        let (mut updater, mut workers) = (world.connect(), [(); 8].map(|()| world.connect()));
        let work = workers.iter_mut().zip(10..).map(async |(worker, first)| {
            for id in (first..10_000).step_by(8) {
                worker.ask(&format!("INSERT INTO jobs VALUES ({id})")).await;
                worker.ask(&format!("DELETE FROM jobs WHERE id = {id}")).await;
            }
        });
        let update = async {
            updater.wait(50).await;
            updater.ask("BEGIN").await;
            updater.ask("UPDATE jobs SET note = 'x'").await
        };
        let first = world.cluster.block_on(select(Box::pin(update), join_all(work)));
        let is_fine = |answer: &str| {
            answer.starts_with("UPDATE") || setting != READ_COMMITTED && answer == "ERROR 40001"
        };
        assert!(matches!(first, Either::Left((answer, _)) if is_fine(&answer)), "{setting}");
    }
}

#[test]
fn clients_that_retry_their_deadlocks_make_progress() {
    let mut world = World::new();
    world.set_up(&format!("{SETUP}; INSERT INTO jobs VALUES (3, 0, '')"));
    let (timer, mut clients) = (world.connect(), [(); 3].map(|()| world.connect()));
    let retry = clients.iter_mut().zip(1..).map(|(client, own)| {
        Box::pin(async move {
            for pause in [50].into_iter().chain(std::iter::repeat(0)) {
                client.ask(&format!("BEGIN; SELECT FROM jobs WHERE id = {own} FOR UPDATE")).await;
                client.wait(pause).await;
                client.ask(&format!("UPDATE jobs SET n = {own}")).await;
                if client.ask("COMMIT").await == "COMMIT" {
                    return;
                }
            }
        })
    });
    let first = world.cluster.block_on(select(select_all(retry), Box::pin(timer.wait(15_000))));
    assert!(matches!(first, Either::Left(_)), "nobody has committed");
}

#[test]
fn a_cursor_that_locks_passes_over_the_rows_that_its_transaction_has_changed_since() {
    for setting in ["SELECT 1", READ_COMMITTED] {
        tell(
            &format!("{SETUP}; INSERT INTO jobs SELECT generate_series(3, 7), 0, ''; {setting}"),
            "
            a BEGIN; UPDATE jobs SET note = 'old' WHERE id IN (2, 6)
            a DECLARE open CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE
            a FETCH open        => 1
            a UPDATE jobs SET note = note WHERE id IN (1, 2); DELETE FROM jobs WHERE id = 3
            a UPDATE jobs SET n = n + 1 WHERE id = 4
            a SAVEPOINT s; DELETE FROM jobs WHERE id IN (5, 6); ROLLBACK TO s
            a FETCH 2 open      => 5; 6
            a FETCH ALL open    => 7",
        );
    }
}

#[test]
fn a_cursor_locks_each_row_as_it_is_fetched_and_gives_it_as_it_is_then() {
    for (setting, level) in
        ["SELECT 1", READ_COMMITTED].into_iter().flat_map(|it| LEVELS.map(|level| (it, level)))
    {
        // As in PostgreSQL, a row that its recheck leaves out stays locked.
        let free = if (setting, level) == (READ_COMMITTED, LEVELS[0]) { "8; 9" } else { "4; 8; 9" };
        tell_at(
            level,
            &format!("{SETUP}; INSERT INTO jobs SELECT generate_series(3, 9), 0, ''; {setting}"),
            &format!(
                "
                a BEGIN; DECLARE open CURSOR FOR SELECT id, note FROM jobs WHERE n = 0 ORDER BY id LIMIT 4 OFFSET 1 FOR UPDATE
                b {FREE}                                            => 1; 2; 3; 4; 5; 6; 7; 8; 9
                a MOVE open; UPDATE jobs SET n = 1 WHERE id = 2; DELETE FROM jobs WHERE id = 5
                b {FREE}                                            => 3; 4; 6; 7; 8; 9
                b BEGIN; UPDATE jobs SET note = 'b' WHERE id = 3; UPDATE jobs SET n = 7, note = '' WHERE id = 4
                a FETCH open                                        => …
                b COMMIT                                            => COMMIT
                a …                                                 => 3 | b
                a UPDATE jobs SET note = 'a' WHERE id = 3           => UPDATE 1
                b UPDATE jobs SET note = 'c' WHERE id IN (6, 7)     => UPDATE 2
                a FETCH ALL open                                    => 6 | c; 7 | c
                b {FREE}                                            => {free}
                a COMMIT                                            => COMMIT"
            ),
        );
    }
}

#[test]
fn a_cursor_does_not_move_to_a_snapshot_at_which_it_would_have_begun_otherwise() {
    for (setting, answer) in [("SELECT 1", "ERROR 40001"), (READ_COMMITTED, "2 | b")] {
        tell_at(
            "READ COMMITTED",
            &format!("{SETUP}; {setting}"),
            &format!(
                "
                a BEGIN; DECLARE open CURSOR FOR SELECT id, note FROM jobs ORDER BY id FOR UPDATE; MOVE open
                b INSERT INTO jobs VALUES (0, 0, ''); UPDATE jobs SET note = 'b' WHERE id = 2
                a FETCH ALL open    => {answer}"
            ),
        );
    }
}

#[test]
fn a_with_query_is_locked_as_far_as_any_of_its_readers_has_got() {
    let first = "(SELECT id FROM open LIMIT 1)";
    let cases = [
        ("FOR UPDATE", format!("{first}, {first}"), "1 | 1", "2; 3; 4; 5"),
        ("FOR UPDATE", format!("{first}, (SELECT id FROM open OFFSET 2 LIMIT 1)"), "1 | 3", "4; 5"),
        ("LIMIT 3 OFFSET 1 FOR UPDATE", format!("{first}, (SELECT count(*) FROM open)"), "2 | 3", "5"),
        ("FOR SHARE", "EXISTS (TABLE open)".into(), "t", "2; 3; 4; 5"),
    ];
    let setup = format!("{SETUP}; INSERT INTO jobs SELECT generate_series(3, 5), 0, ''");
    for (clause, outputs, answer, free) in cases {
        let query = format!("WITH open AS (SELECT id FROM jobs ORDER BY id {clause}) SELECT {outputs}");
        tell(&setup, &format!("a BEGIN\n a {query} => {answer}\n b {FREE} => {free}"));
    }
    tell(
        &setup,
        &format!(
            "
            c BEGIN; SELECT FROM jobs WHERE id IN (1, 2, 3) FOR UPDATE
            a BEGIN
            a WITH open AS (SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) SELECT {first}, {first} => 4 | 4
            b {FREE} => 5"
        ),
    );
}

#[test]
fn cursors_that_take_the_same_rows_in_one_order_pass_them_on_without_delay() {
    let mut world = World::new();
    world.set_up(&format!(
        "{SETUP}; INSERT INTO jobs SELECT generate_series(3, 6), 0, ''; CREATE INDEX ON jobs (n)"
    ));
    let (mut workers, clock) = ([(); 4].map(|()| world.connect()), world.cluster.clock());
    let began = clock.now();
    world.cluster.block_on(join_all(workers.iter_mut().map(async |worker| {
        for _ in 0..10 {
            worker
                .ask("BEGIN; DECLARE c CURSOR FOR SELECT id FROM jobs WHERE n = 0 ORDER BY id FOR UPDATE")
                .await;
            for id in 1..=6 {
                assert_eq!(worker.ask("FETCH c").await, id.to_string());
                worker.ask(&format!("UPDATE jobs SET note = 'done' WHERE id = {id}")).await;
            }
            assert_eq!(worker.ask("COMMIT").await, "COMMIT");
        }
    })));
    assert!(clock.now() - began < Duration::from_secs(1), "it took {:?}", clock.now() - began);
}

#[test]
fn a_write_of_several_rows_is_not_held_up_by_those_who_lock_them_one_by_one() {
    let one_by_one =
        |ids: [u32; 6]| ids.map(|id| format!("UPDATE jobs SET note = note || 'x' WHERE id = {id}"));
    for (setting, ids) in [("SELECT 1", [1, 2, 3, 4, 5, 6]), (READ_COMMITTED, [6, 5, 4, 3, 2, 1])] {
        let mut world = World::new();
        world.set_up(&format!("{SETUP}; INSERT INTO jobs SELECT generate_series(3, 6), 0, ''; {setting}"));
        let (mut workers, clock) = ([(); 4].map(|()| world.connect()), world.cluster.clock());
        let kinds = [one_by_one(ids).to_vec(), vec!["UPDATE jobs SET note = note || 'x'".into()]];
        let began = clock.now();
        world.cluster.block_on(join_all(workers.iter_mut().enumerate().map(async |(number, worker)| {
            for round in 0..20 {
                worker.ask("BEGIN").await;
                for statement in &kinds[(number + round) % 2] {
                    worker.ask(statement).await;
                }
                assert_eq!(worker.ask("COMMIT").await, "COMMIT");
            }
        })));
        assert!(clock.now() - began < Duration::from_secs(4), "it took {:?}", clock.now() - began);
        assert_eq!(world.ask(&mut workers[0], "SELECT DISTINCT length(note) FROM jobs"), "80");
    }
}
