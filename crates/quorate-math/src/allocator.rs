//! The setting of mimalloc that has no safe interface. It is here because no other crate has `unsafe`.

use std::ffi::c_long;
use std::time::Duration;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;

/// Makes mimalloc keep freed memory for `delay` before it returns it to the operating system, unless
/// the environment variable `MIMALLOC_PURGE_DELAY` is set. Call it before the process starts threads.
#[allow(unsafe_code)]
pub fn set_purge_delay(delay: Duration) {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        let delay_ms = c_long::try_from(delay.as_millis()).unwrap_or(c_long::MAX);
        // SAFETY: the option exists, and the call only stores a machine word.
        unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, delay_ms) };
    }
}
