//! The fields of format 7 that the recorded directories leave empty, such as those of moves, eras and maintenance.

use protocol::format::v7;
use protocol::message::cut::Cut;
use protocol::*;
use std::time::Duration;

/// As commit e0bd83f0 encoded it. Every field is filled, and no two numbers are alike.
const CUT_WITH_A_TOPOLOGY: &[u8] = &[
    1, 2, 3, 4, 1, 5, 6, 7, 8, 1, 0, 10, 11, 1, 12, 13, 14, 15, 16, 1, 17, 18, 1, 19, 20, 2, 128, 194, 215,
    47, 6, 1, 0, 1, 97, 1, 109, 1, 1, 122, 0, 2, 1, 1, 97, 1, 109, 1, 1, 122, 0, 3, 2, 1, 97, 1, 109, 1, 1,
    122, 0, 4, 3, 1, 97, 1, 109, 1, 1, 122, 0, 5, 4, 1, 97, 1, 109, 1, 1, 122, 1, 6, 5, 1, 97, 1, 109, 1, 1,
    122, 0, 1, 22, 1, 23, 1, 24, 0, 1, 1, 0, 5, 255, 255, 255, 255, 255, 1, 25, 2, 0, 1, 128, 0, 1, 128, 5,
    255, 255, 255, 255, 255, 1, 26, 27, 1, 0, 5, 255, 255, 255, 255, 255, 0, 0, 0, 0, 33, 1, 1, 109, 34, 1,
    1, 115, 35, 36, 37, 1, 38, 1, 1, 39, 40, 41, 0, 1, 0, 5, 255, 255, 255, 255, 255, 28, 29, 1, 30, 1, 31,
    1, 32, 1, 1, 1, 42, 1, 43, 9,
];

#[test]
fn every_field_is_converted() {
    let cut = Cut::try_from(codec::decode::<v7::Cut>(CUT_WITH_A_TOPOLOGY).unwrap()).unwrap();
    assert_eq!([cut.previous, cut.epoch, cut.schema_changed, cut.unwanted], [1, 2, 8, 9].map(Epoch));
    assert_eq!((cut.era, cut.generation), (Era(3), Generation(4)));
    assert_eq!(cut.positions, [(JournalId(5), Position { index: 6, term: 7 })]);
    assert_eq!(cut.throttled.spans(), [KeyRange { start: [42][..].into(), end: [43][..].into() }]);

    let owner = |node| PartitionOwner { node: NodeId(node), incarnation: node + 1 };
    let roles = [Role::Gateway, Role::Checker, Role::Journal, Role::Sequencer, Role::Router, Role::Storage];
    let node = |role| NodeSpec {
        zone: Some("z".into()),
        draining: role == Role::Router,
        ..NodeSpec::new(role, "a", "m")
    };
    let journal = JournalSpec { replicas: vec![NodeId(24)], open: false, founding: true };
    let joining = vec![Join { node: NodeId(31), replaces: Some(NodeId(32)) }];
    let range = RangeSpec { id: RangeId(28), since: Epoch(29), replicas: vec![NodeId(30)], joining };
    let slot = Slot {
        id: AttemptId { gateway: NodeId(35), number: 36 },
        after: Epoch(37),
        scope: Some(SlotScope { database: 38, wants_all_tables: true }),
        state: vec![39].into(),
    };
    let expected = Topology {
        version: 11,
        past_eras: [(Era(12), Epoch(13))].into(),
        since: Epoch(14),
        generation: Generation(15),
        succession: Succession {
            from: Generation(16),
            well: vec![owner(17)],
            hard_to_reach: vec![owner(19)],
            grace: Duration::from_millis(2100),
        },
        nodes: (1..).map(NodeId).zip(roles.map(node)).collect(),
        sequencer: vec![NodeId(22)],
        journals: [(JournalId(23), journal)].into(),
        shards: RangeMap::even(vec![vec![NodeId(25)]]),
        checkers: RangeMap::even(vec![None, Some(owner(26))]),
        ranges: RangeMap::even(vec![range]),
        timeline: Default::default(),
        ranges_since: Epoch(33),
        maintenance: [("m".into(), Epoch(34))].into(),
        slots: [("s".into(), slot)].into(),
        spent: (NodeId(40), JournalId(41)),
        ..Topology::empty(10)
    };
    assert_eq!(cut.topology.unwrap().apply(&Topology::empty(0)).as_ref(), Some(&expected));
    assert_eq!(codec::decode(&codec::encode(&expected)), Ok(expected));
}
