//! LIKE, SIMILAR TO and regular expressions.

use std::ops::{Range, RangeInclusive};
use std::rc::Rc;

use super::function::{Call, Table};
use super::regex::{Compiled, compile};
use super::{count, rows};
use crate::collation::Letters;
use crate::large::check_length;
use crate::{Error, Result, Value, code};

pub(super) fn define(table: &mut Table) {
    table.scalar("~~(T, text) bool | text bpchar", |sides, _| like(sides, false).map(Value::Bool));
    table.scalar("like(text, text) bool", |sides, _| like(sides, false).map(Value::Bool));
    table.scalar("~~*(T, text) bool collated | text bpchar", |sides, call| {
        like_in_any_case(sides, call).map(Value::Bool)
    });
    table.scalar("!~~(T, text) bool | text bpchar", |sides, _| Ok((!like(sides, false)?).into()));
    table.scalar("!~~*(T, text) bool collated | text bpchar", |sides, call| {
        Ok((!like_in_any_case(sides, call)?).into())
    });
    table.scalar("like_escape(text, text) text", |all, _| {
        standard_escapes(all[0].text(), escape(all)?).map(Value::from)
    });
    table.scalar("similar_to_escape(text, text?) text", |all, _| {
        Ok(similar(all[0].text(), escape(all)?).into())
    });
    table.scalar("~(T, text) bool collated | text bpchar", |sides, call| {
        is_match(call, sides, "").map(Value::Bool)
    });
    table.scalar("~*(T, text) bool collated | text bpchar", |sides, call| {
        is_match(call, sides, "i").map(Value::Bool)
    });
    table.scalar("!~(T, text) bool collated | text bpchar", |sides, call| {
        Ok((!is_match(call, sides, "")?).into())
    });
    table.scalar("!~*(T, text) bool collated | text bpchar", |sides, call| {
        Ok((!is_match(call, sides, "i")?).into())
    });
    table.scalar("~~,~~*,!~~,!~~*(citext, T) bool collated | citext text", |sides, call| {
        Ok((like_in_any_case(sides, call)? != call.function.name.starts_with('!')).into())
    });
    table.scalar("~,~*,!~,!~*(citext, T) bool collated | citext text", |sides, call| {
        Ok((is_match(call, sides, "i")? != call.function.name.starts_with('!')).into())
    });
    table.scalar("regexp_like(text, text, text?) bool collated", |all, call| {
        is_match(call, all, single(flags(all, 2))?).map(Value::Bool)
    });
    table.scalar("regexp_count(text, text, int4?, text?) int4 collated", |all, call| {
        Ok(count(matches_from(call, all, all.get(2), &every(flags(all, 3))?)?.len()))
    });
    table.scalar("regexp_match(text, text, text?) _text collated", |all, call| {
        Ok(groups(call, all, single(flags(all, 2))?)?.pop().into())
    });
    table.set("regexp_matches(text, text, text?) _text collated", |all, call| {
        rows(groups(call, all, flags(all, 2))?)
    });
    table.scalar("substring(text, text) text collated", |all, call| {
        Ok(groups(call, all, "")?.first().map(|groups| groups.array()[0].clone()).into())
    });
    table
        .scalar("substring(text, text, text) text", |_, _| Err(Error::unsupported("SUBSTRING with SIMILAR")));
    table.scalar("regexp_substr(text, text, int4?, int4?, text?, int4?) text collated", |all, call| {
        Ok(chosen_group(call, all, 4)?.map(|found| &all[0].text()[found]).into())
    });
    table.scalar("regexp_instr(text, text, int4?, int4?, int4?, text?, int4?) int4 collated", |all, call| {
        let side = number(all.get(4), "endoption", 0..=1)?;
        let position =
            |found: Range<usize>| all[0].text()[..[found.start, found.end][side]].chars().count() + 1;
        Ok(count(chosen_group(call, all, 5)?.map_or(0, position)))
    });
    table.scalar("regexp_replace(text, text, text, text?) text collated", |all, call| {
        replace(call, all, flags(all, 3), matches(call, all, flags(all, 3))?)
    });
    table.scalar("regexp_replace(text, text, text, int4, int4?, text?) text collated", |all, call| {
        let found = matches_from(call, all, all.get(3), &format!("{}g", flags(all, 5)))?;
        match all.get(4).map_or(Ok(1), |ordinal| number(Some(ordinal), "n", 0..=i64::MAX))? {
            0 => replace(call, all, flags(all, 5), found),
            ordinal => {
                replace(call, all, flags(all, 5), found.into_iter().skip(ordinal - 1).take(1).collect())
            }
        }
    });
    table.scalar("regexp_split_to_array(text, text, text?) _text collated", |all, call| {
        split(call, all).map(Value::from)
    });
    table.set("regexp_split_to_table(text, text, text?) text collated", |all, call| rows(split(call, all)?));
}

fn like_in_any_case(sides: &[Value], call: &Call) -> Result<bool> {
    match call.collation().letters() {
        Letters::Ascii => like(sides, true),
        Letters::Unicode if sides.iter().all(|side| side.text().is_ascii()) => like(sides, true),
        letters => like(&[0, 1].map(|side| letters.lower(sides[side].text()).into()), false),
    }
}

/// The pattern in the second argument, for the text in the first. Unicode's classes make large automata, and change
/// nothing where every character that is not ASCII is no letter, digit or space to them either.
fn compile_for(call: &Call, arguments: &[Value], flags: &str) -> Result<Rc<Compiled>> {
    let (text, pattern) = (arguments[0].text(), arguments[1].text());
    let is_plain =
        |text: &str| text.chars().all(|it| it.is_ascii() || !it.is_alphanumeric() && !it.is_whitespace());
    let letters = match call.collation().letters() {
        Letters::Unicode if text.is_ascii() && pattern.is_ascii() => Letters::Ascii,
        _ if !pattern.contains("[:") && is_plain(text) && is_plain(pattern) => Letters::Ascii,
        letters => letters,
    };
    compile(pattern, flags, letters, call.function.cases)
}

/// Only the latest `%` ever needs to take more, so there is no recursion.
fn like(sides: &[Value], ignore_case: bool) -> Result<bool> {
    let (mut text, mut pattern) = (sides[0].text().chars(), sides[1].text().chars());
    let mut latest_percent = None;
    loop {
        governor::work(1);
        let same =
            |wanted: char, found: char| wanted == found || ignore_case && wanted.eq_ignore_ascii_case(&found);
        let matched = match (pattern.next(), text.clone().next()) {
            (Some('%'), _) => {
                latest_percent = Some((text.clone(), pattern.clone()));
                continue;
            }
            (wanted, None) => return Ok(wanted.is_none()),
            (None, _) => false,
            (Some('_'), _) => true,
            (Some('\\'), Some(found)) => same(pattern.next().ok_or_else(dangling_escape)?, found),
            (Some(wanted), Some(found)) => same(wanted, found),
        };
        if matched {
            text.next();
        } else if let Some((taken, after)) = &mut latest_percent {
            taken.next();
            (text, pattern) = (taken.clone(), after.clone());
        } else {
            return Ok(false);
        }
    }
}

fn dangling_escape() -> Error {
    Error::new(code::INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character")
}

fn escape(arguments: &[Value]) -> Result<Option<char>> {
    let mut characters = arguments.get(1).map_or("\\", Value::text).chars();
    match (characters.next(), characters.next()) {
        (escape, None) => Ok(escape),
        _ => Err(Error::new(code::INVALID_ESCAPE_SEQUENCE, "invalid escape string")),
    }
}

/// Rewrites a LIKE pattern to use backslash as its escape.
fn standard_escapes(pattern: &str, escape: Option<char>) -> Result<String> {
    let (mut out, mut characters) = (String::new(), pattern.chars());
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => {
                out.extend(['\\', characters.next().ok_or_else(dangling_escape)?])
            }
            '\\' => out += "\\\\",
            _ => out.push(character),
        }
    }
    Ok(out)
}

/// Rewrites a SIMILAR TO pattern as a regular expression.
fn similar(pattern: &str, escape: Option<char>) -> String {
    let (mut out, mut characters, mut in_class) = (String::from("^(?:"), pattern.chars(), false);
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => {
                out.extend(characters.next().into_iter().flat_map(|next| ['\\', next]))
            }
            '\\' => out += "\\\\",
            '%' if !in_class => out += ".*",
            '_' if !in_class => out.push('.'),
            '(' if !in_class => out += "(?:",
            '.' | '^' | '$' if !in_class => out.extend(['\\', character]),
            _ => {
                in_class = character == '[' || in_class && character != ']';
                out.push(character);
            }
        }
    }
    out + ")$"
}

fn flags(arguments: &[Value], index: usize) -> &str {
    arguments.get(index).map_or("", Value::text)
}

fn single(flags: &str) -> Result<&str> {
    let global = || Error::invalid_parameter("this function does not support the \"global\" option");
    Some(flags).filter(|flags| !flags.contains('g')).ok_or_else(global)
}

fn is_match(call: &Call, arguments: &[Value], flags: &str) -> Result<bool> {
    compile_for(call, arguments, flags)?.is_match(arguments[0].text())
}

/// The flags for finding every match, from those of a function that decides for itself how many it needs.
fn every(flags: &str) -> Result<String> {
    Ok(format!("{}g", single(flags)?))
}

/// An optional argument, whose default is the least that is allowed.
fn number(given: Option<&Value>, name: &str, allowed: RangeInclusive<i64>) -> Result<usize> {
    match given.map_or(*allowed.start(), Value::int) {
        number if allowed.contains(&number) => Ok(number as usize),
        number => Err(Error::invalid_parameter(format!("invalid value for parameter \"{name}\": {number}"))),
    }
}

/// The third and fourth arguments say where to start and which match to take. That after the flags picks a group.
fn chosen_group(call: &Call, all: &[Value], flags_place: usize) -> Result<Option<Range<usize>>> {
    let ordinal = number(all.get(3), "n", 1..=i64::MAX)?;
    let group = number(all.get(flags_place + 1), "subexpr", 0..=i64::MAX)?;
    let flags =
        if ordinal == 1 { single(flags(all, flags_place))?.into() } else { every(flags(all, flags_place))? };
    let Some(found) = matches_from(call, all, all.get(2), &flags)?.into_iter().nth(ordinal - 1) else {
        return Ok(None);
    };
    if group == 0 {
        return Ok(Some(found));
    }
    // The whole match stands in for the first group of a pattern that has none.
    let spans = compile_for(call, all, &flags)?.groups(all[0].text(), found)?;
    Ok(spans[usize::from(spans.len() > 1)..].get(group - 1).cloned().flatten())
}

/// The first match, or with the flag `g` all of them.
fn matches(call: &Call, arguments: &[Value], flags: &str) -> Result<Vec<Range<usize>>> {
    matches_from(call, arguments, None, flags)
}

/// `start` counts characters from 1.
fn matches_from(
    call: &Call,
    arguments: &[Value],
    start: Option<&Value>,
    flags: &str,
) -> Result<Vec<Range<usize>>> {
    let skipped = number(start, "start", 1..=i64::MAX)? - 1;
    let (text, compiled) = (arguments[0].text(), compile_for(call, arguments, flags)?);
    let (mut all, mut from) =
        (Vec::new(), text.char_indices().map(|at| at.0).chain([text.len()]).nth(skipped));
    while let Some(found) = from.map_or(Ok(None), |from| compiled.find(text, from))? {
        let step =
            if found.is_empty() { text[found.end..].chars().next().map(char::len_utf8) } else { Some(0) };
        from = step.filter(|_| flags.contains('g')).map(|step| found.end + step);
        all.push(found);
    }
    Ok(all)
}

/// For each match its groups, or the whole of it if there are none.
fn groups(call: &Call, arguments: &[Value], flags: &str) -> Result<Vec<Value>> {
    let (text, compiled) = (arguments[0].text(), compile_for(call, arguments, flags)?);
    let groups = |found| {
        let spans = compiled.groups(text, found)?;
        let shown = &spans[usize::from(spans.len() > 1)..];
        Ok(shown.iter().map(|span| span.clone().map(|span| &text[span])).collect())
    };
    matches(call, arguments, flags)?.into_iter().map(groups).collect()
}

fn replace(call: &Call, arguments: &[Value], flags: &str, matches: Vec<Range<usize>>) -> Result<Value> {
    let (text, mut out, mut copied) = (arguments[0].text(), String::new(), 0);
    let compiled = compile_for(call, arguments, flags)?;
    for found in matches {
        out += &text[copied..found.start];
        copied = found.end;
        let mut spans = Vec::new();
        let mut template = arguments[2].text().chars().peekable();
        while let Some(character) = template.next() {
            match template.next_if(|next| character == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
                None | Some('\\') => out.push(character),
                Some('&') => out += &text[found.clone()],
                Some(group) => {
                    if spans.is_empty() {
                        spans = compiled.groups(text, found.clone())?;
                    }
                    let span = spans.get(group as usize - '0' as usize).cloned().flatten();
                    out += span.map_or("", |span| &text[span]);
                }
            }
            governor::work(1);
            check_length(out.len())?;
        }
    }
    Ok((out + &text[copied..]).into())
}

/// An empty match at either end, or just after another match, does not split.
fn split(call: &Call, arguments: &[Value]) -> Result<Vec<Value>> {
    let (text, mut parts, mut start) = (arguments[0].text(), Vec::new(), 0);
    for found in governor::paced(matches(call, arguments, &every(flags(arguments, 2))?)?) {
        if found.end > start && found.start < text.len() {
            parts.push(text[start..found.start].into());
            start = found.end;
        }
    }
    parts.push(text[start..].into());
    Ok(parts)
}
