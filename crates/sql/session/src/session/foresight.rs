//! Reads ahead the rows that a transaction's later statements are likely to want.
//!
//! An application runs the same few transactions again and again, and a later statement's key is
//! often made of an earlier one's parameters, or of the row that it found. Fetching ahead, beside
//! the earlier statement's read or its claim, takes a round trip out of the transaction, and out of the
//! time for which it holds its claims.
//!
//! Invariant: a wrong guess costs one lookup and changes nothing. A row that is fetched ahead comes
//! from the transaction's snapshot, and counts as read only once a statement asks for it.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use protocol::{Key, TableId};
use smallvec::SmallVec;
use transaction::Transaction;
use types::Value;

use super::statement::Statement;

/// One transaction in this many is learned from.
const LESSON_EVERY: u64 = 16;
/// Only a transaction's beginning is followed, and of each statement only so much.
const MOST_STATEMENTS: usize = 16;
const MOST_VALUES: usize = 8;
const MOST_COLUMNS: usize = 16;
const MOST_GUESSES: usize = 8;
/// A guess gains one point when right and loses this many when wrong. It is acted on from this
/// many, and has at most twice as many. So it lasts if it is right four times in five.
const TRUST: i8 = 4;

/// What tends to be read after one statement.
#[derive(Default)]
pub struct Habits {
    /// Acted on as it begins.
    by_parameters: Guesses,
    /// Acted on once it has found its first row.
    by_row: Guesses,
}

#[derive(Default)]
struct Guesses(RefCell<Vec<Guess>>);

struct Guess {
    recipe: Recipe,
    points: i8,
}

enum Recipe {
    Always(Key),
    /// The key's columns are these of the known values, counted from the latest.
    FromValues(TableId, SmallVec<[usize; 4]>),
}

impl Recipe {
    fn for_key(key: &Key, known: &Known) -> Recipe {
        Recipe::from_values(key, known).unwrap_or_else(|| Recipe::Always(key.clone()))
    }

    fn from_values(key: &Key, known: &Known) -> Option<Recipe> {
        let (mut rest, mut places) = (key.columns(), SmallVec::new());
        while !rest.is_empty() {
            let fits = |place| Some((place, rest.strip_prefix(known.get(place)?)?));
            let (place, after) = (0..known.places.len()).find_map(fits)?;
            places.push(place);
            rest = after;
        }
        Some(Recipe::FromValues(key.table()?, places)).filter(|it| it.key(known).as_ref() == Some(key))
    }

    fn key(&self, known: &Known) -> Option<Key> {
        match self {
            Recipe::Always(key) => Some(key.clone()),
            Recipe::FromValues(table, places) => {
                let mut key = Key::new(Key::bucket_for(known.get(*places.first()?)?), *table, &[]);
                for &place in places {
                    key.extend(known.get(place)?);
                }
                Some(key)
            }
        }
    }
}

/// The parameters of a transaction's statements so far, and perhaps a row after them, encoded as in keys.
#[derive(Clone, Default)]
struct Known {
    bytes: Vec<u8>,
    places: Vec<Range<usize>>,
}

impl Known {
    fn push(&mut self, value: &Value) {
        let start = self.bytes.len();
        match value {
            Value::Int(_) => types::key::encode(value, &mut self.bytes),
            Value::Text(text) if text.len() <= 64 => types::key::encode(value, &mut self.bytes),
            Value::Bytes(bytes) if bytes.len() <= 64 => types::key::encode(value, &mut self.bytes),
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
    known: Known,
    /// The same, with the first row that the running statement found. Kept only for a lesson.
    with_row: RefCell<Option<Known>>,
    statements: usize,
    /// Kept only by a transaction that is learned from.
    lesson: Option<Vec<Step>>,
}

/// One statement of a lesson, with what was known by then and the keys that it read.
struct Step {
    habits: Rc<Habits>,
    known: Known,
    with_row: Option<Known>,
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
        statement.habits.by_parameters.foresee(&self.known, |key| transaction.read_ahead(key));
    }

    /// Called before the row is locked, and again if the statement is run again.
    pub fn found(&self, statement: &Statement, row: &[Value], transaction: &Transaction) {
        let guesses = &statement.habits.by_row;
        if self.statements > MOST_STATEMENTS || self.lesson.is_none() && !guesses.any_is_trusted() {
            return;
        }
        let mut known = self.known.clone();
        row.iter().take(MOST_COLUMNS).for_each(|value| known.push(value));
        guesses.foresee(&known, |key| transaction.read_ahead(key));
        self.with_row.replace(self.lesson.as_ref().map(|_| known));
    }

    pub fn after(&mut self, statement: &Statement, transaction: &Transaction) {
        if let Some(lesson) = self.lesson.as_mut().filter(|_| self.statements <= MOST_STATEMENTS) {
            lesson.push(Step {
                habits: statement.habits.clone(),
                known: self.known.clone(),
                with_row: self.with_row.take(),
                read: transaction.keys_read_by_statement(MOST_VALUES),
            });
        }
    }
}

impl Drop for Foresight {
    fn drop(&mut self) {
        let Some(lesson) = &self.lesson else { return };
        for (place, Step { habits, known, with_row, .. }) in lesson.iter().enumerate() {
            let (so_far, to_come) = lesson.split_at(place + 1);
            let is_new = |key: &&Key| !so_far.iter().any(|step| step.read.contains(key));
            let later = to_come.iter().flat_map(|step| &step.read).filter(is_new);
            habits.by_parameters.learn(known, later.clone().collect());
            if let Some(with_row) = with_row {
                let needs_row = |key: &&Key| {
                    Recipe::from_values(key, known).is_none() && Recipe::from_values(key, with_row).is_some()
                };
                habits.by_row.learn(with_row, later.filter(needs_row).collect());
            }
        }
    }
}

impl Guesses {
    fn any_is_trusted(&self) -> bool {
        self.0.borrow().iter().any(|guess| guess.points >= TRUST)
    }

    fn foresee(&self, known: &Known, each: impl FnMut(Key)) {
        let guesses = self.0.borrow();
        let trusted = guesses.iter().filter(|guess| guess.points >= TRUST);
        trusted.filter_map(|guess| guess.recipe.key(known)).for_each(each);
    }

    fn learn(&self, known: &Known, mut unforeseen: Vec<&Key>) {
        let mut guesses = self.0.borrow_mut();
        guesses.retain_mut(|guess| {
            // A NULL leads nowhere, so nothing would have been fetched in vain.
            let Some(key) = guess.recipe.key(known) else { return true };
            let before = unforeseen.len();
            unforeseen.retain(|read| **read != key);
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

    fn known(numbers: &[i64]) -> Known {
        let mut known = Known::default();
        numbers.iter().for_each(|number| known.push(&Value::Int(*number)));
        known
    }

    fn key(columns: &[i64]) -> Key {
        let columns = known(columns);
        Key::new(Key::bucket_for(&columns.bytes[columns.places[0].clone()]), ORDERS, &columns.bytes)
    }

    fn foreseen(habits: &Guesses, known: &Known) -> Vec<Key> {
        let mut keys = Vec::new();
        habits.foresee(known, |key| keys.push(key));
        keys
    }

    #[test]
    fn keys_made_of_parameters_and_fixed_keys_are_learned_and_others_are_not() {
        let habits = Guesses::default();
        for n in 1..10 {
            let (made, fixed, unrelated) = (key(&[n + 200, n]), key(&[-1]), key(&[n + 999]));
            habits.learn(&known(&[n, n + 100, n + 200]), vec![&made, &fixed, &unrelated]);
        }
        assert_eq!(foreseen(&habits, &known(&[7, 8, 9])), [key(&[9, 7]), key(&[-1])]);

        (0..2).for_each(|_| habits.learn(&known(&[1, 2, 3]), Vec::new()));
        assert_eq!(foreseen(&habits, &known(&[7, 8, 9])), []);
    }

    #[test]
    fn a_key_in_a_row_is_learned_though_it_is_often_null() {
        let habits = Rc::new(Habits::default());
        let step =
            |habits, known: &Known, with_row, read| Step { habits, known: known.clone(), with_row, read };
        for n in 1..20 {
            let (parameters, mut with_row) = (known(&[n]), known(&[n]));
            with_row.push(&if n % 2 == 0 { Value::Null } else { Value::Int(n + 500) });
            let mut lesson = vec![step(habits.clone(), &parameters, Some(with_row), Vec::new())];
            let later = vec![key(&[n + 500]), key(&[n])];
            lesson.extend((n % 2 == 1).then(|| step(Rc::default(), &parameters, None, later)));
            Foresight::default().lesson = Some(lesson);
        }
        assert_eq!(foreseen(&habits.by_row, &known(&[7, 900])), [key(&[900])]);
    }
}
