//! What a session needs from the world around it: a client to answer, a clock and randomness.

use std::cell::Cell;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use planner::plan::OutputColumn;
use types::{Environment, Error, Result, Value};

use crate::services::passes::{Demand, PassHolder};
use crate::survey::{Question, Survey};
use crate::temporary::{InMemory, TemporaryFile};

/// The thread that runs sessions.
pub trait Host {
    /// Microseconds since 1970.
    fn now_micros(&self) -> i64;

    fn random(&self) -> u64;

    /// Waits until the thread has looked for input and served it. `None` if a turn of the database's node does that.
    fn yield_now(&self) -> Option<LocalBoxFuture<'static, ()>> {
        None
    }

    /// Calls `log`, and waits until its lines are written. False if one is lost, or if the log's reader has stalled.
    fn log_surely(&self, log: &dyn Fn()) -> LocalBoxFuture<'static, bool> {
        log();
        Box::pin(async { true })
    }

    /// A new, empty file for a statement that spills.
    fn temporary_file(&self) -> std::io::Result<std::sync::Arc<dyn TemporaryFile>> {
        Ok(std::sync::Arc::new(InMemory::default()))
    }

    /// How to make a sorted file for the cluster's stores. Without that, loads commit their rows as they are.
    fn file_packer(&self) -> Option<transaction::PackFile> {
        None
    }

    /// Puts a question to every engine of the cluster, this one included. A host whose sessions never log in,
    /// as in the simulator, has nobody to ask.
    fn survey(&self, _question: &Question) -> LocalBoxFuture<'static, Survey> {
        Box::pin(async { Survey::default() })
    }

    /// False for a command that runs sessions in its own process.
    fn is_surveyed(&self) -> bool {
        true
    }

    /// The same, but the survey is incomplete unless it has covered the gateways of this version of the topology.
    fn survey_as_of(&self, question: &Question, _topology_version: u64) -> LocalBoxFuture<'static, Survey> {
        self.survey(question)
    }

    /// The same, for this gateway and those named.
    fn survey_among(
        &self,
        question: &Question,
        _gateways: Vec<protocol::NodeId>,
    ) -> LocalBoxFuture<'static, Survey> {
        self.survey(question)
    }

    /// In whose name this thread takes passes. Without one, every statement asks about its rights.
    fn holder(&self) -> Option<PassHolder> {
        None
    }

    /// The one that all threads of its gateway share.
    fn demand_for_passes(&self) -> Demand {
        Demand::default()
    }

    /// Sees to it that no earlier image of this machine's memory can go on with the open transactions of the sessions
    /// that have logged in as this role.
    fn outdate_images(&self, _login: catalog::Oid) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// This thread's part of its gateway's memory.
    fn thread_bytes(&self) -> usize {
        usize::MAX
    }

    /// Tests make these small, so that a few rows take the path of millions.
    fn bulk_sizes(&self) -> BulkSizes {
        BulkSizes::default()
    }

    /// Tests have each catalog that is amended compared with one that is made from all rows.
    fn checks_shortcuts(&self) -> bool {
        false
    }
}

/// How work that is too large for one commit is divided.
#[derive(Clone, Copy, Debug)]
pub struct BulkSizes {
    pub stride: Stride,
    /// While the cluster has other clients.
    pub gentle_stride: Stride,
    /// How much a load gathers, in order to make each batch of keys that lie close together.
    pub buffer_bytes: usize,
    /// A load that has gathered this much when it first sends any is sorted, and makes files if it grows to several times that.
    pub least_bytes_for_files: usize,
    /// How many threads may sort its rows and make those files.
    pub threads: usize,
    /// A load of a table that others may be writing too is an ordinary write, unless it is larger than this.
    pub shared_table_bytes: usize,
    /// An UPDATE or a DELETE whose rows take more memory than this rewrites its table, if it can. A transaction
    /// that has written more spills.
    pub changed_bytes: usize,
    /// The size of the filter that spares a load from looking up its unique keys.
    pub filter_bytes: usize,
    /// For how long a load's gateway may be out of touch before its rows are reclaimed.
    pub lease: Duration,
    /// A further bound on a page of a scan, and on a batch of a join's lookups. Only tests have one.
    pub batch_rows: usize,
}

/// How fast a load goes.
#[derive(Clone, Copy, Debug)]
pub struct Stride {
    /// The size of each of its commits.
    pub batch_bytes: usize,
    pub batches_in_flight: usize,
}

impl Default for BulkSizes {
    fn default() -> BulkSizes {
        BulkSizes {
            stride: Stride { batch_bytes: 512 << 10, batches_in_flight: 12 },
            gentle_stride: Stride { batch_bytes: 64 << 10, batches_in_flight: 8 },
            buffer_bytes: 32 << 20,
            least_bytes_for_files: 32 << 20,
            threads: 1,
            shared_table_bytes: 200 << 20,
            changed_bytes: 255 << 20,
            filter_bytes: 32 << 20,
            lease: Duration::from_secs(300),
            batch_rows: usize::MAX,
        }
    }
}

/// Which of a list of values are in binary, as the protocol says it: nothing for all text, one
/// flag for all, or one flag each.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Formats(pub smallvec::SmallVec<[bool; 16]>);

impl Clone for Formats {
    #[inline]
    fn clone(&self) -> Formats {
        Formats(smallvec::SmallVec::from_slice(&self.0))
    }
}

impl Formats {
    #[inline]
    pub fn is_binary(&self, place: usize) -> bool {
        self.0.get(place).or(self.0.first()).copied().unwrap_or(false)
    }

    /// Whether they can be those of so many values.
    pub fn fit(&self, count: usize) -> bool {
        self.0.len() <= 1 || self.0.len() == count
    }
}

/// How a statement ended: `INSERT 0` and 3 rows, or `BEGIN` and no count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Completion {
    pub tag: &'static str,
    pub rows: Option<u64>,
}

/// Where a session's answers go. Everything is buffered until [`Client::flush`], or until the
/// session's call returns. Errors are returned to the caller instead.
pub trait Client {
    /// Precedes the rows of each statement of a simple query.
    fn columns(&mut self, columns: &[OutputColumn], formats: &Formats);

    /// Answers the Bind of an exchange.
    fn bound(&mut self) {}

    /// Answers a Describe, of a statement that may have no `result`.
    fn describe(&mut self, result: Option<(&[OutputColumn], &Formats)>) {
        result.into_iter().for_each(|(columns, formats)| self.columns(columns, formats));
    }

    /// Writing values has checkpoints. If the statement is stopped at one, no part of the row may remain.
    fn row(
        &mut self,
        values: &[Value],
        columns: &[OutputColumn],
        formats: &Formats,
        environment: &dyn Environment,
    ) -> Result<()>;

    fn complete(&mut self, completion: Completion);

    /// The query held no statement.
    fn empty(&mut self);

    /// The portal has more rows than were asked for.
    fn suspended(&mut self);

    /// `severity` is `NOTICE` or `WARNING`.
    fn notice(&mut self, severity: &'static str, notice: &Error);

    /// How many bytes have ever been written, sent or not.
    fn position(&self) -> u64;

    /// How many of those can no longer be taken back.
    fn sent_position(&self) -> u64;

    /// Takes back all that was written after `position`. False, with no effect, if some has been sent.
    fn rewind(&mut self, position: u64) -> bool;
    /// As [`Self::rewind`], and returns what it took back. A client need not be able to.
    fn take_back(&mut self, _position: u64) -> Option<Vec<u8>> {
        None
    }
    /// Writes again some whole messages that were [taken back](Self::take_back).
    fn put_back(&mut self, _messages: &[u8]) {
        unreachable!("nothing has been taken back")
    }

    /// Whether so much is buffered that the session should flush before it writes more.
    fn is_full(&self) -> bool;

    fn flush(&mut self) -> LocalBoxFuture<'_, Result<()>>;

    fn begin_copy_in(&mut self, columns: usize, binary: bool);

    /// Flushes, then waits for the next piece of data. `None` at its end, an error if the client gave up.
    fn read_copy_data(&mut self) -> LocalBoxFuture<'_, Result<Option<Bytes>>>;

    fn begin_copy_out(&mut self, columns: usize, binary: bool);

    fn write_copy_data(&mut self, data: &[u8]);

    fn end_copy_out(&mut self);
}

/// Cancels the statement that a session is running, if it is running one.
#[derive(Clone, Default)]
pub struct Canceller(pub Rc<Signal>);

impl Canceller {
    pub fn cancel(&self) {
        self.0.raise();
    }
}

/// A flag that one task can wait for.
#[derive(Default)]
pub struct Signal {
    raised: Cell<bool>,
    waiter: Cell<Option<Waker>>,
}

impl Signal {
    pub fn raise(&self) {
        self.raised.set(true);
        self.waiter.take().into_iter().for_each(Waker::wake);
    }

    pub fn is_raised(&self) -> bool {
        self.raised.get()
    }

    pub fn lower(&self) {
        self.raised.set(false);
    }

    pub fn poll(&self, task: &std::task::Context) -> Poll<()> {
        let known = self.waiter.take().filter(|known| known.will_wake(task.waker()));
        self.waiter.set(Some(known.unwrap_or_else(|| task.waker().clone())));
        if self.raised.get() { Poll::Ready(()) } else { Poll::Pending }
    }
}
