//! A function in PL/pgSQL as one expression, if it only chooses what to return. It can then be [inlined](super::inline).

use catalog::Routine;
use parser::plpgsql::{self, Action, Block, Header, Sql, Statement};
use types::{Error, Result, Type};

use super::Binder;
use crate::plan::expression::{Expr, Op};

/// Deeper statements are left to the interpreter.
const MOST_NESTED: usize = 16;

impl Binder<'_> {
    /// `None` if the body has variables of its own, any statement but `IF` and `RETURN`, or a way to end without a value.
    pub(super) fn procedural_body(&mut self, routine: &Routine) -> Result<Option<Expr>> {
        let variables = routine.parameters.iter().map(|it| it.name.as_str()).collect();
        let header = Header {
            name: &routine.name,
            variables,
            returns_set: false,
            has_outputs: false,
            returns_void: false,
        };
        match self
            .returned_by_block(&plpgsql::parse(&super::source_of(routine), &header)?.block, routine.result)
        {
            Err(error) if error.is_refusal() => Ok(None),
            body => body.map(Some),
        }
    }

    fn returned_by_block(&mut self, block: &Block, ty: Type) -> Result<Expr> {
        // The value is converted once the body has ended, where no handler could catch a failure.
        let result = Returned { ty, may_convert: block.handlers.is_empty() };
        if !block.declarations.is_empty() {
            return Err(unfit());
        }
        let mut parts = vec![self.returned_by(&block.body, result, 0)?];
        if block.handlers.is_empty() {
            return Ok(parts.remove(0));
        }
        for handler in &block.handlers {
            parts.push(self.returned_by(&handler.body, Returned { may_convert: true, ..result }, 0)?);
        }
        Ok(Expr::new(Op::Catch(block.handlers.iter().map(|it| it.conditions.clone()).collect()), parts, ty))
    }

    fn returned_by(&mut self, statements: &[Statement], result: Returned, depth: usize) -> Result<Expr> {
        let (first, rest) = statements.split_first().filter(|_| depth < MOST_NESTED).ok_or_else(unfit)?;
        match &first.action {
            Action::Return(Some(value)) => {
                let value = self.sole_value(value)?;
                if !result.may_convert && value.ty != result.ty && value.as_constant().is_none() {
                    return Err(unfit());
                }
                let is_converted = value.ty != result.ty;
                let value = self.coerce_argument(value, result.ty, "a function")?;
                let may_be_caught = !result.may_convert && is_converted && value.as_constant().is_none();
                Ok(if may_be_caught { Expr::new(Op::Uncaught, vec![value], result.ty) } else { value })
            }
            Action::Choose { subject: None, branches, otherwise } => {
                let mut parts = Vec::new();
                for branch in branches {
                    let condition = self.sole_value(&branch.condition)?;
                    parts.push(self.coerce_argument(condition, Type::BOOL, "IF")?);
                    parts.push(self.returned_by(&branch.body, result, depth + 1)?);
                }
                // A CASE without an ELSE has none, and fails if it gets here.
                let otherwise = otherwise.as_deref().ok_or_else(unfit)?;
                parts.push(self.returned_by(
                    if otherwise.is_empty() { rest } else { otherwise },
                    result,
                    depth + 1,
                )?);
                Ok(Expr::new(Op::Case, parts, result.ty))
            }
            _ => Err(unfit()),
        }
    }

    fn sole_value(&mut self, sql: &Sql) -> Result<Expr> {
        self.only_output(&sql.syntax)?.ok_or_else(unfit)
    }
}

#[derive(Clone, Copy)]
struct Returned {
    ty: Type,
    may_convert: bool,
}

/// Nobody is shown it: the function is called instead.
fn unfit() -> Error {
    Error::unsupported("inlining this function")
}
