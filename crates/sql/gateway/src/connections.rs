//! How many connections a gateway keeps, and the process id of each.
//!
//! Invariant: a superuser can always get in. Other roles may not take the last few sessions, and a socket
//! that has not logged in counts as no session: it has the room that is left, until a newer one needs it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use protocol::{NodeId, limits, timing};
use tokio::sync::oneshot;
use types::{Error, Result, code};

/// The highest limit on sessions. With the sockets beyond it, each still has a number below 65,536.
pub const MOST_SESSIONS: u16 = 60_000;
/// The last so many sessions are for superusers.
const RESERVED_SESSIONS: usize = 3;
/// About what an idle session takes, as the system counts it.
const SESSION_BYTES: usize = 23 << 10;
/// How many sockets may be open beyond the limit on sessions: as many again, within these bounds.
const LEAST_EXTRA_SOCKETS: usize = 64;
const MOST_EXTRA_SOCKETS: usize = limits::BACKLOG;
/// A socket has this long to log in before it may be closed to make room. New ones wait in the kernel's backlog.
const LEAST_LOGIN_TIME: Duration = timing::STEP_TIMEOUT;

/// A process id is its gateway's node id and then a number of this many bits. Node ids are taken modulo
/// 32,768, so two gateways would share their process ids only if that many nodes were added between them.
const NUMBER_BITS: u32 = 16;

fn first_process_id(gateway: NodeId) -> i32 {
    (gateway.0 << NUMBER_BITS) as i32 & i32::MAX
}

/// Whether this gateway gives out this process id.
pub fn belongs_to(process_id: i32, gateway: NodeId) -> bool {
    process_id >> NUMBER_BITS == first_process_id(gateway) >> NUMBER_BITS
}

/// All of a gateway's client connections.
pub struct Connections {
    gateway: NodeId,
    max_sessions: usize,
    /// So many take half of the memory. Once that is scarce a role gets no more, since they grow as they are used.
    crowd_sessions: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    numbers: BTreeSet<u16>,
    last_number: u16,
    sessions: usize,
    sessions_by_role: BTreeMap<u32, usize>,
    /// The sockets that have not logged in, oldest first. Dropping the sender closes one.
    anonymous: BTreeMap<(Instant, u16), oneshot::Sender<()>>,
}

/// One connection's place, which is free again when this is dropped.
pub struct Slot {
    connections: Arc<Connections>,
    opened: Instant,
    number: u16,
    /// Set once it is a session.
    role: Option<u32>,
}

/// Ready when a socket that has not logged in is to make room.
pub struct Eviction(oneshot::Receiver<()>);

impl Eviction {
    /// Only for a socket whose login has not begun.
    pub fn has_come(&mut self) -> bool {
        self.0.try_recv() == Err(oneshot::error::TryRecvError::Closed)
    }

    pub async fn wait(self) {
        // A login says so with a message. An eviction says nothing.
        if self.0.await.is_ok() {
            std::future::pending().await
        }
    }
}

impl Connections {
    pub fn new(gateway: NodeId, max_sessions: u16, memory_bytes: usize) -> Arc<Connections> {
        assert!(max_sessions <= MOST_SESSIONS, "{max_sessions} sessions are more than there are process ids");
        let crowd_sessions = memory_bytes / 2 / SESSION_BYTES;
        Arc::new(Connections {
            gateway,
            max_sessions: max_sessions.into(),
            crowd_sessions,
            state: Mutex::default(),
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the connections")
    }

    /// Waits for a place for a new socket.
    pub async fn open(self: &Arc<Connections>) -> (Slot, Eviction) {
        loop {
            match self.try_open(Instant::now()) {
                Some(opened) => return opened,
                None => tokio::time::sleep(LEAST_LOGIN_TIME / 100).await,
            }
        }
    }

    fn try_open(self: &Arc<Connections>, now: Instant) -> Option<(Slot, Eviction)> {
        let mut state = self.state();
        let max_sockets =
            self.max_sessions + self.max_sessions.clamp(LEAST_EXTRA_SOCKETS, MOST_EXTRA_SOCKETS);
        if state.sessions + state.anonymous.len() >= max_sockets {
            state.anonymous.first_entry().filter(|oldest| now - oldest.key().0 >= LEAST_LOGIN_TIME)?.remove();
        }
        // They go round, so that a process id is reused as late as can be.
        let mut candidates = (1..=u16::MAX).map(|step| state.last_number.wrapping_add(step));
        let number = candidates.find(|number| *number != 0 && !state.numbers.contains(number))?;
        state.last_number = number;
        state.numbers.insert(number);
        let (sender, eviction) = oneshot::channel();
        state.anonymous.insert((now, number), sender);
        Some((Slot { connections: self.clone(), opened: now, number, role: None }, Eviction(eviction)))
    }
}

impl Slot {
    pub fn age(&self) -> Duration {
        self.opened.elapsed()
    }

    pub fn process_id(&self) -> i32 {
        first_process_id(self.connections.gateway) | i32::from(self.number)
    }

    /// Whether the role's sessions would take half of the memory even if they were idle.
    pub fn would_join_a_crowd(&self, role: u32) -> bool {
        self.connections.state().sessions_by_role.get(&role) >= Some(&self.connections.crowd_sessions)
    }

    /// The socket has logged in, and counts as a session from now on, if there is room for one.
    pub fn log_in(&mut self, role: u32, is_superuser: bool) -> Result<()> {
        let mut state = self.connections.state();
        let free = self.connections.max_sessions - state.sessions;
        let refuse = |message| Error::new(code::TOO_MANY_CONNECTIONS, message);
        if (1..=RESERVED_SESSIONS).contains(&free) && !is_superuser {
            return Err(refuse("remaining connection slots are reserved for superusers"));
        }
        let place = (self.opened, self.number);
        let waiting = if free > 0 { state.anonymous.remove(&place) } else { None };
        let _ = waiting.ok_or_else(|| refuse("sorry, too many clients already"))?.send(());
        state.sessions += 1;
        *state.sessions_by_role.entry(role).or_default() += 1;
        self.role = Some(role);
        Ok(())
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut state = self.connections.state();
        state.numbers.remove(&self.number);
        state.anonymous.remove(&(self.opened, self.number));
        let Some(role) = self.role else { return };
        state.sessions -= 1;
        let others = state.sessions_by_role.remove(&role).expect("the session has been counted") - 1;
        state.sessions_by_role.extend((others > 0).then_some((role, others)));
    }
}
