//! Fetches the tables that a peer [lends](crate::lender), piece by piece. A background thread writes and checks them.

use crate::engine::{Engine, Error, Result, SortedFile};
use crate::store::Store;
use protocol::message::probe::{Finding, Loan, Question};
use protocol::{Key, KeyRange, NodeId, Time};
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::task::Waker;

/// One loan, from the first question to its tables being whole.
pub struct Borrowing<F> {
    /// Those that were asked for, until the peer has said which it lends.
    pub keys: KeyRange,
    pub peer: NodeId,
    loan: Option<Loan>,
    /// The table and the offset of the next piece.
    next: (u32, u64),
    pub step: Step<F>,
}

pub enum Step<F> {
    /// The next question is to be asked.
    Idle(F),
    Asked {
        id: u64,
        sent: Time,
        until: Time,
        file: F,
    },
    /// A job has the file, and will send it back.
    Writing(Receiver<Result<F>>),
    /// Since then the tables have been whole and sound.
    Whole(F, Time),
    /// The rows up to this key had better be copied by pages.
    Declined(Key),
    /// The peer has not answered, or has made no sense.
    Failed,
}

impl<F: SortedFile> Borrowing<F> {
    pub fn new(keys: KeyRange, peer: NodeId, file: F) -> Borrowing<F> {
        Borrowing { keys, peer, loan: None, next: (0, 0), step: Step::Idle(file) }
    }

    /// It must be idle.
    pub fn ask(&mut self, id: u64, sent: Time, until: Time) -> Question {
        let Step::Idle(file) = std::mem::replace(&mut self.step, Step::Failed) else {
            panic!("a second question about the loan of {:?}", self.keys);
        };
        self.step = Step::Asked { id, sent, until, file };
        match &self.loan {
            None => Question::Lend(self.keys.clone()),
            Some(loan) => Question::Piece { loan: loan.id, table: self.next.0, offset: self.next.1 },
        }
    }

    pub fn has_loan(&self) -> bool {
        self.loan.is_some()
    }

    /// Takes the answer to its question.
    pub fn receive(&mut self, finding: Finding, engine: &impl Engine, waker: &Waker) {
        let Step::Asked { mut file, .. } = std::mem::replace(&mut self.step, Step::Failed) else { return };
        match (finding, &self.loan) {
            (Finding::NoLoan(until), None) if self.keys.start < until => {
                self.step = Step::Declined(until.min(self.keys.end.clone()))
            }
            (Finding::Loan(loan), None) if self.makes_sense(&loan) => {
                (self.keys, self.step) = (loan.keys.clone(), Step::Idle(file));
                self.loan = Some(loan);
            }
            (Finding::Piece(piece), Some(Loan { table_bytes, has_overlay, .. })) => {
                let (table, end) = (self.next.0 as usize, self.next.1 + piece.len() as u64);
                if piece.is_empty() || end > table_bytes[table] {
                    return;
                }
                self.next = if end < table_bytes[table] { (self.next.0, end) } else { (self.next.0 + 1, 0) };
                let is_last = self.next.0 as usize == table_bytes.len();
                let place = Some(table).filter(|_| !*has_overlay || table + 1 < table_bytes.len());
                let ((sender, receiver), waker) = (channel(), waker.clone());
                self.step = Step::Writing(receiver);
                engine.run_in_background(move || {
                    let written = file.append_lent(place, &piece);
                    let finished = written.and_then(|()| if is_last { file.finish_lent() } else { Ok(()) });
                    _ = sender.send(finished.map(|()| file));
                    waker.wake();
                });
            }
            _ => {}
        }
    }

    fn makes_sense(&self, Loan { keys, table_bytes, has_overlay, after, through, .. }: &Loan) -> bool {
        (keys.start == self.keys.start && !keys.is_empty() && self.keys.covers(keys))
            && (table_bytes.len() > usize::from(*has_overlay) && after <= through)
    }

    /// Takes the file back if its job has ended, and gives up on an answer that is late.
    pub fn poll(&mut self, now: Time) -> Result<()> {
        let is_whole = self.loan.as_ref().is_some_and(|loan| self.next.0 as usize == loan.table_bytes.len());
        self.step = match &self.step {
            Step::Asked { until, .. } if now >= *until => Step::Failed,
            Step::Writing(receiver) => match receiver.try_recv() {
                Ok(Ok(file)) if is_whole => Step::Whole(file, now),
                Ok(Ok(file)) => Step::Idle(file),
                // The peer finds the damage when it is asked for those rows.
                Ok(Err(Error::Corrupt(complaint))) => {
                    tracing::warn!(complaint.reason, peer = %self.peer, "a table that a peer has lent is damaged");
                    Step::Declined(self.keys.end.clone())
                }
                Ok(Err(error)) => return Err(error),
                Err(TryRecvError::Empty) => return Ok(()),
                Err(TryRecvError::Disconnected) => {
                    return Err(Error::Failed("writing a table panicked".into()));
                }
            },
            _ => return Ok(()),
        };
        Ok(())
    }

    /// Since when its tables have been whole, if the store can take them now. They may have rows of any epoch that
    /// the peer had applied, so it must have got as far.
    pub fn ready_since<E: Engine>(&self, store: &Store<E>) -> Option<Time> {
        let (Step::Whole(_, since), Some(loan)) = (&self.step, &self.loan) else { return None };
        (loan.through <= store.applied() && store.index.can_ingest(&self.keys)).then_some(*since)
    }

    /// It must be whole. Returns false if the engine would not take the tables.
    pub fn install<E: Engine<File = F>>(self, store: &mut Store<E>) -> Result<bool> {
        let (Step::Whole(file, _), Some(loan)) = (self.step, self.loan) else {
            panic!("the loan of {:?} is not whole", self.keys);
        };
        store.install_loan(loan.keys, file, loan.after)
    }
}
