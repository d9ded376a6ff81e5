//! Bounded adds to one key, each in a commit of its own.

use anyhow::Result;
use clap::Args;

use crate::{
    Cases,
    clients::{Clients, Layout, Work},
    quillbox::Steps,
    testbed::Testbed,
};

/// Each case's name, its stock, and the share of its transactions that give a unit back.
const CASES: [(&str, u32, f64); 3] =
    [("plenty", u32::MAX, 0.0), ("selling out", 500_000, 0.0), ("at the bound", 0, 1.0 / 3.0)];

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    steps: Steps,
    #[command(flatten)]
    cases: Cases,
    #[command(flatten)]
    testbed: Testbed,
}

pub async fn run(Arguments { steps, cases, testbed }: Arguments) -> Result<()> {
    let (rig, layout) = (testbed.start(|plan| plan).await?, testbed.clients()?);
    // All clients want the same key, so they must share one model of it.
    let layout = Layout { processes: 1, threads: layout.processes * layout.threads, ..layout };
    rig.settle().await;
    for (case, stock, give_share) in CASES {
        for (client, is_native) in [("C library", false), ("Rust client", true)] {
            let name = format!("{case}, {client}");
            if !cases.filter()(&name) {
                continue;
            }
            let work = Work::Stock { stock, give_share, is_native };
            let clients = Clients::start(&rig, layout.clone(), work).await?;
            for pace in steps.paces() {
                let step = steps.measure(&rig, &clients, pace, |_| ()).await?;
                print!("\n{name}:{}", step.display("transaction"));
            }
            clients.audit().await?;
        }
    }
    println!("\nEvery answer was right, and the audits passed.");
    Ok(())
}
