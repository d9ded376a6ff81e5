//! Sentences for an operator that more than one role needs.

use ledgerline_protocol::Process;

pub fn start_or_declare_lost(silent: &[&Process]) -> String {
    let names = silent.iter().map(|node| format!("{} (machine {})", node.address, node.machine));
    format!(
        "No answer from {}. Start what is down, or if a machine is gone for good, run \
         `ledgerline declare-lost MACHINE`",
        names.collect::<Vec<_>>().join(", ")
    )
}
