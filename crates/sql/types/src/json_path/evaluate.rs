//! Follows a JSON path through a document.
//!
//! Items are handed on one at a time. So a search can stop at its first find, and a silent one keeps what it found before an error.

use std::cmp::Ordering;
use std::rc::Rc;

use super::{Accessor, DEEPEST, JsonPath, Operator, Precedence, Term};
use crate::functions::regex::{Compiled, compile};
use crate::{Cases, Cast, Collation, Error, Fixed, Json, Numeric, Result, Type, Value, code, parse_text};

/// Why no more items follow.
enum Stop {
    /// One was enough.
    Satisfied,
    /// The document does not suit the path. A predicate takes that for unknown, and a silent call ignores it.
    Mismatch(Error),
    Fatal(Error),
}

type Flow<T = ()> = std::result::Result<T, Stop>;
type Sink<'a> = &'a mut dyn FnMut(&Json) -> Flow;

#[derive(Clone, Copy)]
struct Scope<'a> {
    root: &'a Json,
    variables: Option<&'a Json>,
    current: &'a Json,
    last_index: i64,
    is_lax: bool,
    /// A missing member or element is an error.
    minds_shape: bool,
    cases: Cases,
}

impl JsonPath {
    /// The items that it finds, or with `first_only` as many as it takes to know that there is one. A mismatch ends
    /// the search, and is returned beside the items.
    pub fn find(
        &self,
        root: &Json,
        variables: Option<&Json>,
        first_only: bool,
        cases: Cases,
    ) -> Result<(Vec<Json>, Option<Error>)> {
        let scope = Scope {
            root,
            variables,
            current: root,
            last_index: 0,
            is_lax: !self.is_strict,
            minds_shape: self.is_strict,
            cases,
        };
        let mut found = Vec::new();
        match scope.gather(&self.term, first_only, &mut found) {
            Ok(()) | Err(Stop::Satisfied) => Ok((found, None)),
            Err(Stop::Mismatch(error)) => Ok((found, Some(error))),
            Err(Stop::Fatal(error)) => Err(error),
        }
    }
}

fn mismatch<T>(code: &'static str, message: impl Into<String>) -> Flow<T> {
    Err(Stop::Mismatch(Error::new(code, message)))
}

/// `None` after a mismatch.
fn unless_mismatched<T>(flow: Flow<T>) -> Flow<Option<T>> {
    if let Err(Stop::Mismatch(_)) = flow { Ok(None) } else { flow.map(Some) }
}

/// XQuery's flags, in terms of PostgreSQL's.
pub(super) fn regex(pattern: &str, flags: &str, cases: Cases) -> Result<Rc<Compiled>> {
    let lines = match (flags.contains('s'), flags.contains('m')) {
        _ if flags.contains('q') => {
            let escaped =
                |letter: char| letter.is_ascii_punctuation().then_some('\\').into_iter().chain([letter]);
            return regex(
                &pattern.chars().flat_map(escaped).collect::<String>(),
                &flags.replace(['q', 'x'], ""),
                cases,
            );
        }
        _ if flags.contains('x') => return Err(Error::unsupported("the flag x of like_regex")),
        (false, false) => 'p',
        (false, true) => 'n',
        (true, false) => 's',
        (true, true) => 'w',
    };
    compile(
        pattern,
        &format!("{lines}{}", if flags.contains('i') { "i" } else { "" }),
        Collation::DEFAULT.letters(),
        cases,
    )
}

impl Scope<'_> {
    fn gather(self, term: &Term, first_only: bool, found: &mut Vec<Json>) -> Flow {
        let first_only = first_only && self.is_lax;
        let mut keep = |item: &Json| {
            found.push(item.clone());
            if first_only { Err(Stop::Satisfied) } else { Ok(()) }
        };
        let flow = match term {
            // PostgreSQL passes over what is not a number, if it only asks whether there is any.
            Term::Signed { operand, .. } if first_only => self
                .operands(operand)?
                .iter()
                .filter(|item| matches!(item, Json::Number(_)))
                .try_for_each(keep),
            _ => self.items(term, &mut keep),
        };
        if let Err(Stop::Satisfied) = flow { Ok(()) } else { flow }
    }

    fn all(self, term: &Term) -> Flow<Vec<Json>> {
        let mut found = Vec::new();
        self.gather(term, false, &mut found).map(|()| found)
    }

    /// As [`Self::all`], but a lax path takes an array for its elements.
    fn operands(self, term: &Term) -> Flow<Vec<Json>> {
        let opened = |item| match item {
            Json::Array(elements) if self.is_lax => elements,
            item => vec![item],
        };
        Ok(self.all(term)?.into_iter().flat_map(opened).collect())
    }

    fn items(self, term: &Term, sink: Sink) -> Flow {
        governor::work(1);
        match term {
            Term::Root => sink(self.root),
            Term::Current => sink(self.current),
            Term::Last => sink(&Json::Number(self.last_index.into())),
            Term::Literal(value) => sink(value),
            Term::Variable(name) => {
                let missing = || {
                    Error::new(code::UNDEFINED_OBJECT, format!("could not find jsonpath variable \"{name}\""))
                };
                sink(
                    self.variables
                        .map_or(Some(&Json::Null), |all| all.member(name))
                        .ok_or_else(|| Stop::Fatal(missing()))?,
                )
            }
            Term::Access(base, accessors) => self.items(base, &mut |item| self.follow(accessors, item, sink)),
            Term::Signed { is_negative, operand } => {
                self.operands(operand)?.into_iter().try_for_each(|item| match item {
                    Json::Number(number) => {
                        sink(&Json::Number(if *is_negative { number.negate() } else { number }))
                    }
                    _ => mismatch(
                        code::SQL_JSON_NUMBER_NOT_FOUND,
                        "operand of unary jsonpath operator is not a numeric value",
                    ),
                })
            }
            Term::Binary(operator, sides) if !term.is_predicate() => {
                sink(&Json::Number(self.compute(*operator, sides)?))
            }
            predicate => sink(&self.truth(predicate)?.map_or(Json::Null, Json::Bool)),
        }
    }

    fn compute(self, operator: Operator, sides: &[Term; 2]) -> Flow<Numeric> {
        let (left, right, symbol) = (self.operands(&sides[0])?, self.operands(&sides[1])?, operator.symbol);
        let ([Json::Number(left)], [Json::Number(right)]) = (&left[..], &right[..]) else {
            let message = format!("an operand of jsonpath operator {symbol} is not a single numeric value");
            return mismatch(code::SINGLETON_SQL_JSON_ITEM_REQUIRED, message);
        };
        let result = match symbol {
            "+" => left.add(right),
            "-" => left.subtract(right),
            "*" => left.multiply(right),
            "/" => left.divide(right),
            _ => left.remainder(right),
        };
        result.map_err(Stop::Mismatch)
    }

    fn follow(self, accessors: &[Accessor], item: &Json, sink: Sink) -> Flow {
        let Some((accessor, rest)) = accessors.split_first() else { return sink(item) };
        let opens_arrays = match accessor {
            Accessor::Method(name, _) => !["size", "type"].contains(name),
            other => matches!(other, Accessor::Member(_) | Accessor::AllMembers | Accessor::Filter(_)),
        };
        match item {
            Json::Array(elements) if self.is_lax && opens_arrays => {
                elements.iter().try_for_each(|element| self.access(accessor, rest, element, sink))
            }
            _ => self.access(accessor, rest, item, sink),
        }
    }

    fn access(self, accessor: &Accessor, rest: &[Accessor], item: &Json, sink: Sink) -> Flow {
        governor::work(1);
        let elements = match item {
            Json::Array(elements) => Some(&elements[..]),
            _ => self.is_lax.then_some(std::slice::from_ref(item)),
        };
        match (accessor, elements) {
            (Accessor::Member(key), _) => match item.member(key) {
                Some(member) => self.follow(rest, member, sink),
                None => self
                    .misshapen(code::SQL_JSON_MEMBER_NOT_FOUND, &format!("an object with the key \"{key}\"")),
            },
            (Accessor::AllMembers, _) if matches!(item, Json::Object(_)) => {
                item.children().try_for_each(|member| self.follow(rest, member, sink))
            }
            (Accessor::AllMembers, _) => self.misshapen(code::SQL_JSON_OBJECT_NOT_FOUND, "an object"),
            (Accessor::AllElements | Accessor::Elements(_) | Accessor::Method("size", _), None) => {
                self.misshapen(code::SQL_JSON_ARRAY_NOT_FOUND, "an array")
            }
            (Accessor::AllElements, Some(elements)) => {
                elements.iter().try_for_each(|element| self.follow(rest, element, sink))
            }
            (Accessor::Elements(subscripts), Some(elements)) => {
                let scope = Scope { last_index: elements.len() as i64 - 1, ..self };
                for (from, to) in subscripts {
                    let from = scope.index(from)?;
                    let to = to.as_ref().map_or(Ok(from), |to| scope.index(to))?;
                    if self.minds_shape && (from < 0 || from > to || to > scope.last_index) {
                        return mismatch(
                            code::INVALID_SQL_JSON_SUBSCRIPT,
                            "jsonpath array subscript is out of bounds",
                        );
                    }
                    (from.max(0)..=to.min(scope.last_index))
                        .try_for_each(|index| scope.follow(rest, &elements[index as usize], sink))?;
                }
                Ok(())
            }
            (&Accessor::Descendants(first, last), _) => {
                let scope = Scope { minds_shape: false, ..self };
                descend(item, 0, [first, last], &mut |found| scope.follow(rest, found, sink))
            }
            (Accessor::Filter(predicate), _) => {
                let passes = Scope { current: item, ..self }.truth(predicate)? == Some(true);
                if passes { self.follow(rest, item, sink) } else { Ok(()) }
            }
            (Accessor::Method("size", _), Some(elements)) => {
                self.follow(rest, &Json::Number((elements.len() as i64).into()), sink)
            }
            (Accessor::Method(name, _), _) => self.follow(rest, &apply_method(name, item)?, sink),
        }
    }

    fn misshapen(self, code: &'static str, wanted: &str) -> Flow {
        if self.minds_shape {
            mismatch(code, format!("this jsonpath accessor can only be applied to {wanted}"))
        } else {
            Ok(())
        }
    }

    fn index(self, subscript: &Term) -> Flow<i64> {
        match &self.all(subscript)?[..] {
            [Json::Number(number)]
                if let Some(index) = number.truncate(0).ok().and_then(|whole| whole.to_integer())
                    && i32::try_from(index).is_ok() =>
            {
                Ok(index)
            }
            _ => {
                mismatch(code::INVALID_SQL_JSON_SUBSCRIPT, "jsonpath array subscript is not a single integer")
            }
        }
    }

    /// `None` is unknown.
    fn truth(self, predicate: &Term) -> Flow<Option<bool>> {
        match predicate {
            Term::Not(inner) => Ok(self.truth(inner)?.map(|truth| !truth)),
            Term::IsUnknown(inner) => Ok(Some(self.truth(inner)?.is_none())),
            Term::Exists(term) => {
                let mut found = Vec::new();
                Ok(unless_mismatched(self.gather(term, true, &mut found))?.map(|()| !found.is_empty()))
            }
            Term::Binary(
                Operator { precedence: precedence @ (Precedence::Or | Precedence::And), .. },
                sides,
            ) => {
                let (decisive, left) = (Some(*precedence == Precedence::Or), self.truth(&sides[0])?);
                let right = if left == decisive { left } else { self.truth(&sides[1])? };
                Ok(if right == decisive { right } else { left.and(right) })
            }
            Term::Binary(Operator { symbol, .. }, sides) => {
                let Some(left) = unless_mismatched(self.operands(&sides[0]))? else { return Ok(None) };
                let right =
                    if *symbol == "starts with" { self.all(&sides[1]) } else { self.operands(&sides[1]) };
                let Some(right) = unless_mismatched(right)? else { return Ok(None) };
                Ok(self.any(
                    left.iter().flat_map(|left| right.iter().map(move |right| compare(symbol, left, right))),
                ))
            }
            Term::LikeRegex { subject, pattern, flags } => {
                let Some(subjects) = unless_mismatched(self.operands(subject))? else { return Ok(None) };
                let compiled = regex(pattern, flags, self.cases).map_err(Stop::Fatal)?;
                let test = |item: &Json| {
                    if let Json::String(text) = item { compiled.is_match(text).map(Some) } else { Ok(None) }
                };
                Ok(self.any(subjects.iter().map(test).collect::<Result<Vec<_>>>().map_err(Stop::Fatal)?))
            }
            other => unreachable!("the parser lets no value stand for a predicate: {other}"),
        }
    }

    /// A lax path is content with one true test, while for a strict one any unknown spoils it.
    fn any(self, tests: impl IntoIterator<Item = Option<bool>>) -> Option<bool> {
        let (decisive, mut outcome) = (self.is_lax.then_some(true), Some(false));
        for test in governor::paced(tests).filter(|test| *test != Some(false)) {
            if test == decisive {
                return test;
            }
            outcome = test;
        }
        outcome
    }
}

/// `{last}` alone means the leaves.
fn descend(item: &Json, depth: u32, [first, last]: [u32; 2], sink: Sink) -> Flow {
    let is_leaf = depth > 0 && !matches!(item, Json::Array(_) | Json::Object(_));
    if depth >= first || [first, last] == [DEEPEST; 2] && is_leaf {
        sink(item)?;
    }
    item.children()
        .filter(|_| depth < last)
        .try_for_each(|child| descend(child, depth + 1, [first, last], sink))
}

fn compare(symbol: &str, left: &Json, right: &Json) -> Option<bool> {
    let ordering = match (left, right) {
        (Json::String(text), Json::String(prefix)) if symbol == "starts with" => {
            return Some(text.starts_with(prefix.as_str()));
        }
        _ if symbol == "starts with" => return None,
        (Json::Null, Json::Null) => Ordering::Equal,
        (Json::Null, _) | (_, Json::Null) => return Some(symbol == "!="),
        (Json::Array(_) | Json::Object(_), _) => return None,
        _ => (left.rank() == right.rank()).then(|| left.cmp(right))?,
    };
    Some(match symbol {
        "==" => ordering.is_eq(),
        "!=" => ordering.is_ne(),
        "<" => ordering.is_lt(),
        "<=" => ordering.is_le(),
        ">" => ordering.is_gt(),
        _ => ordering.is_ge(),
    })
}

fn apply_method(name: &str, item: &Json) -> Flow<Json> {
    let environment = Fixed::default();
    let as_float =
        |text: &str| parse_text(Type::FLOAT8, text, &environment).ok().filter(|it| it.float().is_finite());
    let number = match (name, item) {
        ("type", _) => return Ok(Json::String(item.kind().into())),
        ("datetime" | "keyvalue", _) => {
            return Err(Stop::Fatal(Error::unsupported(format_args!("the jsonpath method {name}"))));
        }
        ("abs", Json::Number(number)) => Ok(number.abs()),
        ("floor", Json::Number(number)) => number.floor(),
        ("ceiling", Json::Number(number)) => number.negate().floor().map(|floor| floor.negate()),
        ("double", Json::Number(number)) if as_float(&number.to_string()).is_some() => Ok(number.clone()),
        ("double", Json::String(text)) if let Some(float) = as_float(text) => {
            let cast = Cast::explicit(Type::FLOAT8, Type::NUMERIC);
            cast.and_then(|cast| cast.apply(float, &environment))
                .map(|number: Value| number.numeric().clone())
        }
        _ => {
            return mismatch(
                code::NON_NUMERIC_SQL_JSON_ITEM,
                format!("jsonpath item method .{name}() needs a number"),
            );
        }
    };
    number.map(Json::Number).map_err(Stop::Fatal)
}
