//! Transactions that are sent whole share their turns at a hot row, and no client can tell.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join, join_all, select};
use protocol::{Node, RangeMap, Role, Time};
use simulator::{Cluster, Dice, Disturbance, Effect};

use crate::support::{Connection, Transcript, World};

const SHOP: &str = "
    CREATE TABLE tiers (id int PRIMARY KEY, sold int NOT NULL); INSERT INTO tiers VALUES (1, 0), (2, 0);
    CREATE TABLE wallets (id int PRIMARY KEY, spent int); INSERT INTO wallets SELECT generate_series(0, 9), 0;
    CREATE TABLE tickets (buyer int PRIMARY KEY CHECK (buyer % 13 <> 5), tier int, number int);
    CREATE TABLE entries (id serial PRIMARY KEY, tier int, buyer int);
    CREATE FUNCTION buy(who int, wanted int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
      UPDATE tiers SET sold = sold + 1 WHERE id = wanted RETURNING sold INTO n;
      INSERT INTO entries (tier, buyer) VALUES (wanted, who);
      INSERT INTO tickets VALUES (who, wanted, n);
      RETURN n; END $$";

const TAKE: &str = "UPDATE tiers SET sold = sold + 1 WHERE id = $tier RETURNING sold";
const ISSUE: &str = "INSERT INTO entries (tier, buyer) VALUES ($tier, $buyer);
    INSERT INTO tickets SELECT $buyer, id, sold FROM tiers WHERE id = $tier";

fn world(turns_before_groups: u32) -> World {
    let mut world =
        World::on(Cluster::start_adjusted(|it| it.gateway.turns_before_groups = turns_before_groups));
    world.set_up(SHOP);
    world
}

fn grouped(gateways: &[Connection]) -> u64 {
    let metrics = gateways.iter().flat_map(|it| it.database.report().metrics);
    metrics.filter(|(name, _)| name == "gateway_grouped_commits_total").map(|(_, count)| count).sum()
}

/// Each gives the ticket's number first.
fn checkout(dice: &mut Dice) -> String {
    match dice.number() % 12 {
        0..3 => "SELECT buy($buyer, $tier)".into(),
        3 => format!("BEGIN; {TAKE}; {ISSUE}; COMMIT"),
        4 => format!("{TAKE}; UPDATE wallets SET spent = spent + 1 WHERE id = $buyer % 10; {ISSUE}"),
        5 => format!("{TAKE}; {ISSUE}; UPDATE wallets SET spent = spent + 1 WHERE id = $buyer % 10"),
        6 => format!("{TAKE}; {ISSUE}; SELECT FROM wallets WHERE id = 0 FOR UPDATE"),
        7 => format!("{TAKE}; {ISSUE}; SELECT txid_current() IS NULL"),
        8 => format!(
            "{TAKE}; SAVEPOINT s; UPDATE tiers SET sold = 0 WHERE id = $tier; ROLLBACK TO s; {ISSUE}; COMMIT"
        )
        .replacen("", "BEGIN; ", 1),
        _ => format!("{TAKE}; {ISSUE}"),
    }
}

/// What a buyer was told: the number of its ticket, or an error's code.
type Answers = BTreeMap<u32, Result<u32, String>>;

async fn buy(mut connection: Connection, mut dice: Dice, client: u32, timeouts: bool) -> Answers {
    let mut answers = Answers::new();
    for buyer in (0..20).map(|round| 100 * client + round) {
        if timeouts {
            connection.ask(&format!("SET statement_timeout = {}", dice.pick(&[0, 0, 0, 3, 8, 20]))).await;
        }
        let tier = dice.between(1..=2).to_string();
        let text = checkout(&mut dice).replace("$buyer", &buyer.to_string()).replace("$tier", &tier);
        let answer = match connection.run(&text).await {
            Ok(lines) => Ok(lines.iter().find_map(|line| line.parse().ok()).unwrap()),
            Err(error) => Err(error.code.to_string()),
        };
        if answer.is_err() {
            connection.ask("ROLLBACK").await;
        }
        answers.insert(buyer, answer);
    }
    answers
}

fn judge(world: &mut World, answers: Answers, seed: u64) {
    let mut auditor = world.connect();
    let tickets = world.ask(&mut auditor, "SELECT buyer, number FROM tickets");
    let parse = |row: &str| row.split_once(" | ").map(|(a, b)| (a.parse().unwrap(), b.parse().unwrap()));
    let tickets = BTreeMap::<u32, u32>::from_iter(tickets.split("; ").filter_map(parse));
    for (buyer, answer) in answers {
        match answer.as_ref().map_err(String::as_str) {
            Ok(number) => assert_eq!(tickets.get(&buyer), Some(number), "seed {seed}, buyer {buyer}"),
            Err("40003") => {}
            Err(code) => {
                assert_eq!(tickets.get(&buyer), None, "seed {seed}: buyer {buyer} was told {code}");
                let is_due = matches!(code, "40001" | "57014") || code == "23514" && buyer % 13 == 5;
                assert!(is_due, "seed {seed}: buyer {buyer} was told {code}");
            }
        }
    }
    // Tickets have no gaps, and their entries' ids are in the same order.
    let audit = "SELECT count(*) FILTER (WHERE number IS DISTINCT FROM place), count(*) - (SELECT sum(sold) FROM tiers)
        FROM (SELECT number, row_number() OVER (PARTITION BY e.tier ORDER BY e.id) AS place
              FROM entries e FULL JOIN tickets USING (buyer)) numbered";
    assert_eq!(world.ask(&mut auditor, audit), "0 | 0", "seed {seed}");
}

fn sell(seed: u64, timeouts: bool, mut disturb: impl FnMut(&mut World, &[Connection], &mut Dice)) {
    let (mut world, mut dice) = (world(1), Dice::new(seed));
    let (gateways, clock) = ([(); 2].map(|()| world.connect()), world.cluster.clock());
    let client = |client: u32| buy(gateways[client as usize % 2].neighbour(), dice.fork(), client, timeouts);
    let mut clients = pin!(join_all(Vec::from_iter((0..16).map(client))));
    let answers = loop {
        let pause = Duration::from_millis(dice.between(20..=300));
        match world.cluster.block_on(select(&mut clients, pin!(clock.sleep(pause)))) {
            Either::Left((answers, _)) => break answers.into_iter().flatten().collect(),
            Either::Right(_) => disturb(&mut world, &gateways, &mut dice),
        }
    };
    assert!(grouped(&gateways) > 10, "seed {seed}: only {} commits were shared", grouped(&gateways));
    world.cluster.block_on(clock.sleep(Duration::from_secs(3)));
    judge(&mut world, answers, seed);
}

#[test]
fn each_buyer_gets_the_number_that_it_was_told() {
    (0..3).for_each(|seed| sell(seed, false, |_, _, _| {}));
}

#[test]
fn a_member_that_is_cancelled_leaves_nothing() {
    (0..3).for_each(|seed| sell(seed, true, |_, _, _| {}));
}

#[test]
fn groups_keep_their_word_through_faults() {
    for seed in 0..6 {
        let mut left = 4;
        sell(seed, false, |world, _, dice| {
            left -= 1;
            match dice.number() % 4 {
                _ if left < 0 => {}
                0 => world.cluster.restart(Role::Checker),
                1 => world.cluster.restart(Role::Journal),
                2 => world.cluster.restart(Role::Sequencer),
                _ => world
                    .cluster
                    .rearrange(|it| it.checkers = RangeMap::even(vec![None; dice.between(1..=3)])),
            }
        });
    }
}

/// Runs `body` beside eight clients of the same thread that keep tier 1 hot, and returns how many commits were shared.
fn beside_crowd(world: &mut World, body: impl AsyncFnOnce(&Connection)) -> u64 {
    let (gateway, is_over) = (world.connect(), Cell::new(false));
    let crowd = join_all((0..8).map(async |_| {
        let mut connection = gateway.neighbour();
        while !is_over.get() {
            connection.ask(&TAKE.replace("$tier", "1")).await;
        }
    }));
    let own = async {
        gateway.wait(50).await;
        body(&gateway).await;
        is_over.set(true);
    };
    world.cluster.block_on(join(crowd, own));
    grouped(&[gateway])
}

#[test]
fn a_follower_sees_every_commit_that_was_acknowledged_before_it_began() {
    let mut world = world(1);
    let mut other = world.connect();
    // The leader's grant then tells of an epoch that is long past.
    let from = world.cluster.topology().nodes_in(Role::Router).collect();
    let to = world.cluster.topology().nodes_in(Role::Checker).collect();
    let effect = Effect::Slow { by: Duration::from_millis(5) };
    world.cluster.world.network.disturb(Disturbance { from, to, effect, until: Time::NEVER });
    let shared = beside_crowd(&mut world, async |gateway| {
        let mut own = gateway.neighbour();
        for round in 1..=40 {
            other.ask(&format!("UPDATE wallets SET spent = {round} WHERE id = 3")).await;
            let text = format!("{}; SELECT spent FROM wallets WHERE id = 3", TAKE.replace("$tier", "1"));
            assert_eq!(own.run(&text).await.unwrap().last(), Some(&round.to_string()));
        }
    });
    assert!(shared > 40, "only {shared} commits were shared");
}

#[test]
fn a_follower_sees_every_commit_although_its_leader_is_granted_the_row_unchanged() {
    let mut world = world(1);
    let (mut holder, mut other, gateway) = (world.connect(), world.connect(), world.connect());
    let take = TAKE.replace("$tier", "1");
    world.cluster.block_on(join_all((0..4).map(async |_| gateway.neighbour().ask(&take).await)));
    world.ask(&mut holder, &format!("BEGIN; {take}"));
    let lead = async { gateway.neighbour().ask(&take).await };
    let follow = async {
        gateway.wait(20).await;
        other.ask("UPDATE wallets SET spent = 7 WHERE id = 3").await;
        gateway.neighbour().run(&format!("{take}; SELECT spent FROM wallets WHERE id = 3")).await.unwrap()
    };
    let release = async {
        gateway.wait(60).await;
        holder.ask("ROLLBACK").await
    };
    let (seen, _) = world.cluster.block_on(join(follow, join(lead, release)));
    assert_eq!(seen.last().unwrap(), "7");
}

/// How many tickets of tier 1 have been committed by now.
async fn sold(observer: &mut Connection) -> u32 {
    observer.ask("SELECT sold FROM tiers WHERE id = 1").await.parse().unwrap()
}

#[test]
fn a_follower_sets_no_sequence_to_what_may_not_commit() {
    beside_crowd(&mut world(1), async |gateway| {
        let (mut own, mut observer) = (gateway.neighbour(), gateway.neighbour());
        own.ask("CREATE SEQUENCE shown").await;
        for _ in 0..10 {
            let show = "SELECT setval('shown', sold) FROM tiers WHERE id = 1; SELECT pg_sleep(0.05)";
            let watch = async {
                for _ in 0..30 {
                    let shown = observer.ask("SELECT last_value FROM shown").await.parse::<u32>().unwrap();
                    // Its own ticket is the one more.
                    assert!(shown <= sold(&mut observer).await + 1, "{shown} was shown too soon");
                    observer.wait(2).await;
                }
            };
            join(own.ask(&format!("{}; {show}", TAKE.replace("$tier", "1"))), watch).await;
        }
    });
}

#[test]
fn a_follower_that_is_cancelled_has_its_answers_taken_back() {
    beside_crowd(&mut world(1), async |gateway| {
        let (mut own, mut taken_back) = (gateway.neighbour(), 0);
        let lookups =
            Vec::from_iter((0..30).map(|buyer| format!("SELECT FROM tickets WHERE buyer = {buyer}")));
        let text = format!("{}; {}", TAKE.replace("$tier", "1"), lookups.join("; "));
        for wait in 1..=20 {
            let (canceller, mut transcript) = (own.session.canceller(), Transcript::default());
            let cancel = async {
                gateway.wait(wait).await;
                canceller.cancel();
            };
            let (done, ()) = join(own.session.simple(&text, &mut transcript), cancel).await;
            let position = own.session.take_unsettled_position();
            assert!(
                position.is_none() || done.is_err() && position == Some(0),
                "{position:?} after {done:?}"
            );
            taken_back += usize::from(position.is_some());
            own.ask("SELECT").await;
        }
        assert!(taken_back > 0, "no follower was cancelled");
    });
}

#[test]
fn a_consumer_is_sent_each_transaction_by_itself() {
    let mut world = world(1);
    world.set_up("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
    assert_eq!(beside_crowd(&mut world, async |gateway| gateway.wait(200).await), 0);
}

/// The simulated time that 32 clients of one thread take for 640 of these.
fn time(turns_before_groups: u32, text: &str) -> f64 {
    let mut world = world(turns_before_groups);
    let (gateway, clock) = (world.connect(), world.cluster.clock());
    let began = clock.now();
    world.cluster.block_on(join_all((0..32).map(async |client| {
        let mut connection = gateway.neighbour();
        for buyer in (0..20).map(|round| 13 * (100 * client + round)) {
            connection.run(&text.replace("$buyer", &buyer.to_string()).replace("$tier", "1")).await.unwrap();
        }
    })));
    (clock.now() - began).as_secs_f64()
}

#[test]
fn a_hot_row_serves_several_times_as_many_in_groups() {
    for text in [
        TAKE,
        "UPDATE tiers SET sold = sold + 1 WHERE id = $tier; INSERT INTO entries (tier, buyer) VALUES ($tier, $buyer)",
    ] {
        let [alone, grouped] = [u32::MAX, 3].map(|turns| time(turns, text));
        println!("{text}: {alone} s alone, and {grouped} s in groups");
        assert!(alone > 4.0 * grouped, "{text} took {alone} s, and {grouped} s in groups");
    }
}

#[test]
fn a_crowd_that_comes_to_an_idle_row_commits_in_groups_at_once() {
    let mut world = world(3);
    let gateway = world.connect();
    // All come at once to a row that is not hot yet, so all are in its queue before any has had a turn.
    world.cluster.block_on(join_all((0..300).map(async |_| {
        let mut connection = gateway.neighbour();
        for _ in 0..2 {
            connection.run(&TAKE.replace("$tier", "1")).await.unwrap();
        }
    })));
    let shared = grouped(&[gateway]);
    assert!(shared > 550, "only {shared} commits were shared");
}

#[test]
fn a_follower_that_runs_long_does_not_keep_the_others_from_committing() {
    let mut world = world(1);
    world.set_up(
        "CREATE FUNCTION dawdle() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
           FOR n IN 1..4000 LOOP PERFORM FROM tickets WHERE buyer = n; END LOOP; END $$",
    );
    let (mut holder, gateway, clock) = (world.connect(), world.connect(), world.cluster.clock());
    let take = TAKE.replace("$tier", "1");
    let buy = async |delay, text: &str| {
        gateway.wait(delay).await;
        gateway.neighbour().run(text).await.unwrap();
        clock.now()
    };
    world.cluster.block_on(join_all((0..4).map(|_| buy(0, &take))));
    world.ask(&mut holder, &format!("BEGIN; {take}"));
    let (began, slow) = (clock.now(), format!("{take}; SELECT dawdle()"));
    let release = async {
        gateway.wait(30).await;
        holder.ask("COMMIT").await
    };
    let (ends, _) = world.cluster.block_on(join(join_all([buy(0, &take), buy(10, &slow)]), release));
    let [quick, slow] = [0, 1].map(|place| ends[place] - began);
    assert!(quick > Duration::from_millis(200), "it has not been in a group: {quick:?}");
    assert!(quick < Duration::from_millis(400) && slow > 2 * quick, "{quick:?} beside {slow:?}");
    assert_eq!(world.ask(&mut holder, "SELECT sold FROM tiers WHERE id = 1"), "7");
}

#[test]
fn a_transaction_that_waits_for_its_leader_is_seen_to_wait_for_the_holder() {
    let mut world = world(1);
    let (mut holder, gateway) = (world.connect(), world.connect());
    let take = TAKE.replace("$tier", "1");
    let crowd = || join_all((0..4).map(async |_| gateway.neighbour().ask(&take).await));
    world.cluster.block_on(crowd());
    world.ask(&mut holder, &format!("BEGIN; {take}"));
    let mut last = world.connect();
    let startup = [("user".into(), "ledgerline".into()), ("database".into(), "ledgerline".into())];
    last.session = session::Session::new(gateway.engine.clone(), 77, &startup).unwrap();
    world.cluster.block_on(last.session.enter_database(&startup, None)).unwrap();
    let follow = async {
        gateway.wait(20).await;
        last.ask(&take).await
    };
    let watch = async {
        gateway.wait(50).await;
        let is_blocked = holder.ask("SELECT pg_blocking_pids(77) = ARRAY[pg_backend_pid()]").await;
        holder.ask("COMMIT").await;
        is_blocked
    };
    assert_eq!(world.cluster.block_on(join(join(crowd(), follow), watch)).1, "t");
}

/// Has `members` run as a group at tier 1, in their order, once a holder of that row has run `ending`. Each is given a
/// connection, and must begin at once. `meanwhile` begins when the holder has ended.
fn in_group<const N: usize, T>(
    world: &mut World,
    ending: &str,
    member: impl AsyncFn(usize, &mut Connection) -> String,
    meanwhile: impl AsyncFnOnce(&mut Connection, &[session::Canceller]) -> T,
) -> ([String; N], T) {
    in_group_at(&world.connect(), world, ending, member, meanwhile)
}

fn in_group_at<const N: usize, T>(
    gateway: &Connection,
    world: &mut World,
    ending: &str,
    member: impl AsyncFn(usize, &mut Connection) -> String,
    meanwhile: impl AsyncFnOnce(&mut Connection, &[session::Canceller]) -> T,
) -> ([String; N], T) {
    let (mut holder, take) = (world.connect(), take());
    world.cluster.block_on(join_all((0..4).map(async |_| gateway.neighbour().ask(&take).await)));
    world.ask(&mut holder, &format!("BEGIN; {take}"));
    let mut connections = [(); N].map(|()| gateway.neighbour());
    let cancellers = connections.each_ref().map(|it| it.session.canceller());
    let members = join_all(connections.iter_mut().enumerate().map(async |(place, connection)| {
        connection.wait(40 * place as u64).await;
        member(place, connection).await
    }));
    let release = async {
        holder.wait(40 * N as u64 + 20).await;
        holder.run(ending).await.unwrap();
        meanwhile(&mut holder, &cancellers).await
    };
    let (answers, found) = world.cluster.block_on(join(members, release));
    (answers.try_into().unwrap(), found)
}

fn take() -> String {
    TAKE.replace("$tier", "1")
}

/// It takes about a millisecond for each five `lookups`.
fn dawdling(lookups: u32) -> String {
    format!(
        "CREATE FUNCTION dawdle() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
           FOR n IN 1..{lookups} LOOP PERFORM FROM tickets WHERE buyer = n; END LOOP; RETURN 0; END $$"
    )
}

#[test]
fn a_follower_sees_a_state_that_the_database_has_had() {
    for look in [
        "SELECT spent FROM wallets WHERE id = 3",
        "SELECT count(*) FROM (SELECT FROM wallets WHERE spent = 1 AND id = 3 FOR UPDATE SKIP LOCKED) w",
    ] {
        let mut world = world(1);
        world.set_up(&dawdling(200));
        let texts = [take(), format!("{}; {look}; SELECT dawdle()", take())];
        let member = async |place: usize, it: &mut Connection| it.run(&texts[place]).await.unwrap().join(" ");
        // This commits while the group runs, so the follower may not see the leader's commit without it.
        let spend = async |other: &mut Connection, _: &[_]| {
            other.wait(10).await;
            other.ask("INSERT INTO wallets VALUES (10, 0); DELETE FROM wallets WHERE id = 3; INSERT INTO wallets VALUES (3, 1)").await;
            sold(other).await
        };
        let ([_, follower], sold_then) = in_group(&mut world, "COMMIT", member, spend);
        assert_eq!(sold_then, 5, "the leader was not waiting for its follower");
        let numbers = Vec::from_iter(follower.split(' ').filter(|it| it.parse::<u32>().is_ok()));
        assert_eq!(numbers[1], "1", "{look}: {follower}");
    }
}

#[test]
fn only_a_first_statement_follows() {
    let search = "SELECT count(*) FROM (SELECT FROM tickets FOR UPDATE SKIP LOCKED) free";
    let texts =
        [take(), format!("{search}; UPDATE tiers SET sold = sold + 1 WHERE id = 1 RETURNING sold / 100")];
    let member = async |place: usize, it: &mut Connection| it.ask(&texts[place]).await;
    let ending = "INSERT INTO tickets VALUES (1); UPDATE tiers SET sold = 100 WHERE id = 1; COMMIT";
    let mut world = world(1);
    let mut holder = world.connect();
    let ([_, second], ()) = in_group(&mut world, ending, member, async |_, _| {});
    assert_eq!(second, "1; ?column?:int4; 1");
    assert_eq!(world.ask(&mut holder, "SELECT sold FROM tiers WHERE id = 1"), "102");
}

#[test]
fn a_member_that_is_cancelled_is_answered_at_once_and_with_its_locks_free() {
    for millis in [100, 115] {
        let mut world = world(1);
        let gateway = world.set_up(&dawdling(40));
        // The follower is then in the middle of a long wait when the cancel comes.
        let (from, to) =
            (world.cluster.topology().nodes_in(Role::Storage).collect(), vec![world.gateway_of(&gateway)]);
        let effect = Effect::Slow { by: Duration::from_millis(30) };
        world.cluster.world.network.disturb(Disturbance { from, to, effect, until: Time::NEVER });
        let (rival, clock) = (Cell::new(Some(world.set_up("SELECT FROM wallets"))), world.cluster.clock());
        let cancelled_at = Cell::new(Time::ZERO);
        let member = async |place: usize, it: &mut Connection| {
            if place == 1 {
                return it.ask(&format!("{}; SELECT dawdle()", take())).await;
            }
            let told = it.ask(&format!("{}; UPDATE wallets SET spent = 1 WHERE id = 3", take())).await;
            assert!(clock.now() - cancelled_at.get() < Duration::from_millis(3), "{told} has come late");
            let mut rival = rival.take().unwrap();
            format!("{told}, {}", rival.ask("SELECT id FROM wallets WHERE id = 3 FOR UPDATE NOWAIT").await)
        };
        let cancel = async |other: &mut Connection, members: &[session::Canceller]| {
            other.wait(millis).await;
            cancelled_at.set(clock.now());
            members[0].cancel();
        };
        let ([first, second], ()) = in_group_at(&gateway, &mut world, "COMMIT", member, cancel);
        assert_eq!([first, second], ["ERROR 57014, 3", "6; dawdle:int4; 0"]);
    }
}

#[test]
fn a_transaction_that_could_not_be_run_again_joins_no_group() {
    let take = take();
    for (text, answer) in [
        (format!("BEGIN; {take}; COMMIT AND CHAIN; COMMIT"), "BEGIN; sold:int4; 7; COMMIT; COMMIT"),
        (format!("{take}; COPY tickets FROM STDIN"), "7; COPY 0"),
        (format!("{take}; DISCARD SEQUENCES"), "7; DISCARD SEQUENCES"),
    ] {
        let member = async |place: usize, it: &mut Connection| it.ask([&take, &text][place]).await;
        assert_eq!(in_group::<2, _>(&mut world(1), "COMMIT", member, async |_, _| {}).0[1], answer);
    }
}

#[test]
fn a_pipeline_gets_its_answers_up_to_the_message_that_fails() {
    let take = take();
    for (later, values, answer) in [
        ("DEALLOCATE ALL", vec![], "7; UPDATE 1; DEALLOCATE ALL; None"),
        ("SELECT $1::int", vec!["seven".to_owned()], "7; UPDATE 1; Some(\"22P02\")"),
    ] {
        let member = async |place: usize, it: &mut Connection| {
            let (steps, mut transcript) = ([(&*take, &[][..]), (later, &values[..])], Transcript::default());
            let error = it.pipeline(&steps[..=place], &mut transcript).await.err();
            format!("{}; {:?}", transcript.lines.join("; "), error.map(|it| it.code.to_string()))
        };
        assert_eq!(in_group::<2, _>(&mut world(1), "COMMIT", member, async |_, _| {}).0[1], answer);
    }
}

#[test]
fn a_group_gives_back_the_numbers_that_its_members_have_not_used() {
    let (mut world, enter) = (world(1), "INSERT INTO entries (tier) VALUES (1)");
    let mut owner = world.set_up(&[enter; 20].join("; "));
    let texts = [format!("{}; {enter}", take()), take(), take()];
    let member = async |place: usize, it: &mut Connection| it.ask(&texts[place]).await;
    in_group::<3, _>(&mut world, "COMMIT", member, async |_, _| {});
    assert_eq!(world.ask(&mut owner, &format!("{enter} RETURNING id")), "22");
}

#[test]
fn a_followers_number_is_drawn_only_once_its_table_has_a_writer() {
    let mut world = world(1);
    world.set_up(&format!(
        "{}; CREATE TABLE outbox (id int PRIMARY KEY DEFAULT nextval('entries_id_seq')); {}",
        dawdling(60),
        ["INSERT INTO entries DEFAULT VALUES"; 20].join("; ")
    ));
    let send = "INSERT INTO outbox DEFAULT VALUES RETURNING id";
    let texts = [
        format!("{}; INSERT INTO entries DEFAULT VALUES; SELECT dawdle()", take()),
        format!("{}; {send}", take()),
    ];
    let member =
        async |place: usize, it: &mut Connection| it.run(&texts[place]).await.unwrap().pop().unwrap();
    let (gateway, before) = (world.connect(), Cell::new(0));
    let poll = async |other: &mut Connection, _: &[_]| {
        before.set(grouped(std::slice::from_ref(&gateway)));
        while other.ask("SELECT last_value FROM entries_id_seq").await == "20" {}
        other.ask(send).await
    };
    let ([_, later], seen) = in_group_at(&gateway, &mut world, "COMMIT", member, poll);
    assert_eq!(seen, "23", "the leader was to take 21 and 22, and to be running still");
    assert_eq!(grouped(&[gateway]), before.get() + 1, "they were not in a group");
    assert_eq!(later, "24", "it has filled a gap that had no writer");
}
