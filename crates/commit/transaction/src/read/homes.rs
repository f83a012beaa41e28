//! Which replica of each range a gateway's machine reads while all is well.
//!
//! Machines mirror each other in threes, and a machine's place among its three is its *column*. Keeping to one column, a
//! gateway talks to a third as many machines, in packets that are three times as full.
//!
//! Among many gateways, writers share the first two columns and readers have the third. So no lookup that holds up a lock
//! queues behind the readers' batches. See journal/readers-off-the-buyers-path.md.
//!
//! Cold machines are small, and hold up no lock as a rule. So readers use all three columns of those.
//!
//! All that gives way to what placement says of [starved machines](Topology::starved_stores).

use protocol::{HashMap, HashSet, NodeId, REPLICAS, RangeId, RangeSpec, Role, Topology};

/// With this many gateways at each replica, one more at some of them hardly matters.
const MANY: usize = 8;
const READERS_COLUMN: usize = REPLICAS - 1;

/// Who waits for a lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// A transaction that may write.
    Writers,
    Readers,
}

#[derive(Default)]
pub struct Homes {
    /// For each lane the home, and the replica that stands in while the home is slow.
    by_range: HashMap<RangeId, [[NodeId; 2]; 2]>,
    /// The storage nodes that are the home of readers only.
    of_readers: HashSet<NodeId>,
    /// The cold ones, each with its [relays](super::far): the writers' home and stand-in for the start of its first bucket.
    /// So all gateways of a column choose the same, and each hot machine has few cold peers.
    cold: HashMap<NodeId, Option<[NodeId; 2]>>,
}

impl Homes {
    /// Gateways keep to their own zones, unless that would leave some replica idle. With more than `few_gateways`, the
    /// lanes part wherever that leaves three replicas, on machines that run no gateway.
    pub fn new(topology: &Topology, machine: &str, few_gateways: usize) -> Homes {
        let machine_of = |node: &NodeId| topology.nodes.get(node).map(|spec| &spec.machine[..]);
        let mut zones = HashMap::<_, Vec<_>>::default();
        topology
            .nodes_in(Role::Gateway)
            .for_each(|it| zones.entry(topology.zone_of(it)).or_default().push(it));
        let with_rank = |gateways: Vec<NodeId>| {
            (gateways.iter().position(|it| machine_of(it) == Some(machine)), gateways)
        };
        let everywhere = with_rank(topology.nodes_in(Role::Gateway).collect());
        let zone = everywhere.0.and_then(|rank| topology.zone_of(everywhere.1[rank]));
        let nearby = with_rank(zones.get(&zone).cloned().unwrap_or_default());
        let mut columns =
            if everywhere.1.len() > few_gateways { columns(topology) } else { HashMap::default() };
        everywhere.1.iter().filter_map(machine_of).for_each(|machine| _ = columns.remove(machine));
        let mut homes = Homes::default();
        // Thousands of ranges have the same replicas as one before them.
        let (mut known, mut first_of_bucket) = (HashMap::<&[NodeId], RangeId>::default(), RangeId::default());
        for (keys, RangeSpec { id, replicas, .. }) in topology.ranges.pieces() {
            first_of_bucket = if keys.start.len() <= 1 { *id } else { first_of_bucket };
            let alike = *known.entry(replicas).or_insert(*id);
            if alike != *id {
                homes.by_range.extend(homes.by_range.get(&alike).map(|lanes| (*id, *lanes)));
                continue;
            }
            let cold =
                replicas.iter().filter(|it| !topology.tier_edges.0.is_empty() && topology.is_cold(**it));
            let (is_cold, relays) =
                (cold.clone().count() == replicas.len(), homes.get(first_of_bucket, Lane::Writers));
            let relays = relays.filter(|relays| !relays.iter().any(|it| topology.is_cold(*it)));
            cold.for_each(|node| _ = homes.cold.entry(*node).or_insert(relays));
            let (mut replicas, is_near) = (replicas.clone(), |node: &NodeId| topology.zone_of(*node) == zone);
            let stays_near = replicas.iter().any(is_near)
                && replicas.iter().all(|it| zones.contains_key(&topology.zone_of(*it)));
            replicas.retain(|node| !stays_near || is_near(node));
            replicas.sort_by_key(machine_of);
            let (Some(rank), gateways) = (if stays_near { &nearby } else { &everywhere }) else { continue };
            // Within a column, gateways take the extra replicas of a hot range in turn.
            let in_column = |column: usize| {
                let is_there =
                    |node: &&NodeId| machine_of(node).and_then(|it| columns.get(it)) == Some(&column);
                let all = Vec::from_iter(replicas.iter().filter(is_there));
                Some(*all[(rank / READERS_COLUMN).checked_rem(all.len())?])
            };
            let grade = |node: NodeId| {
                machine_of(&node).and_then(|it| topology.starved_stores.get(it)).map_or(0, |it| *it)
            };
            if let [Some(first), Some(second), Some(third)] = [0, 1, READERS_COLUMN].map(in_column) {
                let [writers, readers] = lanes([first, second, third], *rank, grade);
                let calmest = calmest(&[first, second, third], grade);
                let in_turn = [0, 1].map(|step| calmest[(rank + step) % calmest.len()]);
                homes.by_range.insert(*id, [writers, if is_cold { in_turn } else { readers }]);
                homes
                    .of_readers
                    .extend((!is_cold && !writers[..1].contains(&readers[0])).then_some(readers[0]));
            } else if let Some(both) = in_turn(&calmest(&replicas, grade), *rank, gateways.len()) {
                homes.by_range.insert(*id, [both; 2]);
            }
        }
        homes
    }

    /// The home and its stand-in.
    pub fn get(&self, range: RangeId, lane: Lane) -> Option<[NodeId; 2]> {
        self.by_range.get(&range).map(|lanes| lanes[lane as usize])
    }

    pub fn is_cold(&self, node: NodeId) -> bool {
        self.cold.contains_key(&node)
    }

    /// The better one first.
    pub fn relays(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.cold.get(&node).copied().flatten().into_iter().flatten()
    }

    pub fn is_readers(&self, node: NodeId) -> bool {
        self.of_readers.contains(&node)
    }
}

/// Leaves out the replicas on starved machines, as long as two others remain.
fn calmest(replicas: &[NodeId], grade: impl Fn(NodeId) -> u8) -> Vec<NodeId> {
    let mut grades = Vec::from_iter(replicas.iter().map(|node| grade(*node)));
    grades.sort_unstable();
    let worst = grades.get(1).copied().unwrap_or(u8::MAX);
    replicas.iter().copied().filter(|node| grade(*node) <= worst).collect()
}

/// The home and the stand-in of the writers, and those of the readers, given a replica in each column.
///
/// If one of those is starved, the writers share the calmest and the readers have the next. Only from a badly starved machine do
/// the readers join the writers.
fn lanes(mut columns: [NodeId; REPLICAS], rank: usize, grade: impl Fn(NodeId) -> u8) -> [[NodeId; 2]; 2] {
    let [own, other, third] = [rank % 2, 1 - rank % 2, READERS_COLUMN].map(|column| columns[column]);
    if grade(own) == grade(other) && grade(own) == grade(third) {
        return [[own, other], [third, own]];
    }
    columns.sort_by_key(|node| grade(*node));
    match columns {
        [best, next, _] if grade(next) >= grade(best) + 2 => [[best, next]; 2],
        [best, next, _] => [[best, next], [next, best]],
    }
}

/// Gateways take the `replicas` in turn, and those that share a home take the others in turn as its stand-in. Those
/// that are left over have no home, and read from all alike.
fn in_turn(replicas: &[NodeId], rank: usize, gateways: usize) -> Option<[NodeId; 2]> {
    let each = gateways.checked_div(replicas.len())?;
    let stand_in = rank + 1 + (rank / replicas.len()).checked_rem(replicas.len() - 1).unwrap_or(0);
    let both = [rank, stand_in].map(|place| replicas[place % replicas.len()]);
    (rank < each * replicas.len() || each >= MANY).then_some(both)
}

/// The place that each machine most often has among a range's replicas, by name. So a few moves change no column.
fn columns(topology: &Topology) -> HashMap<&str, usize> {
    let mut counts = HashMap::<&str, [usize; REPLICAS]>::default();
    for range in topology.ranges.values().filter(|range| range.replicas.len() == REPLICAS) {
        let mut machines =
            Vec::from_iter(range.replicas.iter().filter_map(|it| Some(&*topology.nodes.get(it)?.machine)));
        machines.sort_unstable();
        machines.into_iter().enumerate().for_each(|(place, it)| counts.entry(it).or_default()[place] += 1);
    }
    let commonest = |counts: [usize; REPLICAS]| (0..REPLICAS).max_by_key(|place| counts[*place]).unwrap_or(0);
    counts.into_iter().map(|(machine, counts)| (machine, commonest(counts))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{NodeSpec, RangeMap};

    /// The zone of each gateway's home, if the gateways are in these zones and the replicas in a, b and c.
    fn zones_read(gateways: &str) -> String {
        let mut topology = Topology::empty(1);
        let mut add = |role, machine: String, zone: char| {
            topology.add_node(NodeSpec { zone: Some(zone.into()), ..NodeSpec::new(role, "", machine) })
        };
        gateways.char_indices().for_each(|(number, zone)| _ = add(Role::Gateway, number.to_string(), zone));
        let replicas = "abc".chars().map(|zone| add(Role::Storage, zone.into(), zone)).collect();
        topology.ranges = RangeMap::even(vec![RangeSpec { replicas, ..RangeSpec::default() }]);
        let homes = |number: usize| Homes::new(&topology, &number.to_string(), 4);
        let home = |number| homes(number).get(RangeId::default(), Lane::Readers).unwrap()[0];
        (0..gateways.len()).filter_map(|number| topology.zone_of(home(number))).collect()
    }

    #[test]
    fn gateways_read_in_their_own_zones_unless_a_replica_would_be_idle() {
        assert_eq!(zones_read("ccba"), "ccba");
        assert_eq!(zones_read("aaa"), "abc");
        assert_eq!(zones_read("ccbaab"), "ccbaab");
    }

    /// The machines from which each of the `gateways` reads the last of the `ranges`, for writers and for readers.
    /// Each machine's name is one letter.
    fn machines_read(gateways: &str, ranges: &[&str]) -> [String; 2] {
        machines_read_beside(gateways, ranges, "")
    }

    /// A machine is as badly `starved` as it is often named there.
    fn machines_read_beside(gateways: &str, ranges: &[&str], starved: &str) -> [String; 2] {
        let mut topology = Topology::empty(1);
        starved.chars().for_each(|machine| *topology.starved_stores.entry(machine.into()).or_default() += 1);
        let mut add = |role, machine: char| topology.add_node(NodeSpec::new(role, "", machine));
        gateways.chars().for_each(|machine| _ = add(Role::Gateway, machine));
        let range = |(id, machines): (u64, &&str)| {
            let replicas = machines.chars().map(|machine| add(Role::Storage, machine)).collect();
            RangeSpec { id: RangeId(id), replicas, ..RangeSpec::default() }
        };
        topology.ranges = RangeMap::even((0..).zip(ranges).map(range).collect());
        [Lane::Writers, Lane::Readers].map(|lane| {
            let homes = gateways.chars().map(|machine| Homes::new(&topology, &machine.to_string(), 4));
            let home = |homes: Homes| homes.get(RangeId(ranges.len() as u64 - 1), lane).unwrap()[0];
            homes.map(|homes| topology.nodes[&home(homes)].machine.clone()).collect()
        })
    }

    #[test]
    fn readers_have_a_replica_of_their_own_where_storage_has_machines_of_its_own() {
        assert_eq!(machines_read("123456", &["cab"]), ["ababab", "cccccc"]);
        assert_eq!(machines_read("123", &["cab"]), ["abc", "abc"]);
        assert_eq!(machines_read("abcdef", &["cab"]), ["abcabc", "abcabc"]);
    }

    #[test]
    fn a_starved_machine_is_read_only_if_the_lanes_could_not_be_kept_apart_without_it() {
        let read = |starved| machines_read_beside("123456", &["cab"], starved);
        assert_eq!(read("a"), ["bbbbbb", "cccccc"]);
        assert_eq!(read("c"), ["aaaaaa", "bbbbbb"]);
        assert_eq!(read("aab"), ["cccccc", "bbbbbb"]);
        assert_eq!(read("aacc"), ["bbbbbb", "bbbbbb"]);
        assert_eq!(read("abc"), read(""));
        assert_eq!(machines_read_beside("1234", &["cab"], "b"), ["acac", "acac"]);
    }

    #[test]
    fn the_extra_replicas_of_a_hot_range_keep_to_their_columns() {
        assert_eq!(machines_read("123456", &["abc", "def", "abcdf"]), ["abdbab", "ccffcc"]);
    }
}
