//! Makes the target's catalog say what the source's does, in all that the stream does not carry and that reads no row.
//!
//! Invariant: it fails closed. A statement that takes a right away must succeed, and one that gives a right may be
//! refused, which is then said. Each is derived from what the two catalogs hold now, and never from a noticed change.

mod identities;
mod policies;
mod rights;

use anyhow::{Context, Result};
use client::Connection;

use crate::schema::{Stage, Statement};
use crate::sql;

pub use self::policies::drop_policies;

/// It works within a transaction of the target.
pub struct Mending<'a> {
    pub source: &'a mut Connection,
    pub target: &'a mut Connection,
    /// The summaries of the statements that have been run.
    pub done: Vec<String>,
    /// What still differs, each in a sentence.
    pub remarks: Vec<String>,
}

impl<'a> Mending<'a> {
    pub fn new(source: &'a mut Connection, target: &'a mut Connection) -> Self {
        Mending { source, target, done: Vec::new(), remarks: Vec::new() }
    }

    pub async fn require(&mut self, statement: &str) -> Result<()> {
        let summary = Statement::new(Stage::AtSwitch, statement).summary();
        self.target.run(statement).await.with_context(|| summary.clone())?;
        self.done.push(summary);
        Ok(())
    }

    pub async fn attempt(&mut self, statement: &str) -> Result<()> {
        let summary = Statement::new(Stage::AtSwitch, statement).summary();
        match sql::attempt(self.target, statement).await? {
            Ok(()) => self.done.push(summary),
            Err(error) => self.remarks.push(format!("This is not carried over: {summary} ({error}).")),
        }
        Ok(())
    }
}
