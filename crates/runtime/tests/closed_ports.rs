//! What passes for a closed port, which the test of life takes for a stopped node.

use std::{env, net::TcpListener, process::Command};

use ledgerline_protocol::Address;
use ledgerline_runtime::real;

const IN_OWN_NETWORK: &str = "LEDGERLINE_TEST_IN_OWN_NETWORK";
const FIREWALL: &str = "ip link set lo up && nft 'table ip t { chain c { \
                        type filter hook input priority 0; tcp dport 4501 reject; \
                        tcp dport 4503 reject with tcp reset; }; }'";

/// Runs `program` in a network namespace that has only loopback, and the firewall.
fn succeeds_behind_firewall(program: impl AsRef<std::ffi::OsStr>) -> bool {
    let mut command = Command::new("unshare");
    command.args(["--net", "sh", "-c", &format!("{FIREWALL} && exec \"$0\"")]).arg(program);
    command.env(IN_OWN_NETWORK, "1").status().is_ok_and(|status| status.success())
}

#[test]
fn a_port_that_a_firewall_rejects_is_not_closed() {
    if env::var_os(IN_OWN_NETWORK).is_none() {
        if !succeeds_behind_firewall("true") {
            return eprintln!("skipped: a firewall needs root, ip and nft");
        }
        return assert!(succeeds_behind_firewall(env::current_exe().unwrap()));
    }
    let _listeners = [4500, 4501, 4503].map(|port| TcpListener::bind(("127.0.0.1", port)).unwrap());
    let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let is_closed = |port: u16| {
        let address = Address::new(format!("127.0.0.1:{port}"));
        tokio.block_on(async { real::runtime(None).is_closed(&address).await })
    };
    assert_eq!([4500, 4501, 4502, 4503].map(is_closed), [false, false, true, false]);
}
