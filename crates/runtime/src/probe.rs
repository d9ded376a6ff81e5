use std::cell::Cell;

thread_local! {
    static SINK: Cell<Option<fn(&'static str)>> = const { Cell::new(None) };
}

/// Marks a rare path, so that the simulator can prove that it ran. Does nothing in production.
pub fn probe(name: &'static str) {
    if let Some(sink) = SINK.get() {
        sink(name);
    }
}

/// Sends this thread's probes to `sink`.
pub fn set_probe_sink(sink: fn(&'static str)) {
    SINK.set(Some(sink));
}
