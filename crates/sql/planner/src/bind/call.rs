//! Calls of functions, aggregates and set-returning functions.

use std::rc::Rc;

use parser::{Name, ast, refuse, syntax_error, unpack};
use types::{
    Cast, Category, Coercion, Error, Extension, Function, Kind, NO_MODIFIER, Result, Type, Value, code,
};

use super::Binder;
use super::letter::bytes_of_empty_letter;
use super::operator::types_of;
use super::query::sort_key;
use super::scope::{AGGREGATES_ARGUMENTS, Allows};
use super::typing::check_comparable;
use crate::plan::expression::{AdvisoryRequest as Request, Effect, Expr, Op, SizeOf};
use crate::plan::{AggregateCall, SetCall};

/// Each with its parameters, how many of them are required, and its result.
const EFFECTS: &[(&str, Effect, &[Type], usize, Type)] = &[
    ("nextval", Effect::NextValue, &[Type::REGCLASS], 1, Type::INT8),
    ("currval", Effect::CurrentValue, &[Type::REGCLASS], 1, Type::INT8),
    ("pg_sequence_last_value", Effect::LastDrawn, &[Type::REGCLASS], 1, Type::INT8),
    ("lastval", Effect::LastValue, &[], 0, Type::INT8),
    ("setval", Effect::SetValue, &[Type::REGCLASS, Type::INT8, Type::BOOL], 2, Type::INT8),
    ("pg_export_snapshot", Effect::ExportSnapshot, &[], 0, Type::TEXT),
    ("pg_current_xact_id", Effect::TransactionId, &[], 0, Type::XID8),
    ("txid_current", Effect::TransactionId, &[], 0, Type::INT8),
    ("pg_xact_status", Effect::TransactionStatus, &[Type::XID8], 1, Type::TEXT),
    ("txid_status", Effect::TransactionStatus, &[Type::INT8], 1, Type::TEXT),
    ("pg_cancel_backend", Effect::CancelBackend, &[Type::INT4], 1, Type::BOOL),
    ("pg_terminate_backend", Effect::TerminateBackend, &[Type::INT4, Type::INT8], 1, Type::BOOL),
    ("pg_blocking_pids", Effect::BlockingPids, &[Type::INT4], 1, Type::INT4),
    ("pg_stat_statements_reset", Effect::ResetStatements, &[], 0, Type::VOID),
    ("pg_relation_size", Effect::Size(SizeOf::Relation), &[Type::REGCLASS], 1, Type::INT8),
    ("pg_table_size", Effect::Size(SizeOf::Relation), &[Type::REGCLASS], 1, Type::INT8),
    ("pg_indexes_size", Effect::Size(SizeOf::Indexes), &[Type::REGCLASS], 1, Type::INT8),
    ("pg_total_relation_size", Effect::Size(SizeOf::RelationAndIndexes), &[Type::REGCLASS], 1, Type::INT8),
    ("pg_isolation_test_session_is_blocked", Effect::IsBlockedBy, &[Type::INT4, Type::INT4], 2, Type::BOOL),
    ("pg_current_wal_lsn", Effect::CurrentLsn, &[], 0, Type::PG_LSN),
    ("pg_current_wal_flush_lsn", Effect::CurrentLsn, &[], 0, Type::PG_LSN),
    ("pg_current_wal_insert_lsn", Effect::CurrentLsn, &[], 0, Type::PG_LSN),
    (
        "pg_create_logical_replication_slot",
        Effect::CreateSlot,
        &[Type::NAME, Type::NAME, Type::BOOL],
        2,
        Type::RECORD,
    ),
    ("pg_replication_slot_advance", Effect::AdvanceSlot, &[Type::NAME, Type::PG_LSN], 2, Type::RECORD),
    ("pg_drop_replication_slot", Effect::DropSlot, &[Type::NAME], 1, Type::VOID),
    ("pg_sleep", Effect::Sleep, &[Type::FLOAT8], 1, Type::VOID),
    ("pg_notify", Effect::Notify, &[Type::TEXT, Type::TEXT], 2, Type::VOID),
    ("pg_notification_queue_usage", Effect::QueueUsage, &[], 0, Type::FLOAT8),
    ("ledgerline_check_schema", Effect::CheckSchema, &[], 0, Type::JSONB),
    ("ledgerline_release_passes", Effect::ReleasePasses, &[Type::TEXT], 1, Type::INT8),
];

/// Each names its lock by one bigint or two integers.
const ADVISORY_LOCKS: &[(&str, Request, Type)] = &[
    ("pg_advisory_lock", Request::Lock { for_session: true, waits: true }, Type::VOID),
    ("pg_try_advisory_lock", Request::Lock { for_session: true, waits: false }, Type::BOOL),
    ("pg_advisory_xact_lock", Request::Lock { for_session: false, waits: true }, Type::VOID),
    ("pg_try_advisory_xact_lock", Request::Lock { for_session: false, waits: false }, Type::BOOL),
    ("pg_advisory_xact_lock_shared", Request::Share { waits: true }, Type::VOID),
    ("pg_try_advisory_xact_lock_shared", Request::Share { waits: false }, Type::BOOL),
    ("pg_advisory_unlock", Request::Unlock, Type::BOOL),
    ("pg_advisory_unlock_all", Request::UnlockAll, Type::VOID),
];

/// Functions of PostgreSQL's for which we convert the arguments, and call another of that name.
const CONVERTING: &[(&str, &[Type])] = &[
    ("like", &[Type::NAME, Type::TEXT]),
    ("width_bucket", &[Type::NUMERIC, Type::NUMERIC, Type::NUMERIC, Type::INT4]),
];

/// PostgreSQL casts no argument of these.
const TAKING_ANY_TYPE: &[&str] = &[
    "concat",
    "to_json",
    "to_jsonb",
    "json_build_array",
    "jsonb_build_array",
    "json_build_object",
    "jsonb_build_object",
    "num_nulls",
    "num_nonnulls",
];

pub(super) fn is_converting(name: &str) -> bool {
    CONVERTING.iter().any(|function| function.0 == name)
}

/// Whether a built-in function of this name can be called with some arguments, without OVER or WITHIN GROUP.
pub fn is_callable(name: &str) -> bool {
    Function::kind_of(name).is_some()
        || Type::from_name(name).is_some()
        || EFFECTS.iter().any(|function| function.0 == name)
        || ADVISORY_LOCKS.iter().any(|function| function.0 == name)
        || matches!(name, "pg_database_size" | "pg_tablespace_size")
        || matches!(name.split_once("_to_record"), Some(("json" | "jsonb", "" | "set")))
}

/// The parameters with which a function of the three lists above takes so many arguments, if it does.
pub(super) fn unlisted_parameters(name: &str, count: usize) -> Option<Vec<Type>> {
    if ADVISORY_LOCKS.iter().any(|function| function.0 == name) {
        return (count <= 2).then(|| vec![if count == 1 { Type::INT8 } else { Type::INT4 }; count]);
    }
    if let Some((_, parameters)) = CONVERTING.iter().find(|it| it.0 == name && it.1.len() == count) {
        return Some(parameters.to_vec());
    }
    let &(_, effect, parameters, required, _) = EFFECTS.iter().find(|effect| effect.0 == name)?;
    let parameters = parameters.get(..count).filter(|_| count >= required)?;
    Some(parameters.iter().enumerate().map(|(place, &ty)| parameter_of_effect(effect, place, ty)).collect())
}

/// A sequence's functions see to the rights to their sequence when they are called.
fn may_look_at_any_right(effect: Effect) -> bool {
    use Effect::*;
    !matches!(effect, NextValue | CurrentValue | LastValue | RowId | Notify | TransactionId | Advisory(_))
}

/// No constant names an array type, so [`EFFECTS`] gives that of the elements.
fn parameter_of_effect(effect: Effect, place: usize, listed: Type) -> Type {
    listed.array().filter(|_| effect == Effect::IsBlockedBy && place == 1).unwrap_or(listed)
}

/// Whether a call such as `date(at)` is a cast, although users have functions of that name with these `signatures`.
/// As in PostgreSQL, only one that fits exactly is called instead, and not if it comes after a built-in function for
/// that cast. The first few are `ahead` of those in the search path.
pub(super) fn is_cast(name: &str, arguments: &[Type], signatures: &[Vec<Type>], ahead: usize) -> bool {
    let (Some(to), &[from]) = (Type::from_name(name), arguments) else { return false };
    match signatures.iter().position(|signature| signature == arguments) {
        Some(place) => place >= ahead && has_cast_function(from, to),
        // PostgreSQL makes this cast with a function that is named `text`, so it does not take the call for it.
        None if (from, to) == (Type::BPCHAR, Type::VARCHAR) => !signatures.contains(&vec![Type::TEXT]),
        None => !from.is_record() && Cast::find(from, to, Coercion::Explicit).is_some(),
    }
}

/// Whether PostgreSQL has a function for this cast that is named after its result.
fn has_cast_function(from: Type, to: Type) -> bool {
    const NUMBERS: [Type; 6] =
        [Type::INT2, Type::INT4, Type::INT8, Type::FLOAT4, Type::FLOAT8, Type::NUMERIC];
    let others: &[Type] = match to {
        Type::BOOL => &[Type::INT4, Type::JSONB],
        Type::INT4 => &[Type::BOOL, Type::CHAR, Type::BIT],
        Type::INT8 => &[Type::BIT, Type::OID],
        Type::OID => &[Type::INT8],
        Type::XID => &[Type::XID8],
        Type::REGCLASS => &[Type::TEXT],
        Type::CHAR => &[Type::INT4, Type::TEXT],
        Type::NAME => &[Type::TEXT, Type::VARCHAR, Type::BPCHAR],
        Type::TEXT => &[Type::BOOL, Type::CHAR, Type::NAME, Type::BPCHAR, Type::INET, Type::CIDR],
        Type::VARCHAR => &[Type::NAME],
        Type::BPCHAR => &[Type::CHAR, Type::NAME],
        Type::DATE => &[Type::TIMESTAMP, Type::TIMESTAMPTZ],
        Type::TIME => &[Type::TIMESTAMP, Type::TIMESTAMPTZ, Type::INTERVAL],
        Type::TIMESTAMP => &[Type::DATE, Type::TIMESTAMPTZ],
        Type::TIMESTAMPTZ => &[Type::DATE, Type::TIMESTAMP],
        Type::INTERVAL => &[Type::TIME],
        _ => &[],
    };
    others.contains(&from)
        || from != to && NUMBERS.contains(&to) && (NUMBERS.contains(&from) || from == Type::JSONB)
}

/// The names of a built-in function's parameters, each with its default.
fn named_parameters(function: &str) -> Option<&'static [(&'static str, Option<&'static str>)]> {
    const ZERO: Option<&str> = Some("0");
    match function {
        "make_interval" => Some(&[
            ("years", ZERO),
            ("months", ZERO),
            ("weeks", ZERO),
            ("days", ZERO),
            ("hours", ZERO),
            ("mins", ZERO),
            ("secs", ZERO),
        ]),
        "jsonb_set_lax" => Some(&[
            ("jsonb_in", None),
            ("path", None),
            ("replacement", None),
            ("create_if_missing", Some("true")),
            ("null_value_treatment", Some("use_json_null")),
        ]),
        _ if function.starts_with("jsonb_path_") => {
            Some(&[("target", None), ("path", None), ("vars", Some("{}")), ("silent", Some("false"))])
        }
        _ => None,
    }
}

impl Binder<'_> {
    pub(super) fn call(&mut self, call: &ast::FuncCall) -> Result<Expr> {
        if let Some(operand) = super::old_rules::operand_of_mark(call) {
            return self.marked_operand(operand);
        }
        let sets_before = self.level().sets.len();
        if let Some(expr) = self.routine_call(call, false)? {
            let Op::Routine(callee) = &expr.op else { return Ok(expr) };
            refuse([(callee.routine.result == Type::TRIGGER, "calling a trigger's function directly")])?;

            let name = callee.routine.name.clone();
            return if callee.routine.returns_set {
                self.set_call(&name, expr, sets_before)
            } else {
                Ok(expr)
            };
        }
        if call.func_variadic {
            return self.variadic_call(call);
        }
        let name = self.function_name(call)?;
        if name == "count" && call.args.is_empty() && !call.agg_star {
            let message = "count(*) must be used to call a parameterless aggregate function";
            return Err(Error::new(code::WRONG_OBJECT_TYPE, message));
        }
        if call.over.is_some() {
            refuse([(call.agg_within_group, "WITHIN GROUP with OVER")])?;
            return self.window_call(name, call).inspect(|it| self.note_extension_overload(call, name, it));
        }
        let kind = Function::kind_of(name);
        if kind == Some(Kind::Aggregate) || call.agg_within_group {
            return self.aggregate(name, call).inspect(|it| self.note_extension_overload(call, name, it));
        }
        if call.agg_star || call.agg_distinct || call.agg_filter.is_some() || !call.agg_order.is_empty() {
            let code =
                if Function::is_built_in(name) { code::WRONG_OBJECT_TYPE } else { code::UNDEFINED_FUNCTION };
            return Err(Error::new(code, format!("there is no aggregate function {name}")));
        }
        let arguments = self.positional_arguments(name, &call.args)?;
        self.note_field_call(call, name, &arguments);
        if TAKING_ANY_TYPE.contains(&name) {
            call.args.iter().zip(&arguments).for_each(|(node, value)| self.note_bare_operand(node, value));
        }
        let expr = self.function(name, arguments)?;
        self.note_extension_overload(call, name, &expr);
        if kind == Some(Kind::Set) { self.set_call(name, expr, sets_before) } else { Ok(expr) }
    }

    /// A call of a built-in function with VARIADIC before an array whose length is known now.
    fn variadic_call(&mut self, call: &ast::FuncCall) -> Result<Expr> {
        let refused = || Error::unsupported("this use of VARIADIC");
        let Name { schema: None | Some("pg_catalog"), name, .. } = Name::from_nodes(&call.funcname)? else {
            return Err(refused());
        };
        let is_plain = call.over.is_none() && call.agg_filter.is_none() && call.agg_order.is_empty();
        if !is_plain || Function::fixed_parameters(name) != call.args.len().checked_sub(1) {
            return Err(refused());
        }
        let mut arguments = self.expressions(&call.args)?;
        let array = arguments.pop().ok_or_else(refused)?;
        let element = array.ty.element().ok_or_else(refused)?;
        match array.as_constant() {
            Some(Value::Null) => return Err(refused()),
            Some(constant) => {
                arguments.extend(constant.elements().into_iter().map(|it| Expr::constant(it, element)))
            }
            None if array.op == Op::Array && array.arguments.iter().all(|it| it.ty == element) => {
                arguments.extend(array.arguments.iter().cloned())
            }
            None => return Err(refused()),
        }
        self.apply(Function::resolve(name, &types_of(&arguments)).map_err(|_| refused())?, arguments)
    }

    /// A call in a select list that returns a set. The level had `sets_before` until its arguments were bound.
    fn set_call(&mut self, name: &str, expr: Expr, sets_before: usize) -> Result<Expr> {
        let level = self.level();
        refuse([(level.sets.len() > sets_before, "a set-returning function within another")])?;
        if level.allows < Allows::Everything {
            return Err(Error::unsupported(format_args!("a set-returning function in {}", level.clause)));
        }
        let may_share = level.has_outputs || !expr.is_volatile();
        if let Some(same) = level.sets.iter().find(|set| may_share && set.call == expr) {
            return Ok(Expr::slot(same.slots[0], expr.ty));
        }
        let (slot, ty) = (self.new_slot(name), expr.ty);
        self.derive_slot(slot, [&expr])?;
        if let Op::Call(function) = &expr.op {
            self.slots[slot].fields = function.columns;
        }
        self.level().sets.push(SetCall {
            call: expr,
            slots: vec![slot],
            spread: false,
            is_in_select_list: true,
        });
        Ok(Expr::slot(slot, ty))
    }

    /// Puts named arguments in their places, for the few built-in functions that are much called with them.
    pub(super) fn positional_arguments(&mut self, name: &str, written: &[ast::Node]) -> Result<Vec<Expr>> {
        if written.iter().any(|it| self.output_parameter(it).is_some()) {
            let inputs =
                Vec::from_iter(written.iter().filter(|it| self.output_parameter(it).is_none()).cloned());
            return self.positional_arguments(name, &inputs);
        }
        let first_named = written.iter().position(|argument| unpack!(argument, NamedArgExpr).is_ok());
        let (Some(first_named), Some(parameters)) = (first_named, named_parameters(name)) else {
            return self.expressions(written);
        };
        let unknown =
            || Error::new(code::UNDEFINED_FUNCTION, format!("{name} does not take these arguments"));
        let mut given: Vec<_> = self.expressions(&written[..first_named])?.into_iter().map(Some).collect();
        given.resize(parameters.len().max(first_named), None);
        for argument in &written[first_named..] {
            let argument = unpack!(argument, NamedArgExpr).map_err(|_| unknown())?;
            let place =
                parameters.iter().position(|it| it.0 == argument.name).filter(|&place| place >= first_named);
            if given[place.ok_or_else(unknown)?].replace(self.operand(&argument.arg)?).is_some() {
                return Err(syntax_error(format!("argument name \"{}\" used more than once", argument.name)));
            }
        }
        let default = |place: usize| parameters[place].1.map(|text| Expr::constant(text, Type::UNKNOWN));
        given
            .into_iter()
            .enumerate()
            .map(|(place, it)| it.or_else(|| default(place)).ok_or_else(unknown))
            .collect()
    }

    pub(super) fn function(&mut self, name: &str, mut arguments: Vec<Expr>) -> Result<Expr> {
        if let Some(&(_, effect, parameters, required, result)) =
            EFFECTS.iter().find(|effect| effect.0 == name)
            && (required..=parameters.len()).contains(&arguments.len())
        {
            let coerce = |(place, (argument, &ty)): (usize, (Expr, &Type))| {
                self.pass(argument, parameter_of_effect(effect, place, ty), name)
            };
            let arguments =
                arguments.into_iter().zip(parameters).enumerate().map(coerce).collect::<Result<_>>()?;
            let result = result.array().filter(|_| effect == Effect::BlockingPids).unwrap_or(result);
            self.has_effects = true;
            if may_look_at_any_right(effect) {
                self.context.note_late_use_of_rights();
            }
            self.notifies |= effect == Effect::Notify;
            self.sets_a_sequence |= effect == Effect::SetValue;
            if effect == Effect::CheckSchema {
                // It tries out the routines' changes of schema, so its statement must be run as a `DO` is.
                let block = catalog::Routine::new(name, catalog::Language::PlPgSql, String::new());
                self.callees.borrow_mut().push(Rc::new(block));
            }
            return Ok(Expr::new(Op::Effect(effect), arguments, result));
        }
        if let ("pg_database_size" | "pg_tablespace_size", [given]) = (name, &arguments[..]) {
            let what = if name == "pg_database_size" { SizeOf::Database } else { SizeOf::Tablespace };
            let ty = if given.ty.category() == Category::Number { Type::OID } else { Type::NAME };
            let argument = self.pass(arguments.remove(0), ty, name)?;
            self.has_effects = true;
            self.context.note_late_use_of_rights();
            return Ok(Expr::new(Op::Effect(Effect::Size(what)), vec![argument], Type::INT8));
        }
        if ["pg_advisory_lock_shared", "pg_try_advisory_lock_shared", "pg_advisory_unlock_shared"]
            .contains(&name)
        {
            return Err(Error::unsupported("a shared advisory lock that outlasts its transaction"));
        }
        if let Some(&(_, request, result)) = ADVISORY_LOCKS.iter().find(|function| function.0 == name)
            && arguments.len() <= 2
            && arguments.is_empty() == (request == Request::UnlockAll)
        {
            let ty = if arguments.len() == 1 { Type::INT8 } else { Type::INT4 };
            let coerce = |argument| self.pass(argument, ty, name);
            let arguments = arguments.into_iter().map(coerce).collect::<Result<_>>()?;
            self.has_effects = true;
            self.takes_advisory_lock |= matches!(request, Request::Lock { .. } | Request::Share { .. });
            return Ok(Expr::new(Op::Effect(Effect::Advisory(request)), arguments, result));
        }
        if let ("pg_typeof", [Expr { op: Op::Constant(_), ty: Type::UNKNOWN, .. }]) = (name, &arguments[..]) {
            return Ok(Expr::constant(Type::UNKNOWN.oid(), Type::REGTYPE));
        }
        if let ("pg_typeof", [argument]) = (name, &arguments[..]) {
            self.needs_literals |= argument.ty == Type::UNKNOWN;
            if let Some(domain) = self.declared_type_of(argument)? {
                return Ok(domain);
            }
        }
        match (Function::resolve(name, &types_of(&arguments)), Type::from_name(name)) {
            (Ok(function), _) if name.contains("_populate_record") => self.populate(function, arguments),
            // A string is a position here, and no number for the function of this name.
            (Ok(_), Some(Type::PG_LSN)) if arguments[0].ty == Type::UNKNOWN => {
                self.coerce(arguments[0].clone(), Type::PG_LSN)
            }
            (Ok(mut function), _) if name == "acldefault" => {
                function.result = self.type_from_catalog(function.result);
                self.apply(function, arguments)
            }
            (Ok(function), _)
                if name == "octet_length"
                    && let Some(bytes) = bytes_of_empty_letter(&arguments[0]) =>
            {
                let length = Expr::new(Op::Operand, Vec::new(), Type::INT4);
                let is_empty = self.operator("=", vec![length.clone(), Expr::constant(0, Type::INT4)])?;
                let case = Expr::new(
                    Op::Case,
                    vec![is_empty, Expr::constant(bytes, Type::INT4), length],
                    Type::INT4,
                );
                Ok(Expr::new(Op::Let, vec![self.apply(function, arguments)?, case], Type::INT4))
            }
            (Ok(function), _) => self.apply(function, arguments),
            // `field(row)` is another way to write `(row).field`.
            _ if let [row] = &arguments[..]
                && row.ty.is_record()
                && let Some(field) =
                    self.fields(row).into_iter().flatten().find(|field| field.name == name) =>
            {
                Ok(field.value)
            }
            (Err(_), Some(ty)) if arguments.len() == 1 && !arguments[0].ty.is_record() => {
                // PostgreSQL may call a function, and cast the argument for that first.
                self.note_two_casts(&arguments[0]);
                self.cast(arguments.remove(0), ty, NO_MODIFIER)
            }
            (Err(error), _) => Err(error),
        }
    }

    /// An argument of a function that has only one signature. It is never rounded to fit.
    fn pass(&mut self, argument: Expr, to: Type, function: &str) -> Result<Expr> {
        let from = argument.ty;
        self.try_coerce(argument, to, NO_MODIFIER, Coercion::Implicit)?.ok_or_else(|| {
            Error::new(code::UNDEFINED_FUNCTION, format!("function {function} takes {to}, and not {from}"))
        })
    }

    pub(super) fn apply(&mut self, mut function: Function, arguments: Vec<Expr>) -> Result<Expr> {
        let arguments = self.coerce_arguments(&function, arguments)?;
        self.choose_letters(&mut function, &arguments)?;
        let (name, ty) = (function.name, function.result);
        if types::is_inquiry(name) {
            self.context.note_late_use_of_rights();
        }
        let seeks_element =
            matches!(name, "array_position" | "array_positions" | "array_remove" | "array_replace");
        if seeks_element {
            self.require_one_shape(&arguments)?;
        }
        if seeks_element || matches!(name, "@>" | "<@" | "&&") && arguments[0].ty.element().is_some() {
            function.ignores_marks = self.ignores_marks_among(&arguments[..2]);
        }
        self.accept_vectors(name, Expr::new(Op::Call(Rc::new(function)), arguments, ty))
    }

    fn aggregate(&mut self, name: &str, call: &ast::FuncCall) -> Result<Expr> {
        let mut aggregate = self.within_clause(AGGREGATES_ARGUMENTS, Allows::Scalars, |binder| {
            binder.aggregate_call(name, call)
        })?;
        let first_slot = self.level().first_slot;
        let inputs = || aggregate.arguments.iter().chain(&aggregate.filter);
        let is_outer = inputs().any(|input| input.reads(|_| true))
            && !inputs().any(|input| input.reads(|slot| slot >= first_slot));
        refuse([(is_outer, "an aggregate of an outer query's columns")])?;
        let level = self.level();
        if level.allows < Allows::Aggregates {
            let message = format!("aggregate functions are not allowed in {}", level.clause);
            return Err(Error::new(code::GROUPING_ERROR, message));
        }
        if level.is_recursive {
            let message = "aggregate functions are not allowed in a recursive query's recursive term";
            return Err(Error::new(code::INVALID_RECURSION, message));
        }
        let ty = aggregate.function.result;
        for known in &self.level().aggregates {
            aggregate.slot = known.slot;
            if *known == aggregate
                && !aggregate.arguments.iter().chain(&aggregate.filter).any(Expr::is_volatile)
            {
                return Ok(Expr::slot(known.slot, ty));
            }
        }
        let slot = self.new_slot(name);
        self.derive_slot(slot, &aggregate.arguments[..aggregate.function.arguments.len()])?;
        // These two return one of the values that they sort. The others are declared for base types.
        if let "mode" | "percentile_disc" = name {
            let sorted = &aggregate.arguments[aggregate.function.arguments.len() - 1];
            self.slots[slot].domain = self.domain_of(sorted).filter(|_| sorted.ty == ty);
        }
        self.level().aggregates.push(AggregateCall { slot, ..aggregate });
        Ok(Expr::slot(slot, ty))
    }

    pub(super) fn aggregate_call(&mut self, name: &str, call: &ast::FuncCall) -> Result<AggregateCall> {
        let mut arguments = self.expressions(&call.args)?;
        let mut function = if call.agg_within_group {
            let first_slot = self.level().first_slot;
            let varies = |it: &Expr| it.is_volatile() || it.reads(|slot| slot >= first_slot);
            refuse([(
                arguments.iter().any(varies),
                "an argument before WITHIN GROUP that depends on the rows",
            )])?;
            for item in &call.agg_order {
                arguments.push(self.operand(&unpack!(item, SortBy)?.node)?);
            }
            Function::resolve_ordered_set(name, &types_of(&arguments))?
        } else {
            Function::resolve(name, &types_of(&arguments))?
        };
        let is_plain =
            call.agg_within_group && arguments.last().is_some_and(|it| self.domain_of(it).is_none());
        let mut arguments = self.apply(function.clone(), arguments)?.arguments;
        // A cast that only drops a domain has been left out, but decides the type of `mode`.
        if let Some(sorted) = arguments.pop_if(|sorted| is_plain && self.domain_of(sorted).is_some()) {
            let ty = sorted.ty;
            arguments.push(self.cast(sorted, ty, NO_MODIFIER)?);
        }
        if let "min" | "max" = name {
            function = self.extreme_of(function, &arguments, self.ordering_of(&arguments).ok().flatten());
        } else if name == "mode" {
            function.ignores_marks = self.ignores_marks_among(&arguments);
        }
        let mut order = Vec::new();
        for item in &call.agg_order {
            let item = unpack!(item, SortBy)?;
            let mut key = self.operand(&item.node)?.without_noop_casts();
            if let Some(sorted) = arguments.last().filter(|_| call.agg_within_group) {
                // Its values are those that it sorts, which must not be computed a second time.
                key = sorted.clone();
            }
            if key.has_subquery() {
                let mut copies = arguments.iter().map(|argument| Expr { ty: key.ty, ..argument.clone() });
                key = copies.find(|copy| self.is_written_alike(copy, &key)).unwrap_or(key);
            }
            self.settle(&mut key)?;
            check_comparable(key.ty)?;
            self.require_one_shape([&key])?;
            let place = arguments.iter().position(|argument| argument.is_same(&key));
            if place.is_none() && call.agg_distinct {
                let message =
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
                return Err(Error::new(code::INVALID_COLUMN_REFERENCE, message));
            }
            let key = self.sort_key_of(key)?;
            let place = place.filter(|_| !matches!(key.op, Op::SortKey(_)));
            order.push(sort_key(item, place.unwrap_or(arguments.len()))?);
            arguments.extend(place.is_none().then_some(key));
        }
        if call.agg_distinct && name == "count" {
            arguments = arguments.into_iter().map(|argument| self.unmarked(argument)).collect();
        }
        // PostgreSQL finds the distinct values by sorting them, and some aggregates show that order.
        if let (true, [], Some(first)) = (call.agg_distinct, &order[..], arguments.first())
            && !["count", "min", "max"].contains(&name)
            && let key @ Expr { op: Op::SortKey(_), .. } = self.sort_key_of(first.clone())?
        {
            order.push(crate::plan::SortKey::ascending(arguments.len()));
            arguments.push(key);
        }
        arguments.iter().filter(|_| call.agg_distinct).try_for_each(|argument| {
            check_comparable(argument.ty).and_then(|()| self.require_one_shape([argument]))
        })?;
        let filter = self.condition("FILTER", &call.agg_filter)?;
        let filter = (!filter.is_empty()).then(|| Expr::test(Op::And, filter));
        Ok(AggregateCall {
            function: function.into(),
            arguments,
            distinct: call.agg_distinct,
            filter,
            order,
            slot: 0,
        })
    }

    /// CURRENT_DATE and the like.
    pub(super) fn keyword_function(&mut self, function: &ast::SqlValueFunction) -> Result<Expr> {
        use ast::SqlValueFunctionOp::*;
        // Tools look for these in capitals.
        let keyword = super::query::keyword_name(function.op());
        self.note_edit(function.location, || super::resolve::Edit::Replace(keyword.to_uppercase()));
        let ty = match function.op() {
            SvfopCurrentDate => Type::DATE,
            SvfopCurrentTimestamp | SvfopCurrentTimestampN => Type::TIMESTAMPTZ,
            SvfopLocaltime | SvfopLocaltimeN => Type::TIME,
            SvfopLocaltimestamp | SvfopLocaltimestampN => Type::TIMESTAMP,
            SvfopCurrentTime | SvfopCurrentTimeN => return Err(Error::unsupported("type timetz")),
            SvfopCurrentCatalog => return self.function("current_database", Vec::new()),
            SvfopCurrentSchema => return self.function("current_schema", Vec::new()),
            SvfopSessionUser => return self.function("session_user", Vec::new()),
            _ => return self.function("current_user", Vec::new()),
        };
        let now = self.function("now", Vec::new())?;
        self.cast(now, ty, function.typmod.min(6))
    }

    /// The name of the built-in function that a call means.
    pub(super) fn function_name<'c>(&self, call: &'c ast::FuncCall) -> Result<&'c str> {
        refuse([(call.func_variadic, "VARIADIC")])?;
        let name = Name::from_nodes(&call.funcname)?;
        let missing = || Error::new(code::UNDEFINED_FUNCTION, format!("function {name} does not exist"));
        // The schema of an extension may have been renamed since.
        let is_there = self.may_be_built_in(if self.is_resolved() { Name::bare(name.name) } else { name });
        let is_systems = matches!(name.schema, Some("pg_catalog" | "information_schema"));
        if !is_systems || Extension::providing(name.name).is_some() {
            self.note(call.location, || catalog::Meaning::BuiltIn(name.name.into()));
        }
        self.note_home(self.home_of_built_in(name));
        match self.require_home_of_built_in(name) {
            Ok(()) if is_there => Ok(name.name),
            // The search for a bare name passes over such a schema.
            Err(denied) if is_there && name.schema.is_some() => Err(denied),
            _ => Err(missing()),
        }
    }

    /// Lists the schema of a function, if a body within a table's expression names it.
    pub(super) fn note_home(&self, home: Option<catalog::Oid>) {
        if self.scope.is_some() && self.conditions.is_some() && !self.is_lenient() && !self.is_resolved() {
            self.homes.borrow_mut().extend(home);
        }
    }

    /// The schema of the extension that has this function.
    fn home_of_built_in(&self, name: Name) -> Option<catalog::Oid> {
        let home = match Extension::providing(name.name) {
            Some(extension) => self.catalog.extension(extension.name),
            // PostgreSQL has `gen_random_uuid` both there and in `pg_catalog`.
            None if name.name == "gen_random_uuid" => {
                self.catalog.extension("pgcrypto").filter(|(home, _)| name.schema == Some(&home.name))
            }
            None => None,
        };
        home.map(|(home, _)| home.oid)
    }

    /// Naming an extension's function takes USAGE on its schema. Stored text was named by whoever wrote its draft.
    pub(super) fn require_home_of_built_in(&self, name: Name) -> Result<()> {
        let is_named_now = !self.is_resolved() && !self.is_lenient();
        // The body of a function in a table's expression must mean the same for every writer. So its `homes` are
        // asked for only once it has been bound.
        let is_asked = self.is_noting() || self.role.is_some() && self.conditions.is_none();
        match self.home_of_built_in(name).filter(|_| is_named_now && is_asked) {
            Some(home) => {
                self.context.require(self.catalog, self.context.role(), catalog::Privileges::USAGE, home)
            }
            None => Ok(()),
        }
    }

    /// An extension's functions are there once it has been created, and are in its schema, which a bare name must find.
    pub(super) fn may_be_built_in(&self, name: Name) -> bool {
        // Stored SQL keeps its meaning, and so does the body of a function within a table's expression.
        let is_settled = || match self.scope {
            Some(_) => self.conditions.is_some() || self.is_resolved(),
            None => self.is_resolved() || self.was_accepted_before(),
        };
        let is_in = |extension: &str| {
            let home = self.catalog.extension(extension);
            home.is_some_and(|(home, _)| match name.schema {
                Some(schema) => schema == home.name || schema == "pg_catalog",
                None => home.name == "pg_catalog" || self.search_path.contains(&home.name) || is_settled(),
            })
        };
        match Extension::providing(name.name) {
            Some(extension) => is_in(extension.name),
            None => {
                matches!(name.schema, None | Some("pg_catalog" | "information_schema"))
                    || name.name == "gen_random_uuid" && is_in("pgcrypto")
                    || Extension::OVERLOADED_BY_CITEXT.contains(&name.name) && is_in("citext")
            }
        }
    }
}
