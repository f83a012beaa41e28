//! What a run deletes, among backups that are written by hand.

use super::*;
use crate::format::Mark;
use protocol::{Epoch, Key};
use std::fs;
use std::os::unix::fs::symlink;
use tempfile::TempDir;

struct Folder(TempDir);

fn name(day: u8) -> String {
    format!("2027-01-{day:02}T000000Z")
}

impl Folder {
    /// Each backup is named by a day, and has a snapshot.
    fn with(backups: &[(u8, u64)]) -> Folder {
        let folder = Folder(tempfile::tempdir().unwrap());
        for &(day, epoch) in backups {
            let snapshot = Mark { epoch: Epoch(epoch), asked: 0, answered: 0 };
            let (archive, beginning) =
                (folder.series().member(&name(day)), Beginning { cluster: 1, snapshot, slot: None });
            runtime::block_on(async {
                let store = archive.create().unwrap();
                store.put_beginning(&beginning, None).await.unwrap();
                let part = store
                    .put_part(format!("{epoch}/rows"), &vec![(Key::default(), "row".into())])
                    .await
                    .unwrap();
                store.put_index(&beginning.index_name(0), &[part]).await.unwrap();
                store.put_index(&beginning.index_name(1), &[]).await.unwrap();
                let path = |bucket| store.path(&beginning.index_name(bucket));
                (2..=u8::MAX).for_each(|bucket| fs::hard_link(path(1), path(bucket)).unwrap());
                store.put_manifest(&beginning).await.unwrap();
            });
        }
        folder
    }

    fn series(&self) -> Series {
        Series { cluster: 1, folder: Archive::at(self.0.path().to_str().unwrap()) }
    }

    fn path(&self, day: u8, file: &str) -> std::path::PathBuf {
        self.0.path().join(name(day)).join(file)
    }

    /// The days whose backups are whole, after the run that took the backup of `day`.
    fn after_trimming(&self, day: u8, keep: usize) -> Result<Vec<u8>> {
        let series = self.series();
        series.trim(&series.member(&name(day)), keep.try_into().unwrap())?;
        let is_whole = |day: &u8| {
            let snapshot = crate::Snapshot::open(&series.member(&name(*day)), None);
            snapshot.and_then(|it| it.check(crate::Share::ALL)).is_ok()
        };
        Ok((1..10).filter(is_whole).collect())
    }
}

#[test]
fn a_slow_run_deletes_no_newer_backup_whatever_its_name() {
    let folder = Folder::with(&[(1, 40), (2, 30), (3, 20), (4, 10)]);
    assert_eq!(folder.after_trimming(2, 2).unwrap(), [1, 2, 3]);
    assert_eq!(folder.after_trimming(1, 1).unwrap(), [1]);
    assert_eq!(folder.after_trimming(2, 1).unwrap(), [1]);
}

#[test]
fn a_backup_that_lacks_a_file_takes_the_place_of_no_other() {
    let folder = Folder::with(&[(1, 10), (2, 20), (3, 30), (4, 40), (5, 50)]);
    fs::remove_file(folder.path(3, "30/rows")).unwrap();
    fs::remove_file(folder.path(5, "50/rows")).unwrap();
    assert!(folder.after_trimming(5, 1).unwrap_err().to_string().contains("50/rows is missing"));
    assert_eq!(folder.after_trimming(4, 2).unwrap(), [2, 4]);
}

#[test]
fn no_link_is_followed_and_no_stranger_is_deleted() {
    let (folder, elsewhere) = (Folder::with(&[(1, 10), (2, 20), (5, 50)]), Folder::with(&[(3, 30)]));
    for link in [folder.path(1, "latest"), folder.path(1, "10/latest")] {
        symlink(folder.path(5, ""), link).unwrap();
    }
    symlink(elsewhere.path(3, ""), folder.0.path().join(name(3))).unwrap();
    fs::write(folder.path(1, "manifest.json#1"), "").unwrap();
    fs::create_dir(folder.path(2, "2026")).unwrap();
    fs::write(folder.path(2, "2026/notes"), "ours").unwrap();
    assert_eq!(folder.after_trimming(5, 1).unwrap(), [3, 5]);
    assert!(!folder.path(1, "").exists() && folder.path(2, "2026/notes").exists());
}
