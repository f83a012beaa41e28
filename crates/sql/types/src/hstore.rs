//! `hstore`, as far as it can be stored and turned into JSON. A value is held as the text that PostgreSQL prints.

use std::iter::Peekable;
use std::str::Chars;

use crate::{Error, Json, Result, Text, code};

/// An object whose members are strings or null.
pub(crate) fn parse(input: &str) -> Result<Json> {
    crate::large::check_size(input.len(), 8)?;
    let mut pairs = pairs(&mut input.chars().peekable())
        .ok_or_else(|| Error::new(code::SYNTAX_ERROR, "syntax error in hstore"))?;
    // Of two with one key, the first stays.
    pairs.reverse();
    Ok(Json::object(pairs))
}

pub(crate) fn canonical(input: &str) -> Result<String> {
    let quoted = |text: &str| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
    let pair = |(key, value): &(Text, Json)| match value {
        Json::String(value) => format!("{}=>{}", quoted(key), quoted(value)),
        _ => format!("{}=>NULL", quoted(key)),
    };
    let Json::Object(pairs) = &parse(input)? else { unreachable!("it is an object") };
    Ok(Vec::from_iter(governor::paced(pairs).map(pair)).join(", "))
}

fn pairs(rest: &mut Peekable<Chars>) -> Option<Vec<(Text, Json)>> {
    let mut pairs = Vec::new();
    while has_more(rest) {
        let (key, _) = word(rest, '=')?;
        (has_more(rest) && rest.next()? == '=' && rest.next()? == '>' && has_more(rest)).then_some(())?;
        pairs.push((
            key.into(),
            match word(rest, ',')? {
                (value, false) if value.eq_ignore_ascii_case("null") => Json::Null,
                (value, _) => Json::String(value.into()),
            },
        ));
        (!has_more(rest) || rest.next()? == ',').then_some(())?;
    }
    Some(pairs)
}

/// Passes over white space.
fn has_more(rest: &mut Peekable<Chars>) -> bool {
    while rest.next_if(char::is_ascii_whitespace).is_some() {}
    rest.peek().is_some()
}

/// And whether it was in quotes. Otherwise it stops at white space or at `end`.
fn word(rest: &mut Peekable<Chars>, end: char) -> Option<(String, bool)> {
    let (mut word, is_quoted) = (String::new(), rest.next_if_eq(&'"').is_some());
    while let Some(next) =
        rest.next_if(|&it| if is_quoted { it != '"' } else { it != end && !it.is_ascii_whitespace() })
    {
        governor::work(1);
        word.push(if next == '\\' { rest.next()? } else { next });
    }
    (if is_quoted { rest.next().is_some() } else { !word.is_empty() }).then_some((word, is_quoted))
}
