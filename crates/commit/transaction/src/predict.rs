//! Learns what an application's transactions go on to do, and starts that work early.
//!
//! An application runs the same few transactions again and again, and a later statement's key is often made of
//! an earlier one's parameters, or of the row that it found. So at two moments in each statement, its start and
//! its first row, a [`Forecast`] may say:
//!
//! - which rows will be read. They are *prefetched*, beside the statement's own reads.
//! - all that is still to be done before COMMIT. The checkers are then asked at once.
//!
//! Each takes a round trip out of the transaction, and out of the time for which it holds its locks. A routine's statements
//! count as the client's do. What is foreseen before the snapshot has come gives a [head start](crate::state::head_start).
//!
//! Invariant: a wrong forecast costs messages and changes no answer. A prefetched row comes from the
//! transaction's snapshot, and counts as read only once a statement asks for it. An early grant is used only
//! if it covers what the transaction really did.

mod forecast;
mod recipe;

pub use recipe::Values;

use crate::commit::read_write_set::{Expected, merged};
use crate::locks::queue_entries::Ahead;
use crate::state::State;
use crate::state::buffer::{Target, Write};
use crate::{LockMode, Transaction};
use forecast::{Forecast, Lock, Sequel};
use protocol::{Epoch, HashMap, Key, Time, limits};
use std::hash::BuildHasher;
use std::sync::{Arc, RwLock};

/// Every transaction is learned from until its first statement has been this often…
const FIRST_LESSONS: u32 = 24;
/// …and from then on one in this many…
const LESSON_EVERY: u64 = 16;
/// …and after so many lessons in which no forecast has lost our trust, one in four times as many.
const MANY_LESSONS: u32 = 128;
/// Only so many of a transaction's last moments are learned from.
const MOST_MOMENTS: usize = 32;
/// Only so many statements of its routines are followed, in each of the client's.
const MOST_INNER_STATEMENTS: u8 = 24;
/// Beyond this many shapes, all are forgotten and learned again.
const MOST_SHAPES: usize = limits::HINTS;

/// What a gateway has learned. Clones share it, so what one thread learns all of them know.
#[derive(Clone, Default)]
pub struct Shapes(Arc<RwLock<HashMap<u64, Arc<Shape>>>>);

/// What tends to follow one statement, when it comes after one other.
#[derive(Clone, Default)]
struct Shape {
    lessons: u32,
    /// That of its last lesson. After a change of schema the same statement may name other tables.
    schema_version: Epoch,
    at_start: Forecast,
    at_first_row: Forecast,
}

/// Whose statement begins.
///
/// A `viewpoint` stands for all besides its text that decides which tables a statement names and may use. What is learned
/// from one is never applied to another, not even in a routine that is called from both.
#[derive(Clone, Copy, PartialEq)]
pub enum Sender {
    /// The client's, which may write or lock.
    Writer {
        viewpoint: u64,
    },
    /// The client's, which does neither. It may be made to queue for a row that the transaction tends to write, and so
    /// fail with [`crate::Error::Rerun`].
    Reader {
        viewpoint: u64,
    },
    Routine,
}

/// Follows one transaction.
#[derive(Default)]
pub(crate) struct Predictor {
    /// The parameters of its statements so far.
    values: Values,
    first_shape: u64,
    /// That of the client's latest statement.
    viewpoint: u64,
    last_statement: Option<u64>,
    /// The name of the running statement's shape, and the shape if it is known.
    shape: Option<(u64, Option<Arc<Shape>>)>,
    /// What has been foreseen and not yet acted on. While the snapshot is tentative, only a head start does that.
    due_reads: Vec<Key>,
    due_check: Option<Expected>,
    due_lock: Option<Lock>,
    /// The last that has been acted on, for a [group](crate::group) to ask for again.
    pub last_check: Option<Expected>,
    has_checked_ahead: bool,
    /// The early grants are those of a head start, and cover more than its first lock.
    has_head_start: bool,
    /// It has read a row or been run again. A head start would now only hold up an answer that may be at hand.
    has_begun: bool,
    foresight: Foresight,
    /// How many statements the client has sent, and its routines have run since the last of those.
    statements: u8,
    inner_statements: u8,
    /// Where it was before the first of the latter.
    outer: Option<Box<Outer>>,
    /// What a transaction that is learned from has locked before it did anything else.
    first_lock: Option<Lock>,
    /// Kept only by a transaction that is learned from.
    lesson: Option<Vec<Moment>>,
}

struct Outer {
    values: Values,
    last_statement: Option<u64>,
    moments: usize,
}

/// Whether later statements have anything left to foresee.
#[derive(Clone, Copy, Default, PartialEq)]
enum Foresight {
    #[default]
    Partial,
    /// The forecast of the rest also had every row that is still to be read.
    Complete,
    /// So a statement's values have been passed over, and no recipe can find its own any more.
    Ended,
}

/// A point in a transaction, with what was known and what had been done by then.
struct Moment {
    shape: u64,
    is_first_row: bool,
    values: Values,
    time: Time,
    /// A head start from here has been refused.
    is_in_vain: bool,
    reads: usize,
    writes: usize,
}

impl Shapes {
    fn get(&self, name: u64) -> Option<Arc<Shape>> {
        self.0.read().expect("nothing panics while it learns").get(&name).cloned()
    }

    fn change(&self, name: u64, change: impl FnOnce(&mut Shape)) {
        let mut shapes = self.0.write().expect("nothing panics while it learns");
        if shapes.len() >= MOST_SHAPES && !shapes.contains_key(&name) {
            shapes.clear();
        }
        change(Arc::make_mut(shapes.entry(name).or_default()));
    }
}

impl std::fmt::Debug for Shapes {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad("Shapes")
    }
}

impl Transaction {
    /// To be called as a statement starts, once the transaction has a snapshot. `statement` is the same for every
    /// run of the same statement, and `parameters` adds the values that differ between runs. It must not
    /// use the transaction, or let other sessions run.
    pub fn predict_from_statement(
        &self,
        statement: u64,
        sender: Sender,
        parameters: impl FnOnce(&mut Values),
    ) {
        if !self.state().predictor.begin_statement(sender) {
            return;
        }
        let name = self.reach_statement(statement, parameters);
        if matches!(sender, Sender::Reader { .. }) {
            self.begin_query(name);
        }
    }

    /// Returns the name of its shape.
    fn reach_statement(&self, statement: u64, parameters: impl FnOnce(&mut Values)) -> u64 {
        let mut state = self.state();
        let (id, snapshot, predictor) = (state.id, state.snapshot(), &mut state.predictor);
        let previous = predictor.last_statement.replace(statement);
        let hasher = foldhash::fast::FixedState::default();
        let name = hasher.hash_one((predictor.viewpoint, previous, statement));
        let is_complete = predictor.foresight == Foresight::Complete && predictor.has_checked_ahead;
        if is_complete && predictor.lesson.is_none() || predictor.foresight == Foresight::Ended {
            (predictor.shape, predictor.foresight) = (Some((name, None)), Foresight::Ended);
            return name;
        }
        let shape = self.database.config().shapes.get(name);
        let is_current =
            |it: &&Arc<Shape>| previous.is_some() || it.schema_version >= self.version_at(snapshot);
        let every = match shape.as_ref().filter(is_current).map_or(0, |shape| shape.lessons) {
            ..FIRST_LESSONS => 1,
            FIRST_LESSONS..MANY_LESSONS => LESSON_EVERY,
            _ => 4 * LESSON_EVERY,
        };
        if previous.is_none() && hasher.hash_one(id).is_multiple_of(every) {
            predictor.lesson = Some(Vec::new());
            predictor.first_shape = name;
        }
        predictor.shape = Some((name, shape));
        predictor.values.forget_old();
        parameters(&mut predictor.values);
        let has_news = state.reach_moment(false, &self.database);
        drop(state);
        if has_news {
            self.read_far_ahead();
            self.act_on_predictions();
        }
        name
    }

    fn version_at(&self, snapshot: Option<Epoch>) -> Epoch {
        self.database.schema_log(|log| log.version(snapshot.unwrap_or_default()))
    }

    /// To be called with the first row that the statement finds or makes, before that is locked.
    pub fn predict_from_row(&self, row: impl FnOnce(&mut Values)) {
        let mut state = self.state();
        let predictor = &mut state.predictor;
        let Some((_, shape)) = &predictor.shape else { return };
        let has_use = |shape: &Arc<Shape>| shape.at_first_row.has_advice(predictor.has_checked_ahead);
        if predictor.lesson.is_none() && !shape.as_ref().is_some_and(has_use) {
            return;
        }
        let parameters = predictor.values.count();
        row(&mut predictor.values);
        let has_news = state.reach_moment(true, &self.database);
        state.predictor.values.truncate(parameters);
        drop(state);
        if has_news {
            self.act_on_predictions();
        }
    }

    /// Does nothing while the snapshot is tentative, and is called again once it is not. Nor does it in a row's queue.
    pub(crate) fn act_on_predictions(&self) {
        let (reads, expected) = {
            let State { predictor, tentative: None, queue_entries, membership, .. } = &mut *self.state()
            else {
                return;
            };
            if membership.expects_to_follow
                || queue_entries.ahead.as_ref().is_some_and(Ahead::is_behind_others)
            {
                // The snapshot will move again before it has its row.
                return;
            }
            predictor.has_checked_ahead |= predictor.due_check.is_some();
            predictor.due_lock = None;
            (std::mem::take(&mut predictor.due_reads), predictor.due_check.take())
        };
        reads.into_iter().for_each(|key| self.read_ahead(key));
        if let Some(expected) = expected {
            self.check_ahead(&expected);
            self.state().predictor.last_check = Some(expected);
        }
    }

    /// To be called as the transaction ends, or begins to commit.
    pub(crate) fn learn(&self, state: &mut State, commits: bool) {
        let Some(lesson) = state.predictor.lesson.take() else { return };
        let (config, now) = (self.database.config(), self.database.now());
        let (usual_time, was_refused) = self.database.attempts(|attempts| {
            let grants = state.early_attempt.and_then(|attempt| attempts.early(attempt));
            (attempts.usual_time(config), grants.is_some_and(|grants| grants.any_refused()))
        });
        let (mut has_lost_trust, schema_version) = (false, self.version_at(state.snapshot()));
        for moment in &lesson {
            // An early grant would have run out, or has been in vain.
            let is_worthwhile =
                commits && !was_refused && !moment.is_in_vain && now - moment.time <= usual_time;
            let sequel = Sequel {
                reads: state.reads_since(moment),
                rest: is_worthwhile.then(|| state.rest_since(moment)).flatten(),
            };
            config.shapes.change(moment.shape, |shape| {
                if shape.schema_version < schema_version {
                    (shape.schema_version, shape.lessons) =
                        (schema_version, shape.lessons.min(FIRST_LESSONS / 2));
                }
                shape.lessons = shape.lessons.saturating_add(u32::from(!moment.is_first_row));
                let forecast =
                    if moment.is_first_row { &mut shape.at_first_row } else { &mut shape.at_start };
                if moment.shape == state.predictor.first_shape && !moment.is_first_row {
                    forecast.learn_first_lock(&moment.values, state.predictor.first_lock.as_ref());
                }
                let was_trusted = forecast.foresees_the_rest();
                forecast.learn(&moment.values, sequel, moment.is_first_row);
                has_lost_trust |= was_trusted && !forecast.foresees_the_rest();
            });
        }
        if has_lost_trust {
            // It may have been bad luck, or the application may have changed. Either is worth finding out soon.
            config.shapes.change(state.predictor.first_shape, |shape| shape.lessons = FIRST_LESSONS / 2);
        }
    }
}

impl Predictor {
    /// Returns whether the statement is followed.
    fn begin_statement(&mut self, sender: Sender) -> bool {
        if let Sender::Writer { viewpoint } | Sender::Reader { viewpoint } = sender {
            self.viewpoint = viewpoint;
            (self.statements, self.inner_statements, self.outer) =
                (self.statements.saturating_add(1), 0, None);
            return true;
        } else if self.last_statement.is_none() || self.inner_statements == MOST_INNER_STATEMENTS {
            self.shape = None;
            return false;
        }
        if self.outer.is_none() && self.foresight != Foresight::Ended {
            let (values, moments) = (self.values.clone(), self.lesson.as_ref().map_or(0, Vec::len));
            self.outer = Some(Box::new(Outer { values, last_statement: self.last_statement, moments }));
        }
        self.inner_statements += 1;
        true
    }

    /// The client's statement is going to run again, and its routines with it.
    pub fn undo_statement(&mut self) {
        self.note_beginning();
        let Some(outer) = self.outer.take() else { return };
        (self.values, self.last_statement) = (outer.values, outer.last_statement);
        (self.shape, self.inner_statements, self.foresight) = (None, 0, Foresight::Partial);
        self.lesson.iter_mut().for_each(|lesson| lesson.truncate(outer.moments));
    }

    pub fn note_beginning(&mut self) {
        (self.has_begun, self.due_lock) = (true, None);
    }

    pub fn has_checked_ahead(&self) -> bool {
        self.has_checked_ahead
    }

    /// Whether a head start is due or has been taken, whose check covers more than the first lock's would.
    pub fn checks_all_at_once(&self, is_tentative: bool) -> bool {
        let is_locked = |key: &Key| self.due_lock.as_ref().is_some_and(|(keys, _)| keys.contains(key));
        let goes_further = |expected: &Expected| expected.keys.iter().any(|(key, _)| !is_locked(key));
        self.has_head_start
            || is_tentative && !self.has_begun && self.due_check.as_ref().is_some_and(goes_further)
    }

    /// The lock to request, and the check to send if that lock's own will not do.
    pub fn take_head_start(&mut self) -> (Option<Lock>, Option<Expected>) {
        self.has_head_start = self.checks_all_at_once(true);
        self.has_checked_ahead |= self.has_head_start;
        (self.due_lock.take(), self.due_check.take_if(|_| self.has_head_start))
    }

    /// Returns whether it had checked more than its first lock.
    pub fn note_vain_head_start(&mut self) -> bool {
        self.lesson.iter_mut().flatten().for_each(|moment| moment.is_in_vain |= self.has_head_start);
        self.has_head_start
    }

    /// What is likely to be read after the start of the running statement.
    pub fn likely_reads(&self) -> impl Iterator<Item = Key> {
        self.shape
            .iter()
            .flat_map(|(_, shape)| shape)
            .flat_map(|shape| shape.at_start.likely_reads(&self.values))
    }

    /// All that the transaction is expected to do from its first lock on.
    pub fn foreseen_rest(&self) -> Option<Expected> {
        self.due_check.as_ref().or(self.last_check.as_ref()).cloned()
    }

    pub fn due_reads(&self) -> &[Key] {
        &self.due_reads
    }

    /// The rows that were prefetched have been dropped, so later statements should foresee them again.
    pub fn forget_reads(&mut self) {
        if self.foresight == Foresight::Complete {
            self.foresight = Foresight::Partial;
        }
    }

    /// Its marks no longer mean what they did.
    pub fn forget_lesson(&mut self) {
        self.lesson = None;
    }

    /// The early grants have been given back, so a later forecast may ask for others.
    pub fn forget_check(&mut self) {
        (self.has_checked_ahead, self.has_head_start) = (false, false);
    }
}

impl State {
    /// The statement asks for these locks beside its read of their rows.
    pub(crate) fn note_first_lock(&mut self, keys: &[Key], mode: LockMode) {
        let predictor = &mut self.predictor;
        let is_first = predictor.statements == 1 && predictor.inner_statements <= 1;
        if predictor.lesson.is_some() && is_first && self.reads.mark() + self.writes.mark() == 0 {
            predictor.first_lock.get_or_insert_with(|| (keys.to_vec(), mode));
            predictor.first_lock.take_if(|(keys, _)| keys.len() > forecast::MOST_KEYS);
        }
    }

    /// Returns whether anything has been foreseen that is yet to be acted on.
    fn reach_moment(&mut self, is_first_row: bool, database: &crate::Database) -> bool {
        let State { predictor, reads, writes, nearby, tentative, .. } = self;
        let Predictor { shape: Some((name, shape)), values, due_reads, .. } = predictor else { return false };
        if let Some(lesson) = &mut predictor.lesson {
            // A statement that is run again finds its first row again.
            lesson.pop_if(|last| is_first_row && last.is_first_row);
            lesson.drain(..lesson.len().saturating_sub(MOST_MOMENTS - 1));
            let (values, time, reads, writes) = (values.clone(), database.now(), reads.mark(), writes.mark());
            lesson.push(Moment {
                shape: *name,
                is_first_row,
                values,
                time,
                is_in_vain: false,
                reads,
                writes,
            });
        }
        let Some(shape) = shape else { return false };
        let forecast = if is_first_row { &shape.at_first_row } else { &shape.at_start };
        // As a rule an earlier moment has foreseen the same. A tentative snapshot may yet lose what is nearby.
        for key in forecast.reads(values) {
            if (tentative.is_some() || !nearby.contains(&key)) && !due_reads.contains(&key) {
                due_reads.push(key);
            }
        }
        if tentative.is_some() && !is_first_row {
            predictor.due_lock = forecast.first_lock(values);
        }
        if !predictor.has_checked_ahead
            && let rest @ Some(_) = forecast.rest(values)
        {
            predictor.due_check = rest;
            predictor.foresight =
                if forecast.foresees_all_reads() { Foresight::Complete } else { Foresight::Partial };
        }
        !due_reads.is_empty() || predictor.due_check.is_some()
    }

    /// The first few keys that were looked up after `moment`, and not before it.
    fn reads_since(&self, moment: &Moment) -> Vec<Key> {
        let (before, since) = self.reads.as_slice().split_at(moment.reads.min(self.reads.mark()));
        let is_of = |read: &crate::state::buffer::Read, key: &Key| matches!(&read.target, Target::Key(own) if own == key);
        let mut keys = Vec::new();
        for read in since
            .iter()
            .take(forecast::MOST_KEYS)
            .filter(|read| !read.is_existence && !read.is_of_parent_lock())
        {
            if let Target::Key(key) = &read.target
                && !keys.contains(key)
                && !before.iter().rev().take(forecast::MOST_KEYS).any(|earlier| is_of(earlier, key))
            {
                keys.push(key.clone());
            }
        }
        keys
    }

    /// All that the checkers need to hear of what was done after `moment`, unless that is much or has ranges.
    fn rest_since(&self, moment: &Moment) -> Option<Expected> {
        let validated = self.validation().covers_reads();
        let reads = self.reads.as_slice().get(moment.reads..)?;
        if reads.len() + self.writes.mark().saturating_sub(moment.writes) > 2 * forecast::MOST_KEYS {
            return None;
        }
        let mut rest = Expected { guarded: self.guarded_tables(validated).collect(), ..Expected::default() };
        for (key, write) in self.writes.since(moment.writes) {
            rest.keys.push((key.clone(), write.access(validated)));
            if let Write::Add { counters, .. } = write {
                rest.allowances.extend(counters.iter().map(|counter| (key.clone(), counter.allowance())));
            }
        }
        for read in reads.iter().filter(|read| validated || read.required) {
            let (Target::Key(key), None) = (&read.target, &read.selection) else { return None };
            rest.keys.push((key.clone(), read.access()));
        }
        rest.keys = merged(rest.keys);
        Some(rest)
    }
}
