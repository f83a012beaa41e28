//! The library has the grammar of a later PostgreSQL. These edits make a text mean to it what it means to version 15.

use pg_query::protobuf::Token;

use crate::replace_spans;

/// The keywords that version 15 lacks, and that cannot stand wherever a name can.
const LATER_KEYWORDS: [Token; 13] = [
    Token::Json,
    Token::JsonArray,
    Token::JsonArrayagg,
    Token::JsonExists,
    Token::JsonObject,
    Token::JsonObjectagg,
    Token::JsonQuery,
    Token::JsonScalar,
    Token::JsonSerialize,
    Token::JsonTable,
    Token::JsonValue,
    Token::MergeAction,
    Token::SystemUser,
];

/// `None` if it has none of those words.
pub fn with_later_keywords_quoted(text: &str) -> Option<String> {
    edit_tokens(text, |kind, word| {
        LATER_KEYWORDS.contains(&kind).then(|| format!("\"{}\"", word.to_ascii_lowercase()))
    })
}

/// That word alone is a whole expression in the later grammar, so no syntax error would tell of it.
pub fn with_system_user_quoted(text: &str) -> Option<String> {
    let text = Some(text).filter(|text| text.to_ascii_lowercase().contains("system_user"))?;
    edit_tokens(text, |kind, _| (kind == Token::SystemUser).then(|| r#""system_user""#.into()))
}

/// In `E'…'`, `\v` is a plain `v`. Each token stays in its place. `None` if there is no such escape.
pub fn without_later_escapes(text: &str) -> Option<String> {
    with_escape_as(text, "v")
}

/// The same, for a text in which that escape is to be a vertical tab.
pub fn with_vertical_tabs(text: &str) -> Option<String> {
    with_escape_as(text, "\x0b")
}

/// The same again, in a spelling that every release reads alike. Tokens may move.
pub fn with_octal_vertical_tabs(text: &str) -> Option<String> {
    with_escape_as(text, r"\013")
}

fn with_escape_as(text: &str, meaning: &str) -> Option<String> {
    let text = Some(text).filter(|text| text.contains(r"\v"))?;
    edit_tokens(text, |kind, string| {
        let parts = string.split(r"\\").map(|part| part.replace(r"\v", meaning));
        let plain = Vec::from_iter(parts).join(r"\\");
        let padding = " ".repeat(string.len().saturating_sub(plain.len()));
        (kind == Token::Sconst && string.starts_with(['e', 'E']) && plain != string).then(|| plain + &padding)
    })
}

fn edit_tokens(text: &str, edit: impl Fn(Token, &str) -> Option<String>) -> Option<String> {
    let edits = Vec::from_iter(pg_query::scan_tokens(text).ok()?.iter().filter_map(|token| {
        let span = token.start as usize..token.end as usize;
        Some((span.clone(), edit(token.token(), text.get(span)?)?))
    }));
    (!edits.is_empty()).then(|| replace_spans(text, edits))
}
