//! Has compaction end a file where a table's rows in a bucket end, unless the file is still small.
//!
//! Loads and rising ids add rows at those ends, of which a store may have hundreds. A file that reached across one would
//! be rewritten with every later file of that table. As it is, those overlap nothing, and move down the levels untouched.
//! RocksDB's own partitioner has no least size, so it would make a file for each bucket of every tiny table.

#![expect(unsafe_code, reason = "RocksDB takes a partitioner only in C++")]

use super::MIB;
use protocol::Key;
use std::sync::Once;

/// Each file is kept open, so the least size grows with the store: by this share of it.
const SMALLEST_SHARE: u64 = 2048;
const LEAST_FILE_BYTES: u64 = MIB as u64 / 2;

unsafe extern "C" {
    /// It must return before any store is opened.
    fn ledgerline_register_partitioner(prefix_length: usize);
    safe fn ledgerline_set_least_file_bytes(bytes: u64);
}

/// What to add to a store's options.
pub fn option() -> &'static str {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| {
        adapt_to(0);
        // SAFETY: it runs once, and no store has the partitioner until this function has returned.
        unsafe { ledgerline_register_partitioner(Key::PREFIX_LENGTH) };
    });
    "sst_partitioner_factory=TableEnds"
}

/// It holds for the whole process, which as a rule has one store.
pub fn adapt_to(stored_bytes: u64) {
    ledgerline_set_least_file_bytes(
        super::knob("LEAST", LEAST_FILE_BYTES).max(stored_bytes / SMALLEST_SHARE),
    );
}
