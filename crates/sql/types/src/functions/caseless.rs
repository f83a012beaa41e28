//! The functions and operators of the extension `citext`. Each is one of `text`'s, told to ignore case.

use super::function::{Call, Table};
use crate::{Function, Result, Type, Value};

pub(super) fn define(table: &mut Table) {
    table.scalar("regexp_match,regexp_split_to_array(citext, citext, text?) _text collated", |all, call| {
        on_text(call.function.name, &with_flags(all, 2), call)
    });
    for signature in [
        "regexp_matches(citext, citext, text?) _text collated",
        "regexp_split_to_table(citext, citext, text?) text collated",
    ] {
        table.set(signature, |all, call| {
            for_text(call.function.name, 3, call)?.rows(&with_flags(all, 2), call.environment)
        });
    }
    table.scalar("regexp_replace(citext, citext, text, text?) text collated", |all, call| {
        on_text("regexp_replace", &with_flags(all, 3), call)
    });
    table.scalar("replace(citext, citext, citext) text collated", |all, call| {
        on_text("regexp_replace", &[plain(&all[0]), escaped(&all[1]), plain(&all[2]), "gi".into()], call)
    });
    table.scalar("split_part(citext, citext, int4) text collated", |all, call| {
        let parts = on_text("regexp_split_to_array", &[plain(&all[0]), escaped(&all[1]), "i".into()], call)?;
        Ok(usize::try_from(all[2].int() - 1).ok().and_then(|place| parts.array().get(place).cloned()).into())
    });
    table.scalar("strpos(citext, citext) int4 collated", |all, call| {
        on_text("strpos", &[0, 1].map(|side| call.collation().letters().lower(all[side].text()).into()), call)
    });
    table.scalar("translate(citext, citext, text) text collated", |all, call| {
        let (letters, from) = (call.collation().letters(), all[1].text());
        let translate = |text, from: String| on_text("translate", &[text, from.into(), all[2].clone()], call);
        translate(translate(plain(&all[0]), letters.lower(from))?, letters.upper(from))
    });
}

fn for_text(name: &str, arguments: usize, call: &Call) -> Result<Function> {
    let mut function = Function::resolve(name, &vec![Type::TEXT; arguments])?;
    (function.collation, function.cases) = (call.function.collation, call.function.cases);
    Ok(function)
}

fn on_text(name: &str, arguments: &[Value], call: &Call) -> Result<Value> {
    for_text(name, arguments.len(), call)?.call(arguments, call.environment)
}

fn plain(text: &Value) -> Value {
    text.text().into()
}

/// The first `count` arguments, and then flags that ignore case unless the caller's own ask otherwise.
fn with_flags(all: &[Value], count: usize) -> Vec<Value> {
    let flags = format!("i{}", all.get(count).map_or("", Value::text));
    all[..count].iter().map(plain).chain([flags.into()]).collect()
}

/// The regular expression that matches just this text.
fn escaped(text: &Value) -> Value {
    let characters =
        text.text().chars().flat_map(|it| it.is_ascii_punctuation().then_some('\\').into_iter().chain([it]));
    String::from_iter(characters).into()
}
