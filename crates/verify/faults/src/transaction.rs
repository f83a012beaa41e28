//! What a workload talks through. It notes all that is common to every operation.
//!
//! Invariant: an operation is in doubt only if its commit was sent.

use client::{Connection, Error, Result, Row, Statement};
use serde::{Deserialize, Serialize};

use crate::history::{Outcome, Span, Writer};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Level {
    /// No level is named. Ledgerline promises snapshot isolation all the same.
    Default,
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

pub struct Transaction<'a> {
    connection: &'a mut Connection,
    clock: &'a Writer,
    /// Prepared statements, or else text with the parameters written in: each takes its own path in a gateway.
    prepared: bool,
    asks_for_id: bool,
    commit_sent: bool,
    rolled_back: bool,
    /// The operation's id.
    pub id: i64,
    pub marked: bool,
    /// Statements that succeeded, BEGIN included.
    pub answers: usize,
    pub server_id: Option<String>,
    pub slowest_read: Option<Span>,
    reading_since: Option<u64>,
}

impl<'a> Transaction<'a> {
    pub fn new(connection: &'a mut Connection, clock: &'a Writer, id: i64) -> Transaction<'a> {
        Transaction {
            connection,
            clock,
            prepared: id % 4 != 0,
            asks_for_id: id % 3 != 0,
            commit_sent: false,
            rolled_back: false,
            id,
            marked: false,
            answers: 0,
            server_id: None,
            slowest_read: None,
            reading_since: None,
        }
    }

    /// By the history's clock.
    pub fn now(&self) -> u64 {
        self.clock.now()
    }

    pub async fn begin(&mut self, level: Level) -> Result<()> {
        let begin = match level {
            Level::Default => "BEGIN",
            Level::ReadCommitted => "BEGIN ISOLATION LEVEL READ COMMITTED",
            Level::RepeatableRead => "BEGIN ISOLATION LEVEL REPEATABLE READ",
            Level::Serializable => "BEGIN ISOLATION LEVEL SERIALIZABLE",
        };
        self.write(begin, &[]).await.map(drop)
    }

    /// A read that takes no lock, and so must be answered in time.
    pub async fn read<T>(&mut self, sql: Statement, parameters: &[i64], map: fn(Row) -> T) -> Result<Vec<T>> {
        self.reading_since = Some(self.clock.now());
        let rows = self.lock(sql, parameters, map).await;
        self.end_read();
        rows
    }

    /// A statement that returns rows and may wait its turn.
    pub async fn lock<T>(&mut self, sql: Statement, parameters: &[i64], map: fn(Row) -> T) -> Result<Vec<T>> {
        let mut rows = Vec::new();
        self.send(sql, parameters, |row| rows.push(map(row))).await?;
        Ok(rows)
    }

    pub async fn write(&mut self, sql: Statement, parameters: &[i64]) -> Result<u64> {
        self.send(sql, parameters, |_| {}).await
    }

    /// A statement that is a transaction by itself, which a gateway may retry unseen.
    pub async fn write_alone(&mut self, sql: Statement, parameters: &[i64]) -> Result<()> {
        self.commit_sent = true;
        self.write(sql, parameters).await.map(drop)
    }

    /// A statement with names in it, which no parameter can stand for.
    pub async fn define(&mut self, sql: &str) -> Result<()> {
        self.connection.run(sql).await.map(drop)
    }

    /// How many rows a query with names in it returns.
    pub async fn count(&mut self, sql: &str) -> Result<u64> {
        self.connection.run(sql).await
    }

    /// The payloads that have come to the session since they were last taken.
    pub fn take_notifications(&mut self) -> Vec<String> {
        self.connection.take_notifications()
    }
    pub async fn define_alone(&mut self, sql: &str) -> Result<()> {
        self.commit_sent = true;
        self.define(sql).await
    }

    /// Commits a transaction that wrote something, and leaves a mark by which to tell whether it did.
    pub async fn commit(&mut self) -> Result<()> {
        self.marked = true;
        self.write("INSERT INTO check_marks VALUES ($1)", &[self.id]).await?;
        if self.asks_for_id {
            let keep = |row: Row| self.server_id = row.text(0).map(String::from);
            self.connection.query("SELECT pg_current_xact_id()", keep).await?;
        }
        self.write_alone("COMMIT", &[]).await
    }

    /// Commits a transaction that only read.
    pub async fn finish(&mut self) -> Result<()> {
        self.write("COMMIT", &[]).await.map(drop)
    }

    /// Commits a transaction that only read and locked. Its locks are confirmed through a journal, so it may be
    /// left in doubt as any other commit may.
    pub async fn finish_with_locks(&mut self) -> Result<()> {
        let result = self.finish().await;
        self.commit_sent = result.as_ref().is_err_and(|error| error.code() == "40003");
        result
    }

    pub async fn roll_back(&mut self) -> Result<()> {
        self.rolled_back = true;
        self.connection.roll_back().await
    }

    pub fn conclude(&mut self, result: &Result<()>) -> Outcome {
        // A read that the client gave up on has waited at least this long.
        self.end_read();
        match result {
            Ok(()) if self.rolled_back => Outcome::RolledBack,
            Ok(()) => Outcome::Committed,
            // A gateway that is draining says 57P01 only if it has done nothing.
            Err(error) if self.commit_sent && error.leaves_doubt() && error.code() != "57P01" => {
                Outcome::InDoubt { code: error.code().into() }
            }
            Err(error @ Error::Connection(_)) => {
                Outcome::Failed { code: error.code().into(), message: error.to_string() }
            }
            Err(Error::Server { code, message }) => {
                Outcome::Failed { code: code.clone(), message: message.clone() }
            }
        }
    }

    fn end_read(&mut self) {
        let read = self.reading_since.take().map(|since| since..self.clock.now());
        self.slowest_read =
            self.slowest_read.take().into_iter().chain(read).max_by_key(|span| span.end - span.start);
    }

    async fn send(&mut self, sql: Statement, parameters: &[i64], each: impl FnMut(Row)) -> Result<u64> {
        let fill = |text: String, (index, value): (usize, &i64)| {
            text.replace(&format!("${}", index + 1), &value.to_string())
        };
        let text = || parameters.iter().enumerate().rev().fold(sql.to_owned(), fill);
        let rows = match self.prepared {
            true => self.connection.execute(sql, parameters, each).await?,
            false => self.connection.query(&text(), each).await?,
        };
        self.answers += 1;
        Ok(rows)
    }
}

/// A row's first column. NULL is a value that no workload writes, so a check will object to it.
pub fn integer(row: Row) -> i64 {
    row.integer(0).unwrap_or(-1)
}
