//! Runs a regular expression over text, one byte at a time.
//!
//! The library's own searches cannot be interrupted, and one takes the length of the text times the size of the
//! pattern at worst. So its lazy DFA is stepped from here, with checkpoints.

use std::cell::Cell;
use std::ops::{ControlFlow, Range};

use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_automata::{Anchored, Input, MatchKind};

use super::regex::too_complex;
use crate::Result;

/// The most memory that a pattern may compile to.
const MAX_NFA_BYTES: usize = 10 << 20;
/// A step to a state that is not cached may visit every state of the NFA. Most steps are far cheaper.
const NFA_STATES_PER_UNIT: usize = 64;

/// Which matches an automaton reports.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Search {
    /// The ends of all that start where the span does.
    Forwards,
    /// The starts of all that end where the span does.
    Backwards,
    /// Some ends. The last is of a match that starts as early in the span as any.
    Leftmost,
}

pub struct Automaton {
    dfa: DFA,
    search: Search,
    /// A run takes it away, so one that another session starts meanwhile makes its own.
    cache: Cell<Option<Box<Cache>>>,
}

impl Automaton {
    /// `pattern` is in the library's syntax, and known to be valid.
    pub fn new(pattern: &str, search: Search) -> Result<Automaton> {
        governor::work(pattern.len());
        let kind = if search == Search::Leftmost { MatchKind::LeftmostFirst } else { MatchKind::All };
        let nfa = thompson::Config::new()
            .reverse(search == Search::Backwards)
            .which_captures(WhichCaptures::None)
            .nfa_size_limit(Some(MAX_NFA_BYTES));
        let dfa = DFA::builder()
            .configure(DFA::config().match_kind(kind).skip_cache_capacity_check(true))
            .thompson(nfa)
            .build(pattern)
            .map_err(|_| too_complex())?;
        Ok(Automaton { dfa, search, cache: Cell::new(None) })
    }

    /// Without the cache, which stays under a few megabytes.
    pub fn size_bytes(&self) -> usize {
        self.dfa.get_nfa().memory_usage()
    }

    /// Shows `found` the far end of each match, nearest first. Returns how many bytes were read.
    pub fn run(
        &self,
        text: &[u8],
        span: Range<usize>,
        mut found: impl FnMut(usize) -> ControlFlow<()>,
    ) -> Result<usize> {
        let (dfa, backwards) = (&self.dfa, self.search == Search::Backwards);
        let mut cache = self.cache.take().unwrap_or_else(|| Box::new(dfa.create_cache()));
        let anchored = if self.search == Search::Leftmost { Anchored::No } else { Anchored::Yes };
        let input = Input::new(text).range(span.clone()).anchored(anchored);
        let start = if backwards { DFA::start_state_reverse } else { DFA::start_state_forward };
        let mut state = start(dfa, &mut cache, &input).map_err(|_| too_complex())?;
        let (units, mut steps) = (1 + dfa.get_nfa().states().len() / NFA_STATES_PER_UNIT, 0);
        while steps <= span.len() && !state.is_dead() {
            governor::work(units);
            // An automaton reports a match once it has seen what lies beyond.
            let at = if backwards { span.end - steps } else { span.start + steps };
            let next = match text.get(at.wrapping_sub(backwards.into())) {
                Some(&byte) => dfa.next_state(&mut cache, state, byte),
                None => dfa.next_eoi_state(&mut cache, state),
            };
            state = next.map_err(|_| too_complex())?;
            steps += 1;
            if state.is_match() && found(at).is_break() {
                break;
            }
        }
        self.cache.set(Some(cache));
        Ok(steps)
    }

    /// The far end of the nearest match, or else of the farthest.
    pub fn far_end(&self, text: &str, span: Range<usize>, is_nearest: bool) -> Result<Option<usize>> {
        let mut end = None;
        self.run(text.as_bytes(), span, |at| {
            end = Some(at);
            if is_nearest && text.is_char_boundary(at) {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        })?;
        Ok(end)
    }
}
