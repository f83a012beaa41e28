//! Asking whether a table has been written since some epoch.

use crate::stocked;
use crate::world::Write::{Delete, Put};
use crate::world::{TABLE, World};
use protocol::message::probe::LogPosition;
use protocol::message::read::{Answer, Lookup, Writes};
use protocol::{Epoch, KeyRange};
use std::time::Duration;

fn ask(world: &mut World, node: u64, after: Epoch, through: Epoch) -> String {
    let from = LogPosition::start_of(after.next());
    let mut unasked = vec![Writes { keys: KeyRange::all(), tables: vec![TABLE], from }];
    while let Some(writes) = unasked.pop() {
        match world.read(node, through, Lookup::Writes(writes.into())) {
            Answer::Unwritten { rest } => unasked.extend(rest),
            Answer::Written(_) => return "written".into(),
            other => return format!("{other:?}"),
        }
    }
    "unwritten".into()
}

#[test]
fn a_write_is_found_behind_many_others_although_it_has_been_taken_back() {
    let (mut world, _) = stocked();
    let before = world.commit_to_table([(1, Put(1))]);
    let busy = world.commit((0..500).map(|number| (number, Put(2))));
    world.commit_to_table([(2, Put(1))]);
    let undone = world.commit_to_table([(2, Delete)]);
    let spans = [(before, busy), (before, undone), (undone, undone)];
    let answers = spans.map(|(after, through)| ask(&mut world, 0, after, through));
    assert_eq!(answers, ["unwritten", "written", "unwritten"]);
}

#[test]
fn a_replica_that_was_not_there_or_has_forgotten_vouches_for_nothing() {
    let (mut world, disks) = stocked();
    let before = world.epoch;
    world.commit_to_table([(1, Put(1))]);
    world.run_millis(50);
    world.rearrange(&[(0, &[0, 1, 2], &[3])]);
    world.run_millis(1_100);
    world.config.change_log_retention = Duration::from_millis(100);
    world.start(1, disks[1].open());
    world.run_millis(500);
    world.commit([(1, Put(1))]);
    let now = world.commit([(1, Put(2))]);
    assert_eq!([0, 1, 3].map(|node| ask(&mut world, node, before, now)), ["written", "TooOld", "TooOld"]);
}
