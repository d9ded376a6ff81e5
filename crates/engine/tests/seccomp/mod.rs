//! Forbidding a system call, as a container does.
#![allow(unsafe_code, reason = "a seccomp filter")]

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};

/// From now on `call` fails on this thread, and on those that it starts.
pub fn forbid(call: libc::c_long) {
    let mut filter = [
        (BPF_LD | BPF_W | BPF_ABS, 0, 0),
        (BPF_JMP | BPF_JEQ, call as u32, 1),
        (BPF_RET, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32, 0),
        (BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ]
    .map(|(code, k, jf)| libc::sock_filter { code: code as u16, jt: 0, jf, k });
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: the kernel only copies the program, which outlives the call.
    let failures = unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1u64, 0u64, 0u64, 0u64)
            | libc::prctl(libc::PR_SET_SECCOMP, u64::from(libc::SECCOMP_MODE_FILTER), &program)
    };
    assert_eq!(failures, 0);
}
