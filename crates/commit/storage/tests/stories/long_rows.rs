//! Work that a few bytes ask for, on rows that are long.

use crate::stocked;
use crate::world::Write::{Delete, Long};
use protocol::message::probe::{Finding, LogPosition, Probe, Question};
use protocol::message::read::{Hold, Lookup, Read, Scan};
use protocol::message::row_log::{ReadLog, Tables};
use protocol::{KeyRange, KeySet, Message, limits};

#[test]
fn the_rows_that_a_deletion_finds_are_logged_in_bounded_parts_and_all_of_them() {
    const ROWS: u16 = 64;
    let (mut world, disks) = stocked();
    let row_bytes = world.config.page_bytes / 4;
    world.commit_to_table((0..ROWS).map(|number| (number, Long(row_bytes))));
    world.run_millis(50);
    world.add_slot();
    world.run_millis(50);
    disks[0].take_largest_commit_bytes();
    let epoch = world.commit_to_table((0..ROWS).map(|number| (number, Delete)));
    world.run_millis(50);
    assert!(disks[0].take_largest_commit_bytes() <= 2 * world.config.page_bytes);

    let (mut from, mut logged) = (LogPosition::start_of(epoch), 0);
    while from.epoch == epoch {
        let keys = KeySet::from_iter([KeyRange::all()]);
        let question = Question::RowLog(ReadLog { keys, tables: Tables::All, from, wants_old_rows: true });
        world.send(
            0,
            Probe { id: 0, era: Default::default(), timeline: Default::default(), snapshot: epoch, question },
        );
        let Message::ProbeReply(reply) = world.reply() else { panic!("not a reply to a probe") };
        let Some(Finding::RowLog(page)) = reply.finding else { panic!("not a page of the log") };
        logged += page.changes.iter().map(|(_, changes)| changes.iter().count()).sum::<usize>();
        from = page.rest;
    }
    assert_eq!(logged, 2 * usize::from(ROWS), "each deletion, and the row that it found");
}

#[test]
fn a_snapshot_is_saved_in_bounded_parts() {
    const ROWS: u16 = 8;
    let (mut world, disks) = stocked();
    let old = world.commit_to_table((0..ROWS).map(|number| (number, Long(limits::BYTES_PER_TURN))));
    world.commit_to_table((0..ROWS).map(|number| (number, Delete)));
    world.run_millis(50);
    disks[0].take_largest_commit_bytes();
    while world.metric(0, "storage_snapshots_saved") == 0 {
        world.send(0, Hold { snapshot: old });
        world.run_millis(5);
    }
    assert!(disks[0].take_largest_commit_bytes() <= 2 * limits::BYTES_PER_TURN);
}

#[test]
fn a_bulk_page_with_a_huge_row_is_not_sent_again_while_it_travels() {
    let (mut world, _) = stocked();
    let snapshot = world.commit([(1, Long(2 << 20))]);
    let lookup = Lookup::Scan(Scan { bulk: true, ..crate::scan(1, 2) });
    for _ in 0..3 {
        world.send(
            0,
            Read {
                id: 1,
                era: Default::default(),
                timeline: Default::default(),
                snapshot,
                lookup: lookup.clone(),
            },
        );
        world.run_millis(100);
    }
    assert_eq!(world.metric(0, "storage_long_scans_total"), 1);
}
