//! The columns and rows of a table that a consumer's publications let through.

use std::rc::Rc;

use catalog::{ColumnState, Excerpt, PublishedAction, Table};
use context::Context;
use planner::bind::Binder;
use planner::expression::Expr;
use types::{Result, Value};

use super::Row;

pub struct Sieve {
    source: Rc<Table>,
    excerpts: Vec<Option<Excerpt>>,
    /// The table without the columns that are not sent.
    pub shown: Rc<Table>,
    /// A row must pass one of them. `None` if all rows are sent.
    filters: Option<Vec<Expr>>,
}

impl Sieve {
    /// `excerpts` has an element for each publication that has a say.
    pub fn new(table: &Rc<Table>, excerpts: &[Option<&Excerpt>], context: &Context) -> Result<Sieve> {
        let mut shown = Table::clone(table);
        for (place, _) in table.visible() {
            match excerpts.iter().filter(|it| it.is_none_or(|it| it.shows(place))).count() {
                0 => shown.columns[place].state = ColumnState::Dropped,
                count => {
                    parser::refuse([(count < excerpts.len(), "having different column lists for one table")])?
                }
            }
        }
        let catalog = context.catalog();
        let binder = Binder::new(context, &catalog).unrestricted();
        let filters =
            excerpts.iter().map(|it| Some(binder.publication_filter(table, (*it)?.filter.as_ref()?)));
        let filters = filters.collect::<Option<Result<_>>>().transpose()?;
        Ok(Sieve {
            source: table.clone(),
            excerpts: excerpts.iter().map(|it| it.cloned()).collect(),
            shown: Rc::new(shown),
            filters,
        })
    }

    pub fn is_for(&self, table: &Rc<Table>, excerpts: &[Option<&Excerpt>]) -> bool {
        Rc::ptr_eq(&self.source, table)
            && self.excerpts.iter().map(Option::as_ref).eq(excerpts.iter().copied())
    }

    /// An update that takes a row across the filter is an insert or a delete to the consumer.
    pub fn pass<'r>(&self, row: Row<'r>, context: &Context) -> Result<Option<Row<'r>>> {
        let passes = |row: &[Value]| -> Result<bool> {
            let Some(filters) = &self.filters else { return Ok(true) };
            filters
                .iter()
                .try_fold(false, |any, test| Ok(any || test.compute(row, context)? == Value::Bool(true)))
        };
        Ok(match (row.old.map(passes).transpose()?, row.new.map(passes).transpose()?) {
            (Some(false), Some(true)) => Some(Row { old: None, action: PublishedAction::Insert, ..row }),
            (Some(true), Some(false)) => Some(Row { new: None, action: PublishedAction::Delete, ..row }),
            (old, new) => old.or(new).unwrap_or(false).then_some(row),
        })
    }
}
