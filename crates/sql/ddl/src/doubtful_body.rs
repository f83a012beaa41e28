//! Keeps a change of schema from giving another meaning to a body that may be a standard one, but is stored as a string.
//!
//! A standard body would keep its meaning, and one in quotes its names. Only its owner knows which is wanted.

use catalog::{Catalog, Object};
use context::settings::Settings;
use planner::bind::Binder;
use types::{Error, Result, code};

use super::Editor;

impl Editor<'_> {
    pub(super) fn keep_doubtful_bodies(&self, before: &Catalog) -> Result<()> {
        let objects = before.objects().chain(self.catalog.objects()).filter(|object| !object.is_shared());
        let changed = Vec::from_iter(objects.filter(|it| before.get(it.oid()) != self.catalog.get(it.oid())));
        let split = |path: &str| {
            let mut settings = Settings::clone(&self.context.settings());
            settings.impose("search_path", path).map(|()| settings.search_path())
        };
        for old in before
            .routines()
            .filter(|it| it.may_have_lost_its_standard_body() && self.unchecked_routine != Some(it.oid))
        {
            let may_name = |object: &&Object| match object {
                Object::Routine(it) => it.oid == old.oid || old.body.contains(&it.name),
                Object::Schema(_) => true,
                _ => {
                    old.body.contains(object.identity().2)
                        || old.foundations().into_iter().any(|it| it == object.oid())
                }
            };
            let Some(new) = self.catalog.routine(old.oid).filter(|_| governor::paced(&changed).any(may_name))
            else {
                continue;
            };
            let Some(was) = Binder::new(self.context, before).read_doubtful_body(old, split)? else {
                continue;
            };
            let is_harmless = match self.binder().read_doubtful_body(new, split)? {
                Some(is) => was.is_kept_by(&is),
                // What has been dropped is gone in both readings.
                None => !was.survives_in(&self.catalog),
            };
            if !is_harmless {
                let message = format!("this would change the meaning of {} {}", old.kind(), old.name);
                return Err(Error::new(code::DEPENDENT_OBJECTS_STILL_EXIST, message)
                    .with_detail(
                        "It was stored in a form that does not tell a standard body from one in quotes.",
                    )
                    .with_hint("After `ledgerline upgrade`, define it again with CREATE OR REPLACE."));
            }
        }
        Ok(())
    }
}
