//! The global allocator of the `quorate` binary. It is here because the other crates' lints forbid `unsafe`.
//!
//! Small objects come from mimalloc, whose pages belong to one thread and one size class. Buffers
//! move between threads and change size from stage to stage, so they come from the C library's
//! heap, which coalesces free space for all threads (`journal/allocator.md`). Each thread first reuses
//! the blocks that it has freed last.

mod blocks;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod heap;
mod thread_cache;

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use self::blocks::{allocate_block, free_block, is_buffer, resize_buffer};
use self::thread_cache::{SizeClass, return_block, take_block};

/// Free space stays resident for one to two of these intervals after the load has dropped.
const RELEASE_INTERVAL: Duration = Duration::from_secs(30);

/// Above [`LIMIT_BYTES`], free space is released at this interval.
const LIMIT_INTERVAL: Duration = Duration::from_millis(500);
/// Small objects take part of what is resident beside the buffers, so less is not worth a release.
const MIN_SURPLUS_BYTES: usize = 256 << 20;

/// A buffer of this size fits no gap of the heap, so the free space would stay resident beside it.
const MIN_HUGE_BUFFER_BYTES: usize = 256 << 20;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;

/// The total size of the buffers.
static LIVE_BYTES: AtomicUsize = AtomicUsize::new(0);
/// The maximum of [`LIVE_BYTES`] in the current [`RELEASE_INTERVAL`].
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);
/// See [`Allocator::set_resident_limit`].
static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Chooses a heap by the size of the allocation.
pub struct Allocator;

impl Allocator {
    /// Configures the buffers' heap for a short process, which spends much of its time in page faults.
    /// Call it before the process starts other threads.
    pub fn start_prefaulting() {
        heap::prefault_growth();
    }

    /// Configures both heaps for a long-running process, and starts the thread that returns free
    /// space to the operating system. Call it before the process starts other threads.
    pub fn start_retention() -> std::io::Result<()> {
        // With a long delay, the free pages of a burst add up to a sixth of the memory.
        // SAFETY: the option exists, and the call only stores a machine word.
        unsafe {
            libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, LIMIT_INTERVAL.as_millis() as _)
        };
        heap::retain_free_space();
        let builder = std::thread::Builder::new().name("heap".to_owned());
        builder.spawn(release_periodically).map(drop)
    }

    /// Returns the total size of the buffers, which is zero unless this is the global allocator.
    pub fn get_live_bytes() -> usize {
        LIVE_BYTES.load(Relaxed)
    }

    /// Lets free space be released without delay while more than `limit_bytes` are resident.
    pub fn set_resident_limit(limit_bytes: usize) {
        LIMIT_BYTES.store(limit_bytes, Relaxed);
    }
}

fn release_periodically() {
    let mut resident_bytes = 0;
    loop {
        for _ in 0..RELEASE_INTERVAL.as_millis() / LIMIT_INTERVAL.as_millis() {
            std::thread::sleep(LIMIT_INTERVAL);
            release_above_limit();
        }
        let peak_bytes = PEAK_BYTES.swap(LIVE_BYTES.load(Relaxed), Relaxed);
        resident_bytes = peak_bytes.max(resident_bytes);
        if peak_bytes < resident_bytes / 2 {
            heap::release_free_space();
            resident_bytes = peak_bytes;
        }
    }
}

fn release_above_limit() {
    let limit_bytes = (LIMIT_BYTES.load(Relaxed)).max(LIVE_BYTES.load(Relaxed) + MIN_SURPLUS_BYTES);
    if heap::read_resident_bytes().is_some_and(|size_bytes| size_bytes > limit_bytes) {
        heap::release_free_space();
    }
}

#[inline]
fn record_allocation(pointer: *mut u8, size_bytes: usize) -> *mut u8 {
    if is_buffer(size_bytes) && !pointer.is_null() {
        PEAK_BYTES.fetch_max(
            LIVE_BYTES.fetch_add(size_bytes, Relaxed) + size_bytes,
            Relaxed,
        );
    }
    pointer
}

/// Returns the layout of the block that holds an allocation of `layout`.
#[inline]
fn get_block_layout(layout: Layout) -> Layout {
    SizeClass::from_layout(layout).map_or(layout, SizeClass::get_layout)
}

/// # Safety
///
/// As for [`GlobalAlloc::alloc`].
#[inline]
unsafe fn allocate_memory(layout: Layout, is_zeroed: bool) -> *mut u8 {
    if layout.size() >= MIN_HUGE_BUFFER_BYTES {
        heap::release_free_space();
    }
    let mut block = SizeClass::from_layout(layout).map_or(std::ptr::null_mut(), take_block);
    // SAFETY: the size is not zero, and a block of the class holds it.
    unsafe {
        if block.is_null() {
            block = allocate_block(get_block_layout(layout), is_zeroed);
        } else if is_zeroed {
            block.write_bytes(0, layout.size());
        }
    }
    record_allocation(block, layout.size())
}

// SAFETY: a layout determines that of its block, which is at least as large and as aligned.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the guarantees are the caller's.
        unsafe { allocate_memory(layout, false) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { allocate_memory(layout, true) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        if is_buffer(layout.size()) {
            LIVE_BYTES.fetch_sub(layout.size(), Relaxed);
        }
        // SAFETY: the block was allocated for `layout`, and the caller gives it up.
        unsafe {
            match SizeClass::from_layout(layout) {
                Some(class) => return_block(class, pointer),
                None => free_block(pointer, layout),
            }
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `size_bytes` is valid for the alignment, and both blocks
        // hold the copied bytes.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(size_bytes, layout.align());
            if is_buffer(layout.size()) && is_buffer(size_bytes) {
                // A buffer that grows in place touches no new pages for its old content.
                let block_bytes = get_block_layout(new_layout).size();
                let resized = resize_buffer(pointer, get_block_layout(layout), block_bytes);
                if !resized.is_null() {
                    LIVE_BYTES.fetch_sub(layout.size(), Relaxed);
                }
                return record_allocation(resized, size_bytes);
            }
            let moved = self.alloc(new_layout);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(pointer, size_bytes.min(layout.size()));
                self.dealloc(pointer, layout);
            }
            moved
        }
    }
}

/// Other C libraries keep their defaults.
#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod heap {
    pub(super) fn retain_free_space() {}

    pub(super) fn release_free_space() {}

    pub(super) fn read_resident_bytes() -> Option<usize> {
        None
    }

    pub(super) fn prefault_growth() {}

    pub(super) fn advise_growth() {}
}

#[cfg(test)]
mod tests {
    use super::blocks::MIN_BUFFER_BYTES;
    use super::*;

    #[test]
    fn the_latest_block_is_reused_and_zeroed_on_request() {
        let layouts = [5000, 4990].map(|size_bytes| Layout::array::<u8>(size_bytes).unwrap());
        // SAFETY: each block is accessed within its layout, and freed with it.
        unsafe {
            let first = Allocator.alloc(layouts[0]);
            first.write_bytes(7, 5000);
            Allocator.dealloc(first, layouts[0]);
            let second = Allocator.alloc_zeroed(layouts[1]);
            assert_eq!(second, first);
            assert_eq!(std::slice::from_raw_parts(second, 4990), [0; 4990]);
            Allocator.dealloc(second, layouts[1]);
        }
    }

    #[test]
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    fn free_space_is_released_at_once_only_above_the_limit() {
        const SIZE_BYTES: usize = 2 * MIN_SURPLUS_BYTES;
        heap::retain_free_space();
        let mut buffers = std::hint::black_box(vec![vec![1_u8; 1 << 20]; SIZE_BYTES >> 20]);
        // The remaining buffers keep the heap of this thread from shrinking by itself.
        let remaining = Vec::from_iter(buffers.drain(..).rev().step_by(16));
        for (limit_bytes, is_kept) in [(2 * SIZE_BYTES, true), (SIZE_BYTES / 2, false)] {
            Allocator::set_resident_limit(limit_bytes);
            release_above_limit();
            assert_eq!(
                heap::read_resident_bytes().unwrap() >= SIZE_BYTES * 3 / 4,
                is_kept
            );
        }
        drop(std::hint::black_box(remaining));
    }

    #[test]
    fn content_survives_moves_between_the_heaps_and_a_release() {
        heap::retain_free_space();
        for alignment in [8, 64] {
            let mut layout = Layout::from_size_align(100, alignment).unwrap();
            // SAFETY: every call passes the current pointer and layout, and 100 bytes are initialized.
            unsafe {
                let mut pointer = Allocator.alloc_zeroed(layout);
                assert_eq!(*pointer.add(99), 0);
                pointer.write_bytes(7, 100);
                for size_bytes in [MIN_BUFFER_BYTES, 40_000, 80 << 20, MIN_BUFFER_BYTES - 1] {
                    pointer = Allocator.realloc(pointer, layout, size_bytes);
                    layout = Layout::from_size_align(size_bytes, alignment).unwrap();
                    heap::release_free_space();
                    assert_eq!(std::slice::from_raw_parts(pointer, 100), [7; 100]);
                    assert_eq!(pointer as usize % alignment, 0);
                }
                Allocator.dealloc(pointer, layout);
            }
        }
        assert_eq!(LIVE_BYTES.load(Relaxed), 0);
        assert!(PEAK_BYTES.load(Relaxed) >= 80 << 20);
    }
}
