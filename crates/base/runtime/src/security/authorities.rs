//! Whether some authority vouches for a certificate.
//!
//! Invariant: an authority vouches only between its own dates, and for others only if its certificate lets it. The TLS
//! library keeps just an authority's name and key, so it is asked about one at a time.

use super::{Error, Revocations, provider};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, RootCertStore, SignatureScheme};
use std::ops::RangeInclusive;
use std::sync::Arc;
use x509_parser::parse_x509_certificate;
use x509_parser::x509::X509Version;

#[derive(Debug)]
struct Authority {
    /// In seconds since 1970.
    dates: RangeInclusive<i64>,
    /// Its own certificate, if that is all that it may vouch for.
    only: Option<CertificateDer<'static>>,
    callees: Arc<WebPkiServerVerifier>,
    callers: Arc<dyn ClientCertVerifier>,
}

impl Authority {
    fn new(certificate: &CertificateDer) -> Result<Authority, Error> {
        let (_, parsed) = parse_x509_certificate(certificate)?;
        let signs = parsed.key_usage()?.map(|it| it.value.key_cert_sign());
        // As OpenSSL has it for a root, which may be from before there were constraints.
        let is_authority = match parsed.basic_constraints()? {
            Some(constraints) => constraints.value.ca && signs != Some(false),
            None => parsed.version() == X509Version::V1 || signs == Some(true),
        };
        let mut root = RootCertStore::empty();
        root.add(certificate.clone())?;
        let root = Arc::new(root);
        Ok(Authority {
            dates: parsed.validity().not_before.timestamp()..=parsed.validity().not_after.timestamp(),
            only: (!is_authority).then(|| certificate.clone().into_owned()),
            callees: WebPkiServerVerifier::builder_with_provider(root.clone(), provider()).build()?,
            callers: WebPkiClientVerifier::builder_with_provider(root, provider()).build()?,
        })
    }
}

/// There is at least one.
#[derive(Debug)]
pub struct Authorities {
    all: Vec<Authority>,
    names: Vec<DistinguishedName>,
}

impl Authorities {
    pub fn new(certificates: &[&CertificateDer]) -> Result<Option<Authorities>, Error> {
        let all: Vec<_> = certificates.iter().map(|it| Authority::new(it)).collect::<Result<_, _>>()?;
        let names = all.iter().flat_map(|it| it.callers.root_hint_subjects()).cloned().collect();
        Ok((!all.is_empty()).then_some(Authorities { all, names }))
    }

    /// The first acceptance, or else the refusal of an authority that knows the certificate.
    fn vouch<T>(
        &self,
        own: &CertificateDer,
        now: UnixTime,
        ask: impl Fn(&Authority) -> Result<T, rustls::Error>,
    ) -> Result<T, rustls::Error> {
        let (stranger, now) = (rustls::Error::from(CertificateError::UnknownIssuer), now.as_secs() as i64);
        let mut refusal = stranger.clone();
        for authority in self.all.iter().filter(|it| it.only.as_ref().is_none_or(|only| only == own)) {
            match ask(authority) {
                Ok(verdict) if authority.dates.contains(&now) => return Ok(verdict),
                Ok(_) if now < *authority.dates.start() => refusal = CertificateError::NotValidYet.into(),
                Ok(_) => refusal = CertificateError::Expired.into(),
                Err(error) if refusal == stranger => refusal = error,
                Err(_) => {}
            }
        }
        Err(refusal)
    }
}

/// The authorities get to see only what has not been revoked.
#[derive(Debug)]
pub struct Verifier {
    pub authorities: Authorities,
    pub revocations: Revocations,
    /// A caller must show a certificate.
    pub is_mandatory: bool,
}

/// The part of both traits that is the same for every authority.
macro_rules! leave_signatures_to {
    ($inner:ident) => {
        leave_signatures_to!($inner, verify_tls12_signature);
        leave_signatures_to!($inner, verify_tls13_signature);

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.authorities.all[0].$inner.supported_verify_schemes()
        }
    };
    ($inner:ident, $verify:ident) => {
        fn $verify(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            self.authorities.all[0].$inner.$verify(message, certificate, signature)
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let spared = self.revocations.screen(own, intermediates)?;
        self.authorities
            .vouch(own, now, |it| it.callees.verify_server_cert(own, &spared, name, ocsp_response, now))
    }

    leave_signatures_to!(callees);
}

impl ClientCertVerifier for Verifier {
    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let spared = self.revocations.screen(own, intermediates)?;
        self.authorities.vouch(own, now, |it| it.callers.verify_client_cert(own, &spared, now))
    }

    fn client_auth_mandatory(&self) -> bool {
        self.is_mandatory
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.authorities.names
    }

    leave_signatures_to!(callers);
}
