//! A cluster of a thousand hosts starts, sells, loses a host and says so, and no change of it costs their square.

use console::{Monitor, Scope};
use protocol::message::admin::Admin;
use protocol::message::cut::FromSequencer;
use protocol::message::stream::FromRouter;
use protocol::message::tail::ToJournal;
use protocol::row::{self, Cell, Columns};
use protocol::{Key, Message, Node, NodeId, Role, TableId, codec};
use simulator::Cluster;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;
use transaction::{Database, Isolation};

/// Writes a row in every eighth bucket, and reads them back.
fn sell(cluster: &mut Cluster, database: &Database, value: i64) {
    let keys: Vec<_> = (0..=u8::MAX).step_by(8).map(|it| Key::new(it, TableId::FIRST_FOR_SQL, &[])).collect();
    let (row, writer) = (row::from_cells([Cell::integer(value)]), database.begin(Isolation::Snapshot));
    keys.iter().for_each(|key| writer.put(key.clone(), row.clone()).unwrap());
    cluster.block_on(writer.commit()).unwrap();
    let reader = database.begin(Isolation::Snapshot);
    assert_eq!(cluster.block_on(reader.get(&keys, Columns::ALL)).unwrap(), vec![Some(row); keys.len()]);
}

fn pass_until(cluster: &mut Cluster, seconds: u64, what: &str, is_done: impl Fn() -> bool) {
    let deadline = cluster.world.now() + Duration::from_secs(seconds);
    while !is_done() {
        assert!(cluster.world.now() < deadline, "{what} takes more than {seconds} s");
        cluster.block_on(cluster.clock().sleep(Duration::from_millis(100)));
    }
}

/// The largest message that has carried a topology, by its sender's role. A router that starts is left out.
fn weigh_topologies(cluster: &mut Cluster, database: &Database) -> Rc<RefCell<BTreeMap<Role, usize>>> {
    let (largest, topology) = (Rc::<RefCell<BTreeMap<_, _>>>::default(), database.topology());
    let mut oracle = std::mem::replace(&mut cluster.world.wiretap, Box::new(|_, _, _| {}));
    let record = largest.clone();
    cluster.world.wiretap = Box::new(move |from, to, message| {
        oracle(from, to, message);
        if let Message::FromRouter(FromRouter::Topology(_))
        | Message::ToJournal(ToJournal::Topology(_))
        | Message::FromSequencer(FromSequencer::Cut(_) | FromSequencer::CutWithDigests(_))
        | Message::Admin(Admin::Topology(_) | Admin::Update(_)) = message
        {
            let mut record = record.borrow_mut();
            let bytes: &mut usize = record.entry(topology.nodes[&from].role).or_default();
            *bytes = codec::encode(message).len().max(*bytes);
        }
    });
    largest
}

#[test]
fn a_thousand_hosts_sell_and_lose_one() {
    let mut cluster = Cluster::start_fleet(1000, |settings| {
        settings.placement = Some(placement::Config { rounds_until_dead: 3, ..Default::default() });
        // Copies are safe once they are flushed.
        settings.storage.idle_flush_interval = Duration::from_secs(1);
    });
    let database = cluster.add_gateway();
    sell(&mut cluster, &database, 1);
    cluster.block_on(cluster.clock().sleep(Duration::from_secs(2)));

    let (before, largest) = (database.topology(), weigh_topologies(&mut cluster, &database));
    let victim = before.ranges.get(&[0]).1.replicas[0];
    cluster.world.kill(victim, false);
    let monitor = Monitor::new(before.clone(), Scope::Everyone);
    cluster.world.start(NodeId::visitor(1), Box::new(monitor.clone()), None);
    let blames_the_victim = || {
        monitor.status().problems
            == [format!("storage {victim} on {} is not answering", before.nodes[&victim].machine)]
    };
    pass_until(&mut cluster, 2, "the status", blames_the_victim);
    sell(&mut cluster, &database, 2);

    let is_replaced = || database.topology().ranges.values().all(|range| !range.replicas.contains(&victim));
    pass_until(&mut cluster, 60, "the repair", is_replaced);
    sell(&mut cluster, &database, 3);
    let (whole, largest) = (codec::encode(&*before).len(), largest.take());
    println!(
        "{} versions; the whole is {whole} bytes, and the largest sent {largest:?}",
        database.topology().version
    );
    assert!(
        largest.len() >= 2 && largest.values().all(|bytes| *bytes < whole / 10),
        "{largest:?} of {whole}"
    );
}
