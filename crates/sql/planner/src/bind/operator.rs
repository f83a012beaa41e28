//! Operators, and the constructs that are defined by them: IN, BETWEEN, ANY and row comparisons.

use parser::{Name, Syntax, ast, malformed, refuse, required, syntax_error, unpack};
use types::{Category, Error, Function, Result, Type, Value, code, common_type};

use super::Binder;
use super::expression::record;
use super::resolve::Edit;
use super::typing::array_of;
use crate::plan::expression::{Comparison, Expr, Op, SubqueryKind};

impl Binder<'_> {
    pub(super) fn operation(&mut self, operation: &ast::AExpr) -> Result<Expr> {
        let name = Name::from_nodes(&operation.name)?.name;
        let bound = self.named_operation(name, operation)?;
        self.note_extension_operator(operation, name, &bound).map(|()| bound)
    }

    fn named_operation(&mut self, name: &str, operation: &ast::AExpr) -> Result<Expr> {
        use ast::AExprKind::*;
        let kind = operation.kind();
        let Some(left) = &operation.lexpr else {
            let operand = self.operand(&operation.rexpr)?;
            return self.operator(name, vec![operand]);
        };
        let right = required(&operation.rexpr)?;
        match kind {
            AexprOp | AexprLike | AexprIlike | AexprSimilar => self.binary(name, left, right),
            AexprDistinct => self.distinct(left, right),
            AexprNotDistinct => Ok(self.distinct(left, right)?.negated()),
            AexprNullif => self.null_if(left, right),
            AexprIn => self.in_list(name, left, &unpack!(right, List)?.items),
            AexprOpAny | AexprOpAll => {
                let (value, array) = (self.expression(left)?, self.expression(right)?);
                self.quantified(name, kind == AexprOpAll, value, array)
            }
            AexprBetween | AexprNotBetween | AexprBetweenSym | AexprNotBetweenSym => {
                let [low, high] = &unpack!(right, List)?.items[..] else { return Err(malformed()) };
                let mut within = |low, high| -> Result<Expr> {
                    Ok(Expr::test(
                        Op::And,
                        vec![self.binary(">=", left, low)?, self.binary("<=", left, high)?],
                    ))
                };
                let test = match kind {
                    AexprBetween | AexprNotBetween => within(low, high)?,
                    _ => Expr::test(Op::Or, vec![within(low, high)?, within(high, low)?]),
                };
                self.spread_if_read_twice(left, Edit::SpreadBetween);
                Ok(if matches!(kind, AexprBetween | AexprBetweenSym) { test } else { test.negated() })
            }
            Undefined => Err(malformed()),
        }
    }

    pub(super) fn operator(&mut self, name: &str, operands: Vec<Expr>) -> Result<Expr> {
        let given = types_of(&operands);
        let function = self.resolve_operator(name, &given)?;
        if function.result == Type::BOOL {
            self.check_alike(&operands)?;
        }
        if let ("-", [Type::JSONB, _]) = (name, &given[..]) {
            let keys =
                if operands[1].op == Op::Coalesce { &operands[1].arguments[..] } else { &operands[1..] };
            keys.iter().for_each(|keys| _ = self.settle_first_subscript(keys));
        }
        let mut op = operator_op(function.clone());
        let mut call = self.apply(function, operands)?;
        for (side, ty) in call.arguments.iter_mut().zip(given) {
            if let (Op::Cast(cast), Type::DATE, Op::Compare(_)) = (&mut side.op, ty, &op)
                && side.ty != Type::DATE
                && let Some(lenient) = cast.for_comparison()
            {
                *cast = lenient.into();
            }
        }
        if Comparison::from_symbol(name).is_some_and(Comparison::orders) {
            call.arguments = self.sort_keys(call.arguments)?;
        } else if let Op::Call(_) = op {
            op = call.op.clone();
        }
        if call.ty == Type::BOOL {
            self.derive_from(&call.arguments)?;
            call.arguments = call.arguments.into_iter().map(Expr::uncollated).collect();
        }
        if let Op::Compare(_) = op {
            self.unmark_sides(&mut call.arguments);
        }
        Ok(self.fold(Expr { op, ..call }))
    }

    fn binary(&mut self, name: &str, left: &ast::Node, right: &ast::Node) -> Result<Expr> {
        self.spend_on_operand()?;
        match (required(&left.node)?, required(&right.node)?) {
            (Syntax::RowExpr(left), Syntax::RowExpr(right)) => {
                let (before, left, right) = (self.operators, self.row(&left.args)?, self.row(&right.args)?);
                self.spend_on_copies(before, 1)?;
                self.compare_rows(name, left, right)
            }
            (Syntax::RowExpr(left), Syntax::SubLink(link))
                if link.sub_link_type() == ast::SubLinkType::ExprSublink =>
            {
                let (left, mut right) = (self.row(&left.args)?, self.row_subquery(link)?);
                let Some(row) = right.first().filter(|it| it.is_volatile()).map(|it| it.arguments[0].clone())
                else {
                    return self.compare_rows(name, left, right);
                };
                right
                    .iter_mut()
                    .for_each(|it| it.arguments[0] = Expr::new(Op::Operand, Vec::new(), Type::RECORD));
                Ok(Expr::test(Op::Let, vec![row, self.compare_rows(name, left, right)?]))
            }
            _ => {
                let operands = vec![self.expression(left)?, self.expression(right)?];
                self.operator(name, operands)
            }
        }
    }

    /// Asks for `edit` if `operand` is a literal that has been read as two types, or a row with such a literal.
    fn spread_if_read_twice(&self, operand: &ast::Node, edit: Edit) {
        let (location, parts) = match &operand.node {
            Some(Syntax::AConst(literal)) => (literal.location, std::slice::from_ref(operand)),
            Some(Syntax::RowExpr(row)) => (row.location, &row.args[..]),
            _ => return,
        };
        if parts.iter().any(|it| unpack!(it, AConst).is_ok_and(|it| self.has_two_readings(it.location))) {
            self.note_edit(location, || edit);
        }
    }

    /// BETWEEN and IN bind an operand more than once, which nesting could make exponential.
    fn spend_on_operand(&mut self) -> Result<()> {
        self.operators += 1;
        self.check_size()
    }

    /// Counts what has been bound since the count was `before` once more for each copy of it.
    fn spend_on_copies(&mut self, before: usize, copies: usize) -> Result<()> {
        self.operators += (self.operators - before + 1) * copies;
        self.check_size()
    }

    /// Each column of a subquery's only row.
    pub(super) fn row_subquery(&mut self, link: &ast::SubLink) -> Result<Vec<Expr>> {
        let (before, query) = (self.operators, self.subselect(link)?);
        let outputs = query.values();
        self.spend_on_copies(before, outputs.len())?;
        let row = self.subquery(SubqueryKind::Scalar, query, record(outputs.clone()), Type::RECORD);
        let field =
            |(place, output): (usize, Expr)| Expr::new(Op::Field(place), vec![row.clone()], output.ty);
        Ok(outputs.into_iter().enumerate().map(field).collect())
    }

    /// Spelled out column by column, so that an index can be used.
    fn compare_rows(&mut self, name: &str, left: Vec<Expr>, right: Vec<Expr>) -> Result<Expr> {
        let comparison = row_comparison(name, left.len(), right.len())?;
        let pairs: Vec<_> = left.into_iter().zip(right).map(|(left, right)| vec![left, right]).collect();
        let (strict, lenient) = match comparison {
            Comparison::Equal | Comparison::NotEqual => {
                let tests = pairs.into_iter().map(|pair| self.operator(name, pair)).collect::<Result<_>>()?;
                return Ok(Expr::test(if comparison == Comparison::Equal { Op::And } else { Op::Or }, tests));
            }
            Comparison::Less | Comparison::LessOrEqual => ("<", "<="),
            Comparison::Greater | Comparison::GreaterOrEqual => (">", ">="),
        };
        let (last, leading) = pairs.split_last().ok_or_else(malformed)?;
        let mut test = self.operator(name, last.clone())?;
        for mut pair in leading.iter().rev().cloned() {
            // The pair is compared twice, so a volatile value is computed beforehand. Only one can be kept at a time.
            let volatile = pair.iter().position(Expr::is_volatile);
            let has_kept =
                || pairs.iter().flatten().any(|it| it.arguments.iter().any(|it| it.op == Op::Operand));
            if let Some(side) = volatile {
                refuse([
                    (
                        pair[1 - side].is_volatile() || has_kept(),
                        "ordering rows that both call volatile functions",
                    ),
                    (
                        self.derive(&pair[side])?.declared().is_some(),
                        "ordering rows by a volatile, collated value",
                    ),
                ])?;
            }
            let kept = volatile.map(|side| {
                let operand = Expr::new(Op::Operand, Vec::new(), pair[side].ty);
                std::mem::replace(&mut pair[side], operand)
            });
            let decided = Expr::test(Op::Or, vec![self.operator(strict, pair.clone())?, test]);
            test = Expr::test(Op::And, vec![self.operator(lenient, pair)?, decided]);
            if let Some(kept) = kept {
                test = Expr::test(Op::Let, vec![kept, test]);
            }
        }
        Ok(test)
    }

    /// Records are compared as they are, so their fields must be of the same types. A literal counts as text.
    fn check_alike(&self, operands: &[Expr]) -> Result<()> {
        let types = |record: &Expr| {
            let settled = |ty| if ty == Type::UNKNOWN { Type::TEXT } else { ty };
            let fields = self.fields(record).ok()?;
            Some(fields.iter().map(|field| settled(field.value.ty)).collect::<Vec<_>>())
        };
        match operands {
            [left, right]
                if left.ty.is_record()
                    && right.ty.is_record()
                    && types(left).zip(types(right)).is_some_and(|(left, right)| left != right) =>
            {
                Err(Error::new(code::DATATYPE_MISMATCH, "cannot compare records with dissimilar columns"))
            }
            _ => self.require_one_shape(operands),
        }
    }

    /// Coerces two values to one representation, as `=` would.
    fn comparable(&mut self, left: Expr, right: Expr) -> Result<Vec<Expr>> {
        let function = Function::operator("=", &[left.ty, right.ty])?;
        let pair = vec![left, right];
        self.check_alike(&pair)?;
        let is_direct = matches!(operator_op(function.clone()), Op::Compare(_));
        let mut pair = self.apply(function, pair)?.arguments;
        if !is_direct {
            self.unify("a comparison", pair.iter_mut().collect())?;
        }
        self.unmark_sides(&mut pair);
        Ok(pair)
    }

    fn distinct(&mut self, left: &ast::Node, right: &ast::Node) -> Result<Expr> {
        let (left, right) = match (required(&left.node)?, required(&right.node)?) {
            (Syntax::RowExpr(left), Syntax::RowExpr(right)) => {
                (self.row(&left.args)?, self.row(&right.args)?)
            }
            _ => (vec![self.expression(left)?], vec![self.expression(right)?]),
        };
        row_comparison("=", left.len(), right.len())?;
        let differs = |(left, right)| Ok(Expr::test(Op::IsDistinct, self.comparable(left, right)?));
        Ok(Expr::test(Op::Or, left.into_iter().zip(right).map(differs).collect::<Result<_>>()?))
    }

    fn null_if(&mut self, left: &ast::Node, right: &ast::Node) -> Result<Expr> {
        let (left, right) = (self.expression(left)?, self.expression(right)?);
        self.casts_to_record |= left.ty.composite_id().is_some();
        let mut pair =
            self.apply(Function::operator("=", &[left.ty, right.ty])?, vec![left, right])?.arguments;
        let operand = Expr::new(Op::Operand, Vec::new(), pair[0].ty);
        let value = std::mem::replace(&mut pair[0], operand.clone());
        let case =
            Expr::new(Op::Case, vec![self.operator("=", pair)?, Expr::null(value.ty), operand], value.ty);
        Ok(Expr { ty: value.ty, op: Op::Let, arguments: vec![value, case] })
    }

    fn in_list(&mut self, name: &str, left: &ast::Node, items: &[ast::Node]) -> Result<Expr> {
        let all = name != "=";
        if items.len() > 1 && !matches!(left.node, Some(Syntax::RowExpr(_))) {
            let (before, value) = (self.operators, self.expression(left)?);
            let (spent, values) = (self.operators - before, self.expressions(items)?);
            let types: Vec<_> = std::iter::once(value.ty).chain(types_of(&values)).collect();
            let is_constant = |item: &Expr| !item.reads(|_| true);
            let constants = values.iter().filter(|item| is_constant(item));
            let joined = Vec::from_iter(std::iter::once(&value).chain(constants).map(|it| it.ty));
            let common =
                common_type("IN", &joined).ok().filter(|ty| ty.element().is_none() && !ty.is_record());
            let common = common.filter(|_| joined.len() > 2 && !super::letter::comes_from_letter(&value));
            let Some(ty) = common.filter(|_| joined.len() == types.len()) else {
                self.spend_on_copies(self.operators - spent, values.len())?;
                if let (Some(Syntax::AConst(literal)), Type::UNKNOWN) = (&left.node, value.ty)
                    && types[1..].iter().any(|&ty| ty != types[1])
                    && types.iter().any(|&ty| self.may_be_read_otherwise(ty))
                {
                    self.note_edit(literal.location, || Edit::SpreadList);
                }
                let common = common.filter(|_| self.rules() != catalog::Rules::OfVersion8);
                // One call of it then serves all the constants, as in PostgreSQL.
                if let Some(ty) = common.filter(|_| value.volatility() == types::Volatility::Volatile) {
                    let (constants, others): (Vec<_>, Vec<_>) = values.into_iter().partition(is_constant);
                    let mut tests = vec![self.among_constants(name, value.clone(), constants, ty)?];
                    for item in others {
                        tests.push(self.operator(name, vec![value.clone(), item])?);
                    }
                    return Ok(Expr::test(if all { Op::And } else { Op::Or }, tests));
                }
                let tests = values.into_iter().map(|item| {
                    // The constants get one type even beside columns.
                    let item = match common.filter(|_| is_constant(&item)) {
                        Some(ty) => self.coerce(item, ty)?,
                        None => item,
                    };
                    self.operator(name, vec![value.clone(), item])
                });
                return Ok(Expr::test(if all { Op::And } else { Op::Or }, tests.collect::<Result<_>>()?));
            };
            return self.among_constants(name, value, values, ty);
        }
        let mut tests = items.iter().map(|item| self.binary(name, left, item)).collect::<Result<Vec<_>>>()?;
        if let Some(Syntax::RowExpr(_)) = &left.node {
            self.spread_if_read_twice(left, Edit::SpreadList);
        }
        Ok(if tests.len() == 1 {
            tests.remove(0)
        } else {
            Expr::test(if all { Op::And } else { Op::Or }, tests)
        })
    }

    fn among_constants(&mut self, name: &str, value: Expr, items: Vec<Expr>, ty: Type) -> Result<Expr> {
        let items = items.into_iter().map(|item| self.coerce(item, ty)).collect::<Result<_>>()?;
        let array = self.fold(Expr::new(Op::Array, items, array_of(ty)?));
        self.quantified(name, name != "=", value, array)
    }

    fn quantified(&mut self, name: &str, all: bool, value: Expr, array: Expr) -> Result<Expr> {
        let element = if array.ty == Type::UNKNOWN { Some(Type::UNKNOWN) } else { array.ty.element() };
        let element = element.ok_or_else(|| {
            Error::new(code::WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side")
        })?;
        let function = predicate(self, name, value.ty, element)?;
        if function.arguments[1].element().is_some() {
            return Err(Error::unsupported("ANY or ALL with an operator on arrays"));
        }
        let value = self.coerce_for(&function, value, function.arguments[0])?;
        self.settle_first_subscript(&array);
        let ty = array_of(function.arguments[1])?;
        // Rows are records as they stand. A cast would not count as immutable, and 0.4.0 makes one.
        let is_relabelled = element.is_record()
            && function.arguments[1] == Type::RECORD
            && self.row_width.is_some()
            && self.rules() != catalog::Rules::OfVersion8;
        let mut array = if is_relabelled { Expr { ty, ..array } } else { self.coerce(array, ty)? };
        super::vector::renumber(&mut array);
        let (test, [value, mut array]) = self.collated_test(function, [value, array])?;
        let mut sorted = false;
        if let (Op::Compare(_), Op::Constant(Value::Array(elements))) = (&test, &mut array.op)
            && !matches!(elements.first(), Some(Value::Array(_)))
        {
            std::sync::Arc::make_mut(elements).sort();
            sorted = true;
        }
        Ok(Expr::test(Op::Quantified { test: Box::new(test), all, sorted }, vec![value, array]))
    }

    /// The test that `function` makes of two sides, and the sides that it must be given, under their collation.
    fn collated_test(&self, mut function: Function, sides: [Expr; 2]) -> Result<(Op, [Expr; 2])> {
        self.choose_letters(&mut function, &sides)?;
        self.require_one_shape(&sides)?;
        let orders = Comparison::from_symbol(function.name).is_some_and(Comparison::orders);
        let collation = if orders { self.ordering_of(&sides)? } else { None };
        let (test, mut sides) =
            (operator_op(function), sides.map(|side| self.fold(side.sort_key(collation))));
        if let Op::Compare(_) = test {
            self.unmark_sides(&mut sides);
        }
        Ok((test, sides))
    }

    pub(super) fn quantified_subquery(&mut self, link: &ast::SubLink) -> Result<Expr> {
        let name = if link.oper_name.is_empty() { "=" } else { Name::from_nodes(&link.oper_name)?.name };
        let left = match &required(&link.testexpr)?.node {
            Some(Syntax::RowExpr(row)) => self.row(&row.args)?,
            _ => vec![self.operand(&link.testexpr)?],
        };
        let query = self.subselect(link)?;
        let (test, value, output) = match (&left[..], &query.values()[..]) {
            ([value], [output]) => {
                let function = predicate(self, name, value.ty, output.ty)?;
                let value = self.coerce_for(&function, value.clone(), function.arguments[0])?;
                let output = self.coerce(output.clone(), function.arguments[1])?;
                let (test, [value, output]) = self.collated_test(function, [value, output])?;
                (test, value, output)
            }
            (values, outputs) => {
                let comparison = row_comparison(name, values.len(), outputs.len())?;
                let (mut left, mut right) = (Vec::new(), Vec::new());
                for (value, output) in values.iter().zip(outputs) {
                    let mut pair = self.comparable(value.clone(), output.clone())?;
                    if comparison.orders() {
                        pair = self.sort_keys(pair)?;
                    }
                    right.extend(pair.pop());
                    left.extend(pair.pop());
                }
                (Op::CompareRows(comparison), record(left), record(right))
            }
        };
        let ty = array_of(output.ty)?;
        let set = self.subquery(SubqueryKind::Set, query, output, ty);
        let all = link.sub_link_type() == ast::SubLinkType::AllSublink;
        let bound = Expr::test(Op::Quantified { test: Box::new(test), all, sorted: true }, vec![value, set]);
        self.note_extension_quantifier(link, name, &bound);
        Ok(bound)
    }
}

pub fn types_of(values: &[Expr]) -> Vec<Type> {
    values.iter().map(|value| value.ty).collect()
}

fn predicate(binder: &Binder, name: &str, left: Type, right: Type) -> Result<Function> {
    let function = binder.resolve_operator(name, &[left, right])?;
    if function.result != Type::BOOL {
        return Err(Error::new(code::WRONG_OBJECT_TYPE, "op ANY/ALL requires operator to yield boolean"));
    }
    Ok(function)
}

/// A comparison of like values needs no function, and is something that the optimizer understands.
fn operator_op(function: Function) -> Op {
    let is_text = |ty: Type| ty.category() == Category::String && ty != Type::BPCHAR;
    let alike = |left: Type, right: Type| {
        // Two queries that differ only in their weights are equal, although their bytes are not.
        left == right && left != Type::TSQUERY
            || [Type::is_integer, Type::is_float, is_text].iter().any(|kind| kind(left) && kind(right))
    };
    match (Comparison::from_symbol(function.name), &function.arguments[..]) {
        (Some(comparison), &[left, right]) if alike(left, right) => Op::Compare(comparison),
        _ => Op::Call(function.into()),
    }
}

fn row_comparison(name: &str, left: usize, right: usize) -> Result<Comparison> {
    if left != right {
        return Err(syntax_error("unequal number of entries in row expressions"));
    }
    if left == 0 || left > 1000 {
        return Err(Error::unsupported("comparing rows of this length"));
    }
    Comparison::from_symbol(name).ok_or_else(|| Error::unsupported(format_args!("operator {name} on rows")))
}
