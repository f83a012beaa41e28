//! An index or a generated column keeps what an immutable expression gave, so the label must be true.

use std::cell::Cell;
use std::rc::Rc;

use types::*;

use crate::calls::{call_sql, combinations, concrete, resolve, spelling, values};
use crate::postgres::Postgres;
use crate::samples;

/// An environment that notes whether it was asked anything.
#[derive(Default)]
struct Tripwire(Cell<bool>);

impl Tripwire {
    fn trip<T>(&self, answer: T) -> T {
        self.0.set(true);
        answer
    }
}

impl Environment for Tripwire {
    fn transaction_time(&self) -> i64 {
        self.trip(0)
    }

    fn time_zone(&self) -> TimeZone {
        self.trip(TimeZone::UTC)
    }

    fn styles(&self) -> Styles {
        self.trip(Styles::default())
    }

    fn random(&self) -> u64 {
        self.trip(0)
    }

    fn enumeration(&self, _: Type) -> Option<Rc<Enumeration>> {
        self.trip(None)
    }

    fn object_name(&self, _: Type, _: u32) -> Option<String> {
        self.trip(None)
    }

    fn object_oid(&self, _: Type, _: &str) -> Result<u32> {
        self.trip(Ok(0))
    }

    fn inquire(&self, _: &str, _: &[Value]) -> Result<Value> {
        self.trip(Ok(Value::Null))
    }
}

/// A cast, an operator or a function, with the types of its arguments.
enum Routine {
    Cast(Cast),
    Function(Function),
}

impl Routine {
    /// Aggregates are left out, since no stored expression can hold one.
    fn all() -> Vec<Routine> {
        let types: Vec<_> =
            samples::types().into_iter().chain([Type::RECORD, Type::RECORD.array().unwrap()]).collect();
        let pairs = types.iter().flat_map(|&from| types.iter().map(move |&to| (from, to)));
        let casts = pairs.filter_map(|(from, to)| Cast::explicit(from, to).ok()).map(Routine::Cast);
        let functions = Function::signatures().flat_map(|(name, parameters)| {
            concrete(parameters).into_iter().filter_map(move |types| resolve(name, &types).ok())
        });
        casts
            .chain(functions.filter(|function| function.kind == Kind::Scalar).map(Routine::Function))
            .collect()
    }

    fn arguments(&self) -> &[Type] {
        match self {
            Routine::Cast(cast) => std::slice::from_ref(&cast.from),
            Routine::Function(function) => &function.arguments,
        }
    }

    fn is_immutable(&self) -> bool {
        match self {
            Routine::Cast(cast) => cast.volatility() == Volatility::Immutable,
            Routine::Function(function) => function.volatility == Volatility::Immutable,
        }
    }

    fn consults_environment(&self, arguments: &[Value]) -> bool {
        let tripwire = Tripwire::default();
        let _ = match self {
            Routine::Cast(cast) => cast.apply(arguments[0].clone(), &tripwire),
            Routine::Function(function) => function.call(arguments, &tripwire),
        };
        tripwire.0.get()
    }

    /// Over columns that are named after their types.
    fn sql(&self) -> String {
        let columns: Vec<_> = self.arguments().iter().map(|ty| format!("c{}", ty.oid())).collect();
        match self {
            Routine::Cast(cast) => format!("{}::{}", columns[0], spelling(cast.to)),
            Routine::Function(function) => {
                call_sql(function.name, &Vec::from_iter(columns.iter().map(String::as_str)))
            }
        }
    }

    fn describe(&self) -> String {
        format!("{} of {:?}", self.sql(), Vec::from_iter(self.arguments().iter().map(Type::to_string)))
    }
}

/// The usual samples, and a record that prints differently in each time zone.
fn samples_of(ty: Type) -> Vec<Value> {
    let record =
        Value::Record([Field { name: "at".into(), ty: Type::TIMESTAMPTZ, value: Value::Int(0) }].into());
    match ty {
        Type::RECORD => vec![record],
        _ if ty.element() == Some(Type::RECORD) => vec![Value::from_iter([record])],
        _ => values(ty),
    }
}

#[test]
fn nothing_immutable_consults_the_session() {
    let is_mislabelled = |routine: &Routine| {
        let samples: Vec<_> = routine.arguments().iter().map(|&ty| samples_of(ty)).collect();
        routine.is_immutable()
            && combinations(&samples).iter().any(|chosen| routine.consults_environment(chosen))
    };
    let mislabelled: Vec<_> =
        Routine::all().into_iter().filter(is_mislabelled).map(|it| it.describe()).collect();
    assert!(mislabelled.is_empty(), "{mislabelled:#?}");
}

/// PostgreSQL calls these immutable although they are not, or we have no use for them in an index.
const STRICTER_HERE: [&str; 2] = ["pg_catalog.age(c1184, c1184)", "pg_catalog.acldefault(c18, c26)"];

/// What only we call immutable is left to the test above: PostgreSQL has settings that we lack.
#[tokio::test]
async fn a_function_may_be_indexed_if_postgresql_allows_it() {
    let Some(server) = Postgres::start() else { return };
    let mut postgres = server.connect().await;
    let columns =
        Vec::from_iter(samples::types().into_iter().map(|ty| format!("c{} {}", ty.oid(), spelling(ty))));
    postgres.run(&format!("CREATE TEMPORARY TABLE every_type ({})", columns.join(", "))).await.unwrap();
    let (mut compared, mut differences) = (0, Vec::new());
    for routine in Routine::all() {
        let create = format!("BEGIN; CREATE INDEX ON every_type ((({}) IS NULL))", routine.sql());
        let outcome = postgres.run(&create).await;
        postgres.roll_back().await.unwrap();
        let is_immutable_there = match outcome {
            Ok(_) => true,
            Err(error) if error.code() == code::INVALID_OBJECT_DEFINITION => false,
            Err(_) => continue,
        };
        compared += 1;
        // The text of a `bytea` depends on `bytea_output`.
        let has_bytes = routine.arguments().iter().any(|ty| ty.element_or_self() == Type::BYTEA);
        if is_immutable_there
            && !routine.is_immutable()
            && !has_bytes
            && !STRICTER_HERE.contains(&&*routine.sql())
        {
            differences.push(routine.describe());
        }
    }
    println!("{compared} compared");
    assert!(differences.is_empty(), "{differences:#?}");
}
