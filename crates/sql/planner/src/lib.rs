//! From a parse tree to a plan.
//!
//! [`bind`] resolves every name and type against the catalog, and makes a plan that is right.
//! [`optimize`] reshapes it into one that is fast. [`plan`] is what both produce: operators, the
//! expressions within them, and how a table's rows are laid out as keys and bytes. Expressions are
//! evaluated here too, as far as that needs no waiting, since the binder folds constants.
//!
//! The planner must never know a transaction or read a row, and it sees a session only through
//! [`bind::BindContext`]. That is what lets sessions share a cached plan.

pub mod bind;
pub mod optimize;
pub mod plan;

pub use plan::expression;
