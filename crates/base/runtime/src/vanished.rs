//! Notices a peer whose machine has vanished while data was on its way there.
//!
//! TCP sends no keepalives then, and retransmits for a quarter of an hour. `TCP_USER_TIMEOUT` would end that, but also
//! the connection of a peer that is alive and only does not read. The kernel's own counts tell the two apart.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// Probes of a closed window come minutes apart, so the loss of one or two says nothing.
const MOST_UNANSWERED: u8 = 2;

/// Shuts a TCP socket down if it has been sending in vain, and has heard nothing for `limit`.
pub fn hang_up_if_vanished(socket: BorrowedFd, limit: Duration) {
    let has_vanished = tcp_info(socket).is_some_and(|info| {
        info.tcpi_retransmits.max(info.tcpi_probes) > MOST_UNANSWERED
            && Duration::from_millis(info.tcpi_last_ack_recv.into()) >= limit
    });
    if has_vanished {
        let _ = socket2::SockRef::from(&socket).shutdown(std::net::Shutdown::Both);
    }
}

/// Whether the peer's machine has acknowledged all that was sent. A socket that is not TCP's has nothing on its way.
pub fn is_all_received(socket: BorrowedFd) -> bool {
    tcp_info(socket).is_none_or(|info| info.tcpi_unacked == 0 && info.tcpi_probes == 0)
}

#[expect(unsafe_code, reason = "neither socket2 nor rustix reads TCP_INFO")]
fn tcp_info(socket: BorrowedFd) -> Option<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds only integers, and the kernel writes no more than `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        (libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut length) == 0)
            .then_some(info)
    }
}
