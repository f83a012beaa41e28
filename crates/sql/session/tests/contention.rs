//! Transactions that only seem to be in each other's way, and those that are.

mod support;

use support::story::tell;

const HELD_SEATS: &str = "
    CREATE TABLE events (id int PRIMARY KEY, sold int);
    CREATE TABLE seats (event int, number int, cart int, note text, PRIMARY KEY (event, number));
    CREATE TABLE passes (id int PRIMARY KEY, event int, cart int);
    CREATE INDEX ON passes (event);
    INSERT INTO events VALUES (1, 0);
    INSERT INTO seats VALUES (1, 1, 10), (1, 2, 20), (1, 3, 30);
    INSERT INTO passes VALUES (1, 1, 10), (2, 1, 20);
";

#[test]
fn deltas_pass_though_rejected_rows_have_changed() {
    for table in ["seats", "passes"] {
        let story = "
            a BEGIN
            b BEGIN
            a UPDATE things SET cart = -10 WHERE event = 1 AND cart = 10
            b UPDATE things SET cart = -20 WHERE event = 1 AND cart = 20
            a UPDATE events SET sold = sold + 1 WHERE id = 1
            b UPDATE events SET sold = sold + 1 WHERE id = 1
            a COMMIT
            b COMMIT
            a SELECT sold FROM events => 2
        ";
        tell(HELD_SEATS, &story.replace("things", table));
    }
}

/// `change` is committed between a's scan and its lock, which needs a newer snapshot.
fn refresh_past(change: &str, answer: &str) {
    let story = format!(
        "
        a BEGIN
        a SELECT number FROM seats WHERE event = 1 AND cart = 10 => 1
        b {change}
        b UPDATE events SET sold = 5
        a SELECT sold FROM events WHERE id = 1 FOR UPDATE => {answer}
        "
    );
    tell(HELD_SEATS, story.trim());
}

#[test]
fn a_refresh_passes_rows_that_match_neither_before_nor_after() {
    refresh_past("UPDATE seats SET cart = 21 WHERE number = 2", "5");
    refresh_past("INSERT INTO seats VALUES (1, 4, 40)", "5");
    refresh_past("DELETE FROM seats WHERE number = 3", "5");
    refresh_past("UPDATE seats SET note = repeat('long', 1000) WHERE number = 2", "5");
    refresh_past("UPDATE seats SET note = 'not read' WHERE number = 1", "5");
}

#[test]
fn a_refresh_stops_at_a_row_that_matches_before_or_after() {
    refresh_past("UPDATE seats SET cart = 10 WHERE number = 2", "ERROR 40001");
    refresh_past("UPDATE seats SET cart = cart - 10 WHERE number = 2", "ERROR 40001");
    refresh_past("UPDATE seats SET cart = 10, note = repeat('long', 1000) WHERE number = 2", "ERROR 40001");
    refresh_past("INSERT INTO seats VALUES (1, 4, 10)", "ERROR 40001");
    refresh_past("UPDATE seats SET cart = 11 WHERE number = 1", "ERROR 40001");
    refresh_past("DELETE FROM seats WHERE number = 1", "ERROR 40001");
}
