//! Ranges and multiranges. Both are sets of [`Span`]s, of which a range has at most one.
//!
//! A range is held as a record whose fields are chosen so that records order as PostgreSQL's ranges do, and a
//! multirange as a record of ranges. So comparing, hashing, keys and storage need not know of either.
//!
//! Invariant: a value's spans are in order, none is empty, no two touch, and over integers and dates all are `[a,b)`.

use std::iter::Peekable;
use std::str::Chars;

use governor::paced;

use crate::binary::{malformed, take_i32};
use crate::value::integer;
use crate::{
    Environment, Error, Field, Result, Type, Value, calendar, code, parse_binary, parse_text, write_binary,
    write_framed,
};

/// A place between values, where a span starts or ends.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Edge {
    Bottom,
    At { value: Value, is_after: bool },
    Top,
}

/// The values from one edge to another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Span {
    pub start: Edge,
    pub end: Edge,
}

impl Edge {
    /// The value beside it, or NULL if there is none.
    pub fn value(&self) -> &Value {
        if let Edge::At { value, .. } = self { value } else { &Value::Null }
    }

    pub fn is_after(&self) -> bool {
        matches!(self, Edge::At { is_after: true, .. })
    }

    pub fn is_before(&self) -> bool {
        matches!(self, Edge::At { is_after: false, .. })
    }

    /// Where values can be counted, the edge after one is named as that before the next.
    fn canonical(self, subtype: Type) -> Result<Edge> {
        let Edge::At { value: Value::Int(last), is_after: true } = self else { return Ok(self) };
        let value = match subtype {
            Type::INT4 | Type::INT8 => integer(last.checked_add(1), subtype)?,
            Type::DATE if calendar::is_finite_date(last) => calendar::checked_date(last + 1)?.into(),
            _ => return Ok(self),
        };
        Ok(Edge::At { value, is_after: false })
    }
}

impl Span {
    /// A NULL bound is no bound.
    fn between([lower, upper]: [Value; 2], [includes_lower, includes_upper]: [bool; 2]) -> Span {
        let edge = |value: Value, is_after, otherwise| match value {
            Value::Null => otherwise,
            value => Edge::At { value, is_after },
        };
        Span {
            start: edge(lower, !includes_lower, Edge::Bottom),
            end: edge(upper, includes_upper, Edge::Top),
        }
    }

    pub fn of_one(value: &Value) -> Span {
        Span::between([value.clone(), value.clone()], [true; 2])
    }

    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }
}

/// The types of a range's fields. An empty range has none.
pub(crate) fn field_types(subtype: Type) -> [Type; 5] {
    [Type::BOOL, subtype, Type::BOOL, subtype, Type::BOOL]
}

pub(crate) fn record(fields: impl IntoIterator<Item = (Type, Value)>) -> Value {
    Value::Record(paced(fields).map(|(ty, value)| Field { name: "".into(), ty, value }).collect())
}

fn subtype(ty: Type) -> Type {
    ty.subtype().expect("a range's type")
}

/// The least and the greatest member of a range or a multirange, or a little beyond. `None` unless it is bounded, has
/// members, and those are integers, dates or times.
pub fn extent_of_range(value: &Value) -> Option<std::ops::RangeInclusive<i64>> {
    let spans = spans(value);
    match (spans.first()?.start.value(), &spans.last()?.end) {
        (&Value::Int(first), &Edge::At { value: Value::Int(end), is_after }) => {
            Some(first..=if is_after { end } else { end.saturating_sub(1).max(first) })
        }
        _ => None,
    }
}

/// All from the first member of a range or a multirange to its last, or else a single element.
pub struct Hull(Span);

impl Hull {
    /// `None` if `value`, which is of this type, is NULL or empty.
    pub fn of(value: &Value, ty: Type) -> Option<Hull> {
        if ty.subtype().is_none() {
            return value.non_null().map(|element| Hull(Span::of_one(element)));
        }
        let spans = spans(value.non_null()?);
        Some(Hull(Span { start: spans.first()?.start.clone(), end: spans.last()?.end.clone() }))
    }

    /// In the order of the ranges of this type, none that overlaps it comes after this one. `None` if it has no end.
    pub fn last_overlapping(&self, ty: Type) -> Option<Value> {
        let start = Edge::At { value: self.0.end.value().non_null()?.clone(), is_after: false };
        Some(from_spans(ty, [Span { start, end: Edge::Top }]))
    }

    /// Whether it begins after all members of `range`. Empty ranges sort first, and count. NULL does not.
    pub fn comes_after(&self, range: &Value) -> bool {
        !range.is_null() && spans(range).iter().all(|span| span.end <= self.0.start)
    }
}

/// The spans of a range or a multirange.
pub(crate) fn spans(value: &Value) -> Vec<Span> {
    match value.record() {
        [Field { value: Value::Bool(_), .. }, lower, excludes_lower, upper, includes_upper] => {
            let inclusions = [!excludes_lower.value.bool(), includes_upper.value.bool()];
            vec![Span::between([lower.value.clone(), upper.value.clone()], inclusions)]
        }
        ranges => paced(ranges).flat_map(|range| spans(&range.value)).collect(),
    }
}

/// The range or multirange of these spans, which must keep the invariant.
pub(crate) fn from_spans(ty: Type, spans: impl IntoIterator<Item = Span>) -> Value {
    let range = |Span { start, end }: Span| {
        // A missing upper bound is NULL, which sorts last anyway.
        let values = [
            (start != Edge::Bottom).into(),
            start.value().clone(),
            start.is_after().into(),
            end.value().clone(),
            end.is_after().into(),
        ];
        record(field_types(subtype(ty)).into_iter().zip(values))
    };
    match ty.member_range() {
        Some(member) => record(spans.into_iter().map(|span| (member, range(span)))),
        None => spans.into_iter().next().map_or_else(|| record([]), range),
    }
}

/// The range of type `ty` with these bounds, and with those of them in it that `inclusions` says.
pub(crate) fn new(ty: Type, bounds: [Value; 2], inclusions: [bool; 2]) -> Result<Value> {
    if !bounds[0].is_null() && bounds[0] > bounds[1] {
        let message = "range lower bound must be less than or equal to range upper bound";
        return Err(Error::new(code::DATA_EXCEPTION, message));
    }
    let mut span = Span::between(bounds, inclusions);
    if !span.is_empty() {
        span = Span { start: span.start.canonical(subtype(ty))?, end: span.end.canonical(subtype(ty))? };
    }
    Ok(from_spans(ty, (!span.is_empty()).then_some(span)))
}

/// Puts spans in order, and joins those that touch.
pub(crate) fn union(mut spans: Vec<Span>) -> Vec<Span> {
    spans.sort_by(|left, right| {
        governor::work(1);
        left.cmp(right)
    });
    let mut joined = Vec::<Span>::new();
    for span in spans {
        match joined.last_mut() {
            Some(last) if span.start <= last.end => *last = hull(last.clone(), span),
            _ => joined.push(span),
        }
    }
    joined
}

/// The least span that covers both. Of equal bounds, such as 1.0 and 1.00, PostgreSQL keeps the second.
pub(crate) fn hull(first: Span, second: Span) -> Span {
    Span { start: second.start.min(first.start), end: first.end.max(second.end) }
}

pub(crate) fn intersection(mut left: &[Span], mut right: &[Span]) -> Vec<Span> {
    let mut common = Vec::new();
    while let (Some(one), Some(other)) = (left.first(), right.first()) {
        governor::work(1);
        let span =
            Span { start: (&other.start).max(&one.start).clone(), end: (&one.end).min(&other.end).clone() };
        common.extend((!span.is_empty()).then_some(span));
        if one.end < other.end { left = &left[1..] } else { right = &right[1..] }
    }
    common
}

pub(crate) fn difference(left: &[Span], right: &[Span]) -> Vec<Span> {
    let starts = [Edge::Bottom].into_iter().chain(right.iter().map(|span| span.end.clone()));
    let ends = right.iter().map(|span| span.start.clone()).chain([Edge::Top]);
    intersection(left, &Vec::from_iter(starts.zip(ends).map(|(start, end)| Span { start, end })))
}

/// Reads `[1,5)`, `empty` or `{[1,5), [7,)}`.
pub(crate) fn parse(ty: Type, input: &str, environment: &dyn Environment) -> Result<Value> {
    let mut reader = Reader(input.chars().peekable());
    let written =
        if ty.member_range().is_some() { reader.list() } else { reader.range().map(Vec::from_iter) };
    let Some(written) = written.filter(|_| reader.peek().is_none()) else {
        let kind = if ty.member_range().is_some() { "multirange" } else { "range" };
        return Err(Error::new(
            code::INVALID_TEXT_REPRESENTATION,
            format!("malformed {kind} literal: \"{input}\""),
        ));
    };
    let mut all = Vec::new();
    for Written { bounds, inclusions } in written {
        let [lower, upper] = bounds.map(|text| text.map(|text| parse_text(subtype(ty), &text, environment)));
        all.extend(spans(&new(ty, [lower.transpose()?.into(), upper.transpose()?.into()], inclusions)?));
    }
    Ok(from_spans(ty, union(all)))
}

/// A range that is not written as `empty`, before its bounds are read.
struct Written {
    bounds: [Option<String>; 2],
    inclusions: [bool; 2],
}

/// Its methods return `None` for bad syntax.
struct Reader<'a>(Peekable<Chars<'a>>);

impl Reader<'_> {
    /// The next character that is no space.
    fn peek(&mut self) -> Option<char> {
        while self.0.next_if(|next| matches!(next, ' ' | '\t'..='\r')).is_some() {}
        self.0.peek().copied()
    }

    fn skip(&mut self, wanted: char) -> bool {
        self.peek();
        self.0.next_if_eq(&wanted).is_some()
    }

    fn list(&mut self) -> Option<Vec<Written>> {
        let mut ranges = self.skip('{').then(Vec::new)?;
        let mut has_more = self.peek()? != '}';
        while has_more {
            governor::work(1);
            ranges.extend(self.range()?);
            has_more = self.skip(',');
        }
        self.skip('}').then_some(ranges)
    }

    fn range(&mut self) -> Option<Option<Written>> {
        let includes_lower = self.skip('[');
        if !includes_lower && !self.skip('(') {
            return String::from_iter(self.0.by_ref().take(5)).eq_ignore_ascii_case("empty").then_some(None);
        }
        let ((lower, ','), (upper, end @ (']' | ')'))) = (self.bound()?, self.bound()?) else { return None };
        Some(Some(Written { bounds: [lower, upper], inclusions: [includes_lower, end == ']'] }))
    }

    /// A bound, unless it is left out, and the character that ends it.
    fn bound(&mut self) -> Option<(Option<String>, char)> {
        let (mut text, mut is_quoted) = (None::<String>, false);
        loop {
            let character = self.0.next()?;
            if !is_quoted && matches!(character, ',' | ']' | ')') {
                return Some((text, character));
            }
            let text = text.get_or_insert_default();
            match character {
                '\\' => text.push(self.0.next()?),
                '"' if is_quoted && self.0.next_if_eq(&'"').is_some() => text.push('"'),
                '"' => is_quoted = !is_quoted,
                _ => text.push(character),
            }
        }
    }
}

pub(crate) fn write_text(
    value: &Value,
    ty: Type,
    environment: &dyn Environment,
    out: &mut Vec<u8>,
) -> Result<()> {
    let mut texts = Vec::new();
    for Span { start, end } in paced(spans(value)) {
        // Of all that a bound's text can hold, only the space in a date or time needs quotes.
        let [lower, upper] = [&start, &end].map(|edge| {
            let text = crate::to_text(edge.value(), subtype(ty), environment)?;
            Result::<_>::Ok(if text.contains(' ') { format!("\"{text}\"") } else { text })
        });
        let brackets = (if start.is_before() { '[' } else { '(' }, if end.is_after() { ']' } else { ')' });
        texts.push(format!("{}{},{}{}", brackets.0, lower?, upper?, brackets.1));
    }
    let text = match ty.member_range() {
        Some(_) => format!("{{{}}}", texts.join(",")),
        None => texts.pop().unwrap_or("empty".into()),
    };
    out.extend(text.bytes());
    Ok(())
}

/// The flags with which a range starts on the wire. Those in pairs are for its lower and upper bound.
const EMPTY: u8 = 1;
const INCLUDED: [u8; 2] = [2, 4];
const UNBOUNDED: [u8; 2] = [8, 16];

pub(crate) fn read(ty: Type, input: &mut &[u8], environment: &dyn Environment) -> Result<Value> {
    let part = |ty, input: &mut &[u8]| {
        let length = take_i32(input)? as u32 as usize;
        parse_binary(ty, input.split_off(..length).ok_or_else(malformed)?, environment)
    };
    if let Some(member) = ty.member_range() {
        let mut all = Vec::new();
        for _ in 0..take_i32(input)? {
            all.extend(spans(&part(member, input)?));
        }
        return Ok(from_spans(ty, union(all)));
    }
    let flags = *input.split_off_first().ok_or_else(malformed)?;
    if flags & EMPTY != 0 {
        return Ok(from_spans(ty, []));
    }
    let [lower, upper] =
        UNBOUNDED.map(|flag| if flags & flag == 0 { part(subtype(ty), input) } else { Ok(Value::Null) });
    new(ty, [lower?, upper?], INCLUDED.map(|flag| flags & flag != 0))
}

pub(crate) fn write(value: &Value, ty: Type, environment: &dyn Environment, out: &mut Vec<u8>) -> Result<()> {
    let part = |value: &Value, ty, out: &mut Vec<u8>| {
        write_framed(value, out, |out| write_binary(value, ty, environment, out))
    };
    if let Some(member) = ty.member_range() {
        out.extend((value.record().len() as i32).to_be_bytes());
        return paced(value.record()).try_for_each(|range| part(&range.value, member, out));
    }
    let Some(Span { start, end }) = spans(value).pop() else {
        out.push(EMPTY);
        return Ok(());
    };
    let facts = [start.is_before(), end.is_after(), start == Edge::Bottom, end == Edge::Top];
    out.push(INCLUDED.iter().chain(&UNBOUNDED).zip(facts).map(|(flag, holds)| flag * u8::from(holds)).sum());
    let mut bounds = [&start, &end].into_iter().filter_map(|edge| edge.value().non_null());
    bounds.try_for_each(|bound| part(bound, subtype(ty), out))
}
