//! LIKE, SIMILAR TO and regular expressions.
//!
//! Regular expressions are translated for an engine that runs in linear time. It has no backreferences
//! or lookaround, which are refused.

use std::cell::RefCell;
use std::rc::Rc;

use regex_automata::meta::Regex;
use regex_automata::util::captures::Captures;
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input, MatchKind};
use regex_syntax::ast::{self, Ast};

use super::{check_size, count, rows};
use crate::function::Table;
use crate::{Error, Result, Value, code};

pub(super) fn define(table: &mut Table) {
    table.scalar("~~(T, text) bool | text bpchar", |sides, _| like(sides, false).map(Value::Bool));
    table.scalar("like(text, text) bool", |sides, _| like(sides, false).map(Value::Bool));
    table.scalar("~~*(T, text) bool | text bpchar", |sides, _| like(sides, true).map(Value::Bool));
    table.scalar("!~~(T, text) bool | text bpchar", |sides, _| Ok((!like(sides, false)?).into()));
    table.scalar("!~~*(T, text) bool | text bpchar", |sides, _| Ok((!like(sides, true)?).into()));
    table.scalar("like_escape(text, text) text", |all, _| {
        standard_escapes(all[0].text(), escape(all)?).map(Value::from)
    });
    table.scalar("similar_to_escape(text, text?) text", |all, _| {
        Ok(similar(all[0].text(), escape(all)?).into())
    });
    table.scalar("~(T, text) bool | text bpchar", |sides, _| is_match(sides, "").map(Value::Bool));
    table.scalar("~*(T, text) bool | text bpchar", |sides, _| is_match(sides, "i").map(Value::Bool));
    table.scalar("!~(T, text) bool | text bpchar", |sides, _| Ok((!is_match(sides, "")?).into()));
    table.scalar("!~*(T, text) bool | text bpchar", |sides, _| Ok((!is_match(sides, "i")?).into()));
    table.scalar("regexp_like(text, text, text?) bool", |all, _| {
        is_match(all, flags(all, 2)).map(Value::Bool)
    });
    table.scalar("regexp_count(text, text) int4", |all, _| Ok(count(matches(all, "g")?.len())));
    table.scalar("regexp_match(text, text, text?) _text", |all, _| {
        Ok(matches(all, flags(all, 2))?.first().map(|found| groups(all[0].text(), found)).into())
    });
    table.set("regexp_matches(text, text, text?) _text", |all, _| {
        rows(Vec::from_iter(matches(all, flags(all, 2))?.iter().map(|found| groups(all[0].text(), found))))
    });
    table.scalar("substring(text, text) text", |all, _| {
        Ok(matches(all, "")?.first().map(|found| groups(all[0].text(), found).array()[0].clone()).into())
    });
    table.scalar("regexp_substr(text, text) text", |all, _| {
        Ok(matches(all, "")?.first().map(|found| &all[0].text()[whole(found)]).into())
    });
    table.scalar("regexp_instr(text, text) int4", |all, _| {
        Ok(count(
            matches(all, "")?
                .first()
                .map_or(0, |found| all[0].text()[..whole(found).start].chars().count() + 1),
        ))
    });
    table.scalar("regexp_replace(text, text, text, text?) text", |all, _| replace(all).map(Value::from));
    table.scalar("regexp_split_to_array(text, text, text?) _text", |all, _| split(all).map(Value::from));
    table.set("regexp_split_to_table(text, text, text?) text", |all, _| rows(split(all)?));
}

/// Only the latest `%` ever needs to take more, so there is no recursion.
fn like(sides: &[Value], ignore_case: bool) -> Result<bool> {
    let (mut text, mut pattern) = (sides[0].text().chars(), sides[1].text().chars());
    let mut latest_percent = None;
    loop {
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

struct Compiled {
    pattern: String,
    flags: String,
    /// Finds where the first match starts.
    first: Regex,
    /// Finds where matches from there end.
    every: Regex,
    /// POSIX wants the longest of them, unless the first quantifier asks for the shortest.
    is_greedy: bool,
}

thread_local! {
    /// The latest patterns, newest last. When it is full, the oldest goes.
    static COMPILED: RefCell<Vec<Rc<Compiled>>> = const { RefCell::new(Vec::new()) };
}
const COMPILED_KEPT: usize = 32;

fn compile(pattern: &str, flags: &str) -> Result<Rc<Compiled>> {
    COMPILED.with_borrow_mut(|kept| {
        if let Some(known) = kept.iter().rfind(|known| known.pattern == pattern && known.flags == flags) {
            return Ok(known.clone());
        }
        let compiled = Rc::new(Compiled::new(pattern, flags)?);
        kept.drain(..(kept.len() + 1).saturating_sub(COMPILED_KEPT));
        kept.push(compiled.clone());
        Ok(compiled)
    })
}

impl Compiled {
    fn new(pattern: &str, flags: &str) -> Result<Compiled> {
        let mut syntax = syntax::Config::new().dot_matches_new_line(true);
        for flag in flags.chars() {
            syntax = match flag {
                'g' => syntax,
                'i' | 'c' => syntax.case_insensitive(flag == 'i'),
                'n' | 'm' | 's' => syntax.multi_line(flag != 's').dot_matches_new_line(flag == 's'),
                'x' => syntax.ignore_whitespace(true),
                'b' | 'e' | 'p' | 'q' | 't' | 'w' => {
                    return Err(Error::unsupported(format_args!("the flag \"{flag}\"")));
                }
                _ => {
                    return Err(Error::invalid_parameter(format!(
                        "invalid regular expression option: \"{flag}\""
                    )));
                }
            };
        }
        let translated = translate(pattern)?;
        let build = |kind| {
            let built = Regex::builder()
                .syntax(syntax)
                .configure(Regex::config().match_kind(kind))
                .build(&translated);
            built.map_err(|_| {
                Error::new(code::INVALID_REGULAR_EXPRESSION, format!("invalid regular expression: {pattern}"))
            })
        };
        let tree = ast::parse::ParserBuilder::new()
            .ignore_whitespace(flags.contains('x'))
            .build()
            .parse(&translated);
        Ok(Compiled {
            pattern: pattern.into(),
            flags: flags.into(),
            first: build(MatchKind::LeftmostFirst)?,
            every: build(MatchKind::All)?,
            is_greedy: tree.ok().and_then(|tree| is_greedy(&tree)).unwrap_or(true),
        })
    }

    fn find(&self, text: &str, from: usize) -> Option<Captures> {
        let mut captures = self.first.create_captures();
        self.first.search_captures(&Input::new(text).range(from..), &mut captures);
        let found = captures.get_match()?;
        let from_start = |end| Input::new(text).range(found.start()..end).anchored(Anchored::Yes);
        let end = self.every.search_half(&from_start(text.len()).earliest(!self.is_greedy))?.offset();
        if end != found.end() {
            self.every.search_captures(&from_start(end), &mut captures);
        }
        Some(captures)
    }
}

/// None if the expression has no choice of lengths.
fn is_greedy(tree: &Ast) -> Option<bool> {
    match tree {
        Ast::Alternation(_) => Some(true),
        Ast::Repetition(repeat) => match repeat.op.kind {
            ast::RepetitionKind::Range(ast::RepetitionRange::Exactly(_)) => is_greedy(&repeat.ast),
            _ => Some(repeat.greedy),
        },
        Ast::Group(group) => is_greedy(&group.ast),
        Ast::Concat(parts) => parts.asts.iter().find_map(is_greedy),
        _ => None,
    }
}

/// PostgreSQL's syntax in the engine's.
fn translate(pattern: &str) -> Result<String> {
    let (mut out, mut rest, mut in_class) = (String::new(), pattern, false);
    while let Some(character) = rest.chars().next() {
        let mut length = character.len_utf8();
        let next = rest[length..].chars().next();
        match (character, next) {
            ('\\', Some(escaped)) => {
                length += escaped.len_utf8();
                out += &translate_escape(escaped)?;
            }
            ('[', Some(':')) if in_class => {
                length = rest.find(":]").map_or(length, |end| end + 2);
                out += &rest[..length];
            }
            ('[' | '&' | '~', _) if in_class => out.extend(['\\', character]),
            ('[', _) => {
                length = ["[^]", "[]", "["]
                    .iter()
                    .find(|start| rest.starts_with(**start))
                    .map_or(1, |start| start.len());
                out += &rest[..length];
                in_class = true;
            }
            ('(', _) if !in_class && ["(?=", "(?!", "(?<"].iter().any(|start| rest.starts_with(start)) => {
                return Err(Error::unsupported("lookaround in a regular expression"));
            }
            ('{', _) if !next.is_some_and(|next| next.is_ascii_digit()) => out += "\\{",
            _ => {
                in_class &= character != ']';
                out.push(character);
            }
        }
        rest = &rest[length..];
    }
    Ok(out)
}

fn translate_escape(escaped: char) -> Result<String> {
    let class = |name| format!("[[:{}{name}:]]", if escaped.is_uppercase() { "^" } else { "" });
    Ok(match escaped {
        'd' | 'D' => class("digit"),
        's' | 'S' => class("space"),
        'w' | 'W' => class("word"),
        'y' => r"(?-u:\b)".into(),
        'Y' => r"(?-u:\B)".into(),
        'm' => r"(?-u:\b{start})".into(),
        'M' => r"(?-u:\b{end})".into(),
        'Z' => r"\z".into(),
        'b' => r"\x08".into(),
        'B' => r"\\".into(),
        '0'..='9' => return Err(Error::unsupported("a backreference in a regular expression")),
        'a'..='z' | 'A'..='Z' => format!("\\{escaped}"),
        _ => format!("\\x{{{:x}}}", u32::from(escaped)),
    })
}

fn flags(arguments: &[Value], index: usize) -> &str {
    arguments.get(index).map_or("", Value::text)
}

fn is_match(arguments: &[Value], flags: &str) -> Result<bool> {
    Ok(compile(arguments[1].text(), flags)?.first.is_match(arguments[0].text()))
}

/// The first match, or with the flag `g` all of them.
fn matches(arguments: &[Value], flags: &str) -> Result<Vec<Captures>> {
    let (text, compiled) = (arguments[0].text(), compile(arguments[1].text(), flags)?);
    let (mut all, mut from) = (Vec::new(), Some(0));
    while let Some(captures) = from.and_then(|from| compiled.find(text, from)) {
        let found = whole(&captures);
        let step =
            if found.is_empty() { text[found.end..].chars().next().map(char::len_utf8) } else { Some(0) };
        from = step.filter(|_| flags.contains('g')).map(|step| found.end + step);
        all.push(captures);
    }
    Ok(all)
}

fn whole(captures: &Captures) -> std::ops::Range<usize> {
    captures.get_match().expect("only matches are kept").range()
}

/// The groups, or the whole match if there are none.
fn groups(text: &str, captures: &Captures) -> Value {
    captures
        .iter()
        .skip(usize::from(captures.group_len() > 1))
        .map(|span| span.map(|span| &text[span.range()]))
        .collect()
}

fn replace(arguments: &[Value]) -> Result<String> {
    let (text, mut out, mut copied) = (arguments[0].text(), String::new(), 0);
    for captures in matches(arguments, flags(arguments, 3))? {
        out += &text[copied..whole(&captures).start];
        copied = whole(&captures).end;
        let mut template = arguments[2].text().chars().peekable();
        while let Some(character) = template.next() {
            match template.next_if(|next| character == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
                None | Some('\\') => out.push(character),
                Some(group) => {
                    let span = captures.get_group(group.to_digit(10).unwrap_or(0) as usize);
                    out += span.map_or("", |span| &text[span.range()]);
                }
            }
            check_size(1, out.len())?;
        }
    }
    Ok(out + &text[copied..])
}

/// An empty match at either end, or just after another match, does not split.
fn split(arguments: &[Value]) -> Result<Vec<Value>> {
    let (text, mut parts, mut start) = (arguments[0].text(), Vec::new(), 0);
    for found in matches(arguments, &format!("{}g", flags(arguments, 2)))?.iter().map(whole) {
        if found.end > start && found.start < text.len() {
            parts.push(text[start..found.start].into());
            start = found.end;
        }
    }
    parts.push(text[start..].into());
    Ok(parts)
}
