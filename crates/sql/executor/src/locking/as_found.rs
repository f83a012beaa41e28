//! The rows that a rival changed while a statement waited, as the statement's [first run](super::first_run) found them.
//!
//! PostgreSQL tests, joins and sorts a row as it was, and tests it again if it has changed by its turn. Here the row is
//! brought up to date first, so operators take a second look at it as it was.
//!
//! Invariant: a rival's change neither makes a row match, nor moves it in the order in which rows are locked.

use context::failure::Outcome;
use planner::expression::{Expr, Slot};
use planner::plan::{Join, JoinKind, JoinMethod, KeyValues, Node, Partitions, Plan, Scan, Update};
use protocol::KeyRange;
use types::Value;

use crate::Execution;
use crate::query::reader::Reader;

/// What has made the row in the frame, short of any lock or write.
#[derive(Default)]
struct Origin<'p> {
    scans: Vec<&'p Scan>,
    partitioned: Vec<&'p Partitions>,
    /// What has been computed from them since any join or sort, outermost first.
    computed: Vec<&'p [(Slot, Expr)]>,
}

impl<'p> Origin<'p> {
    fn of(inputs: &'p [Plan]) -> Origin<'p> {
        let mut origin = Origin::default();
        inputs.iter().for_each(|input| origin.add(input, inputs.len() == 1));
        origin
    }

    fn add(&mut self, plan: &'p Plan, mut is_direct: bool) {
        governor::work(1);
        match &plan.node {
            Node::Scan(scan) => self.scans.push(scan),
            Node::Project(values) if is_direct => self.computed.push(values),
            Node::Project(_) | Node::Filter(_) | Node::With { .. } | Node::Limit(_) => {}
            Node::Join(_) | Node::Sort { .. } => is_direct = false,
            Node::Partitions(node) => return self.partitioned.push(node),
            _ => return,
        }
        plan.inputs.iter().for_each(|input| self.add(input, is_direct));
    }
}

/// How a scan would have looked for the partners of a row before that changed.
pub(crate) struct FirstSearch {
    pub bounds: Vec<KeyRange>,
    /// The slots that differ, with what they held then.
    values: Vec<(Slot, Value)>,
}

impl Execution<'_> {
    /// Whether the row that `scan` has put in the frame failed its filter at first.
    pub(crate) async fn failed_scan_at_first(&self, scan: &Scan, reader: &Reader) -> Outcome<bool> {
        let origin = Origin { scans: vec![scan], ..Origin::default() };
        Ok(!reader.has_changed_partner
            && self.as_found(origin, self.passes(&scan.filter)).await? == Some(false)
            || self.has_left_its_set(scan).await?)
    }

    /// Tests the row of `scan` as it was found, whether or not it has changed.
    async fn passes_as_found(&self, scan: &Scan) -> Outcome<bool> {
        let origin = Origin { scans: vec![scan], ..Origin::default() };
        match self.as_found(origin, self.passes(&scan.filter)).await? {
            Some(passed) => Ok(passed),
            None => self.passes(&scan.filter).await,
        }
    }

    /// The same for a row of `inputs`, and other conditions.
    pub(crate) async fn failed_at_first(&self, inputs: &[Plan], conjuncts: &[Expr]) -> Outcome<bool> {
        // A loop's row has passed them as it was, with all their effects.
        let has_passed = self.is_testing_again() && conjuncts.iter().any(Expr::is_volatile);
        Ok(!has_passed && self.as_found(Origin::of(inputs), self.passes(conjuncts)).await? == Some(false)
            || self.seeks_other_values(|| Origin::of(inputs), conjuncts).await?)
    }

    /// Whether the row that `scan` has put in the frame would need another partner for an `IN`.
    pub(super) async fn has_left_its_set(&self, scan: &Scan) -> Outcome<bool> {
        self.seeks_other_values(|| Origin { scans: vec![scan], ..Origin::default() }, &scan.filter).await
    }

    /// An `IN` counts as a join, in which a changed row gets no new partner either.
    async fn seeks_other_values<'p>(
        &self,
        origin: impl Fn() -> Origin<'p>,
        conjuncts: &[Expr],
    ) -> Outcome<bool> {
        self.differs_from_found(origin, conjuncts.iter().filter_map(Expr::joined_to_subquery)).await
    }

    /// Whether a rival has changed any row of `inputs` that is in the frame.
    pub(super) fn has_changed(&self, inputs: &[Plan]) -> bool {
        let origin = Origin::of(inputs);
        origin.scans.iter().any(|scan| self.row_as_found(scan).is_some())
            || origin.partitioned.iter().any(|node| self.row_as_found_in_leaf(node).is_some())
    }

    /// PostgreSQL computes a row's new values before it locks it, and again if it has changed by then.
    pub(crate) async fn assign_in_vain(&self, update: &Update, input: &Plan) -> Outcome<()> {
        let assign = async {
            for (_, value) in update.assignments.iter().filter(|assignment| assignment.1.is_volatile()) {
                self.evaluate(value).await?;
            }
            Ok(())
        };
        self.as_found(Origin::of(std::slice::from_ref(input)), assign).await.map(drop)
    }

    /// Whether a change has made a pair of the two rows in the frame.
    pub(crate) async fn is_new_pair(&self, join: &Join, inputs: &[Plan]) -> Outcome<bool> {
        // Its caller asks whether the row had any partner at first.
        if join.kind == JoinKind::Anti {
            return Ok(join.judges_once && self.has_changed(&inputs[..1]));
        }
        match (&join.method, &inputs[1].node) {
            (JoinMethod::Hash { left, right, .. }, _) => {
                Ok(self.has_changed_any(inputs, left.iter().chain(right)).await?
                    || self.failed_at_first(inputs, &join.condition).await?)
            }
            // A scan has seen to its own rows.
            (_, Node::Scan(scan)) => {
                let prefix = if let [bounds] = &scan.access.ranges[..] { &bounds.prefix[..] } else { &[] };
                let keys = prefix.iter().filter_map(|values| match values {
                    KeyValues::One(value) => Some(value),
                    KeyValues::Any(_) | KeyValues::Null => None,
                });
                Ok(self.has_changed_any(&inputs[..1], keys).await?
                    || self.failed_as_pair_at_first(&inputs[..1], scan).await?)
            }
            (_, Node::Filter(conjuncts)) if matches!(inputs[1].inputs[0].node, Node::Partitions(_)) => {
                self.failed_at_first(inputs, conjuncts).await
            }
            _ => Ok(false),
        }
    }

    /// As [`Self::failed_at_first`], for the filter of a `scan` whose own row may have changed too.
    async fn failed_as_pair_at_first(&self, left: &[Plan], scan: &Scan) -> Outcome<bool> {
        if self.row_as_found(scan).is_none()
            || self.is_testing_again() && scan.filter.iter().any(Expr::is_volatile)
        {
            return self.failed_at_first(left, &scan.filter).await;
        }
        Ok(self.as_found(Origin::of(left), self.passes_as_found(scan)).await? == Some(false)
            || self.seeks_other_values(|| Origin::of(left), &scan.filter).await?)
    }

    /// If a join's right input is a partitioned table, keeps its next scans to the partners that the left row had at first.
    pub(crate) async fn search_leaves_as_at_first(&self, inputs: &[Plan]) -> Outcome<()> {
        let right = if let Node::Filter(_) = inputs[1].node { &inputs[1].inputs[0] } else { &inputs[1] };
        let Node::Partitions(node) = &right.node else { return Ok(()) };
        let scan_of = |place: usize| match &right.inputs[place].node {
            Node::Scan(scan) => Some(&**scan),
            _ => None,
        };
        // The last row may not have needed all of its leaves.
        if !self.runs.first_searches.borrow().is_empty() {
            (0..right.inputs.len()).filter_map(scan_of).for_each(|scan| _ = self.take_first_search(scan));
        }
        if !self.has_changed(&inputs[..1]) {
            return Ok(());
        }
        for scan in self.prune(node).await?.into_iter().filter_map(scan_of) {
            let now = self.frame.borrow().clone();
            let search = async {
                let then = self.frame.borrow().clone().into_iter().enumerate();
                let values =
                    then.filter(|(slot, value)| *value != now[*slot] && !scan.slots().contains(slot));
                Ok(FirstSearch { values: values.collect(), bounds: self.keys_of(scan).await? })
            };
            if let Some(search) = self.as_found(Origin::of(&inputs[..1]), search).await? {
                self.runs.first_searches.borrow_mut().push((std::ptr::from_ref(scan).addr(), search));
            }
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn take_first_search(&self, scan: &Scan) -> Option<FirstSearch> {
        let mut searches = self.runs.first_searches.borrow_mut();
        let place = searches.iter().position(|search| search.0 == std::ptr::from_ref(scan).addr())?;
        Some(searches.swap_remove(place).1)
    }

    /// Whether the row that `scan` has put in the frame passes its filter in that `search` too.
    pub(crate) async fn passes_in(&self, search: &FirstSearch, scan: &Scan) -> Outcome<bool> {
        let now = self.frame.borrow().clone();
        search.values.iter().for_each(|(slot, value)| self.set(*slot, value.clone()));
        let passes = self.passes_as_found(scan).await;
        self.frame.replace(now);
        passes
    }

    /// Takes a `look` at the row of `input` as it was found. `None` if it has not changed.
    pub(crate) async fn look_as_at_first<T>(
        &self,
        input: &Plan,
        look: impl Future<Output = Outcome<T>>,
    ) -> Outcome<Option<T>> {
        self.as_found(Origin::of(std::slice::from_ref(input)), look).await
    }

    /// Keeps `reader` to the keys that the row of `left` would have looked up at first.
    pub(crate) async fn look_up_as_at_first(
        &self,
        left: &[Plan],
        scan: &Scan,
        reader: &mut Reader,
    ) -> Outcome<()> {
        if let Some(bounds) = self.as_found(Origin::of(left), self.keys_of(scan)).await? {
            reader.narrow_to(&bounds);
            reader.has_changed_partner = true;
        }
        Ok(())
    }

    /// For a join that [seeks lone rows](Join::seeks_lone_rows): whether the left row has changed, and as it was found `has_partner`.
    pub(crate) async fn had_partner_at_first(
        &self,
        inputs: &[Plan],
        has_partner: impl Future<Output = Outcome<bool>>,
    ) -> Outcome<bool> {
        Ok(self.as_found(Origin::of(&inputs[..1]), has_partner).await? == Some(true))
    }

    pub(crate) async fn has_changed_any(
        &self,
        inputs: &[Plan],
        values: impl Iterator<Item = &Expr>,
    ) -> Outcome<bool> {
        self.differs_from_found(|| Origin::of(inputs), values).await
    }

    async fn differs_from_found<'p>(
        &self,
        origin: impl Fn() -> Origin<'p>,
        values: impl Iterator<Item = &Expr>,
    ) -> Outcome<bool> {
        for value in values {
            let at_first = self.as_found(origin(), async { self.evaluate(value).await }).await?;
            let Some(at_first) = at_first else { break };
            if at_first != self.evaluate(value).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What `slots` held at first for the row of `input`.
    pub(crate) async fn values_at_first(&self, input: &Plan, slots: &[Slot]) -> Outcome<Vec<Value>> {
        let values = || Vec::from_iter(slots.iter().map(|&slot| self.get(slot)));
        let at_first = self.as_found(Origin::of(std::slice::from_ref(input)), async { Ok(values()) });
        Ok(at_first.await?.unwrap_or_else(values))
    }

    /// Takes a `look` with the rows as they were found in the frame. `None` if none of them has changed.
    async fn as_found<T>(
        &self,
        origin: Origin<'_>,
        look: impl Future<Output = Outcome<T>>,
    ) -> Outcome<Option<T>> {
        let mut now = None;
        for scan in origin.scans {
            if let Some(stored) = self.row_as_found(scan) {
                now.get_or_insert_with(|| self.frame.borrow().clone());
                self.decode(scan, &stored)?;
            }
        }
        for node in origin.partitioned {
            if let Some(stored) = self.row_as_found_in_leaf(node) {
                let frame = now.get_or_insert_with(|| self.frame.borrow().clone());
                let leaf = node.family.leaf_of(&frame[node.first..]);
                self.set_row(node.first, &node.family.shared_row(leaf, &leaf.layout.decode_all(&stored)?));
            }
        }
        let Some(now) = now else { return Ok(None) };
        for values in origin.computed.iter().rev() {
            self.compute(values).await?;
        }
        let seen = look.await?;
        self.frame.replace(now);
        Ok(Some(seen))
    }
}
