//! Tells a transaction which statement is running, and with what values, so that it can learn what follows.
//!
//! The first statement of a pipeline also shows it those behind it that have arrived. They only feed forecasts, so it
//! does no harm if they never run, or are read wrongly here.

use std::hash::BuildHasher;

use executor::predict::encode;
use planner::plan::Program;
use transaction::{Sender, Transaction};
use types::{Type, Value};

use super::{Call, Session};
use crate::Formats;

/// Later parameters of a pipeline are not looked at ahead.
const MOST_VALUES_AHEAD: usize = 64;

/// The statements that wait behind the running one.
#[derive(Default)]
pub(super) struct Upcoming {
    fingerprint: u64,
    parameters: Vec<Value>,
}

fn hash(parts: impl std::hash::Hash) -> u64 {
    foldhash::fast::FixedState::default().hash_one(parts)
}

impl Session {
    pub(super) fn predict_from_statement(
        &mut self,
        call: Call<'_>,
        is_alone: bool,
        (transaction, program): (&Transaction, &Program),
    ) {
        let upcoming = std::mem::take(&mut self.upcoming);
        // The same text is followed by COMMIT if it runs alone.
        let statement = hash((call.statement.fingerprint, is_alone, upcoming.fingerprint));
        let viewpoint =
            hash((self.context.database, self.context.role(), &*self.context.settings().for_plans));
        if program.without_deltas.is_some() && self.context.has_later_ordered_draw() {
            transaction.grouping().expect_draw();
        }
        let sender = if program.writes { Sender::Writer { viewpoint } } else { Sender::Reader { viewpoint } };
        transaction.predict_from_statement(statement, sender, |values| {
            upcoming.parameters.chunks(1).for_each(|value| encode(value, values));
            encode(call.parameters, values)
        });
    }

    /// Forgets what it has been [shown](Self::foresee), and returns whether the next Execute could use more of that.
    pub fn begin_foreseeing(&mut self) -> bool {
        self.upcoming = Upcoming::default();
        let is_first = !self.context.has_snapshot.get();
        if is_first {
            self.context.forget_later_draws();
        }
        is_first
    }

    /// A Bind is waiting behind the next Execute. If so is its Parse, that has the `text`. False if it has seen enough.
    pub fn foresee(
        &mut self,
        (name, text): (&str, Option<&str>),
        parameters: &[Option<&[u8]>],
        formats: &Formats,
    ) -> bool {
        let prepared = self.prepared.get(name).filter(|_| text.is_none());
        let known = prepared.and_then(|it| it.statement.as_ref()).map(|it| it.fingerprint);
        let plan = prepared.and_then(|it| it.statement.as_ref()?.current_plan(&it.parameters, &self.context));
        self.context.foresee_draws(plan.as_deref());
        let Upcoming { fingerprint, parameters: values } = &mut self.upcoming;
        *fingerprint = hash((*fingerprint, known, text));
        for (place, bytes) in parameters.iter().enumerate().take(MOST_VALUES_AHEAD - values.len()) {
            let ty = prepared.and_then(|it| it.parameters.get(place).copied()).unwrap_or(Type::UNKNOWN);
            values.push(bytes.and_then(|it| as_key(it, ty, formats.is_binary(place), &self.context)).into());
        }
        values.len() < MOST_VALUES_AHEAD
    }
}

/// A parameter, if it is of a kind that keys are made of, and cheap to read.
fn as_key(bytes: &[u8], ty: Type, is_binary: bool, context: &context::Context) -> Option<Value> {
    const LONGEST: usize = 64;
    let ty = match (ty, is_binary, bytes.len()) {
        (_, _, LONGEST..) => return None,
        (Type::UNKNOWN, true, 2) => Type::INT2,
        (Type::UNKNOWN, true, 4) => Type::INT4,
        (Type::UNKNOWN, true, 16) => Type::UUID,
        (Type::UNKNOWN, false, 36) => Type::UUID,
        (Type::UNKNOWN, ..) => Type::INT8,
        (Type::INT2 | Type::INT4 | Type::INT8 | Type::TEXT | Type::VARCHAR | Type::UUID, ..) => ty,
        _ => return None,
    };
    let read = || match is_binary {
        true => types::parse_binary(ty, bytes, context),
        false => types::parse_text(ty, types::utf8(bytes)?, context),
    };
    context::failure::stoppable(read).ok()
}
