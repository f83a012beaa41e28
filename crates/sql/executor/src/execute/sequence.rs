//! Sequences, which are no hot spot: each thread takes a block of values in a transaction of its own.
//!
//! Invariant: a value is handed out only after a commit has moved the stored position past it.
//! A sequence that is used slowly takes one value at a time, and so counts exactly as in PostgreSQL.
//! Blocks follow demand, so a busy thread comes back about once in five seconds.

use catalog::{Object, Privileges, SEQUENCES, Sequence, corrupt};
use futures_util::lock::Mutex;
use planner::expression::Effect;
use protocol::row::{self, Cell, Columns};
use protocol::{Epoch, Key, TableId};
use transaction::{LockMode, Transaction, Wait};
use types::{Error, Field, Result, Type, Value, code};

use crate::context::Context;
use crate::failure::Outcome;
use crate::services::sequence_block::{BLOCK_MICROS, Block};

/// `last` has been handed out if `called`, and is next if not.
#[derive(Clone, Copy, PartialEq)]
struct Position {
    last: i64,
    called: bool,
    /// Some thread may hold unused values.
    lent: bool,
}

pub(super) async fn call(
    context: &Context,
    version: Epoch,
    effect: Effect,
    arguments: &[Value],
) -> Outcome<Value> {
    let undefined = |what: String| {
        Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, what + " is not yet defined in this session")
    };
    let last_used = || context.sequence_values.borrow().last().map(|known| known.0);
    let oid = arguments.first().map(|oid| oid.int() as u32).or_else(last_used);
    let oid = oid.filter(|&oid| effect != Effect::LastValue || context.catalog().exists(oid));
    let oid = oid.ok_or_else(|| undefined("lastval".into()))?;
    let Some(Object::Sequence(sequence)) = context.catalog().get(oid).cloned() else {
        return Err(Error::new(code::WRONG_OBJECT_TYPE, format!("relation {oid} is not a sequence")).into());
    };
    authorize(context, effect, &sequence)?;
    let block = context.services.sequences.0.borrow_mut().entry(sequence.incarnation).or_default().clone();
    let remember = |value: i64| {
        let mut values = context.sequence_values.borrow_mut();
        values.retain(|known| known.0 != oid);
        values.push((oid, value));
    };
    match effect {
        Effect::NextValue => {
            context.check_writable("nextval()")?;
            let value = next(context, version, &sequence, &block).await?;
            remember(value);
            Ok(value.into())
        }
        Effect::SetValue => {
            context.check_writable("setval()")?;
            let position = Position {
                last: arguments[1].int(),
                called: arguments.get(2).is_none_or(Value::bool),
                lent: false,
            };
            set(context, &sequence, &block, position).await?;
            position.called.then(|| remember(position.last));
            Ok(position.last.into())
        }
        Effect::SequenceState => {
            let Position { last, called, .. } =
                context.services.aside(async |transaction| read(transaction, &sequence).await).await?;
            let field = |ty, value| Field { name: Default::default(), ty, value };
            Ok(Value::Record(
                [
                    field(Type::INT8, last.into()),
                    field(Type::INT8, 0.into()),
                    field(Type::BOOL, called.into()),
                ]
                .into(),
            ))
        }
        _ => {
            let known =
                context.sequence_values.borrow().iter().find(|known| known.0 == oid).map(|known| known.1);
            Ok(known.ok_or_else(|| undefined(format!("currval of sequence \"{}\"", sequence.name)))?.into())
        }
    }
}

async fn next(context: &Context, version: Epoch, sequence: &Sequence, block: &Mutex<Block>) -> Outcome<i64> {
    let (host, mut block) = (&context.services.host, block.lock().await);
    let age_micros = host.now_micros() - block.taken_at;
    let has_changed = |id| context.services.database.may_have_changed(id, block.version, version);
    if version > block.version && !has_changed(TableId(sequence.oid)) && !has_changed(SEQUENCES) {
        block.version = version;
    }
    if version <= block.version
        && age_micros < 2 * BLOCK_MICROS
        && let Some(value) = block.draw(sequence.increment)
    {
        return Ok(value);
    }
    let (size, leftover) = (block.next_size(age_micros), block.range.take());
    let range = context.services.aside(async |transaction| {
        let mut position = read(transaction, sequence).await?;
        transaction.lock(&[key(sequence)], LockMode::Write, Wait::Forever).await?;
        // If nobody has taken a block since ours, what we left of it need not become a gap.
        if let Some((used, _)) = leftover.filter(|&(_, end)| position.lent && position.last == end) {
            position.last = used;
        }
        let (first, last) = take(sequence, position, size)?;
        write(transaction, sequence, Position { last, called: true, lent: position.lent || size > 1 })?;
        Ok((first, last))
    });
    let range = range.await?;
    *block =
        Block { range: Some(range), taken_at: host.now_micros(), version, used: 1, streak: block.streak };
    Ok(range.0)
}

/// The first and last of up to `size` values after `position`.
fn take(sequence: &Sequence, position: Position, size: i64) -> Result<(i64, i64)> {
    let Sequence { increment, minimum, maximum, .. } = *sequence;
    let (origin, limit, word) =
        if increment > 0 { (minimum, maximum, "maximum") } else { (maximum, minimum, "minimum") };
    let next = position.last.checked_add(if position.called { increment } else { 0 });
    let first = next.filter(|next| (minimum..=maximum).contains(next)).or(sequence.cycle.then_some(origin));
    let first = first.ok_or_else(|| {
        Error::new(
            code::SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
            format!("nextval: reached {word} value of sequence \"{}\" ({limit})", sequence.name),
        )
    })?;
    let steps = ((i128::from(limit) - i128::from(first)) / i128::from(increment)).min(i128::from(size) - 1);
    Ok((first, (i128::from(first) + steps * i128::from(increment)) as i64))
}

async fn set(
    context: &Context,
    sequence: &Sequence,
    block: &Mutex<Block>,
    position: Position,
) -> Outcome<()> {
    let Sequence { minimum, maximum, name, .. } = sequence;
    if !(*minimum..=*maximum).contains(&position.last) {
        let message = format!(
            "setval: value {} is out of bounds for sequence \"{name}\" ({minimum}..{maximum})",
            position.last
        );
        return Err(Error::new(code::NUMERIC_VALUE_OUT_OF_RANGE, message).into());
    }
    let mut block = block.lock().await;
    *block = Block::default();
    let set = context.services.aside(async |transaction| {
        if read(transaction, sequence).await?.lent {
            // This is how every thread hears that its block is void. To name the one sequence would fail
            // the caller's own transaction, if that had altered it.
            transaction.change_schema(SEQUENCES);
        }
        write(transaction, sequence, position)
    });
    set.await
}

fn key(sequence: &Sequence) -> Key {
    let columns = sequence.incarnation.to_be_bytes();
    Key::new(Key::bucket_for(&columns), SEQUENCES, &columns)
}

async fn read(transaction: &Transaction, sequence: &Sequence) -> Outcome<Position> {
    let Some(stored) = transaction.get(&[key(sequence)], Columns::ALL).await?.remove(0) else {
        return Ok(Position { last: sequence.first, called: false, lent: false });
    };
    match row::cells(&stored).collect::<Vec<_>>()[..] {
        [Ok(Cell::Number { mantissa, .. }), Ok(called), Ok(lent)] => {
            Ok(Position { last: mantissa as i64, called: called != Cell::Null, lent: lent != Cell::Null })
        }
        _ => Err(corrupt("a sequence cannot be read").into()),
    }
}

fn write(transaction: &Transaction, sequence: &Sequence, position: Position) -> Outcome<()> {
    let [called, lent] =
        [position.called, position.lent].map(|flag| if flag { Cell::integer(1) } else { Cell::Null });
    Ok(transaction.put(key(sequence), row::from_cells([Cell::integer(position.last), called, lent]))?)
}

/// Whoever may insert into a table may draw from its own sequences.
fn authorize(context: &Context, effect: Effect, sequence: &Sequence) -> types::Result<()> {
    let catalog = context.catalog();
    let require = |privileges, object| context.require(&catalog, context.role(), privileges, object);
    match effect {
        Effect::SetValue => require(Privileges::UPDATE, sequence.oid),
        Effect::SequenceState => Ok(()),
        _ if sequence.owner.is_some_and(|(table, _)| require(Privileges::INSERT, table).is_ok()) => Ok(()),
        _ if require(Privileges::USAGE, sequence.oid).is_ok() => Ok(()),
        Effect::NextValue => require(Privileges::UPDATE, sequence.oid),
        _ => require(Privileges::SELECT, sequence.oid),
    }
}
