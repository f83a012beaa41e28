//! Makes a connection unusable by every earlier image of this machine's memory.
//!
//! A machine that is resumed from such an image has forgotten that it gave a pass back, and its open transactions would go
//! on using that. But TCP delivers nothing from a client that has received bytes which the image never sent. So before a
//! pass goes, each of those clients is sent a setting that it knows already, which the protocol allows at any time.
//! Not all drivers expect one during a `COPY`, so there it is a notice.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use conveyor::Port;
use protocol::timing;

use crate::socket::Stream;

/// A ParameterStatus.
const NUDGE: &[u8] = b"S\0\0\0\x19server_encoding\0UTF8\0";
/// A NoticeResponse.
const NUDGE_IN_COPY: &[u8] = b"N\0\0\0\x28SDEBUG\0VDEBUG\0C00000\0MCOPY goes on\0\0";
/// A REVOKE may be waiting, and no client can hold that up for longer.
const PATIENCE: Duration = Duration::from_millis(500);

/// A way to write to a client from outside its session's task.
#[derive(Clone)]
pub struct Wire {
    pub stream: Stream,
    pub port: Port,
    /// The session has sent only a part of its output, which may end within a message.
    pub is_stalled: Rc<Cell<bool>>,
    /// The client has been asked for a COPY's data since its last ReadyForQuery.
    pub is_copying: Rc<Cell<bool>>,
    /// A port wakes one writer, and that must stay the session.
    pub session: Waker,
}

impl Wire {
    /// False if there is no room yet.
    fn try_to_nudge(&mut self) -> bool {
        let task = &mut Context::from_waker(&self.session);
        // A port that is drained takes a short message whole.
        if self.is_stalled.get() || pin!(self.port.drain()).poll(task).is_pending() {
            return false;
        }
        let nudge = if self.is_copying.get() { NUDGE_IN_COPY } else { NUDGE };
        let written = self
            .stream
            .with(|mut stream| stream.as_mut().poll_write(task, nudge).map(|_| _ = stream.poll_flush(task)));
        written.is_ready()
    }

    fn has_delivered_all(&self) -> bool {
        match pin!(self.port.drain()).poll(&mut Context::from_waker(&self.session)) {
            Poll::Ready(Ok(())) => {
                self.port.has_hung_up() || self.port.with_descriptor(runtime::is_all_received)
            }
            Poll::Ready(Err(_)) => true,
            Poll::Pending => false,
        }
    }
}

/// Returns once each client's machine has acknowledged a nudge, or has had its time for that.
pub async fn nudge(mut due: Vec<Wire>) {
    let (deadline, mut sent) = (tokio::time::Instant::now() + PATIENCE, Vec::new());
    loop {
        sent.extend(due.extract_if(.., Wire::try_to_nudge));
        sent.retain(|wire| !wire.has_delivered_all());
        if due.is_empty() && sent.is_empty() || tokio::time::Instant::now() >= deadline {
            return;
        }
        tokio::time::sleep(timing::ROUND_TRIP).await;
    }
}
