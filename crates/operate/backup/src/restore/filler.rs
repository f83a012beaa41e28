//! Rows that a restore makes up, and loads together with the backup's.

use super::Source;
use super::files::bytes_of;
use crate::format::Rows;
use anyhow::{Result, ensure};
use bytes::Bytes;
use protocol::{Key, KeyRange};
use std::iter::Peekable;

pub type Filling<'a> = Box<dyn Iterator<Item = Result<(Key, Bytes)>> + 'a>;

pub trait Filler: Sync {
    /// Differs if the rows do, so that a restore cannot go on with others than it began with.
    fn identity(&self) -> u64;
    /// In key order, and the same on every machine.
    fn rows_of(&self, bucket: u8) -> Result<Filling<'_>>;
}

/// The rows of a source, merged with a filler's.
pub(super) struct Filled<'a, S> {
    source: S,
    /// What is left of the source's last run.
    stored: Peekable<std::vec::IntoIter<(Key, Bytes)>>,
    filling: Option<Filling<'a>>,
    next_filled: Option<(Key, Bytes)>,
    /// The keys that may still come.
    rest: KeyRange,
}

impl<'a, S: Source> Filled<'a, S> {
    /// The source must have only `keys`, which reach to the end of their bucket.
    pub fn new(source: S, keys: KeyRange, filler: Option<&'a dyn Filler>) -> Result<Filled<'a, S>> {
        let mut filling = filler.map(|filler| filler.rows_of(keys.start.bucket())).transpose()?;
        let is_loaded = |row: &Result<(Key, Bytes)>| {
            row.as_ref().is_ok_and(|(key, _)| *key < keys.start && key.bucket() == keys.start.bucket())
        };
        let next_filled = filling.iter_mut().flatten().find(|row| !is_loaded(row)).transpose()?;
        Ok(Filled { source, stored: Vec::new().into_iter().peekable(), filling, next_filled, rest: keys })
    }
}

impl<S: Source> Source for Filled<'_, S> {
    async fn next_run(&mut self, run_bytes: usize) -> Result<Option<Rows>> {
        let Some(filling) = &mut self.filling else { return self.source.next_run(run_bytes).await };
        let (mut run, mut bytes) = (Rows::new(), 0);
        while bytes < run_bytes {
            if self.stored.peek().is_none() {
                self.stored =
                    self.source.next_run(run_bytes).await?.unwrap_or_default().into_iter().peekable();
            }
            let filled = self.next_filled.as_ref().map(|(key, _)| key);
            let row = match self.stored.next_if(|(key, _)| filled.is_none_or(|filled| key < filled)) {
                None => std::mem::replace(&mut self.next_filled, filling.next().transpose()?),
                stored => stored,
            };
            let Some(row) = row else { break };
            ensure!(
                self.rest.contains(&row.0),
                "a generated row is out of order, or has the key {:?} of another",
                row.0
            );
            self.rest.start = row.0.successor();
            bytes += bytes_of(std::slice::from_ref(&row));
            run.push(row);
        }
        Ok((!run.is_empty()).then_some(run))
    }
}
