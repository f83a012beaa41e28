//! Drives a [`protocol::Node`] with real sockets and a real clock, and knows no role.
//!
//! Everything happens on one thread, without locks. Each peer has a task that turns its socket into
//! events and its queue into writes. [`drive`] runs those tasks itself, just before and after it gives the
//! node one turn for all the events that have gathered. Other tasks, such as a gateway's client sessions, may share the thread.

mod access;
mod alarm;
mod beat;
mod call;
mod cell;
mod circuit;
mod connection;
mod driver;
mod exposition;
mod frame;
pub mod http;
mod lateness;
mod link;
mod listener;
pub mod log;
pub mod machine;
mod mailbox;
mod metrics;
mod nap;
mod nearby;
pub mod notes;
mod pace;
mod pin;
mod pledge;
mod protocols;
mod resolver;
mod ring;
mod security;
pub mod silence;
mod stalls;
mod stand_in;
mod steal;
mod switch;
mod tasks;
mod transport;
mod turns;
mod vanished;

pub use access::{Access, Loopback, Route, direct_peers};
pub use call::Call;
pub use driver::{Endpoint, drive};
pub use exposition::{Exposition, Labels, METRICS_CONTENT_TYPE, is_counter};
pub use lateness::mean as machine_lateness;
pub use listener::{listen, register};
pub use metrics::{note_crashes, resident_bytes, watch_disk};
pub use nearby::Nearby;
pub use pin::{has_own_cores, keep_to_core, thread_times};
pub use pledge::keep_pledges;
pub use protocols::NoCommonProtocol;
pub use security::{Certificates, Pem, Revocations, Security, Tls, certified_name};
pub use switch::{Switch, SwitchAddress};
pub use turns::{log_long_turns, spawn, turn};
pub use vanished::{hang_up_if_vanished, is_all_received};

use protocol::timing;
use std::time::Instant;

/// Runs `future` on this thread, with everything that it starts by [`spawn`].
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .on_thread_park(nap::before_parking)
        .on_thread_unpark(nap::after_parking)
        .build_local(Default::default())
        .expect("the system has room for an event loop")
        .block_on(future)
}

/// Makes a panic on any thread stop the whole process, since its state can no longer be trusted.
/// Only while `is_contained` says so is a panic merely reported, and left to unwind.
pub fn abort_on_panic(is_contained: fn() -> bool) {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !is_contained() {
            std::process::abort();
        }
    }));
}

/// Connections break all the time. Only a peer that says something wrong is worth a warning, and not
/// each time, since one that is misconfigured keeps redialling.
fn complain(error: &std::io::Error, what: std::fmt::Arguments) {
    thread_local!(static LAST: std::cell::Cell<Option<Instant>> = Default::default());
    if error.kind() == std::io::ErrorKind::InvalidData
        && LAST.get().is_none_or(|it| it.elapsed() > timing::IDLE_TIMEOUT)
    {
        LAST.set(Some(Instant::now()));
        tracing::warn!(%error, "{what}");
    } else {
        tracing::debug!(%error, "{what}");
    }
}
