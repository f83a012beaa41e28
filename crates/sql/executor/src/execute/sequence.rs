//! Sequences, which are no hot spot: each thread takes a block of values in a transaction of its own.
//!
//! Invariant: a value is handed out only after a commit has moved the stored position past it.
//! A sequence that is used slowly takes one value at a time, and so counts exactly as in PostgreSQL.
//! Blocks follow demand, so a busy thread comes back about once in five seconds, before it has run out.

use std::future::poll_fn;
use std::rc::Rc;

use catalog::{Object, Privileges, SEQUENCES, Sequence, corrupt};
use futures_util::future::join_all;
use planner::expression::Effect;
use planner::plan::{IndexLayout, Layout};
use protocol::row::{self, Cell, Columns};
use protocol::{Epoch, Key, TableId};
use transaction::{LockMode, Transaction, Wait};
use types::{Error, Field, Result, Type, Value, code};

use crate::context::Context;
use crate::failure::Outcome;
use crate::services::Services;
use crate::services::sequence_block::{Block, Pace, Stock};
use crate::services::serials::Serial;

/// Blocks shrink towards the end of a sequence, so that few values are left unused in them when it is reached.
const LEAST_BLOCKS_LEFT: i128 = 256;

/// `last` has been handed out if `called`, and is next if not.
#[derive(Clone, Copy, Default)]
struct Position {
    last: i64,
    called: bool,
    /// Some thread may hold unused values.
    lent: bool,
    pace: Pace,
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
    authorize(context, effect, &sequence, arguments)?;
    let stock =
        context.services.sequences.stocks.borrow_mut().entry(sequence.incarnation).or_default().clone();
    let remember = |value: i64| {
        let mut values = context.sequence_values.borrow_mut();
        values.retain(|known| known.0 != oid);
        values.push((oid, value));
    };
    match effect {
        Effect::NextValue => {
            context.check_writable("nextval()")?;
            let value = match draw_set_aside(context, version, &sequence) {
                Some(value) => value,
                None => next(&context.services, version, &sequence, &stock).await?,
            };
            remember(value);
            Ok(value.into())
        }
        Effect::SetValue => {
            context.check_writable("setval()")?;
            let position = Position {
                last: arguments[1].int(),
                called: arguments.get(2).is_none_or(Value::bool),
                ..Position::default()
            };
            set(context, &sequence, &stock, position).await?;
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

fn draw(services: &Services, version: Epoch, sequence: &Sequence, block: &mut Block) -> Option<i64> {
    let has_changed = |id| services.database.may_have_changed(id, block.version, version);
    if version > block.version && !has_changed(TableId(sequence.oid)) && !has_changed(SEQUENCES) {
        block.version = version;
    }
    block.draw(sequence.increment, version, services.host.now_micros())
}

/// The next value of the thread's block, unless that would have to be waited for.
fn draw_from_stock(
    services: &Services,
    version: Epoch,
    sequence: &Sequence,
    stock: &Rc<Stock>,
) -> Option<i64> {
    let mut block = stock.block.get();
    let value = draw(services, version, sequence, &mut block)?;
    if block.runs_low(services.host.now_micros()) {
        services.sequences.low.borrow_mut().push((sequence.clone(), stock.clone()));
        services.sequences.has_low.raise();
    }
    stock.block.set(block);
    Some(value)
}

/// The first value that the session has set aside and may still use.
fn draw_set_aside(context: &Context, version: Epoch, sequence: &Sequence) -> Option<i64> {
    let set_aside = &mut context.serials.borrow_mut().set_aside;
    let mut own = set_aside.extract_if(.., |(incarnation, _)| *incarnation == sequence.incarnation);
    own.find_map(|(_, mut block)| draw(&context.services, version, sequence, &mut block))
}

/// If `row` has a key that was just drawn from a sequence, returns the keys that the transaction's later inserts
/// are expected to have. See [`crate::services::serials`].
pub(super) fn foresee_keys(context: &Context, version: Epoch, layout: &Layout, row: &[Value]) -> Vec<Key> {
    let (services, mut keys, mut scratch) = (&context.services, Vec::new(), Vec::new());
    let serial = match (context.sequence_values.borrow().last(), &layout.key[..]) {
        (Some(&(sequence, drawn)), &[place]) if matches!(row[place], Value::Int(own) if own == drawn) => {
            Serial { sequence, storage: layout.indexes[0].storage }
        }
        _ => return keys,
    };
    let (catalog, serials) = (context.catalog(), &mut *context.serials.borrow_mut());
    for (Serial { sequence, storage }, count) in serials.note_insert(serial, &services.sequels.borrow()) {
        let Some(Object::Sequence(sequence)) = catalog.get(sequence) else { continue };
        let Some(stock) = services.sequences.stocks.borrow().get(&sequence.incarnation).cloned() else {
            continue;
        };
        let own = serials.set_aside.iter().filter(|(incarnation, _)| *incarnation == sequence.incarnation);
        let mut values: Vec<i64> = own.filter_map(|(_, block)| Some(block.range?.1)).take(count).collect();
        while values.len() < count
            && let Some(value) = draw_from_stock(services, version, sequence, &stock)
        {
            let range = Some((value - sequence.increment, value));
            serials.set_aside.push((sequence.incarnation, Block { range, ..stock.block.get() }));
            values.push(value);
        }
        let index = IndexLayout { storage, keys: Vec::new(), collations: Vec::new(), predicate: Vec::new() };
        keys.extend(values.into_iter().map(|value| index.key([&Value::Int(value)], &mut scratch)));
    }
    keys
}

async fn next(services: &Services, version: Epoch, sequence: &Sequence, stock: &Rc<Stock>) -> Outcome<i64> {
    if let Some(value) = draw_from_stock(services, version, sequence, stock) {
        return Ok(value);
    }
    let _replacing = stock.replacing.lock().await;
    if let Some(value) = draw_from_stock(services, version, sequence, stock) {
        return Ok(value);
    }
    let spent = stock.block.take();
    let taken = services.aside(async |transaction| {
        let mut position = read_for_update(transaction, sequence).await?;
        // If nobody has taken a block since ours, what we left of it need not become a gap.
        if let Some((used, _)) = spent.range.filter(|&(_, end)| position.lent && position.last == end) {
            position.last = used;
        }
        take_block(transaction, sequence, position, &spent, services.host.now_micros())
    });
    let taken = taken.await?;
    stock.block.set(Block { version, used: 1, ..taken });
    Ok(taken.range.expect("a new block has a value").0)
}

impl Services {
    /// Replaces blocks before they run out, so that no statement waits for a commit. Never returns.
    pub async fn restock_sequences(&self) {
        loop {
            poll_fn(|task| self.sequences.has_low.poll(task)).await;
            self.sequences.has_low.lower();
            let low = self.sequences.low.take();
            // After a failure, the statement that finds the block empty tries again and gets the error.
            join_all(low.iter().map(|(sequence, stock)| self.restock(sequence, stock))).await;
        }
    }

    async fn restock(&self, sequence: &Sequence, stock: &Stock) -> Outcome<()> {
        let _replacing = stock.replacing.lock().await;
        let Some(low) = Some(stock.block.get()).filter(|block| block.is_low) else { return Ok(()) };
        let taken = self.aside(async |transaction| {
            let position = read_for_update(transaction, sequence).await?;
            // After setval, the very next value belongs to whoever asks for it.
            let take = || take_block(transaction, sequence, position, &low, self.host.now_micros());
            position.lent.then(take).transpose()
        });
        let Some(taken @ Block { range: Some((first, end)), .. }) = taken.await? else { return Ok(()) };
        let block = stock.block.get();
        let Some(((used, old_end), before_first)) = block.range.zip(first.checked_sub(sequence.increment))
        else {
            return Ok(());
        };
        // What is left of the old block becomes a gap, unless the new one follows on from it.
        let (last, left) =
            if old_end == before_first { (used, block.size - block.used) } else { (before_first, 0) };
        stock.block.set(Block {
            range: Some((last, end)),
            version: block.version,
            size: taken.size + left,
            ..taken
        });
        Ok(())
    }
}

async fn read_for_update(transaction: &Transaction, sequence: &Sequence) -> Outcome<Position> {
    let key = [key(sequence)];
    transaction.begin_tentatively().await?;
    transaction.claim_ahead(&key, LockMode::Write);
    let position = read(transaction, sequence).await?;
    transaction.lock(&key, LockMode::Write, Wait::Forever).await?;
    transaction.confirm_snapshot().await?;
    Ok(position)
}

/// Moves the stored position past a block to follow `spent`. Its range runs from its first value to its last.
fn take_block(
    transaction: &Transaction,
    sequence: &Sequence,
    position: Position,
    spent: &Block,
    now: i64,
) -> Outcome<Block> {
    let pace = position.pace.after(spent, now);
    let (first, last) = take(sequence, position, spent.next_size(pace, now))?;
    let size = ((i128::from(last) - i128::from(first)) / i128::from(sequence.increment)) as i64 + 1;
    write(transaction, sequence, Position { last, called: true, lent: position.lent || size > 1, pace })?;
    Ok(Block { range: Some((first, last)), taken_at: now, size, ..Block::default() })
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
    let remaining = (i128::from(limit) - i128::from(first)) / i128::from(increment);
    let steps = (remaining / LEAST_BLOCKS_LEFT).min(i128::from(size) - 1);
    Ok((first, (i128::from(first) + steps * i128::from(increment)) as i64))
}

async fn set(context: &Context, sequence: &Sequence, stock: &Stock, position: Position) -> Outcome<()> {
    let Sequence { minimum, maximum, name, .. } = sequence;
    if !(*minimum..=*maximum).contains(&position.last) {
        let message = format!(
            "setval: value {} is out of bounds for sequence \"{name}\" ({minimum}..{maximum})",
            position.last
        );
        return Err(Error::new(code::NUMERIC_VALUE_OUT_OF_RANGE, message).into());
    }
    let _replacing = stock.replacing.lock().await;
    stock.block.take();
    context.serials.borrow_mut().set_aside.retain(|(incarnation, _)| *incarnation != sequence.incarnation);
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

/// The key of the row that holds its position.
pub fn key(sequence: &Sequence) -> Key {
    let columns = sequence.incarnation.to_be_bytes();
    Key::new(Key::bucket_for(&columns), SEQUENCES, &columns)
}

async fn read(transaction: &Transaction, sequence: &Sequence) -> Outcome<Position> {
    let Some(stored) = transaction.get(&[key(sequence)], Columns::ALL).await?.remove(0) else {
        return Ok(Position { last: sequence.first, ..Position::default() });
    };
    let cells: Vec<_> = row::cells(&stored).collect();
    let [Ok(Cell::Number { mantissa: last, .. }), Ok(called), Ok(lent), ref pace @ ..] = cells[..] else {
        return Err(corrupt("a sequence cannot be read").into());
    };
    let pace = match *pace {
        [Ok(Cell::Number { mantissa: streak, .. }), Ok(Cell::Number { mantissa: time, .. })] => {
            Pace { streak: streak as i64, taken_at: time as i64 }
        }
        // A backup of an earlier version has none.
        _ => Pace::default(),
    };
    Ok(Position { last: last as i64, called: called != Cell::Null, lent: lent != Cell::Null, pace })
}

fn write(transaction: &Transaction, sequence: &Sequence, position: Position) -> Outcome<()> {
    let [called, lent] =
        [position.called, position.lent].map(|flag| if flag { Cell::integer(1) } else { Cell::Null });
    let [last, streak, time] =
        [position.last, position.pace.streak, position.pace.taken_at].map(Cell::integer);
    Ok(transaction.put(key(sequence), row::from_cells([last, called, lent, streak, time]))?)
}

/// Only the default of an identity column draws from its own sequence without a privilege.
fn authorize(
    context: &Context,
    effect: Effect,
    sequence: &Sequence,
    arguments: &[Value],
) -> types::Result<()> {
    let catalog = context.catalog();
    let require = |privileges, object| context.require(&catalog, context.role(), privileges, object);
    match effect {
        Effect::SetValue => require(Privileges::UPDATE, sequence.oid),
        Effect::SequenceState => Ok(()),
        Effect::NextValue
            if sequence.owner.is_some_and(|(table, _)| arguments.get(1) == Some(&table.into())) =>
        {
            Ok(())
        }
        _ if require(Privileges::USAGE, sequence.oid).is_ok() => Ok(()),
        Effect::NextValue => require(Privileges::UPDATE, sequence.oid),
        _ => require(Privileges::SELECT, sequence.oid),
    }
}
