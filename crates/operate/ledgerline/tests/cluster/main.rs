//! The real binary, with real processes, sockets and disks, driven as a user would drive it.

mod backups;
mod bad_input;
mod balancer;
mod benchmark;
mod console;
mod harness;
mod import;
mod limits;
mod machines;
mod monitoring;
mod peer;
mod promises;
mod replication;
mod sale;
mod security;
mod sessions;
mod upgrades;
mod wire;
