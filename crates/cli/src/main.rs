use std::process::ExitCode;

use clap::Parser;
use ledgerline_cli::commands::Command;
use ledgerline_runtime::real::BlockCache;
use mimalloc::MiMalloc;

/// Each thread keeps at most 256 KiB, so that the smallest budget has room for all of them.
#[global_allocator]
static ALLOCATOR: BlockCache<MiMalloc, { 8 << 10 }> = BlockCache(MiMalloc);

/// The libraries' constructors allocate before `main`, which would take 6 MB in huge pages.
#[used]
#[allow(unsafe_code, reason = "nothing else runs before the first allocation")]
// SAFETY: the function makes one system call, and needs nothing to have been set up.
#[unsafe(link_section = ".preinit_array")]
static BEGIN_WITH_SMALL_PAGES: extern "C" fn() = {
    extern "C" fn run() {
        ledgerline_cli::heap::use_huge_pages(false);
    }
    run
};

fn main() -> ExitCode {
    match Command::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
