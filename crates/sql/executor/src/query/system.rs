//! Reads the tables of `pg_catalog` and `information_schema`.

use std::rc::Rc;

use catalog::system::SystemTable;
use context::failure::Outcome;
use context::pace;
use planner::expression::{Expr, Slot};
use protocol::HashMap;
use types::Value;

use crate::Execution;

/// To seek some rows is to pass over all objects. So after so many times all rows are made, and are then found by hash.
const MOST_SEARCHES: u32 = 48;

/// What one run of a statement has of a table. Tools read one again for each row of another.
#[derive(Default)]
pub(crate) struct SystemRows {
    searches: u32,
    all: Option<Rc<Vec<Vec<Value>>>>,
    /// For some columns, the places of the rows that have each value.
    places: HashMap<usize, HashMap<Value, Vec<usize>>>,
}

impl Execution<'_> {
    /// It may leave out the rows that lack the value which is `sought` in some column.
    pub(crate) async fn system(
        &self,
        table: &SystemTable,
        first: Slot,
        sought: &Option<(usize, Expr)>,
    ) -> Outcome<()> {
        let sought = match sought {
            // The condition above meets the same error, if any row gets that far.
            Some((column, value)) => {
                self.attempt(value, Vec::new()).ok().and_then(Result::ok).map(|it| (*column, it))
            }
            None => None,
        };
        let (all, searches) = {
            let mut tables = self.system_rows.borrow_mut();
            let known = tables.entry(table.name).or_default();
            known.searches = known.searches.saturating_add(1);
            (known.all.clone(), known.searches)
        };
        let (rows, places) = match all {
            None if sought.is_some() && searches <= MOST_SEARCHES => {
                (self.make_system_rows(table, sought).await?, None)
            }
            _ => {
                let all = match all {
                    Some(all) => all,
                    None => self.make_system_rows(table, None).await?,
                };
                let mut tables = self.system_rows.borrow_mut();
                let known = tables.entry(table.name).or_default();
                known.all = Some(all.clone());
                let places = sought.map(|(column, value)| {
                    let by_value = known.places.entry(column).or_insert_with(|| places_by(column, &all));
                    by_value.get(&value).cloned().unwrap_or_default()
                });
                (all, places)
            }
        };
        for place in places.unwrap_or_else(|| (0..rows.len()).collect()) {
            pace(1);
            self.set_row(first, &rows[place]);
            self.emit().await;
        }
        Ok(())
    }

    async fn make_system_rows(
        &self,
        table: &SystemTable,
        sought: Option<(usize, Value)>,
    ) -> Outcome<Rc<Vec<Vec<Value>>>> {
        self.context.note_question_about_catalog();
        let catalog = self.first_catalog.clone().unwrap_or_else(|| self.context.catalog());
        let (time_left, needs_all) = (self.transaction.time_left(), self.program.nesting.asks_for_writers);
        Ok(Rc::new(
            Box::pin(introspection::rows(table, sought, self.context, catalog, time_left, needs_all)).await?,
        ))
    }
}

fn places_by(column: usize, rows: &[Vec<Value>]) -> HashMap<Value, Vec<usize>> {
    let mut places = HashMap::<_, Vec<_>>::default();
    governor::paced(rows)
        .enumerate()
        .for_each(|(place, row)| places.entry(row[column].clone()).or_default().push(place));
    places
}
