//! Real nodes on real sockets.

use futures_util::future::select;
use protocol::message::admin::Admin;
use protocol::message::read::{Answer, ReadReply};
use protocol::*;
use runtime::{Call, Endpoint, Security, Switch, SwitchAddress};
use std::cell::RefCell;
use std::net::{Ipv4Addr, TcpListener};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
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
        Puppet::start_at(topology, Endpoint::member(me, listener.try_clone().unwrap(), Security::default()))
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
}

impl Machine {
    /// `A` is on the first, and `B` and `C` are on the second.
    fn pair() -> (Arc<Topology>, [Machine; 2]) {
        let machines = [(); 2].map(|()| {
            let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1).to_string();
            let mut machine = Machine { address: SwitchAddress { host, port: 9399 }, switch: None };
            machine.switch_on();
            machine
        });
        let address = |(machine, port): (usize, u16)| format!("{}:{port}", machines[machine].address.host);
        (topology_of([(0, 1), (1, 1), (1, 2)].map(address)), machines)
    }

    /// Its budget is so small that every write has to wait its turn.
    fn switch_on(&mut self) {
        let listener = TcpListener::bind((&self.address.host[..], self.address.port)).unwrap();
        let switch = Switch::new(7, self.address.clone(), listener, Security::default(), 10).unwrap();
        let (power, cut) = oneshot::channel();
        let run = move || runtime::block_on(async { drop(select(pin!(switch.run()), cut).await) });
        self.switch = Some((power, std::thread::spawn(run)));
    }

    fn switch_off(&mut self) {
        let (power, thread) = self.switch.take().unwrap();
        drop(power);
        thread.join().unwrap();
    }

    fn endpoint(&self, me: NodeId) -> Endpoint {
        let unknown_to_all = TcpListener::bind("127.0.0.1:0").unwrap();
        Endpoint::member(me, unknown_to_all, Security::default().through(self.address.clone()))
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
fn the_death_of_a_node_or_a_switch_is_hinted_at_and_mends() {
    runtime::block_on(async {
        let (topology, [near, mut far]) = Machine::pair();
        let (a, _) = Puppet::start_at(&topology, near.endpoint(A));
        let (b, life) = Puppet::start_at(&topology, far.endpoint(B));
        reach(&a, &b, B).await;
        a.1.borrow_mut().disconnections = 0;
        life.abort();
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

#[test]
fn a_frozen_node_holds_up_none_of_its_neighbours() {
    runtime::block_on(async {
        let (topology, [near, far]) = Machine::pair();
        let [a, c] = [near.endpoint(A), far.endpoint(C)].map(|it| Puppet::start_at(&topology, it).0);
        let (thaw, frozen) = std::sync::mpsc::channel::<()>();
        let (seed, address) = (topology.clone(), far.address.clone());
        std::thread::spawn(move || {
            runtime::block_on(async {
                let (b, _) = Puppet::start_at(&seed, Machine { address, switch: None }.endpoint(B));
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
fn a_restart_is_hinted_at_and_the_next_message_redials() {
    runtime::block_on(async {
        let (topology, [first, second]) = two_nodes();
        let ((a, _), (b, life)) = (Puppet::start(&topology, A, &first), Puppet::start(&topology, B, &second));
        a.send(B, 1, 1);
        b.until(|memory| memory.received == [(1, 1)]).await;
        life.abort();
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
        let mut frozen = greet(&topology, B, codec::FORMAT_VERSION).await;
        frozen.read_exact(&mut [0; 32]).await.unwrap();
        (0..100).for_each(|id| a.send(B, id, 1 << 20));
        a.until(|memory| memory.disconnections == 1).await;
    });
}

async fn greet(topology: &Topology, from: NodeId, version: u16) -> tokio::net::TcpStream {
    let mut socket = tokio::net::TcpStream::connect(&topology.nodes[&A].address).await.unwrap();
    let fields = [topology.cluster, from.0, A.0].map(u64::to_be_bytes).concat();
    socket.write_all(&[b"LEDGER", &version.to_be_bytes()[..], &fields].concat()).await.unwrap();
    socket
}

#[test]
fn bad_bytes_close_the_connection_and_the_node_carries_on() {
    runtime::block_on(async {
        let (topology, [first, _]) = two_nodes();
        Puppet::start(&topology, A, &first);
        let undecodable = [&1u32.to_le_bytes()[..], &crc32c::crc32c(&[255]).to_le_bytes(), &[255]].concat();
        let version = codec::FORMAT_VERSION;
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
        let mut call = Call::dial(&topology, A, &Security::default()).await.unwrap();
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
        let refusal = Call::dial(&other, A, &Security::default()).await.err().unwrap();
        assert_eq!(refusal.to_string(), "the peer belongs to another cluster");
    });
}

#[test]
fn after_a_stall_a_node_hears_what_arrived_before_it_looks_at_the_clock() {
    runtime::block_on(async {
        let (topology, [first, _]) = two_nodes();
        let (a, _) = Puppet::start(&topology, A, &first);
        let mut call = Call::dial(&topology, A, &Security::default()).await.unwrap();
        a.1.borrow_mut().period = Some(Duration::from_millis(5));
        call.ask(Admin::Inspect).await.unwrap();

        std::thread::sleep(Duration::from_millis(50));
        call.send(Admin::StopWaitingForPeers).await.unwrap();
        a.1.borrow_mut().heard_by_tick.clear();
        a.until(|memory| !memory.heard_by_tick.is_empty()).await;
        assert_eq!(a.1.borrow().heard_by_tick[0], 1);
    });
}
