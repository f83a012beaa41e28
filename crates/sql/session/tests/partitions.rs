//! Partitions among rivals, and which of them a statement reads.

use crate::support::World;
use crate::support::story::{tell, tell_at};

const SETUP: &str = "
    CREATE TABLE orders (id int, year int, total int, PRIMARY KEY (id, year)) PARTITION BY RANGE (year);
    CREATE TABLE early PARTITION OF orders FOR VALUES FROM (0) TO (10);
    CREATE TABLE late PARTITION OF orders FOR VALUES FROM (10) TO (20);
    CREATE TABLE rest PARTITION OF orders DEFAULT;
    INSERT INTO orders VALUES (1, 5, 0)";

#[test]
fn a_statement_reads_only_the_partitions_that_its_conditions_allow() {
    let mut world = World::new();
    let mut session = world.set_up(SETUP);
    for (condition, wanted) in
        [("year = 10", "late"), ("year >= 9 AND year < 20", "early late"), ("year IN (1, 20)", "early rest")]
    {
        let plan = world.ask(&mut session, &format!("EXPLAIN SELECT * FROM orders WHERE {condition}"));
        let read = ["early", "late", "rest"].into_iter().filter(|name| plan.contains(&format!("on {name}")));
        assert_eq!(Vec::from_iter(read).join(" "), wanted, "{plan}");
    }
}

#[test]
fn no_row_stays_in_the_default_partition_beside_a_new_one() {
    tell(
        SETUP,
        "
        a BEGIN; INSERT INTO orders VALUES (2, 25)
        b BEGIN; INSERT INTO rest VALUES (3, 25)
        c CREATE TABLE next PARTITION OF orders FOR VALUES FROM (20) TO (30)
        a COMMIT => ERROR 40001
        b COMMIT => ERROR 40001
        c BEGIN; CREATE TABLE last PARTITION OF orders FOR VALUES FROM (30) TO (40)
        a INSERT INTO orders VALUES (2, 35)
        c COMMIT => ERROR 40001",
    );
}

#[test]
fn a_partition_keeps_what_its_parent_is_coming_to_ask_of_it() {
    tell(
        &format!("{SETUP}; ALTER TABLE early ALTER total SET NOT NULL"),
        "
        a BEGIN; ALTER TABLE orders ALTER total SET NOT NULL
        b ALTER TABLE early ALTER total DROP NOT NULL => …
        a COMMIT
        b …                                           => ERROR 42P16
        a ALTER TABLE orders ALTER total DROP NOT NULL; ALTER TABLE early ALTER total SET NOT NULL
        b BEGIN; ALTER TABLE early ALTER total DROP NOT NULL
        a ALTER TABLE orders ALTER total SET NOT NULL => …
        b COMMIT
        a …                                           => ALTER TABLE
        b INSERT INTO early VALUES (2, 5)             => ERROR 23502",
    );
}

/// With `ONLY`, the command itself does not visit the partitions.
#[test]
fn a_partition_keeps_what_only_its_parent_is_told_to_ask() {
    let comply = ["early", "late", "rest"].map(|name| format!("ALTER TABLE {name} ALTER total SET NOT NULL"));
    tell(
        &format!("{SETUP}; {}", comply.join("; ")),
        "
        a BEGIN; ALTER TABLE ONLY orders ALTER total SET NOT NULL
        b ALTER TABLE early ALTER total DROP NOT NULL => …
        a COMMIT
        b …                                           => ERROR 42P16
        b INSERT INTO orders VALUES (2, 5)            => ERROR 23502",
    );
}

#[test]
fn a_partition_gets_no_new_key_under_a_check_that_knows_its_rows_by_the_old() {
    tell(
        &format!("{SETUP}; ALTER TABLE orders ADD UNIQUE (year, total) INITIALLY DEFERRED"),
        "
        a BEGIN; INSERT INTO orders VALUES (2, 5, 0)
        a ALTER TABLE orders DROP CONSTRAINT orders_pkey => ERROR 55006",
    );
}

#[test]
fn a_waiter_follows_a_row_that_a_trigger_has_found_gone() {
    tell_at_read_committed(
        "CREATE FUNCTION once() RETURNS trigger LANGUAGE plpgsql AS
             'BEGIN ASSERT NOT EXISTS (SELECT FROM orders WHERE id = new.id); RETURN new; END';
         CREATE TRIGGER once BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION once()",
        "
        a BEGIN; UPDATE orders SET year = 15 WHERE id = 1; UPDATE orders SET year = 25 WHERE id = 1
        b UPDATE orders SET total = 7 WHERE id = 1 => …
        a COMMIT
        b …                                        => UPDATE 1
        b SELECT total FROM rest                   => 7",
    );
}

#[test]
fn a_waiter_follows_a_row_to_its_new_partition() {
    tell_at(
        "READ COMMITTED",
        &format!("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'; {SETUP}"),
        "
        a BEGIN; UPDATE orders SET year = 15 WHERE id = 1
        b UPDATE orders SET total = 7 WHERE id = 1 => …
        a COMMIT
        b …                                        => UPDATE 1
        b SELECT total FROM late                   => 7",
    );
}

fn tell_at_read_committed(more_setup: &str, story: &str) {
    let setting = "ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'";
    tell_at("READ COMMITTED", &format!("{setting}; {SETUP}; {more_setup}"), story);
}

#[test]
fn a_waiter_follows_a_move_whose_statement_was_run_twice() {
    tell_at_read_committed(
        "INSERT INTO orders VALUES (1, 15, 0)",
        "
        c BEGIN; DELETE FROM late
        a BEGIN; UPDATE orders SET year = 15 WHERE year = 5 => …
        c COMMIT
        a …                                        => BEGIN; UPDATE 1
        b UPDATE orders SET total = 7 WHERE id = 1 => …
        a COMMIT
        b …                                        => UPDATE 1",
    );
}

#[test]
fn each_kind_of_waiter_follows_each_kind_of_move() {
    let next = "UPDATE orders SET year = (year + 10) % 30";
    let undone = format!("SELECT FROM orders FOR UPDATE; SAVEPOINT s; {next}; ROLLBACK TO s");
    let rivals = [
        (format!("{undone}; UPDATE orders SET total = total"), "5"),
        (format!("{undone}; {next}"), "15"),
        (format!("{next}; {next}"), "25"),
        (format!("{next}; {next}; {next}"), "5"),
        (format!("{next}, total = total + 0 * counted()"), "15"),
        (format!("INSERT INTO orders VALUES (1, 15, 9); {next}"), "15"),
        (format!("INSERT INTO orders VALUES (1, 25, 9); {next}; {next}"), "25"),
        (format!("UPDATE orders SET id = 2; {next}; UPDATE orders SET id = 3"), "15"),
    ];
    for (rival, year) in rivals {
        for waiter in [
            "UPDATE orders SET total = 7 WHERE total = 0 RETURNING year",
            "DELETE FROM orders USING (VALUES (0), (7)) v (n) WHERE total = n RETURNING year",
            "SELECT year FROM orders WHERE total = 0 FOR UPDATE",
        ] {
            tell_at_read_committed(
                "CREATE FUNCTION counted() RETURNS int LANGUAGE plpgsql AS 'begin RETURN count(*) FROM orders; END'",
                &format!("a BEGIN; {rival} \n b {waiter} => … \n a COMMIT \n b … => {year}"),
            );
        }
    }
}

#[test]
fn no_foreign_key_refers_to_a_partition_with_its_columns_in_other_places() {
    tell(
        &format!("{SETUP}; CREATE TABLE next (total int, year int NOT NULL, id int NOT NULL)"),
        "
        a CREATE TABLE tickets (id int, year int, FOREIGN KEY (id, year) REFERENCES orders)
        a ALTER TABLE orders ATTACH PARTITION next FOR VALUES FROM (20) TO (30) => ERROR 0A000
        a ALTER TABLE tickets DROP CONSTRAINT tickets_id_year_fkey
        a ALTER TABLE orders ATTACH PARTITION next FOR VALUES FROM (20) TO (30)
        a ALTER TABLE tickets ADD FOREIGN KEY (id, year) REFERENCES orders       => ERROR 0A000",
    );
}

/// The default partition has its columns in other places.
const UNLIKE_LEAVES: &str = "
    ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql';
    CREATE TABLE orders (id int, year int, total int, PRIMARY KEY (id, year)) PARTITION BY RANGE (year);
    CREATE TABLE early PARTITION OF orders FOR VALUES FROM (0) TO (10);
    CREATE TABLE rest (total int, year int NOT NULL, id int NOT NULL);
    ALTER TABLE orders ATTACH PARTITION rest DEFAULT;
    INSERT INTO orders VALUES (1, 5, 0), (2, 15, 0)";

#[test]
fn a_waiter_that_is_run_again_finds_a_row_in_its_new_partition() {
    tell_at(
        "READ COMMITTED",
        UNLIKE_LEAVES,
        "
        a BEGIN; UPDATE orders SET year = 15, total = 3 WHERE id = 1
        b UPDATE orders SET total = total * 2 FROM (VALUES (1), (7)) v (n) WHERE id = n RETURNING total => …
        a COMMIT
        b …                                  => 6
        b SELECT total FROM rest WHERE id = 1 => 6",
    );
}

#[test]
fn a_changed_row_of_any_partition_gets_no_new_partner() {
    tell_at(
        "READ COMMITTED",
        UNLIKE_LEAVES,
        "
        a BEGIN; UPDATE orders SET total = 1
        b UPDATE orders SET total = 9 FROM (VALUES (0), (1)) v (n) WHERE total = n => …
        a COMMIT
        b … => UPDATE 0",
    );
}

#[test]
fn a_publication_of_schemas_leaves_no_partition_out() {
    tell(
        &format!("{SETUP}; CREATE SCHEMA archive; ALTER TABLE early SET SCHEMA archive"),
        "
        a CREATE PUBLICATION feed FOR TABLES IN SCHEMA public                                    => ERROR 0A000
        a CREATE PUBLICATION feed FOR TABLES IN SCHEMA archive WITH (publish_via_partition_root) => ERROR 0A000
        a CREATE PUBLICATION feed FOR TABLES IN SCHEMA public, archive                           => CREATE PUBLICATION
        a CREATE SCHEMA other; ALTER TABLE late SET SCHEMA other                                 => ERROR 0A000",
    );
}

#[test]
fn a_new_foreign_key_and_a_deletion_from_a_partition_of_its_parent_do_not_both_commit() {
    let add_key = "ALTER TABLE tickets ADD FOREIGN KEY (id, year) REFERENCES orders";
    for [first, second] in [["a", "b"], ["b", "a"]] {
        tell(
            &format!("{SETUP}; CREATE TABLE tickets AS SELECT id, year FROM orders"),
            &format!(
                "a BEGIN; {add_key} \n b BEGIN; DELETE FROM early \n {first} COMMIT \n {second} COMMIT => ERROR 40001"
            ),
        );
    }
}

#[test]
fn a_partitioned_table_is_not_replaced_by_a_copy_that_lacks_a_write() {
    tell(
        SETUP,
        "
        a BEGIN; CREATE TABLE copied AS TABLE orders; ALTER TABLE orders RENAME TO retired
        b UPDATE orders SET total = 7
        a ALTER TABLE copied RENAME TO orders
        a COMMIT => ERROR 40001",
    );
}
