//! Additions to RocksDB, which takes them only in C++. They do not change the format of any file.
//!
//! `KeptContext` compresses a whole file with one context of Zstandard. With a dictionary, RocksDB 11 makes one for
//! each block. That asks the processor for its features, which in a virtual machine costs more than the compression.
//! It also digests a file's dictionary once. RocksDB, as its crate builds it, does that for each block that it reads.
//!
//! `RoomForFiles` ends each file of the last level with its bucket, since new tables come last there. A file that reached into
//! the next bucket would keep their attached files out of the level, to be compacted many times.
//!
//! `FewRows` ends a block after 80 rows. A read decompresses all of its block, and 8 KB are 400 narrow rows.
//!
//! `BypassableCache` is the usual block cache, which a thread can switch off for itself. No option of a read does that.
//!
//! The rest is mostly for [lending](super::lending) and [merging](super::merging) table files, which need calls that the bindings lack.

#![expect(unsafe_code, reason = "it calls C++")]

use super::DB;
use protocol::KeyRange;
use rocksdb::AsRawPtr;
use std::ffi::{CStr, CString, c_char, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Once;

type Visit = unsafe extern "C" fn(state: *mut c_void, key: *const u8, length: usize) -> bool;

unsafe extern "C" {
    safe fn ledgerline_register_extensions();
    /// Returns what it was before.
    safe fn ledgerline_bypass_cache(is_bypassed: bool) -> bool;
    fn ledgerline_resize_cache(database: *mut librocksdb_sys::rocksdb_t, bytes: usize);
    /// What the calling thread has had the disk read.
    #[link_name = "ledgerline_sectors_read_by_thread"]
    pub safe fn sectors_read_by_thread() -> u64;
    /// Returns null, or what went wrong. It does nothing if RocksDB has begun to compact any of the files itself.
    fn ledgerline_merge(
        database: *mut librocksdb_sys::rocksdb_t,
        names: *const *const c_char,
        count: usize,
    ) -> *mut c_char;
    fn ledgerline_is_sound(path: *const c_char) -> bool;
    /// Returns how many deletions of ranges the table has, or -1 if it cannot be read.
    fn ledgerline_visit_keys(
        path: *const c_char,
        start: *const u8,
        length: usize,
        visit: Visit,
        state: *mut c_void,
    ) -> i64;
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

pub fn resize_cache(database: &DB, bytes: usize) {
    // SAFETY: the store outlives the call, and every store has a block cache.
    unsafe { ledgerline_resize_cache(database.as_raw_ptr(), bytes) }
}

fn c_path(path: &Path) -> CString {
    CString::new(path.as_os_str().as_bytes()).unwrap_or_default()
}

/// Whether every block of a table file matches its checksum.
pub fn is_sound(path: &Path) -> bool {
    // SAFETY: the string outlives the call.
    unsafe { ledgerline_is_sound(c_path(path).as_ptr()) }
}

/// Shows `visit` the key of each entry that a table file has among `keys`, deletions too, until it returns false.
/// Returns how many deletions of ranges the file has. `None` if it cannot be read.
pub fn visit_keys(path: &Path, keys: &KeyRange, mut visit: impl FnMut(&[u8]) -> bool) -> Option<u64> {
    type State<'a> = &'a mut dyn FnMut(&[u8]) -> bool;
    unsafe extern "C" fn call(state: *mut c_void, key: *const u8, length: usize) -> bool {
        // SAFETY: `state` is the one below, and the key is valid during the call.
        unsafe { (*state.cast::<State>())(std::slice::from_raw_parts(key, length)) }
    }
    let mut state: State = &mut |key| *key < *keys.end && visit(key);
    let (path, start, state) = (c_path(path), &keys.start[..], (&raw mut state).cast());
    // SAFETY: all that is pointed to outlives the call, which keeps no pointer.
    unsafe { ledgerline_visit_keys(path.as_ptr(), start.as_ptr(), start.len(), call, state) }.try_into().ok()
}

/// Moves table files into the store, all or none, with the sequence numbers that another store has given their rows.
pub fn ingest_lent(database: &DB, tables: &[&Path]) -> Result<(), String> {
    use librocksdb_sys as ffi;
    let paths = Vec::from_iter(tables.iter().map(|path| c_path(path)));
    let (names, mut error) = (Vec::from_iter(paths.iter().map(|it| it.as_ptr())), std::ptr::null_mut());
    // SAFETY: the store and the names outlive the call. The options and the error are freed once, after their last use.
    unsafe {
        let options = ffi::rocksdb_ingestexternalfileoptions_create();
        ffi::rocksdb_ingestexternalfileoptions_set_move_files(options, 1);
        ffi::rocksdb_ingestexternalfileoptions_set_allow_db_generated_files(options, 1);
        // Otherwise RocksDB refuses them while any snapshot is open. No older one is asked about these keys.
        ffi::rocksdb_ingestexternalfileoptions_set_snapshot_consistency(options, 0);
        ffi::rocksdb_ingest_external_file(
            database.as_raw_ptr(),
            names.as_ptr(),
            names.len(),
            options,
            &mut error,
        );
        ffi::rocksdb_ingestexternalfileoptions_destroy(options);
        outcome_of(error)
    }
}

/// Makes one file of level 0 out of these, which follow each other there.
pub fn merge<'a>(database: &DB, files: impl Iterator<Item = &'a str>) -> Result<(), String> {
    let files = Vec::from_iter(files.map(|name| c_path(name.as_ref())));
    let names = Vec::from_iter(files.iter().map(|it| it.as_ptr()));
    // SAFETY: the store and the names outlive the call, whose error is ours.
    unsafe { outcome_of(ledgerline_merge(database.as_raw_ptr(), names.as_ptr(), names.len())) }
}

pub fn forbid_merges(database: &DB) {
    // SAFETY: the store outlives the call.
    unsafe { librocksdb_sys::rocksdb_disable_manual_compaction(database.as_raw_ptr()) }
}

/// # Safety
///
/// `error` is null, or else a message from RocksDB that nothing else uses.
unsafe fn outcome_of(error: *mut c_char) -> Result<(), String> {
    if error.is_null() {
        return Ok(());
    }
    // SAFETY: it is freed once, after its last use.
    unsafe {
        let reason = CStr::from_ptr(error).to_string_lossy().into_owned();
        librocksdb_sys::rocksdb_free(error.cast());
        Err(reason)
    }
}

/// What to add to a store's options, once they have those of its tables.
pub fn options(cache_bytes: usize) -> String {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| ledgerline_register_extensions());
    format!(
        "compression_manager=KeptContext;sst_partitioner_factory=RoomForFiles;\
         block_based_table_factory={{block_cache=bypassable://{cache_bytes};flush_block_policy_factory=FewRows}}"
    )
}
