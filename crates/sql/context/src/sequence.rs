//! The functions of sequences.
//!
//! Invariant: a value is handed out only after a commit has moved the stored position past it. What has been taken
//! belongs to one incarnation and one turn of its position, and is recalled before `setval` or a change of the sequence returns.
//!
//! As a rule one [`owner`] hands out the numbers, and calls [draw](draws) from it, so that numbers rise in real time.
//! A sequence with a `CACHE` above 1 gives that up for speed, and each thread takes [`blocks`] of its own.

mod blocks;
mod draws;
mod owner;
mod pipelines;
mod position;
mod recall;
mod succession;

use std::rc::Rc;
use std::time::Duration;

use catalog::{Catalog, Object, Oid, Privileges, SEQUENCES, Sequence};
use futures_util::future::try_join_all;
use planner::expression::Effect;
use planner::plan::no_delta::NoDelta;
use protocol::{Epoch, HashMap, rarely, timing};
use transaction::Transaction;
use types::{Error, Field, Type, Value, code};

pub use self::blocks::foresee_keys;
pub use self::draws::{Drawer, Draws, guess_next};
pub use self::pipelines::{Habits, drawn_from};
use self::position::Position;
pub use self::position::position_key;
pub use self::succession::{hand_over, overruled};
use crate::context::{Context, SetToDo};
use crate::failure::{Failure, Outcome};
use crate::services::Services;
use crate::table_locks;

const LONGEST_STALL: Duration = Duration::from_secs(10);
/// Stands last among a session's values, where `lastval` looks, if it has only set sequences.
const NONE_DRAWN: Oid = 0;
const POSITIONS_READ_AT_ONCE: usize = 256;

/// What came of a visit to the stored position.
enum Visit<T> {
    Done(T),
    /// It is closed for this successor.
    Closed(u64),
    Dropped,
}

impl<T> Visit<T> {
    fn try_map<U>(self, change: impl FnOnce(T) -> Outcome<U>) -> Outcome<Visit<U>> {
        Ok(match self {
            Visit::Done(found) => Visit::Done(change(found)?),
            Visit::Closed(successor) => Visit::Closed(successor),
            Visit::Dropped => Visit::Dropped,
        })
    }
}

pub async fn call(
    context: &Context,
    transaction: &Transaction,
    effect: Effect,
    arguments: &[Value],
    drawer: Drawer<'_>,
) -> Outcome<Value> {
    let undefined = |what: String| {
        Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, what + " is not yet defined in this session")
    };
    let last_used =
        || context.sequence_values.borrow().last().map(|known| known.0).filter(|&oid| oid != NONE_DRAWN);
    let oid = arguments.first().map(|oid| oid.int() as u32).or_else(last_used);
    let oid = oid.filter(|&oid| effect != Effect::LastValue || context.catalog().exists(oid));
    let oid = oid.ok_or_else(|| undefined("lastval".into()))?;
    let Some(Object::Sequence(sequence)) = context.catalog().get(oid).cloned() else {
        return Err(Error::new(code::WRONG_OBJECT_TYPE, format!("relation {oid} is not a sequence")).into());
    };
    context.confirm_rights_to(transaction, oid).await?;
    authorize(context, effect, &sequence, arguments)?;
    let is_anothers =
        |it: &Catalog| it.is_temporary(sequence.schema) && it.temporary_schema != Some(sequence.schema);
    if is_anothers(&context.catalog()) {
        if effect == Effect::LastDrawn {
            return Ok(Value::Null);
        }
        let message = "cannot access temporary sequences of other sessions";
        return Err(Error::new(code::FEATURE_NOT_SUPPORTED, message).into());
    }
    let shows_order = match effect {
        Effect::NextValue => !sequence.takes_blocks(),
        _ => matches!(effect, Effect::SetValue | Effect::SequenceState),
    };
    if shows_order && drawer.has_unwritten_deltas {
        return Err(Failure::CounterMatters);
    }
    if shows_order {
        let locked = transaction.lock_rows_of_deltas(context.lock_wait()).await?;
        locked.iter().for_each(|row| context.services.note_no_delta(row, NoDelta::Draw));
    }
    let remember = |value: i64| {
        let values = &mut *context.sequence_values.borrow_mut();
        let values = Rc::make_mut(values);
        if effect == Effect::SetValue && values.is_empty() {
            values.push((NONE_DRAWN, 0));
        }
        let is_last = effect == Effect::NextValue || values.last().is_some_and(|last| last.0 == oid);
        values.retain(|known| known.0 != oid);
        values.insert(if is_last { values.len() } else { 0 }, (oid, value));
    };
    match effect {
        Effect::NextValue => {
            context.check_may_write_in(sequence.schema, "nextval()")?;
            context.activity.relations.note_sequence(oid);
            if context.locks_keys() {
                rarely(|| table_locks::queue_as_drawer(context, transaction, oid)).await?;
            }
            let earlier = context.effects.borrow_mut().earlier_draw(&sequence);
            if earlier.is_none() && context.effects.borrow().is_set_back_too_soon(&sequence) {
                let message = format!(
                    "could not serialize access, since sequence \"{}\" has been set back",
                    sequence.name
                );
                return Err(Error::new(code::SERIALIZATION_FAILURE, message).into());
            }
            context.rights.note_locks_of(transaction);
            let value = match earlier {
                Some(value) => value,
                None => next_value(context, transaction, &sequence, drawer).await?,
            };
            let since = *context.effects.borrow_mut().drawn_since.get_or_insert(transaction.id().began);
            if earlier.is_some() {
                transaction.take_over_numbers(since);
            }
            context.effects.borrow_mut().note_draw(&sequence, value);
            remember(value);
            Ok(value.into())
        }
        Effect::SetValue => {
            context.check_may_write_in(sequence.schema, "setval()")?;
            context.activity.relations.note_sequence(oid);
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
        Effect::LastDrawn => {
            let position = Box::pin(shown_position(context, transaction, &sequence)).await?;
            Ok(position.called.then_some(position.last).into())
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

async fn next_value(
    context: &Context,
    transaction: &Transaction,
    sequence: &Rc<Sequence>,
    drawer: Drawer<'_>,
) -> Outcome<i64> {
    let at_hand = match sequence.takes_blocks() {
        true => blocks::from_block(context, transaction, sequence).await?,
        false => draws::from_batch(context, transaction, sequence).await?,
    };
    if let Some(value) = at_hand {
        return Ok(value);
    }
    // A newer incarnation may have another CACHE.
    let visit = async |present: &Rc<Sequence>| match present.takes_blocks() {
        true => Box::pin(blocks::next(context, transaction, present)).await,
        false => {
            // A statement whose own snapshot has yet to come is owed an answer as soon as any other.
            let draw = async || draws::next(context, transaction, present, drawer).await;
            outlast_stall(&context.services, !transaction.is_tentative(), draw).await
        }
    };
    Box::pin(visit_present(context, transaction, sequence, visit)).await
}

/// If it `may_wait`, tries again after timeouts, so that a stall of some seconds only delays a call.
async fn outlast_stall<T>(
    services: &Services,
    may_wait: bool,
    work: impl AsyncFn() -> Outcome<T>,
) -> Outcome<T> {
    let give_up = services.database.now() + LONGEST_STALL;
    loop {
        match work().await {
            Err(failure) if failure.is_timeout() && may_wait && services.database.now() < give_up => {
                services.database.sleep(timing::STALL).await;
            }
            done => return done,
        }
    }
}

/// Lets the sequence `to`, of a new database, go on from where its original in the template has got.
pub async fn copy_position(
    context: &Context,
    transaction: &Transaction,
    from: &Sequence,
    to: &Sequence,
) -> Outcome<()> {
    let services = &context.services;
    let read = services
        .aside(async |internal| owner::peek(services, from, Position::read(internal, from).await?).await);
    match read.await? {
        Position { last, called: false, .. } if last == to.first => Ok(()),
        Position { last, called, .. } => {
            Position { last, called, ..Position::default() }.write(transaction, to)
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
    let services = &context.services;
    Ok(match if_open(context, internal, sequence, Position::read(internal, sequence).await?).await? {
        Visit::Done(position) => Some(owner::peek(services, sequence, position).await?),
        Visit::Closed(_) => {
            let present = succession::present(context, internal, sequence).await?;
            Some(owner::peek(services, &present, Position::read(internal, &present).await?).await?)
        }
        Visit::Dropped => None,
    })
}

/// The last value that has been taken from each of these sequences, if any has.
pub async fn last_values(
    context: &Context,
    sequences: &[&Sequence],
    time_left: Duration,
) -> Outcome<HashMap<Oid, i64>> {
    context.settle_numbers().await;
    let mut values = HashMap::default();
    for some in sequences.chunks(POSITIONS_READ_AT_ONCE) {
        let read = context.services.aside(async |internal| {
            try_join_all(some.iter().map(|sequence| present_position(context, internal, sequence))).await
        });
        for (sequence, position) in some.iter().zip(context.services.within(time_left, read).await?) {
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
    context.settle_numbers().await;
    let read = context.services.aside(async |internal| present_position(context, internal, sequence).await);
    match context.services.within(transaction.time_left(), read).await? {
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
                // Whoever has altered the sequence may go on to want a key that this statement has asked for ahead.
                transaction.withdraw_lock_requests();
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
    context.settle_numbers().await;
    let set = services.aside_for_good(async |transaction| {
        let stored = Position::read_for_update(transaction, sequence).await?;
        let old = match if_open(context, transaction, sequence, stored).await? {
            Visit::Done(position) => position,
            Visit::Closed(successor) => return Ok(Visit::Closed(successor)),
            Visit::Dropped => return Ok(Visit::Dropped),
        };
        let old = owner::recall(services, transaction, sequence, old).await?;
        if !may_go_back && goes_back(old) {
            if !sequence.takes_blocks() {
                // What has been recalled need not become a gap.
                Position { turn: old.turn + 1, ..old }.write(transaction, sequence)?;
            }
            return Ok(Visit::Done(None));
        }
        if old.lent {
            // To name the one sequence would fail the caller's own transaction, if that had altered it.
            transaction.change_schema(SEQUENCES);
        }
        let (turn, lent_at) = (old.turn + 1, old.lent_at);
        Position { last, called, turn, lent_at, ..Position::default() }.write(transaction, sequence)?;
        Ok(Visit::Done(Some(old)))
    });
    Ok(match set.await? {
        Visit::Done(None) => {
            let message =
                format!("could not serialize access, since sequence \"{name}\" would be set back twice");
            return Err(Error::new(code::SERIALIZATION_FAILURE, message).into());
        }
        Visit::Done(Some(old)) => {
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
            if sequence.owned_by.is_some_and(|(table, _)| arguments.get(1) == Some(&table.into())) =>
        {
            Ok(())
        }
        _ if require(Privileges::USAGE, sequence.oid).is_ok() => Ok(()),
        Effect::NextValue => require(Privileges::UPDATE, sequence.oid),
        _ => require(Privileges::SELECT, sequence.oid),
    }
}
