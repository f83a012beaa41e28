//! Hands a thread the small block that it freed last, which is probably still in the processor's cache.
//!
//! Left to itself, mimalloc goes through a whole page of 64 KiB for each size before it uses a block again. A
//! statement allocates some thirty sizes, so a gateway's thread would cycle through more memory than its cache holds.
//!
//! Invariant: a block in the list of a size class has that class's size and alignment, whichever thread allocated
//! it. So every small block is allocated [`padded`].

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::NonNull;

/// The sizes of neighbouring classes differ by this much, which is also the alignment of all their blocks.
const CLASS_STEP_BYTES: usize = 16;
/// Larger blocks are rare.
const LARGEST_BYTES: usize = 4 << 10;
/// What a thread keeps of each class. Further blocks go back to mimalloc.
const LIST_BYTES: usize = 4 * LARGEST_BYTES;
/// So much of the block that is next in line is asked for ahead.
const PREFETCHED_BYTES: usize = 256;
const CLASSES: usize = LARGEST_BYTES / CLASS_STEP_BYTES + 1;

/// A free block. It holds the address of the one that was freed before it.
struct Block {
    next: Option<NonNull<Block>>,
}

/// The free blocks of one size class, the newest first.
struct List {
    newest: Cell<Option<NonNull<Block>>>,
    /// How much more it may hold. That is nothing, until the thread has called [`recycle_small_blocks`].
    room_bytes: Cell<usize>,
}

thread_local! {
    static LISTS: [List; CLASSES] =
        const { [const { List { newest: Cell::new(None), room_bytes: Cell::new(0) } }; CLASSES] };
}

/// Makes this thread keep the small blocks that it frees, up to 4 MiB, for its next allocations. They are never given
/// back, so call this once, and only on a thread that lasts as long as the process.
pub fn recycle_small_blocks() {
    LISTS.with(|lists| lists.iter().for_each(|list| list.room_bytes.set(LIST_BYTES)));
}

/// The index of the layout's size class. `None` if such blocks are not recycled.
#[inline]
pub(super) fn class(layout: Layout) -> Option<usize> {
    let is_small = layout.size() <= LARGEST_BYTES && layout.align() <= CLASS_STEP_BYTES;
    is_small.then(|| layout.size().div_ceil(CLASS_STEP_BYTES))
}

/// What to ask mimalloc for, so that the block can later serve any layout of its class.
#[inline]
pub(super) fn padded(layout: Layout) -> Layout {
    let of_class = |class| Layout::from_size_align(class * CLASS_STEP_BYTES, CLASS_STEP_BYTES).ok();
    class(layout).and_then(of_class).unwrap_or(layout)
}

/// A block that fits `layout`, if this thread has kept one.
#[inline]
pub(super) fn take(layout: Layout) -> Option<NonNull<u8>> {
    let class = class(layout)?;
    LISTS.with(|lists| {
        let List { newest, room_bytes } = &lists[class];
        let block = newest.get()?;
        // SAFETY: `keep` wrote a `Block` there, and the list has owned it since.
        newest.set(unsafe { block.read() }.next);
        // Sessions begin their statements in bursts, which use up the warm blocks and go on to cold ones.
        if let Some(next) = newest.get() {
            crate::working_set::prefetch_at(next.addr().get(), layout.size().min(PREFETCHED_BYTES));
        }
        room_bytes.set(room_bytes.get() + class * CLASS_STEP_BYTES);
        Some(block.cast())
    })
}

/// Takes the block over, if there is room for it, and returns whether there was.
///
/// # Safety
/// The block must have been allocated with `padded(layout)`, and be in use no more.
#[inline]
pub(super) unsafe fn keep(block: *mut u8, layout: Layout) -> bool {
    let (Some(class), Some(block)) = (class(layout), NonNull::new(block.cast::<Block>())) else {
        return false;
    };
    LISTS.with(|lists| {
        let List { newest, room_bytes } = &lists[class];
        let Some(room_left) = room_bytes.get().checked_sub(class * CLASS_STEP_BYTES) else { return false };
        room_bytes.set(room_left);
        // SAFETY: no allocation is empty, so the block has at least the size and the alignment of one step.
        unsafe { block.write(Block { next: newest.replace(Some(block)) }) };
        true
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Allocator;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use std::alloc::GlobalAlloc;

    #[test]
    fn the_block_that_was_freed_last_is_the_next_of_its_class() {
        recycle_small_blocks();
        let (smaller, larger) = (Layout::new::<[u8; 33]>(), Layout::new::<[u128; 3]>());
        unsafe {
            let blocks = [Allocator.alloc(smaller), Allocator.alloc(smaller)];
            blocks.iter().for_each(|&block| Allocator.dealloc(block, smaller));
            assert_eq!([Allocator.alloc(larger), Allocator.alloc(larger)], [blocks[1], blocks[0]]);
        }
    }

    #[test]
    fn blocks_are_aligned_and_keep_their_contents_however_they_are_resized_and_reused() {
        recycle_small_blocks();
        let mut random = SmallRng::seed_from_u64(1);
        let mut live: Vec<(*mut u8, Layout, u8)> = Vec::new();
        let holds =
            |block, size, byte| unsafe { std::slice::from_raw_parts(block, size) } == vec![byte; size];
        for _ in 0..50_000 {
            let most_bytes = if random.random() { 64 } else { 2 * LARGEST_BYTES };
            let size = random.random_range(1..=most_bytes);
            let mut layout = Layout::from_size_align(size, 1 << random.random_range(0..7)).unwrap();
            let block = if live.len() > random.random_range(0..400) {
                let (block, old, byte) = live.swap_remove(random.random_range(0..live.len()));
                assert!(holds(block, old.size(), byte), "a block of {old:?} was overwritten");
                if random.random() {
                    unsafe { Allocator.dealloc(block, old) };
                    continue;
                }
                layout = Layout::from_size_align(size, old.align()).unwrap();
                let resized = unsafe { Allocator.realloc(block, old, size) };
                assert!(
                    holds(resized, size.min(old.size()), byte),
                    "{old:?} lost bytes on its way to {size}"
                );
                resized
            } else if random.random() {
                unsafe { Allocator.alloc(layout) }
            } else {
                let zeroed = unsafe { Allocator.alloc_zeroed(layout) };
                assert!(holds(zeroed, size, 0), "a block of {layout:?} is not zeroed");
                zeroed
            };
            assert!(block.addr().is_multiple_of(layout.align()), "{block:?} does not fit {layout:?}");
            let byte = random.random();
            unsafe { block.write_bytes(byte, size) };
            live.push((block, layout, byte));
        }
    }
}
