//! PostgreSQL's own parser, and small helpers for its trees.
//!
//! It turns text into syntax and back. It must never know what a name refers to, or what type
//! anything has.
//!
//! Invariant: no tree is deeper than [`MAX_DEPTH`], so recursion over it fits [`governor::STACK_BYTES`].

mod deparse;
mod passwords;
pub mod plpgsql;
mod printing;
mod spans;
mod version_15;
mod walk;

use std::sync::Arc;

use pg_query::protobuf::Token;
use types::{Error, Result, code};

pub use pg_query::NodeEnum as Syntax;
pub use pg_query::protobuf as ast;
pub use version_15::{with_octal_vertical_tabs, with_vertical_tabs};
pub use walk::walk;

pub use self::passwords::without_passwords;
pub use self::printing::{print, print_without_strings};
pub use self::spans::{Tokens, replace_spans};

/// How far the locations in a tree from [`parse_expression`] are ahead of those in its text.
pub const EXPRESSION_SHIFT: usize = "SELECT ".len();

const MAX_DEPTH: usize = 4000;
/// The parser is a C library, which has no checkpoints. It reads a longer text than this on a helper thread.
const OFFLOADED_BYTES: usize = 2048;
/// What the library takes for each token, to list it and to build its tree, with no checkpoint on the way.
const BYTES_TO_SCAN_A_TOKEN: usize = 80;
const BYTES_TO_PARSE_A_TOKEN: usize = 1000;
/// The library measures each subtree once for every level above it. This much of that takes some seconds.
const MAX_TOKENS_TIMES_DEPTH: usize = 200_000_000;
/// This much takes the lexer about a second.
const MAX_RESCANNED_BYTES: usize = 500_000_000;
/// Of a view or a stored expression, whose tree is copied without checkpoints. It is some 300 KB of text.
const MAX_STORED_TREE_BYTES: usize = 1 << 20;

/// How the library's complaints about its own stack begin.
const TOO_DEEP: [&str; 2] = ["stack depth limit exceeded", "parse tree is nested too deeply"];

pub fn parse(text: &str) -> Result<Vec<Syntax>> {
    governor::work(text.len());
    if text.len() <= OFFLOADED_BYTES {
        // The library allows itself less stack on a fiber than on a helper's thread.
        match parse_here(text) {
            Err(error) if error.code == code::STATEMENT_TOO_COMPLEX => {}
            parsed => return parsed,
        }
    }
    let (scanned_bytes, text) = (bytes_to_scan(text)?, Arc::<str>::from(text));
    let scanned = text.clone();
    let Size { tokens, depth } = governor::offload(scanned_bytes, move || measure(&scanned))?;
    if depth > MAX_DEPTH || tokens * depth > MAX_TOKENS_TIMES_DEPTH {
        return Err(Error::new(code::STATEMENT_TOO_COMPLEX, "statement is nested too deeply"));
    }
    governor::offload(3 * text.len() + BYTES_TO_PARSE_A_TOKEN * tokens, move || parse_here(&text))
}

/// Rejects the numbers that only later versions than PostgreSQL 15 can read, such as `1_000` and `0x1F`.
pub fn check_numbers(text: &str) -> Result<()> {
    let bytes = text.as_bytes();
    let may_be_one = |place: usize| {
        let is_in_word = |before: &u8| before.is_ascii_alphabetic() || *before == b'_';
        matches!(
            bytes[place - 1..],
            [b'0'..=b'9', b'_', ..] | [b'0', b'x' | b'X' | b'o' | b'O' | b'b' | b'B', ..]
        ) && !bytes[..place].iter().rfind(|it| !it.is_ascii_digit()).is_some_and(is_in_word)
    };
    let has_candidate = (1..bytes.len()).step_by(OFFLOADED_BYTES).any(|start| {
        governor::work(OFFLOADED_BYTES.min(bytes.len() - start) / 8);
        (start..bytes.len().min(start + OFFLOADED_BYTES)).any(may_be_one)
    });
    for token in governor::paced(if has_candidate { scan(text)? } else { Vec::new() }) {
        let written = text.get(token.start as usize..token.end as usize).unwrap_or_default();
        if matches!(token.token(), Token::Iconst | Token::Fconst)
            && written.contains(['_', 'x', 'X', 'o', 'O', 'b', 'B'])
        {
            return Err(syntax_error(format!(
                "trailing junk after numeric literal at or near \"{written:.40}\""
            )));
        }
    }
    Ok(())
}

/// The tokens of a text, with its comments.
fn scan(text: &str) -> Result<Vec<ast::ScanToken>> {
    governor::work(text.len());
    if text.len() <= OFFLOADED_BYTES {
        return pg_query::scan_tokens(text).map_err(from_parser);
    }
    let (bytes, text) = (bytes_to_scan(text)?, text.to_owned());
    governor::offload(bytes, move || pg_query::scan_tokens(&text).map_err(from_parser))
}

/// The memory that the lexer may need. Fails if it would need too much time.
fn bytes_to_scan(text: &str) -> Result<usize> {
    if rescanned_bytes(text) > MAX_RESCANNED_BYTES {
        let message = "statement has too many operator characters in a row";
        return Err(Error::new(code::STATEMENT_TOO_COMPLEX, message));
    }
    Ok(3 * text.len() + BYTES_TO_SCAN_A_TOKEN * most_tokens(text))
}

/// At each `+` or `/*` in a run of operator characters, the lexer may read the whole run again.
fn rescanned_bytes(text: &str) -> usize {
    let (mut total, mut restarts, mut previous) = (0usize, 0, 0);
    for piece in text.as_bytes().chunks(OFFLOADED_BYTES) {
        governor::work(piece.len() / 8);
        for &byte in piece {
            restarts = match (std::mem::replace(&mut previous, byte), byte) {
                (_, b'+') | (b'/', b'*') => restarts + 1,
                (
                    _,
                    b'~' | b'!' | b'@' | b'#' | b'^' | b'&' | b'|' | b'`' | b'?' | b'-' | b'*' | b'/' | b'%'
                    | b'<' | b'>' | b'=',
                ) => restarts,
                _ => 0,
            };
            total = total.saturating_add(restarts);
        }
    }
    total
}

/// An upper bound that needs no lexer: of two tokens in a row, one has something other than letters and digits.
fn most_tokens(text: &str) -> usize {
    let count = |piece: &[u8]| {
        governor::work_on_bytes(piece.len());
        piece.iter().filter(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric()).count()
    };
    text.len().min(2 * text.as_bytes().chunks(OFFLOADED_BYTES).map(count).sum::<usize>() + 2)
}

fn parse_here(text: &str) -> Result<Vec<Syntax>> {
    let edited = version_15::without_later_escapes(text);
    let text = edited.as_deref().unwrap_or(text);
    let quoted = version_15::with_system_user_quoted(text);
    let text = quoted.as_deref().unwrap_or(text);
    let parsed = pg_query::parse(text, 0).or_else(|error| {
        let quoted = version_15::with_later_keywords_quoted(text);
        quoted.and_then(|text| pg_query::parse(&text, 0).ok()).ok_or(error)
    });
    let statements = parsed.map_err(from_parser)?.protobuf.stmts;
    Ok(statements.into_iter().filter_map(|statement| statement.stmt?.node).collect())
}

/// `SELECT … INTO` is another way to write `CREATE TABLE AS`. Any other statement is left as it is.
pub fn without_select_into(mut statement: Syntax) -> Syntax {
    let Syntax::SelectStmt(select) = &mut statement else { return statement };
    let mut first = &mut **select;
    while first.larg.is_some() {
        first = first.larg.as_deref_mut().expect("it has just been seen");
    }
    let Some(into) = first.into_clause.take() else { return statement };
    Syntax::CreateTableAsStmt(Box::new(ast::CreateTableAsStmt {
        query: Some(Box::new(node(statement))),
        into: Some(into),
        objtype: ast::ObjectType::ObjectTable.into(),
        is_select_into: true,
        if_not_exists: false,
    }))
}

fn from_parser(error: pg_query::Error) -> Error {
    match error {
        pg_query::Error::Parse(message) if TOO_DEEP.iter().any(|start| message.starts_with(start)) => {
            Error::new(code::STATEMENT_TOO_COMPLEX, "statement is nested too deeply")
        }
        pg_query::Error::Parse(message) | pg_query::Error::Scan(message) => syntax_error(message),
        other => syntax_error(other.to_string()),
    }
}

struct Size {
    tokens: usize,
    /// An upper bound on the depth of the tree. Each token but an operand may add a level, and lists are flat.
    depth: usize,
}

/// Measures a statement without building its tree.
fn measure(text: &str) -> Result<Size> {
    #[derive(Default)]
    struct Group {
        /// Joins and set operations, which nest across the items of lists.
        chain: usize,
        item: usize,
        inner: usize,
        deepest: usize,
        in_between: bool,
    }
    let close = |group: Group| group.chain + group.deepest.max(group.item + group.inner);
    let (mut group, mut outer, mut deepest) = (Group::default(), Vec::new(), 0);
    let tokens = pg_query::scan_tokens(text).map_err(from_parser)?;
    for (place, token) in governor::paced(tokens.iter().enumerate()) {
        let is_called = tokens.get(place + 1).is_some_and(|next| next.token() == Token::Ascii40);
        match token.token() {
            Token::Iconst | Token::Fconst | Token::Sconst | Token::Param | Token::Ident if !is_called => {}
            Token::Ascii40 | Token::Ascii91 | Token::Case => outer.push(std::mem::take(&mut group)),
            Token::Ascii41 | Token::Ascii93 | Token::EndP if !outer.is_empty() => {
                let depth = close(std::mem::replace(&mut group, outer.pop().unwrap_or_default()));
                group.inner = group.inner.max(depth + 1);
            }
            Token::Ascii59 if outer.is_empty() => deepest = deepest.max(close(std::mem::take(&mut group))),
            Token::Join | Token::Union | Token::Intersect | Token::Except => group.chain += 1,
            Token::Between => group.in_between = true,
            Token::And if group.in_between => group.in_between = false,
            Token::Ascii44 | Token::And | Token::Or | Token::When | Token::Select => {
                group.deepest = group.deepest.max(group.item + group.inner);
                (group.item, group.inner) = (0, 0);
            }
            _ => group.item += 1,
        }
    }
    Ok(Size { tokens: tokens.len(), depth: deepest.max(close(group) + outer.len()) })
}

/// Reads back what [`expression_text`] wrote.
pub fn parse_expression(text: &str) -> Result<ast::Node> {
    if let Some(Syntax::SelectStmt(mut select)) = parse(&format!("SELECT {text}"))?.pop()
        && let Some(Syntax::ResTarget(target)) = select.target_list.pop().and_then(|target| target.node)
        && let Some(value) = target.val
    {
        return Ok(*value);
    }
    Err(malformed())
}

pub fn expression_text(expression: &ast::Node) -> Result<String> {
    let target = ast::ResTarget { val: Some(Box::new(expression.clone())), ..Default::default() };
    let select = ast::SelectStmt {
        target_list: vec![node(Syntax::ResTarget(Box::new(target)))],
        op: ast::SetOperation::SetopNone.into(),
        limit_option: ast::LimitOption::Default.into(),
        ..Default::default()
    };
    Ok(statement_text(&Syntax::SelectStmt(Box::new(select)))?.split_off("SELECT ".len()))
}

/// Text that parses back to a statement of the same meaning.
pub fn statement_text(statement: &Syntax) -> Result<String> {
    if statement.encoded_len() > MAX_STORED_TREE_BYTES {
        return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, "the definition is too long to be stored"));
    }
    let deparse::Deparsed { text, is_exact } = deparse::deparse(statement.clone())?;
    if !is_exact {
        let error = Error::unsupported("storing SQL that is written in this way");
        return Err(error.with_detail(format!("It would be read back as: {text:.500}")));
    }
    Ok(text)
}

pub fn node(syntax: Syntax) -> ast::Node {
    ast::Node { node: Some(syntax) }
}

pub fn syntax_error(message: impl Into<String>) -> Error {
    Error::new(code::SYNTAX_ERROR, message)
}

/// The tree is not of a shape that the grammar makes.
pub fn malformed() -> Error {
    Error::new(code::INTERNAL_ERROR, "unexpected shape of parse tree")
}

/// A part of the tree that the grammar always fills in.
pub fn required<T>(part: &Option<T>) -> Result<&T> {
    part.as_ref().ok_or_else(malformed)
}

/// The contents of a node that the grammar gives one kind.
#[macro_export]
macro_rules! unpack {
    ($node:expr, $kind:ident) => {
        match &$node.node {
            Some($crate::Syntax::$kind(inner)) => Ok(inner),
            _ => Err($crate::malformed()),
        }
    };
}

/// Refuses the first feature in the list that the statement uses.
pub fn refuse<const N: usize>(features: [(bool, &str); N]) -> Result<()> {
    features.iter().find(|feature| feature.0).map_or(Ok(()), |feature| Err(Error::unsupported(feature.1)))
}

/// Refuses a kind of syntax by its name in the grammar: `CreateTrigStmt` is "CREATE TRIG".
pub fn unsupported(syntax: &impl std::fmt::Debug) -> Error {
    let mut words = String::new();
    // The name comes first. Writing fails once the buffer is full, which spares us the rest of a huge tree.
    let mut start = [b' '; 64];
    let _ = std::io::Write::write_fmt(&mut &mut start[..], format_args!("{syntax:?}"));
    let debug = String::from_utf8_lossy(&start);
    let name = debug.split(['(', ' ']).next().unwrap_or_default();
    let name = name.replace("Trig", "Trigger").replace("Triggerger", "Trigger").replace("Stmt", "");
    let is_word = |rest: &&str| rest.starts_with(char::is_uppercase);
    let bare = ["Object", "At", "Constr"].iter().find_map(|prefix| name.strip_prefix(prefix).filter(is_word));
    for letter in bare.unwrap_or(&name).chars() {
        if letter.is_uppercase() && !words.is_empty() {
            words.push(' ');
        }
        words.push(letter.to_ascii_uppercase());
    }
    Error::unsupported(words)
}

pub fn strings(nodes: &[ast::Node]) -> Result<Vec<&str>> {
    nodes.iter().map(|node| Ok(unpack!(node, String)?.sval.as_str())).collect()
}

/// A name that may be qualified by its schema.
#[derive(Clone, Copy, Debug)]
pub struct Name<'a> {
    pub database: Option<&'a str>,
    pub schema: Option<&'a str>,
    pub name: &'a str,
}

impl<'a> Name<'a> {
    pub fn bare(name: &'a str) -> Name<'a> {
        Name { database: None, schema: None, name }
    }

    pub fn from_parts(parts: &[&'a str]) -> Result<Name<'a>> {
        match *parts {
            [name] => Ok(Name::bare(name)),
            [schema, name] => Ok(Name { schema: Some(schema), ..Name::bare(name) }),
            [database, schema, name] => Ok(Name { database: Some(database), schema: Some(schema), name }),
            _ => Err(syntax_error(format!("improper qualified name: {}", parts.join(".")))),
        }
    }

    pub fn from_nodes(nodes: &'a [ast::Node]) -> Result<Name<'a>> {
        Name::from_parts(&strings(nodes)?)
    }

    pub fn of(relation: &'a ast::RangeVar) -> Name<'a> {
        Name {
            database: Some(relation.catalogname.as_str()).filter(|name| !name.is_empty()),
            schema: Some(relation.schemaname.as_str()).filter(|name| !name.is_empty()),
            name: &relation.relname,
        }
    }
}

impl std::fmt::Display for Name<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.schema.iter().try_for_each(|schema| write!(formatter, "{schema}."))?;
        formatter.write_str(self.name)
    }
}

/// Splits a name given as a string, such as `public."Seats"` or a search path, at `separator`.
pub fn split_identifiers(text: &str, separator: char) -> Vec<String> {
    let (mut parts, mut rest) = (Vec::new(), Some(text));
    while let Some(text) = rest {
        let (quoted, after) = leading_quoted_name(text.trim_ascii_start());
        let bare = after.split(separator).next().unwrap_or_default();
        parts.push(quoted + &bare.trim_ascii_end().to_ascii_lowercase());
        rest = after[bare.len()..].strip_prefix(separator);
    }
    // As the lexer does with a name that is written out.
    parts.iter_mut().for_each(|part| part.truncate(part.floor_char_boundary(63)));
    parts
}

/// Whether some part of a qualified name in a string goes on after its closing quote, as `"a"b` does.
pub fn runs_on_after_quotes(mut text: &str) -> bool {
    loop {
        let part = text.trim_ascii_start();
        let after = leading_quoted_name(part).1;
        let (bare, rest) = after.split_once('.').unwrap_or((after, ""));
        if after.len() < part.len() && !bare.trim_ascii().is_empty() {
            return true;
        } else if rest.is_empty() {
            return false;
        }
        text = rest;
    }
}

/// The name in quotes that `text` begins with, if any, and what follows. A quote within a bare name is just a letter.
fn leading_quoted_name(mut text: &str) -> (String, &str) {
    let mut pieces = Vec::new();
    while let Some((piece, after)) = text.strip_prefix('"').and_then(|within| within.split_once('"')) {
        pieces.push(piece);
        text = after;
    }
    (pieces.join("\""), text)
}

/// The value of an option or a setting, as text.
pub fn literal_text(node: &ast::Node) -> Result<String> {
    use ast::a_const::Val;
    Ok(match required(&node.node)? {
        Syntax::String(text) | Syntax::AConst(ast::AConst { val: Some(Val::Sval(text)), .. }) => {
            text.sval.clone()
        }
        Syntax::Float(number) | Syntax::AConst(ast::AConst { val: Some(Val::Fval(number)), .. }) => {
            number.fval.clone()
        }
        Syntax::Integer(number) | Syntax::AConst(ast::AConst { val: Some(Val::Ival(number)), .. }) => {
            number.ival.to_string()
        }
        Syntax::Boolean(truth) => truth.boolval.to_string(),
        Syntax::TypeCast(cast) => literal_text(required(&cast.arg)?)?,
        other => return Err(unsupported(other)),
    })
}

pub fn parse_boolean(text: &str) -> Option<bool> {
    match text.to_ascii_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "1" => Some(true),
        "off" | "false" | "f" | "no" | "0" => Some(false),
        _ => None,
    }
}

/// An option that is on if it is merely named.
pub fn boolean_option(option: &ast::DefElem) -> Result<bool> {
    let Some(value) = &option.arg else { return Ok(true) };
    parse_boolean(&literal_text(value)?)
        .ok_or_else(|| syntax_error(format!("{} requires a Boolean value", option.defname)))
}

pub fn text_option(option: &ast::DefElem) -> Result<String> {
    let missing = || syntax_error(format!("{} requires a parameter", option.defname));
    literal_text(option.arg.as_ref().ok_or_else(missing)?)
}
