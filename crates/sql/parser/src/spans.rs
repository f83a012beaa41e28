//! Where the parts of a text end. A tree says only where they start.

use std::collections::BTreeSet;
use std::ops::Range;

use pg_query::protobuf::Token;
use types::Result;

use crate::{ast, malformed, parse_expression, scan, split_identifiers};

/// Text as the deparser writes it: without comments, and with `AS` before each alias or not at all.
pub struct Tokens<'a> {
    text: &'a str,
    tokens: Vec<ast::ScanToken>,
}

impl<'a> Tokens<'a> {
    pub fn of(text: &'a str) -> Result<Tokens<'a>> {
        Ok(Tokens { text, tokens: scan(text)? })
    }

    /// The place of the token that starts at this byte.
    fn place(&self, start: usize) -> Result<usize> {
        self.tokens.binary_search_by_key(&start, |token| token.start as usize).map_err(|_| malformed())
    }

    fn is(&self, place: usize, kind: Token) -> bool {
        self.tokens.get(place).is_some_and(|token| token.token() == kind)
    }

    fn end(&self, place: usize) -> Result<usize> {
        self.tokens.get(place).map(|token| token.end as usize).ok_or_else(malformed)
    }

    fn last_of_name(&self, mut place: usize) -> usize {
        while self.is(place + 1, Token::Ascii46) {
            place += 2;
        }
        place
    }

    /// The parenthesis that closes the one after `place`, or `place` itself if none comes next.
    fn last_of_list(&self, place: usize) -> usize {
        let mut depth = 0;
        let closes = |&next: &usize| {
            depth += i32::from(self.is(next, Token::Ascii40)) - i32::from(self.is(next, Token::Ascii41));
            depth == 0
        };
        let last = governor::paced(place + 1..self.tokens.len()).find(closes);
        last.filter(|_| self.is(place + 1, Token::Ascii40)).unwrap_or(place)
    }

    /// The literal or the dotted name that starts here.
    pub fn name(&self, start: usize) -> Result<Range<usize>> {
        Ok(start..self.end(self.last_of_name(self.place(start)?))?)
    }

    /// The first `count` parts of the dotted name that starts here.
    pub fn first_words(&self, start: usize, count: usize) -> Result<Range<usize>> {
        let Some(dots) = count.checked_sub(1) else { return Ok(start..start) };
        Ok(start..self.end(self.place(start)? + 2 * dots)?)
    }

    /// The operator that starts here, which may be `OPERATOR(…)` or a word after NOT.
    pub fn operator(&self, start: usize) -> Result<Range<usize>> {
        let first = self.place(start)?;
        let last = if self.is(first, Token::Operator) { self.last_of_list(first) } else { first };
        Ok(start..self.end(last + usize::from(self.is(first, Token::Not)))?)
    }

    /// The list in parentheses that starts here.
    pub fn list(&self, start: usize) -> Result<Range<usize>> {
        let before = self.place(start)?.checked_sub(1).ok_or_else(malformed)?;
        Ok(start..self.end(self.last_of_list(before))?)
    }

    /// A relation's name and its alias, and if asked for, the aliases of its columns.
    pub fn aliased_name(&self, start: usize, with_columns: bool) -> Result<Range<usize>> {
        let mut last = self.last_of_name(self.place(start)?) + 1;
        last += usize::from(self.is(last, Token::As));
        Ok(start..self.end(if with_columns { self.last_of_list(last) } else { last })?)
    }

    /// The last token before the alias of the call in FROM that starts here, and of those that are listed with it.
    fn last_of_source(&self, start: usize, is_listed: bool) -> Result<usize> {
        let first = self.place(start)?;
        let last = match is_listed {
            true => self.depths_from(first).find(|(_, depth)| *depth < 0).ok_or_else(malformed)?.0,
            false => self.last_of_list(self.last_of_name(first)),
        };
        Ok(if self.is(last + 2, Token::Ordinality) { last + 2 } else { last })
    }

    /// Where the alias would go for the call in FROM that starts here, and which may be listed in ROWS FROM.
    pub fn end_of_source(&self, start: usize, is_listed: bool) -> Result<usize> {
        self.end(self.last_of_source(start, is_listed)?)
    }

    /// The alias that such a call has, with those of its columns and the space before it.
    pub fn alias_of_source(&self, start: usize, is_listed: bool) -> Result<Range<usize>> {
        let last = self.last_of_source(start, is_listed)?;
        let alias = last + 1 + usize::from(self.is(last + 1, Token::As));
        Ok(self.end(last)?..self.end(self.last_of_list(alias))?)
    }

    /// Where the alias would go for the item of a select list that starts here.
    pub fn end_of_output(&self, start: usize) -> Result<usize> {
        use Token::*;
        const ENDS: [Token; 18] = [
            Ascii44, Ascii41, From, Where, GroupP, Having, Window, Order, Limit, Offset, Fetch, For, Union,
            Intersect, Except, Ascii59, On, Returning,
        ];
        let (first, mut depth) = (self.place(start)?, 0);
        for (place, token) in governor::paced(self.tokens.iter().enumerate().skip(first)) {
            // Some of these words also occur within expressions, as in IS DISTINCT FROM.
            if depth == 0 && place > first && ENDS.contains(&token.token()) {
                let end = self.end(place - 1)?;
                if parse_expression(&format!("({})", &self.text[start..end])).is_ok() {
                    return Ok(end);
                }
            }
            depth += i32::from(matches!(token.token(), Ascii40 | Ascii91));
            depth -= i32::from(matches!(token.token(), Ascii41 | Ascii93));
        }
        Ok(self.text.len())
    }

    /// All that is around the values of the row that starts here: its opening, with the word ROW if it has that, each
    /// comma with its space, and the closing parenthesis.
    pub fn frame_of_row(&self, start: usize) -> Result<Vec<Range<usize>>> {
        let first = self.place(start)?;
        let opening = first + usize::from(self.is(first, Token::Row));
        let mut frame = Vec::from_iter(Some(start..self.end(opening)?));
        for (place, depth) in self.depths_from(opening) {
            if depth == 0 || depth == 1 && self.is(place, Token::Ascii44) {
                let space = usize::from(depth == 1 && self.text[self.end(place)?..].starts_with(' '));
                frame.push(self.tokens[place].start as usize..self.end(place)? + space);
            }
            if depth == 0 {
                break;
            }
        }
        Ok(frame)
    }

    /// Where the item of a list in parentheses starts that has a token here, outside of its own brackets.
    pub fn start_of_item(&self, within: usize) -> Result<usize> {
        let mut depth = 0;
        let is_before = |&place: &usize| {
            depth += i32::from(self.is(place, Token::Ascii41) || self.is(place, Token::Ascii93));
            depth -= i32::from(self.is(place, Token::Ascii40) || self.is(place, Token::Ascii91));
            depth < 0 || depth == 0 && self.is(place, Token::Ascii44)
        };
        let before = governor::paced((0..self.place(within)?).rev()).find(is_before).ok_or_else(malformed)?;
        Ok(self.tokens[before + 1].start as usize)
    }

    /// The name of the field that is selected after `number` others from a value, which has a token here outside of
    /// its own brackets.
    pub fn field(&self, start: usize, number: usize) -> Option<Range<usize>> {
        let (mut lowest, mut last_name) = (0, None);
        let selects = |&(place, depth): &(usize, i32)| {
            lowest = lowest.min(depth);
            let follows_value = || {
                last_name == Some(place - 1)
                    || self.is(place - 1, Token::Ascii41)
                    || self.is(place - 1, Token::Ascii93)
            };
            let selects = depth == lowest && self.is(place, Token::Ascii46) && follows_value();
            last_name = selects.then_some(place + 1).or(last_name);
            selects
        };
        let (dot, _) = self.depths_from(self.place(start).ok()?).filter(selects).nth(number)?;
        self.tokens.get(dot + 1).map(|name| name.start as usize..name.end as usize)
    }

    /// The span of the `field(row)` that starts here, and the same as `(row).field`.
    pub fn call_as_field(&self, start: usize) -> Result<(Range<usize>, String)> {
        let first = self.place(start)?;
        let (middle, end) = (self.end(first)?, self.end(self.last_of_list(first))?);
        Ok((start..end, format!("{}.{}", &self.text[middle..end], &self.text[start..middle])))
    }

    /// The last token of the literal or the row that starts here.
    fn last_of_literal_or_row(&self, start: usize) -> Result<usize> {
        let is_last = |&(place, depth): &(usize, i32)| depth == 0 && !self.is(place, Token::Row);
        Ok(self.depths_from(self.place(start)?).find(is_last).ok_or_else(malformed)?.0)
    }

    /// The span of the `literal [NOT] IN (…)` that starts here, and the same as one comparison for each item. A row may
    /// stand for the literal.
    pub fn list_as_comparisons(&self, start: usize) -> Result<(Range<usize>, String)> {
        let last = self.last_of_literal_or_row(start)?;
        let (value, is_negated) = (&self.text[start..self.end(last)?], self.is(last + 1, Token::Not));
        let (operator, junction) = if is_negated { ("<>", " AND ") } else { ("=", " OR ") };
        let opening = self.tokens.get(last + 2 + usize::from(is_negated)).ok_or_else(malformed)?;
        let frame = self.frame_of_row(opening.start as usize)?;
        let test = |pair: &[Range<usize>]| {
            format!("{value} {operator} ({})", &self.text[pair[0].end..pair[1].start])
        };
        let tests: Vec<_> = frame.windows(2).map(test).collect();
        Ok((start..frame[frame.len() - 1].end, format!("({})", tests.join(junction))))
    }

    /// The span of the `literal [NOT] BETWEEN [SYMMETRIC] … AND …` that starts here, and the same as comparisons.
    /// A row may stand for the literal.
    pub fn between_as_comparisons(&self, start: usize) -> Result<(Range<usize>, String)> {
        let (first, last) = (self.place(start)?, self.last_of_literal_or_row(start)?);
        let (value, is_negated) = (&self.text[start..self.end(last)?], self.is(last + 1, Token::Not));
        let word = last + 1 + usize::from(is_negated);
        let is_symmetric = self.is(word + 1, Token::Symmetric);
        let is_junction = |&(place, depth): &(usize, i32)| depth == 0 && self.is(place, Token::And);
        let (junction, _) = self.depths_from(first).find(is_junction).ok_or_else(malformed)?;
        let end = self.end_of_between(start, junction)?;
        let low = &self.text[self.end(word + usize::from(is_symmetric))?..self.end(junction - 1)?];
        let high = &self.text[self.end(junction)?..end];
        let within = |low, high| format!("{value} >= ({low}) AND {value} <= ({high})");
        let test = match is_symmetric {
            true => format!("({} OR {})", within(low, high), within(high, low)),
            false => format!("({})", within(low, high)),
        };
        Ok((start..end, if is_negated { format!("(NOT {test})") } else { test }))
    }

    /// The end of the longest text from `start` on that is still a BETWEEN, whose AND is in the place `junction`.
    fn end_of_between(&self, start: usize, junction: usize) -> Result<usize> {
        use ast::AExprKind::*;
        let is_between = |&end: &usize| {
            let parsed =
                parse_expression(&format!("({})", &self.text[start..end])).ok().and_then(|it| it.node);
            matches!(parsed, Some(crate::Syntax::AExpr(it))
                if matches!(it.kind(), AexprBetween | AexprNotBetween | AexprBetweenSym | AexprNotBetweenSym))
        };
        let is_within = |&(place, depth): &(usize, i32)| {
            const ENDS: [Token; 4] = [Token::And, Token::Or, Token::Ascii44, Token::From];
            depth > 0 || depth == 0 && !ENDS.contains(&self.tokens[place].token())
        };
        let places = self.depths_from(junction + 1).take_while(is_within).filter(|(_, depth)| *depth == 0);
        places
            .map(|(place, _)| self.tokens[place].end as usize)
            .filter(is_between)
            .last()
            .ok_or_else(malformed)
    }

    /// Each place from `first` on, with how many more brackets and CASEs have been opened than closed up to its end.
    fn depths_from(&self, first: usize) -> impl Iterator<Item = (usize, i32)> {
        use Token::{Ascii40, Ascii41, Ascii46, Ascii91, Ascii93, Case, EndP};
        governor::paced(first..self.tokens.len()).scan(0, |depth, place| {
            let is_word = place > 0 && self.is(place - 1, Ascii46);
            *depth += match self.tokens[place].token() {
                Ascii40 | Ascii91 | Case if !is_word => 1,
                Ascii41 | Ascii93 | EndP if !is_word => -1,
                _ => 0,
            };
            Some((place, *depth))
        })
    }

    /// The name and the whole text of each call of a function, in text that [`crate::statement_text`] has written.
    /// That puts a space between a table and its columns, and none between a function and its arguments.
    pub fn calls(&self) -> impl Iterator<Item = (&'a str, &'a str)> {
        let is_call = |&at: &usize| {
            self.is(at + 1, Token::Ascii40)
                && self.tokens[at].end == self.tokens[at + 1].start
                // What follows these is an alias, a type, or a function of some schema.
                && ![Token::Ascii41, Token::As, Token::With, Token::Recursive, Token::Typecast, Token::Ascii46]
                    .contains(&self.tokens[at - 1].token())
                // Without these clauses it would be another call.
                && ![Token::Over, Token::Within].into_iter().any(|next| self.is(self.last_of_list(at) + 1, next))
        };
        let text = |first: usize, last: usize| {
            &self.text[self.tokens[first].start as usize..self.tokens[last].end as usize]
        };
        (1..self.tokens.len()).filter(is_call).map(move |at| (text(at, at), text(at, self.last_of_list(at))))
    }

    /// Every token that could be an identifier, as one.
    pub fn words(&self) -> BTreeSet<String> {
        let texts = self.tokens.iter().map(|token| &self.text[token.start as usize..token.end as usize]);
        governor::paced(texts).flat_map(|text| split_identifiers(text, ' ')).collect()
    }
}

/// `text` with these spans replaced. One that lies within another is left alone.
pub fn replace_spans(text: &str, mut edits: Vec<(Range<usize>, String)>) -> String {
    edits.sort_by_key(|(span, _)| (span.start, span.end));
    edits.dedup();
    let (mut edited, mut copied) = (String::new(), 0);
    for (span, new) in edits {
        if span.start >= copied {
            edited.extend([&text[copied..span.start], &new]);
            copied = span.end;
        }
    }
    edited + &text[copied..]
}
