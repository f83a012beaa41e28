//! `SET ledgerline.trace = on`: after each statement, a notice says what it waited for and until when.
//!
//! Invariant: a trace counts lookups and waits, so a role gets one only if it may read all rows of the tables that were used.

use std::fmt::Write;

use transaction::Trace;
use types::{Error, code};

use super::Session;
use crate::Client;

impl Session {
    /// Starts or stops the recording, as the setting says, and has the open transaction take part.
    #[inline]
    pub(super) fn follow_trace_setting(&mut self) {
        let is_wanted = self.context.settings().traces;
        if !is_wanted && !self.trace.is_recording() {
            return;
        }
        if is_wanted != self.trace.is_recording() {
            let host = self.context.services.host.clone();
            self.trace =
                if is_wanted { Trace::recording(move || host.now_micros()) } else { Trace::default() };
        }
        self.open.iter().for_each(|open| open.transaction.set_trace(self.trace.clone()));
    }

    /// The times are counted from the start of the transaction.
    pub(super) fn send_trace(&self, client: &mut dyn Client) {
        if !self.trace.is_recording() {
            return;
        }
        let (events, tables) = (self.trace.take(), self.trace.tables(self.open.is_none()));
        if events.is_empty() {
            return;
        }
        if !tables.iter().all(|table| self.context.may_be_told_of(table.0)) {
            let message =
                "trace withheld, since the transaction has used a table that this role cannot read in full";
            return client.notice("NOTICE", &Error::new(code::SUCCESSFUL_COMPLETION, message));
        }
        let (start, mut text) = (self.context.transaction_time.get(), String::from("trace"));
        for event in events {
            _ = write!(text, "\n{:9.2} ms  {}", (event.time - start) as f64 / 1000.0, event.what);
        }
        client.notice("NOTICE", &Error::new(code::SUCCESSFUL_COMPLETION, text));
    }
}
