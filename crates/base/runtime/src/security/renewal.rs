//! Certificates that follow their files, so that renewing them needs no restart.
//!
//! Invariant: files that do not work together, such as a new key beside the old certificate, never replace any that do.
//! Their revocations count all the same.

use super::{Error, Pem, Revocations, Tls, pieces};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

/// The files are read when a connection is made or used, but no more often than this.
const READ_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Certificates(Arc<Mutex<Known>>);

struct Known {
    read: Box<dyn Fn() -> Result<Pem, Error> + Send>,
    /// Gives [`Pem::revoked`] alone, whatever has become of the other files.
    read_revoked: Box<dyn Fn() -> String + Send>,
    read_at: Instant,
    pem: Pem,
    tls: Arc<Tls>,
    has_complained: bool,
}

impl Certificates {
    pub fn new(
        read: impl Fn() -> Result<Pem, Error> + Send + 'static,
        read_revoked: impl Fn() -> String + Send + 'static,
    ) -> Result<Certificates, Error> {
        let pem = read()?;
        let tls = Arc::new(Tls::new(&pem)?);
        if let Some(flaw) = &tls.flaw {
            tracing::warn!(%flaw, "other nodes will refuse this certificate");
        }
        let known = Known {
            read: Box::new(read),
            read_revoked: Box::new(read_revoked),
            read_at: Instant::now(),
            pem,
            tls,
            has_complained: false,
        };
        Ok(Certificates(Arc::new(Mutex::new(known))))
    }

    /// What a new connection is to use.
    pub fn current(&self) -> Arc<Tls> {
        let mut known = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if known.read_at.elapsed() >= READ_EVERY {
            known.read_at = Instant::now();
            let renewed = known.renew().or_else(|error| known.add_revocations().and(Err(error)));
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
        let mut tls = Tls::new(&pem)?;
        if let Some(flaw) = tls.flaw.take() {
            return Err(flaw.into());
        }
        (self.pem, self.tls) = (pem, Arc::new(tls));
        tracing::info!("using new certificates");
        Ok(())
    }

    /// Adds to the old files each new list that can be read.
    fn add_revocations(&mut self) -> Result<(), Error> {
        let mut pem = self.pem.clone();
        for list in pieces(&(self.read_revoked)()) {
            if !pem.revoked.contains(&list) && Revocations::from_pem(&list).is_ok() {
                pem.revoked = format!("{}\n{list}", pem.revoked);
            }
        }
        if pem != self.pem {
            (self.tls, self.pem) = (Arc::new(Tls::new(&pem)?), pem);
        }
        Ok(())
    }
}
