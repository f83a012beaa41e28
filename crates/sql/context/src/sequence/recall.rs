//! Taking blocks back, also from a gateway that is frozen or cut off.
//!
//! Every thread is asked to give its blocks up. If one does not answer at once, the recall rests on a change of schema
//! that names all sequences, and on a short wait.
//!
//! Invariant: a call draws from an older block only if its thread has asked for the present within [`TRUST_MICROS`]
//! before the call, or since. So once that long has passed after such a change, no call can overlook it.
//! Since a clock may stand still, its session must also have asked since it last heard of anything outside its snapshot:
//! from its client, from a checker, or by a function such as `pg_sleep`. So nothing shows that a call which has
//! overlooked a recall came after it.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use catalog::{SEQUENCES, Sequence};
use futures_util::future::{Either, select};
use transaction::Transaction;

use super::position::Position;
use crate::context::Context;
use crate::failure::Outcome;
use crate::services::Services;
use crate::services::sequence_block::{Block, LIFE_MICROS, Look, TRUST_MICROS};
use crate::survey::Question;

/// A block that was lent this long ago has lapsed, even if the clocks of gateways are far apart.
const SURELY_LAPSED_MICROS: i64 = 6 * LIFE_MICROS;
const TIMEOUT_FOR_ANSWERS: Duration = Duration::from_millis(200);
/// With a margin for clocks that run at different rates.
const END_OF_TRUST: Duration = Duration::from_micros(TRUST_MICROS as u64 * 9 / 8);

/// True if no thread draws any more from a block that was taken up to `position`.
pub async fn ask_everyone(services: &Services, sequence: &Sequence, position: Position) -> bool {
    if position.lent_at == 0 {
        return true;
    }
    let question = Question::RecallBlocks { incarnation: sequence.incarnation, turn: position.turn };
    let survey = services.host.survey(&question);
    let timeout = services.database.sleep(TIMEOUT_FOR_ANSWERS + 2 * services.database.distance());
    matches!(select(pin!(survey), pin!(timeout)).await, Either::Left((survey, _)) if survey.silent.is_empty())
        || services.host.now_micros() - position.lent_at >= SURELY_LAPSED_MICROS
}

/// Voids the blocks of all sequences, for whoever has a later look at the present.
pub async fn announce(services: &Services) -> Outcome<()> {
    let announce = services.aside(async |internal| {
        internal.snapshot().await?;
        internal.change_schema(SEQUENCES);
        Ok(())
    });
    announce.await
}

/// Returns once every thread heeds what has been announced.
pub async fn outwait(services: &Services) {
    services.database.sleep(END_OF_TRUST).await;
}

/// Whether a call may draw from a block without another look. A snapshot that is tentative counts, since the
/// statement starts afresh if the schema turns out to have changed.
pub fn is_up_to_date(context: &Context) -> bool {
    let services = &context.services;
    !context.rights.may_be_behind() && services.sequences.may_be_trusted(services.host.now_micros())
}

/// Learns of every recall that has been announced by now.
pub async fn look(services: &Services) -> Outcome<()> {
    let asked_at = services.host.now_micros();
    let version = services.aside(async |internal| Ok(internal.schema_version().await?)).await?;
    // Looks may end out of order. An earlier time only brings the next one forward.
    services
        .sequences
        .last_look
        .update(|last| Look { asked_at, schema_version: version.max(last.schema_version) });
    Ok(())
}

/// The same for a call that is about to draw from `block`. If that is alive, a stall of some seconds only delays the call.
pub async fn look_patiently(context: &Context, block: Block) -> Outcome<()> {
    let services = &context.services;
    super::outlast_stall(services, block.is_alive(services.host.now_micros()), async || look(services).await)
        .await?;
    context.rights.note_look();
    Ok(())
}

/// The snapshot of `transaction` must have come or be tentative. It was asked for after the transaction began.
pub fn count_snapshot_as_look(context: &Context, transaction: &Transaction) {
    let (services, asked_at) = (&context.services, context.transaction_time.get());
    let last = services.sequences.last_look.get();
    if asked_at > last.asked_at
        && !transaction.is_tentative()
        && let Some(version) = services.database.newest_schema_version()
    {
        services.sequences.last_look.set(Look { asked_at, schema_version: version.max(last.schema_version) });
    }
}

impl Services {
    /// Looks at the present while blocks are being drawn from, so that no statement has to. Never returns.
    pub async fn watch_for_recalls(&self) {
        loop {
            poll_fn(|task| self.sequences.is_look_due.poll(task)).await;
            // After a failure, the next statement looks for itself and gets the error.
            _ = look(self).await;
            self.sequences.is_look_due.lower();
        }
    }
}
