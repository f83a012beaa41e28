//! Real nodes on real sockets.

use futures_util::future::{join_all, select};
use protocol::format::PROTOCOL_VERSION;
use protocol::message::admin::Admin;
use protocol::message::read::{Answer, ReadReply};
use protocol::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use runtime::{Access, Call, Endpoint, Route, Switch, SwitchAddress};
use std::cell::RefCell;
use std::net::{Ipv4Addr, TcpListener};
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::task::Waker;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixListener, UnixStream};
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_local};

const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(3);

/// Sends what it is told to, and remembers what happens.
#[derive(Clone)]
struct Puppet(Arc<Topology>, Rc<RefCell<Memory>>);

#[derive(Default)]
struct Memory {
    outbox: Vec<(NodeId, Message)>,
    waker: Option<Waker>,
    /// Each message's number and size.
    received: Vec<(u64, usize)>,
    disconnections: usize,
    period: Option<Duration>,
    /// Messages of any kind.
    heard: usize,
    heard_by_tick: Vec<usize>,
}

impl Node for Puppet {
    fn receive(&mut self, _from: NodeId, message: Message, _context: &mut Context) {
        self.1.borrow_mut().heard += 1;
        if let Message::ReadReply(ReadReply { id, answer: Answer::Row(Some(row)) }) = message {
            self.1.borrow_mut().received.push((id, row.len()));
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        let mut memory = self.1.borrow_mut();
        memory.waker = Some(context.waker.clone());
        context.outbox.append(&mut memory.outbox);
        let heard = memory.heard;
        memory.heard_by_tick.push(heard);
        Ok(memory.period.map_or(Time::NEVER, |period| context.now + period))
    }

    fn disconnected(&mut self, _peer: NodeId, _context: &mut Context) {
        self.1.borrow_mut().disconnections += 1;
    }

    fn topology(&self) -> Arc<Topology> {
        self.0.clone()
    }

    fn report(&self) -> Report {
        Report { ready: true, ..Report::default() }
    }
}

impl Puppet {
    fn start(topology: &Arc<Topology>, me: NodeId, listener: &TcpListener) -> (Puppet, JoinHandle<Fatal>) {
        Puppet::start_at(topology, Endpoint::member(me, listener.try_clone().unwrap(), Access::default()))
    }

    fn start_at(topology: &Arc<Topology>, endpoint: Endpoint) -> (Puppet, JoinHandle<Fatal>) {
        let puppet = Puppet(topology.clone(), Rc::default());
        (puppet.clone(), spawn_local(runtime::drive(puppet, endpoint)))
    }

    fn send(&self, to: NodeId, id: u64, bytes: usize) {
        let mut memory = self.1.borrow_mut();
        memory.outbox.push((to, ReadReply { id, answer: Answer::Row(Some(vec![7; bytes].into())) }.into()));
        memory.waker.iter().for_each(Waker::wake_by_ref);
    }

    async fn until(&self, condition: impl Fn(&Memory) -> bool) {
        for _ in 0..60_000 {
            if condition(&self.1.borrow()) {
                return;
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        panic!("it never happened");
    }
}

fn topology_of(addresses: impl IntoIterator<Item = String>) -> Arc<Topology> {
    let specs = addresses.into_iter().map(|address| NodeSpec::new(Role::Router, address, ""));
    Arc::new(Topology { nodes: (1..).map(NodeId).zip(specs).collect(), ..Topology::empty(7) })
}

fn two_nodes() -> (Arc<Topology>, [TcpListener; 2]) {
    let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    (topology_of(listeners.iter().map(|it| it.local_addr().unwrap().to_string())), listeners)
}

/// A host of the loopback network, with a switch. Its nodes listen on no port, so nothing gets around that.
struct Machine {
    address: SwitchAddress,
    switch: Option<(oneshot::Sender<()>, std::thread::JoinHandle<()>)>,
    is_frozen: Arc<AtomicBool>,
}

impl Machine {
    /// `A` is on the first, and `B` and `C` are on the second.
    fn pair() -> (Arc<Topology>, [Machine; 2]) {
        let machines = [(); 2].map(|()| {
            // Tests run side by side, and all switches have one port, so no address may come twice.
            static NEXT: std::sync::atomic::AtomicU16 = std::sync::atomic::AtomicU16::new(0x8001);
            let [high, low] = NEXT.fetch_add(2, std::sync::atomic::Ordering::Relaxed).to_be_bytes();
            let host = Ipv4Addr::new(127, (1 + std::process::id() % 254) as u8, high, low).to_string();
            let mut machine = Machine {
                address: SwitchAddress { host, port: 9399 },
                switch: None,
                is_frozen: Arc::default(),
            };
            machine.switch_on();
            machine
        });
        let address = |(machine, port): (usize, u16)| format!("{}:{port}", machines[machine].address.host);
        (topology_of([(0, 1), (1, 1), (1, 2)].map(address)), machines)
    }

    /// Its budget is so small that every write has to wait its turn.
    fn switch_on(&mut self) {
        let listener = TcpListener::bind((&self.address.host[..], self.address.port)).unwrap();
        let switch = Switch::new(7, self.address.clone(), listener, Access::default(), 10).unwrap();
        let (power, cut) = oneshot::channel();
        let is_frozen = self.is_frozen.clone();
        let freeze = async move {
            loop {
                tokio::time::sleep(Duration::from_millis(1)).await;
                while is_frozen.load(Relaxed) {
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
        };
        let run = move || {
            runtime::block_on(async {
                spawn_local(freeze);
                drop(select(pin!(switch.run()), cut).await);
            })
        };
        self.switch = Some((power, std::thread::spawn(run)));
    }

    fn switch_off(&mut self) {
        let (power, thread) = self.switch.take().unwrap();
        drop(power);
        thread.join().unwrap();
    }

    async fn metrics(&self) -> String {
        let mut socket = TcpStream::connect((&self.address.host[..], self.address.port)).await.unwrap();
        socket.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").await.unwrap();
        let mut page = String::new();
        socket.read_to_string(&mut page).await.unwrap();
        page
    }

    fn local_address(&self) -> String {
        format!("\0ledgerline {}:{}", self.address.host, self.address.port)
    }

    fn endpoint(&self, me: NodeId) -> Endpoint {
        let unknown_to_all = TcpListener::bind("127.0.0.1:0").unwrap();
        Endpoint::member(
            me,
            unknown_to_all,
            Access { route: Route::Switch(self.address.clone()), ..Access::default() },
        )
    }
}

/// Repeats a message until it arrives, as a protocol would.
async fn reach(from: &Puppet, to: &Puppet, id: NodeId) {
    to.1.borrow_mut().received.clear();
    let arrived = |memory: &Memory| {
        if from.1.borrow().outbox.is_empty() {
            from.send(id, 0, 0);
        }
        !memory.received.is_empty()
    };
    to.until(arrived).await;
}

impl Memory {
    /// Leaves out what [`reach`] sent.
    fn numbered(&self) -> Vec<(u64, usize)> {
        self.received.iter().copied().filter(|(id, _)| *id > 0).collect()
    }
}

#[test]
fn switches_lose_nothing_large_or_small() {
    runtime::block_on(async {
        let (topology, [near, far]) = Machine::pair();
        let [a, b, c] =
            [near.endpoint(A), far.endpoint(B), far.endpoint(C)].map(|it| Puppet::start_at(&topology, it).0);
        reach(&a, &b, B).await;
        reach(&a, &c, C).await;
        let size = |id| if id == 500 { 20 << 20 } else { id as usize * 7 };
        let messages: Vec<_> = (1..1000).map(|id| (id, size(id))).collect();
        for &(id, bytes) in &messages {
            [(&a, B), (&a, C), (&b, A)].iter().for_each(|(from, to)| from.send(*to, id, bytes));
            tokio::task::yield_now().await;
        }
        for puppet in [a, b, c] {
            puppet.until(|memory| memory.numbered() == messages).await;
        }
    });
}

#[test]
fn switches_that_dial_each_other_at_once_keep_one_trunk_and_lose_nothing() {
    for _ in 0..20 {
        runtime::block_on(async {
            let (topology, [near, far]) = Machine::pair();
            let [a, b] = [near.endpoint(A), far.endpoint(B)].map(|it| Puppet::start_at(&topology, it).0);
            let c = Puppet::start_at(&topology, far.endpoint(C)).0;
            a.send(B, 0, 0);
            c.send(A, 0, 0);
            reach(&a, &b, B).await;
            reach(&c, &a, A).await;
            for machine in [&near, &far] {
                let page = machine.metrics().await;
                assert!(page.contains("switch_trunks{role=\"switch\"} 1\n"), "{page}");
                assert!(page.contains("switch_trunks_lost_total{role=\"switch\"} 0\n"), "{page}");
            }
        });
    }
}

#[test]
fn the_death_of_a_node_or_a_switch_is_hinted_at_and_mends() {
    runtime::block_on(async {
        let (topology, [near, mut far]) = Machine::pair();
        let (a, _) = Puppet::start_at(&topology, near.endpoint(A));
        let (b, process_nonce) = Puppet::start_at(&topology, far.endpoint(B));
        reach(&a, &b, B).await;
        a.1.borrow_mut().disconnections = 0;
        process_nonce.abort();
        a.until(|memory| memory.disconnections > 0).await;
        let (b, _) = Puppet::start_at(&topology, far.endpoint(B));
        reach(&a, &b, B).await;

        a.1.borrow_mut().disconnections = 0;
        far.switch_off();
        a.until(|memory| memory.disconnections > 0).await;
        b.until(|memory| memory.disconnections > 0).await;
        far.switch_on();
        reach(&a, &b, B).await;
    });
}

/// The caller cannot be dialled directly, as a gateway's thread cannot. So it must notice for itself.
#[test]
fn a_link_goes_around_either_switch_while_it_is_frozen_or_dead_and_then_comes_back() {
    let story = async |victim: usize, is_killed: bool| {
        let (_, mut machines) = Machine::pair();
        let listener = TcpListener::bind((&machines[1].address.host[..], 0)).unwrap();
        let topology = topology_of([
            format!("{}:1", machines[0].address.host),
            listener.local_addr().unwrap().to_string(),
        ]);
        let far = Access { route: Route::Switch(machines[1].address.clone()), ..Access::default() };
        let (a, _) = Puppet::start_at(&topology, machines[0].endpoint(A));
        let (b, _) = Puppet::start_at(&topology, Endpoint::member(B, listener, far));
        for _ in 0..2 {
            // Longer than any link stays on its bypass.
            let began = std::time::Instant::now();
            while began.elapsed() < 2 * timing::IDLE_TIMEOUT && a.1.borrow().disconnections > 0 {
                reach(&a, &b, B).await;
            }
            reach(&a, &b, B).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
            a.1.borrow_mut().disconnections = 0;
            let machine = &mut machines[victim];
            if is_killed {
                machine.switch_off()
            } else {
                machine.is_frozen.store(true, Relaxed)
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
            reach(&a, &b, B).await;
            assert!(a.1.borrow().disconnections > 0, "the link did not lead through switch {victim}");
            if is_killed { machine.switch_on() } else { machine.is_frozen.store(false, Relaxed) }
        }
    };
    runtime::block_on(join_all([story(0, false), story(1, false), story(0, true), story(1, true)]));
}

#[test]
fn a_frozen_node_holds_up_none_of_its_neighbours() {
    runtime::block_on(async {
        let (topology, [near, far]) = Machine::pair();
        let [a, c] = [near.endpoint(A), far.endpoint(C)].map(|it| Puppet::start_at(&topology, it).0);
        let (thaw, frozen) = std::sync::mpsc::channel::<()>();
        let (seed, address) = (topology.clone(), far.address.clone());
        std::thread::spawn(move || {
            runtime::block_on(async {
                let (b, _) = Puppet::start_at(
                    &seed,
                    Machine { address, switch: None, is_frozen: Arc::default() }.endpoint(B),
                );
                while b.1.borrow().heard == 0 {
                    b.send(A, 0, 0);
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
                let _ = frozen.recv();
            })
        });
        a.until(|memory| memory.heard > 0).await;
        reach(&a, &c, C).await;
        a.1.borrow_mut().disconnections = 0;
        for id in 1..=200 {
            a.send(B, id, 1 << 20);
            a.send(C, id, 1);
            c.until(|memory| memory.numbered().len() == id as usize).await;
        }
        assert!(a.1.borrow().disconnections > 0, "its own queue has overflowed");
        drop(thaw);
    });
}

#[test]
fn nodes_that_dial_each_other_at_once_lose_nothing_large_or_small() {
    runtime::block_on(async {
        let (topology, [first, second]) = two_nodes();
        let ((a, _), (b, _)) = (Puppet::start(&topology, A, &first), Puppet::start(&topology, B, &second));
        let size = |id| if id == 500 { 20 << 20 } else { id as usize * 7 };
        let messages: Vec<_> = (0..1000).map(|id| (id, size(id))).collect();
        for &(id, bytes) in &messages {
            a.send(B, id, bytes);
            b.send(A, id, bytes);
        }
        a.until(|memory| memory.received == messages).await;
        b.until(|memory| memory.received == messages).await;
    });
}

#[test]
fn siblings_on_two_threads_lose_nothing_and_need_no_socket() {
    const MESSAGES: u64 = 10_000;
    let topology = topology_of([]);
    let mut first = Endpoint::visitor(Access::default());
    let second = first.sibling();
    let talk = |endpoint: Endpoint, peer: NodeId, has_heard_all: &AtomicBool, peer_has: &AtomicBool| {
        runtime::block_on(async {
            let (puppet, _) = Puppet::start_at(&topology, endpoint);
            for id in 0..MESSAGES {
                puppet.send(peer, id, 1);
                tokio::task::yield_now().await;
            }
            puppet.until(|memory| memory.received.iter().map(|(id, _)| *id).eq(0..MESSAGES)).await;
            has_heard_all.store(true, Relaxed);
            puppet.until(|_| peer_has.load(Relaxed)).await;
        })
    };
    let (ids, done) = ([first.id(), second.id()], [false, false].map(AtomicBool::new));
    std::thread::scope(|scope| {
        scope.spawn(|| talk(first, ids[1], &done[0], &done[1]));
        scope.spawn(|| talk(second, ids[0], &done[1], &done[0]));
    });
}

#[test]
fn nodes_of_one_machine_talk_without_their_switch() {
    runtime::block_on(async {
        let (topology, [_near, mut far]) = Machine::pair();
        let [b, c] = [B, C].map(|id| Puppet::start_at(&topology, far.endpoint(id)).0);
        far.switch_off();
        reach(&b, &c, C).await;
        reach(&c, &b, B).await;
    });
}

#[test]
fn a_restart_is_hinted_at_and_the_next_message_redials() {
    runtime::block_on(async {
        let (topology, [first, second]) = two_nodes();
        let ((a, _), (b, process_nonce)) =
            (Puppet::start(&topology, A, &first), Puppet::start(&topology, B, &second));
        a.send(B, 1, 1);
        b.until(|memory| memory.received == [(1, 1)]).await;
        process_nonce.abort();
        a.until(|memory| memory.disconnections == 1).await;
        let (b, _) = Puppet::start(&topology, B, &second);
        a.send(B, 2, 1);
        b.until(|memory| memory.received == [(2, 1)]).await;
    });
}

#[test]
fn a_peer_that_stops_reading_is_dropped() {
    runtime::block_on(async {
        let (topology, [first, _]) = two_nodes();
        let (a, _) = Puppet::start(&topology, A, &first);
        let mut frozen = greet(&topology, B, PROTOCOL_VERSION).await;
        frozen.read_exact(&mut [0; 32]).await.unwrap();
        (0..100).for_each(|id| a.send(B, id, 1 << 20));
        a.until(|memory| memory.disconnections == 1).await;
    });
}

async fn greet(topology: &Topology, from: NodeId, version: u16) -> TcpStream {
    let mut socket = TcpStream::connect(&topology.nodes[&A].address).await.unwrap();
    socket.write_all(&hello(topology.cluster, version, from, A)).await.unwrap();
    socket
}

fn hello(cluster: u64, version: u16, from: NodeId, to: NodeId) -> Vec<u8> {
    let fields = [cluster, from.0, to.0].map(u64::to_be_bytes).concat();
    [b"LEDGER", &version.to_be_bytes()[..], &fields].concat()
}

#[test]
fn bad_bytes_close_the_connection_and_the_node_carries_on() {
    runtime::block_on(async {
        let (topology, [first, _]) = two_nodes();
        Puppet::start(&topology, A, &first);
        let undecodable = [&1u32.to_le_bytes()[..], &crc32c::crc32c(&[255]).to_le_bytes(), &[255]].concat();
        let version = PROTOCOL_VERSION;
        let (too_large, corrupt) = (&[255; 4][..], &[1, 0, 0, 0, 0, 0, 0, 0, 9][..]);
        for (version, bytes) in [(version, too_large), (version, corrupt), (version, &undecodable), (0, &[])]
        {
            let mut socket = greet(&topology, NodeId::visitor(1), version).await;
            socket.write_all(bytes).await.unwrap();
            assert_eq!(
                socket.read_to_end(&mut Vec::new()).await.unwrap(),
                32,
                "only the greeting comes back"
            );
        }
        let mut call = Call::dial(&topology, A, &Access::default()).await.unwrap();
        let answer = call.ask(Admin::Inspect).await.unwrap();
        assert!(matches!(answer, Message::Admin(Admin::Report { report, .. }) if report.ready));
    });
}

#[test]
fn a_node_of_another_cluster_is_told_so() {
    runtime::block_on(async {
        let (topology, [first, _]) = two_nodes();
        Puppet::start(&topology, A, &first);
        let other = Topology { cluster: 8, ..Topology::clone(&topology) };
        let refusal = Call::dial(&other, A, &Access::default()).await.err().unwrap();
        assert_eq!(refusal.to_string(), "the peer belongs to another cluster");
    });
}

#[test]
fn after_a_stall_a_node_hears_what_arrived_before_it_looks_at_the_clock() {
    runtime::block_on(async {
        let (topology, [first, _]) = two_nodes();
        let (a, _) = Puppet::start(&topology, A, &first);
        let mut call = Call::dial(&topology, A, &Access::default()).await.unwrap();
        a.1.borrow_mut().period = Some(Duration::from_millis(5));
        call.ask(Admin::Inspect).await.unwrap();

        std::thread::sleep(Duration::from_millis(50));
        call.send(Admin::StopWaitingForPeers).await.unwrap();
        a.1.borrow_mut().heard_by_tick.clear();
        a.until(|memory| !memory.heard_by_tick.is_empty()).await;
        assert_eq!(a.1.borrow().heard_by_tick[0], 1);
    });
}

/// Cells of every kind, with few enough numbers and names that they meet. Now and then one is garbled.
fn nonsense_cells(random: &mut SmallRng, names: &[String], number: impl Fn(u64) -> u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    for _ in 0..random.random_range(1..12) {
        let kind = *[0, 1, 2, 2, 2, 2, 3, 3, 3, 3, 4, 5].choose(random).unwrap();
        let body = match (kind, random.random_range(0..4)) {
            (0 | 2, _) => names.choose(random).unwrap().clone().into_bytes(),
            (3, 0) => vec![random.random(); u16::MAX.into()],
            (3, _) => hello(7, PROTOCOL_VERSION, NodeId::visitor(random.random_range(1..3)), B),
            _ => Vec::new(),
        };
        let start = bytes.len();
        bytes.push(kind);
        bytes.extend(number(random.random_range(0..6)).to_le_bytes());
        bytes.extend((body.len() as u16).to_le_bytes());
        bytes.extend(body);
        if random.random_ratio(1, 20) {
            let place = random.random_range(start..bytes.len());
            bytes[place] = random.random();
        }
    }
    bytes
}

/// Says all of `bytes`, and waits for the other end to hang up in turn.
async fn babble(mut socket: impl AsyncRead + AsyncWrite + Unpin, bytes: &[u8]) {
    let _ = socket.write_all(bytes).await;
    let _ = socket.shutdown().await;
    let _ = socket.read_to_end(&mut Vec::new()).await;
}

/// A task that panics would otherwise end unnoticed.
fn with_no_panic(test: impl Future<Output = ()>) {
    static PANICKED: AtomicBool = AtomicBool::new(false);
    static WATCH: Once = Once::new();
    WATCH.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICKED.store(true, Relaxed);
            report(panic);
        }));
    });
    runtime::block_on(test);
    assert!(!PANICKED.load(Relaxed));
}

fn conversations(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("FUZZ_CONVERSATIONS").map_or(usual, |count| count.parse().unwrap())
}

#[test]
fn a_switch_survives_garbled_cells() {
    with_no_panic(async {
        let (topology, [near, far]) = Machine::pair();
        let [a, b] = [near.endpoint(A), far.endpoint(B)].map(|it| Puppet::start_at(&topology, it).0);
        reach(&a, &b, B).await;
        // The babblers may go by any name but those of the two that must still meet.
        let names = ["127.0.0.1", "127.0.0.1:1", "127.0.0.1:2"].map(String::from);
        let switch = NodeId(u64::MAX - 1);
        for seed in conversations(500) {
            let random = &mut SmallRng::seed_from_u64(seed);
            let (mut talks, mut sockets) = (Vec::new(), Vec::new());
            for _ in 0..2 {
                let cells = nonsense_cells(random, &names, |number| number);
                talks.push([hello(7, PROTOCOL_VERSION, switch, switch), cells].concat());
                sockets.push(TcpStream::connect((&far.address.host[..], far.address.port)).await.unwrap());
            }
            let line = UnixStream::connect(far.local_address()).await.unwrap();
            let cells = nonsense_cells(random, &names, |number| number);
            let trunks = join_all(sockets.into_iter().zip(&talks).map(|(socket, talk)| babble(socket, talk)));
            tokio::join!(trunks, babble(line, &cells));
        }
        reach(&a, &b, B).await;
    });
}

#[test]
fn a_node_survives_garbled_cells() {
    with_no_panic(async {
        let (topology, [near, mut far]) = Machine::pair();
        far.switch_off();
        let impostor = UnixListener::bind(far.local_address()).unwrap();
        let [a, b] = [near.endpoint(A), far.endpoint(B)].map(|it| Puppet::start_at(&topology, it).0);
        for seed in conversations(50) {
            b.send(A, 0, 0);
            let cells = nonsense_cells(&mut SmallRng::seed_from_u64(seed), &[String::new()], |it| it | 1);
            babble(impostor.accept().await.unwrap().0, &cells).await;
        }
        drop(impostor);
        far.switch_on();
        reach(&a, &b, B).await;
    });
}

#[test]
fn a_stand_in_speaks_for_a_thread_that_computes_and_not_for_one_that_is_stuck() {
    let (topology, [a, b]) = two_nodes();
    let topology = Arc::new(Topology { cluster_version: ClusterVersion::V11, ..Topology::clone(&topology) });
    let ((woke, has_woken), (go_on, may_go_on)) = (oneshot::channel(), std::sync::mpsc::channel());
    let is_heard = AtomicBool::new(false);
    let (topology, is_heard) = (&topology, &is_heard);
    let silent = async move || {
        let endpoint = Endpoint::member(A, a, Access::default()).with_stand_in_for(Role::Router).unwrap();
        let puppet = Puppet::start_at(topology, endpoint).0;
        puppet.1.borrow_mut().period = Some(timing::JITTER);
        puppet.until(|memory| !memory.heard_by_tick.is_empty()).await;
        std::thread::sleep(2 * timing::FAILURE_TIMEOUT);
        woke.send(()).unwrap();
        may_go_on.recv().unwrap();
        let began = std::time::Instant::now();
        while !is_heard.load(Relaxed) && began.elapsed() < Duration::from_secs(60) {}
    };
    std::thread::scope(|scope| {
        scope.spawn(move || runtime::block_on(silent()));
        runtime::block_on(async {
            let listener = Puppet::start(topology, B, &b).0;
            has_woken.await.unwrap();
            let heard_while_stuck = listener.1.borrow().heard;
            go_on.send(()).unwrap();
            listener.until(|memory| memory.heard >= 3).await;
            is_heard.store(true, Relaxed);
            assert_eq!(heard_while_stuck, 0);
        })
    });
}
