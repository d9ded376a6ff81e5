//! Transparent huge pages: the process's switch for them, and a few that are kept for I/O whatever it says.

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;
use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Enough for the engine's three writing threads, its collector's reads, and a log's write and scrub.
const IO_PAGES_MAX: usize = 3;

/// How many have been made. Its lock also guards the switch.
static IO_PAGES: Mutex<usize> = Mutex::new(0);

/// For memory that is touched from now on. A kernel that refuses costs only memory or speed.
pub fn use_huge_pages(are_wanted: bool) {
    let _switch = IO_PAGES.lock();
    _ = disable_transparent_huge_pages(!are_wanted);
}

/// It is never freed. A kernel that has no huge page gives ordinary ones.
pub(crate) fn new_huge_page() -> Option<&'static mut [u8]> {
    let mut count = Some(IO_PAGES.lock()).filter(|count| **count < IO_PAGES_MAX)?;
    let map = Box::leak(Box::new(MmapMut::map_anon(2 * HUGE_PAGE_BYTES).ok()?));
    *count += 1;
    _ = map.advise(Advice::HugePage);
    let start = map.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
    let page = &mut map[start..][..HUGE_PAGE_BYTES];
    let were_disabled = transparent_huge_pages_are_disabled().unwrap_or(false);
    _ = disable_transparent_huge_pages(false);
    page[0] = 1;
    std::hint::black_box(&page);
    _ = disable_transparent_huge_pages(were_disabled);
    Some(page)
}
