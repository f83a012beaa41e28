//! Expressions whose names and types have been resolved.
//!
//! Invariant: an expression reads no slot that is not among its descendants. A subquery lists the
//! outer slots that it uses as its arguments, so nothing has to look inside its plan.

mod evaluate;
mod lists;

use std::cmp::Ordering;
use std::rc::Rc;

use types::{Cast, Collation, Error, Function, Text, Type, Value, Volatility, code};

pub use self::evaluate::{Answers, Inputs, Notes, Suspended, require_alike};
pub(crate) use self::lists::SHORTEST_SORTED;
use crate::plan::{Callee, Plan};

/// A place in the one frame of values that all operators of a statement share.
pub type Slot = usize;

#[derive(Debug)]
pub struct Expr {
    pub op: Op,
    pub arguments: Vec<Expr>,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Op {
    Constant(Value),
    Parameter(usize),
    Slot(Slot),
    Call(Rc<Function>),
    Cast(Rc<Cast>),
    /// See [`Cast::bound_on_input`]. Only the optimizer makes these, for the bounds of a scan.
    BoundOnInput {
        cast: Rc<Cast>,
        is_upper: bool,
    },
    /// Of two values that have one representation.
    Compare(Comparison),
    /// Of two records, field by field, where a NULL field may make the answer NULL.
    CompareRows(Comparison),
    And,
    Or,
    Not,
    IsNull,
    /// Whether every field of a record is NULL (true) or none is (false).
    FieldsAreNull(bool),
    IsDistinct,
    /// Conditions and results in turn, then the result for when none holds.
    Case,
    Coalesce,
    /// GREATEST or LEAST.
    Extreme(Ordering),
    /// Evaluates its second argument with the first as [`Op::Operand`].
    Let,
    Operand,
    Array,
    Record(Rc<[Text]>),
    /// Of a record, or of each in an array.
    Field(usize),
    Subscript,
    /// The array, then a lower and an upper bound for each dimension.
    Slice,
    /// `value test ANY (array)`, or ALL. A `sorted` array has one dimension and may be bisected.
    Quantified {
        test: Box<Op>,
        all: bool,
        sorted: bool,
    },
    Subquery(Box<Subquery>),
    /// Its argument, which each run of the statement computes once and remembers by this number. Only the optimizer makes these.
    Once(usize),
    Effect(Effect),
    /// A call of a user's function or procedure.
    Routine(Rc<Callee>),
    /// A call of a user's function that is one immutable expression, and so needs no running statement.
    Inline(Rc<Inline>),
    /// Its first argument. If that fails, the one after it for the first of these handlers that has a condition which matches.
    Catch(Rc<[Vec<parser::plpgsql::Condition>]>),
    /// Its argument, whose failure passes the [`Op::Catch`] of the same body.
    Uncaught,
    /// Its argument, which must satisfy the constraints of a domain.
    Domain(Rc<DomainTest>),
    /// Its argument. It only tells the binder of a COLLATE clause, where `None` is the database's collation.
    Collate(Option<Collation>),
    /// See [`Collation::sort_key`]. C needs none, and stands for the value [without the marks of text queries](Value::unmarked).
    SortKey(Collation),
    /// GREATEST or LEAST, under a collation that orders, or without those marks.
    CollatedExtreme {
        wanted: Ordering,
        collation: Collation,
        ignores_marks: bool,
    },
    /// Stands for an expression of a table that can no longer be bound, so that the table can still be read and
    /// altered. Its arguments are the columns that the expression names.
    Broken(Error),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

/// A user's function whose body has been bound as one expression.
#[derive(Debug, PartialEq)]
pub struct Inline {
    pub routine: Rc<catalog::Routine>,
    /// Slot `n` is argument `n`.
    pub body: Expr,
    /// The body's value has the domain of the routine's result already.
    pub is_in_domain: bool,
    /// The search path that the routine sets, if any step of the body could tell.
    pub search_path: Option<String>,
}

/// The constraints of a domain, with those of the domains that it is based on.
#[derive(Debug, PartialEq)]
pub struct DomainTest {
    pub oid: catalog::Oid,
    pub name: String,
    pub not_null: bool,
    /// Each with its name. The value is in slot 0.
    pub checks: Vec<(String, Expr)>,
}

/// The error for a value that breaks a check of a domain, or else its NOT NULL.
pub fn domain_violation(domain: &str, check: Option<&str>) -> Error {
    match check {
        Some(check) => {
            let message = format!("value for domain {domain} violates check constraint \"{check}\"");
            Error::new(code::CHECK_VIOLATION, message).with_constraint(check)
        }
        None => Error::new(code::NOT_NULL_VIOLATION, format!("domain {domain} does not allow null values")),
    }
}
/// The functions that need the transaction, the session or a round trip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// As the default of an identity column, it has the oid of that table as a second argument.
    NextValue,
    CurrentValue,
    /// The last value that any session has drawn.
    LastDrawn,
    LastValue,
    SetValue,
    SequenceState,
    ExportSnapshot,
    TransactionId,
    TransactionStatus,
    Sleep,
    CancelBackend,
    TerminateBackend,
    BlockingPids,
    ResetStatements,
    Size(SizeOf),
    /// Whether any of some sessions blocks another, which PostgreSQL's isolation tester asks.
    IsBlockedBy,
    Advisory(AdvisoryRequest),
    CurrentLsn,
    CreateSlot,
    AdvanceSlot,
    DropSlot,
    Notify,
    QueueUsage,
    CheckSchema,
    ReleasePasses,
    /// The hidden key of a table that has no primary key.
    RowId,
}

impl Effect {
    /// The fields of the record that it returns, if it does.
    pub fn columns(self) -> &'static [(&'static str, Type)] {
        match self {
            Effect::CreateSlot => &[("slot_name", Type::NAME), ("lsn", Type::PG_LSN)],
            Effect::AdvanceSlot => &[("slot_name", Type::NAME), ("end_lsn", Type::PG_LSN)],
            _ => &[],
        }
    }
}

/// What `pg_relation_size` or one of its relatives measures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SizeOf {
    Relation,
    Indexes,
    RelationAndIndexes,
    Database,
    Tablespace,
    /// Not its bytes, but an estimate of how many rows it has.
    Rows,
}

/// What a call of one of the advisory lock functions asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdvisoryRequest {
    Lock {
        for_session: bool,
        waits: bool,
    },
    /// A transaction's lock that others may hold too.
    Share {
        waits: bool,
    },
    Unlock,
    UnlockAll,
}

#[derive(Clone, Debug)]
pub struct Subquery {
    /// Copies share an id, and so share the answer that an execution remembers.
    pub id: usize,
    pub kind: SubqueryKind,
    pub plan: Plan,
    pub output: Expr,
    pub volatile: bool,
    /// Although it is volatile, its answer holds until one of its arguments changes.
    pub keeps_answer: bool,
    /// It is run once for each list of arguments, for as long as the last of them keeps its value.
    pub keeps_all_answers: bool,
    /// It is part of a policy, or of the conditions of a security barrier that is written through.
    pub is_in_policy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubqueryKind {
    Scalar,
    Exists,
    Array,
    /// An array that is sorted and has no duplicates.
    Set,
}

impl Clone for Expr {
    fn clone(&self) -> Expr {
        governor::work(1);
        Expr { op: self.op.clone(), arguments: self.arguments.clone(), ty: self.ty }
    }
}

impl PartialEq for Expr {
    fn eq(&self, other: &Expr) -> bool {
        self.ty == other.ty && self.is_same(other)
    }
}

impl PartialEq for Subquery {
    fn eq(&self, other: &Subquery) -> bool {
        self.id == other.id
    }
}

impl Comparison {
    const SYMBOLS: [(Comparison, &str); 6] = [
        (Comparison::Equal, "="),
        (Comparison::NotEqual, "<>"),
        (Comparison::Less, "<"),
        (Comparison::LessOrEqual, "<="),
        (Comparison::Greater, ">"),
        (Comparison::GreaterOrEqual, ">="),
    ];

    pub(crate) fn from_symbol(symbol: &str) -> Option<Comparison> {
        Self::SYMBOLS.iter().find(|entry| entry.1 == symbol).map(|entry| entry.0)
    }

    pub fn symbol(self) -> &'static str {
        Self::SYMBOLS[self as usize].1
    }

    #[inline]
    pub fn holds(self, ordering: Ordering) -> bool {
        match self {
            Comparison::Equal => ordering.is_eq(),
            Comparison::NotEqual => ordering.is_ne(),
            Comparison::Less => ordering.is_lt(),
            Comparison::LessOrEqual => ordering.is_le(),
            Comparison::Greater => ordering.is_gt(),
            Comparison::GreaterOrEqual => ordering.is_ge(),
        }
    }

    /// The same comparison with its operands swapped.
    pub(crate) fn mirrored(self) -> Comparison {
        match self {
            Comparison::Less => Comparison::Greater,
            Comparison::LessOrEqual => Comparison::GreaterOrEqual,
            Comparison::Greater => Comparison::Less,
            Comparison::GreaterOrEqual => Comparison::LessOrEqual,
            symmetric => symmetric,
        }
    }

    /// The comparison that is true wherever this is false.
    pub(crate) fn negated(self) -> Comparison {
        match self {
            Comparison::Equal => Comparison::NotEqual,
            Comparison::NotEqual => Comparison::Equal,
            Comparison::Less => Comparison::GreaterOrEqual,
            Comparison::LessOrEqual => Comparison::Greater,
            Comparison::Greater => Comparison::LessOrEqual,
            Comparison::GreaterOrEqual => Comparison::Less,
        }
    }

    /// Whether it asks which value comes first, and not only whether they are equal.
    pub(crate) fn orders(self) -> bool {
        !matches!(self, Comparison::Equal | Comparison::NotEqual)
    }
    pub fn is_strict(self) -> bool {
        matches!(self, Comparison::Less | Comparison::Greater)
    }
}

impl Expr {
    pub fn new(op: Op, arguments: Vec<Expr>, ty: Type) -> Expr {
        Expr { op, arguments, ty }
    }

    pub fn constant(value: impl Into<Value>, ty: Type) -> Expr {
        Expr::new(Op::Constant(value.into()), Vec::new(), ty)
    }

    pub fn null(ty: Type) -> Expr {
        Expr::constant(Value::Null, ty)
    }

    pub fn slot(slot: Slot, ty: Type) -> Expr {
        Expr::new(Op::Slot(slot), Vec::new(), ty)
    }

    pub fn test(op: Op, arguments: Vec<Expr>) -> Expr {
        Expr::new(op, arguments, Type::BOOL)
    }

    pub(crate) fn negated(self) -> Expr {
        Expr::test(Op::Not, vec![self])
    }

    /// Without the COLLATE clauses around it, and the casts that change no value. They would hide a column from
    /// the optimizer.
    pub(crate) fn uncollated(mut self) -> Expr {
        while matches!(self.op, Op::Collate(_)) || self.is_noop_cast() {
            self = Expr { ty: self.ty, ..self.arguments.remove(0) };
        }
        self
    }

    /// Whether a value that is written to `column` is in its domain already.
    pub fn has_domain_of(&self, column: &catalog::Column) -> bool {
        matches!(&self.op, Op::Domain(test) if Some(test.oid) == column.domain)
    }

    /// Without the casts around it that change no value. They only drop a modifier or a domain.
    pub(crate) fn without_noop_casts(mut self) -> Expr {
        while self.is_noop_cast() {
            self = Expr { ty: self.ty, ..self.arguments.remove(0) };
        }
        self
    }

    pub(crate) fn is_noop_cast(&self) -> bool {
        matches!(&self.op, Op::Cast(cast) if cast.is_noop())
    }

    /// Its sort key, if there is a collation that orders.
    pub(crate) fn sort_key(self, collation: Option<Collation>) -> Expr {
        let (ty, value) = (self.ty, self.uncollated());
        match collation {
            Some(collation) => Expr::new(Op::SortKey(collation), vec![value], ty),
            None => value,
        }
    }

    /// Whether it is the sort key of `value` under a collation, or without one `value` itself.
    pub(crate) fn is_sort_key_of(&self, value: &Expr, collation: Option<Collation>) -> bool {
        match collation {
            Some(collation) => self.op == Op::SortKey(collation) && self.arguments[0].is_same(value),
            None => self.is_same(value),
        }
    }
    pub fn as_slot(&self) -> Option<Slot> {
        if let Op::Slot(slot) = self.op { Some(slot) } else { None }
    }

    pub fn as_constant(&self) -> Option<&Value> {
        if let Op::Constant(value) = &self.op { Some(value) } else { None }
    }

    /// Equality that overlooks a cast which changes nothing.
    pub fn is_same(&self, other: &Expr) -> bool {
        governor::work(1);
        match (&self.op, &other.op) {
            (Op::Constant(own), Op::Constant(other)) => own.is_identical(other),
            (own, theirs) => own == theirs && self.arguments == other.arguments,
        }
    }

    /// Whether `test` holds for this expression or any within it.
    pub fn any(&self, test: &mut impl FnMut(&Expr) -> bool) -> bool {
        governor::work(1);
        test(self) || self.arguments.iter().any(|argument| argument.any(test))
    }

    /// The same, and for the bodies of its inlined functions and the checks of its domains. Those have slots of their own.
    pub fn any_within(&self, test: &mut dyn FnMut(&Expr) -> bool) -> bool {
        self.any(&mut |part| {
            test(part)
                || match &part.op {
                    Op::Inline(inline) => inline.body.any_within(test),
                    Op::Domain(domain) => domain.checks.iter().any(|check| check.1.any_within(test)),
                    _ => false,
                }
        })
    }

    pub fn reads(&self, mut test: impl FnMut(Slot) -> bool) -> bool {
        self.any(&mut |expr| expr.as_slot().is_some_and(&mut test))
    }

    pub fn add_slots_to(&self, slots: &mut impl Extend<Slot>) {
        governor::work(1);
        slots.extend(self.as_slot());
        self.arguments.iter().for_each(|argument| argument.add_slots_to(slots));
    }

    /// Visits children before their parent.
    pub fn rewrite(&mut self, change: &mut impl FnMut(&mut Expr)) {
        governor::work(1);
        self.arguments.iter_mut().for_each(|argument| argument.rewrite(change));
        change(self);
    }

    /// Moves an expression over a table's columns to where a statement keeps that table's row.
    pub(crate) fn shifted(&self, first: Slot) -> Expr {
        self.moved(|slot| slot + first)
    }

    /// A copy that reads other slots. No subquery in it may read those that change.
    pub(crate) fn moved(&self, new_slot: impl Fn(Slot) -> Slot) -> Expr {
        let mut moved = self.clone();
        moved.rewrite(&mut |expr| {
            if let Op::Slot(slot) = &mut expr.op {
                *slot = new_slot(*slot);
            }
        });
        moved
    }

    pub fn volatility(&self) -> Volatility {
        governor::work(1);
        self.arguments.iter().map(Expr::volatility).fold(self.op.volatility(), Volatility::max)
    }

    pub fn is_volatile(&self) -> bool {
        self.volatility() == Volatility::Volatile
    }

    /// Whether evaluating it may have to wait.
    pub fn waits(&self) -> bool {
        self.any(&mut |expr| matches!(expr.op, Op::Subquery(_) | Op::Effect(_) | Op::Routine(_)))
    }

    /// Whether it calls `nextval`, and waits for nothing else.
    pub fn only_draws_numbers(&self) -> bool {
        let draws = |expr: &Expr| matches!(expr.op, Op::Effect(Effect::NextValue));
        let waits = |expr: &Expr| matches!(expr.op, Op::Subquery(_) | Op::Effect(_) | Op::Routine(_));
        self.any(&mut |expr| draws(expr)) && !self.any(&mut |expr| waits(expr) && !draws(expr))
    }

    /// The left side of an `IN` whose subquery does not depend on the row.
    pub fn sought_in_subquery(&self) -> Option<&Expr> {
        let (Op::Quantified { test, all: false, .. }, [value, set]) = (&self.op, &self.arguments[..]) else {
            return None;
        };
        let is_equality =
            matches!(**test, Op::Compare(Comparison::Equal) | Op::CompareRows(Comparison::Equal));
        let is_set = matches!(&set.op, Op::Subquery(subquery) if subquery.kind == SubqueryKind::Set);
        (is_equality && is_set && set.arguments.is_empty() && !value.is_volatile()).then_some(value)
    }

    /// The same, if PostgreSQL makes a join of that `IN`. It does not in a policy, or for a list of `VALUES`.
    pub fn joined_to_subquery(&self) -> Option<&Expr> {
        let value = self.sought_in_subquery()?;
        let Op::Subquery(set) = &self.arguments[1].op else { return None };
        let is_list = matches!(set.plan.node, super::Node::Values { .. });
        (!set.is_in_policy && !is_list).then_some(value)
    }

    pub fn has_subquery(&self) -> bool {
        self.any(&mut |expr| matches!(expr.op, Op::Subquery(_)))
    }

    pub(crate) fn into_conjuncts(self) -> Vec<Expr> {
        match self.op {
            Op::And => self.arguments.into_iter().flat_map(Expr::into_conjuncts).collect(),
            Op::Constant(Value::Bool(true)) => Vec::new(),
            _ => vec![self],
        }
    }

    /// A comparison, read with a side that satisfies `is_subject` on the left.
    pub fn as_comparison(&self, is_subject: impl Fn(&Expr) -> bool) -> Option<(&Expr, Comparison, &Expr)> {
        match (&self.op, &self.arguments[..]) {
            (Op::Compare(comparison), [left, right]) if is_subject(left) => Some((left, *comparison, right)),
            (Op::Compare(comparison), [left, right]) if is_subject(right) => {
                Some((right, comparison.mirrored(), left))
            }
            _ => None,
        }
    }
}

impl Op {
    pub fn volatility(&self) -> Volatility {
        match self {
            Op::Call(function) => function.volatility,
            Op::Cast(cast) | Op::BoundOnInput { cast, .. } => cast.volatility(),
            Op::Quantified { test, .. } => test.volatility(),
            Op::Subquery(subquery) if subquery.volatile => Volatility::Volatile,
            Op::Subquery(_) | Op::Parameter(_) => Volatility::Stable,
            Op::Effect(Effect::Size(SizeOf::Rows)) => Volatility::Stable,
            Op::Effect(_) => Volatility::Volatile,
            // Even an immutable one needs a running statement, so it cannot be folded.
            Op::Routine(callee) => callee.routine.volatility.max(Volatility::Stable),
            _ => Volatility::Immutable,
        }
    }
}
