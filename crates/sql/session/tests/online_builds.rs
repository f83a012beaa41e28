//! Indexes and constraints that are built while other sessions move rows and change the schema.
//!
//! Each test holds the build still at one moment after another, and lets a rival work meanwhile.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use crate::support::{Connection, World};
use futures_util::future::{Either, join, select};

/// The rows share a bucket, so a build takes two batches. The last row breaks every rule that is added.
const TABLES: &str = "
    DROP TABLE IF EXISTS seats, halls;
    CREATE TABLE halls (id int PRIMARY KEY, spare int);
    INSERT INTO halls VALUES (1);
    CREATE TABLE seats (block int, id int, code int, hall int, spare int, PRIMARY KEY (block, id));
    INSERT INTO seats SELECT 0, n, n, 1 FROM generate_series(1, 39) n;
    INSERT INTO seats VALUES (0, 40, 1, 999)";
const MOVE_BEHIND_THE_SCAN: &str = "UPDATE seats SET id = -1 WHERE id = 40";
const ADD_UNIQUE_INDEX: &str = "CREATE UNIQUE INDEX by_code ON seats (code)";
const ADD_FOREIGN_KEY: &str = "ALTER TABLE seats ADD CONSTRAINT in_hall FOREIGN KEY (hall) REFERENCES halls";
const VALIDATE: &str = "ALTER TABLE seats VALIDATE CONSTRAINT in_hall";

/// In simulated time. A batch takes several of these.
const STEP: Duration = Duration::from_micros(500);
/// A rival that has taken this long is waiting for the build.
const LONGEST_HOLD: Duration = Duration::from_millis(200);

/// Runs `build` on fresh tables for each moment at which it can be held still. `meanwhile` runs then, and
/// `later` beside the rest of the build. Returns the builds' errors, and for those that succeed the answers of `audit`.
fn race(
    setup: &str,
    build: &str,
    meanwhile: impl AsyncFn(&mut [Connection; 2]),
    later: impl AsyncFn(&mut [Connection; 2]),
    audit: &str,
) -> BTreeSet<String> {
    race_in(World::new(), setup, build, meanwhile, later, audit)
}

fn race_in(
    mut world: World,
    setup: &str,
    build: &str,
    meanwhile: impl AsyncFn(&mut [Connection; 2]),
    later: impl AsyncFn(&mut [Connection; 2]),
    audit: &str,
) -> BTreeSet<String> {
    let (mut builder, mut rivals) = (world.connect(), [world.connect(), world.connect()]);
    let (clock, mut outcomes) = (world.cluster.clock(), BTreeSet::new());
    for steps in 0.. {
        world.cluster.block_on(builder.run(&format!("{TABLES}; {setup}"))).unwrap();
        let answer = world.cluster.block_on(async {
            let mut building = pin!(builder.ask(build));
            if let Either::Left(_) = select(building.as_mut(), pin!(clock.sleep(STEP * steps))).await {
                return None;
            }
            let is_holding = Cell::new(true);
            let interfering = async {
                meanwhile(&mut rivals).await;
                is_holding.set(false);
                later(&mut rivals).await;
            };
            let resumed = async {
                let give_up = clock.now() + LONGEST_HOLD;
                while is_holding.get() && clock.now() < give_up {
                    clock.sleep(STEP).await;
                }
                building.await
            };
            Some(join(resumed, interfering).await.0)
        });
        let Some(answer) = answer else { break };
        outcomes.insert(if answer.starts_with("ERROR") { answer } else { world.ask(&mut builder, audit) });
    }
    outcomes
}

/// The outcomes of a build during which one rival runs `statements`, whether or not they succeed.
fn outcomes(setup: &str, build: &str, statements: &[&str]) -> Vec<String> {
    let meanwhile = async |[rival, _]: &mut [Connection; 2]| {
        for statement in statements {
            rival.ask(statement).await;
        }
    };
    Vec::from_iter(race(setup, build, meanwhile, async |_| {}, "SELECT 'built'"))
}

#[test]
fn a_duplicate_cannot_slip_past_a_unique_index() {
    assert_eq!(outcomes("", ADD_UNIQUE_INDEX, &[MOVE_BEHIND_THE_SCAN]), ["ERROR 23505"]);
}

/// Each statement waits for a rival while the index is finished, and is then planned again.
#[test]
fn a_statement_that_has_waited_reads_no_index_that_was_finished_meanwhile() {
    const DATABASE: &str = "
        ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql';
        CREATE FUNCTION hall_for(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1 + 100; END';
        CREATE FUNCTION has_code(int) RETURNS bool STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN EXISTS (SELECT FROM seats WHERE code = $1); END'";
    const REPLACE: &str = "DELETE FROM seats WHERE id = 2; INSERT INTO seats VALUES (0, 41, 2, 1, 0)";
    const ADD_HALL: &str = "INSERT INTO halls VALUES (102)";
    let insert =
        |of| format!("INSERT INTO halls SELECT hall_for(id) FROM seats WHERE {of} ON CONFLICT DO NOTHING");
    for (held, statement, answer) in [
        (REPLACE, "UPDATE seats SET spare = spare + 1 WHERE code IN (2, 3)".into(), "UPDATE 1"),
        (ADD_HALL, insert("code IN (2, 3, 4)"), "INSERT 0 2"),
        (ADD_HALL, insert("block = 0 AND id <= 2 AND has_code(id)"), "INSERT 0 1"),
    ] {
        let races = Cell::new(0);
        let meanwhile = async |[holder, waiter]: &mut [Connection; 2]| {
            // Any earlier, the statement would wait for the table, and take its snapshot only then.
            if holder.ask("SELECT count(*) FROM pg_index WHERE NOT indisvalid").await == "0" {
                return;
            }
            races.update(|it| it + 1);
            holder.ask(&format!("BEGIN; {held}")).await;
            let (answered, _) = join(waiter.ask(&statement), holder.ask("SELECT pg_sleep(1); COMMIT")).await;
            assert_eq!(answered, answer, "{statement}");
        };
        let mut world = World::new();
        world.set_up(DATABASE);
        let (setup, build) = ("UPDATE seats SET spare = 0", "CREATE INDEX ON seats (code)");
        let outcomes = race_in(world, setup, build, meanwhile, async |_| {}, "SELECT 'built'");
        assert_eq!(Vec::from_iter(outcomes), ["built"]);
        assert!(races.get() > 0, "{statement} never met the build");
    }
}

#[test]
fn an_inverted_index_has_the_terms_of_rows_that_change_or_move_during_its_build() {
    let meanwhile = async |[rival, _]: &mut [Connection; 2]| {
        for statement in [MOVE_BEHIND_THE_SCAN, "UPDATE seats SET code = 999 WHERE id IN (2, 39)"] {
            assert!(rival.ask(statement).await.starts_with("UPDATE"), "{statement}");
        }
    };
    let audit = "SELECT concat(ARRAY(SELECT id FROM seats WHERE ARRAY[code, hall] @> '{999}' ORDER BY id),
        (SELECT count(*) FROM seats WHERE ARRAY[code, hall] @> '{1}'))";
    let build = "CREATE INDEX ON seats USING gin ((ARRAY[code, hall]))";
    assert_eq!(Vec::from_iter(race("", build, meanwhile, async |_| {}, audit)), ["{-1,2,39}40"]);
}

#[test]
fn an_orphan_cannot_slip_past_a_foreign_key() {
    assert_eq!(outcomes("", ADD_FOREIGN_KEY, &[MOVE_BEHIND_THE_SCAN]), ["ERROR 23503"]);
}

#[test]
fn an_orphan_cannot_slip_past_a_validation() {
    let not_valid = format!("{ADD_FOREIGN_KEY} NOT VALID");
    assert_eq!(outcomes(&not_valid, VALIDATE, &[MOVE_BEHIND_THE_SCAN]), ["ERROR 23503"]);
}

#[test]
fn an_orphan_cannot_slip_through_when_a_second_validation_gives_up() {
    let not_valid = format!("{ADD_FOREIGN_KEY} NOT VALID");
    let found = outcomes(&not_valid, VALIDATE, &[VALIDATE, MOVE_BEHIND_THE_SCAN]);
    assert_eq!(found, ["ERROR 23503", "ERROR 40001"]);
}

#[test]
fn a_row_cannot_slip_past_a_check_or_not_null() {
    assert_eq!(
        outcomes("", "ALTER TABLE seats ADD CHECK (hall = 1)", &[MOVE_BEHIND_THE_SCAN]),
        ["ERROR 23514"]
    );
    let (null, not_null) =
        ("UPDATE seats SET hall = NULL WHERE id = 40", "ALTER TABLE seats ALTER hall SET NOT NULL");
    assert_eq!(outcomes(null, not_null, &[MOVE_BEHIND_THE_SCAN]), ["ERROR 23502"]);
}

#[test]
fn rewriting_the_child_does_not_end_a_validation() {
    assert_eq!(outcomes("", ADD_FOREIGN_KEY, &["ALTER TABLE seats ALTER spare TYPE text"]), ["ERROR 23503"]);
}

#[test]
fn a_rewrite_that_moves_every_row_starts_a_validation_over() {
    assert_eq!(
        outcomes("", ADD_FOREIGN_KEY, &["ALTER TABLE seats ALTER id TYPE bigint USING -id"]),
        ["ERROR 23503"]
    );
}

#[test]
fn a_validation_follows_its_parent_to_new_storage() {
    let add_a_hall = [
        "ALTER TABLE halls ALTER spare TYPE text",
        "INSERT INTO halls VALUES (2)",
        "UPDATE seats SET hall = 2",
    ];
    assert_eq!(outcomes("DELETE FROM seats WHERE id = 40", ADD_FOREIGN_KEY, &add_a_hall), ["built"]);
}

#[test]
fn an_old_orphan_may_move_while_nobody_validates() {
    let mut world = World::new();
    let mut session = world.set_up(&format!("{TABLES}; {ADD_FOREIGN_KEY} NOT VALID"));
    assert_eq!(world.ask(&mut session, VALIDATE), "ERROR 23503");
    assert_eq!(world.ask(&mut session, MOVE_BEHIND_THE_SCAN), "UPDATE 1");
}

#[test]
fn an_index_misses_no_row_that_moves() {
    let mirror = async |[rival, _]: &mut [Connection; 2]| {
        drop(rival.run("UPDATE seats SET id = 41 - id").await.unwrap())
    };
    for build in [ADD_UNIQUE_INDEX, "CREATE INDEX ON seats (code)"] {
        let audit = "SELECT count(*), sum(id + code) FROM seats WHERE code = ANY (ARRAY(SELECT generate_series(1, 40)))";
        let found = race("UPDATE seats SET code = id", build, mirror, async |_| {}, audit);
        assert_eq!(Vec::from_iter(found), ["40 | 1640"]);
    }
}

/// The last row leaves its duplicate's entry alone. Then the duplicate goes, and the build reaches the last
/// row before its change has committed.
#[test]
fn a_slow_writer_leaves_no_stale_entry_in_a_unique_index() {
    for milliseconds in 0..12 {
        let meanwhile = async |[slow, other]: &mut [Connection; 2]| {
            slow.ask("BEGIN; UPDATE seats SET code = 40 WHERE id = 40").await;
            other.ask("DELETE FROM seats WHERE id = 1").await;
        };
        let later = async |[slow, _]: &mut [Connection; 2]| {
            slow.wait(milliseconds).await;
            slow.ask("COMMIT").await;
        };
        let entries_less_rows = "SELECT (SELECT count(*) FROM seats WHERE code IN (1, 40))
            - (SELECT count(*) FROM seats WHERE code + 0 IN (1, 40))";
        let mut found = race("", ADD_UNIQUE_INDEX, meanwhile, later, entries_less_rows);
        found.remove("ERROR 23505");
        assert_eq!(Vec::from_iter(found), ["0"], "when it commits after {milliseconds} ms");
    }
}

/// The first change fails a batch, which is then made again without requiring its rows. The second meets that one.
#[test]
fn a_batch_that_has_lost_once_leaves_no_stale_entry() {
    const RENUMBER: &str = "UPDATE seats SET code = code + 100";
    for milliseconds in 0..12 {
        let meanwhile = async |[first, second]: &mut [Connection; 2]| {
            first.ask(RENUMBER).await;
            second.ask(&format!("BEGIN; {RENUMBER}")).await;
        };
        let later = async |[_, second]: &mut [Connection; 2]| {
            second.wait(milliseconds).await;
            second.ask("COMMIT").await;
        };
        // It asks for the old codes and the new at once, so testing the row again hides no entry.
        let entries = "SELECT count(*) FROM seats WHERE code IN (2, 102, 202, 39, 139, 239)";
        let found = race("", "CREATE INDEX ON seats (code)", meanwhile, later, entries);
        assert_eq!(Vec::from_iter(found), ["2"], "when it commits after {milliseconds} ms");
    }
}

/// All that `probe` is told during a build.
fn answers_during(setup: &str, build: &str, probe: &str) -> Vec<String> {
    let answers = RefCell::new(BTreeSet::new());
    let meanwhile = async |[rival, _]: &mut [Connection; 2]| {
        let answer = rival.ask(probe).await;
        answers.borrow_mut().insert(answer);
    };
    race(setup, build, meanwhile, async |_| {}, "SELECT 'built'");
    Vec::from_iter(answers.into_inner())
}

#[test]
fn an_unfinished_constraint_is_no_arbiter() {
    let upsert = "INSERT INTO seats VALUES (1, 1, 40)
        ON CONFLICT ON CONSTRAINT one_each DO UPDATE SET spare = 1 RETURNING id";
    let build = "ALTER TABLE seats ADD CONSTRAINT one_each UNIQUE (code)";
    let mut answers = answers_during("UPDATE seats SET code = id", build, upsert);
    answers.retain(|it| it != "40");
    assert_eq!(answers, ["ERROR 42704"]);
}

#[test]
fn an_unfinished_constraint_is_never_said_to_exist() {
    let listed = "SELECT relchecks + (SELECT count(*) FROM pg_constraint WHERE conrelid = c.oid AND contype IN ('c', 'f', 'u'))
        FROM pg_class c WHERE relname = 'seats'";
    for (build, failure) in [
        ("ALTER TABLE seats ADD CONSTRAINT one_each UNIQUE (code)", "ERROR 23505"),
        ("ALTER TABLE seats ADD CONSTRAINT one_hall CHECK (hall = 1)", "ERROR 23514"),
        (ADD_FOREIGN_KEY, "ERROR 23503"),
        (ADD_UNIQUE_INDEX, "ERROR 23505"),
    ] {
        assert_eq!(answers_during("", build, listed), ["0"], "{build}");
        assert_eq!(answers_during("", build, build), [failure, "ERROR 40001"], "{build}");
    }
}

const ADD_COMPUTED_INDEXES: &str = "UPDATE seats SET code = id;
    CREATE UNIQUE INDEX doubled ON seats ((code * 2)); CREATE INDEX negated ON seats ((-code))";

#[test]
fn a_lone_reindex_misses_no_row_and_admits_no_duplicate_beside_a_writer() {
    let write = async |[rival, _]: &mut [Connection; 2]| {
        for _ in 0..20 {
            rival.run("UPDATE seats SET id = 41 - id, code = 41 - code").await.unwrap();
            assert_eq!(rival.ask("INSERT INTO seats VALUES (1, 1, 7)").await, "ERROR 23505");
        }
    };
    let audit = "WITH wanted (n) AS (SELECT generate_series(1, 40)) SELECT
        (SELECT count(*) FROM seats WHERE code * 2 = ANY (ARRAY(SELECT n * 2 FROM wanted))),
        (SELECT count(*) FROM seats WHERE -code = ANY (ARRAY(SELECT -n FROM wanted))),
        (SELECT count(*) FROM pg_indexes WHERE tablename = 'seats')";
    let found = race(ADD_COMPUTED_INDEXES, "REINDEX TABLE seats", write, write, audit);
    assert_eq!(Vec::from_iter(found), ["40 | 40 | 3"]);
}
