//! When a prepared statement's literals of dates, times and enums are read.
//!
//! Invariant: as in PostgreSQL, they keep what they meant when it was prepared, `'now'` included, until one of its
//! tables or the search path changes. Then they are read anew.

use std::rc::Rc;

use catalog::Table;
use context::Context;
use context::failure::stoppable;
use context::settings::Settings;
use planner::bind;
use planner::plan::{Label, Program, TimeLiterals};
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
        labels: &[Label],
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
        let program = match labels {
            [] => statement.plan(parameters, context).and_then(|program| match program.time_literals {
                TimeLiterals::Relative if time != self.transaction_time => {
                    plan_once(statement, parameters, labels, context)
                }
                _ => Ok(program),
            }),
            _ => plan_once(statement, parameters, labels, context),
        };
        context.transaction_time.set(time);
        context.state.borrow_mut().settings = settings;
        Ok(Some(program?).filter(|program| tables_of(program).eq(&self.tables)))
    }
}

/// What a statement's literals of enums were last taken for. Until a member is renamed, any plan takes them for the same.
#[derive(PartialEq)]
pub struct Labels {
    read: Vec<Label>,
    tables: Vec<Rc<Table>>,
    search_path: Vec<String>,
}

impl Labels {
    /// `None` if `program` has no such literals.
    pub fn of(program: &Program, context: &Context) -> Option<Rc<Labels>> {
        (!program.labels.is_empty()).then(|| {
            let (read, tables) = (program.labels.clone(), tables_of(program).cloned().collect());
            Rc::new(Labels { read, tables, search_path: context.settings().search_path().to_vec() })
        })
    }

    /// Whether nothing has changed.
    pub fn are_those_of(&self, program: &Program) -> bool {
        self.read == program.labels
            && tables_of(program).map(Rc::as_ptr).eq(self.tables.iter().map(Rc::as_ptr))
    }

    /// A plan in which they keep their meaning. `None` if the `current` one will do, or if they are due to be read anew.
    pub fn plan(
        &self,
        current: Option<&Program>,
        context: &Context,
        plan_with: impl FnOnce(&[Label]) -> Result<Option<Rc<Program>>>,
    ) -> Option<Rc<Program>> {
        let is_due = self.search_path[..] != context.settings().search_path()[..];
        if is_due || current.is_some_and(|it| it.labels == self.read) {
            return None;
        }
        plan_with(&self.read).ok()?.filter(|program| tables_of(program).eq(&self.tables))
    }
}

/// A plan that is not kept, since other sessions read the literals otherwise.
pub fn plan_once(
    statement: &Statement,
    parameters: &[Type],
    labels: &[Label],
    context: &Context,
) -> Result<Rc<Program>> {
    let query = statement.query().unwrap_or(&statement.syntax);
    stoppable(|| bind::compile_for_this_moment(query, parameters, labels, context)).map(Rc::new)
}

fn tables_of(program: &Program) -> impl Iterator<Item = &Rc<Table>> {
    program.nesting.tables.iter().map(|layout| &layout.table)
}
