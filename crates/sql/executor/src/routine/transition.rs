//! Transition tables: the rows that a statement has changed, as its AFTER triggers can query them.

use std::cell::RefCell;

use catalog::{Event, Oid};
use planner::plan::OutputColumn;
use types::Value;

use super::activation::record;
use super::trigger::Operation;

#[derive(Default)]
pub(super) struct Transitions(RefCell<Vec<Transition>>);

struct Transition {
    of: (Oid, Event),
    fields: Vec<OutputColumn>,
    /// The old rows, and the new ones.
    rows: [Vec<Value>; 2],
    /// The same as arrays, which the calls of a trigger for each row share.
    arrays: Option<[Value; 2]>,
}

impl Transitions {
    /// Keeps a row's old and new values, if some trigger wants them.
    pub fn note(&self, operation: &Operation, sides: [&Option<Vec<Value>>; 2]) {
        let table = &operation.layout.table;
        if !table.triggers.iter().any(|it| it.has_transition_tables() && it.fires_on(operation.event, &[])) {
            return;
        }
        let (of, mut all) = ((table.oid, operation.event), self.0.borrow_mut());
        let place = all.iter().position(|it| it.of == of).unwrap_or_else(|| {
            let fields = table.visible().map(|(_, column)| OutputColumn::of(column)).collect();
            all.push(Transition { of, fields, rows: Default::default(), arrays: None });
            all.len() - 1
        });
        let Transition { fields, rows, arrays, .. } = &mut all[place];
        *arrays = None;
        for (rows, row) in rows.iter_mut().zip(sides) {
            rows.extend(
                row.as_ref().map(|row| record(fields, table.visible().map(|(place, _)| row[place].clone()))),
            );
        }
    }

    pub fn arrays(&self, table: Oid, event: Event) -> [Value; 2] {
        let mut all = self.0.borrow_mut();
        let Some(Transition { rows, arrays, .. }) = all.iter_mut().find(|it| it.of == (table, event)) else {
            return Default::default();
        };
        arrays.get_or_insert_with(|| rows.each_ref().map(|rows| rows.iter().cloned().collect())).clone()
    }

    /// Once the triggers for the statement have seen them. What a later cascade changes makes new tables.
    pub fn forget(&self, table: Oid, event: Event) {
        self.0.borrow_mut().retain(|it| it.of != (table, event));
    }
}
