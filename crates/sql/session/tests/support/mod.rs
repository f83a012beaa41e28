//! Sessions on a simulated cluster, whose answers are lines of text.

#![allow(dead_code)]

pub mod story;

use futures_util::future::{join_all, select};
use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use protocol::NodeId;
use session::{
    BulkSizes, Client, Completion, Duplex, Engine, Formats, Host, Incoming, OutputColumn, Question, Session,
    Survey,
};
use simulator::{Clock, Cluster};
use types::{Environment, Error, Lsn, Result, Value};

type Engines = Rc<RefCell<Vec<Weak<Engine>>>>;

struct SimulatedHost {
    clock: Clock,
    draws: Cell<u64>,
    bulk_sizes: BulkSizes,
    files_to_refuse: Cell<u64>,
    thread_bytes: usize,
    engines: Engines,
    silent: Rc<RefCell<Vec<NodeId>>>,
    are_surveys_lost: Rc<Cell<bool>>,
    holder: Option<session::PassHolder>,
    are_images_kept: Rc<Cell<bool>>,
    demand: Option<session::Demand>,
}

impl Host for SimulatedHost {
    fn holder(&self) -> Option<session::PassHolder> {
        self.holder
    }

    fn demand_for_passes(&self) -> session::Demand {
        self.demand.clone().unwrap_or_default()
    }

    fn outdate_images(&self, _: u32) -> LocalBoxFuture<'static, ()> {
        let (are_kept, clock) = (self.are_images_kept.clone(), self.clock.clone());
        Box::pin(async move {
            while are_kept.get() {
                clock.sleep(Duration::from_millis(10)).await;
            }
        })
    }

    fn now_micros(&self) -> i64 {
        1_800_000_000_000_000 + (self.clock.now() - protocol::Time::ZERO).as_micros() as i64
    }

    fn random(&self) -> u64 {
        self.draws.set(self.draws.get().wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1));
        self.draws.get().rotate_left(32)
    }

    fn thread_bytes(&self) -> usize {
        self.thread_bytes
    }

    fn file_packer(&self) -> Option<transaction::PackFile> {
        Some(simulator::pack_file)
    }

    fn bulk_sizes(&self) -> BulkSizes {
        self.bulk_sizes
    }

    fn checks_shortcuts(&self) -> bool {
        true
    }

    fn temporary_file(&self) -> std::io::Result<std::sync::Arc<dyn session::TemporaryFile>> {
        if self.files_to_refuse.replace(self.files_to_refuse.get().saturating_sub(1)) > 0 {
            return Err(std::io::ErrorKind::StorageFull.into());
        }
        Ok(std::sync::Arc::new(context::temporary::InMemory::default()))
    }

    fn survey(&self, question: &Question) -> LocalBoxFuture<'static, Survey> {
        if self.are_surveys_lost.get() {
            return Box::pin(std::future::pending());
        }
        let answers =
            self.engines.borrow().iter().filter_map(Weak::upgrade).map(|it| it.answer(question)).collect();
        let silent = self.silent.borrow().clone();
        Box::pin(async { Survey { answers, silent } })
    }
}

/// Writes down a header and a line for each row, or else a command's tag.
#[derive(Default)]
pub struct Transcript {
    pub lines: Vec<String>,
    pub copy_input: Vec<Bytes>,
    /// How many lines a test says that the client has seen.
    pub sent: u64,
    /// Notices are written down too.
    pub hears_notices: bool,
    /// The place of the running statement's header.
    header: Option<usize>,
    discards: bool,
    /// As the consumer of a replication stream: where to end it, and what is still to be said.
    stream_end: Lsn,
    feedback: Vec<Incoming>,
}

impl Transcript {
    pub fn discarding() -> Transcript {
        Transcript { discards: true, ..Transcript::default() }
    }
}

impl Transcript {
    pub fn consuming_until(stream_end: Lsn) -> Transcript {
        Transcript { stream_end, ..Transcript::default() }
    }
}

impl Duplex for Transcript {
    fn begin_copy_both(&mut self) {}

    fn write(&mut self, data: &[u8]) {
        let (position, rest) = data[1..].split_first_chunk().unwrap();
        if data[0] == b'w' {
            self.lines.push(String::from_utf8_lossy(&rest[16..]).into());
        } else if Lsn(u64::from_be_bytes(*position)) >= self.stream_end {
            let status = [&b"r"[..], position, position, position, &[0; 9]].concat();
            self.feedback = vec![Incoming::Done, Incoming::Data(status.into())];
        }
    }

    fn is_backed_up(&self) -> bool {
        false
    }

    fn poll_exchange(&mut self, _: &mut std::task::Context) -> Poll<Result<Incoming>> {
        self.feedback.pop().map_or(Poll::Pending, |incoming| Poll::Ready(Ok(incoming)))
    }

    fn warn(&mut self, _: &'static str, _: &Error) {}

    fn end_copy_both(&mut self) {}
}

impl Client for Transcript {
    fn columns(&mut self, columns: &[OutputColumn], _: &Formats) {
        let name =
            |ty: types::Type| format!("{}{}", ty.name(), if ty.element().is_some() { "[]" } else { "" });
        if self.discards {
            return;
        }
        let columns: Vec<_> =
            columns.iter().map(|column| format!("{}:{}", column.name, name(column.ty))).collect();
        self.header = Some(self.lines.len());
        self.lines.push(columns.join(" | "));
    }

    fn row(
        &mut self,
        values: &[Value],
        columns: &[OutputColumn],
        _: &Formats,
        environment: &dyn Environment,
    ) -> Result<()> {
        if self.discards {
            return Ok(());
        }
        let text = |(value, column): (&Value, &OutputColumn)| match value {
            Value::Null => Ok("NULL".into()),
            _ => Ok(types::to_text(value, column.ty, environment)?.replace('\n', "\\n")),
        };
        self.lines.push(values.iter().zip(columns).map(text).collect::<Result<Vec<_>>>()?.join(" | "));
        Ok(())
    }

    fn complete(&mut self, Completion { tag, rows }: Completion) {
        if self.header.take().is_none() && !self.discards {
            self.lines.push(rows.map_or(tag.into(), |rows| format!("{tag} {rows}")));
        }
    }

    fn empty(&mut self) {}

    fn suspended(&mut self) {
        self.lines.push("suspended".into());
    }

    fn notice(&mut self, _: &'static str, notice: &Error) {
        if self.hears_notices || notice.message.starts_with("trace") {
            self.lines.push(notice.message.to_string());
        }
    }

    fn position(&self) -> u64 {
        self.lines.len() as u64
    }

    fn sent_position(&self) -> u64 {
        self.sent
    }

    fn rewind(&mut self, position: u64) -> bool {
        self.lines.truncate(position as usize);
        self.header.take_if(|place| *place >= position as usize);
        true
    }

    fn is_full(&self) -> bool {
        false
    }

    fn flush(&mut self) -> LocalBoxFuture<'_, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    fn begin_copy_in(&mut self, _: usize, _: bool) {
        self.copy_input.reverse();
    }

    fn read_copy_data(&mut self) -> LocalBoxFuture<'_, Result<Option<Bytes>>> {
        Box::pin(async { Ok(self.copy_input.pop()) })
    }

    fn begin_copy_out(&mut self, _: usize, _: bool) {}

    fn write_copy_data(&mut self, data: &[u8]) {
        self.lines.push(data.iter().map(|&byte| char::from(byte)).collect());
    }

    fn end_copy_out(&mut self) {}
}

pub struct World {
    pub cluster: Cluster,
    /// For the gateways of later connections.
    pub bulk_sizes: BulkSizes,
    pub thread_bytes: usize,
    /// Whether their sessions run short statements as lowered plans. They do unless the variable `LOWERING` is `off`.
    /// If they do not, they also verify their rechecks.
    pub lowers: bool,
    /// How many temporary files each of them is refused before it gets one.
    pub files_to_refuse: u64,
    /// Every survey says that these have not answered.
    pub silent_gateways: Rc<RefCell<Vec<NodeId>>>,
    /// No survey reaches anybody, or ends.
    pub are_surveys_lost: Rc<Cell<bool>>,
    /// In whose name the gateways of later connections take passes.
    pub holder: Option<session::PassHolder>,
    /// If present, the engines of later connections count their questions together, as the threads of one gateway do.
    pub demand: Option<session::Demand>,
    /// No gateway gets done with outdating the images of its memory.
    pub are_images_kept: Rc<Cell<bool>>,
    engines: Engines,
}

pub struct Connection {
    pub session: Session,
    pub engine: Rc<Engine>,
    pub database: transaction::Database,
    clock: Clock,
}

impl World {
    pub fn new() -> World {
        World::on(Cluster::start())
    }

    pub fn on(cluster: Cluster) -> World {
        World {
            cluster,
            bulk_sizes: BulkSizes::default(),
            thread_bytes: usize::MAX,
            lowers: !std::env::var("LOWERING").is_ok_and(|it| it == "off"),
            files_to_refuse: 0,
            silent_gateways: Rc::default(),
            are_surveys_lost: Rc::default(),
            holder: None,
            demand: None,
            are_images_kept: Rc::default(),
            engines: Engines::default(),
        }
    }

    /// The gateways of later connections get no answer from those so far.
    pub fn silence_gateways(&mut self) {
        self.engines = Engines::default();
        self.silent_gateways.borrow_mut().push(NodeId::default());
    }

    /// A connection to a gateway of its own.
    pub fn connect(&mut self) -> Connection {
        self.connect_as("ledgerline")
    }

    pub fn connect_as(&mut self, user: &str) -> Connection {
        self.connect_to("ledgerline", user).unwrap()
    }

    pub fn connect_to(&mut self, database: &str, user: &str) -> Result<Connection> {
        self.connect_with(&[("user".into(), user.into()), ("database".into(), database.into())])
    }

    pub fn connect_for_replication(&mut self) -> Connection {
        self.connect_with(&[("user".into(), "ledgerline".into()), ("replication".into(), "database".into())])
            .unwrap()
    }

    fn connect_with(&mut self, startup: &[(String, String)]) -> Result<Connection> {
        let general = [("ledgerline.lowering", "off"), ("ledgerline.verify_rechecks", "on")];
        let general = general.map(|(name, value)| (name.into(), value.into()));
        let startup = &[startup, if self.lowers { &[] } else { &general }].concat();
        let number = self.engines.borrow().len() + 1;
        let host = SimulatedHost {
            clock: self.cluster.clock(),
            draws: Cell::new(number as u64),
            bulk_sizes: self.bulk_sizes,
            files_to_refuse: Cell::new(self.files_to_refuse),
            thread_bytes: self.thread_bytes,
            engines: self.engines.clone(),
            silent: self.silent_gateways.clone(),
            are_surveys_lost: self.are_surveys_lost.clone(),
            holder: self.holder,
            demand: self.demand.clone(),
            are_images_kept: self.are_images_kept.clone(),
        };
        let gateway = self.cluster.add_gateway();
        let engine = Engine::new(gateway.clone(), Rc::new(host));
        self.engines.borrow_mut().push(Rc::downgrade(&engine));
        let mut session = Session::new(engine.clone(), number as i32, startup)?;
        self.cluster.block_on(session.enter_database(startup, None))?;
        Ok(Connection { session, engine, database: gateway, clock: self.cluster.clock() })
    }

    /// The lines of the answer, joined by semicolons, without the header of a query.
    pub fn ask(&mut self, connection: &mut Connection, text: &str) -> String {
        self.cluster.block_on(connection.ask(text))
    }

    pub fn gateway_of(&mut self, connection: &Connection) -> NodeId {
        let transaction = connection.database.begin(Default::default());
        self.cluster.block_on(transaction.snapshot()).unwrap();
        transaction.id().gateway
    }

    /// Lets the gateways of `connections` do their background work for a while.
    pub fn tidy(&mut self, connections: &[&Connection], seconds: u64) {
        let tidying = join_all(connections.iter().map(|it| it.engine.clone().tidy()));
        self.cluster.block_on(select(pin!(tidying), pin!(connections[0].wait(1000 * seconds))));
    }

    /// A connection that has run `script`, which must succeed.
    pub fn set_up(&mut self, script: &str) -> Connection {
        let mut connection = self.connect();
        self.cluster.block_on(connection.session.simple(script, &mut Transcript::default())).unwrap();
        connection
    }
}

impl Connection {
    /// Another connection to the same gateway.
    pub fn neighbour(&self) -> Connection {
        let session = Session::new(self.engine.clone(), 2, &[("user".into(), "ledgerline".into())]).unwrap();
        Connection {
            session,
            engine: self.engine.clone(),
            database: self.database.clone(),
            clock: self.clock.clone(),
        }
    }

    pub async fn run(&mut self, text: &str) -> Result<Vec<String>> {
        let mut transcript = Transcript::default();
        self.session.simple(text, &mut transcript).await.map(|()| transcript.lines)
    }

    pub async fn ask(&mut self, text: &str) -> String {
        summary(self.run(text).await)
    }

    /// As a driver runs a statement: it prepares it once, and then sends Bind, Describe, Execute and Sync together.
    pub async fn call(&mut self, text: &str, parameters: &[i64]) -> String {
        let mut transcript = Transcript::default();
        let done = self
            .exchange(text, &Vec::from_iter(parameters.iter().map(i64::to_string)), &mut transcript)
            .await;
        summary(done.map(|()| transcript.lines))
    }

    pub async fn exchange(
        &mut self,
        text: &str,
        parameters: &[String],
        client: &mut Transcript,
    ) -> Result<()> {
        let exchange = session::Exchange {
            statement: text,
            parameters: parameters.iter().map(|text| Some(text.as_bytes())).collect(),
            parameter_formats: Formats::default(),
            result_formats: Formats::default(),
            describes: true,
        };
        let session = &mut self.session;
        let done = async {
            if session.exchangeable(text).is_none() {
                session.prepare(text, text, &[]).await?;
            }
            let target = session.exchangeable(text).unwrap();
            session.exchange(&target, &exchange, client).await
        };
        let done = done.await;
        if done.is_err() {
            session.fail();
            session.sync(client).await?;
        }
        session.pause();
        done
    }

    /// As a gateway runs a pipeline that has arrived whole. Each text is prepared once, under its own name.
    pub async fn pipeline(&mut self, steps: &[(&str, &[String])], client: &mut Transcript) -> Result<()> {
        let (session, formats) = (&mut self.session, Formats::default());
        let values =
            Vec::from_iter(steps.iter().map(|it| Vec::from_iter(it.1.iter().map(|it| Some(it.as_bytes())))));
        let run = async {
            for (text, _) in steps {
                if session.note(text).is_none() {
                    session.prepare(text, text, &[]).await?;
                }
            }
            for (place, (text, _)) in steps.iter().enumerate() {
                let (later, is_last) = (place + 1..steps.len(), place + 1 == steps.len());
                session.bind("", text, &values[place], &formats, formats.clone()).await?;
                if !is_last && session.begin_foreseeing() {
                    later
                        .clone()
                        .for_each(|it| _ = session.foresee((steps[it].0, None), &values[it], &formats));
                }
                if !is_last && session.is_between_transactions() {
                    session.note_whole_pipeline(&Vec::from_iter(later.map(|it| (steps[it].0, None))));
                }
                session.execute("", 0, is_last, client).await?;
            }
            session.sync(client).await
        };
        let mut done = run.await;
        if let Err(error) = done {
            done = Err(session.settle_answers_before(error, client).await);
            session.take_unsettled_position().into_iter().for_each(|position| _ = client.rewind(position));
            session.fail();
            session.sync(client).await?;
        }
        session.pause();
        done
    }

    pub async fn wait(&self, milliseconds: u64) {
        self.clock.sleep(Duration::from_millis(milliseconds)).await;
    }
}

fn summary(answer: Result<Vec<String>>) -> String {
    match answer {
        Ok(lines) => lines[usize::from(lines.first().is_some_and(|first| first.contains(':')))..].join("; "),
        Err(error) => format!("ERROR {}", error.code),
    }
}
