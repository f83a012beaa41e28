//! All that a plan depends on besides its statement.

use std::rc::{Rc, Weak};

use catalog::{Catalog, Oid};

use super::Context;

/// What a plan depends on, besides its text. Any session with the same key may use the plan.
pub struct PlanCacheKey {
    catalog: Weak<Catalog>,
    settings: Rc<str>,
    /// A plan is also a permission, and a role may be dropped and its name reused.
    role: Oid,
}

impl PlanCacheKey {
    pub fn of(context: &Context) -> PlanCacheKey {
        let settings = context.settings().for_plans.clone();
        PlanCacheKey { catalog: Rc::downgrade(&context.catalog()), settings, role: context.role() }
    }

    /// Whether they are those of this session, under `catalog`.
    #[inline]
    pub fn hold(&self, catalog: &Rc<Catalog>, context: &Context) -> bool {
        self.catalog.as_ptr() == Rc::as_ptr(catalog)
            && self.settings == context.settings().for_plans
            && self.role == context.role()
            && !context.rights.are_reduced()
    }
}
