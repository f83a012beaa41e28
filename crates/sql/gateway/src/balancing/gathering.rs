//! Gathers the clients of two [pools](super::pools) on the calmest machines, as far as those have room.
//!
//! On a day when most hosts withhold time, no gateway is much slower than the median, and yet a read takes half as long again
//! on the median machine as on a calm one. So spare gateways should carry nothing. See journal/gathering-on-calm-gateways.md.
//!
//! Invariant: the team withholds nothing for this reason that would leave the others more than [`COMFORTABLE`] full, and the
//! latest machines come first. Where all are about as late, nobody moves.

use std::time::Duration;

use protocol::NodeId;

use super::weight::Clients;

/// Beyond this, a further client costs a calm gateway more than it would lose on a late one.
const COMFORTABLE: f64 = 0.65;
/// Weight goes from all to nothing over this much more lateness. A host that withholds a tenth of the time adds 160 µs.
const SLOPE: Duration = Duration::from_micros(240);

/// One gateway, as the others know it.
#[derive(Clone, Copy)]
pub struct Member {
    pub id: NodeId,
    pub lateness: Duration,
    pub fullness: f64,
    /// How much of it counts for these clients, from 0 to 1.
    pub part: f64,
    /// What it would withhold for other reasons, from 0 to 1.
    pub penalty: f64,
}

struct Rule {
    /// A machine is compared with the one that so many of the team are calmer than.
    quantile: f64,
    tolerance: Duration,
    most_withheld: f64,
}

impl Clients {
    fn rule(self) -> Rule {
        match self {
            Clients::Readers => {
                Rule { quantile: 0.25, tolerance: Duration::from_micros(160), most_withheld: 0.4 }
            }
            // Their gateways are the calmest already, so this is for one that has just got worse.
            Clients::Writers => {
                Rule { quantile: 0.5, tolerance: Duration::from_micros(80), most_withheld: 0.25 }
            }
        }
    }
}

/// The part of its weight for these `clients` that the gateway `me` is to withhold at least.
pub fn withheld(me: NodeId, clients: Clients, team: impl Iterator<Item = Member>) -> f64 {
    let (rule, mut team) = (clients.rule(), Vec::from_iter(team.filter(|it| it.part > 0.0)));
    team.sort_by_key(|it| (it.lateness, it.id));
    let Some(usual) = team.get((team.len().saturating_sub(1) as f64 * rule.quantile) as usize) else {
        return 0.0;
    };
    let sum = |each: fn(&Member) -> f64| team.iter().map(|it| it.part * each(it)).sum::<f64>();
    let room = sum(|it| 1.0 - it.fullness / COMFORTABLE).min(rule.most_withheld * sum(|_| 1.0));
    let mut left = room - sum(|it| it.penalty);
    for member in team.iter().rev() {
        let wanted = member.lateness.saturating_sub(usual.lateness + rule.tolerance).div_duration_f64(SLOPE);
        let more = (wanted.min(1.0) - member.penalty).min(left / member.part).max(0.0);
        if member.id == me {
            return if left > 0.0 && wanted > 0.0 { member.penalty + more } else { 0.0 };
        }
        left -= more * member.part;
    }
    0.0
}
