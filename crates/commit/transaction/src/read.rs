//! Getting rows from storage: choosing a replica, and fetching rows before they are needed.

pub(crate) mod cached;
pub(crate) mod cycle;
pub(crate) mod far;
pub(crate) mod holds;
mod homes;
pub(crate) mod inflow;
pub(crate) mod lookups;
pub(crate) mod prefetch;
pub(crate) mod single;
pub(crate) mod slow_machines;
