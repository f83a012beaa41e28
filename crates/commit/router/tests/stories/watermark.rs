//! Cuts, verdicts and snapshots.

use crate::cluster::*;
use protocol::{Epoch, Generation};

#[test]
fn an_entry_that_spans_shards_arrives_in_one_epoch() {
    let mut cluster = Cluster::start();
    cluster.write(0, &[b"a", b"\xf0"]);
    assert!(cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"a")) < 5);
    let keys = &cluster.listener(STORAGE[0]).keys;
    assert_eq!((keys.len(), keys[0].0), (2, keys[1].0));
}

#[test]
fn an_entry_that_is_late_or_of_another_generation_is_void() {
    let mut cluster = Cluster::start();
    let (mut late, mut stale) = (cluster.entry(&[b"late"]), cluster.entry(&[b"stale"]));
    late.deadline = Epoch(cluster.epoch().0 + 1);
    stale.generation = Generation(1);
    cluster.append(0, late);
    cluster.append(0, stale);
    cluster.write(0, &[b"good"]);
    cluster.run_for(200);
    assert_eq!(cluster.listener(STORAGE[0]).keys.len(), 1);
    assert!(cluster.listener(STORAGE[0]).has(b"good"));
}

#[test]
fn what_a_frozen_journal_holds_lands_in_a_later_epoch() {
    let mut cluster = Cluster::start();
    cluster.write(0, &[b"first"]);
    cluster.frozen.extend(JOURNALS[0]);
    cluster.write(1, &[b"second"]);
    assert!(cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"second")) < 5);
    cluster.run_for(500);
    assert!(!cluster.listener(STORAGE[0]).has(b"first"));
    cluster.frozen.clear();
    cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"first"));
}

#[test]
fn no_cut_covers_what_a_shard_cannot_get() {
    let mut cluster = Cluster::start();
    for replica in JOURNALS[0] {
        cluster.severed.extend(SHARDS[1].map(|router| (replica, router)));
    }
    cluster.write(0, &[b"stuck", b"\xf0"]);
    cluster.run_for(50);
    cluster.write(1, &[b"free"]);
    assert!(cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"free")) < 5);
    assert!(!cluster.listener(STORAGE[0]).has(b"stuck"));
}

#[test]
fn a_router_gets_from_its_peer_what_the_journal_never_sent_it() {
    let mut cluster = Cluster::start();
    cluster.severed.extend(JOURNALS[0].map(|replica| (replica, SHARDS[0][0])));
    cluster.severed.insert((SHARDS[0][1], STORAGE[0]));
    cluster.write(0, &[b"a"]);
    assert!(cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"a")) < 15);
    assert_eq!(cluster.metric(SHARDS[0][0], "router_repairs_total"), 1);
}

#[test]
fn a_pause_of_the_sequencer_voids_nothing() {
    let mut cluster = Cluster::start();
    cluster.sell_for(20);
    let mut entry = cluster.entry(&[b"patient"]);
    entry.deadline = Epoch(cluster.epoch().0 + 40);
    cluster.append(0, entry);
    cluster.frozen.insert(cluster.leader(&SEQUENCERS));
    cluster.run_for(100);
    cluster.frozen.clear();
    cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"patient"));
}

#[test]
fn a_deposed_sequencer_hands_out_no_stale_snapshot() {
    let mut cluster = Cluster::start();
    let deposed = cluster.leader(&SEQUENCERS);
    // The gateway's own router goes on believing in the old leader.
    for other in SEQUENCERS.into_iter().filter(|node| *node != deposed) {
        cluster.severed.extend([(deposed, other), (other, deposed), (other, SHARDS[0][0])]);
    }
    cluster.frozen.insert(deposed);
    cluster.run_for(1000);
    cluster.write(0, &[b"acknowledged"]);
    cluster.run_until(|cluster| cluster.listener(STORAGE[1]).has(b"acknowledged"));
    let committed = cluster.listener(STORAGE[1]).keys[0].0;
    cluster.frozen.clear();
    cluster.listener(GATEWAY).subscriber.request_snapshot();
    cluster.run_until(|cluster| cluster.listener(GATEWAY).snapshot.is_some());
    assert!(cluster.listener(GATEWAY).snapshot.unwrap().1 >= committed);
}

#[test]
fn snapshots_go_on_while_the_sequencers_leader_is_paused_between_cuts() {
    let mut cluster = Cluster::start();
    cluster.write(0, &[b"acknowledged"]);
    cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"acknowledged"));
    cluster.frozen.insert(cluster.leader(&SEQUENCERS));
    let ticket = cluster.listener(GATEWAY).subscriber.request_snapshot();
    assert!(cluster.run_until(|cluster| cluster.listener(GATEWAY).snapshot.is_some()) < 3);
    let committed = cluster.listener(STORAGE[0]).keys[0].0;
    assert_eq!(cluster.listener(GATEWAY).snapshot, Some((ticket, committed)));
}

#[test]
fn snapshots_go_on_at_whatever_moment_the_sequencers_leader_is_paused() {
    for steps in 0..20 {
        let mut cluster = Cluster::start();
        cluster.sell_for(20);
        cluster.write(0, &[b"in flight"]);
        let mut waited = 0..steps;
        cluster.run_until(|_| waited.next().is_none());
        cluster.frozen.insert(cluster.leader(&SEQUENCERS));
        cluster.run_for(2);
        let streamed = cluster.listener(STORAGE[0]).through;
        cluster.listener(GATEWAY).subscriber.request_snapshot();
        assert!(cluster.run_until(|cluster| cluster.listener(GATEWAY).snapshot.is_some()) < 3);
        assert!(cluster.listener(GATEWAY).snapshot.unwrap().1 >= streamed);
    }
}

#[test]
fn snapshots_go_on_whichever_messages_about_a_paused_leaders_last_cut_were_lost() {
    for (steps, losses) in (0..16).flat_map(|steps| (0..3).map(move |losses| (steps, losses))) {
        let mut cluster = Cluster::start();
        let leader = cluster.leader(&SEQUENCERS);
        let followers = Vec::from_iter(SEQUENCERS.into_iter().filter(|replica| *replica != leader));
        let (one, other) = (followers[0], followers[1]);
        let links = [(leader, one), (one, other), (other, one)];
        cluster.severed.extend([&links[..1], &links[1..], &links][losses]);
        cluster.write(0, &[b"in flight"]);
        let mut waited = 0..steps;
        cluster.run_until(|_| waited.next().is_none());
        cluster.frozen.insert(leader);
        cluster.run_for(2);
        cluster.severed.clear();
        let streamed = cluster.listener(STORAGE[0]).through;
        cluster.listener(GATEWAY).subscriber.request_snapshot();
        let millis = cluster.run_until(|cluster| cluster.listener(GATEWAY).snapshot.is_some());
        assert!(millis < 60, "{millis} ms, paused after {steps} steps with losses {losses}");
        assert!(cluster.listener(GATEWAY).snapshot.unwrap().1 >= streamed);
    }
}

/// The changes add a learner, make it a voter, and remove the leaver.
#[test]
fn snapshots_go_on_if_the_leader_is_paused_while_it_changes_the_voters() {
    for (changes, steps) in (1..=3).flat_map(|changes| (0..5).map(move |steps| (changes, steps))) {
        for losses in 0..4 {
            let mut cluster = Cluster::start();
            let leader = cluster.leader(&SEQUENCERS);
            let followers = Vec::from_iter(SEQUENCERS.into_iter().filter(|replica| *replica != leader));
            let heir = cluster.replace_sequencer(followers[0]);
            cluster.run_until(|cluster| {
                cluster.write(0, &[b"in flight"]);
                cluster.metric(leader, "raft_member_changes_total") == changes
            });
            cluster.severed.extend([followers[0], followers[1], heir].get(losses).map(|to| (leader, *to)));
            let mut waited = 0..steps;
            cluster.run_until(|_| waited.next().is_none());
            cluster.frozen.insert(leader);
            cluster.run_for(2);
            cluster.severed.clear();
            let streamed = cluster.listener(STORAGE[0]).through;
            cluster.listener(GATEWAY).subscriber.request_snapshot();
            let millis = cluster.run_until(|cluster| cluster.listener(GATEWAY).snapshot.is_some());
            assert!(
                millis < 100,
                "{millis} ms, paused {steps} steps after change {changes} with losses {losses}"
            );
            assert!(cluster.listener(GATEWAY).snapshot.unwrap().1 >= streamed);
        }
    }
}

#[test]
fn a_gateway_whose_only_router_is_cut_off_from_the_sequencers_leader_is_still_served() {
    let mut cluster = Cluster::start();
    let leader = cluster.leader(&SEQUENCERS);
    for [near, far] in SHARDS {
        cluster.severed.extend([(near, leader), (leader, near), (far, GATEWAY), (GATEWAY, far)]);
    }
    cluster.sell_for(500);
    let committed = cluster.listener(STORAGE[1]).through;
    cluster.listener(GATEWAY).subscriber.request_snapshot();
    cluster.sell_for(100);
    let gateway = cluster.listener(GATEWAY);
    assert!((committed..=gateway.through).contains(&gateway.snapshot.unwrap().1));
}

#[test]
fn commits_go_on_when_one_router_cannot_reach_the_journal_and_the_other_cannot_reach_the_sequencer() {
    let mut cluster = Cluster::start();
    for (leader, router) in
        [cluster.leader(&JOURNALS[0]), cluster.leader(&SEQUENCERS)].into_iter().zip(SHARDS[0])
    {
        cluster.severed.extend([(leader, router), (router, leader)]);
    }
    cluster.run_for(400);
    cluster.write(0, &[b"a"]);
    assert!(cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"a")) < 50);
}

#[test]
fn a_ticket_never_joins_a_request_in_flight() {
    let mut cluster = Cluster::start();
    let first = cluster.listener(GATEWAY).subscriber.request_snapshot();
    let start = cluster.now;
    cluster.run_until(|cluster| cluster.now > start);
    let second = cluster.listener(GATEWAY).subscriber.request_snapshot();
    for ticket in [first, second] {
        let before = cluster.listener(GATEWAY).snapshot;
        cluster.run_until(|cluster| cluster.listener(GATEWAY).snapshot != before);
        assert_eq!(cluster.listener(GATEWAY).snapshot.unwrap().0, ticket);
    }
}
