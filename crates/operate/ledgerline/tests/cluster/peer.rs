//! Real PostgreSQL, which can be made to misbehave on purpose.

use crate::harness::{Outcome, onsale};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use tempfile::TempDir;

pub struct Postgres {
    pub url: String,
    pub directory: TempDir,
}

impl Postgres {
    pub fn start() -> Postgres {
        Postgres::start_with("")
    }

    /// It can be followed, and as a subscriber it soon connects again.
    pub fn for_replication() -> Postgres {
        Postgres::start_with(
            "wal_level = logical\nwal_retrieve_retry_interval = 100ms\nshared_buffers = 64MB",
        )
    }

    /// Kills the primary, runs a shell's `command` beside its folder `0`, and starts it again.
    pub fn while_stopped(&self, command: &str) {
        let script = format!(
            "control=${{PEER_POSTGRES:-$(ls -d /usr/lib/postgresql/*/bin | tail -n 1)}}/pg_ctl
             $control -s -D $PWD/0 -m immediate stop
             {command} && $control -s -w -D $PWD/0 -l 0.log restart"
        );
        // PostgreSQL refuses to run as root.
        let as_owner =
            r#"if [ $(id -u) = 0 ]; then exec runuser -u nobody -- sh -ec "$0"; else exec sh -ec "$0"; fi"#;
        Command::new("sh").args(["-c", as_owner, &script]).current_dir(self.directory.path()).succeeds();
    }

    fn start_with(settings: &str) -> Postgres {
        // Three in a row. They stay unbound for seconds, so they must be none that another test, a cluster or the
        // kernel may choose meanwhile.
        static NEXT_PORT: LazyLock<AtomicU16> =
            LazyLock::new(|| AtomicU16::new(rand::random_range(12_000..19_000)));
        let are_free =
            |first: &u16| (*first..first + 3).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok());
        let port = std::iter::repeat_with(|| NEXT_PORT.fetch_add(3, Relaxed)).find(are_free).unwrap();
        let directory =
            tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o755)).tempdir().unwrap();
        let url = script("start", &directory).arg(port.to_string()).env("SETTINGS", settings).succeeds();
        Postgres { url, directory }
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        let _ = script("stop", &self.directory).outcome();
    }
}

fn script(verb: &str, directory: &TempDir) -> Command {
    let mut command = Command::new(onsale("postgres.sh"));
    command.arg(verb).arg(directory.path());
    command
}
