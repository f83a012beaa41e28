//! Lets each change be sent with the names, labels and publications of its moment, although its own transaction went on
//! to change or drop them.

use std::rc::Rc;

use catalog::table_event::Definition;
use catalog::{Catalog, Table};
use context::Context;
use protocol::HashMap;

use crate::decoder::{Commit, Event};

/// Stands between a stream and its catalog while one commit is sent.
pub struct Lens<'a> {
    context: &'a Context,
    /// The one that the commit's epoch leaves.
    catalog: Rc<Catalog>,
    former: &'a [Definition],
    /// An event shares its table with the definition.
    places: HashMap<*const Table, usize>,
    /// The places in `former` of those that the context shows.
    shown: Vec<usize>,
}

impl<'a> Lens<'a> {
    pub fn new(context: &'a Context, commit: &'a Commit) -> Lens<'a> {
        let places = commit.former.iter().map(|it| Rc::as_ptr(&it.table)).zip(0..).collect();
        Lens { context, catalog: context.catalog(), former: &commit.former, places, shown: Vec::new() }
    }

    /// The definition that an event's `table` is part of, unless that is the one that the commit leaves.
    pub fn former(&self, table: &Rc<Table>) -> Option<&'a Definition> {
        self.places.get(&Rc::as_ptr(table)).map(|&place| &self.former[place])
    }

    pub fn show(&mut self, event: &Event) {
        let place = |table| self.places.get(&Rc::as_ptr(table)).copied();
        let places: Vec<_> = event.tables().iter().filter_map(place).collect();
        // A statement's rows may alternate between partitions, which depend on the same.
        let dependencies = |&place: &usize| &self.former[place].dependencies;
        if places == self.shown || places.iter().map(dependencies).eq(self.shown.iter().map(dependencies)) {
            self.shown = places;
            return;
        }
        let mut catalog = self.catalog.clone();
        for object in places.iter().flat_map(|&place| &self.former[place].dependencies) {
            Rc::make_mut(&mut catalog).put(object.clone());
        }
        (self.context.state.borrow_mut().catalog, self.shown) = (catalog, places);
    }
}

impl Drop for Lens<'_> {
    fn drop(&mut self) {
        self.context.state.borrow_mut().catalog = self.catalog.clone();
    }
}
