//! `ledgerline certificates`, and the directory that it makes.
//!
//! Invariant: a secret is only ever named by its path, so none reaches a log or a list of processes.

use crate::cluster_file::ClusterFile;
use crate::privacy;
use anyhow::{Context, Result, anyhow};
use rand::distr::{Alphanumeric, SampleString};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use runtime::Security;
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::PathBuf;

const AUTHORITY: &str = "authority.pem";
/// Needed only to issue certificates, so it stays off the machines.
const AUTHORITY_KEY: &str = "authority.key";
const CERTIFICATE: &str = "node.pem";
const KEY: &str = "node.key";
/// Of the user `ledgerline`, in SQL and at the console.
const PASSWORD: &str = "password";

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to fill. An authority and a password that are already there are kept
    #[arg(long, value_name = "DIR")]
    out: Credentials,
    /// The cluster file, whose hosts the certificate will name for clients to verify
    #[arg(long)]
    file: Option<PathBuf>,
    /// Another name by which clients know the cluster, such as a load balancer's
    #[arg(long = "name", value_name = "HOST")]
    names: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials(PathBuf);

impl std::str::FromStr for Credentials {
    type Err = std::io::Error;

    fn from_str(path: &str) -> std::io::Result<Credentials> {
        std::path::absolute(path).map(Credentials)
    }
}

impl Credentials {
    pub fn security(&self) -> Result<Security> {
        let [authority, certificate, key] = [self.read(AUTHORITY)?, self.read(CERTIFICATE)?, self.read(KEY)?];
        Security::mutual_tls(authority.as_bytes(), certificate.as_bytes(), key.as_bytes())
            .map_err(|error| anyhow!("cannot use the certificates in {}: {error}", self.0.display()))
    }

    pub fn console_guard(&self) -> Result<console::Guard> {
        let tls = runtime::tls_for_clients(self.read(CERTIFICATE)?.as_bytes(), self.read(KEY)?.as_bytes());
        Ok(console::Guard { tls: tls.map_err(|error| anyhow!(error))?, password: self.password()? })
    }

    pub fn gateway_guard(&self, cluster: &protocol::Topology) -> Result<gateway::Guard> {
        let console::Guard { tls, password } = self.console_guard()?;
        Ok(gateway::Guard::new(tls, &password, cluster))
    }

    pub fn password(&self) -> Result<String> {
        Ok(self.read(PASSWORD)?.trim_end().to_owned())
    }

    fn read(&self, name: &str) -> Result<String> {
        let path = self.0.join(name);
        if [KEY, AUTHORITY_KEY, PASSWORD].contains(&name) {
            // The operator may have chosen to share it with a group.
            privacy::withhold(&path, privacy::OUTSIDERS);
        }
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    fn write(&self, name: &str, text: &str) -> Result<()> {
        let path = self.0.join(name);
        privacy::withhold(&path, privacy::OUTSIDERS);
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))
    }

    fn has(&self, name: &str) -> bool {
        self.0.join(name).exists()
    }

    fn authority(&self) -> Result<Issuer<'static, KeyPair>> {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, "Ledgerline cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        if !self.has(AUTHORITY) {
            let key = KeyPair::generate()?;
            self.write(AUTHORITY_KEY, &key.serialize_pem())?;
            self.write(AUTHORITY, &parameters.self_signed(&key)?.pem())?;
        }
        Ok(Issuer::new(parameters, KeyPair::from_pem(&self.read(AUTHORITY_KEY)?)?))
    }
}

pub fn run(Arguments { out, file, mut names }: Arguments) -> Result<()> {
    names.extend([Security::NODE_NAME, "localhost", "127.0.0.1"].map(String::from));
    if let Some(file) = file {
        names.extend(ClusterFile::read(&file)?.machines.into_iter().map(|machine| machine.host));
    }
    fs::create_dir_all(&out.0).with_context(|| format!("cannot create {}", out.0.display()))?;

    let mut parameters = CertificateParams::new(names)?;
    parameters.distinguished_name.push(DnType::CommonName, "Ledgerline node");
    parameters.extended_key_usages = vec![ServerAuth, ClientAuth];
    parameters.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate()?;
    out.write(CERTIFICATE, &parameters.signed_by(&key, &out.authority()?)?.pem())?;
    out.write(KEY, &key.serialize_pem())?;
    if !out.has(PASSWORD) {
        out.write(PASSWORD, &(Alphanumeric.sample_string(&mut rand::rng(), 32) + "\n"))?;
    }
    println!("In {}:", out.0.display());
    println!("  {CERTIFICATE}, {KEY}  identify a machine or an operator; copy them to every machine");
    println!("  {AUTHORITY}       lets anyone verify the cluster; copy it too, and give it to clients");
    println!("  {PASSWORD}            is the user ledgerline's, in SQL and at the console; copy it too");
    println!("  {AUTHORITY_KEY}       issues certificates; keep it off the machines");
    Ok(())
}
