//! Archives that are written by hand, and read back against a model.

use super::*;
use crate::format::Beginning;
use crate::format::Slices;
use crate::take::keys_of;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

const SECOND: i64 = 1_000_000;
const BUCKETS_USED: [u8; 3] = [0, 7, 255];
const TABLES: [TableId; 3] = [TableId(20), TableId(21), TableId(22)];

fn mark(epoch: u64, seconds: f64) -> Mark {
    let asked = (seconds * SECOND as f64) as i64;
    Mark { epoch: Epoch(epoch), asked, answered: asked + 1000 }
}

/// A full backup at epoch 100 and second 10, in parts of three rows.
fn archive_of(rows: &BTreeMap<Key, Bytes>) -> (TempDir, Archive, Beginning) {
    let directory = tempfile::tempdir().unwrap();
    let archive = Archive::at(directory.path().to_str().unwrap());
    let beginning = Beginning { cluster: 1, snapshot: mark(100, 10.0), slot: None };
    runtime::block_on(async {
        let store = archive.open().unwrap();
        for bucket in 0..=u8::MAX {
            let rows: Rows = rows.clone().into_iter().filter(|(key, _)| key.bucket() == bucket).collect();
            let mut parts = Vec::new();
            for rows in rows.chunks(3) {
                parts.push(
                    store.put_part(format!("100/{bucket}-{}", parts.len()), &rows.to_vec()).await.unwrap(),
                );
            }
            store.put_index(&beginning.index_name(bucket), &parts).await.unwrap();
        }
        store.put_manifest(&beginning).await.unwrap();
    });
    (directory, archive, beginning)
}

fn append(
    archive: &Archive,
    beginning: &Beginning,
    epochs: Range<u64>,
    marks: Vec<Mark>,
    changes: Vec<Change>,
) -> bool {
    let epochs = Epoch(epochs.start)..Epoch(epochs.end);
    let put = async {
        archive.open()?.put_segment(beginning, epochs, marks, Vec::new(), Slices::pack(changes)).await
    };
    runtime::block_on(put).unwrap()
}

#[test]
fn every_epoch_reads_as_it_was_whole_or_by_table_or_from_any_key() {
    let mut random = SmallRng::seed_from_u64(1);
    let any_key = |random: &mut SmallRng| {
        let (bucket, table) = (BUCKETS_USED[random.random_range(0..3)], TABLES[random.random_range(0..3)]);
        Key::new(bucket, table, &[random.random_range(0..12)])
    };
    let mut model: BTreeMap<_, _> = (0..70).map(|_| (any_key(&mut random), Bytes::from("old"))).collect();
    let (_directory, archive, beginning) = archive_of(&model);
    let mut states = vec![(100, model.clone())];
    for after in (100..130).step_by(3) {
        let mut changes = Vec::new();
        for epoch in after + 1..=after + 3 {
            for _ in 0..6 {
                let key = any_key(&mut random);
                if random.random_ratio(1, 40) {
                    model.retain(|other, _| (other.bucket(), other.table()) != (key.bucket(), key.table()));
                    changes.push((Epoch(epoch), Key::to_empty(key.bucket(), key.table().unwrap()), None));
                    continue;
                }
                // Some are long, so that a segment takes more than one read.
                let length = if random.random_ratio(1, 20) { 70_000 } else { 4 };
                let row = random
                    .random_bool(0.7)
                    .then(|| Bytes::from_iter((0..length).map(|_| random.random::<u8>())));
                model.remove(&key);
                model.extend(row.clone().map(|row| (key.clone(), row)));
                changes.push((Epoch(epoch), key, row));
            }
            states.push((epoch, model.clone()));
        }
        assert!(append(&archive, &beginning, after..after + 3, Vec::new(), changes));
    }

    for (epoch, expected) in states {
        let mut snapshot = Snapshot::open(&archive, Some(Until::Epoch(Epoch(epoch)))).unwrap();
        // As if the stream were too long for one pass.
        snapshot.change_bytes = FOLD_BYTES * (epoch % 4);
        let from = any_key(&mut random);
        runtime::block_on(async {
            let (store, mut found) = (archive.open().unwrap(), Rows::new());
            let keys = KeyRange { start: from.clone(), ..keys_of(from.bucket()) };
            let position = position_of(from.bucket());
            let folded = snapshot.fold(&store, position..position + 1, None).await.unwrap();
            let mut merge = snapshot.read(&store, &folded, keys.clone()).await.unwrap();
            while let Some(run) = merge.next_run(20).await.unwrap() {
                found.extend(run);
            }
            assert!(
                found == Rows::from_iter(expected.clone().into_iter().filter(|(key, _)| keys.contains(key)))
            );

            let mut found = Rows::new();
            let gather = async |rows| {
                found.extend(rows);
                Ok(())
            };
            snapshot.scan(from.table().unwrap(), None, gather).await.unwrap();
            found.sort();
            assert!(
                found == Rows::from_iter(expected.into_iter().filter(|(key, _)| key.table() == from.table()))
            );
        });
    }
}

#[test]
fn a_time_leads_to_the_next_mark_unless_that_is_far_off_or_beyond_a_gap() {
    let (_directory, archive, beginning) = archive_of(&BTreeMap::new());
    let until = |text: &str| {
        let until = text
            .parse::<f64>()
            .map(|seconds| Timestamp::from_millisecond((seconds * 1000.0) as i64).unwrap());
        let until = until.map(Until::Time).ok().or(text.parse().ok());
        Snapshot::open(&archive, until).map_or_else(|error| error.to_string(), |it| it.epoch.to_string())
    };
    assert_eq!(until("latest"), "e100");
    append(&archive, &beginning, 100..300, vec![mark(200, 10.5), mark(300, 11.0)], Vec::new());
    append(&archive, &beginning, 300..900, vec![mark(900, 60.0)], Vec::new());
    assert!(!append(&archive, &beginning, 300..800, Vec::new(), Vec::new()), "a second follower is refused");
    for (asked, answer) in [
        ("9.9", "the backup begins only at 1970-01-01T00:00:10Z"),
        ("e99", "the backup begins only at"),
        ("10", "e100"),
        ("10.25", "e200"),
        ("10.5", "e200"),
        ("11.5", "stood still from 1970-01-01T00:00:11Z (e300) to 1970-01-01T00:01:00Z (e900)"),
        ("e500", "e500"),
        ("59.5", "e900"),
        ("61", "the backup reaches only from"),
        ("e901", "the backup reaches only from"),
        ("latest", "e900"),
    ] {
        assert!(until(asked).contains(answer), "{asked}: {}", until(asked));
    }
    append(&archive, &beginning, 950..990, vec![mark(990, 61.0)], Vec::new());
    assert_eq!(until("59.5"), "e900");
    assert!(until("latest").contains("is missing. It can be restored until 1970-01-01T00:01:00Z (e900)"));
}

#[test]
fn a_stream_that_has_lost_its_end_is_restored_only_to_a_moment_that_is_named() {
    let (directory, archive, plain) = archive_of(&BTreeMap::new());
    let beginning = Beginning { slot: Some("s".into()), ..plain };
    runtime::block_on(async { archive.open()?.put_manifest(&beginning).await }).unwrap();
    assert_eq!(Snapshot::open(&archive, None).unwrap().epoch, Epoch(100));
    append(&archive, &beginning, 100..200, vec![mark(200, 11.0)], Vec::new());
    append(&archive, &beginning, 200..300, vec![mark(300, 12.0)], Vec::new());
    let segment = |after| beginning.segment_name(Epoch(after));
    for (lost, until) in [(segment(200), 200), (segment(100), 100), ("100.reach".into(), 100)] {
        std::fs::remove_file(directory.path().join(&lost)).unwrap();
        let error = Snapshot::open(&archive, None).err().unwrap().to_string();
        assert!(
            error.contains(&format!("{lost} is missing")) && error.ends_with(&format!("(e{until})")),
            "{error}"
        );
        assert!(Snapshot::open(&archive, Some(Until::Epoch(Epoch(until)))).is_ok());
    }
}

#[test]
fn a_backup_is_either_finished_or_given_up_and_never_both() {
    let (directory, archive, whole) = archive_of(&BTreeMap::new());
    let at = |epoch| Beginning { snapshot: mark(epoch, 20.0), ..whole.clone() };
    runtime::block_on(async {
        let store = archive.open().unwrap();
        assert!(store.put_beginning(&whole, None).await.unwrap());
        assert!(!store.put_beginning(&at(200), None).await.unwrap());
        assert!(!store.put_beginning(&at(200), Some(&whole)).await.unwrap());
        assert_eq!(store.beginning().await.unwrap(), Some((whole.clone(), true)));

        // The other order: it is given up when it has all its rows.
        ["100.outcome", "manifest.json"]
            .iter()
            .for_each(|it| std::fs::remove_file(directory.path().join(it)).unwrap());
        assert!(store.put_beginning(&at(200), Some(&whole)).await.unwrap());
        assert!(!store.put_beginning(&at(300), Some(&whole)).await.unwrap());
        assert!(store.put_manifest(&whole).await.is_err() && store.manifest().await.is_err());
        assert_eq!(store.beginning().await.unwrap(), Some((at(200), false)));
    });
}

#[test]
fn any_damage_to_a_segment_is_found() {
    let (directory, archive, beginning) = archive_of(&BTreeMap::new());
    let change = (Epoch(101), Key::new(7, TABLES[0], b"a"), Some(Bytes::from("row")));
    append(&archive, &beginning, 100..101, vec![mark(101, 11.0)], vec![change]);
    let path =
        std::fs::read_dir(directory.path().join("100.stream")).unwrap().next().unwrap().unwrap().path();
    let whole = std::fs::read(&path).unwrap();
    for place in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[place] ^= 0x80;
        for damaged in [&flipped[..], &whole[..place]] {
            std::fs::write(&path, damaged).unwrap();
            let share = "7/8".parse().unwrap();
            let error = Snapshot::open(&archive, None).and_then(|it| it.check(share)).unwrap_err();
            assert!(error.to_string().starts_with("the backup is damaged"), "{place}: {error:#}");
        }
    }
}

#[test]
fn the_pieces_of_a_segment_come_before_its_own_changes_and_none_may_be_missing() {
    let (directory, archive, beginning) = archive_of(&BTreeMap::new());
    let key = |name: &str| Key::new(7, TABLES[0], name.as_bytes());
    let put = |epoch, name, row: &'static str| (Epoch(epoch), key(name), Some(Bytes::from(row)));
    runtime::block_on(async {
        let store = archive.open().unwrap();
        let mut pieces = Vec::new();
        for changes in [vec![put(101, "a", "1"), put(101, "b", "1")], vec![put(102, "a", "2")]] {
            pieces.push(store.put_piece(&beginning, Slices::pack(changes)).await.unwrap());
        }
        let (epochs, changes) = (Epoch(100)..Epoch(102), vec![put(102, "b", "2")]);
        assert!(
            store.put_segment(&beginning, epochs, Vec::new(), pieces, Slices::pack(changes)).await.unwrap()
        );
    });
    for (epoch, row) in [(101, "1"), (102, "2")] {
        let (snapshot, mut found) =
            (Snapshot::open(&archive, Some(Until::Epoch(Epoch(epoch)))).unwrap(), Rows::new());
        let gather = async |rows| {
            found.extend(rows);
            Ok(())
        };
        runtime::block_on(snapshot.scan(TABLES[0], None, gather)).unwrap();
        assert_eq!(found, [(key("a"), row.into()), (key("b"), row.into())]);
    }
    let lost =
        std::fs::read_dir(directory.path().join("100.pieces")).unwrap().next().unwrap().unwrap().path();
    std::fs::remove_file(&lost).unwrap();
    let error = Snapshot::open(&archive, None).unwrap().check(Share::ALL).unwrap_err().to_string();
    assert!(error.contains(lost.to_str().unwrap()), "{error}");
}
