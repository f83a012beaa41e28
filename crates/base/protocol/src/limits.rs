//! One size for each purpose that many queues, tables and buffers share.
//!
//! Each user says what happens when its bound is reached. A size that was chosen for a reason of its own stays
//! beside its code.

/// The length of a list that is searched from end to end, or sent along with every message.
pub const SHORT_LIST: usize = 64;
/// So many gateways cost too few packets to be worth any waiting. Each further one makes readers wait a little longer, and
/// the sequencer serves only multiples of this number directly.
pub const FEW_GATEWAYS: usize = 4;
/// The entries of a table of hints, such as statistics or what has been learned. Forgetting one costs only time.
pub const HINTS: usize = 4096;
/// The requests that may wait for a thread that takes them one at a time.
pub const SHORT_QUEUE: usize = 256;
/// The small requests that may wait for a thread that takes them all at once: about a second's worth.
pub const LONG_QUEUE: usize = 1 << 16;
/// The sockets or messages that may wait for something that has stopped, such as a greeting, a sync or an answer.
pub const BACKLOG: usize = 1024;
/// The keys or rows that a thread goes through before it lets other work in: about a millisecond's worth.
pub const KEYS_PER_TURN: usize = 2048;
/// The same, for bytes that are only copied.
pub const BYTES_PER_TURN: usize = 1 << 20;
/// How often a transaction starts something afresh because of its rivals, before it fails.
pub const RETRIES: u32 = 50;

/// A longer chain of waiters loses its oldest transactions. The youngest of a cycle stays, and is the one to break it.
pub const LONGEST_CHAIN: usize = 128;

/// What an idle connection keeps for each direction.
pub const IDLE_BUFFER_BYTES: usize = 4 << 10;
/// This much output is worth a write of its own, and a connection keeps no larger buffer.
pub const FULL_BUFFER_BYTES: usize = 64 << 10;
/// The longest message that should be short: a line of HTTP, or a step of a login. Anybody can send those.
pub const SHORT_MESSAGE_BYTES: usize = 8 << 10;
/// Bulk data travels in messages of about this size, so that others can pass between them.
pub const CHUNK_BYTES: usize = 512 << 10;
/// What may wait for one reader before it is taken for frozen.
pub const UNREAD_BYTES: usize = 64 << 20;
/// A key that may become the bound of a range or of a partition is cut to this length.
pub const BOUND_BYTES: usize = 256;
