//! The types of the fields of anonymous records, which all have the one type `record`.
//!
//! Invariant: records are refused only where PostgreSQL would fail on comparing them, as it does if it comes to two
//! fields that differ in type. Where that depends on their values, an operator checks as it runs, and a sort goes ahead.

use std::rc::Rc;

use parser::refuse;
use types::{Result, Type, Value};

use super::Binder;
use super::declared::branches;
use crate::plan::expression::{Expr, Op};

/// What is known of the records that some expressions give.
#[derive(Clone, Default)]
pub enum Shapes {
    #[default]
    Unknown,
    /// Of their first fields, as far as those agree in type.
    Alike(Rc<[FieldShape]>),
    /// No earlier field keeps a comparison from two that differ.
    Mixed,
}

#[derive(Clone)]
pub struct FieldShape {
    ty: Type,
    shapes: Shapes,
    /// The value that it has in all the records, if that is known.
    constant: Option<Value>,
}

impl FieldShape {
    /// A bare NULL, which as a rule stands in a record that is filtered out, or told apart by another field.
    fn is_placeholder(&self) -> bool {
        self.ty == Type::TEXT && self.constant.as_ref().is_some_and(Value::is_null)
    }
}

impl Shapes {
    /// Whether they may have a field, at any depth of anonymous records, whose type `is_wanted`.
    pub(super) fn may_have(&self, is_wanted: &impl Fn(Type) -> bool) -> bool {
        let Shapes::Alike(fields) = self else { return true };
        governor::paced(fields.iter()).any(|field| match field.ty.element_or_self() {
            Type::RECORD => field.shapes.may_have(is_wanted),
            ty => is_wanted(ty),
        })
    }

    fn merge(self, other: Shapes) -> Shapes {
        governor::work(1);
        match (self, other) {
            (Shapes::Unknown, known) | (known, Shapes::Unknown) => known,
            (Shapes::Alike(own), Shapes::Alike(other)) if Rc::ptr_eq(&own, &other) => Shapes::Alike(own),
            (Shapes::Alike(own), Shapes::Alike(other)) => Shapes::merge_fields(&own, &other),
            _ => Shapes::Mixed,
        }
    }

    fn merge_fields(own: &[FieldShape], other: &[FieldShape]) -> Shapes {
        let pairs = own.iter().zip(other);
        let merge = |(own, other): (&FieldShape, &FieldShape)| FieldShape {
            ty: own.ty,
            shapes: own.shapes.clone().merge(other.shapes.clone()),
            constant: own.constant.clone().filter(|_| own.constant == other.constant),
        };
        let alike: Vec<_> = pairs.clone().take_while(|(own, other)| own.ty == other.ty).map(merge).collect();
        let next = own.get(alike.len()).zip(other.get(alike.len()));
        let differ = next.is_some_and(|(own, other)| !own.is_placeholder() && !other.is_placeholder());
        if differ && alike.iter().all(|field| field.constant.is_some()) {
            Shapes::Mixed
        } else {
            Shapes::of(alike)
        }
    }

    fn of(fields: Vec<FieldShape>) -> Shapes {
        match fields.iter().find(|field| field.constant.is_none()) {
            Some(FieldShape { shapes: Shapes::Mixed, .. }) => Shapes::Mixed,
            _ => Shapes::Alike(fields.into()),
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
            let shape = |ty| FieldShape { ty, shapes: Shapes::Unknown, constant: None };
            return Shapes::of(fields.iter().map(|field| shape(field.ty)).collect());
        }
        let shape = |field: &Expr| FieldShape {
            ty: if field.ty == Type::UNKNOWN { Type::TEXT } else { field.ty },
            shapes: self.shapes([field]),
            constant: field.as_constant().filter(|_| !field.ty.element_or_self().is_record()).cloned(),
        };
        match &value.op {
            Op::Record(_) => Shapes::of(value.arguments.iter().map(shape).collect()),
            Op::Case if takes_one_branch(value) => Shapes::Unknown,
            Op::Slot(slot) => self.slots[*slot].shapes.clone(),
            Op::Subquery(subquery) => self.shapes([&subquery.output]),
            Op::Array | Op::Subscript | Op::Slice | Op::Cast(_) | Op::SortKey(_) => {
                self.shapes(&value.arguments)
            }
            _ => self.shapes(branches(value)),
        }
    }

    /// For values that are sorted, grouped or matched.
    pub(super) fn require_one_shape<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Result<()> {
        refuse([(
            matches!(self.shapes(values), Shapes::Mixed),
            "comparing records whose columns differ in type",
        )])
    }
}

/// Whether a `CASE` decides alike for all rows.
fn takes_one_branch(case: &Expr) -> bool {
    let mut conditions = case.arguments.chunks_exact(2).map(|branch| &branch[0]);
    conditions.all(|condition| !condition.reads(|_| true) && !condition.is_volatile())
}
