//! Statements as text for a log.

use pg_query::protobuf::Token;
use types::Result;

use crate::{Syntax, from_parser, scan};

/// The statement in the parser's own spelling.
pub fn print(statement: Syntax) -> Result<String> {
    governor::offload(0, move || statement.deparse(Default::default()).map_err(from_parser))
}

/// `text` without its comments, and with `'…'` for each string.
pub fn without_strings(text: &str) -> Result<String> {
    let (tokens, mut shown) = (scan(text)?, String::new());
    let ends = tokens.iter().skip(1).map(|next| next.start as usize).chain([text.len()]);
    for (token, end) in governor::paced(&tokens).zip(ends) {
        let written = &text[token.start as usize..end];
        match token.token() {
            Token::Sconst | Token::Usconst => shown.extend(["'…'", &written[written.trim_end().len()..]]),
            Token::SqlComment | Token::CComment => shown.push(' '),
            _ => shown.push_str(written),
        }
    }
    Ok(shown)
}
