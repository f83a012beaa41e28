//! Divides a match of a regular expression among its groups, by PostgreSQL's rules.
//!
//! The engine's own captures follow Perl's: the first way that works. Here, from the outside in and from
//! left to right, each part takes the longest piece, or the shortest, that leaves the rest a match.

use std::cell::OnceCell;
use std::ops::{ControlFlow, Range};

use regex_syntax::ast::{Ast, Repetition, RepetitionKind, RepetitionRange};

use super::automaton::{Automaton, Search};
use super::regex::{invalid, refused};
use crate::Result;

/// Some patterns take quadratic time to divide. They are refused beyond this much work, in bytes read.
const WORK_AT_LEAST: usize = 10_000_000;
const WORK_PER_BYTE: usize = 200;
const WORK_TO_COMPILE_A_BYTE: usize = 20;
const MOST_REPEATS: u32 = 255;

#[derive(Default)]
pub struct Part {
    pattern: String,
    shape: Shape,
    traits: Traits,
    itself: Lazy,
    /// In a sequence, for the parts after this one. In a loop, for any number of turns.
    rest: Lazy,
}

#[derive(Default)]
enum Shape {
    /// Nobody needs to know how it is divided.
    #[default]
    Plain,
    Group(usize, Box<Part>),
    Sequence(Vec<Part>),
    Choice(Vec<Part>),
    /// From no turns up to so many. Only the last one captures.
    Loop(Box<Part>, u32),
}

#[derive(Clone, Copy, Default)]
struct Traits {
    /// None if it has no preference.
    is_greedy: Option<bool>,
    /// It holds both preferences.
    is_mixed: bool,
    captures: bool,
    /// It is a `{1,1}` of something without a preference.
    is_idle: bool,
}

impl Traits {
    fn preferring(is_greedy: Option<bool>) -> Traits {
        Traits { is_greedy, ..Traits::default() }
    }

    fn then(self, next: Traits) -> Traits {
        let disagree = self.is_greedy.zip(next.is_greedy).is_some_and(|(own, other)| own != other);
        Traits {
            is_greedy: self.is_greedy.or(next.is_greedy),
            is_mixed: self.is_mixed || next.is_mixed || disagree,
            captures: self.captures || next.captures,
            is_idle: false,
        }
    }
}

impl Part {
    /// Of a whole pattern, an alternative, or what a group holds.
    pub fn new(tree: &Ast) -> Result<Part> {
        let (shape, traits) = match tree {
            Ast::Concat(parts) => Part::sequence(&parts.asts)?,
            _ => Part::sequence(std::slice::from_ref(tree))?,
        };
        Ok(Part::of(tree, shape, traits))
    }

    fn of(tree: &Ast, shape: Shape, traits: Traits) -> Part {
        governor::work(tree.span().end.offset - tree.span().start.offset);
        let shape = if traits.captures { shape } else { Shape::Plain };
        Part { pattern: tree.to_string(), shape, traits, ..Part::default() }
    }

    fn piece(tree: &Ast) -> Result<Part> {
        let (shape, traits) = match tree {
            Ast::Group(group) => {
                let inner = Part::new(&group.ast)?;
                let traits = Traits { captures: true, ..inner.traits };
                match group.capture_index() {
                    Some(number) => (Shape::Group(number as usize, inner.into()), traits),
                    None => (inner.shape, inner.traits),
                }
            }
            Ast::Alternation(choices) => {
                let choices = choices.asts.iter().map(Part::new).collect::<Result<Vec<_>>>()?;
                let traits = choices.iter().map(|choice| choice.traits);
                let traits = traits.fold(Traits::preferring(Some(true)), Traits::then);
                (Shape::Choice(choices), traits)
            }
            Ast::Repetition(repeat) => Part::repetition(repeat)?,
            _ => Default::default(),
        };
        Ok(Part::of(tree, shape, traits))
    }

    /// Neighbours that capture nothing and agree in their preference count as one part.
    fn sequence(trees: &[Ast]) -> Result<(Shape, Traits)> {
        let (mut merged, mut run) = (Vec::new(), Part::default());
        for (place, tree) in trees.iter().enumerate() {
            let mut part = Part::piece(tree)?;
            let traits = run.traits.then(part.traits);
            if traits.captures || traits.is_mixed {
                // In the last place, PostgreSQL forgets a preference that only a {1,1} gave.
                if place + 1 == trees.len() && part.traits.is_idle {
                    part.traits.is_greedy = None;
                }
                merged.extend([std::mem::take(&mut run), part]);
            } else {
                run.pattern += &part.pattern;
                run.traits = traits;
            }
        }
        merged.push(run);
        merged.retain(|part| !part.pattern.is_empty());
        let traits = merged.iter().map(|part| part.traits).fold(Traits::default(), Traits::then);
        Ok((Shape::Sequence(merged), traits))
    }

    fn repetition(repeat: &Repetition) -> Result<(Shape, Traits)> {
        let (least, most) = match repeat.op.kind {
            RepetitionKind::ZeroOrOne => (0, Some(1)),
            RepetitionKind::ZeroOrMore => (0, None),
            RepetitionKind::OneOrMore => (1, None),
            RepetitionKind::Range(RepetitionRange::Exactly(count)) => (count, Some(count)),
            RepetitionKind::Range(RepetitionRange::AtLeast(least)) => (least, None),
            RepetitionKind::Range(RepetitionRange::Bounded(least, most)) => (least, Some(most)),
        };
        if most.unwrap_or(least) > MOST_REPEATS
            || matches!(*repeat.ast, Ast::Repetition(_) | Ast::Assertion(_))
        {
            return Err(invalid());
        }
        let turn = Part::piece(&repeat.ast)?;
        let is_exact = matches!(repeat.op.kind, RepetitionKind::Range(RepetitionRange::Exactly(_)));
        let traits = Traits::preferring((!is_exact).then_some(repeat.greedy)).then(turn.traits);
        let traits = Traits { is_idle: (least, most, turn.traits.is_greedy) == (1, Some(1), None), ..traits };
        Ok(match (least, most) {
            (_, Some(0)) => Default::default(),
            (0, _) => (Shape::Loop(turn.into(), most.unwrap_or(u32::MAX)), traits),
            // All turns but the last are one part.
            _ => {
                let most = most.map_or(String::new(), |most| (most - 1).to_string());
                let pattern = format!("{}{{{},{most}}}", turn.pattern, least - 1);
                let earlier =
                    Part { pattern, traits: Traits::preferring(traits.is_greedy), ..Part::default() };
                (Shape::Sequence(vec![earlier, turn]), traits)
            }
        })
    }

    pub fn is_greedy(&self) -> bool {
        self.traits.is_greedy != Some(false)
    }

    /// The span of each of `count` groups, of which the first is `whole`. `mode` sets the engine's flags.
    pub fn groups(&self, mode: &str, text: &str, whole: Range<usize>, count: usize) -> Result<Spans> {
        let work_left = WORK_AT_LEAST + WORK_PER_BYTE * whole.len();
        let mut division = Division { mode, text: text.as_bytes(), spans: vec![None; count], work_left };
        division.divide(self, whole.clone())?;
        division.spans[0] = Some(whole);
        Ok(division.spans)
    }
}

pub type Spans = Vec<Option<Range<usize>>>;

/// Compiled when it is first needed.
type Lazy = OnceCell<Box<Automaton>>;

struct Division<'a> {
    mode: &'a str,
    text: &'a [u8],
    spans: Spans,
    work_left: usize,
}

impl Division<'_> {
    /// `part` matches all of `span`.
    fn divide(&mut self, part: &Part, mut span: Range<usize>) -> Result<()> {
        match &part.shape {
            Shape::Plain => {}
            Shape::Group(number, inner) => {
                self.spans[*number] = Some(span.clone());
                self.divide(inner, span)?;
            }
            Shape::Choice(choices) => {
                for choice in choices {
                    if self.ends(choice, span.clone())?.contains(&span.end) {
                        return self.divide(choice, span);
                    }
                }
            }
            Shape::Sequence(parts) => {
                let last = parts.iter().rposition(|part| part.traits.captures).unwrap_or(0);
                for (place, part) in parts[..=last].iter().enumerate() {
                    let rest = || parts[place + 1..].iter().map(|part| part.pattern.as_str()).collect();
                    let starts = self.run(&part.rest, rest, span.clone(), true)?;
                    let end = self.ends_among(part, span.clone(), &starts)?.pop().ok_or_else(too_hard)?;
                    self.divide(part, std::mem::replace(&mut span.start, end)..end)?;
                }
            }
            Shape::Loop(turn, _) if span.is_empty() => {
                if turn.is_greedy() && !self.ends(turn, span.clone())?.is_empty() {
                    self.divide(turn, span)?;
                }
            }
            Shape::Loop(turn, most) => {
                let start = self.last_turn(turn, *most, span.clone())?;
                self.divide(turn, start..span.end)?;
            }
        }
        Ok(())
    }

    /// Where it starts. No turn is empty, and only a limit on their number can force a step back.
    fn last_turn(&mut self, turn: &Part, most: u32, span: Range<usize>) -> Result<usize> {
        let starts = self.run(&turn.rest, || format!("{}*", turn.pattern), span.clone(), true)?;
        // The turns yet to be tried, the best last, each with how many there are up to it.
        let mut untried = vec![(span.start..span.start, 0)];
        while let Some((last, turns)) = untried.pop() {
            if last.end == span.end {
                return Ok(last.start);
            }
            if turns < most {
                let ends = self.ends_among(turn, last.end..span.end, &starts)?.into_iter();
                untried.extend(ends.filter(|&end| end > last.end).map(|end| (last.end..end, turns + 1)));
            }
        }
        Err(too_hard())
    }

    /// Where `part` can end and something else start, the best last.
    fn ends_among(&mut self, part: &Part, span: Range<usize>, starts: &[usize]) -> Result<Vec<usize>> {
        let mut ends = self.ends(part, span)?;
        ends.retain(|end| starts.binary_search_by(|start| end.cmp(start)).is_ok());
        if !part.is_greedy() {
            ends.reverse();
        }
        Ok(ends)
    }

    fn ends(&mut self, part: &Part, span: Range<usize>) -> Result<Vec<usize>> {
        self.run(&part.itself, || part.pattern.clone(), span, false)
    }

    /// The far end of every match that begins at one edge of `span`, nearest first.
    fn run(
        &mut self,
        automaton: &Lazy,
        pattern: impl FnOnce() -> String,
        span: Range<usize>,
        backwards: bool,
    ) -> Result<Vec<usize>> {
        let automaton = match automaton.get() {
            Some(known) => known,
            None => {
                // Another session may compile it meanwhile, so this is not done within the cell.
                let compiled = self.compile(&pattern(), backwards)?;
                automaton.get_or_init(|| Box::new(compiled))
            }
        };
        let mut found = Vec::new();
        let bytes_read = automaton.run(self.text, span, |at| {
            found.push(at);
            ControlFlow::Continue(())
        })?;
        self.spend(bytes_read).map(|()| found)
    }

    fn compile(&mut self, pattern: &str, backwards: bool) -> Result<Automaton> {
        self.spend(WORK_TO_COMPILE_A_BYTE * pattern.len())?;
        let search = if backwards { Search::Backwards } else { Search::Forwards };
        Automaton::new(&format!("{}{pattern}", self.mode), search)
    }

    fn spend(&mut self, work: usize) -> Result<()> {
        self.work_left = self.work_left.checked_sub(work).ok_or_else(too_hard)?;
        Ok(())
    }
}

fn too_hard() -> crate::Error {
    refused("a group that takes so long to find")
}
