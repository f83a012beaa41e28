//! PostgreSQL's regular expressions, translated for an engine that runs in linear time.
//!
//! Invariant: no part of a pattern reaches the engine unless both give it one meaning. Letters, classes
//! and newlines are spelled out here, and what the engine lacks, such as backreferences, is refused.

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::sync::LazyLock;

use icu_casemap::CaseMapper;
use regex_syntax::ast;
use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

use super::automaton::{Automaton, Search};
use super::function::Cases;
use super::groups::{Part, Spans};
use crate::collation::Letters;
use crate::{Error, Result, code};

pub struct Compiled {
    pattern: String,
    flags: String,
    letters: Letters,
    cases: Cases,
    /// Finds where one of the matches that start first ends.
    leftmost: Automaton,
    /// Finds where that starts.
    backwards: Automaton,
    /// Finds where matches from there end.
    forwards: Automaton,
    /// The engine's flags.
    mode: &'static str,
    group_count: usize,
    parts: Part,
}

thread_local! {
    /// The latest patterns, newest last. When it is full, the oldest goes.
    static COMPILED: RefCell<Vec<Rc<Compiled>>> = const { RefCell::new(Vec::new()) };
}
const COMPILED_KEPT: usize = 32;
const COMPILED_KEPT_BYTES: usize = 8 << 20;
/// Compiling cannot be interrupted, and takes about a second for a pattern this long.
const MAX_PATTERN_BYTES: usize = 128 << 10;
/// A shorter pattern compiles within a few milliseconds, unless its counted repetitions multiply.
const OFFLOADED_PATTERN_BYTES: usize = 256;

pub fn compile(pattern: &str, flags: &str, letters: Letters, cases: Cases) -> Result<Rc<Compiled>> {
    let is_same = |known: &&Rc<Compiled>| {
        known.pattern == pattern && known.flags == flags && (known.letters, known.cases) == (letters, cases)
    };
    if let Some(known) = COMPILED.with_borrow(|kept| kept.iter().rfind(is_same).cloned()) {
        return Ok(known);
    }
    if pattern.len() > MAX_PATTERN_BYTES {
        return Err(too_complex());
    }
    let is_quick = pattern.len() < OFFLOADED_PATTERN_BYTES && pattern.matches('{').count() < 2;
    let compiled = Rc::new(if is_quick && letters == Letters::Ascii {
        Compiled::new(pattern, flags, letters, cases)?
    } else {
        let (pattern, flags) = (pattern.to_owned(), flags.to_owned());
        governor::offload(0, move || Compiled::new(&pattern, &flags, letters, cases))?
    });
    COMPILED.with_borrow_mut(|kept| {
        let bytes = |kept: &[Rc<Compiled>]| kept.iter().map(|known| known.size_bytes()).sum::<usize>();
        while kept.len() >= COMPILED_KEPT || bytes(kept) > COMPILED_KEPT_BYTES {
            kept.remove(0);
        }
        kept.push(compiled.clone());
    });
    Ok(compiled)
}

pub fn too_complex() -> Error {
    Error::new(
        code::INVALID_REGULAR_EXPRESSION,
        "invalid regular expression: regular expression is too complex",
    )
}

pub fn invalid() -> Error {
    Error::new(code::INVALID_REGULAR_EXPRESSION, "invalid regular expression")
}

pub fn refused(what: &str) -> Error {
    Error::unsupported(format_args!("{what} in a regular expression"))
}

impl Compiled {
    fn new(pattern: &str, flags: &str, letters: Letters, cases: Cases) -> Result<Compiled> {
        let translator = Translator { letters, cases, ..Translator::new(pattern, flags)? };
        let mode = match (translator.has_lines, translator.stops_at_newlines) {
            (true, true) => "(?m)",
            (true, false) => "(?ms)",
            (false, true) => "",
            (false, false) => "(?s)",
        };
        let translated = translator.translate()?;
        if letters != Letters::Ascii && translated.contains("(?-u:") {
            return Err(refused("a word's boundary, where there are letters beyond ASCII,"));
        }
        let parts = Part::new(&ast::parse::Parser::new().parse(&translated).map_err(|_| invalid())?)?;
        let build = |search| Automaton::new(&format!("{mode}{translated}"), search);
        Ok(Compiled {
            pattern: pattern.into(),
            flags: flags.into(),
            letters,
            cases,
            leftmost: build(Search::Leftmost)?,
            backwards: build(Search::Backwards)?,
            forwards: build(Search::Forwards)?,
            mode,
            // A literal parenthesis has been spelled as a number.
            group_count: translated.matches('(').count() - translated.matches("(?").count(),
            parts,
        })
    }

    /// Roughly: the parts and the caches are guessed from the automata.
    fn size_bytes(&self) -> usize {
        8 * self.forwards.size_bytes() + self.flags.len()
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        Ok(self.leftmost_end(text, 0, true)?.is_some())
    }

    /// Of the matches that start first the longest, unless the first quantifier asks for the shortest.
    pub fn find(&self, text: &str, from: usize) -> Result<Option<Range<usize>>> {
        let Some(some_end) = self.leftmost_end(text, from, false)? else { return Ok(None) };
        let start = self.backwards.far_end(text, from..some_end, false)?.expect("a match has a start");
        let end = self.forwards.far_end(text, start..text.len(), !self.parts.is_greedy())?;
        Ok(Some(start..end.expect("a match has an end")))
    }

    /// The automaton reads bytes, so it can find an empty match in the middle of a character. That is passed over.
    fn leftmost_end(&self, text: &str, mut from: usize, is_nearest: bool) -> Result<Option<usize>> {
        loop {
            match self.leftmost.far_end(text, from..text.len(), is_nearest)? {
                Some(end) if !text.is_char_boundary(end) => from = text.ceil_char_boundary(end),
                end => return Ok(end),
            }
        }
    }

    /// The whole of a match, and then its groups.
    pub fn groups(&self, text: &str, whole: Range<usize>) -> Result<Spans> {
        self.parts.groups(self.mode, text, whole, 1 + self.group_count)
    }
}

fn both_cases(letter: char) -> [char; 2] {
    [CaseMapper::new().simple_lowercase(letter), CaseMapper::new().simple_uppercase(letter)]
}

/// A range may have a million characters, and only a few thousand have another case.
static WITH_CASE: LazyLock<Vec<char>> =
    LazyLock::new(|| (char::MIN..=char::MAX).filter(|&it| both_cases(it) != [it; 2]).collect());

struct Translator<'a> {
    rest: &'a str,
    letters: Letters,
    cases: Cases,
    ignores_case: bool,
    /// `^` and `$` match at each line.
    has_lines: bool,
    /// Neither `.` nor a negated class matches a newline.
    stops_at_newlines: bool,
    ignores_spaces: bool,
}

/// What an escape, or a member of a class, stands for.
enum Atom {
    Character(char),
    /// In the engine's syntax.
    Class(String),
    Constraint(&'static str),
}

impl Translator<'_> {
    fn new<'a>(pattern: &'a str, flags: &str) -> Result<Translator<'a>> {
        let embedded = pattern.strip_prefix("(?").and_then(|rest| rest.split_once(')'));
        let embedded = embedded.filter(|(flags, _)| flags.chars().all(char::is_alphabetic));
        let (more, rest) = embedded.unwrap_or(("", pattern));
        let mut this = Translator {
            rest,
            letters: Letters::Ascii,
            cases: Cases::UpperAndLower,
            ignores_case: false,
            has_lines: false,
            stops_at_newlines: false,
            ignores_spaces: false,
        };
        for flag in flags.chars().chain(more.chars()) {
            match flag {
                'g' => {}
                'i' | 'c' => this.ignores_case = flag == 'i',
                'n' | 'm' | 'p' | 's' | 'w' => {
                    (this.has_lines, this.stops_at_newlines) = ("nmw".contains(flag), "nmp".contains(flag))
                }
                'x' | 't' => this.ignores_spaces = flag == 'x',
                'b' | 'e' | 'q' => return Err(refused(&format!("the flag \"{flag}\""))),
                _ => {
                    return Err(Error::invalid_parameter(format!(
                        "invalid regular expression option: \"{flag}\""
                    )));
                }
            }
        }
        if pattern.starts_with("***") { Err(refused("a prefix of three stars")) } else { Ok(this) }
    }

    fn next(&mut self) -> Option<char> {
        let next = self.rest.chars().next()?;
        self.rest = &self.rest[next.len_utf8()..];
        Some(next)
    }

    fn skip(&mut self, start: &str) -> bool {
        self.rest.strip_prefix(start).inspect(|rest| self.rest = rest).is_some()
    }

    fn translate(mut self) -> Result<String> {
        let mut out = String::new();
        while let Some(character) = self.next() {
            match character {
                ' ' | '\t'..='\r' if self.ignores_spaces => {}
                '#' if self.ignores_spaces => {
                    self.rest = self.rest.split_once('\n').map_or("", |line| line.1)
                }
                '(' if self.skip("?:") => out += "(?:",
                '(' if self.skip("?#") => return Err(refused("a comment")),
                '(' if self.skip("?") => return Err(refused("lookaround")),
                '(' | ')' | '|' | '*' | '+' | '?' | '.' | '^' | '$' => out.push(character),
                '{' if self.rest.starts_with(|next: char| next.is_ascii_digit()) => {
                    let (bounds, rest) = self.rest.split_once('}').ok_or_else(invalid)?;
                    out += &format!("{{{bounds}}}");
                    self.rest = rest;
                }
                '[' if self.skip("[:<:]]") => out += r"(?-u:\b{start})",
                '[' if self.skip("[:>:]]") => out += r"(?-u:\b{end})",
                '[' => out += &self.class()?,
                _ => match self.atom(character)? {
                    Atom::Character(one) => out += &format!("[{}]", self.members(one..=one)),
                    Atom::Class(class) => out += &format!("[{class}]"),
                    Atom::Constraint(constraint) => out += constraint,
                },
            }
        }
        Ok(out)
    }

    /// These characters, and their other cases if those count.
    fn members(&self, range: RangeInclusive<char>) -> String {
        let spell = |one: char| format!("\\x{{{:x}}}", u32::from(one));
        let mut class = ClassUnicode::new([ClassUnicodeRange::new(*range.start(), *range.end())]);
        if self.ignores_case && self.letters == Letters::Ascii {
            let letters = ('A'..='Z').chain('a'..='z').filter(|letter| range.contains(letter));
            letters
                .map(|letter| char::from(letter as u8 ^ 0x20))
                .for_each(|it| class.push(ClassUnicodeRange::new(it, it)));
        } else if self.ignores_case && self.cases == Cases::Folded {
            class.case_fold_simple();
        } else if self.ignores_case {
            // So a single letter in title case, such as `ǅ`, does not match itself.
            if range.start() == range.end() {
                return both_cases(*range.start()).map(spell).concat();
            }
            let cases = WITH_CASE.iter().copied().filter(|it| range.contains(it)).flat_map(both_cases);
            class = ClassUnicode::new(
                cases.filter(|it| !range.contains(it)).map(|it| ClassUnicodeRange::new(it, it)),
            );
        }
        // A class would put the ends of a range in order, and the engine must refuse one that is backwards.
        let others = class.iter().filter(|_| self.ignores_case).map(|it| it.start()..=it.end());
        [range.clone()]
            .into_iter()
            .chain(others)
            .map(|it| format!("{}-{}", spell(*it.start()), spell(*it.end())))
            .collect()
    }

    /// A class such as `alpha`, as a member of another.
    fn named_class(&self, name: &str, is_negated: bool) -> Atom {
        let members = match (self.letters, name) {
            (Letters::Ascii, _) | (_, "ascii" | "blank" | "xdigit") | (Letters::Unicode, "digit") => {
                &format!("[:{name}:]")
            }
            (_, "cntrl") => r"\p{Cc}",
            (_, "digit") => r"\p{Nd}",
            (Letters::Unicode, "alpha") => r"[\p{Alphabetic}\p{Nd}--0-9]",
            (Letters::Unicode, "alnum") => r"\p{Alphabetic}\p{Nd}",
            (Letters::Unicode, "word") => r"\p{Alphabetic}\p{Nd}_",
            (Letters::Unicode, "lower") => r"\p{Lowercase}",
            (Letters::Unicode, "upper") => r"\p{Uppercase}\p{Lt}",
            (Letters::Unicode, "space") => r"[\p{White_Space}--\x{85}\x{a0}\x{2007}\x{202f}]",
            (Letters::Unicode, "punct") => {
                r"[^\p{Alphabetic}\p{Nd}\p{Cc}\p{Cn}\p{White_Space}]\x{a0}\x{2007}\x{202f}"
            }
            (Letters::Unicode, "graph") => r"[^\p{Cc}\p{Cn}\p{White_Space}]\x{a0}\x{2007}\x{202f}",
            (Letters::Unicode, _) => r"[^\p{Cc}\p{Cn}\p{Zl}\p{Zp}]",
            (_, "alpha") => r"\p{L}",
            (_, "alnum") => r"\p{L}\p{Nd}",
            (_, "word") => r"\p{L}\p{Nd}_",
            (_, "lower") => r"\p{Ll}",
            (_, "upper") => r"\p{Lu}",
            (_, "space") => r"\p{White_Space}\x{1c}-\x{1f}",
            (_, "punct") => r"\p{P}",
            (_, "graph") => r"[^\p{Cc}\p{Cf}\p{Cn}\p{Z}]",
            _ => r"\P{C}",
        };
        Atom::Class(format!("[{}{members}]", if is_negated { "^" } else { "" }))
    }

    /// Reads on from an opening bracket.
    fn class(&mut self) -> Result<String> {
        let (is_negated, mut members) = (self.skip("^"), String::new());
        while members.is_empty() || !self.skip("]") {
            let first = self.member()?;
            let last =
                if !self.rest.starts_with("-]") && self.skip("-") { Some(self.member()?) } else { None };
            members += &match (first, last) {
                (Atom::Character(one), None) => self.members(one..=one),
                (Atom::Character(first), Some(Atom::Character(last))) => self.members(first..=last),
                (Atom::Class(class), None) => class,
                _ => return Err(invalid()),
            };
        }
        let newline = if self.stops_at_newlines { r"\n" } else { "" };
        Ok(if is_negated { format!("[^{members}{newline}]") } else { format!("[{members}]") })
    }

    fn member(&mut self) -> Result<Atom> {
        const NAMES: &str =
            "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit";
        if self.skip("[.") || self.skip("[=") {
            return Err(refused("a collating element"));
        }
        if !self.skip("[:") {
            return self.next().map_or(Err(invalid()), |character| self.atom(character));
        }
        let named =
            self.rest.split_once(":]").filter(|(name, _)| NAMES.split(' ').any(|known| known == *name));
        let (name, rest) = named.ok_or_else(invalid)?;
        self.rest = rest;
        let name = if self.ignores_case && matches!(name, "lower" | "upper") { "alpha" } else { name };
        Ok(self.named_class(name, false))
    }

    fn atom(&mut self, character: char) -> Result<Atom> {
        if character != '\\' {
            return Ok(Atom::Character(character));
        }
        let escaped = self.next().ok_or_else(invalid)?;
        let class = |name| self.named_class(name, escaped.is_uppercase());
        Ok(match escaped {
            'd' | 'D' => class("digit"),
            's' | 'S' => class("space"),
            'w' | 'W' => class("word"),
            'A' => Atom::Constraint(r"\A"),
            'Z' => Atom::Constraint(r"\z"),
            'y' => Atom::Constraint(r"(?-u:\b)"),
            'Y' => Atom::Constraint(r"(?-u:\B)"),
            'm' => Atom::Constraint(r"(?-u:\b{start})"),
            'M' => Atom::Constraint(r"(?-u:\b{end})"),
            'x' => self.code_point(1..=255)?,
            'u' => self.code_point(4..=4)?,
            'U' => self.code_point(8..=8)?,
            '0'..='9' | 'c' => return Err(refused("a backreference, or an octal or control escape")),
            _ if escaped.is_ascii_alphabetic() => {
                let place = "abBefnrtv".find(escaped).ok_or_else(invalid)?;
                Atom::Character(b"\x07\x08\\\x1b\x0c\n\r\t\x0b"[place].into())
            }
            _ => Atom::Character(escaped),
        })
    }

    fn code_point(&mut self, digits: RangeInclusive<usize>) -> Result<Atom> {
        let count = self.rest.bytes().take(*digits.end()).take_while(u8::is_ascii_hexdigit).count();
        let (number, rest) = self.rest.split_at(count);
        self.rest = rest;
        let number = u32::from_str_radix(number, 16).ok().filter(|_| digits.contains(&count));
        number.and_then(char::from_u32).map(Atom::Character).ok_or_else(invalid)
    }
}
