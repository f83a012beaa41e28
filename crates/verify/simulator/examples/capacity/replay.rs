//! Plays one machine's recorded messages over and over, through the real driver and switches on loopback.
//!
//! Each process of that machine has a thread, and so has its switch. Every other machine is one thread, which sends
//! what it sent to this one, and times round trips to it.

use crate::recording::{LENGTH, Recording, Sent, thread_time};
use protocol::message::admin::Admin;
use protocol::{Context, Fatal, Message, Node, NodeId, NodeSpec, Report, Role, Time, Topology};
use runtime::{Access, Endpoint, Route, Switch, SwitchAddress};
use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The switches' budget of packets, as shipped.
const PACKETS_PER_SECOND: u32 = 42_000;
/// For all threads to start, and then for their connections to be made.
const SETTLING_TIME: Duration = Duration::from_secs(2);
/// How many times the recording is played after that.
const TIMED_ROUNDS: u32 = 8;
/// Gateways' threads and storage send no more often than this, or playing them would take many cores.
/// Their switches would hold their messages for longer anyway.
const LEAST_REST: Duration = Duration::from_millis(1);
const PING_INTERVAL: Duration = Duration::from_millis(200);

/// Stands in for one recorded process or thread.
struct Player {
    id: NodeId,
    topology: Arc<Topology>,
    start: Instant,
    /// What it sends in each round.
    script: Vec<(Duration, NodeId, Message)>,
    played: usize,
    /// The processor time that its code would take for each message, and what it has yet to spend of that.
    cost: Duration,
    owed: Duration,
    /// Whom it times round trips to, and when next.
    pinged: Option<(NodeId, Duration)>,
    round_trips: Vec<Duration>,
    /// While it is timed.
    received: u32,
}

impl Player {
    fn is_timed(&self) -> bool {
        self.start.elapsed() >= SETTLING_TIME
    }
}

impl Node for &mut Player {
    fn receive(&mut self, _: NodeId, message: Message, _: &mut Context) {
        match message {
            _ if !self.is_timed() => {}
            Message::Admin(Admin::Pong(micros)) => {
                self.round_trips.push(self.start.elapsed() - Duration::from_micros(micros))
            }
            _ => {
                self.received += 1;
                self.owed += self.cost;
            }
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        let busy_until = Instant::now() + std::mem::take(&mut self.owed);
        while Instant::now() < busy_until {}
        if let Some(wait) = self.start.checked_duration_since(Instant::now()) {
            return Ok(context.now + wait);
        }
        let (now, mut next) = (self.start.elapsed(), Duration::MAX);
        while let Some(round) = self.played.checked_div(self.script.len()) {
            let (at, to, message) = &self.script[self.played % self.script.len()];
            next = LENGTH * round as u32 + *at;
            if next > now {
                break;
            }
            context.send(*to, message.clone());
            self.played += 1;
        }
        if self.topology.nodes[&self.id].role == Role::Storage {
            next = next.max(now + LEAST_REST);
        }
        if let Some((subject, due)) = &mut self.pinged {
            if *due <= now {
                context.send(*subject, Admin::Ping(due.as_micros() as u64));
                *due += PING_INTERVAL;
            }
            next = next.min(*due);
        }
        Ok(context.now + next.saturating_sub(now))
    }

    fn topology(&self) -> Arc<Topology> {
        self.topology.clone()
    }

    fn report(&self) -> Report {
        Report::default()
    }
}

/// Replays the machine of `subject`, and says what that took.
pub fn machine_of(subject: NodeId, recording: &Recording, port: u16) -> String {
    let is_here = |node: &NodeId| recording.machines[node] == recording.machines[&subject];
    let is_played = |sent: &&Sent| {
        (is_here(&sent.from) || is_here(&sent.to)) && !matches!(sent.message, Message::Admin(_))
    };
    let messages: Vec<_> = recording.messages.iter().filter(is_played).collect();
    let (topology, ids) = cast(&messages, recording, port);
    let mut scripts = BTreeMap::<_, Vec<_>>::new();
    for sent in &messages {
        scripts.entry(sent.from).or_default().push((sent.at, ids[&sent.to], sent.message.clone()));
    }

    let (start, home) = (Instant::now() + SETTLING_TIME, &topology.nodes[&ids[&subject]].machine);
    let mut threads = BTreeMap::<_, Vec<_>>::from([((home, None), Vec::new())]);
    for (node, &id) in &ids {
        let work = recording.work[node];
        let first_ping = PING_INTERVAL * id.0 as u32 / ids.len() as u32;
        let own_thread = is_here(node).then_some(id);
        threads.entry((&topology.nodes[&id].machine, own_thread)).or_default().push(Player {
            id,
            topology: topology.clone(),
            start,
            script: scripts.remove(node).unwrap_or_default(),
            played: 0,
            cost: own_thread.map_or(Duration::ZERO, |_| work.busy / work.received.max(1)),
            owed: Duration::ZERO,
            pinged: own_thread.is_none().then_some((ids[&subject], first_ping)),
            round_trips: Vec::new(),
            received: 0,
        });
    }
    let shares: BTreeMap<_, _> = std::thread::scope(|scope| {
        let running = threads.iter_mut().map(|(&(host, node), players)| {
            let address = SwitchAddress { host: host.clone(), port };
            ((host, node), scope.spawn(move || play(players, address, node.is_none(), start)))
        });
        let running: Vec<_> = running.collect();
        running.into_iter().map(|(name, thread)| (name, thread.join().expect("it has played"))).collect()
    });

    let own = (home, Some(ids[&subject]));
    let expected = messages.iter().filter(|sent| sent.to == subject).count() as f64;
    let mut round_trips: Vec<_> = threads.values().flatten().flat_map(|player| &player.round_trips).collect();
    round_trips.sort_unstable();
    format!(
        "its thread takes {:.0}% of a core and gets {:.0}% of its messages; its switch takes {:.0}%, with {} machines; \
         a round trip to it takes {:.1?}, and {:.1?} at p99",
        100.0 * shares[&own],
        100.0 * f64::from(threads[&own][0].received / TIMED_ROUNDS) / expected,
        100.0 * shares[&(home, None)],
        threads.keys().filter(|(host, _)| *host != home).count(),
        round_trips[round_trips.len() / 2],
        round_trips[round_trips.len() * 99 / 100],
    )
}

/// Makes each sender and receiver a member of a new topology, on a loopback address that stands for its machine.
fn cast(messages: &[&Sent], recording: &Recording, port: u16) -> (Arc<Topology>, BTreeMap<NodeId, NodeId>) {
    let mut machines = BTreeMap::<_, BTreeSet<_>>::new();
    for node in messages.iter().flat_map(|sent| [sent.from, sent.to]) {
        machines.entry(&recording.machines[&node]).or_default().insert(node);
    }
    let (mut topology, mut ids) = (Topology::empty(1), BTreeMap::new());
    for (number, nodes) in machines.into_values().enumerate() {
        let host = format!("127.251.{}.{}", number / 250, number % 250 + 1);
        for (node, port) in nodes.into_iter().zip(port + 1..) {
            // A gateway's thread has only its switch, as storage has.
            let role = recording.topology.nodes.get(&node).map_or(Role::Storage, |spec| spec.role);
            ids.insert(node, topology.add_node(NodeSpec::new(role, format!("{host}:{port}"), &host)));
        }
    }
    // Which links are direct depends on how many journals there are.
    topology.journals = recording.topology.journals.clone();
    (Arc::new(topology), ids)
}

/// Drives `players` on this thread, and returns the share of a core that it took while it was timed.
fn play(players: &mut [Player], address: SwitchAddress, has_switch: bool, start: Instant) -> f64 {
    let listen = |address: &str| TcpListener::bind(address).expect("the port is free");
    let access = Access { route: Route::Switch(address.clone()), ..Access::default() };
    runtime::block_on(async {
        if has_switch {
            let listener = listen(&format!("{}:{}", address.host, address.port));
            let switch = Switch::new(1, address, listener, Access::default(), PACKETS_PER_SECOND);
            tokio::task::spawn_local(switch.expect("its name is free").run());
        }
        let mut driven: futures_util::stream::FuturesUnordered<_> = players
            .iter_mut()
            .map(|player| {
                let NodeSpec { address, role, .. } = &player.topology.nodes[&player.id];
                let endpoint = Endpoint::member(player.id, listen(address), access.clone());
                let direct_peers = runtime::direct_peers(*role);
                runtime::drive(player, endpoint.dialling_directly(direct_peers))
            })
            .collect();
        let timing = async {
            tokio::time::sleep_until((start + SETTLING_TIME).into()).await;
            let (before, length) = (thread_time(), LENGTH * TIMED_ROUNDS);
            tokio::time::sleep(length).await;
            (thread_time() - before).div_duration_f64(length)
        };
        let failure = async {
            match futures_util::StreamExt::next(&mut driven).await {
                Some(fatal) => fatal,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            share = timing => share,
            fatal = failure => panic!("{fatal}"),
        }
    })
}
