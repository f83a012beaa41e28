//! Lends the engine's tables, as they are on the disk, to a peer that [lacks their rows](crate::copier).
//!
//! Nobody then decompresses those rows, or compresses them again. The tables are of no one epoch, so the peer takes
//! them for old rows, and brings them up to date by our change log.
//!
//! Invariant: a row of a [`Loan`] is right, unless the change log names its key after `after` and by `through`.

use crate::Config;
use crate::copier::LEAST_ROW_BYTES;
use crate::engine::{Effort, Engine, Lent, Result, Scratch};
use crate::reader::Asker;
use crate::record::Record;
use crate::store::Store;
use flow::TokenBucket;
use protocol::message::probe::{Finding, Loan, ProbeReply};
use protocol::{Context, Epoch, KeyRange, KeySet, NodeId, Time, limits, timing};
use rand::Rng;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

/// With this many loans being made or fetched, other peers are told to ask elsewhere.
const MOST_LOANS: usize = 8;
/// An open table keeps its room on the disk, even once it has been compacted away.
const LAPSE: std::time::Duration = timing::LEASE;

struct Open {
    id: u64,
    borrower: NodeId,
    tables: Vec<Arc<dyn Scratch>>,
    until: Time,
}

/// What another thread has done.
enum Done {
    /// With the epoch of the flush that it was begun at.
    Lent(Lent, Epoch),
    Piece(Option<Finding>),
}

type Outcome = (Asker, Result<Done>);

pub struct Lender {
    /// About how large a loan is.
    loan_bytes: u64,
    piece_bytes: usize,
    /// A lost machine's ranges go to dozens of stores, which all borrow from the same few. So lending has the same limit as copying.
    throttle: TokenBucket,
    /// It then lends at half of that.
    pub yields_to_clients: bool,
    /// The questions for pieces that wait for it: the loan, the table and the offset. Each open loan has one at most.
    wanted: VecDeque<(Asker, (u64, u32, u64))>,
    open: Vec<Open>,
    /// Each peer has one question at a time about a loan. Beyond twice the most loans, more are refused.
    running: usize,
    outcomes: (Sender<Outcome>, Receiver<Outcome>),
}

impl Lender {
    pub fn new(config: &Config) -> Lender {
        Lender {
            // A loan takes more round trips than a page does, so it must not bring less.
            loan_bytes: (config.copy_file_bytes as u64 / 2)
                .max((config.page_rows as u64 * LEAST_ROW_BYTES).min(config.page_bytes as u64)),
            piece_bytes: (2 * config.page_bytes).min(limits::BYTES_PER_TURN),
            throttle: TokenBucket::new(config.copy_bytes_per_second),
            yields_to_clients: false,
            wanted: VecDeque::new(),
            open: Vec::new(),
            running: 0,
            outcomes: channel(),
        }
    }

    /// Begins a loan of the first of `keys`.
    pub fn lend<E: Engine>(
        &mut self,
        asker: Asker,
        keys: KeyRange,
        store: &Store<E>,
        context: &mut Context,
    ) -> Result<()> {
        if self.running + self.open.len() >= MOST_LOANS || keys.is_empty() || !store.has_begun() {
            context.send(asker.node, ProbeReply { id: asker.id, finding: None });
            return Ok(());
        }
        let rows = store.index.flushed_rows();
        let after: Epoch = Record::Applied.read(&[], &*rows)?.unwrap_or_default();
        let held: KeySet = Record::Held.read(&[], &*rows)?.unwrap_or_default();
        let sound = held.intersection(store.held()).intersection(&store.log.covered(after.next()));
        match sound.around(&keys.start).and_then(|run| run.intersection(&keys)) {
            Some(keys) => {
                let lend = store.engine.lend(rows, keys, self.loan_bytes);
                store.engine.run_in_background(self.job(
                    asker,
                    move || Ok(Done::Lent(lend()?, after)),
                    context,
                ));
            }
            None => context
                .send(asker.node, ProbeReply { id: asker.id, finding: Some(Finding::NoLoan(keys.end)) }),
        }
        Ok(())
    }

    pub fn want_piece(&mut self, asker: Asker, piece: (u64, u32, u64), context: &mut Context) {
        self.wanted.retain(|(_, (loan, ..))| *loan != piece.0);
        match self.open.iter().any(|open| open.id == piece.0) {
            true => self.wanted.push_back((asker, piece)),
            false => context.send(asker.node, ProbeReply { id: asker.id, finding: None }),
        }
    }

    /// Sends the piece of a loan's table that begins at `offset`. After the last, the loan is closed.
    fn send_piece(
        &mut self,
        asker: Asker,
        (loan, table, offset): (u64, u32, u64),
        engine: &impl Engine,
        context: &mut Context,
    ) {
        let place = self.open.iter().position(|open| (open.id, open.borrower) == (loan, asker.node));
        let file = place.and_then(|place| self.open[place].tables.get(table as usize).cloned());
        let file = file.filter(|file| offset < file.size_bytes() && self.running < 2 * MOST_LOANS);
        let Some((place, file)) = place.zip(file) else {
            return context.send(asker.node, ProbeReply { id: asker.id, finding: None });
        };
        let length = (file.size_bytes() - offset).min(self.piece_bytes as u64);
        self.open[place].until = context.now + LAPSE;
        self.throttle.spend(length << u8::from(self.yields_to_clients), context.now);
        let is_last =
            table as usize + 1 == self.open[place].tables.len() && offset + length == file.size_bytes();
        // To close a large file that has been deleted takes long, so the other thread does that too.
        let closed = is_last.then(|| self.open.remove(place));
        let read = move || {
            let piece = file.read(offset, length as usize, Effort::Any).ok().map(Finding::Piece);
            drop(closed);
            Ok(Done::Piece(piece))
        };
        engine.read_from_disk(self.job(asker, read, context));
    }

    fn job<W: FnOnce() -> Result<Done>>(
        &mut self,
        asker: Asker,
        work: W,
        context: &Context,
    ) -> impl FnOnce() + use<W> {
        self.running += 1;
        let (outcomes, waker) = (self.outcomes.0.clone(), context.waker.clone());
        move || {
            _ = outcomes.send((asker, work()));
            waker.wake();
        }
    }

    /// Starts the jobs that may start, and answers for those that have ended. Returns when it wants to go on.
    pub fn tick<E: Engine>(&mut self, store: &Store<E>, context: &mut Context) -> Result<Time> {
        while self.throttle.ready_at() <= context.now
            && let Some((asker, piece)) = self.wanted.pop_front()
        {
            self.send_piece(asker, piece, &store.engine, context);
        }
        for lapsed in self.open.extract_if(.., |open| open.until <= context.now) {
            store.engine.run_in_background(move || drop(lapsed));
        }
        while self.running > 0
            && let Ok((asker, done)) = self.outcomes.1.try_recv()
        {
            self.running -= 1;
            let finding = match done? {
                Done::Piece(piece) => piece,
                Done::Lent(Lent { keys, tables, .. }, _) if tables.is_empty() => {
                    Some(Finding::NoLoan(keys.end))
                }
                // An attached file enters the engine ahead of its epoch.
                Done::Lent(Lent { keys, .. }, _)
                    if !store.held().covers(&keys) || store.is_attaching(&keys) =>
                {
                    None
                }
                Done::Lent(Lent { keys, tables, has_overlay }, after) => {
                    let (id, table_bytes) =
                        (context.random.random(), tables.iter().map(|it| it.size_bytes()).collect());
                    self.open.push(Open { id, borrower: asker.node, tables, until: context.now + LAPSE });
                    Some(Finding::Loan(Loan {
                        id,
                        keys,
                        table_bytes,
                        has_overlay,
                        after,
                        through: store.applied(),
                    }))
                }
            };
            context.send(asker.node, ProbeReply { id: asker.id, finding });
        }
        let lapses = self.open.iter().map(|open| open.until);
        Ok(lapses.chain(self.wanted.front().map(|_| self.throttle.ready_at())).fold(Time::NEVER, Time::min))
    }

    /// Waits until no other thread is reading the engine. Those peers will ask again.
    pub fn abandon_jobs(&mut self) {
        self.outcomes.1.iter().take(std::mem::take(&mut self.running)).for_each(drop);
    }
}
