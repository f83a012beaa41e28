//! Lets statements that differ only in their literals share a plan, for clients that never prepare.
//!
//! Invariant: a template is used only where a parameter means what the literal did. Anything doubtful
//! is left in the text, and if the template fails in any way the statement is run as it was written.

use std::fmt::Write;

use executor::failure::{Outcome, stoppable};
use types::{Type, Value};

use super::statement::Script;
use super::{Prepared, Session, Status};

/// A longer list is worth planning for: it is sorted once, and then bisected.
const MOST_LITERALS: usize = 64;

/// After these words a number may be a column's position, or matter to the plan.
const LAST_WORDS: [&str; 4] = ["order", "group", "distinct", "limit"];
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
        self.begin();
        self.begin_tentatively(&script[0], &types).await?;
        self.load_catalog().await?;
        let Some(program) =
            script[0].plan(&types, &self.context).ok().filter(|program| !program.needs_literals)
        else {
            engine.note_unfit(text);
            return Ok(None);
        };
        let value = |(literal, &ty): (&&str, &Type)| match literal.contains('\'') {
            true => types::parse_text(ty, &literal.replace("''", "'"), &*self.context).ok(),
            false => types::parse_text(ty, literal, &*self.context).ok(),
        };
        let values =
            stoppable(|| Ok(literals.iter().zip(&program.parameters).map(value).collect::<Option<_>>()))?;
        let settings = self.context.settings().clone();
        let prepared =
            Prepared { statement: None, parameters: types, columns: None, settings, is_deferred: false };
        Ok(values.map(|values| (script, prepared, values)))
    }
}

impl Template<'_> {
    /// `None` unless `text` is one query or write with some literals, all of them plain.
    fn of(text: &str) -> Option<Template<'_>> {
        let is_word = |letter: char| letter.is_ascii_alphanumeric() || letter == '_' || !letter.is_ascii();
        let is_any = |words: &[&str], word: &str| words.iter().any(|known| known.eq_ignore_ascii_case(word));
        let mut rest = text.trim_start().trim_end_matches([' ', '\n', ';']);
        if rest.len() > LONGEST_TEXT || !is_any(&FIRST_WORDS, rest.split(|letter| !is_word(letter)).next()?) {
            return None;
        }
        let (mut template, mut replaces) =
            (Template { text: String::with_capacity(rest.len() + 16), ..Default::default() }, true);
        while let Some(first) = rest.chars().next() {
            let length = match first {
                '\'' | '"' => quoted_length(rest, first)?,
                _ if first.is_ascii_digit() => {
                    rest.find(|letter| !is_word(letter) && letter != '.').unwrap_or(rest.len())
                }
                _ if is_word(first) => rest.find(|letter| !is_word(letter)).unwrap_or(rest.len()),
                _ => 1,
            };
            let token;
            (token, rest) = rest.split_at(length);
            let literal = match (first, rest.chars().next()) {
                (';' | '$', _)
                | ('-', Some('-'))
                | ('/', Some('*'))
                | ('&', Some('\'' | '"'))
                | ('.', Some('0'..='9')) => return None,
                // A prefix, as in E'…', changes how a string is read.
                (_, Some('\'')) if is_word(first) => return None,
                ('\'', _) => Some((Type::UNKNOWN, &token[1..length - 1])),
                ('0'..='9', _) => Some((number_type(token)?, token)),
                _ => None,
            };
            replaces &= !is_any(&LAST_WORDS, token);
            match literal.filter(|_| replaces) {
                Some((ty, literal)) => {
                    template.types.push(ty);
                    template.literals.push(literal);
                    write!(template.text, "${} ", template.types.len()).ok()?;
                }
                None => template.text.push_str(token),
            }
        }
        Some(template).filter(|template| (1..=MOST_LITERALS).contains(&template.types.len()))
    }
}

/// Up to the quote that ends it. Two quotes together stand for one.
fn quoted_length(text: &str, quote: char) -> Option<usize> {
    let mut length = 0;
    while text[length..].starts_with(quote) {
        length += 2 + text[length + 1..].find(quote)?;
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
