//! Under load, batches, cuts and snapshots are shared and few. Nobody who would be slowed by that waits for them.

use futures_util::FutureExt;
use protocol::message::cut::{FromSequencer, ToSequencer};
use protocol::message::stream::{FromRouter, ToRouter};
use protocol::row::{self, Columns};
use protocol::{ClusterVersion, HashSet, Key, Message, NodeId, NodeSpec, Role, TableId};
use simulator::{Cluster, Dice, Settings};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;
use transaction::{Cadence, Database, Isolation, SingleRead};

const MILLISECOND: Duration = Duration::from_millis(1);

/// The connections of one gateway.
#[derive(Clone, Copy)]
struct Crowd {
    clients: u64,
    /// The mean pause after each transaction.
    thinking: Duration,
    writes: bool,
}

async fn transact(database: &Database, cadence: &Cadence, number: u64, writes: bool) {
    let key = Key::new(number as u8, TableId::FIRST_FOR_SQL, &number.to_be_bytes());
    database.note_begin(cadence);
    let transaction = database.begin(Isolation::Snapshot);
    transaction.get(std::slice::from_ref(&key), Columns::ALL).await.unwrap();
    if writes {
        transaction.put(key, row::from_cells([row::Cell::integer(1)])).unwrap();
        database.note_commit(cadence);
        transaction.commit().await.unwrap();
    }
}

/// Gives each gateway its crowd, and lets them settle. Returns the count of their transactions.
fn admit(cluster: &mut Cluster, crowds: &[Crowd]) -> Rc<Cell<u64>> {
    let done = Rc::new(Cell::new(0));
    for (gateway, &crowd) in (0..).zip(crowds) {
        let client = |database: Database, number: u64, done: Rc<Cell<u64>>| async move {
            let (cadence, mut dice) = (Cadence::default(), Dice::new(gateway << 32 | number));
            loop {
                database.sleep(dice.between(Duration::ZERO..=2 * crowd.thinking)).await;
                transact(&database, &cadence, dice.between(0..=u64::MAX), crowd.writes).await;
                done.set(done.get() + 1);
            }
        };
        cluster.add_thread(&format!("gateway{gateway}"), |database| {
            (0..crowd.clients).map(|it| client(database.clone(), it, done.clone()).boxed_local()).collect()
        });
    }
    pass(cluster, 600);
    done.set(0);
    done
}

fn pass(cluster: &mut Cluster, millis: u32) {
    cluster.block_on(cluster.clock().sleep(millis * MILLISECOND));
}

/// The most packets that one node in `role` sends and gets in the next half second, doubled. Only those with a message
/// that is `counted` count, and what one node sends another in one turn is one packet.
fn packets_a_second(cluster: &mut Cluster, role: Role, counted: fn(&Message) -> bool) -> usize {
    let (packets, clock) = (Rc::new(RefCell::new(HashSet::default())), cluster.clock());
    let record = packets.clone();
    let mut oracle = std::mem::replace(&mut cluster.world.wiretap, Box::new(|_, _, _| {}));
    cluster.world.wiretap = Box::new(move |from, to, message| {
        oracle(from, to, message);
        record.borrow_mut().extend(counted(message).then(|| ([from, to], clock.now())));
    });
    pass(cluster, 500);
    let (topology, mut counts) = (cluster.topology(), BTreeMap::<NodeId, BTreeMap<_, usize>>::new());
    let role_of = |node| topology.nodes.get(&node).map_or(Role::Gateway, |spec| spec.role);
    for ([from, to], _) in packets.take() {
        *counts.entry(from).or_default().entry(("to", role_of(to))).or_default() += 2;
        *counts.entry(to).or_default().entry(("from", role_of(from))).or_default() += 2;
    }
    counts.retain(|node, _| role_of(*node) == role);
    counts.iter().for_each(|(node, counts)| println!("{role} {node}: {counts:?}"));
    counts.values().map(|counts| counts.values().sum()).max().unwrap_or(0)
}

fn without_beat(settings: &mut Settings) {
    settings.gateway.most_patience = Duration::ZERO;
}

#[test]
fn a_crowd_shares_batches_cuts_and_snapshots() {
    let packets = |adjust: fn(&mut Settings)| {
        let mut cluster = Cluster::start_with_gateways(3, 3, adjust);
        admit(&mut cluster, &[Crowd { clients: 200, thinking: 100 * MILLISECOND, writes: true }; 3]);
        [Role::Journal, Role::Sequencer, Role::Router]
            .map(|role| packets_a_second(&mut cluster, role, |_| true))
    };
    let (paced, unpaced) = (packets(|_| {}), packets(without_beat));
    println!("packets of a journal, the sequencer and a router: {paced:?}, and {unpaced:?} without a beat");
    assert!(paced.iter().zip(unpaced).all(|(paced, unpaced)| 2 * paced < unpaced));
}

#[test]
fn a_lone_client_never_waits_however_patient_it_seems() {
    let transactions = |adjust: fn(&mut Settings)| {
        let mut cluster = Cluster::start_with_gateways(3, 3, adjust);
        let done = admit(&mut cluster, &[Crowd { clients: 1, thinking: Duration::ZERO, writes: true }]);
        pass(&mut cluster, 3000);
        done.get()
    };
    let patient = transactions(|settings| settings.gateway.least_patience = 4 * MILLISECOND);
    let unpaced = transactions(without_beat);
    assert!(unpaced > 230 && 100 * patient >= 98 * unpaced, "{patient} transactions in place of {unpaced}");
}

#[test]
fn the_sequencer_of_sixty_gateways_has_few_enough_packets() {
    let mut cluster = Cluster::start_with_gateways(60, 24, |_| {});
    let buyers = [Crowd { clients: 60, thinking: 50 * MILLISECOND, writes: true }; 24];
    let readers = [Crowd { clients: 30, thinking: 20 * MILLISECOND, writes: false }; 36];
    admit(&mut cluster, &[&buyers[..], &readers].concat());
    // The journals' reports go through switches, which merge them.
    let is_direct = |it: &Message| {
        !matches!(it, Message::ToSequencer(ToSequencer::Committed { .. } | ToSequencer::Digests(..)))
    };
    let packets = packets_a_second(&mut cluster, Role::Sequencer, is_direct);
    assert!(packets < 33_000, "{packets} packets");
}

/// Every pair of a sender and a receiver between which a message that is `counted` passes in the next 200 ms, with how often.
fn links(cluster: &mut Cluster, counted: fn(&Message) -> bool) -> BTreeMap<[NodeId; 2], usize> {
    let links = Rc::new(RefCell::new(BTreeMap::new()));
    let (record, mut oracle) =
        (links.clone(), std::mem::replace(&mut cluster.world.wiretap, Box::new(|_, _, _| {})));
    cluster.world.wiretap = Box::new(move |from, to, message| {
        oracle(from, to, message);
        if counted(message) {
            *record.borrow_mut().entry([from, to]).or_insert(0) += 1;
        }
    });
    pass(cluster, 200);
    links.take()
}

#[test]
fn routers_serve_the_writers_for_whom_the_sequencer_has_no_room() {
    let mut cluster = Cluster::start_with_gateways(70, 6, |_| {});
    let done = admit(&mut cluster, &[Crowd { clients: 2, thinking: 20 * MILLISECOND, writes: true }; 70]);
    let cuts = links(&mut cluster, |it| matches!(it, Message::FromSequencer(FromSequencer::Cut(_))));
    let topology = cluster.topology();
    let is = |role, node| topology.nodes.get(node).is_some_and(|spec| spec.role == role);
    let mut served = BTreeMap::<_, HashSet<_>>::new();
    for [from, to] in cuts.keys().filter(|[_, to]| is(Role::Gateway, to)) {
        served.entry(*from).or_default().insert(*to);
    }
    assert!(served.iter().all(|(from, all)| is(Role::Router, from) || all.len() <= 48), "{served:?}");
    assert_eq!(HashSet::from_iter(served.into_values().flatten()).len(), 70);
    assert!(done.get() > 400, "{} commits", done.get());
}

/// Starts `readers` of the first range on one machine, and a `writer` of it on the same or another. No reader may
/// miss a commit. Returns the longest read since it was last taken.
fn read_beside_a_writer(cluster: &mut Cluster, readers: &str, writer: &str) -> Rc<Cell<Duration>> {
    let key = |number: u64| Key::new(0, TableId::FIRST_FOR_SQL, &number.to_be_bytes());
    let (acknowledged, longest) = (Rc::new(Cell::new(0u64)), Rc::new(Cell::new(Duration::ZERO)));
    let write = |database: Database, acknowledged: Rc<Cell<u64>>| async move {
        for number in 1.. {
            let transaction = database.begin(Isolation::Snapshot);
            transaction.get(&[key(0), key(number)], Columns::ALL).await.unwrap();
            transaction.put(key(number), row::from_cells([row::Cell::integer(1)])).unwrap();
            transaction.commit().await.unwrap();
            acknowledged.set(number);
        }
    };
    let read = |database: Database, acknowledged: Rc<Cell<u64>>, longest: Rc<Cell<Duration>>, seed| async move {
        let mut dice = Dice::new(seed);
        loop {
            database.sleep(dice.between(Duration::ZERO..=10 * MILLISECOND)).await;
            let Some(schema) = database.newest_schema_version() else { continue };
            let (began, number) = (database.now(), acknowledged.get());
            let rows = SingleRead::new(&database, schema, Duration::ZERO)
                .look_up(&[key(number), key(1 << 40 | seed)])
                .await;
            assert_eq!(rows.unwrap()[0].is_some(), number > 0, "commit {number} is missed");
            longest.set(longest.get().max(database.now() - began));
        }
    };
    cluster.add_thread(writer, |it| vec![write(it.clone(), acknowledged.clone()).boxed_local()]);
    cluster.add_thread(readers, |it| {
        (0..20)
            .map(|seed| read(it.clone(), acknowledged.clone(), longest.clone(), seed).boxed_local())
            .collect()
    });
    pass(cluster, 500);
    longest
}

#[test]
fn readers_and_writers_of_one_gateway_read_different_replicas() {
    let mut cluster = Cluster::start_with_gateways(12, 3, |_| {});
    read_beside_a_writer(&mut cluster, "gateway10", "gateway10");
    let mut lookups = links(&mut cluster, |it| it.read().is_some());
    // The rest are probes.
    lookups.retain(|_, count| *count > 4);
    let replicas = cluster.topology().ranges.get(&[0]).1.replicas.clone();
    assert_eq!(Vec::from_iter(lookups.keys().map(|[_, to]| *to)), [replicas[0], replicas[2]], "{lookups:?}");
}

#[test]
fn readers_get_fresh_snapshots_from_a_relay_and_outlast_it_and_their_replica() {
    let mut cluster = Cluster::start_with_gateways(12, 3, |_| {});
    let longest = read_beside_a_writer(&mut cluster, "gateway10", "gateway0");
    let topology = cluster.topology();
    let proxy = topology.nodes_in(Role::Gateway).nth(10).unwrap();
    let is_request = |it: &Message| {
        matches!(
            it,
            Message::ToRouter(ToRouter::GetSnapshot { .. })
                | Message::ToSequencer(ToSequencer::GetSnapshot { .. })
        )
    };
    let mut asked = links(&mut cluster, is_request);
    asked.retain(|[from, _], _| *from == proxy);
    assert!(asked.keys().all(|[_, to]| topology.nodes[to].role == Role::Router), "{asked:?}");
    let ([_, relay], requests) = asked.into_iter().max_by_key(|(_, count)| *count).unwrap();
    assert!((50..=100).contains(&requests), "{requests} requests in 100 cycles");
    for lost in [relay, topology.ranges.get(&[0]).1.replicas[2]] {
        longest.take();
        cluster.world.kill(lost, false);
        pass(&mut cluster, 500);
        assert!(longest.take() < 100 * MILLISECOND);
        pass(&mut cluster, 500);
        assert!(
            (MILLISECOND..20 * MILLISECOND).contains(&longest.get()),
            "{:?} without {lost}",
            longest.get()
        );
    }
}

#[test]
fn readers_get_fresh_snapshots_from_the_spares_while_those_die_or_become_voters() {
    let mut cluster = Cluster::start_with_gateways(12, 3, |_| {});
    let mut spares = Vec::new();
    cluster.rearrange(|topology| {
        let spare = |number| NodeSpec::new(Role::Sequencer, "", format!("spare{number}"));
        spares.extend((0..4).map(|number| topology.add_node(spare(number))));
    });
    // A simulated proxy that hears no cuts keeps the topology with which it has started.
    let proxy = cluster.topology().nodes_in(Role::Gateway).nth(10).unwrap();
    spares.iter().chain([&proxy]).for_each(|node| cluster.restart_node(*node));
    let longest = read_beside_a_writer(&mut cluster, "gateway10", "gateway0");
    // The first dies, and the next two take the places of two voters. Then the last has to know whom to ask.
    for step in 0..4 {
        let mut asked =
            links(&mut cluster, |it| matches!(it, Message::ToRouter(ToRouter::GetSnapshot { .. })));
        asked.retain(|[from, _], _| *from == proxy);
        let ([_, relay], _) = asked.into_iter().max_by_key(|(_, count)| *count).unwrap();
        assert!(spares.contains(&relay), "{relay} is asked in step {step}");
        spares.retain(|spare| *spare != relay);
        match step {
            1 | 2 => cluster.rearrange(|topology| {
                let leaver = std::mem::replace(&mut topology.sequencer[step], relay);
                topology.drain(leaver);
            }),
            _ => cluster.world.kill(relay, false),
        }
        pass(&mut cluster, 1_000);
        assert!(longest.take() < 100 * MILLISECOND, "in step {step}");
        pass(&mut cluster, 500);
        assert!((MILLISECOND..20 * MILLISECOND).contains(&longest.get()), "{:?} in {step}", longest.get());
    }
}

#[test]
fn a_spare_that_nobody_asks_hears_of_an_upgrade() {
    let (mut cluster, mut spare) = (Cluster::start_at(ClusterVersion::V9), NodeId::default());
    cluster.rearrange(|topology| spare = topology.add_node(NodeSpec::new(Role::Sequencer, "", "spare")));
    cluster.restart_node(spare);
    cluster.rearrange(|topology| topology.cluster_version = ClusterVersion::V10);
    let is_update = |it: &Message| matches!(it, Message::FromRouter(FromRouter::Topology(_)));
    assert!((0..5).any(|_| links(&mut cluster, is_update).keys().any(|[_, to]| *to == spare)));
}

#[test]
fn idle_journals_and_storage_doze() {
    let mut cluster = Cluster::start_with_gateways(3, 3, |_| {});
    pass(&mut cluster, 4000);
    let raft = packets_a_second(&mut cluster, Role::Journal, |it| matches!(it, Message::Replication(_)));
    let is_batch = |message: &Message| matches!(message, Message::FromRouter(FromRouter::Batch(_)));
    let batches = packets_a_second(&mut cluster, Role::Storage, is_batch);
    assert!((1..=8).contains(&raft) && (1..=4).contains(&batches), "{raft} of Raft, and {batches} batches");
}

#[test]
fn storage_that_nobody_reads_is_not_woken_for_every_cut() {
    let mut cluster = Cluster::start_with_gateways(1, 1, |_| {});
    let write_one_row = |database: Database| async move {
        loop {
            transact(&database, &Cadence::default(), 1, true).await;
        }
    };
    cluster.add_thread("gateway0", |database| vec![write_one_row(database.clone()).boxed_local()]);
    pass(&mut cluster, 500);
    let (bystander, batches) = (cluster.topology().ranges.get(&[0xff]).1.replicas[0], Rc::new(Cell::new(0)));
    let count = batches.clone();
    cluster.world.wiretap = Box::new(move |_, to, _| count.set(count.get() + u32::from(to == bystander)));
    pass(&mut cluster, 1000);
    assert!((10..=20).contains(&batches.get()), "{} batches in a second", batches.get());
}

#[test]
fn a_client_waits_no_longer_for_a_frozen_leader_that_dozed() {
    let wait = |doze_after| {
        let mut cluster = Cluster::start_with_gateways(1, 1, |it| it.journal.group.doze_after = doze_after);
        let (database, cadence) = (cluster.add_gateway(), Cadence::default());
        cluster.block_on(transact(&database, &cadence, 1, true));
        pass(&mut cluster, 4000);
        let leader = cluster.topology().journals.values().next().unwrap().replicas[0];
        // The worst moment is just after a heartbeat.
        let has_beaten = Rc::new(Cell::new(false));
        let flag = has_beaten.clone();
        cluster.world.wiretap = Box::new(move |from, _, message| {
            flag.set(flag.get() || from == leader && matches!(message, Message::Replication(_)));
        });
        while !has_beaten.get() {
            pass(&mut cluster, 1);
        }
        cluster.world.pause(leader, true);
        let frozen = cluster.world.now();
        cluster.block_on(transact(&database, &cadence, 2, true));
        cluster.world.now() - frozen
    };
    let (dozing, awake) = (wait(Some(Duration::from_secs(1))), wait(None));
    println!("{dozing:?} after dozing, and {awake:?} otherwise");
    // Each election's timeout has a random part of up to a heartbeat.
    assert!(dozing <= awake + protocol::timing::HEARTBEAT);
}
