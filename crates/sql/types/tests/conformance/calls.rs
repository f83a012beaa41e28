//! Every cast, operator and function, applied to the samples: as SQL, and as what we make of it.

use std::hash::{DefaultHasher, Hash, Hasher};

use types::*;

use crate::samples;

/// Calls with more combinations of arguments than this get a fixed selection.
const COMBINATIONS: usize = 3000;
pub const ZONE: &str = "America/New_York";

pub struct NewYork;

impl Environment for NewYork {
    fn transaction_time(&self) -> i64 {
        0
    }

    fn random(&self) -> u64 {
        0
    }

    /// That of the server which it is compared with.
    fn database_collation(&self) -> Result<Collation> {
        Ok(Collation::C)
    }

    fn object_name(&self, _: Type, oid: u32) -> Option<String> {
        Type::from_oid(oid).map(|ty| ty.to_string())
    }

    fn time_zone(&self) -> TimeZone {
        calendar::time_zone(ZONE).unwrap()
    }
}

/// An expression, and its type with the text of each row.
pub struct Case {
    pub sql: String,
    pub answer: Result<(Type, Vec<Value>)>,
}

#[derive(Clone)]
struct Argument {
    sql: String,
    value: Value,
}

fn literal(ty: Type, input: &str) -> String {
    format!("{}::{}", quote_literal(input), spelling(ty))
}

/// `character` alone would mean `character(1)`.
pub fn spelling(ty: Type) -> String {
    if ty == Type::BPCHAR { ty.name().into() } else { ty.to_string() }
}

pub fn values(ty: Type) -> Vec<Value> {
    arguments(ty).into_iter().map(|argument| argument.value).collect()
}

fn arguments(ty: Type) -> Vec<Argument> {
    let valid =
        |input| Some(Argument { sql: literal(ty, input), value: parse_text(ty, input, &NewYork).ok()? });
    let null = Argument { sql: format!("NULL::{}", spelling(ty)), value: Value::Null };
    samples::inputs(ty).into_iter().filter_map(valid).chain([null]).collect()
}

pub fn inputs_and_casts() -> Vec<Case> {
    let mut cases = Vec::new();
    let limited = [
        (Type::NUMERIC, &[5, 2][..]),
        (Type::NUMERIC, &[3, -2]),
        (Type::VARCHAR, &[2]),
        (Type::BPCHAR, &[3]),
        (Type::TIMESTAMP, &[0]),
    ];
    let limited = limited.map(|(ty, numbers)| (ty, ty.modifier(numbers).unwrap()));
    let targets: Vec<_> = samples::types().into_iter().map(|ty| (ty, NO_MODIFIER)).chain(limited).collect();
    for from in samples::types() {
        for input in samples::inputs(from) {
            cases.push(Case {
                sql: literal(from, input),
                answer: parse_text(from, input, &NewYork).map(|value| (from, vec![value])),
            });
        }
        for (argument, &(to, modifier)) in
            arguments(from).iter().flat_map(|one| targets.iter().map(move |to| (one, to)))
        {
            let value = Cast::explicit(from, to)
                .and_then(|cast| cast.with_modifier(modifier).apply(argument.value.clone(), &NewYork));
            let target = if modifier < 0 { spelling(to) } else { to.format(modifier) };
            cases.push(Case {
                sql: format!("({})::{target}", argument.sql),
                answer: value.map(|value| (to, vec![value])),
            });
        }
    }
    cases
}

fn is_operator(name: &str) -> bool {
    !name.starts_with(char::is_alphabetic)
}

pub fn resolve(name: &str, types: &[Type]) -> Result<Function> {
    if is_operator(name) { Function::operator(name, types) } else { Function::resolve(name, types) }
}

pub fn call_sql(name: &str, arguments: &[&str]) -> String {
    match arguments {
        [right] if is_operator(name) => format!("{name} ({right})"),
        [left, right] if is_operator(name) => format!("({left}) {name} ({right})"),
        _ => format!("pg_catalog.{name}({})", arguments.join(", ")),
    }
}

/// Which overload each mix of types chooses, shown by the result's type.
pub fn resolutions() -> Vec<Case> {
    let types: Vec<_> = samples::types().into_iter().chain([Type::UNKNOWN]).collect();
    let mut shapes: Vec<_> =
        Function::signatures().map(|(name, parameters)| (name, parameters.len())).collect();
    shapes.sort_unstable();
    shapes.dedup();
    let mut cases = Vec::new();
    for (name, count) in shapes.into_iter().filter(|&(_, count)| matches!(count, 1 | 2)) {
        for chosen in combinations(&vec![types.clone(); count]) {
            // What we refuse is a gap and no wrong answer.
            let Ok(function) = resolve(name, &chosen) else { continue };
            let nulls = chosen.iter().map(|&ty| {
                if ty == Type::UNKNOWN { "NULL".into() } else { format!("NULL::{}", spelling(ty)) }
            });
            let nulls: Vec<String> = nulls.collect();
            let sql = call_sql(name, &nulls.iter().map(String::as_str).collect::<Vec<_>>()) + " LIMIT 0";
            cases.push(Case { sql, answer: Ok((function.result, Vec::new())) });
        }
    }
    cases
}

pub fn functions() -> Vec<Case> {
    let mut cases = Vec::new();
    for (name, parameters) in Function::signatures() {
        for types in concrete(parameters) {
            let Ok(function) = resolve(name, &types) else { continue };
            let reads_clock = function.volatility == Volatility::Stable
                && (types.is_empty() || name == "age" && types.len() == 1);
            let asks_catalog = function.volatility == Volatility::Stable
                && (name.contains("pg_")
                    || name.contains("desc")
                    || name.contains("has_")
                    || name.starts_with("to_reg")
                    || ["acldefault", "format_type", "current_setting", "current_schemas"].contains(&name));
            if function.arguments != types
                || asks_catalog
                || function.volatility == Volatility::Volatile
                || reads_clock
            {
                continue;
            }
            let columns: Vec<_> = types.iter().map(|&ty| arguments(ty)).collect();
            cases.extend(combinations(&columns).iter().map(|chosen| case(&function, chosen, &columns)));
        }
    }
    cases
}

/// The types to try in place of polymorphic ones.
pub fn concrete(parameters: &[Type]) -> Vec<Vec<Type>> {
    let instance = |element: Type| {
        let replace = |&ty: &Type| match ty {
            Type::ANYARRAY | Type::ANYCOMPATIBLEARRAY => element.array().unwrap_or(element),
            Type::ANYRANGE => element.ranges().map_or(element, |ranges| ranges[0]),
            Type::ANYMULTIRANGE => element.ranges().map_or(element, |ranges| ranges[1]),
            _ if ty.category() == Category::Pseudo => element,
            _ => ty,
        };
        parameters.iter().map(replace).collect::<Vec<_>>()
    };
    let mut instances: Vec<_> = samples::types().into_iter().map(instance).collect();
    instances.dedup();
    instances.retain(|types| types.iter().all(|&ty| !samples::inputs(ty).is_empty()));
    instances
}

pub fn combinations<T: Clone>(columns: &[Vec<T>]) -> Vec<Vec<T>> {
    let total: usize = columns.iter().map(Vec::len).product();
    let combination = |index: usize| {
        let mut hasher = DefaultHasher::new();
        index.hash(&mut hasher);
        let mut rest = if total > COMBINATIONS { hasher.finish() as usize } else { index };
        let pick = |column: &Vec<T>| {
            let place = rest % column.len();
            rest /= column.len();
            column[place].clone()
        };
        columns.iter().map(pick).collect()
    };
    (0..total.min(COMBINATIONS)).map(combination).collect()
}

fn case(function: &Function, chosen: &[Argument], columns: &[Vec<Argument>]) -> Case {
    let values = |row: &[Argument]| row.iter().map(|argument| argument.value.clone()).collect::<Vec<_>>();
    let texts = |row: &[Argument]| row.iter().map(|argument| argument.sql.clone()).collect::<Vec<_>>();
    let mut sql = call_sql(function.name, &texts(chosen).iter().map(String::as_str).collect::<Vec<_>>());
    let rows = match function.kind {
        Kind::Scalar => function.call(&values(chosen), &NewYork).map(|value| vec![value]),
        Kind::Set => {
            sql += " LIMIT 5";
            function.rows(&values(chosen), &NewYork).and_then(|rows| rows.take(5).collect())
        }
        Kind::Aggregate if chosen.is_empty() => {
            sql = "count(*) WHERE false".into();
            function.accumulator().finish(&NewYork).map(|value| vec![value])
        }
        Kind::Aggregate => {
            // The chosen row, between two others.
            let sample =
                |place: usize| columns.iter().map(|column| column[place].clone()).collect::<Vec<_>>();
            let rows = [sample(1), chosen.to_vec(), sample(2)];
            let list = rows.each_ref().map(|row| format!("({})", texts(row).join(", "))).join(", ");
            sql = format!(
                "{} FROM (VALUES {list}) t",
                call_sql(function.name, &["column1", "column2"][..chosen.len()])
            );
            let mut accumulator = function.accumulator();
            let added = rows.iter().try_for_each(|row| accumulator.add(&values(row), &NewYork));
            added.and_then(|()| accumulator.finish(&NewYork)).map(|value| vec![value])
        }
    };
    Case { sql, answer: rows.map(|rows| (function.result, rows)) }
}
