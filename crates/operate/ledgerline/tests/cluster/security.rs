//! TLS and passwords.

use crate::harness::*;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use tempfile::tempdir;

#[test]
fn a_cluster_with_credentials_refuses_whoever_lacks_them() {
    let directory = tempdir().unwrap();
    let [data, ours, theirs, intruder] =
        ["data", "ours", "theirs", "intruder"].map(|it| directory.path().join(it));
    for credentials in [&ours, &theirs] {
        ledgerline("certificates --out").arg(credentials).succeeds();
    }
    let cluster = Cluster::up(&data, &format!("--credentials {}", ours.display()));
    let password = fs::read_to_string(ours.join("password")).unwrap().trim().to_owned();
    let authority = ours.join("authority.pem");
    cluster.verify();

    // Clients.
    let url = format!("{}?sslmode=verify-full&sslrootcert={}", cluster.urls[0], authority.display());
    let setup = "CREATE TABLE wallets (id int PRIMARY KEY); CREATE ROLE clerk LOGIN PASSWORD 'sesame'";
    retrying(psql(&url, setup).env("PGPASSWORD", &password)).unwrap();
    psql(&url, "SELECT 1").env("PGPASSWORD", "wrong").fails_with("password authentication failed");
    let mut clerk = psql(&url.replace("ledgerline@", "clerk@"), "SELECT * FROM wallets");
    assert!(retrying(clerk.env("PGPASSWORD", "sesame")).unwrap_err().contains("42501"));

    // Clients on the same machine need no TLS, but the password all the same.
    let local = format!("{}?host={}", cluster.urls[0], data.display());
    retrying(psql(&local, "SELECT * FROM wallets").env("PGPASSWORD", &password)).unwrap();
    psql(&local, "SELECT 1").env("PGPASSWORD", "wrong").fails_with("password authentication failed");

    // The console.
    let status = cluster.status();
    let curl = |url: &str, options: &[&str]| {
        let mut curl = Command::new("curl");
        curl.args(["-sS", "--fail", "--noproxy", "*", url]).args(options).arg("--cacert").arg(&authority);
        curl
    };
    let metrics = format!("{}/metrics", status["console"].as_str().unwrap());
    curl(&metrics, &[]).fails_with("401");
    curl(&metrics, &["--user", "ledgerline:wrong"]).fails_with("401");
    assert!(
        curl(&metrics, &["--user", &format!("ledgerline:{password}")])
            .succeeds()
            .contains("ledgerline_ready")
    );

    let token =
        format!("Authorization: Bearer {}", fs::read_to_string(ours.join("metrics-token")).unwrap().trim());
    assert!(curl(&metrics, &["--header", &token]).succeeds().contains("ledgerline_ready"));
    curl(&metrics, &["--header", "Authorization: Bearer wrong"]).fails_with("401");
    curl(&metrics.replace("metrics", "overview.json"), &["--header", &token]).fails_with("401");

    // A process's own pages.
    let address = status["processes"][0]["address"].as_str().unwrap();
    assert!(http_get(address, "/health").starts_with("HTTP/1.1 200"));
    assert!(http_get(address, "/metrics").starts_with("HTTP/1.1 403"));

    // A node or a tool that knows everything about the cluster, and trusts it, but has no certificate of its.
    fs::create_dir(&intruder).unwrap();
    fs::copy(data.join("topology"), intruder.join("topology")).unwrap();
    fs::copy(&authority, theirs.join("authority.pem")).unwrap();
    let mut running: serde_json::Value =
        serde_json::from_slice(&fs::read(data.join("running.json")).unwrap()).unwrap();
    let mut verify_with = |credentials: Option<&std::path::Path>| {
        running["site"]["credentials"] = serde_json::json!(credentials);
        fs::write(intruder.join("running.json"), running.to_string()).unwrap();
        ledgerline("verify --dir").arg(&intruder).outcome()
    };
    assert!(verify_with(None).unwrap_err().contains("none of it can be reached"));
    assert!(verify_with(Some(&theirs)).unwrap_err().contains("none of it can be reached"));
    verify_with(Some(&ours)).unwrap();

    for pid in cluster.pids() {
        assert!(!fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap().contains(&password));
    }
}

#[test]
fn each_machine_has_a_key_of_its_own_which_can_be_renewed_and_revoked() {
    let directory = tempdir().unwrap();
    let [data, keys, file, stolen] = ["data", "keys", "file", "stolen"].map(|it| directory.path().join(it));
    fs::write(&file, ledgerline("plan a b c").succeeds()).unwrap();
    let certificates = |options: &str| {
        let mut command = ledgerline(&format!("certificates {options} --out"));
        command.arg(&keys);
        command
    };
    certificates(&format!("--file {}", file.display())).succeeds();
    Command::new("cp").arg("-r").arg(keys.join("machines")).arg(&stolen).succeeds();
    certificates(&format!("--file {} --revoke c", file.display())).fails_with("still in the cluster file");
    certificates("--revoke d").fails_with("has no key for a machine d");
    certificates("--renew b --revoke c").succeeds();
    for secret in ["password", "metrics-token"] {
        let [old, new] =
            [stolen.join("c"), keys.join("machines/a")].map(|it| fs::read(it.join(secret)).unwrap());
        assert_ne!(old, new);
    }
    assert!(!keys.join("machines/c").exists());

    let installed = directory.path().join("installed");
    Command::new("cp").arg("-r").arg(keys.join("machines/a")).arg(&installed).succeeds();
    let cluster = Cluster::up(&data, &format!("--credentials {}", installed.display()));
    let address = cluster.processes()[0]["address"].as_str().unwrap().to_owned();
    let is_let_in = |holder: &Path| {
        let mut curl = Command::new("curl");
        curl.args(["-sSk", "--fail", "--noproxy", "*", &format!("https://{address}/metrics")]);
        curl.arg("--cert").arg(holder.join("node.pem")).arg("--key").arg(holder.join("node.key"));
        curl.outcome().is_ok()
    };
    let holders = [stolen.join("a"), stolen.join("b"), stolen.join("c"), keys.join("machines/b")];
    assert_eq!(holders.map(|holder| is_let_in(&holder)), [true, false, false, true]);

    // Nor does anyone talk to a node that answers with a revoked key.
    certificates("--renew a").succeeds();
    cluster.command("verify").succeeds();
    fs::copy(keys.join("revoked.pem"), installed.join("revoked.pem")).unwrap();
    cluster.command("verify").fails_with("none of it can be reached");
}

/// What `find` lists under `root` as readable or writable by another user, but for the gateway's socket.
fn open_to_others(root: &Path, depth: &str) -> String {
    Command::new("find").arg(root).args(["-maxdepth", depth, "-perm", "/077", "!", "-type", "s"]).succeeds()
}

#[test]
fn other_users_can_read_no_data_no_backup_and_no_key() {
    let directory = tempdir().unwrap();
    let [data, keys, backup] = ["data", "keys", "backup"].map(|it| directory.path().join(it));
    ledgerline("certificates --out").arg(&keys).succeeds();
    let options = format!("--credentials {}", keys.display());
    let cluster = Cluster::up(&data, &options);
    cluster.command("backup").arg("--to").arg(&backup).succeeds();
    drop(cluster);
    for root in [&data, &keys, &backup] {
        assert_eq!(open_to_others(root, "9"), "");
    }

    // As an earlier version left them.
    Command::new("chmod").args(["-R", "go+rX"]).args([&data, &keys]).succeeds();
    drop(Cluster::up(&data, &options));
    assert_eq!(open_to_others(&data, "1"), "");
    let mode_of = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(["node.key", "password"].map(|name| mode_of(&keys.join(name))), [0o640; 2]);

    // The operator lets other users through to the socket.
    Command::new("chmod").arg("711").arg(&data).succeeds();
    drop(Cluster::up(&data, &options));
    assert_eq!(mode_of(&data), 0o711);
}
