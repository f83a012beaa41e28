//! A run from start to end: its rounds, the search for acknowledged orders, and the audit.

use std::io::Write;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};

use crate::arguments::{Client, Company, Part};
use crate::course::Verdict;
use crate::driver::{self, Driver};
use crate::meeting::Meeting;
use crate::plan::Plan;
use crate::record::Record;
use crate::stock::Catalogue;
use crate::summary::{Round, Summary};
use crate::{audit, block_on};

/// Time for every part to hear when a round starts.
const NOTICE: Duration = Duration::from_millis(400);

/// `course` gives the plan of each round.
pub fn sell(client: &Client, course: impl Fn(&[Verdict]) -> Option<Plan>) -> Result<()> {
    let company = match client.start_at {
        Some(_) => Company { part: Part::ONLY, ..client.company },
        None => client.company,
    };
    let first = course(&[]).expect("a run has a round");
    let summary = block_on(Meeting::hold(&client.urls, company, async |meeting| {
        // The chair goes first, since it may have a stadium to build.
        if !meeting.is_chair() {
            meeting.announce(()).await?;
        }
        let catalogue = Catalogue::discover(client, &first, meeting).await?;
        let is_covered = meeting.is_chair() && crate::load::has_covering_index(&client.urls).await?;
        let seller = crate::role::as_seller(client, meeting.is_chair()).await?;
        if meeting.is_chair() {
            meeting.announce(()).await?;
        }
        let mut driver = Driver::connect(&seller, catalogue, &first).await?;
        meeting.report((), Duration::ZERO).await?;
        let rounds = run_rounds(client, meeting, &mut driver, course).await?;
        let closing = close(client, meeting, driver, &first).await?;
        Ok(meeting
            .is_chair()
            .then(|| Summary::of(&rounds, closing, &seller.urls[0].user, is_covered, client.open_orders)))
    }))?;
    let Some(summary) = summary else { return Ok(()) };
    let json = serde_json::to_string(&summary)?;
    println!("{}", if client.json { json.clone() } else { summary.to_string() });
    if let Some(path) = &client.save {
        let file = std::fs::File::options().append(true).create(true).open(path);
        file.and_then(|mut file| writeln!(file, "{json}"))
            .with_context(|| format!("writing {}", path.display()))?;
    }
    ensure!(summary.problems.is_empty(), "the run does not count: {}", summary.problems.join("; "));
    Ok(())
}

async fn run_rounds(
    client: &Client,
    meeting: &mut Meeting<'_>,
    driver: &mut Driver,
    course: impl Fn(&[Verdict]) -> Option<Plan>,
) -> Result<Vec<Round>> {
    let mut rounds: Vec<Round> = Vec::new();
    loop {
        let now = SystemTime::now();
        let start = match client.start_at.filter(|_| rounds.is_empty()) {
            Some(seconds) => UNIX_EPOCH + Duration::from_secs(seconds.into()),
            None if meeting.share().count > 1 => now + NOTICE,
            None => now,
        };
        ensure!(start >= now, "--start-at had passed by the time every connection was made");
        let verdicts: Vec<_> = rounds.iter().map(Round::verdict).collect();
        let is_sound = rounds.iter().all(|round| round.record.problems.is_empty());
        let mut proposal = course(&verdicts).filter(|_| is_sound).map(|plan| (plan, start));
        if let (Some((plan, _)), Some(last)) = (&proposal, rounds.last_mut())
            && let Err(shortage) = driver.catalogue().check_stock(plan)
        {
            last.record.problems.insert(shortage.to_string());
            proposal = None;
        }
        let Some((plan, start)) = meeting.announce(proposal).await? else { return Ok(rounds) };

        let end =
            driver::instant(start) + Duration::from_secs((plan.seconds() + u32::from(client.timeout)).into());
        let record = driver.sell(plan, start).await?;
        let round = Round::of(meeting.report(record, end.saturating_duration_since(Instant::now())).await?);
        if meeting.is_chair()
            && !client.json
            && (round.record.plan.is_trial || round.record.plan.parts > 1 || !rounds.is_empty())
        {
            if rounds.is_empty() {
                println!("{}", Round::HEADING);
            }
            println!("{round}");
        }
        rounds.push(round);
    }
}

/// What is found out after the last round.
async fn close(
    client: &Client,
    meeting: &mut Meeting<'_>,
    mut driver: Driver,
    plan: &Plan,
) -> Result<Record> {
    tokio::time::sleep(Duration::from_secs(client.linger.into())).await;
    let began = Instant::now();
    let confirmations = driver.confirm(plan.clone()).await?;
    let mut closing = Record::merged(meeting.report(confirmations, 2 * began.elapsed()).await?);
    let inspection = async {
        driver.catalogue().leave_off(client, meeting).await?;
        if plan.seats.is_some() {
            closing.seats_sold = driver.catalogue().seats_sold(&client.urls).await?;
        }
        if !client.no_audit {
            closing.audit = Some(
                audit::audit_together(&client.urls, audit::CONNECTIONS, crate::session::TIMEOUT, meeting)
                    .await?,
            );
        }
        anyhow::Ok(())
    };
    match inspection.await {
        Err(error) if meeting.is_chair() => _ = closing.problems.insert(format!("{error:#}")),
        outcome => outcome?,
    }
    closing.problems.extend(meeting.absences.clone());
    Ok(closing)
}
