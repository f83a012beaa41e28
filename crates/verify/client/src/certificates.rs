//! Which certificates of a server are taken. The rules are libpq's, which are older than those of webpki.

use std::sync::Arc;

use tokio_rustls::rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use tokio_rustls::rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use tokio_rustls::rustls::crypto::{self, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{
    self, CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
};
use x509_parser::prelude::{X509Certificate, X509Version};

use crate::url::{Tls, Url};

type Verdict<T> = Result<T, rustls::Error>;

pub(crate) fn configure(url: &Url) -> Result<ClientConfig, Box<dyn std::error::Error>> {
    #[allow(deprecated, reason = "the same provider as the nodes use, so that only one is built")]
    let provider = Arc::new(crypto::ring::default_provider());
    let roots = match &url.root_certificate {
        Some(path) => Some(CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?),
        None if matches!(url.tls(), Tls::VerifiedIssuer | Tls::Verified) => {
            return Err("verifying the server takes sslrootcert".into());
        }
        None => None,
    };
    let algorithms = provider.signature_verification_algorithms;
    let verifier = Arc::new(Verifier { roots, verifies_host: url.verifies_host(), algorithms });
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    Ok(builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth())
}

#[derive(Debug)]
struct Verifier {
    /// Without any, it takes the server's word for who it is.
    roots: Option<Vec<CertificateDer<'static>>>,
    verifies_host: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

/// Unlike webpki, this also reads version 1.
fn parse<'a>(certificate: &'a CertificateDer) -> Verdict<X509Certificate<'a>> {
    Ok(x509_parser::parse_x509_certificate(certificate).map_err(|_| CertificateError::BadEncoding)?.1)
}

/// Whether `root` vouches for `server` in one of the two ways that webpki rejects: it is that certificate, or has
/// signed it in version 1.
fn vouches_directly(root: &X509Certificate, server: &X509Certificate) -> bool {
    let may_sign = (root.is_ca() || root.version() == X509Version::V1 && root.subject() == root.issuer())
        && matches!(root.name_constraints(), Ok(None));
    let has_signed = may_sign
        && server.version() == X509Version::V1
        && server.issuer() == root.subject()
        && server.verify_signature(Some(root.public_key())).is_ok();
    (root == server || has_signed) && root.validity().is_valid() && server.validity().is_valid()
}

/// The common name counts only in a certificate without alternative names.
fn has_common_name(server: &X509Certificate, host: &ServerName) -> bool {
    let name = server.subject().iter_common_name().next().and_then(|it| it.as_str().ok());
    matches!(server.subject_alternative_name(), Ok(None))
        && name.is_some_and(|it| it.eq_ignore_ascii_case(&host.to_str()))
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        host: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Verdict<ServerCertVerified> {
        let Some(roots) = &self.roots else { return Ok(ServerCertVerified::assertion()) };
        let (server, modern) = (parse(certificate)?, || ParsedCertificate::try_from(certificate));
        if !roots.iter().flat_map(parse).any(|root| vouches_directly(&root, &server)) {
            let mut store = RootCertStore::empty();
            roots.iter().try_for_each(|root| store.add(root.clone()))?;
            verify_server_cert_signed_by_trust_anchor(
                &modern()?,
                &store,
                intermediates,
                now,
                self.algorithms.all,
            )?;
        }
        if self.verifies_host && !has_common_name(&server, host) {
            verify_server_name(&modern()?, host)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Verdict<HandshakeSignatureValid> {
        let server = parse(certificate)?;
        let key = &server.public_key().subject_public_key.data;
        let schemes = self.algorithms.mapping.iter().filter(|(scheme, _)| *scheme == signature.scheme);
        let mut algorithms = schemes.flat_map(|(_, algorithms)| *algorithms);
        match algorithms.any(|it| it.verify_signature(key, message, signature.signature()).is_ok()) {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Verdict<HandshakeSignatureValid> {
        let key = parse(certificate)?.tbs_certificate.subject_pki.raw.into();
        crypto::verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
