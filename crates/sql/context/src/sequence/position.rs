//! The stored row that says how far one incarnation of a sequence has got.

use catalog::{SEQUENCES, Sequence, corrupt};
use protocol::Key;
use protocol::message::sequence::Numbers;
use protocol::row::{self, Cell, Columns};
use transaction::{LockMode, Transaction, Wait};
use types::{Error, Result, code};

use crate::failure::Outcome;
use crate::services::sequence_block::Pace;

/// Fewer values are taken at once towards the end of a sequence, so that few are left unused when it is reached.
const LEAST_TAKINGS_LEFT: i128 = 256;

/// `last` has been taken if `called`, and is next if not.
#[derive(Clone, Copy, Default)]
pub struct Position {
    pub last: i64,
    pub called: bool,
    /// Some thread has taken more than one value at once, since the sequence was last set.
    pub lent: bool,
    pub pace: Pace,
    /// Rises whenever `last` is moved. A block has the turn at which it was taken.
    pub turn: u64,
    /// When a thread last took more than one value at once, by its own clock. Zero if none ever has.
    pub lent_at: i64,
    /// The incarnation that is to replace this one, or has. No value is taken meanwhile.
    pub successor: Option<u64>,
}

/// The key of the row that holds its position.
pub fn key(sequence: &Sequence) -> Key {
    position_key(sequence.incarnation)
}

pub fn position_key(incarnation: u64) -> Key {
    key_under(incarnation, &[])
}

pub fn key_under(incarnation: u64, suffix: &[u8]) -> Key {
    let name = incarnation.to_be_bytes();
    Key::new(Key::bucket_for(&name), SEQUENCES, &[&name, suffix].concat())
}

impl Position {
    /// The value that comes next, unless the sequence has reached its end.
    pub fn next(self, sequence: &Sequence) -> Option<i64> {
        let next = self.last.checked_add(if self.called { sequence.increment } else { 0 });
        next.filter(|next| (sequence.minimum..=sequence.maximum).contains(next))
    }

    /// The values that come next: one at least, and `most` at most.
    pub fn take(self, sequence: &Sequence, most: i64) -> Result<Numbers> {
        let Sequence { increment, minimum, maximum, .. } = *sequence;
        let (origin, limit, word) =
            if increment > 0 { (minimum, maximum, "maximum") } else { (maximum, minimum, "minimum") };
        let first = self.next(sequence).or(sequence.cycle.then_some(origin)).ok_or_else(|| {
            Error::new(
                code::SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                format!("nextval: reached {word} value of sequence \"{}\" ({limit})", sequence.name),
            )
        })?;
        let remaining = (i128::from(limit) - i128::from(first)) / i128::from(increment);
        let count = (1 + remaining / LEAST_TAKINGS_LEFT).min(most.max(1).into());
        Ok(Numbers { first, step: increment, count: count as u32 })
    }

    pub async fn read(transaction: &Transaction, sequence: &Sequence) -> Outcome<Position> {
        let Some(stored) = transaction.get(&[key(sequence)], Columns::ALL).await?.remove(0) else {
            return Ok(Position { last: sequence.first, ..Position::default() });
        };
        let unreadable = || corrupt("a sequence cannot be read");
        let cells: Vec<_> = row::cells(&stored).collect::<Result<_, _>>().map_err(|_| unreadable())?;
        // A backup of an earlier version has fewer cells.
        let [last, called, lent, streak, taken_at, turn, lent_at, successor] =
            std::array::from_fn(|place| match cells.get(place) {
                Some(&Cell::Number { mantissa, .. }) => Some(mantissa as i64),
                _ => None,
            });
        Ok(Position {
            last: last.ok_or_else(unreadable)?,
            called: called.is_some(),
            lent: lent.is_some(),
            pace: Pace { streak: streak.unwrap_or(0), taken_at: taken_at.unwrap_or(0) },
            turn: turn.unwrap_or(0) as u64,
            lent_at: lent_at.unwrap_or(0),
            successor: successor.map(|incarnation| incarnation as u64),
        })
    }

    pub async fn read_for_update(transaction: &Transaction, sequence: &Sequence) -> Outcome<Position> {
        let key = [key(sequence)];
        transaction.begin_tentatively().await?;
        transaction.request_locks_ahead(&key, LockMode::Write);
        let position = Position::read(transaction, sequence).await?;
        transaction.hint(&key, LockMode::Write, Wait::Forever).await?;
        transaction.confirm_snapshot().await?;
        Ok(position)
    }

    pub fn write(self, transaction: &Transaction, sequence: &Sequence) -> Outcome<()> {
        let numbers = [
            Some(self.last),
            self.called.then_some(1),
            self.lent.then_some(1),
            Some(self.pace.streak),
            Some(self.pace.taken_at),
            Some(self.turn as i64),
            Some(self.lent_at),
            self.successor.map(|incarnation| incarnation as i64),
        ];
        let cells = numbers.map(|number| number.map_or(Cell::Null, Cell::integer));
        Ok(transaction.put(key(sequence), row::from_cells(cells))?)
    }
}
