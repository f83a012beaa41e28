//! Additions to RocksDB, which takes them only in C++. They do not change the format of any file.
//!
//! `KeptContext` compresses a whole file with one context of Zstandard. With a dictionary, RocksDB 11 makes one for
//! each block. That asks the processor for its features, which in a virtual machine costs more than the compression.
//!
//! `RoomForFiles` ends each file of the last level with its bucket, since new tables come last there. A file that reached into
//! the next bucket would keep their attached files out of the level, to be compacted many times.
//!
//! `BypassableCache` is the usual block cache, which a thread can switch off for itself. No option of a read does that.

#![expect(unsafe_code, reason = "it calls C++")]

use std::sync::Once;

unsafe extern "C" {
    safe fn ledgerline_register_extensions();
    /// Returns what it was before.
    safe fn ledgerline_bypass_cache(is_bypassed: bool) -> bool;
    #[cfg(target_env = "gnu")]
    safe fn malloc_trim(kept_bytes: usize) -> std::ffi::c_int;
}

/// Gives the system back what RocksDB has freed. The C library would keep it for the thread that allocated it.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    malloc_trim(0);
}

/// Runs `read`, which takes every block from its file.
pub fn past_the_cache<T>(read: impl FnOnce() -> T) -> T {
    let before = ledgerline_bypass_cache(true);
    let outcome = read();
    ledgerline_bypass_cache(before);
    outcome
}

/// What to add to a store's options, once they have those of its tables.
pub fn options(cache_bytes: usize) -> String {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| ledgerline_register_extensions());
    format!(
        "compression_manager=KeptContext;sst_partitioner_factory=RoomForFiles;\
         block_based_table_factory={{block_cache=bypassable://{cache_bytes}}}"
    )
}
