//! Each thread's most recently freed blocks, by size class.
//!
//! Neither heap reuses the latest block first: mimalloc cycles through a page, and the C library
//! searches its bins under a lock. Without this cache, a temporary vector costs a cache miss per line.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::null_mut;

use super::blocks::free_block;

/// The alignment of every cached block, and the size of the smallest.
const ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 512 << 10;
/// Each power of two is divided into 2^this classes.
const CLASS_BIT_COUNT: u32 = 4;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_BLOCK_BYTES).0 + 1;
const MAX_BLOCK_COUNT: u8 = 32;
/// The limit for all blocks of one thread.
const MAX_TOTAL_BYTES: usize = 2 << 20;

thread_local! {
    static CACHE: ThreadCache = const { ThreadCache::new() };
}

/// The allocations that get blocks of one size.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SizeClass(usize);

impl SizeClass {
    /// Returns the class of `layout`, unless it is too large or too strictly aligned for the cache.
    #[inline]
    pub(super) fn from_layout(layout: Layout) -> Option<Self> {
        ((1..=MAX_BLOCK_BYTES).contains(&layout.size()) && layout.align() <= ALIGNMENT)
            .then(|| Self::from_size(layout.size()))
    }

    #[inline]
    const fn from_size(size_bytes: usize) -> Self {
        let last_unit = (size_bytes - 1) / ALIGNMENT;
        let shift = (last_unit | 1 << CLASS_BIT_COUNT).ilog2() - CLASS_BIT_COUNT;
        Self(((shift as usize) << CLASS_BIT_COUNT) + (last_unit >> shift))
    }

    #[inline]
    fn get_size_bytes(self) -> usize {
        let shift = (self.0 >> CLASS_BIT_COUNT).saturating_sub(1);
        ((self.0 + 1 - (shift << CLASS_BIT_COUNT)) << shift) * ALIGNMENT
    }

    /// Returns the layout of the class's blocks.
    #[inline]
    pub(super) fn get_layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is at most `MAX_BLOCK_BYTES`.
        unsafe { Layout::from_size_align_unchecked(self.get_size_bytes(), ALIGNMENT) }
    }
}

/// Returns a block of `class` that this thread has freed, or null.
#[inline]
pub(super) fn take_block(class: SizeClass) -> *mut u8 {
    (CACHE.try_with(|cache| cache.take_block(class))).unwrap_or(null_mut())
}

/// Keeps or frees `block`.
///
/// # Safety
///
/// `block` was allocated with the layout of `class`, and is no longer used.
#[inline]
pub(super) unsafe fn return_block(class: SizeClass, block: *mut u8) {
    // SAFETY: the caller gives the block up, and it goes to only one of the two.
    unsafe {
        if CACHE.try_with(|cache| cache.keep_block(class, block)) != Ok(true) {
            free_block(block, class.get_layout());
        }
    }
}

/// A stack that is linked through the first word of each block.
struct FreeList {
    head: Cell<*mut u8>,
    block_count: Cell<u8>,
    /// Grows with each miss, so a thread that only frees a class keeps none of it.
    max_block_count: Cell<u8>,
}

struct ThreadCache {
    lists: [FreeList; CLASS_COUNT],
    total_bytes: Cell<usize>,
    /// The class that lost a block last.
    evicted_class: Cell<SizeClass>,
}

impl ThreadCache {
    const fn new() -> Self {
        Self {
            lists: [const {
                FreeList {
                    head: Cell::new(null_mut()),
                    block_count: Cell::new(0),
                    max_block_count: Cell::new(0),
                }
            }; CLASS_COUNT],
            total_bytes: Cell::new(0),
            evicted_class: Cell::new(SizeClass(0)),
        }
    }

    #[inline]
    fn take_block(&self, class: SizeClass) -> *mut u8 {
        self.pop_block(class).unwrap_or_else(|| {
            (self.lists[class.0].max_block_count).update(|count| MAX_BLOCK_COUNT.min(count + 1));
            null_mut()
        })
    }

    #[inline]
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let list = &self.lists[class.0];
        list.block_count.set(list.block_count.get().checked_sub(1)?);
        (self.total_bytes).update(|total_bytes| total_bytes - class.get_size_bytes());
        // SAFETY: the list was not empty, and `keep_block` has written the link of its head.
        Some(
            list.head
                .replace(unsafe { list.head.get().cast::<*mut u8>().read() }),
        )
    }

    /// Returns whether the cache has taken `block`.
    ///
    /// # Safety
    ///
    /// As for [`return_block`].
    #[inline]
    unsafe fn keep_block(&self, class: SizeClass, block: *mut u8) -> bool {
        let list = &self.lists[class.0];
        if list.block_count.get() >= list.max_block_count.get() {
            return false;
        }
        // SAFETY: the block is unused, and has the size and the alignment of a pointer.
        unsafe { block.cast::<*mut u8>().write(list.head.replace(block)) };
        list.block_count.update(|count| count + 1);
        (self.total_bytes).update(|total_bytes| total_bytes + class.get_size_bytes());
        if self.total_bytes.get() > MAX_TOTAL_BYTES {
            self.evict_blocks(MAX_TOTAL_BYTES);
        }
        true
    }

    /// Frees a block of one class after another, until at most `limit_bytes` remain.
    #[cold]
    fn evict_blocks(&self, limit_bytes: usize) {
        while self.total_bytes.get() > limit_bytes {
            let class = SizeClass((self.evicted_class.get().0 + 1) % CLASS_COUNT);
            self.evicted_class.set(class);
            if let Some(block) = self.pop_block(class) {
                // SAFETY: the cache owned the block, which has this layout.
                unsafe { free_block(block, class.get_layout()) };
            }
        }
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        self.evict_blocks(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::allocator::blocks::allocate_block;

    #[test]
    fn each_size_gets_the_smallest_class_that_holds_it() {
        for size_bytes in 1..=MAX_BLOCK_BYTES {
            let class = SizeClass::from_size(size_bytes);
            assert!(class.0 < CLASS_COUNT && size_bytes <= class.get_size_bytes());
            assert!(class.0 == 0 || SizeClass(class.0 - 1).get_size_bytes() < size_bytes);
            assert!(class.get_size_bytes() - size_bytes < ALIGNMENT.max(size_bytes / 16));
        }
    }

    #[test]
    fn only_requested_classes_are_kept_and_their_total_is_bounded() {
        let cache = ThreadCache::new();
        for class in (0..CLASS_COUNT).map(SizeClass) {
            // SAFETY: the block has the layout of the class, and the cache takes it once at a time.
            unsafe {
                let block = allocate_block(class.get_layout(), false);
                assert!(!cache.keep_block(class, block));
                assert!(cache.take_block(class).is_null());
                assert!(cache.keep_block(class, block));
                assert_eq!(cache.take_block(class), block);
                assert!(cache.keep_block(class, block));
            }
            assert!(cache.total_bytes.get() <= MAX_TOTAL_BYTES);
        }
        assert!(cache.total_bytes.get() > MAX_TOTAL_BYTES / 2);
    }
}
