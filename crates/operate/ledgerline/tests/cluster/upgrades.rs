//! The directories that earlier releases wrote, opened in place.

use crate::harness::*;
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

/// Each release's directory must answer `tests/directories/check` as that release itself did.
fn check_directories(ending: &str) {
    let names = fs::read_dir(recorded("")).unwrap().map(|file| file.unwrap().file_name());
    let suffix = format!("-{ending}.tar.xz");
    let releases =
        Vec::from_iter(names.filter_map(|name| Some(name.to_str()?.strip_suffix(&suffix)?.to_owned())));
    assert!(!releases.is_empty());
    for release in releases {
        // The check cannot be repeated, so if a busy machine fails one of its statements, all begins again.
        let found = eventually("a run without 40001", || {
            let directory = unpack(&format!("{release}-{ending}"));
            let data = directory.path().join("data");
            let cluster = Cluster::up(&data, "");
            let outcome = Command::new(recorded("check")).args([&cluster.urls[0], &release]).outcome();
            let (Ok(answers) | Err(answers)) = outcome;
            cluster.verify();

            // What this release has added to the old files must be readable too.
            let receipts = "SELECT count(*) FROM receipts";
            let count =
                query(&cluster.urls[0], &format!("INSERT INTO receipts (note) VALUES ('new'); {receipts}"));
            drop(cluster);
            let cluster = Cluster::up(&data, "");
            assert_eq!(query(&cluster.urls[0], receipts), count);
            cluster.verify();
            Some(answers).filter(|answers| !answers.contains("40001"))
        });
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
