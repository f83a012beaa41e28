//! Looks for an order of the commits that explains every answer, and the rows at the end.
//!
//! It knows no statement. It asks the [reference](super::reference) what each does alone, and holds it to these rules:
//!
//! - A commit that was acknowledged before a request was sent comes before all that the request does.
//! - With one snapshot, a transaction's answers are those of one state. No row that it writes changes before it commits.
//!   If it is serializable and writes, that state is the one just before its commit.
//! - Under PostgreSQL's READ COMMITTED, that holds for each statement. One that writes or locks may see each row in any
//!   version that the row had meanwhile, but writes only the newest.
//! - A lock's holder sees what earlier holders have committed, and draws later ids than they did.
//!
//! Invariant: where these rules might not cover what is allowed, or the search is too long, there is no verdict.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;

use super::connection::Answer;
use super::history::{Claim, History, is_same_error};
use super::performance::{Span, name_of};
use super::reference::{Reference, Script};
use super::scene::{Kind, Level, Mode};
use super::tables::{Changes, Key, State};

const MOST_QUESTIONS: u32 = 3000;
const MOST_MIXTURES: usize = 64;

pub enum Verdict {
    Explained,
    Undecided,
    /// With the obstacle that the search met when it had come furthest.
    Wrong(String),
}

struct Judge<'a> {
    history: &'a History<'a>,
    reference: &'a mut Reference,
    /// The committed transactions that have written or locked. All others only observe.
    writers: Vec<usize>,
    order: Vec<usize>,
    /// The first one, and one after each commit of the order.
    states: Vec<State>,
    questions: u32,
    has_doubt: bool,
    obstacle: (usize, String),
}

pub fn judge(history: &History, reference: &mut Reference) -> Result<Verdict> {
    let is_writer = |&place: &usize| {
        history.records[place].is_committed
            && history.transaction(place).steps.iter().any(|it| it.traits.outruns_snapshot)
    };
    let mut writers = Vec::from_iter((0..history.records.len()).filter(is_writer));
    writers.sort_by_key(|&place| history.records[place].ending.end);
    let states = vec![State::first(&history.scene.schema)];
    let (order, questions, has_doubt, obstacle) = Default::default();
    let mut judge = Judge { history, reference, writers, order, states, questions, has_doubt, obstacle };
    Ok(match judge.extend_order()? {
        true => Verdict::Explained,
        false if judge.has_doubt => Verdict::Undecided,
        false => Verdict::Wrong(judge.obstacle.1),
    })
}

fn show(answer: &Answer) -> String {
    answer.as_ref().map_or_else(ToString::to_string, |lines| lines.join("; "))
}

impl Judge<'_> {
    fn extend_order(&mut self) -> Result<bool> {
        let records = self.history.records;
        let left = Vec::from_iter(self.writers.iter().copied().filter(|it| !self.order.contains(it)));
        if left.is_empty() {
            return self.explains_the_rest();
        }
        for &next in &left {
            if left.iter().any(|&other| records[other].ending.precedes(records[next].ending))
                || !self.draws_in_turn(next)
            {
                continue;
            }
            for changes in self.explanations(next, true)? {
                self.states.push(self.states[self.order.len()].with(&changes));
                self.order.push(next);
                if self.extend_order()? {
                    return Ok(true);
                }
                self.order.pop();
                self.states.pop();
            }
        }
        Ok(false)
    }

    fn explains_the_rest(&mut self) -> Result<bool> {
        let (history, last) = (self.history, &self.states[self.order.len()]);
        if *last != history.last {
            let difference = history.last.difference(last);
            self.meet(1, || format!("At the end, {difference}"));
            return Ok(false);
        }
        for place in 0..history.records.len() {
            if !self.order.contains(&place)
                && (self.explanations(place, false)?.is_empty() || !self.explains_failure(place)?)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Keeps the first obstacle of those that are furthest on.
    fn meet(&mut self, rank: usize, describe: impl FnOnce() -> String) {
        let progress = 1 + 4 * self.order.len() + rank;
        if progress > self.obstacle.0 {
            let order =
                String::from_iter(self.order.iter().map(|&it| name_of(self.history.transaction(it).client)));
            self.obstacle =
                (progress, format!("{}\nThat is with the commits in the order [{order}].", describe()));
        }
    }

    /// The states that a request may have seen.
    fn window(&self, span: Span) -> (usize, usize) {
        let ending = |place: &usize| self.history.records[*place].ending;
        let first = self.order.iter().rposition(|it| ending(it).precedes(span)).map_or(0, |it| it + 1);
        (first, self.order.iter().position(|it| span.precedes(ending(it))).unwrap_or(self.order.len()))
    }

    /// Each step at which the transaction got a lock that an earlier one had held, with that one's place in the order.
    fn handovers(&self, place: usize, weakest: Mode) -> Vec<(usize, usize)> {
        let mut all = Vec::new();
        for (step, lock) in self.history.locks(place).into_iter().filter(|it| it.1.mode >= weakest) {
            for (position, &earlier) in self.order.iter().enumerate() {
                let held = self.history.locks(earlier);
                if held.iter().any(|(_, it)| {
                    it.row == lock.row && it.mode >= weakest && it.mode.conflicts_with(lock.mode)
                }) {
                    all.push((step, position));
                }
            }
        }
        all
    }

    /// The first state that has all that was committed under the locks which it got before this step.
    fn first_under_locks(&self, place: usize, step: usize) -> usize {
        let matters = |&(at, position): &(usize, usize)| {
            at < step && self.states[position] != self.states[position + 1]
        };
        self.handovers(place, Mode::Parent).into_iter().filter(matters).map(|it| it.1 + 1).max().unwrap_or(0)
    }

    fn draws_in_turn(&mut self, place: usize) -> bool {
        let history = self.history;
        let steps = &history.transaction(place).steps;
        for (step, position) in self.handovers(place, Mode::NoKeyUpdate) {
            let earlier = self.order[position];
            let theirs = history.ids_of(earlier, 0..history.transaction(earlier).steps.len()).max();
            let ours =
                history.ids_of(place, step + usize::from(!steps[step].traits.draws_last)..steps.len()).min();
            if let Some((ours, theirs)) =
                ours.zip(theirs).filter(|it| it.0 < it.1 && !history.scene.has(Kind::CachedSequence))
            {
                self.meet(0, || {
                    format!("The id {ours} was drawn under a lock whose earlier holder has the id {theirs}.")
                });
                return false;
            }
        }
        true
    }

    /// Each thing that the transaction may have done, given its answers. If it `commits`, it is next in the order.
    fn explanations(&mut self, place: usize, commits: bool) -> Result<Vec<Changes>> {
        let (history, record) = (self.history, &self.history.records[place]);
        let transaction = history.transaction(place);
        if history.scene.reads_committed(transaction) {
            return self.explanations_by_statement(place, commits);
        }
        let Some(first_step) = record.steps.first() else { return Ok(vec![Changes::default()]) };
        let (mut first, last) = self.window(Span { start: first_step.span.start, end: record.span.end });
        if commits {
            first = first.max(self.first_under_locks(place, usize::MAX));
        }
        let (claim, mut all) = (history.claim(place, 0..record.steps.len(), false), Vec::new());
        let is_serializable = history.scene.clients[transaction.client].level == Level::Serializable;
        for seen in (first..=last).rev() {
            let state = self.states[seen].clone();
            let Some(changes) = self.try_out(place, &state, &claim, commits)? else { continue };
            if !commits {
                return Ok(vec![changes]);
            }
            let is_stale = is_serializable && seen < last && !changes.is_empty();
            if !is_stale && !all.contains(&changes) && self.writes_the_newest(&state, changes.rows.keys()) {
                all.push(changes);
            }
        }
        Ok(all)
    }

    fn explanations_by_statement(&mut self, place: usize, commits: bool) -> Result<Vec<Changes>> {
        let history = self.history;
        // What it has done so far, and the oldest state that it may still see.
        let mut ways = BTreeMap::from([(Changes::default(), 0)]);
        for (number, (step, told)) in history.steps(place).enumerate() {
            let (claim, (first, last)) =
                (history.claim(place, number..number + 1, true), self.window(told.span));
            if claim.script.lines.is_empty() {
                continue;
            }
            let first = first.max(if commits { self.first_under_locks(place, number) } else { 0 });
            let mut further = BTreeMap::new();
            for (done, oldest) in ways {
                let first = first.max(oldest);
                let mut views =
                    Vec::from_iter((first..=last).map(|seen| (self.states[seen].clone(), seen, false)));
                if step.traits.outruns_snapshot && first < last {
                    // A row whose key has changed keeps its old place in an order, which no one state gives it.
                    let mut rivals =
                        self.order[first..last].iter().flat_map(|&it| &history.transaction(it).steps);
                    self.has_doubt |= rivals.any(|it| it.has("new key"));
                    let looks_twice =
                        |table: &str| step.traits.looks.iter().filter(|it| **it == table).count() > 1;
                    views.extend(
                        self.mixtures(first, last, &done, looks_twice)
                            .into_iter()
                            .map(|it| (it, first, true)),
                    );
                }
                for (view, seen, is_mixed) in views {
                    let view = view.with(&done);
                    self.has_doubt |= is_mixed && self.reference.run(&view, &claim.script)?.is_none();
                    let Some(changes) = self.try_out(place, &view, &claim, commits)? else { continue };
                    let new_keys = changes.rows.keys().filter(|it| !done.rows.contains_key(it));
                    if !commits || self.writes_the_newest(&view, new_keys) {
                        let oldest = further.entry(done.then(&changes)).or_insert(seen);
                        *oldest = seen.min(*oldest);
                    }
                }
            }
            ways = further;
        }
        Ok(ways.into_keys().collect())
    }

    /// Each way to give every row a version that it had from the `first` to the `last` state.
    /// A row that has changed may also be missing, since it may have been replaced by another with its key.
    fn mixtures(
        &mut self,
        first: usize,
        last: usize,
        done: &Changes,
        looks_twice: impl Fn(&str) -> bool,
    ) -> Vec<State> {
        let states = &self.states[first..=last];
        let changes = states.windows(2).flat_map(|pair| pair[1].changes_since(&pair[0]).rows.into_keys());
        let mut all = vec![states[0].clone()];
        for key in BTreeSet::from_iter(changes.filter(|key| !done.rows.contains_key(key))) {
            let versions = BTreeSet::from_iter(states.iter().map(|it| it.rows.get(&key)).chain([None]));
            // It may have seen the row in two versions, which no one state has.
            self.has_doubt |= looks_twice(key.0);
            if all.len() * versions.len() > MOST_MIXTURES {
                self.has_doubt = true;
                return Vec::new();
            }
            let with = |mut state: State, version| {
                state.put(key, version);
                state
            };
            all = all
                .iter()
                .flat_map(|state| versions.iter().map(|version| with(state.clone(), *version)))
                .collect();
        }
        all
    }

    fn writes_the_newest<'k>(&mut self, seen: &State, mut keys: impl Iterator<Item = &'k Key>) -> bool {
        let newest = &self.states[self.order.len()];
        let lost = keys.find(|key| seen.rows.get(key) != newest.rows.get(key));
        lost.inspect(|key| self.meet(0, || format!("A write of {key:?} has passed over an earlier one.")))
            .is_none()
    }

    /// What the script does to this state, if it gets the claimed answers there.
    fn try_out(
        &mut self,
        place: usize,
        state: &State,
        claim: &Claim,
        commits: bool,
    ) -> Result<Option<Changes>> {
        let Some(outcome) = self.ask(state, &claim.script)? else { return Ok(None) };
        let Some(line) = claim.first_difference(&outcome.answers) else {
            return Ok(Some(outcome.changes.clone()));
        };
        let name = name_of(self.history.transaction(place).client);
        self.meet(if commits { 0 } else { 2 }, || {
            let (text, told) =
                (&claim.script.lines[line].0, claim.answers[line].as_ref().map(show).unwrap_or_default());
            format!("[{name}] {text}\nwas told: {told}\nand alone gets: {}", show(&outcome.answers[line]))
        });
        Ok(None)
    }

    fn ask(
        &mut self,
        state: &State,
        script: &Script,
    ) -> Result<Option<std::rc::Rc<super::reference::Outcome>>> {
        self.questions += 1;
        self.has_doubt |= self.questions > MOST_QUESTIONS;
        if self.questions > MOST_QUESTIONS { Ok(None) } else { self.reference.run(state, script) }
    }

    /// A statement may fail for what was committed after its transaction's snapshot, so its error is judged by itself.
    fn explains_failure(&mut self, place: usize) -> Result<bool> {
        let history = self.history;
        let Some((script, refusal)) = history.failed_script(place) else { return Ok(true) };
        let (first, last) = self.window(history.records[place].span);
        if history.scene.reads_committed(history.transaction(place)) && first < last {
            return Ok(true);
        }
        for seen in first..=last {
            let outcome = self.ask(&self.states[seen].clone(), &script)?;
            if outcome.is_some_and(|it| {
                it.answers.iter().any(|it| it.as_ref().is_err_and(|it| is_same_error(it, refusal)))
            }) {
                return Ok(true);
            }
        }
        let name = name_of(history.transaction(place).client);
        self.meet(3, || format!("[{name}] was told {refusal}, which it never gets alone."));
        Ok(false)
    }
}
