//! Narrows a wide scan to the rows that its inverted indexes lead to.
//!
//! Invariant: the candidates include every row that passes the scan's filter, which still tests each of them.
//!
//! The entries of all terms are read side by side, in growing waves. The rare terms end first, and as a rule decide
//! the matter, so a common word beside a rare one costs only a few entries. No word has statistics.

use std::collections::{BTreeMap, BTreeSet};

use context::failure::Outcome;
use context::pace;
use planner::plan::{Layout, Scan, Search};
use protocol::message::read;
use protocol::row::Columns;
use protocol::{Key, KeyRange};
use transaction::Reading;
use types::Wanted;

use super::reader::Reader;
use crate::Execution;

/// How many entries each range is first asked for.
const FIRST_PAGE: usize = 8;
const LARGEST_PAGE: usize = 4096;
/// Further ranges wait for a later wave.
const WAVE_RANGES: usize = 2048;
const WAVE_ENTRIES: usize = 65_536;
/// A search that has read this many entries without an end is given up, and the scan reads all that it was going to.
const MOST_ENTRIES: usize = 1 << 20;
/// The same for each term, if the scan will stop after a few rows: with so many matches, it soon has those.
const MOST_ENTRIES_BEFORE_LIMIT: usize = 4096;
/// A search that has read this many entries finds out how large its table is, since a scan may well cost less.
const ENTRIES_BEFORE_SAMPLE: usize = 16_384;
/// About how many entries or rows can be scanned for the cost of fetching one row by its key.
const ENTRIES_PER_ROW: usize = 8;
/// How many rows are fetched at once to learn their places in another index.
const PLACED_AT_ONCE: usize = 512;

/// The entries of one term.
struct Postings {
    unread: Vec<KeyRange>,
    /// The keys of the rows that have been found so far.
    rows: Vec<Key>,
}

impl Execution<'_> {
    /// Leaves `reader` only the keys of the candidates, unless those turn out to be too many.
    pub(super) async fn narrow_by_search(&self, scan: &Scan, reader: &mut Reader) -> Outcome<()> {
        let Some(search) = scan.search() else { return Ok(()) };
        let mut lists = Vec::new();
        let wanted = self.terms_for(&scan.layout, &search, &mut lists).await?;
        let Some(mut keys) = self.find_candidates(scan, &wanted, lists, reader).await? else { return Ok(()) };
        if reader.indirect {
            keys = self.entries_of_rows(scan, &keys, reader).await?;
        }
        let bounds = reader.keys_to_read();
        let is_within = |key: &Key| {
            bounds.get(bounds.partition_point(|it| it.end <= *key)).is_some_and(|it| it.contains(key))
        };
        (reader.points, reader.ranges) = (governor::paced(keys).filter(is_within).collect(), Vec::new());
        Ok(())
    }

    /// Each term is given as the place in `lists` that is added for it.
    async fn terms_for(
        &self,
        layout: &Layout,
        search: &Search<'_>,
        lists: &mut Vec<Postings>,
    ) -> Outcome<Wanted<usize>> {
        let (count, parts) = match search {
            Search::All(parts) => (parts.len(), parts),
            Search::Any(parts) => (1, parts),
            Search::Test(test) => {
                let wanted =
                    test.terms.wanted(test.operator, &self.evaluate(test.other_side).await?, self.context)?;
                return Ok(wanted.map(&mut |term| {
                    let unread = layout.indexes[test.index].ranges_of_term(test.place, &term);
                    pace(unread.len());
                    lists.push(Postings { unread, rows: Vec::new() });
                    lists.len() - 1
                }));
            }
        };
        let mut wanted = Vec::new();
        for part in parts {
            wanted.push(Box::pin(self.terms_for(layout, part, lists)).await?);
        }
        Ok(Wanted::at_least(count, wanted))
    }

    /// The keys of their rows. `None` if to go on would cost more than the scan that it is to spare.
    async fn find_candidates(
        &self,
        scan: &Scan,
        wanted: &Wanted<usize>,
        mut lists: Vec<Postings>,
        reader: &Reader,
    ) -> Outcome<Option<Vec<Key>>> {
        let for_each_term =
            self.rows_wanted(&scan.limit).await?.saturating_mul(64).max(MOST_ENTRIES_BEFORE_LIMIT);
        let mut budget = for_each_term.saturating_mul(lists.len()).min(MOST_ENTRIES);
        let (mut page, mut entries, mut table_rows) = (FIRST_PAGE, 0, None);
        while !wanted.is_anything() {
            entries += self.read_wave(&mut lists, page, reader).await?;
            page = LARGEST_PAGE.min(page * 8);
            if entries > ENTRIES_BEFORE_SAMPLE && entries < budget && table_rows.is_none() {
                let services = &self.context.services;
                let rows =
                    services.samples.rows(self.transaction, &scan.layout, services.database.now()).await?;
                budget = budget.min(*table_rows.insert(rows as usize) / 4);
            }
            let next_wave = page * lists.iter().map(|list| list.unread.len()).sum::<usize>();
            let is_last = next_wave == 0 || entries >= budget;
            match candidates(wanted, &lists) {
                Some(rows) if is_last || rows.len() * ENTRIES_PER_ROW <= entries + next_wave => {
                    let pays = table_rows.is_none_or(|all| rows.len() * ENTRIES_PER_ROW <= all);
                    return Ok(pays.then(|| rows.into_iter().cloned().collect()));
                }
                None if is_last => break,
                _ => {}
            }
        }
        Ok(None)
    }

    /// Returns how many entries it has read.
    async fn read_wave(&self, lists: &mut [Postings], page: usize, reader: &Reader) -> Outcome<usize> {
        let mut due = Vec::new();
        for (place, list) in lists.iter_mut().enumerate() {
            if due.len() < WAVE_RANGES {
                due.extend(list.unread.drain(..).map(|range| (place, range)));
            }
        }
        let limit = page.min(WAVE_ENTRIES / due.len().max(1)) as u32;
        let (places, scans): (Vec<_>, Vec<_>) = due
            .into_iter()
            .map(|(place, range)| (place, read::Scan { limit, ..read::Scan::whole(range) }))
            .collect();
        let pages =
            self.transaction.scan_as_of(reader.past.as_ref(), &scans, in_full(reader.reading())).await?;
        let mut entries = 0;
        for (place, page) in places.into_iter().zip(pages) {
            pace(page.rows.len());
            entries += page.rows.len();
            lists[place].unread.extend(page.rest);
            for (_, entry) in page.rows {
                lists[place].rows.push(Layout::decode_entry(&entry)?);
            }
        }
        Ok(entries)
    }

    /// The keys that these rows have in the index through which the scan goes, for the sake of its order or its bounds.
    async fn entries_of_rows(&self, scan: &Scan, rows: &[Key], reader: &Reader) -> Outcome<Vec<Key>> {
        let (mut keys, mut scratch) = (Vec::new(), Vec::new());
        for some in rows.chunks(PLACED_AT_ONCE) {
            let found = self
                .transaction
                .get_as_of(reader.past.as_ref(), some, &[], in_full(reader.reading()))
                .await?;
            for stored in found.into_iter().flatten() {
                pace(1);
                let row = scan.layout.decode_all(&stored)?;
                keys.extend(
                    scan.layout.entry(scan.access.index, &row, self.context, &mut scratch)?.map(|it| it.key),
                );
            }
        }
        Ok(keys)
    }
}

/// The same kind of reading, of all columns.
pub(crate) fn in_full(reading: Reading) -> Reading {
    match reading {
        Reading::Columns(_) => Reading::Columns(Columns::ALL),
        Reading::Required(_) | Reading::RequiredMatches(_) => Reading::Required(Columns::ALL),
        Reading::Candidates(_) => Reading::Candidates(Columns::ALL),
        reading => reading,
    }
}

/// The rows that may have what is `wanted`, given that any row may be in a list that has not been read to its end.
/// `None` if that leaves all of them.
fn candidates<'a>(wanted: &Wanted<usize>, lists: &'a [Postings]) -> Option<BTreeSet<&'a Key>> {
    let (count, parts) = match wanted {
        Wanted::One(place) => {
            return lists[*place].unread.is_empty().then(|| governor::paced(&lists[*place].rows).collect());
        }
        Wanted::AtLeast(count, parts) => (count, parts),
    };
    let mut known = Vec::from_iter(parts.iter().filter_map(|part| candidates(part, lists)));
    let needed = count.checked_sub(parts.len() - known.len()).filter(|&needed| needed > 0)?;
    if (needed, known.len()) == (1, 1) {
        return known.pop();
    }
    let mut counts = BTreeMap::<&Key, usize>::new();
    governor::paced(known.into_iter().flatten()).for_each(|row| *counts.entry(row).or_default() += 1);
    Some(counts.into_iter().filter(|it| it.1 >= needed).map(|it| it.0).collect())
}
