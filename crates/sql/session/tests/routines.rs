//! Functions and triggers among other sessions. `scripts/` has what they do alone.
//!
//! A story adds a level to every `BEGIN`, so PL/pgSQL's is in lower case there.

const SETUP: &str = "
    CREATE TABLE stock (id int PRIMARY KEY, remaining int CHECK (remaining >= 0));
    CREATE TABLE trail (what text);
    INSERT INTO stock VALUES (1, 10), (2, 10);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO trail VALUES (OLD.remaining || '>' || NEW.remaining); RETURN NEW; END $$;
    CREATE FUNCTION take(amount int) RETURNS void LANGUAGE sql
        AS 'UPDATE stock SET remaining = remaining - amount WHERE id = 1';
    CREATE FUNCTION halve() RETURNS int LANGUAGE plpgsql AS $$
    DECLARE seen int;
    BEGIN
        INSERT INTO trail VALUES ('halving');
        PERFORM set_config('app.calls', coalesce(current_setting('app.calls', true), '') || '+', false);
        UPDATE stock SET remaining = remaining / 2 WHERE id = 1 RETURNING remaining INTO seen;
        RETURN seen;
    EXCEPTION WHEN OTHERS THEN RETURN -1;
    END $$";

const WATCH: &str = "CREATE TRIGGER watch AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION note()";

fn tell(story: &str) {
    crate::support::story::tell(SETUP, story);
}

#[test]
fn a_call_that_had_to_wait_starts_again_and_leaves_no_trace_of_its_first_run() {
    tell(
        "
        a BEGIN; UPDATE stock SET remaining = 40 WHERE id = 1
        b BEGIN; SELECT 1
        b SELECT halve()                        => …
        a COMMIT
        b …                                     => 20
        b SELECT current_setting('app.calls')   => +
        b COMMIT
        c SELECT count(*) FROM trail            => 1",
    );
}

#[test]
fn a_handler_does_not_swallow_a_lost_conflict() {
    tell(
        "
        b BEGIN; SELECT remaining FROM stock WHERE id = 1
        a UPDATE stock SET remaining = 40 WHERE id = 1
        b SELECT halve()                        => ERROR 40001",
    );
}

#[test]
fn a_handler_catches_a_lock_that_is_not_available() {
    tell(
        "
        a BEGIN; SELECT 1 FROM stock WHERE id = 1 FOR UPDATE
        b DO $$ begin PERFORM FROM stock FOR UPDATE NOWAIT; EXCEPTION WHEN lock_not_available THEN INSERT INTO trail VALUES ('busy'); END $$
        b SELECT what FROM trail                => busy",
    );
}

#[test]
fn counters_pass_one_another_within_functions() {
    tell(
        "
        a BEGIN; SELECT take(1)
        b BEGIN; SELECT take(2)
        a COMMIT
        b COMMIT
        c SELECT remaining FROM stock WHERE id = 1  => 7",
    );
}

#[test]
fn a_trigger_sees_each_value_that_a_counter_has() {
    tell(&format!(
        "
        c {WATCH}
        a BEGIN; SELECT take(1)
        b BEGIN; UPDATE stock SET remaining = remaining - 2 WHERE id = 1    => …
        a COMMIT
        b …
        b COMMIT
        c SELECT string_agg(what, ' ' ORDER BY what) FROM trail             => 10>9 9>7"
    ));
}

#[test]
fn no_row_commits_past_a_new_trigger_or_a_new_function_for_it() {
    let replace =
        "CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'begin RETURN NEW; END'";
    tell(&format!(
        "
        a BEGIN; SELECT take(1)
        c {WATCH}
        a COMMIT            => ERROR 40001
        a BEGIN; SELECT take(1)
        c {replace}
        a COMMIT            => ERROR 40001"
    ));
}

#[test]
fn a_function_is_not_dropped_from_under_a_new_trigger_or_view() {
    tell(&format!(
        "
        a BEGIN; {WATCH}
        b DROP FUNCTION note        => …
        a COMMIT
        b …                         => ERROR 2BP01
        a BEGIN; CREATE VIEW v AS SELECT halve()
        b DROP FUNCTION halve
        a COMMIT                    => ERROR 40001"
    ));
}

#[test]
fn a_block_that_changes_the_schema_waits_for_its_rival_and_looks_again() {
    let create = "DO $$ begin CREATE TYPE tier AS ENUM ('floor'); EXCEPTION WHEN duplicate_object THEN INSERT INTO trail VALUES ('there'); END $$";
    tell(&format!(
        "
        a BEGIN; {create}
        b {create}                  => …
        a COMMIT
        b …                         => DO
        c SELECT what FROM trail    => there"
    ));
}

/// The write makes the cursor's remaining rows early, and their error waits until they are fetched.
#[test]
fn a_session_does_not_keep_the_rights_of_a_function_that_failed() {
    tell(
        "
        a CREATE USER mallory; GRANT INSERT ON trail TO mallory
        a CREATE FUNCTION share(n int) RETURNS int LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT div(1, n)::int'
        mallory BEGIN; DECLARE c CURSOR FOR SELECT share(n) FROM generate_series(1, 0, -1) n; FETCH 1 FROM c
        mallory INSERT INTO trail VALUES ('')
        mallory SELECT current_user     => mallory",
    );
}
