//! Functions on ranges and multiranges. Each is written once, for the spans of either.

use super::aggregates::collect;
use super::function::{Call, Table};
use super::{first, rows};
use crate::range::{self, Edge, Span, difference, from_spans, hull, intersection, spans, union};
use crate::{Error, Result, Value, code};

pub(super) fn define(table: &mut Table) {
    constructors(table);
    bounds(table);
    relations(table);
    combinations(table);
}

fn constructors(table: &mut Table) {
    macro_rules! each {
        ($($prefix:literal $subtype:literal),*) => {$(
            table.scalar(concat!($prefix, "range(T, T, text?) ", $prefix, "range lax | ", $subtype), new_range);
            table.scalar(concat!($prefix, "multirange(", $prefix, "range...?) ", $prefix, "multirange lax"), new_multirange);
        )*};
    }
    each!("int4" "int4", "int8" "int8", "num" "numeric", "date" "date", "ts" "timestamp", "tstz" "timestamptz");
    table.scalar("multirange(anyrange) anymultirange", new_multirange);
    table.set("unnest(anymultirange) anyrange", |all, _| {
        rows(Vec::from_iter(all[0].record().iter().map(|range| range.value.clone())))
    });
}

fn new_range(arguments: &[Value], call: &Call) -> Result<Value> {
    let null = || Error::new(code::DATA_EXCEPTION, "range constructor flags argument must not be null");
    let flags =
        arguments.get(2).map_or(Ok("[)"), |flags| flags.non_null().map(Value::text).ok_or_else(null))?;
    let [lower @ (b'[' | b'('), upper @ (b']' | b')')] = *flags.as_bytes() else {
        return Err(Error::new(code::SYNTAX_ERROR, "invalid range bound flags"));
    };
    range::new(call.result(), [arguments[0].clone(), arguments[1].clone()], [lower == b'[', upper == b']'])
}

fn new_multirange(members: &[Value], call: &Call) -> Result<Value> {
    match members {
        [Value::Null] => Ok(Value::Null),
        _ if members.iter().any(Value::is_null) => {
            Err(Error::new(code::NULL_VALUE_NOT_ALLOWED, "multirange values cannot contain null members"))
        }
        _ => Ok(from_spans(call.result(), union(members.iter().flat_map(spans).collect()))),
    }
}

/// From the start of its first span to the end of its last, unless it is empty.
fn extent(value: &Value) -> Option<Span> {
    spans(value).into_iter().reduce(hull)
}

fn bounds(table: &mut Table) {
    macro_rules! tests {
        ($($name:literal $test:expr;)*) => {$(
            table.scalar(concat!($name, "(T) bool | anyrange anymultirange"), |all, _| {
                Ok(extent(&all[0]).is_some_and($test).into())
            });
        )*};
    }
    tests! {
        "lower_inc" |span| span.start.is_before();
        "upper_inc" |span| span.end.is_after();
        "lower_inf" |span| span.start == Edge::Bottom;
        "upper_inf" |span| span.end == Edge::Top;
    }
    table.scalar("isempty(T) bool | anyrange anymultirange", |all, _| Ok(all[0].record().is_empty().into()));
    table.scalar("lower(T) anyelement | anyrange anymultirange", |all, _| {
        Ok(extent(&all[0]).map(|span| span.start.value().clone()).into())
    });
    table.scalar("upper(T) anyelement | anyrange anymultirange", |all, _| {
        Ok(extent(&all[0]).map(|span| span.end.value().clone()).into())
    });
}

/// None of these relations holds of an empty range.
fn extents_are(sides: &[Value], related: fn(Span, Span) -> bool) -> bool {
    extent(&sides[0]).zip(extent(&sides[1])).is_some_and(|(left, right)| related(left, right))
}

fn covers(outer: &Value, inner: &[Span]) -> bool {
    difference(inner, &spans(outer)).is_empty()
}

fn relations(table: &mut Table) {
    macro_rules! relations {
        ($($operator:literal $sides:ident => $holds:expr;)*) => {$(
            for signature in [
                concat!($operator, "(anyrange, T) bool | anyrange anymultirange"),
                concat!($operator, "(anymultirange, T) bool | anyrange anymultirange"),
            ] {
                table.scalar(signature, |$sides, _| Ok(Value::Bool($holds)));
            }
        )*};
    }
    relations! {
        "@>" sides => covers(&sides[0], &spans(&sides[1]));
        "<@" sides => covers(&sides[1], &spans(&sides[0]));
        "&&" sides => !intersection(&spans(&sides[0]), &spans(&sides[1])).is_empty();
        "<<" sides => extents_are(sides, |left, right| left.end <= right.start);
        ">>" sides => extents_are(sides, |left, right| left.start >= right.end);
        "&<" sides => extents_are(sides, |left, right| left.end <= right.end);
        "&>" sides => extents_are(sides, |left, right| left.start >= right.start);
        "-|-" sides => extents_are(sides, |left, right| left.end == right.start || left.start == right.end);
    }
    table.scalar("@>(T, anyelement) bool | anyrange anymultirange", |sides, _| {
        Ok(covers(&sides[0], &[Span::of_one(&sides[1])]).into())
    });
    table.scalar("<@(anyelement, T) bool | anyrange anymultirange", |sides, _| {
        Ok(covers(&sides[1], &[Span::of_one(&sides[0])]).into())
    });
}

/// A result that is a range can have no gap.
fn contiguous(operation: &str, spans: Vec<Span>, call: &Call) -> Result<Value> {
    if spans.len() > 1 && call.result().member_range().is_none() {
        let message = format!("result of range {operation} would not be contiguous");
        return Err(Error::new(code::DATA_EXCEPTION, message));
    }
    Ok(from_spans(call.result(), spans))
}

fn common(left: &Value, right: &Value, call: &Call) -> Value {
    from_spans(call.result(), intersection(&spans(left), &spans(right)))
}

fn combinations(table: &mut Table) {
    table.scalar("+(T, T) T | anyrange anymultirange", |sides, call| {
        contiguous("union", union(sides.iter().flat_map(spans).collect()), call)
    });
    table.scalar("-(T, T) T | anyrange anymultirange", |sides, call| {
        contiguous("difference", difference(&spans(&sides[0]), &spans(&sides[1])), call)
    });
    table.scalar("*(T, T) T | anyrange anymultirange", |sides, call| Ok(common(&sides[0], &sides[1], call)));
    for signature in ["range_merge(anyrange, anyrange) anyrange", "range_merge(anymultirange) anyrange"] {
        table.scalar(signature, |all, call| {
            Ok(from_spans(call.result(), all.iter().flat_map(spans).reduce(hull)))
        });
    }
    table.aggregate("range_agg(T) anymultirange | anyrange anymultirange", collect, |all, call| {
        if all.is_empty() { Ok(Value::Null) } else { new_multirange(all, call) }
    });
    table.aggregate(
        "range_intersect_agg(T) T | anyrange anymultirange",
        |state, row, call| {
            *state = vec![state.first().map_or_else(|| row[0].clone(), |known| common(known, &row[0], call))];
            Ok(())
        },
        first,
    );
}
