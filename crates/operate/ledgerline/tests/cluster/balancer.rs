//! Gateways behind HAProxy, with the configuration in `deploy`, and a benchmark that is steered by their weights.

use crate::harness::*;
use crate::machines::Fleet;
use client::Connection;
use rustix::process::Signal;
use serde_json::Value;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

fn checks_address(fleet: &Fleet, number: u8) -> String {
    format!("{}:{}", fleet.host(number), fleet.port - 1)
}

/// Starts HAProxy at the address of a fourth machine.
fn start_haproxy(fleet: &Fleet, shipped: &str) -> Process {
    let named =
        (1..=3).fold(shipped.to_owned(), |text, n| text.replace(&format!("db{n}:"), &(fleet.host(n) + ":")));
    let config = named
        .replace("bind :", &format!("bind {}:", fleet.host(4)))
        .replace(":5433\n", &format!(":{}\n", fleet.port - 1))
        .replace(":5432", &format!(":{}", fleet.port))
        .replace("port 8433", &format!("port {}", fleet.port - 1))
        .replace("fd-hard-limit 1048576", "maxconn 200");
    let file = fleet.directory.path().join("haproxy.cfg");
    std::fs::write(&file, config).unwrap();
    let path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap());
    Process(Command::new("haproxy").env("PATH", path).arg("-f").arg(file).spawn().unwrap())
}

/// The node id of the gateway that serves a connection, which is the upper half of its process id.
async fn gateway_of(connection: &mut Connection) -> client::Result<i64> {
    let mut gateway = 0;
    connection.query("SELECT pg_backend_pid()", |row| gateway = row.integer(0).unwrap() >> 16).await?;
    Ok(gateway)
}

/// Uses every connection of `pool`, and replaces those that fail, until `is_done` with their gateways.
async fn use_until(pool: &mut [Option<Connection>], url: &client::Url, is_done: impl Fn(&[i64]) -> bool) {
    let work = async {
        loop {
            let mut gateways = Vec::new();
            for place in &mut *pool {
                let connection = match place.take() {
                    Some(connection) => Ok(connection),
                    None => Connection::open(url).await,
                };
                if let Ok(mut connection) = connection
                    && let Ok(gateway) = gateway_of(&mut connection).await
                {
                    gateways.push(gateway);
                    *place = Some(connection);
                }
            }
            if gateways.len() == pool.len() && is_done(&gateways) {
                return;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(180), work).await.expect("the pool's connections should move");
}

/// Stops a process for most of the time, as a host that starves it would, until the result is dropped.
fn starve(pid: Value) -> std::sync::mpsc::Sender<()> {
    let (guard, dropped) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        while dropped.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
            signal(&pid, Signal::STOP);
            std::thread::sleep(Duration::from_millis(200));
            signal(&pid, Signal::CONT);
            std::thread::sleep(Duration::from_millis(40));
        }
    });
    guard
}

#[test]
fn a_pool_behind_haproxy_leaves_a_starved_gateway_and_comes_back() {
    let (fleet, _machines) = Fleet::start();
    let _haproxy = start_haproxy(&fleet, include_str!("../../../../../deploy/haproxy.cfg"));
    let status: Value = serde_json::from_str(&fleet.command("status --json", 1).succeeds()).unwrap();
    let victim = status["processes"].as_array().unwrap().iter().find(|it| it["role"] == "gateway").unwrap();
    let (node, balanced) = (victim["node"].as_i64().unwrap(), fleet.url(4).parse().unwrap());
    let mut pool: Vec<_> = (0..30).map(|_| None).collect();
    runtime::block_on(async {
        use_until(&mut pool, &balanced, |gateways| gateways.contains(&node)).await;
        let starvation = starve(victim["pid"].clone());
        use_until(&mut pool, &balanced, |gateways| !gateways.contains(&node)).await;
        drop(starvation);
        use_until(&mut pool, &balanced, |gateways| gateways.contains(&node)).await;
    });
}

#[test]
fn writers_and_readers_keep_to_their_pools_and_writers_leave_a_starved_gateway() {
    let (fleet, _machines) = Fleet::start();
    let _haproxy = start_haproxy(&fleet, include_str!("../../../../../deploy/haproxy-two-pools.cfg"));
    let status: Value = serde_json::from_str(&fleet.command("status --json", 1).succeeds()).unwrap();
    let mut gateways = status["processes"].as_array().unwrap().iter().filter(|it| it["role"] == "gateway");
    let gateways: [_; 3] = std::array::from_fn(|_| gateways.next().unwrap());
    let [victim, other, browsing] = gateways.map(|gateway| gateway["node"].as_i64().unwrap());
    let for_writers = fleet.url(4);
    let for_readers = for_writers.replace(&format!(":{}", fleet.port), &format!(":{}", fleet.port - 1));
    let [for_writers, for_readers] = [for_writers, for_readers].map(|url| url.parse().unwrap());
    let [mut writers, mut readers] = [(); 2].map(|()| Vec::from_iter((0..20).map(|_| None)));
    runtime::block_on(async {
        use_until(&mut readers, &for_readers, |gateways| gateways == [browsing; 20]).await;
        use_until(&mut writers, &for_writers, |it| it.contains(&victim) && !it.contains(&browsing)).await;
        let _starvation = starve(gateways[0]["pid"].clone());
        use_until(&mut writers, &for_writers, |gateways| gateways == [other; 20]).await;
    });
}

#[test]
fn gateways_choose_their_pools_and_a_starved_one_gives_up_its_writers() {
    let (fleet, _machines) = Fleet::start();
    let _haproxy = start_haproxy(&fleet, include_str!("../../../../../deploy/haproxy-calm-writers.cfg"));
    let status: Value = serde_json::from_str(&fleet.command("status --json", 1).succeeds()).unwrap();
    let mut gateways = status["processes"].as_array().unwrap().iter().filter(|it| it["role"] == "gateway");
    let weights = |number| http_get(&checks_address(&fleet, number), "/weights?writers=50");
    let place = eventually("a gateway that only writes", || {
        (1..=3).position(|it| weights(it).trim_end().ends_with("\n0 100"))
    });
    let victim = gateways.nth(place).unwrap();
    let (node, for_writers) = (victim["node"].as_i64().unwrap(), fleet.url(4).parse().unwrap());
    let mut writers = Vec::from_iter((0..20).map(|_| None));
    runtime::block_on(async {
        use_until(&mut writers, &for_writers, |gateways| gateways.contains(&node)).await;
        let _starvation = starve(victim["pid"].clone());
        use_until(&mut writers, &for_writers, |all| !all.contains(&node)).await;
    });
}

#[test]
fn only_sessions_with_nothing_to_lose_are_shed() {
    let (fleet, _machines) = Fleet::start();
    let check = |request: &str| {
        let (mut socket, mut answer) =
            (TcpStream::connect(checks_address(&fleet, 1)).unwrap(), String::new());
        socket.write_all(request.as_bytes()).unwrap();
        socket.read_to_string(&mut answer).unwrap();
        answer
    };
    assert!(check("weight\n").ends_with("%\n"));
    eventually("readiness", || http_get(&checks_address(&fleet, 1), "/ready").find("200 OK"));
    let holdings =
        ["BEGIN", "SELECT pg_advisory_lock(7)", "DECLARE c CURSOR WITH HOLD FOR SELECT 1", "SELECT 1"];
    let (url, mut sessions) = (fleet.url(1).parse().unwrap(), Vec::new());
    runtime::block_on(async {
        for sql in holdings {
            let mut connection = Connection::open(&url).await.unwrap();
            while let Err(error) = connection.run(sql).await {
                assert!(error.is_retryable(), "{error}");
            }
            sessions.push(connection);
        }
        let mut idle = sessions.pop().unwrap();
        let error = loop {
            check("GET /ready HTTP/1.0\r\nX-Haproxy-Server-State: UP; weight=0/200; scur=200/600\r\n\r\n");
            if let Err(error) = idle.run("").await {
                break error;
            }
        };
        assert!(error.is_disconnection(), "{error}");
        for (connection, sql) in sessions.iter_mut().zip(holdings) {
            connection.run("").await.expect(sql);
        }
    });
}

#[test]
fn a_steered_sale_says_so_and_is_audited() {
    sell_in_two_steered_parts("");
}

#[test]
fn two_pools_serve_all_the_fans() {
    sell_in_two_pools("--buyers 1 --pool lifo --fixed-pools");
}

#[test]
fn so_do_two_pools_that_the_gateways_choose() {
    sell_in_two_pools("--buyers 1 --pool lifo");
}

fn sell_in_two_pools(options: &str) {
    let summary = sell_in_two_steered_parts(options);
    let seconds = summary["timeline"].as_array().unwrap();
    let reads: f64 = seconds.iter().map(|second| second["reads_per_s"].as_f64().unwrap()).sum();
    assert!((300.0..500.0).contains(&reads), "{summary}");
    assert!(summary["breakdown"]["commit_p50"]["end_ms"].as_f64() > Some(0.0), "{summary}");
}

fn sell_in_two_steered_parts(options: &str) -> Value {
    let (fleet, _machines) = Fleet::start();
    ledgerline(&format!("bench load --accounts 1000 --events 2 {}", fleet.url(1))).succeeds();
    let steer = [1, 2].map(|number| checks_address(&fleet, number)).join(",");
    let sale = format!(
        "bench peak --rate 40 --seconds 1 --warm-up 0 --connections 8 --json --patience 180 --steer {steer} {options}"
    );
    let parts = [1, 2].map(|number| {
        let mut part = ledgerline(&format!("{sale} --part {}/2 {}", number - 1, fleet.url(number)));
        std::thread::spawn(move || part.succeeds())
    });
    let [summary, _] = parts.map(|part| part.join().unwrap());
    let summary: Value = serde_json::from_str(&summary).unwrap();
    assert_eq!((&summary["steered"], &summary["acknowledged_and_lost"]), (&true.into(), &0.into()));
    assert!(summary["acknowledged_and_found"].as_u64() > Some(0), "{summary}");
    summary
}
