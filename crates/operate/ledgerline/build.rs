//! The build script of every crate whose programs hold both the parser and the storage engine.
//!
//! `pg_query` and RocksDB's LZ4 each bundle xxHash under the same names, and whether a linker takes
//! both copies depends on the order in which it meets them. Either copy gives the same answers.

fn main() {
    println!("cargo::rerun-if-changed=../../operate/ledgerline/build.rs");
    println!("cargo::rustc-link-arg=-Wl,--allow-multiple-definition");
}
