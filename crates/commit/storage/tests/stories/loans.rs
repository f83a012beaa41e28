//! A replica that takes a peer's table files as they are.

use crate::world::World;
use crate::world::Write::{Add, Delete};
use crate::{random_writes, stocked};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use storage::memory::Disk;

/// Node 3 has been told to join the others, which lend it a few rows at a time.
fn borrowing(bytes_per_second: u64) -> (World, [Disk; 4]) {
    let (mut world, disks) = stocked();
    (world.config.copy_file_bytes, world.config.copy_bytes_per_second) = (200, bytes_per_second);
    // No loan is smaller than a page.
    world.config.page_rows = 1;
    for (number, disk) in (0..).zip(&disks) {
        disk.lend_tables();
        world.stop(number);
        world.start(number, disk.open());
    }
    (0..3).for_each(|number| world.run_until_flushed(number));
    world.commit((0..100).step_by(3).map(|number| (number, Add(5))));
    world.rearrange(&[(0, &[0, 1, 2], &[3])]);
    (world, disks)
}

fn borrowed_bytes(world: &World) -> u64 {
    world.metric(3, "storage_borrowed_bytes_total")
}

fn write_until(world: &mut World, random: &mut SmallRng, is_done: impl Fn(&mut World) -> bool) {
    let has_ended = (0..2_000).any(|_| {
        world.commit(random_writes(random));
        world.run_millis(5);
        is_done(world)
    });
    assert!(has_ended, "it is stuck, and has borrowed {} bytes", borrowed_bytes(world));
}

fn finish_move(world: &mut World, random: &mut SmallRng) {
    write_until(world, random, |world| !world.load(3, 0).ranges.is_empty());
    world.rearrange(&[(0, &[1, 2, 3], &[])]);
    assert!(world.verify().agrees());
}

#[test]
fn lent_tables_are_brought_up_to_date_through_writes_and_crashes() {
    for seed in 0..20 {
        let ((mut world, disks), random) = (borrowing(1_000), &mut SmallRng::seed_from_u64(seed));
        write_until(&mut world, random, |world| borrowed_bytes(world) > 15 * seed);
        let crashed = disks[3].copy();
        world.stop(3);
        world.commit((0..100).step_by(2).map(|number| (number, Delete)));
        world.start(3, crashed.open());
        finish_move(&mut world, random);
    }
}

/// Otherwise the rows that the peer has flushed since would have their deltas added twice.
#[test]
fn tables_wait_until_their_borrower_has_got_as_far_as_their_lender() {
    let ((mut world, _), random) = (borrowing(300), &mut SmallRng::seed_from_u64(0));
    write_until(&mut world, random, |world| borrowed_bytes(world) > 0);
    world.starved.push(3);
    world.commit((0..100).map(|number| (number, Add(1))));
    (0..3).for_each(|number| world.run_until_flushed(number));
    let before = borrowed_bytes(&world);
    world.run_millis(2_000);
    assert!(borrowed_bytes(&world) > before);
    world.starved.clear();
    // Further writes would replace the wrong rows.
    world.run_millis(20_000);
    world.rearrange(&[(0, &[1, 2, 3], &[])]);
    assert!(world.verify().agrees());
}

#[cfg(feature = "rocksdb")]
mod on_rocksdb {
    use bytes::Bytes;
    use protocol::{Key, KeyRange, TableId};
    use std::collections::BTreeMap;
    use std::sync::Arc;
    use storage::engine::{BatchWriter, Effort, Engine, Error, Lent, Snapshot, SortedFile, Walk};
    use storage::rocks::Rocks;
    use tempfile::TempDir;

    const ROWS: u32 = 3_000;

    fn key(bucket: u8, number: u32) -> Key {
        Key::new(bucket, TableId(99), &number.to_be_bytes())
    }

    fn buckets(first: u8, end: u8) -> KeyRange {
        KeyRange { start: Key::from(&[first][..]), end: Key::from(&[end][..]) }
    }

    fn empty_store() -> (Rocks, TempDir) {
        let directory = tempfile::tempdir().unwrap();
        (Rocks::open(directory.path(), 32 << 20).unwrap(), directory)
    }

    fn write(engine: &mut Rocks, wiped: &[KeyRange], rows: &[(Key, Option<Vec<u8>>)]) {
        engine.batch_writer().write(wiped, rows.iter().map(|(key, row)| (&key[..], row.as_deref()))).unwrap();
    }

    /// Buckets 1 to 3 have a file each in the last level. Above them are a changed, a deleted and a new row in each.
    fn lender() -> (Rocks, TempDir) {
        let (mut engine, directory) = empty_store();
        for bucket in 1..=3 {
            let rows =
                (0..ROWS).map(|number| (key(bucket, 2 * number), Some(number.to_le_bytes().repeat(250))));
            write(&mut engine, &[], &Vec::from_iter(rows));
        }
        let changes = |bucket| {
            [(2, Some(vec![1])), (4, None), (5, Some(vec![2]))].map(|(at, row)| (key(bucket, at), row))
        };
        write(&mut engine, &[], &Vec::from_iter((1..=3).flat_map(changes)));
        (engine, directory)
    }

    fn lend(engine: &mut Rocks, keys: KeyRange) -> Lent {
        let rows = Arc::new(engine.commit().unwrap());
        engine.lend(rows, keys, 1 << 20)().unwrap()
    }

    fn borrow(engine: &mut Rocks, lent: &Lent, spoil: impl Fn(&mut Vec<u8>)) -> Result<bool, Error> {
        let mut file = engine.new_file();
        for (place, table) in lent.tables.iter().enumerate() {
            let mut bytes = table.read(0, table.size_bytes() as usize, Effort::Any)?.to_vec();
            spoil(&mut bytes);
            file.append_lent(
                Some(place).filter(|_| !lent.has_overlay || place + 1 < lent.tables.len()),
                &bytes,
            )?;
        }
        file.finish_lent()?;
        engine.ingest_lent(file)
    }

    fn rows(engine: &mut Rocks, keys: &KeyRange) -> BTreeMap<Key, Bytes> {
        let mut rows = BTreeMap::new();
        let visit = |key: &[u8], row: &[u8]| {
            rows.insert(key.into(), Bytes::copy_from_slice(row));
            std::ops::ControlFlow::Continue(())
        };
        engine.commit().unwrap().scan(keys, Walk::BULK, visit).unwrap();
        rows
    }

    #[test]
    fn tables_and_their_overlay_give_the_lenders_rows_and_no_others() {
        let ((mut lender, _folder), (mut borrower, folder)) = (lender(), empty_store());
        let lent = lend(&mut lender, buckets(2, 9));
        assert_eq!((&lent.keys, lent.tables.len(), lent.has_overlay), (&buckets(2, 9), 3, true));
        let open_snapshot = borrower.commit().unwrap();
        assert!(borrow(&mut borrower, &lent, |_| {}).unwrap());
        drop(open_snapshot);
        let newer = [(key(2, 0), Some(vec![7])), (key(3, 6), None)];
        [&mut lender, &mut borrower].into_iter().for_each(|engine| write(engine, &[], &newer));
        drop(borrower);
        let mut borrower = Rocks::open(folder.path(), 32 << 20).unwrap();
        assert!(rows(&mut borrower, &KeyRange::all()) == rows(&mut lender, &lent.keys));
        assert_eq!(rows(&mut borrower, &KeyRange::all()).len(), 2 * ROWS as usize - 1);
    }

    #[test]
    fn a_table_that_compaction_wrote_keeps_its_order_with_the_borrowers_later_writes() {
        let (engine, directory) = lender();
        drop(engine);
        let database = rocksdb::DB::open(&Default::default(), directory.path().join("rows")).unwrap();
        // These have far higher sequence numbers than the borrower has reached, and the snapshot keeps them.
        let snapshot = database.snapshot();
        (0..50_000).for_each(|number| database.put(&key(2, number % 100)[..], number.to_le_bytes()).unwrap());
        database.delete(&key(2, 8)[..]).unwrap();
        database.compact_range(None::<&[u8]>, None::<&[u8]>);
        drop(snapshot);
        drop(database);
        let mut lender = Rocks::open(directory.path(), 32 << 20).unwrap();
        let (lent, (mut borrower, _folder)) = (lend(&mut lender, buckets(0, 9)), empty_store());
        assert!(!lent.tables.is_empty() && borrow(&mut borrower, &lent, |_| {}).unwrap());
        assert!(rows(&mut borrower, &KeyRange::all()) == rows(&mut lender, &lent.keys));
        let newer = [(key(2, 8), Some(vec![7])), (key(2, 9), None), (key(2, 10), Some(vec![8]))];
        let wiped = [KeyRange { start: key(2, 50), end: key(2, 60) }];
        [&mut lender, &mut borrower].into_iter().for_each(|engine| write(engine, &wiped, &newer));
        assert!(rows(&mut borrower, &KeyRange::all()) == rows(&mut lender, &lent.keys));
    }

    #[test]
    fn a_table_that_sticks_out_or_is_mostly_deleted_or_has_a_long_row_above_it_is_not_lent() {
        let (mut lender, _folder) = lender();
        let lent = lend(&mut lender, KeyRange { start: key(1, 100), ..buckets(1, 9) });
        assert!(lent.tables.is_empty() && lent.keys.end == key(1, 2 * (ROWS - 1)).successor());
        write(&mut lender, &[KeyRange { start: key(2, 10), end: key(2, 5_000) }, buckets(7, 8)], &[]);
        assert!(lend(&mut lender, buckets(2, 3)).tables.is_empty());
        assert!(!lend(&mut lender, buckets(3, 4)).tables.is_empty());
        write(&mut lender, &[], &[(key(3, 7), Some(vec![0; 1 << 20]))]);
        assert!(lend(&mut lender, buckets(3, 4)).tables.is_empty());
    }

    #[test]
    fn the_overlay_deletes_the_ranges_that_the_lenders_snapshot_lacks() {
        let ((mut lender, _folder), (mut borrower, _other)) = (lender(), empty_store());
        let earlier = Arc::new(lender.commit().unwrap());
        let wiped = [(1, 5_990, 2, 20), (2, 100, 2, 200)]
            .map(|(first, from, last, to)| KeyRange { start: key(first, from), end: key(last, to) });
        write(&mut lender, &wiped, &[(key(2, 150), Some(vec![9]))]);
        assert!(lender.lend(earlier, buckets(2, 3), 1 << 20)().unwrap().tables.is_empty());
        write(&mut borrower, &[], &[(key(1, 5_995), Some(vec![1]))]);
        assert!(borrow(&mut borrower, &lend(&mut lender, buckets(2, 3)), |_| {}).unwrap());
        assert!(rows(&mut borrower, &buckets(2, 3)) == rows(&mut lender, &buckets(2, 3)));
        assert_eq!(rows(&mut borrower, &buckets(1, 2)).len(), 1);
    }

    /// A store that is given back the keys which it has dropped may still be read at a snapshot from before.
    #[test]
    fn a_snapshot_from_before_its_keys_were_dropped_sees_no_lent_row() {
        let ((mut lender, _folder), (mut borrower, _other)) = (lender(), empty_store());
        write(&mut borrower, &[], &[(key(9, 1), Some(vec![1]))]);
        let old = borrower.commit().unwrap();
        write(&mut borrower, &[buckets(2, 3)], &[]);
        assert!(!borrow(&mut borrower, &lend(&mut lender, buckets(2, 3)), |_| {}).unwrap());
        assert_eq!(old.get(&key(2, 0)).unwrap(), None);
    }

    #[test]
    fn a_borrower_takes_no_damaged_table_and_none_beneath_what_it_has_deleted() {
        let ((mut lender, _folder), (mut borrower, _other)) = (lender(), empty_store());
        let lent = lend(&mut lender, buckets(2, 3));
        assert!(matches!(borrow(&mut borrower, &lent, |bytes| bytes[20] ^= 1), Err(Error::Corrupt(_))));
        write(&mut borrower, &[], &[(key(2, 1), Some(vec![1]))]);
        assert!(!borrow(&mut borrower, &lent, |_| {}).unwrap());
        write(&mut borrower, &[buckets(2, 3)], &[]);
        // It takes them only if the deletion has been compacted away by then.
        let expected = match borrow(&mut borrower, &lent, |_| {}).unwrap() {
            true => rows(&mut lender, &lent.keys),
            false => BTreeMap::new(),
        };
        assert!(rows(&mut borrower, &KeyRange::all()) == expected);
    }
}
