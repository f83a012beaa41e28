//! Host rules, in the format of PostgreSQL's `pg_hba.conf`. The first rule that matches decides.
//!
//! Invariant: a file counts whole or not at all. A word that PostgreSQL would give a meaning which we do not is an error,
//! since to pass over a rule could let in whom it was to keep out.

mod parse;
#[cfg(test)]
mod tests;

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use crate::{Attempt, Network};

/// The file is read for a login, but no more often than this.
const READ_EVERY: Duration = Duration::from_secs(1);

/// The rules of a file, which may change.
pub struct HostRules {
    path: PathBuf,
    known: Mutex<Known>,
}

struct Known {
    rules: Arc<[Rule]>,
    read_at: Instant,
    has_complained: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use the host rules in {}: {reason}", path.display())]
pub struct BadRules {
    path: PathBuf,
    reason: String,
}

/// What a client that the rules let through has yet to give.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Proof {
    Password,
    Nothing,
}

/// In PostgreSQL's words, by which people search.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("no pg_hba.conf entry for {0}")]
    NoRule(String),
    #[error("pg_hba.conf rejects connection for {0}")]
    Rejected(String),
    #[error("connection requires a valid client certificate")]
    NoCertificate,
    #[error("certificate authentication failed for user \"{0}\"")]
    AnothersCertificate(String),
}

struct Rule {
    origin: Origin,
    databases: Vec<Name>,
    users: Vec<Name>,
    /// `None` rejects.
    proof: Option<Proof>,
    certificate: Certificate,
}

enum Origin {
    UnixSocket,
    AnyAddress,
    Network(Network),
    /// Clients without TLS, which are refused before any rule is looked at.
    Unencrypted,
}

enum Name {
    All,
    Exactly(String),
    MemberOf(String),
    SameUser,
    SameRole,
    /// There is none. As in PostgreSQL, a connection for logical replication goes by its database.
    PhysicalReplication,
}

#[derive(Clone, Copy, PartialEq)]
enum Certificate {
    Needless,
    Anybodys,
    TheUsers,
}

impl HostRules {
    pub fn open(path: &Path) -> Result<HostRules, BadRules> {
        let known = Known { rules: read(path)?, read_at: Instant::now(), has_complained: false };
        Ok(HostRules { path: path.to_owned(), known: Mutex::new(known) })
    }

    pub fn judge(&self, attempt: &Attempt) -> Result<Proof, Refusal> {
        judge(&self.current(), attempt)
    }

    fn current(&self) -> Arc<[Rule]> {
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        if known.read_at.elapsed() >= READ_EVERY {
            known.read_at = Instant::now();
            let renewed = read(&self.path).map(|rules| known.rules = rules);
            if let (Err(error), false) = (&renewed, known.has_complained) {
                tracing::warn!(%error, "keeping the old host rules");
            }
            known.has_complained = renewed.is_err();
        }
        known.rules.clone()
    }
}

fn read(path: &Path) -> Result<Arc<[Rule]>, BadRules> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
    let rules = text.and_then(|text| parse::file(&text));
    rules.map(Arc::from).map_err(|reason| BadRules { path: path.to_owned(), reason })
}

fn judge(rules: &[Rule], attempt: &Attempt) -> Result<Proof, Refusal> {
    let who = || {
        let host = attempt.address.map_or("[local]".into(), |address| address.to_string());
        format!("host \"{host}\", user \"{}\", database \"{}\"", attempt.user, attempt.database)
    };
    let rule = rules.iter().find(|rule| rule.matches(attempt)).ok_or_else(|| Refusal::NoRule(who()))?;
    let proof = rule.proof.ok_or_else(|| Refusal::Rejected(who()))?;
    match (rule.certificate, attempt.certified_name) {
        (Certificate::Needless, _) => Ok(proof),
        (_, None) => Err(Refusal::NoCertificate),
        (Certificate::TheUsers, Some(name)) if name != attempt.user => {
            Err(Refusal::AnothersCertificate(attempt.user.into()))
        }
        (_, Some(_)) => Ok(proof),
    }
}

impl Rule {
    fn matches(&self, attempt: &Attempt) -> bool {
        self.origin.matches(attempt.address)
            && [attempt.database]
                .iter()
                .chain(attempt.aliases)
                .any(|given| self.databases.iter().any(|name| name.matches(given, attempt)))
            && self.users.iter().any(|name| name.matches(attempt.user, attempt))
    }
}

impl Origin {
    fn matches(&self, address: Option<IpAddr>) -> bool {
        match self {
            Origin::UnixSocket => address.is_none(),
            Origin::AnyAddress => address.is_some(),
            Origin::Network(network) => address.is_some_and(|address| network.contains(address)),
            Origin::Unencrypted => false,
        }
    }
}

impl Name {
    fn matches(&self, given: &str, attempt: &Attempt) -> bool {
        let is_member_of = |group: &str| attempt.groups.iter().any(|it| it == group);
        match self {
            Name::All => true,
            Name::Exactly(name) => name == given,
            Name::MemberOf(group) => is_member_of(group),
            Name::SameUser => given == attempt.user,
            Name::SameRole => is_member_of(given),
            Name::PhysicalReplication => false,
        }
    }
}
