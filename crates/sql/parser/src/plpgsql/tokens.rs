//! The parser's place among the tokens, and the pieces that all statements are made of.

use std::ops::Range;

use pg_query::protobuf::Token as Kind;
use types::{Error, Result, code};

use super::{Header, Sql, Target};
use crate::{ast, literal_text, parse, parse_expression, scan, split_identifiers, syntax_error};

/// Of blocks, loops and conditions. It bounds the recursion of everything that walks the tree.
const MAX_NESTING: usize = 200;

struct Token {
    span: Range<usize>,
    line: usize,
    kind: Kind,
    is_keyword: bool,
}

/// A variable that is in scope.
pub struct Declared {
    pub name: String,
    pub is_constant: bool,
}

/// A block or a loop that encloses the present statement.
pub struct Enclosing {
    pub label: String,
    pub is_loop: bool,
}

pub struct Parser<'a> {
    text: &'a str,
    tokens: Vec<Token>,
    /// The place of the next token.
    pub next: usize,
    pub header: &'a Header<'a>,
    pub variables: Vec<Declared>,
    pub enclosing: Vec<Enclosing>,
    pub types: Vec<ast::TypeName>,
    depth: usize,
    queries: usize,
}

impl<'a> Parser<'a> {
    pub fn new(text: &'a str, header: &'a Header) -> Result<Parser<'a>> {
        let (mut tokens, mut line, mut counted) = (Vec::new(), 1, 0);
        for token in governor::paced(scan(text)?) {
            let span = token.start as usize..token.end as usize;
            line += text[counted..span.start].matches('\n').count();
            counted = span.start;
            if !matches!(token.token(), Kind::SqlComment | Kind::CComment) {
                tokens.push(Token { span, line, kind: token.token(), is_keyword: token.keyword_kind != 0 });
            }
        }
        let declared = |name: &&str| Declared { name: (*name).into(), is_constant: false };
        let variables = header.variables.iter().map(declared).collect();
        Ok(Parser {
            text,
            tokens,
            next: 0,
            header,
            variables,
            enclosing: Vec::new(),
            types: Vec::new(),
            depth: 0,
            queries: 0,
        })
    }

    /// The token at `place` as it was written, or nothing past the end.
    pub fn token(&self, place: usize) -> &'a str {
        self.tokens.get(place).map_or("", |token| &self.text[token.span.clone()])
    }

    pub fn line(&self) -> usize {
        self.tokens.get(self.next).map_or(0, |token| token.line)
    }

    pub fn is_at(&self, place: usize, words: &[&str]) -> bool {
        words.iter().any(|word| self.token(place).eq_ignore_ascii_case(word))
    }

    /// Whether the next token is one of these.
    pub fn sees(&self, words: &[&str]) -> bool {
        self.is_at(self.next, words)
    }

    pub fn sees_string(&self) -> bool {
        self.tokens.get(self.next).is_some_and(|token| token.kind == Kind::Sconst)
    }

    /// Takes the next token if it is `word`.
    pub fn accept(&mut self, word: &str) -> bool {
        let is_there = self.sees(&[word]);
        self.next += usize::from(is_there);
        is_there
    }

    pub fn expect(&mut self, word: &str) -> Result<()> {
        if self.accept(word) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn accept_assignment(&mut self) -> bool {
        self.accept(":=") || self.accept("=")
    }

    pub fn unexpected(&self) -> Error {
        match self.token(self.next) {
            "" => syntax_error("syntax error at end of input"),
            token => syntax_error(format!("syntax error at or near \"{token}\"")),
        }
    }

    pub fn identifier(&mut self) -> Result<String> {
        let is_name = |token: &Token| token.is_keyword || matches!(token.kind, Kind::Ident | Kind::Param);
        if !self.tokens.get(self.next).is_some_and(is_name) {
            return Err(self.unexpected());
        }
        self.next += 1;
        Ok(split_identifiers(self.token(self.next - 1), '.').swap_remove(0))
    }

    pub fn dotted_name(&mut self) -> Result<Vec<String>> {
        self.separated(".", Self::identifier)
    }

    pub fn string(&mut self) -> Result<String> {
        if !self.sees_string() {
            return Err(self.unexpected());
        }
        self.next += 1;
        literal_text(&parse_expression(self.token(self.next - 1))?)
    }

    pub fn separated<T>(
        &mut self,
        separator: &str,
        mut item: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.accept(separator) {
            governor::work(1);
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Something that can be assigned to.
    pub fn target(&mut self) -> Result<Target> {
        let parts = self.dotted_name()?;
        let is_label = parts.len() > 1
            && (parts[0] == self.header.name || self.enclosing.iter().any(|outer| outer.label == parts[0]));
        let named = |name: &String| governor::paced(self.variables.iter().rev()).find(|it| it.name == *name);
        match named(&parts[0]).or_else(|| named(parts.get(1).filter(|_| is_label)?)) {
            Some(Declared { name, is_constant: true }) => Err(Error::new(
                code::ERROR_IN_ASSIGNMENT,
                format!("variable \"{name}\" is declared CONSTANT"),
            )),
            None if !parts[0].starts_with('$') => {
                Err(syntax_error(format!("\"{}\" is not a known variable", parts.join("."))))
            }
            _ => Ok(parts),
        }
    }

    /// The place of the first of `ends` that is in no brackets. A statement's semicolon is never passed.
    pub fn find(&self, ends: &[&str]) -> Result<usize> {
        let mut depth = 0usize;
        for place in governor::paced(self.next..self.tokens.len()) {
            match self.token(place) {
                _ if depth == 0 && self.is_at(place, ends) => return Ok(place),
                "(" | "[" => depth += 1,
                ")" | "]" if depth > 0 => depth -= 1,
                ")" | "]" | ";" => break,
                _ => {}
            }
        }
        Err(syntax_error(format!("missing \"{}\" at end of SQL expression", ends[0].to_uppercase())))
    }

    /// Takes the tokens before `end`, and returns their text.
    pub fn text_before(&mut self, end: usize) -> &'a str {
        match std::mem::replace(&mut self.next, end) {
            first if first < end => &self.text[self.tokens[first].span.start..self.tokens[end - 1].span.end],
            _ => "",
        }
    }

    /// As [`Self::text_before`], up to the first of `ends`. There must be some.
    pub fn text_until(&mut self, ends: &[&str]) -> Result<&'a str> {
        match self.text_before(self.find(ends)?) {
            "" => Err(self.unexpected()),
            text => Ok(text),
        }
    }

    pub fn expression(&mut self, ends: &[&str]) -> Result<Box<Sql>> {
        let text = self.text_until(ends)?;
        self.sql(&format!("SELECT {text}"))
    }

    /// An expression, if `word` introduces one.
    pub fn clause(&mut self, word: &str, ends: &[&str]) -> Result<Option<Box<Sql>>> {
        self.accept(word).then(|| self.expression(ends)).transpose()
    }

    pub fn sql(&mut self, text: &str) -> Result<Box<Sql>> {
        let syntax = parse(text)?.pop().ok_or_else(|| self.unexpected())?;
        self.queries += 1;
        Ok(Box::new(Sql { number: self.queries, syntax }))
    }

    /// Parses something whose variables and labels are forgotten at its end.
    pub fn scoped<T>(&mut self, inner: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_NESTING {
            return Err(Error::new(code::STATEMENT_TOO_COMPLEX, "statements are nested too deeply"));
        }
        let (variables, enclosing) = (self.variables.len(), self.enclosing.len());
        self.depth += 1;
        let parsed = inner(self);
        self.depth -= 1;
        self.variables.truncate(variables);
        self.enclosing.truncate(enclosing);
        parsed
    }

    pub fn declare(&mut self, name: &str, is_constant: bool) {
        self.variables.push(Declared { name: name.into(), is_constant });
    }
}
