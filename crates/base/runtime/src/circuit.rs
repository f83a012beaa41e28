//! A node's end of the line to its machine's [switch](crate::Switch), and the circuits on it.
//!
//! Invariant: a circuit has at most [`WINDOW_BYTES`] on their way in each direction. So a reader that
//! is frozen holds up only its own writer, and a huge message lets others pass between its pieces.

use crate::beat::Traffic;
use crate::cell::{Cell, MAX_DATA_BYTES};
use crate::connection::{Connection, KEPT_BUFFER_BYTES};
use crate::frame::invalid;
use crate::ring::Urgency;
use crate::silence::{BROKEN, ROUND, Silence};
use crate::transport::Transport;
use protocol::{HashMap, limits};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const WINDOW_BYTES: usize = 4 * limits::FULL_BUFFER_BYTES;

/// Serves one connection only, because the switch numbers its circuits afresh on the next.
#[derive(Clone, Default)]
pub struct Line(Rc<RefCell<Shared>>);

#[derive(Default)]
struct Shared {
    /// Bounded by the circuits' windows.
    queue: Vec<u8>,
    /// Of the most urgent cell in the queue.
    urgency: Option<Urgency>,
    requests: RequestCounts,
    task: Option<Waker>,
    ends: HashMap<u64, End>,
    last_number: u64,
    silence: Silence,
}

/// Both ends number the cells of data that the switch sends.
#[derive(Default)]
struct RequestCounts {
    data_cells: u64,
    /// The last that had a request…
    heard: u64,
    /// …the last of those that the node has had a turn for…
    done: u64,
    /// …and the last that the switch has been told so of.
    told: u64,
}

#[derive(Default)]
struct End {
    unread: VecDeque<u8>,
    /// Read, and not yet given back as credit.
    owed_bytes: usize,
    /// Written, and not yet given back as credit.
    spent_bytes: usize,
    brings_requests: bool,
    is_closed: bool,
    /// It was not the peer that closed it.
    is_broken: bool,
    task: Option<Waker>,
}

impl Shared {
    fn send(&mut self, cell: Cell) {
        self.send_as(Urgency::High, cell);
    }

    fn send_as(&mut self, urgency: Urgency, cell: Cell) {
        self.urgency = self.urgency.max(Some(urgency));
        cell.put(&mut self.queue);
        self.silence.expect_answer();
        self.task.take().into_iter().for_each(Waker::wake);
    }

    /// Changes a circuit's end, unless it has been dropped, and wakes its user.
    fn update(&mut self, number: u64, change: impl FnOnce(&mut End)) {
        if let Some(end) = self.ends.get_mut(&number) {
            change(end);
            end.task.take().into_iter().for_each(Waker::wake);
        }
    }

    fn break_off(&mut self, number: u64) {
        self.update(number, |end| (end.is_closed, end.is_broken) = (true, true));
    }

    fn break_all(&mut self) {
        self.ends.keys().copied().collect::<Vec<_>>().into_iter().for_each(|number| self.break_off(number));
    }
}

impl Line {
    /// Whether anyone is at `address` shows only when the circuit is read.
    pub fn open(&self, address: &str, traffic: Traffic) -> io::Result<Circuit> {
        let mut shared = self.0.borrow_mut();
        if shared.silence.is_too_long() {
            return Err(BROKEN.into());
        }
        shared.last_number += 2;
        let number = shared.last_number;
        shared.send(Cell::Open(number, address, traffic));
        drop(shared);
        Ok(self.attach(number, traffic))
    }

    /// This end will send that `traffic`.
    fn attach(&self, number: u64, traffic: Traffic) -> Circuit {
        let urgency = match traffic {
            Traffic::Reads | Traffic::Answers => Urgency::Low,
            Traffic::Requests => Urgency::Medium,
            Traffic::Paced | Traffic::Stream => Urgency::High,
        };
        self.0.borrow_mut().ends.insert(number, End::default());
        Circuit { line: self.clone(), number, urgency }
    }

    /// The node has dealt with all that has arrived, and has woken the tasks that will send its answers.
    pub fn end_turn(&self) {
        let Shared { requests, task, .. } = &mut *self.0.borrow_mut();
        requests.done = requests.heard;
        if requests.done > requests.told {
            task.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Asks for the circuits that others open to `address`.
    pub fn listen_at(&self, address: &str) {
        self.0.borrow_mut().send(Cell::Name(address));
    }

    /// Moves cells both ways until the connection fails.
    pub fn poll_exchange(
        &self,
        context: &mut Context,
        connection: &mut Connection,
        mut accept: impl FnMut(Circuit),
    ) -> Poll<io::Result<std::convert::Infallible>> {
        let mut shared = self.0.borrow_mut();
        shared.task.get_or_insert_with(|| context.waker().clone());
        let done = shared.requests.done;
        if std::mem::replace(&mut shared.requests.told, done) < done {
            Cell::Done(done).put(&mut shared.queue);
            shared.urgency.get_or_insert(Urgency::Low);
        }
        let _ = connection.poll_send_as(shared.urgency.take(), context, &mut shared.queue)?;
        drop(shared);
        loop {
            ready!(connection.poll_receive_cells(context, |cell| self.receive(cell, &mut accept)))?;
        }
    }

    /// Breaks every circuit whenever the switch has been silent for too long.
    ///
    /// It must run in the same task as [`Self::poll_exchange`], which is woken whenever something is sent.
    pub async fn watch(&self) -> std::convert::Infallible {
        loop {
            let is_owed = || self.0.borrow().silence.is_answer_owed();
            std::future::poll_fn(|_| if is_owed() { Poll::Ready(()) } else { Poll::Pending }).await;
            tokio::time::sleep(ROUND).await;
            let mut shared = self.0.borrow_mut();
            if shared.silence.count_round() {
                tracing::warn!("this machine's switch is silent, so other machines are dialled directly");
                shared.break_all();
            }
        }
    }

    fn receive(&self, cell: Cell, accept: impl FnOnce(Circuit)) -> io::Result<()> {
        self.0.borrow_mut().silence.end();
        if let Cell::Data(number, _) = cell {
            let Shared { requests, ends, .. } = &mut *self.0.borrow_mut();
            requests.data_cells += 1;
            if ends.get(&number).is_some_and(|end| end.brings_requests) {
                requests.heard = requests.data_cells;
            }
        }
        let update = |number, change: &dyn Fn(&mut End)| self.0.borrow_mut().update(number, change);
        match cell {
            Cell::Open(number, ..) if number % 2 == 0 || self.0.borrow().ends.contains_key(&number) => {
                return Err(invalid("the switch opens a number that is not free"));
            }
            Cell::Open(number, _, traffic) => {
                let circuit = self.attach(number, traffic.opposite());
                update(number, &|end| end.brings_requests = traffic.is_request());
                accept(circuit)
            }
            Cell::Data(number, bytes) => update(number, &|end| {
                end.is_closed |= end.unread.len() + bytes.len() > WINDOW_BYTES;
                if !end.is_closed {
                    end.unread.extend(bytes);
                }
            }),
            Cell::Credit(number) => {
                update(number, &|end| {
                    end.spent_bytes = end.spent_bytes.saturating_sub(limits::FULL_BUFFER_BYTES)
                });
            }
            Cell::Close(number) => update(number, &|end| end.is_closed = true),
            Cell::Break(number) => self.0.borrow_mut().break_off(number),
            Cell::Alive => {}
            Cell::Name(_) | Cell::Pace(..) | Cell::Clock(_) | Cell::Echo(_) | Cell::Done(_) => {
                return Err(invalid("the switch takes us for another switch"));
            }
        }
        Ok(())
    }

    /// The connection has failed, and every circuit with it.
    pub fn close(self) {
        self.0.borrow_mut().break_all();
    }
}

pub struct Circuit {
    line: Line,
    number: u64,
    urgency: Urgency,
}

impl AsyncRead for Circuit {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, room: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut shared = self.line.0.borrow_mut();
        let end = shared.ends.get_mut(&self.number).expect("it is there until it is dropped");
        if end.unread.is_empty() && !end.is_closed {
            end.task = Some(context.waker().clone());
            return Poll::Pending;
        }
        if end.unread.is_empty() && end.is_broken {
            return Poll::Ready(Err(BROKEN.into()));
        }
        let (unread, _) = end.unread.as_slices();
        let length = unread.len().min(room.remaining());
        room.put_slice(&unread[..length]);
        end.unread.drain(..length);
        if end.unread.is_empty() {
            end.unread.shrink_to(KEPT_BUFFER_BYTES);
        }
        let instalments = (end.owed_bytes + length) / limits::FULL_BUFFER_BYTES;
        end.owed_bytes = (end.owed_bytes + length) % limits::FULL_BUFFER_BYTES;
        (0..instalments).for_each(|_| shared.send(Cell::Credit(self.number)));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Circuit {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut shared = self.line.0.borrow_mut();
        let end = shared.ends.get_mut(&self.number).expect("it is there until it is dropped");
        if end.is_closed {
            return Poll::Ready(Err(if end.is_broken { BROKEN } else { io::ErrorKind::BrokenPipe }.into()));
        }
        if end.spent_bytes == WINDOW_BYTES {
            end.task = Some(context.waker().clone());
            return Poll::Pending;
        }
        let length = bytes.len().min(WINDOW_BYTES - end.spent_bytes).min(MAX_DATA_BYTES);
        end.spent_bytes += length;
        shared.send_as(self.urgency, Cell::Data(self.number, &bytes[..length]));
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Transport for Circuit {}

impl Drop for Circuit {
    fn drop(&mut self) {
        let mut shared = self.line.0.borrow_mut();
        shared.ends.remove(&self.number);
        shared.send(Cell::Close(self.number));
    }
}
