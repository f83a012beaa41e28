//! Credit-based flow control, from a journal to a router and from a router to a subscriber.
//!
//! A stream is a *session* between a [`Sender`] and a [`Receiver`]. The receiver's [`Credit`] states totals and not
//! increments, so it may be lost or repeated. It is also the lease that keeps the session open.
//!
//! Invariant: the receiver holds at most a window of unconsumed bytes, and one message more, however often it
//! replaces its session. The sender queues nothing: without credit it just stops.

use protocol::Time;
use protocol::message::Credit;
use std::time::Duration;

/// Credit is given back once the window has been consumed by one part in this many.
const UPDATES_PER_WINDOW: u64 = 4;

/// The sending end of one session.
#[derive(Debug)]
pub struct Sender {
    sent_bytes: u64,
    consumed_bytes: u64,
    window_bytes: u64,
}

impl Sender {
    /// The session may be older than the sender, which has then restarted or let the lease run out.
    pub fn new(Credit { consumed_bytes, window_bytes }: Credit) -> Sender {
        Sender { sent_bytes: consumed_bytes, consumed_bytes, window_bytes }
    }

    pub fn update(&mut self, credit: Credit) {
        self.consumed_bytes = self.consumed_bytes.max(credit.consumed_bytes);
        self.window_bytes = credit.window_bytes;
    }

    /// While this is not zero another message may be sent, even a longer one.
    pub fn available_bytes(&self) -> u64 {
        self.consumed_bytes.saturating_add(self.window_bytes).saturating_sub(self.sent_bytes)
    }

    pub fn has_credit(&self) -> bool {
        self.available_bytes() > 0
    }

    pub fn note_sent(&mut self, bytes: u64) {
        self.sent_bytes = self.sent_bytes.saturating_add(bytes);
    }
}

/// The receiving end of one session.
#[derive(Debug, Default)]
pub struct Receiver {
    received_bytes: u64,
    /// What the sender was last told has been consumed.
    acknowledged_bytes: u64,
    /// The sender has said that it has run out. It may allow a smaller window than it was offered.
    pub sender_is_blocked: bool,
    /// When the lease must be renewed.
    pub renew_at: Time,
}

impl Receiver {
    pub fn note_received(&mut self, bytes: u64) {
        self.received_bytes += bytes;
    }

    pub fn has_received(&self) -> bool {
        self.received_bytes > 0
    }

    /// The credit to send now, if the sender or the lease needs it. `buffered_bytes` have been received, in this
    /// session or in others, and not yet consumed.
    pub fn renew(
        &mut self,
        buffered_bytes: u64,
        window_bytes: u64,
        renew_interval: Duration,
        now: Time,
    ) -> Option<Credit> {
        let consumed_bytes = self.received_bytes.saturating_sub(buffered_bytes);
        let worth_telling = if self.sender_is_blocked { 0 } else { window_bytes / UPDATES_PER_WINDOW };
        if now < self.renew_at && consumed_bytes <= self.acknowledged_bytes + worth_telling {
            return None;
        }
        self.acknowledged_bytes = consumed_bytes;
        self.renew_at = now + renew_interval;
        let from_other_sessions = buffered_bytes.saturating_sub(self.received_bytes);
        Some(Credit { consumed_bytes, window_bytes: window_bytes.saturating_sub(from_other_sessions) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receiver_that_consumes_nothing_holds_one_window_however_many_sessions_it_opens() {
        let mut buffered_bytes = 0;
        for messages in [3, 100, 100] {
            let mut receiver = Receiver::default();
            let credit = receiver.renew(buffered_bytes, 1_000, Duration::from_secs(1), Time::ZERO);
            let mut sender = Sender::new(credit.expect("a new session speaks at once"));
            for _ in 0..messages {
                if sender.has_credit() {
                    sender.note_sent(100);
                    receiver.note_received(100);
                    buffered_bytes += 100;
                }
            }
        }
        assert_eq!(buffered_bytes, 1_000);
    }
}
