//! The types of the fields of anonymous records, which all have the one type `record`.
//!
//! Invariant: records that are known to differ in shape are never compared, but by the UNION of a recursive query.
//! A comparison by an operator checks the
//! others as it runs.

use parser::refuse;
use types::{Result, Type};

use super::Binder;
use super::declared::branches;
use crate::plan::expression::{Expr, Op};

/// What is known of the records that some expressions give.
#[derive(Clone, Default, PartialEq)]
pub enum Shapes {
    #[default]
    Unknown,
    /// The type of each field, with its own shapes.
    Alike(std::rc::Rc<[(Type, Shapes)]>),
    Mixed,
}

impl Shapes {
    fn merge(self, other: Shapes) -> Shapes {
        governor::work(1);
        match (self, other) {
            (Shapes::Unknown, known) | (known, Shapes::Unknown) => known,
            (Shapes::Alike(own), Shapes::Alike(other)) if std::rc::Rc::ptr_eq(&own, &other) => {
                Shapes::Alike(own)
            }
            (Shapes::Alike(own), Shapes::Alike(other))
                if own.iter().map(|it| it.0).eq(other.iter().map(|it| it.0)) =>
            {
                Shapes::of(
                    own.iter().zip(&*other).map(|(own, other)| (own.0, own.1.clone().merge(other.1.clone()))),
                )
            }
            _ => Shapes::Mixed,
        }
    }

    fn of(fields: impl Iterator<Item = (Type, Shapes)>) -> Shapes {
        let settled = |(ty, shapes)| (if ty == Type::UNKNOWN { Type::TEXT } else { ty }, shapes);
        let fields: std::rc::Rc<[_]> = fields.map(settled).collect();
        if fields.iter().any(|field| field.1 == Shapes::Mixed) {
            Shapes::Mixed
        } else {
            Shapes::Alike(fields)
        }
    }
}

impl Binder<'_> {
    /// Of these records, or of those in these arrays.
    pub(super) fn shapes<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Shapes {
        let records = values.into_iter().filter(|value| value.ty.element_or_self().is_record());
        records.map(|value| self.shapes_of(value)).fold(Shapes::Unknown, Shapes::merge)
    }

    fn shapes_of(&self, value: &Expr) -> Shapes {
        governor::work(1);
        if let Some(fields) = self.declared_fields(value) {
            return Shapes::of(fields.iter().map(|field| (field.ty, Shapes::Unknown)));
        }
        match &value.op {
            Op::Record(_) => Shapes::of(value.arguments.iter().map(|field| (field.ty, self.shapes([field])))),
            Op::Slot(slot) => self.slots[*slot].shapes.clone(),
            Op::Subquery(subquery) => self.shapes([&subquery.output]),
            Op::Array | Op::Subscript | Op::Slice | Op::Cast(_) | Op::SortKey(_) => {
                self.shapes(&value.arguments)
            }
            _ => self.shapes(branches(value)),
        }
    }

    /// For values that are sorted, grouped or matched. PostgreSQL fails only if it comes to two fields that differ in type.
    pub(super) fn require_one_shape<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Result<()> {
        refuse([(self.shapes(values) == Shapes::Mixed, "comparing records whose columns differ in type")])
    }
}
