//! Where a statement's rows go: to the client, or aside for a portal to hand out later.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hasher};

use executor::context::Context;
use types::{Result, Value};

use super::rest::Rest;
use crate::{Client, Formats, OutputColumn};

pub struct Sink<'a> {
    pub client: &'a mut dyn Client,
    formats: &'a Formats,
    /// The client has not been told the columns.
    describes: bool,
    /// If present, rows are put here instead of being sent.
    pub kept: Option<VecDeque<Vec<Value>>>,
    /// If present, the client asks for only so many rows of a query for now.
    pub wanted: Option<u64>,
    /// The query, if it was paused after those.
    pub rest: Option<Rest>,
    /// If present, sums up the rows, to tell whether a second run gave the same.
    pub digest: Option<u64>,
    start: u64,
}

impl<'a> Sink<'a> {
    pub fn new(client: &'a mut dyn Client, formats: &'a Formats, describes: bool) -> Sink<'a> {
        Sink {
            start: client.position(),
            client,
            formats,
            describes,
            kept: None,
            wanted: None,
            rest: None,
            digest: None,
        }
    }

    pub fn begin(&mut self, columns: &[OutputColumn]) {
        if self.describes && self.kept.is_none() {
            self.client.columns(columns, self.formats);
        }
    }

    #[inline]
    pub fn send(&mut self, row: &[Value], columns: &[OutputColumn], context: &Context) -> Result<()> {
        if let Some(digest) = &mut self.digest {
            let mut hasher = foldhash::quality::FixedState::with_seed(*digest).build_hasher();
            let mut cells = Vec::new();
            for (value, column) in row.iter().zip(columns) {
                types::write_framed(value, &mut cells, |out| {
                    types::write_text(value, column.ty, context, out)
                })?;
            }
            hasher.write(&cells);
            *digest = hasher.finish();
        }
        match &mut self.kept {
            Some(kept) => kept.push_back(row.to_vec()),
            None => self.client.row(row, columns, self.formats, context)?,
        }
        Ok(())
    }

    pub async fn send_all(
        &mut self,
        rows: impl IntoIterator<Item = Vec<Value>>,
        columns: &[OutputColumn],
        context: &Context,
    ) -> Result<()> {
        self.begin(columns);
        for row in rows {
            self.send(&row, columns, context)?;
            if self.client.is_full() {
                self.client.flush().await?;
            }
        }
        Ok(())
    }

    /// Takes back the statement's output, unless the client has seen some.
    pub fn retract(&mut self) -> bool {
        self.kept.iter_mut().for_each(VecDeque::clear);
        self.digest = self.digest.map(|_| 0);
        self.client.rewind(self.start)
    }

    pub fn send_notices(&mut self, context: &Context) {
        context
            .notices
            .borrow_mut()
            .drain(..)
            .for_each(|(severity, notice)| self.client.notice(severity, &notice));
    }
}
