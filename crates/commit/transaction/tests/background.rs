//! Background work in a process that has no clients of its own, beside a gateway that follows a script.

use futures_util::FutureExt;
use futures_util::future::join_all;
use protocol::message::traffic::{Clients, Traffic};
use protocol::*;
use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use transaction::{Config, Cost, Database};

const STEP: Duration = Duration::from_millis(5);

/// For each ten seconds in which the gateway says so, the milliseconds of work that `workers` do in their last second.
/// Each takes a step in every turn that it may. A gateway that says `None` is silent.
fn work_beside(workers: usize, script: &[Option<Clients>]) -> Vec<u128> {
    let mut topology = Topology { cluster_version: ClusterVersion::NEWEST, ..Topology::empty(1) };
    let gateway = topology.add_node(NodeSpec::new(Role::Gateway, "", ""));
    let mut context = Context::new(NodeId::visitor(1), 1, Waker::noop().clone());
    let mut node = Database::new(context.me, Arc::new(topology), Config::default());
    let (database, done) = (node.clone(), Cell::new(Duration::ZERO));
    let work = async |_| {
        loop {
            let _permit = database.await_step().await;
            database.charge_step(Cost::of_time(STEP));
            done.update(|done| done + STEP);
            database.sleep(Duration::ZERO).await;
        }
    };
    let mut all = pin!(join_all((0..workers).map(work)));
    let run = |clients: &Option<Clients>| {
        for millis in 0..10_000 {
            if millis == 9_000 {
                done.take();
            }
            context.now = context.now + Duration::from_millis(1);
            node.tick(&mut context).unwrap();
            for (_, message) in std::mem::take(&mut context.outbox) {
                if let (Message::Traffic(Traffic::Ask { .. }), Some(clients)) = (message, clients) {
                    node.receive(gateway, Traffic::Tell(*clients).into(), &mut context);
                }
            }
            all.as_mut().now_or_never();
        }
        done.get().as_millis()
    };
    script.iter().map(run).collect()
}

#[test]
fn work_goes_at_full_speed_without_clients_and_never_stops_beside_late_ones() {
    let script =
        [Some(Clients::Absent), Some(Clients::Late), Some(Clients::Prompt), Some(Clients::Late), None];
    let [idle, late, prompt, late_again, silent] = work_beside(1, &script)[..] else { unreachable!() };
    assert_eq!([idle, silent], [5_000; 2]);
    assert!([late, late_again].iter().all(|it| (45..=55).contains(it)), "{late}, {late_again}");
    assert!(prompt > 1_500, "{prompt}");
}

#[test]
fn work_goes_at_full_speed_beside_a_few_clients_unless_they_are_late() {
    let [prompt, late] = [false, true].map(|are_late| Some(Clients::Few { are_late }));
    let [beside_few, beside_late, again, beside_crowd] =
        work_beside(1, &[prompt, late, prompt, Some(Clients::Late)])[..]
    else {
        unreachable!()
    };
    assert_eq!([beside_few, again], [5_000; 2]);
    assert!(
        [beside_late, beside_crowd].iter().all(|it| (45..=55).contains(it)),
        "{beside_late}, {beside_crowd}"
    );
}

#[test]
fn twenty_workers_get_no_more_than_one() {
    let work = work_beside(20, &[Some(Clients::Late)])[0];
    assert!((45..=55).contains(&work), "{work}");
}
