//! Searches for overlapping ranges, in a table with an exclusion constraint and in its twin without one.

use super::{Author, Connection};
use crate::workload::Stage;

const BOOKINGS: usize = 40;
const STATEMENTS: usize = 40;

impl Author {
    fn bound(&mut self, value: usize) -> String {
        if self.dice.percent(4) { "NULL".into() } else { value.to_string() }
    }

    /// It may be empty, or have no end.
    fn stay(&mut self, ty: &str) -> String {
        let (first, length) = (self.dice.between(0..=40), self.dice.pick(&[0, 0, 1, 1, 1, 2, 3, 12]));
        let (lower, upper) = (self.bound(first), self.bound(first + length));
        match self.dice.percent(3) {
            true => format!("NULL::{ty}"),
            false => format!("{ty}({lower}, {upper}, '{}')", self.one_of("[)|[)|[]|(]|()")),
        }
    }

    fn booking(&mut self, ty: &str) -> String {
        let (room, is_gone) = (self.one_of("1|1|1|2|NULL"), self.dice.percent(10));
        format!(
            "INSERT INTO stays# VALUES ({}, {room}, {}, {is_gone})",
            self.dice.between(0..=999),
            self.stay(ty)
        )
    }

    fn meeting(&mut self, ty: &str) -> String {
        let (one, other) = (self.stay(ty), self.stay(ty));
        match self.dice.between(0..=9) {
            0 => format!("{one} && nights"),
            1 => format!("nights && {}({one}, {other})", ty.replace("range", "multirange")),
            2 => format!("nights @> lower({one})"),
            3 => format!("upper({one}) <@ nights"),
            4 => format!("nights {} {one}", self.one_of("@>|<@|<<")),
            5 => format!("nights && {one} AND nights {} {other}", self.one_of("&&|<|>=")),
            6 => format!("(nights && {one} OR nights && {other})"),
            _ => format!("nights && {one}"),
        }
    }

    /// A statement, and whether its rows come in one order only.
    fn search(&mut self, ty: &str) -> (String, bool) {
        let rooms =
            self.one_of("room = 1|room = 1|room IN (1, 2)|room IS NULL|(room = 1 OR room IS NULL)|true");
        let kept = self.one_of("NOT gone|NOT gone|NOT gone|true");
        let found = format!("{{{rooms} AND {kept} AND {}}}", self.meeting(ty));
        let (direction, wish) = (self.direction(), format!("{ty}(n, n + {})", self.dice.between(0..=3)));
        let each = format!("{{room = 1 + n % 2 AND {kept} AND nights && {wish}}}");
        let statement = match self.dice.between(0..=9) {
            0 => {
                return (
                    format!("SELECT id FROM stays# WHERE {found} ORDER BY nights {direction}, id LIMIT 3"),
                    true,
                );
            }
            1 => format!("SELECT count(*) FROM stays# WHERE {found}"),
            2 => format!("SELECT n, id FROM generate_series(0, 40) n LEFT JOIN stays# ON {each}"),
            3 => format!(
                "SELECT n, (SELECT sum(id) FROM stays# WHERE {rooms} AND {kept} AND nights && {wish}) FROM generate_series(0, 40) n"
            ),
            4 => format!("DELETE FROM stays# WHERE {found} AND id % 3 = 0 RETURNING id"),
            5 => self.booking(ty),
            _ => format!("SELECT id FROM stays# WHERE {found}"),
        };
        (statement, false)
    }

    pub(super) async fn question_bookings(&mut self, connection: &mut Connection, stage: &Stage) {
        let (ty, keys) = (self.one_of("int4range|numrange"), self.one_of("room WITH =, |room WITH =, |"));
        let options = self.one_of("|WHERE (NOT gone)|WHERE (NOT gone)|INITIALLY DEFERRED");
        let columns = format!("room int, nights {ty}, gone bool");
        let schema = format!(
            "ROLLBACK; CREATE EXTENSION btree_gist; CREATE TABLE stays_plain (id int, {columns});
             CREATE TABLE stays (id int PRIMARY KEY, {columns}, EXCLUDE USING gist ({keys}nights WITH &&) {options})"
        );
        connection.tell(&schema, stage).await.expect("the schema is sound");
        for number in 0..BOOKINGS + STATEMENTS {
            if number >= BOOKINGS / 2 && self.dice.percent(30) {
                _ = connection.tell("BEGIN", stage).await;
            }
            let (statement, is_ordered) =
                if number < BOOKINGS { (self.booking(ty), false) } else { self.search(ty) };
            // A refusal must not undo the bookings that are still uncommitted.
            let is_open = connection.session.status() != session::Status::Idle;
            if !(is_open && statement.starts_with("INSERT") && connection.would_fail(&statement, stage).await)
            {
                connection.compare(&statement, is_ordered, stage).await;
            }
        }
    }
}

impl Connection {
    async fn would_fail(&mut self, statement: &str, stage: &Stage) -> bool {
        _ = self.tell("SAVEPOINT trial", stage).await;
        let fails = self.simple(&statement.replace('#', "")).await.is_err();
        _ = self.tell("ROLLBACK TO trial", stage).await;
        fails
    }
}
