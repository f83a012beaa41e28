//! An addition to RocksDB, which takes it only in C++. It does not change the format of any file.
//!
//! `KeptContext` compresses a whole file with one context of Zstandard. With a dictionary, RocksDB 11 makes one for
//! each block. That asks the processor for its features, which in a virtual machine costs more than the compression.

#![expect(unsafe_code, reason = "it calls C++")]

use std::sync::Once;

unsafe extern "C" {
    safe fn ledgerline_register_extensions();
    #[cfg(target_env = "gnu")]
    safe fn malloc_trim(kept_bytes: usize) -> std::ffi::c_int;
}

/// Gives the system back what RocksDB has freed. The C library would keep it for the thread that allocated it.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    malloc_trim(0);
}

/// What to add to a store's options.
pub fn options() -> &'static str {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| ledgerline_register_extensions());
    "compression_manager=KeptContext"
}
