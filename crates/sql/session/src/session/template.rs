//! Lets statements that differ only in their literals and comments share a plan, for clients that never prepare.
//! Many frameworks name the request in a comment on each statement.
//!
//! Invariant: a template is used only where a parameter means what the literal did. Anything doubtful
//! is left in the text, and if the template fails in any way the statement is run as it was written.

use std::sync::LazyLock;

use context::failure::{Outcome, stoppable};
use planner::plan::Program;
use types::{Type, Value};

use super::single_read::SinglePlan;
use super::statement::Script;
use super::{Prepared, Session, Status};

/// A longer list is worth planning for: it is sorted once, and then bisected.
const MOST_LITERALS: usize = 64;

/// What stands for each literal.
static PARAMETERS: LazyLock<[String; MOST_LITERALS]> =
    LazyLock::new(|| std::array::from_fn(|place| format!("${} ", place + 1)));

/// After these words a number may be a column's position, or matter to the plan. So literals are left alone from
/// there to the end of the subquery, or to its `WHERE`.
const KEEPING_WORDS: [&str; 4] = ["order", "group", "distinct", "limit"];
const FIRST_WORDS: [&str; 5] = ["select", "insert", "update", "delete", "with"];

/// A longer text has too many literals, or literals so long that reading them needs the governor.
const LONGEST_TEXT: usize = 256 << 10;

#[derive(Default)]
struct Template<'a> {
    text: String,
    types: Vec<Type>,
    literals: Vec<&'a str>,
}

impl Session {
    /// The statement with parameters for its literals, and their values.
    pub(super) async fn as_template(
        &mut self,
        text: &str,
    ) -> Outcome<Option<(Script, Prepared, Vec<Value>)>> {
        let engine = self.engine.clone();
        let usable = |template: &Template| self.status != Status::Failed && !engine.is_unfit(&template.text);
        let Some(Template { text, types, literals }) = Template::of(text).filter(usable) else {
            return Ok(None);
        };
        let Ok(script) = engine.parse(&text) else {
            engine.note_unfit(text);
            return Ok(None);
        };
        self.check_may_grow()?;
        self.begin();
        self.begin_tentatively(&script[0], &types).await?;
        match self.context.has_snapshot.get() {
            // Its rights are looked at when it runs.
            true => self.preview_catalog().await?,
            false => self.load_catalog().await?,
        };
        let Some(program) =
            script[0].plan(&types, &self.context).ok().filter(|program| !program.needs_literals)
        else {
            engine.note_unfit(text);
            return Ok(None);
        };
        let values = self.read_literals(&literals, &program.parameters)?;
        let prepared = Prepared { literal_types: program.parameters.clone(), ..Prepared::new(None, types) };
        Ok(values.map(|values| (script, prepared, values)))
    }

    /// The plan and the parameters of `text`, if it is a query that this thread has run, and needs no transaction.
    pub(super) fn text_as_single_read(&self, text: &str) -> Option<(SinglePlan, Vec<Value>)> {
        if !self.may_read_singly() || !first_word(text)?.eq_ignore_ascii_case("select") {
            return None;
        }
        let template = Template::of(text).filter(|template| !self.engine.is_unfit(&template.text));
        let (text, types, literals) = match &template {
            Some(Template { text, types, literals }) => (&text[..], &types[..], &literals[..]),
            None => (text, &[][..], &[][..]),
        };
        let [statement] = &*self.engine.parsed(text)? else { return None };
        let plan = self.begin_single_read(statement, types)?;
        let Program { needs_literals, parameters, .. } = &*plan.program;
        if *needs_literals && template.is_some() || parameters.len() != literals.len() {
            return None;
        }
        let values = self.read_literals(literals, parameters).ok()??;
        Some((plan, values))
    }

    /// `None` if some literal is not of its type.
    fn read_literals(&self, literals: &[&str], types: &[Type]) -> types::Result<Option<Vec<Value>>> {
        let value = |(literal, &ty): (&&str, &Type)| match literal.contains('\'') {
            true => types::parse_text(ty, &literal.replace("''", "'"), &*self.context).ok(),
            false => types::parse_text(ty, literal, &*self.context).ok(),
        };
        stoppable(|| Ok(literals.iter().zip(types).map(value).collect()))
    }
}

impl Template<'_> {
    /// `None` unless `text` is one query or write with some comments or literals, all of them plain.
    fn of(text: &str) -> Option<Template<'_>> {
        let is_any = |words: &[&str], word: &str| words.iter().any(|known| known.eq_ignore_ascii_case(word));
        let text = text.trim_start().trim_end_matches([' ', '\n', ';']);
        let bytes = text.as_bytes();
        if !is_any(&FIRST_WORDS, first_word(text)?) {
            return None;
        }
        let mut template = Template { text: String::with_capacity(text.len() + 16), ..Default::default() };
        let (mut place, mut copied, mut depth, mut follows_dot) = (0, 0, 0, false);
        // The depth of parentheses of the clause whose literals are being left alone.
        let mut kept_at: Option<i32> = None;
        while let Some(first) = bytes.get(place) {
            let rest = &bytes[place..];
            if matches!(first, b' ' | b'\n' | b',' | b'=') {
                (place, follows_dot) = (place + 1, follows_dot && first.is_ascii_whitespace());
                continue;
            } else if matches!(first, b'-' | b'/')
                && let Some((length, blank)) = comment(rest)
            {
                template.text.extend([&text[copied..place], blank]);
                place += length;
                copied = place;
                continue;
            }
            let length = match first {
                b'\'' | b'"' => quoted_length(rest, *first)?,
                b'0'..=b'9' => rest.iter().take_while(|byte| is_word(byte) || **byte == b'.').count(),
                _ => word_length(rest).max(1),
            };
            let token = &text[place..place + length];
            place += length;
            let literal = match (first, bytes.get(place)) {
                (b';' | b'$', _)
                | (b'/', Some(b'*'))
                | (b'&', Some(b'\'' | b'"'))
                | (b'.', Some(b'0'..=b'9')) => return None,
                // A prefix, as in E'…', changes how a string is read.
                (_, Some(b'\'')) if is_word(first) => return None,
                (b'\'', _) => Some((Type::UNKNOWN, &token[1..length - 1])),
                (b'0'..=b'9', _) => Some((number_type(token)?, token)),
                _ => None,
            };
            match (first, kept_at) {
                (b'(', _) => depth += 1,
                (b')', _) => {
                    depth -= 1;
                    kept_at.take_if(|clause| depth < *clause);
                }
                // After a dot, even a reserved word is a column's name.
                _ if !first.is_ascii_alphabetic() || follows_dot => {}
                (_, None) if is_any(&KEEPING_WORDS, token) => kept_at = Some(depth),
                (_, Some(clause)) if clause == depth && token.eq_ignore_ascii_case("where") => kept_at = None,
                _ => {}
            }
            follows_dot = *first == b'.' || follows_dot && first.is_ascii_whitespace();
            if let Some((ty, literal)) = literal.filter(|_| kept_at.is_none()) {
                template.types.push(ty);
                template.literals.push(literal);
                template.text.push_str(&text[copied..place - length]);
                template.text.push_str(PARAMETERS.get(template.types.len() - 1)?);
                copied = place;
            }
        }
        template.text.push_str(&text[copied..]);
        Some(template).filter(|_| copied > 0)
    }
}

fn is_word(byte: &u8) -> bool {
    const IS_WORD: [bool; 256] = {
        let (mut table, mut byte) = ([true; 256], 0u8);
        while byte.is_ascii() {
            table[byte as usize] = byte.is_ascii_alphanumeric() || byte == b'_';
            byte += 1;
        }
        table
    };
    IS_WORD[usize::from(*byte)]
}

fn word_length(text: &[u8]) -> usize {
    text.iter().take_while(|byte| is_word(byte)).count()
}

/// The one after any comments. `None` if the text is too long for a template.
fn first_word(text: &str) -> Option<&str> {
    let mut start = Some(text).filter(|it| it.len() <= LONGEST_TEXT)?.as_bytes().trim_ascii_start();
    while let Some((length, _)) = comment(start) {
        start = start[length..].trim_ascii_start();
    }
    str::from_utf8(&start[..word_length(start)]).ok()
}

/// The length of the comment at the start of `text`, and an empty comment of the same kind.
fn comment(text: &[u8]) -> Option<(usize, &'static str)> {
    if text.starts_with(b"--") {
        return Some((text.iter().take_while(|byte| !matches!(byte, b'\n' | b'\r')).count(), "--"));
    }
    let (mut length, mut depth) = (0, 0);
    loop {
        match text.get(length..length + 2)? {
            b"/*" => (length, depth) = (length + 2, depth + 1),
            _ if depth == 0 => return None,
            b"*/" if depth == 1 => return Some((length + 2, "/**/")),
            b"*/" => (length, depth) = (length + 2, depth - 1),
            _ => length += 1,
        }
    }
}

/// Up to the quote that ends it. Two quotes together stand for one.
fn quoted_length(text: &[u8], quote: u8) -> Option<usize> {
    let mut length = 0;
    while text.get(length) == Some(&quote) {
        length += 2 + text[length + 1..].iter().position(|byte| *byte == quote)?;
    }
    Some(length)
}

fn number_type(token: &str) -> Option<Type> {
    match token.parse::<i64>() {
        Ok(..0x8000_0000) => Some(Type::INT4),
        // After a minus sign, this one would be an integer.
        Ok(0x8000_0000) => None,
        Ok(_) => Some(Type::INT8),
        Err(_) => token
            .split_once('.')
            .filter(|parts| [parts.0, parts.1].iter().all(|part| part.parse::<u64>().is_ok()))
            .map(|_| Type::NUMERIC),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn literals_are_kept_only_in_the_clauses_where_they_may_matter() {
        for (text, expected) in [
            ("SELECT 'é', 5 FROM t ORDER BY (1), 2", "SELECT $1 , $2  FROM t ORDER BY (1), 2"),
            (
                "SELECT (SELECT 7 LIMIT 1) FROM t WHERE a = 8",
                "SELECT (SELECT $1  LIMIT 1) FROM t WHERE a = $2 ",
            ),
            (
                "SELECT DISTINCT ON (1) 2 WHERE a = 3 LIMIT 4",
                "SELECT DISTINCT ON (1) 2 WHERE a = $1  LIMIT 4",
            ),
            ("SELECT 1 FROM t ORDER BY t./*a*/ where, 1", "SELECT $1  FROM t ORDER BY t./**/ where, 1"),
            ("/* 'é /* 1 */ */ SELECT a -- it's\n, '--'", "/**/ SELECT a --\n, $1 "),
            ("SELECT /*/ 1 */ a", "SELECT /**/ a"),
            ("SELECT 1 ORDER BY (SELECT WHERE 2 = 3), 1", "SELECT $1  ORDER BY (SELECT WHERE 2 = 3), 1"),
        ] {
            assert_eq!(Template::of(text).unwrap().text, expected);
        }
    }
}
