//! The versions of a catalog share the objects that have not changed between them.

use std::any::Any;
use std::rc::Rc;

use super::Object;

impl Object {
    fn allocation(&self) -> Rc<dyn Any> {
        match self.clone() {
            Object::Schema(it) => it,
            Object::Table(it) => it,
            Object::View(it) => it,
            Object::Sequence(it) => it,
            Object::Type(it) => it,
            Object::Role(it) => it,
            Object::Database(it) => it,
            Object::Routine(it) => it,
            Object::Publication(it) => it,
        }
    }

    /// Whether its memory would stay in use if this handle were dropped.
    pub fn has_other_handles(&self) -> bool {
        Rc::strong_count(&self.allocation()) > 2
    }
}

/// A change of schema compares every object with its earlier self, so a shared one is not looked into.
impl PartialEq for Object {
    fn eq(&self, other: &Object) -> bool {
        fn same<T: PartialEq>(left: &Rc<T>, right: &Rc<T>) -> bool {
            Rc::ptr_eq(left, right) || left == right
        }
        match self {
            Object::Schema(left) => matches!(other, Object::Schema(right) if same(left, right)),
            Object::Table(left) => matches!(other, Object::Table(right) if same(left, right)),
            Object::View(left) => matches!(other, Object::View(right) if same(left, right)),
            Object::Sequence(left) => matches!(other, Object::Sequence(right) if same(left, right)),
            Object::Type(left) => matches!(other, Object::Type(right) if same(left, right)),
            Object::Role(left) => matches!(other, Object::Role(right) if same(left, right)),
            Object::Database(left) => matches!(other, Object::Database(right) if same(left, right)),
            Object::Routine(left) => matches!(other, Object::Routine(right) if same(left, right)),
            Object::Publication(left) => matches!(other, Object::Publication(right) if same(left, right)),
        }
    }
}
