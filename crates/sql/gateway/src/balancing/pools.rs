//! Divides the gateways between a pool for writers and a pool for readers, so that the calmest take the writers.
//!
//! Others wait for a writer's locks, so one starved gateway among the writers' slows them all. A balancer says only what
//! share of the gateways that pool is to have. Each gateway ranks those that it hears, who all hear each other, and takes its
//! place. The one at the boundary serves both pools in part.
//!
//! Invariant: a gateway displaces another only if it is clearly calmer. So where all are alike, nobody moves.

use protocol::NodeId;
use std::time::Duration;

/// A gateway outside the writers' pool counts as delayed by this much more, as a part of its delay.
const OUTSIDERS_HANDICAP: f64 = 0.5;
/// One that leads no journal counts as delayed by this much more, since its commits take a round trip more. That costs them as
/// much as a host that withholds a tenth of the time.
const WITHOUT_JOURNAL: Duration = Duration::from_millis(5);
/// This is added to every delay, so that differences between small ones count for little.
const BASE_DELAY: Duration = Duration::from_millis(1);
/// A probe's delay also depends on whom it happens to ask, and on how busy the gateway is. The machine's lateness follows only
/// its host, so it counts this many times.
const WEIGHT_OF_LATENESS: u32 = 30;
/// Each review's delay makes up this part of the average.
const SMOOTHING: f64 = 0.25;
/// By how much of itself a gateway moves between the pools in one review.
const STEP: f64 = 0.25;

/// One gateway, as the others know it.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub id: NodeId,
    /// See [`Membership::score`].
    pub score: Duration,
    /// How much of a gateway's work it can do, from 0 to 1.
    pub capacity: f64,
}

/// What a gateway knows of its own machine.
#[derive(Clone, Copy)]
pub struct Machine {
    pub leads_journal: bool,
    pub lateness: Duration,
}

/// This gateway's place in the pools.
#[derive(Default)]
pub struct Membership {
    /// The share of the gateways that a balancer wants for the writers, from 0 to 1.
    pub writers_share: Option<f64>,
    /// How much of this gateway is theirs. `None` until it has been ranked.
    for_writers: Option<f64>,
    mean_delay: Option<Duration>,
}

impl Membership {
    /// How much of this gateway is the writers', if a balancer wants pools. Until it has been ranked, it serves both.
    pub fn for_writers(&self) -> Option<f64> {
        self.for_writers.or(self.writers_share)
    }

    /// Gateways with lower scores get the writers. `load` is the weight that they have lost for their commits' waits.
    pub fn score(&mut self, delay: Option<Duration>, load: f64, machine: Machine) -> Option<Duration> {
        let (delay, for_writers) = delay.zip(self.for_writers())?;
        let delay = delay + WEIGHT_OF_LATENESS * machine.lateness;
        let mean =
            self.mean_delay.map_or(delay, |mean| mean.mul_f64(1.0 - SMOOTHING) + delay.mul_f64(SMOOTHING));
        self.mean_delay = Some(mean);
        let handicap = (1.0 + OUTSIDERS_HANDICAP * (1.0 - for_writers)) * (1.0 + 2.0 * load);
        let detour = if machine.leads_journal { Duration::ZERO } else { WITHOUT_JOURNAL };
        // The peers are told whole microseconds, and must rank alike.
        Some(Duration::from_micros(((BASE_DELAY + mean).mul_f64(handicap) + detour).as_micros() as u64))
    }

    /// To be called at each review.
    pub fn take_place(&mut self, me: Candidate, peers: &[Candidate]) {
        let Some((share, present)) = self.writers_share.zip(self.for_writers()) else { return };
        // What starved gateways cannot do is borne by both pools, although they are all the readers'.
        let places = share * peers.iter().fold(me.capacity, |sum, peer| sum + peer.capacity);
        let ahead = peers.iter().filter(|peer| (peer.score, peer.id) < (me.score, me.id)).count();
        let deserved = (places - ahead as f64).clamp(0.0, 1.0);
        self.for_writers = Some(deserved.clamp(present - STEP, present + STEP));
    }
}
