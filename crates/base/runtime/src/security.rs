//! TLS between nodes, and for clients. A peer is trusted if the cluster's authority has certified it under
//! [`Security::NODE_NAME`], and has not revoked that.

mod authorities;
mod names;
mod renewal;
mod revocation;
mod screened;

use self::authorities::{Authorities, Verifier};
use self::screened::Screened;
use crate::transport::Stream;
use rustls::client::danger::ServerCertVerifier;
use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, ParsedCertificate};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ServerConfig};
use sha2::{Digest, Sha256, Sha384, Sha512};
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub use self::renewal::Certificates;
pub use self::revocation::Revocations;

type Error = Box<dyn std::error::Error + Send + Sync>;

/// How connections between nodes are protected. By default they are not.
#[derive(Clone, Default)]
pub struct Security {
    certificates: Option<Certificates>,
}

/// The texts that a node's TLS is made from.
#[derive(Clone, Default, PartialEq)]
pub struct Pem {
    /// All that are trusted.
    pub authorities: String,
    /// The node's own certificate, and then any intermediates.
    pub chain: String,
    pub key: String,
    /// Any number of revocation lists.
    pub revoked: String,
    /// Those that vouch for clients, and for no node. Without any, no client is asked for a certificate.
    pub client_authorities: String,
    /// The hosts that have been taken out of the cluster, one on each line. Their certificates count as revoked.
    pub removed_hosts: String,
}

/// What one version of the [`Pem`] gives.
pub struct Tls {
    to_peers: TlsConnector,
    from_peers: TlsAcceptor,
    verifier: Arc<Verifier>,
    /// The revoked ones too.
    authorities: Arc<[CertificateDer<'static>]>,
    /// For those who may prove who they are in another way, such as a password.
    pub from_clients: TlsAcceptor,
    /// The certificate's `tls-server-end-point` of RFC 5929, if its kind of signature has one.
    pub channel_binding: Option<Vec<u8>>,
    /// Why a peer with the same authorities would refuse this node.
    pub flaw: Option<rustls::Error>,
    /// The earliest [`expiry`] in its chain, or else that of the authority behind it.
    expiry: Option<u64>,
    /// The common name in its certificate.
    name: Option<String>,
}

/// The date, but never one before 1976. Our certificates begin in 1975, and a clock that has lost its battery in 1970.
#[derive(Debug)]
struct Calendar;

impl Calendar {
    fn now() -> UnixTime {
        const EARLIEST: Duration = Duration::from_secs(6 * 366 * 24 * 3600);
        UnixTime::since_unix_epoch(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().max(EARLIEST))
    }
}

impl TimeProvider for Calendar {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Calendar::now())
    }
}

impl Tls {
    pub fn new(pem: &Pem) -> Result<Tls, Error> {
        let chain: Vec<CertificateDer> = sections(&pem.chain)?;
        let (own, intermediates) = chain.split_first().ok_or("the node has no certificate")?;
        let listed = Revocations::from_pem(&pem.revoked)?;
        let revocations = listed.clone().with_hosts(&pem.removed_hosts, own);
        let (authorities, provider) = (sections::<CertificateDer>(&pem.authorities)?, provider());
        let of_nodes =
            Authorities::new(&revocations.spare(&authorities))?.ok_or("no authority is trusted")?;
        let of_clients = Authorities::new(&listed.spare(&sections(&pem.client_authorities)?))?;
        let key = PrivateKeyDer::from_pem_slice(pem.key.as_bytes())?;
        let verifier = Arc::new(Verifier { authorities: of_nodes, revocations, is_mandatory: true });
        let as_callee = verifier.verify_server_cert(own, intermediates, &node_name(), &[], Calendar::now());
        let flaw = as_callee.and(verifier.verify_client_cert(own, intermediates, Calendar::now())).err();
        let (channel_binding, name) = (channel_binding(own), common_name(own));
        let issuers =
            authorities.iter().filter(|it| chain.iter().any(|link| names::names_as_issuer(link, it)));
        let expiry =
            chain.iter().filter_map(|it| expiry(it)).chain(issuers.filter_map(|it| expiry(it)).max()).min();
        let to_peers = ClientConfig::builder_with_details(provider.clone(), Arc::new(Calendar))
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let server = ServerConfig::builder_with_details(provider.clone(), Arc::new(Calendar))
            .with_safe_default_protocol_versions()?;
        let from_peers = server
            .clone()
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain.clone(), key.clone_key())?;
        let from_clients = if let Some(authorities) = of_clients {
            let clients = Verifier { authorities, revocations: listed, is_mandatory: false };
            let mut config =
                server.with_client_cert_verifier(Arc::new(clients)).with_single_cert(chain, key)?;
            // A resumed session would outlast its certificate.
            (config.session_storage, config.send_tls13_tickets) = (Arc::new(NoServerSessionStorage {}), 0);
            config
        } else {
            server.with_no_client_auth().with_single_cert(chain, key)?
        };
        Ok(Tls {
            to_peers: Arc::new(to_peers).into(),
            from_peers: Arc::new(from_peers).into(),
            from_clients: Arc::new(from_clients).into(),
            verifier,
            authorities: authorities.into(),
            channel_binding,
            flaw,
            expiry,
            name,
        })
    }
}

impl Security {
    /// The name that a node's certificate must carry, whatever its host is called.
    pub const NODE_NAME: &str = "node.ledgerline.invalid";
    /// What comes before the host in the common name of a certificate that Ledgerline issues.
    pub const NAME_PREFIX: &str = "Ledgerline ";

    pub fn mutual_tls(certificates: Certificates) -> Security {
        Security { certificates: Some(certificates) }
    }

    pub(crate) fn uses_tls(&self) -> bool {
        self.certificates.is_some()
    }

    /// For how much longer its certificate is valid.
    pub(crate) fn seconds_left(&self) -> Option<u64> {
        Some(self.certificates.as_ref()?.current().expiry?.saturating_sub(Calendar::now().as_secs()))
    }

    /// The metric that a process reports if its certificate would be refused with the key of `host`.
    pub fn metric_for(host: &str) -> String {
        format!("certificate_name{{host={}}}", serde_json::Value::from(host))
    }

    pub(crate) fn own_metric(&self) -> Option<String> {
        let name = self.certificates.as_ref()?.current().name.clone()?;
        Some(Security::metric_for(name.strip_prefix(Security::NAME_PREFIX).unwrap_or(&name)))
    }

    pub(crate) async fn as_caller(&self, socket: Stream) -> io::Result<Stream> {
        let Some(certificates) = &self.certificates else { return Ok(socket) };
        let tls = certificates.current();
        Ok(Screened::boxed(tls.to_peers.connect(node_name(), socket).await?, certificates, &tls))
    }

    pub(crate) async fn as_callee(&self, socket: Stream) -> io::Result<Stream> {
        let Some(certificates) = &self.certificates else { return Ok(socket) };
        let tls = certificates.current();
        let stream = tls.from_peers.accept(socket).await?;
        // A company's authority also certifies many who are no nodes.
        let theirs = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let theirs =
            theirs.ok_or(rustls::Error::NoCertificatesPresented).and_then(ParsedCertificate::try_from);
        theirs.and_then(|theirs| verify_server_name(&theirs, &node_name())).map_err(io::Error::other)?;
        Ok(Screened::boxed(stream, certificates, &tls))
    }
}

/// The common name in the certificate that a client of [`Tls::from_clients`] has shown. Empty if that has none, or several.
pub fn certified_name(connection: &rustls::ServerConnection) -> Option<String> {
    Some(common_name(connection.peer_certificates()?.first()?).unwrap_or_default())
}

fn common_name(certificate: &[u8]) -> Option<String> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let [name] = Vec::from_iter(certificate.subject().iter_common_name())[..] else { return None };
    name.as_str().ok().map(String::from)
}

fn node_name() -> ServerName<'static> {
    ServerName::try_from(Security::NODE_NAME).expect("a valid host name")
}

/// Each section by itself. One begins a line, or follows a byte order mark or the end of another, as where files have
/// been joined. Elsewhere in a line it is a remark.
fn pieces(text: &str) -> impl Iterator<Item = String> {
    const BEGINNING: &str = "\n-----BEGIN";
    let text = format!("\n{text}")
        .replace("\r\n", "\n")
        .replace(['\u{feff}', '\r'], "\n")
        .replace("----------BEGIN", "-----\n-----BEGIN");
    Vec::from_iter(text.split(BEGINNING).skip(1).map(|rest| format!("-----BEGIN{rest}"))).into_iter()
}

fn sections<T: PemObject>(text: &str) -> Result<Vec<T>, Error> {
    let all = pieces(text).flat_map(|piece| Vec::from_iter(T::pem_slice_iter(piece.as_bytes())));
    Ok(all.collect::<Result<_, _>>()?)
}

/// In seconds since 1970.
fn expiry(certificate: &[u8]) -> Option<u64> {
    x509_parser::parse_x509_certificate(certificate).ok()?.1.validity().not_after.timestamp().try_into().ok()
}

/// The certificate's digest, by the function that its own signature uses.
fn channel_binding(certificate: &[u8]) -> Option<Vec<u8>> {
    use x509_parser::oid_registry::*;
    let signature = x509_parser::parse_x509_certificate(certificate).ok()?.1.signature_algorithm.algorithm;
    let is = |kinds: [Oid; 2]| kinds.contains(&signature);
    if is([OID_PKCS1_SHA256WITHRSA, OID_SIG_ECDSA_WITH_SHA256]) {
        Some(Sha256::digest(certificate).to_vec())
    } else if is([OID_PKCS1_SHA384WITHRSA, OID_SIG_ECDSA_WITH_SHA384]) {
        Some(Sha384::digest(certificate).to_vec())
    } else {
        is([OID_PKCS1_SHA512WITHRSA, OID_SIG_ECDSA_WITH_SHA512]).then(|| Sha512::digest(certificate).to_vec())
    }
}

#[allow(deprecated, reason = "the other provider is a large C library, which takes minutes to build")]
fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}
