//! `tsvector_update_trigger`, whose arguments are a column for the vector, a configuration, and columns of text.

use catalog::Rules;
use types::{Environment, Error, Result, Type, Value, code, to_text, vector_of_texts};

use super::trigger::Firing;

/// The visible columns of the new row. An update that sets none of the texts leaves the vector alone.
pub(super) fn fire(
    Firing { operation, trigger, old, new, .. }: Firing,
    environment: &dyn Environment,
) -> Result<Vec<Value>> {
    let (Some(row), [vector, configuration, texts @ ..]) = (new, &trigger.arguments[..]) else {
        unreachable!("CREATE TRIGGER refuses any other use")
    };
    // Version 8 took any column and any name, and its triggers go on working.
    let (table, is_strict) = (&operation.layout.table, trigger.rules != Rules::OfVersion8);
    let place_of = |name: &String, types: &[Type], must_fit: bool| {
        let place = table.place_of(name)?;
        if must_fit && !types.contains(&table.columns[place].ty) {
            return Err(Error::new(
                code::DATATYPE_MISMATCH,
                format!("column \"{name}\" is not of {} type", types[0]),
            ));
        }
        Ok(place)
    };
    let vector = place_of(vector, &[Type::TSVECTOR], true)?;
    if is_strict && parser::split_identifiers(configuration, '.').len() < 2 {
        let message = format!("text search configuration name \"{configuration}\" must be schema-qualified");
        return Err(Error::new(code::INVALID_PARAMETER_VALUE, message));
    }
    let places = texts.iter().map(|it| place_of(it, &[Type::TEXT, Type::VARCHAR, Type::CITEXT], is_strict));
    let (places, mut row) = (places.collect::<Result<Vec<_>>>()?, row.to_vec());
    if old.is_none() || places.iter().any(|place| operation.assigned.contains(place)) {
        let present = places.into_iter().filter(|&place| !row[place].is_null());
        let texts = present.map(|place| to_text(&row[place], table.columns[place].ty, environment));
        row[vector] = vector_of_texts(configuration, &texts.collect::<Result<Vec<_>>>()?, environment)?;
    }
    Ok(table.visible().map(|(place, _)| row[place].clone()).collect())
}
