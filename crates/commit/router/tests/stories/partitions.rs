//! Checkers' partitions and generations.

use crate::cluster::*;

/// How many partitions each checker has.
fn partitions(cluster: &Cluster) -> [usize; 2] {
    let topology = cluster.topology();
    CHECKERS.map(|checker| topology.checkers.values().flatten().filter(|owner| owner.node == checker).count())
}

#[test]
fn a_checker_that_restarts_keeps_its_partitions_in_a_new_generation() {
    let mut cluster = Cluster::start();
    let before = cluster.topology().generation;
    cluster.boot(CHECKERS[0]);
    assert!(cluster.run_until(|cluster| cluster.topology().generation != before) < 50);
    assert_eq!(partitions(&cluster), [2, 2]);
    assert_eq!(cluster.topology().generation.first_epoch(), cluster.topology().since);
}

#[test]
fn a_planned_change_of_partitions_waits_for_the_last_hand_over_and_a_fault_does_not() {
    let mut cluster = Cluster::start();
    let mut time_until_next_generation = |cause: &dyn Fn(&mut Cluster)| {
        let before = cluster.topology().generation;
        cause(&mut cluster);
        cluster.run_until(|cluster| cluster.topology().generation != before)
    };
    assert!(time_until_next_generation(&|cluster| cluster.boot(CHECKERS[0])) < 50);
    assert!(time_until_next_generation(&|cluster| cluster.boot(CHECKERS[1])) < 50);
    let drain = |cluster: &mut Cluster| {
        let mut next = protocol::Topology::clone(&cluster.topology());
        next.version += 1;
        next.nodes.get_mut(&CHECKERS[0]).unwrap().draining = true;
        cluster.propose(next);
    };
    assert!((390..450).contains(&time_until_next_generation(&drain)));
    assert_eq!(partitions(&cluster), [0, 4]);
}

#[test]
fn first_slots_that_keep_coming_do_not_put_off_a_change_of_partitions() {
    let mut cluster = Cluster::start();
    cluster.run_for(500);
    for database in 0..10 {
        let mut next = protocol::Topology::clone(&cluster.topology());
        let (id, after, state) = Default::default();
        let scope = Some(protocol::SlotScope { database, wants_all_tables: false });
        next.slots.insert(database.to_string(), protocol::Slot { id, after, scope, state });
        next.nodes.get_mut(&CHECKERS[0]).unwrap().draining = database >= 5;
        next.version += 1;
        cluster.propose(next);
        cluster.run_for(250);
    }
    assert_eq!(partitions(&cluster), [0, 4]);
}

#[test]
fn short_pauses_start_no_generation() {
    let mut cluster = Cluster::start();
    let before = cluster.topology().generation;
    for paused in [CHECKERS[0], SHARDS[0][0], cluster.leader(&SEQUENCERS)] {
        cluster.frozen.insert(paused);
        cluster.run_for(100);
        cluster.frozen.clear();
        cluster.run_for(50);
    }
    cluster.run_for(1000);
    assert_eq!(cluster.topology().generation, before);
}

#[test]
fn a_stalled_checker_loses_its_partitions_and_earns_them_back() {
    let mut cluster = Cluster::start();
    cluster.listener(CHECKERS[0]).polls = false;
    assert!((200..450).contains(&cluster.run_until(|cluster| partitions(cluster) == [0, 4])));
    cluster.listener(CHECKERS[0]).polls = true;
    assert!((2000..2500).contains(&cluster.run_until(|cluster| partitions(cluster) == [2, 2])));
}

/// Its machine can send and not receive, say.
#[test]
fn a_checker_whose_stream_never_starts_loses_its_partitions() {
    let mut cluster = Cluster::start();
    let mut streamless = subscriber::Subscriber::new(cluster.topology(), Default::default());
    streamless.offer_checker(7);
    cluster.listener(CHECKERS[0]).subscriber = streamless;
    cluster.run_for(500);
    let generation = cluster.topology().generation;
    cluster.run_for(5000);
    assert_eq!((partitions(&cluster), cluster.topology().generation), ([0, 4], generation));
}

#[test]
fn checkers_are_not_blamed_for_a_dead_shard_or_a_new_sequencer() {
    let mut cluster = Cluster::start();
    let before = cluster.topology().generation;
    for frozen in [SHARDS[0].to_vec(), vec![cluster.leader(&SEQUENCERS)]] {
        cluster.frozen.extend(frozen);
        cluster.run_for(2000);
        cluster.frozen.clear();
        cluster.run_for(1000);
    }
    assert_eq!(cluster.topology().generation, before);
}
