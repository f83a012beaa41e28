//! What a plan knows of the functions and procedures that users have written.

use std::rc::Rc;

use catalog::Routine;

use super::{Layout, OutputColumn};

/// The routine of a call. The call's arguments are those of [`Routine::passed`], with defaults filled in.
#[derive(Debug, PartialEq)]
pub struct Callee {
    pub routine: Rc<Routine>,
    /// The fields of its result, if that is a record of a known shape.
    pub columns: Option<Rc<[OutputColumn]>>,
    /// That of the arguments, which the routine's parameters and variables take. `None` is the database's.
    pub collation: Option<types::Collation>,
}

/// How other statements may come to run in the middle of a statement.
#[derive(Debug, Default)]
pub struct Nesting {
    /// It calls a volatile routine, which may do anything.
    pub calls_volatile: bool,
    /// It calls a routine that is not volatile, which may read any table as the statement sees it.
    pub calls_stable: bool,
    /// So is the function of one of its triggers, which then does not see the statement's changes.
    pub fires_stable: bool,
    /// It has an [effect](super::expression::Effect) of its own, such as `nextval`.
    pub has_effects: bool,
    /// It names a column by which `pg_locks` tells of open writers, and so may rely on there being no others.
    pub asks_for_writers: bool,
    /// A volatile routine or a BEFORE trigger may write while the statement is still reading. Or a stable routine may
    /// call a volatile one, which sees what the statement has written.
    pub is_interleaved: bool,
    /// Such a routine may decide which rows are changed, so each is changed before the next is judged.
    pub changes_row_by_row: bool,
    /// The tables whose rows it finds in order to lock or change them, each with the first slot of its scan.
    pub targets: Vec<(catalog::Oid, usize)>,
    /// It has a locking clause, which leaves out the rows that the statement has changed by then.
    pub locks_pass_over_changes: bool,
    /// [`super::Program::writes`] is set only on account of its routines or its notifications.
    pub only_routines_write: bool,
    /// It changes or locks rows itself.
    pub is_refused_if_read_only: bool,
    /// The tables that it uses. Neither its routines nor, while it is paused, anybody else must redefine them.
    pub tables: Vec<Rc<Layout>>,
    /// The views through which it may write or lock rows. A change of one must meet it, as that of a table does.
    pub guarded_views: Vec<catalog::Oid>,
    /// All that it reads. Their definitions count among the transaction's reads, as those of tables do.
    pub views: Vec<catalog::Oid>,
    /// The tables and views that its names stand for, in the order of binding. A partition counts only if it is named.
    pub named_relations: Vec<catalog::Oid>,
    /// The set-returning functions whose queries are a part of its plan. Their definitions count as if it called them.
    pub inlined_routines: Vec<catalog::Oid>,
}

impl Nesting {
    /// Whether it or a stable function of its own reads a table.
    pub fn reads(&self) -> bool {
        !self.tables.is_empty() || self.calls_stable
    }

    /// Whether its routines may write what it has yet to read.
    pub fn may_be_overtaken(&self) -> bool {
        self.is_interleaved && self.reads() || self.fires_stable
    }
}
