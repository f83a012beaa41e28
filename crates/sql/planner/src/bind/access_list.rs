//! The type of the catalog's access lists, which stored SQL remembers.

use catalog::Meaning;
use types::Type;

use super::Binder;

impl Binder<'_> {
    /// The type of a system column or of `acldefault`, given its declared type. Stored SQL without
    /// [`Meaning::AccessItems`] reads an access list as `text[]`, whose values are the same.
    pub(super) fn type_from_catalog(&self, declared: Type) -> Type {
        if declared.element() != Some(Type::ACLITEM) {
            return declared;
        }
        let has_items = self.stored_references().iter().any(|it| it.meaning == Meaning::AccessItems);
        if self.is_lenient() || self.is_resolved() && !has_items {
            return Type::TEXT.array().expect("text has arrays");
        }
        self.note_anywhere(Meaning::AccessItems);
        declared
    }
}
