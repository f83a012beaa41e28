//! Runs the plan of one query or write in one transaction.
//!
//! An [`Execution`] is one run of a plan. `query` has its operators, `write` changes rows and enforces constraints,
//! `locking` locks rows and tests them again after a wait, and `routine` runs functions, procedures and triggers.
//!
//! It must never know a prepared statement, a portal or a socket, nor decide when the client's transaction begins, ends
//! or is run again.

pub mod catalog_change;
mod execution;
pub mod explain;
mod locking;
pub mod lowered;
pub mod predict;
mod query;
mod routine;
mod write;

pub use self::execution::{Cursor, Execution, Lookout};
pub use self::locking::candidates::{Candidate, Candidates, LockingQuery, Rechecked};
pub use self::locking::lock_rows_to_write;
pub use self::query::first_key::first_key;
pub use self::query::memory::Reservation;
pub use self::query::reader::{Batches, TableReader};
pub use self::routine::check_body;
pub use self::routine::trigger::fire_truncate_triggers;
pub use self::write::apply::{
    Change, Changes, apply, complete_copy, complete_row, complete_update, duplicate_in_new_index,
    duplicate_key, unique_violation, write,
};
pub use self::write::change_list;
pub use self::write::deferred::check_deferred;
pub use self::write::exclusion::{Excluder, discharge_rows_without_rivals};
pub use self::write::first_error::is_of_a_row;
pub use self::write::foreign::{
    CopiedOrphans, CopiedParents, Parents, Validation, key_of_child, require_parents_at, verify,
};
pub use self::write::mirror::{
    carried_values, checks_of_copies, copy_old_rows, is_carried, successor_values,
};
pub use self::write::unsteady::settle_keys;
