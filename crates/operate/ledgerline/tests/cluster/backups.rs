//! Backups and restores, of real clusters.

use crate::harness::*;
use crate::machines::Fleet;
use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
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
    let rows = rows_folder(&backup);
    for path in [rows.join("000-000000"), rows.join("200.index"), backup.join("manifest.json")] {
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

#[test]
fn a_restore_that_was_killed_before_it_had_a_cluster_begins_again() {
    let directory = tempdir().unwrap();
    let (backup, restored) = (directory.path().join("backup"), directory.path().join("restored"));
    Cluster::up(&directory.path().join("original"), SMALL)
        .command("backup")
        .arg("--to")
        .arg(&backup)
        .succeeds();
    let mut restore = ledgerline("restore --journals 1 --subscribers 3");
    restore.arg("--from").arg(&backup).arg("--dir").arg(&restored);
    fs::create_dir_all(restored.join("journal-5")).unwrap();
    fs::write(restored.join("journal-5/half"), "made").unwrap();
    restore.fails_with("but no topology");
    fs::write(restored.join("unfinished-restore"), "").unwrap();
    restore.succeeds();
}

fn rows_folder(backup: &Path) -> PathBuf {
    let beginning: serde_json::Value =
        serde_json::from_slice(&fs::read(backup.join("beginning.json")).unwrap()).unwrap();
    backup.join(beginning["contents"]["snapshot"]["epoch"].to_string())
}

/// The present, as `--until` takes it.
fn now() -> String {
    Command::new("date").arg("+%F %T.%6N%:z").succeeds()
}

/// Returns a moment just after `mark` ran, with what that gave, once the backup that `check` names has that moment.
fn restorable_moment<T>(check: impl Fn() -> Command, mut mark: impl FnMut() -> T) -> (String, T) {
    eventually("a moment that the backup can tell", || {
        let (marked, moment) = (mark(), now());
        let outcome = eventually("the backup to reach that moment", || {
            let outcome = check().args(["--until", &moment]).outcome();
            Some(outcome)
                .filter(|outcome| !outcome.as_ref().is_err_and(|error| error.contains("reaches only")))
        });
        // On a busy machine the backup may have stood still just then.
        let is_told = outcome.inspect_err(|error| assert!(error.contains("stood still"), "{error}")).is_ok();
        is_told.then_some((moment, marked))
    })
}

#[test]
fn a_delete_in_mid_sale_is_undone_from_a_continuous_backup_that_was_killed_and_met_a_rolling_restart() {
    let directory = tempdir().unwrap();
    let (backup, restored) = (directory.path().join("backup"), directory.path().join("restored"));
    let cluster = Cluster::stocked(&directory.path().join("original"), "--journals 1 --subscribers 3");
    let url = &cluster.urls[0];
    query(url, "CREATE TABLE scraps AS SELECT generate_series(1, 1000) AS n");
    let follow = || Process(cluster.command("backup --follow").arg("--to").arg(&backup).spawn().unwrap());
    let follower = follow();
    eventually("the full backup", || backup.join("manifest.json").exists().then_some(()));
    let sale = Sale::start(&cluster.urls);
    query(
        url,
        "TRUNCATE scraps; INSERT INTO scraps VALUES (7); ALTER TABLE orders ADD note text DEFAULT E'a\\tb'",
    );
    drop(follower);
    sale.sell_more();
    let _follower = follow();
    cluster.command("restart --keep-gateways").succeeds();
    sale.sell_more();

    let restore_table = |moment: &str, options: &str| {
        cluster
            .command(&format!("restore {options} --from {}", backup.display()))
            .args(["--until", moment])
            .outcome()
    };
    let check = || ledgerline(&format!("restore --check --from {}", backup.display()));
    let (moment, acknowledged) = restorable_moment(check, || sale.acknowledged());
    query(url, "DELETE FROM orders");
    sale.finish();

    // One table, into the running cluster.
    restore_table(&moment, "--table scraps").unwrap();
    assert_eq!(query(url, "SELECT n FROM scraps_restored"), "7");
    assert!(restore_table(&moment, "--table nothing").unwrap_err().contains("there is no table nothing"));
    assert!(restore_table(&moment, "--table orders --as seats").unwrap_err().contains("already exists"));
    restore_table(&moment, "--table orders").unwrap();
    query(url, "INSERT INTO orders SELECT * FROM orders_restored");
    cluster.assert_has_orders(&acknowledged);
    assert_eq!(query(url, "SELECT DISTINCT note FROM orders"), "a\tb");

    // Everything, into a new one.
    let restore = |moment: &str| {
        let mut restore = ledgerline("restore --journals 1 --subscribers 3 --until");
        restore.arg(moment).arg("--from").arg(&backup).arg("--dir").arg(&restored);
        restore
    };
    restore("2001-01-01 00:00:00Z").fails_with("begins only at");
    restore("2999-01-01 00:00:00Z").fails_with("reaches only from");
    restore("yesterday").fails_with("expected a time");
    assert!(!restored.exists());
    restore(&moment).succeeds();
    let past = Cluster::up(&restored, "");
    past.assert_has_orders(&acknowledged);
    past.audit();
    let orders = |url, table| query(url, &format!("SELECT * FROM {table} ORDER BY order_id"));
    assert_eq!(orders(&past.urls[0], "orders"), orders(url, "orders_restored"));

    cluster.command("backup --stop").arg("--to").arg(&backup).succeeds();
    cluster.command("backup --stop").arg("--to").arg(&backup).fails_with("keeps no changes");
    cluster.command("backup --follow").arg("--to").arg(&backup).fails_with("has been stopped");
}

#[test]
fn machines_share_a_backup_and_a_restore_and_either_resumes_after_a_kill() {
    let (fleet, _machines) = Fleet::start();
    let (directory, rows) = (fleet.directory.path(), "SELECT count(*), sum(n) FROM t");
    let (source, backup) =
        (Cluster::up(&directory.join("source"), "--journals 1 --subscribers 3"), directory.join("backup"));
    query(
        &source.urls[0],
        "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 10000)",
    );
    let back_up = |part: &str| source.command(&format!("backup --part {part} --to {}", backup.display()));
    let first = Process(back_up("0/2").spawn().unwrap());
    eventually("a bucket", || {
        (backup.join("beginning.json").exists() && rows_folder(&backup).join("000.index").exists())
            .then_some(())
    });
    drop(first);
    // This is after the snapshot, which both parts go on with.
    query(&source.urls[0], "DELETE FROM t");
    let mut second = back_up("1/2");
    let second = std::thread::spawn(move || second.succeeds());
    back_up("0/2").succeeds();
    second.join().unwrap();

    let restore = |part: u8| fleet.command(&format!("restore --part {part}/2 --from backup"), part + 1);
    let first = Process(restore(0).spawn().unwrap());
    let is_closed =
        || psql(&fleet.url(3), rows).outcome().is_err_and(|error| error.contains("being restored"));
    eventually("the restore to begin", || is_closed().then_some(()));
    drop(first);
    let mut first = restore(0);
    let first = std::thread::spawn(move || first.succeeds());
    restore(1).succeeds();
    first.join().unwrap();
    assert_eq!(query(&fleet.url(3), rows), "10000|50005000");
}

/// Each bucket gets 330 KB of orders, which is enough to make a file.
#[test]
fn a_history_is_generated_as_files_in_parts_and_resumes_after_a_kill() {
    let (fleet, _machines) = Fleet::start();
    let (directory, url) = (fleet.directory.path(), fleet.url(3));
    let loaded = Cluster::up(&directory.join("loaded"), "--journals 1 --subscribers 3");
    let stock = "--accounts 1000 --events 2 --covering-index";
    ledgerline(&format!("bench load {stock} --history 1")).arg(&loaded.urls[0]).succeeds();

    let restore = |part: u8| {
        fleet.command(&format!("generate --part {part}/2 {stock} --history 20000 --details 4200"), part + 1)
    };
    let has_files = || {
        let status = fleet.command("status --json", 3).output().unwrap().stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).ok()?;
        let files = |it: &serde_json::Value| it["metrics"]["storage_attached_files_total"].as_u64();
        status["processes"].as_array()?.iter().filter_map(files).find(|files| *files > 0)
    };
    let first = Process(restore(0).spawn().unwrap());
    eventually("a file to be attached", has_files);
    drop(first);
    let mut first = restore(0);
    let first = std::thread::spawn(move || first.succeeds());
    restore(1).succeeds();
    first.join().unwrap();

    for table in [
        "wallets",
        "inventory",
        "seats",
        "(SELECT indexname, indexdef FROM pg_indexes WHERE schemaname = 'public') AS it",
    ] {
        let all = format!("SELECT * FROM {table} ORDER BY 2, 1");
        assert!(query(&url, &all) == query(&loaded.urls[0], &all), "{table}");
    }
    let sums = "SELECT count(*), min(length(details)) FROM orders";
    assert_eq!(query(&url, sums), "20000|4200");
    let orders = |of| query(&url, &format!("SELECT order_id, total FROM orders WHERE {of} = 7 ORDER BY 1"));
    assert_eq!(orders("account_id"), orders("account_id + 0"));
    assert!(orders("account_id").lines().count() > 20);
    ledgerline("bench audit").arg(&url).succeeds();
    fleet.command("verify", 1).succeeds();
}

/// The scripts that made each old database are run on this release too, and both must then answer alike.
#[test]
fn the_backup_of_every_release_is_restored() {
    let recorded = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/backups");
    let names = fs::read_dir(&recorded).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    let mut releases: Vec<_> =
        names.filter_map(|name| Some(name.strip_suffix(".tar.gz")?.to_owned())).collect();
    // A commit's name follows that of the release before it, and commits are in the order of their names.
    releases.sort();
    releases
        .sort_by_key(|release| Vec::from_iter(release.split(['.', '-']).map(|it| it.parse::<u32>().ok())));
    assert!(releases.len() >= 2, "{releases:?}");
    let size = "--journals 1 --subscribers 3";
    for (count, release) in (1..).zip(&releases) {
        let scripts =
            |suffix| String::from_iter(releases[..count].iter().map(|it| format!(" -f {it}{suffix}.sql")));
        // The scripts cannot be repeated, so if a busy machine fails one, all begins again in a new directory.
        let answers = |prepare: &dyn Fn(&Path), scripts: String| {
            eventually("a run without 40001", || {
                let directory = tempdir().unwrap();
                prepare(directory.path());
                let cluster = Cluster::up(&directory.path().join("data"), size);
                let psql = format!("psql -qAtX -v VERBOSITY=sqlstate {} {scripts} 2>&1", cluster.urls[0]);
                let output = Command::new("sh").args(["-c", &psql]).current_dir(&recorded).succeeds();
                Some(output).filter(|output| !output.contains("40001"))
            })
        };
        let restore = |directory: &Path| {
            let archive = recorded.join(format!("{release}.tar.gz"));
            Command::new("tar").arg("-xf").arg(archive).current_dir(directory).succeeds();
            ledgerline(&format!("restore --from backup --dir data {size}")).current_dir(directory).succeeds();
        };
        // The checks begin in a new session on both sides, wherever the last script has ended.
        let reconnect = r" -c '\connect ledgerline ledgerline'";
        let expected = answers(&|_| (), scripts("") + reconnect + &scripts("-check"));
        assert!(expected.contains("200|Fän200@Example.org|calm|100.00|200.00|NL"), "{expected}");
        let found = answers(&restore, scripts("-check"));
        let difference = found.lines().zip(expected.lines()).find(|(found, expected)| found != expected);
        assert!(found == expected, "release {release} first differs in {difference:?}");
    }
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
    let mut follow = cluster.command("backup --follow --to s3://bucket/friday");
    let mut follower = Process(follow.envs(environment).stdout(Stdio::piped()).spawn().unwrap());
    let report = BufReader::new(follower.0.stdout.take().unwrap()).lines().next();
    assert!(report.unwrap().unwrap().starts_with("Backed up"));
    query(&cluster.urls[0], "INSERT INTO t (n) VALUES (7)");

    let restored = directory.path().join("restored");
    let restore = |options: &str| {
        let mut restore = ledgerline(&format!("restore --from s3://bucket/friday {options}"));
        restore.envs(environment);
        restore
    };
    restorable_moment(|| restore("--check"), || ());
    restore("--dir").arg(&restored).succeeds();
    let cluster = Cluster::up(&restored, "");
    query(&cluster.urls[0], "INSERT INTO t (n) VALUES (8)");
    assert_eq!(query(&cluster.urls[0], "SELECT n FROM t ORDER BY id"), "5\n6\n7\n8");
}

/// As much of S3 as a backup uses.
fn serve_objects(listener: TcpListener) {
    let mut objects = BTreeMap::<String, Vec<u8>>::new();
    for socket in listener.incoming() {
        let mut socket = BufReader::new(socket.unwrap());
        let head: Vec<_> =
            (&mut socket).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
        let header = |name| head.iter().find_map(|line| line.strip_prefix(name));
        let Some(&[method, target, _]) = head.first().map(|line| Vec::from_iter(line.split(' '))).as_deref()
        else {
            continue;
        };
        let mut body = vec![0; header("content-length: ").map_or(0, |length| length.parse().unwrap())];
        if socket.read_exact(&mut body).is_err() {
            continue;
        }
        let (name, mut range_header) = (target.trim_start_matches("/bucket/").to_owned(), String::new());
        let (status, body) = match (method, objects.get(&name), header("range: bytes=")) {
            ("PUT", Some(_), _) if header("if-none-match").is_some() => {
                ("412 Precondition Failed", Vec::new())
            }
            ("PUT", ..) => {
                objects.insert(name, body);
                ("200 OK", Vec::new())
            }
            _ if let Some((_, prefix)) = target.split_once("prefix=") => {
                let prefix = prefix.replace("%2F", "/");
                let listed =
                    objects.iter().filter(|(name, _)| name.starts_with(&prefix)).map(|(name, body)| {
                        let (size, time) = (body.len(), "<LastModified>2027-01-01T00:00:00Z</LastModified>");
                        format!("<Contents><Key>{name}</Key><Size>{size}</Size>{time}</Contents>")
                    });
                (
                    "200 OK",
                    format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(listed)).into(),
                )
            }
            (_, None, _) => ("404 Not Found", Vec::new()),
            (_, Some(body), None) => ("200 OK", body.clone()),
            (_, Some(body), Some(range)) => {
                range_header = format!("Content-Range: bytes {range}/{}\r\n", body.len());
                let (first, last) = range.split_once('-').unwrap();
                ("206 Partial Content", body[first.parse().unwrap()..=last.parse().unwrap()].to_vec())
            }
        };
        let headers = "ETag: \"1\"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\nConnection: close";
        let head =
            format!("HTTP/1.1 {status}\r\n{range_header}{headers}\r\nContent-Length: {}\r\n\r\n", body.len());
        let _ = socket.get_mut().write_all(&[head.as_bytes(), &body].concat());
    }
}
