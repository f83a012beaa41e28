//! The sockets behind a thread's ports, and the two buffers that they share during a batch.
//!
//! Invariant: a socket's bytes keep their order, whichever buffers they pass. It holds at most one [piece](PIECE_BYTES) that
//! its task has not taken, and one that the kernel has not.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll, Waker};

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, Event, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};
use tokio::io::ReadBuf;

use crate::wakers;

const EVENTS_PER_CALL: usize = 256;
/// The most that is read ahead for a task, or written behind it. More is worth a system call of its own.
const PIECE_BYTES: usize = 4 << 10;
/// How many of those calls a socket may have in one batch. Its task then waits for the next.
const CALLS_PER_BATCH: u8 = 16;
/// Room to write is listened for only while there is none, since a Unix socket announces it whenever the other end reads.
const USUAL_INTEREST: EventFlags = EventFlags::IN.union(EventFlags::RDHUP).union(EventFlags::ET);

thread_local! {
    static SOCKETS: RefCell<Sockets> = RefCell::default();
}

#[inline]
pub fn with_sockets<T>(work: impl FnOnce(&mut Sockets) -> T) -> T {
    SOCKETS.with_borrow_mut(work)
}

#[derive(Default)]
pub struct Sockets {
    epoll: Option<OwnedFd>,
    pub all: slab::Slab<Socket>,
    events: Vec<Event>,
    /// What has been read for the batch's tasks, end to end. It keeps its greatest length.
    input: Vec<u8>,
    input_bytes: usize,
    /// The sockets that it has come from.
    read: Vec<usize>,
    /// What the tasks have written.
    output: Vec<u8>,
    /// The sockets that have output there, or have made calls of their own. One may be here twice.
    touched: Vec<usize>,
}

pub struct Socket {
    pub descriptor: OwnedFd,
    pub ports: u8,
    calls: u8,
    /// The kernel may have input, or its end.
    is_readable: bool,
    pub has_hung_up: bool,
    awaits_room: bool,
    /// Those of calls that were made on the task's behalf, for it to find.
    read_error: Option<Errno>,
    write_error: Option<Errno>,
    /// Its parts of the shared buffers.
    input: Range<usize>,
    output: Range<usize>,
    reader: Option<Waker>,
    overflow: Option<Box<Overflow>>,
}

/// What only a socket needs that has been left with bytes at the end of a batch, or has had to wait for room.
#[derive(Default)]
struct Overflow {
    unread: Vec<u8>,
    unsent: Vec<u8>,
    writer: Option<Waker>,
}

impl Socket {
    fn hear(&mut self, news: EventFlags, epoll: &OwnedFd, id: usize) {
        let is_broken = news.intersects(EventFlags::HUP | EventFlags::ERR);
        self.has_hung_up |= is_broken || news.contains(EventFlags::RDHUP);
        self.is_readable |= self.has_hung_up || news.contains(EventFlags::IN);
        if self.awaits_room && (is_broken || news.contains(EventFlags::OUT)) {
            let overflow = self.overflow.get_or_insert_default();
            let (unsent, writer) = (std::mem::take(&mut overflow.unsent), overflow.writer.take());
            self.send_or_keep(&unsent, epoll, id);
            writer.into_iter().for_each(Waker::wake);
        }
        if let Some(reader) = self.reader.take_if(|_| self.is_readable) {
            wakers::wake_for(reader, id as u32);
        }
    }

    fn receive(&mut self, room: &mut [u8]) -> Result<usize, Errno> {
        let room_bytes = room.len();
        let received = rustix::net::recv(&self.descriptor, room, RecvFlags::DONTWAIT).map(|(bytes, _)| bytes);
        // A short read has emptied the socket. But its end is announced only once, perhaps together with the last bytes.
        let is_emptied =
            received == Err(Errno::AGAIN) || received.is_ok_and(|bytes| (1..room_bytes).contains(&bytes));
        self.is_readable = self.has_hung_up || !is_emptied;
        received
    }

    /// Returns how much the kernel has taken.
    fn send(&mut self, bytes: &[u8]) -> usize {
        match rustix::net::send(&self.descriptor, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
            Ok(sent) => return sent,
            Err(Errno::AGAIN) => {}
            Err(error) => self.write_error = Some(error),
        }
        0
    }

    /// Sends what the task already takes for written.
    fn send_or_keep(&mut self, bytes: &[u8], epoll: &OwnedFd, id: usize) {
        let rest = if bytes.is_empty() { bytes } else { &bytes[self.send(bytes)..] };
        let must_keep = !rest.is_empty() && self.write_error.is_none();
        if must_keep {
            self.overflow.get_or_insert_default().unsent = rest.to_vec();
        }
        self.await_room(must_keep, epoll, id);
    }

    fn await_room(&mut self, awaits_room: bool, epoll: &OwnedFd, id: usize) {
        if std::mem::replace(&mut self.awaits_room, awaits_room) != awaits_room {
            let interest = if awaits_room { USUAL_INTEREST | EventFlags::OUT } else { USUAL_INTEREST };
            let changed = epoll::modify(epoll, &self.descriptor, EventData::new_u64(id as u64), interest);
            self.write_error = self.write_error.or(changed.err());
        }
    }
}

impl Sockets {
    pub fn epoll(&mut self) -> io::Result<&OwnedFd> {
        match &mut self.epoll {
            Some(epoll) => Ok(epoll),
            none => Ok(none.insert(epoll::create(epoll::CreateFlags::CLOEXEC)?)),
        }
    }

    pub fn add(&mut self, descriptor: OwnedFd) -> io::Result<usize> {
        let id = EventData::new_u64(self.all.vacant_key() as u64);
        epoll::add(self.epoll()?, &descriptor, id, USUAL_INTEREST)?;
        Ok(self.all.insert(Socket {
            descriptor,
            ports: 1,
            calls: 0,
            is_readable: false,
            has_hung_up: false,
            awaits_room: false,
            read_error: None,
            write_error: None,
            input: 0..0,
            output: 0..0,
            reader: None,
            overflow: None,
        }))
    }

    pub fn remove(&mut self, id: usize) {
        self.send_output(id);
        let socket = self.all.remove(id);
        // Closing is not enough while a child process that is being started has the descriptor too.
        self.epoll.iter().for_each(|epoll| _ = epoll::delete(epoll, &socket.descriptor));
    }

    /// Wakes the tasks for whose sockets the kernel has news.
    pub fn take_news(&mut self) -> io::Result<()> {
        let Sockets { epoll: Some(epoll), all, events, .. } = self else { return Ok(()) };
        // That is enough for all that there is now. Whatever comes meanwhile rings the conveyor's bell again.
        for _ in 0..=all.len() / EVENTS_PER_CALL {
            events.clear();
            events.reserve_exact(EVENTS_PER_CALL);
            rustix::io::retry_on_intr(|| {
                epoll::wait(&*epoll, spare_capacity(events), Some(&Default::default()))
            })?;
            for &Event { flags, data, .. } in events.iter() {
                let id = data.u64() as usize;
                all.get_mut(id).into_iter().for_each(|socket| socket.hear(flags, epoll, id));
            }
            if events.len() < EVENTS_PER_CALL {
                break;
            }
        }
        Ok(())
    }

    /// Reads for a task of the next batch.
    pub fn read_ahead(&mut self, id: usize) -> &[u8] {
        let is_next = |it: &&mut Socket| it.is_readable && it.input.is_empty() && it.overflow.is_none();
        let Some(socket) = self.all.get_mut(id).filter(is_next) else { return &[] };
        let start = self.input_bytes;
        self.input.resize(self.input.len().max(start + PIECE_BYTES), 0);
        match socket.receive(&mut self.input[start..][..PIECE_BYTES]) {
            Ok(bytes) => self.input_bytes += bytes,
            Err(Errno::AGAIN) => {}
            Err(error) => socket.read_error = Some(error),
        }
        socket.input = start..self.input_bytes;
        self.read.push(id);
        &self.input[start..self.input_bytes]
    }

    /// Frees the shared input for the next batch.
    pub fn set_unread_aside(&mut self) {
        for id in self.read.drain(..) {
            if let Some(socket) = self.all.get_mut(id).filter(|socket| !socket.input.is_empty()) {
                socket.overflow.get_or_insert_default().unread =
                    self.input[std::mem::take(&mut socket.input)].to_vec();
            }
        }
        self.input_bytes = 0;
    }

    /// Sends what the tasks have written.
    pub fn send_all(&mut self) {
        for place in 0..self.touched.len() {
            let id = self.touched[place];
            let Some(socket) = self.all.get_mut(id) else { continue };
            socket.calls = 0;
            self.send_output(id);
        }
        self.touched.clear();
        self.output.clear();
    }

    fn send_output(&mut self, id: usize) {
        let socket = &mut self.all[id];
        let output = &self.output[std::mem::take(&mut socket.output)];
        if let Some(epoll) = self.epoll.as_ref().filter(|_| !output.is_empty()) {
            socket.send_or_keep(output, epoll, id);
        }
    }

    /// Pending if the socket has had its share of system calls.
    fn poll_call(&mut self, id: usize, task: &Context) -> Poll<()> {
        let calls = &mut self.all[id].calls;
        match *calls {
            0 => self.touched.push(id),
            CALLS_PER_BATCH => {
                task.waker().wake_by_ref();
                return Poll::Pending;
            }
            _ => {}
        }
        *calls += 1;
        Poll::Ready(())
    }

    #[inline]
    pub fn poll_read(&mut self, id: usize, task: &Context, room: &mut ReadBuf) -> Poll<io::Result<()>> {
        let socket = &mut self.all[id];
        if !socket.input.is_empty() {
            let bytes = socket.input.len().min(room.remaining());
            room.put_slice(&self.input[socket.input.start..][..bytes]);
            socket.input.start += bytes;
            return Poll::Ready(Ok(()));
        }
        if socket.is_readable || socket.overflow.is_some() {
            return self.poll_read_further(id, task, room);
        }
        socket.reader = Some(task.waker().clone());
        Poll::Pending
    }

    #[inline(never)]
    fn poll_read_further(&mut self, id: usize, task: &Context, room: &mut ReadBuf) -> Poll<io::Result<()>> {
        let socket = &mut self.all[id];
        if let Some(Overflow { unread, .. }) =
            socket.overflow.as_deref_mut().filter(|it| !it.unread.is_empty())
        {
            let rest = unread.split_off(unread.len().min(room.remaining()));
            room.put_slice(&std::mem::replace(unread, rest));
            return Poll::Ready(Ok(()));
        }
        socket.overflow.take_if(|_| !socket.awaits_room);
        socket.read_error.take().map_or(Ok(()), Err)?;
        if socket.is_readable {
            std::task::ready!(self.poll_call(id, task));
            // Room has to be cleared before it is lent to the kernel, and a very long message has much of it.
            let most_bytes = room.remaining().min(64 * PIECE_BYTES);
            match self.all[id].receive(room.initialize_unfilled_to(most_bytes)) {
                Err(Errno::AGAIN) => {}
                received => {
                    return Poll::Ready(received.map(|bytes| room.advance(bytes)).map_err(Into::into));
                }
            }
        }
        self.all[id].reader = Some(task.waker().clone());
        Poll::Pending
    }

    #[inline]
    pub fn poll_write(&mut self, id: usize, task: &Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        std::task::ready!(self.poll_room(id, task))?;
        let (part, end) = (&mut self.all[id].output, self.output.len());
        if Range::is_empty(part) {
            self.touched.push(id);
            *part = end..end;
        }
        if part.end != end || part.len() + bytes.len() > PIECE_BYTES {
            return self.poll_write_at_once(id, task, bytes);
        }
        part.end += bytes.len();
        self.output.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    #[inline(never)]
    fn poll_write_at_once(&mut self, id: usize, task: &Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        std::task::ready!(self.poll_drain(id, task))?;
        std::task::ready!(self.poll_call(id, task));
        let socket = &mut self.all[id];
        match (socket.send(bytes), &self.epoll) {
            (0, Some(epoll)) if !bytes.is_empty() => socket.await_room(true, epoll, id),
            (sent, _) => return Poll::Ready(Ok(sent)),
        }
        self.poll_room(id, task).map_ok(|()| 0)
    }

    /// Pending while the kernel takes no more.
    #[inline]
    pub fn poll_room(&mut self, id: usize, task: &Context) -> Poll<io::Result<()>> {
        let socket = &mut self.all[id];
        socket.write_error.map_or(Ok(()), Err)?;
        if socket.awaits_room {
            socket.overflow.get_or_insert_default().writer = Some(task.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }

    /// Pending until the kernel has taken all that was written.
    pub fn poll_drain(&mut self, id: usize, task: &Context) -> Poll<io::Result<()>> {
        self.send_output(id);
        self.poll_room(id, task)
    }
}
