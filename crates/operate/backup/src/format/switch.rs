//! The files through which a primary and its standbys agree on a [switch](crate::switch).

use super::Beginning;
use crate::archive::Store;
use anyhow::Result;
use protocol::Epoch;
use serde::{Deserialize, Serialize};

/// Who goes on from the end of a continuous backup. See [`crate::switch`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Heir {
    /// The cluster with this id.
    Standby(u64),
    /// The backup's own cluster has gone on without it.
    Nobody,
}

/// What a primary says to a standby that would take over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub question: u64,
    /// Why it cannot hand over all of its commits.
    pub obstacle: Option<String>,
}

impl Beginning {
    fn file(&self, kind: &str) -> String {
        format!("{}.{kind}", self.epoch().0)
    }
}

impl Store<'_> {
    /// The last that was asked. Each is a number that was drawn at random.
    pub(crate) async fn question(&self, beginning: &Beginning) -> Result<Option<u64>> {
        self.unsealed(&beginning.file("question")).await
    }

    pub(crate) async fn put_question(&self, beginning: &Beginning, question: u64) -> Result<()> {
        self.put(&beginning.file("question"), self.sealed(&question)?).await
    }

    pub(crate) async fn answer(&self, beginning: &Beginning) -> Result<Option<Answer>> {
        self.unsealed(&beginning.file("answer")).await
    }

    pub(crate) async fn put_answer(&self, beginning: &Beginning, answer: &Answer) -> Result<()> {
        self.put(&beginning.file("answer"), self.sealed(answer)?).await
    }

    pub(crate) async fn is_claimed(&self, beginning: &Beginning) -> Result<bool> {
        Ok(self.unsealed::<u64>(&beginning.file("claim")).await?.is_some())
    }

    /// It is for good. The cluster that `claimant` names is only the first to claim, and need not become the heir.
    pub(crate) async fn put_claim(&self, beginning: &Beginning, claimant: u64) -> Result<()> {
        self.settle(&beginning.file("claim"), &claimant).await.map(drop)
    }

    pub(crate) async fn is_handed_over(&self, beginning: &Beginning) -> Result<bool> {
        Ok(self.unsealed::<Epoch>(&beginning.file("handover")).await?.is_some())
    }

    pub(crate) async fn put_handover(&self, beginning: &Beginning, end: Epoch) -> Result<()> {
        self.settle(&beginning.file("handover"), &end).await.map(drop)
    }

    pub(crate) async fn heir(&self, beginning: &Beginning) -> Result<Option<Heir>> {
        self.unsealed(&beginning.file("heir")).await
    }

    /// Returns the heir, which is another if that was named first.
    pub(crate) async fn settle_heir(&self, beginning: &Beginning, heir: Heir) -> Result<Heir> {
        self.settle(&beginning.file("heir"), &heir).await
    }
}
