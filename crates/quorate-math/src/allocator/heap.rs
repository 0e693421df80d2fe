//! The settings of the GNU C library's heap.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const GROWTH_BYTES: i32 = 64 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The end of the part of the heap that has huge pages, or zero if none are requested.
static ADVISED_END: AtomicUsize = AtomicUsize::new(0);

/// Makes all threads and sizes share one heap, which shrinks only on request.
pub(super) fn retain_free_space() {
    for (parameter, value) in [
        (libc::M_ARENA_MAX, 1),
        (libc::M_MMAP_MAX, 0),
        (libc::M_TOP_PAD, GROWTH_BYTES),
        (libc::M_TRIM_THRESHOLD, -1),
    ] {
        // SAFETY: `mallopt` takes no pointer, and ignores a value that it does not support.
        unsafe { libc::mallopt(parameter, value) };
    }
    ADVISED_END.store(get_end(), Relaxed);
}

pub(super) fn release_free_space() {
    // SAFETY: `malloc_trim` locks the heap, and discards free pages only.
    unsafe { libc::malloc_trim(0) };
    ADVISED_END.fetch_min(get_end(), Relaxed);
}

/// Returns the resident size of the process, unless `/proc` is inaccessible.
pub(super) fn read_resident_bytes() -> Option<usize> {
    let text = std::fs::read_to_string("/proc/self/statm").ok()?;
    let page_count: usize = text.split(' ').nth(1)?.parse().ok()?;
    // SAFETY: `sysconf` takes no pointer.
    Some(page_count * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize)
}

/// Asks for transparent huge pages where the heap has grown.
pub(super) fn request_huge_pages() {
    let (start, end) = (ADVISED_END.load(Relaxed), get_end());
    if start != 0 && start < end {
        ADVISED_END.store(end, Relaxed);
        let start = start - start % HUGE_PAGE_BYTES;
        // SAFETY: this advice changes no content, and skips addresses that are not mapped.
        unsafe { libc::madvise(start as *mut _, end - start, libc::MADV_HUGEPAGE) };
    }
}

fn get_end() -> usize {
    // SAFETY: with an increment of zero, `sbrk` only reads the program break.
    unsafe { libc::sbrk(0) as usize }
}
