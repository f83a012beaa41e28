//! Statements as plain closures, on a clock that moves only when the story says so.

use std::cell::Cell;
use std::hint::black_box;
use std::pin::pin;
use std::rc::Rc;
use std::sync::mpsc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use governor::{Governor, Host, Limits, Pause, Stop, offload, stoppable, work};

#[global_allocator]
static ALLOCATOR: governor::Allocator = governor::Allocator;

#[derive(Clone, Default)]
struct World {
    now_micros: Rc<Cell<i64>>,
    is_cancelled: Rc<Cell<bool>>,
    has_clients: Rc<Cell<bool>>,
    is_awaited: Rc<Cell<bool>>,
    rested: Rc<Cell<Duration>>,
}

impl Host for World {
    fn now_micros(&self) -> i64 {
        self.now_micros.get()
    }

    fn pause(&self, duration: Duration) -> Pause {
        self.rested.update(|rested| rested + duration);
        Box::pin(async {})
    }

    fn has_clients(&self) -> bool {
        self.has_clients.get()
    }

    fn is_awaited(&self) -> bool {
        self.is_awaited.get()
    }

    fn rest_after(&self, slice: Duration, longest: Duration) -> Pause {
        self.pause(slice.min(longest))
    }

    fn is_cancelled(&self) -> bool {
        self.is_cancelled.get()
    }
}

/// Runs `statement`, and calls `meanwhile` whenever it gives up the thread.
fn run<T>(limits: Limits, statement: impl FnOnce() -> T, mut meanwhile: impl FnMut(&World)) -> T {
    let world = World::default();
    let governor = Governor::new(world.clone());
    governor.begin_statement(limits);
    let statement = pin!(async { statement() });
    let mut governed = pin!(governor.run(statement));
    loop {
        match governed.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => return result,
            Poll::Pending => meanwhile(&world),
        }
    }
}

fn spin() {
    loop {
        work(1);
    }
}

#[test]
fn only_a_long_statement_rests_and_only_beside_clients_who_do_not_wait_for_it() {
    let rests = |slices: u32, has_clients: bool, is_awaited: bool| {
        let (mut preemptions, mut rested) = (0, Duration::ZERO);
        let meanwhile = |world: &World| {
            (preemptions, rested) = (preemptions + 1, world.rested.get());
            world.has_clients.set(has_clients);
            world.is_awaited.set(is_awaited);
            world.is_cancelled.set(preemptions >= slices);
        };
        assert_eq!(run(Limits::NONE, || stoppable(spin), meanwhile), Err(Stop::Cancelled));
        !rested.is_zero()
    };
    assert_eq!([rests(390, true, false), rests(450, false, false), rests(450, true, true)], [false; 3]);
    assert!(rests(450, true, false));
}

#[test]
fn an_endless_loop_lets_others_run_and_obeys_a_cancel_or_a_deadline() {
    let cancel = |world: &World| world.is_cancelled.set(true);
    assert_eq!(run(Limits::NONE, || stoppable(spin), cancel), Err(Stop::Cancelled));
    let limits = Limits { deadline_micros: Some(5), ..Limits::NONE };
    let tick = |world: &World| world.now_micros.update(|now| now + 1);
    assert_eq!(run(limits, || stoppable(spin), tick), Err(Stop::TimedOut));
}

#[test]
fn nothing_is_stopped_outside_a_stoppable() {
    let commit = || (0..1_000_000).inspect(|_| work(1)).count();
    assert_eq!(run(Limits::NONE, commit, |world| world.is_cancelled.set(true)), 1_000_000);
}

#[test]
fn a_statement_is_charged_for_what_it_holds_and_not_for_what_others_do() {
    let limits = Limits { memory_bytes: 8 << 20, ..Limits::NONE };
    let megabytes = || (0..100).map(|_| black_box(vec![1u8; 1 << 20])).inspect(|_| work(100_000));
    let mut of_others = Vec::new();
    let passing = run(limits, || stoppable(|| megabytes().count()), |_| of_others.push(vec![1u8; 16 << 20]));
    assert_eq!((passing, of_others.is_empty()), (Ok(100), false));
    let too_much = Err(Stop::StatementMemory { limit_bytes: 8 << 20 });
    assert_eq!(run(limits, || stoppable(|| megabytes().collect::<Vec<_>>().len()), |_| {}), too_much);
}

#[test]
fn endless_recursion_is_stopped() {
    fn descend(depth: u64) -> u64 {
        work(1);
        if black_box(true) { black_box(descend(depth + 1)) + depth } else { 0 }
    }
    assert_eq!(run(Limits::NONE, || stoppable(|| descend(0)), |_| {}), Err(Stop::Stack));
}

#[test]
fn dropping_a_preempted_statement_drops_what_it_holds() {
    let (governor, held) = (Governor::new(World::default()), Rc::new(()));
    {
        let statement = pin!(async {
            let _held = held.clone();
            stoppable(spin)
        });
        let mut governed = pin!(governor.run(statement));
        assert!(governed.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        assert_eq!(Rc::strong_count(&held), 2);
    }
    assert_eq!((Rc::strong_count(&held), governor::is_governed()), (1, false));
}

#[test]
fn a_panic_is_not_taken_for_a_stop() {
    let buggy = || run(Limits::NONE, || stoppable(|| panic!("a bug")), |_| {});
    assert!(std::panic::catch_unwind(buggy).is_err());
    assert!(!governor::is_governed());
}

/// The helpers are the whole process's, so the stories that use them take turns.
fn allow_helpers(most: usize) -> std::sync::MutexGuard<'static, ()> {
    static TURN: std::sync::Mutex<()> = std::sync::Mutex::new(());
    let turn = TURN.lock().unwrap_or_else(std::sync::PoisonError::into_inner);
    governor::allow_helper_threads(most);
    turn
}

#[test]
fn a_session_gets_no_second_helper_while_one_that_it_abandoned_goes_on() {
    let _helpers = allow_helpers(8);
    let (release, released) = mpsc::channel::<()>();
    let (has_abandoned, waits) = (Cell::new(false), Cell::new(0));
    let mut release = Some(release);
    let statements = || {
        assert_eq!(stoppable(|| offload(0, move || released.recv().is_ok())), Err(Stop::Cancelled));
        has_abandoned.set(true);
        offload(0, || ());
        waits.get()
    };
    let meanwhile = |world: &World| {
        world.is_cancelled.set(!has_abandoned.get());
        waits.update(|waits| waits + 1);
        std::thread::sleep(Duration::from_millis(1));
        release.take_if(|_| waits.get() == 100);
    };
    assert!(run(Limits::NONE, statements, meanwhile) >= 100);
}

#[test]
fn a_statement_ends_without_waiting_for_its_helper() {
    let _helpers = allow_helpers(1);
    assert_eq!(run(Limits::NONE, || offload(0, || 6 * 7), |_| {}), 42);

    let ((release, released), (start, started)) = (mpsc::channel::<()>(), mpsc::channel());
    let deaf_and_then_endless = move || {
        start.send(()).unwrap();
        released.recv().unwrap_err();
        spin();
    };
    let cancel = |world: &World| world.is_cancelled.set(started.try_recv().is_ok());
    assert_eq!(
        run(Limits::NONE, || stoppable(|| offload(0, deaf_and_then_endless)), cancel),
        Err(Stop::Cancelled)
    );
    // The only helper is free again once it has reached a checkpoint.
    drop(release);
    assert_eq!(run(Limits::NONE, || offload(0, || 6 * 7), |_| {}), 42);
}

#[test]
fn a_pass_that_gives_way_is_not_stopped_and_stays_uncharged() {
    let pass = |steps| {
        let (mut turns, limits) = (0, Limits { memory_bytes: 1 << 30, ..Limits::NONE });
        let fill = || Vec::from_iter(governor::Pace::giving_way().over(0..steps).map(|_| vec![0u8; 1024]));
        let charged = || governor::measured(|| governor::uncharged(fill)).1;
        let cancel = |world: &World| {
            turns += 1;
            world.is_cancelled.set(true)
        };
        (run(limits, || stoppable(charged), cancel), turns)
    };
    assert_eq!(pass(governor::STEPS_PER_SLICE - 1), (Ok(0), 0));
    assert_eq!(pass(3 * governor::STEPS_PER_SLICE + 100), (Ok(0), 3));
}
