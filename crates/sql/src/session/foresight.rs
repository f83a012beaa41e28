//! Reads ahead the rows that a transaction's later statements are likely to want.
//!
//! An application runs the same few transactions again and again, and a later statement's key is
//! often made of an earlier one's parameters. Fetching that row beside the earlier statement's own
//! takes a round trip out of the transaction, and out of the time for which it holds its claims.
//!
//! Invariant: a wrong guess costs one lookup and changes nothing. A row that is fetched ahead comes
//! from the transaction's snapshot, and counts as read only once a statement asks for it.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use datum::Value;
use protocol::{Key, TableId};
use smallvec::SmallVec;
use transaction::Transaction;

use crate::engine::Statement;

/// One transaction in this many is learned from.
const LESSON_EVERY: u64 = 16;
/// Only a transaction's beginning is followed, and of each statement only so much.
const MOST_STATEMENTS: usize = 16;
const MOST_VALUES: usize = 8;
const MOST_GUESSES: usize = 8;
/// A guess gains one point when right and loses this many when wrong. It is acted on from this
/// many, and has at most twice as many. So it lasts if it is right four times in five.
const TRUST: i8 = 4;

/// What tends to be read after one statement.
#[derive(Default)]
pub struct Habits(RefCell<Vec<Guess>>);

struct Guess {
    recipe: Recipe,
    points: i8,
}

enum Recipe {
    Always(Key),
    /// The key's columns are these of the transaction's parameters, counted from the latest.
    FromParameters(TableId, SmallVec<[usize; 4]>),
}

impl Recipe {
    fn for_key(key: &Key, known: &Parameters) -> Recipe {
        let from_parameters = || {
            let (mut rest, mut places) = (key.columns(), SmallVec::new());
            while !rest.is_empty() {
                let fits = |place| Some((place, rest.strip_prefix(known.get(place)?)?));
                let (place, after) = (0..known.places.len()).find_map(fits)?;
                places.push(place);
                rest = after;
            }
            Some(Recipe::FromParameters(key.table()?, places))
        };
        let recipe = from_parameters().filter(|recipe| recipe.key(known).as_ref() == Some(key));
        recipe.unwrap_or_else(|| Recipe::Always(key.clone()))
    }

    fn key(&self, known: &Parameters) -> Option<Key> {
        match self {
            Recipe::Always(key) => Some(key.clone()),
            Recipe::FromParameters(table, places) => {
                let mut key = Key::new(Key::bucket_for(known.get(*places.first()?)?), *table, &[]);
                for &place in places {
                    key.extend(known.get(place)?);
                }
                Some(key)
            }
        }
    }
}

/// The parameters of a transaction's statements so far, encoded as in keys.
#[derive(Clone, Default)]
struct Parameters {
    bytes: Vec<u8>,
    places: Vec<Range<usize>>,
}

impl Parameters {
    fn push(&mut self, value: &Value) {
        let start = self.bytes.len();
        match value {
            Value::Int(_) => datum::key::encode(value, false, &mut self.bytes),
            Value::Text(text) if text.len() <= 64 => datum::key::encode(value, false, &mut self.bytes),
            Value::Bytes(bytes) if bytes.len() <= 64 => datum::key::encode(value, false, &mut self.bytes),
            _ => {}
        }
        self.places.push(start..self.bytes.len());
    }

    fn get(&self, from_latest: usize) -> Option<&[u8]> {
        let place = self.places.iter().nth_back(from_latest).filter(|place| !place.is_empty())?;
        Some(&self.bytes[place.clone()])
    }
}

/// Follows one transaction, and on being dropped passes on what it has learned.
#[derive(Default)]
pub struct Foresight {
    known: Parameters,
    statements: usize,
    /// Kept only by a transaction that is learned from.
    lesson: Option<Vec<Step>>,
}

/// One statement of a lesson, with what was known by then and the keys that it read.
struct Step {
    habits: Rc<Habits>,
    known: Parameters,
    read: Vec<Key>,
}

impl Foresight {
    pub fn before(&mut self, statement: &Statement, parameters: &[Value], transaction: &Transaction) {
        self.statements += 1;
        if self.statements > MOST_STATEMENTS {
            return;
        }
        if self.statements == 1
            && transaction.id().number.wrapping_mul(0x9e37_79b9_7f4a_7c15) < u64::MAX / LESSON_EVERY
        {
            self.lesson = Some(Vec::new());
        }
        parameters.iter().take(MOST_VALUES).for_each(|value| self.known.push(value));
        let guesses = statement.habits.0.borrow();
        let trusted = guesses.iter().filter(|guess| guess.points >= TRUST);
        trusted.filter_map(|guess| guess.recipe.key(&self.known)).for_each(|key| transaction.read_ahead(key));
    }

    pub fn after(&mut self, statement: &Statement, transaction: &Transaction) {
        if let Some(lesson) = self.lesson.as_mut().filter(|_| self.statements <= MOST_STATEMENTS) {
            lesson.push(Step {
                habits: statement.habits.clone(),
                known: self.known.clone(),
                read: transaction.keys_read_by_statement(MOST_VALUES),
            });
        }
    }
}

impl Drop for Foresight {
    fn drop(&mut self) {
        let Some(lesson) = &self.lesson else { return };
        for (place, Step { habits, known, .. }) in lesson.iter().enumerate() {
            let (so_far, to_come) = lesson.split_at(place + 1);
            let is_new = |key: &&Key| !so_far.iter().any(|step| step.read.contains(key));
            habits.learn(known, to_come.iter().flat_map(|step| &step.read).filter(is_new).collect());
        }
    }
}

impl Habits {
    fn learn(&self, known: &Parameters, mut unforeseen: Vec<&Key>) {
        let mut guesses = self.0.borrow_mut();
        guesses.retain_mut(|guess| {
            let (key, before) = (guess.recipe.key(known), unforeseen.len());
            unforeseen.retain(|read| Some(*read) != key.as_ref());
            guess.points = (guess.points + if unforeseen.len() < before { 1 } else { -TRUST }).min(2 * TRUST);
            guess.points >= 0
        });
        let room = MOST_GUESSES - guesses.len();
        guesses.extend(
            unforeseen.iter().take(room).map(|key| Guess { recipe: Recipe::for_key(key, known), points: 0 }),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORDERS: TableId = TableId(20);

    fn known(numbers: &[i64]) -> Parameters {
        let mut known = Parameters::default();
        numbers.iter().for_each(|number| known.push(&Value::Int(*number)));
        known
    }

    fn key(columns: &[i64]) -> Key {
        let columns = known(columns);
        Key::new(Key::bucket_for(&columns.bytes[columns.places[0].clone()]), ORDERS, &columns.bytes)
    }

    fn foreseen(habits: &Habits, known: &Parameters) -> Vec<Key> {
        let guesses = habits.0.borrow();
        guesses
            .iter()
            .filter(|guess| guess.points >= TRUST)
            .filter_map(|guess| guess.recipe.key(known))
            .collect()
    }

    #[test]
    fn keys_made_of_parameters_and_fixed_keys_are_learned_and_others_are_not() {
        let habits = Habits::default();
        for n in 1..10 {
            let (made, fixed, unrelated) = (key(&[n + 200, n]), key(&[-1]), key(&[n + 999]));
            habits.learn(&known(&[n, n + 100, n + 200]), vec![&made, &fixed, &unrelated]);
        }
        assert_eq!(foreseen(&habits, &known(&[7, 8, 9])), [key(&[9, 7]), key(&[-1])]);

        (0..2).for_each(|_| habits.learn(&known(&[1, 2, 3]), Vec::new()));
        assert_eq!(foreseen(&habits, &known(&[7, 8, 9])), []);
    }
}
