//! Counts what the process, each thread and each session has allocated and not freed.
//!
//! The process's count is exact, to within [`BATCH_BYTES`] for each thread. A session's is an estimate: it is
//! charged for what its thread allocates and frees while it runs, but rows from storage are allocated
//! between its turns, and requests are freed there. The error adds up, so the estimate starts afresh with each
//! transaction. What a session keeps from one to the next, it must count itself.

#![expect(unsafe_code, reason = "an allocator is unsafe to implement")]

mod crowd;
mod recycling;
mod resident;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicUsize, Ordering};

use mimalloc::MiMalloc;

use self::crowd::Crowd;
pub use self::recycling::recycle_small_blocks;
use crate::{Stop, checkpoint};

/// A thread adds to the process's count in steps of this size. Each step up also brings on a checkpoint.
const BATCH_BYTES: isize = 256 << 10;
/// Once half of the process's limit is in use, no statement may hold more than this.
pub(crate) const LARGE_STATEMENT_BYTES: usize = 16 << 20;
/// Once three quarters are, a session that holds more than this may only end its transaction. The last
/// quarter is for small sessions, for growth between checkpoints, and for the allocator's own waste.
const LARGE_SESSION_BYTES: usize = 4 << 20;
/// Many small sessions add up too. So once seven eighths are in use, the same goes for one that holds more than this…
const MIDDLING_SESSION_BYTES: usize = 256 << 10;
/// …if its [`Crowd`] holds more than one part in this many of the limit.
const LARGE_CROWD_SHARE: usize = 16;
/// A crowd is let in no further once [`Account::allowance`] is less than this, so that those who are in can go on.
const LEAST_ALLOWANCE_TO_LOG_IN: usize = MIDDLING_SESSION_BYTES / 2;

/// A block this large is mapped and unmapped by the system. It then grows without being copied, and leaves the
/// process as soon as it is freed.
const HUGE_BYTES: usize = 32 << 20;
/// When the process's count has fallen by this much, a thread gives its free pages back.
const RELEASE_BYTES: usize = 64 << 20;

static PROCESS_BYTES: AtomicIsize = AtomicIsize::new(0);
static EARMARKED_BYTES: AtomicUsize = AtomicUsize::new(0);
static PROCESS_LIMIT: AtomicUsize = AtomicUsize::new(usize::MAX);
/// With the allocators' waste, the process has more than three quarters of its limit.
static IS_BLOATED: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// This thread's part of [`PROCESS_BYTES`].
    static PUBLISHED: Cell<isize> = const { Cell::new(0) };
    /// What it has yet to add.
    static UNPUBLISHED: Cell<isize> = const { Cell::new(0) };
    /// The highest count of the process that [`release_free_memory`] has seen since it last acted.
    static HIGHEST_SEEN: Cell<usize> = const { Cell::new(0) };
    /// How much [`UNPUBLISHED`] may be, either way.
    static BATCH: Cell<isize> = const { Cell::new(BATCH_BYTES) };
}

/// The global allocator that makes memory limits work. It never refuses: the next checkpoint does.
pub struct Allocator;

// SAFETY: a block's layout alone decides which allocator has it, and counting neither allocates nor unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        charge(layout.size());
        if let Some(block) = recycling::take(layout) {
            return block.as_ptr();
        }
        let layout = recycling::padded(layout);
        unsafe {
            if layout.size() < HUGE_BYTES {
                MiMalloc.alloc(layout)
            } else {
                on_huge_pages(System.alloc(layout), layout.size())
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        charge(layout.size());
        if let Some(block) = recycling::take(layout) {
            unsafe { block.write_bytes(0, layout.size()) };
            return block.as_ptr();
        }
        let layout = recycling::padded(layout);
        unsafe {
            if layout.size() < HUGE_BYTES {
                MiMalloc.alloc_zeroed(layout)
            } else {
                on_huge_pages(System.alloc_zeroed(layout), layout.size())
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        let changes_allocator = (layout.size() < HUGE_BYTES) != (new_size < HUGE_BYTES);
        if changes_allocator || recycling::class(new_layout).is_some() {
            return unsafe {
                let moved = self.alloc(new_layout);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                moved
            };
        }
        match new_size.checked_sub(layout.size()) {
            Some(growth) => charge(growth),
            None => refund(layout.size() - new_size),
        }
        unsafe {
            if new_size < HUGE_BYTES {
                MiMalloc.realloc(block, recycling::padded(layout), new_size)
            } else {
                System.realloc(block, layout, new_size)
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        refund(layout.size());
        if unsafe { recycling::keep(block, layout) } {
            return;
        }
        unsafe {
            if layout.size() < HUGE_BYTES {
                MiMalloc.dealloc(block, recycling::padded(layout))
            } else {
                System.dealloc(block, layout)
            }
        }
    }
}

/// Asks for huge pages for a statement's new block, and returns the block. Filling or freeing it has no checkpoint,
/// and with small pages most of that time is the system's. Other blocks may be sparse, and are left as they are.
#[cold]
fn on_huge_pages(block: *mut u8, size: usize) -> *mut u8 {
    #[cfg(target_os = "linux")]
    if !block.is_null() && checkpoint::is_governed() {
        // SAFETY: the advice changes no contents. It starts at the block's first page, which holds the header of the
        // system's allocator, because a mapping with two kinds of advice could no longer grow without being copied.
        unsafe {
            let header = block.addr() % libc::sysconf(libc::_SC_PAGESIZE) as usize;
            libc::madvise(block.wrapping_sub(header).cast(), header + size, libc::MADV_HUGEPAGE);
        }
    }
    block
}

/// Call this now and then on each thread that runs sessions. The allocator would otherwise keep what a large
/// statement has freed, on every thread that ran one.
pub fn release_free_memory() {
    let is_bloated = resident::measure() > PROCESS_LIMIT.load(Ordering::Relaxed) / 4 * 3;
    IS_BLOATED.store(is_bloated, Ordering::Relaxed);
    let (now, highest) = (process_bytes(), HIGHEST_SEEN.get());
    if is_bloated || highest > now + RELEASE_BYTES {
        HIGHEST_SEEN.set(now);
        // SAFETY: it has no preconditions.
        unsafe { libmimalloc_sys::mi_collect(true) };
        resident::measure();
    } else {
        HIGHEST_SEEN.set(highest.max(now));
    }
}

/// A C library has an allocator of its own, which also keeps what was freed.
pub(crate) fn release_after_helper(unseen_bytes: usize) {
    if unseen_bytes > RELEASE_BYTES {
        // SAFETY: it has no preconditions.
        #[cfg(target_env = "gnu")]
        unsafe {
            libc::malloc_trim(0)
        };
    }
}

#[inline]
pub(crate) fn charge(bytes: usize) {
    UNPUBLISHED.set(UNPUBLISHED.get().wrapping_add_unsigned(bytes));
    if UNPUBLISHED.get() > BATCH.get() {
        publish();
        checkpoint::hasten();
    }
}

#[inline]
pub(crate) fn refund(bytes: usize) {
    UNPUBLISHED.set(UNPUBLISHED.get().wrapping_sub_unsigned(bytes));
    if UNPUBLISHED.get() < BATCH.get().wrapping_neg() {
        publish();
    }
}

#[cold]
fn publish() {
    let bytes = UNPUBLISHED.replace(0);
    PUBLISHED.set(PUBLISHED.get().wrapping_add(bytes));
    count_for_process(bytes);
}

pub(crate) fn count_for_process(bytes: isize) {
    PROCESS_BYTES.fetch_add(bytes, Ordering::Relaxed);
    resident::note_change(bytes);
}

/// What this thread has allocated, less what it has freed.
#[inline]
pub(crate) fn thread_bytes() -> isize {
    PUBLISHED.get().wrapping_add(UNPUBLISHED.get())
}

/// For a thread that will end soon: from now on, all that it allocates and frees is counted at once, down to
/// the destructors of its thread-local values.
pub(crate) fn stop_batching() {
    BATCH.set(0);
    publish();
}

/// Makes this thread answer for memory that another has allocated, and already added to the process's count.
pub(crate) fn adopt(bytes: isize) {
    PUBLISHED.set(PUBLISHED.get().wrapping_add(bytes));
}

/// What the process has allocated and not freed.
#[inline]
pub fn process_bytes() -> usize {
    PROCESS_BYTES.load(Ordering::Relaxed).max(0) as usize
}

/// Sets the most memory that the process should ever hold. `resident_bytes` says how much the system counts.
pub fn set_process_limit(bytes: usize, resident_bytes: fn() -> usize) {
    resident::measure_with(resident_bytes);
    PROCESS_LIMIT.store(bytes, Ordering::Relaxed);
}

/// Whether the process can spare `bytes` without making memory scarce for small sessions.
#[inline]
pub fn process_has_room(bytes: usize) -> bool {
    let limit = PROCESS_LIMIT.load(Ordering::Relaxed);
    // With less than half in use, much of what the system counts is free, and may well be used again.
    let fits = match process_is_half_full() {
        true => filled_bytes().saturating_add(bytes) <= limit / 16 * 13,
        false => filled_bytes() <= limit / 8 * 7,
    };
    fits && process_bytes().saturating_add(bytes) <= limit / 4 * 3
}

/// Memory that a statement is about to take. Until this is dropped, no other is told that it can have the same.
pub struct Earmark(usize);

impl Earmark {
    /// `None` unless a statement could take `bytes` more, beside all that are earmarked, before it is stopped for the
    /// process's sake.
    pub fn of(bytes: usize) -> Option<Earmark> {
        let (others, earmark) = (EARMARKED_BYTES.fetch_add(bytes, Ordering::Relaxed), Earmark(bytes));
        let fits = process_bytes() + others + bytes <= PROCESS_LIMIT.load(Ordering::Relaxed) / 2;
        (fits || bytes <= LARGE_STATEMENT_BYTES).then_some(earmark)
    }
}

impl Drop for Earmark {
    fn drop(&mut self) {
        EARMARKED_BYTES.fetch_sub(self.0, Ordering::Relaxed);
    }
}

/// The size of the process as the system counts it. Sessions that end leave holes among the blocks of those that go
/// on, so this can be more than twice [`process_bytes`]. It is left out only while there is too little for any crowd.
#[inline]
fn filled_bytes() -> usize {
    let holds_little = process_bytes() <= PROCESS_LIMIT.load(Ordering::Relaxed) / LARGE_CROWD_SHARE;
    if holds_little { process_bytes() } else { resident::estimate() }
}

/// Until then nothing is refused for the process's sake, unless the allocator's waste has nearly filled it.
#[inline]
pub fn process_is_half_full() -> bool {
    process_bytes() > PROCESS_LIMIT.load(Ordering::Relaxed) / 2
}

/// Whether sessions must count what they hold, so that a crowd is known by the time that it has to be refused.
#[inline]
pub(crate) fn is_scarce() -> bool {
    let limit = PROCESS_LIMIT.load(Ordering::Relaxed);
    process_bytes() > limit / 4 * 3 || filled_bytes() > limit / 16 * 13
}

/// How much a statement holds, and how much its session does.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub statement_bytes: usize,
    /// Since its last transaction ended, and what it has [kept](Account::set_kept) from before.
    pub session_bytes: usize,
    pub crowd_bytes: usize,
}

impl Usage {
    #[inline]
    pub fn plus(self, bytes: isize) -> Usage {
        Usage {
            statement_bytes: self.statement_bytes.saturating_add_signed(bytes),
            session_bytes: self.session_bytes.saturating_add_signed(bytes),
            ..self
        }
    }

    /// Whether the statement may go on, and take `more` bytes.
    pub fn check(self, more: usize, limit_bytes: usize) -> Result<(), Stop> {
        // The estimate can drift upwards, but nobody holds more than there is.
        let wanted = self.statement_bytes.min(process_bytes()).saturating_add(more);
        if wanted > limit_bytes {
            return Err(Stop::StatementMemory { limit_bytes });
        }
        let is_large_statement = wanted > LARGE_STATEMENT_BYTES;
        let process_limit = PROCESS_LIMIT.load(Ordering::Relaxed);
        let is_crowding =
            filled_bytes() > process_limit / 8 * 7 && self.crowd_bytes > process_limit / LARGE_CROWD_SHARE;
        let most_session_bytes = if is_crowding { MIDDLING_SESSION_BYTES } else { LARGE_SESSION_BYTES };
        let is_large_session = self.session_bytes.saturating_add(more) > most_session_bytes;
        let is_half_full = process_bytes().saturating_add(more) > process_limit / 2;
        if is_large_statement && (is_half_full || IS_BLOATED.load(Ordering::Relaxed))
            || is_large_session && !process_has_room(0)
        {
            return Err(Stop::ProcessMemory);
        }
        Ok(())
    }
}

/// A session's [`Usage`], kept by reading the thread's count whenever the session starts and stops running.
#[derive(Default)]
pub(crate) struct Account {
    usage: Cell<Usage>,
    /// While the session runs, the thread's count when `usage` was last brought up to date.
    mark: Cell<Option<isize>>,
    /// What the session has kept from earlier transactions. It is not part of `usage`.
    kept_bytes: Cell<usize>,
    pub crowd: Crowd,
    /// Whether the session is held to no [allowance](Self::allowance).
    pub is_spared: Cell<bool>,
}

impl Account {
    #[inline]
    pub fn open(&self) {
        self.mark.set(Some(thread_bytes()));
    }

    pub fn is_open(&self) -> bool {
        self.mark.get().is_some()
    }

    #[inline]
    pub fn close(&self) {
        self.update();
        self.mark.set(None);
        self.tell_crowd();
    }

    #[inline]
    pub fn usage(&self) -> Usage {
        let usage = self.update();
        Usage { session_bytes: self.held_bytes(), crowd_bytes: self.crowd.bytes(), ..usage }
    }

    /// Whether the session may go on, and take `more` bytes.
    pub fn check(&self, more: usize, limit_bytes: usize) -> Result<(), Stop> {
        self.usage().check(more, limit_bytes)?;
        let taken = self.usage.get().session_bytes.saturating_add(more);
        if self.allows(taken) { Ok(()) } else { Err(Stop::ProcessMemory) }
    }

    /// Whether `bytes` are within the session's [allowance](Self::allowance).
    pub fn allows(&self, bytes: usize) -> bool {
        self.is_spared.get() || self.allowance(false).is_none_or(|allowance| bytes < allowance)
    }

    pub fn may_log_in(&self) -> bool {
        self.allowance(true).is_none_or(|bytes| bytes >= LEAST_ALLOWANCE_TO_LOG_IN)
    }

    /// How much a transaction may allocate, if the process is nearly full and the session is one of a large crowd.
    /// Sessions of any size add up, so this falls to nothing as the process fills. The largest crowd gets there
    /// first, which leaves the others room.
    fn allowance(&self, is_login: bool) -> Option<usize> {
        let (limit, filled) = (PROCESS_LIMIT.load(Ordering::Relaxed), filled_bytes());
        if filled <= limit / 8 * 7 || self.crowd.bytes_with_sessions() <= limit / LARGE_CROWD_SHARE {
            return None;
        }
        let (own, other) = (self.crowd.bytes(), self.crowd.bytes_of_largest_other());
        // Those who are only many go on, if another role is known to hold the memory.
        if !is_login && own <= limit / LARGE_CROWD_SHARE && other > limit / LARGE_CROWD_SHARE {
            return None;
        }
        let ceiling = limit / 32 * if own >= other { 30 } else { 31 };
        let fraction = ceiling.saturating_sub(filled) as f64 / (limit / 16) as f64;
        Some((MIDDLING_SESSION_BYTES as f64 * fraction) as usize)
    }

    #[inline]
    fn held_bytes(&self) -> usize {
        self.usage.get().session_bytes.saturating_add(self.kept_bytes.get())
    }

    /// What a statement leaves behind is known only when it is [counted](Self::set_kept). Until then, the most that it has held stands for that.
    #[inline]
    fn tell_crowd(&self) {
        if is_scarce() {
            self.crowd.set_part(self.held_bytes().max(self.crowd.part()));
        }
    }

    #[inline]
    fn update(&self) -> Usage {
        if let Some(mark) = self.mark.get() {
            self.usage.set(self.usage.get().plus(thread_bytes().wrapping_sub(mark)));
            self.open();
        }
        self.usage.get()
    }

    #[inline]
    pub fn begin_statement(&self) {
        self.usage.set(Usage { statement_bytes: 0, ..self.update() });
    }

    #[inline]
    pub fn end_transaction(&self) {
        let usage = self.update();
        self.tell_crowd();
        self.usage.set(Usage { session_bytes: 0, ..usage });
    }

    #[inline]
    pub fn set_kept(&self, bytes: usize) {
        self.kept_bytes.set(bytes);
        self.crowd.set_part(if is_scarce() { self.held_bytes() } else { 0 });
    }
}
