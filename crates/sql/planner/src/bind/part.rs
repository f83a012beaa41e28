//! Assignments to part of a column: an array's element, a composite's field or a member of a JSON document.

use parser::{Syntax, ast, refuse, required, unpack};
use types::{Coercion, Error, Function, NO_MODIFIER, Result, Type, code};

use super::Binder;
use super::operator::types_of;
use crate::plan::expression::{Expr, Op};

/// Bounds the recursion along a path.
const MOST_STEPS: usize = 100;

impl Binder<'_> {
    /// `whole`, with `new` in place of the part that `path` leads to. The caller makes the result fit its modifier.
    pub(super) fn with_part(&mut self, whole: Expr, path: &[ast::Node], new: Expr) -> Result<Expr> {
        let Some((step, rest)) = path.split_first() else { return self.part_of_type(new, whole.ty) };
        refuse([(path.len() > MOST_STEPS, "assigning to a part that lies so deep")])?;
        if let Syntax::String(name) = required(&step.node)? {
            return self.with_field(whole, &name.sval, rest, new);
        }
        let count = path.iter().take_while(|step| unpack!(step, AIndices).is_ok()).count();
        refuse([(count < path.len(), "assigning to part of an element")])?;
        let mut subscripts = Vec::new();
        for step in path {
            let step = unpack!(step, AIndices)?;
            refuse([(step.is_slice, "assigning to a slice")])?;
            let subscript = self.scalar("UPDATE", required(&step.uidx)?)?;
            subscripts.push(match (whole.ty, subscript.ty) {
                (Type::JSONB, Type::INT2 | Type::INT4) => subscript,
                (Type::JSONB, _) => self.coerce_argument(subscript, Type::TEXT, "a subscript")?,
                _ => self.coerce_argument(subscript, Type::INT4, "a subscript")?,
            });
        }
        let (name, part) = match whole.ty.element() {
            None if whole.ty == Type::JSONB => ("with member", Type::JSONB),
            Some(element) if element.array() == Some(whole.ty) => ("with element", element),
            _ => {
                let message =
                    format!("cannot subscript type {} because it does not support subscripting", whole.ty);
                return Err(Error::new(code::DATATYPE_MISMATCH, message));
            }
        };
        let arguments = Vec::from_iter([whole, self.part_of_type(new, part)?].into_iter().chain(subscripts));
        self.apply(Function::assignment(name, &types_of(&arguments)), arguments)
    }

    fn with_field(&mut self, whole: Expr, name: &str, rest: &[ast::Node], new: Expr) -> Result<Expr> {
        let Some(oid) = whole.ty.composite_id() else {
            let message =
                format!("cannot assign to field \"{name}\" of type {}, which is not composite", whole.ty);
            return Err(Error::new(code::DATATYPE_MISMATCH, message));
        };
        // Each field is read from a copy of the whole. One that an earlier assignment has built is taken apart
        // instead, or it would grow with every further one.
        let built =
            whole.arguments.first().filter(|it| matches!((&whole.op, &it.op), (Op::Cast(_), Op::Record(_))));
        let mut fields = self.fields(built.unwrap_or(&whole))?;
        let missing =
            || Error::new(code::UNDEFINED_COLUMN, format!("there is no field \"{name}\" to assign to"));
        let field = fields.iter_mut().find(|field| field.name == name).ok_or_else(missing)?;
        field.value = self.with_part(field.value.clone(), rest, new)?;
        let (names, values): (Vec<_>, _) = fields.into_iter().map(|field| (field.name, field.value)).unzip();
        // The cast from a bare record makes each field fit its length or precision.
        self.coerce(Expr::new(Op::Record(names.into()), values, Type::RECORD), Type::composite(oid))
    }

    fn part_of_type(&mut self, new: Expr, ty: Type) -> Result<Expr> {
        let message = format!("the assignment needs type {ty} but expression is of type {}", new.ty);
        self.try_coerce(new, ty, NO_MODIFIER, Coercion::Assignment)?
            .ok_or_else(|| Error::new(code::DATATYPE_MISMATCH, message))
    }
}
