//! A record of what one transaction waited for, and when each wait ended.

use protocol::{TableId, limits};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt::Arguments;
use std::rc::Rc;

/// Later events are left out, until the earlier ones have been taken.
const MOST_EVENTS: usize = limits::SHORT_QUEUE;

/// A handle to which a transaction adds its events. The default one records nothing, and costs next to nothing.
#[derive(Clone, Default)]
pub struct Trace(Option<Rc<Recorder>>);

struct Recorder {
    clock: Box<dyn Fn() -> i64>,
    events: RefCell<Vec<TraceEvent>>,
    /// At most one for each object of the catalog.
    tables: RefCell<BTreeSet<TableId>>,
}

/// One line of a trace.
pub struct TraceEvent {
    /// By the clock that the trace was given.
    pub time: i64,
    /// In words for an operator.
    pub what: String,
}

impl Trace {
    /// It needs a clock of its own, since a gateway's node knows only the time of its last turn.
    pub fn recording(clock: impl Fn() -> i64 + 'static) -> Trace {
        let (events, tables) = Default::default();
        Trace(Some(Rc::new(Recorder { clock: Box::new(clock), events, tables })))
    }

    pub fn is_recording(&self) -> bool {
        self.0.is_some()
    }

    #[inline]
    pub fn note(&self, what: Arguments<'_>) {
        if let Some(recorder) = self.0.as_ref().filter(|it| it.events.borrow().len() < MOST_EVENTS) {
            recorder
                .events
                .borrow_mut()
                .push(TraceEvent { time: (recorder.clock)(), what: what.to_string() });
        }
    }

    #[inline]
    pub(crate) fn note_table(&self, table: TableId) {
        self.0.iter().for_each(|recorder| _ = recorder.tables.borrow_mut().insert(table));
    }

    /// Those of whose rows the events may tell. A later statement's events tell of what earlier ones have read, so they
    /// are forgotten only once the transaction `has_ended`.
    pub fn tables(&self, has_ended: bool) -> BTreeSet<TableId> {
        let tables = self.0.as_ref().map(|recorder| &recorder.tables);
        tables.map(|it| if has_ended { it.take() } else { it.borrow().clone() }).unwrap_or_default()
    }

    /// The events since the last call, oldest first.
    pub fn take(&self) -> Vec<TraceEvent> {
        self.0.as_ref().map_or_else(Vec::new, |recorder| recorder.events.take())
    }
}
