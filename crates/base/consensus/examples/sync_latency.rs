//! How long one entry takes from proposal to commit in a group of one, on a real disk.
//!
//! `cargo run --release -p consensus --example sync_latency -- EMPTY_DIRECTORY ENTRY_BYTES [recycle]`

use bytes::Bytes;
use consensus::{Config, FileDisk, Group, Timing};
use protocol::{Context, NodeId, Time};
use std::error::Error;
use std::sync::Arc;
use std::task::Wake;
use std::thread::{self, Thread};
use std::time::Instant;

const SAMPLES: usize = 5000;
const ME: NodeId = NodeId(0);

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, entry_bytes, rest @ ..] = &arguments[..] else {
        return Err("usage: sync_latency EMPTY_DIRECTORY ENTRY_BYTES [recycle]".into());
    };
    let entry: Bytes = (0..entry_bytes.parse()?).map(|_: usize| rand::random::<u8>()).collect();
    let recycles = !rest.is_empty();

    let mut disk = FileDisk::open(directory)?;
    consensus::format(&mut disk, 0, ME, &[ME], Bytes::new())?;
    let config = Config::new(0, ME, Timing::URGENT);
    let warm_up = if recycles { 3 * config.segment_bytes as usize / entry.len() } else { 0 };
    let mut group = Group::open(config, Box::new(disk))?;
    let mut context = Context::new(ME, 0, Arc::new(Unpark(thread::current())).into());

    let (started, mut proposed, mut micros) = (Instant::now(), None::<Instant>, Vec::new());
    while micros.len() < warm_up + SAMPLES {
        context.now = Time::ZERO + started.elapsed();
        group.poll(&mut context)?;
        group.skip_events();
        if group.applied() == group.last() {
            micros.extend(proposed.map(|proposed| proposed.elapsed().as_micros()));
            if recycles && micros.len() % 100 == 0 {
                group.trim(group.applied().index, Bytes::new());
            }
            proposed = Some(Instant::now()).filter(|_| group.propose(entry.clone()).is_some());
        }
        thread::park_timeout(group.flush(&mut context) - context.now);
    }

    let micros = &mut micros[warm_up..];
    micros.sort_unstable();
    let mean = micros.iter().sum::<u128>() / SAMPLES as u128;
    println!("p50 {} µs, p99 {} µs, mean {mean} µs", micros[SAMPLES / 2], micros[SAMPLES * 99 / 100]);
    Ok(())
}
