//! `SECURITY DEFINER`, and a routine's `SET` clauses.
//!
//! Invariant: a session never keeps a routine's identity, however the call ends. It may end by unwinding, or by being
//! dropped, and the transaction need not fail with it: the statement may be run again, or a cursor may put its error off.

use std::rc::Rc;

use catalog::Routine;
use types::Result;

use crate::context::Context;
use crate::settings::{Identity, Settings};

/// A routine's settings are in force until this is dropped.
pub struct Imposed<'a> {
    routine: &'a Routine,
    context: &'a Context,
    /// What the session has afterwards.
    outer: Rc<Settings>,
    /// Tells a plain SET within the routine, which outlasts the routine's own SET clause.
    lasting_before: Rc<Settings>,
}

impl<'a> Imposed<'a> {
    /// `None` if the routine runs under its caller's settings.
    pub fn by(routine: &'a Routine, context: &'a Context) -> Result<Option<Imposed<'a>>> {
        if !routine.security_definer && routine.settings.is_empty() {
            return Ok(None);
        }
        let outer = context.settings().clone();
        let mut inner = Settings::clone(&outer);
        if routine.security_definer {
            let catalog = context.catalog();
            let owner = catalog.owner(routine.oid);
            let role = catalog.role(owner).filter(|_| owner != context.login);
            let name = role.map_or(&context.user, |role| &role.name);
            let identity = Identity { current: owner, ..outer.identity };
            inner.assume(identity, outer.session_user(), name, catalog.is_superuser(owner))?;
        }
        routine.settings.iter().try_for_each(|(name, value)| inner.set(name, value))?;
        context.state.borrow_mut().settings = Rc::new(inner);
        Ok(Some(Imposed {
            routine,
            context,
            outer,
            lasting_before: context.state.borrow().lasting_settings.clone(),
        }))
    }

    /// Ends a call that has succeeded. Whatever else the routine has set stays in force.
    pub fn lift(mut self) -> Result<()> {
        let (mut settings, outer) = (Settings::clone(&self.context.settings()), &self.outer);
        for (name, _) in &self.routine.settings {
            let lasting = &self.context.state.borrow().lasting_settings;
            let source =
                if lasting.get(name).ok() == self.lasting_before.get(name).ok() { outer } else { lasting };
            settings.impose(name, source.get(name).unwrap_or_default())?;
        }
        if self.routine.security_definer {
            let is_superuser = outer.get("is_superuser")? == "on";
            settings.assume(outer.identity, outer.session_user(), outer.role(), is_superuser)?;
        }
        self.outer = Rc::new(settings);
        Ok(())
    }
}

impl Drop for Imposed<'_> {
    fn drop(&mut self) {
        self.context.state.borrow_mut().settings = self.outer.clone();
    }
}
