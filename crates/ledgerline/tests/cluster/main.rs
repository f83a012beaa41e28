//! The real binary, with real processes, sockets and disks, driven as a user would drive it.

mod backups;
mod bad_input;
mod console;
mod harness;
mod machines;
mod sale;
mod security;
