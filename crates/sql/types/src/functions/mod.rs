//! The built-in functions, operators and aggregates. [`Table`] explains the signatures.
//!
//! A body gets `arguments`, already of the declared types, and the `call` that it serves.

mod access_lists;
mod aggregates;
mod arrays;
mod assignments;
mod automaton;
mod bits;
mod caseless;
mod extensions;
mod function;
mod groups;
mod hashes;
mod inquiries;
mod json;
mod json_paths;
mod networks;
mod numbers;
mod ordered_sets;
mod parsing;
mod patterns;
mod ranges;
pub(crate) mod regex;
mod strings;
mod templates;
mod text_search;
mod time;
pub(crate) mod trigrams;

pub use self::assignments::with_element;
pub use self::extensions::Extension;
pub use self::function::{Accumulator, Cases, Function, Kind, Rows};
use self::function::{Call, Table};
pub use self::hashes::{has_partition_hash, partition_hash};
pub use self::text_search::vector_of_texts;
use crate::large::check_size;
use crate::{Error, Field, Result, Type, Value, to_text};
pub use inquiries::is_inquiry;

pub(crate) fn define(table: &mut Table) {
    comparisons(table);
    access_lists::define(table);
    aggregates::define(table);
    networks::define(table);
    numbers::define(table);
    arrays::define(table);
    bits::define(table);
    caseless::define(table);
    extensions::define(table);
    hashes::define(table);
    inquiries::define(table);
    json::define(table);
    json_paths::define(table);
    parsing::define(table);
    patterns::define(table);
    ranges::define(table);
    strings::define(table);
    templates::define(table);
    text_search::define(table);
    time::define(table);
    trigrams::define(table);
}

/// Whether PostgreSQL has a function of this name that we lack. It is then refused, not unknown.
pub(crate) fn is_missing(name: &str) -> bool {
    let names =
        |pattern: &str| pattern.strip_suffix('*').map_or(pattern == name, |prefix| name.starts_with(prefix));
    // The second list has the rest of its catalog: mostly what operators, types and indexes are made of.
    let lists = [include_str!("missing.txt"), include_str!("missing_internal.txt")];
    governor::paced(lists.into_iter().flat_map(str::split_whitespace)).any(names)
        || Extension::providing(name).is_some() && Function::kind_of(name).is_none()
}

/// The forms that PostgreSQL has of our functions and operators, and that we lack. They are refused too.
fn define_missing_forms(table: &mut Table) {
    for signature in [
        "+,-(_aclitem, aclitem) _aclitem",
        "age(xid) int4",
        "bit_length(bytea) int4",
        "bpchar(bpchar, int4, bool) bpchar",
        "generate_subscripts(anyarray, int4, bool) int4",
        "interval(interval, int4) interval",
        "isfinite(interval) bool",
        "length(bytea, name) int4",
        "like(bytea, bytea) bool",
        "numeric(numeric, int4) numeric",
        "position(bytea, bytea) int4",
        "time(time, int4) time",
        "timestamp(date, time) timestamp",
        "timestamp(timestamp, int4) timestamp",
        "varchar(varchar, int4, bool) varchar",
    ] {
        table.scalar(signature, |_, _| unreachable!("a call of it is refused"));
    }
}

fn comparisons(table: &mut Table) {
    // Within a family the representation is shared, so neither side needs a cast that would hide an index.
    let families: [&[Type]; 3] =
        [&[Type::INT2, Type::INT4, Type::INT8], &[Type::FLOAT4, Type::FLOAT8], &[Type::TEXT, Type::NAME]];
    let loners = "bool numeric bpchar char bytea uuid inet pg_lsn date time timestamp timestamptz interval jsonb oid xid xid8 \
                  aclitem bit varbit anyenum anyarray anyrange anymultirange record tsvector citext";
    let mut pairs: Vec<_> = loners.split(' ').filter_map(Type::named).map(|ty| [ty, ty]).collect();
    for family in families {
        pairs.extend(family.iter().flat_map(|&left| family.iter().map(move |&right| [left, right])));
    }
    // For `xmax = 0`. The integer is read without its sign, as its cast to an OID does.
    pairs.push([Type::XID, Type::OID]);
    table.predicate("=", &pairs, |sides, _| Ok((sides[0] == sides[1]).into()));
    table.predicate("<>", &pairs, |sides, _| Ok((sides[0] != sides[1]).into()));
    pairs.retain(|pair| !matches!(pair[0], Type::XID | Type::ACLITEM));
    table.predicate("<", &pairs, |sides, _| Ok((sides[0] < sides[1]).into()));
    table.predicate("<=", &pairs, |sides, _| Ok((sides[0] <= sides[1]).into()));
    table.predicate(">", &pairs, |sides, _| Ok((sides[0] > sides[1]).into()));
    table.predicate(">=", &pairs, |sides, _| Ok((sides[0] >= sides[1]).into()));
    table.scalar("num_nulls(any...) int4 lax", |all, _| {
        Ok(count(all.iter().filter(|one| one.is_null()).count()))
    });
    table.scalar("num_nonnulls(any...) int4 lax", |all, _| {
        Ok(count(all.iter().filter_map(Value::non_null).count()))
    });
}

fn count(count: usize) -> Value {
    Value::Int(count as i64)
}

fn first(arguments: &[Value], _: &Call) -> Result<Value> {
    Ok(arguments.first().cloned().unwrap_or_default())
}

fn rows(values: impl IntoIterator<Item = Value> + 'static) -> Result<Rows> {
    Ok(Box::new(values.into_iter().map(Ok)))
}

/// From `start` to `stop`, which lies in the given direction, inclusive.
fn series(
    start: Value,
    stop: Value,
    direction: i64,
    next: impl Fn(&Value) -> Option<Value> + 'static,
) -> Result<Rows> {
    if direction == 0 {
        return Err(Error::invalid_parameter("step size cannot equal zero"));
    }
    let within = move |value: &Value| if direction > 0 { *value <= stop } else { *value >= stop };
    rows(std::iter::successors(Some(start), next).take_while(within))
}

impl Call<'_> {
    /// What is compared in place of `value`, which is like the first argument or one of its elements.
    fn comparand(&self, value: &Value) -> Result<Value> {
        if self.function.ignores_marks { value.unmarked(self.argument(0)) } else { Ok(value.clone()) }
    }

    fn result(&self) -> Type {
        self.function.result
    }

    fn collation(&self) -> crate::Collation {
        self.function.collation.unwrap_or(crate::Collation::C)
    }
    fn argument(&self, index: usize) -> Type {
        self.function.arguments[index]
    }

    /// One row of a function that has several columns.
    fn record<const N: usize>(&self, values: [Value; N]) -> Value {
        let fields = self.function.columns.iter().zip(values);
        Value::Record(fields.map(|(&(name, ty), value)| Field { name: name.into(), ty, value }).collect())
    }

    fn text_of(&self, arguments: &[Value], index: usize) -> Result<String> {
        to_text(&arguments[index], self.argument(index), self.environment)
    }
}
