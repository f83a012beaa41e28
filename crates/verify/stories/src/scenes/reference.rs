//! Says what statements do when they run alone on given rows.
//!
//! It is one session on a cluster of its own, which takes the plainest path: it has no index, partition, fast path or
//! inlined function, and no other client.

use std::collections::HashMap;
use std::rc::Rc;

use anyhow::Result;
use session::BulkSizes;
use simulator::Cluster;

use super::connection::{Answer, answer, ask, connect, finish, must, statement};
use super::scene::{CLERK, Reading, Scene};
use super::tables::{Changes, State, definitions};
use crate::driver::Driver;
use crate::simulated::Simulated;

/// Statements in their plain reading, each with its data for `COPY`.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Script {
    pub is_clerks: bool,
    pub lines: Vec<(String, Option<String>)>,
}

pub struct Outcome {
    /// One for each line. After an error, only a `ROLLBACK TO` succeeds.
    pub answers: Vec<Answer>,
    pub changes: Changes,
}

pub struct Reference {
    definitions: Vec<String>,
    driver: Driver,
    server: Simulated,
    /// It is bounded by what the judge may ask about one scene and those that it shrinks to.
    known: HashMap<(State, Script), Option<Rc<Outcome>>>,
}

impl Reference {
    /// The one that is `at_hand` is kept if it has the right schema.
    pub fn for_scene<'a>(scene: &Scene, at_hand: &'a mut Option<Reference>) -> Result<&'a mut Reference> {
        let definitions = definitions(scene, Reading::Plain);
        let differs = |own: &Vec<String>| {
            let is_spare = |text: &String| {
                text.starts_with("CREATE FUNCTION")
                    || text.starts_with("CREATE SEQUENCE")
                    || text.contains(CLERK)
            };
            definitions.iter().any(|it| !own.contains(it))
                || own.iter().any(|it| !definitions.contains(it) && !is_spare(it))
        };
        if at_hand.as_ref().is_none_or(|it| differs(&it.definitions)) {
            let mut server = Simulated::on(Cluster::start(), BulkSizes::default(), false);
            let mut driver = connect(&mut server, 0, None, None, false)?;
            must(&mut server, &mut driver, &definitions.join("; "))?;
            must(&mut server, &mut driver, "SET ledgerline.lowering = off")?;
            *at_hand = Some(Reference { definitions, driver, server, known: HashMap::new() });
        }
        Ok(at_hand.as_mut().expect("it has just been made"))
    }

    /// `None` if the rows break a constraint.
    pub fn run(&mut self, state: &State, script: &Script) -> Result<Option<Rc<Outcome>>> {
        let question = (state.clone(), script.clone());
        if !self.known.contains_key(&question) {
            let outcome = self.try_out(state, script)?.map(Rc::new);
            must(&mut self.server, &mut self.driver, "ROLLBACK")?;
            self.known.insert(question.clone(), outcome);
        }
        Ok(self.known[&question].clone())
    }

    fn try_out(&mut self, state: &State, script: &Script) -> Result<Option<Outcome>> {
        let Reference { server, driver, .. } = self;
        must(server, driver, "BEGIN")?;
        for insertion in state.insertions(usize::MAX, Reading::Plain) {
            if ask(server, driver, &insertion)?.is_err() {
                return Ok(None);
            }
        }
        if script.is_clerks {
            must(server, driver, &format!("SET LOCAL ROLE {CLERK}"))?;
        }
        let mut answers = Vec::new();
        for (text, copy_data) in &script.lines {
            let reply = finish(server, driver.run(statement(text, copy_data.as_ref())));
            answers
                .push(answer(&reply.ok_or_else(|| anyhow::anyhow!("the reference does not answer {text}"))?));
        }
        let mut changes = Changes::default();
        if answers.last().is_none_or(Result::is_ok) {
            let rows = must(server, driver, &format!("RESET ROLE; {}", State::query(Reading::Plain)))?;
            changes = State::read(&rows).0.changes_since(state);
        }
        Ok(Some(Outcome { answers, changes }))
    }
}
