//! What tends to follow one moment of a transaction, and how far that can be trusted.

use super::recipe::{Recipe, Values};
use crate::LockMode;
use crate::commit::read_write_set::{Expected, merged};
use protocol::message::check::{Access, Allowance};
use protocol::{Key, TableId};

/// The most keys that a forecast names, of either kind.
pub const MOST_KEYS: usize = 16;
/// A guess gains one point when right and loses this many when wrong. It is acted on from this many, has at
/// most twice as many, and is dropped below none. So it lasts if it is right four times in five.
const TRUST: i8 = 4;

#[derive(Clone, Default)]
pub struct Forecast {
    reads: Vec<Guess<Recipe>>,
    rest: Option<Guess<Rest>>,
    /// The rows that a transaction's first statement locks before it does anything else.
    first_lock: Option<Guess<(Vec<Recipe>, LockMode)>>,
    /// In how many lessons in a row no other rows were read.
    complete_lessons: i8,
}

/// Rows that are locked together.
pub type Lock = (Vec<Key>, LockMode);

/// What did follow, in one transaction.
pub struct Sequel {
    pub reads: Vec<Key>,
    /// `None` if it would have been no use to ask the checkers at that moment.
    pub rest: Option<Expected>,
}

#[derive(Clone)]
struct Guess<T> {
    what: T,
    points: i8,
    /// How much more often it has lately been right than wrong.
    lead: i8,
}

/// An [`Expected`], with recipes in place of its keys.
#[derive(Clone)]
struct Rest {
    keys: Vec<PredictedKey>,
    guarded: Vec<TableId>,
}

#[derive(Clone)]
struct PredictedKey {
    recipe: Recipe,
    access: Access,
    /// Wide enough for every delta that has been seen: for each column, one to add and one to take away.
    allowances: Vec<Allowance>,
}

impl<T> Guess<T> {
    fn new(what: T) -> Guess<T> {
        Guess { what, points: 0, lead: 0 }
    }

    fn trusted(&self) -> Option<&T> {
        (self.points >= TRUST).then_some(&self.what)
    }

    /// Returns whether it is worth keeping.
    fn score(&mut self, was_right: bool) -> bool {
        self.points = (self.points + if was_right { 1 } else { -TRUST }).clamp(-1, 2 * TRUST);
        self.lead = (self.lead + if was_right { 1 } else { -1 }).min(2 * TRUST);
        self.points >= 0
    }
}

impl Forecast {
    pub fn has_advice(&self, has_checked_ahead: bool) -> bool {
        self.reads.iter().any(|guess| guess.trusted().is_some())
            || !has_checked_ahead && self.foresees_the_rest()
    }

    pub fn foresees_the_rest(&self) -> bool {
        self.rest.as_ref().is_some_and(|guess| guess.trusted().is_some())
    }

    pub fn foresees_all_reads(&self) -> bool {
        self.complete_lessons >= TRUST && self.reads.iter().all(|guess| guess.trusted().is_some())
    }

    /// The keys to prefetch.
    pub fn reads(&self, values: &Values) -> impl Iterator<Item = Key> {
        self.reads.iter().filter_map(|guess| guess.trusted()?.key(values))
    }

    /// Those, and the keys that are read only more often than not, as when some transactions end after their first statement.
    pub fn likely_reads(&self, values: &Values) -> impl Iterator<Item = Key> {
        self.reads.iter().filter(|guess| guess.lead >= TRUST).filter_map(|guess| guess.what.key(values))
    }

    /// All that the transaction will still do, if that can be foreseen.
    pub fn rest(&self, values: &Values) -> Option<Expected> {
        self.rest.as_ref()?.trusted()?.expected(values)
    }

    pub fn first_lock(&self, values: &Values) -> Option<Lock> {
        lock_from(self.first_lock.as_ref()?.trusted()?, values)
    }

    pub fn learn_first_lock(&mut self, values: &Values, actual: Option<&Lock>) {
        let is_kept = self.first_lock.as_mut().is_some_and(|guess| {
            let foreseen = lock_from(&guess.what, values);
            guess.score(foreseen.as_ref() == actual)
        });
        if !is_kept {
            let recipes = |keys: &[Key]| keys.iter().map(|key| Recipe::for_key(key, values)).collect();
            self.first_lock = actual.map(|(keys, mode)| Guess::new((recipes(keys), *mode)));
        }
    }

    /// With `skips_constants`, a read that needs no value is left to an earlier forecast.
    pub fn learn(&mut self, values: &Values, sequel: Sequel, skips_constants: bool) {
        let mut unforeseen = sequel.reads;
        self.reads.retain_mut(|guess| {
            // A NULL leads nowhere, so nothing would have been fetched in vain.
            let Some(key) = guess.what.key(values) else { return true };
            let place = unforeseen.iter().position(|read| *read == key);
            guess.score(place.map(|place| unforeseen.remove(place)).is_some()) || guess.lead >= TRUST
        });
        let recipes = unforeseen.iter().map(|key| Recipe::for_key(key, values));
        let recipes = recipes.filter(|recipe| !(skips_constants && recipe.is_constant()));
        self.reads.extend(recipes.take(MOST_KEYS - self.reads.len()).map(Guess::new));
        let is_complete = unforeseen.is_empty() && self.reads.len() < MOST_KEYS / 2;
        self.complete_lessons = if is_complete { self.complete_lessons.saturating_add(1) } else { 0 };

        let is_kept = self.rest.as_mut().is_some_and(|guess| {
            let Some(expected) = guess.what.expected(values) else { return sequel.rest.is_none() };
            let actual = sequel.rest.as_ref().filter(|actual| merged(expected.keys) == actual.keys);
            actual.inspect(|actual| guess.what.widen(actual, values));
            guess.score(actual.is_some())
        });
        if !is_kept {
            self.rest = sequel.rest.and_then(|actual| Rest::like(&actual, values)).map(Guess::new);
        }
    }
}

fn lock_from((recipes, mode): &(Vec<Recipe>, LockMode), values: &Values) -> Option<Lock> {
    Some((recipes.iter().map(|recipe| recipe.key(values)).collect::<Option<_>>()?, *mode))
}

impl Rest {
    fn like(actual: &Expected, values: &Values) -> Option<Rest> {
        let predicted = |(key, access): &(Key, Access)| PredictedKey {
            recipe: Recipe::for_key(key, values),
            access: *access,
            allowances: Vec::new(),
        };
        let mut rest = Rest { keys: actual.keys.iter().map(predicted).collect(), guarded: Vec::new() };
        rest.widen(actual, values);
        (rest.keys.len() <= MOST_KEYS).then_some(rest)
    }

    fn expected(&self, values: &Values) -> Option<Expected> {
        let (keys, guarded) = (Vec::with_capacity(self.keys.len()), self.guarded.clone());
        let mut expected = Expected { keys, guarded, allowances: Vec::new() };
        for PredictedKey { recipe, access, allowances } in &self.keys {
            let key = recipe.key(values)?;
            allowances.iter().for_each(|allowance| expected.allowances.push((key.clone(), *allowance)));
            expected.keys.push((key, *access));
        }
        Some(expected)
    }

    /// Makes room for the deltas of `actual`, whose keys it has foreseen.
    fn widen(&mut self, actual: &Expected, values: &Values) {
        self.guarded.clone_from(&actual.guarded);
        for (key, seen) in &actual.allowances {
            let is_for_key = |it: &&mut PredictedKey| it.recipe.key(values).as_ref() == Some(key);
            let Some(PredictedKey { allowances, .. }) = self.keys.iter_mut().find(is_for_key) else {
                continue;
            };
            let is_alike = |known: &&mut Allowance| {
                known.column == seen.column && (known.amount < 0) == (seen.amount < 0)
            };
            match allowances.iter_mut().find(is_alike) {
                Some(known) => {
                    known.amount = if seen.amount < 0 {
                        known.amount.min(seen.amount)
                    } else {
                        known.amount.max(seen.amount)
                    };
                    known.low = known.low.max(seen.low);
                    known.high = known.high.min(seen.high);
                }
                None => allowances.push(*seen),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::row::Columns;

    /// Zero stands for NULL.
    fn values(numbers: &[u16]) -> Values {
        let mut values = Values::default();
        numbers
            .iter()
            .for_each(|number| values.push(&number.to_be_bytes()[..if *number == 0 { 0 } else { 2 }]));
        values
    }

    fn key(columns: &[u16]) -> Key {
        let bytes: Vec<u8> = columns.iter().flat_map(|column| column.to_be_bytes()).collect();
        Key::new(Key::bucket_for(&bytes[..2]), TableId(20), &bytes)
    }

    fn reading(reads: Vec<Key>) -> Sequel {
        Sequel { reads, rest: None }
    }

    fn debit(account: u16, amount: i128) -> Sequel {
        let keys = vec![(key(&[account]), Access { adds: Columns::only(1), ..Access::default() })];
        let allowances =
            vec![(key(&[account]), Allowance { column: 1, amount: -amount, low: amount, high: 999 })];
        Sequel { reads: Vec::new(), rest: Some(Expected { keys, allowances, guarded: Vec::new() }) }
    }

    #[test]
    fn keys_made_of_values_and_fixed_keys_are_learned_and_others_are_not() {
        let mut forecast = Forecast::default();
        for n in 1..10 {
            let (made, fixed, unrelated) = (key(&[n + 200, n]), key(&[5000]), key(&[n + 999]));
            forecast.learn(&values(&[n, n + 100, n + 200]), reading(vec![made, fixed, unrelated]), false);
        }
        assert_eq!(Vec::from_iter(forecast.reads(&values(&[7, 8, 9]))), [key(&[9, 7]), key(&[5000])]);

        (0..2).for_each(|_| forecast.learn(&values(&[1, 2, 3]), reading(Vec::new()), false));
        assert_eq!(forecast.reads(&values(&[7, 8, 9])).count(), 0);
    }

    #[test]
    fn a_key_in_a_row_is_learned_though_it_is_often_null() {
        let mut forecast = Forecast::default();
        for n in 1..20 {
            let order = if n % 2 == 0 { 0 } else { n + 500 };
            forecast.learn(
                &values(&[n, order]),
                reading(Vec::from_iter((order > 0).then(|| key(&[order])))),
                true,
            );
        }
        assert_eq!(Vec::from_iter(forecast.reads(&values(&[7, 900]))), [key(&[900])]);
    }

    #[test]
    fn an_allowance_grows_to_hold_every_delta_that_has_been_seen() {
        let mut forecast = Forecast::default();
        for (account, amount) in (1..).zip([5, 80, 20, 5, 10]) {
            assert!(forecast.rest(&values(&[account])).is_none());
            forecast.learn(&values(&[account]), debit(account, amount), false);
        }
        let expected = forecast.rest(&values(&[77])).unwrap();
        assert_eq!(expected.allowances, debit(77, 80).rest.unwrap().allowances);
    }

    #[test]
    fn a_transaction_that_often_ends_otherwise_is_not_checked_ahead() {
        let mut forecast = Forecast::default();
        for account in 1..100 {
            let sequel = if account % 3 == 0 { reading(Vec::new()) } else { debit(account, 5) };
            forecast.learn(&values(&[account]), sequel, false);
            assert!(forecast.rest(&values(&[account])).is_none());
        }
    }
}
