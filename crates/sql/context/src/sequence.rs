//! Sequences, which are no hot spot: each thread takes a block of values in a transaction of its own.
//!
//! Invariant: a value is handed out only after a commit has moved the stored position past it. A block belongs to
//! one incarnation and one turn of its position, and is [recalled](recall) before `setval` or a change of the sequence returns.
//!
//! A sequence that is used slowly takes one value at a time, and so counts exactly as in PostgreSQL.
//! Blocks follow demand, so a busy thread comes back about once in five seconds, before it has run out.

mod order;
mod position;
mod recall;
mod succession;

use std::future::poll_fn;
use std::rc::Rc;

use catalog::{Object, Oid, Privileges, SEQUENCES, Sequence};
use futures_util::future::{join_all, try_join_all};
use planner::expression::Effect;
use planner::plan::{IndexLayout, Layout};
use protocol::{Epoch, HashMap, Key, TableId};
use transaction::Transaction;
use types::{Error, Field, Result, Type, Value, code};

pub use self::order::Draws;
use self::order::Request;
use self::position::Position;
pub use self::position::{key, position_key};
pub use self::succession::{hand_over, overruled};
use crate::context::{Context, SetToDo};
use crate::failure::Outcome;
use crate::services::Services;
use crate::services::sequence_block::{Block, Stock};
use crate::services::serials::Serial;

/// Blocks shrink towards the end of a sequence, so that few values are left unused in them when it is reached.
const LEAST_BLOCKS_LEFT: i128 = 256;
const POSITIONS_READ_AT_ONCE: usize = 256;

/// What came of a visit to the stored position.
enum Visit<T> {
    Done(T),
    /// It is closed for this successor.
    Closed(u64),
    Dropped,
}

pub async fn call(
    context: &Context,
    transaction: &Transaction,
    effect: Effect,
    arguments: &[Value],
    is_in_routine: bool,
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
    let remember = |value: i64| {
        let values = &mut *context.sequence_values.borrow_mut();
        let values = Rc::make_mut(values);
        values.retain(|known| known.0 != oid);
        values.push((oid, value));
    };
    match effect {
        Effect::NextValue => {
            context.check_writable("nextval()")?;
            let version = transaction.schema_version().await?;
            let earlier = context.effects.borrow_mut().earlier_draw(&sequence);
            if earlier.is_none() && context.effects.borrow().is_set_back_too_soon(&sequence) {
                let message = format!(
                    "could not serialize access, since sequence \"{}\" has been set back",
                    sequence.name
                );
                return Err(Error::new(code::SERIALIZATION_FAILURE, message).into());
            }
            recall::count_snapshot_as_look(context, transaction);
            context.rights.note_locks_of(transaction);
            if earlier.is_none() && needs_look(context, &sequence) {
                let services = &context.services;
                // A statement whose own snapshot has yet to come is owed an answer as soon as any other.
                if transaction.is_tentative() {
                    Box::pin(recall::look(services)).await?;
                    context.rights.note_look();
                } else {
                    let block = services.sequences.stock(sequence.incarnation).block.get();
                    Box::pin(recall::look_patiently(context, block)).await?;
                }
            }
            let value = match earlier.or_else(|| draw_at_once(context, version, &sequence)) {
                Some(value) => value,
                None => {
                    // A run that is discarded for its stale snapshot would leave a gap.
                    transaction.confirm_snapshot().await?;
                    let visit =
                        async |present: &Rc<Sequence>| next(context, version, present, is_in_routine).await;
                    Box::pin(visit_present(context, transaction, &sequence, visit)).await?
                }
            };
            context.effects.borrow_mut().note_draw(&sequence, value);
            remember(value);
            Ok(value.into())
        }
        Effect::SetValue => {
            context.check_writable("setval()")?;
            let (last, called) = (arguments[1].int(), arguments.get(2).is_none_or(Value::bool));
            let to_do = context.effects.borrow_mut().set_to_do(&sequence, (last, called));
            let went_back = match to_do {
                SetToDo::Nothing { went_back } => went_back,
                SetToDo::Set { may_go_back } => {
                    let visit = async |present: &Rc<Sequence>| {
                        set(context, present, (last, called), may_go_back).await
                    };
                    let went_back = Box::pin(visit_present(context, transaction, &sequence, visit)).await?;
                    context.effects.borrow_mut().drop_draws(&sequence);
                    went_back
                }
            };
            context.effects.borrow_mut().note_set(&sequence, (last, called), went_back);
            called.then(|| remember(last));
            Ok(last.into())
        }
        Effect::SequenceState => {
            let Position { last, called, .. } =
                Box::pin(shown_position(context, transaction, &sequence)).await?;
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

/// The `position` that an internal transaction has read, if values may still be taken from it. That of an
/// incarnation which has ended is deleted, and then looks like one that has never been used.
async fn if_open(
    context: &Context,
    internal: &Transaction,
    sequence: &Sequence,
    position: Position,
) -> Outcome<Visit<Position>> {
    if let Some(successor) = position.successor {
        return Ok(Visit::Closed(successor));
    }
    if context.state.borrow().staged.own_incarnations.contains(&sequence.incarnation) {
        context.note_own_position(sequence);
        return Ok(Visit::Done(position));
    }
    if position.turn > 0 {
        return Ok(Visit::Done(position));
    }
    Ok(match context.services.catalog(internal, context.database).await?.get(sequence.oid) {
        Some(Object::Sequence(present)) if present.incarnation == sequence.incarnation => {
            Visit::Done(position)
        }
        Some(Object::Sequence(present)) => Visit::Closed(present.incarnation),
        _ => Visit::Dropped,
    })
}

/// `None` if the sequence has been dropped.
async fn present_position(
    context: &Context,
    internal: &Transaction,
    sequence: &Sequence,
) -> Outcome<Option<Position>> {
    Ok(match if_open(context, internal, sequence, Position::read(internal, sequence).await?).await? {
        Visit::Done(position) => Some(position),
        Visit::Closed(_) => {
            Some(Position::read(internal, &*succession::present(context, internal, sequence).await?).await?)
        }
        Visit::Dropped => None,
    })
}

/// The last value that has been taken from each of these sequences, if any has.
pub async fn last_values(context: &Context, sequences: &[&Sequence]) -> Outcome<HashMap<Oid, i64>> {
    let mut values = HashMap::default();
    for some in sequences.chunks(POSITIONS_READ_AT_ONCE) {
        let read = context.services.aside(async |internal| {
            try_join_all(some.iter().map(|sequence| present_position(context, internal, sequence))).await
        });
        for (sequence, position) in some.iter().zip(read.await?) {
            values.extend(position.filter(|it| it.called).map(|it| (sequence.oid, it.last)));
        }
    }
    Ok(values)
}

/// How far a sequence has got by now. If it has been dropped since the transaction's snapshot, how far it had then.
async fn shown_position(
    context: &Context,
    transaction: &Transaction,
    sequence: &Sequence,
) -> Outcome<Position> {
    let read = context.services.aside(async |internal| present_position(context, internal, sequence).await);
    match read.await? {
        Some(position) => Ok(position),
        None => Position::read(transaction, sequence).await,
    }
}

/// Visits the incarnation that `sequence` has by now, which may be newer than the transaction's catalog knows.
async fn visit_present<T>(
    context: &Context,
    transaction: &Transaction,
    sequence: &Rc<Sequence>,
    visit: impl AsyncFn(&Rc<Sequence>) -> Outcome<Visit<T>>,
) -> Outcome<T> {
    let stock = context.services.sequences.stock(sequence.incarnation);
    loop {
        let present = stock.successor.borrow().clone().unwrap_or(sequence.clone());
        match visit(&present).await? {
            Visit::Done(result) => return Ok(result),
            Visit::Dropped => return Err(transaction::Error::SchemaChanged.into()),
            Visit::Closed(successor) => {
                let present = succession::await_successor(context, transaction, &present, successor).await?;
                if present.incarnation != sequence.incarnation {
                    stock.successor.replace(Some(present));
                }
            }
        }
    }
}

/// The newest schema version that the thread has heard of, which may be newer than a transaction's.
fn newest(services: &Services, version: Epoch) -> Epoch {
    let version = version.max(services.sequences.last_look.get().schema_version);
    services.database.newest_schema_version().map_or(version, |heard| heard.max(version))
}

/// Whether there are values to [draw at once](draw_at_once), but they may have been recalled unheard.
fn needs_look(context: &Context, sequence: &Sequence) -> bool {
    let services = &context.services;
    let has_values = || {
        services.sequences.stock(sequence.incarnation).block.get().has_values()
            || context.serials.borrow().set_aside.iter().any(|aside| aside.0 == sequence.incarnation)
    };
    !sequence.is_ordered && !recall::is_up_to_date(context) && has_values()
}

fn draw(
    services: &Services,
    version: Epoch,
    sequence: &Sequence,
    stock: &Stock,
    block: &mut Block,
    now: i64,
) -> Option<i64> {
    if stock.is_recalled(block) {
        return None;
    }
    // This serves if the recall has not come, or whoever should have made it has died first.
    let version = newest(services, version);
    let has_changed = |id| services.database.may_have_changed(id, block.version, version);
    if version > block.version && !has_changed(TableId(sequence.oid)) && !has_changed(SEQUENCES) {
        block.version = version;
    }
    block.draw(sequence.increment, version, now)
}

/// The next value of the thread's block, unless that would have to be waited for.
fn draw_from_stock(
    services: &Services,
    version: Epoch,
    sequence: &Sequence,
    stock: &Rc<Stock>,
) -> Option<i64> {
    let mut block = Some(stock.block.get()).filter(|_| !sequence.is_ordered)?;
    let now = services.host.now_micros();
    let value = draw(services, version, sequence, stock, &mut block, now)?;
    if block.runs_low(now) {
        services.sequences.low.borrow_mut().push((sequence.clone(), stock.clone()));
        services.sequences.has_low.raise();
    }
    stock.block.set(block);
    Some(value)
}

/// The first value that the session has set aside and may still use, or else the next of the thread's block.
fn draw_at_once(context: &Context, version: Epoch, sequence: &Sequence) -> Option<i64> {
    let (services, set_aside) = (&context.services, &mut context.serials.borrow_mut().set_aside);
    let stock = services.sequences.stock(sequence.incarnation);
    let mut own = set_aside.extract_if(.., |(incarnation, _)| *incarnation == sequence.incarnation);
    own.find_map(|(_, mut block)| {
        draw(services, version, sequence, &stock, &mut block, services.host.now_micros())
    })
    .or_else(|| draw_from_stock(services, version, sequence, &stock))
}

/// If `row` has a key that was just drawn from a sequence, returns the keys that the transaction's later inserts
/// are expected to have. See [`crate::services::serials`].
pub fn foresee_keys(context: &Context, version: Epoch, layout: &Layout, row: &[Value]) -> Vec<Key> {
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
        let index = IndexLayout {
            reads_times: false,
            is_unsteady: false,
            storage,
            keys: Vec::new(),
            collations: Vec::new(),
            predicate: Vec::new(),
            settings: None,
        };
        keys.extend(values.into_iter().map(|value| index.key([&Value::Int(value)], &mut scratch)));
    }
    keys
}

async fn next(
    context: &Context,
    version: Epoch,
    sequence: &Sequence,
    is_in_routine: bool,
) -> Outcome<Visit<i64>> {
    let (services, stock) = (&*context.services, &context.services.sequences.stock(sequence.incarnation));
    let request = sequence.is_ordered.then(|| Request::new(context, sequence, stock, is_in_routine));
    let at_hand = async || -> Outcome<Option<i64>> {
        let block = stock.block.get();
        if block.has_values()
            && request.as_ref().is_none_or(|request| request.is_of_load() && request.may_draw_from(&block))
            && !recall::is_up_to_date(context)
        {
            recall::look_patiently(context, block).await?;
        }
        let Some(request) = &request else { return Ok(draw_from_stock(services, version, sequence, stock)) };
        let Some(mut block) = Some(stock.block.get()).filter(|block| request.may_draw_from(block)) else {
            return Ok(None);
        };
        Ok(draw(services, version, sequence, stock, &mut block, services.host.now_micros())
            .inspect(|_| stock.block.set(block)))
    };
    if let Some(value) = at_hand().await? {
        return Ok(Visit::Done(value));
    }
    let _replacing = stock.replacing.lock().await;
    if let Some(value) = at_hand().await? {
        return Ok(Visit::Done(value));
    }
    stock.takings.update(|count| count + 1);
    let (taking, size) = (stock.takings.get(), request.as_ref().map(|_| stock.wanted.get()));
    let (spent, known, version) = (stock.block.take(), version, newest(services, version));
    let taken = services.aside(async |transaction| {
        let stored = Position::read_for_update(transaction, sequence).await?;
        let mut position = match if_open(context, transaction, sequence, stored).await? {
            Visit::Done(position) => position,
            Visit::Closed(successor) => return Ok(Visit::Closed(successor)),
            Visit::Dropped => return Ok(Visit::Dropped),
        };
        // Another of the same name may be counting by now.
        let has_changed = services.database.may_have_changed(
            TableId(sequence.oid),
            known,
            transaction.schema_version().await?,
        );
        if has_changed
            && !context.catalog().is_private
            && !services.catalog(transaction, context.database).await?.exists(sequence.oid)
        {
            return Ok(Visit::Dropped);
        }
        // If nobody has moved the position since we took our block, what we left of it need not become a gap.
        if let Some((used, end)) = spent.range.filter(|_| position.turn == spent.turn) {
            position.last = if position.last == end { used } else { position.last };
        }
        let spent = if stock.is_recalled(&spent) { Block::default() } else { spent };
        take_block(transaction, sequence, position, &spent, size, services.host.now_micros()).map(Visit::Done)
    });
    Ok(match taken.await? {
        Visit::Done(taken) => {
            stock.block.set(Block { version, taking, used: 1, ..taken });
            Visit::Done(taken.range.expect("a new block has a value").0)
        }
        Visit::Closed(successor) => {
            // None of it is drawn from here on, but it may still be given back.
            services.sequences.recall(sequence.incarnation, spent.turn);
            stock.block.set(spent);
            Visit::Closed(successor)
        }
        Visit::Dropped => Visit::Dropped,
    })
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
            let position = Position::read_for_update(transaction, sequence).await?;
            // After setval, the very next value belongs to whoever asks for it.
            let take = || take_block(transaction, sequence, position, &low, None, self.host.now_micros());
            (position.lent && position.successor.is_none()).then(take).transpose()
        });
        let Some(taken @ Block { range: Some((first, end)), .. }) = taken.await? else { return Ok(()) };
        let block = stock.block.get();
        let Some(((used, old_end), before_first)) = block.range.zip(first.checked_sub(sequence.increment))
        else {
            return Ok(());
        };
        // What is left of the old block becomes a gap, unless the new one follows on from it.
        let follows_on = old_end == before_first && taken.turn == block.turn + 1;
        let (last, left) = if follows_on { (used, block.size - block.used) } else { (before_first, 0) };
        stock.block.set(Block {
            range: Some((last, end)),
            version: block.version,
            size: taken.size + left,
            ..taken
        });
        Ok(())
    }
}

/// Moves the stored position past a block to follow `spent`. Its range runs from its first value to its last.
/// Without a `size`, it follows demand.
fn take_block(
    transaction: &Transaction,
    sequence: &Sequence,
    position: Position,
    spent: &Block,
    size: Option<i64>,
    now: i64,
) -> Outcome<Block> {
    let pace = position.pace.after(spent, now);
    let (first, last) = take(sequence, position, size.unwrap_or_else(|| spent.next_size(pace, now)))?;
    let size = ((i128::from(last) - i128::from(first)) / i128::from(sequence.increment)) as i64 + 1;
    let (lent, lent_at) = if size > 1 { (true, now) } else { (position.lent, position.lent_at) };
    let turn = position.turn + 1;
    Position { last, called: true, lent, pace, turn, lent_at, successor: None }
        .write(transaction, sequence)?;
    Ok(Block { range: Some((first, last)), turn, taken_at: now, size, ..Block::default() })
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

/// Returns whether it went back. Unless it `may_go_back`, it fails where numbers would be given again.
async fn set(
    context: &Context,
    sequence: &Sequence,
    (last, called): (i64, bool),
    may_go_back: bool,
) -> Outcome<Visit<bool>> {
    let (services, Sequence { minimum, maximum, name, increment, .. }) = (&*context.services, sequence);
    if !(*minimum..=*maximum).contains(&last) {
        let message =
            format!("setval: value {last} is out of bounds for sequence \"{name}\" ({minimum}..{maximum})");
        return Err(Error::new(code::NUMERIC_VALUE_OUT_OF_RANGE, message).into());
    }
    let progress = |last: i64, called: bool| (i128::from(last) * i128::from(increment.signum()), called);
    let goes_back = |old: Position| progress(last, called) < progress(old.last, old.called);
    let set = services.aside(async |transaction| {
        let stored = Position::read_for_update(transaction, sequence).await?;
        let old = match if_open(context, transaction, sequence, stored).await? {
            Visit::Done(position) => position,
            Visit::Closed(successor) => return Ok(Visit::Closed(successor)),
            Visit::Dropped => return Ok(Visit::Dropped),
        };
        if !may_go_back && goes_back(old) {
            let message =
                format!("could not serialize access, since sequence \"{name}\" would be set back twice");
            return Err(Error::new(code::SERIALIZATION_FAILURE, message).into());
        }
        if old.lent {
            // To name the one sequence would fail the caller's own transaction, if that had altered it.
            transaction.change_schema(SEQUENCES);
        }
        let (turn, lent_at) = (old.turn + 1, old.lent_at);
        Position { last, called, turn, lent_at, ..Position::default() }.write(transaction, sequence)?;
        Ok(Visit::Done(old))
    });
    Ok(match set.await? {
        Visit::Done(old) => {
            services.sequences.recall(sequence.incarnation, old.turn);
            if !recall::ask_everyone(services, sequence, old).await {
                // This commit has announced the recall, or else an earlier one that was made since the last loan.
                recall::outwait(services).await;
            }
            Visit::Done(goes_back(old))
        }
        Visit::Closed(successor) => Visit::Closed(successor),
        Visit::Dropped => Visit::Dropped,
    })
}

/// Only the default of an identity column draws from its own sequence without a privilege.
fn authorize(
    context: &Context,
    effect: Effect,
    sequence: &Sequence,
    arguments: &[Value],
) -> types::Result<()> {
    let catalog = context.catalog();
    let require = |privileges, object| context.require_unnamed(&catalog, privileges, object);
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
