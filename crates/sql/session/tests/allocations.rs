//! How often a session allocates for each shape of statement. What its node allocates is not counted.

#![expect(unsafe_code, reason = "an allocator is unsafe to implement")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;

use crate::support::{Connection, Transcript, World};

thread_local! {
    static ALLOCATIONS: Cell<usize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on as it is.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { System.realloc(block, layout, new_size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

const SHOP: &str = "
    CREATE TABLE wallets (id int PRIMARY KEY, balance int CHECK (balance >= 0));
    CREATE TABLE seats (event int, place int, buyer int, PRIMARY KEY (event, place));
    CREATE TABLE orders (id int PRIMARY KEY, wallet int, total int); CREATE INDEX ON orders (wallet);
    INSERT INTO wallets SELECT n, 100 FROM generate_series(0, 99) n;
    INSERT INTO seats SELECT 1, generate_series(0, 199);
    INSERT INTO orders SELECT n, n / 2, 5 FROM generate_series(0, 199) n;
    SET ledgerline.lowering = on";

/// Each with the most allocations that it may take. They run in this order.
const STATEMENTS: &[(&str, usize)] = &[
    ("SELECT balance FROM wallets WHERE id = $1", 6),
    ("SELECT place, buyer IS NULL FROM seats WHERE event = 1 AND place BETWEEN $1 AND $1 + 9", 9),
    ("SELECT id, total FROM orders WHERE wallet = $1", 14),
    ("SELECT total, balance FROM orders o JOIN wallets w ON w.id = wallet WHERE o.id = $1", 11),
    ("BEGIN", 3),
    (
        "UPDATE seats SET buyer = 7 WHERE event = 1 AND place BETWEEN 2 * $1 AND 2 * $1 + 1 RETURNING place",
        45,
    ),
    ("SELECT total FROM orders WHERE id = $1", 7),
    ("SELECT total FROM orders WHERE id = $1 + 100 FOR UPDATE", 17),
    ("UPDATE wallets SET balance = balance - 1 WHERE id = $1", 12),
    ("INSERT INTO orders VALUES ($1 + 1000, -1, 1)", 29),
    ("COMMIT", 16),
];

async fn allocations(connection: &mut Connection, text: &str, parameter: usize) -> usize {
    let parameters = Vec::from_iter(text.contains('$').then(|| parameter.to_string()));
    let (mut client, mut count) = (Transcript::discarding(), 0);
    let mut exchange = pin!(connection.exchange(text, &parameters, &mut client));
    let counted = poll_fn(|task| {
        let before = ALLOCATIONS.get();
        let polled = exchange.as_mut().poll(task);
        count += ALLOCATIONS.get() - before;
        polled
    });
    counted.await.unwrap();
    count
}

#[test]
fn short_statements_allocate_no_more_than_they_did() {
    let mut world = World::new();
    let mut connection = world.set_up(SHOP);
    let mut counts = vec![Vec::new(); STATEMENTS.len()];
    for round in 0..90 {
        for ((text, _), counts) in STATEMENTS.iter().zip(&mut counts) {
            counts.push(world.cluster.block_on(allocations(&mut connection, text, round)));
        }
    }
    // The first rounds plan and learn, and so do a few of the later ones.
    let medians = Vec::from_iter(counts.iter_mut().map(|counts| *counts.select_nth_unstable(45).1));
    let is_within = medians.iter().zip(STATEMENTS).all(|(median, (_, most))| median <= most);
    assert!(is_within, "the statements took {medians:?} allocations");
}
