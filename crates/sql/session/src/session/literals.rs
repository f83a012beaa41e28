//! When a prepared statement's literals of dates and times are read.
//!
//! Invariant: as in PostgreSQL, they keep what they meant when it was prepared, `'now'` included, until one of its
//! tables or the search path changes. Then they are read anew.

use std::rc::Rc;

use catalog::Table;
use context::Context;
use context::failure::stoppable;
use context::settings::Settings;
use planner::bind;
use planner::plan::{Program, TimeLiterals};
use types::{Result, Type};

use super::statement::Statement;

/// The circumstances in which the literals were last read.
pub struct Literals {
    pub settings: Rc<Settings>,
    transaction_time: i64,
    tables: Vec<Rc<Table>>,
}

impl Literals {
    /// For a `program` that has just been planned. `None` if it has no such literals.
    pub fn of(program: &Program, context: &Context) -> Option<Rc<Literals>> {
        let (settings, transaction_time) = (context.settings().clone(), context.transaction_time.get());
        (program.time_literals != TimeLiterals::None).then(|| {
            Rc::new(Literals { settings, transaction_time, tables: tables_of(program).cloned().collect() })
        })
    }

    /// The plan under the session's catalog and other settings. `None` if the literals are due to be read anew.
    pub fn plan(
        &self,
        statement: &Statement,
        parameters: &[Type],
        context: &Context,
    ) -> Result<Option<Rc<Program>>> {
        if self.settings.search_path() != context.settings().search_path() {
            return Ok(None);
        }
        let mut settings = context.settings().clone();
        if !self.settings.read_literals_as(&settings) {
            settings = Rc::new(settings.for_literals_of(&self.settings)?);
        }
        let settings = std::mem::replace(&mut context.state.borrow_mut().settings, settings);
        let time = context.transaction_time.replace(self.transaction_time);
        let program = statement.plan(parameters, context).and_then(|program| match program.time_literals {
            TimeLiterals::Relative if time != self.transaction_time => {
                let query = statement.query().unwrap_or(&statement.syntax);
                stoppable(|| bind::compile_for_this_moment(query, parameters, context)).map(Rc::new)
            }
            _ => Ok(program),
        });
        context.transaction_time.set(time);
        context.state.borrow_mut().settings = settings;
        Ok(Some(program?).filter(|program| tables_of(program).eq(&self.tables)))
    }
}

fn tables_of(program: &Program) -> impl Iterator<Item = &Rc<Table>> {
    program.nesting.tables.iter().map(|layout| &layout.table)
}
