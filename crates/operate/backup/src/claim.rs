//! How a standby has its primary stop and hand over. The two speak only through the archive.
//!
//! 1. `promote` asks a *question*, which binds nobody.
//! 2. The primary *answers* whether it could hand over all of its commits.
//! 3. If it could, `promote` writes the *claim*.
//! 4. The primary [steps down](crate::switch::step_down), which ends with the *handover*. That is the proof.
//!
//! Invariant: a claim is made only on an answer that has just come. So there is nothing to withdraw if none comes, and
//! a `promote` that is killed while it waits leaves nothing that would stop the primary later.
//!
//! The primary's part is played by its `backup --follow` and by its [lookouts](crate::Lookout), any one of which will do.

use crate::archive::Store;
use crate::cluster::may_pass;
use crate::follow::{LOOK_TIMEOUT, SEAL_INTERVAL};
use crate::format::{Answer, Beginning, Heir};
use crate::stream::Stream;
use crate::switch::{ensure_can_hand_over, step_down};
use anyhow::{Result, anyhow, bail};
use protocol::{Epoch, timing};
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};
use transaction::Database;

/// How long `promote` waits for the answer. It is enough for a primary that has just lost a machine.
pub(crate) const ANSWER_WAIT: Duration = Duration::from_secs(20);

pub(crate) const MAY_HAVE_STOPPED: &str = "The primary may have stopped, and this standby is still closed. To go on, \
    run this again. To go back, run `ledgerline demote --undo` on the primary";
const WAY_AROUND: &str = "If you cannot wait for the primary, shut it off for certain, and say --primary-is-down. \
    The standby then lacks whatever has not reached the backup";

/// Returns once the primary has handed over, or the archive has an heir. Gives up if for `patience` no answer comes,
/// or afterwards no segment. The error says whether the primary may have stopped.
pub(crate) async fn claim(
    store: &Store<'_>,
    beginning: &Beginning,
    claimant: u64,
    patience: Duration,
) -> Result<()> {
    let is_settled =
        async || anyhow::Ok(store.is_handed_over(beginning).await? || store.heir(beginning).await?.is_some());
    if is_settled().await? {
        return Ok(());
    }
    let mut is_claimed = store.is_claimed(beginning).await?;
    // A seal with no handover is from a command that did not finish, or from an older release.
    let was_sealed = store.end(beginning).await?.1;
    let outcome = async {
        let earlier = store.answer(beginning).await?;
        store.put_question(beginning, RandomState::new().hash_one(0)).await?;
        let (mut last_news, mut reached) = (Instant::now(), Epoch::default());
        while !is_settled().await? {
            // Another `promote` may have asked since, and the answer to that is as good.
            match store.answer(beginning).await?.filter(|answer| Some(answer) != earlier.as_ref()) {
                Some(Answer { obstacle: Some(obstacle), .. }) => {
                    bail!("the primary cannot hand over: {obstacle}")
                }
                Some(_) if !is_claimed => {
                    // A request that fails may have been carried out.
                    is_claimed = true;
                    store.put_claim(beginning, claimant).await?;
                }
                _ => {}
            }
            is_claimed = is_claimed || store.is_claimed(beginning).await?;
            if is_claimed {
                let (end, _) = store.end(beginning).await?;
                if std::mem::replace(&mut reached, end) < end {
                    last_news = Instant::now();
                }
            }
            match (last_news.elapsed() < patience, is_claimed) {
                (true, _) => sleep(timing::STALL).await,
                (false, true) => bail!("the primary has not finished handing over"),
                (false, false) => bail!(
                    "the primary has not answered within {patience:?}. It does so only if it runs release 0.5 or \
                     later, and its `backup --follow` or a machine of its sequencer can write to {}",
                    store.archive
                ),
            }
        }
        Ok(())
    };
    outcome.await.map_err(|error| match is_claimed || was_sealed {
        true => anyhow!("{error:#}. {MAY_HAVE_STOPPED}. {WAY_AROUND}"),
        false => anyhow!(
            "{error:#}. Nothing has been changed, so the primary may still take commits. {WAY_AROUND}"
        ),
    })
}

/// What a standby wants of the primary.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Call {
    question: u64,
    pub is_claim: bool,
}

impl Call {
    /// `None` if the primary has nothing to do about it any more.
    pub async fn find(store: &Store<'_>, beginning: &Beginning) -> Result<Option<Call>> {
        let Some(question) = store.question(beginning).await? else { return Ok(None) };
        let answer = store.answer(beginning).await?.filter(|answer| answer.question == question);
        let is_claim = store.is_claimed(beginning).await?;
        let is_due = answer.is_none_or(|answer| is_claim && answer.obstacle.is_none())
            && !store.is_handed_over(beginning).await?
            && store.heir(beginning).await? != Some(Heir::Nobody);
        Ok(is_due.then_some(Call { question, is_claim }))
    }

    /// Waits through any outage of the store.
    pub async fn next(stream: &Stream<'_>) -> Call {
        loop {
            sleep(SEAL_INTERVAL).await;
            let find = async { Call::find(&stream.glance()?, stream.beginning).await };
            if let Ok(Ok(Some(call))) = timeout(LOOK_TIMEOUT, find).await {
                return call;
            }
        }
    }

    /// Says whether the primary could hand over.
    pub async fn answer(self, database: &Database, stream: &Stream<'_>) -> Result<()> {
        match ensure_can_hand_over(database, stream).await {
            Err(error) if may_pass(&error) => Err(error),
            outcome => self.reply(stream, outcome.as_ref().err()).await,
        }
    }

    /// Steps down for a claim, or else tells the claimant why not. Returns the archive's last epoch.
    pub async fn obey(
        self,
        database: &Database,
        stream: &Stream<'_>,
        catch_up: impl AsyncFn() -> Result<()>,
    ) -> Result<Epoch> {
        let outcome = step_down(database, stream, catch_up).await;
        if let Some(obstacle) = outcome.as_ref().err().filter(|error| !may_pass(error)) {
            self.reply(stream, Some(obstacle)).await?;
        }
        outcome
    }

    async fn reply(self, stream: &Stream<'_>, obstacle: Option<&anyhow::Error>) -> Result<()> {
        let answer = Answer { question: self.question, obstacle: obstacle.map(|error| format!("{error:#}")) };
        stream.open().await?.put_answer(stream.beginning, &answer).await
    }
}
