//! A machine's switch, which carries all that its nodes say to another machine over one connection.
//!
//! A packet costs far more than its bytes. With a connection for each pair of threads, nearly every
//! message in a wide cluster is a packet. Here each thread has one *line* to its switch, and each
//! switch one line, a *trunk*, to each other switch. Circuits run over three lines in a row.
//!
//! Invariant: a circuit's bytes arrive once and in order, or else both its ends are told that it has
//! closed. To a node it is just a connection, and the switch never looks inside.
//!
//! Nothing depends on a switch. Once one is gone or [silent](crate::silence), the circuits through it are broken and
//! new ones are refused, and their nodes dial each other directly.

mod requests;
mod turn;

use crate::alarm::Alarm;
use crate::beat::{Beats, Schedule, Traffic, Waits};
use crate::cell::Cell;
use crate::connection::{Caller, Connection, Hello, Offer};
use crate::frame::invalid;
use crate::listener::listen;
use crate::pace::{Gaps, Pace};
use crate::ring::{Bell, RingStream};
use crate::silence::{ROUND, Silence};
use crate::tasks::Tasks;
use crate::{Access, machine, register};
use protocol::{HashMap, NodeId, Report, Time};
use requests::Requests;
use std::cell::RefCell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;
use tokio::task::spawn_local;

/// Circuits' windows keep a queue far below this. A line that passes it is dropped.
const MAX_QUEUE_BYTES: usize = 128 << 20;
/// How often the switch may wake this machine's threads, all together.
const WAKE_UPS_PER_SECOND: u32 = 30_000;
/// Lines that are due this soon share one ring of the alarm.
const ALARM_SLACK: Duration = crate::pace::LEAST_GAP;

/// Where a switch is. All the switches of a cluster have the same port.
#[derive(Clone, Debug)]
pub struct SwitchAddress {
    pub host: String,
    pub port: u16,
}

impl SwitchAddress {
    fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    pub(crate) fn dial(&self) -> io::Result<Connection> {
        machine::dial(&self.address()).and_then(RingStream::offer).map(Connection::new)
    }

    pub(crate) fn is_beside(&self, address: &str) -> bool {
        host_of(address) == self.host
    }
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// A switch is in no topology, so its id comes from its host's name.
fn id_of(host: &str) -> NodeId {
    NodeId(xxhash_rust::xxh3::xxh3_64(host.as_bytes()))
}

pub struct Switch {
    setting: Setting,
    for_switches: std::net::TcpListener,
    for_nodes: machine::Listener,
    packets_per_second: u32,
}

struct Setting {
    cluster: u64,
    address: SwitchAddress,
    access: Access,
}

impl Switch {
    /// Nodes may dial it from now on. It keeps to `packets_per_second`, in and out together, by making them fuller.
    pub fn new(
        cluster: u64,
        address: SwitchAddress,
        for_switches: std::net::TcpListener,
        access: Access,
        packets_per_second: u32,
    ) -> io::Result<Switch> {
        let for_nodes = machine::Listener::bind(&address.address())?;
        Ok(Switch {
            setting: Setting { cluster, address, access },
            for_switches,
            for_nodes,
            packets_per_second,
        })
    }

    /// Must run inside a [`crate::block_on`] of its own, and ends with it.
    pub async fn run(self) -> io::Result<Infallible> {
        let board = Rc::new(Board {
            setting: self.setting,
            started: Instant::now(),
            tasks: Tasks::default(),
            state: RefCell::new(State {
                lines: HashMap::default(),
                last_line: 0,
                trunk_pace: Pace::new(self.packets_per_second),
                local_pace: Pace::new(WAKE_UPS_PER_SECOND),
                requests: Requests::default(),
                active: Vec::new(),
                askers: Vec::new(),
                deferred: Vec::new(),
                trunks_lost: 0,
            }),
        });
        let answerer = board.clone();
        spawn_local(listen(register(self.for_switches)?, move |socket| answerer.clone().answer(socket)));
        let adopter = board.clone();
        spawn_local(self.for_nodes.serve(move |socket| {
            let connecting = async { RingStream::accept(socket).await.map(Connection::new) };
            adopter.adopt(Line { last_number: 1, ..Line::default() }, connecting)
        }));
        let watcher = board.clone();
        board.tasks.spawn(async move {
            loop {
                tokio::time::sleep(ROUND).await;
                watcher.state.borrow_mut().end_round();
            }
        });
        let (running, mut alarm) = (Running(board), Alarm::new()?);
        let Running(board) = &running;
        // A turn reads all that has arrived before it writes anything, so that each packet and each wake-up serves for all of it.
        let mut turn = |context: &mut std::task::Context| {
            board.tasks.hold_wake_ups();
            board.state.borrow().look_at_deferred();
            board.tasks.run_ready(context);
            // However much has been read, Tokio must not put off the writes.
            let end_turn = poll_fn(|context| {
                let next = board.state.borrow_mut().end_turn(|| board.now());
                alarm.wake_by(next, board.now(), context)?;
                Poll::Pending
            });
            std::pin::pin!(tokio::task::unconstrained(end_turn)).poll(context)
        };
        poll_fn(|context| crate::turn("switch", || turn(context))).await
    }
}

/// The lines' tasks hold the board, and it holds them. This ends them.
struct Running(Rc<Board>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.tasks.clear();
    }
}

type LineId = u64;

/// What the tasks of all lines share.
struct Board {
    setting: Setting,
    started: Instant,
    /// One for each line, which connects it and reads from it.
    tasks: Tasks,
    state: RefCell<State>,
}

struct State {
    lines: HashMap<LineId, Line>,
    last_line: LineId,
    trunk_pace: Pace,
    local_pace: Pace,
    requests: Requests,
    /// The lines that the end of a turn has to look at.
    active: Vec<LineId>,
    /// The nodes' lines that have brought requests since the rounds began.
    askers: Vec<LineId>,
    /// The nodes' lines that may have cells without waking the switch.
    deferred: Vec<LineId>,
    /// Those that could not be made count too.
    trunks_lost: u64,
}

#[derive(Default)]
struct Line {
    /// The address of the node or the switch at the other end, once it is known.
    name: String,
    /// The switch at the other end of a trunk.
    peer: Option<NodeId>,
    /// While we dial, this takes the peer's own call.
    rival: Option<oneshot::Sender<Offer>>,
    queue: Vec<u8>,
    /// Where each circuit on it goes on: another line and its number there. And what comes in on it.
    circuits: HashMap<u64, (LineId, u64, Traffic)>,
    last_number: u64,
    schedule: Schedule,
    is_active: bool,
    /// When it last took requests to another machine.
    requested_at: Time,
    /// How many cells of data it has been given.
    data_cells: u64,
    /// Its node has been given part of a stream, and has not been woken for it.
    has_stream: bool,
    /// The other switch's clock less ours, as its last packet arrived. It wraps around.
    clock_offset_micros: Option<u64>,
    /// The queue holds something that waits for no beat. Were a credit to wait, a circuit would carry only one window for each.
    is_urgent: bool,
    /// What the other switch has asked of us.
    their_gaps: Gaps,
    their_reads_are_patient: bool,
    /// Something has come since we last sent anything.
    is_owed_answer: bool,
    /// Only a trunk's counts. A node may be frozen for as long as it likes.
    silence: Silence,
    /// Once it is connected. The waker is that of its task.
    connection: Option<(Rc<RefCell<Connection>>, Waker)>,
    bell: Option<Rc<Bell>>,
    /// For its task to end with.
    failure: Option<io::Error>,
}

impl Line {
    fn trunk(name: String, me: NodeId, peer: NodeId) -> Line {
        Line { name, peer: Some(peer), last_number: u64::from(me > peer), ..Line::default() }
    }

    fn is_trunk(&self) -> bool {
        self.peer.is_some()
    }

    fn send(&mut self, cell: Cell) {
        cell.put(&mut self.queue);
        self.is_owed_answer = false;
        if self.is_trunk() && !matches!(cell, Cell::Alive) {
            self.silence.expect_answer();
        }
        self.is_urgent |= match cell {
            Cell::Credit(_) => true,
            // A node looks for itself before it judges the switch silent.
            Cell::Data(..) | Cell::Alive => false,
            _ => !self.is_trunk(),
        };
    }

    fn send_data(&mut self, circuit: u64, bytes: &[u8], traffic: Traffic, now: Time) {
        self.send(Cell::Data(circuit, bytes));
        self.data_cells += 1;
        match traffic {
            Traffic::Stream if !self.is_trunk() => self.has_stream = true,
            _ => self.schedule.queue(traffic, now),
        }
    }
}

impl State {
    fn add(&mut self, line: Line) -> LineId {
        self.last_line += 1;
        self.lines.insert(self.last_line, line);
        self.last_line
    }

    /// The end of this turn will look at it.
    fn line(&mut self, id: LineId) -> &mut Line {
        let line = self.lines.get_mut(&id).expect("a line takes its circuits with it");
        if !std::mem::replace(&mut line.is_active, true) {
            self.active.push(id);
        }
        line
    }

    /// The other end has given up on any older line, though we may not have noticed yet.
    fn newest(&self, is_wanted: impl Fn(&Line) -> bool) -> Option<LineId> {
        self.lines.iter().filter(|(_, line)| is_wanted(line)).map(|(id, _)| *id).max()
    }

    fn close(&mut self, (line, number, _): (LineId, u64, Traffic)) {
        let line = self.line(line);
        line.circuits.remove(&number);
        line.send(Cell::Close(number));
    }

    /// Ends the circuits of a trunk, at both of their ends.
    fn break_circuits(&mut self, trunk: LineId) {
        for (number, (node, onward, _)) in std::mem::take(&mut self.line(trunk).circuits) {
            self.line(trunk).send(Cell::Close(number));
            self.line(node).circuits.remove(&onward);
            self.line(node).send(Cell::Break(onward));
        }
    }

    fn end_round(&mut self) {
        let (mut owed, mut silent) = (Vec::new(), Vec::new());
        for (&id, line) in &mut self.lines {
            owed.extend(line.is_owed_answer.then_some(id));
            silent.extend(line.silence.count_round().then_some(id));
        }
        owed.into_iter().for_each(|id| self.line(id).send(Cell::Alive));
        silent.into_iter().for_each(|trunk| self.break_circuits(trunk));
    }

    fn remove(&mut self, id: LineId) {
        if self.line(id).is_trunk() {
            self.break_circuits(id);
        }
        let circuits = std::mem::take(&mut self.line(id).circuits);
        circuits.into_values().for_each(|onward| self.close(onward));
        self.trunks_lost += u64::from(self.lines.remove(&id).is_some_and(|line| line.is_trunk()));
    }

    /// Passes on data that has come in on the line `from`.
    fn forward(&mut self, from: LineId, number: u64, bytes: &[u8], now: Time) {
        let line = &self.lines[&from];
        let Some(&(to, onward, opened_for)) = line.circuits.get(&number) else { return };
        let is_patient =
            if line.is_trunk() { line.their_reads_are_patient } else { self.requests.are_patient };
        let traffic =
            if opened_for == Traffic::Reads && !is_patient { Traffic::Requests } else { opened_for };
        if traffic.is_request() && line.is_trunk() {
            let Beats { requests, reads, .. } = self.local_beats();
            let until_woken = if traffic == Traffic::Reads { reads } else { requests };
            let (gathering, cell) =
                (until_woken + self.beats_of(line).requests / 2, self.lines[&to].data_cells + 1);
            self.line(from).schedule.hear_request(to, cell, gathering, now);
        } else if traffic.is_request() {
            self.requests.count(opened_for);
            if !self.askers.contains(&from) {
                self.askers.push(from);
            }
        }
        self.line(to).send_data(onward, bytes, traffic, now);
    }

    fn note_done(&mut self, node: LineId, cells: u64) {
        for id in &self.active {
            self.lines.get_mut(id).into_iter().for_each(|line| line.schedule.note_done(node, cells));
        }
    }

    fn metrics(&mut self, now: Time) -> Vec<(String, u64)> {
        self.trunk_pace.review(now);
        self.local_pace.review(now);
        let own = [
            ("packets_sent_total", self.trunk_pace.all_sent),
            ("packets_received_total", self.trunk_pace.all_received),
            ("gap_microseconds", Beats::of_trunk(self.trunk_pace.gaps()).requests.as_micros() as u64),
            ("local_writes_total", self.local_pace.all_sent),
            ("local_gap_microseconds", self.local_beats().requests.as_micros() as u64),
            ("trunks", self.lines.values().filter(|line| line.is_trunk()).count() as u64),
            ("trunks_lost_total", self.trunks_lost),
            ("queued_bytes", self.lines.values().map(|line| line.queue.len() as u64).sum()),
        ];
        let mut own = Vec::from(own.map(|(name, value)| (name.to_owned(), value)));
        let mut add = |stage: &str, Waits { count, micros }| {
            own.push((format!("waits_total{{stage=\"{stage}\"}}"), count));
            own.push((format!("wait_microseconds_total{{stage=\"{stage}\"}}"), micros));
        };
        add("wire", self.trunk_pace.all_round_trips);
        for (traffic, name) in Traffic::ALL {
            add(name, self.trunk_pace.held[traffic as usize]);
            add(&format!("local_{name}"), self.local_pace.held[traffic as usize]);
        }
        let of_process = crate::metrics::of_process().filter(|(name, _)| name.starts_with("process_"));
        own.into_iter().chain(of_process).map(|(name, value)| (format!("switch_{name}"), value)).collect()
    }
}

impl Board {
    fn now(&self) -> Time {
        Time::ZERO + self.started.elapsed()
    }

    async fn answer(self: Rc<Self>, socket: tokio::net::TcpStream) -> io::Result<()> {
        let Setting { cluster, access, .. } = &self.setting;
        let name = socket.peer_addr()?.to_string();
        match Caller::hear(socket, &access.security, Hello::new(*cluster, Hello::SWITCH, Hello::ANYONE))
            .await?
        {
            Caller::Node(offer) => self.take_call(name, offer),
            Caller::Monitoring(request) => {
                let metrics = self.state.borrow_mut().metrics(self.now());
                let report = Report { ready: true, metrics, ..Report::default() };
                request.answer(vec![("role", "switch".to_owned())], &report).await?;
            }
        }
        Ok(())
    }

    fn adopt(
        self: &Rc<Self>,
        line: Line,
        connecting: impl Future<Output = io::Result<Connection>> + 'static,
    ) {
        let id = self.state.borrow_mut().add(line);
        self.tasks.spawn(self.clone().tend(id, connecting));
    }

    fn take_call(self: &Rc<Self>, name: String, offer: Offer) {
        let (me, peer) = (id_of(&self.setting.address.host), offer.caller());
        let mut state = self.state.borrow_mut();
        let rival = state.newest(|line| line.peer == Some(peer)).and_then(|id| state.line(id).rival.take());
        drop(state);
        let unwanted = match rival {
            Some(rival) => rival.send(offer).err(),
            None => Some(offer),
        };
        // The peer may have given up its own call for ours, which we can hear of first.
        if let Some(offer) = unwanted.filter(|offer| !offer.is_withdrawn()) {
            self.adopt(Line::trunk(name, me, peer), offer.accept());
        }
    }

    /// Cells wait in the new trunk's queue meanwhile. When two switches dial each other at once, the
    /// smaller id's connection is the one kept, so that each side's packets acknowledge the other's.
    fn dial(self: &Rc<Self>, host: &str, state: &mut State) -> LineId {
        let (me, peer) = (id_of(&self.setting.address.host), id_of(host));
        let address = format!("{host}:{}", self.setting.address.port);
        let (rival, mut offered) = oneshot::channel();
        let id = state.add(Line { rival: Some(rival), ..Line::trunk(address.clone(), me, peer) });
        let board = self.clone();
        self.tasks.spawn(self.clone().tend(id, async move {
            let hello = Hello::new(board.setting.cluster, me, Hello::SWITCH);
            let offer = tokio::select! {
                biased;
                Ok(offer) = &mut offered, if peer < me => offer,
                dialled = Connection::dial(&address, &board.setting.access, hello) => match dialled {
                    Ok(connection) => return Ok(connection),
                    Err(error) => offered.try_recv().map_err(|_| error)?,
                }
            };
            offer.accept().await
        }));
        id
    }

    async fn tend(self: Rc<Self>, id: LineId, connecting: impl Future<Output = io::Result<Connection>>) {
        let Err(error) = match connecting.await {
            Ok(connection) => {
                self.state.borrow_mut().line(id).bell = connection.bell().cloned();
                let connection = Rc::new(RefCell::new(connection));
                poll_fn(|context| self.poll_read(id, &connection, context)).await
            }
            Err(error) => Err(error),
        };
        let mut state = self.state.borrow_mut();
        let name = &state.line(id).name;
        crate::complain(&error, format_args!("the switch lost its line to {name}"));
        state.remove(id);
    }

    fn poll_read(
        self: &Rc<Self>,
        id: LineId,
        connection: &Rc<RefCell<Connection>>,
        context: &mut Context,
    ) -> Poll<io::Result<Infallible>> {
        let (state, now) = (&mut *self.state.borrow_mut(), self.now());
        let line = state.line(id);
        line.connection.get_or_insert_with(|| (connection.clone(), context.waker().clone()));
        line.failure.take().map_or(Ok(()), Err)?;
        loop {
            ready!(
                connection
                    .borrow_mut()
                    .poll_receive_cells(context, |cell| self.receive(cell, id, state, now))
            )?;
        }
    }

    fn receive(self: &Rc<Self>, cell: Cell, from: LineId, state: &mut State, now: Time) -> io::Result<()> {
        let line = state.line(from);
        line.silence.end();
        line.is_owed_answer |=
            !matches!(cell, Cell::Alive | Cell::Pace(..) | Cell::Clock(_) | Cell::Echo(_) | Cell::Done(_));
        match cell {
            Cell::Alive => {}
            Cell::Break(_) => return Err(invalid("the peer takes us for a node")),
            Cell::Name(name) => line.name = name.to_owned(),
            Cell::Done(cells) => state.note_done(from, cells),
            Cell::Pace(gaps, are_patient) => {
                (line.their_gaps, line.their_reads_are_patient) = (gaps, are_patient);
                state.trunk_pace.received += 1;
            }
            // `now` may be from before the packet came, which would make the round trip seem shorter than it is.
            Cell::Clock(micros) => line.clock_offset_micros = Some(micros.wrapping_sub(self.now().micros)),
            Cell::Echo(micros) => state.trunk_pace.note_round_trip(self.now() - Time { micros }),
            Cell::Open(number, ..)
                if number % 2 == line.last_number % 2 || line.circuits.contains_key(&number) =>
            {
                return Err(invalid("the peer opens a number that is not free"));
            }
            Cell::Open(number, address, traffic) => self.open((from, number, traffic), address, state),
            Cell::Data(number, bytes) => state.forward(from, number, bytes, now),
            Cell::Credit(number) => {
                if let Some(&(to, number, _)) = line.circuits.get(&number) {
                    state.line(to).send(Cell::Credit(number));
                }
            }
            Cell::Close(number) => {
                line.circuits.remove(&number).into_iter().for_each(|onward| state.close(onward))
            }
        }
        Ok(())
    }

    fn open(
        self: &Rc<Self>,
        (from, number, traffic): (LineId, u64, Traffic),
        address: &str,
        state: &mut State,
    ) {
        let to = if state.line(from).is_trunk() {
            let node = state.newest(|line| !line.is_trunk() && line.name == address);
            let Some(node) = node else { return state.line(from).send(Cell::Close(number)) };
            node
        } else {
            let (host, peer) = (host_of(address), id_of(host_of(address)));
            state.newest(|line| line.peer == Some(peer)).unwrap_or_else(|| self.dial(host, state))
        };
        let line = state.line(to);
        if line.silence.is_too_long() {
            return state.line(from).send(Cell::Break(number));
        }
        line.last_number += 2;
        let onward = line.last_number;
        line.circuits.insert(onward, (from, number, traffic.opposite()));
        line.send(Cell::Open(onward, address, traffic));
        state.line(from).circuits.insert(number, (to, onward, traffic));
    }
}
