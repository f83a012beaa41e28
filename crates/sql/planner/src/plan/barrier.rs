//! Keeps a statement's own conditions from the rows that a policy or a barrier view hides.
//!
//! A condition can tell of a row by failing, or by calling a routine. Invariant: only one that is
//! [leakproof](Expr::is_leakproof) is tested before the conditions that hide rows. See journal/row-security.md.

use std::borrow::Cow;

use types::{Type, Value};

use super::expression::{Expr, Op};
use super::{Limit, Node, Plan, Scan};

impl Expr {
    /// Whether no part of it can fail or have an effect. Even one that reads no column could tell that a row has got so far.
    pub(crate) fn is_leakproof(&self) -> bool {
        !self.any(&mut |part| {
            // A record may be nested too deeply, or have fields that cannot be compared with another's.
            let has_no_record = !part.arguments.iter().any(|it| it.ty.element_or_self().is_record());
            let is_safe = match &part.op {
                Op::Constant(_) | Op::Parameter(_) | Op::Array => {
                    part.arguments.iter().all(|it| it.ty.element().is_none())
                }
                Op::Slot(_) | Op::And | Op::Or | Op::Not | Op::IsNull | Op::Coalesce | Op::Collate(_) => true,
                // Its rows are constructed, and so are judged by the next line.
                Op::CompareRows(_) => {
                    part.arguments.iter().all(|it| matches!(it.op, Op::Record(_) | Op::Constant(_)))
                }
                Op::Record(_) | Op::Compare(_) | Op::IsDistinct => has_no_record,
                Op::Quantified { test, .. } => has_no_record && matches!(**test, Op::Compare(_)),
                _ => part.is_noop_cast(),
            };
            !is_safe
        })
    }
}

impl Scan {
    /// Adds conditions that are to be tested after those that it has, and before any others that could leak.
    pub(crate) fn hide_unless(&mut self, conjuncts: Vec<Expr>) {
        self.hides_rows |= !conjuncts.is_empty();
        self.policy.extend(conjuncts);
    }

    /// All that is known of the rows that pass `conjuncts`, for choosing an index.
    pub(crate) fn with_policy<'a>(&self, conjuncts: &'a [Expr]) -> Cow<'a, [Expr]> {
        if self.policy.is_empty() { conjuncts.into() } else { [&self.policy, conjuncts].concat().into() }
    }
}

impl Plan {
    /// The same rows, kept from the conditions of outer queries.
    pub(crate) fn behind_barrier(mut self) -> Plan {
        self.mark_scans_as_behind_barrier();
        let mut below = &mut self;
        while let Node::Project(_) | Node::Sort { .. } = below.node {
            below = &mut below.inputs[0];
        }
        // A scan keeps the order itself, and so still serves lookups and short statements.
        match (&mut below.node, &mut below.inputs[..]) {
            (Node::Scan(_), _) => {}
            (Node::Filter(conjuncts), [Plan { node: Node::Scan(scan), .. }]) => {
                scan.hide_unless(std::mem::take(conjuncts));
                *below = below.inputs.remove(0);
            }
            _ => {
                return self.then(Node::Limit(Limit {
                    count: Expr::null(Type::INT8),
                    offset: Expr::null(Type::INT8),
                }));
            }
        }
        self
    }

    fn mark_scans_as_behind_barrier(&mut self) {
        if let Node::Scan(scan) = &mut self.node {
            scan.is_behind_barrier = true;
        }
        self.inputs.iter_mut().for_each(Plan::mark_scans_as_behind_barrier);
    }
}

impl Limit {
    /// One that limits nothing only keeps conditions above it, but for those that are leakproof.
    pub fn is_barrier(&self) -> bool {
        [&self.count, &self.offset].iter().all(|it| it.as_constant() == Some(&Value::Null))
    }
}
