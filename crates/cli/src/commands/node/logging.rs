use std::io::{IsTerminal, stderr};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    /// One object a line
    Json,
}

/// Sends events to standard error, and makes a panic on any thread end the process: a node with a
/// broken invariant must not limp on, and the cluster is built to lose one.
pub fn start(format: LogFormat) -> Result<()> {
    let setting = std::env::var_os("LEDGERLINE_LOG").unwrap_or_default();
    let filter = parse_filter(&setting.to_string_lossy()).context("cannot use LEDGERLINE_LOG")?;
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(stderr)
        .with_ansi(stderr().is_terminal())
        // Reporting that the log cannot be written would itself panic, say on a full disk.
        .log_internal_errors(false);
    match format {
        LogFormat::Text => log.init(),
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    Ok(())
}

/// `EnvFilter` would take an unknown word for a module, and then log nothing else.
fn parse_filter(setting: &str) -> Result<EnvFilter> {
    let directives = Vec::from_iter(setting.split(',').map(str::trim).filter(|it| !it.is_empty()));
    for word in directives.iter().filter(|it| !it.contains('=') && !it.starts_with("ledgerline")) {
        ensure!(
            word.parse::<LevelFilter>().is_ok(),
            "`{word}` is not a level: use off, error, warn, info, debug or trace"
        );
    }
    let builder = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    Ok(builder.parse(directives.join(","))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_level_is_understood_or_refused() {
        let level = |setting| parse_filter(setting).map(|it| it.to_string()).ok();
        for (setting, expected) in
            [("", "info"), ("info ", "info"), ("WARN", "warn"), ("a::b=debug", "a::b=debug")]
        {
            assert_eq!(level(setting).as_deref(), Some(expected));
        }
        for setting in ["warning", "verbose", "info,fatal", "a=loud"] {
            assert_eq!(level(setting), None, "{setting}");
        }
    }
}
