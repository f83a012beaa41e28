//! `tsvector_update_trigger`, whose arguments are a column for the vector, a configuration, and columns of text.

use std::rc::Rc;

use catalog::{Catalog, Language, Routine, Trigger};
use types::{Type, quote_identifier, quote_literal};

use super::code::Code;
use super::trigger::Firing;

/// What a trigger runs. For the built-in function, that is a body written for its arguments.
pub(super) fn function_of(trigger: &Trigger, catalog: &Catalog) -> Rc<Routine> {
    let known = || Some(catalog.derived::<Code>(trigger.oid)?.routine.clone());
    catalog.routine(trigger.function).cloned().or_else(known).unwrap_or_else(|| {
        let (Trigger::UPDATES_VECTOR, [vector, configuration, texts @ ..]) =
            (trigger.function, &trigger.arguments[..])
        else {
            unreachable!("a trigger's function cannot be dropped")
        };
        let (vector, configuration) = (quote_identifier(vector), quote_literal(configuration));
        let texts = String::from_iter(texts.iter().map(|it| format!(", NEW.{}", quote_identifier(it))));
        let value = format!("pg_catalog.to_tsvector({configuration}, pg_catalog.concat_ws(' '{texts}))");
        let routine = Routine::new(
            "tsvector_update_trigger",
            Language::PlPgSql,
            format!("BEGIN NEW.{vector} := {value}; RETURN NEW; END"),
        );
        Rc::new(Routine { oid: trigger.oid, result: Type::TRIGGER, ..routine })
    })
}

/// Whether it is the built-in function, for an update that sets none of its texts.
pub(super) fn is_needless(Firing { operation, trigger, old, .. }: Firing) -> bool {
    let is_text =
        |&place: &usize| trigger.arguments[2..].contains(&operation.layout.table.columns[place].name);
    trigger.function == Trigger::UPDATES_VECTOR && old.is_some() && !operation.assigned.iter().any(is_text)
}
