//! How much a long scan asks for at once, beside other sessions' traffic.
//!
//! Its pace is kept in rows for each unit of time. With a fixed size for each wave, a table of a few thousand rows
//! would take a round trip for each of its 256 buckets, which is many seconds on busy machines or between regions.

use std::time::Duration;

use protocol::message::read::Page;

/// The rows of a quick wave. Its answers come at once, and the thread's other sessions wait while they are decoded.
pub const GENTLE_WAVE_ROWS: usize = 256;
/// A wave that takes several times this long has mostly waited, so the next may be as many times larger…
const QUICK_WAVE: Duration = Duration::from_millis(2);
/// …up to this many.
const MOST_GROWTH: f64 = 16.0;
/// What a page costs besides its rows, in rows.
const LEAST_PAGE_ROWS: usize = 32;

/// How many ranges to ask after a wave that `took` so long to bring these `pages`.
pub fn next_ranges(pages: &[Page], took: Duration) -> usize {
    let rows =
        |page: &Page| if page.rest.is_some() { GENTLE_WAVE_ROWS } else { page.examined.max(LEAST_PAGE_ROWS) };
    let wanted = GENTLE_WAVE_ROWS as f64 * took.div_duration_f64(QUICK_WAVE).clamp(1.0, MOST_GROWTH);
    (pages.len() * wanted as usize)
        .checked_div(pages.iter().map(rows).sum())
        .unwrap_or(0)
        .min(4 * pages.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(pages: usize, examined: usize, has_rest: bool, millis: u64) -> usize {
        let rest = has_rest.then(|| protocol::KeyRange::only(protocol::Key::default()));
        let page = Page { rows: Vec::new(), groups: Vec::new(), rest, examined };
        next_ranges(&vec![page; pages], Duration::from_millis(millis))
    }

    #[test]
    fn waves_widen_when_they_wait_or_their_ranges_are_short() {
        assert_eq!([1, 10, 70, 900].map(|millis| after(8, 256, true, millis)), [1, 5, 16, 16]);
        assert_eq!([after(8, 64, false, 1), after(1, 0, false, 70), after(64, 0, false, 70)], [4, 4, 128]);
    }
}
