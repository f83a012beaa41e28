//! Calls of the functions and procedures that users have written, and `DO`.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Catalog, Language, Meaning, Object, Parameter, Privileges, Routine};
use parser::{Name, ast, refuse, required, syntax_error, text_option, unpack};
use types::{Error, Function, NO_MODIFIER, Result, Text, Type, code};

use super::operator::types_of;
use super::scope::Allows;
use super::{Binder, Output, Query};
use crate::plan::expression::{Expr, Op};
use crate::plan::{Callee, Node, OutputColumn, Plan, SetCall};

/// A routine that could take the arguments of a call.
struct Candidate<'a> {
    routine: &'a Rc<Routine>,
    /// For each argument, the place of its parameter.
    places: Vec<usize>,
    /// The place of a VARIADIC parameter whose elements are written as arguments.
    spread: Option<usize>,
}

impl Binder<'_> {
    /// A call of a user's function or procedure. `None` if the call means a built-in function, or nothing.
    pub(super) fn routine_call(&mut self, call: &ast::FuncCall, is_procedure: bool) -> Result<Option<Expr>> {
        let name = Name::from_nodes(&call.funcname)?;
        let overloads = match self.is_resolved() {
            true => Vec::from_iter(self.resolved_routine(call)?.and_then(|oid| self.catalog.routine(oid))),
            false => self.catalog.overloads(name, &self.search_path),
        };
        if overloads.is_empty() || call.agg_star {
            return Ok(None);
        }

        let (names, mut arguments) = self.named_arguments(&call.args, is_procedure)?;
        let mut candidates: Vec<_> =
            overloads.into_iter().filter_map(|it| Candidate::of(it, &names, !call.func_variadic)).collect();
        // Of those that take the arguments as the same types, only the first schema's count.
        let all = Vec::from_iter(candidates.iter().map(|it| (it.routine.schema, it.types())));
        candidates.retain(|it| {
            let types = it.types();
            governor::paced(&all)
                .find(|first| first.1 == types)
                .is_some_and(|first| first.0 == it.routine.schema)
        });
        let fixed = Vec::from_iter(
            candidates.iter().filter(|it| it.spread.is_none()).map(|it| (it.routine.schema, it.types())),
        );
        candidates.retain(|it| it.spread.is_none() || !fixed.contains(&(it.routine.schema, it.types())));
        let with_builtins = name.schema.is_none()
            && !self.is_resolved()
            && self.may_be_built_in(name)
            && self.require_home_of_built_in(name).is_ok()
            && names.iter().all(Option::is_none);
        let ahead = self.schemas_before_built_in(name.name);
        let is_ahead =
            |it: &&Candidate| ahead.iter().any(|name| name == self.catalog.schema_name(it.routine.schema));
        let ahead = candidates.iter().take_while(is_ahead).count();
        // What an earlier release stored keeps the meaning that it had there.
        let was_rivalled = self.is_lenient() && super::call::is_converting(name.name);
        // Like any built-in function, `nextval` and its kin hide a later one that has the same parameters.
        let effect = super::call::unlisted_parameters(name.name, arguments.len()).filter(|own| {
            with_builtins
                && !was_rivalled
                && candidates[..ahead].iter().all(|candidate| candidate.types() != *own)
        });
        candidates.retain(|candidate| Some(candidate.types()) != effect);
        let signatures: Vec<_> = candidates.iter().map(Candidate::types).chain(effect).collect();
        if with_builtins
            && !is_procedure
            && !self.is_lenient()
            && super::call::is_cast(name.name, &types_of(&arguments), &signatures, ahead)
        {
            return Ok(None);
        }
        let chosen = Function::choose(name.name, with_builtins, &signatures, ahead, &types_of(&arguments))?;
        let Some(Candidate { routine, places, spread }) = chosen.and_then(|place| candidates.get(place))
        else {
            let fitting = Function::choose(name.name, false, &signatures, 0, &types_of(&arguments));
            if matches!(fitting, Ok(Some(place)) if place < candidates.len()) {
                self.has_hidden_routine.set(true);
            }
            let missing =
                Error::new(code::UNDEFINED_FUNCTION, format!("function {name} has no such parameters"));
            return if self.is_resolved() || names.iter().any(Option::is_some) {
                Err(missing)
            } else {
                Ok(None)
            };
        };
        let is_aggregate = call.over.is_some()
            || call.agg_distinct
            || call.agg_filter.is_some()
            || !call.agg_order.is_empty();
        if routine.is_procedure != is_procedure || is_aggregate {
            return Err(Error::new(code::WRONG_OBJECT_TYPE, format!("{name} is a {}", routine.kind())));
        }
        self.note(call.location, || Meaning::Routine(routine.oid));
        self.note_home(Some(routine.schema));
        if self.is_checking && self.is_resolved() {
            self.check_unrivalled(routine, &names, !call.func_variadic, &types_of(&arguments))?;
        }
        // Even within a view, it is the session's role that needs the right.
        match self.role {
            Some(_) if self.is_resolved() => {
                self.context.require_unnamed(self.catalog, Privileges::EXECUTE, routine.oid)?
            }
            Some(_) => {
                self.context.require(self.catalog, self.context.role(), Privileges::EXECUTE, routine.oid)?
            }
            None => self.require_nameable(routine.oid)?,
        }
        self.require_not_withdrawn(routine.oid)?;
        if let Some((place, parameter)) = spread.zip(routine.passed().last()) {
            let elements = arguments.drain(place..).map(|it| self.coerce(it, parameter.ty.element_or_self()));
            let array = Expr::new(Op::Array, elements.collect::<Result<_>>()?, parameter.ty);
            arguments.push(array);
        }
        let mut given = vec![None; routine.passed().count()];
        places.iter().zip(arguments).for_each(|(&place, argument)| given[place] = Some(argument));
        let argument = |(given, parameter): (Option<Expr>, &Parameter)| match given {
            Some(given) if !parameter.is_input() => {
                self.coerce(given, parameter.ty).map(|it| Expr::null(it.ty))
            }
            Some(given) if parameter.domain.is_some() && self.domain_of(&given) == parameter.domain => {
                self.stay_in_domain(given, parameter.domain)
            }
            Some(given) => {
                self.coerce(given, parameter.ty).and_then(|it| self.enter_domain(it, parameter.domain))
            }
            None => self.enter_domain(self.default_argument(parameter)?, parameter.domain),
        };
        let arguments = given.into_iter().zip(routine.passed()).map(argument).collect::<Result<_>>()?;
        let call = self.invoke(Rc::clone(routine), arguments)?;
        // Other calls name the columns that they give in FROM. The routine itself tests what it returns.
        let is_plain = !routine.returns_set && named_results(&call).is_empty();
        Ok(Some(match &call.op {
            Op::Inline(inline) if !inline.is_in_domain => self.enter_domain(call, routine.result_domain)?,
            _ => self.stay_in_domain(call, routine.result_domain.filter(|_| is_plain))?,
        }))
    }

    /// The schemas whose functions hide a built-in one. In an extension's own schema, the user's was there first.
    fn schemas_before_built_in(&self, function: &str) -> &[String] {
        let place_of = |schema: &str| self.search_path.iter().position(|it| it == schema);
        let end = match types::Extension::providing(function).and_then(|it| self.catalog.extension(it.name)) {
            Some((home, _)) if !self.is_lenient() && self.rules() != catalog::Rules::OfVersion8 => {
                place_of(&home.name).map_or(self.search_path.len(), |place| place + 1)
            }
            _ => place_of("pg_catalog").unwrap_or(0),
        };
        &self.search_path[..end]
    }

    /// A dump says only the schema and the name of what stored SQL calls. That must be enough to find it again.
    fn check_unrivalled(
        &self,
        routine: &Routine,
        names: &[Option<&str>],
        spreads: bool,
        arguments: &[Type],
    ) -> Result<()> {
        let name =
            Name { schema: Some(self.catalog.schema_name(routine.schema)), ..Name::bare(&routine.name) };
        let rivals =
            self.catalog.overloads(name, &[]).into_iter().filter_map(|it| Candidate::of(it, names, spreads));
        let (oids, signatures): (Vec<_>, Vec<_>) = rivals.map(|it| (it.routine.oid, it.types())).collect();
        let chosen = Function::choose(name.name, false, &signatures, 0, arguments).ok().flatten();
        let is_rivalled = oids.len() > 1 && chosen.is_none_or(|place| oids[place] != routine.oid);
        refuse([(is_rivalled, "an overload that fits a stored call as well as the function that it means")])
    }

    fn invoke(&mut self, routine: Rc<Routine>, arguments: Vec<Expr>) -> Result<Expr> {
        // A standard body has been bound before any call.
        let collation = self.input_collation(&arguments)?.filter(|_| routine.standard_body.is_none());
        self.callees.borrow_mut().push(routine.clone());
        if let Some(inline) = self.inline(&routine, collation)? {
            return Ok(Expr::new(Op::Inline(Rc::new(inline)), arguments, routine.result));
        }
        self.calls_stable |= routine.volatility != types::Volatility::Volatile;
        let ty = routine.row_of.map_or(routine.result, Type::composite);
        let columns = result_columns(self.catalog, &routine);
        Ok(Expr::new(Op::Routine(Rc::new(Callee { routine, columns, collation })), arguments, ty))
    }

    /// The place of the parameter that `argument` is, if that has the type `void`. JDBC passes one for each output of a call.
    pub(super) fn output_parameter(&self, argument: &ast::Node) -> Option<usize> {
        let Some(parser::Syntax::ParamRef(parameter)) = &argument.node else { return None };
        let place = usize::try_from(parameter.number).ok()?.checked_sub(1)?;
        (self.scope.is_none() && self.parameters.get(place) == Some(&Type::VOID)).then_some(place)
    }

    fn named_arguments<'n>(
        &mut self,
        written: &'n [ast::Node],
        is_procedure: bool,
    ) -> Result<(Vec<Option<&'n str>>, Vec<Expr>)> {
        let (mut names, mut arguments) = (Vec::new(), Vec::new());
        for node in written {
            let named = unpack!(node, NamedArgExpr).ok();
            // In a call of a function, PostgreSQL leaves out only an output that has no name.
            let value = named.filter(|_| is_procedure).and_then(|it| it.arg.as_deref()).unwrap_or(node);
            match self.output_parameter(value) {
                // Only a procedure is given an argument for each output.
                Some(place) if is_procedure => self.parameters[place] = Type::UNKNOWN,
                Some(_) => continue,
                None => {}
            }
            let name = named.map(|named| named.name.as_str());
            match name {
                Some(own) if names.contains(&name) => {
                    return Err(syntax_error(format!("argument name \"{own}\" used more than once")));
                }
                None if names.last().is_some_and(Option::is_some) => {
                    return Err(syntax_error("positional argument cannot follow named argument"));
                }
                _ => names.push(name),
            }
            arguments.push(match named {
                Some(named) => self.operand(&named.arg)?,
                None => self.expression(node)?,
            });
        }
        Ok((names, arguments))
    }

    pub(super) fn default_argument(&self, parameter: &Parameter) -> Result<Expr> {
        let Some(sql) = &parameter.default else { return Ok(Expr::null(parameter.ty)) };
        let mut binder = Binder { conditions: self.conditions.clone(), ..self.for_stored() };
        let node = binder.enter_expression(sql)?;
        // One default could otherwise call for another without end.
        binder.is_in_default_argument = true;
        refuse([(self.is_in_default_argument, "a parameter's default that relies on another's")])?;
        let value = binder.within_level(|binder| binder.scalar("DEFAULT", &node))?;
        refuse([(
            binder.subqueries > 0 || !binder.parameters.is_empty(),
            "a subquery or parameter in DEFAULT",
        )])?;
        binder.coerce_argument(value, parameter.ty, "DEFAULT")
    }

    pub(super) fn call_statement(&mut self, statement: &ast::CallStmt) -> Result<Query> {
        let written = required(&statement.funccall)?;
        let call = self.within_level(|binder| {
            binder.within_clause("CALL", Allows::Scalars, |binder| binder.routine_call(written, true))
        })?;
        let name = Name::from_nodes(&written.funcname)?;
        let call = call.ok_or_else(|| match Function::kind_of(name.name) {
            Some(_) => Error::new(code::WRONG_OBJECT_TYPE, format!("{name} is not a procedure")),
            None => Error::new(code::UNDEFINED_FUNCTION, format!("procedure {name} does not exist")),
        })?;
        refuse([
            (self.subqueries > 0, "a subquery in an argument of CALL"),
            (
                self.scope.is_some() && call.ty != Type::VOID,
                "calling a procedure that has outputs from a routine",
            ),
        ])?;
        Ok(self.call_once(call))
    }

    pub(super) fn do_statement(&mut self, statement: &ast::DoStmt) -> Result<Query> {
        let (mut language, mut body) = (Language::PlPgSql, None);
        for option in &statement.args {
            match unpack!(option, DefElem)? {
                option if option.defname == "language" => language = language_named(&text_option(option)?)?,
                option => body = Some(text_option(option)?),
            }
        }
        refuse([(language == Language::Sql, "DO in the language sql")])?;
        let body = body.ok_or_else(|| syntax_error("no inline code specified"))?;
        let call = self.invoke(Rc::new(Routine::new("inline_code_block", language, body)), Vec::new())?;
        Ok(self.call_once(call))
    }

    /// A query that makes a call, and whose outputs are the fields of the result, if it has any.
    fn call_once(&mut self, call: Expr) -> Query {
        let (mut slots, mut outputs) = (Vec::new(), Vec::new());
        for (name, ty) in named_results(&call) {
            slots.push(self.new_slot(name.clone()));
            outputs.push(Output { name, value: Expr::slot(self.slots.len() - 1, ty) });
        }
        let spread = !slots.is_empty();
        slots.extend((!spread).then(|| self.new_slot("")));
        let calls = vec![SetCall { call, slots, spread, is_in_select_list: false }];
        Query { plan: Plan::leaf(Node::Functions { calls, ordinality: None }), outputs }
    }

    /// The table, view or composite type that a type's name means, if it means one.
    pub fn relation_as_type(&self, written: &ast::TypeName) -> Result<Option<&Object>> {
        if written.pct_type || !written.array_bounds.is_empty() {
            return Ok(None);
        }
        let name = Name::from_nodes(&written.names)?;
        let is_builtin = name.schema.is_none() && Type::from_name(name.name).is_some();
        let found = self.find_type(name)?;
        Ok(found.filter(|it| !is_builtin && it.fields().is_some()))
    }

    /// What `relation.column%TYPE` refers to.
    pub fn column_named(&self, parts: &[&str]) -> Result<OutputColumn> {
        let improper = || syntax_error(format!("improper %TYPE reference: {}", parts.join(".")));
        let (column, relation) = parts.split_last().filter(|_| parts.len() > 1).ok_or_else(improper)?;
        let name = Name::from_parts(relation)?;
        let fields = self.find_type(name)?.and_then(row_type);
        let fields = fields.ok_or_else(|| catalog::undefined_relation(name))?;
        let missing = || Error::new(code::UNDEFINED_COLUMN, format!("column \"{column}\" does not exist"));
        fields.iter().find(|field| field.name == *column).cloned().ok_or_else(missing)
    }

    /// Whether anything that has been bound so far calls a volatile routine.
    pub fn calls_volatile(&self) -> bool {
        self.callees.borrow().iter().any(|routine| routine.is_volatile())
    }

    /// Whether the routines that are called may in turn call a volatile one, to judge by the words in their bodies.
    pub fn may_reach_volatile(&self) -> bool {
        self.may_reach(|routine, _| routine.is_volatile())
    }

    /// Likewise, whether they may draw from a sequence, which even a stable one can.
    pub(super) fn may_reach_a_draw(&self) -> bool {
        self.may_reach(|_, words| words.contains("nextval") || words.contains("setval"))
    }

    /// Likewise, whether they may read `table`.
    pub fn may_reach_table(&self, table: &catalog::Table) -> bool {
        let guarded =
            self.catalog.tables().filter(|it| !it.row_security.policies.is_empty()).map(|it| &it.name);
        let ways = self.catalog.views().map(|view| &view.name).chain(guarded).chain([&table.name]);
        let ways = Vec::from_iter(governor::paced(ways).map(|name| name.to_lowercase()));
        self.may_reach(|routine, words| {
            // A standard body follows a renaming, which its text does not.
            routine.standard_body.is_some()
                || words.contains("execute")
                || governor::paced(&ways).any(|name| words_of(name).all(|word| words.contains(word)))
        })
    }

    /// `is_wanted` is given each routine with the words of its body.
    fn may_reach(&self, is_wanted: impl Fn(&Routine, &BTreeSet<&str>) -> bool) -> bool {
        let mut reached = self.callees.borrow().clone();
        let mut next = 0;
        while let Some(routine) = reached.get(next) {
            let body = routine.source().to_lowercase();
            let words = BTreeSet::from_iter(words_of(&body));
            if is_wanted(routine, &words) {
                return true;
            }
            let called =
                Vec::from_iter(routine.stored_statements().into_iter().flat_map(|sql| sql.routines()));
            for other in governor::paced(self.catalog.routines()) {
                let is_named = called.contains(&other.oid) || words.contains(&*other.name.to_lowercase());
                if is_named && governor::paced(&reached).all(|known| known.oid != other.oid) {
                    reached.push(other.clone());
                }
            }
            next += 1;
        }
        false
    }
}

impl<'a> Candidate<'a> {
    /// `None` unless the routine has a parameter for each argument, and a default for each other parameter.
    fn of(routine: &'a Rc<Routine>, names: &[Option<&str>], spreads: bool) -> Option<Candidate<'a>> {
        let parameters: Vec<_> = routine.passed().collect();
        if spreads
            && names.len() >= parameters.len()
            && parameters.last().is_some_and(|last| last.is_variadic)
        {
            let last = parameters.len() - 1;
            let places = (0..names.len()).map(|place| place.min(last)).collect();
            return names.iter().all(Option::is_none).then_some(Candidate {
                routine,
                places,
                spread: Some(last),
            });
        }
        let mut places = Vec::new();
        for (position, name) in names.iter().enumerate() {
            let place = name.map_or(Some(position), |name| parameters.iter().position(|it| it.name == name));
            places.push(place.filter(|place| *place < parameters.len() && !places.contains(place))?);
        }
        let is_served = |place: usize| places.contains(&place) || parameters[place].default.is_some();
        (0..parameters.len()).all(is_served).then_some(Candidate { routine, places, spread: None })
    }

    fn types(&self) -> Vec<Type> {
        let ty = |&place: &usize| {
            let ty = self.routine.passed().nth(place)?.ty;
            Some(if self.spread == Some(place) { ty.element_or_self() } else { ty })
        };
        self.places.iter().filter_map(ty).collect()
    }
}

fn words_of(text: &str) -> impl Iterator<Item = &str> {
    governor::paced(text.split(|it: char| !it.is_alphanumeric() && it != '_'))
}

pub fn language_named(name: &str) -> Result<Language> {
    match name {
        "sql" => Ok(Language::Sql),
        "plpgsql" => Ok(Language::PlPgSql),
        "c" | "internal" => Err(Error::unsupported(format_args!("the language {name}"))),
        _ => Err(Error::new(code::UNDEFINED_OBJECT, format!("language \"{name}\" does not exist"))),
    }
}

/// The fields of a routine's result, if that is a record of a known shape.
pub fn result_columns(catalog: &Catalog, routine: &Routine) -> Option<Rc<[OutputColumn]>> {
    if let Some(relation) = routine.row_type() {
        return row_type(catalog.get(relation)?);
    }
    let column = |(number, parameter): (usize, &Parameter)| match parameter.name.as_str() {
        "" => OutputColumn::new(format!("column{number}"), parameter.ty, NO_MODIFIER),
        name => OutputColumn::new(name, parameter.ty, NO_MODIFIER),
    };
    let has_fields = routine.outputs().count() > usize::from(!routine.is_procedure);
    has_fields.then(|| (1..).zip(routine.outputs()).map(column).collect())
}

/// The fields of a composite type, or of a row of a table or a view.
pub fn row_type(relation: &Object) -> Option<Rc<[OutputColumn]>> {
    Some(relation.fields()?.map(OutputColumn::of).collect())
}

/// The columns that a call of a user's routine gives in FROM, unless they are named after the call.
pub fn named_results(call: &Expr) -> Vec<(Text, Type)> {
    let Op::Routine(callee) = &call.op else { return Vec::new() };
    match &callee.columns {
        Some(columns) => columns.iter().map(|column| (column.name.clone(), column.ty)).collect(),
        None => {
            let named = callee.routine.outputs().filter(|output| !output.name.is_empty());
            named.map(|output| (output.name.as_str().into(), output.ty)).collect()
        }
    }
}
