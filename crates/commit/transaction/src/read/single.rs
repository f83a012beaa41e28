//! A query that is all of its transaction. It needs a snapshot and lookups, but no read set, writes or locks.
//!
//! Its first lookups are left with the request for the snapshot, and the node makes them when that comes. So the
//! session is woken once, for the rows.
//!
//! Invariant: the snapshot is requested after the read has begun, and nothing is read at one whose schema is another
//! than the read was planned under.

use crate::admission::Class;
use crate::admission::limiter::Permit;
use crate::cadence::Patience;
use crate::oneshot::{self, Receiver, Sender};
use crate::read::cached::Cached;
use crate::read::cycle::Cycle;
use crate::read::holds::{Holds, InUse};
use crate::read::inflow::SharedInflow;
use crate::read::lookups::{Asker, Reads};
use crate::stream::Stream;
use crate::{Config, Database, Error, Result, Transaction};
use bytes::Bytes;
use cache::{Budget, Found};
use futures_util::FutureExt;
use protocol::message::read::{Answer, Lookup, Page, Scan};
use protocol::{Epoch, Key, Time};
use smallvec::SmallVec;
use std::cell::OnceCell;
use std::rc::Rc;
use std::time::Duration;

/// What can be looked up, and the part of the answer that is for it.
pub trait Question {
    type Answer;

    fn lookup(&self) -> Lookup;

    fn unpack(answer: Answer) -> Self::Answer;
}

impl Question for Key {
    type Answer = Option<Bytes>;

    fn lookup(&self) -> Lookup {
        Lookup::Key(self.clone())
    }

    fn unpack(answer: Answer) -> Option<Bytes> {
        let Answer::Row(row) = answer else { unreachable!("a key was answered with {answer:?}") };
        row
    }
}

impl Question for Scan {
    type Answer = Page;

    fn lookup(&self) -> Lookup {
        Lookup::Scan(self.clone())
    }

    fn unpack(answer: Answer) -> Page {
        let Answer::Page(page) = answer else { unreachable!("a scan was answered with {answer:?}") };
        page
    }
}

/// All its waits together have the time limit of one short read.
pub struct SingleRead<'a> {
    database: &'a Database,
    schema_version: Epoch,
    /// Before it began.
    waited: Duration,
    /// From its first lookup on.
    admitted: OnceCell<(Permit, SharedSnapshot)>,
    inflow: SharedInflow,
}

/// Empty until it has come.
type SharedSnapshot = Rc<OnceCell<Snapshot>>;

struct Snapshot {
    epoch: Epoch,
    schema_version: Epoch,
    came: Time,
    /// How long its readers had waited by then.
    waited: Duration,
    _in_use: InUse,
}

impl<'a> SingleRead<'a> {
    /// Its lookups fail with [`Error::SchemaChanged`] unless its snapshot turns out to have this `schema_version`.
    pub fn new(database: &'a Database, schema_version: Epoch, waited: Duration) -> Self {
        SingleRead { database, schema_version, waited, admitted: OnceCell::new(), inflow: Rc::default() }
    }

    /// There must be a question, and only one call at a time.
    pub async fn look_up<Q: Question>(&self, questions: &[Q]) -> Result<Vec<Q::Answer>> {
        let mut pending = match self.snapshot() {
            Some(snapshot) => self.ask_at(snapshot, questions),
            None => {
                let timeout = self.database.config().read_timeout.saturating_sub(self.waited);
                let (permit, waited) = self.database.admit(Class::Reader, timeout).await?;
                self.ask_with_snapshot(permit, self.waited + waited, questions)
            }
        };
        let mut answers = Vec::new();
        for answer in &mut pending {
            let answer = Q::unpack(answer.await?);
            answers.reserve_exact(questions.len() - answers.len());
            answers.push(answer);
        }
        Ok(answers)
    }

    fn ask_with_snapshot(&self, permit: Permit, waited: Duration, questions: &[impl Question]) -> Pending {
        self.database.single_reads(|all| {
            let cohort = all.cohort_for(waited);
            self.admitted.get_or_init(|| (permit, cohort.snapshot.clone()));
            let mut pending = Pending::new();
            for question in questions {
                let (sender, receiver) = oneshot::channel();
                let (schema_version, inflow) = (self.schema_version, self.inflow.clone());
                cohort.members.push(Member { lookup: question.lookup(), schema_version, inflow, sender });
                pending.push(receiver);
            }
            pending
        })
    }

    fn ask_at(&self, snapshot: &Snapshot, questions: &[impl Question]) -> Pending {
        let (waited, mut budget) = (self.waited_in_all(snapshot), Budget::default());
        let ask = |lookup| match self.database.cache(|it| it.look_up(snapshot.epoch, &lookup, &mut budget)) {
            Some(Found::Answer(answer)) => oneshot::ready(Ok(answer)),
            _ => self.database.read_for(Asker::SingleRead, snapshot.epoch, lookup, waited, &self.inflow),
        };
        questions.iter().map(Question::lookup).map(ask).collect()
    }

    fn snapshot(&self) -> Option<&Snapshot> {
        self.admitted.get()?.1.get()
    }

    fn waited_in_all(&self, snapshot: &Snapshot) -> Duration {
        snapshot.waited + (self.database.now() - snapshot.came).saturating_sub(self.inflow.borrow().time)
    }

    /// Whether it has a snapshot with the schema that it expected. Until then, not even an empty answer is safe.
    pub fn is_confirmed(&self) -> bool {
        self.snapshot().is_some_and(|snapshot| snapshot.schema_version == self.schema_version)
    }

    /// A transaction that goes on with its admission, its snapshot and its time limit, if it has got that far.
    pub fn grow(&self) -> Option<Transaction> {
        let (permit, snapshot) = (&self.admitted.get()?.0, self.snapshot()?);
        Some(Transaction::of_reader(
            self.database,
            permit.clone(),
            snapshot.epoch,
            self.waited_in_all(snapshot),
        ))
    }
}

type Pending = SmallVec<[Receiver<Result<Answer>>; 2]>;

/// The first lookups of single reads, while they wait for their snapshots. Admission bounds them.
#[derive(Default)]
pub(crate) struct SingleReads {
    cohorts: Vec<Cohort>,
    /// The list of the last cohort to end, for the next to use.
    spare: Vec<Member>,
    pub cycle: Cycle,
    /// Since the last turn, a read has begun while another waited.
    has_had_company: bool,
}

/// The reads that have begun between two turns or in one [`Cycle`], and have waited equally long. They share a snapshot.
struct Cohort {
    waited: Duration,
    snapshot: SharedSnapshot,
    awaited: Awaited,
    /// When its snapshot is to be requested. `None` until its first turn.
    due: Option<Time>,
    members: Vec<Member>,
}

enum Awaited {
    Turn,
    Snapshot(Receiver<Result<(Epoch, Duration)>>),
    Cache(Receiver<()>),
}

struct Member {
    lookup: Lookup,
    schema_version: Epoch,
    inflow: SharedInflow,
    sender: Sender<Result<Answer>>,
}

impl SingleReads {
    fn cohort_for(&mut self, waited: Duration) -> &mut Cohort {
        // One whose snapshot has been requested may be given one that is older than a commit which this client knows of.
        let is_open = |last: &Cohort| matches!(last.awaited, Awaited::Turn) && last.waited == waited;
        self.has_had_company |= !self.cohorts.is_empty();
        if !self.cohorts.last().is_some_and(is_open) {
            let members = std::mem::take(&mut self.spare);
            self.cohorts.push(Cohort {
                waited,
                snapshot: Rc::default(),
                awaited: Awaited::Turn,
                due: None,
                members,
            });
        }
        self.cohorts.last_mut().expect("there is one by now")
    }

    /// Requests snapshots, and makes the lookups whose snapshots have come. Returns when to call again.
    pub fn advance(
        &mut self,
        (stream, patience, holds): (&mut Stream, &Patience, &mut Holds),
        (cached, reads): (&mut Option<Cached>, &mut Reads),
        config: &Config,
        now: Time,
    ) -> Time {
        self.cycle.follow(stream.topology(), config);
        if std::mem::take(&mut self.has_had_company) {
            self.cycle.note_company(now);
        }
        let (patience, mut next) =
            (patience.for_snapshot(config).max(self.cycle.length(now) / 2), Time::NEVER);
        // Among many gateways the cache's stream comes in strides, and an answer from storage takes as long.
        let cache_patience = config.hedge_after + 2 * self.cycle.length(now);
        self.cohorts.retain_mut(|cohort| {
            let due = *cohort.due.get_or_insert_with(|| self.cycle.next(now));
            match &mut cohort.awaited {
                Awaited::Turn if now < due => next = next.min(due),
                Awaited::Turn => {
                    let (sender, receiver) = oneshot::channel();
                    stream.await_fresh(cohort.waited, patience, sender);
                    cohort.awaited = Awaited::Snapshot(receiver);
                }
                Awaited::Snapshot(receiver) => match receiver.now_or_never() {
                    None => {}
                    Some(Err(error)) => {
                        cohort.members.drain(..).for_each(|it| it.sender.send(Err(error.clone())))
                    }
                    Some(Ok((epoch, waited))) => {
                        let (schema_version, _in_use) =
                            (stream.schema_log.version(epoch), holds.track(epoch));
                        cohort.snapshot.get_or_init(|| Snapshot {
                            epoch,
                            schema_version,
                            came: now,
                            waited,
                            _in_use,
                        });
                        cohort.look_up((cached, cache_patience), reads, config, now);
                    }
                },
                Awaited::Cache(receiver) => {
                    if receiver.now_or_never().is_some() {
                        cohort.look_up((cached, cache_patience), reads, config, now);
                    }
                }
            }
            if cohort.members.is_empty() {
                self.spare = std::mem::take(&mut cohort.members);
                self.spare.shrink_to(protocol::limits::SHORT_QUEUE);
            }
            !cohort.members.is_empty()
        });
        next
    }
}

impl Cohort {
    /// Asks the cache, and then storage. Those that the cache will soon be able to answer wait for it, once.
    fn look_up(
        &mut self,
        (cached, patience): (&mut Option<Cached>, Duration),
        reads: &mut Reads,
        config: &Config,
        now: Time,
    ) {
        let Snapshot { epoch, schema_version, came, waited, .. } = *self.snapshot.get().expect("it has come");
        let timeout = config.read_timeout.saturating_sub(waited + (now - came));
        let may_wait = matches!(self.awaited, Awaited::Snapshot(_))
            && cached.as_ref().is_some_and(Cached::is_worth_waiting_for);
        let (mut behind, mut budget, mut reader) = (Vec::new(), Budget::default(), std::ptr::null());
        for member in self.members.drain(..) {
            if member.schema_version != schema_version {
                member.sender.send(Err(Error::SchemaChanged));
                continue;
            }
            if std::mem::replace(&mut reader, Rc::as_ptr(&member.inflow)) != reader {
                budget = Budget::default();
            }
            match cached.as_mut().map(|it| it.reader.look_up(epoch, &member.lookup, &mut budget)) {
                Some(Found::Answer(answer)) => member.sender.send(Ok(answer)),
                Some(Found::Behind) if may_wait => behind.push(member),
                _ => reads.start(
                    epoch,
                    member.lookup,
                    timeout,
                    Asker::SingleRead,
                    &member.inflow,
                    member.sender,
                ),
            }
        }
        if let Some(cached) = cached.as_mut().filter(|_| !behind.is_empty()) {
            let (sender, receiver) = oneshot::channel();
            cached.wait(epoch, patience, sender);
            (self.members, self.awaited) = (behind, Awaited::Cache(receiver));
        }
    }
}
