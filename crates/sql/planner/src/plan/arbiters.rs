//! Which partial indexes an upsert means, where that depends on its parameters.

use types::{Environment, Error, Result, Value, Volatility, code};

use super::expression::{Expr, Op};
use super::implication::follows;
use super::{OnConflict, Write};

impl OnConflict {
    /// With only those arbiters whose predicates follow from its open condition, under these `parameters`.
    pub fn settled(
        &self,
        write: &Write,
        parameters: &[Value],
        environment: &dyn Environment,
    ) -> Result<OnConflict> {
        let mut settled = self.clone();
        let mut fold = |part: &mut Expr| {
            let is_known = matches!(part.op, Op::Parameter(_))
                || matches!(part.op, Op::Cast(_) | Op::Call(_) | Op::Array | Op::SortKey(_))
                    && part.op.volatility() == Volatility::Immutable
                    && part.arguments.iter().all(|argument| argument.as_constant().is_some());
            if is_known && let Ok(value) = part.compute_with(&[], parameters, environment) {
                *part = Expr::constant(value, part.ty);
            }
        };
        let mut condition = std::mem::take(&mut settled.open_condition);
        condition.iter_mut().for_each(|conjunct| conjunct.rewrite(&mut fold));
        let is_implied = |needed: &Expr| follows(&condition, &needed.shifted(write.first));
        settled.arbiters.retain(|&index| write.layout.indexes[index].predicate.iter().all(is_implied));
        if settled.arbiters.is_empty() { Err(OnConflict::without_arbiter()) } else { Ok(settled) }
    }

    pub(crate) fn without_arbiter() -> Error {
        let message = "there is no unique or exclusion constraint matching the ON CONFLICT specification";
        Error::new(code::INVALID_COLUMN_REFERENCE, message)
    }
}
