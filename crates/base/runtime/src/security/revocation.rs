//! Which certificates have been revoked.
//!
//! Invariant: a certificate that any list names is refused. The TLS library is given no list, because it consults only
//! the first with the issuer's name, and fails if another authority of that name has signed it.
//!
//! A list comes from the same directory as the authorities, and can only take trust away. So it counts whoever has
//! signed it, even an authority that is no longer trusted.

use super::names::{Name, names_as_issuer};
use super::{Error, Security, common_name, sections};
use rustls::CertificateError;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use std::collections::{BTreeMap, BTreeSet};
use x509_parser::{parse_x509_certificate, parse_x509_crl};

/// A serial number this long is random or a hash, as ours are, so no two authorities share it. That lets a new
/// authority revoke what an old one has issued, whose key may be gone.
const UNIQUE_SERIAL_BYTES: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct Revocations {
    /// Each that is listed, with the names of the authorities that list it.
    serials: BTreeMap<Vec<u8>, BTreeSet<Name>>,
    /// The common names of removed machines.
    names: BTreeSet<String>,
}

impl Revocations {
    pub fn from_pem(lists: &str) -> Result<Revocations, Error> {
        let mut revocations = Revocations::default();
        for list in sections::<CertificateRevocationListDer>(lists)? {
            let (_, list) =
                parse_x509_crl(&list).map_err(|error| format!("a bad revocation list: {error}"))?;
            for revoked in list.iter_revoked_certificates() {
                revocations
                    .serials
                    .entry(revoked.raw_serial().into())
                    .or_default()
                    .insert(Name::of(list.issuer()));
            }
        }
        Ok(revocations)
    }

    /// Also covers the certificates of these hosts. But machines may share one, so the name in our `own` is spared.
    pub(super) fn with_hosts(mut self, hosts: &str, own: &[u8]) -> Revocations {
        self.names.extend(
            hosts.lines().flat_map(|host| ["", Security::NAME_PREFIX].map(|it| format!("{it}{host}"))),
        );
        self.names.remove(&common_name(own).unwrap_or_default());
        self
    }

    /// One that cannot be parsed may be any of those that are listed.
    pub fn covers(&self, certificate: &[u8]) -> bool {
        if !self.names.is_empty() && common_name(certificate).is_some_and(|name| self.names.contains(&name)) {
            return true;
        }
        let Ok((_, certificate)) = parse_x509_certificate(certificate) else {
            return !self.serials.is_empty();
        };
        let serial = certificate.raw_serial();
        self.serials.get(serial).is_some_and(|issuers| {
            serial.len() >= UNIQUE_SERIAL_BYTES || issuers.contains(&Name::of(certificate.issuer()))
        })
    }

    /// The `authorities` that may still vouch. One whose issuers among them have all been revoked falls with those.
    pub(super) fn spare<'a, 'c>(&self, authorities: &'a [CertificateDer<'c>]) -> Vec<&'a CertificateDer<'c>> {
        let (mut fallen, mut spared): (Vec<_>, Vec<_>) = authorities.iter().partition(|it| self.covers(it));
        let has_issuer = |certificate: &[u8], among: &[&CertificateDer]| {
            among.iter().any(|issuer| names_as_issuer(certificate, issuer))
        };
        while let Some(place) =
            spared.iter().position(|it| has_issuer(it, &fallen) && !has_issuer(it, &spared))
        {
            fallen.push(spared.remove(place));
        }
        spared
    }

    /// Whether `other` adds nothing to these.
    pub fn includes(&self, other: &Revocations) -> bool {
        other
            .serials
            .iter()
            .all(|(serial, issuers)| self.serials.get(serial).is_some_and(|ours| ours.is_superset(issuers)))
    }

    /// The `intermediates` that may still vouch for `own`. A chain may also hold some that it does not depend on.
    pub(super) fn screen<'a>(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer<'a>],
    ) -> Result<Vec<CertificateDer<'a>>, rustls::Error> {
        if self.covers(own) {
            return Err(CertificateError::Revoked.into());
        }
        Ok(intermediates.iter().filter(|it| !self.covers(it)).cloned().collect())
    }
}
