//! Which round comes next, given how the earlier ones went.

use crate::arguments::Sale;
use crate::plan::{Plan, Scenario};

/// Of a search's rate, until it first fails. After that the gap is halved, down to `PRECISION`.
const GROWTH: f64 = 1.5;
const PRECISION: f64 = 1.06;
/// A short round may pass by luck. If its rate cannot be held, this much of it is tried.
const RETREAT: f64 = 0.9;

#[derive(Clone, Copy)]
pub struct Verdict {
    pub rate: f64,
    pub is_hold: bool,
    pub passed: bool,
    /// Fans queued for so long that the round was cut short.
    pub overwhelmed: bool,
}

pub fn next(scenario: Scenario, sale: &Sale, past: &[Verdict]) -> Option<Plan> {
    let rates: Vec<_> = sale.rate.iter().map(|rate| f64::from(rate.get())).collect();
    let warm_up = if past.is_empty() { sale.warm_up } else { sale.warm_up.min(1) };
    let plan = |rate, seconds, is_trial| {
        Plan::steady(scenario, rate, warm_up.into(), seconds, is_trial, sale.client.company.part.count)
    };
    let rate = match (&rates[..], sale.hold, sale.ramp_to) {
        ([] | [_], None, None) => {
            return past.is_empty().then(|| plan(rates.first().copied(), sale.seconds, false));
        }
        (&[first, ..], Some(seconds), _) => match search(first, past) {
            Search::Try(rate) => rate,
            Search::Found(rate) => {
                let holds = past.iter().filter(|round| round.is_hold);
                let is_due =
                    holds.clone().count() < sale.holds.into() && !holds.clone().any(|hold| hold.passed);
                let rate = (rate * RETREAT.powi(holds.count() as i32)).round();
                return is_due.then(|| plan(Some(rate), seconds, false));
            }
            Search::Hopeless => return None,
        },
        (&[first, ..], _, Some(last)) => {
            if past.len() == sale.steps as usize || past.last().is_some_and(|round| round.overwhelmed) {
                return None;
            }
            first * (f64::from(last.get()) / first).powf(past.len() as f64 / f64::from(sale.steps - 1))
        }
        _ => *rates.get(past.len())?,
    };
    Some(plan(Some(rate.round()), sale.seconds, true))
}

enum Search {
    Try(f64),
    Found(f64),
    Hopeless,
}

/// A rate has to fail twice, so that one noisy round does not end the search.
fn search(first: f64, past: &[Verdict]) -> Search {
    let trials = || past.iter().filter(|round| !round.is_hold);
    let Some(last) = trials().next_back() else { return Search::Try(first) };
    if !last.passed && trials().filter(|round| round.rate == last.rate).count() == 1 {
        return Search::Try(last.rate);
    }
    let good = trials().filter(|round| round.passed).map(|round| round.rate).reduce(f64::max);
    let bad = trials().map(|round| round.rate).filter(|rate| Some(*rate) > good).reduce(f64::min);
    match (good, bad) {
        (Some(good), None) => Search::Try((good * GROWTH).ceil()),
        (Some(good), Some(bad)) if bad > good * PRECISION + 1.0 => Search::Try((good * bad).sqrt()),
        (Some(good), Some(_)) => Search::Found(good),
        (None, _) if last.rate > (first / 8.0).max(1.0) => Search::Try(last.rate / GROWTH),
        (None, _) => Search::Hopeless,
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::arguments::{Arguments, Command};

    /// The rounds against a database that passes when `passes(round, rate)`. A star marks a hold.
    fn course(options: &str, passes: impl Fn(usize, f64) -> bool) -> String {
        let line = format!("bench peak {options} postgres://host");
        let Command::Peak(sale) = Arguments::parse_from(line.split(' ')).command else { unreachable!() };
        let mut past = Vec::new();
        while let Some(plan) = next(Scenario::Peak, &sale, &past) {
            let rate = plan.rate().unwrap();
            let passed = passes(past.len(), rate);
            past.push(Verdict { rate, is_hold: !plan.is_trial, passed, overwhelmed: false });
        }
        let rounds =
            past.iter().map(|round| format!("{}{}", round.rate, if round.is_hold { "*" } else { "" }));
        rounds.collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn a_search_survives_a_noisy_round_and_retreats_from_a_failed_hold() {
        let noisy = |round, rate| rate <= 200.0 && round != 1 && round != 9;
        assert_eq!(course("--rate 100 --hold 60", noisy), "100 150 150 225 225 184 203 203 193 193* 174*");
    }

    #[test]
    fn a_search_comes_down_from_too_high_a_start_but_not_for_ever() {
        assert!(course("--rate 300 --hold 60", |_, rate| rate <= 200.0).ends_with(" 200*"));
        assert!(!course("--rate 300 --hold 60", |_, _| false).contains('*'));
    }

    #[test]
    fn lists_and_ramps_are_run_as_given() {
        assert_eq!(course("--rate 30,10,20", |_, _| false), "30 10 20");
        assert_eq!(course("--rate 10 --ramp-to 40 --steps 3", |_, _| true), "10 20 40");
    }
}
