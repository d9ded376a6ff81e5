use std::fmt;

use tracing_subscriber::{
    filter::Targets,
    fmt::{format::Writer, time::FormatTime},
    layer::SubscriberExt,
};

use crate::world::current_process;

/// Prints the nodes' and the faults' tracing, each line with simulated time and its process.
pub fn print_traces(filter: Targets) {
    let lines = tracing_subscriber::fmt::layer().with_timer(WhenAndWho).with_target(false);
    // A client whose spans are enabled wakes once more for each read version, which would change the run.
    let events = tracing_subscriber::filter::filter_fn(|it| !it.is_span());
    let subscriber = tracing_subscriber::registry().with(lines).with(filter).with(events);
    tracing::subscriber::set_global_default(subscriber).expect("tracing is set up once");
}

struct WhenAndWho;

impl FormatTime for WhenAndWho {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        let Some(process) = current_process() else { return Ok(()) };
        write!(out, "{:10.6} {:9}", process.true_time().as_secs_f64(), process.name())
    }
}
