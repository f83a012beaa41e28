//! How well a document answers a query: `ts_rank` and `ts_rank_cd`.
//!
//! Applications store ranks and page by them, so each step has the precision that gives PostgreSQL's last digit.

use crate::matching::Document;
use crate::vector::LAST_POSITION;
use crate::{Lexeme, Node, Operator, Position, Query, Term, Vector, Weight};

/// The bits of [`Ranking::normalization`].
const BY_LOG_OF_LENGTH: i64 = 1;
const BY_LENGTH: i64 = 2;
const BY_DISTANCE_OF_COVERS: i64 = 4;
const BY_LEXEMES: i64 = 8;
const BY_LOG_OF_LEXEMES: i64 = 16;
const BELOW_ONE: i64 = 32;

/// The sum of all inverse squares, which is the most that a word's repetitions can add up to.
const MOST_REPETITION: f64 = 1.644_934_066_85;

pub struct Ranking {
    /// What an occurrence counts for, from weight D to weight A.
    pub weights: [f32; 4],
    /// What the rank is divided by, in bits.
    pub normalization: i64,
}

impl Default for Ranking {
    fn default() -> Ranking {
        Ranking { weights: [0.1, 0.2, 0.4, 1.0], normalization: 0 }
    }
}

/// One occurrence of a lexeme that a query asks for.
type Hit<'a> = (Position, &'a str);

impl Document for [Hit<'_>] {
    fn places(&self, term: &Term) -> Option<Vec<i32>> {
        let own = governor::paced(self).filter(|(at, text)| term.accepts(at.weight) && term.is_spelled(text));
        Some(own.map(|(at, _)| at.place.into()).collect())
    }
}

impl Query<'_> {
    /// `ts_rank` counts a repeated word once. Whether PostgreSQL then takes it as a prefix follows from the order of the
    /// terms only while they are few, since its sort is not stable.
    pub fn has_arbitrary_rank(&self) -> bool {
        let is_also_whole =
            |prefix: &Term| governor::paced(self.terms()).any(|it| !it.is_prefix && it.text == prefix.text);
        self.terms().count() > 6 && self.terms().filter(|term| term.is_prefix).any(is_also_whole)
    }
}

impl Ranking {
    fn weight(&self, position: &Position) -> f32 {
        self.weights[position.weight as usize]
    }

    fn is(&self, normalized: i64) -> bool {
        self.normalization & normalized != 0
    }

    /// By how close the query's words are if it wants them all, and otherwise by how often they occur.
    pub fn by_frequency(&self, vector: &Vector, query: &Query) -> f32 {
        let Some(root) = query.0.as_ref().filter(|_| !vector.lexemes.is_empty()) else { return 0.0 };
        let mut terms = Vec::from_iter(query.terms());
        terms.sort_by_key(|term| &term.text);
        terms.dedup_by_key(|term| &term.text);
        let mut rank = match root {
            Node::Pair(Operator::And | Operator::FollowedBy(_), _) if terms.len() > 1 => {
                self.closeness(vector, &terms).unwrap_or(1e-20)
            }
            _ => {
                let add =
                    |sum: f32, it| (f64::from(sum) + f64::from(self.repetition(it)) / MOST_REPETITION) as f32;
                terms.iter().flat_map(|term| vector.find(term)).fold(0.0, add) / terms.len() as f32
            }
        };
        let (length, lexemes) = (length(vector), vector.lexemes.len() as f64);
        let divisors = [
            (BY_LOG_OF_LENGTH, (length + 1.0).log2()),
            (BY_LENGTH, length),
            (BY_LEXEMES, lexemes),
            (BY_LOG_OF_LEXEMES, (lexemes + 1.0).log2()),
        ];
        for (_, divisor) in divisors.into_iter().filter(|it| self.is(it.0)) {
            rank = (f64::from(rank) / divisor) as f32;
        }
        if self.is(BELOW_ONE) { rank / (rank + 1.0) } else { rank }
    }

    /// The weightiest occurrence counts in full, and the nth of the others for 1/n² of its weight.
    fn repetition(&self, lexeme: &Lexeme) -> f32 {
        let (mut sum, mut best, mut share_of_best) = (0.0, -1.0, 0.0);
        for (number, position) in governor::paced((1u32..).zip(positions(lexeme))) {
            let weight = self.weight(position);
            let share = weight / number.pow(2) as f32;
            sum += share;
            if weight > best {
                (best, share_of_best) = (weight, share);
            }
        }
        best + sum - share_of_best
    }

    /// Combines all pairs of occurrences of two terms as independent chances. `None` if there is no pair.
    fn closeness(&self, vector: &Vector, terms: &[&Term]) -> Option<f32> {
        let (mut rank, mut earlier) = (None::<f32>, Vec::<&Lexeme>::new());
        for found in terms.iter().map(|term| vector.find(term)) {
            for (one, other) in found.iter().flat_map(|one| earlier.iter().map(move |other| (one, other))) {
                let is_known = !one.positions.is_empty() && !other.positions.is_empty();
                let pairs =
                    positions(one).iter().flat_map(|here| positions(other).iter().map(move |it| (here, it)));
                for (here, there) in governor::paced(pairs) {
                    let nearness = match here.place.abs_diff(there.place) {
                        0 if is_known => continue,
                        0 | 101.. => 1e-30,
                        distance => (1.0 / (1.005 + 0.05 * (f64::from(distance) / 1.5 - 2.0).exp())) as f32,
                    };
                    let chance = (self.weight(here) * self.weight(there) * nearness).sqrt();
                    let either = |rank| (1.0 - (1.0 - f64::from(rank)) * (1.0 - f64::from(chance))) as f32;
                    rank = Some(rank.map_or(chance, either));
                }
            }
            earlier.extend(found.last());
        }
        rank
    }

    /// By its *covers*: the shortest stretches that match the query. Each counts for less the more other words it has.
    pub fn by_cover_density(&self, vector: &Vector, query: &Query) -> f32 {
        let mut hits = std::collections::BTreeSet::<Hit>::new();
        for term in query.terms() {
            let all = vector.find(term).iter().flat_map(|it| it.positions.iter().map(|&at| (at, &*it.text)));
            hits.extend(governor::paced(all).filter(|(at, _)| term.accepts(at.weight)));
        }
        let Some(root) = query.0.as_ref().filter(|_| !hits.is_empty()) else { return 0.0 };
        let (hits, mut rank, mut centres) = (Vec::from_iter(hits), 0.0, Vec::new());
        let mut rest = &hits[..];
        while let Some(last) = (0..rest.len()).find(|&last| root.is_in(&rest[..=last])) {
            let first = (1..=last).rfind(|&first| root.is_in(&rest[first..=last])).unwrap_or(0);
            let (start, end, steps) = (rest[first].0.place, rest[last].0.place, last - first);
            let inverse_weights: f64 =
                rest[first..=last].iter().map(|it| 1.0 / f64::from(self.weight(&it.0))).sum();
            let other_words = usize::from(end - start).checked_sub(steps).unwrap_or(steps / 2);
            rank += (steps + 1) as f64 / inverse_weights / (other_words + 1) as f64;
            centres.push(f64::from(start + end) / 2.0);
            rest = &rest[first + 1..];
        }
        let nearness: f64 =
            centres.windows(2).filter(|it| it[1] > it[0]).map(|it| 1.0 / (it[1] - it[0])).sum();
        let (length, lexemes) = (length(vector), vector.lexemes.len() as f64);
        let divisors = [
            (BY_LOG_OF_LENGTH, (length + 1.0).ln()),
            (BY_LENGTH, length),
            (BY_DISTANCE_OF_COVERS, if nearness > 0.0 { centres.len() as f64 / nearness } else { 1.0 }),
            (BY_LEXEMES, lexemes),
            (BY_LOG_OF_LEXEMES, (lexemes + 1.0).log2()),
        ];
        let rank = divisors.iter().filter(|it| self.is(it.0)).fold(rank, |rank, it| rank / it.1);
        (if self.is(BELOW_ONE) { rank / (rank + 1.0) } else { rank }) as f32
    }
}

/// A lexeme without positions counts as one occurrence of the least weight, at the very end.
fn positions<'a>(lexeme: &'a Lexeme) -> &'a [Position] {
    const UNKNOWN: &[Position] = &[Position { place: LAST_POSITION, weight: Weight::D }];
    if lexeme.positions.is_empty() { UNKNOWN } else { &lexeme.positions }
}

fn length(vector: &Vector) -> f64 {
    vector.lexemes.iter().map(|lexeme| positions(lexeme).len()).sum::<usize>() as f64
}
