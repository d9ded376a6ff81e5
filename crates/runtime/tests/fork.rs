//! What the processes that `fork` makes must not have in common.
#![allow(unsafe_code, reason = "only libc can fork")]

use std::{
    collections::BTreeSet,
    io::{Read, Write, pipe},
};

use ledgerline_runtime::{Runtime, real};

fn drawn_by_a_child(runtime: &Runtime) -> u64 {
    let (mut reader, mut writer) = pipe().unwrap();
    // SAFETY: the child takes no lock, and never returns.
    let child = unsafe { libc::fork() };
    if child == 0 {
        _ = writer.write_all(&runtime.random().to_le_bytes());
        // SAFETY: it ends the process at once.
        unsafe { libc::_exit(0) };
    }
    drop(writer);
    let mut drawn = [0; 8];
    reader.read_exact(&mut drawn).unwrap();
    // SAFETY: the status may be null.
    assert_eq!(unsafe { libc::waitpid(child, std::ptr::null_mut(), 0) }, child);
    u64::from_le_bytes(drawn)
}

#[test]
fn a_parent_and_its_children_draw_different_ids() {
    let tokio = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let runtime = tokio.block_on(async { real::runtime(None) });
    let ids = [
        runtime.random(),
        drawn_by_a_child(&runtime),
        drawn_by_a_child(&runtime),
        runtime.random(),
    ];
    assert_eq!(BTreeSet::from(ids).len(), ids.len(), "{ids:?}");
}
