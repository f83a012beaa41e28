//! `ledgerline certificates`, and the directory that it makes.
//!
//! ```text
//! authority.pem, password, metrics-token, revoked.pem    what every machine needs
//! client-authority.pem                                   likewise, if the operator has put one there
//! node.pem, node.key                                     an operator's identity, and that of `up`
//! authority.key                                          issues and revokes certificates
//! names                                                  every `--name` so far
//! machines/HOST/                                         all that one machine needs, with a key of its own
//! revoked/                                               every certificate that has been revoked
//! ```
//!
//! Invariant: a secret is only ever named by its path, so none reaches a log or a list of processes.

use crate::cluster_file::ClusterFile;
use crate::durable;
use crate::privacy;
use anyhow::{Context, Result, anyhow, bail, ensure};
use login::HostRules;
use rand::distr::{Alphanumeric, SampleString};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType, IsCa, Issuer, KeyIdMethod,
    KeyPair, KeyUsagePurpose, RevokedCertParams, date_time_ymd,
};
use runtime::{Certificates, Pem, Revocations, Security, Tls};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use x509_parser::pem::parse_x509_pem;

const AUTHORITY: &str = "authority.pem";
/// Needed only to issue certificates, so it stays off the machines.
const AUTHORITY_KEY: &str = "authority.key";
/// Vouches for the certificates of clients.
const CLIENT_AUTHORITY: &str = "client-authority.pem";
const CERTIFICATE: &str = "node.pem";
const KEY: &str = "node.key";
/// Of the user `ledgerline`, in SQL and at the console, until `ALTER ROLE` changes or removes it.
const PASSWORD: &str = "password";
/// Opens the console's `/metrics`, and nothing else.
const METRICS_TOKEN: &str = "metrics-token";
const REVOCATION_LIST: &str = "revoked.pem";
const END_OF_LIST: &str = "-----END X509 CRL-----";
/// Those by which clients know the cluster, one on each line.
const NAMES: &str = "names";
const MACHINES: &str = "machines";
const REVOKED: &str = "revoked";
/// How `--renew` names the certificate that is no machine's.
const OPERATOR: &str = "operator";

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to fill. What is already there is kept
    #[arg(long, value_name = "DIR")]
    out: Credentials,
    /// The cluster file. Each of its machines gets a key of its own [default: none, which is enough for `up`]
    #[arg(long)]
    file: Option<PathBuf>,
    /// Another name by which clients know the cluster, such as a load balancer's, for the certificates that are
    /// issued from now on [default: those given before]
    #[arg(long = "name", value_name = "HOST")]
    names: Vec<String>,
    /// Give this machine, or `operator`, a new key, and revoke its old one [default: none]
    #[arg(long, value_name = "HOST")]
    renew: Vec<String>,
    /// Revoke the key of this machine, which has left the cluster file [default: none]
    #[arg(long, value_name = "HOST")]
    revoke: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials(PathBuf);

/// The first certificate of [`AUTHORITY`], which may be the operator's own, with its key.
struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// What follows a certificate that it has issued, so that clients who trust only a root above it can verify that.
    intermediates: String,
}

/// Each handshake signs with a machine's key and checks the authority's, which takes ten times as long on the next larger curve.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

impl Authority {
    /// Makes a key, and a chain that is good for a node and for clients who know it by one of `names`.
    fn certify(&self, owner: &str, names: &[String]) -> Result<(String, String)> {
        let always = [Security::NODE_NAME, "localhost", "127.0.0.1"].map(String::from);
        let mut parameters = CertificateParams::new([names, &always].concat())?;
        parameters.distinguished_name.push(DnType::CommonName, format!("{}{owner}", Security::NAME_PREFIX));
        parameters.extended_key_usages = vec![ServerAuth, ClientAuth];
        parameters.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        Ok((key.serialize_pem(), parameters.signed_by(&key, &self.issuer)?.pem() + &self.intermediates))
    }

    fn revocation_list(&self, certificates: &[String]) -> Result<String> {
        // Like the certificates it is valid at any date, so a wrong clock can neither cut a machine off nor let one in.
        let (always, never) = (date_time_ymd(1975, 1, 1), date_time_ymd(4096, 1, 1));
        let mut revoked_certs = Vec::new();
        for certificate in certificates {
            revoked_certs.push(RevokedCertParams {
                serial_number: serial_number(certificate)?.into(),
                revocation_time: always,
                reason_code: None,
                invalidity_date: None,
            });
        }
        let list = CertificateRevocationListParams {
            this_update: always,
            next_update: never,
            crl_number: (revoked_certs.len() as u64 + 1).into(),
            issuing_distribution_point: None,
            revoked_certs,
            key_identifier_method: KeyIdMethod::Sha256,
        };
        Ok(list.signed_by(&self.issuer).context("the authority cannot sign a revocation list")?.pem()?)
    }
}

impl std::str::FromStr for Credentials {
    type Err = std::io::Error;

    fn from_str(path: &str) -> std::io::Result<Credentials> {
        std::path::absolute(path).map(Credentials)
    }
}

impl Credentials {
    /// The machine's own, if this is a whole directory of `ledgerline certificates` and not just its part.
    pub fn of_machine(&self, host: &str) -> Credentials {
        Some(self.machine(host)).filter(|own| own.has(KEY)).unwrap_or_else(|| self.clone())
    }

    fn machine(&self, host: &str) -> Credentials {
        Credentials(self.0.join(MACHINES).join(host))
    }

    pub fn security(&self, removed_hosts: Option<PathBuf>) -> Result<Security> {
        self.certificates(removed_hosts).map(Security::mutual_tls)
    }

    fn certificates(&self, removed_hosts: Option<PathBuf>) -> Result<Certificates> {
        let (files, lists) = (self.clone(), self.0.join(REVOCATION_LIST));
        let read_revoked =
            move || String::from_utf8_lossy(&fs::read(&lists).unwrap_or_default()).into_owned();
        let read = move || {
            // Damage must not keep a process from starting. The supervisor writes the file anew.
            let removed_hosts = removed_hosts.iter().flat_map(fs::read_to_string).collect();
            Ok(Pem { removed_hosts, ..files.pem()? })
        };
        Certificates::new(read, read_revoked)
            .map_err(|error| anyhow!("cannot use the certificates in {}: {error:#}", self.0.display()))
    }

    /// What this directory gives to [`Self::security`].
    pub fn pem(&self) -> Result<Pem> {
        Ok(Pem {
            authorities: self.read(AUTHORITY)?,
            chain: self.read(CERTIFICATE)?,
            key: self.read(KEY)?,
            revoked: self.read_if_there(REVOCATION_LIST)?.unwrap_or_default(),
            client_authorities: self.read_if_there(CLIENT_AUTHORITY)?.unwrap_or_default(),
            ..Pem::default()
        })
    }

    pub fn console_guard(
        &self,
        accounts: impl console::Accounts + 'static,
        rules: Option<HostRules>,
    ) -> Result<console::Guard> {
        let token = self.read_if_there(METRICS_TOKEN)?.map(|token| token.trim_end().to_owned());
        Ok(console::Guard {
            certificates: self.certificates(None)?,
            accounts: Box::new(accounts),
            rules,
            metrics_token: token.filter(|token| !token.is_empty()),
        })
    }

    pub fn gateway_guard(
        &self,
        rules: Option<HostRules>,
        cluster: &protocol::Topology,
    ) -> Result<gateway::Guard> {
        Ok(gateway::Guard::new(self.certificates(None)?, &self.password()?, rules, cluster))
    }

    /// New ones in `path`, for a cluster that nobody is to reach but this process and its children.
    pub fn for_one_use(path: PathBuf) -> Result<Credentials> {
        if path.exists() {
            fs::remove_dir_all(&path)?;
        }
        let credentials = Credentials(path);
        credentials.issue(OPERATOR, &[], &credentials.authority()?)?;
        credentials.write_secret(PASSWORD).map(|()| credentials)
    }

    fn write_secret(&self, name: &str) -> Result<()> {
        self.write(name, &(Alphanumeric.sample_string(&mut rand::rng(), 32) + "\n"))
    }

    pub fn password(&self) -> Result<String> {
        let password = self.read(PASSWORD)?.trim_end().to_owned();
        ensure!(
            !password.is_empty(),
            "{} is empty, and must hold a password",
            self.0.join(PASSWORD).display()
        );
        Ok(password)
    }

    fn read(&self, name: &str) -> Result<String> {
        let path = self.0.join(name);
        if [KEY, AUTHORITY_KEY, PASSWORD, METRICS_TOKEN].contains(&name) {
            // The operator may have chosen to share it with a group.
            privacy::withhold(&path, privacy::OUTSIDERS);
        }
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    fn read_if_there(&self, name: &str) -> Result<Option<String>> {
        self.has(name).then(|| self.read(name)).transpose()
    }

    fn write(&self, name: &str, text: &str) -> Result<()> {
        let path = self.0.join(name);
        privacy::withhold(&path, privacy::OUTSIDERS);
        durable::create_dir_all(&self.0)
            .and_then(|()| durable::write(&path, text.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn has(&self, name: &str) -> bool {
        self.0.join(name).exists()
    }

    fn authority(&self) -> Result<Authority> {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, "Ledgerline cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        if !self.has(AUTHORITY) {
            let key = new_key()?;
            self.write(AUTHORITY_KEY, &key.serialize_pem())?;
            self.write(AUTHORITY, &parameters.self_signed(&key)?.pem())?;
        }
        let authorities = self.read(AUTHORITY)?;
        let key = KeyPair::from_pem(&self.read(AUTHORITY_KEY)?).with_context(|| {
            format!("{AUTHORITY_KEY} must be an unencrypted key in PKCS #8 form, as `openssl pkey` writes it")
        })?;
        let first = parse_x509_pem(authorities.as_bytes())?.1;
        let is_root = first.parse_x509().map(|it| it.issuer() == it.subject())?;
        let authority = Authority {
            issuer: Issuer::from_ca_cert_der(&first.contents.into(), key)?,
            intermediates: if is_root { String::new() } else { authorities.clone() },
        };
        // A trial, before any file is replaced.
        let (key, chain) = authority.certify(OPERATOR, &[])?;
        let trial = Tls::new(&Pem { authorities, chain, key, ..Pem::default() });
        match trial.map_err(|error| anyhow!(error))?.flaw {
            Some(flaw) => {
                bail!("what {AUTHORITY_KEY} signs as the first of {AUTHORITY} does not verify: {flaw}")
            }
            None => Ok(authority),
        }
    }

    fn issue(&self, owner: &str, names: &[String], authority: &Authority) -> Result<()> {
        let (key, chain) = authority.certify(owner, names)?;
        // The certificate comes last, so an interrupted run leaves a key that the next one replaces.
        self.write(KEY, &key)?;
        self.write(CERTIFICATE, &chain)
    }

    /// Moves the certificates of `holders` among the revoked ones, and writes the list of those. It changes nothing if
    /// that list would not count for one of them.
    fn revoke(&self, holders: &[Credentials], authority: &Authority) -> Result<()> {
        let folder = Credentials(self.0.join(REVOKED));
        let earlier = self.entries(REVOKED)?.into_iter().map(|name| folder.read(&name));
        let certificates: Vec<_> =
            holders.iter().map(|it| it.read(CERTIFICATE)).chain(earlier).collect::<Result<_>>()?;
        let mut lists = authority.revocation_list(&certificates)?;
        let parse = |list: &str| {
            Revocations::from_pem(list).map_err(|error| anyhow!("cannot use {REVOCATION_LIST}: {error}"))
        };
        let revocations = parse(&lists)?;
        for (holder, certificate) in holders.iter().zip(&certificates) {
            ensure!(
                revocations.covers(&parse_x509_pem(certificate.as_bytes())?.1.contents),
                "only the authority that issued {} can revoke it. Add that authority's list to {REVOCATION_LIST}, \
                 remove the certificate, and run this again without --renew or --revoke. No key was revoked",
                holder.0.join(CERTIFICATE).display()
            );
        }
        // An earlier authority's, and any that an operator has added.
        for list in self.read_if_there(REVOCATION_LIST)?.unwrap_or_default().split_inclusive(END_OF_LIST) {
            if !revocations.includes(&parse(list)?) {
                lists = format!("{lists}{}\n", list.trim());
            }
        }
        for certificate in &certificates[..holders.len()] {
            let name: String = serial_number(certificate)?.iter().map(|byte| format!("{byte:02x}")).collect();
            folder.write(&format!("{name}.pem"), certificate)?;
        }
        self.write(REVOCATION_LIST, &lists)?;
        for holder in holders.iter().filter(|holder| holder.has(CERTIFICATE)) {
            durable::remove_file(&holder.0.join(CERTIFICATE))?;
        }
        Ok(())
    }

    fn entries(&self, folder: &str) -> Result<Vec<String>> {
        if !self.has(folder) {
            return Ok(Vec::new());
        }
        fs::read_dir(self.0.join(folder))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into()))
            .collect()
    }
}

fn serial_number(certificate: &str) -> Result<Vec<u8>> {
    Ok(parse_x509_pem(certificate.as_bytes())?.1.parse_x509()?.raw_serial().to_vec())
}

pub fn run(Arguments { out, file, names, renew, revoke }: Arguments) -> Result<()> {
    let machines = file.as_deref().map(ClusterFile::read).transpose()?.map(|file| file.machines);
    let listed: Vec<_> = machines.into_iter().flatten().map(|machine| machine.host).collect();
    let known = out.entries(MACHINES)?;
    for host in renew.iter().filter(|host| *host != OPERATOR).chain(&revoke) {
        ensure!(known.contains(host), "{} has no key for a machine {host}", out.0.display());
    }
    for host in &revoke {
        ensure!(!listed.contains(host), "{host} is still in the cluster file; --renew gives it a new key");
    }
    // Names are remembered, so one that no certificate can hold would fail every later run.
    CertificateParams::new(names.clone()).context("a --name is not a valid host name")?;

    let authority = out.authority()?;
    let earlier = out.read_if_there(NAMES)?.unwrap_or_default();
    let names = Vec::from_iter(earlier.lines().map(str::to_owned).chain(names).collect::<BTreeSet<_>>());
    out.write(NAMES, &names.join("\n"))?;
    let holder = |host: &String| if known.contains(host) { out.machine(host) } else { out.clone() };
    out.revoke(&Vec::from_iter(renew.iter().chain(&revoke).map(holder)), &authority)?;
    for host in &revoke {
        fs::remove_dir_all(out.machine(host).0)?;
    }
    // Whoever has a revoked key has had these too.
    let has_revoked = !(renew.is_empty() && revoke.is_empty());
    for secret in [PASSWORD, METRICS_TOKEN].into_iter().filter(|secret| has_revoked || !out.has(secret)) {
        out.write_secret(secret)?;
    }
    if !out.has(CERTIFICATE) {
        out.issue(OPERATOR, &names, &authority)?;
    }
    for host in out.entries(MACHINES)?.into_iter().chain(listed) {
        let machine = out.machine(&host);
        if !machine.has(CERTIFICATE) {
            machine.issue(&host, &[&names[..], std::slice::from_ref(&host)].concat(), &authority)?;
        }
        for name in [AUTHORITY, PASSWORD, METRICS_TOKEN, REVOCATION_LIST] {
            machine.write(name, &out.read(name)?)?;
        }
        match out.read_if_there(CLIENT_AUTHORITY)? {
            Some(text) => machine.write(CLIENT_AUTHORITY, &text)?,
            None if machine.has(CLIENT_AUTHORITY) => durable::remove_file(&machine.0.join(CLIENT_AUTHORITY))?,
            None => {}
        }
    }

    println!("In {}:", out.0.display());
    for (name, purpose) in [
        ("machines/HOST/", "is all that HOST needs, with a key of its own; copy it there"),
        (AUTHORITY, "lets anyone verify the cluster; give it to clients"),
        (PASSWORD, "is the user ledgerline's, in SQL and at the console"),
        (METRICS_TOKEN, "lets Prometheus read the console's /metrics, and nothing else"),
        ("node.pem, node.key", "identify an operator, or a cluster of `ledgerline up`"),
        (AUTHORITY_KEY, "issues and revokes certificates; keep it off the machines"),
    ] {
        println!("  {name:<20}{purpose}");
    }
    if has_revoked {
        println!(
            "The {PASSWORD} and the {METRICS_TOKEN} are new, and each machine takes them when it restarts."
        );
        println!(
            "A machine refuses a revoked key once it has its new {REVOCATION_LIST}. It closes the connections that were made with it."
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn certificates(out: &Credentials, renew: &[&str]) -> Result<Pem> {
        let renew = renew.iter().map(|it| it.to_string()).collect();
        run(Arguments { out: out.clone(), file: None, names: Vec::new(), renew, revoke: Vec::new() })?;
        out.pem()
    }

    #[test]
    fn a_key_is_refused_whichever_list_names_it_and_whoever_has_signed_that() {
        let folder = tempfile::tempdir().unwrap();
        let [office, new] = ["office", "new"].map(|name| Credentials(folder.path().join(name)));
        let (leaked, fresh) = (certificates(&office, &[]).unwrap(), certificates(&new, &[]).unwrap());
        office.write(AUTHORITY, &(fresh.authorities + &leaked.authorities)).unwrap();
        office.write(AUTHORITY_KEY, &new.read(AUTHORITY_KEY).unwrap()).unwrap();
        let renewed = certificates(&office, &[OPERATOR]).unwrap();
        let is_refused = |pem: &Pem| {
            let revoked = leaked.revoked.clone() + &renewed.revoked;
            Tls::new(&Pem { revoked, ..pem.clone() }).unwrap().flaw.is_some()
        };
        assert_eq!([&leaked, &renewed].map(is_refused), [true, false]);
    }

    #[test]
    fn a_short_serial_number_is_revoked_only_by_its_own_authority_whose_list_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        let office = Credentials(folder.path().to_owned());
        certificates(&office, &[]).unwrap();
        let issuer = Issuer::new(CertificateParams::default(), KeyPair::generate().unwrap());
        let mut parameters = CertificateParams::default();
        parameters.serial_number = Some(7.into());
        let theirs = parameters.signed_by(&KeyPair::generate().unwrap(), &issuer).unwrap();
        office.write(CERTIFICATE, &theirs.pem()).unwrap();
        let refusal = certificates(&office, &[OPERATOR]).err().unwrap().to_string();
        assert!(refusal.contains("only the authority that issued") && office.has(CERTIFICATE), "{refusal}");

        let company = Authority { issuer, intermediates: String::new() };
        office.write(REVOCATION_LIST, &company.revocation_list(&[theirs.pem()]).unwrap()).unwrap();
        assert!(
            Revocations::from_pem(&certificates(&office, &[]).unwrap().revoked).unwrap().covers(theirs.der())
        );
    }
}
