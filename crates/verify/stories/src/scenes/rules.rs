//! The promises that can be checked without an order of the commits.

use anyhow::Result;

use super::Complaint;
use super::connection::{answer, ask, must};
use super::history::History;
use super::performance::{Span, name_of};
use super::scene::{Audit, Delivery, Kind, Step};
use crate::driver::Driver;
use crate::server::Server;

pub fn first_breach(history: &History) -> Option<Complaint> {
    let rules = [needless_error, ids_against_time, hidden_drawer];
    (0..history.records.len()).find_map(|place| rules.iter().find_map(|rule| rule(history, place)))
}

/// An error that asks for a retry needs a rival, and is not for those whom the gateway promises to spare it.
fn needless_error(history: &History, place: usize) -> Option<Complaint> {
    let (scene, transaction, record) = (history.scene, history.transaction(place), &history.records[place]);
    let (refusal, client) = (record.refusal.as_ref()?, &scene.clients[transaction.client]);
    let rivals = Vec::from_iter(
        (0..history.records.len())
            .filter(|&it| it != place && history.records[it].span.overlaps(record.span)),
    );
    let involved =
        Vec::from_iter(rivals.iter().chain([&place]).flat_map(|&it| &history.transaction(it).steps));
    let is_bulky =
        scene.tiny_sizes.is_some() || involved.iter().any(|it| it.traits.changes_schema || it.has("copy"));
    let has_keys = scene.has(Kind::ForeignKey)
        || scene.has(Kind::DeferredKey)
        || scene.steps().any(|it| it.has("new constraint"));
    // A request that begins a further transaction is more than one that is sent whole.
    let is_whole = transaction.delivery != Delivery::Interactive
        && !(transaction.is_block && transaction.ending.ends_with("CHAIN"));
    let reason = match refusal.code.as_str() {
        "40001" | "40P01" | "55P03" if rivals.is_empty() && client.timeout.is_none() => {
            "no other transaction was open"
        }
        "40001" if !is_bulky && is_whole => "it was sent whole",
        "40001" if !is_bulky && !has_keys && scene.reads_committed(transaction) => {
            "it is at PostgreSQL's READ COMMITTED"
        }
        "55P03" if client.timeout.is_none() && !is_bulky => {
            let is_busy = |step: &Step| {
                step.traits.waits_not_for.is_some_and(|(table, key)| {
                    let busy = history.busy_keys((place, 0), table, record.ending);
                    key.map_or(!busy.is_empty(), |key| busy.contains(&key))
                        || step.traits.parts.iter().filter(|it| **it == "nowait").count() > 1
                })
            };
            (!transaction.steps.iter().any(is_busy)).then_some("nobody can have held its row")?
        }
        "57014" if client.timeout.is_none() && scene.cancels.iter().all(|it| it.0 != transaction.client) => {
            "nobody cancelled it"
        }
        _ => return None,
    };
    let details = format!("[{}] was told {refusal}, although {reason}.", name_of(transaction.client));
    Some(Complaint { kind: "a needless error", details })
}

/// A sequence's numbers rise in real time, and within a transaction.
fn ids_against_time(history: &History, place: usize) -> Option<Complaint> {
    for (number, (_, told)) in
        history.steps(place).enumerate().filter(|_| !history.scene.has(Kind::CachedSequence))
    {
        let Some(ours) = history.ids_of(place, number..number + 1).min() else { continue };
        for other in 0..history.records.len() {
            for (earlier, (_, before)) in history.steps(other).enumerate() {
                let is_earlier = before.span.precedes(told.span) || other == place && earlier < number;
                if let Some(theirs) =
                    history.ids_of(other, earlier..earlier + 1).find(|&it| is_earlier && it > ours)
                {
                    let details = format!("The id {ours} was drawn after the id {theirs}.");
                    return Some(Complaint { kind: "ids out of order", details });
                }
            }
        }
    }
    None
}

/// `pg_locks` shows a transaction from its first draw until it ends.
fn hidden_drawer(history: &History, place: usize) -> Option<Complaint> {
    let has_drawn = |other: usize, span: Span| {
        let is_sure = |(step, told): (&Step, &super::performance::StepRecord)| {
            told.span.precedes(span) && told.lines().any(|it| Some(it) == step.traits.proof_of_draw.as_ref())
        };
        let has_failed = history
            .steps(other)
            .flat_map(|it| it.1.answers.iter().flatten())
            .any(|it| it.as_ref().is_err_and(|it| it.code.starts_with("40")));
        span.precedes(history.records[other].ending) && !has_failed && history.steps(other).any(is_sure)
    };
    history.steps(place).filter(|it| it.0.traits.counts_drawers).find_map(|(_, told)| {
        let shown: usize = told.lines().next()?.parse().ok()?;
        let least =
            (0..history.records.len()).filter(|&other| other != place && has_drawn(other, told.span)).count();
        let details =
            format!("pg_locks shows {shown} open transactions that have drawn an id, and {least} have.");
        (shown < least).then_some(Complaint { kind: "a hidden draw", details })
    })
}

/// Whether the row with this mark was written with foreign keys off, and not before the audit's constraint was validated.
fn may_have_slipped_in(history: &History, mark: &str, audit: &Audit) -> bool {
    let steps =
        || (0..history.records.len()).flat_map(|place| history.steps(place).map(move |it| (place, it)));
    let validates =
        |step: &Step| step.audit.as_ref() == Some(audit) && !step.lines[0].text.contains("NOT VALID");
    steps().filter(|(_, (step, _))| step.has("unchecked") && step.mark.to_string() == mark).any(
        |(writer, _)| {
            !steps().any(|(_, (step, told))| {
                validates(step) && history.records[writer].ending.precedes(told.span)
            })
        },
    )
}

/// The first index that disagrees with its table, or constraint that does not hold.
pub fn failed_audit(
    history: &History,
    server: &mut dyn Server,
    keeper: &mut Driver,
) -> Result<Option<Complaint>> {
    let scene = history.scene;
    let of_schema = scene.schema.additions.iter().map(|it| &it.audit);
    for audit in of_schema.chain(scene.steps().map(|it| &it.audit)).flatten() {
        let mut rows = |query: &str| -> Result<_> {
            let told = answer(&ask(server, keeper, query)?);
            Ok(told.unwrap_or_else(|refusal| vec![refusal.to_string(), String::new()]))
        };
        match audit {
            Audit::Constraint { name, breaches } => {
                let is_valid =
                    rows(&format!("SELECT FROM pg_constraint WHERE conname = '{name}' AND convalidated"))?
                        .len()
                        > 1;
                let mut found = rows(breaches)?;
                found
                    .retain(|mark| !(breaches.contains("mark") && may_have_slipped_in(history, mark, audit)));
                if is_valid && found.len() > 1 {
                    let details = format!("{name} is valid, but {breaches} gives {found:?}.");
                    return Ok(Some(Complaint { kind: "a broken constraint", details }));
                }
            }
            Audit::Index { table, expression, predicate } => {
                let values = format!(
                    "SELECT DISTINCT quote_literal({expression}) FROM {table} WHERE ({expression} IS NULL)::text = 'false'"
                );
                let mut values = super::connection::answers(&must(server, keeper, &values)?).concat();
                values.pop();
                let tests =
                    values.iter().map(|it| format!("= {it}")).chain([">= '0'".into(), "< '0'".into()]);
                for test in tests.map(|it| format!("{expression} {it} AND {predicate}")) {
                    let select = format!("SELECT id, amount FROM {table} WHERE");
                    let mut rows = |query: String| {
                        anyhow::Ok(answer(&ask(server, keeper, &query)?).map_err(|it| it.to_string()))
                    };
                    let (searched, scanned) = (
                        rows(format!("{select} {test}"))?,
                        rows(format!("{select} ({test})::text = 'true'"))?,
                    );
                    if searched != scanned {
                        let details =
                            format!("{select} {test}\ngives {searched:?},\nand a scan gives {scanned:?}.");
                        return Ok(Some(Complaint { kind: "a wrong index", details }));
                    }
                }
            }
        }
    }
    Ok(None)
}
