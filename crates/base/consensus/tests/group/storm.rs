//! Every fault at once, from a seed. `STORM_SEEDS=1000..2000` runs others than the usual ones.

use crate::reader::Reader;
use crate::world::World;
use consensus::{MemoryDisk, PUT_BACK};
use protocol::NodeId;
use rand::Rng;
use rand::seq::IndexedRandom;

#[derive(Clone, Copy)]
struct Kind {
    followers_announce: bool,
    drags: bool,
    duplicates: bool,
    images: bool,
}

struct Storm {
    world: World,
    old_disks: Vec<(usize, MemoryDisk)>,
    /// The one replica whose disk may have lost something, until it is ready again.
    damaged: Option<usize>,
    /// The duplicate has yet to rejoin, and so may take its place back at any time.
    duplicate_may_claim: bool,
    readers: Vec<Reader>,
    /// A machine with its memory, and its rollback counter at that time.
    image: Option<(usize, MemoryDisk, u64)>,
}

impl Storm {
    fn work(&mut self) {
        let world = &mut self.world;
        for node in 0..world.processes.len() {
            if world.processes[node].as_ref().is_none_or(|process| process.paused) {
                continue;
            }
            let (roll, millis) = (world.random.random_range(0..1000), world.millis);
            match roll {
                0..60 if world.group(node).backlog_bytes() < 2000 => {
                    world.group(node).propose(format!("{node} at {millis}").into());
                }
                100..102 => {
                    let applied = world.group(node).applied().index;
                    world.trim(node, applied.saturating_sub(millis % 20));
                }
                _ => {}
            }
        }
        self.damaged
            .take_if(|node| world.is_ready(*node) && world.is_current(*node) && !self.duplicate_may_claim);
    }

    /// Machines that are replaced or cloned while they run, and that reach some of their peers again.
    /// And processes that restart on a machine that lives on, though not always on the same disk.
    fn haunt(&mut self) {
        let world = &mut self.world;
        let count = world.processes.len();
        let (roll, any) = (world.random.random_range(0..2000), world.random.random_range(0..count));
        let side = (0..count).filter(|_| world.random.random_bool(0.3)).collect();
        match (roll, &mut world.duplicate) {
            (0..10, None) if self.damaged.is_none() => {
                let disk = if roll < 5 { MemoryDisk::default() } else { world.disks[any].copy() };
                self.duplicate_may_claim =
                    world.processes[any].as_ref().is_some_and(|it| !it.group.has_rejoined());
                world.replace(any, disk);
                self.damaged = Some(any);
            }
            (0..6, Some(duplicate)) => duplicate.side = side,
            (6..10, Some(duplicate)) => {
                duplicate.process.iter_mut().for_each(|process| process.paused = roll < 8)
            }
            (10, Some(duplicate)) if self.damaged.is_none_or(|node| node == duplicate.node) => {
                (self.damaged, self.duplicate_may_claim) = (Some(duplicate.node), true);
                world.as_duplicate(|world, node| world.restart_on(node, world.disks[node].clone()));
            }
            (11, Some(_)) => (world.duplicate, self.duplicate_may_claim) = (None, false),
            _ => {}
        }
        match roll {
            20..28 => world.restart_process_on(any, world.disks[any].clone()),
            28..32 if self.damaged.is_none() => {
                let old = self.old_disks.iter().rfind(|(owner, _)| *owner == any).filter(|_| roll < 30);
                let disk = old.map_or_else(|| world.disks[any].copy(), |(_, old)| old.copy());
                if roll % 2 == 0 {
                    disk.corrupt(&mut world.random);
                }
                world.restart_process_on(any, disk);
                self.damaged = Some(any);
            }
            _ => {}
        }
        world.as_duplicate(|world, node| {
            if world.processes[node].as_ref().is_some_and(|process| !process.paused) && roll % 20 == 0 {
                world.group(node).propose(format!("the twin at {roll}").into());
            }
        });
    }

    /// Machines that are put back with their memory, once all who run have heard from them since the image was taken.
    fn put_back(&mut self) {
        let world = &mut self.world;
        let (roll, any) =
            (world.random.random_range(0..200), world.random.random_range(0..world.processes.len()));
        if roll == 0 && self.damaged != Some(any) && world.processes[any].is_some() {
            self.image =
                Some((any, world.image_of(any), world.group(any).rollback_counter_of(NodeId(any as u64))));
        }
        let is_known = |(node, _, rollback_counter): &mut (usize, _, u64)| {
            let mut running = world.processes.iter().flatten();
            running.all(|process| {
                process.group.rollback_counter_of(NodeId(*node as u64)) > *rollback_counter + 1
            })
        };
        if (1..10).contains(&roll)
            && self.damaged.is_none()
            && let Some((node, image, rollback_counter)) = self.image.take_if(is_known)
        {
            // For such a reader, that replica had not heard from it since the image was taken.
            self.readers.retain(|reader| !reader.has_reply_from_before(node, rollback_counter + 1));
            world.put_back(node, image);
            self.damaged = Some(node);
        }
    }

    /// Slow links, hung disks, members that come back, and readers that are answered late.
    fn drag(&mut self) {
        let world = &mut self.world;
        let count = world.processes.len();
        if world.random.random_bool(0.02) {
            let link = (world.random.random_range(0..count), world.random.random_range(0..count));
            world.lags.insert(link, *[0, 0, 0, 4, 20, 80, 400].choose(&mut world.random).unwrap());
        }
        if world.random.random_bool(0.001) && self.damaged.is_none() {
            let all: Vec<_> = (0..count as u64).map(NodeId).collect();
            world.wanted = (world.wanted.0 + 1, all.choose_multiple(&mut world.random, 3).copied().collect());
        }
        if world.random.random_bool(0.005) {
            world.hung_disk = Some(world.random.random_range(0..2 * count));
        }
        if world.random.random_bool(0.05) {
            let haste = *[0.9, 0.1, 0.01].choose(&mut world.random).unwrap();
            self.readers.push(Reader::ask(world, haste));
            self.readers.drain(..self.readers.len().saturating_sub(16));
        }
        self.readers.iter_mut().for_each(|reader| reader.listen(world));
    }

    fn fault(&mut self) {
        let world = &mut self.world;
        let count = world.processes.len();
        let any = world.random.random_range(0..count);
        let node = world.leader().filter(|_| world.random.random_bool(0.4)).unwrap_or(any);
        let is_up = world.processes[node].is_some();
        match world.random.random_range(0..16) {
            0 => world.crash(node),
            1 => world.kill(node),
            2 if is_up => world.process(node).paused = true,
            3 => world.isolate(node),
            4 => _ = world.cut.insert((node, any)),
            5 if self.damaged != Some(node) => self.old_disks.push((node, world.disks[node].copy())),
            6 | 7 if self.damaged.is_none() => self.damage(node),
            8 => (0..count).for_each(|node| world.restart_on(node, world.disks[node].clone())),
            9 => world.disks[node].fail_next_sync(),
            10 if count < 6 => {
                let (new, place) = (world.add_machine(), world.random.random_range(0..3));
                world.wanted.0 += 1;
                world.wanted.1[place] = NodeId(new as u64);
            }
            11.. => self.heal(),
            _ => {}
        }
    }

    fn damage(&mut self, node: usize) {
        let world = &mut self.world;
        world.crash(node);
        let old: Vec<_> = self.old_disks.iter().filter(|(owner, _)| *owner == node).collect();
        let disk = match (world.random.random_range(0..3), old.choose(&mut world.random)) {
            (0, _) => MemoryDisk::default(),
            (1, Some((_, old))) => old.copy(),
            _ => world.disks[node].clone(),
        };
        if world.random.random_bool(0.5) {
            disk.corrupt(&mut world.random);
        }
        world.restart_on(node, disk);
        self.damaged = Some(node);
    }

    fn heal(&mut self) {
        self.world.cut.clear();
        for node in 0..self.world.processes.len() {
            match &mut self.world.processes[node] {
                Some(process) => process.paused = false,
                None => self.world.start(node),
            }
        }
    }
}

fn check(seed: u64, Kind { followers_announce, drags, duplicates, images }: Kind) {
    let mut storm = Storm {
        world: World::with(seed, followers_announce),
        old_disks: Vec::new(),
        damaged: None,
        duplicate_may_claim: false,
        readers: Vec::new(),
        image: None,
    };
    storm.world.mischief = *[0.0, 0.01, 0.1].choose(&mut storm.world.random).unwrap();
    storm.world.disk_speed = *[1.0, 0.3, 0.03].choose(&mut storm.world.random).unwrap();
    let fault_chance = *[0.003, 0.01, 0.03].choose(&mut storm.world.random).unwrap();
    for _ in 0..10_000 {
        storm.work();
        if drags {
            storm.drag();
        }
        if images {
            storm.put_back();
        }
        if duplicates {
            storm.haunt();
        }
        if storm.world.random.random_bool(fault_chance) {
            storm.fault();
        }
        storm.world.step();
    }

    (storm.world.mischief, storm.world.hung_disk) = (0.0, None);
    storm.world.lags.clear();
    storm.world.duplicate = None;
    // Healing goes on, because a sync that is yet to fail stops its process once more.
    let mut is_serving = || {
        storm.heal();
        let world = &mut storm.world;
        let proposed = world.leader().and_then(|leader| world.group(leader).propose("calm".into()));
        world.run(500);
        let wanted: Vec<_> = world.wanted.1.iter().map(|id| id.0 as usize).collect();
        let has_it = |node| world.is_ready(node) && Some(world.group(node).applied()) == proposed;
        wanted.into_iter().all(has_it)
    };
    assert!((0..60).any(|_| is_serving()), "the group did not recover:\n{}", storm.world.describe());
    // A process that has lost its place to a duplicate may hear of that one's rollback counter before it hears of
    // its incarnation.
    let put_back = |complaints: &[String]| complaints.iter().filter(|it| *it == PUT_BACK).count();
    let excused = if duplicates { put_back(&storm.world.complaints_of_the_replaced) } else { 0 };
    assert!(images || put_back(&storm.world.complaints) == excused, "a sound replica stopped");
}

#[test]
fn no_storm_loses_a_commit_and_the_group_recovers_from_each() {
    check_all(Kind { followers_announce: false, drags: false, duplicates: false, images: false });
}

#[test]
fn nor_does_one_in_which_followers_announce() {
    check_all(Kind { followers_announce: true, drags: false, duplicates: false, images: false });
}

#[test]
fn nor_does_one_in_which_links_and_disks_drag() {
    for followers_announce in [false, true] {
        let kind = Kind { followers_announce, drags: true, duplicates: false, images: false };
        // It lost a commit that the old voters had made after a change of members.
        check(301_730, kind);
        check_all(kind);
    }
}

#[test]
fn nor_does_one_in_which_replaced_machines_run_on() {
    for drags in [false, true] {
        let kind = Kind { followers_announce: drags, drags, duplicates: true, images: false };
        // A sound replica stopped for the rollback counter of a process that had claimed at the same time.
        [900_365, 900_720, 7_101_178].into_iter().for_each(|seed| check(seed, kind));
        check_all(kind);
    }
}

#[test]
fn nor_does_one_in_which_machines_are_put_back_with_their_memory() {
    for drags in [false, true] {
        let kind = Kind { followers_announce: drags, drags, duplicates: false, images: true };
        // Its rollback counter caught up on the word of a peer that had lost its power.
        check(1495, kind);
        check_all(kind);
    }
}

fn check_all(kind: Kind) {
    let seeds = std::env::var("STORM_SEEDS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let failed = |seed: &u64| std::panic::catch_unwind(|| check(*seed, kind)).is_err();
    let failures: Vec<_> = (first.parse().unwrap()..end.parse().unwrap()).filter(failed).take(10).collect();
    assert_eq!(failures, [], "these seeds failed");
}
