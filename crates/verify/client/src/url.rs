//! Connection strings, in libpq's URL form.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

/// `postgresql://user:password@host:port/database?sslmode=verify-full&sslrootcert=FILE`, or for a Unix
/// socket `postgresql://user@:port/database?host=/DIRECTORY`.
///
/// It prints as `host:port`, so that no password reaches a report. `PGPASSWORD` supplies one that the URL lacks.
#[derive(Clone, PartialEq, Eq)]
pub struct Url {
    pub host: String,
    pub port: u16,
    pub user: String,
    pub(crate) password: Option<String>,
    pub(crate) database: String,
    /// If the URL says.
    tls: Option<Tls>,
    pub(crate) root_certificate: Option<PathBuf>,
    /// For how long the server's machine may answer no packet.
    pub(crate) silence_limit: Option<Duration>,
    pub(crate) allows_md5: bool,
    /// For the first message of a session.
    pub(crate) settings: Vec<(&'static str, &'static str)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Tls {
    IfDemanded,
    IfOffered,
    Never,
    /// Encrypted. As with every mode, the certificate's issuer is verified if a root certificate is named.
    Required,
    VerifiedIssuer,
    /// The certificate must also have the host's name.
    Verified,
}

impl FromStr for Url {
    type Err = String;

    fn from_str(text: &str) -> Result<Url, String> {
        let rest = text.strip_prefix("postgresql://").or_else(|| text.strip_prefix("postgres://"));
        let rest = rest.ok_or("expected postgresql://user@host:port/database")?;
        let (rest, options) = rest.split_once('?').unwrap_or((rest, ""));
        let (authority, database) = rest.split_once('/').unwrap_or((rest, ""));
        let (credentials, address) = authority.rsplit_once('@').unwrap_or(("postgres", authority));
        let (user, password) = match credentials.split_once(':') {
            Some((user, password)) => (user, Some(decode(password))),
            None => (credentials, std::env::var("PGPASSWORD").ok()),
        };
        let (host, port) = match address.rsplit_once(':').filter(|_| !address.ends_with(']')) {
            Some((host, port)) => (host, port.parse().map_err(|_| format!("{port:?} is not a port"))?),
            None => (address, 5432),
        };
        let mut url = Url {
            host: decode(host.trim_matches(['[', ']'])),
            port,
            user: decode(user),
            password,
            database: decode(if database.is_empty() { user } else { database }),
            tls: None,
            root_certificate: None,
            silence_limit: None,
            allows_md5: false,
            settings: Vec::new(),
        };
        options.split('&').filter(|option| !option.is_empty()).try_for_each(|option| url.set(option))?;
        Ok(url)
    }
}

impl Url {
    pub fn with_user(self, user: &str, password: &str) -> Url {
        Url { user: user.into(), password: Some(password.into()), ..self }
    }

    /// Another user, with the same password.
    pub fn with_role(self, user: &str) -> Url {
        Url { user: user.into(), ..self }
    }

    pub fn password(&self) -> Option<&str> {
        self.password.as_deref()
    }

    pub fn with_setting(mut self, name: &'static str, value: &'static str) -> Url {
        self.settings.push((name, value));
        self
    }

    pub fn with_database(self, database: &str) -> Url {
        Url { database: database.into(), ..self }
    }

    /// A machine that loses its power closes no connection. With these, a client that is waiting for an answer
    /// learns of it within a second of the machine's return. A server that merely hangs is still waited for.
    pub fn with_keepalives(self) -> Url {
        // So long that the caller's own time limit comes first.
        self.with_silence_limit(Duration::from_secs(120))
    }

    /// The same, and a connection ends once that machine has been silent for so long.
    pub fn with_silence_limit(self, limit: Duration) -> Url {
        Url { silence_limit: Some(limit), ..self }
    }

    /// For a PostgreSQL whose passwords are older than SCRAM. Ledgerline never asks for it.
    pub fn with_md5(self) -> Url {
        Url { allows_md5: true, ..self }
    }

    /// A URL that names a root certificate and no mode gets the strictest.
    pub(crate) fn verifies_host(&self) -> bool {
        matches!(self.tls, None | Some(Tls::Verified))
    }

    /// What the URL does not say about TLS comes from `PGSSLMODE` and `PGSSLROOTCERT`, or else it is preferred.
    pub fn with_libpqs_default_tls(mut self) -> Result<Url, String> {
        if self.tls.is_none() {
            self.set(&format!("sslmode={}", std::env::var("PGSSLMODE").unwrap_or("prefer".into())))?;
        }
        self.root_certificate =
            self.root_certificate.or(std::env::var_os("PGSSLROOTCERT").map(PathBuf::from));
        Ok(self)
    }

    /// The default is not libpq's, which a benchmark must not pay for unawares.
    pub(crate) fn tls(&self) -> Tls {
        self.tls.unwrap_or(Tls::IfDemanded)
    }

    /// The same as libpq's environment variables, for a program that uses another driver.
    pub fn environment(&self) -> Vec<(&'static str, String)> {
        let mode = match self.tls() {
            Tls::IfOffered => "prefer",
            Tls::IfDemanded => "allow",
            Tls::Never => "disable",
            Tls::Required => "require",
            Tls::VerifiedIssuer => "verify-ca",
            Tls::Verified => "verify-full",
        };
        let mut variables = vec![
            ("PGHOST", self.host.clone()),
            ("PGPORT", self.port.to_string()),
            ("PGUSER", self.user.clone()),
            ("PGDATABASE", self.database.clone()),
            ("PGSSLMODE", mode.into()),
        ];
        variables.extend(self.password.clone().map(|password| ("PGPASSWORD", password)));
        variables
            .extend(self.root_certificate.iter().map(|path| ("PGSSLROOTCERT", path.display().to_string())));
        variables
    }

    /// Where the server's Unix socket is, if the host is a directory.
    pub(crate) fn socket_path(&self) -> Option<String> {
        self.host.starts_with('/').then(|| format!("{}/.s.PGSQL.{}", self.host, self.port))
    }

    fn set(&mut self, option: &str) -> Result<(), String> {
        match option.split_once('=').unwrap_or((option, "")) {
            ("sslmode", "disable") => self.tls = Some(Tls::Never),
            ("sslmode", "allow") => self.tls = Some(Tls::IfDemanded),
            ("sslmode", "prefer") => self.tls = Some(Tls::IfOffered),
            ("sslmode", "require") => self.tls = Some(Tls::Required),
            ("sslmode", "verify-ca") => self.tls = Some(Tls::VerifiedIssuer),
            ("sslmode", "verify-full") => self.tls = Some(Tls::Verified),
            ("sslrootcert", path) => self.root_certificate = Some(decode(path).into()),
            ("host", host) => self.host = decode(host),
            ("password", password) => self.password = Some(decode(password)),
            (name, _) => return Err(format!("the option {name:?} is unknown, or its value is")),
        }
        Ok(())
    }
}

fn decode(text: &str) -> String {
    percent_encoding::percent_decode_str(text).decode_utf8_lossy().into_owned()
}

impl fmt::Display for Url {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

impl fmt::Debug for Url {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn password_is_decoded_and_never_printed() {
        let url: Url = "postgres://fan:p%40ss@[::1]:6000/shop?sslmode=require".parse().unwrap();
        assert_eq!((url.user.as_str(), url.password.as_deref()), ("fan", Some("p@ss")));
        assert_eq!(format!("{url:?}"), "::1:6000");
    }

    #[test]
    fn a_directory_names_a_unix_socket() {
        for text in ["postgres://fan@:6000/shop?host=/run/shop", "postgres://fan@%2Frun%2Fshop:6000/shop"] {
            assert_eq!(text.parse::<Url>().unwrap().socket_path().unwrap(), "/run/shop/.s.PGSQL.6000");
        }
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["localhost", "postgres://host:port", "postgres://host?sslmode=perhaps"] {
            assert!(text.parse::<Url>().is_err(), "{text}");
        }
    }
}
