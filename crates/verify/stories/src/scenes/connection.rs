//! A client's connection, and its answers as the judge compares them.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::FutureExt;

use crate::driver::Driver;
use crate::reply::{self, Event, Refusal, Reply};
use crate::server::Server;
use crate::story::Statement;

pub const DATABASE: &str = "story";
/// In simulated time.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// One statement's sorted rows and then its tag, or its error.
pub type Answer = Result<Vec<String>, Refusal>;

pub fn statement(text: &str, copy_data: Option<&String>) -> Statement {
    Statement {
        text: format!("{text};"),
        copy_data: copy_data.into_iter().cloned().collect(),
        ..Statement::default()
    }
}

/// The answer to each statement of a request.
pub fn answers(events: &[Event]) -> Vec<Vec<String>> {
    let of_statement = |events: &[Event]| {
        let line = |event| reply::lines(std::slice::from_ref(event), true);
        let mut lines = Vec::from_iter(events.iter().filter(|it| matches!(it, Event::Row(_))).flat_map(line));
        lines.sort();
        lines.extend(events.last().into_iter().flat_map(line));
        lines
    };
    events.split_inclusive(|it| matches!(it, Event::Tag(_))).map(of_statement).collect()
}

pub fn answer(reply: &Reply) -> Answer {
    reply.as_ref().map(|events| answers(events).concat()).map_err(Refusal::clone)
}

/// `None` if it takes longer than anybody would wait.
pub fn finish<T>(server: &mut dyn Server, work: impl Future<Output = T>) -> Option<T> {
    let mut output = None;
    server.run_for(PATIENCE, async { output = Some(work.await) }.boxed_local());
    output
}

pub fn connect(
    server: &mut dyn Server,
    gateway: usize,
    user: Option<&str>,
    database: Option<&str>,
    prepares: bool,
) -> Result<Driver> {
    let connecting = server.connect(gateway, user, database);
    let link = finish(server, connecting).context("a login is not answered")??;
    Ok(Driver::new(link, prepares, Default::default()))
}

pub fn ask(server: &mut dyn Server, driver: &mut Driver, text: &str) -> Result<Reply> {
    finish(server, driver.run(statement(text, None))).with_context(|| format!("there is no answer to {text}"))
}

pub fn must(server: &mut dyn Server, driver: &mut Driver, text: &str) -> Result<Vec<Event>> {
    ask(server, driver, text)?.with_context(|| text.to_owned())
}
