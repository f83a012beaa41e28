//! The directories that earlier releases wrote, opened in place, and those that a later one wrote, refused.

use crate::harness::*;
use catalog::IndexEncoding::{AscendingKeys, NoEntries};
use context::catalog_store;
use protocol::format::FORMAT_VERSION;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::{TempDir, tempdir};

fn recorded(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/directories").join(name)
}

/// The cluster is in the subdirectory `data`.
fn unpack(recording: &str) -> TempDir {
    let directory = tempdir().unwrap();
    let archive = recorded(&format!("{recording}.tar.xz"));
    Command::new("tar").arg("-xf").arg(archive).current_dir(&directory).succeeds();
    directory
}

const TOPOLOGY_FILES: [&str; 2] = ["topology", "topology.spare"];

fn formats_of(data: &Path) -> [u16; 2] {
    TOPOLOGY_FILES.map(|name| u16::from_le_bytes(*fs::read(data.join(name)).unwrap().first_chunk().unwrap()))
}

/// Each release's directory must answer `tests/directories/check` as that release itself did.
fn check_directories(ending: &str) {
    let names = fs::read_dir(recorded("")).unwrap().map(|file| file.unwrap().file_name());
    let suffix = format!("-{ending}.tar.xz");
    let releases =
        Vec::from_iter(names.filter_map(|name| Some(name.to_str()?.strip_suffix(&suffix)?.to_owned())));
    assert!(!releases.is_empty());
    for release in releases {
        let directory = unpack(&format!("{release}-{ending}"));
        let data = directory.path().join("data");
        let cluster = Cluster::up(&data, "");
        assert!(formats_of(&data).iter().all(|format| *format > 8), "0.4.0 is not shut out");
        let outcome = Command::new(recorded("check")).args([&cluster.urls[0], &release]).outcome();
        let (Ok(found) | Err(found)) = outcome;
        cluster.verify();
        cluster.command("upgrade --rights-reviewed").succeeds();
        assert_eq!(cluster.status()["cluster_version"], FORMAT_VERSION);

        // What this release has added to the old files must be readable too.
        let receipts = "SELECT count(*) FROM receipts";
        let count =
            query(&cluster.urls[0], &format!("INSERT INTO receipts (note) VALUES ('new'); {receipts}"));
        drop(cluster);
        let cluster = Cluster::up(&data, "");
        assert_eq!(query(&cluster.urls[0], receipts), count);
        cluster.verify();
        let expected = fs::read_to_string(recorded(&format!("{release}-{ending}.answers"))).unwrap();
        let difference = found.lines().zip(expected.lines()).find(|(found, expected)| found != expected);
        assert!(found == expected.trim(), "release {release} first differs in {difference:?}:\n{found}");
    }
}

#[test]
fn the_stopped_directory_of_every_release_opens_in_place() {
    check_directories("stopped");
}

#[test]
fn the_killed_directory_of_every_release_opens_in_place() {
    check_directories("killed");
}

/// The catalog of the database that has `table`, from a backup of the cluster.
fn catalog_with(table: &str, cluster: &Cluster) -> catalog::Catalog {
    let directory = tempdir().unwrap();
    cluster.command("backup").arg("--to").arg(directory.path()).succeeds();
    let archive = backup::Archive::at(directory.path().to_str().unwrap());
    let (snapshot, mut rows) = (backup::Snapshot::open(&archive, None).unwrap(), Vec::new());
    let gather = async |more| {
        rows.extend(more);
        Ok(())
    };
    runtime::block_on(snapshot.scan(catalog::CATALOG, Some(0), gather)).unwrap();
    let load = |database| catalog_store::from_rows(rows.clone(), database).unwrap();
    let first = load(catalog::FIRST_DATABASE);
    let mut all = first.objects().filter(|object| object.kind() == "database").map(|it| load(it.oid()));
    all.find(|catalog| catalog.tables().any(|it| it.name == table)).unwrap()
}

#[test]
fn the_indexes_of_format_7_say_that_they_are_not_stored_as_declared() {
    let directory = unpack("0.3-e0bd83f0-stopped");
    let cluster = Cluster::up(&directory.path().join("data"), "");
    let check = || {
        let catalog = catalog_with("offers", &cluster);
        let indexes = &catalog.tables().find(|table| table.name == "offers").unwrap().indexes;
        let lacking = indexes.iter().filter(|index| !index.is_stored_as_declared());
        let expected = [
            ("offers_by_tags", NoEntries),
            ("offers_by_details", NoEntries),
            ("dearest_offers", AscendingKeys),
            ("newest_offers", AscendingKeys),
            ("offers_by_seller", AscendingKeys),
            ("one_offer_a_day", AscendingKeys),
        ];
        assert_eq!(Vec::from_iter(lacking.map(|index| (index.name.as_str(), index.encoding))), expected);
        catalog
    };
    let old = check();
    let stored_again = catalog_store::from_rows(catalog_store::to_rows(&old), old.database).unwrap();
    assert_eq!(Vec::from_iter(stored_again.objects()), Vec::from_iter(old.objects()));

    // This stores the table in the present format, and rebuilds no index.
    query(&cluster.urls[0], "COMMENT ON TABLE offers IS 'stored again'");
    check();

    // No query uses an index without entries, until REINDEX has given it some.
    let ask = |sql: &str| query(&cluster.urls[0], sql);
    let search = "SELECT count(*) FROM offers WHERE tags && ARRAY(SELECT unnest(tags) FROM offers)";
    let tagged = ask("SELECT count(*) FROM offers WHERE tags && tags HAVING count(*) > 0");
    for is_rebuilt in [false, true] {
        assert_eq!(ask(&format!("EXPLAIN {search}")).contains("offers_by_tags"), is_rebuilt);
        assert_eq!(ask(search), tagged);
        ask("REINDEX INDEX offers_by_tags");
    }
}

/// Runs a command on the unpacked cluster, which must fail with `words` and change no file.
#[track_caller]
fn assert_refused_untouched(directory: &TempDir, line: &str, words: &str) {
    let list = "find data -type f -exec cksum {} + -o -print | sort";
    let contents = || Command::new("sh").args(["-c", list]).current_dir(directory).succeeds();
    let before = contents();
    ledgerline(&format!("{line} --dir data")).current_dir(directory).fails_with(words);
    assert_eq!(contents(), before);
}

#[test]
fn a_directory_that_this_release_cannot_read_is_refused_untouched() {
    #[derive(serde::Serialize)]
    struct WithNewField(#[serde(with = "protocol::codec::named")] serde_json::Value);
    let body = protocol::codec::named::encode(&WithNewField(serde_json::json!({"regions": 2})));
    let directory = unpack("0.3-e0bd83f0-stopped");
    for (format, words) in [
        (FORMAT_VERSION + 1, "needs the newer release"),
        (FORMAT_VERSION, "unknown field `regions`"),
        (6, "take a backup"),
    ] {
        // The spare stays readable, as after a crash between the two writes.
        let mut bytes = [&format.to_le_bytes()[..], &body].concat();
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        fs::write(directory.path().join("data/topology"), bytes).unwrap();
        for line in ["up --port 0", "status", "upgrade"] {
            assert_refused_untouched(&directory, line, words);
        }
    }
}

/// Otherwise a supervisor of format 7 whose binary was replaced would start nodes that write what it cannot read.
#[test]
fn only_a_supervisor_converts_a_directory_of_format_7() {
    let directory = unpack("0.3-e0bd83f0-stopped");
    let node = format!("node storage 12 --supervisor {}", std::process::id());
    assert_refused_untouched(&directory, &node, "cannot run beside");
    assert_refused_untouched(&directory, "upgrade", "by stopping it and starting it");
}
