//! Runs a scene on the simulated cluster, and records what each client sent and was told.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join, join_all};
use simulator::{Clock, Cluster};

use super::connection::{Answer, DATABASE, answer, answers, ask, connect, finish, must, statement};
use super::scene::{
    ACCOUNTS, CLERK, COUNTERS, Client, Delivery, ITEMS, JOBS, Level, Line, Reading, Scene, Transaction,
};
use super::tables::{State, definitions};
use crate::driver::Driver;
use crate::metering::Meter;
use crate::reply::{self, Refusal, Reply};
use crate::simulated::Simulated;
use crate::story::{Parameter, Statement};

/// From a request to its answer, counted in such events of all clients.
#[derive(Clone, Copy, Default)]
pub struct Span {
    pub start: u32,
    pub end: u32,
}

impl Span {
    pub fn precedes(self, other: Span) -> bool {
        self.end < other.start
    }

    pub fn overlaps(self, other: Span) -> bool {
        !self.precedes(other) && !other.precedes(self)
    }
}

/// What became of a transaction.
#[derive(Default)]
pub struct Record {
    /// Those that were begun. A transaction that was sent whole and failed has none.
    pub steps: Vec<StepRecord>,
    pub span: Span,
    /// The request that committed it, or that failed.
    pub ending: Span,
    pub is_committed: bool,
    /// The error that ended it.
    pub refusal: Option<Refusal>,
    pub risen_metrics: BTreeSet<String>,
}

#[derive(Default)]
pub struct StepRecord {
    /// One for each line that was sent, and `None` for a line that was left out after an error.
    pub answers: Vec<Option<Answer>>,
    pub span: Span,
}

impl StepRecord {
    pub fn lines(&self) -> impl Iterator<Item = &String> {
        self.answers.iter().flatten().flatten().flatten()
    }
}

/// A request and its answer, as a story shows them.
pub struct Exchange {
    pub client: usize,
    pub statement: Statement,
    pub is_pipeline: bool,
    pub span: Span,
    pub times: [Duration; 2],
    /// `None` if it never came.
    pub told: Option<Answer>,
}

pub struct Performance {
    /// The statements that set the scene.
    pub preparations: Vec<String>,
    pub exchanges: Vec<Exchange>,
    /// One for each transaction, unless some client was never answered.
    pub records: Option<Vec<Record>>,
    pub server: Simulated,
    /// A superuser's connection.
    pub keeper: Driver,
}

struct Stage {
    clock: Clock,
    meter: Rc<Meter>,
    opened: protocol::Time,
    events: Cell<u32>,
    exchanges: RefCell<Vec<Exchange>>,
}

struct Actor {
    client: usize,
    process_id: i32,
    driver: Driver,
}

pub fn settings(client: &Client) -> Vec<String> {
    let level = format!("SET default_transaction_isolation = '{}'", client.level.name());
    (client.level != Level::ReadCommitted)
        .then_some(level)
        .into_iter()
        .chain(client.timeout.clone())
        .collect()
}

pub fn perform(scene: &Scene) -> Result<Performance> {
    let cluster = Cluster::start_adjusted(|it| it.gateway.turns_before_groups *= u32::from(!scene.is_hot));
    let mut server = Simulated::on(cluster, scene.tiny_sizes.unwrap_or_default(), false);
    let mut founder = connect(&mut server, 0, None, None, false)?;
    must(&mut server, &mut founder, &format!("CREATE DATABASE {DATABASE}"))?;
    if scene.has_postgresql_read_committed {
        must(
            &mut server,
            &mut founder,
            &format!("ALTER DATABASE {DATABASE} SET ledgerline.read_committed = 'postgresql'"),
        )?;
    }
    let mut keeper = connect(&mut server, 0, None, Some(DATABASE), false)?;
    let mut preparations = vec![definitions(scene, Reading::Tested).join(";\n    ")];
    preparations.extend(filling(scene));
    preparations.iter().try_for_each(|text| must(&mut server, &mut keeper, text).map(drop))?;

    let mut actors = Vec::new();
    for (place, client) in scene.clients.iter().enumerate() {
        let user = client.is_clerk.then_some(CLERK);
        let mut driver = connect(&mut server, client.gateway, user, Some(DATABASE), client.prepares)?;
        let told = must(&mut server, &mut driver, "SELECT pg_backend_pid()")?;
        let process_id = reply::value(&told).context("a session has no process id")?.parse()?;
        settings(client).iter().try_for_each(|text| must(&mut server, &mut driver, text).map(drop))?;
        actors.push(Actor { client: place, process_id, driver });
    }
    for _ in 0..scene.rehearsals {
        rehearse(scene, &mut server, &mut actors, &mut keeper)?;
    }
    server.meter.is_on.set(true);
    let (stage, process_ids) = (&Stage::open(&server), Vec::from_iter(actors.iter().map(|it| it.process_id)));
    let cancel = async {
        for &(client, at) in &scene.cancels {
            stage.wait_until(at).await;
            let text = format!("SELECT pg_cancel_backend({})", process_ids[client]);
            let shown = statement(&format!("SELECT pg_cancel_backend({{{}.pid}})", name_of(client)), None);
            _ = stage.exchange(scene.clients.len(), shown, false, keeper.run(statement(&text, None))).await;
        }
    };
    let records =
        finish(&mut server, join(play(stage, &scene.transactions, &mut actors), cancel)).map(|it| it.0);
    server.meter.is_on.set(false);
    Ok(Performance { preparations, exchanges: stage.exchanges.take(), records, server, keeper })
}

/// Gives a record for each transaction.
async fn play(stage: &Stage, transactions: &[Transaction], actors: &mut [Actor]) -> Vec<Record> {
    let play_part = async |actor: &mut Actor| {
        let mut records = Vec::new();
        for (place, transaction) in transactions.iter().enumerate() {
            if transaction.client == actor.client {
                records.push((place, actor.run(stage, transaction).await));
            }
        }
        records
    };
    let mut records = Vec::from_iter(join_all(actors.iter_mut().map(play_part)).await.into_iter().flatten());
    records.sort_by_key(|it| it.0);
    records.into_iter().map(|it| it.1).collect()
}

/// A client's name in a story, where `a` sets the scene.
pub fn name_of(client: usize) -> char {
    char::from(b'b' + client as u8)
}

/// In pieces that are too small for the routes of bulk work.
fn filling(scene: &Scene) -> Vec<String> {
    let most_rows = if scene.tiny_sizes.is_some() { 3 } else { usize::MAX };
    State::first(&scene.schema).insertions(most_rows, Reading::Tested)
}

/// Runs the transactions that can be repeated, and then puts the first rows back.
fn rehearse(scene: &Scene, server: &mut Simulated, actors: &mut [Actor], keeper: &mut Driver) -> Result<()> {
    let repeatable =
        |it: &&Transaction| it.steps.iter().all(|it| !it.traits.changes_schema && !it.has("prepare"));
    let (stage, transactions) =
        (Stage::open(server), Vec::from_iter(scene.transactions.iter().filter(repeatable).cloned()));
    finish(server, play(&stage, &transactions, actors)).context("a rehearsal never ends")?;
    for table in [ITEMS, JOBS, ACCOUNTS] {
        let one = format!("DELETE FROM {table} WHERE id = (SELECT min(id) FROM {table})");
        if ask(server, keeper, &format!("DELETE FROM {table}"))?.is_err() {
            while answers(&must(server, keeper, &one)?).concat() != ["DELETE 0"] {}
        }
    }
    must(server, keeper, &format!("DELETE FROM {COUNTERS}"))?;
    filling(scene).iter().try_for_each(|text| must(server, keeper, text).map(drop))
}

impl Stage {
    fn open(server: &Simulated) -> Stage {
        let (clock, meter) = (server.clock(), server.meter.clone());
        Stage { opened: clock.now(), clock, meter, events: Cell::new(0), exchanges: RefCell::default() }
    }

    fn now(&self) -> Duration {
        self.clock.now() - self.opened
    }

    async fn wait_until(&self, time: Duration) {
        if time > self.now() {
            self.clock.sleep(time - self.now()).await;
        }
    }

    fn next_event(&self) -> u32 {
        self.events.update(|count| count + 1);
        self.events.get()
    }

    async fn exchange(
        &self,
        client: usize,
        statement: Statement,
        is_pipeline: bool,
        reply: impl Future<Output = Reply>,
    ) -> (Reply, Span) {
        let (place, span) = (self.exchanges.borrow().len(), Span { start: self.next_event(), end: u32::MAX });
        let exchange = Exchange { client, statement, is_pipeline, span, times: [self.now(); 2], told: None };
        self.exchanges.borrow_mut().push(exchange);
        let reply = reply.await;
        let exchange = &mut self.exchanges.borrow_mut()[place];
        (exchange.span.end, exchange.times[1]) = (self.next_event(), self.now());
        exchange.told = Some(
            reply
                .as_ref()
                .map(|it| reply::lines(it, exchange.statement.text.contains("ORDER BY")))
                .map_err(Refusal::clone),
        );
        (reply, exchange.span)
    }
}

fn tested(line: &Line) -> Statement {
    statement(&Reading::Tested.of(&line.text), line.copy_data.as_ref())
}

/// A driver would make a parameter of a routine's argument, which [`Driver`] cannot know to be safe.
fn with_argument(mut statement: Statement) -> Statement {
    let call = statement
        .text
        .strip_suffix(");")
        .filter(|it| it.starts_with("SELECT * FROM routine_") && !it.contains(';'));
    if let Some((call, argument)) = call.and_then(|it| it.split_once('(')) {
        statement.parameters.push(Parameter { oid: 0, value: Some(argument.into()) });
        statement.text = format!("{call}($1);");
    }
    statement
}

impl Actor {
    async fn send(&mut self, stage: &Stage, statement: Statement) -> (Reply, Span) {
        stage.exchange(self.client, statement.clone(), false, self.driver.run(with_argument(statement))).await
    }

    async fn run(&mut self, stage: &Stage, transaction: &Transaction) -> Record {
        stage.wait_until(transaction.steps[0].lines[0].at).await;
        let start = stage.next_event();
        let mut record = match transaction.delivery {
            Delivery::Interactive => self.converse(stage, transaction).await,
            _ => self.send_whole(stage, transaction).await,
        };
        record.is_committed =
            record.refusal.is_none() && (!transaction.is_block || transaction.ending != "ROLLBACK");
        if transaction.is_block && (record.refusal.is_some() || transaction.ending == "COMMIT AND CHAIN") {
            // A cancel may hit this too.
            for _ in 0..8 {
                if self.send(stage, statement("ROLLBACK", None)).await.0.is_ok() {
                    break;
                }
            }
        }
        record.span = Span { start, end: stage.next_event() };
        record.risen_metrics = stage.meter.take(self.process_id);
        record
    }

    async fn converse(&mut self, stage: &Stage, transaction: &Transaction) -> Record {
        let mut record = Record::default();
        let (begun, span) = self.send(stage, statement("BEGIN", None)).await;
        (record.refusal, record.ending) = (begun.err(), span);
        for step in &transaction.steps {
            if record.refusal.is_some() {
                return record;
            }
            let mut told = StepRecord::default();
            for (place, line) in step.lines.iter().enumerate() {
                let is_rescue = line.text.starts_with("ROLLBACK TO")
                    && !matches!(told.answers.first(), Some(Some(Err(_))));
                if record.refusal.is_some() && !is_rescue {
                    told.answers.push(None);
                    continue;
                }
                stage.wait_until(line.at).await;
                let (reply, span) = self.send(stage, tested(line)).await;
                told.span =
                    Span { start: if place == 0 { span.start } else { told.span.start }, end: span.end };
                told.answers.push(Some(answer(&reply)));
                (record.refusal, record.ending) = (reply.err(), span);
            }
            record.steps.push(told);
        }
        if record.refusal.is_none() {
            stage.wait_until(transaction.ends_at.max(stage.now() + transaction.lingers)).await;
            let (reply, span) = self.send(stage, statement(transaction.ending, None)).await;
            (record.refusal, record.ending) = (reply.err(), span);
        }
        record
    }

    async fn send_whole(&mut self, stage: &Stage, transaction: &Transaction) -> Record {
        let mut statements = Vec::from_iter(transaction.steps.iter().flat_map(|it| &it.lines).map(tested));
        if transaction.is_block {
            statements.insert(0, statement("BEGIN", None));
            statements.push(statement(transaction.ending, None));
        }
        let joined = Statement {
            text: Vec::from_iter(statements.iter().map(|it| it.text.as_str())).join("\n    "),
            copy_data: statements.iter().flat_map(|it| it.copy_data.clone()).collect(),
            ..Statement::default()
        };
        let (reply, span) = match transaction.delivery {
            Delivery::Pipeline => {
                stage
                    .exchange(
                        self.client,
                        joined,
                        true,
                        self.driver.run_pipeline(statements.into_iter().map(with_argument).collect()),
                    )
                    .await
            }
            _ => self.send(stage, joined).await,
        };
        let mut record = Record { ending: span, ..Record::default() };
        match reply {
            Err(refusal) => record.refusal = Some(refusal),
            Ok(events) => {
                let mut told = answers(&events).into_iter().skip(usize::from(transaction.is_block));
                for step in &transaction.steps {
                    let answers =
                        step.lines.iter().map(|_| Some(Ok(told.next().unwrap_or_default()))).collect();
                    record.steps.push(StepRecord { answers, span });
                }
            }
        }
        record
    }
}
