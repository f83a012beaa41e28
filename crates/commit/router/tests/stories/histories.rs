//! Machines that are put back with their memory. Two clusters that are treated alike stay alike, so one is an image of the other.

use crate::cluster::*;
use protocol::ClusterVersion;

/// Those whose slices have digests, which differ.
const VERSIONS: [ClusterVersion; 2] = [ClusterVersion::V9, ClusterVersion::NEWEST];

fn with_image() -> [Cluster; 2] {
    with_image_at(ClusterVersion::NEWEST)
}

fn with_image_at(version: ClusterVersion) -> [Cluster; 2] {
    [(); 2].map(|()| {
        let mut cluster = Cluster::at(version);
        cluster.sell_for(200);
        cluster.run_for(10);
        cluster
    })
}

fn has_alarm(cluster: &Cluster) -> bool {
    SEQUENCERS.iter().any(|replica| cluster.metric(*replica, "sequencer_history_lost") == 1)
}

#[test]
fn a_journal_that_fills_its_lost_positions_again_in_the_same_term_is_noticed() {
    for version in VERSIONS {
        for (lost_millis, later_millis) in [(0, 4), (0, 1000), (20, 8), (20, 24), (20, 1000)] {
            let [mut cluster, image] = with_image_at(version);
            cluster.sell_for(lost_millis);
            cluster.write(0, &[b"lost"]);
            cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"lost"));
            let streamed = cluster.listener(STORAGE[0]).keys.len();
            cluster.transplant(&JOURNALS[0], image);
            for _ in 0..later_millis / 4 {
                cluster.write(0, &[b"other"]);
                cluster.run_for(4);
            }
            cluster.run_for(3000);
            assert!(has_alarm(&cluster), "{lost_millis} ms were lost, and {later_millis} followed");
            assert_eq!(cluster.listener(STORAGE[0]).keys.len(), streamed);
        }
    }
}

#[test]
fn a_journal_that_is_put_back_at_no_loss_raises_no_alarm() {
    for version in VERSIONS {
        let [mut cluster, image] = with_image_at(version);
        cluster.run_for(20);
        cluster.transplant(&JOURNALS[0], image);
        cluster.sell_for(2000);
        assert!(!has_alarm(&cluster));
    }
}

#[test]
fn nor_does_a_leader_that_is_put_back_alone_and_hears_a_router_before_its_followers() {
    for version in VERSIONS {
        let [mut cluster, image] = with_image_at(version);
        cluster.sell_for(500);
        let leader = cluster.leader(&JOURNALS[0]);
        cluster.transplant(&[leader], image);
        cluster.severed.extend(JOURNALS[0].map(|follower| (follower, leader)));
        cluster.boot(SHARDS[0][1]);
        cluster.run_for(2000);
        assert!(!has_alarm(&cluster));
        cluster.write(0, &[b"later"]);
        cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"later"));
    }
}

#[test]
fn a_new_router_tells_two_histories_of_one_timeline_apart() {
    for version in VERSIONS {
        let [mut first, mut second] = with_image_at(version);
        first.write(0, &[b"lost"]);
        first.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"lost"));
        second.frozen.insert(STORAGE[0]);
        second.run_for(500);
        second.write(0, &[b"other"]);
        second.run_for(100);
        SHARDS.as_flattened().iter().for_each(|router| second.boot(*router));
        second.run_for(500);
        second.transplant(&STORAGE[..1], first);
        second.run_for(3000);
        assert!(!second.listener(STORAGE[0]).has(b"other"), "a store has rows of two histories");
        assert!(has_alarm(&second));
    }
}

#[test]
fn a_refilled_journal_is_noticed_after_all_routers_restart() {
    for version in VERSIONS {
        let [mut cluster, image] = with_image_at(version);
        cluster.write(0, &[b"lost"]);
        cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"lost"));
        cluster.frozen.extend(SHARDS.as_flattened());
        cluster.transplant(&JOURNALS[0], image);
        cluster.sell_for(20);
        SHARDS.as_flattened().iter().for_each(|router| cluster.boot(*router));
        cluster.frozen.clear();
        cluster.run_for(3000);
        assert!(has_alarm(&cluster));
    }
}

/// Journal 0 loses a commit, and takes others for `millis` while no router listens.
fn refilled_at(version: ClusterVersion, millis: u64, is_heard_by_sequencer: bool) -> Cluster {
    let [mut cluster, image] = with_image_at(version);
    cluster.write(0, &[b"lost"]);
    cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"lost"));
    cluster.frozen.extend(SHARDS.as_flattened());
    if !is_heard_by_sequencer {
        cluster.severed.extend(JOURNALS[0].iter().flat_map(|from| SEQUENCERS.map(|to| (*from, to))));
    }
    cluster.transplant(&JOURNALS[0], image);
    cluster.sell_for(millis);
    cluster
}

/// The sequencer's next leader knows only what its log has.
fn replace_routers_and_leader(cluster: &mut Cluster) {
    let leader = cluster.leader(&SEQUENCERS);
    cluster.frozen.insert(leader);
    cluster.run_for(600);
    SHARDS.as_flattened().iter().for_each(|router| cluster.boot(*router));
    cluster.frozen = [leader].into();
}

#[test]
fn the_sequencer_notices_a_refilled_journal_without_any_router() {
    for version in VERSIONS {
        let mut cluster = refilled_at(version, 20, true);
        cluster.run_for(1000);
        assert!(has_alarm(&cluster));
    }
}

/// By the time that the sequencer hears of the journal again, the reports have passed the lost position.
#[test]
fn a_refilled_journal_is_noticed_by_a_tail_alone() {
    for version in VERSIONS {
        let mut cluster = refilled_at(version, 200, false);
        cluster.severed.clear();
        cluster.run_for(200);
        assert!(!has_alarm(&cluster), "the sequencer has noticed without a tail");
        cluster.frozen.clear();
        cluster.run_for(3000);
        assert!(has_alarm(&cluster), "at version {version}");
    }
}

/// The routers that had the lost commit are frozen. The others never got its entry. They have its cut, unless that
/// is to come after the new entry, in the usual order.
fn refilled_behind_lagging_routers(version: ClusterVersion, is_cut_last: bool) -> Cluster {
    let [mut cluster, image] = with_image_at(version);
    let (witnesses, laggards) = (SHARDS.map(|shard| shard[0]), SHARDS.map(|shard| shard[1]));
    let sources = JOURNALS[0].iter().chain(&witnesses).chain(SEQUENCERS.iter().filter(|_| is_cut_last));
    cluster.severed.extend(sources.flat_map(|from| laggards.map(|to| (*from, to))));
    cluster.severed.extend(witnesses.map(|from| (from, STORAGE[1])));
    cluster.write(0, &[b"lost"]);
    cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"lost"));
    cluster.frozen.extend(witnesses);
    cluster.severed.extend(JOURNALS[0].iter().flat_map(|from| SEQUENCERS.map(|to| (*from, to))));
    cluster.transplant(&JOURNALS[0], image);
    for _ in 0..10 {
        cluster.write(0, &[b"other"]);
        cluster.run_for(4);
    }
    if is_cut_last {
        cluster.severed.retain(|(from, to)| !(JOURNALS[0].contains(from) && laggards.contains(to)));
        cluster.write(0, &[b"other"]);
        cluster.run_for(50);
    }
    cluster.severed.clear();
    cluster.run_for(3000);
    cluster
}

#[test]
fn a_refilled_journal_is_noticed_although_the_routers_missed_its_lost_entries() {
    for version in VERSIONS {
        assert!(has_alarm(&refilled_behind_lagging_routers(version, false)), "at version {version}");
    }
    assert!(has_alarm(&refilled_behind_lagging_routers(ClusterVersion::NEWEST, true)));
}

#[test]
fn a_lagging_router_streams_nothing_of_a_refilled_journal() {
    let differences = [false, true].map(|is_cut_last| {
        let mut cluster = refilled_behind_lagging_routers(ClusterVersion::NEWEST, is_cut_last);
        let [first, second] = [0, 1].map(|store| cluster.listener(STORAGE[store]).keys.clone());
        first.into_iter().zip(second).find(|(first, second)| first != second)
    });
    assert_eq!(differences, [None, None], "two stores were streamed different rows");
}

#[test]
fn a_refilled_journal_is_noticed_by_new_routers_under_a_new_leader() {
    for version in VERSIONS {
        for millis in [8, 200] {
            let mut cluster = refilled_at(version, millis, false);
            replace_routers_and_leader(&mut cluster);
            cluster.severed.clear();
            cluster.run_for(3000);
            assert!(has_alarm(&cluster), "refilled for {millis} ms");
        }
    }
}

/// The journal cannot show the sequencer its batches, so the digest that the routers were started with is the only proof.
#[test]
fn a_new_router_notices_a_refilled_journal_that_the_sequencer_cannot_hear() {
    for version in VERSIONS {
        let mut cluster = refilled_at(version, 200, false);
        SHARDS.as_flattened().iter().for_each(|router| cluster.boot(*router));
        cluster.frozen.clear();
        cluster.run_for(3000);
        assert!(has_alarm(&cluster));
    }
}

#[test]
fn a_sound_journal_raises_no_alarm_with_new_routers_under_a_new_leader() {
    for version in VERSIONS {
        let [mut cluster, _] = with_image_at(version);
        replace_routers_and_leader(&mut cluster);
        cluster.run_for(3000);
        cluster.write(0, &[b"later"]);
        cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"later"));
        assert!(!has_alarm(&cluster));
    }
}

/// All routers start afresh, so a store that has missed the lost commit can only be replayed it.
#[test]
fn nothing_of_a_refilled_journal_is_replayed() {
    let [mut cluster, image] = with_image();
    cluster.severed.extend(SHARDS.as_flattened().iter().map(|router| (*router, STORAGE[1])));
    cluster.write(0, &[b"lost"]);
    cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"lost"));
    cluster.frozen.extend(SHARDS.as_flattened());
    cluster.transplant(&JOURNALS[0], image);
    for _ in 0..10 {
        cluster.write(0, &[b"other"]);
        cluster.run_for(4);
    }
    SHARDS.as_flattened().iter().for_each(|router| cluster.boot(*router));
    (cluster.frozen, cluster.severed) = Default::default();
    cluster.run_for(3000);
    assert!(!cluster.listener(STORAGE[1]).has(b"other"), "two stores were streamed different rows");
    assert!(has_alarm(&cluster));
}

/// Its followers take nothing more from it, so the journal has lost nothing. But a router is sent what it appends.
#[test]
fn a_lagging_router_streams_nothing_of_a_leader_that_is_put_back_alone() {
    let [mut cluster, image] = with_image();
    let (leader, laggard) = (cluster.leader(&JOURNALS[0]), SHARDS[0][1]);
    let others = JOURNALS[0].iter().chain(&SEQUENCERS).chain(&SHARDS[0]).filter(|it| **it != leader);
    cluster.severed.extend(others.chain([&leader]).map(|from| (*from, laggard)));
    cluster.severed.insert((SHARDS[0][0], STORAGE[1]));
    cluster.write(0, &[b"true"]);
    cluster.run_until(|cluster| cluster.listener(STORAGE[0]).has(b"true"));
    cluster.transplant(&[leader], image);
    cluster.severed.extend(JOURNALS[0].iter().flat_map(|it| [(*it, leader), (leader, *it)]));
    cluster.severed.extend([(leader, SHARDS[0][0]), (SHARDS[0][0], leader)]);
    cluster.severed.remove(&(leader, laggard));
    cluster.write(0, &[b"other"]);
    cluster.run_for(5);
    cluster.severed.retain(|(_, to)| *to != laggard);
    cluster.run_until(|cluster| cluster.listener(STORAGE[1]).has(b"true"));
    assert!(!cluster.listener(STORAGE[1]).has(b"other") && !has_alarm(&cluster));
    assert!(cluster.metric(laggard, "router_contradictions_total") > 0, "it was never sent the other entry");
}
