//! `ts_headline`: an excerpt of a document, with the words of a query marked.
//!
//! An excerpt grows from a *cover*: a shortest stretch of the document that matches the query.

use std::cmp::Reverse;
use std::ops::Range;

use governor::paced;

use crate::TokenKind::{self, *};
use crate::matching::{Document, Matches};
use crate::vector::LAST_POSITION;
use crate::{Analyzer, Error, Node, Operator, Query, Result, Term};

/// The options of `ts_headline`.
pub struct Headline {
    pub most_words: i64,
    pub least_words: i64,
    /// An excerpt should not end in a word of this many bytes or fewer.
    pub short_word: i64,
    /// With 0 there is one excerpt, which starts at its cover where it can.
    pub most_fragments: i64,
    pub shows_all: bool,
    pub start_mark: String,
    pub stop_mark: String,
    pub delimiter: String,
}

impl Default for Headline {
    fn default() -> Headline {
        Headline {
            most_words: 35,
            least_words: 15,
            short_word: 3,
            most_fragments: 0,
            shows_all: false,
            start_mark: "<b>".into(),
            stop_mark: "</b>".into(),
            delimiter: " ... ".into(),
        }
    }
}

/// A token of the document. One that several terms ask for is listed for each.
#[derive(Clone, Copy)]
struct Piece<'a> {
    kind: TokenKind,
    text: &'a str,
    position: i32,
    term: Option<&'a Term<'a>>,
    is_repeat: bool,
}

impl Piece<'_> {
    /// Its parts follow it, and stand for it.
    fn is_whole(&self) -> bool {
        matches!(self.kind, Url | AsciiCompound | Compound | NumberedCompound)
    }

    fn words(&self) -> i64 {
        governor::work(1);
        (!self.is_whole() && !matches!(self.kind, Blank | Tag)).into()
    }

    fn is_hit(&self) -> bool {
        self.term.is_some() && !self.is_repeat
    }
}

impl Document for [Piece<'_>] {
    fn places(&self, term: &Term) -> Option<Vec<i32>> {
        let own = paced(self).filter(|piece| piece.term.is_some_and(|own| std::ptr::eq(own, term)));
        Some(own.map(|piece| piece.position).collect())
    }
}

fn hits(pieces: &[Piece]) -> usize {
    pieces.iter().filter(|piece| piece.is_hit()).count()
}

fn words(pieces: &[Piece]) -> i64 {
    pieces.iter().map(Piece::words).sum()
}

/// How many of the pieces it takes to have so many words, or else all of them.
fn reach<'a>(pieces: impl IntoIterator<Item = &'a Piece<'a>>, mut words: i64) -> usize {
    let is_needed = |piece: &&Piece| {
        let is_needed = words > 0;
        words -= piece.words();
        is_needed
    };
    pieces.into_iter().take_while(is_needed).count()
}

/// Sets of places, of each of which a cover needs one. `None` if the document does not match.
fn requirements(node: &Node, pieces: &[Piece]) -> Option<Vec<Matches>> {
    match node {
        Node::Not(inner) => (!inner.is_in(pieces)).then(Vec::new),
        Node::Pair(Operator::And, sides) => {
            Some([requirements(&sides[0], pieces)?, requirements(&sides[1], pieces)?].concat())
        }
        Node::Pair(Operator::Or, sides) => {
            match (requirements(&sides[0], pieces), requirements(&sides[1], pieces)) {
                (Some(left), Some(right)) if left.is_empty() || right.is_empty() => {
                    Some([left, right].concat())
                }
                (Some(left), Some(right)) => {
                    let either = |one: &Matches, other: &Matches| {
                        Matches::ending_at([&one.ends[..], &other.ends].concat(), one.width.max(other.width))
                    };
                    Some(left.iter().flat_map(|one| right.iter().map(|other| either(one, other))).collect())
                }
                (left, right) => left.or(right),
            }
        }
        _ => node
            .locate(pieces)
            .filter(Matches::exist)
            .map(|it| if it.is_inverted { vec![] } else { vec![it] }),
    }
}

fn covers(root: &Node, pieces: &[Piece]) -> Vec<Range<usize>> {
    let required = requirements(root, pieces).unwrap_or_default();
    let wanted = Vec::from_iter((0..pieces.len()).filter(|&place| pieces[place].term.is_some()));
    let next_stretch = |from: i32| {
        let first_ends = paced(&required).map(|it| it.ends.get(it.ends.partition_point(|&end| end < from)));
        let end = *first_ends.collect::<Option<Vec<_>>>()?.into_iter().max()?;
        let last_start =
            |it: &Matches| paced(&it.ends).map(|end| end - it.width).rfind(|&start| start <= end);
        Some((required.iter().filter_map(last_start).min()?.max(from), end))
    };
    let stretches = std::iter::successors(next_stretch(0), |(start, _)| next_stretch(start + 1));
    let spans = stretches.filter_map(|(start, end)| {
        let within = &wanted[wanted.partition_point(|&place| pieces[place].position < start)..];
        let within = &within[..within.partition_point(|&place| pieces[place].position <= end)];
        Some(*within.first()?..within.last()? + 1)
    });
    spans.filter(|span| root.is_in(&pieces[span.clone()])).collect()
}

impl Headline {
    pub fn of(&self, text: &str, query: &Query, analyzer: &Analyzer) -> Result<String> {
        self.check()?;
        let (terms, mut pieces, mut position) = (Vec::from_iter(query.terms()), Vec::new(), 0);
        for (kind, text, lexeme) in analyzer.analyze(text) {
            position = (position + i32::from(lexeme.is_some())).min(LAST_POSITION.into());
            let mut asking =
                paced(&terms).filter(|term| lexeme.as_ref().is_some_and(|it| term.is_spelled(it)));
            let piece = Piece { kind, text, position, term: asking.next().copied(), is_repeat: false };
            pieces.push(piece);
            pieces.extend(asking.map(|&term| Piece { term: Some(term), is_repeat: true, ..piece }));
        }
        let covers = query.0.as_ref().map_or(Vec::new(), |root| covers(root, &pieces));
        let mut shown = vec![self.shows_all && self.most_fragments == 0; pieces.len()];
        if self.most_fragments != 0 {
            self.show_fragments(&pieces, &covers, &mut shown);
        } else if !self.shows_all {
            shown[self.best_excerpt(&pieces, &covers).unwrap_or_default()].fill(true);
        }
        if !shown.contains(&true) {
            shown[..reach(&pieces, self.least_words)].fill(true);
        }
        Ok(self.write(&pieces, &shown))
    }

    fn check(&self) -> Result<()> {
        let faults = [
            (self.least_words >= self.most_words, "MinWords must be less than MaxWords"),
            (self.least_words <= 0, "MinWords must be positive"),
            (self.short_word < 0, "ShortWord must be >= 0"),
            (self.most_fragments < 0, "MaxFragments must be >= 0"),
        ];
        let fault = faults.iter().find(|fault| fault.0 && !self.shows_all);
        fault.map_or(Ok(()), |fault| Err(Error::InvalidParameter(fault.1.into())))
    }

    fn is_good_end(&self, piece: &Piece) -> bool {
        let is_no_prose =
            matches!(piece.kind, Scientific | Version | Decimal | Signed | Unsigned | Protocol | Entity);
        piece.is_hit() || piece.words() > 0 && !is_no_prose && piece.text.len() as i64 > self.short_word
    }

    fn best_excerpt(&self, pieces: &[Piece], covers: &[Range<usize>]) -> Option<Range<usize>> {
        let excerpts = covers.iter().map(|cover| (self.excerpt(pieces, cover), cover.end));
        let merit = |(span, cover_end): &(Range<usize>, usize)| {
            Reverse((
                span.end >= *cover_end,
                hits(&pieces[span.clone()]),
                self.is_good_end(&pieces[span.end - 1]),
            ))
        };
        Some(excerpts.min_by_key(merit)?.0)
    }

    /// A cover, cut or extended to a good length and a good end.
    fn excerpt(&self, pieces: &[Piece], cover: &Range<usize>) -> Range<usize> {
        let (mut start, mut end) =
            (cover.start, cover.start + reach(&pieces[cover.clone()], self.most_words));
        let mut length = words(&pieces[start..end]);
        if length >= self.most_words {
            let mut last = end.min(cover.end - 1);
            while length > self.least_words && !self.is_good_end(&pieces[last]) {
                length -= pieces[last].words();
                (end, last) = (last, last - 1);
            }
            return start..end;
        }
        let is_done = |length, edge: &Piece| {
            length >= self.most_words || length >= self.least_words && self.is_good_end(edge)
        };
        while end < pieces.len() && !is_done(length, &pieces[end - 1]) {
            length += pieces[end].words();
            end += 1;
        }
        let mut is_short = length < self.least_words;
        while is_short && start > 0 {
            start -= 1;
            length += pieces[start].words();
            is_short = !is_done(length, &pieces[start]);
        }
        start..end
    }

    /// The covers, cut into stretches that are short enough and run from hit to hit. Each has its number of words.
    fn fragments(&self, pieces: &[Piece], covers: &[Range<usize>]) -> Vec<(Range<usize>, i64)> {
        let mut fragments = Vec::new();
        for mut rest in covers.iter().cloned() {
            while !rest.is_empty() {
                let start = rest.clone().find(|&place| pieces[place].is_hit()).unwrap_or(rest.end - 1);
                let limit = start + reach(&pieces[start..rest.end], self.most_words);
                let (mut end, mut length) = (rest.end, words(&pieces[start..limit]));
                if limit + 1 < rest.end {
                    end = (start..=limit).rfind(|&place| pieces[place].is_hit()).unwrap_or(start) + 1;
                    length -= words(&pieces[end..=limit]);
                }
                fragments.push((start..end, length));
                rest.start = end;
            }
        }
        fragments
    }

    /// Shows those with the most hits in the fewest words, each with as much around it as there is room for.
    fn show_fragments(&self, pieces: &[Piece], covers: &[Range<usize>], shown: &mut [bool]) {
        let mut fragments = self.fragments(pieces, covers);
        fragments.sort_by_cached_key(|(span, length)| (Reverse(hits(&pieces[span.clone()])), *length));
        let mut wanted = self.most_fragments;
        for (span, length) in paced(fragments) {
            if wanted <= 0 || shown[span.clone()].contains(&true) {
                continue;
            }
            let unshown = |place: usize| (!shown[place]).then_some(&pieces[place]);
            let is_good_end = |place: &usize| self.is_good_end(&pieces[*place]);
            let room = self.most_words - length;
            let before = reach((0..span.start).rev().map_while(unshown), room / 2);
            let start = (span.start - before..span.start).find(is_good_end).unwrap_or(span.start);
            let after =
                reach((span.end..pieces.len()).map_while(unshown), room - words(&pieces[start..span.start]));
            let end = (span.end..span.end + after).rfind(is_good_end).map_or(span.end, |last| last + 1);
            shown[start..end].fill(true);
            wanted -= 1;
        }
    }

    fn write(&self, pieces: &[Piece], shown: &[bool]) -> String {
        let (mut out, mut has_begun, mut has_gap) = (String::new(), false, false);
        for (piece, &is_shown) in paced(pieces).zip(shown).filter(|(piece, _)| !piece.is_repeat) {
            if is_shown && has_begun && has_gap {
                governor::reserve(self.delimiter.len());
                out.push_str(&self.delimiter);
            }
            (has_begun, has_gap) = (has_begun || is_shown, !is_shown);
            match piece.kind {
                _ if !is_shown || piece.is_whole() => {}
                Tag if !self.shows_all => out.push(' '),
                _ if piece.is_hit() => {
                    governor::reserve(self.start_mark.len() + self.stop_mark.len());
                    out.extend([&self.start_mark, piece.text, &self.stop_mark]);
                }
                _ => out.push_str(piece.text),
            }
        }
        out
    }
}
