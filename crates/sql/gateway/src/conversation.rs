//! One client's messages, answered in order.
//!
//! Invariant: each Query and each Sync is answered by one ReadyForQuery, and after an error in the
//! extended protocol nothing is done until the next Sync. However the connection ends, the session is
//! dropped, which rolls back its transaction.

use protocol::limits;
use std::cell::RefCell;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Instant;

use conveyor::Port;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use governor::{WorkingSet, boxed};
use session::{Client, Formats, Session, Status};
use transaction::Permit;
use types::{Error, Result, code};

use crate::backend::Signal;
use crate::connections::{Eviction, Slot};
use crate::frontend::{self, Bind, MAX_MESSAGE_BYTES, Request, Target};
use crate::metrics::Shape;
use crate::socket::{Caller, Socket};
use crate::startup::{self, STARTUP_TIME};
use crate::worker::{Arrival, Shedding, Worker};

/// In exchanges. Buffers and tables move as they grow.
const NAME_WORKING_SET_EVERY: u32 = 128;

/// Talks with a client until it leaves.
pub fn attend(
    Arrival { caller, assignment, slot, eviction }: Arrival,
    permit: Permit,
    worker: Rc<Worker>,
) -> LocalBoxFuture<'static, ()> {
    governor::pinned(|| async move {
        let (address, _assignment) = (caller.address(), assignment);
        let is_local = matches!(caller, Caller::Local(_));
        // It has been reset already, as a health check's is, and must not pass for one of this machine.
        if address.is_none() && !is_local {
            return;
        }
        let Ok(port) = caller.into_port() else { return };
        // A panic has been logged, and ends only this connection.
        let _ = AssertUnwindSafe(serve(&port, (address, is_local), slot, (eviction, permit), &worker))
            .catch_unwind()
            .await;
        let _ = tokio::time::timeout(STARTUP_TIME, port.drain()).await;
    })
}

async fn serve(
    port: &Port,
    (address, is_local): (Option<SocketAddr>, bool),
    mut slot: Slot,
    (eviction, permit): (Eviction, Permit),
    worker: &Worker,
) {
    let socket = Socket::new(port.clone(), is_local, worker.unfinished.clone());
    let greeting = tokio::time::timeout(
        STARTUP_TIME,
        Box::pin(startup::greet(socket, address, &mut slot, permit, worker)),
    );
    let greeted = tokio::select! {
        greeted = greeting => greeted,
        () = eviction.wait() => return,
    };
    let Ok(Some((socket, session))) = greeted else { return };
    conveyor::set_urgent(false);
    let shedding = Rc::new(Shedding {
        client: address.map(|address| address.ip()),
        role: socket.role,
        is_busy: false.into(),
        is_movable: true.into(),
        is_shed: false.into(),
        task: poll_fn(|task| Poll::Ready(task.waker().clone())).await,
    });
    let wire = socket.wire(port.clone(), shedding.task.clone());
    worker.list(slot.process_id(), session.canceller(), wire, shedding.clone());
    let shedding = &*shedding;
    let governor = session.governor();
    let termination = session.termination();
    let task_parts = &RefCell::default();
    let mut conversation = Conversation {
        socket,
        session,
        worker,
        shedding,
        is_busy: false,
        has_said_ready: true,
        exchanges: 0,
        task_parts,
    };
    let outcome = {
        let run = pin!(conversation.run());
        task_parts.borrow_mut().add(&*run);
        let mut run = pin!(AssertUnwindSafe(governor.run(run)).catch_unwind());
        task_parts.borrow_mut().add(&*run);
        poll_fn(move |task| {
            // Before the session is polled, so that it is as idle as when the worker chose it.
            if shedding.is_shed.get() {
                return Poll::Ready(Err(shed()));
            }
            match run.as_mut().poll(task) {
                Poll::Pending => termination.poll(task).map(Err),
                Poll::Ready(ended) => Poll::Ready(ended.unwrap_or_else(|_| Err(bug()))),
            }
        })
        .await
    };
    conversation.set_busy(false);
    let Conversation { mut socket, mut session, .. } = conversation;
    if let Some(position) = session.take_unsettled_position() {
        socket.rewind(position);
    }
    drop(session);
    worker.unlist(slot.process_id());
    drop(slot);
    if let Err(error) = outcome {
        socket.error("FATAL", &error);
        let _ = tokio::time::timeout(STARTUP_TIME, socket.flush()).await;
    }
}

/// After a panic, which has been logged, nothing about the session can be trusted. So the session ends.
fn bug() -> Error {
    Error::new(code::INTERNAL_ERROR, "terminating connection because of an internal error")
        .with_hint("This is a bug in Ledgerline. The gateway's log has the details.")
}

fn shed() -> Error {
    Error::new(code::ADMIN_SHUTDOWN, "terminating idle connection because other gateways can serve it better")
        .with_hint("Nothing was in progress. Connect again through the load balancer.")
}

struct Conversation<'a> {
    socket: Socket,
    session: Session,
    worker: &'a Worker,
    shedding: &'a Shedding,
    is_busy: bool,
    /// No message has come since the last ReadyForQuery.
    has_said_ready: bool,
    exchanges: u32,
    /// The parts of the task's own future that it runs through each time.
    task_parts: &'a RefCell<WorkingSet>,
}

impl Conversation<'_> {
    /// An error from here ends the connection.
    async fn run(&mut self) -> Result<()> {
        let mut skipping = false;
        loop {
            if !self.socket.has_message() {
                self.session.pause();
            }
            // An error is sent at once, since a Flush after it is skipped.
            self.socket.expects_more = self.is_busy && !skipping;
            // As in PostgreSQL, a session is idle only from a ReadyForQuery to the next message.
            let idle_timeout = self.session.idle_timeout().filter(|_| self.has_said_ready);
            self.has_said_ready = false;
            let is_plain = !skipping && !self.session.is_listening();
            if is_plain && self.socket.peek().is_none() && idle_timeout.is_none() {
                self.socket.read_on().await?;
            }
            if is_plain && (self.is_busy || !self.worker.crew.is_stopping()) {
                match self.answer_exchange().await {
                    Ok(false) => {}
                    Ok(true) => {
                        self.end_exchange().await?;
                        continue;
                    }
                    Err(error) => {
                        self.fail(error)?;
                        skipping = true;
                    }
                }
            }
            let (tag, body) = match idle_timeout {
                None if self.session.is_listening() && !self.is_busy => Box::pin(self.listen()).await?,
                None => self.socket.receive_or_refuse(MAX_MESSAGE_BYTES).await?,
                Some(limit) => Box::pin(self.receive_within(limit)).await?,
            };
            if !self.is_busy && self.worker.crew.is_stopping() {
                return Err(Error::new(
                    code::ADMIN_SHUTDOWN,
                    "terminating connection because the gateway is restarting",
                ));
            }
            // Neither is followed by a ReadyForQuery, if it comes after one.
            if !self.is_busy
                && matches!(
                    tag,
                    frontend::FLUSH | frontend::COPY_DATA | frontend::COPY_DONE | frontend::COPY_FAIL
                )
            {
                self.socket.flush().await?;
                continue;
            }
            // Nor need a Close be, which begins no transaction.
            self.set_busy(self.is_busy || tag != frontend::CLOSE);
            match tag {
                frontend::TERMINATE => return Ok(()),
                frontend::SYNC => skipping = false,
                _ if skipping => continue,
                _ => {}
            }
            let request = match &body {
                Ok(body) => Request::read(tag, body),
                // Its COPY has ended. After an error we would wait for a Sync, which a simple query's client never sends.
                Err(_) if matches!(tag, frontend::COPY_DATA | frontend::COPY_FAIL) => {
                    Ok(Some(Request::LateCopy))
                }
                Err(error) => Err(error.clone()),
            };
            let outcome = match request {
                Ok(Some(Request::Query(text))) if !self.session.takes_replication_commands() => {
                    self.answer_query(text).await
                }
                Ok(Some(request)) => boxed(|| self.answer(request)).await,
                Ok(None) => return Err(frontend::violation(format!("invalid frontend message type {tag}"))),
                Err(error) => Err(error),
            };
            let ends_exchange = matches!(tag, frontend::SYNC | frontend::QUERY | frontend::FUNCTION_CALL);
            if let Err(error) = outcome {
                let error = boxed(|| self.session.settle_answers_before(error, &mut self.socket)).await;
                self.fail(error)?;
                skipping = !ends_exchange;
            }
            self.session.note_idle();
            if ends_exchange {
                self.end_exchange().await?;
            } else if self.socket.is_full() && !self.session.holds_answers_back() {
                self.socket.flush().await?;
                self.set_busy(true);
            }
        }
    }

    async fn end_exchange(&mut self) -> Result<()> {
        let mut heard = Ok(());
        if self.session.is_listening() {
            heard = Box::pin(self.send_notifications()).await;
            self.session.note_ready();
        }
        // An error before this would be taken for that of the statement, which may have committed.
        self.socket.ready(&mut self.session);
        self.has_said_ready = true;
        heard?;
        self.socket.flush().await?;
        self.set_busy(self.session.status() != Status::Idle);
        self.exchanges = self.exchanges.wrapping_add(1);
        if self.exchanges % NAME_WORKING_SET_EVERY == 1 {
            self.name_working_set();
        }
        Ok(())
    }

    #[cold]
    fn name_working_set(&self) {
        let mut set = self.task_parts.borrow().clone();
        set.add(self);
        set.add(self.shedding);
        self.session.add_to(&mut set);
        self.socket.add_to(&mut set);
        conveyor::set_working_set(set);
    }

    /// Answers a whole [exchange](session::Exchange) but for its ReadyForQuery, if that is what comes next. After an
    /// error, its Sync does.
    async fn answer_exchange(&mut self) -> Result<bool> {
        let Some(input) = self.socket.lend_input() else { return Ok(false) };
        let (mut unread_bytes, mut done) = (input.len(), Ok(false));
        if let Some((exchange, rest)) = &frontend::read_exchange(&input)
            && let Some(target) = self.session.exchangeable(exchange.statement)
        {
            self.set_busy(true);
            let Conversation { socket, session, worker, .. } = self;
            worker.counters.statements.update(|count| count + 1);
            let started = Instant::now();
            done = session.exchange(&target, exchange, socket).await.map(|()| true);
            let rows = done.is_ok().then_some(std::mem::take(&mut socket.row_count));
            if let Some(shape) = target.note().and_then(|note| note.downcast_ref()) {
                worker.timings.record(shape, started.elapsed(), rows, session);
            }
            unread_bytes = rest.len() - if done.is_ok() { frontend::SYNC_MESSAGE.len() } else { 0 };
        }
        self.socket.give_back(input, unread_bytes);
        done
    }

    async fn answer_query(&mut self, text: &str) -> Result<()> {
        let Conversation { socket, session, worker, .. } = self;
        worker.counters.statements.update(|count| count + 1);
        let (shape, started) = (worker.timings.shape_of(text), Instant::now());
        let outcome = session.simple(text, socket).await;
        let rows = outcome.is_ok().then_some(std::mem::take(&mut socket.row_count));
        worker.timings.record(&shape, started.elapsed(), rows, session);
        outcome
    }

    async fn receive_within(&mut self, limit: std::time::Duration) -> Result<(u8, Result<bytes::Bytes>)> {
        let received = match self.session.is_listening() && !self.is_busy {
            true => tokio::time::timeout(limit, self.listen()).await,
            false => tokio::time::timeout(limit, self.socket.receive_or_refuse(MAX_MESSAGE_BYTES)).await,
        };
        received.map_err(|_| self.session.idle_timeout_error())?
    }

    /// Waits for the client's next message, and meanwhile sends it notifications as they come.
    async fn listen(&mut self) -> Result<(u8, Result<bytes::Bytes>)> {
        loop {
            tokio::select! {
                // What has been read of a message stays in the socket's buffer.
                received = self.socket.receive_or_refuse(MAX_MESSAGE_BYTES) => return received,
                () = poll_fn(|task| self.session.poll_notifications(task)) => {}
            }
            self.send_notifications().await?;
            self.socket.flush().await?;
        }
    }

    /// Sends what has come, but only so much that a flood cannot keep the client from being answered.
    async fn send_notifications(&mut self) -> Result<()> {
        for _ in 0..limits::LONG_QUEUE {
            let Some(notification) = self.session.take_notification()? else { break };
            self.socket.notification(&notification);
            if self.socket.is_full() {
                self.socket.flush().await?;
            }
        }
        Ok(())
    }
    fn set_busy(&mut self, is_busy: bool) {
        let was_busy = std::mem::replace(&mut self.is_busy, is_busy);
        conveyor::set_urgent(is_busy);
        self.shedding.is_busy.set(is_busy);
        self.shedding
            .is_movable
            .set(!is_busy && !self.session.holds_locks_or_cursors() && !self.session.is_listening());
        self.worker.busy_sessions.update(|count| count + usize::from(is_busy) - usize::from(was_busy));
    }

    async fn answer(&mut self, request: Request<'_>) -> Result<()> {
        let Conversation { socket, session, worker, .. } = self;
        match request {
            Request::Query(command) => Box::pin(session.replicate(command, socket)).await?,
            Request::Parse { name, text, parameter_oids } => {
                match frontend::begins_with_bind_of(name, socket.unread()) {
                    true => session.prepare_to_bind(name, text, &parameter_oids).await?,
                    false => session.prepare(name, text, &parameter_oids).await?,
                }
                if let Some(note) = session.note(name) {
                    note.get_or_init(|| worker.timings.shape_of(text));
                }
                socket.signal(Signal::ParseComplete);
            }
            Request::Bind(Bind { portal, statement, parameter_formats, parameters, result_formats }) => {
                session.bind(portal, statement, &parameters, &parameter_formats, result_formats).await?;
                socket.signal(Signal::BindComplete);
            }
            Request::Describe(Target::Statement(name)) => {
                let (types, columns) = session.describe_statement(name).await?;
                socket.parameter_types(types);
                socket.describe(columns.zip(Some(&Formats::default())));
            }
            Request::Describe(Target::Portal(name)) => session.describe_portal(name, socket)?,
            Request::Execute { portal, max_rows } => {
                worker.counters.statements.update(|count| count + 1);
                let (sync_follows, started) = (socket.peek() == Some(frontend::SYNC), Instant::now());
                if !sync_follows && session.begin_foreseeing() {
                    frontend::show_binds(socket.unread(), session);
                }
                if !sync_follows && session.is_between_transactions() {
                    frontend::rest_of_pipeline(socket.unread()).inspect(|it| session.note_whole_pipeline(it));
                }
                let note = session.note_of_portal(portal);
                let shape: Option<Rc<Shape>> = note.and_then(|note| note.clone().downcast().ok());
                let outcome = session.execute(portal, max_rows, sync_follows, socket).await;
                let rows = outcome.is_ok().then_some(std::mem::take(&mut socket.row_count));
                shape.iter().for_each(|shape| worker.timings.record(shape, started.elapsed(), rows, session));
                outcome?;
            }
            Request::Close(target) => {
                match target {
                    Target::Statement(name) => session.close_statement(name),
                    Target::Portal(name) => session.close_portal(name),
                }
                socket.signal(Signal::CloseComplete);
            }
            Request::Flush => socket.flush().await?,
            Request::Sync => {
                let started = Instant::now();
                let outcome = session.sync(socket).await;
                worker.timings.record_sync(started.elapsed(), session);
                outcome?;
            }
            Request::LateCopy => {}
        }
        Ok(())
    }

    fn fail(&mut self, error: Error) -> Result<()> {
        if let Some(position) = self.session.take_unsettled_position() {
            self.socket.rewind(position);
        }
        let counter = match error.code.as_str() {
            code::CONNECTION_FAILURE => return Err(error),
            _ if self.session.is_in_doubt() => return Err(error),
            code::SERIALIZATION_FAILURE | code::DEADLOCK_DETECTED => &self.worker.counters.retries,
            _ => &self.worker.counters.errors,
        };
        counter.update(|count| count + 1);
        self.session.audit_error(&error);
        self.socket.error("ERROR", &error);
        self.session.fail();
        Ok(())
    }
}
