//! Real SQL sessions on the simulated cluster: all of a gateway but its sockets.

pub mod contention;
mod gibberish;
pub mod on_sale;
mod twins;

use crate::clock::Clock;
use crate::dice::Dice;
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use protocol::NodeId;
use session::{BulkSizes, Completion, Engine, Formats, OutputColumn, PassHolder, Question, Session, Survey};
use std::cell::RefCell;
use std::rc::{Rc, Weak};
use transaction::Database;
use types::{Environment, Error, Result, Value};

/// Those of every gateway that is alive.
type Engines = Rc<RefCell<Vec<Weak<Engine>>>>;

struct Host {
    clock: Clock,
    dice: RefCell<Dice>,
    /// Each gateway's calendar is wrong in its own way.
    started_micros: i64,
    bulk_sizes: BulkSizes,
    /// Those that answer its surveys, which they do at once.
    peers: Engines,
}

impl session::Host for Host {
    fn now_micros(&self) -> i64 {
        self.started_micros + self.clock.now().micros as i64
    }

    fn random(&self) -> u64 {
        self.dice.borrow_mut().number()
    }

    /// The first question earns a pass, where the engine tends its passes. No process succeeds another.
    fn holder(&self) -> Option<PassHolder> {
        let process = self.started_micros as u64;
        Some(PassHolder { gateway: NodeId(0), seat: process, process, clears_seat: false, questions: 1 })
    }

    fn file_packer(&self) -> Option<transaction::PackFile> {
        Some(crate::pack_file)
    }

    fn bulk_sizes(&self) -> BulkSizes {
        self.bulk_sizes
    }

    fn checks_shortcuts(&self) -> bool {
        true
    }

    fn survey(&self, question: &Question) -> LocalBoxFuture<'static, Survey> {
        let peers = self.peers.borrow();
        let answers = peers.iter().filter_map(Weak::upgrade).map(|peer| peer.answer(question)).collect();
        std::future::ready(Survey { answers, silent: Vec::new() }).boxed_local()
    }
}

/// Gateway threads that answer each other's surveys, and whose calendars agree.
#[derive(Default)]
pub struct Gateways(Engines);

impl Gateways {
    pub fn add(&self, cluster: &mut crate::Cluster, bulk_sizes: BulkSizes) -> Rc<Engine> {
        self.add_on(cluster.add_gateway(), cluster.clock(), bulk_sizes)
    }

    pub fn add_on(&self, database: Database, clock: Clock, bulk_sizes: BulkSizes) -> Rc<Engine> {
        let dice = Dice::new(self.0.borrow().len() as u64).into();
        let host =
            Host { clock, dice, started_micros: 1_800_000_000_000_000, bulk_sizes, peers: self.0.clone() };
        let engine = Engine::new(database, Rc::new(host));
        self.0.borrow_mut().push(Rc::downgrade(&engine));
        engine
    }
}

fn engine(database: &Database, clock: Clock, dice: Dice) -> Rc<Engine> {
    engine_with(database, clock, dice, BulkSizes::default(), Engines::default())
}

fn engine_with(
    database: &Database,
    clock: Clock,
    mut dice: Dice,
    bulk_sizes: BulkSizes,
    peers: Engines,
) -> Rc<Engine> {
    let started_micros = dice.between(1_700_000_000_000_000..=1_900_000_000_000_000);
    Engine::new(
        database.clone(),
        Rc::new(Host { clock, dice: RefCell::new(dice), started_micros, bulk_sizes, peers }),
    )
}

/// Each row is its values as text, with a bar between them.
type Rows = Vec<String>;

struct Connection {
    session: Session,
    inbox: Inbox,
    prepared: protocol::HashSet<String>,
}

fn startup(database: &str) -> [(String, String); 2] {
    [("user", "ledgerline"), ("database", database)].map(|(name, it)| (name.into(), it.into()))
}

impl Connection {
    fn open(engine: Rc<Engine>) -> Connection {
        Connection::to(engine, "ledgerline", 1)
    }

    fn to(engine: Rc<Engine>, database: &str, process_id: i32) -> Connection {
        Connection {
            session: Session::new(engine, process_id, &startup(database)).expect("the settings are valid"),
            inbox: Inbox::default(),
            prepared: Default::default(),
        }
    }

    /// Logs in, and so has the database's settings.
    async fn enter(engine: Rc<Engine>, database: &str, process_id: i32) -> Result<Connection> {
        let mut connection = Connection::to(engine, database, process_id);
        connection.session.enter_database(&startup(database), None).await?;
        Ok(connection)
    }

    async fn simple(&mut self, text: &str) -> Result<Rows> {
        let result = self.session.simple(text, &mut self.inbox).await;
        self.conclude(result)
    }

    /// Parse, Bind and Execute for each statement, and then one Sync.
    async fn pipeline(&mut self, statements: &[(&str, &[i64])]) -> Result<Rows> {
        let Connection { session, inbox, .. } = self;
        let run = async {
            for (place, (text, parameters)) in statements.iter().enumerate() {
                session.prepare_to_bind("", text, &[]).await?;
                execute(session, inbox, "", parameters, place + 1 == statements.len()).await?;
            }
            Ok(())
        };
        let result: Result<()> = run.await;
        self.sync(result).await
    }

    /// The same for statements that are prepared the first time, and have all arrived when the first runs.
    async fn whole_pipeline(&mut self, statements: &[(&str, &[i64])]) -> Result<Rows> {
        for (text, _) in statements {
            if !self.prepared.contains(*text) {
                self.prepare(text).await?;
            }
        }
        let Connection { session, inbox, .. } = self;
        session.pause();
        session.begin_foreseeing();
        for (text, parameters) in &statements[1..] {
            let texts = Vec::from_iter(parameters.iter().map(i64::to_string));
            let values = Vec::from_iter(texts.iter().map(|text| Some(text.as_bytes())));
            session.foresee((text, None), &values, &Default::default());
        }
        session.note_whole_pipeline(&Vec::from_iter(statements[1..].iter().map(|it| (it.0, None))));
        let run = async {
            for (place, (text, parameters)) in statements.iter().enumerate() {
                execute(session, inbox, text, parameters, place + 1 == statements.len()).await?;
            }
            Ok(())
        };
        let result: Result<()> = run.await;
        self.sync(result).await
    }

    /// Parse and Sync, for [`Self::execute_prepared`].
    async fn prepare(&mut self, text: &str) -> Result<Rows> {
        let result = self.session.prepare(text, text, &[]).await;
        self.prepared.extend(result.is_ok().then(|| text.into()));
        self.sync(result).await
    }

    /// Bind, Execute and Sync, after the session has waited for them. The statement is prepared the first time.
    async fn execute_prepared(&mut self, text: &str, parameters: &[i64]) -> Result<Rows> {
        let Connection { session, inbox, prepared } = self;
        let run = async {
            if !prepared.contains(text) {
                session.prepare(text, text, &[]).await?;
                prepared.insert(text.into());
            }
            session.pause();
            execute(session, inbox, text, parameters, true).await
        };
        let result = run.await;
        self.sync(result).await
    }

    async fn sync(&mut self, result: Result<()>) -> Result<Rows> {
        if result.is_err() {
            self.session.fail();
        }
        let synced = self.session.sync(&mut self.inbox).await;
        self.conclude(result.and(synced))
    }

    fn conclude(&mut self, result: Result<()>) -> Result<Rows> {
        let rows = std::mem::take(&mut self.inbox.rows);
        self.inbox.sent += rows.len();
        result.inspect_err(|_| self.session.fail()).map(|()| rows)
    }
}

/// Bind and Execute.
async fn execute(
    session: &mut Session,
    inbox: &mut Inbox,
    name: &str,
    parameters: &[i64],
    is_last: bool,
) -> Result<()> {
    let parameters: Vec<String> = parameters.iter().map(i64::to_string).collect();
    let parameters: Vec<_> = parameters.iter().map(|text| Some(text.as_bytes())).collect();
    if let Some(target) = session.exchangeable(name).filter(|_| is_last) {
        let (parameters, (parameter_formats, result_formats)) = (parameters.into(), Default::default());
        let exchange = session::Exchange {
            statement: name,
            parameters,
            parameter_formats,
            result_formats,
            describes: false,
        };
        return session.exchange(&target, &exchange, inbox).await;
    }
    session.bind("", name, &parameters, &Formats::default(), Formats::default()).await?;
    session.execute("", 0, is_last, inbox).await
}

#[derive(Default)]
struct Inbox {
    rows: Rows,
    /// How many rows the client has seen, which no retry can take back.
    sent: usize,
    copy_data: Vec<Bytes>,
    /// `None` if they are not wanted.
    notices: Option<Vec<String>>,
}

impl session::Client for Inbox {
    fn row(
        &mut self,
        values: &[Value],
        columns: &[OutputColumn],
        _: &Formats,
        environment: &dyn Environment,
    ) -> Result<()> {
        let texts =
            values.iter().zip(columns).map(|(value, column)| types::to_text(value, column.ty, environment));
        self.rows.push(texts.collect::<Result<Vec<_>>>()?.join("|"));
        Ok(())
    }

    fn position(&self) -> u64 {
        (self.sent + self.rows.len()) as u64
    }

    fn sent_position(&self) -> u64 {
        self.sent as u64
    }

    fn rewind(&mut self, position: u64) -> bool {
        (position as usize).checked_sub(self.sent).map(|kept| self.rows.truncate(kept)).is_some()
    }

    fn is_full(&self) -> bool {
        self.rows.len() > 10_000
    }

    /// Nothing here asks for so much but a runaway, whose client has hung up.
    fn flush(&mut self) -> LocalBoxFuture<'_, Result<()>> {
        let result = if self.is_full() { Err(Error::new("08006", "the client has gone")) } else { Ok(()) };
        std::future::ready(result).boxed_local()
    }

    fn read_copy_data(&mut self) -> LocalBoxFuture<'_, Result<Option<Bytes>>> {
        std::future::ready(Ok(self.copy_data.pop())).boxed_local()
    }

    fn notice(&mut self, _: &'static str, notice: &Error) {
        self.notices.iter_mut().for_each(|notices| notices.push(notice.message.clone()));
    }

    fn columns(&mut self, _: &[OutputColumn], _: &Formats) {}
    fn complete(&mut self, _: Completion) {}
    fn empty(&mut self) {}
    fn suspended(&mut self) {}
    fn begin_copy_in(&mut self, _: usize, _: bool) {}
    fn begin_copy_out(&mut self, _: usize, _: bool) {}
    fn write_copy_data(&mut self, _: &[u8]) {}
    fn end_copy_out(&mut self) {}
}
