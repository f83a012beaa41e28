//! Stories of the ordering tier. Times are simulated, so they are the same on every machine.

mod cluster;
mod histories;
mod partitions;
mod subscriptions;
mod watermark;
