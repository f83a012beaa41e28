use super::reconcile::reconcile;
use super::*;
use placement::{Config, Placement};
use protocol::message::admin::Admin;
use protocol::message::cut::ToSequencer;
use protocol::message::load::{KeptRange, Load};
use protocol::{Epoch, JournalId, JournalSpec, Message, REPLICAS, ROUTERS_PER_SHARD, RangeMap, Report};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::task::Waker;

/// The real placement, among nodes that do at once what the topology says unless their machine is silent.
struct Cluster {
    topology: Topology,
    silent: Option<String>,
    placement: Option<(NodeId, Placement)>,
    context: protocol::Context,
}

impl Cluster {
    fn new(topology: Topology) -> Cluster {
        let context = protocol::Context::new(NodeId::visitor(1), 1, Waker::noop().clone());
        Cluster { topology, silent: None, placement: None, context }
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.topology.nodes.get(&node).is_some_and(|spec| Some(&spec.machine) != self.silent.as_ref())
    }

    fn adopt(&mut self, next: Topology) {
        let journals = next.journals.values().map(|journal| &journal.replicas);
        for group in journals.chain(next.shards.values()).chain([&next.sequencer]) {
            let hosts: BTreeSet<_> = group.iter().map(|node| &next.nodes[node].machine).collect();
            assert_eq!(hosts.len(), group.len(), "two of {group:?} share a machine");
        }
        for (_, new) in next.journals.iter().filter(|(id, _)| !self.topology.journals.contains_key(id)) {
            assert!(
                new.replicas.iter().all(|node| !self.topology.nodes.contains_key(node)),
                "an old founder"
            );
        }
        self.topology =
            Topology { version: self.topology.version + 1, spent: self.topology.highest_ids(), ..next };
    }

    fn round(&mut self) {
        let leader = *self.topology.sequencer.iter().find(|node| self.is_up(**node)).unwrap();
        let config = Config { rounds_until_dead: 4, rounds_of_grace: 1, ..Config::default() };
        let (_, mut placement) = (self.placement.take().filter(|(host, _)| *host == leader))
            .unwrap_or_else(|| (leader, Placement::new(leader, Arc::new(self.topology.clone()), config)));
        for _ in 0..4 {
            self.context.now = self.context.now + Duration::from_millis(250);
            placement.tick(&mut self.context).unwrap();
            for (to, message) in std::mem::take(&mut self.context.outbox) {
                if let Some(reply) = self.is_up(to).then(|| self.answer(to, message)).flatten() {
                    placement.receive(to, reply, &mut self.context);
                }
            }
        }
        self.placement = Some((leader, placement));
    }

    fn answer(&mut self, node: NodeId, message: Message) -> Option<Message> {
        match message {
            Message::GetLoad(_) => {
                let kept = self
                    .topology
                    .ranges
                    .pieces()
                    .iter()
                    .filter(|it| it.1.all_replicas().any(|it| it == node));
                let kept =
                    kept.map(|(keys, _)| KeptRange { keys: keys.clone(), size_bytes: 0, middle: None });
                Some(Message::Load(Load { ranges: kept.collect(), ..Load::default() }))
            }
            Message::Admin(Admin::GetUpdate { known }) => {
                Some(Admin::Update(Arc::new(self.topology.clone()).update_from(known)).into())
            }
            Message::Admin(Admin::Inspect) => {
                let report = Report { ready: true, leader: true, epoch: Some(Epoch(0)), metrics: Vec::new() };
                Some(Admin::Report { report, pid: 0, topology_version: self.topology.version }.into())
            }
            Message::ToSequencer(ToSequencer::Propose(next)) if next.version == self.topology.version + 1 => {
                self.adopt(Topology::clone(&next));
                None
            }
            _ => None,
        }
    }

    /// Returns whether `scale` would have ended within `rounds`.
    fn scale(&mut self, machines: &[Machine], rounds: usize) -> bool {
        for _ in 0..rounds {
            let is_up = |node| self.is_up(node);
            let next = reconcile_around_outages(&self.topology, machines, Ports::DEFAULT, is_up).unwrap();
            if next != self.topology {
                self.adopt(next);
            } else if unfinished(&self.topology, |node| self.is_up(node)).is_none() {
                return true;
            }
            self.round();
        }
        false
    }

    fn reach(&mut self, machines: &[Machine], case: &str) {
        assert!(self.scale(machines, 300), "{case}: {:?}", unfinished(&self.topology, |_| true));
        let mut running: Vec<_> = self.topology.nodes.values().map(|it| (&it.machine, it.role)).collect();
        let mut wanted: Vec<_> =
            machines.iter().flat_map(|it| it.roles().map(|role| (&it.host, role))).collect();
        running.sort();
        wanted.sort();
        assert_eq!(running, wanted, "{case}");
        for role in [Role::Journal, Role::Sequencer, Role::Router] {
            assert_eq!(placement::spares(&self.topology, role).count(), 0, "{case}: a {role} is idle");
        }
    }
}

fn first_topology(machines: &[Machine]) -> Result<Topology> {
    ClusterFile::new(Ports::DEFAULT, machines.to_vec()).first_topology()
}

/// A feasible file, on three to six of seven machines.
fn random_machines(random: &mut SmallRng) -> Vec<Machine> {
    let (count, zones) = (random.random_range(3..=6), random.random_bool(0.3));
    let machine = |it: usize| Machine {
        tier: Default::default(),
        host: format!("m{it}"),
        zone: zones.then(|| format!("z{}", it % 3)),
        run: BTreeMap::new(),
    };
    let mut machines: Vec<_> = (0..7).choose_multiple(random, count).into_iter().map(machine).collect();
    for (role, size, most_groups) in [
        (Role::Gateway, 1, 1),
        (Role::Checker, 1, 4),
        (Role::Journal, REPLICAS, 6),
        (Role::Sequencer, REPLICAS, 1),
        (Role::Router, ROUTERS_PER_SHARD, 4),
        (Role::Storage, REPLICAS, 2),
    ] {
        for _ in 0..random.random_range(1..=most_groups) {
            for machine in machines.iter_mut().choose_multiple(random, size) {
                *machine.run.entry(role).or_default() += 1;
            }
        }
    }
    machines.retain(|machine| !machine.run.is_empty());
    machines
}

#[test]
fn any_feasible_file_is_reached_after_any_outages_and_abandoned_changes() {
    for seed in 0..3000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut cluster = Cluster::new(first_topology(&random_machines(random)).unwrap());
        for _ in 0..random.random_range(0..5) {
            cluster.silent = random.random_bool(0.7).then(|| format!("m{}", random.random_range(0..7)));
            let rounds = random.random_range(1..15);
            match random.random() {
                true => _ = cluster.scale(&random_machines(random), rounds),
                false => (0..rounds).for_each(|_| cluster.round()),
            }
        }
        let machines = random_machines(random);
        // A machine that the file leaves out need never come back.
        cluster.silent.take_if(|silent| machines.iter().any(|machine| machine.host == *silent));
        cluster.reach(&machines, &format!("seed {seed}"));
    }
}

#[test]
fn zones_that_are_named_later_are_parted_wherever_the_numbers_allow() {
    for seed in 0..3000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut machines = random_machines(random);
        machines.iter_mut().for_each(|machine| machine.zone = None);
        let mut cluster = Cluster::new(first_topology(&machines).unwrap());
        let zones = random.random_range(2..=4);
        machines.iter_mut().for_each(|it| it.zone = Some(format!("z{}", random.random_range(0..zones))));
        cluster.reach(&machines, &format!("seed {seed}"));
        for role in [Role::Journal, Role::Router] {
            let groups = reconcile::groups(&cluster.topology, role);
            let zone = |node: &NodeId| &cluster.topology.nodes[node].zone;
            let most_in_a_zone = |nodes: &[NodeId]| {
                nodes.iter().map(|one| nodes.iter().filter(|it| zone(it) == zone(one)).count()).max()
            };
            let can_be_parted = most_in_a_zone(&groups.concat()) <= Some(groups.len());
            let are_parted = groups.iter().all(|group| most_in_a_zone(group) == Some(1));
            assert!(are_parted || !can_be_parted, "seed {seed}: a {role} shares its zone");
        }
    }
}

#[test]
fn a_change_that_is_abandoned_during_an_outage_leaves_the_zone_its_places() {
    let mut machines = five_machines([1, 1, 1, 0, 0], [0, 0, 0, 1, 1]);
    machines.iter_mut().zip("abcab".chars()).for_each(|(it, zone)| it.zone = Some(zone.into()));
    let mut cluster = Cluster::new(first_topology(&machines).unwrap());
    cluster.silent = Some("3".into());
    (0..30).for_each(|_| cluster.round());
    machines[3].run.insert(Role::Gateway, 1);
    cluster.scale(&machines, 10);
    assert_eq!(cluster.topology.nodes_in(Role::Gateway).count(), 4);
    (0..30).for_each(|_| cluster.round());
    cluster.silent = None;
    (0..60).for_each(|_| cluster.round());
    for role in [Role::Sequencer, Role::Journal] {
        let group = &reconcile::groups(&cluster.topology, role)[0];
        let zones = BTreeSet::from_iter(group.iter().map(|node| cluster.topology.zone_of(*node)));
        assert_eq!(zones.len(), REPLICAS, "{role}");
    }
}

/// Machines 1 to 5, with these numbers of journal processes and routers.
fn five_machines(journals: [usize; 5], routers: [usize; 5]) -> Vec<Machine> {
    let machine = |it: usize| {
        let few = [Role::Gateway, Role::Checker, Role::Sequencer, Role::Storage];
        let run = few.map(|role| (role, usize::from(it < REPLICAS))).into_iter();
        let run = run.chain([(Role::Journal, journals[it]), (Role::Router, routers[it])]).collect();
        Machine { host: (it + 1).to_string(), run, ..Machine::default() }
    };
    (0..5).map(machine).collect()
}

/// Five machines, with a journal or a shard for each word. Each digit is the machine of a member.
fn laid_out(journals: &str, shards: &str, spares: &[(Role, &str)]) -> Cluster {
    let mut topology = first_topology(&five_machines([1, 1, 1, 0, 0], [0, 0, 0, 1, 1])).unwrap();
    topology.nodes.retain(|_, spec| !matches!(spec.role, Role::Journal | Role::Router));
    let mut add = |role, hosts: &str| -> Vec<_> {
        let spec = |host| NodeSpec::new(role, format!("{host}:1"), host);
        hosts.chars().map(|host| topology.add_node(spec(host))).collect()
    };
    let journals: Vec<_> = journals.split(' ').map(|hosts| add(Role::Journal, hosts)).collect();
    let shards = shards.split(' ').map(|hosts| add(Role::Router, hosts)).collect();
    spares.iter().for_each(|(role, hosts)| _ = add(*role, hosts));
    let journal = |(id, replicas)| (JournalId(id), JournalSpec { replicas, open: true, founding: false });
    topology.journals = (0..).zip(journals).map(journal).collect();
    topology.shards = RangeMap::even(shards);
    Cluster::new(topology)
}

#[test]
fn the_layouts_that_the_fault_test_left_are_scaled() {
    let small = five_machines([1, 1, 1, 3, 3], [1, 0, 1, 1, 1]);
    let large = five_machines([3, 2, 2, 4, 4], [1, 1, 1, 1, 2]);
    laid_out("421 324 134", "13 24", &[]).reach(&large, "a machine is due both routers of a new shard");
    laid_out("521 524 134 543 415", "13 24", &[(Role::Router, "55")])
        .reach(&large, "and has been given them");
    laid_out("451 534 234", "13 54", &[(Role::Journal, "5")]).reach(&large, "growing with a spare");
    laid_out("451 534 234", "13 54", &[]).reach(&small, "only one of two surplus members can move");
    laid_out("234 235", "13 54", &[])
        .reach(&five_machines([3, 2, 3, 2, 2], [1, 0, 1, 1, 1]), "an empty machine");
}

fn counts(journals: usize, subscribers: usize) -> Counts {
    Counts { journals: Some(journals), subscribers: Some(subscribers), ..Counts::default() }
}

fn resized(topology: &Topology, counts: Counts) -> Topology {
    reconcile(topology, &pretend_machines(topology, counts).unwrap(), Ports::DEFAULT).unwrap()
}

#[test]
fn growing_and_shrinking_back_drains_exactly_what_was_added() {
    let small = up::first_topology(counts(3, 6)).unwrap();
    let large = resized(&small, counts(12, 24));
    assert_eq!(large.journals.values().filter(|journal| journal.founding).count(), 9);
    assert_eq!(large.nodes_in(Role::Storage).count(), 24);
    assert_eq!(resized(&large, counts(12, 24)), large);

    let shrunk = resized(&large, counts(3, 6));
    assert!(staying(&shrunk).eq(staying(&small)));
    assert_eq!(resized(&shrunk, counts(3, 6)), shrunk);
}

#[test]
fn a_machine_that_takes_anothers_place_founds_no_journal() {
    let before = up::first_topology(counts(2, 3)).unwrap();
    let mut machines = pretend_machines(&before, Counts::default()).unwrap();
    let moved = machines.iter_mut().find(|machine| machine.count(Role::Journal) == 1).unwrap();
    let old_host = std::mem::replace(&mut moved.host, "new".to_owned());

    let after = reconcile(&before, &machines, Ports::DEFAULT).unwrap();
    assert_eq!(after.journals, before.journals);
    assert!(after.nodes.values().all(|spec| spec.draining == (spec.machine == old_host)));
    assert_eq!(after.nodes.len(), before.nodes.len() + 1);
}
