//! Finds the function, operator or aggregate that a call means, by the rules of PostgreSQL's
//! manual, chapter "Type Conversion".

use std::collections::BTreeMap;
use std::sync::LazyLock;

use crate::{
    Cast, Category, Coercion, Collation, Environment, Error, Result, Type, Value, Volatility, code,
    common_type, functions, large,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Scalar,
    Aggregate,
    /// Returns any number of rows.
    Set,
}

/// The rows of a set-returning function: records, if it has [`Function::columns`].
pub type Rows = Box<dyn Iterator<Item = Result<Value>>>;

/// A resolved call. The binder coerces each argument implicitly to its type in `arguments`.
#[derive(Clone)]
pub struct Function {
    pub name: &'static str,
    pub arguments: Vec<Type>,
    pub result: Type,
    /// Any NULL argument gives NULL, no rows, or nothing to aggregate.
    pub strict: bool,
    pub volatility: Volatility,
    pub kind: Kind,
    /// The named outputs of a set-returning function, if it has any.
    pub columns: &'static [(&'static str, Type)],
    /// Present if the result depends on one. It is C until the binder has put the arguments' in its place.
    pub collation: Option<Collation>,
    /// Its parameters take any type, and so take a domain as it is.
    pub is_polymorphic: bool,
    /// It compares what its first argument holds [without the marks of text queries](Value::unmarked). The binder decides that.
    pub ignores_marks: bool,
    /// For its regular expression, if it has one. The binder decides that.
    pub cases: Cases,
    body: Body,
}

/// What a letter of a regular expression matches when case is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cases {
    /// As in PostgreSQL: `ı` matches `I`, and `s` does not match `ſ`.
    UpperAndLower,
    /// All that Unicode folds to the same letter, as in what was stored before cluster version 9.
    Folded,
}

/// What a body may consult besides its arguments.
pub(crate) struct Call<'a> {
    pub function: &'a Function,
    pub environment: &'a dyn Environment,
}

pub(crate) type Scalar = fn(&[Value], &Call) -> Result<Value>;
pub(crate) type Set = fn(&[Value], &Call) -> Result<Rows>;
/// Folds one row into an aggregate's state, which starts empty.
pub(crate) type Step = fn(&mut Vec<Value>, &[Value], &Call) -> Result<()>;

#[derive(Clone, Copy)]
enum Body {
    Scalar(Scalar),
    Set(Set),
    Aggregate { step: Step, finish: Scalar },
}

impl Function {
    /// `count(*)` is `count` without arguments.
    pub fn resolve(name: &str, arguments: &[Type]) -> Result<Function> {
        TABLE.resolve(name, arguments, false).map_err(|failure| {
            let types: Vec<_> = arguments.iter().map(Type::to_string).collect();
            let call = format!("function {name}({})", types.join(", "));
            if functions::is_missing(name) || failure.is_for_missing_form(name, arguments) {
                return Error::unsupported(call);
            }
            failure.error(format!("{call} does not exist"), format!("{call} is not unique"))
        })
    }

    /// An aggregate that is called WITHIN GROUP. Its last argument is the one by which the caller must sort the rows.
    pub fn resolve_ordered_set(name: &str, arguments: &[Type]) -> Result<Function> {
        ORDERED_SETS
            .resolve(name, arguments, false)
            .map_err(|_| Error::unsupported(format_args!("this use of {name} WITHIN GROUP")))
    }

    /// One of the functions that replace part of a value, with arguments that fit it.
    pub fn assignment(name: &str, arguments: &[Type]) -> Function {
        ASSIGNMENTS
            .resolve(name, arguments, false)
            .unwrap_or_else(|_| panic!("there is no {name}{arguments:?}"))
    }

    /// Which of a user's functions a call means, given the types that each would take its arguments as.
    /// `None` if it means a built-in function, or nothing at all.
    /// The first few `signatures` may be `ahead_of_builtins` in the search path, and then hide their likes.
    pub fn choose(
        name: &str,
        with_builtins: bool,
        signatures: &[Vec<Type>],
        ahead_of_builtins: usize,
        arguments: &[Type],
    ) -> Result<Option<usize>> {
        let stand_in = Body::Scalar(|_, _| unreachable!("a user's function has its body elsewhere"));
        let own: Vec<_> =
            signatures.iter().map(|it| Overload::new(it.clone(), Type::VOID, stand_in)).collect();
        let builtins = TABLE.0.get(name).filter(|_| with_builtins).into_iter().flatten();
        let is_replaced =
            |it: &Overload| signatures[..ahead_of_builtins].iter().any(|own| it.matches_exactly(own));
        let mut candidates: Vec<_> =
            builtins.filter(|it| it.takes(arguments.len()) && !is_replaced(it)).collect();
        let is_hidden =
            |own: &Overload| candidates.iter().any(|builtin| builtin.matches_exactly(&own.parameters));
        let visible: Vec<_> = governor::paced(&own).filter(|own| !is_hidden(own)).collect();
        candidates.extend(visible);
        match best_match(candidates, arguments) {
            Ok(chosen) => Ok(own.iter().position(|own| std::ptr::eq(own, chosen))),
            Err(Failure::Missing) => Ok(None),
            Err(failure) => Err(failure.error(String::new(), format!("function {name} is not unique"))),
        }
    }

    /// Takes one argument for a prefix operator, else two.
    pub fn operator(name: &str, arguments: &[Type]) -> Result<Function> {
        if arguments.contains(&Type::HSTORE) {
            return Err(Error::unsupported(format_args!("the operator {name} on hstore")));
        }
        TABLE.resolve(name, arguments, true).map_err(|failure| {
            let mut words: Vec<_> = arguments.iter().map(Type::to_string).collect();
            words.insert(arguments.len() / 2, name.into());
            let call = words.join(" ");
            let is_like_on_bytes = name.ends_with("~~") && arguments.first() == Some(&Type::BYTEA);
            if functions::is_missing(name)
                || arguments.contains(&Type::INET)
                || arguments.contains(&Type::CIDR)
                || is_like_on_bytes
                || failure.is_for_missing_form(name, arguments)
            {
                return Error::unsupported(format_args!("the operator {call}"));
            }
            failure
                .error(format!("operator does not exist: {call}"), format!("operator is not unique: {call}"))
        })
    }

    /// The name and parameters of every built-in, with each number of parameters that it takes.
    pub fn signatures() -> impl Iterator<Item = (&'static str, &'static [Type])> {
        let overloads = TABLE.0.iter().flat_map(|(name, all)| all.iter().map(move |one| (*name, one)));
        overloads.flat_map(|(name, one)| {
            (one.required..=one.parameters.len()).map(move |count| (name, &one.parameters[..count]))
        })
    }

    /// Whether PostgreSQL has a function of this name, whether or not we do.
    pub fn is_built_in(name: &str) -> bool {
        TABLE.0.contains_key(name) || functions::is_missing(name)
    }

    /// How many parameters come before the one that repeats, if a function of this name has such a one.
    pub fn fixed_parameters(name: &str) -> Option<usize> {
        TABLE.0.get(name)?.iter().find(|overload| overload.variadic).map(|it| it.parameters.len() - 1)
    }

    /// What kind of function has this name, if any has.
    pub fn kind_of(name: &str) -> Option<Kind> {
        TABLE.0.get(name).map(|overloads| overloads[0].kind())
    }

    #[inline]
    pub fn call(&self, arguments: &[Value], environment: &dyn Environment) -> Result<Value> {
        let Body::Scalar(body) = self.body else { panic!("{} is not a scalar function", self.name) };
        if self.skips(arguments) {
            return Ok(Value::Null);
        }
        let bytes = arguments.iter().map(Value::string_bytes).sum();
        if bytes >= large::OFFLOADED_BYTES {
            let (function, arguments) = (self.clone(), arguments.to_vec());
            return large::offload(bytes, environment, move |environment| {
                body(&arguments, &Call { function: &function, environment })
            });
        }
        governor::work_on_bytes(bytes);
        body(arguments, &Call { function: self, environment })
    }

    pub fn rows(&self, arguments: &[Value], environment: &dyn Environment) -> Result<Rows> {
        let Body::Set(body) = self.body else { panic!("{} does not return a set", self.name) };
        if self.skips(arguments) {
            return Ok(Box::new(std::iter::empty()));
        }
        body(arguments, &Call { function: self, environment })
    }

    /// This `min` or `max` under a collation that orders. It has another name, since neither an index nor storage
    /// can stand in for it.
    pub fn extreme_under(self, collation: Collation) -> Function {
        let name = if self.name == "min" { "collated min" } else { "collated max" };
        let step: Step = |state, row, call| {
            let key = call.collation().sort_key(&call.comparand(&row[0])?)?;
            if state.get(1).is_none_or(|best| (key < *best) == (call.function.name == "collated min")) {
                *state = vec![row[0].clone(), key];
            }
            Ok(())
        };
        Function {
            name,
            collation: Some(collation),
            body: Body::Aggregate { step, finish: super::first },
            ..self
        }
    }
    pub fn accumulator(&self) -> Accumulator<'_> {
        Accumulator { function: self, state: Vec::new() }
    }

    #[inline]
    fn skips(&self, arguments: &[Value]) -> bool {
        self.strict && arguments.iter().any(Value::is_null)
    }
}

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
            && self.arguments == other.arguments
            && self.collation == other.collation
            && self.ignores_marks == other.ignores_marks
            && self.cases == other.cases
    }
}

impl std::fmt::Debug for Function {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}{:?}", self.name, self.arguments)
    }
}

/// One group's state in an aggregate.
#[derive(Clone)]
pub struct Accumulator<'a> {
    function: &'a Function,
    state: Vec<Value>,
}

impl Accumulator<'_> {
    pub fn add(&mut self, arguments: &[Value], environment: &dyn Environment) -> Result<()> {
        governor::work(1);
        if self.function.skips(arguments) {
            return Ok(());
        }
        self.body().0(&mut self.state, arguments, &Call { function: self.function, environment })
    }

    /// Takes `count` values at once, which somebody else has folded into `folded`: their sum for `sum` and
    /// `avg`, their extreme for `min` and `max`, and anything for `count`.
    pub fn add_partial(&mut self, count: i64, folded: Value, environment: &dyn Environment) -> Result<()> {
        match self.function.name {
            _ if count == 0 => Ok(()),
            "count" => super::aggregates::add_totals(&mut self.state, &[count.into()]),
            "avg" => super::aggregates::add_totals(&mut self.state, &[folded, count.into()]),
            "sum" | "min" | "max" => self.add(&[folded], environment),
            other => panic!("{other} has no partial form"),
        }
    }

    /// Whether [`Self::followed_by`] gives exactly what one state would that had taken in all the rows.
    pub fn can_be_joined(&self) -> bool {
        self.keeps_one_value() || self.keeps_exact_sums()
    }

    fn keeps_one_value(&self) -> bool {
        matches!(
            self.function.name,
            "min" | "max" | "bool_and" | "bool_or" | "every" | "bit_and" | "bit_or" | "bit_xor"
        )
    }

    fn keeps_exact_sums(&self) -> bool {
        let Function { name, result, .. } = *self.function;
        (matches!(name, "count" | "sum" | "avg") || name.starts_with("var") || name.starts_with("stddev"))
            && matches!(result, Type::INT8 | Type::NUMERIC | Type::INTERVAL)
    }

    /// The state after its own rows, and then those of `later`.
    pub fn followed_by(&self, later: &Self, environment: &dyn Environment) -> Result<Self> {
        let mut both = self.clone();
        if self.keeps_exact_sums() {
            super::aggregates::add_totals(&mut both.state, &later.state)?;
        } else if !later.state.is_empty() {
            both.add(&later.state, environment)?;
        }
        Ok(both)
    }

    /// The aggregate of the rows so far. More may be added afterwards, as a window grows.
    pub fn finish(&self, environment: &dyn Environment) -> Result<Value> {
        self.body().1(&self.state, &Call { function: self.function, environment })
    }

    fn body(&self) -> (Step, Scalar) {
        match self.function.body {
            Body::Aggregate { step, finish } => (step, finish),
            _ => panic!("{} is not an aggregate", self.function.name),
        }
    }
}

static TABLE: LazyLock<Table> = LazyLock::new(|| Table::of(functions::define));
static ORDERED_SETS: LazyLock<Table> = LazyLock::new(|| Table::of(functions::ordered_sets::define));
static MISSING_FORMS: LazyLock<Table> = LazyLock::new(|| Table::of(functions::define_missing_forms));
static ASSIGNMENTS: LazyLock<Table> = LazyLock::new(|| Table::of(functions::assignments::define));

/// Every built-in, by name.
///
/// A signature reads `name(type, type) result flags`. It may list several names, as in `ceil,ceiling`.
/// A last parameter may be `type...`, which repeats, and any may be `type?`, which can be left out with
/// those after it. `T` stands for each type after a `|` in turn. The flags are `stable`, `volatile`, `casting`,
/// `collated`, `lax` (sees NULLs) and `column:type`.
pub(crate) struct Table(BTreeMap<&'static str, Vec<Overload>>);

struct Overload {
    parameters: Vec<Type>,
    required: usize,
    variadic: bool,
    result: Type,
    strict: bool,

    volatility: Volatility,
    /// It casts its arguments to text, and so is no more immutable than those casts are.
    casts_to_text: bool,
    is_collated: bool,
    columns: Vec<(&'static str, Type)>,
    body: Body,
}

impl Table {
    fn of(define: fn(&mut Table)) -> Table {
        let mut table = Table(BTreeMap::new());
        define(&mut table);
        table
    }

    pub fn scalar(&mut self, signature: &'static str, body: Scalar) {
        self.add(signature, Body::Scalar(body));
    }

    pub fn set(&mut self, signature: &'static str, body: Set) {
        self.add(signature, Body::Set(body));
    }

    pub fn aggregate(&mut self, signature: &'static str, step: Step, finish: Scalar) {
        self.add(signature, Body::Aggregate { step, finish });
    }

    /// Defines one binary operator for each pair of types.
    pub fn predicate(&mut self, name: &'static str, pairs: &[[Type; 2]], body: Scalar) {
        let overloads = pairs.iter().map(|pair| Overload::new(pair.to_vec(), Type::BOOL, Body::Scalar(body)));
        self.0.entry(name).or_default().extend(overloads);
    }

    fn resolve(
        &'static self,
        name: &str,
        arguments: &[Type],
        is_operator: bool,
    ) -> Result<Function, Failure> {
        governor::work(16 + arguments.len());
        let (name, overloads) = self.0.get_key_value(name).ok_or(Failure::Missing)?;
        let candidates: Vec<_> =
            overloads.iter().filter(|overload| overload.takes(arguments.len())).collect();
        let guess = match *arguments {
            [Type::UNKNOWN, known] | [known, Type::UNKNOWN] if is_operator => &[known, known][..],
            _ => arguments,
        };
        let chosen = match candidates.iter().find(|overload| overload.matches_exactly(guess)) {
            Some(exact) => exact,
            None => best_match(candidates, arguments)?,
        };
        chosen.instantiate(name, arguments)
    }

    fn add(&mut self, signature: &'static str, body: Body) {
        let (signature, substitutes) = signature.rsplit_once(" | ").unwrap_or((signature, "T"));
        let (names, rest) = signature.split_once('(').expect("a signature has parameters");
        for name in names.split(',') {
            let overloads = substitutes.split(' ').map(|substitute| Overload::parse(rest, substitute, body));
            self.0.entry(name).or_default().extend(overloads);
        }
    }
}

impl Overload {
    fn new(parameters: Vec<Type>, result: Type, body: Body) -> Overload {
        let (required, volatility) = (parameters.len(), Volatility::Immutable);
        Overload {
            parameters,
            required,
            variadic: false,
            result,
            strict: true,
            casts_to_text: false,
            is_collated: false,
            volatility,
            columns: vec![],
            body,
        }
    }

    fn parse(signature: &'static str, substitute: &str, body: Body) -> Overload {
        let parse_type = |name: &str| {
            let name = name.trim_end_matches(['.', '?']).replace('T', substitute);
            Type::named(&name).unwrap_or_else(|| panic!("no type {name} in {signature}"))
        };
        let (parameters, rest) = signature.split_once(") ").expect("a signature has a result");
        let parameters: Vec<_> = parameters.split_terminator(", ").collect();
        let mut words = rest.split(' ');
        let result = parse_type(words.next().unwrap_or_default());
        let mut overload = Overload::new(parameters.iter().copied().map(parse_type).collect(), result, body);
        overload.required = parameters.iter().take_while(|name| !name.ends_with('?')).count();
        overload.variadic = signature.contains("...");
        for flag in words {
            match flag {
                "stable" => overload.volatility = Volatility::Stable,
                "casting" => overload.casts_to_text = true,
                "volatile" => overload.volatility = Volatility::Volatile,
                "lax" => overload.strict = false,
                "collated" => overload.is_collated = true,
                _ => {
                    let (name, ty) = flag.split_once(':').unwrap_or_else(|| panic!("no flag {flag}"));
                    overload.columns.push((name, parse_type(ty)));
                }
            }
        }
        overload
    }

    fn kind(&self) -> Kind {
        match self.body {
            Body::Scalar(_) => Kind::Scalar,
            Body::Set(_) => Kind::Set,
            Body::Aggregate { .. } => Kind::Aggregate,
        }
    }

    fn takes(&self, count: usize) -> bool {
        count >= self.required && (self.variadic || count <= self.parameters.len())
    }

    fn parameter(&self, index: usize) -> Type {
        self.parameters[index.min(self.parameters.len() - 1)]
    }

    fn pairs(&self, arguments: &[Type]) -> impl Iterator<Item = (Type, Type)> {
        arguments.iter().enumerate().map(|(index, &argument)| (argument, self.parameter(index)))
    }

    fn matches_exactly(&self, arguments: &[Type]) -> bool {
        self.pairs(arguments).all(|(argument, parameter)| argument == parameter)
    }

    fn accepts(&self, arguments: &[Type]) -> bool {
        let converts = |(argument, parameter)| {
            is_polymorphic(parameter) || Cast::find(argument, parameter, Coercion::Implicit).is_some()
        };
        self.pairs(arguments).all(converts) && self.element_type(arguments).is_some()
    }

    /// What the polymorphic parameters stand for: UNKNOWN if no argument says, None if they disagree.
    fn element_type(&self, arguments: &[Type]) -> Option<Type> {
        let (mut elements, mut compatible) = (Vec::new(), false);
        for (argument, parameter) in self.pairs(arguments) {
            compatible |= matches!(parameter, Type::ANYCOMPATIBLE | Type::ANYCOMPATIBLEARRAY);
            match parameter {
                _ if argument == Type::UNKNOWN => {}
                Type::ANYARRAY | Type::ANYCOMPATIBLEARRAY => elements.push(argument.element()?),
                Type::ANYRANGE | Type::ANYMULTIRANGE => {
                    let is_of_kind = argument.member_range().is_some() == (parameter == Type::ANYMULTIRANGE);
                    elements.push(argument.subtype().filter(|_| is_of_kind)?)
                }
                Type::ANYNONARRAY | Type::ANYCOMPATIBLE if argument.element().is_some() => return None,
                Type::ANYENUM if argument.enumeration_id().is_none() => return None,
                Type::ANYELEMENT | Type::ANYNONARRAY | Type::ANYENUM | Type::ANYCOMPATIBLE => {
                    elements.push(argument)
                }
                _ => {}
            }
        }
        match elements[..] {
            _ if compatible => common_type("", &elements).ok(),
            [] => (!self.parameters.contains(&Type::ANYENUM)).then_some(Type::UNKNOWN),
            [first, ..] => elements.iter().all(|&element| element == first).then_some(first),
        }
    }

    fn instantiate(&'static self, name: &'static str, arguments: &[Type]) -> Result<Function, Failure> {
        let element = self.element_type(arguments).ok_or(Failure::Missing)?;
        let is_range_given = arguments.iter().any(|ty| ty.subtype().is_some());
        let concrete = |(argument, parameter): (Type, Type)| match parameter {
            Type::ANY => Ok(if argument == Type::UNKNOWN { Type::TEXT } else { argument }),

            _ if !is_polymorphic(parameter) => Ok(parameter),
            _ if element == Type::UNKNOWN => Err(Failure::Indeterminate),
            Type::ANYARRAY if argument != Type::UNKNOWN => Ok(argument),
            Type::ANYARRAY | Type::ANYCOMPATIBLEARRAY => element.array().ok_or(Failure::Missing),
            Type::ANYRANGE | Type::ANYMULTIRANGE if !is_range_given => Err(Failure::Indeterminate),
            Type::ANYRANGE | Type::ANYMULTIRANGE => {
                Ok(element.ranges().ok_or(Failure::Missing)?[usize::from(parameter == Type::ANYMULTIRANGE)])
            }
            _ => Ok(element),
        };
        let arguments: Vec<Type> = self.pairs(arguments).map(concrete).collect::<Result<_, _>>()?;
        let casts = arguments
            .iter()
            .filter(|_| self.casts_to_text)
            .filter_map(|&ty| Cast::explicit(ty, Type::TEXT).ok());
        let volatility = casts.map(|cast| cast.volatility()).fold(self.volatility, Volatility::max);
        Ok(Function {
            name,
            arguments,
            result: concrete((Type::UNKNOWN, self.result))?,
            strict: self.strict,
            volatility,
            kind: self.kind(),
            columns: &self.columns,
            collation: self.is_collated.then_some(Collation::C),
            is_polymorphic: self.parameters.iter().all(|&ty| is_polymorphic(ty)),
            ignores_marks: false,
            cases: Cases::UpperAndLower,
            body: self.body,
        })
    }
}

fn is_polymorphic(ty: Type) -> bool {
    ty.category() == Category::Pseudo && !matches!(ty, Type::RECORD | Type::VOID)
}

enum Failure {
    Missing,
    Ambiguous,
    Indeterminate,
}

impl Failure {
    fn is_for_missing_form(&self, name: &str, arguments: &[Type]) -> bool {
        matches!(self, Failure::Missing) && MISSING_FORMS.resolve(name, arguments, false).is_ok()
    }

    fn error(self, missing: String, ambiguous: String) -> Error {
        const HINT: &str = "You might need to add explicit type casts.";
        match self {
            Failure::Missing => Error::new(code::UNDEFINED_FUNCTION, missing).with_hint(HINT),
            Failure::Ambiguous => Error::new(code::AMBIGUOUS_FUNCTION, ambiguous).with_hint(HINT),
            Failure::Indeterminate => Error::new(
                code::DATATYPE_MISMATCH,
                "could not determine polymorphic type because input has type unknown",
            ),
        }
    }
}

fn best_match<'a>(mut candidates: Vec<&'a Overload>, arguments: &[Type]) -> Result<&'a Overload, Failure> {
    candidates.retain(|overload| overload.accepts(arguments));
    keep_most(&mut candidates, arguments, |argument, parameter| argument == parameter);
    keep_most(&mut candidates, arguments, |argument, parameter| {
        argument == parameter || parameter.is_preferred() && parameter.category() == argument.category()
    });
    if candidates.len() > 1 {
        narrow_by_unknowns(&mut candidates, arguments);
    }
    let mut known = arguments.iter().copied().filter(|&argument| argument != Type::UNKNOWN);
    if let (2.., Some(first)) = (candidates.len(), known.next())
        && known.all(|argument| argument == first)
    {
        candidates.retain(|overload| overload.accepts(&vec![first; arguments.len()]));
        return if let [only] = candidates[..] { Ok(only) } else { Err(Failure::Ambiguous) };
    }
    match candidates[..] {
        [] => Err(Failure::Missing),
        [only] => Ok(only),
        _ => Err(Failure::Ambiguous),
    }
}

fn keep_most(candidates: &mut Vec<&Overload>, arguments: &[Type], counts: fn(Type, Type) -> bool) {
    let score = |overload: &Overload| overload.pairs(arguments).filter(|pair| counts(pair.0, pair.1)).count();
    let best = candidates.iter().map(|overload| score(overload)).max();
    candidates.retain(|overload| Some(score(overload)) == best);
}

/// A literal is a string if any candidate takes one there, or else of the category that all take.
fn narrow_by_unknowns(candidates: &mut Vec<&Overload>, arguments: &[Type]) {
    let mut survivors = candidates.clone();
    for index in (0..arguments.len()).filter(|&index| arguments[index] == Type::UNKNOWN) {
        let offered: Vec<_> = candidates.iter().map(|overload| overload.parameter(index)).collect();
        let category = match offered[0].category() {
            _ if offered.iter().any(|ty| ty.category() == Category::String) => Category::String,
            first if offered.iter().all(|ty| ty.category() == first) => first,
            _ => return,
        };
        let any_preferred = offered.iter().any(|ty| ty.category() == category && ty.is_preferred());
        survivors.retain(|overload| {
            let parameter = overload.parameter(index);
            parameter.category() == category && (parameter.is_preferred() || !any_preferred)
        });
    }
    if !survivors.is_empty() {
        *candidates = survivors;
    }
}
