//! What is logged, and in which form. [`runtime::log`] writes it.

use std::io::{self, IsTerminal, Write};
use tracing_subscriber::EnvFilter;

pub fn start() {
    let filter = EnvFilter::try_from_env("LEDGERLINE_LOG").unwrap_or_else(|_| EnvFilter::new("warn"));
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| runtime::log::Lines)
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    if is_json() { logs.json().init() } else { logs.init() }
}

fn is_json() -> bool {
    std::env::var("LEDGERLINE_LOG_FORMAT").is_ok_and(|format| format == "json")
}

/// Says why the process ends, even if nothing is logged.
pub fn last_words(error: &anyhow::Error) {
    if is_json() && tracing::enabled!(tracing::Level::ERROR) {
        tracing::error!("{error:#}")
    } else {
        _ = runtime::log::Lines.write_all(format!("error: {error:#}\n").as_bytes());
    }
}
