//! Under PostgreSQL's READ COMMITTED, a statement tells moved rows from new ones although the checkers have forgotten.

use futures_util::future::select;
use protocol::Role;
use simulator::Cluster;

use crate::support::story::tell_at;
use crate::support::{Connection, World};

const SETUP: &str = "
    ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql';
    CREATE TABLE carts (id int PRIMARY KEY, owner text);
    INSERT INTO carts VALUES (1, 'ann'), (2, 'bob'), (3, 'cyd')";

/// Each rival's commits, and the keys that the three rows have afterwards.
const RIVALS: [(&[&str], &str); 7] = [
    (&["UPDATE carts SET owner = 'all'"], "1; 2; 3"),
    (&["DELETE FROM carts WHERE id = 2; INSERT INTO carts VALUES (9, 'bob')"], "1; 3"),
    (&["UPDATE carts SET id = 12 WHERE id = 2; INSERT INTO carts VALUES (2, 'bob'), (9, 'bob')"], "1; 12; 3"),
    (&["DELETE FROM carts WHERE id = 2; INSERT INTO carts VALUES (2, 'bob')"], "1; 3"),
    (&["DELETE FROM carts WHERE id = 2", "INSERT INTO carts VALUES (2, 'bob')"], "1; 3"),
    (
        &["DELETE FROM carts WHERE id = 2", "INSERT INTO carts VALUES (2)", "UPDATE carts SET id = -id"],
        "-1; -3",
    ),
    (&["UPDATE carts SET id = id + 10", "UPDATE carts SET id = 14 - id"], "3; 2; 1"),
];

/// A session with a cursor that was opened before the `commits`, of which no checker remembers anything.
fn cursor_before(world: &mut World, commits: &[&str]) -> Connection {
    world.set_up(SETUP);
    let [mut reader, mut rival] = [(); 2].map(|()| world.connect());
    world.ask(&mut reader, "BEGIN; DECLARE c CURSOR FOR SELECT id FROM carts ORDER BY id FOR UPDATE");
    for commit in commits {
        let answer = world.ask(&mut rival, commit);
        assert!(!answer.contains("ERROR"), "{commit} gave {answer}");
    }
    world.cluster.block_on(rival.wait(3000));
    world.cluster.restart(Role::Checker);
    world.cluster.block_on(rival.wait(1000));
    reader
}

#[test]
fn storage_tells_what_the_checkers_have_forgotten() {
    for (commits, wanted) in RIVALS {
        let mut world = World::on(Cluster::start_adjusted(|settings| settings.storage.page_bytes = 1));
        let mut reader = cursor_before(&mut world, commits);
        assert_eq!(world.ask(&mut reader, "FETCH ALL c"), wanted, "after {commits:?}");
    }
}

#[test]
fn a_slow_query_locks_no_stale_row_whose_change_the_checkers_have_forgotten() {
    // A loop fetches ten rows at first.
    let routines = "
        INSERT INTO carts SELECT generate_series(-8, 0);
        CREATE FUNCTION one() RETURNS text LANGUAGE plpgsql AS 'DECLARE o text; BEGIN
          SELECT owner INTO o FROM carts WHERE (SELECT pg_sleep(6) IS NOT NULL) ORDER BY id DESC FOR UPDATE; RETURN o; END';
        CREATE FUNCTION each() RETURNS SETOF text LANGUAGE plpgsql AS 'DECLARE r record; BEGIN
          FOR r IN SELECT * FROM carts WHERE CONDITION ORDER BY id FOR UPDATE LOOP
            CONTINUE WHEN r.id < 1; PERFORM pg_sleep(6) WHERE r.id = 1;
            RETURN NEXT r.owner; EXIT WHEN r.id = 3; END LOOP; END'";
    let slow = "SELECT owner FROM carts WHERE id > 0 AND (SELECT pg_sleep(6) IS NOT NULL) ORDER BY id";
    for (query, condition, wanted) in [
        (format!("{slow} FOR UPDATE"), "true", "ann; new; new"),
        (format!("{slow} FOR SHARE NOWAIT"), "true", "ann; new; new"),
        (format!("{slow} DESC LIMIT 1 FOR UPDATE SKIP LOCKED"), "true", "new"),
        (format!("WITH w AS ({slow} FOR UPDATE) TABLE w"), "true", "ann; new; new"),
        ("SELECT one()".into(), "true", "new"),
        ("SELECT each()".into(), "true", "ann; new; new"),
        ("SELECT each()".into(), "random() < 2", "ann; new; new"),
    ] {
        let mut world = World::new();
        world.set_up(&format!("{SETUP}; {}", routines.replace("CONDITION", condition)));
        let [mut reader, mut rival] = [(); 2].map(|()| world.connect());
        world.ask(&mut reader, "BEGIN");
        world.ask(&mut rival, "SET lock_timeout = 100");
        let mut answer = Box::pin(reader.ask(&query));
        world.cluster.block_on(select(answer.as_mut(), Box::pin(rival.wait(100))));
        assert_eq!(world.ask(&mut rival, "UPDATE carts SET owner = 'new' WHERE id > 1"), "UPDATE 2");
        world.cluster.block_on(rival.wait(3000));
        world.cluster.restart(Role::Checker);
        let answer = world.cluster.block_on(answer);
        // A loop's first lock has gone with the checkers, which it may notice.
        let has_lost_lock = query.contains("each") && answer == "ERROR 40001";
        assert!(answer == wanted || has_lost_lock, "{query} with {condition} gave {answer}");
    }
}

/// Runs `write` in a block. During its `SLOWLY`, a rival commits `change`, and the checkers forget that.
fn write_past_forgotten(more_setup: &str, write: &str, change: &str) -> (World, Connection, String) {
    let mut world = World::new();
    world.set_up(&format!("{SETUP}; {more_setup}"));
    let [mut writer, mut rival] = [(); 2].map(|()| world.connect());
    world.ask(&mut writer, "BEGIN");
    world.ask(&mut rival, "SET lock_timeout = 100");
    let write = write.replace("SLOWLY", "(SELECT pg_sleep(6) IS NOT NULL)");
    let mut answer = Box::pin(writer.ask(&write));
    world.cluster.block_on(select(answer.as_mut(), Box::pin(rival.wait(100))));
    let changed = world.ask(&mut rival, change);
    assert!(!changed.contains("ERROR"), "beside {write}, {change} gave {changed}");
    world.cluster.block_on(rival.wait(3000));
    world.cluster.restart(Role::Checker);
    let answer = world.cluster.block_on(answer);
    (world, writer, answer)
}

#[test]
fn a_slow_write_shows_no_stale_row_whose_change_the_checkers_have_forgotten() {
    let setup = "
        CREATE FUNCTION same(t text) RETURNS text LANGUAGE plpgsql AS 'BEGIN PERFORM FROM carts; RETURN t; END'";
    let change = "UPDATE carts SET owner = 'new' WHERE id = 2; INSERT INTO carts VALUES (4, 'new')";
    let upsert = |id| {
        format!(
            "INSERT INTO carts SELECT {id}, 'own' WHERE SLOWLY
             ON CONFLICT (id) DO UPDATE SET owner = carts.owner RETURNING owner"
        )
    };
    let merge = "MERGE INTO carts USING (SELECT 2 AS n WHERE SLOWLY) s ON id + 0 = n
        WHEN MATCHED THEN UPDATE SET owner = owner";
    let answers = [
        ("UPDATE carts SET owner = owner WHERE id + 0 = 2 AND SLOWLY RETURNING owner", None),
        ("UPDATE carts SET owner = same(owner) WHERE id + 0 = 2 AND SLOWLY RETURNING owner", None),
        ("DELETE FROM carts WHERE id + 0 = 2 AND SLOWLY RETURNING owner", None),
        (&upsert(2), None),
        (&upsert(4), None),
        (merge, Some("SELECT owner FROM carts WHERE id = 2")),
    ]
    .map(|(write, query)| {
        let (mut world, mut writer, answer) = write_past_forgotten(setup, write, change);
        query.map_or(answer, |query| world.ask(&mut writer, query))
    });
    assert_eq!(answers, ["new"; 6]);
}

#[test]
fn a_slow_cascade_checks_no_stale_row() {
    let setup = "
        CREATE TABLE coupons (cart int REFERENCES carts ON DELETE CASCADE);
        CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(6); RETURN old; END';
        CREATE TRIGGER dawdle BEFORE DELETE ON coupons FOR EACH ROW EXECUTE FUNCTION dawdle();
        CREATE TABLE items (cart int REFERENCES carts ON DELETE SET NULL, paid bool, CHECK (cart IS NOT NULL OR paid));
        INSERT INTO coupons VALUES (1);
        INSERT INTO items VALUES (1, false)";
    let (.., answer) =
        write_past_forgotten(setup, "DELETE FROM carts WHERE id = 1", "UPDATE items SET paid = true");
    // Its lock on the cart has gone with the checkers, which it may notice.
    assert!(answer == "DELETE 1" || answer == "ERROR 40001", "it gave {answer}");
}

#[test]
fn a_slow_write_runs_once_if_the_forgotten_change_was_of_another_row() {
    let write = "UPDATE carts SET owner = owner WHERE id + 0 = 1 AND SLOWLY AND (SELECT nextval('runs') > 0)
        RETURNING currval('runs')";
    let (.., runs) = write_past_forgotten("CREATE SEQUENCE runs", write, "DELETE FROM carts WHERE id = 2");
    assert_eq!(runs, "1");
}

const GUARD: &str = "
    CREATE TABLE tickets (cart int); ALTER DATABASE ledgerline SET shop.calls = 0;
    CREATE FUNCTION has_room(int) RETURNS bool LANGUAGE plpgsql AS 'DECLARE is_so bool; BEGIN
      is_so := NOT EXISTS (SELECT FROM tickets WHERE cart = $1);
      IF set_config(''shop.calls'', (current_setting(''shop.calls'')::int + 1)::text, false) = ''1''
      THEN PERFORM pg_sleep(6); END IF;
      RETURN is_so; END'";

#[test]
fn a_guard_is_called_again_behind_a_forgotten_update_that_changed_no_value() {
    let sale = "UPDATE carts SET owner = owner WHERE id = 1; INSERT INTO tickets VALUES (1)";
    let answers = [
        "UPDATE carts SET owner = 'own' WHERE id + 0 = 1 AND has_room(id)",
        "DELETE FROM carts WHERE id + 0 = 1 AND has_room(id)",
        "SELECT count(*) FROM (SELECT FROM carts WHERE id + 0 = 1 AND has_room(id) FOR UPDATE) free",
        "MERGE INTO carts USING (VALUES (1)) s (n) ON id + 0 = n WHEN MATCHED AND has_room(id) THEN DELETE",
    ]
    .map(|write| write_past_forgotten(GUARD, write, sale).2);
    assert_eq!(answers, ["UPDATE 0", "DELETE 0", "0", "MERGE 0"]);
}

#[test]
fn a_guard_is_called_once_if_no_forgotten_update_was_of_its_row() {
    let setup = format!("{GUARD}; INSERT INTO carts SELECT generate_series(4, 30)");
    let write = "UPDATE carts SET owner = 'own' WHERE id <> 2 AND has_room(id)";
    let (mut world, mut writer, answer) =
        write_past_forgotten(&setup, write, "UPDATE carts SET owner = owner WHERE id = 2");
    assert_eq!([answer, world.ask(&mut writer, "SHOW shop.calls")], ["UPDATE 29", "29"]);
}

#[test]
fn a_statement_fails_if_storage_has_forgotten_too() {
    let retention = std::time::Duration::from_millis(200);
    let mut world = World::on(Cluster::start_adjusted(|it| it.storage.change_log_retention = retention));
    let mut reader = cursor_before(&mut world, RIVALS[2].0);
    assert_eq!(world.ask(&mut reader, "FETCH ALL c"), "ERROR 40001");
}

#[test]
fn a_loop_takes_a_moved_row_in_its_turn_and_no_new_one() {
    tell_at(
        "READ COMMITTED",
        SETUP,
        "
        a CREATE FUNCTION visit() RETURNS SETOF int LANGUAGE plpgsql AS 'DECLARE n int; begin FOR n IN SELECT id FROM carts WHERE random() < 2 ORDER BY id FOR UPDATE LOOP RETURN NEXT n; END LOOP; END'
        a BEGIN; UPDATE carts SET id = 13 WHERE id = 3; UPDATE carts SET id = 3 WHERE id = 2; INSERT INTO carts VALUES (0), (2)
        b SELECT visit() => …
        a COMMIT
        b …              => 1; 3; 13",
    );
}
