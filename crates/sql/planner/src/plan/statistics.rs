//! What is known of a table's contents. It may be out of date, so it decides only how a plan goes about its work.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;

use super::Layout;

/// Estimates for one table, made from a sample of it.
#[derive(Debug, Default)]
pub struct Statistics {
    pub rows: f64,
    /// For each column, how many different values it holds.
    pub distinct: Vec<f64>,
    /// For each column, the share of rows that have the same value as a row drawn at random. Skew raises it.
    pub alike: Vec<f64>,
    /// How many rows the plans that rest on these statistics have read. Many suggest that the table has changed.
    pub rows_read: Cell<usize>,
    /// Some rows as they are stored, on which conditions can be tried.
    pub sample: Vec<Bytes>,
}

/// A table whose size matters to a plan, and what was known of it when the plan was made.
#[derive(Debug)]
pub struct Assumption {
    pub layout: Rc<Layout>,
    pub statistics: Option<Rc<Statistics>>,
    /// Without statistics the statement would join a whole table, so it does better to wait for them.
    pub is_vital: bool,
}
