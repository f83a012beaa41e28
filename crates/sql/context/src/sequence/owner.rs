//! A gateway's dealings with the *owner* of a sequence: the checker that hands out its numbers from memory.
//!
//! The stored position is a high-water mark. A gateway *reserves* numbers by committing a higher one, and supplies them
//! to the owner. Whoever moves the position in any other way first [recalls](recall) what the owner has left.
//!
//! Invariant: an owner is supplied only with numbers that were reserved within the generation of checkers in which it
//! asked for them. Reservations commit one after another, so a later owner has only later numbers.

use catalog::Sequence;
use protocol::Generation;
use protocol::message::sequence::{Answer, Numbers, Progress, Request, Shortage};
use transaction::Transaction;

use super::position::{Position, key};
use super::{Visit, if_open};
use crate::context::Context;
use crate::failure::Outcome;
use crate::services::Services;
use crate::services::sequence_block::Stock;

/// The `stored` position, moved back to the last number that has really been handed out if the owner knows that.
/// No later call is given an earlier number.
pub async fn peek(services: &Services, sequence: &Sequence, mut stored: Position) -> Outcome<Position> {
    while may_have_owner(sequence, stored) {
        let reply = services.database.ask_owner(key(sequence), Request::Peek { turn: stored.turn }).await?;
        if let Answer::Progress(Some(Progress { last, called })) = reply.answer {
            return Ok(Position { last, called, ..stored });
        }
        // A recall may have moved the position back since it was read.
        let present = services.aside(async |internal| Position::read(internal, sequence).await).await?;
        if present.turn <= stored.turn {
            break;
        }
        stored = present;
    }
    Ok(stored)
}

/// As [`peek`], and the owner hands out no more of what has been reserved. `internal` must have read the position for
/// update, and goes on to write it. If that never commits, the sequence only has a gap.
pub async fn recall(
    services: &Services,
    internal: &Transaction,
    sequence: &Sequence,
    stored: Position,
) -> Outcome<Position> {
    if !may_have_owner(sequence, stored) {
        return Ok(stored);
    }
    let reply = services.database.ask_owner(key(sequence), Request::Recall { turn: stored.turn }).await?;
    let Answer::Progress(Some(Progress { last, called })) = reply.answer else { return Ok(stored) };
    // A later owner knows nothing of this, and would let the stored position be shown meanwhile.
    internal.commit_only_in(reply.generation);
    Ok(Position { last, called, ..stored })
}

fn may_have_owner(sequence: &Sequence, stored: Position) -> bool {
    !sequence.takes_blocks() && stored.turn > 0 && stored.successor.is_none()
}

/// Reserves numbers for an owner that has run out. If it `may_yield`, it leaves that to any rival who is quicker, so
/// that a hundred threads which hear of one shortage do not commit one after another.
pub async fn reserve(
    context: &Context,
    sequence: &Sequence,
    stock: &Stock,
    (generation, shortage): (Generation, Shortage),
    may_yield: bool,
) -> Outcome<Visit<()>> {
    let mut first_turn = None;
    let reserved = context.services.aside(async |internal| {
        if may_yield && first_turn.is_none() {
            first_turn = Some(Position::read(internal, sequence).await?.turn);
        }
        let stored = Position::read_for_update(internal, sequence).await?;
        if_open(context, internal, sequence, stored).await?.try_map(|position| {
            let is_first = first_turn.is_none_or(|turn| turn == position.turn);
            is_first.then(|| move_mark(internal, sequence, position, shortage)).transpose()
        })
    });
    let reserved = reserved.await?;
    if let Visit::Done(Some(request)) = reserved {
        supply(&context.services, sequence, stock, generation, request).await?;
    }
    reserved.try_map(|_| Ok(()))
}

/// Reserves numbers for an owner that is running low, unless anybody else has moved the position meanwhile.
pub async fn reserve_ahead(services: &Services, sequence: &Sequence, stock: &Stock) -> Outcome<()> {
    let Some((generation, shortage)) = stock.shortage.take() else { return Ok(()) };
    let reserved = services.aside(async |internal| {
        let position = Position::read_for_update(internal, sequence).await?;
        // A cycle begins again only when a call needs it to.
        let is_due = position.turn == shortage.turn
            && position.successor.is_none()
            && position.next(sequence).is_some();
        is_due.then(|| move_mark(internal, sequence, position, shortage)).transpose()
    });
    match reserved.await? {
        Some(request) => supply(services, sequence, stock, generation, request).await,
        None => Ok(()),
    }
}

/// Returns the supply that may be sent once `internal` has committed.
fn move_mark(
    internal: &Transaction,
    sequence: &Sequence,
    position: Position,
    Shortage { ticket, wanted, .. }: Shortage,
) -> Outcome<Request> {
    let (numbers, turn): (Numbers, _) = (position.take(sequence, wanted.into())?, position.turn + 1);
    Position { last: numbers.last(), called: true, turn, ..Position::default() }.write(internal, sequence)?;
    Ok(Request::Supply {
        ticket,
        turn,
        before: Progress { last: position.last, called: position.called },
        numbers,
    })
}

async fn supply(
    services: &Services,
    sequence: &Sequence,
    stock: &Stock,
    generation: Generation,
    request: Request,
) -> Outcome<()> {
    // If the owner had been replaced by the time of the commit, its successor may hold earlier numbers than these.
    services.database.learn_generation().await?;
    if services.database.is_current(generation) {
        // The next draw travels right behind it. If it is lost, the sequence only has a gap.
        drop(services.database.ask_owner(key(sequence), request));
        stock.supplies.update(|count| count + 1);
    }
    Ok(())
}
