//! Where a statement's rows go: to the client, or aside for a portal to hand out later.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};

use bytes::Bytes;
use context::Context;
use futures_util::future::LocalBoxFuture;
use transaction::{Past, RowVersion};
use types::{Environment, Error, Result, Value, code};

use super::draft::Description;
use super::rest::Rest;
use crate::{Client, Completion, Formats, OutputColumn};

pub struct Sink<'a> {
    pub client: &'a mut dyn Client,
    pub formats: &'a Formats,
    /// The client has not been told the columns.
    pub describes: bool,
    /// How it has been told, if they may yet change.
    pub description: Option<Description>,
    /// If present, rows are put here instead of being sent.
    pub kept: Option<VecDeque<Vec<Value>>>,
    /// For each of those, if the query locks: the rows that it was made of.
    pub locked: VecDeque<Vec<RowVersion>>,
    /// But so many go to the client first. They are written out before any commit, since that can fail.
    pub unkept: u64,
    /// How many have gone to the client.
    pub passed: u64,
    /// If present, the client asks for only so many rows of a query for now.
    pub wanted: Option<u64>,
    /// The query, if it was paused after those.
    pub rest: Option<Rest>,
    /// If present, the query does not see what its transaction has written since.
    pub past: Option<Past>,
    /// If present, sums up the rows, count, notices and COPY data, to tell whether a second run gave the same.
    pub digest: Option<u64>,
    /// Nothing goes to the client, which has had it all from an earlier run.
    is_mute: bool,
    /// Where the statement's output begins.
    pub start: u64,
}

impl<'a> Sink<'a> {
    pub fn new(client: &'a mut dyn Client, formats: &'a Formats, describes: bool) -> Sink<'a> {
        Sink {
            start: client.position(),
            client,
            formats,
            describes,
            description: None,
            kept: None,
            locked: VecDeque::new(),
            wanted: None,
            rest: None,
            past: None,
            digest: None,
            unkept: 0,
            passed: 0,
            is_mute: false,
        }
    }

    /// One that only makes a digest.
    pub fn mute(client: &'a mut dyn Client, formats: &'a Formats) -> Sink<'a> {
        Sink { digest: Some(0), is_mute: true, ..Sink::new(client, formats, false) }
    }

    pub fn is_mute(&self) -> bool {
        self.is_mute
    }

    fn add_to_digest(&mut self, output: impl Hash) {
        self.digest =
            self.digest.map(|so_far| foldhash::quality::FixedState::with_seed(so_far).hash_one(output));
    }

    pub fn begin(&mut self, columns: &[OutputColumn]) {
        if self.describes && self.kept.is_none() {
            self.client.columns(columns, self.formats);
        }
    }

    #[inline]
    pub fn send(&mut self, row: &[Value], columns: &[OutputColumn], context: &Context) -> Result<()> {
        if self.digest.is_some() {
            let mut cells = Vec::new();
            for (value, column) in row.iter().zip(columns) {
                types::write_framed(value, &mut cells, |out| {
                    types::write_text(value, column.ty, context, out)
                })?;
            }
            self.add_to_digest(cells);
        }
        match &mut self.kept {
            Some(kept) if self.passed == self.unkept => kept.push_back(row.to_vec()),
            _ => {
                if !self.is_mute {
                    self.client.row(row, columns, self.formats, context)?;
                }
                self.passed += 1;
            }
        }
        if self.client.is_full() {
            // Its rows may be sent from here on.
            let transaction = context.activity.transaction.borrow().upgrade();
            if transaction.is_some_and(|it| it.grouping().leave().is_err()) {
                return Err(Error::new(code::SERIALIZATION_FAILURE, "could not serialize access"));
            }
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
            if self.is_full() {
                context.await_client(self.client.flush()).await?;
                context.rights.note_news();
            }
        }
        Ok(())
    }

    /// Takes back the statement's output, unless the client has seen some.
    pub fn retract(&mut self) -> bool {
        self.kept.iter_mut().for_each(VecDeque::clear);
        self.locked.clear();
        // A paused query would keep its transaction, and so its locks, from ending.
        (self.digest, self.passed, self.rest) = (self.digest.map(|_| 0), 0, None);
        self.client.rewind(self.start)
    }

    /// To be called before each run of a statement. Fails if the client has seen some of an earlier one.
    pub fn start_over(&mut self) -> Result<()> {
        let message = "could not serialize access due to concurrent update";
        if self.retract() { Ok(()) } else { Err(Error::new(code::SERIALIZATION_FAILURE, message)) }
    }

    pub fn send_notices(&mut self, context: &Context) {
        context.notices.borrow_mut().drain(..).for_each(|(severity, notice)| self.notice(severity, &notice));
    }
}

/// For output other than rows, which a second run must reproduce as well.
impl Client for Sink<'_> {
    fn notice(&mut self, severity: &'static str, notice: &Error) {
        if self.digest.is_some() {
            self.add_to_digest(format!("{severity} {notice:?}"));
        }
        if !self.is_mute {
            self.client.notice(severity, notice);
        }
    }

    fn begin_copy_out(&mut self, columns: usize, binary: bool) {
        self.add_to_digest(columns);
        if !self.is_mute {
            self.client.begin_copy_out(columns, binary);
        }
    }

    fn write_copy_data(&mut self, data: &[u8]) {
        self.add_to_digest(data);
        if !self.is_mute {
            self.client.write_copy_data(data);
        }
    }

    fn end_copy_out(&mut self) {
        if !self.is_mute {
            self.client.end_copy_out();
        }
    }

    /// A replay must not let out the news of a lock that it has yet to take again.
    fn is_full(&self) -> bool {
        !self.is_mute && self.client.is_full()
    }

    fn flush(&mut self) -> LocalBoxFuture<'_, Result<()>> {
        self.client.flush()
    }

    fn begin_copy_in(&mut self, columns: usize, binary: bool) {
        self.client.begin_copy_in(columns, binary);
    }

    fn read_copy_data(&mut self) -> LocalBoxFuture<'_, Result<Option<Bytes>>> {
        self.client.read_copy_data()
    }

    fn columns(&mut self, columns: &[OutputColumn], formats: &Formats) {
        self.client.columns(columns, formats);
    }

    fn row(&mut self, _: &[Value], _: &[OutputColumn], _: &Formats, _: &dyn Environment) -> Result<()> {
        unreachable!("rows go by way of `send`")
    }

    fn complete(&mut self, completion: Completion) {
        self.add_to_digest((completion.tag, completion.rows));
        if !self.is_mute {
            self.client.complete(completion);
        }
    }

    fn empty(&mut self) {
        self.client.empty();
    }

    fn suspended(&mut self) {
        self.add_to_digest("suspended");
        if !self.is_mute {
            self.client.suspended();
        }
    }

    fn position(&self) -> u64 {
        self.client.position()
    }

    fn sent_position(&self) -> u64 {
        self.client.sent_position()
    }

    fn rewind(&mut self, position: u64) -> bool {
        self.client.rewind(position)
    }
}
