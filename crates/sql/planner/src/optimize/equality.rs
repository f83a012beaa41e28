//! Values that are equal and yet not the same, as `1.0` and `1.00` are, or two spellings of a `citext`.

use types::Type;

use crate::plan::expression::{Expr, Op, Slot};

/// Whether `condition` may keep one row and reject another whose `keys` are equal. It would split a group, and so must not
/// be tested before the groups are made.
pub(super) fn may_tell_equals_apart(condition: &Expr, keys: &[Slot]) -> bool {
    governor::work(1);
    let only_compares = match &condition.op {
        Op::Slot(slot) => return keys.contains(slot) && !has_one_form(condition.ty),
        Op::Compare(_) | Op::IsDistinct | Op::IsNull => true,
        Op::Quantified { test, .. } => matches!(**test, Op::Compare(_)),
        _ => false,
    };
    let mut others = condition.arguments.iter().filter(|it| !only_compares || it.as_slot().is_none());
    others.any(|it| may_tell_equals_apart(it, keys))
}

/// Whether equal values of the type are the same in every way. A type that is not listed counts as having several forms.
fn has_one_form(ty: Type) -> bool {
    const TYPES: [Type; 14] = [
        Type::BOOL,
        Type::INT2,
        Type::INT4,
        Type::INT8,
        Type::OID,
        Type::TEXT,
        Type::VARCHAR,
        Type::NAME,
        Type::BYTEA,
        Type::UUID,
        Type::DATE,
        Type::TIME,
        Type::TIMESTAMP,
        Type::TIMESTAMPTZ,
    ];
    TYPES.contains(&ty.element_or_self()) || ty.enumeration_id().is_some()
}
