//! `SECURITY DEFINER`, and a routine's `SET` clauses.
//!
//! Invariant: a session never keeps a routine's identity, however the call ends. It may end by unwinding, or by being
//! dropped, and the transaction need not fail with it: the statement may be run again, or a cursor may put its error off.

use std::rc::Rc;

use catalog::Routine;
use context::settings::Settings;
use context::{Borrowed, Context};
use types::Result;

/// A routine's settings are in force until this is dropped.
pub struct Imposed<'a> {
    routine: &'a Routine,
    context: &'a Context,
    /// What the session has afterwards.
    outer: Rc<Settings>,
    _owner: Option<Borrowed<'a>>,
}

impl<'a> Imposed<'a> {
    /// `None` if the routine runs under its caller's settings.
    pub fn by(routine: &'a Routine, context: &'a Context) -> Result<Option<Imposed<'a>>> {
        if !routine.security_definer && routine.settings.is_empty() {
            return Ok(None);
        }
        let outer = context.settings().clone();
        let owner = routine.security_definer.then(|| context.act_as_owner_of(routine.oid)).transpose()?;
        let mut inner = Settings::clone(&context.settings());
        for (name, value) in &routine.settings {
            context.check_may_set(name, &context.catalog())?;
            inner.set(name, value)?;
            if !inner.imposed.contains(name) {
                inner.imposed.push(name.clone());
            }
        }
        context.state.borrow_mut().settings = Rc::new(inner);
        Ok(Some(Imposed { routine, context, outer, _owner: owner }))
    }

    /// Ends a call that has succeeded. Whatever else the routine has set stays in force.
    pub fn lift(mut self) -> Result<()> {
        let (mut settings, outer) = (Settings::clone(&self.context.settings()), &self.outer);
        for (name, _) in &self.routine.settings {
            let lasting = &self.context.state.borrow().lasting_settings;
            // A plain SET within the routine outlasts the routine's own SET clause.
            let source = if settings.imposed.contains(name) { outer } else { lasting };
            settings.impose(name, source.get(name).unwrap_or_default())?;
        }
        settings.imposed.retain(|name| outer.imposed.contains(name));
        self.outer = Rc::new(settings);
        Ok(())
    }
}

impl Drop for Imposed<'_> {
    fn drop(&mut self) {
        self.context.state.borrow_mut().settings = self.outer.clone();
    }
}
