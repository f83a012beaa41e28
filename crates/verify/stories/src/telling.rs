//! Takes one story's steps on one server, and compares the answers.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::{pending, poll_fn};
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, select};

use crate::configuration::{Configuration, Word};
use crate::driver::Driver;
use crate::reply::{self, Refusal};
use crate::server::{Link, Request, Server};
use crate::story::{Action, Answer, Statement, Step, Story};

const DATABASE: &str = "story";
/// It owns the database in the configuration `ordinary`.
const ORDINARY_ROLE: &str = "teller";

/// How long a statement that `waits` stays unanswered on the simulator, unless its step says.
const SIMULATED_WAIT: Duration = Duration::from_millis(500);
/// On a real server it has waited once it is blocked, or if it is a kind of wait that does not show, after this.
const LONGEST_REAL_WAIT: Duration = Duration::from_secs(1);
/// After each step, waiting statements get this long to go on, in case it has released them.
const MOMENT: Duration = Duration::from_millis(25);

const WAITS: &str = "waits";

pub struct Mismatch {
    line: usize,
    step: String,
    pub expected: Answer,
    /// Where a further variant of the step's answer would go.
    pub end: usize,
    pub actual: Vec<String>,
    /// The message of an error, which is shown and not compared.
    remark: String,
}

impl std::fmt::Display for Mismatch {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        writeln!(out, "{}: {}", self.line, self.step)?;
        self.expected.lines.iter().try_for_each(|line| writeln!(out, "  - {line}"))?;
        self.actual.iter().try_for_each(|line| writeln!(out, "  + {line}{}", self.remark))?;
        if self.expected.conditions.contains(&Word::Bug) {
            writeln!(out, "  That is not its known bug. If the bug is fixed, delete the variant.")?;
        }
        Ok(())
    }
}

type Outcome = Result<Vec<String>, Refusal>;

enum State {
    Idle(Driver),
    Running(LocalBoxFuture<'static, (Driver, Outcome)>),
    Answered(Driver, Outcome),
}

struct Telling<'a> {
    server: &'a mut dyn Server,
    configuration: Configuration,
    /// A statement that should be answered is given this long, by the server's clock.
    patience: Duration,
    sessions: BTreeMap<String, State>,
    pids: BTreeMap<String, String>,
    era: Rc<Cell<u32>>,
}

/// An error means that the story could not be told.
pub fn tell(
    story: &Story,
    configuration: Configuration,
    patience: Duration,
    server: &mut dyn Server,
) -> Result<Vec<Mismatch>> {
    let (sessions, pids, era) = Default::default();
    let (mut telling, mut mismatches) =
        (Telling { server, configuration, patience, sessions, pids, era }, Vec::new());
    telling.create_database()?;
    for step in &story.steps {
        let mut expected = step.answer_in(configuration).clone();
        expected.lines.iter_mut().for_each(|line| telling.put_pids_into(line));
        let outcome = match telling.take(step, &expected.lines) {
            Ok(outcome) => outcome,
            // A wrong answer may leave a session waiting that the story takes for idle.
            Err(_) if !mismatches.is_empty() => return Ok(mismatches),
            Err(error) => return Err(error.context(format!("line {}", step.line))),
        };
        mismatches.extend(compare(step, &expected, outcome));
    }
    let unfinished = telling.sessions.iter().find(|(_, state)| !matches!(state, State::Idle(_)));
    if let Some((name, _)) = unfinished.filter(|_| mismatches.is_empty()) {
        bail!("the story ends before it has collected the answer of {name}, with `[{name}] ...`");
    }
    Ok(mismatches)
}

fn compare(step: &Step, expected: &Answer, outcome: Option<Outcome>) -> Option<Mismatch> {
    let first = expected.lines.first().map_or("", String::as_str);
    let (actual, remark) = match outcome {
        None if wait_of(&expected.lines).is_some() => return None,
        None => (vec![WAITS.into()], String::new()),
        Some(Ok(_)) if expected.lines == ["ok"] => return None,
        Some(Ok(lines)) => (lines, String::new()),
        Some(Err(refusal)) if first.starts_with("ERROR ") && first.contains(": ") => {
            (vec![refusal.to_string()], String::new())
        }
        Some(Err(Refusal { code, message })) => (vec![format!("ERROR {code}")], format!(" ({message})")),
    };
    let text = if let Action::Run(statement) = &step.action { &statement.text } else { "..." };
    (actual != expected.lines).then(|| Mismatch {
        line: step.line,
        step: format!("[{}] {text}", step.session),
        expected: expected.clone(),
        end: step.answers[step.answers.len() - 1].place.end,
        actual,
        remark,
    })
}

/// If the answer is `waits` or `waits 1500 ms`, then that time.
fn wait_of(answer: &[String]) -> Option<Option<Duration>> {
    let [line] = answer else { return None };
    let milliseconds = || line.strip_prefix("waits ")?.strip_suffix(" ms")?.parse().ok();
    if line == WAITS { Some(None) } else { milliseconds().map(|it| Some(Duration::from_millis(it))) }
}

impl Telling<'_> {
    fn create_database(&mut self) -> Result<()> {
        let has = |word| self.configuration.has(word);
        let mut statements = vec![format!("CREATE DATABASE {DATABASE}")];
        if has(Word::Ordinary) {
            statements.push(format!("CREATE USER {ORDINARY_ROLE} CREATEDB CREATEROLE"));
            statements.push(format!("ALTER DATABASE {DATABASE} OWNER TO {ORDINARY_ROLE}"));
        }
        if has(Word::RcPostgresql) && !has(Word::Postgres) {
            statements
                .push(format!("ALTER DATABASE {DATABASE} SET ledgerline.read_committed = 'postgresql'"));
        }
        let mut link = self.open(0, None, None)??;
        statements.iter().try_for_each(|it| self.ask(&mut *link, it).map(drop))
    }

    /// `None` if the statement is still waiting.
    fn take(&mut self, step: &Step, expected: &[String]) -> Result<Option<Outcome>> {
        let name = &step.session;
        let outcome = match &step.action {
            Action::Connect { user, database } => {
                Some(self.connect(name, user.as_deref(), database.as_deref())?.map(|()| Vec::new()))
            }
            Action::Disconnect => {
                self.sessions.remove(name).context("the session is not open")?;
                self.run(MOMENT, pending::<()>());
                Some(Ok(Vec::new()))
            }
            Action::Run(statement) => {
                self.start(name, statement).and_then(|()| self.collect(name, expected))?
            }
            Action::Collect => self.collect(name, expected)?,
        };
        if self.sessions.values().any(|state| matches!(state, State::Running(_))) {
            self.run(MOMENT, pending::<()>());
        }
        Ok(outcome)
    }

    fn connect(
        &mut self,
        name: &str,
        user: Option<&str>,
        database: Option<&str>,
    ) -> Result<Result<(), Refusal>> {
        ensure!(!self.sessions.contains_key(name), "the session is open already");
        let gateway = if self.configuration.has(Word::Together) { 0 } else { self.pids.len() };
        let user = user.or(self.configuration.has(Word::Ordinary).then_some(ORDINARY_ROLE));
        let mut link = match self.open(gateway, user, database.or(Some(DATABASE)))? {
            Ok(link) => link,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let pid = self.ask(&mut *link, "SELECT pg_catalog.pg_backend_pid()")?;
        self.pids.insert(name.into(), pid);
        let driver = Driver::new(link, self.configuration.has(Word::Prepared), self.era.clone());
        self.sessions.insert(name.into(), State::Idle(driver));
        Ok(Ok(()))
    }

    fn start(&mut self, name: &str, statement: &Statement) -> Result<()> {
        if !self.sessions.contains_key(name) {
            self.connect(name, None, None)??;
        }
        let Some(State::Idle(mut driver)) = self.sessions.remove(name) else {
            bail!("the answer to the session's last statement has not been collected");
        };
        let mut statement = statement.clone();
        self.put_pids_into(&mut statement.text);
        let running = async move {
            let is_ordered = statement.is_ordered;
            let outcome = driver.run(statement).await.map(|events| reply::lines(&events, is_ordered));
            (driver, outcome)
        };
        self.sessions.insert(name.into(), State::Running(running.boxed_local()));
        Ok(())
    }

    fn put_pids_into(&self, text: &mut String) {
        for (session, pid) in &self.pids {
            *text = text.replace(&format!("{{{session}.pid}}"), pid);
        }
    }

    fn collect(&mut self, name: &str, expected: &[String]) -> Result<Option<Outcome>> {
        if let State::Idle(_) = self.sessions.get(name).context("the session is not open")? {
            return Ok(Some(Ok(vec!["idle".into()])));
        }
        match wait_of(expected) {
            None => _ = self.await_answer(name, self.patience),
            Some(Some(time)) => _ = self.await_answer(name, time),
            Some(None) if self.configuration.has(Word::Simulator) => {
                _ = self.await_answer(name, SIMULATED_WAIT)
            }
            Some(None) => self.await_blocking(name)?,
        }
        let (state, outcome) = match self.sessions.remove(name).expect("it is open") {
            State::Answered(driver, outcome) => (State::Idle(driver), Some(outcome)),
            state => (state, None),
        };
        self.sessions.insert(name.into(), state);
        Ok(outcome)
    }

    fn await_blocking(&mut self, name: &str) -> Result<()> {
        let mut watcher = self.open(0, None, Some(DATABASE))??;
        let question = format!("SELECT pg_catalog.pg_blocking_pids({})", self.pids[name]);
        for _ in 0..LONGEST_REAL_WAIT.as_millis() / MOMENT.as_millis() {
            if self.await_answer(name, MOMENT) || self.ask(&mut *watcher, &question)? != "{}" {
                break;
            }
        }
        Ok(())
    }

    /// Whether it came within `limit`.
    fn await_answer(&mut self, name: &str, limit: Duration) -> bool {
        let is_answered = |sessions: &BTreeMap<String, State>| matches!(sessions[name], State::Answered(..));
        self.server.run_for(limit, advance(&mut self.sessions, is_answered).boxed_local());
        is_answered(&self.sessions)
    }

    fn open(
        &mut self,
        gateway: usize,
        user: Option<&str>,
        database: Option<&str>,
    ) -> Result<Result<Box<dyn Link>, Refusal>> {
        let connecting = self.server.connect(gateway, user, database);
        self.run(self.patience, connecting).context("a login is not answered")
    }

    /// Runs a statement that is not the story's, and gives its first value.
    fn ask(&mut self, link: &mut dyn Link, text: &str) -> Result<String> {
        let reply = self.run(self.patience, link.send(Request::simple(text)));
        let events = reply.with_context(|| format!("{text} waits"))?.with_context(|| text.to_owned())?;
        Ok(reply::value(&events).unwrap_or_default().into())
    }

    /// The sessions' statements go on meanwhile.
    fn run<T>(&mut self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let mut output = None;
        let work = Box::pin(async { output = Some(work.await) });
        self.server.run_for(
            limit,
            select(work, Box::pin(advance(&mut self.sessions, |_| false))).map(drop).boxed_local(),
        );
        output
    }
}

/// Runs the sessions' statements until `is_enough`.
fn advance(
    sessions: &mut BTreeMap<String, State>,
    is_enough: impl Fn(&BTreeMap<String, State>) -> bool,
) -> impl Future<Output = ()> {
    poll_fn(move |task| {
        for state in sessions.values_mut() {
            if let State::Running(running) = state
                && let Poll::Ready((driver, outcome)) = running.poll_unpin(task)
            {
                *state = State::Answered(driver, outcome);
            }
        }
        if is_enough(sessions) { Poll::Ready(()) } else { Poll::Pending }
    })
}
