//! Reads a query in any of its four dialects.

use super::{LONGEST_DISTANCE, Node, Operator, Query, Term, check_size};
use crate::alphabet::{is_ascii_space, is_letter_or_digit};
use crate::syntax::{skip_spaces, take_lexeme, take_prefix, take_while};
use crate::vector::LAST_POSITION;
use crate::{Analyzer, Error, Result, Weight};

const OPERATORS: &str = "!&|()<";
/// What ends a word that is not in quotes, besides a space.
const DELIMITERS: &str = "!&|()<:";
/// Of parentheses and negations.
const DEEPEST: usize = 200;

#[derive(Clone, Copy, PartialEq)]
pub enum Dialect {
    /// With operators, as `to_tsquery` and the type itself take it.
    Strict,
    /// All of the words.
    Plain,
    /// All of the words, in their order.
    Phrase,
    /// As typed into a search engine, with quotes, `or` and `-`. Nothing is a syntax error.
    Web,
}

struct Parser<'a> {
    whole: &'a str,
    rest: &'a str,
    dialect: Dialect,
    analyzer: Option<&'a Analyzer<'a>>,
    nodes: usize,
}

/// A part of a query, without its stop words. A phrase around it must still leave room for those at its ends.
struct Part {
    query: Query<'static>,
    /// The positions to leave before it and after it. If it is empty, both are its whole width.
    margins: [i64; 2],
}

impl Query<'static> {
    /// Without an analyzer, the words are taken for lexemes as they stand.
    pub fn parse(text: &str, dialect: Dialect, analyzer: Option<&Analyzer>) -> Result<Self> {
        let mut parser = Parser { whole: text, rest: text, dialect, analyzer, nodes: 0 };
        if matches!(dialect, Dialect::Plain | Dialect::Phrase) {
            return Ok(parser.words(text, Term::default())?.query);
        }
        if text.chars().all(is_ascii_space) {
            return Ok(Query(None));
        }
        let part = parser.expression(0, 0)?;
        if parser.rest.is_empty() { Ok(part.query) } else { Err(parser.invalid()) }
    }
}

impl Parser<'_> {
    fn invalid(&self) -> Error {
        Error::Syntax(format!("syntax error in tsquery: \"{}\"", self.whole))
    }

    /// As far as its operators have more than this precedence.
    fn expression(&mut self, precedence: u8, depth: usize) -> Result<Part> {
        let mut left = self.operand(depth)?;
        loop {
            let before = self.rest;
            let next = if self.dialect == Dialect::Web { self.web_operator() } else { self.operator()? };
            let Some(operator) = next else { return Ok(left) };
            if operator.precedence() <= precedence {
                self.rest = before;
                return Ok(left);
            }
            left = left.join(operator, self.expression(operator.precedence(), depth)?);
        }
    }

    fn operator(&mut self) -> Result<Option<Operator>> {
        skip_spaces(&mut self.rest);
        let symbols = [("&", Operator::And), ("|", Operator::Or), ("<->", Operator::FollowedBy(1))];
        if let Some((_, operator)) = symbols.iter().find(|it| take_prefix(&mut self.rest, it.0)) {
            return Ok(Some(*operator));
        }
        if !take_prefix(&mut self.rest, "<") {
            return Ok(None);
        }
        let digits = take_while(&mut self.rest, |it| it.is_ascii_digit());
        if digits.is_empty() || !take_prefix(&mut self.rest, ">") {
            return Err(self.invalid());
        }
        Operator::followed_by(digits.parse().unwrap_or(i64::MAX)).map(Some)
    }

    fn skip_punctuation(&mut self) {
        take_while(&mut self.rest, |it| is_ascii_space(it) || OPERATORS.contains(it));
    }

    /// "Or" is an operator only if it is a word of its own, and something follows it.
    fn web_operator(&mut self) -> Option<Operator> {
        self.skip_punctuation();
        if let Some((word, rest)) = self.rest.split_at_checked(2)
            && word.eq_ignore_ascii_case("or")
            && let Some(beyond) = rest.strip_prefix(|it| !is_letter_or_digit(it) && it != '-' && it != '_')
            && !beyond.chars().all(is_ascii_space)
        {
            self.rest = rest;
            return Some(Operator::Or);
        }
        (!self.rest.is_empty()).then_some(Operator::And)
    }

    fn operand(&mut self, depth: usize) -> Result<Part> {
        if depth > DEEPEST {
            return Err(Error::TooLarge(format!("tsquery is nested more than {DEEPEST} levels deep")));
        }
        let is_web = self.dialect == Dialect::Web;
        if is_web {
            self.skip_punctuation()
        } else {
            skip_spaces(&mut self.rest)
        }
        if take_prefix(&mut self.rest, if is_web { "-" } else { "!" }) {
            return self.operand(depth + 1).map(|part| Part { query: part.query.negate(), ..part });
        }
        if is_web {
            return self.web_words();
        }
        if take_prefix(&mut self.rest, "(") {
            let inner = self.expression(0, depth + 1)?;
            return if take_prefix(&mut self.rest, ")") { Ok(inner) } else { Err(self.invalid()) };
        }
        if self.rest.is_empty() {
            return Err(Error::Syntax(format!("no operand in tsquery: \"{}\"", self.whole)));
        }
        let is_word = !self.rest.starts_with(|it| DELIMITERS.contains(it));
        let text =
            take_lexeme(&mut self.rest, DELIMITERS).filter(|_| is_word).ok_or_else(|| self.invalid())?;
        let mut term = Term::default();
        if take_prefix(&mut self.rest, ":") {
            for label in
                take_while(&mut self.rest, |it| it == '*' || Weight::from_letter(it).is_some()).chars()
            {
                match Weight::from_letter(label) {
                    Some(weight) => term.weights |= 1 << weight as u8,
                    None => term.is_prefix = true,
                }
            }
        }
        self.words(&text, term)
    }

    fn web_words(&mut self) -> Result<Part> {
        let text;
        if take_prefix(&mut self.rest, "\"") {
            (text, self.rest) = self.rest.split_once('"').unwrap_or((self.rest, ""));
        } else {
            let ends = |it: char| is_ascii_space(it) || it == '"' || DELIMITERS.contains(it);
            let end = self.rest.char_indices().skip(1).find(|it| ends(it.1));
            (text, self.rest) = self.rest.split_at(end.map_or(self.rest.len(), |it| it.0));
        }
        self.words(text, Term::default())
    }

    /// The lexemes of `text`, each with the labels of `labelled`.
    fn words(&mut self, text: &str, labelled: Term<'static>) -> Result<Part> {
        let mut leaf = |lexeme: String| {
            self.nodes += 1;
            check_size(self.nodes).map(|()| Query(Some(Node::Term(Term { text: lexeme.into(), ..labelled }))))
        };
        let Some(analyzer) = self.analyzer else {
            return Ok(Part { query: leaf(text.into())?, margins: [0; 2] });
        };
        let (mut query, mut previous) = (Query(None), 0);
        let lexemes = analyzer.analyze(text).filter_map(|(.., lexeme)| lexeme);
        for (position, lexeme) in (1usize..).zip(lexemes).filter(|it| !it.1.is_empty()) {
            let position = position.min(LAST_POSITION.into()) as u16;
            let distance = position - std::mem::replace(&mut previous, position);
            let operator =
                if self.dialect == Dialect::Plain { Operator::And } else { Operator::FollowedBy(distance) };
            query = query.join(operator, leaf(lexeme)?);
        }
        Ok(Part { query, margins: [0; 2] })
    }
}

impl Part {
    fn join(self, mut operator: Operator, right: Part) -> Part {
        let ([before, left_gap], [right_gap, after]) = (self.margins, right.margins);
        let present = (self.query.0.is_some(), right.query.0.is_some());
        let margins = if let Operator::FollowedBy(distance) = &mut operator {
            let gap = left_gap + i64::from(*distance) + right_gap;
            *distance = gap.min(LONGEST_DISTANCE.into()) as u16;
            [if present.0 { before } else { gap }, if present.1 { after } else { gap }]
        } else {
            match present {
                (true, false) => self.margins,
                (false, true) => right.margins,
                (false, false) => self.margins.max(right.margins),
                (true, true) => [0; 2],
            }
        };
        Part { query: self.query.join(operator, right.query), margins }
    }
}
