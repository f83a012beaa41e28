//! A sequence gives no number twice, whatever is done to it meanwhile.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use crate::support::story::tell;
use crate::support::{Connection, World};
use futures_util::future::{Either, join, maybe_done, select};
use protocol::Role;

const NUMBERS: &str =
    "CREATE SEQUENCE s; CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)";
const BLOCKS: &str =
    "CREATE SEQUENCE s CACHE 32; CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)";

fn tell_of_both_kinds(story: &str) {
    tell(NUMBERS, story);
    tell(BLOCKS, story);
}

fn draw(world: &mut World, connection: &mut Connection, count: usize) -> Vec<i64> {
    let values = world.ask(connection, &format!("SELECT nextval('s') FROM generate_series(1, {count})"));
    values.split("; ").map(|value| value.parse().unwrap()).collect()
}

#[test]
fn an_old_block_is_not_given_back_to_a_sequence_that_was_set() {
    let mut world = World::new();
    let (mut first, mut second) = (world.set_up(BLOCKS), world.connect());
    draw(&mut world, &mut first, 20);
    let end = world.ask(&mut first, "SELECT last_value FROM s");
    world.ask(&mut second, "SELECT setval('s', 1, false)");
    let mut drawn = draw(&mut world, &mut second, 30);
    assert_eq!(world.ask(&mut first, "SELECT last_value FROM s"), end);
    drawn.extend(draw(&mut world, &mut first, 5));
    assert_eq!(drawn.iter().collect::<BTreeSet<_>>().len(), 35, "{drawn:?}");
}

#[test]
fn setval_counts_at_once_for_an_open_transaction() {
    let story = "
        a SELECT count(nextval('s')) FROM generate_series(1, 100)
        a BEGIN
        a SELECT nextval('s') => 101
        b SELECT setval('s', 5000)
        a SELECT nextval('s') => 5001
    ";
    tell_of_both_kinds(story);
}

#[test]
fn setval_outwaits_the_blocks_of_a_silent_gateway() {
    let mut world = World::new();
    let (mut connection, clock) = (world.set_up(BLOCKS), world.cluster.clock());
    draw(&mut world, &mut connection, 100);
    world.silent_gateways.borrow_mut().push(protocol::NodeId(99));
    let began = clock.now();
    assert_eq!(world.ask(&mut connection, "SELECT setval('s', 5000)"), "5000");
    // A thread draws from its block for 400 ms without a look at the present.
    assert!((401..1000).contains(&(clock.now() - began).as_millis()));
}

#[test]
fn a_gateway_that_hears_of_no_recall_draws_no_more_from_its_block() {
    for (change, next) in [
        ("SELECT setval('s', 5000)", "5001"),
        ("ALTER SEQUENCE s RESTART 5000", "5000"),
        ("BEGIN; ALTER SEQUENCE s RESTART 5000", "ERROR 55P03"),
    ] {
        let mut world = World::new();
        let (mut drawer, mut changer, clock) = (world.set_up(BLOCKS), world.connect(), world.cluster.clock());
        world.ask(&mut drawer, "SET lock_timeout = 100; BEGIN");
        draw(&mut world, &mut drawer, 100);
        world.are_surveys_lost.set(true);
        let began = clock.now();
        assert!(!world.ask(&mut changer, change).starts_with("ERROR"), "{change}");
        assert!((clock.now() - began).as_millis() < 1000, "{change}");
        assert_eq!(world.ask(&mut drawer, "SELECT nextval('s')"), next, "{change}");
    }
}

#[test]
fn an_older_transaction_draws_from_the_restarted_sequence() {
    let story = "
        a SELECT count(nextval('s')) FROM generate_series(1, 20)
        a BEGIN
        a SELECT n FROM t
        b ALTER SEQUENCE s RESTART WITH 21
        b SELECT nextval('s') => 21
        a SELECT nextval('s') => 22
        b ALTER SEQUENCE s INCREMENT 10
        a SELECT nextval('s'), (SELECT last_value > 30 FROM s) => 32 | t
        a COMMIT
    ";
    tell_of_both_kinds(story);
}

#[test]
fn nextval_waits_for_a_change_of_its_sequence() {
    for (end, next) in [("COMMIT", 502), ("ROLLBACK", 21), ("ROLLBACK TO one", 21)] {
        let story = format!(
            "
            a SELECT count(nextval('s')) FROM generate_series(1, 20)
            b BEGIN
            b SAVEPOINT one
            b ALTER SEQUENCE s RESTART WITH 500
            b SAVEPOINT two
            a SELECT nextval('s') => …
            b SELECT nextval('s') => 500
            b ROLLBACK TO two
            b SELECT nextval('s') => 501
            b {end}
            a … => {next}
            "
        );
        tell_of_both_kinds(&story);
    }
}

#[test]
fn a_wait_for_a_change_of_a_sequence_can_end_in_a_deadlock() {
    let mut world = World::new();
    let (mut clerk, mut admin) = (world.set_up(NUMBERS), world.connect());
    world.ask(&mut clerk, "BEGIN; UPDATE t SET n = 1");
    world.ask(&mut admin, "BEGIN; ALTER SEQUENCE s RESTART");
    let both = join(clerk.ask("SELECT nextval('s')"), admin.ask("UPDATE t SET n = 2"));
    let answers = <[_; 2]>::from(world.cluster.block_on(both));
    assert_eq!(answers.iter().filter(|answer| *answer == "ERROR 40P01").count(), 1, "{answers:?}");
}

#[test]
fn a_change_that_has_lost_its_lock_does_not_commit_behind_a_later_number() {
    for schema in [NUMBERS, BLOCKS] {
        let mut world = World::new();
        let (mut admin, mut clerk) = (world.set_up(schema), world.connect());
        world.ask(&mut admin, "BEGIN; ALTER SEQUENCE s INCREMENT 1");
        world.cluster.restart(protocol::Role::Checker);
        world.cluster.block_on(clerk.wait(500));
        assert_eq!(world.ask(&mut clerk, "SELECT nextval('s')"), "1");
        assert_eq!(world.ask(&mut admin, "COMMIT"), "ERROR 40001");
        assert_eq!(world.ask(&mut clerk, "SELECT nextval('s')"), "2");
    }
}

#[test]
fn a_rollback_undoes_all_that_was_done_to_an_altered_sequence() {
    for change in ["MAXVALUE 20 CYCLE", "INCREMENT -1", "AS int", "INCREMENT 1"] {
        let story = format!(
            "
            a SELECT count(nextval('s')) FROM generate_series(1, 20)
            a BEGIN
            a ALTER SEQUENCE s {change}
            a SELECT nextval('s'), setval('s', 3), nextval('s')
            a ROLLBACK
            a SELECT nextval('s') => 21
            "
        );
        tell_of_both_kinds(&story);
    }
}

#[test]
fn a_sequence_goes_on_through_several_changes_in_one_transaction() {
    let story = "
        a SELECT count(nextval('s')) FROM generate_series(1, 20)
        a BEGIN
        a ALTER SEQUENCE s INCREMENT 10
        a SELECT nextval('s') => 30
        a SAVEPOINT one
        a ALTER SEQUENCE s INCREMENT 100
        a SELECT nextval('s') => 130
        a ROLLBACK TO one
        a SELECT nextval('s') => 40
        a COMMIT
        a SELECT nextval('s') => 50
    ";
    tell_of_both_kinds(story);
}

#[test]
fn a_statement_that_is_run_again_does_not_set_its_sequence_again() {
    let story = "
        b BEGIN
        b UPDATE t SET n = 1
        a DO $$ DECLARE m int := setval('s', 1000) * 0 + nextval('s'); begin UPDATE t SET n = m; end $$ => …
        c SELECT nextval('s') => 1002
        b COMMIT
        a … => DO
        c SELECT n, nextval('s') FROM t => 1001 | 1003
        a SELECT setval('s', 1000), nextval('s') => 1000 | 1001
    ";
    tell_of_both_kinds(story);
}

#[test]
fn a_second_run_sets_its_sequence_by_the_number_that_the_first_drew() {
    let story = "
        a SELECT setval('s', 100)
        b BEGIN
        b UPDATE t SET n = 1
        a DO $$ begin PERFORM setval('s', nextval('s') - 10); UPDATE t SET n = 2; end $$ => …
        b COMMIT
        a … => DO
        a SELECT nextval('s') => 92
    ";
    tell_of_both_kinds(story);
}

#[test]
fn a_second_run_may_move_a_sequence_on_but_not_back() {
    for (rivals, answer) in [(1, "ERROR 40001"), (100, "DO")] {
        let story = format!(
            "
            b BEGIN
            b UPDATE t SET n = {rivals}
            a DO $$ begin PERFORM setval('s', 1000 + n) FROM t; UPDATE t SET n = -1; end $$ => …
            c SELECT nextval('s'), nextval('s') => 1001 | 1002
            b COMMIT
            a … => {answer}
            "
        );
        tell_of_both_kinds(&story);
    }
}

#[test]
fn a_second_run_has_the_currval_of_the_first() {
    let statement =
        "DO $$ DECLARE m int := lastval(); begin PERFORM nextval('s'); UPDATE t SET n = m; end $$";
    let script = "SELECT set_config('app.n', lastval()::text, false), nextval('s'), n FROM t; \
        UPDATE t SET n = current_setting('app.n')::int";
    for text in [statement, script] {
        let story = format!(
            "
            b BEGIN
            b UPDATE t SET n = 5
            a SELECT nextval('s') => 1
            a {text} => …
            b COMMIT
            a …
            a SELECT n FROM t => 1
            "
        );
        tell_of_both_kinds(&story);
    }
}

#[test]
fn a_sequence_that_says_cache_1_rises_in_time() {
    let mut world = World::new();
    let gateways = [world.set_up("CREATE SEQUENCE s CACHE 1"), world.connect()];
    let (clock, greatest) = (world.cluster.clock(), std::cell::Cell::new(0));
    let draws = (0..8).map(async |client| {
        let (mut connection, mut values) = (gateways[client % 2].neighbour(), Vec::new());
        for _ in 0..50 {
            let before = greatest.get();
            let value: i64 = connection.ask("SELECT nextval('s')").await.parse().unwrap();
            assert!(value > before, "{value} came after {before}");
            greatest.update(|greatest| greatest.max(value));
            values.push(value);
        }
        values
    });
    let values = world.cluster.block_on(futures_util::future::join_all(draws)).concat();
    assert_eq!(values.into_iter().collect::<BTreeSet<_>>().len(), 400);

    let ([mut loader, mut other], began) = (gateways, clock.now());
    let loaded = draw(&mut world, &mut loader, 20_000);
    assert!(loaded.is_sorted() && (clock.now() - began).as_secs() < 2, "a load must take blocks");
    let later = [draw(&mut world, &mut other, 1)[0], draw(&mut world, &mut loader, 1)[0]];
    assert!(loaded[19_999] < later[0] && later[0] < later[1]);
}

#[test]
fn an_older_transaction_does_not_draw_from_a_sequence_that_was_made_anew() {
    let story = "
        a SELECT count(nextval('s')) FROM generate_series(1, 20)
        a BEGIN
        a SELECT n FROM t
        b DROP SEQUENCE s; CREATE SEQUENCE s START 21
        b SELECT pg_sleep(0.5)
        a SELECT nextval('s') => ERROR 40001
    ";
    tell_of_both_kinds(story);
}

#[test]
fn a_second_run_does_not_draw_from_where_the_first_went_on_to_set_its_sequence_back() {
    for (numbers, answer, least) in [(10, "DO", 1001), (100, "ERROR 40001", 1)] {
        let story = format!(
            "
            a SELECT setval('s', 1000)
            b BEGIN
            b UPDATE t SET n = 1
            a DO $$ DECLARE m int; begin SELECT min(nextval('s')) INTO m FROM generate_series(1, {numbers}); PERFORM setval('s', 5); UPDATE t SET n = m; end $$ => …
            b COMMIT
            a … => {answer}
            b SELECT n FROM t => {least}
            "
        );
        tell_of_both_kinds(&story);
    }
}

#[test]
fn a_second_run_sets_the_incarnation_that_it_has_made_itself() {
    for change in ["ALTER SEQUENCE s RESTART", "DROP SEQUENCE s; CREATE SEQUENCE s"] {
        let story = format!(
            "
            b BEGIN
            b UPDATE t SET n = 1
            a SELECT n FROM t; {change}; SELECT setval('s', 100); UPDATE t SET n = 2 => …
            b COMMIT
            a …
            b SELECT nextval('s') => 101
            "
        );
        tell_of_both_kinds(&story);
    }
}

/// Its position is deleted in the background, and must not then be taken for one that has never been used.
#[test]
fn an_older_transaction_does_not_start_again_once_a_position_is_deleted() {
    for schema in [NUMBERS, BLOCKS] {
        for (change, statement, answer) in [
            ("ALTER SEQUENCE s INCREMENT 10", "SELECT nextval('s')", "15"),
            ("ALTER SEQUENCE s INCREMENT 10", "SELECT last_value FROM s", "5"),
            ("ALTER SEQUENCE s RESTART 70", "SELECT setval('s', 80), nextval('s')", "80 | 81"),
            ("DROP SEQUENCE s", "SELECT nextval('s')", "ERROR 40001"),
            ("DROP SEQUENCE s", "SELECT last_value FROM s", "5"),
        ] {
            for opening in ["SELECT n FROM t", "CREATE TABLE other ()"] {
                let mut world = World::new();
                let mut changer = world.set_up(&format!("{schema}; SELECT setval('s', 5)"));
                let mut older = world.set_up(&format!("BEGIN; {opening}"));
                world.ask(&mut changer, change);
                world.tidy(&[&changer], 1);
                assert_eq!(world.ask(&mut older, statement), answer, "{opening}, {change}");
            }
        }
    }
}

/// Its clock may have stood still meanwhile, so only an answer of the sequencer shows that no block was recalled.
#[test]
fn a_statement_that_has_had_news_draws_only_after_a_look_at_the_present() {
    let cases = [
        ("PERFORM pg_sleep(0.05)", true),
        ("PERFORM FROM t FOR UPDATE", true),
        ("PERFORM pg_advisory_xact_lock(1)", true),
        ("PERFORM FROM t", false),
    ];
    for (schema, (between, waits)) in
        [NUMBERS, BLOCKS].into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        let mut world = World::new();
        let (mut drawer, mut holder, clock) = (world.set_up(schema), world.connect(), world.cluster.clock());
        world.ask(&mut holder, "INSERT INTO t VALUES (77)");
        world.ask(&mut holder, "BEGIN; SELECT pg_advisory_xact_lock(1) FROM t FOR UPDATE");
        draw(&mut world, &mut drawer, 100);
        world.ask(&mut drawer, "BEGIN");
        let routine = format!("DO $$ BEGIN PERFORM nextval('s'); {between}; PERFORM nextval('s'); END $$");
        let mut drawing = pin!(maybe_done(drawer.ask(&routine)));
        let mut is_done_after = |world: &mut World, milliseconds| {
            let pause = clock.sleep(Duration::from_millis(milliseconds));
            matches!(world.cluster.block_on(select(drawing.as_mut(), pin!(pause))), Either::Left(_))
        };
        assert_eq!(is_done_after(&mut world, 30), !waits, "{between}");
        let sequencers = Vec::from_iter(world.cluster.topology().nodes_in(Role::Sequencer));
        sequencers.iter().for_each(|&node| world.cluster.world.pause(node, true));
        world.ask(&mut holder, "ROLLBACK");
        assert_eq!(is_done_after(&mut world, 60), !waits, "{between}");
        sequencers.iter().for_each(|&node| world.cluster.world.pause(node, false));
        assert!(is_done_after(&mut world, 2000), "{between}");
        assert_eq!(drawing.take_output().unwrap(), "DO");
    }
}
