//! Which collation an expression has, by the rules of PostgreSQL's manual, and where it has to be applied.
//!
//! Invariant: a plan never compares text by anything but its bytes. Whatever orders text under another collation
//! is given sort keys instead, so no operator, pushed-down filter or index has to know of collations.

use parser::{Name, ast};
use types::{Collation, Error, Result, Type, code};

use super::Binder;
use crate::plan::expression::{Expr, Op, Slot};

/// An expression's collation, and how strongly it has it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Derived {
    #[default]
    Default,
    /// From a column.
    Implicit(Collation),
    /// From columns that disagree. That is an error only if it is needed.
    Conflicting,
    /// From `COLLATE`. `None` is the database's.
    Explicit(Option<Collation>),
}

impl Derived {
    pub(super) fn of_column(collation: Option<Collation>) -> Derived {
        collation.map_or(Derived::Default, Derived::Implicit)
    }

    /// What a column that holds the values is declared with.
    pub(super) fn declared(self) -> Option<Collation> {
        match self {
            Derived::Implicit(collation) | Derived::Explicit(Some(collation)) => Some(collation),
            _ => None,
        }
    }

    /// As it is outside the query that computed the value.
    pub(super) fn weakened(self) -> Derived {
        if let Derived::Explicit(collation) = self { Derived::of_column(collation) } else { self }
    }

    fn merge(self, other: Derived) -> Result<Derived> {
        use Derived::*;
        Ok(match (self, other) {
            _ if self == other => self,
            (Explicit(_), Explicit(_)) => {
                return Err(Error::new(
                    code::COLLATION_MISMATCH,
                    "collation mismatch between explicit collations",
                ));
            }
            (explicit @ Explicit(_), _) | (_, explicit @ Explicit(_)) => explicit,
            (Default, stronger) | (stronger, Default) => stronger,
            _ => Conflicting,
        })
    }
}

/// What a COLLATE clause names for a value of this type. `None` is the database's.
pub fn collation_named(name: &[ast::Node], ty: Type) -> Result<Option<Collation>> {
    if !ty.is_collatable() && ty != Type::UNKNOWN {
        return Err(Error::new(
            code::DATATYPE_MISMATCH,
            format!("collations are not supported by type {ty}"),
        ));
    }
    match Name::from_nodes(name)?.name {
        "default" => Ok(None),
        name => Collation::named(name).map(Some),
    }
}

impl Binder<'_> {
    pub(super) fn derive(&self, expr: &Expr) -> Result<Derived> {
        governor::work(1);
        match &expr.op {
            _ if !has_text(expr.ty) && expr.ty != Type::UNKNOWN => Ok(Derived::Default),
            Op::Collate(collation) => Ok(Derived::Explicit(*collation)),
            Op::Slot(slot) => Ok(self.slots[*slot].collation),
            Op::Subquery(subquery) => Ok(self.derive(&subquery.output)?.weakened()),
            Op::Domain(test) if let Some(ty) = self.catalog.user_type(test.oid) => {
                Ok(Derived::of_column(ty.parts()[0].collation))
            }
            // The subject of a CASE is only compared, whereas that of NULLIF is also its last branch.
            Op::Let if expr.arguments[1].arguments.last().is_none_or(|last| last.op != Op::Operand) => {
                self.derive(&expr.arguments[1])
            }
            _ => self.derive_from(&expr.arguments),
        }
    }

    pub(super) fn derive_from<'e>(&self, inputs: impl IntoIterator<Item = &'e Expr>) -> Result<Derived> {
        inputs.into_iter().try_fold(Derived::Default, |known, input| known.merge(self.derive(input)?))
    }

    /// Gives a slot the collation of the expressions whose values it will hold.
    pub(super) fn derive_slot<'e>(
        &mut self,
        slot: Slot,
        inputs: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<()> {
        self.slots[slot].collation = self.derive_from(inputs)?.weakened();
        Ok(())
    }

    /// The collation under which an operation on these inputs is done.
    pub(super) fn collation_of<'e>(&self, inputs: impl IntoIterator<Item = &'e Expr>) -> Result<Collation> {
        match self.derive_from(inputs)? {
            Derived::Conflicting => {
                Err(Error::new(code::INDETERMINATE_COLLATION, "could not determine which collation to use")
                    .with_hint("Use the COLLATE clause to set the collation explicitly."))
            }
            derived => derived.declared().map_or_else(|| self.catalog.default_collation(), Ok),
        }
    }

    /// The collation by which these values are ordered, unless their bytes give the same order.
    pub(super) fn ordering_of(&self, values: &[Expr]) -> Result<Option<Collation>> {
        if !values.iter().any(|value| has_text(value.ty)) {
            return Ok(None);
        }
        Ok(self.collation_of(values)?.if_it_orders())
    }

    /// Values that are ordered among each other as these are under their collation.
    pub(super) fn sort_keys(&self, values: Vec<Expr>) -> Result<Vec<Expr>> {
        let collation = self.ordering_of(&values)?;
        Ok(values.into_iter().map(|value| self.fold(value.sort_key(collation))).collect())
    }

    pub(super) fn sort_key_of(&self, value: Expr) -> Result<Expr> {
        Ok(self.sort_keys(vec![value])?.remove(0))
    }
}

fn has_text(ty: Type) -> bool {
    ty.is_collatable() || ty.element_or_self().is_record()
}
