//! The changes that an object's users cannot notice, and which therefore neither fail them nor wait for them.
//!
//! Invariant: a writer that goes by the old definition does all that the new one asks of it.
//!
//! Each test copies the harmless differences into the old definition, and then compares the whole. So a field that is
//! not named here counts as noticed.

use catalog::{Column, Object, Routine, Sequence, Table, UserType, Validity, View};

/// Which changes may pass unnoticed.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Sparing {
    /// Only a view's comments. Gateways before cluster version 10 would overwrite any other such change.
    #[default]
    Views,
    /// All comments, storage parameters and the names of indexes.
    Labels,
    /// Also that the old rows have been found to satisfy a constraint, or have all been given their entries.
    /// Every writer must be upholding that constraint or index already. And that a check has been given up before then.
    Findings,
}

impl Sparing {
    pub(super) fn covers(self, old: &Object, new: &Object) -> bool {
        match (old, new) {
            (Object::View(old), Object::View(new)) => {
                let columns = with_comments_of(&old.columns, &new.columns);
                View { columns, comment: new.comment.clone(), ..View::clone(old) } == **new
            }
            _ if self == Sparing::Views => false,
            (Object::Table(old), Object::Table(new)) => self.covers_table(old, new),
            (Object::Sequence(old), Object::Sequence(new)) => {
                Sequence { comment: new.comment.clone(), ..Sequence::clone(old) } == **new
            }
            (Object::Routine(old), Object::Routine(new)) => {
                Routine { comment: new.comment.clone(), ..Routine::clone(old) } == **new
            }
            (Object::Type(old), Object::Type(new)) => {
                UserType { comment: new.comment.clone(), ..UserType::clone(old) } == **new
            }
            _ => false,
        }
    }

    fn covers_table(self, old: &Table, new: &Table) -> bool {
        let mut table = old.clone();
        copy_labels(new, &mut table);
        if self == Sparing::Findings {
            copy_findings(new, &mut table);
        }
        // A successor has been made from the whole of the old definition.
        old.successor.is_none() && table == *new
    }
}

fn with_comments_of(columns: &[Column], commented: &[Column]) -> Vec<Column> {
    let comment = |place: usize| commented.get(place)?.comment.clone();
    columns.iter().enumerate().map(|(place, it)| Column { comment: comment(place), ..it.clone() }).collect()
}

fn copy_labels(from: &Table, to: &mut Table) {
    to.columns = with_comments_of(&to.columns, &from.columns);
    to.comment.clone_from(&from.comment);
    to.constraint_comments.clone_from(&from.constraint_comments);
    to.options.parameters.clone_from(&from.options.parameters);
    for (trigger, new) in to.triggers.iter_mut().zip(&from.triggers) {
        trigger.comment.clone_from(&new.comment);
    }
    for (policy, new) in to.row_security.policies.iter_mut().zip(&from.row_security.policies) {
        policy.comment.clone_from(&new.comment);
    }
    for (index, new) in to.indexes.iter_mut().zip(&from.indexes) {
        index.name.clone_from(&new.name);
        index.comment.clone_from(&new.comment);
        index.options.is_clustered = new.options.is_clustered;
    }
}

fn copy_findings(from: &Table, to: &mut Table) {
    // While a unique index is being filled, the writer of a row leaves its key unlocked if it has no entry yet.
    let plain = to.indexes.iter_mut().zip(&from.indexes).filter(|it| it.0.kind == catalog::IndexKind::Plain);
    plain.for_each(|(index, new)| index.ready |= new.ready);
    to.checks.retain(|check| !check.is_tentative || from.checks.iter().any(|it| it.oid == check.oid));
    // Values of a domain are copied to other tables without a test, once its check is validated.
    for (check, new) in to.checks.iter_mut().zip(&from.checks).filter(|it| it.0.from_domain.is_none()) {
        if new.validated {
            (check.validated, check.is_tentative) = (true, false);
        }
    }
    let keys = to.foreign_keys.iter_mut().zip(&from.foreign_keys);
    keys.filter(|it| it.1.validity == Validity::Valid).for_each(|it| it.0.validity = Validity::Valid);
}
