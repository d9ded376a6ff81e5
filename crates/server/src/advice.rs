//! Sentences for an operator that more than one role needs.

use ledgerline_protocol::{Process, limits::COPIES};

pub fn start_or_declare_lost(silent: &[&Process]) -> String {
    format!(
        "No answer from {}. Start what is down, or if a machine is gone for good, run \
         `ledgerline declare-lost MACHINE`",
        names(silent)
    )
}

/// The newest record may be on any three coordinators alone, so they cannot do without that many.
pub fn on_silent_coordinators(silent: &[&Process]) -> String {
    if silent.len() < COPIES {
        return start_or_declare_lost(silent);
    }
    format!(
        "No answer from {}. At least {} of those must come back, with its data and at its address: \
         the cluster cannot do without three coordinators, even if they are declared lost. See \
         \"Three coordinators are gone\" in the operations guide",
        names(silent),
        silent.len() + 1 - COPIES
    )
}

fn names(nodes: &[&Process]) -> String {
    let names = nodes.iter().map(|node| format!("{} (machine {})", node.address, node.machine));
    names.collect::<Vec<_>>().join(", ")
}
