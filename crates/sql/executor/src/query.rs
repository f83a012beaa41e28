//! The operators that read, join, group and sort rows, and the memory that they may use.

pub(crate) mod by_key;
mod contest;
mod distinct;
mod effect;
pub(crate) mod first_key;
mod first_rows;
mod group;
mod hash_join;
pub(crate) mod inverted;
mod join;
pub(crate) mod memory;
mod operators;
mod overlap;
mod partitions;
mod pushdown;
pub(crate) mod reader;
pub(crate) mod rescan;
pub(crate) mod scan;
mod size;
mod skip;
pub(crate) mod sort;
mod sorter;
mod subquery;
pub(crate) mod system;
mod term;
mod window;
pub(crate) use subquery::AnswersOfRun;
