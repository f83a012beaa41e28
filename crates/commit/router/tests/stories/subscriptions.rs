//! The ring, replay, trimming and throttling.

use crate::cluster::*;
use protocol::message::stream::Stride;
use protocol::{JournalId, RangeMap, Topology};

const MEMORY_BYTES: u64 = 1 << 20;

fn with_small_routers() -> Cluster {
    Cluster::with(router::Config { memory_bytes: MEMORY_BYTES, ..Default::default() })
}

fn wait_until_storage_agrees(cluster: &mut Cluster, sold: usize) {
    cluster.run_until(|cluster| STORAGE.iter().all(|node| cluster.listener(*node).keys.len() == sold));
    let [first, second, third] = STORAGE.map(|node| cluster.listener(node).keys.clone());
    assert!(first == second && second == third);
}

fn propose(cluster: &mut Cluster, change: impl FnOnce(&mut Topology)) -> bool {
    let mut topology = Topology::clone(&cluster.topology());
    topology.version += 1;
    change(&mut topology);
    let version = topology.version;
    cluster.propose(topology);
    cluster.run_for(20);
    cluster.topology().version == version
}

#[test]
fn a_laggard_falls_off_the_ring_and_is_replayed() {
    let mut cluster = with_small_routers();
    cluster.listener(STORAGE[0]).polls = false;
    cluster.sell_for(2000);
    assert!(cluster.metric(SHARDS[0][0], "router_ring_bytes") < MEMORY_BYTES / 3);
    assert!(cluster.listener(GATEWAY).subscriber.throttled().is_empty());
    cluster.listener(STORAGE[0]).polls = true;
    cluster.sell_for(200);
    wait_until_storage_agrees(&mut cluster, 2200);
    assert!(cluster.metric(SHARDS[0][0], "router_replay_chunks_total") > 0);
}

#[test]
fn a_subscriber_with_a_stride_hears_the_same_in_fewer_batches() {
    let mut cluster = Cluster::start();
    let set_stride = |cluster: &mut Cluster, stride| {
        let listener = cluster.listener(GATEWAY);
        listener.subscriber.set_stride(listener.subscription, stride);
        listener.batches = 0;
    };
    set_stride(&mut cluster, Stride(16));
    cluster.sell_for(640);
    let batches = cluster.listener(GATEWAY).batches;
    assert!((30..=2 * 41).contains(&batches), "{batches} batches from two shards in 40 strides");

    set_stride(&mut cluster, Stride::EVERY_CUT);
    cluster.sell_for(640);
    assert!(cluster.listener(GATEWAY).batches > 3 * batches);
    wait_until_storage_agrees(&mut cluster, 1280);
    let stored = cluster.listener(STORAGE[0]).keys.clone();
    cluster.run_until(|cluster| cluster.listener(GATEWAY).keys == stored);
}

#[test]
fn laggards_that_restart_together_share_one_replay() {
    let replayed_for = |restarted: &[_]| {
        let mut cluster = Cluster::start();
        cluster.frozen.insert(STORAGE[1]);
        cluster.sell_for(1000);
        SHARDS.as_flattened().iter().chain(restarted).for_each(|node| cluster.boot(*node));
        cluster.run_for(1000);
        assert_eq!(cluster.listener(STORAGE[0]).keys.len(), 1000);
        cluster.metric(SHARDS[0][0], "router_replay_bytes_total")
    };
    assert_eq!(replayed_for(&[STORAGE[0]]), replayed_for(&[STORAGE[0], STORAGE[2]]));
}

#[test]
fn a_laggard_that_is_a_little_ahead_of_another_waits_for_it() {
    let replayed_for = |laggards: &[_]| {
        let mut cluster = Cluster::with(router::Config {
            memory_bytes: 64 << 10,
            chunk_entries: 20,
            replay_bytes_per_second: 500_000,
            ..Default::default()
        });
        for laggard in laggards {
            cluster.frozen.insert(*laggard);
            cluster.sell_for(200 / laggards.len() as u64);
        }
        cluster.sell_for(800);
        SHARDS.as_flattened().iter().for_each(|node| cluster.boot(*node));
        cluster.frozen.clear();
        wait_until_storage_agrees(&mut cluster, 1000);
        SHARDS[0].iter().map(|router| cluster.metric(*router, "router_replay_bytes_total")).sum::<u64>()
    };
    let (alone, both) = (replayed_for(&[STORAGE[0]]), replayed_for(&[STORAGE[0], STORAGE[2]]));
    assert!(both < alone * 5 / 4, "{both} bytes for two, and {alone} for one");
}

#[test]
fn a_laggard_catches_up_with_writes_that_outrun_the_quota_for_replays() {
    let mut cluster = Cluster::with(router::Config {
        memory_bytes: MEMORY_BYTES,
        replay_bytes_per_second: 10_000,
        ..Default::default()
    });
    cluster.frozen.insert(STORAGE[0]);
    cluster.sell_for(1000);
    cluster.frozen.clear();
    cluster.sell_for(1500);
    let sold = cluster.listener(STORAGE[0]).keys.len();
    assert!(sold > 2450, "it has {sold} of 2500");
}

#[test]
fn two_laggards_in_two_large_epochs_do_not_evict_each_other() {
    let mut cluster = with_small_routers();
    let keys: Vec<_> = (0..2000u16).map(u16::to_be_bytes).collect();
    for (laggard, keys, pause) in [(STORAGE[0], &keys[..1000], 2000), (STORAGE[2], &keys[1000..], 200)] {
        cluster.frozen.insert(laggard);
        cluster.write(0, &keys.iter().map(|key| &key[..]).collect::<Vec<_>>());
        cluster.run_for(pause);
    }
    SHARDS.as_flattened().iter().for_each(|node| cluster.boot(*node));
    cluster.frozen.clear();
    wait_until_storage_agrees(&mut cluster, 2000);
    let replayed: u64 = SHARDS[0].iter().map(|it| cluster.metric(*it, "router_replay_bytes_total")).sum();
    assert!(replayed < 5 * 1_100_000, "{replayed} bytes for two epochs of 1.1 MB");
}

#[test]
fn a_dead_subscriber_does_not_stop_trimming_and_is_told_so() {
    let mut cluster = with_small_routers();
    cluster.frozen.insert(STORAGE[0]);
    cluster.sell_for(1000);
    let log_bytes = cluster.metric(JOURNALS[0][0], "journal_log_bytes");
    cluster.run_for(15_000);
    assert!(cluster.metric(JOURNALS[0][0], "journal_log_bytes") < log_bytes / 10);
    cluster.frozen.clear();
    cluster.run_until(|cluster| cluster.listener(STORAGE[0]).trimmed);
}

#[test]
fn with_two_replicas_behind_commits_are_throttled_and_nothing_is_trimmed() {
    let mut cluster = with_small_routers();
    STORAGE[..2].iter().for_each(|node| cluster.listener(*node).polls = false);
    cluster.sell_for(1000);
    cluster.run_for(15_000);
    assert!(!cluster.listener(GATEWAY).subscriber.throttled().is_empty());
    STORAGE[..2].iter().for_each(|node| cluster.listener(*node).polls = true);
    wait_until_storage_agrees(&mut cluster, 1000);
    cluster.run_until(|cluster| cluster.listener(GATEWAY).subscriber.throttled().is_empty());
}

#[test]
fn with_two_replicas_away_nothing_is_trimmed_and_with_three_commits_are_throttled() {
    let mut cluster = with_small_routers();
    cluster.frozen.extend(&STORAGE[..2]);
    cluster.sell_for(1000);
    cluster.run_for(15_000);
    assert!(cluster.listener(GATEWAY).subscriber.throttled().is_empty());
    cluster.frozen.insert(STORAGE[2]);
    cluster.run_for(3_000);
    assert!(!cluster.listener(GATEWAY).subscriber.throttled().is_empty());
    cluster.frozen.clear();
    wait_until_storage_agrees(&mut cluster, 1000);
    cluster.run_until(|cluster| cluster.listener(GATEWAY).subscriber.throttled().is_empty());
}

#[test]
fn a_frozen_router_costs_its_subscribers_little_and_gets_them_back() {
    let mut cluster = Cluster::start();
    cluster.sell_for(200);
    cluster.frozen.insert(SHARDS[0][0]);
    cluster.write(0, &[b"during"]);
    assert!(cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"during")) < 15);
    cluster.sell_for(5000);
    cluster.frozen.clear();
    cluster.sell_for(1000);
    let sessions = |cluster: &Cluster| SHARDS[0].map(|router| cluster.metric(router, "router_sessions"));
    for _ in 0..500 {
        cluster.sell_for(2);
        assert_eq!(sessions(&cluster), [4, 2]);
    }
    wait_until_storage_agrees(&mut cluster, 7201);
}

#[test]
fn snapshots_go_around_a_shard_whose_routers_are_both_slow() {
    let mut cluster = Cluster::start();
    cluster.slow.extend(SHARDS[0].map(|router| (router, 6)));
    cluster.slow.extend(SHARDS[1].map(|router| (router, 1)));
    let mut unanswered = 0;
    for _ in 0..2000 {
        let listener = cluster.listener(GATEWAY);
        unanswered = listener.subscriber.request_snapshot() - listener.snapshot.unwrap_or_default().0;
        cluster.run_for(1);
    }
    assert!(unanswered < 6, "{unanswered} tickets wait, one for each millisecond");
}

#[test]
fn an_epoch_larger_than_the_ring_is_sent_in_parts_and_resumed_at_the_peer() {
    let mut cluster = with_small_routers();
    let keys: Vec<_> = (0..2000u16).map(u16::to_be_bytes).collect();
    cluster.write(0, &keys.iter().map(|key| &key[..]).collect::<Vec<_>>());
    cluster.run_until(|cluster| cluster.metric(SHARDS[0][0], "router_sent_bytes_total") > MEMORY_BYTES);
    cluster.frozen.insert(SHARDS[0][0]);
    cluster.sell_for(20);
    wait_until_storage_agrees(&mut cluster, 2020);
    let sent_bytes: u64 =
        SHARDS[0].iter().map(|router| cluster.metric(*router, "router_sent_bytes_total")).sum();
    assert!(sent_bytes < 6 * 2_200_000, "{sent_bytes} bytes for six subscribers");
    assert_eq!(cluster.metric(SHARDS[0][1], "router_replay_chunks_total"), 0);
}

#[test]
fn lost_messages_leave_no_gap() {
    let mut cluster = Cluster::start();
    let router = SHARDS[0][0];
    for from in [cluster.leader(&SEQUENCERS), cluster.leader(&JOURNALS[0])] {
        cluster.severed.extend([(from, router), (router, STORAGE[0]), (SHARDS[0][1], STORAGE[0])]);
        cluster.sell_for(100);
        cluster.severed.clear();
        cluster.sell_for(100);
    }
    wait_until_storage_agrees(&mut cluster, 400);
    assert_eq!(cluster.metric(router, "router_restarts_total"), 0);
}

#[test]
fn a_router_that_lost_a_window_of_slices_can_still_serve_alone() {
    let mut cluster = with_small_routers();
    let [router, peer] = SHARDS[0];
    cluster.sell_for(20);
    cluster.severed.extend(JOURNALS.iter().flatten().map(|replica| (*replica, router)));
    let keys: Vec<_> = (0..200u16).map(u16::to_be_bytes).collect();
    cluster.write(0, &keys.iter().map(|key| &key[..]).collect::<Vec<_>>());
    cluster.run_for(50);
    cluster.severed.clear();
    cluster.run_for(2000);
    cluster.frozen.insert(peer);
    cluster.write(0, &[b"alone"]);
    cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"alone"));
}

#[test]
fn shards_are_redrawn_in_mid_stream_and_a_stale_seed_still_finds_them() {
    let mut cluster = Cluster::start();
    cluster.frozen.insert(STORAGE[1]);
    cluster.sell_for(100);
    assert!(propose(&mut cluster, |topology| topology.shards = RangeMap::even(vec![SHARDS[1].to_vec()])));
    cluster.frozen = SHARDS[0].into();
    cluster.boot(STORAGE[2]);
    cluster.sell_for(100);
    wait_until_storage_agrees(&mut cluster, 200);
    let version = cluster.topology().version;
    assert_eq!(cluster.listener(STORAGE[2]).subscriber.topology().version, version);
}

#[test]
fn a_journal_can_go_only_once_it_is_closed_and_trimmed() {
    let mut cluster = Cluster::start();
    cluster.sell_for(100);
    let remove = |topology: &mut Topology| _ = topology.journals.remove(&JournalId(1));
    assert!(!propose(&mut cluster, remove));
    assert!(propose(&mut cluster, |topology| topology.journals.get_mut(&JournalId(1)).unwrap().open = false));
    assert!(!propose(&mut cluster, remove));
    cluster.write(1, &[b"too late"]);
    cluster.run_for(10_000);
    assert!(propose(&mut cluster, remove));
    cluster.write(0, &[b"after"]);
    wait_until_storage_agrees(&mut cluster, 101);
}

#[test]
fn a_laggard_catches_up_though_every_answer_comes_after_its_timeout_has_run_out() {
    for round_trip in [300, 900] {
        let mut cluster = Cluster::start();
        cluster.frozen.insert(STORAGE[0]);
        cluster.sell_for(100);
        cluster.frozen.clear();
        cluster.slow.insert(STORAGE[0], round_trip);
        wait_until_storage_agrees(&mut cluster, 100);
    }
}
