//! The functions and operators that follow a JSON path. After the document and the path, each function may be given
//! the path's variables, and whether to be silent about a document that does not suit it.

use super::function::{Call, Table};
use super::rows;
use crate::json_path::JsonPath;
use crate::{Error, Json, Result, Value, code};

pub(super) fn define(table: &mut Table) {
    table.scalar("@?(jsonb, jsonpath) bool", |all, call| exists(call, &without_variables(all), true));
    table.scalar("@@(jsonb, jsonpath) bool", |all, call| is_match(call, &without_variables(all), true));
    table.scalar("jsonb_path_exists(jsonb, jsonpath, jsonb?, bool?) bool", |all, call| {
        exists(call, all, is_silent(all))
    });
    table.scalar("jsonb_path_match(jsonb, jsonpath, jsonb?, bool?) bool", |all, call| {
        is_match(call, all, is_silent(all))
    });
    table.set("jsonb_path_query(jsonb, jsonpath, jsonb?, bool?) jsonb", |all, call| {
        rows(query(call, all)?.into_iter().map(Value::from))
    });
    table.scalar("jsonb_path_query_array(jsonb, jsonpath, jsonb?, bool?) jsonb", |all, call| {
        Ok(Json::Array(query(call, all)?).checked()?.into())
    });
    table.scalar("jsonb_path_query_first(jsonb, jsonpath, jsonb?, bool?) jsonb", |all, call| {
        Ok(query(call, all)?.into_iter().next().into())
    });
}

/// To an operator every variable is null, while a function that is given none fails for the lack of one.
fn without_variables(sides: &[Value]) -> [Value; 3] {
    [sides[0].clone(), sides[1].clone(), Value::Null]
}

fn is_silent(arguments: &[Value]) -> bool {
    arguments.get(3).is_some_and(Value::bool)
}

/// The items, and whether the search was cut short in silence.
fn find(call: &Call, arguments: &[Value], first_only: bool, is_silent: bool) -> Result<(Vec<Json>, bool)> {
    let none = Json::Object(Default::default());
    let variables = arguments.get(2).map_or(Some(&none), |given| given.non_null().map(Value::json));
    if variables.is_some_and(|variables| !matches!(variables, Json::Object(_))) {
        return Err(Error::invalid_parameter("\"vars\" argument is not an object"));
    }
    match arguments[1].text().parse::<JsonPath>()?.find(
        arguments[0].json(),
        variables,
        first_only,
        call.function.cases,
    )? {
        (_, Some(mismatch)) if !is_silent => Err(mismatch),
        (found, mismatch) => Ok((found, mismatch.is_some())),
    }
}

fn query(call: &Call, arguments: &[Value]) -> Result<Vec<Json>> {
    Ok(find(call, arguments, false, is_silent(arguments))?.0)
}

fn exists(call: &Call, arguments: &[Value], is_silent: bool) -> Result<Value> {
    let (found, is_cut_short) = find(call, arguments, true, is_silent)?;
    Ok((!is_cut_short).then_some(!found.is_empty()).into())
}

fn is_match(call: &Call, arguments: &[Value], is_silent: bool) -> Result<Value> {
    match find(call, arguments, false, is_silent)?.0[..] {
        [Json::Bool(truth)] => Ok(truth.into()),
        [Json::Null] => Ok(Value::Null),
        _ if is_silent => Ok(Value::Null),
        _ => Err(Error::new(code::SINGLETON_SQL_JSON_ITEM_REQUIRED, "single boolean result is expected")),
    }
}
