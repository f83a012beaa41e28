//! Compiles the extensions of RocksDB that its C interface has no place for.

fn main() {
    #[cfg(feature = "rocksdb")]
    {
        const SOURCE: &str = "src/engine/rocks/extensions.cc";
        let library =
            std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys says where it is");
        let zstandard = std::env::var("DEP_ZSTD_INCLUDE").expect("zstd-sys says where its headers are");
        println!("cargo::rerun-if-changed={SOURCE}");
        let mut build = cc::Build::new();
        build
            .cpp(true)
            .std("c++20")
            .warnings(false)
            .define("NDEBUG", "1")
            .include(zstandard)
            .include(format!("{library}/rocksdb/include"));
        build.file(SOURCE).compile("extensions");
    }
    println!("cargo::rerun-if-changed=build.rs");
}
