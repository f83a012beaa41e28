//! A real PostgreSQL of the test's own, which listens only on a Unix socket. `make test` installs it.

use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

/// Debian's place for the version whose answers we promise.
const PROGRAMS: &str = "/usr/lib/postgresql/15/bin";

pub struct Postgres(TempDir);

impl Postgres {
    /// `None` on a system that ships another version, whose answers differ.
    pub fn start() -> Option<Postgres> {
        if Path::new("/usr/lib/postgresql").exists() && !Path::new(PROGRAMS).exists() {
            eprintln!("SKIPPED, because this machine's PostgreSQL is not version 15");
            return None;
        }
        let server = Postgres(tempfile::tempdir().unwrap());
        std::fs::set_permissions(server.0.path(), PermissionsExt::from_mode(0o777)).unwrap();
        let options = format!("-k {} -h '' -p 5432 -F", server.0.path().display());
        server
            .run("initdb", &["-A", "trust", "-U", "postgres", "-E", "UTF8", "--locale", "C", "--no-sync"])
            .unwrap();
        server.run("pg_ctl", &["-w", "-t", "300", "-l", "log", "-o", &options, "start"]).unwrap();
        Some(server)
    }

    pub async fn connect(&self) -> client::Connection {
        let url = format!("postgresql://postgres@:5432/postgres?host={}", self.0.path().display());
        client::Connection::open(&url.parse().unwrap()).await.unwrap()
    }

    fn run(&self, program: &str, arguments: &[&str]) -> Result<(), String> {
        // PostgreSQL refuses to run as root.
        let is_root = self.0.path().metadata().is_ok_and(|it| it.uid() == 0);
        let mut command = Command::new(if is_root { "runuser" } else { "env" });
        if is_root {
            command.args(["-u", "nobody", "--"]);
        }
        command.arg(Path::new(PROGRAMS).join(program)).args(["-D", "data"]).args(arguments);
        match command.current_dir(self.0.path()).output() {
            Ok(output) if output.status.success() => Ok(()),
            failure => Err(format!("{program}: {failure:?}")),
        }
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        _ = self.run("pg_ctl", &["-m", "immediate", "stop"]);
    }
}
