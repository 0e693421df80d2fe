//! The release of this executable. It is a field in the file, so that a test gets another release without a build.

use std::sync::LazyLock;

use crate::Release;

const STAMP_BYTES: usize = 64;
/// A marker of this length precedes the release, and zeros follow it.
const MARKER_BYTES: usize = 22;

static STAMP: [u8; STAMP_BYTES] = {
    let text = concat!("quorate release stamp ", env!("CARGO_PKG_VERSION")).as_bytes();
    let mut stamp = [0; STAMP_BYTES];
    stamp.split_at_mut(text.len()).0.copy_from_slice(text);
    stamp
};

/// Keeps the compiler from copying the stamp into the code.
fn read_stamp() -> &'static [u8; STAMP_BYTES] {
    std::hint::black_box(&STAMP)
}

/// Returns the release of this executable.
pub fn get_own_release() -> &'static Release {
    static RELEASE: LazyLock<Release> = LazyLock::new(|| {
        let text = String::from_utf8_lossy(&read_stamp()[MARKER_BYTES..]);
        (text.trim_end_matches('\0').parse()).expect("the package has a semantic version")
    });
    &RELEASE
}

/// Makes `executable`, which has the release of the caller, name `release`. Its parties then refuse those of the
/// original. Returns `None` unless it has exactly one stamp, into which `release` fits.
pub fn replace_stamp(executable: &mut [u8], release: &Release) -> Option<()> {
    let stamp = read_stamp();
    let mut offsets =
        (executable.windows(STAMP_BYTES).enumerate()).filter_map(|(offset, window)| {
            (window[0] == stamp[0] && window == stamp).then_some(offset)
        });
    let (Some(offset), None) = (offsets.next(), offsets.next()) else {
        return None;
    };
    let field = &mut executable[offset..][MARKER_BYTES..STAMP_BYTES];
    let text = release.to_string();
    let (name, padding) = field.split_at_mut_checked(text.len())?;
    name.copy_from_slice(text.as_bytes());
    padding.fill(0);
    Some(())
}
