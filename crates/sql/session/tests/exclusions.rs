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

/// The rival's `deed` comes after the booker's `own` statements. If the booker `moves` its snapshot, that decides, and else its commit.
fn book_beside(level: &str, own: &str, deed: &str, moves: bool, succeeds: bool) {
    let ending = match (moves, succeeds) {
        (false, true) => "a COMMIT",
        (false, false) => "a COMMIT => ERROR 40001",
        (true, true) => "a UPDATE notes SET note = 'a'\n a COMMIT",
        (true, false) => "a UPDATE notes SET note = 'a' => ERROR 40001",
    };
    tell_at(
        level,
        &format!(
            "{SETUP}; INSERT INTO bookings VALUES (1, '[10,20)'), (1, '[30,40)'), (1, '[90,95)');
            CREATE TABLE notes (id int PRIMARY KEY, note text); INSERT INTO notes VALUES (1)"
        ),
        &format!("a BEGIN; {own}\n b {deed}; UPDATE notes SET note = 'b'\n {ending}"),
    );
}

const USUAL: &str = "REPEATABLE READ";
const STRICT: &str = "SERIALIZABLE";
const BOOKING: &str = "INSERT INTO bookings VALUES (1, '[70,80)')";

#[test]
fn a_booking_looks_beyond_any_number_of_neighbours_that_have_gone() {
    for (deed, succeeds) in [
        ("DELETE FROM bookings WHERE nights = '[50,60)'", true),
        ("DELETE FROM bookings", true),
        ("DELETE FROM bookings; INSERT INTO bookings VALUES (1, '[1,70)'), (1, '[80,99)')", true),
        ("DELETE FROM bookings; INSERT INTO bookings VALUES (1, '[1,71)')", false),
        ("DELETE FROM bookings WHERE nights > '[20,21)'; INSERT INTO bookings VALUES (1, '[25,71)')", false),
        ("INSERT INTO bookings VALUES (1, '[79,85)')", false),
    ] {
        for (level, moves) in [(USUAL, false), (USUAL, true), (STRICT, false), (STRICT, true)] {
            book_beside(level, BOOKING, deed, moves, succeeds);
            book_beside(level, &format!("CREATE TEMP TABLE wishes (); {BOOKING}"), deed, moves, succeeds);
        }
    }
}

#[test]
fn a_gap_stays_wide_after_the_snapshot_has_passed_a_cancellation() {
    let own = format!(
        "{BOOKING}
        b DELETE FROM bookings WHERE nights = '[50,60)'; INSERT INTO notes VALUES (2); UPDATE notes SET note = 'b'
        a DELETE FROM notes WHERE id = 1
        b INSERT INTO bookings VALUES (1, '[45,75)')
        a COMMIT => ERROR 40001
        a BEGIN"
    );
    book_beside(USUAL, &own, "SELECT 1", false, true);
}

#[test]
fn a_booking_that_was_undone_still_counts_as_a_read() {
    let (undone, rival) =
        (format!("SAVEPOINT s; {BOOKING}; ROLLBACK TO s"), "INSERT INTO bookings VALUES (1, '[75,85)')");
    let own = format!("{undone}; INSERT INTO notes VALUES (2)");
    book_beside(USUAL, &own, rival, true, false);
    book_beside(USUAL, &own, rival, false, true);
    book_beside(STRICT, &own, rival, false, false);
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
        b INSERT INTO bookings VALUES (1, '[4,9)') => …
        a DELETE FROM bookings WHERE nights = '[1,5)'; COMMIT
        b …                                        => INSERT 0 1
        a BEGIN
        a INSERT INTO bookings VALUES (1, '[8,9)') => …
        b COMMIT
        a …                                        => ERROR 23P01",
    );
}

const LOCKS_KEYS: &str = "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'";

#[test]
fn where_keys_are_locked_bookings_that_do_not_overlap_wait_for_nobody() {
    for (ty, [first, second]) in [
        ("int4range", ["[1,5)", "[5,9)"]),
        ("daterange", ["[2030-05-01,2030-05-04)", "[2030-05-04,2030-05-06]"]),
        ("tstzrange", ["[2030-05-01 9:00,2030-05-01 9:45)", "[2030-05-01 9:45,2030-05-03)"]),
    ] {
        tell(
            &format!(
                "{LOCKS_KEYS}; {SETUP}; CREATE TABLE stays (room int, at {ty}, EXCLUDE USING gist (room WITH =, at WITH &&))"
            ),
            &format!(
                "
                a BEGIN; INSERT INTO stays VALUES (1, '{first}')
                b BEGIN; INSERT INTO stays VALUES (2, '{second}')
                a INSERT INTO stays VALUES (2, '{first}')
                b INSERT INTO stays VALUES (1, '{second}')
                a COMMIT                        => COMMIT
                b COMMIT                        => COMMIT
                a SELECT count(*) FROM stays    => 4"
            ),
        );
    }
}

#[test]
fn where_keys_are_locked_a_booking_waits_for_any_that_overlaps() {
    let ranges = [
        "[2030-05-01 9:00,2030-05-01 10:00]",
        "[2030-05-01 10:00,2030-05-01 10:01)",
        "[2030-05-01,)",
        "[2020-01-01,2040-01-01)",
    ];
    for (first, second) in ranges.iter().flat_map(|first| ranges.map(|second| (first, second))) {
        tell_at(
            "READ COMMITTED",
            &format!(
                "{LOCKS_KEYS}; {SETUP}; CREATE TABLE stays (room int, at tsrange, EXCLUDE USING gist (room WITH =, at WITH &&))"
            ),
            &format!(
                "
                a BEGIN; INSERT INTO stays VALUES (1, '{first}')
                b BEGIN; INSERT INTO stays VALUES (1, '{second}')   => …
                a COMMIT                                            => COMMIT
                b …                                                 => ERROR 23P01"
            ),
        );
    }
}

#[test]
fn a_booking_that_relies_on_marks_fails_once_its_database_locks_no_keys() {
    tell_at(
        "READ COMMITTED",
        &format!("{LOCKS_KEYS}; {SETUP}"),
        "
        a BEGIN; INSERT INTO bookings VALUES (1, '[1,5)')
        b ALTER DATABASE ledgerline RESET ledgerline.read_committed
        c INSERT INTO bookings VALUES (1, '[4,9)')
        a COMMIT => ERROR 40001",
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
