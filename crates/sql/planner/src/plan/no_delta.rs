//! Why an update takes its row's lock, where a [delta](super::Counter) would have let others pass.

/// Each says what is in the way, and what to change. None names a value, so anybody may be shown it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoDelta {
    NoSum,
    OtherAssignment,
    InKey,
    Observed,
    Condition,
    Stamp,
    RowTrigger,
    Routine,
    Effect,
    Draw,
    OtherPart,
    Level,
    /// The statement has deltas, and this is the plan for when they will not do.
    Fallback,
}

impl NoDelta {
    pub fn advice(self) -> &'static str {
        match self {
            NoDelta::NoSum => {
                "it sets a value. Write a counter's change as n = n - x, where x calls nothing volatile and no subquery"
            }
            NoDelta::OtherAssignment => {
                "it also sets a column that is no counter and no time. Move that column to another table"
            }
            NoDelta::InKey => {
                "a column that it sets is in an index, a foreign key, a partition's key or a generated column. Take it out of those"
            }
            NoDelta::Observed => {
                "RETURNING, a policy or a view's check reads a column that it sets. Leave that column out"
            }
            NoDelta::Condition => {
                "a condition or a CHECK does more than compare the counter with a bound. Write it as n >= x"
            }
            NoDelta::Stamp => {
                "a time that it sets is tested, or is computed from the counter. Set it to now() or a parameter"
            }
            NoDelta::RowTrigger => {
                "it fires a trigger that is shown its row. Limit the trigger with UPDATE OF, or do its work in the statement"
            }
            NoDelta::Routine => {
                "its statement calls a volatile routine or fires a BEFORE trigger. Update the counter in a statement of its own"
            }
            NoDelta::Effect => {
                "its statement notifies, takes an advisory lock or sets a sequence. Do that in a statement of its own"
            }
            NoDelta::Draw => {
                "a sequence is used after it. Update the counter last, or give the sequence a CACHE above 1"
            }
            NoDelta::OtherPart => {
                "another part of its statement reads the counter or needs its row. Split the statement"
            }
            NoDelta::Level => {
                "PostgreSQL's READ COMMITTED allows one only in a lone statement with one write. Use REPEATABLE READ"
            }
            NoDelta::Fallback => {
                "the counter was NULL or at its bound, or its transaction kept losing. Read less in that transaction"
            }
        }
    }
}
