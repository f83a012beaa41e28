//! A scene together with what its clients were told, and what follows from that without running anything.

use std::collections::BTreeSet;
use std::ops::Range;

use super::connection::Answer;
use super::performance::{Record, Span, StepRecord};
use super::reference::Script;
use super::scene::{COUNTERS, Delivery, EXTRA, Kind, Lock, Mode, Reading, Scene, Step, Table, Transaction};
use super::steps::{BUSY, CHOSEN};
use super::tables::{State, TRIGGERS_COUNTER};
use crate::reply::Refusal;

/// No statement makes a larger key.
const LAST_KEY: i32 = 400;

pub struct History<'a> {
    pub scene: &'a Scene,
    pub records: &'a [Record],
    /// The rows at the end.
    pub last: State,
    /// The id and the mark of each entry.
    pub ids: Vec<(i32, i32)>,
}

/// A script, and what each of its lines should answer, if that is known.
#[derive(Default)]
pub struct Claim {
    pub script: Script,
    pub answers: Vec<Option<Answer>>,
}

/// Which of several broken constraints a statement reports may depend on the order of its rows.
pub fn is_same_error(one: &Refusal, other: &Refusal) -> bool {
    let is_violation = |it: &Refusal| it.code.starts_with("23") || it.code == "42501";
    one.code == other.code || is_violation(one) && is_violation(other)
}

impl Claim {
    /// The first line that the reference answers in another way.
    pub fn first_difference(&self, answers: &[Answer]) -> Option<usize> {
        self.answers.iter().zip(answers).position(|pair| match pair {
            (None, _) => false,
            (Some(Ok(told)), Ok(right)) => told != right,
            (Some(Err(told)), Err(right)) => !is_same_error(told, right),
            _ => true,
        })
    }
}

impl History<'_> {
    pub fn transaction(&self, place: usize) -> &Transaction {
        &self.scene.transactions[place]
    }

    pub fn steps(&self, place: usize) -> impl Iterator<Item = (&Step, &StepRecord)> {
        self.transaction(place).steps.iter().zip(&self.records[place].steps)
    }

    /// Whether the error says nothing about the rows, or comes from a constraint that the reference does not check.
    pub fn is_excused(&self, refusal: &Refusal) -> bool {
        let code = refusal.code.as_str();
        matches!(code, "40001" | "40P01" | "55P03" | "57014" | "0A000" | "25P02" | "3B001")
            || code == "54000" && self.scene.tiny_sizes.is_some()
            || code == "23503" && self.scene.has(Kind::DeferredKey)
            || refusal.message.contains(EXTRA)
    }

    /// The locks that a transaction is known to have held until its end, each with the place of its step.
    pub fn locks(&self, place: usize) -> Vec<(usize, &Lock)> {
        let mut all = Vec::new();
        for (number, (step, told)) in self.steps(place).enumerate() {
            let is_held = |lock: &&Lock| {
                told.lines().any(|it| *it == lock.proof)
                    && (lock.mode != Mode::Parent || self.scene.has(Kind::ForeignKey))
            };
            all.extend(step.traits.locks.iter().filter(is_held).map(|lock| (number, lock)));
        }
        all
    }

    /// The ids of the entries that these steps of a transaction have made.
    pub fn ids_of(&self, place: usize, steps: Range<usize>) -> impl Iterator<Item = i32> {
        let steps = &self.transaction(place).steps[steps];
        self.ids.iter().filter(|(_, mark)| steps.iter().any(|it| it.mark == *mark)).map(|it| it.0)
    }

    /// The steps of `other` that may have run beside this step of a transaction. Those that follow a lock for which
    /// the two have taken turns cannot have.
    fn steps_beside(&self, other: usize, place: usize, step: usize) -> &[Step] {
        let ours = self.locks(place);
        let is_shared = |theirs: &Lock| {
            let is_exclusive = |lock: &Lock| lock.mode >= Mode::NoKeyUpdate;
            is_exclusive(theirs)
                && ours.iter().any(|(at, it)| *at < step && it.row == theirs.row && is_exclusive(it))
        };
        let have_committed = self.records[other].is_committed && self.records[place].is_committed;
        // One that was sent whole may have held rows in a try that lost its turn, and of which nobody has heard.
        let had_one_try = self.transaction(other).delivery == Delivery::Interactive;
        let turn = self.locks(other).into_iter().find(|it| have_committed && had_one_try && is_shared(it.1));
        let steps = &self.transaction(other).steps;
        &steps[..turn.map_or(steps.len(), |it| it.0 + 1)]
    }

    /// The keys of a table that other transactions may have had locked during `span`, at this step of a transaction.
    pub fn busy_keys(&self, (place, step): (usize, usize), table: Table, span: Span) -> BTreeSet<i32> {
        let (scene, mut keys) = (self.scene, BTreeSet::new());
        let others =
            (0..self.records.len()).filter(|&it| it != place && self.records[it].span.overlaps(span));
        for step in others.flat_map(|other| self.steps_beside(other, place, step)) {
            let traits = &step.traits;
            // A transaction that copies a table, or changes it, locks all of it.
            let is_wide = |of: Table| of == table && scene.tiny_sizes.is_some();
            if traits.changes_schema || traits.reach.iter().any(|it| *it == (table, None) || is_wide(it.0)) {
                return (0..=LAST_KEY).collect();
            }
            keys.extend(traits.reach.iter().filter(|it| it.0 == table).filter_map(|it| it.1));
            let new_keys =
                traits.new_keys.iter().filter(|it| it.0 == table && scene.has_postgresql_read_committed);
            keys.extend(new_keys.map(|it| it.1));
            keys.extend((table == COUNTERS).then_some(TRIGGERS_COUNTER));
        }
        keys
    }

    /// What these steps of a transaction were told. With `has_fatal_error`, that includes the error that ended it.
    pub fn claim(&self, place: usize, steps: Range<usize>, has_fatal_error: bool) -> Claim {
        let (record, mut claim) = (&self.records[place], Claim::default());
        claim.script.is_clerks = self.scene.clients[self.transaction(place).client].is_clerk;
        for (number, (step, told)) in self.steps(place).enumerate().take(steps.end).skip(steps.start) {
            let is_rescued = matches!(told.answers.last(), Some(Some(Ok(_))));
            if let Some(table) = step.traits.skips {
                // Which rows a search had got before it failed is unknown.
                if told.answers.iter().any(|it| !matches!(it, Some(Ok(_)))) {
                    continue;
                }
                let chosen = told.lines().filter_map(|line| line.split(' ').next()?.parse().ok()).collect();
                let busy = self.busy_keys(
                    (place, number),
                    table,
                    Span { start: record.span.start, end: told.span.end },
                );
                for (setting, keys) in [(CHOSEN, chosen), (BUSY, busy)] {
                    let keys = Vec::from_iter(keys.iter().map(i32::to_string)).join(",");
                    claim.script.lines.push((format!("SET LOCAL {setting} = '{{{keys}}}'"), None));
                    claim.answers.push(None);
                }
            }
            for (line, answer) in step.lines.iter().zip(&told.answers) {
                let text = Reading::Plain.of(&line.text);
                let is_judged = match answer {
                    Some(Err(refusal)) => !self.is_excused(refusal) && (is_rescued || has_fatal_error),
                    answer => answer.is_some(),
                };
                if is_judged && !text.is_empty() {
                    claim.script.lines.push((text, line.copy_data.clone()));
                    claim.answers.push(answer.clone());
                }
            }
        }
        claim
    }

    /// The transaction's whole script, if the error that ended it is one that some state of the rows must explain.
    pub fn failed_script(&self, place: usize) -> Option<(Script, &Refusal)> {
        let (transaction, record) = (self.transaction(place), &self.records[place]);
        let refusal = record.refusal.as_ref().filter(|it| !self.is_excused(it))?;
        let is_opaque =
            |it: &Step| it.traits.skips.is_some() || it.traits.changes_schema || it.has("prepare");
        if transaction.steps.iter().any(is_opaque) {
            return None;
        }
        let mut script = self.claim(place, 0..record.steps.len(), true).script;
        if record.steps.is_empty() {
            let lines = transaction.steps.iter().flat_map(|it| &it.lines);
            script.lines.extend(lines.map(|it| (Reading::Plain.of(&it.text), it.copy_data.clone())));
            script.lines.retain(|it| !it.0.is_empty());
        }
        Some((script, refusal))
    }
}
