//! The types and operators that come with an extension, and its overloads of PostgreSQL's own functions.
//!
//! Stored SQL notes each use of one. A dump must name its schema: without that, PostgreSQL would restore a comparison of
//! two `citext` values as one of `text`.

use catalog::{ExtensionPart, Meaning};
use parser::{Name, ast, required, unpack};
use types::{Error, Extension, Function, Result, Type, code};

use super::Binder;
use crate::plan::expression::{Expr, Op};

impl Binder<'_> {
    pub(super) fn extension_type(&self, name: Name, location: i32) -> Option<Type> {
        let ty = Type::of_extension(name.name)?;
        let extension = ty.extension().filter(|extension| self.reaches_extension(extension, name))?;
        self.note(location, || {
            Meaning::OfExtension(extension.into(), ExtensionPart::Named(name.name.into()))
        });
        Some(ty)
    }

    /// Whether the extension is installed in a schema where this name is looked for.
    fn reaches_extension(&self, extension: &str, name: Name) -> bool {
        self.catalog.extension(extension).is_some_and(|(home, _)| match name.schema {
            _ if self.is_resolved() => true,
            Some(schema) => schema == home.name,
            None => self.search_path.contains(&home.name),
        })
    }

    pub(super) fn resolve_operator(&self, name: &str, operands: &[Type]) -> Result<Function> {
        let function = Function::operator(name, operands)?;
        if Extension::overloading(&function).is_some_and(|it| self.catalog.extension(it).is_none()) {
            let message = format!("operator does not exist: {} {name} {}", operands[0], operands[1]);
            return Err(Error::new(code::UNDEFINED_FUNCTION, message));
        }
        Ok(function)
    }

    pub(super) fn note_extension_operator(
        &self,
        written: &ast::AExpr,
        symbol: &str,
        bound: &Expr,
    ) -> Result<()> {
        use ast::AExprKind::*;
        let Some(extension) = self.is_noting().then(|| extension_of(bound)).flatten() else { return Ok(()) };
        let part = match written.kind() {
            AexprOp | AexprLike | AexprIlike | AexprOpAny | AexprOpAll => {
                ExtensionPart::Operator(symbol.into())
            }
            AexprIn if required(&written.lexpr).is_ok_and(|it| unpack!(it, RowExpr).is_ok()) => {
                return Err(Error::unsupported("storing an IN of rows that have citext values"));
            }
            AexprIn => ExtensionPart::List(symbol.into()),
            // PostgreSQL's own dumps cannot name a schema in these either.
            AexprDistinct | AexprNotDistinct | AexprNullif => return Ok(()),
            _ => return Err(Error::unsupported("storing a BETWEEN or a SIMILAR TO of citext values")),
        };
        self.note(written.location, || Meaning::OfExtension(extension.into(), part));
        Ok(())
    }

    /// Likewise for an IN, an ANY or an ALL with a subquery.
    pub(super) fn note_extension_quantifier(&self, written: &ast::SubLink, symbol: &str, bound: &Expr) {
        if let Some(extension) = extension_of(bound) {
            self.note(written.location, || {
                Meaning::OfExtension(extension.into(), ExtensionPart::Operator(symbol.into()))
            });
        }
    }

    pub(super) fn note_extension_overload(&self, written: &ast::FuncCall, name: &str, bound: &Expr) {
        let extension =
            if matches!(name, "min" | "max") { scalar_extension(bound.ty) } else { extension_of(bound) };
        if let Some(extension) = extension {
            self.note(written.location, || {
                Meaning::OfExtension(extension.into(), ExtensionPart::Named(name.into()))
            });
        }
    }
}

/// Arrays of any type are compared by PostgreSQL's own operators.
fn scalar_extension(ty: Type) -> Option<&'static str> {
    ty.extension().filter(|_| ty.element().is_none())
}

fn extension_of(expr: &Expr) -> Option<&'static str> {
    match if let Op::Quantified { test, .. } = &expr.op { &**test } else { &expr.op } {
        Op::Call(function) => Extension::overloading(function),
        Op::And | Op::Or | Op::Not => expr.arguments.iter().find_map(extension_of),
        Op::Compare(_) => scalar_extension(expr.arguments[0].ty),
        _ => None,
    }
}
