//! What a client is told is what happened, however often the gateway has run it.

use crate::support::story::{tell, tell_at};
use crate::support::{Transcript, World};
use futures_util::future::join;
use session::{Formats, Session, Status};

const WALLETS: &str = "
    CREATE TABLE wallets (id int PRIMARY KEY, balance int); INSERT INTO wallets VALUES (1, 100), (2, 100);
    CREATE TABLE orders (id int PRIMARY KEY, note text);
    CREATE FUNCTION tell(wallet int) RETURNS void LANGUAGE plpgsql AS
        $$ BEGIN RAISE NOTICE '%', (SELECT balance FROM wallets WHERE id = wallet); END $$";

/// Parse, Bind and Execute of each statement, with no Sync.
async fn pipe(session: &mut Session, texts: &[&str], out: &mut Transcript) -> Result<(), types::SqlState> {
    for text in texts {
        session.prepare_to_bind("", text, &[]).await.unwrap();
        session.bind("", "", &[], &Formats::default(), Formats::default()).await.unwrap();
        session.execute("", 0, false, out).await.map_err(|error| error.code)?;
    }
    Ok(())
}

/// Runs `before`, has a rival change the first wallet, and runs `after`. Returns how that ended, and all the output.
fn pipe_around_rival(
    before: &[&str],
    is_sent: bool,
    after: &[&str],
) -> (Result<(), types::SqlState>, Status, String) {
    let mut world = World::new();
    let (mut rival, mut client, mut out) = (world.set_up(WALLETS), world.connect(), Transcript::default());
    out.hears_notices = true;
    world.cluster.block_on(async {
        pipe(&mut client.session, before, &mut out).await.unwrap();
        out.sent = if is_sent { out.lines.len() as u64 } else { 0 };
        rival.run("UPDATE wallets SET balance = 150 WHERE id = 1").await.unwrap();
        let done = pipe(&mut client.session, after, &mut out).await;
        client.session.sync(&mut out).await.unwrap();
        let status = client.session.status();
        if status == Status::Failed {
            client.ask("ROLLBACK TO step").await;
            assert_eq!(client.ask("COMMIT").await, "ROLLBACK");
        }
        (done, status, out.lines.join("; "))
    })
}

const READ: &str = "SELECT balance FROM wallets WHERE id = 1";
const WRITE: &str = "UPDATE wallets SET balance = 101 WHERE id = 1";

#[test]
fn a_replay_that_is_given_up_leaves_nothing_to_commit() {
    let steps =
        ["BEGIN", "SAVEPOINT step", "INSERT INTO orders VALUES (1)", READ, "RELEASE step", "SAVEPOINT step"];
    for before in [&steps[..], &[READ, "BEGIN"]] {
        let (done, status, _) = pipe_around_rival(before, true, &[WRITE]);
        assert_eq!((done, status), (Err("40001".into()), Status::Failed), "{before:?}");
    }
}

#[test]
fn a_commit_that_fails_in_a_pipeline_ends_its_block() {
    let before = ["BEGIN ISOLATION LEVEL SERIALIZABLE", READ, "INSERT INTO orders VALUES (1)"];
    let (done, status, _) = pipe_around_rival(&before, true, &["COMMIT"]);
    assert_eq!((done, status), (Err("40001".into()), Status::Idle));
}

#[test]
fn a_replay_must_give_the_same_notices_and_copy_data() {
    for read in ["SELECT tell(?)", "COPY (SELECT balance FROM wallets WHERE id = ?) TO STDOUT"] {
        for (wallet, outcome) in [("1", Err("40001".into())), ("2", Ok(()))] {
            let before = ["BEGIN ISOLATION LEVEL SERIALIZABLE", &read.replace('?', wallet)];
            let (done, _, out) = pipe_around_rival(
                &before,
                true,
                &["SELECT 1 FROM wallets WHERE id = 1 AND balance > 0", WRITE, "COMMIT"],
            );
            assert_eq!((done, out.matches("100").count()), (outcome, 1), "{before:?}: {out}");
        }
    }
}

#[test]
fn no_replay_follows_a_lock_that_the_client_has_heard_of() {
    for lock in ["SELECT pg_advisory_xact_lock(1)", "SELECT 1 FROM wallets WHERE id = 2 FOR UPDATE"] {
        for (is_sent, outcome) in [(true, Err("40001".into())), (false, Ok(()))] {
            let before = ["BEGIN", lock, "SELECT balance > 0 FROM wallets WHERE id = 1"];
            assert_eq!(pipe_around_rival(&before, is_sent, &[WRITE, "COMMIT"]).0, outcome, "{lock}");
        }
    }
}

#[test]
fn a_cancel_during_the_commit_does_not_fail_a_statement_whose_rows_are_fetched_in_parts() {
    let mut world = World::new();
    let (mut client, clock) = (world.set_up(WALLETS), world.cluster.clock());
    let mut outcomes = std::collections::BTreeSet::new();
    for id in 0..60 {
        let (canceller, mut out) = (client.session.canceller(), Transcript::default());
        let text = format!("INSERT INTO orders VALUES ({id}, repeat('x', 50000)) RETURNING *");
        let session = &mut client.session;
        world.cluster.block_on(session.prepare_to_bind("", &text, &[])).unwrap();
        world.cluster.block_on(session.bind("", "", &[], &Formats::default(), Formats::default())).unwrap();
        let cancel = async {
            clock.sleep(std::time::Duration::from_micros(id * id * 5)).await;
            canceller.cancel();
        };
        let is_done = world.cluster.block_on(join(session.execute("", 1, true, &mut out), cancel)).0.is_ok();
        let stored = world.ask(&mut client, &format!("SELECT count(*) = 1 FROM orders WHERE id = {id}"));
        assert_eq!(is_done, stored == "t", "order {id}");
        outcomes.insert(is_done);
    }
    assert_eq!(outcomes.len(), 2, "the cancels must come both early and late");
}

#[test]
fn deleting_a_parent_with_a_null_leaves_other_entries_alone() {
    let setup = "CREATE TABLE kinds (path text PRIMARY KEY, code int UNIQUE);
        CREATE TABLE items (code int REFERENCES kinds (code)); INSERT INTO kinds VALUES ('', NULL), ('a', NULL), ('b', NULL)";
    let story = "
        a DELETE FROM kinds WHERE path = 'a'
        a UPDATE kinds SET code = 1 WHERE path = 'b'
        a SELECT count(*) FROM kinds WHERE code IS NULL => 1
    ";
    tell(setup, story);
}

#[test]
fn serializable_counts_the_columns_that_checks_and_triggers_read() {
    let halls = "CREATE TABLE halls (id int PRIMARY KEY, booked int, capacity int);
        INSERT INTO halls VALUES (1, 0, 10), (2, 0, 10);";
    let check = "ALTER TABLE halls ADD CHECK (booked <= capacity)";
    let trigger = "CREATE FUNCTION fit() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN RETURN CASE WHEN NEW.booked <= OLD.capacity THEN NEW END; END $$;
        CREATE TRIGGER fit BEFORE UPDATE OF booked ON halls FOR EACH ROW EXECUTE FUNCTION fit()";
    let update = "UPDATE halls SET booked = 50 WHERE id = ?";
    let merge = "MERGE INTO halls USING (SELECT ? AS n) s ON id = n WHEN MATCHED THEN UPDATE SET booked = 50";
    for (guard, booking, answer) in
        [(check, update, "ERROR 23514"), (check, merge, "ERROR 23514"), (trigger, update, "UPDATE 0")]
    {
        let [first, second] = ["1", "2"].map(|hall| booking.replace('?', hall));
        let story = format!(
            "
            a BEGIN; SAVEPOINT one
            b BEGIN; SAVEPOINT one
            a {first} => {answer}
            b {second} => {answer}
            a ROLLBACK TO one
            b ROLLBACK TO one
            a UPDATE halls SET capacity = capacity + 90 WHERE id = 2
            b UPDATE halls SET capacity = capacity + 90 WHERE id = 1
            a COMMIT
            b COMMIT => ERROR 40001
            "
        );
        tell_at("SERIALIZABLE", &format!("{halls}{guard}"), &story);
    }
}

#[test]
fn a_narrower_cast_in_the_update_of_a_counter_is_obeyed() {
    let story = "
        a BEGIN
        b BEGIN
        a UPDATE wallets SET balance = (balance + 32667)::smallint WHERE id = 1
        b UPDATE wallets SET balance = (balance + 1)::smallint WHERE id = 1 => …
        a COMMIT
        b … => ERROR 22003
    ";
    tell(WALLETS, story);
}

#[test]
fn an_update_that_gives_up_on_deltas_has_its_effects_once() {
    let mut world = World::new();
    let mut client =
        world.set_up(&format!("{WALLETS}; UPDATE wallets SET balance = 0 WHERE id = 2; LISTEN sold"));
    let update = "UPDATE wallets SET balance = balance - 1 WHERE balance >= 1 \
        RETURNING pg_notify('sold', gen_random_uuid()::text)";
    for emptied in [1, 2] {
        world.ask(&mut client, &format!("UPDATE wallets SET balance = 9 * (id <> {emptied})::int"));
        for text in [update.to_owned(), format!("DO $$ DECLARE r record; BEGIN {update} INTO r; END $$")] {
            world.ask(&mut client, &text);
            assert_eq!(
                std::iter::from_fn(|| client.session.take_notification().unwrap()).count(),
                1,
                "{text}"
            );
        }
    }
}

#[test]
fn a_deferred_check_is_only_of_rows_that_are_still_there() {
    let setup = "CREATE TABLE seats (event int, seat int, PRIMARY KEY (event, seat)); INSERT INTO seats VALUES (1, 2);
        CREATE TABLE tickets (event int, seat int, FOREIGN KEY (event, seat) REFERENCES seats MATCH FULL INITIALLY DEFERRED)";
    for (sequel, answer) in [
        ("ROLLBACK TO one", "COMMIT"),
        ("UPDATE tickets SET event = 1, seat = 2", "COMMIT"),
        ("DELETE FROM tickets", "COMMIT"),
        ("DELETE FROM tickets WHERE seat IS NULL", "ERROR 23503"),
        ("SAVEPOINT two; DELETE FROM tickets; ROLLBACK TO two", "ERROR 23503"),
    ] {
        let story = format!(
            "
            a BEGIN; SAVEPOINT one; INSERT INTO tickets VALUES (1, NULL), (NULL, 2)
            a {sequel}
            a COMMIT => {answer}
            "
        );
        tell(setup, &story);
    }
}

#[test]
fn a_lone_query_may_ask_for_its_id_at_serializable() {
    let story = "
        a SET default_transaction_isolation = 'serializable'
        a SELECT txid_current() > 0, count(*) FROM wallets => t | 2
    ";
    tell_at("SERIALIZABLE", WALLETS, story);
}

#[test]
fn the_snapshot_does_not_pass_a_change_of_a_table_that_a_cursor_has_yet_to_read() {
    let story = "
        a BEGIN
        a DECLARE c CURSOR FOR SELECT (SELECT count(*) FROM orders WHERE id > n) FROM generate_series(0, 0) n
        b BEGIN; TRUNCATE orders; INSERT INTO orders VALUES (2); UPDATE wallets SET balance = 0; COMMIT
        a SELECT balance FROM wallets WHERE id = 1 FOR UPDATE => ERROR 40001
    ";
    tell_at("REPEATABLE READ", WALLETS, story);
}

#[test]
fn a_portal_does_not_see_what_is_written_after_its_bind() {
    for write in ["DELETE FROM wallets", "TRUNCATE wallets", "UPDATE wallets SET balance = balance + 1"] {
        let mut world = World::new();
        let (mut client, mut out) =
            (world.set_up(&format!("{WALLETS}; CREATE SEQUENCE s")), Transcript::default());
        let session = &mut client.session;
        world.cluster.block_on(async {
            for (name, text) in [("sum", "SELECT sum(balance) FROM wallets"), ("draw", "SELECT nextval('s')")]
            {
                session.prepare(name, text, &[]).await.unwrap();
                session.bind(name, name, &[], &Formats::default(), Formats::default()).await.unwrap();
            }
            pipe(session, &[write], &mut Transcript::default()).await.unwrap();
            session.execute("sum", 0, false, &mut out).await.unwrap();
            session.execute("draw", 0, true, &mut out).await.unwrap();
        });
        assert_eq!(out.lines, ["200", "SELECT 1", "1", "SELECT 1"], "{write}");
    }
}

#[test]
fn a_portal_keeps_the_policies_and_the_tables_of_its_bind() {
    const SECURITY: &str = "CREATE ROLE clerk; GRANT ALL ON wallets TO clerk; CREATE ROLE stranger;
        ALTER TABLE wallets ENABLE ROW LEVEL SECURITY; CREATE POLICY one ON wallets USING (id = 1)";
    for (change, answer) in [
        (&["RESET ROLE"][..], "DELETE 1"),
        (&["SET ROLE stranger"], "42501"),
        (&["CREATE TEMP TABLE wallets (id int)"], "0A000"),
    ] {
        let mut world = World::new();
        let (mut client, mut out) = (world.set_up(&format!("{WALLETS}; {SECURITY}")), Transcript::default());
        let session = &mut client.session;
        let done = world.cluster.block_on(async {
            pipe(session, &["SET ROLE clerk"], &mut Transcript::default()).await.unwrap();
            session.prepare("early", "DELETE FROM wallets", &[]).await.unwrap();
            session.bind("early", "early", &[], &Formats::default(), Formats::default()).await.unwrap();
            pipe(session, change, &mut Transcript::default()).await.unwrap();
            session.execute("early", 0, true, &mut out).await
        });
        assert_eq!(done.map_or_else(|error| error.code.as_str().into(), |_| out.lines.concat()), answer);
    }
}

#[test]
fn a_portal_that_must_wait_for_its_execute_sees_no_later_write() {
    let setup = format!(
        "{WALLETS}; CREATE SEQUENCE s;
        CREATE FUNCTION same(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN n; END $$;
        CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE plpgsql AS
            $$ BEGIN RETURN (SELECT sum(balance) FROM wallets); END $$"
    );
    let (elsewhere, delete) = ("INSERT INTO orders VALUES (1)", "DELETE FROM wallets");
    let mut world = World::new();
    let mut client = world.set_up(&setup);
    for (query, write, answer) in [
        ("SELECT same(id) FROM wallets ORDER BY id", delete, "1; 2; SELECT 2"),
        ("SELECT same(id) FROM wallets ORDER BY id", "TRUNCATE wallets", "0A000"),
        ("SELECT same(id) FROM wallets ORDER BY id", elsewhere, "1; 2; SELECT 2"),
        ("SELECT id FROM wallets ORDER BY id FOR UPDATE", "INSERT INTO wallets VALUES (3)", "1; 2; SELECT 2"),
        (
            "SELECT id FROM wallets ORDER BY id LIMIT 1 FOR UPDATE",
            "DELETE FROM wallets WHERE id = 1",
            "2; SELECT 1",
        ),
        (
            "SELECT same(balance) FROM wallets WHERE id = 1",
            "UPDATE wallets SET balance = balance - 1",
            "100; SELECT 1",
        ),
        ("SELECT id FROM wallets ORDER BY id FOR UPDATE", "SELECT FROM wallets FOR UPDATE", "1; 2; SELECT 2"),
        ("SELECT nextval('s') FROM wallets", elsewhere, "1; 2; SELECT 2"),
        ("SELECT * FROM nextval('s')", delete, "3; SELECT 1"),
        ("SELECT total() + floor(random())", delete, "200; SELECT 1"),
        ("SELECT total(), nextval('s') > 0", delete, "200 | t; SELECT 1"),
        ("WITH gone AS (DELETE FROM wallets RETURNING id) SELECT count(*) FROM gone", delete, "0; SELECT 1"),
    ] {
        let mut out = Transcript::default();
        let done = world.cluster.block_on(async {
            client.ask("ROLLBACK; BEGIN").await;
            let session = &mut client.session;
            session.prepare_to_bind("", query, &[]).await.unwrap();
            session.bind("early", "", &[], &Formats::default(), Formats::default()).await.unwrap();
            pipe(session, &[write], &mut Transcript::default()).await.unwrap();
            session.execute("early", 0, false, &mut out).await
        });
        let given = done.map_or_else(|error| error.code.to_string(), |()| out.lines.join("; "));
        assert_eq!(given, answer, "{query}, after {write}");
    }
}

#[test]
fn a_replay_does_not_set_a_sequence_back_behind_a_number_that_a_rival_has_drawn_since() {
    let (set, set_for_each) = (
        "SELECT setval('s', 100)",
        "SELECT count(setval('s', 100)) > 0 FROM wallets WHERE balance > id * 99",
    );
    for (statement, meanwhile, outcome) in [
        (set, "ALTER SEQUENCE s CACHE 2", Ok(())),
        (set_for_each, "UPDATE wallets SET balance = 1000", Err("40001".into())),
    ] {
        let mut world = World::new();
        let mut rival = world.set_up(&format!("{WALLETS}; CREATE SEQUENCE s"));
        let (mut client, mut out) = (world.connect(), Transcript::default());
        world.cluster.block_on(async {
            let session = &mut client.session;
            pipe(session, &["SELECT min(balance) > 0 FROM wallets", statement], &mut out).await.unwrap();
            assert_eq!(rival.ask("SELECT nextval('s')").await, "101");
            rival.run(meanwhile).await.unwrap();
            rival.run("UPDATE wallets SET balance = balance * 2").await.unwrap();
            assert_eq!(pipe(session, &["DELETE FROM wallets"], &mut out).await, outcome, "{statement}");
            session.sync(&mut out).await.unwrap();
            assert_eq!(rival.ask("SELECT nextval('s')").await, "102", "{statement}");
        });
    }
}

#[test]
fn a_commit_whose_attempts_are_void_heeds_its_time_limit() {
    // It counts as failed only once some journal has the cut that made its entry void.
    for (journals_run, error) in [(true, "ERROR 57014"), (false, "ERROR 40003")] {
        let mut world = World::new();
        let (mut client, clock) = (world.set_up(WALLETS), world.cluster.clock());
        world.ask(&mut client, "SET statement_timeout = '300ms'");
        let journals = Vec::from_iter(world.cluster.topology().nodes_in(protocol::Role::Journal));
        journals.iter().for_each(|&node| world.cluster.world.pause(node, !journals_run));
        world.cluster.world.censor =
            Some(Box::new(|_, _, it| matches!(it, protocol::Message::FromJournal(_))));
        let began = clock.now();
        assert_eq!(world.ask(&mut client, "INSERT INTO orders VALUES (1)"), error);
        assert!((clock.now() - began).as_millis() <= 1300, "it took {:?}", clock.now() - began);
        journals.iter().for_each(|&node| world.cluster.world.pause(node, false));
        world.cluster.world.censor = None;
        let mut other = world.set_up("SELECT 1");
        world.cluster.block_on(other.wait(5000));
        assert_eq!(world.ask(&mut other, "SELECT count(*) FROM orders"), "0");
    }
}

#[test]
fn each_statement_of_a_second_run_has_its_own_timeout() {
    // The second run of the read takes `again` seconds. That of the write adds to its first.
    for (again, write, answers) in [(0.9, 0.3, "t; UPDATE 1"), (0.9, 0.7, "t; 57014"), (2.0, 0.3, "57014")] {
        let read = format!(
            "SELECT pg_sleep(CASE balance WHEN 100 THEN 0.9 ELSE {again} END) IS NOT NULL FROM wallets WHERE id = 1"
        );
        let write = format!("{WRITE} AND (SELECT pg_sleep({write})) IS NOT NULL");
        for is_pipeline in [false, true] {
            let mut world = World::new();
            let (mut rival, mut client) =
                (world.set_up(WALLETS), world.set_up("SET statement_timeout = '1s'"));
            let mut out = Transcript::default();
            let run = async {
                let session = &mut client.session;
                match is_pipeline {
                    true => pipe(session, &[&read, &write], &mut out).await,
                    false => {
                        session.simple(&format!("{read}; {write}"), &mut out).await.map_err(|it| it.code)
                    }
                }
            };
            let interfere = async {
                rival.wait(500).await;
                rival.run("UPDATE wallets SET balance = 150 WHERE id = 1").await.unwrap();
            };
            let error = world.cluster.block_on(join(run, interfere)).0.err();
            let given = out
                .lines
                .iter()
                .map(String::as_str)
                .filter(|line| ["t", "UPDATE 1"].contains(line))
                .chain(error.as_ref().map(|code| code.as_str()));
            assert_eq!(
                given.collect::<Vec<_>>().join("; "),
                answers,
                "{read}; {write}, in a pipeline: {is_pipeline}"
            );
        }
    }
}

#[test]
fn a_replay_reads_the_name_of_its_own_table_again() {
    let mut world = World::new();
    let (mut rival, mut client, mut out) = (world.set_up(WALLETS), world.connect(), Transcript::default());
    world.cluster.block_on(async {
        let (session, formats) = (&mut client.session, Formats::default());
        pipe(session, &["CREATE TABLE tenant ()", "SELECT balance > 0 FROM wallets WHERE id = 1"], &mut out)
            .await
            .unwrap();
        session.prepare_to_bind("", "INSERT INTO orders VALUES (1, $1::regclass::oid)", &[]).await.unwrap();
        session.bind("", "", &[Some(b"tenant")], &formats, Formats::default()).await.unwrap();
        session.execute("", 0, false, &mut out).await.unwrap();
        rival.run("UPDATE wallets SET balance = 150 WHERE id = 1").await.unwrap();
        pipe(session, &[WRITE, "SELECT note::oid::regclass FROM orders"], &mut out).await.unwrap();
    });
    assert_eq!(out.lines.join("; "), "CREATE TABLE; t; SELECT 1; INSERT 0 1; UPDATE 1; tenant; SELECT 1");
}

#[test]
fn a_replay_leaves_each_portal_where_it_was() {
    let mut world = World::new();
    let (mut rival, mut client, mut out) = (world.set_up(WALLETS), world.connect(), Transcript::default());
    world.cluster.block_on(async {
        rival.run("INSERT INTO orders SELECT generate_series(1, 3)").await.unwrap();
        let (session, formats) = (&mut client.session, Formats::default());
        session.prepare("all", "SELECT id FROM orders ORDER BY id", &[]).await.unwrap();
        let before = [
            "BEGIN",
            "SELECT balance > 0 FROM wallets WHERE id = 1",
            "PREPARE last AS SELECT max(id) FROM orders",
            "DECLARE down CURSOR FOR SELECT -id FROM orders ORDER BY id",
            "FETCH down",
        ];
        pipe(session, &before, &mut out).await.unwrap();
        for name in ["paused", "ahead", "closed"] {
            session.bind(name, "all", &[], &formats, Formats::default()).await.unwrap();
        }
        session.execute("paused", 1, false, &mut out).await.unwrap();
        session.close_portal("closed");
        pipe(session, &["INSERT INTO orders VALUES (4)"], &mut out).await.unwrap();
        session.execute("paused", 1, false, &mut out).await.unwrap();
        out.sent = std::mem::take(&mut out.lines).len() as u64;
        rival.run("UPDATE wallets SET balance = 150 WHERE id = 1").await.unwrap();
        pipe(session, &[WRITE, "FETCH 9 down", "EXECUTE last"], &mut out).await.unwrap();
        for name in ["paused", "ahead"] {
            session.execute(name, 0, false, &mut out).await.unwrap();
        }
        assert!(session.describe_portal("closed", &mut out).is_err());
    });
    assert_eq!(
        out.lines.join("; "),
        "UPDATE 1; -2; -3; FETCH 2; 4; SELECT 1; 3; SELECT 1; 1; 2; 3; SELECT 3"
    );
}

#[test]
fn a_script_with_cursors_and_prepared_statements_is_run_again() {
    let script = |fetch| {
        format!(
            "BEGIN; DEALLOCATE ALL; PREPARE old AS SELECT 7; DECLARE own CURSOR FOR {READ}; FETCH own; {fetch}; {WRITE}; COMMIT"
        )
    };
    for (older, fetch, answer) in [
        (
            "SELECT",
            "CLOSE own",
            "BEGIN; DEALLOCATE ALL; PREPARE; DECLARE CURSOR; balance:int4; 150; CLOSE CURSOR; UPDATE 1; COMMIT",
        ),
        (
            "DECLARE held CURSOR WITH HOLD FOR TABLE wallets",
            "FETCH held",
            "BEGIN; DEALLOCATE ALL; PREPARE; DECLARE CURSOR; balance:int4; 150; id:int4 | balance:int4; 1 | 100; UPDATE 1; COMMIT",
        ),
    ] {
        let story = format!(
            "a BEGIN; UPDATE wallets SET balance = 150 WHERE id = 1
            b PREPARE old AS SELECT 6; {older}
            b {}    => …
            a COMMIT
            b …     => {answer}",
            script(fetch)
        );
        tell_at("REPEATABLE READ", WALLETS, &story);
    }
}

#[test]
fn a_replay_finds_each_prepared_statement_as_it_was() {
    let mut world = World::new();
    let (mut rival, mut client, mut out) = (world.set_up(WALLETS), world.connect(), Transcript::default());
    world.cluster.block_on(async {
        let session = &mut client.session;
        session.prepare("order", "INSERT INTO orders VALUES (1)", &[]).await.unwrap();
        session.sync(&mut out).await.unwrap();
        pipe(session, &["EXECUTE \"order\"", "SELECT balance > 0 FROM wallets WHERE id = 1"], &mut out)
            .await
            .unwrap();
        session.close_statement("order");
        session.prepare("order", "INSERT INTO orders VALUES (2)", &[]).await.unwrap();
        rival.run("UPDATE wallets SET balance = 150 WHERE id = 1").await.unwrap();
        pipe(session, &[WRITE, "EXECUTE \"order\""], &mut out).await.unwrap();
        session.sync(&mut out).await.unwrap();
        assert_eq!(client.ask("SELECT id FROM orders ORDER BY id").await, "1; 2");
    });
}
