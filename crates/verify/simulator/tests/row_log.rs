//! What slots and backups need of the past outlasts moves and repairs.

use bytes::Bytes;
use protocol::row::{Cell, from_cells};
use protocol::{Epoch, Join, Key, KeyRange, NodeId, Role, TableId, Topology};
use simulator::{Cluster, Settings};
use std::time::Duration;
use transaction::{Database, Error, Isolation, LogQuery, Reading, Result, RowChange, Tables};

/// Pages end in the middle of epochs.
fn small_pages(settings: &mut Settings) {
    settings.storage.page_bytes = 1;
}

fn wait(cluster: &mut Cluster, seconds: u64) {
    cluster.block_on(cluster.clock().sleep(Duration::from_secs(seconds)));
}

/// Makes a slot and some epochs, small and large. Returns when the journals have let go of them.
fn slot_behind(cluster: &mut Cluster, database: &Database, name: &str) -> Epoch {
    let after = cluster.block_on(async {
        database.sleep(Duration::from_millis(100)).await;
        let after = database.create_slot(name, Bytes::new()).await.unwrap().unwrap();
        for rows in [1, 2000, 3, 700, 1, 40] {
            let transaction = database.begin(Isolation::Snapshot);
            transaction.snapshot().await.unwrap();
            for number in 0..rows as u16 {
                let key =
                    Key::new(number.wrapping_mul(37) as u8, TableId::FIRST_FOR_USERS, &number.to_be_bytes());
                transaction.put(key, from_cells([Cell::integer(rows), Cell::Bytes(&[7; 90])])).unwrap();
            }
            transaction.commit().await.unwrap();
        }
        after
    });
    wait(cluster, 130);
    after
}

fn read(cluster: &mut Cluster, database: &Database, after: Epoch) -> Result<Vec<(Epoch, Vec<RowChange>)>> {
    cluster.block_on(async {
        let mut reader = database.read_log(LogQuery { keys: KeyRange::all(), tables: Tables::All }, after);
        let (present, mut epochs) = (database.begin_internal().snapshot().await?, Vec::new());
        while reader.position() < present {
            epochs.extend(reader.next(present).await?.epochs);
        }
        Ok(epochs)
    })
}

fn move_all_to(cluster: &mut Cluster, heirs: Vec<NodeId>) {
    let edit = |topology: &mut Topology, edit: &dyn Fn(&mut protocol::RangeSpec)| {
        let mut pieces = topology.ranges.pieces().to_vec();
        pieces.iter_mut().filter(|(_, range)| range.replicas != heirs).for_each(|(_, range)| edit(range));
        topology.ranges = pieces.try_into().unwrap();
    };
    let join = |node: &NodeId| Join { node: *node, replaces: None };
    cluster.rearrange(|it| edit(it, &|range| range.joining = heirs.iter().map(join).collect()));
    wait(cluster, 10);
    cluster.rearrange(|it| edit(it, &|range| (range.replicas, range.joining) = (heirs.clone(), Vec::new())));
}

fn replace_all_disks(cluster: &mut Cluster) {
    cluster.topology().nodes_in(Role::Storage).for_each(|node| cluster.replace_disk(node));
}

#[test]
fn a_slot_outlasts_disks_that_are_replaced_as_soon_as_the_cluster_is_healthy() {
    let mut cluster = Cluster::start_adjusted(small_pages);
    let database = cluster.add_gateway();
    let after = slot_behind(&mut cluster, &database, "s");
    let log = read(&mut cluster, &database, after).unwrap();
    assert_eq!(log.len(), 6);
    replace_all_disks(&mut cluster);
    assert!(read(&mut cluster, &database, after) == Ok(log));
}

#[test]
fn the_log_of_a_range_that_moves_is_merged_into_that_of_its_new_replicas() {
    let mut cluster = Cluster::start_wide(small_pages);
    let database = cluster.add_gateway();
    let after = slot_behind(&mut cluster, &database, "s");
    let log = read(&mut cluster, &database, after).unwrap();
    let heirs = cluster.topology().ranges.pieces()[1].1.replicas.clone();
    move_all_to(&mut cluster, heirs);
    replace_all_disks(&mut cluster);
    assert!(read(&mut cluster, &database, after) == Ok(log));
}

#[test]
fn a_slot_that_is_lost_holds_up_no_repair_and_takes_no_other_slot_with_it() {
    let mut cluster = Cluster::start_adjusted(|it| it.storage.row_log_retention = Duration::from_secs(200));
    let database = cluster.add_gateway();
    let [old, new] = ["old", "new"].map(|name| slot_behind(&mut cluster, &database, name));
    let log = read(&mut cluster, &database, new).unwrap();
    replace_all_disks(&mut cluster);
    assert_eq!(read(&mut cluster, &database, old), Err(Error::HistoryLost));
    assert!(read(&mut cluster, &database, new) == Ok(log));
}

#[test]
fn replicas_that_have_often_failed_are_asked_again_after_one_try_of_each_dead_node() {
    let mut cluster = Cluster::start_wide(|_| ());
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let after = slot_behind(&mut cluster, &database, "s");
    let ranges = cluster.topology().ranges.pieces().to_vec();
    let (replicas, strangers) = (&ranges[1].1.replicas, &ranges[2].1.replicas);
    let mut reader = database.read_log(LogQuery { keys: ranges[1].0.clone(), tables: Tables::All }, after);

    // The other nodes say once that they have no log of these keys, and the replicas fail again and again.
    replicas.iter().for_each(|node| cluster.world.pause(*node, true));
    let until = clock.now() + Duration::from_secs(120);
    while clock.now() < until {
        assert_eq!(
            cluster.block_on(reader.next(after.next())).err(),
            Some(Error::Unavailable("the row log"))
        );
    }
    replicas.iter().for_each(|node| cluster.world.pause(*node, false));
    wait(&mut cluster, 10);

    // Under a new topology every node is worth asking again.
    strangers.iter().for_each(|node| cluster.world.pause(*node, true));
    cluster.rearrange(|topology| strangers.iter().for_each(|node| topology.drain(*node)));
    wait(&mut cluster, 1);
    let began = clock.now();
    while cluster.block_on(reader.next(after.next())).is_err() {
        assert!(clock.now() - began < Duration::from_secs(5), "the reader stands still");
    }
    assert!(clock.now() - began < Duration::from_secs(5), "the reader stood still");
}

#[test]
fn a_new_process_reads_a_snapshot_from_before_its_ranges_moved() {
    let mut cluster = Cluster::start_wide(|_| ());
    let (database, ranges) = (cluster.add_gateway(), cluster.topology().ranges.clone());
    slot_behind(&mut cluster, &database, "s");
    move_all_to(&mut cluster, ranges.pieces()[1].1.replicas.clone());
    let snapshot = cluster.block_on(database.begin_internal().snapshot()).unwrap();
    move_all_to(&mut cluster, ranges.pieces()[2].1.replicas.clone());
    let newcomer = cluster.add_gateway();
    let rows = cluster.block_on(async {
        newcomer.sleep(Duration::from_millis(100)).await;
        let transaction = newcomer.begin(Isolation::Snapshot);
        transaction.import_snapshot(snapshot).await?;
        transaction.get(&[Key::new(0, TableId::FIRST_FOR_USERS, &[0, 0])], Reading::Untracked).await
    });
    assert!(rows.unwrap()[0].is_some());
}
