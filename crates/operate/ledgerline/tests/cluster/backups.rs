//! Backups and restores, of real clusters.

use crate::harness::*;
use std::collections::HashMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::Path;
use tempfile::tempdir;

#[test]
fn a_backup_from_mid_sale_restores_into_another_size_unless_it_is_damaged() {
    let directory = tempdir().unwrap();
    let (backup, restored) = (directory.path().join("backup"), directory.path().join("restored"));
    let cluster = Cluster::stocked(&directory.path().join("original"), SMALL);
    let sale = Sale::start(&cluster.urls);
    let acknowledged = sale.acknowledged();
    cluster.command("backup").arg("--to").arg(&backup).succeeds();
    sale.finish();
    cluster.command("backup").arg("--to").arg(&backup).fails_with("already holds a backup");
    cluster.command("restore").arg("--from").arg(&backup).fails_with("already holds a cluster");
    drop(cluster);

    let mut restore = ledgerline("restore --journals 1 --subscribers 9");
    restore.arg("--from").arg(&backup).arg("--dir").arg(&restored);
    let manifest: serde_json::Value =
        serde_json::from_slice(&fs::read(backup.join("manifest.json")).unwrap()).unwrap();
    for name in [manifest["parts"][1]["name"].as_str().unwrap(), "manifest.json"] {
        let path = backup.join(name);
        let whole = fs::read(&path).unwrap();
        fs::write(&path, flip_a_bit(whole.clone())).unwrap();
        restore.fails_with(&format!("damaged: {}", path.display()));
        fs::remove_file(&path).unwrap();
        restore.fails_with(&format!("incomplete: {}", path.display()));
        fs::write(&path, whole).unwrap();
    }
    assert!(!Path::exists(&restored));
    restore.succeeds();

    let cluster = Cluster::up(&restored, "");
    cluster.assert_has_orders(&acknowledged);
    assert_eq!(query(&cluster.urls[0], "SELECT count(*) FROM seats"), "150000");
    cluster.audit();
    cluster.verify();
}

fn flip_a_bit(mut bytes: Vec<u8>) -> Vec<u8> {
    let middle = bytes.len() / 2;
    bytes[middle] ^= 0x40;
    bytes
}

#[test]
fn a_backup_goes_through_an_object_store() {
    let (directory, listener) = (tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(|| serve_objects(listener));
    let environment = [
        ("AWS_ENDPOINT", &endpoint[..]),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", "test"),
        ("AWS_SECRET_ACCESS_KEY", "test"),
        ("NO_PROXY", "127.0.0.1"),
    ];
    let cluster = Cluster::up(&directory.path().join("original"), "");
    query(
        &cluster.urls[0],
        "CREATE TABLE t (id serial PRIMARY KEY, n int); INSERT INTO t (n) VALUES (5), (6)",
    );
    cluster.command("backup --to s3://bucket/friday").envs(environment).succeeds();

    let restored = directory.path().join("restored");
    ledgerline("restore --from s3://bucket/friday --dir").arg(&restored).envs(environment).succeeds();
    let cluster = Cluster::up(&restored, "");
    query(&cluster.urls[0], "INSERT INTO t (n) VALUES (7)");
    assert_eq!(query(&cluster.urls[0], "SELECT n FROM t ORDER BY id"), "5\n6\n7");
}

/// As much of S3 as a backup uses.
fn serve_objects(listener: TcpListener) {
    let mut objects = HashMap::new();
    for socket in listener.incoming() {
        let mut socket = BufReader::new(socket.unwrap());
        let head: Vec<_> =
            (&mut socket).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
        let Some((method, path)) = head.first().and_then(|line| line.split_once(' ')) else { continue };
        if method == "PUT" {
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
            let mut body = vec![0; length.parse().unwrap()];
            socket.read_exact(&mut body).unwrap();
            objects.insert(path.to_owned(), body);
        }
        let (status, body) = match objects.get(path) {
            None => ("404 Not Found", &[][..]),
            Some(body) => ("200 OK", if method == "GET" { &body[..] } else { &[] }),
        };
        let headers = "ETag: \"1\"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\nConnection: close";
        let head = format!("HTTP/1.1 {status}\r\n{headers}\r\nContent-Length: {}\r\n\r\n", body.len());
        socket.get_mut().write_all(&[head.as_bytes(), body].concat()).unwrap();
    }
}
