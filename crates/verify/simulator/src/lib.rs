//! Drives the production code of every role in one thread, from a seed, with faults.
//!
//! Invariant: a seed decides everything, so a run replays exactly. Nothing here reads a real clock
//! or a real source of randomness.
//!
//! ```text
//! seed ──▶ plan ──▶ Cluster ─── World: nodes, disks, network, switches, time ◀── nemesis
//!            │                      │ every message
//!            └────▶ workload ──▶ oracle: the one true order
//! ```
//!
//! [`simulate`] runs a seed. [`Cluster`] alone is a database without faults, for other crates' tests.

mod clock;
mod cluster;
mod dice;
mod disk;
mod failover;
mod fleet;
mod follower;
mod gateway;
mod inspector;
mod mutants;
mod nemesis;
mod network;
mod nonsense;
mod oracle;
mod plan;
mod run;
mod second_history;
mod sessions;
mod switches;
mod trace;
mod weather;
mod workload;
mod world;

pub use clock::Clock;
pub use cluster::Cluster;
pub use dice::Dice;
pub use mutants::Mutant;
pub use network::{Disturbance, Effect};
pub use plan::Settings;
pub use run::{Scenario, Summary, simulate, simulate_like};
pub use sessions::Gateways;
pub use sessions::contention::Contention;
pub use storage::memory::pack_file;
pub use trace::Verbosity;
