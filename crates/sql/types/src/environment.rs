//! All that a function may know besides its arguments.

use std::cell::Cell;
use std::rc::Rc;

pub use jiff::tz::TimeZone;

use crate::calendar::Present;
use crate::{Error, Result, Type, Value};

/// Times are in microseconds since 1970.
pub trait Environment {
    fn transaction_time(&self) -> i64;

    fn statement_time(&self) -> i64 {
        self.transaction_time()
    }

    fn clock_time(&self) -> i64 {
        self.statement_time()
    }

    /// See [`crate::calendar::time_zone`].
    fn time_zone(&self) -> TimeZone {
        TimeZone::UTC
    }

    fn styles(&self) -> Styles {
        Styles::default()
    }

    fn random(&self) -> u64;

    fn enumeration(&self, _type: Type) -> Option<Rc<Enumeration>> {
        None
    }

    /// Whether the running transaction has added this label, which it then may not use.
    fn is_uncommitted_label(&self, _type: Type, _rank: i64) -> bool {
        false
    }

    /// The fields of a composite type, or of a table's rows.
    fn attributes(&self, _type: Type) -> Option<Vec<Attribute>> {
        None
    }

    /// Fails unless `value` belongs to the domain with this oid.
    fn check_domain(&self, _domain: u32, _value: &crate::Value) -> crate::Result<()> {
        Ok(())
    }

    /// Its letters are those of text search and of trigrams.
    fn database_collation(&self) -> Result<crate::Collation> {
        Ok(crate::Collation::DEFAULT)
    }

    /// A user's text search configuration.
    fn search_configuration(&self, _oid: u32) -> Option<crate::SearchMapping> {
        None
    }

    /// The name that a `regclass`, `regtype` or the like prints as.
    fn object_name(&self, _type: Type, _oid: u32) -> Option<String> {
        None
    }

    /// The inverse of [`Self::object_name`].
    fn object_oid(&self, ty: Type, _name: &str) -> Result<u32> {
        Err(Error::unsupported(format_args!("{ty} input here")))
    }

    /// Answers the functions that ask about the catalog or the session, such as `pg_get_indexdef`.
    fn inquire(&self, function: &str, _arguments: &[Value]) -> Result<Value> {
        Err(Error::unsupported(format_args!("{function}() here")))
    }

    /// Does `work` as within a routine that sets `search_path` to this value. One that finds no names has nothing to set.
    fn with_search_path(&self, _value: &str, work: &mut dyn FnMut()) -> Result<()> {
        work();
        Ok(())
    }
}

impl dyn Environment + '_ {
    /// [`Environment::with_search_path`], for work that has a result.
    pub fn along<T>(&self, search_path: &str, mut work: impl FnMut() -> Result<T>) -> Result<T> {
        let mut result = None;
        self.with_search_path(search_path, &mut || result = Some(work()))?;
        result.expect("the work has been done")
    }
}

/// The settings by which values are read from text and written as text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Styles {
    /// `IntervalStyle` is `iso_8601`.
    pub has_iso_intervals: bool,
    /// `bytea_output` is `escape`.
    pub has_escaped_bytes: bool,
    pub date_order: DateOrder,
}

/// What the numbers mean in a date such as `1/2/03`. It is part of `DateStyle`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DateOrder {
    #[default]
    MonthFirst,
    DayFirst,
    YearFirst,
}

/// A user's enum. Its values are ranks: leave gaps, and a label can later go between two others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Enumeration {
    pub name: String,
    /// (rank, label), by rank.
    pub labels: Vec<(i64, String)>,
}

/// One field of a composite type.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attribute {
    pub name: crate::Text,
    pub ty: Type,
    pub modifier: i32,
    /// The oid of its domain, whose base type `ty` then is.
    pub domain: Option<u32>,
}
/// An environment without a catalog, in UTC, where time stands still and randomness repeats.
#[derive(Default)]
pub struct Fixed {
    pub time: i64,
    draws: Cell<u64>,
}

impl Environment for Fixed {
    fn transaction_time(&self) -> i64 {
        self.time
    }

    fn random(&self) -> u64 {
        self.draws.set(self.draws.get() + 1);
        self.draws.get().wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

/// How much of its [`Environment`] a function or a cast depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Volatility {
    /// Depends on its arguments alone, so it may be folded into a cached plan.
    Immutable,
    /// Does not change within a statement.
    Stable,
    Volatile,
}

impl Present for &dyn Environment {
    fn date_order(&self) -> DateOrder {
        self.styles().date_order
    }

    fn time_zone(&self) -> TimeZone {
        Environment::time_zone(*self)
    }

    fn transaction_time(&self) -> i64 {
        Environment::transaction_time(*self)
    }
}
