//! Writes of any size.
//!
//! [`copy`] runs COPY. [`load`] takes more rows than fit in one commit, from one statement or from a whole transaction.

pub mod copy;
pub mod load;
