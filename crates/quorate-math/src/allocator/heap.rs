//! The settings of the GNU C library's heap.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

const GROWTH_BYTES: i32 = 64 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A command's heap grows by this much beyond a request.
const COMMAND_GROWTH_BYTES: i32 = 256 << 10;
/// A command maps a buffer of this size separately, so that a long list leaves no holes in its heap.
const COMMAND_MAPPING_BYTES: i32 = 4 << 20;

/// The end of the part of the heap that [`advise_growth`] has covered, or zero if it does nothing.
static ADVISED_END: AtomicUsize = AtomicUsize::new(0);
static IS_LONG_RUNNING: AtomicBool = AtomicBool::new(false);

/// Makes all threads and sizes share one heap, which shrinks only on request.
pub(super) fn retain_free_space() {
    IS_LONG_RUNNING.store(true, Relaxed);
    configure_heap([
        (libc::M_MMAP_MAX, 0),
        (libc::M_TOP_PAD, GROWTH_BYTES),
        (libc::M_TRIM_THRESHOLD, -1),
    ]);
}

/// Makes all threads share one heap, whose new pages are mapped together.
pub(super) fn prefault_growth() {
    configure_heap([
        (libc::M_MMAP_THRESHOLD, COMMAND_MAPPING_BYTES),
        (libc::M_TOP_PAD, COMMAND_GROWTH_BYTES),
        (libc::M_TRIM_THRESHOLD, GROWTH_BYTES),
    ]);
}

fn configure_heap(parameters: [(i32, i32); 3]) {
    for (parameter, value) in parameters.into_iter().chain([(libc::M_ARENA_MAX, 1)]) {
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
    Some(page_count * get_page_bytes())
}

fn get_page_bytes() -> usize {
    // SAFETY: `sysconf` takes no pointer.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
}

/// Where the heap has grown, asks for transparent huge pages, or in a command for all pages at once.
pub(super) fn advise_growth() {
    let (start, end) = (ADVISED_END.load(Relaxed), get_end());
    if start != 0 && start < end {
        ADVISED_END.store(end, Relaxed);
        let (alignment, advice) = match IS_LONG_RUNNING.load(Relaxed) {
            true => (HUGE_PAGE_BYTES, libc::MADV_HUGEPAGE),
            false => (get_page_bytes(), libc::MADV_POPULATE_WRITE),
        };
        let start = start - start % alignment;
        // SAFETY: neither advice changes any content, and an address that is not mapped is only an error.
        unsafe { libc::madvise(start as *mut _, end - start, advice) };
    }
}

fn get_end() -> usize {
    // SAFETY: with an increment of zero, `sbrk` only reads the program break.
    unsafe { libc::sbrk(0) as usize }
}
