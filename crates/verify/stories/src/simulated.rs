//! A story's sessions on the simulated cluster. This does for a session what a gateway's conversation does, without sockets.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, LocalBoxFuture, pending, ready, select};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use session::{BulkSizes, Client, Completion, Engine, Exchange, Formats, OutputColumn, Session, Stride};
use simulator::{Clock, Cluster, Gateways};
use tokio::sync::mpsc::{Receiver, Sender, channel};
use transaction::Database;
use types::{Environment, Error, Value};

use crate::configuration::{Configuration, GENERAL_SETTINGS, Word};
use crate::metering::Meter;
use crate::reply::{Event, Refusal, Reply, type_name};
use crate::server::{Link, Request, Server};
use crate::story::Statement;

const FIRST_NAME: &str = "ledgerline";

/// With these, a few rows take the paths of millions.
pub fn tiny_sizes() -> BulkSizes {
    BulkSizes {
        stride: Stride { batch_bytes: 256, batches_in_flight: 3 },
        gentle_stride: Stride { batch_bytes: 128, batches_in_flight: 1 },
        buffer_bytes: 512,
        shared_table_bytes: 2 << 10,
        changed_bytes: 16 << 10,
        filter_bytes: 8,
        batch_rows: 2,
        ..BulkSizes::default()
    }
}

pub struct Simulated {
    /// The sessions, and each gateway's background work.
    tasks: FuturesUnordered<LocalBoxFuture<'static, ()>>,
    engines: BTreeMap<usize, (Rc<Engine>, Database)>,
    pub meter: Rc<Meter>,
    gateways: Gateways,
    cluster: Cluster,
    sizes: BulkSizes,
    is_general: bool,
    sessions_opened: i32,
}

impl Simulated {
    pub fn start(configuration: Configuration) -> Simulated {
        let sizes = if configuration.has(Word::Tiny) { tiny_sizes() } else { BulkSizes::default() };
        Simulated::on(Cluster::start(), sizes, configuration.has(Word::General))
    }

    pub fn on(cluster: Cluster, sizes: BulkSizes, is_general: bool) -> Simulated {
        let (tasks, engines, meter, gateways) = Default::default();
        Simulated { tasks, engines, meter, gateways, cluster, sizes, is_general, sessions_opened: 0 }
    }

    pub fn clock(&self) -> Clock {
        self.cluster.clock()
    }
}

impl Server for Simulated {
    fn connect(
        &mut self,
        gateway: usize,
        user: Option<&str>,
        database: Option<&str>,
    ) -> LocalBoxFuture<'static, Result<Box<dyn Link>, Refusal>> {
        let (engine, thread) = self.engines.entry(gateway).or_insert_with(|| {
            let database = self.cluster.add_gateway();
            let engine = self.gateways.add_on(database.clone(), self.cluster.clock(), self.sizes);
            self.tasks.push(engine.clone().tidy().boxed_local());
            (engine, database)
        });
        let mut startup =
            vec![("user", user.unwrap_or(FIRST_NAME)), ("database", database.unwrap_or(FIRST_NAME))];
        startup.extend(GENERAL_SETTINGS.into_iter().filter(|_| self.is_general));
        let startup = Vec::from_iter(startup.into_iter().map(|(name, value)| (name.into(), value.into())));
        self.sessions_opened += 1;
        let session = Session::new(engine.clone(), self.sessions_opened, &startup);
        // A client sends one request, and waits for its reply. Only the session's last word comes unasked.
        let ((requests, inbox), (outbox, replies)) = (channel(1), channel(1));
        let serving = async move {
            if let Err(error) = serve(session, &startup, inbox, &outbox).await {
                _ = outbox.send(Err(error.into())).await;
            }
        };
        let (mut serving, meter) = (Box::pin(serving), self.meter.clone());
        let (thread, process_id) = (thread.clone(), self.sessions_opened);
        self.tasks.push(Box::pin(poll_fn(move |task| {
            let progress = serving.poll_unpin(task);
            meter.read(gateway, &thread, process_id);
            progress
        })));
        let mut link = Channels { requests, replies };
        Box::pin(async move { link.receive().await.map(|_| Box::new(link) as _) })
    }

    fn run_for(&mut self, limit: Duration, work: LocalBoxFuture<()>) {
        let background = self.tasks.by_ref().for_each(ready).then(|()| pending::<()>());
        let timeout = pin!(self.cluster.clock().sleep(limit));
        self.cluster.block_on(select(pin!(background), select(work, timeout)));
    }
}

struct Channels {
    requests: Sender<Request>,
    replies: Receiver<Reply>,
}

impl Channels {
    async fn receive(&mut self) -> Reply {
        let ended = || Err(Error::new(types::code::CONNECTION_FAILURE, "the session has ended").into());
        self.replies.recv().await.unwrap_or_else(ended)
    }
}

impl Link for Channels {
    fn send(&mut self, request: Request) -> LocalBoxFuture<'_, Reply> {
        _ = self.requests.try_send(request);
        self.receive().boxed_local()
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Refusal {
        Refusal { code: error.code.as_str().into(), message: error.message.to_string() }
    }
}

/// An error ends the connection.
async fn serve(
    session: types::Result<Session>,
    startup: &[(String, String)],
    mut inbox: Receiver<Request>,
    outbox: &Sender<Reply>,
) -> types::Result<()> {
    let (mut session, mut output) = (session?, Output::default());
    session.enter_database(startup, None).await?;
    let (governor, termination) = (session.governor(), session.termination());
    let conversation = pin!(async {
        let mut reply = Ok(Vec::new());
        loop {
            session.count_kept();
            session.pause();
            _ = outbox.send(reply).await;
            let Some(request) = inbox.recv().await else { return Ok(()) };
            let mut done = answer(&mut session, &request, &mut output).await;
            if let Err(error) = &done {
                if let Some(position) = session.take_unsettled_position() {
                    output.rewind(position);
                }
                if session.is_in_doubt() {
                    return Err(error.clone());
                }
                session.fail();
                if !matches!(request, Request::Simple(_)) {
                    done = session.sync(&mut output).await.and(done);
                }
            }
            let events = output.take_events();
            reply = done.map(|()| events).map_err(Refusal::from);
        }
    });
    match select(pin!(governor.run(conversation)), poll_fn(|task| termination.poll(task))).await {
        Either::Left((ended, _)) => ended,
        Either::Right((error, _)) => Err(error),
    }
}

async fn answer(session: &mut Session, request: &Request, output: &mut Output) -> types::Result<()> {
    let statement = match request {
        Request::Simple(it) | Request::Prepare(_, it) | Request::Execute(_, it) => it,
        Request::Pipeline(statements) => return answer_pipeline(session, statements, output).await,
    };
    let Statement { text, parameters, copy_data, .. } = statement;
    output.copy_data = copy_data.iter().rev().map(|data| data.clone().into()).collect();
    let oids = Vec::from_iter(parameters.iter().map(|it| it.oid));
    match request {
        Request::Simple(_) => return session.simple(text, output).await,
        Request::Prepare(name, _) => {
            session.prepare(name, text, &oids).await?;
            session.describe_statement(name).await?;
        }
        Request::Pipeline(_) => unreachable!("it has been answered"),
        Request::Execute(name, _) => {
            if name.is_empty() {
                session.prepare_to_bind(name, text, &oids).await?;
            }
            let exchange = Exchange {
                statement: name,
                parameters: values(statement).collect(),
                parameter_formats: Formats::default(),
                result_formats: Formats::default(),
                describes: true,
            };
            if let Some(target) = session.exchangeable(name) {
                return session.exchange(&target, &exchange, output).await;
            }
            session.bind("", name, &exchange.parameters, &Formats::default(), Formats::default()).await?;
            session.describe_portal("", output)?;
            session.execute("", 0, true, output).await?;
        }
    }
    session.sync(output).await
}

/// All of it has arrived when its first statement runs.
async fn answer_pipeline(
    session: &mut Session,
    statements: &[(String, Statement)],
    output: &mut Output,
) -> types::Result<()> {
    let formats = Formats::default();
    for (place, (name, statement)) in statements.iter().enumerate() {
        session.bind("", name, &Vec::from_iter(values(statement)), &formats, Formats::default()).await?;
        session.describe_portal("", output)?;
        let later = &statements[place + 1..];
        if !later.is_empty() {
            if session.begin_foreseeing() {
                let mut later = later.iter();
                later.all(|(name, it)| session.foresee((name, None), &Vec::from_iter(values(it)), &formats));
            }
            if session.is_between_transactions() {
                session.note_whole_pipeline(&Vec::from_iter(later.iter().map(|it| (it.0.as_str(), None))));
            }
        }
        session.execute("", 0, later.is_empty(), output).await?;
    }
    session.sync(output).await
}

fn values(statement: &Statement) -> impl Iterator<Item = Option<&[u8]>> {
    statement.parameters.iter().map(|it| it.value.as_deref().map(str::as_bytes))
}

/// Stands for a socket's buffer, so a session can take back just what it could there. It holds events as JSON.
#[derive(Default)]
struct Output {
    buffer: Vec<u8>,
    /// How many bytes came before those in the buffer.
    retired: u64,
    sent: u64,
    /// The last piece comes first.
    copy_data: Vec<Bytes>,
}

impl Output {
    fn put(&mut self, event: Event) {
        serde_json::to_writer(&mut self.buffer, &event).expect("an event is plain data");
    }

    fn take_events(&mut self) -> Vec<Event> {
        (self.retired, self.sent) = (self.position(), self.position());
        let buffer = std::mem::take(&mut self.buffer);
        let events = serde_json::Deserializer::from_slice(&buffer).into_iter();
        events.map(|event| event.expect("only whole events are taken back")).collect()
    }
}

impl Client for Output {
    fn columns(&mut self, columns: &[OutputColumn], _: &Formats) {
        self.put(Event::Columns(columns.iter().map(|it| (it.name.to_string(), type_name(it.ty))).collect()));
    }

    fn row(
        &mut self,
        values: &[Value],
        columns: &[OutputColumn],
        _: &Formats,
        environment: &dyn Environment,
    ) -> types::Result<()> {
        let text = |(value, column): (&Value, &OutputColumn)| match value {
            Value::Null => Ok(None),
            _ => types::to_text(value, column.ty, environment).map(|text| Some(text.to_string())),
        };
        values
            .iter()
            .zip(columns)
            .map(text)
            .collect::<types::Result<_>>()
            .map(|row| self.put(Event::Row(row)))
    }

    fn complete(&mut self, Completion { tag, rows }: Completion) {
        self.put(Event::Tag(rows.map_or(tag.into(), |rows| format!("{tag} {rows}"))));
    }

    fn empty(&mut self) {}

    fn suspended(&mut self) {}

    fn notice(&mut self, _: &'static str, _: &Error) {}

    fn position(&self) -> u64 {
        self.retired + self.buffer.len() as u64
    }

    fn sent_position(&self) -> u64 {
        self.sent
    }

    fn rewind(&mut self, position: u64) -> bool {
        self.take_back(position).is_some()
    }

    fn take_back(&mut self, position: u64) -> Option<Vec<u8>> {
        (position >= self.sent).then(|| self.buffer.split_off((position - self.retired) as usize))
    }

    fn put_back(&mut self, events: &[u8]) {
        self.buffer.extend(events);
    }

    fn is_full(&self) -> bool {
        self.position() - self.sent >= protocol::limits::FULL_BUFFER_BYTES as u64
    }

    fn flush(&mut self) -> LocalBoxFuture<'_, types::Result<()>> {
        self.sent = self.position();
        ready(Ok(())).boxed_local()
    }

    fn begin_copy_in(&mut self, _: usize, _: bool) {}

    fn read_copy_data(&mut self) -> LocalBoxFuture<'_, types::Result<Option<Bytes>>> {
        Box::pin(async { self.flush().await.map(|()| self.copy_data.pop()) })
    }

    fn begin_copy_out(&mut self, _: usize, _: bool) {}

    fn write_copy_data(&mut self, data: &[u8]) {
        self.put(Event::CopyData(data.into()));
    }

    fn end_copy_out(&mut self) {}
}
