//! One listener's unread notifications, in their order. Some may be in memory, and some in a file.

use super::Notification;
use super::overflow::{Place, Run};
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;

const PIECE_LENGTH: usize = 1024;

/// Is kept in pieces, none of them empty. The queues of a channel's listeners all grow at the same moment, and would
/// leave much waste behind if each had to move.
#[derive(Default)]
pub(super) struct Queue(VecDeque<Piece>);

enum Piece {
    InMemory(VecDeque<Rc<Notification>>),
    InFile(Run),
}

impl Queue {
    /// Returns how much more memory the queue now takes.
    pub fn push_back(&mut self, notification: &Rc<Notification>, place: Option<Place>) -> usize {
        match (self.0.back_mut(), &place) {
            (Some(Piece::InFile(run)), Some(place)) if run.reaches(place) => run.extend(notification, place),
            (_, Some(place)) => {
                let mut run = Run::beginning_at(place);
                let bytes = run.extend(notification, place);
                self.0.push_back(Piece::InFile(run));
                bytes
            }
            (Some(Piece::InMemory(last)), None) if last.len() < PIECE_LENGTH => {
                last.push_back(notification.clone());
                size_of::<Rc<Notification>>()
            }
            (_, None) => {
                self.0.push_back(Piece::InMemory([notification.clone()].into()));
                size_of::<Rc<Notification>>()
            }
        }
    }

    pub fn pop_front(&mut self) -> io::Result<Option<Rc<Notification>>> {
        while let Some(Piece::InFile(run)) = self.0.front_mut() {
            let read = run.read()?;
            if run.is_empty() {
                self.0.pop_front();
            }
            if !read.is_empty() {
                self.0.push_front(Piece::InMemory(read));
            }
        }
        let Some(Piece::InMemory(first)) = self.0.front_mut() else { return Ok(None) };
        let oldest = first.pop_front().expect("no piece is empty");
        if first.is_empty() {
            self.0.pop_front();
        }
        Ok(Some(oldest))
    }

    /// Drops the notifications of a channel, and returns their size.
    pub fn forget(&mut self, channel: &str) -> usize {
        let mut bytes = 0;
        self.0.retain_mut(|piece| match piece {
            Piece::InMemory(all) => {
                bytes +=
                    all.iter().filter(|it| it.channel == channel).map(|it| it.size_bytes()).sum::<usize>();
                all.retain(|it| it.channel != channel);
                !all.is_empty()
            }
            Piece::InFile(run) => {
                bytes += run.forget(channel);
                !run.is_empty()
            }
        });
        bytes
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The memory of the queue itself, and what `bytes_of` says of each notification that is in memory.
    pub fn size_bytes(&self, bytes_of: impl Fn(&Rc<Notification>) -> usize) -> usize {
        let of_piece = |piece: &Piece| match piece {
            Piece::InMemory(all) => {
                all.capacity() * size_of::<Rc<Notification>>() + all.iter().map(&bytes_of).sum::<usize>()
            }
            Piece::InFile(run) => run.size_bytes(),
        };
        self.0.iter().map(of_piece).sum()
    }
}
