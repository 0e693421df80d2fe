//! Takes each block from the heap that its size selects.

use std::alloc::{GlobalAlloc, Layout, System};

use mimalloc::MiMalloc;

use super::heap::advise_growth;

/// The smallest buffer, which is larger than a TLS record. It is also the smallest size of its class.
pub(super) const MIN_BUFFER_BYTES: usize = (18 << 10) + 1;

#[inline]
pub(super) fn is_buffer(size_bytes: usize) -> bool {
    size_bytes >= MIN_BUFFER_BYTES
}

/// # Safety
///
/// As for [`GlobalAlloc::alloc`].
pub(super) unsafe fn allocate_block(layout: Layout, is_zeroed: bool) -> *mut u8 {
    // SAFETY: the caller's guarantees are those of the two heaps.
    let block = unsafe {
        match (is_buffer(layout.size()), is_zeroed) {
            (false, false) => return MiMalloc.alloc(layout),
            (false, true) => return MiMalloc.alloc_zeroed(layout),
            (true, false) => System.alloc(layout),
            (true, true) => System.alloc_zeroed(layout),
        }
    };
    advise_growth();
    block
}

/// # Safety
///
/// As for [`GlobalAlloc::realloc`], and both sizes are those of buffers.
pub(super) unsafe fn resize_buffer(block: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
    // SAFETY: a buffer comes from this heap.
    let resized = unsafe { System.realloc(block, layout, size_bytes) };
    advise_growth();
    resized
}

/// # Safety
///
/// As for [`GlobalAlloc::dealloc`].
pub(super) unsafe fn free_block(block: *mut u8, layout: Layout) {
    // SAFETY: the size selects the heap that the block came from.
    unsafe {
        match is_buffer(layout.size()) {
            true => System.dealloc(block, layout),
            false => MiMalloc.dealloc(block, layout),
        }
    }
}
