//! What the driver costs: for each message at several depths of pipeline, and in lateness of its timer.
//!
//!     cargo run --release -p runtime --example costs

use protocol::message::read::{Answer, ReadReply};
use protocol::{Context, Fatal, Message, Node, NodeId, NodeSpec, Report, Role, Time, Topology};
use runtime::{Access, Endpoint};
use rustix::time::{ClockId, clock_gettime};
use std::sync::Arc;
use std::time::{Duration, Instant};

const SERVER: NodeId = NodeId(1);
const RUN_TIME: Duration = Duration::from_secs(2);

/// Sends every message back, and asks for a turn every `period`.
struct Echo {
    topology: Arc<Topology>,
    unsent: usize,
    period: Duration,
    due: Time,
    messages: u32,
    lateness: Vec<Duration>,
}

impl Node for &mut Echo {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        self.messages += 1;
        context.send(from, message);
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        for id in 0..std::mem::take(&mut self.unsent) as u64 {
            context.send(SERVER, ReadReply { id, answer: Answer::Row(Some(vec![0; 100].into())) });
        }
        if context.now >= self.due {
            self.lateness.push(context.now - self.due);
            self.due = context.now + self.period;
        }
        Ok(self.due)
    }

    fn topology(&self) -> Arc<Topology> {
        self.topology.clone()
    }

    fn report(&self) -> Report {
        Report::default()
    }
}

fn run(topology: Arc<Topology>, endpoint: Endpoint, unsent: usize, period: Duration, time: Duration) -> Echo {
    let mut echo = Echo { topology, unsent, period, due: Time::ZERO, messages: 0, lateness: Vec::new() };
    let _ =
        runtime::block_on(async { tokio::time::timeout(time, runtime::drive(&mut echo, endpoint)).await });
    echo
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn main() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut topology = Topology::empty(1);
    topology.add_node(NodeSpec {
        role: Role::Storage,
        address,
        machine: String::new(),
        zone: None,
        draining: false,
        tier: Default::default(),
    });
    let topology = Arc::new(topology);
    let (seed, server) = (topology.clone(), Endpoint::member(SERVER, listener, Access::default()));
    std::thread::spawn(|| drop(run(seed, server, 0, RUN_TIME, RUN_TIME * 100)));

    let visit = |unsent, period| {
        run(topology.clone(), Endpoint::visitor(Access::default()), unsent, period, RUN_TIME)
    };
    for in_flight in [1, 16, 256] {
        let (started, cpu) = (Instant::now(), thread_time());
        let messages = visit(in_flight, Duration::from_millis(10)).messages;
        let (rate, each) =
            (f64::from(messages) / started.elapsed().as_secs_f64(), (thread_time() - cpu) / messages);
        println!(
            "{in_flight:>3} in flight: {rate:>9.0} round trips/s, {each:.2?} of processor time for each"
        );
    }
    for period in [Duration::from_millis(1), Duration::from_millis(4)] {
        let cpu = thread_time();
        let mut lateness = visit(0, period).lateness;
        lateness.sort();
        let (median, each) = (lateness[lateness.len() / 2], (thread_time() - cpu) / lateness.len() as u32);
        println!(
            "a turn every {period:?} comes {median:?} late at the median, for {each:.2?} of processor time"
        );
    }
}
