//! What storage makes of a row for a reader is never much larger than the row.

use protocol::reduce::{Fold, Goal, Measure, Reducer, Reduction};
use protocol::row::{self, Cell, Columns};
use protocol::term::{Form, Term};

#[test]
fn a_row_is_handed_back_if_its_measures_would_copy_it_many_times() {
    let row = row::from_cells([Cell::Bytes(&[b'x'; 16_000])]);
    for (count, is_folded) in [(2, true), (40, false)] {
        let measures = vec![Measure { fold: Fold::Max, term: Term::Column(0, Form::Plain) }; count];
        let goal = Goal::Groups { keys: Columns::NONE, measures };
        let mut reducer = Reducer::default();
        reducer.add(&Reduction::new(Term::And(Vec::new()), Columns::only(0), goal), b"key", &row);
        let (rows, groups) = reducer.finish();
        assert_eq!((rows.len(), groups.len()), if is_folded { (0, 1) } else { (1, 0) }, "{count} measures");
    }
}
