//! What is logged, and in which form. [`runtime::log`] writes it.

use crate::audit::Relay;
use serde::{Deserialize, Serialize};
use std::io::{self, IsTerminal, Write};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, Layer, Registry};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Format {
    Text,
    Json,
}

impl Format {
    pub fn chosen() -> Format {
        let is_json = std::env::var("LEDGERLINE_LOG_FORMAT").is_ok_and(|format| format == "json");
        if is_json { Format::Json } else { Format::Text }
    }

    fn layer(
        self,
        writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
        has_colours: bool,
    ) -> Box<dyn Layer<Registry> + Send + Sync> {
        let layer = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
        let layer = layer.with_ansi(has_colours);
        if self == Format::Json { layer.json().boxed() } else { layer.boxed() }
    }
}

/// The audit log's lines also go to the `relay`.
pub fn start(relay: Option<Relay>) {
    let filter = EnvFilter::try_from_env("LEDGERLINE_LOG").unwrap_or_else(|_| EnvFilter::new("warn"));
    let own = Format::chosen().layer(|| runtime::log::Lines, io::stderr().is_terminal());
    let Some(relay) = relay else { return Registry::default().with(own).with(filter).init() };
    let audit = Targets::new().with_target("audit", tracing::Level::INFO);
    let relayed = relay.format.layer(move || relay.clone(), false).with_filter(audit);
    Registry::default().with(own.with_filter(filter).and_then(relayed)).init()
}

/// Says why the process ends, even if nothing is logged.
pub fn last_words(error: &anyhow::Error) {
    if Format::chosen() == Format::Json && tracing::enabled!(tracing::Level::ERROR) {
        tracing::error!("{error:#}")
    } else {
        _ = runtime::log::Lines.write_all(format!("error: {error:#}\n").as_bytes());
    }
}
