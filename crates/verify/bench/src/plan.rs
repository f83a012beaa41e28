//! What a round offers, and when. All its parts have the same plan.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::arguments::{BestAvailable, Rush};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    Peak,
    Hot,
    Cold,
    Rush,
    BestAvailable,
}

/// Arrivals for each commit. Half of the contested checkouts find their seats taken, and half of the refunds
/// find nothing to give back, so each mix comes to one commit.
#[derive(Clone, Copy)]
pub struct Mix {
    pub checkouts: f64,
    pub refunds: f64,
    pub reads: f64,
    /// The share of checkouts, and of reads, that go to the event on sale.
    pub hot_share: f64,
}

impl Scenario {
    pub fn name(self) -> &'static str {
        match self {
            Scenario::Peak => "peak",
            Scenario::Hot => "hot",
            Scenario::Cold => "cold",
            Scenario::Rush => "rush",
            Scenario::BestAvailable => "best-available",
        }
    }

    pub fn mix(self) -> Mix {
        match self {
            Scenario::Peak => Mix { checkouts: 1.0, refunds: 0.25, reads: 10.0, hot_share: 0.25 },
            Scenario::Hot => Mix { checkouts: 1.0, refunds: 1.0, reads: 0.0, hot_share: 1.0 },
            Scenario::Cold => Mix { checkouts: 1.0, refunds: 0.0, reads: 10.0, hot_share: 0.0 },
            // A fan of the rush does his own reading.
            Scenario::Rush | Scenario::BestAvailable => {
                Mix { checkouts: 1.0, refunds: 0.0, reads: 0.0, hot_share: 1.0 }
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub seconds: Range<u32>,
    /// Commits offered in the whole step, or fans in a rush. `None` in a closed loop.
    pub offered: Option<u64>,
}

impl Step {
    pub fn rate(&self) -> Option<f64> {
        self.offered.map(|offered| offered as f64 / self.seconds.len() as f64)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub scenario: Scenario,
    /// Back to back from second 0, warm-up included.
    pub steps: Vec<Step>,
    pub warm_up_seconds: u32,
    /// One of several rounds that look for the highest rate, and so may end as soon as it is bound to fail.
    pub is_trial: bool,
    /// The size of the stadium, in a scenario that sells one.
    pub seats: Option<i64>,
    pub parts: u32,
}

impl Plan {
    pub fn steady(
        scenario: Scenario,
        rate: Option<f64>,
        warm_up_seconds: u32,
        seconds: u32,
        is_trial: bool,
        parts: u32,
    ) -> Plan {
        let mut plan = Plan { warm_up_seconds, is_trial, ..Plan::empty(scenario, None, parts) };
        plan.push(warm_up_seconds, rate);
        plan.push(seconds, rate);
        plan
    }

    pub fn rush(rush: &Rush) -> Plan {
        let mut plan = Plan::empty(Scenario::Rush, Some(rush.seats), rush.client.company.part.count);
        let surge = (rush.seconds / 6).max(1);
        for seconds in [surge, rush.seconds - surge] {
            plan.push(seconds, Some(f64::from(rush.fans.get()) / 2.0 / f64::from(seconds)));
        }
        plan
    }

    pub fn best_available(best: &BestAvailable) -> Plan {
        let mut plan = Plan::empty(Scenario::BestAvailable, Some(best.seats), best.client.company.part.count);
        plan.push(best.seconds, None);
        plan
    }

    pub fn seconds(&self) -> u32 {
        self.steps.last().map_or(0, |step| step.seconds.end)
    }

    pub fn rate(&self) -> Option<f64> {
        self.steps.last()?.rate()
    }

    pub fn is_open_loop(&self) -> bool {
        self.steps.iter().all(|step| step.offered.is_some())
    }

    pub fn offered(&self) -> u64 {
        self.steps.iter().filter_map(|step| step.offered).sum()
    }

    fn empty(scenario: Scenario, seats: Option<i64>, parts: u32) -> Plan {
        Plan { scenario, steps: Vec::new(), warm_up_seconds: 0, is_trial: false, seats, parts }
    }

    fn push(&mut self, seconds: u32, rate: Option<f64>) {
        if seconds > 0 {
            let offered = rate.map(|rate| (rate * f64::from(seconds)).round() as u64);
            self.steps.push(Step { seconds: self.seconds()..self.seconds() + seconds, offered });
        }
    }
}
