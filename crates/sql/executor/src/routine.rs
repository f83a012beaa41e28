//! Runs the functions and procedures that users have written.
//!
//! Invariant: to the transaction, a call is part of the client's statement. It has that statement's snapshot and
//! limits, and when the statement is run again, so is the call, from its start.

mod activation;
mod arrays;
mod check_schema;
mod code;
mod dry_run;
pub(crate) mod exception;
mod fetch;
mod interpret;
mod lowered;
pub(crate) mod nesting;
mod query;
mod settings;
mod suspend;
mod transition;
pub(crate) mod trigger;
mod vector_trigger;

use std::rc::Rc;

use catalog::{Event, Object, Table, Timing, Trigger};
use context::failure::Outcome;
use context::suspension::Frame;
use governor::pinned;
use planner::bind::row_type;
use planner::plan::{Callee, OutputColumn};
use protocol::TableId;
use protocol::rarely;
use transaction::Isolation;
use types::{Error, Type, Value, code as sql_state};

use self::activation::{Activation, record};
pub use self::code::check_body;
use self::code::{Code, Source};
pub(super) use self::fetch::UnfinishedSet;
use self::settings::Imposed;
use self::trigger::Firing;
use crate::Execution;

/// Of calls within calls. PostgreSQL's stack runs out at about as many.
const MAX_CALL_DEPTH: usize = 1000;

impl Execution<'_> {
    /// The values that a call gives: one, unless the routine returns a set.
    pub(super) async fn call_routine(&self, callee: &Callee, arguments: &[Value]) -> Outcome<Vec<Value>> {
        let is_statement = callee.routine.is_procedure || callee.routine.oid == 0;

        let (Callee { routine, columns, collation }, resumed) =
            (callee, self.context.suspended.borrow_mut().pop_if(|_| is_statement));
        let routine =
            if let Some(Frame::Call { routine, .. }) = &resumed { &routine.clone() } else { routine };
        if routine.strict && arguments.iter().any(Value::is_null) {
            return Ok(Vec::from_iter((!routine.returns_set).then_some(Value::Null)));
        }
        if routine.oid != 0 && self.needs_newer_catalog([TableId(routine.oid)].into_iter()) {
            rarely(|| self.transaction.catch_up_with_sharers_of_rows()).await?;
        }
        let code = Code::of(routine, routine.oid, &self.context.catalog())?;
        if routine.security_definer {
            // It lends its owner's rights, so nothing that it writes may commit once it has been replaced or dropped.
            self.transaction.guard_schema(TableId(routine.oid));
        }
        use_definition(self.transaction, routine.oid);
        let mut activation = Activation::new(self, &code, columns.clone());
        activation.collation = *collation;
        activation.declare_parameters(arguments);
        if let Some(Frame::Call { variables, values, row_count, .. }) = resumed {
            (activation.variables, activation.values, activation.row_count) =
                (variables, values, row_count.into());
        }
        self.run_activation(activation).await
    }

    /// Under READ COMMITTED, whether the snapshot has moved past a change of one of these `definitions`. The client's
    /// statement must then be run again, since only that can take another catalog.
    fn needs_newer_catalog(&self, mut definitions: impl Iterator<Item = TableId>) -> bool {
        self.transaction.isolation() == Isolation::ReadCommitted
            && self.context.routines_may_change_schema.get()
            && definitions.any(|it| self.transaction.has_outrun_definition(it))
    }

    /// The visible columns of the row that a BEFORE trigger for each row returns, unless that is NULL.
    pub(super) async fn call_trigger(&self, firing: Firing<'_>) -> Outcome<Option<Vec<Value>>> {
        let (catalog, trigger, table) =
            (self.context.catalog(), firing.trigger, &firing.operation.layout.table);
        if trigger.function == catalog::Trigger::UPDATES_VECTOR {
            return Ok(Some(vector_trigger::fire(firing, self.context)?));
        }
        let routine = catalog.routine(trigger.function).expect("a trigger's function cannot be dropped");
        // Once the function has been replaced, no row may commit that has passed through the old one.
        self.transaction.guard_schema(TableId(routine.oid));
        let code = Code::of(routine, trigger.oid, &catalog)?;
        let fields =
            code.row_type.get_or_init(|| row_type(&Object::Table(table.clone())).unwrap_or_default());
        let decides = trigger.timing == Timing::Before && trigger.for_each_row;
        // The write tests the returned row against its domains, and knows which NULLs they excuse.
        let result = || match fields.iter().any(|field| field.domain.is_some()) {
            true => {
                fields.iter().map(|it| planner::plan::OutputColumn { domain: None, ..it.clone() }).collect()
            }
            false => fields.clone(),
        };
        let mut activation = Activation::new(self, &code, decides.then(result));
        let (event, rows) = (firing.operation.event, [firing.new, firing.old]);
        declare_trigger_variables(&mut activation, table, trigger, event, rows, fields);
        self.is_in_trigger.set(true);
        let results = self.run_activation(activation).await;
        self.is_in_trigger.set(false);
        Ok(match results?.pop() {
            Some(Value::Record(row)) => Some(row.iter().map(|field| field.value.clone()).collect()),
            _ => None,
        })
    }

    async fn run_activation(&self, mut activation: Activation<'_>) -> Outcome<Vec<Value>> {
        if self.lineage().count() > MAX_CALL_DEPTH {
            return Err(Error::new(sql_state::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded").into());
        }
        let code = activation.code;
        let imposed = Imposed::by(&code.routine, self.context)?;
        let _heeding = self.transaction.heeding();
        match &code.source {
            Source::Sql(statements) => pinned(|| activation.run_statements(statements)).await?,
            Source::PlPgSql(body) => pinned(|| activation.run_body(body)).await?,
        }
        imposed.map(Imposed::lift).transpose()?;
        Ok(activation.results)
    }
}

/// Under READ COMMITTED a statement may go on with a routine that has been replaced since, as in PostgreSQL.
pub(crate) fn use_definition(transaction: &transaction::Transaction, routine: catalog::Oid) {
    if routine != 0 && transaction.isolation() != Isolation::ReadCommitted {
        transaction.use_schema(TableId(routine));
    }
}

/// The variables that every trigger function has. [`declare_trigger_variables`] gives their values.
const TRIGGER_VARIABLES: [&str; 12] = [
    "new",
    "old",
    "tg_name",
    "tg_when",
    "tg_level",
    "tg_op",
    "tg_relid",
    "tg_relname",
    "tg_table_name",
    "tg_table_schema",
    "tg_nargs",
    "tg_argv",
];

fn declare_trigger_variables(
    activation: &mut Activation,
    table: &Table,
    trigger: &Trigger,
    event: Event,
    [new, old]: [Option<&[Value]>; 2],
    fields: &Rc<[OutputColumn]>,
) {
    let catalog = activation.caller.context.catalog();
    let (rows, others) = TRIGGER_VARIABLES.split_at(2);
    for (name, row) in rows.iter().zip([new, old]) {
        let row = row.map(|row| record(fields, table.visible().map(|(place, _)| row[place].clone())));
        activation.declare(name, Type::RECORD, row.into()).fields = Some(fields.clone());
    }
    if trigger.has_transition_tables() {
        let arrays = activation.caller.agenda.transitions.arrays(table.oid, event);
        for (name, rows) in trigger.transition_tables.iter().zip(arrays) {
            let variable = activation.declare("", Type::RECORD.array().unwrap_or(Type::ANYARRAY), rows);
            (variable.table_name, variable.fields) = (name.as_deref().map(Into::into), Some(fields.clone()));
        }
    }
    let arguments: Value = trigger.arguments.iter().map(String::as_str).collect();
    let values = [
        (Type::NAME, trigger.name.as_str().into()),
        (Type::TEXT, trigger.timing.word().into()),
        (Type::TEXT, if trigger.for_each_row { "ROW" } else { "STATEMENT" }.into()),
        (Type::TEXT, event.word().into()),
        (Type::OID, table.oid.into()),
        (Type::NAME, table.name.as_str().into()),
        (Type::NAME, table.name.as_str().into()),
        (Type::NAME, catalog.schema_name(table.schema).into()),
        (Type::INT4, (trigger.arguments.len() as i64).into()),
        (
            Type::TEXT.array().unwrap_or(Type::TEXT),
            (!trigger.arguments.is_empty()).then_some(arguments).into(),
        ),
    ];
    for (name, (ty, value)) in others.iter().zip(values) {
        activation.declare(name, ty, value).counts_from_zero = *name == "tg_argv";
    }
}
