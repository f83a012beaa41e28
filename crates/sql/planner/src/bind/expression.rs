//! Expressions other than calls and operators.

use std::cmp::Ordering;

use parser::{Syntax, ast, literal_text, malformed, required, strings, syntax_error, unpack, unsupported};
use types::{Error, NO_MODIFIER, Result, Text, Type, Value, Volatility, code, parse_text};

use super::scope::Allows;
use super::typing::{array_of, check_comparable};
use super::{Binder, Query};
use crate::plan::expression::{Expr, Op, Subquery, SubqueryKind};

impl Binder<'_> {
    pub(super) fn expression(&mut self, node: &ast::Node) -> Result<Expr> {
        governor::work(4);
        let sets_before = self.level().sets.len();
        let expr = match required(&node.node)? {
            Syntax::AConst(constant) => self.literal(constant)?,
            Syntax::ColumnRef(reference) => {
                self.column_reference(reference).map_err(at(reference.location))?
            }
            Syntax::ParamRef(parameter) => self.parameter(parameter.number)?,
            Syntax::AExpr(operation) => self.operation(operation).map_err(at(operation.location))?,
            Syntax::FuncCall(call) => self.call(call).map_err(at(call.location))?,
            Syntax::TypeCast(cast) => self.type_cast(cast)?,
            Syntax::BoolExpr(logic) => self.logic(logic)?,
            Syntax::NullTest(test) => self.null_test(test)?,
            Syntax::BooleanTest(test) => self.boolean_test(test)?,
            Syntax::CaseExpr(case) => self.case(case)?,
            Syntax::CoalesceExpr(coalesce) => self.choice("COALESCE", Op::Coalesce, &coalesce.args)?,
            Syntax::MinMaxExpr(extreme) => match extreme.op() {
                ast::MinMaxOp::IsLeast => self.choice("LEAST", Op::Extreme(Ordering::Less), &extreme.args)?,
                _ => self.choice("GREATEST", Op::Extreme(Ordering::Greater), &extreme.args)?,
            },
            Syntax::AArrayExpr(array) => self.array(array, None, NO_MODIFIER)?,
            Syntax::RowExpr(row) => {
                let value = record(self.row(&row.args)?);
                self.note_row(&value, row);
                value
            }
            Syntax::AIndirection(indirection) => self.indirection(indirection)?,
            Syntax::GroupingFunc(call) => self.grouping_call(call)?,
            Syntax::SubLink(link) => self.sublink(link)?,
            Syntax::SqlvalueFunction(function) => self.keyword_function(function)?,
            Syntax::CollateClause(collate) => {
                let mut value = self.operand(&collate.arg)?;
                if let Op::Collate(_) = value.op {
                    value = value.arguments.remove(0);
                }
                let (collation, ty) = (self.collation_named(&collate.collname, value.ty)?, value.ty);
                Expr::new(Op::Collate(collation), vec![value], ty)
            }
            Syntax::SetToDefault(_) => return Err(syntax_error("DEFAULT is not allowed in this context")),
            other => return Err(unsupported(other)),
        };
        let is_conditional = matches!(node.node, Some(Syntax::CaseExpr(_) | Syntax::CoalesceExpr(_)));
        parser::refuse([(
            is_conditional && self.level().sets.len() > sets_before,
            "a set-returning function in CASE or COALESCE",
        )])?;
        Ok(self.fold(expr))
    }

    pub(super) fn operand(&mut self, node: &Option<Box<ast::Node>>) -> Result<Expr> {
        self.expression(required(node)?)
    }

    pub(super) fn expressions(&mut self, nodes: &[ast::Node]) -> Result<Vec<Expr>> {
        nodes.iter().map(|node| self.expression(node)).collect()
    }

    /// An expression in a clause where aggregates and the like have no place.
    pub(super) fn scalar(&mut self, clause: &'static str, node: &ast::Node) -> Result<Expr> {
        self.within_clause(clause, Allows::Scalars, |binder| binder.expression(node))
    }

    pub(super) fn condition(
        &mut self,
        clause: &'static str,
        node: &Option<Box<ast::Node>>,
    ) -> Result<Vec<Expr>> {
        let Some(node) = node else { return Ok(Vec::new()) };
        let condition = self.scalar(clause, node)?;
        Ok(self.coerce_argument(condition, Type::BOOL, clause)?.into_conjuncts())
    }

    /// Computes now what never changes. An error is left for when, and if, it is reached.
    pub(super) fn fold(&self, expr: Expr) -> Expr {
        let foldable = matches!(
            expr.op,
            Op::Call(_) | Op::Compare(_) | Op::Array | Op::Not | Op::IsNull | Op::SortKey(_)
        ) && expr.op.volatility() == Volatility::Immutable
            && expr.arguments.iter().all(|it| it.as_constant().is_some() && self.collates_as(it, expr.ty));
        match foldable.then(|| expr.compute(&[], self.context)) {
            Some(Ok(value)) => Expr::constant(value, expr.ty),
            _ => expr,
        }
    }

    fn literal(&self, constant: &ast::AConst) -> Result<Expr> {
        use ast::a_const::Val;
        Ok(match &constant.val {
            None => Expr::null(Type::UNKNOWN),
            Some(Val::Ival(number)) => Expr::constant(number.ival, Type::INT4),
            Some(Val::Fval(number)) => match number.fval.parse::<i64>() {
                Ok(integer) if i32::try_from(integer).is_ok() => Expr::constant(integer, Type::INT4),
                Ok(integer) => Expr::constant(integer, Type::INT8),
                Err(_) => {
                    Expr::constant(parse_text(Type::NUMERIC, &number.fval, self.context)?, Type::NUMERIC)
                }
            },
            Some(Val::Boolval(truth)) => Expr::constant(truth.boolval, Type::BOOL),
            Some(Val::Sval(text)) => self.string_literal(&text.sval, constant.location)?,
            Some(Val::Bsval(bits)) => {
                Expr::constant(parse_text(Type::BIT, &bits.bsval, self.context)?, Type::BIT)
            }
        })
    }

    fn column_reference(&mut self, reference: &ast::ColumnRef) -> Result<Expr> {
        if let Some(value) = self.resolved_column(reference)? {
            return Ok(value);
        }
        if let Some(value) = self.resolved_parameter(reference)? {
            return Ok(value);
        }
        let value = match star_qualifier(reference)? {
            Some(Some(name)) => self.record_variable(name).map_or_else(|| self.whole_row(name), Ok),
            Some(None) => Err(syntax_error("* is not allowed here")),
            None => self.column_or_variable(&strings(&reference.fields)?),
        };
        let value = match value {
            Err(missing) if missing.code == code::UNDEFINED_COLUMN && !self.is_resolved() => {
                return self.call_as_column(reference, missing);
            }
            value => value?,
        };
        self.require_known(&value)?;
        self.note_column(reference, &value);
        self.note_whole_row(&value, reference);
        Ok(value)
    }

    fn parameter(&mut self, number: i32) -> Result<Expr> {
        if self.scope.is_some() {
            return self.numbered_variable(number);
        }
        if !(1..=i32::from(u16::MAX)).contains(&number) {
            return Err(Error::new(code::UNDEFINED_PARAMETER, format!("there is no parameter ${number}")));
        }
        let place = number as usize - 1;
        if self.parameters.len() <= place {
            self.parameters.resize(place + 1, Type::UNKNOWN);
        }
        Ok(Expr::new(Op::Parameter(place), Vec::new(), self.parameters[place]))
    }

    fn type_cast(&mut self, cast: &ast::TypeCast) -> Result<Expr> {
        if let Some(text) = count_of_one_field(cast) {
            return Ok(Expr::constant(parse_text(Type::INTERVAL, &text, self.context)?, Type::INTERVAL));
        }
        let catalog::Column { ty, modifier, domain, .. } =
            self.declared_column("", required(&cast.type_name)?)?;
        let value = match &required(&cast.arg)?.node {
            Some(Syntax::AArrayExpr(array)) => {
                // An integer that became `bit` before it got the length would keep only its last bit.
                let is_for_each = modifier != NO_MODIFIER
                    && (ty.element() == Some(Type::BIT) || domain.is_none() && self.respells_cast());
                let value =
                    self.array(array, ty.element(), if is_for_each { modifier } else { NO_MODIFIER })?;
                if is_for_each && domain.is_none() && (value.ty, self.modifier(&value)) == (ty, modifier) {
                    return Ok(value);
                }
                value
            }
            _ => self.operand(&cast.arg)?,
        };
        // What is in the domain already is not tested again. It may be a NULL from an outer join.
        if domain.is_some() && self.domain_of(&value) == domain {
            return Ok(value);
        }
        // A parameter without a type is read as the domain, so it must fit and is not cut short.
        let is_input = domain.is_some()
            && modifier != NO_MODIFIER
            && matches!(value.op, Op::Parameter(place) if value.ty == Type::UNKNOWN || self.domain_inputs.contains(&place));
        let mut value = match value.op {
            Op::Parameter(place) if is_input => {
                self.domain_inputs.insert(place);
                self.needs_literals = true;
                self.assign(value, &catalog::Column::new("", ty, modifier))?
            }
            _ => self.cast(value, ty, modifier)?,
        };
        self.casts_to_domain |= domain.is_some();
        // An explicit collation outlasts the cast, even if the domain has one of its own.
        if let (Op::Collate(_), Some(_)) = (&value.op, domain) {
            let entered = self.enter_domain(value.arguments.remove(0), domain)?;
            return Ok(Expr::new(value.op, vec![entered], ty));
        }
        self.enter_domain(value, domain)
    }

    fn truth(&mut self, node: &ast::Node, construct: &str) -> Result<Expr> {
        let value = self.expression(node)?;
        self.coerce_argument(value, Type::BOOL, construct)
    }

    fn logic(&mut self, logic: &ast::BoolExpr) -> Result<Expr> {
        let (op, construct) = match logic.boolop() {
            ast::BoolExprType::AndExpr => (Op::And, "AND"),
            ast::BoolExprType::OrExpr => (Op::Or, "OR"),
            _ => (Op::Not, "NOT"),
        };
        Ok(Expr::test(op, logic.args.iter().map(|node| self.truth(node, construct)).collect::<Result<_>>()?))
    }

    fn null_test(&mut self, test: &ast::NullTest) -> Result<Expr> {
        let value = self.operand(&test.arg)?;
        self.note_bare_operand(required(&test.arg)?, &value);
        let wants_null = test.nulltesttype() == ast::NullTestType::IsNull;
        Ok(match value.ty {
            _ if matches!(value.op, Op::Record(_)) && value.is_volatile() => {
                self.test_each_field(value, wants_null)
            }
            ty if ty.is_record() => Expr::test(Op::FieldsAreNull(wants_null), vec![value]),
            _ if wants_null => Expr::test(Op::IsNull, vec![value]),
            _ => Expr::test(Op::IsNull, vec![value]).negated(),
        })
    }

    fn boolean_test(&mut self, test: &ast::BooleanTest) -> Result<Expr> {
        use ast::BoolTestType::*;
        let wanted = match test.booltesttype() {
            IsTrue | IsNotTrue => Value::Bool(true),
            IsFalse | IsNotFalse => Value::Bool(false),
            _ => Value::Null,
        };
        let operands = vec![self.truth(required(&test.arg)?, "IS")?, Expr::constant(wanted, Type::BOOL)];
        let differs = Expr::test(Op::IsDistinct, operands);
        Ok(if matches!(test.booltesttype(), IsTrue | IsFalse | IsUnknown) {
            differs.negated()
        } else {
            differs
        })
    }

    fn case(&mut self, case: &ast::CaseExpr) -> Result<Expr> {
        let mut subject = case.arg.as_ref().map(|node| self.expression(node)).transpose()?;
        subject.iter_mut().try_for_each(|subject| self.settle(subject))?;
        let (mut conditions, mut results, mut written) = (Vec::new(), Vec::new(), Vec::<&ast::Node>::new());
        for branch in &case.args {
            let branch = unpack!(branch, CaseWhen)?;
            conditions.push(match &subject {
                Some(subject) => {
                    let value = self.operand(&branch.expr)?;
                    self.operator("=", vec![Expr::new(Op::Operand, Vec::new(), subject.ty), value])?
                }
                None => self.truth(required(&branch.expr)?, "CASE/WHEN")?,
            });
            results.push(self.operand(&branch.result)?);
            written.push(required(&branch.result)?);
        }
        let otherwise = case.defresult.as_ref().map(|node| self.expression(node)).transpose()?;
        results.push(otherwise.unwrap_or(Expr::null(Type::UNKNOWN)));
        self.note_bare_branches(written.into_iter().chain(case.defresult.as_deref()), &results);
        let mut otherwise = results.pop().expect("it has just been pushed");
        let ty = self.unify("CASE", std::iter::once(&mut otherwise).chain(&mut results).collect())?;
        let branches = conditions.into_iter().zip(results).flat_map(<[Expr; 2]>::from);
        let case = Expr::new(Op::Case, branches.chain([otherwise]).collect(), ty);
        Ok(match subject {
            Some(subject) => Expr::new(Op::Let, vec![subject, case], ty),
            None => case,
        })
    }

    fn choice(&mut self, construct: &str, op: Op, nodes: &[ast::Node]) -> Result<Expr> {
        let mut choices = self.expressions(nodes)?;
        // A COALESCE of one value cannot be told from the mark of a cast.
        if choices.len() > 1 {
            self.note_bare_branches(nodes.iter(), &choices);
        }
        let ty = self.unify(construct, choices.iter_mut().collect())?;
        if let Op::Extreme(wanted) = op {
            check_comparable(ty)?;
            self.require_one_shape(&choices)?;
            let ignores_marks = self.ignores_marks_among(&choices);
            if let Some(collation) =
                self.ordering_of(&choices)?.or(ignores_marks.then_some(types::Collation::C))
            {
                return Ok(Expr::new(Op::CollatedExtreme { wanted, collation, ignores_marks }, choices, ty));
            }
        }
        Ok(Expr::new(op, choices, ty))
    }

    /// `element` is the type that a surrounding cast asks for, with its `modifier`.
    fn array(&mut self, array: &ast::AArrayExpr, element: Option<Type>, modifier: i32) -> Result<Expr> {
        let mut items = Vec::new();
        for node in &array.elements {
            let item = match &node.node {
                Some(Syntax::AArrayExpr(inner)) => self.array(inner, element, modifier)?,
                _ => self.expression(node)?,
            };
            items.push(match element {
                Some(ty) if item.ty.element().is_some() => self.cast(item, array_of(ty)?, modifier)?,
                Some(ty) => self.cast(item, ty, modifier)?,
                None => item,
            });
        }
        if element.is_none() {
            self.note_bare_branches(array.elements.iter(), &items);
        }
        let ty = match element {
            Some(ty) if items.is_empty() => ty,
            None if items.is_empty() => {
                return Err(Error::new(code::INDETERMINATE_DATATYPE, "cannot determine type of empty array"));
            }
            _ => self.unify("ARRAY", items.iter_mut().collect())?,
        };
        Ok(self.fold(Expr::new(Op::Array, items, array_of(ty)?)))
    }

    /// The fields of a row constructor, with any `relation.*` spread out.
    pub(super) fn row(&mut self, nodes: &[ast::Node]) -> Result<Vec<Expr>> {
        let mut fields = Vec::new();
        for node in nodes {
            match self.star(node)? {
                Some(columns) => {
                    unpack!(node, AIndirection)
                        .into_iter()
                        .for_each(|path| self.note_star_in_row(path, &columns));
                    fields.extend(columns.into_iter().map(|column| column.value))
                }
                None => fields.push(self.expression(node)?),
            }
        }
        Ok(fields)
    }

    fn indirection(&mut self, indirection: &ast::AIndirection) -> Result<Expr> {
        let mut value = self.operand(&indirection.arg)?;
        let is_index = |node: &ast::Node| matches!(node.node, Some(Syntax::AIndices(_)));
        let mut step = 0;
        for steps in indirection.indirection.chunk_by(|left, right| is_index(left) && is_index(right)) {
            value = match required(&steps[0].node)? {
                Syntax::AIndices(_) => self.subscripts(value, steps)?,
                Syntax::String(name) => self.field(&value, &name.sval, indirection, step)?,
                _ => value,
            };
            self.note_use([&value]);
            self.require_known(&value)?;
            step += steps.len();
        }
        Ok(value)
    }

    pub(super) fn fields(&self, record: &Expr) -> Result<Vec<super::Output>> {
        if let Some(fields) = self.variable_fields(record)? {
            return Ok(fields);
        }
        let known = match &record.op {
            Op::Routine(callee) if let Some(columns) = &callee.columns => {
                return Ok(super::variable::spread(record, columns));
            }
            Op::Record(names) => {
                let field = |(name, value): (&Text, &Expr)| super::Output {
                    name: name.clone(),
                    value: value.clone(),
                };
                return Ok(names.iter().zip(&record.arguments).map(field).collect());
            }
            _ if let Some(fields) =
                record.ty.composite_id().and_then(|oid| super::row_type(self.catalog.get(oid)?)) =>
            {
                return Ok(super::variable::spread(record, &fields));
            }
            _ if !record.ty.is_record() => {
                let message =
                    format!("column notation applied to type {}, which is not a composite type", record.ty);
                return Err(Error::new(code::WRONG_OBJECT_TYPE, message));
            }
            Op::Slot(slot) => self.slots[*slot].fields,
            Op::Call(function) => function.columns,
            _ => &[],
        };
        if known.is_empty() {
            return Err(Error::unsupported(format_args!(
                "selecting a field of this value of type {}",
                record.ty
            )));
        }
        let field = |(place, &(name, ty)): (usize, &(&str, Type))| super::Output {
            name: name.into(),
            value: Expr::new(Op::Field(place), vec![record.clone()], ty),
        };
        Ok(known.iter().enumerate().map(field).collect())
    }

    fn subscripts(&mut self, mut array: Expr, steps: &[ast::Node]) -> Result<Expr> {
        let steps = steps.iter().map(|step| unpack!(step, AIndices)).collect::<Result<Vec<_>>>()?;
        let is_slice = steps.iter().any(|step| step.is_slice);
        if array.ty == Type::JSONB && !is_slice {
            let key = |step: &ast::AIndices| {
                let key = self.operand(&step.uidx)?;
                match key.ty {
                    Type::INT2 | Type::INT4 => {
                        let place = self.coerce(key, Type::INT4)?;
                        self.cast(place, Type::TEXT, NO_MODIFIER)
                    }
                    _ => self.coerce(key, Type::TEXT),
                }
            };
            let path = steps.into_iter().map(|step| &**step).map(key).collect::<Result<_>>()?;
            return self.operator("#>", vec![array, Expr::new(Op::Array, path, array_of(Type::TEXT)?)]);
        }
        if let (Type::NAME, [step], false) = (array.ty, &steps[..], is_slice) {
            // A name is an array of "char" that counts from 0.
            let (index, one) = (self.operand(&step.uidx)?, Expr::constant(1, Type::INT4));
            let position = self.operator("+", vec![index, one.clone()])?;
            let letter = self.function("substr", vec![array, position, one])?;
            return self.cast(letter, Type::CHAR, types::NO_MODIFIER);
        }
        let Some(element) = array.ty.element() else {
            let message =
                format!("cannot subscript type {} because it does not support subscripting", array.ty);
            return Err(Error::new(code::DATATYPE_MISMATCH, message));
        };
        let (op, ty) = if is_slice { (Op::Slice, array_of(element)?) } else { (Op::Subscript, element) };
        let is_renumbered = super::vector::renumber(&mut array) || self.settle_first_subscript(&array);
        let mut arguments = vec![array];
        for step in steps {
            let bounds = [(&step.lidx, i32::MIN), (&step.uidx, i32::MAX)];
            for (bound, otherwise) in &bounds[usize::from(!is_slice)..] {
                let bound = bound.as_ref().map(|node| self.expression(node)).transpose()?;
                let bound = bound.unwrap_or(Expr::constant(*otherwise, Type::INT4));
                let bound = self.coerce_argument(bound, Type::INT4, "a subscript")?;
                arguments.push(match is_renumbered {
                    true => self.operator("+", vec![bound, Expr::constant(1, Type::INT8)])?,
                    false => bound,
                });
            }
        }
        Ok(Expr::new(op, arguments, ty))
    }

    pub(super) fn subselect(&mut self, link: &ast::SubLink) -> Result<Query> {
        let select = unpack!(required(&link.subselect)?, SelectStmt)?;
        let mut query = self.without_recursion(Some("a subquery"), |binder| binder.select(select))?;
        self.settle_outputs(&mut query)?;
        self.note_subquerys_text(link);
        self.subquerys_name = query.outputs.first().map(|output| output.name.clone());
        Ok(query)
    }

    fn sublink(&mut self, link: &ast::SubLink) -> Result<Expr> {
        use ast::SubLinkType::*;
        if matches!(link.sub_link_type(), AnySublink | AllSublink) {
            return self.quantified_subquery(link);
        }
        let query = self.subselect(link)?;
        let (kind, output, ty) = match (link.sub_link_type(), &query.values()[..]) {
            (ExistsSublink, _) => (SubqueryKind::Exists, Expr::constant(true, Type::BOOL), Type::BOOL),
            (ExprSublink, [output]) => (SubqueryKind::Scalar, output.clone(), output.ty),
            (ArraySublink, [output]) => (SubqueryKind::Array, output.clone(), array_of(output.ty)?),
            (ExprSublink | ArraySublink, _) => {
                return Err(syntax_error("subquery must return only one column"));
            }
            _ => return Err(malformed()),
        };
        Ok(self.subquery(kind, query, output, ty))
    }

    pub(super) fn subquery(&mut self, kind: SubqueryKind, query: Query, output: Expr, ty: Type) -> Expr {
        let mut plan = query.plan;
        let outer = self.varying_slots(&mut plan, std::slice::from_ref(&output));
        let outer: Vec<_> = outer.into_iter().map(|slot| Expr::slot(slot, Type::UNKNOWN)).collect();
        // One that is not correlated runs once, whatever is in it.
        let volatile = !outer.is_empty() && (plan.is_volatile() || output.is_volatile());
        self.subqueries += 1;
        let subquery = Subquery {
            id: self.subqueries,
            kind,
            plan,
            output,
            volatile,
            keeps_answer: false,
            keeps_all_answers: false,
            is_in_policy: false,
        };
        let mut subquery = Expr::new(Op::Subquery(Box::new(subquery)), outer, ty);
        self.once_for_each_run(&mut subquery);
        subquery
    }
}

/// `INTERVAL '3' DAY`, as `3 day`. No other interval that is limited to some fields is accepted.
pub(super) fn count_of_one_field(cast: &ast::TypeCast) -> Option<String> {
    const FIELDS: [(i32, &str); 6] =
        [(2, "month"), (4, "year"), (8, "day"), (1024, "hour"), (2048, "minute"), (4096, "second")];
    let ty = cast.type_name.as_ref().filter(|ty| ty.array_bounds.is_empty())?;
    let ([fields], ["pg_catalog", "interval"]) = (&ty.typmods[..], &strings(&ty.names).ok()?[..]) else {
        return None;
    };
    let ast::a_const::Val::Sval(count) = unpack!(cast.arg.as_ref()?, AConst).ok()?.val.as_ref()? else {
        return None;
    };
    let (_, unit) =
        FIELDS.iter().find(|field| literal_text(fields).is_ok_and(|mask| mask.parse() == Ok(field.0)))?;
    Some(format!("{} {unit}", count.sval.parse::<i32>().ok()?))
}

/// Its literals count as text, unless it is cast to a composite type.
pub fn record(fields: Vec<Expr>) -> Expr {
    Expr::new(
        Op::Record((1..=fields.len()).map(|number| format!("f{number}").into()).collect()),
        fields,
        Type::RECORD,
    )
}

/// For `*` or `relation.*`, the relation if any.
pub fn star_qualifier(reference: &ast::ColumnRef) -> Result<Option<Option<parser::Name<'_>>>> {
    match reference.fields.split_last() {
        Some((ast::Node { node: Some(Syntax::AStar(_)) }, qualifiers)) => {
            Ok(Some((!qualifiers.is_empty()).then(|| parser::Name::from_nodes(qualifiers)).transpose()?))
        }
        _ => Ok(None),
    }
}

/// Marks an error with a byte offset, which the session turns into a count of characters.
pub fn at(location: i32) -> impl Fn(Error) -> Error {
    move |error| if location < 0 { error } else { error.with_position(location as u32 + 1) }
}
