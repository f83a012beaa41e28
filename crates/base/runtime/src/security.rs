//! Mutual TLS between nodes. Whoever holds a certificate from the cluster's authority is trusted,
//! unless the authority has revoked it.

use crate::transport::Stream;
use rustls::client::WebPkiServerVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use std::error::Error;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// How connections between nodes are protected. By default they are not.
#[derive(Clone, Default)]
pub struct Security {
    tls: Option<(TlsConnector, TlsAcceptor)>,
}

/// The date, but never one before 1976. Our certificates begin in 1975, and a clock that has lost its battery in 1970.
#[derive(Debug)]
struct Calendar;

impl TimeProvider for Calendar {
    fn current_time(&self) -> Option<UnixTime> {
        const EARLIEST: Duration = Duration::from_secs(6 * 366 * 24 * 3600);
        Some(UnixTime::since_unix_epoch(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().max(EARLIEST)))
    }
}

impl Security {
    /// The name that a node's certificate must carry, whatever its host is called.
    pub const NODE_NAME: &str = "node.ledgerline.invalid";

    /// All are in PEM form. `revoked` is the authority's revocation list, or empty.
    pub fn mutual_tls(
        authority: &[u8],
        certificate: &[u8],
        key: &[u8],
        revoked: &[u8],
    ) -> Result<Security, Box<dyn Error + Send + Sync>> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(authority)?)?;
        let roots = Arc::new(roots);
        let chain = vec![CertificateDer::from_pem_slice(certificate)?];
        let key = PrivateKeyDer::from_pem_slice(key)?;
        let revoked: Vec<_> =
            CertificateRevocationListDer::pem_slice_iter(revoked).collect::<Result<_, _>>()?;
        let provider = provider();
        let callees = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
        let callers = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let client = ClientConfig::builder_with_details(provider.clone(), Arc::new(Calendar))
            .with_safe_default_protocol_versions()?
            .with_webpki_verifier(callees.with_crls(revoked.clone()).build()?)
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let server = ServerConfig::builder_with_details(provider.clone(), Arc::new(Calendar))
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(callers.with_crls(revoked).build()?)
            .with_single_cert(chain, key)?;
        Ok(Security { tls: Some((Arc::new(client).into(), Arc::new(server).into())) })
    }

    pub(crate) fn uses_tls(&self) -> bool {
        self.tls.is_some()
    }

    pub(crate) async fn as_caller(&self, socket: Stream) -> io::Result<Stream> {
        let Some((connector, _)) = &self.tls else { return Ok(socket) };
        let name = ServerName::try_from(Self::NODE_NAME).expect("a valid host name");
        Ok(Box::new(TlsStream::from(connector.connect(name, socket).await?)))
    }

    pub(crate) async fn as_callee(&self, socket: Stream) -> io::Result<Stream> {
        let Some((_, acceptor)) = &self.tls else { return Ok(socket) };
        Ok(Box::new(TlsStream::from(acceptor.accept(socket).await?)))
    }
}

/// TLS for those who prove who they are in another way, such as a browser with a password.
pub fn tls_for_clients(certificate: &[u8], key: &[u8]) -> Result<TlsAcceptor, Box<dyn Error + Send + Sync>> {
    let server = ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(
            vec![CertificateDer::from_pem_slice(certificate)?],
            PrivateKeyDer::from_pem_slice(key)?,
        )?;
    Ok(Arc::new(server).into())
}

#[allow(deprecated, reason = "the other provider is a large C library, which takes minutes to build")]
fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}
