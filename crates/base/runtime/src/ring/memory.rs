//! The memory that two processes share: a ring of bytes in each direction, with one writer and one reader.
#![expect(unsafe_code, reason = "the standard library has no shared memory")]

use crate::frame::invalid;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, fstat, ftruncate, memfd_create};
use std::cell::Cell;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicUsize};
use tokio::io::ReadBuf;

/// About what a Unix socket holds. Only the pages that a burst has reached take memory.
pub const RING_BYTES: usize = 256 << 10;
/// A ring's counters come first, so that a short message shares their page.
const HALF_BYTES: usize = size_of::<Ring>() + RING_BYTES;

/// Any value of any field is valid, though it may make no sense. Counts wrap around.
#[repr(C, align(64))]
pub struct Ring {
    pub written_bytes: AtomicUsize,
    pub read_bytes: AtomicUsize,
    /// The count at which the bytes last began again from the start. They do so whenever the ring is empty, which keeps
    /// them in the same few cache lines.
    pub origin: AtomicUsize,
    /// What the reader is to be woken for.
    pub least_urgency: AtomicU8,
    /// If not zero, the writer is to be woken once there is room.
    pub is_short_of_room: AtomicU8,
}

impl Ring {
    pub fn unread_bytes(&self) -> usize {
        self.written_bytes.load(SeqCst).wrapping_sub(self.read_bytes.load(SeqCst))
    }

    fn checked_unread_bytes(&self) -> io::Result<usize> {
        Some(self.unread_bytes())
            .filter(|bytes| *bytes <= RING_BYTES)
            .ok_or_else(|| invalid("the shared memory is garbled"))
    }

    /// The offsets and lengths of the two pieces in which `length` bytes lie, from this `count` on.
    fn pieces(&self, count: usize, length: usize) -> [(usize, usize); 2] {
        assert!(length <= RING_BYTES, "{length} bytes cannot be in a ring");
        let start = count.wrapping_sub(self.origin.load(Relaxed)) % RING_BYTES;
        let first = length.min(RING_BYTES - start);
        [(start, first), (0, length - first)]
    }
}

#[derive(Clone, Copy)]
pub enum Side {
    Caller,
    Callee,
}

pub struct Memory {
    start: *mut u8,
    /// Which half this end writes.
    half: usize,
    /// The last write found no room.
    was_full: Cell<bool>,
}

impl Memory {
    pub fn create() -> io::Result<OwnedFd> {
        let file = memfd_create("ledgerline ring", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, 2 * HALF_BYTES as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::SEAL)?;
        Ok(file)
    }

    pub fn map(file: &OwnedFd, side: Side) -> io::Result<Memory> {
        // To touch a page beyond the file's end would kill this process.
        if !fcntl_get_seals(file)?.contains(SealFlags::SHRINK)
            || fstat(file)?.st_size != 2 * HALF_BYTES as i64
        {
            return Err(invalid("the shared memory has another size, or may shrink"));
        }
        let (anywhere, access) = (std::ptr::null_mut(), libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: the kernel chooses an address that is not in use.
        match unsafe { libc::mmap(anywhere, 2 * HALF_BYTES, access, libc::MAP_SHARED, file.as_raw_fd(), 0) } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            start => Ok(Memory { start: start.cast(), half: side as usize, was_full: false.into() }),
        }
    }

    /// Its counters, and the first of its [`RING_BYTES`].
    fn ring(&self, half: usize) -> (&Ring, *mut u8) {
        // SAFETY: both halves are mapped and aligned for as long as `self` lives, and a `Ring` has only atomic integers.
        unsafe {
            let start = self.start.add(half * HALF_BYTES);
            (&*start.cast::<Ring>(), start.add(size_of::<Ring>()))
        }
    }

    pub fn outgoing(&self) -> &Ring {
        self.ring(self.half).0
    }

    pub fn incoming(&self) -> &Ring {
        self.ring(1 - self.half).0
    }

    pub fn has_room_again(&self) -> bool {
        self.was_full.get() && self.outgoing().is_short_of_room.load(SeqCst) == 0
    }

    /// Returns how many of the `bytes` there was room for.
    pub fn write(&self, bytes: &[u8]) -> io::Result<usize> {
        let (ring, contents) = self.ring(self.half);
        let (unread, count) = (ring.checked_unread_bytes()?, ring.written_bytes.load(Relaxed));
        if unread == 0 {
            // The reader looks at this only while there is something to read.
            ring.origin.store(count, Relaxed);
        }
        let (length, mut rest) = (bytes.len().min(RING_BYTES - unread), bytes);
        for (offset, length) in ring.pieces(count, length) {
            let piece = rest.split_off(..length).expect("the pieces are no longer than the bytes");
            // SAFETY: the piece lies within the ring, to whose bytes there is never a reference.
            unsafe { contents.add(offset).copy_from_nonoverlapping(piece.as_ptr(), length) };
        }
        ring.written_bytes.store(count.wrapping_add(length), SeqCst);
        self.was_full.set(length == 0);
        Ok(length)
    }

    /// The bytes are copied before anybody looks at them, so they cannot change after they have been checked.
    pub fn read(&self, room: &mut ReadBuf) -> io::Result<()> {
        let (ring, contents) = self.ring(1 - self.half);
        let (length, count) =
            (ring.checked_unread_bytes()?.min(room.remaining()), ring.read_bytes.load(Relaxed));
        for (offset, length) in ring.pieces(count, length) {
            let piece = room.initialize_unfilled_to(length);
            // SAFETY: as in `write`.
            unsafe { contents.add(offset).copy_to_nonoverlapping(piece.as_mut_ptr(), length) };
            room.advance(length);
        }
        ring.read_bytes.store(count.wrapping_add(length), SeqCst);
        Ok(())
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        // SAFETY: every reference into the memory has borrowed `self`.
        unsafe { libc::munmap(self.start.cast(), 2 * HALF_BYTES) };
    }
}

/// A descriptor that becomes readable anew with each write to it.
pub fn event_counter() -> io::Result<OwnedFd> {
    // SAFETY: a descriptor that has just been made has no other owner.
    unsafe {
        match libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor)),
        }
    }
}
