//! Sessions on a simulated cluster, whose answers are lines of text.

#![allow(dead_code)]

pub mod story;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use session::{
    BulkSizes, Client, Completion, Engine, Formats, Host, OutputColumn, Question, Session, Survey,
};
use simulator::{Clock, Cluster};
use types::{Environment, Error, Result, Value};

type Engines = Rc<RefCell<Vec<Weak<Engine>>>>;

struct SimulatedHost {
    clock: Clock,
    draws: Cell<u64>,
    bulk_sizes: BulkSizes,
    engines: Engines,
}

impl Host for SimulatedHost {
    fn now_micros(&self) -> i64 {
        1_800_000_000_000_000 + (self.clock.now() - protocol::Time::ZERO).as_micros() as i64
    }

    fn random(&self) -> u64 {
        self.draws.set(self.draws.get().wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1));
        self.draws.get().rotate_left(32)
    }

    fn bulk_sizes(&self) -> BulkSizes {
        self.bulk_sizes
    }

    fn survey(&self, question: &Question) -> LocalBoxFuture<'static, Survey> {
        let answers =
            self.engines.borrow().iter().filter_map(Weak::upgrade).map(|it| it.answer(question)).collect();
        Box::pin(async { Survey { answers, silent: Vec::new() } })
    }
}

/// Writes down a header and a line for each row, or else a command's tag.
#[derive(Default)]
pub struct Transcript {
    pub lines: Vec<String>,
    pub copy_input: Vec<Bytes>,
    has_rows: bool,
    discards: bool,
}

impl Transcript {
    pub fn discarding() -> Transcript {
        Transcript { discards: true, ..Transcript::default() }
    }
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
        self.lines.push(columns.join(" | "));
        self.has_rows = true;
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
        if !std::mem::take(&mut self.has_rows) && !self.discards {
            self.lines.push(rows.map_or(tag.into(), |rows| format!("{tag} {rows}")));
        }
    }

    fn empty(&mut self) {}

    fn suspended(&mut self) {
        self.lines.push("suspended".into());
    }

    fn notice(&mut self, _: &'static str, notice: &Error) {
        if notice.message.starts_with("trace") {
            self.lines.push(notice.message.to_string());
        }
    }

    fn position(&self) -> u64 {
        self.lines.len() as u64
    }

    fn rewind(&mut self, position: u64) -> bool {
        self.lines.truncate(position as usize);
        self.has_rows = false;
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
        World { cluster: Cluster::start(), bulk_sizes: BulkSizes::default(), engines: Engines::default() }
    }

    /// A connection to a gateway of its own.
    pub fn connect(&mut self) -> Connection {
        self.connect_as("ledgerline")
    }

    pub fn connect_as(&mut self, user: &str) -> Connection {
        self.connect_to("ledgerline", user).unwrap()
    }

    pub fn connect_to(&mut self, database: &str, user: &str) -> Result<Connection> {
        let number = self.engines.borrow().len() + 1;
        let host = SimulatedHost {
            clock: self.cluster.clock(),
            draws: Cell::new(number as u64),
            bulk_sizes: self.bulk_sizes,
            engines: self.engines.clone(),
        };
        let gateway = self.cluster.add_gateway();
        let engine = Engine::new(gateway.clone(), Rc::new(host));
        self.engines.borrow_mut().push(Rc::downgrade(&engine));
        let startup = [("user".into(), user.into()), ("database".into(), database.into())];
        let mut session = Session::new(engine.clone(), number as i32, &startup)?;
        self.cluster.block_on(session.enter_database(&startup, None))?;
        Ok(Connection { session, engine, database: gateway, clock: self.cluster.clock() })
    }

    /// The lines of the answer, joined by semicolons, without the header of a query.
    pub fn ask(&mut self, connection: &mut Connection, text: &str) -> String {
        self.cluster.block_on(connection.ask(text))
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
        match self.run(text).await {
            Ok(lines) => {
                lines[usize::from(lines.first().is_some_and(|first| first.contains(':')))..].join("; ")
            }
            Err(error) => format!("ERROR {}", error.code),
        }
    }

    pub async fn wait(&self, milliseconds: u64) {
        self.clock.sleep(Duration::from_millis(milliseconds)).await;
    }
}
