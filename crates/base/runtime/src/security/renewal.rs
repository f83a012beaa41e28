//! Certificates that follow their files, so that renewing them needs no restart.
//!
//! Invariant: files that do not work together, such as a new key beside the old certificate, never replace any that do.
//! Their revocations count all the same.

use super::{Error, Pem, Tls};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

/// The files are read when a connection is made or used, but no more often than this.
const READ_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Certificates(Arc<Mutex<Known>>);

struct Known {
    read: Box<dyn Fn() -> Result<Pem, Error> + Send>,
    read_at: Instant,
    pem: Pem,
    tls: Arc<Tls>,
    has_complained: bool,
}

impl Certificates {
    pub fn new(read: impl Fn() -> Result<Pem, Error> + Send + 'static) -> Result<Certificates, Error> {
        let pem = read()?;
        let tls = Arc::new(Tls::new(&pem)?);
        if let Some(flaw) = &tls.flaw {
            tracing::warn!(%flaw, "other nodes will refuse this certificate");
        }
        let known = Known { read: Box::new(read), read_at: Instant::now(), pem, tls, has_complained: false };
        Ok(Certificates(Arc::new(Mutex::new(known))))
    }

    /// What a new connection is to use.
    pub fn current(&self) -> Arc<Tls> {
        let mut known = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if known.read_at.elapsed() >= READ_EVERY {
            known.read_at = Instant::now();
            let renewed = known.renew();
            if let (Err(error), false) = (&renewed, known.has_complained) {
                tracing::warn!(%error, "keeping the old certificates, since the new ones cannot be used");
            }
            known.has_complained = renewed.is_err();
        }
        known.tls.clone()
    }
}

impl Known {
    fn renew(&mut self) -> Result<(), Error> {
        let pem = (self.read)()?;
        if pem == self.pem {
            return Ok(());
        }
        let error = match Tls::new(&pem) {
            Ok(Tls { flaw: Some(flaw), .. }) => flaw.into(),
            Err(error) => error,
            Ok(tls) => {
                (self.pem, self.tls) = (pem, Arc::new(tls));
                tracing::info!("using new certificates");
                return Ok(());
            }
        };
        if !self.pem.revoked.contains(&pem.revoked) {
            let old = Pem { revoked: format!("{}\n{}", self.pem.revoked, pem.revoked), ..self.pem.clone() };
            (self.tls, self.pem) = (Arc::new(Tls::new(&old)?), old);
        }
        Err(error)
    }
}
