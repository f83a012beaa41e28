//! The files that take a thread's unread notifications once its memory has enough of them.
//!
//! A notification is written once, however many listen: as the length of its key, and then the key. A listener keeps
//! only where its own begin. A file goes when the last listener that needs it has read on, or left.
//!
//! Invariant: what has been given a [`Place`] can be read there, also if the disk has refused it.

use super::{Notification, Room, Scope};
use crate::TemporaryFile;
use protocol::HashMap;
use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::rc::{Rc, Weak};
use std::sync::Arc;

/// A thread has at most so many files of this size. Further notifications stay in memory.
const MOST_SEGMENTS: usize = 64;
const SEGMENT_BYTES: u64 = 64 << 20;
const WRITE_BYTES: usize = 64 << 10;
/// Each listener may have this much in memory again, so it is little.
const READ_BYTES: usize = 4 << 10;
/// A listener reads past no more than this of others' notifications, to get to its next.
const LONGEST_GAP_BYTES: u64 = 64 << 10;
/// About what a [`Run`] takes for each of its channels.
const CHANNEL_BYTES: usize = 384;
const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(Default)]
struct Segment {
    file: OnceCell<Arc<dyn TemporaryFile>>,
    written_bytes: Cell<u64>,
    /// What follows that. No notification is partly in both.
    tail: RefCell<Vec<u8>>,
}

impl Segment {
    fn length(&self) -> u64 {
        self.written_bytes.get() + self.tail.borrow().len() as u64
    }

    fn write_tail(&self, room: &Room) -> io::Result<()> {
        let file = self.file.get().cloned().map_or_else(&room.new_file, Ok)?;
        self.file.get_or_init(|| file).append(&self.tail.borrow())?;
        self.written_bytes.set(self.length());
        self.tail.take();
        Ok(())
    }

    /// Returns fewer bytes at the end of the file, or of the tail.
    fn read(&self, offset: u64, most_bytes: usize) -> io::Result<Vec<u8>> {
        let written = self.written_bytes.get();
        let Some(file) = self.file.get().filter(|_| offset < written) else {
            let rest = &self.tail.borrow()[(offset - written) as usize..];
            return Ok(rest[..most_bytes.min(rest.len())].to_vec());
        };
        let mut bytes = vec![0; most_bytes.min((written - offset) as usize)];
        file.read_at(offset, &mut bytes).map(|()| bytes)
    }
}

/// Where one notification has been put.
#[derive(Clone)]
pub(super) struct Place {
    segment: Rc<Segment>,
    offset: u64,
    scope: Scope,
}

#[derive(Default)]
pub(super) struct Overflow {
    /// Whether it is to take notifications. A failure of the disk clears this.
    pub is_open: bool,
    current: Weak<Segment>,
    segments: Vec<Weak<Segment>>,
}

impl Overflow {
    /// `None` if the notification with this key must stay in memory.
    pub fn add(&mut self, scope: Scope, key: &[u8], room: &Room) -> Option<Place> {
        if !self.is_open {
            return None;
        }
        let current = self.current.upgrade().filter(|it| it.length() < SEGMENT_BYTES);
        let segment = current.or_else(|| self.begin_segment())?;
        let offset = segment.length();
        segment.tail.borrow_mut().extend((key.len() as u32).to_be_bytes());
        segment.tail.borrow_mut().extend(key);
        if segment.tail.borrow().len() >= WRITE_BYTES && segment.write_tail(room).is_err() {
            (self.is_open, self.current) = (false, Weak::new());
        }
        Some(Place { segment, offset, scope })
    }

    fn begin_segment(&mut self) -> Option<Rc<Segment>> {
        self.segments.retain(|segment| segment.strong_count() > 0);
        self.is_open = self.segments.len() < MOST_SEGMENTS;
        let segment = self.is_open.then(Rc::default)?;
        self.current = Rc::downgrade(&segment);
        self.segments.push(self.current.clone());
        Some(segment)
    }
}

/// Some of one listener's notifications, which lie close together in one file.
pub(super) struct Run {
    next: Place,
    last_offset: u64,
    channels: HashMap<String, Unread>,
}

/// A listener has each notification of a channel from the first on, until they come to so many bytes.
struct Unread {
    first_offset: u64,
    bytes: usize,
}

impl Run {
    pub fn beginning_at(place: &Place) -> Run {
        Run { next: place.clone(), last_offset: place.offset, channels: HashMap::default() }
    }

    pub fn reaches(&self, place: &Place) -> bool {
        Rc::ptr_eq(&self.next.segment, &place.segment) && place.offset - self.last_offset <= LONGEST_GAP_BYTES
    }

    /// Returns how much more memory it now takes.
    pub fn extend(&mut self, notification: &Notification, place: &Place) -> usize {
        let bytes = notification.size_bytes();
        self.last_offset = place.offset;
        if let Some(unread) = self.channels.get_mut(&notification.channel) {
            unread.bytes += bytes;
            return 0;
        }
        self.channels.insert(notification.channel.clone(), Unread { first_offset: place.offset, bytes });
        CHANNEL_BYTES
    }

    /// Returns the size of the notifications that it had of that channel.
    pub fn forget(&mut self, channel: &str) -> usize {
        self.channels.remove(channel).map_or(0, |unread| unread.bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.channels.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.channels.len() * CHANNEL_BYTES
    }

    /// Reads on a little, and returns what it has met of its own.
    pub fn read(&mut self) -> io::Result<VecDeque<Rc<Notification>>> {
        let length_of =
            |bytes: &[u8]| Some(LENGTH_BYTES + u32::from_be_bytes(*bytes.first_chunk()?) as usize);
        let Place { segment, offset, scope } = &mut self.next;
        let mut bytes = segment.read(*offset, READ_BYTES)?;
        let first_length = length_of(&bytes).ok_or(io::ErrorKind::InvalidData)?;
        if first_length > bytes.len() {
            bytes = segment.read(*offset, first_length)?;
        }
        if first_length > bytes.len() || *offset > self.last_offset {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (mut rest, mut own, prefix) = (&bytes[..], VecDeque::new(), Notification::prefix(*scope));
        while let Some(record) = length_of(rest).and_then(|length| rest.split_off(..length)) {
            let key = &record[LENGTH_BYTES..];
            if key.starts_with(&prefix)
                && let Some(notification) = Notification::from_key(key)
                && let Some(unread) = self.channels.get_mut(&notification.channel)
                && unread.first_offset <= *offset
            {
                unread.bytes =
                    unread.bytes.checked_sub(notification.size_bytes()).ok_or(io::ErrorKind::InvalidData)?;
                if unread.bytes == 0 {
                    self.channels.remove(&notification.channel);
                }
                own.push_back(Rc::new(notification));
            }
            *offset += record.len() as u64;
        }
        Ok(own)
    }
}
