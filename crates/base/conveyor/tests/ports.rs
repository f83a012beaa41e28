//! Tasks on a conveyor, with ordinary threads at the other ends of their sockets.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::thread;
use std::time::Duration;

use conveyor::{Conveyor, Port};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

type Task<'a> = Pin<Box<dyn Future<Output = ()> + 'a>>;

fn task<'a>(future: impl Future<Output = ()> + 'a) -> Task<'a> {
    Box::pin(future)
}

/// A request's kind is its first byte.
fn run<'a>(tasks: impl IntoIterator<Item = Task<'a>>) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let mut conveyor = Conveyor::new(|input| input.first().map_or(0, |&byte| byte.into())).unwrap();
        tasks.into_iter().for_each(|task| conveyor.push(task));
        let all = poll_fn(|owner| conveyor.poll(owner));
        tokio::time::timeout(Duration::from_secs(60), all).await.expect("a task hangs").unwrap();
    });
}

/// The far end has the type of a Unix socket either way.
fn pair(is_tcp: bool) -> (Port, UnixStream) {
    if !is_tcp {
        let (near, far) = UnixStream::pair().unwrap();
        return (Port::new(near).unwrap(), far);
    }
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let far = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    (Port::new(listener.accept().unwrap().0).unwrap(), OwnedFd::from(far).into())
}

#[test]
fn bytes_keep_their_order_whatever_the_sizes_of_reads_and_writes_and_however_late_the_peer_reads() {
    let sent: Vec<u8> = (0..1u32 << 19).flat_map(u32::to_le_bytes).collect();
    let sizes: [&[usize]; 4] = [&[700], &[1, 4095, 4096, 4097], &[300_000, 9], &[3000, 2000]];
    let pairs = Vec::from_iter((0..8).map(|number| pair(number >= 4)));
    thread::scope(|scope| {
        for (_, far) in &pairs {
            let (mut far, sent) = (far, &sent);
            scope.spawn(move || far.write_all(sent).and(far.shutdown(Shutdown::Write)).unwrap());
            scope.spawn(move || {
                let mut echo = Vec::new();
                while far.take(500_000).read_to_end(&mut echo).unwrap() > 0 {
                    thread::sleep(Duration::from_millis(30));
                }
                assert!(echo == *sent, "{} bytes of {} came back, or others", echo.len(), sent.len());
            });
        }
        run(pairs.iter().zip(sizes.iter().cycle()).map(|((port, _), sizes)| {
            let (mut port, mut buffer) = (port.clone(), vec![0; 300_000]);
            task(async move {
                for (round, &size) in sizes.iter().cycle().enumerate() {
                    let bytes = port.read(&mut buffer[..size]).await.unwrap();
                    if bytes == 0 {
                        return port.shutdown().await.unwrap();
                    }
                    port.write_all(&buffer[..bytes]).await.unwrap();
                    if round % 3 == 0 {
                        tokio::task::yield_now().await;
                    }
                }
            })
        }));
    });
}

#[test]
fn requests_of_one_kind_run_together_and_are_answered_after_all_have_run() {
    let (order, pairs) = (RefCell::new(Vec::new()), Vec::from_iter((0..4).map(|_| pair(false))));
    let serve = |mut port: Port| {
        let (order, pairs) = (&order, &pairs);
        task(async move {
            let kind = port.read_u8().await.unwrap();
            order.borrow_mut().push(kind);
            assert!(pairs.iter().all(|(_, far)| (&*far).read(&mut [0]).is_err()), "an answer has left early");
            port.write_u8(kind).await.and(port.flush().await).unwrap();
        })
    };
    pairs.iter().for_each(|(_, far)| far.set_nonblocking(true).unwrap());
    let ask = task(async {
        pairs.iter().zip(b"abab").for_each(|((_, far), kind)| (&*far).write_all(&[*kind]).unwrap())
    });
    run(pairs.iter().map(|(port, _)| serve(port.clone())).chain([ask]));
    assert_eq!(order.take(), b"bbaa");
    assert!(pairs.iter().all(|(_, far)| (&*far).read(&mut [0; 2]).unwrap() == 1));
}

#[test]
fn a_peer_that_floods_leaves_the_thread_to_other_tasks_and_to_timers() {
    let ((mut port, mut far), has_slept) = (pair(false), Cell::new(false));
    thread::spawn(move || while far.write_all(&[0; 1 << 16]).is_ok() {});
    run([
        task(async {
            while !has_slept.get() {
                port.read_u8().await.unwrap();
            }
        }),
        task(async {
            tokio::time::sleep(Duration::from_millis(20)).await;
            has_slept.set(true);
        }),
    ]);
}

#[test]
fn last_words_are_read_before_the_end_that_came_with_them() {
    for is_tcp in [false, true] {
        let (mut port, mut far) = pair(is_tcp);
        far.write_all(b"bye").and(far.shutdown(Shutdown::Write)).unwrap();
        run([task(async {
            let mut words = Vec::new();
            port.read_to_end(&mut words).await.unwrap();
            assert_eq!((&words[..], port.has_hung_up()), (&b"bye"[..], true));
        })]);
    }
}

#[test]
fn a_waiting_write_fails_when_the_peer_goes() {
    for is_tcp in [false, true] {
        let (mut port, far) = pair(is_tcp);
        run([
            task(async { assert!(port.write_all(&vec![0; 64 << 20]).await.is_err()) }),
            task(async {
                tokio::time::sleep(Duration::from_millis(50)).await;
                drop(far)
            }),
        ]);
    }
}

#[test]
fn no_wake_up_from_another_thread_is_lost() {
    let (questions, inbox) = std::sync::mpsc::channel::<tokio::sync::oneshot::Sender<()>>();
    thread::spawn(move || inbox.into_iter().for_each(|asker| asker.send(()).unwrap()));
    run((0..3).map(|_| {
        task(async {
            for _ in 0..1000 {
                let (asker, answer) = tokio::sync::oneshot::channel();
                questions.send(asker).unwrap();
                answer.await.unwrap();
            }
        })
    }));
}

#[test]
fn an_urgent_task_does_not_wait_behind_a_crowd_nor_a_crowd_for_ever_behind_urgent_ones() {
    for crowd_is_urgent in [false, true] {
        let (steps, has_ended) = (Cell::new(0), Cell::new(false));
        let crowd = (0..10_000).map(|_| {
            task(async {
                conveyor::set_urgent(crowd_is_urgent);
                while !has_ended.get() {
                    steps.set(steps.get() + 1);
                    tokio::task::yield_now().await;
                }
            })
        });
        run(crowd.chain([task(async {
            conveyor::set_urgent(!crowd_is_urgent);
            steps.set(0);
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
            assert!(steps.get() < 20_000, "the crowd took {} steps during ten", steps.get());
            has_ended.set(true);
        })]));
    }
}

#[test]
fn a_crowd_of_newcomers_gets_only_a_small_share_until_each_has_settled() {
    let (steps, has_ended) = (Cell::new(0), Cell::new(false));
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let mut conveyor = Conveyor::new(|_| 0).unwrap();
        conveyor.push_newcomer(task(async {
            conveyor::set_urgent(false);
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
            assert!((1..500).contains(&steps.get()), "the crowd took {} steps during ten", steps.get());
            has_ended.set(true);
        }));
        for _ in 0..10_000 {
            conveyor.push_newcomer(task(async {
                while !has_ended.get() {
                    steps.set(steps.get() + 1);
                    tokio::task::yield_now().await;
                }
            }));
        }
        assert!(!conveyor.has_room_for_newcomer());
        poll_fn(|owner| conveyor.poll(owner)).await.unwrap();
    });
}
