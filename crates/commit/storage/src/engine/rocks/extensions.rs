//! An addition to RocksDB, which takes it only in C++. It does not change the format of any file.
//!
//! `KeptContext` compresses a whole file with one context of Zstandard. With a dictionary, RocksDB 11 makes one for
//! each block. That asks the processor for its features, which in a virtual machine costs more than the compression.

#![expect(unsafe_code, reason = "it calls C++")]

use std::sync::Once;

unsafe extern "C" {
    safe fn ledgerline_register_extensions();
}

/// What to add to a store's options.
pub fn options() -> &'static str {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| ledgerline_register_extensions());
    "compression_manager=KeptContext"
}
