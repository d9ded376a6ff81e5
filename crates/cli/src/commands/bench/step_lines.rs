//! Steps that are chosen while the benchmark runs, as lines of standard input.

use std::{io, thread, time::Duration};

use anyhow::{Result, anyhow, bail};
use tokio::sync::mpsc;

use crate::terminal::note;

/// Each step's rate and length, until the input ends or says `end`. A mistyped line is skipped, since
/// ending the run would waste its load.
pub fn read() -> mpsc::Receiver<(f64, Duration)> {
    let (sender, steps) = mpsc::channel(1);
    thread::spawn(move || {
        for line in io::stdin().lines().map_while(Result::ok).take_while(|it| it.trim() != "end") {
            match parse(&line) {
                Ok(step) => _ = sender.blocking_send(step),
                Err(error) => note(format_args!("warning: skipped `{line}`: {error}")),
            }
        }
    });
    steps
}

fn parse(line: &str) -> Result<(f64, Duration)> {
    let [rate, seconds] = Vec::from_iter(line.split_whitespace())[..] else {
        bail!("expected RATE SECONDS, or `end`");
    };
    Ok((super::rate(rate).map_err(|it| anyhow!(it))?, super::positive_seconds(seconds)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_has_a_rate_and_a_length() {
        assert_eq!(parse(" 5000  2.5").unwrap(), (5000.0, Duration::from_millis(2500)));
        for line in ["", "5000", "5000 20 3", "0 20", "5000 0", "fast 20"] {
            assert!(parse(line).is_err(), "{line}");
        }
    }
}
