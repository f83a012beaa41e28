//! Inverted indexes beside other sessions. The script `inverted_indexes.sql` has their answers.

use crate::support::World;
use crate::support::story::{tell, tell_at};

const SETUP: &str = "
    CREATE TABLE events (id int PRIMARY KEY, words tsvector, sold int DEFAULT 0);
    CREATE INDEX by_words ON events USING gin (words);
    INSERT INTO events SELECT n, ('tour act' || n)::tsvector FROM generate_series(1, 300) n";

#[test]
fn writers_of_the_same_word_do_not_conflict() {
    tell(
        SETUP,
        "
        a BEGIN; INSERT INTO events VALUES (1001, 'tour encore'); DELETE FROM events WHERE id = 1
        b BEGIN; INSERT INTO events VALUES (1002, 'tour encore'); UPDATE events SET words = 'encore' WHERE id = 2
        c SELECT count(*) FROM events WHERE words @@ 'encore'   => 0
        a COMMIT                                                => COMMIT
        b COMMIT                                                => COMMIT
        c SELECT count(*) FROM events WHERE words @@ 'encore'   => 3
        c SELECT count(*) FROM events WHERE words @@ 'tour'     => 300",
    );
}

#[test]
fn a_search_sees_the_entries_of_its_snapshot() {
    tell_at(
        "REPEATABLE READ",
        SETUP,
        "
        a BEGIN; SELECT FROM events WHERE id = 1
        b UPDATE events SET words = 'act8' WHERE id = 7
        a SELECT id FROM events WHERE words @@ 'act7'   => 7
        a SELECT id FROM events WHERE words @@ 'act8'   => 8",
    );
}

/// Each adds an event if there is none with some word. A scan of the table would make them conflict whatever the words.
#[test]
fn a_serializable_search_depends_on_its_words_and_on_no_others() {
    for (word, outcome) in [("encore", "ERROR 40001"), ("matinee", "COMMIT")] {
        let story = format!(
            "
            a BEGIN; INSERT INTO events SELECT 1001, 'encore' WHERE NOT EXISTS (SELECT FROM events WHERE words @@ 'encore')
            b BEGIN; INSERT INTO events SELECT 1002, '{word}' WHERE NOT EXISTS (SELECT FROM events WHERE words @@ '{word}')
            a COMMIT => COMMIT
            b COMMIT => {outcome}"
        );
        tell_at("SERIALIZABLE", SETUP, &story);
    }
}

#[test]
fn a_writer_that_has_waited_passes_over_a_row_that_no_longer_matches() {
    for setting in ["snapshot", "postgresql"] {
        tell_at(
            "READ COMMITTED",
            &format!("{SETUP}; ALTER DATABASE ledgerline SET ledgerline.read_committed = '{setting}'"),
            "
            a BEGIN; UPDATE events SET words = 'gone' WHERE id = 7; UPDATE events SET words = 'act7' WHERE id = 8
            b UPDATE events SET words = words || 'sold' WHERE words @@ 'act7 | act8 | act9'   => …
            a COMMIT
            b …                                                                               => UPDATE 2
            b SELECT sum(id) FROM events WHERE words @@ 'sold'                                => 17",
        );
    }
}

#[test]
fn each_usual_form_of_a_search_uses_the_index() {
    let mut world = World::new();
    let mut connection = world.set_up(SETUP);
    for query in [
        "SELECT id FROM events WHERE words @@ 'act7' ORDER BY id DESC LIMIT 5",
        "SELECT id FROM events, plainto_tsquery('act7') q WHERE words @@ q ORDER BY ts_rank(words, q) DESC LIMIT 5",
        "SELECT id FROM events JOIN to_tsquery('simple', 'act7') q ON q @@ words",
        "WITH s AS (SELECT websearch_to_tsquery('act7') AS q) SELECT id FROM events, s WHERE words @@ s.q",
        "DELETE FROM events WHERE words @@ 'act7' OR words @@ 'act8'",
    ] {
        let plan = world.ask(&mut connection, &format!("EXPLAIN {query}"));
        assert!(plan.contains("Inverted Index: by_words"), "{query}: {plan}");
    }
}

/// Their entries do not fit in one of the build's commits.
#[test]
fn a_build_over_long_documents_leaves_none_out() {
    let mut world = World::new();
    let mut connection = world.set_up(
        "CREATE TABLE lists (id int PRIMARY KEY, members int[]);
         INSERT INTO lists SELECT n, ARRAY(SELECT generate_series(n, n + 9000)) FROM generate_series(1, 6) n",
    );
    assert_eq!(world.ask(&mut connection, "CREATE INDEX ON lists USING gin (members)"), "CREATE INDEX");
    assert_eq!(world.ask(&mut connection, "SELECT count(*) FROM lists WHERE members @> '{6, 9001}'"), "6");
}
