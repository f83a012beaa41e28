//! Exclusion constraints and deferred unique ones, among rivals.

use crate::support::story::{tell, tell_at};

const SETUP: &str = "
    CREATE EXTENSION btree_gist;
    CREATE TABLE bookings (venue int, nights int4range, EXCLUDE USING gist (nights WITH &&, venue WITH =));
    INSERT INTO bookings VALUES (1, '[50,60)');
    CREATE TABLE tickets (fan int PRIMARY KEY, seat int UNIQUE INITIALLY DEFERRED)";

#[test]
fn of_two_bookings_that_overlap_one_commits() {
    tell(
        SETUP,
        "
        a BEGIN; INSERT INTO bookings VALUES (1, '[1,5)')
        b BEGIN; INSERT INTO bookings VALUES (1, '[4,9)')
        c BEGIN; INSERT INTO bookings VALUES (1, '[0,2)')
        a COMMIT
        b COMMIT => ERROR 40001
        c COMMIT => ERROR 40001
        b INSERT INTO bookings VALUES (1, '[4,9)') => ERROR 23P01",
    );
}

#[test]
fn bookings_of_other_venues_or_beyond_a_neighbour_do_not_meet() {
    tell(
        SETUP,
        "
        a BEGIN; INSERT INTO bookings VALUES (1, '[1,5)')
        b BEGIN; INSERT INTO bookings VALUES (2, '[1,5)')
        c BEGIN; INSERT INTO bookings VALUES (1, '[70,80)')
        a COMMIT
        b COMMIT
        c COMMIT",
    );
}

#[test]
fn bookings_between_the_same_neighbours_meet_only_if_they_overlap() {
    tell(
        SETUP,
        "
        a BEGIN; INSERT INTO bookings VALUES (1, '[10,15)')
        b BEGIN; INSERT INTO bookings VALUES (1, '[15,20)'), (1, '[1,2)')
        c BEGIN; INSERT INTO bookings VALUES (1, '[5,6)'), (1, '[19,30)')
        d BEGIN; INSERT INTO bookings VALUES (1, '[2,10)')
        a COMMIT
        b COMMIT
        c COMMIT => ERROR 40001
        d COMMIT",
    );
}

#[test]
fn a_booking_fails_if_another_reaches_it_across_a_neighbour_that_has_gone() {
    tell(
        SETUP,
        "
        a BEGIN; INSERT INTO bookings VALUES (1, '[70,80)')
        b UPDATE bookings SET nights = '[40,90)'
        a COMMIT => ERROR 40001",
    );
}

#[test]
fn where_keys_are_locked_a_rival_waits_and_no_commit_fails() {
    tell_at(
        "READ COMMITTED",
        &format!("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'; {SETUP}"),
        "
        a BEGIN; INSERT INTO bookings VALUES (1, '[1,5)')
        b BEGIN
        b INSERT INTO bookings VALUES (2, '[1,5)')
        b INSERT INTO bookings VALUES (1, '[5,9)') => …
        a COMMIT
        b …                                        => INSERT 0 1
        a BEGIN
        a INSERT INTO bookings VALUES (1, '[8,9)') => …
        b COMMIT
        a …                                        => ERROR 23P01",
    );
}

#[test]
fn a_deferred_key_is_not_taken_twice() {
    tell(
        SETUP,
        "
        a BEGIN; INSERT INTO tickets VALUES (1, 7)
        b BEGIN; INSERT INTO tickets VALUES (2, 7); SELECT count(*) FROM tickets WHERE fan = 2
        a COMMIT
        b COMMIT => ERROR 40001",
    );
}

#[test]
fn a_new_constraint_and_a_row_that_breaks_it_do_not_both_commit() {
    tell(
        "CREATE TABLE slots (during int4range); INSERT INTO slots VALUES ('[1,5)')",
        "
        a BEGIN; INSERT INTO slots VALUES ('[2,3)')
        b ALTER TABLE slots ADD EXCLUDE USING gist (during WITH &&)
        a COMMIT => ERROR 40001",
    );
}
