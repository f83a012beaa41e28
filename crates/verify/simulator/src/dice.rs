//! The one source of chance. Everything in a run is drawn from its seed.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::ops::RangeInclusive;
use std::time::Duration;

#[derive(Clone)]
pub struct Dice(pub SmallRng);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(SmallRng::seed_from_u64(seed))
    }

    /// Dice of their own, so that what one part of a run draws does not shift what another does.
    pub fn fork(&mut self) -> Dice {
        Dice::new(self.number())
    }

    pub fn number(&mut self) -> u64 {
        self.0.random()
    }

    pub fn percent(&mut self, chance: u32) -> bool {
        chance > 0 && self.0.random_range(0..100) < chance
    }

    pub fn between<T: rand::distr::uniform::SampleUniform + PartialOrd>(
        &mut self,
        range: RangeInclusive<T>,
    ) -> T {
        self.0.random_range(range)
    }

    /// Every order of magnitude in the range is equally likely.
    pub fn spread(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let ceiling = low.max(1) << self.between(0..=(high / low.max(1)).max(1).ilog2());
        self.between(ceiling.min(high)..=ceiling.saturating_mul(2).min(high))
    }

    pub fn micros(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.spread(range))
    }

    pub fn millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        self.micros(range.start() * 1000..=range.end() * 1000)
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.between(0..=items.len() - 1)].clone()
    }

    pub fn pick_any<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        (!items.is_empty()).then(|| self.pick(items))
    }

    /// Each item with an even chance, and at least one.
    pub fn subset<T: Clone>(&mut self, items: &[T]) -> Vec<T> {
        let chosen: Vec<T> = items.iter().filter(|_| self.percent(50)).cloned().collect();
        if chosen.is_empty() { vec![self.pick(items)] } else { chosen }
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        rand::seq::SliceRandom::shuffle(items, &mut self.0);
    }
}
