use super::memory::RING_BYTES;
use super::*;
use futures_util::FutureExt;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::time::Duration;
use tokio::io::AsyncWriteExt;

fn run(test: impl Future<Output = ()>) {
    crate::block_on(async {
        tokio::time::timeout(Duration::from_secs(60), test).await.expect("a wake-up was lost")
    })
}

async fn pair() -> (Stream, Stream) {
    let (near, far) = UnixStream::pair().unwrap();
    (RingStream::offer(near).unwrap(), RingStream::accept(far).await.unwrap())
}

/// Both ends write and read at once, in pieces of every size, so each ring is often empty and often full.
#[test]
fn two_threads_lose_no_byte_and_no_wake_up() {
    let sent: Vec<u8> = (0..4u32 << 20).flat_map(u32::to_le_bytes).collect();
    let talk = |socket: std::os::unix::net::UnixStream, seed: u64| {
        run(async {
            socket.set_nonblocking(true).unwrap();
            let socket = UnixStream::from_std(socket).unwrap();
            let stream = if seed == 0 { RingStream::offer(socket) } else { RingStream::accept(socket).await };
            let ((mut reader, mut writer), mut received) = (tokio::io::split(stream.unwrap()), Vec::new());
            let send = async {
                let (mut random, mut rest) = (SmallRng::seed_from_u64(seed), &sent[..]);
                while !rest.is_empty() {
                    let most = if random.random_ratio(1, 500) { 2 * RING_BYTES } else { 200 };
                    writer
                        .write_all(rest.split_off(..random.random_range(1..=most).min(rest.len())).unwrap())
                        .await?;
                    writer.flush().await?;
                    tokio::task::yield_now().await;
                }
                writer.shutdown().await
            };
            tokio::try_join!(send, reader.read_to_end(&mut received)).unwrap();
            assert!(received == sent);
        })
    };
    let (near, far) = std::os::unix::net::UnixStream::pair().unwrap();
    std::thread::scope(|scope| _ = (scope.spawn(|| talk(near, 0)), scope.spawn(|| talk(far, 1))));
}

#[test]
fn a_reader_that_defers_is_woken_only_for_what_is_urgent_or_large() {
    run(async {
        let ((mut near, mut far), read_bytes) = (pair().await, Rc::new(Cell::new(0)));
        let (ours, theirs, count) =
            (near.bell().unwrap().clone(), far.bell().unwrap().clone(), read_bytes.clone());
        tokio::task::spawn_local(async move {
            while let Ok(bytes @ 1..) = far.read(&mut [0; 4096]).await {
                count.update(|count| count + bytes);
            }
        });
        let settled = async || tokio::time::sleep(Duration::from_millis(5)).map(|()| read_bytes.take()).await;
        let mut send = async |bytes, urgency| {
            near.write_all(&vec![1; bytes]).await.unwrap();
            ours.ring(urgency);
            settled().await + settled().await
        };
        assert_eq!(send(1, Urgency::Low).await, 1);
        theirs.wake_only_for(Urgency::Medium);
        assert_eq!([send(1, Urgency::Low).await, send(1, Urgency::Medium).await], [0, 2]);
        assert_eq!(
            [send(MOST_DEFERRED_BYTES, Urgency::Low).await, send(1, Urgency::Low).await],
            [0, MOST_DEFERRED_BYTES + 1]
        );
        for catch_up in [Bell::look, |bell: &Bell| bell.wake_only_for(Urgency::Low)] {
            assert_eq!(send(1, Urgency::Low).await, 0);
            catch_up(&theirs);
            assert_eq!(settled().await, 1);
        }
    })
}

#[test]
fn the_last_bytes_of_an_end_that_has_gone_arrive() {
    run(async {
        let ((mut near, mut far), mut received) = (pair().await, Vec::new());
        near.write_all(b"last").await.unwrap();
        drop(near);
        far.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"last");
    })
}

#[test]
fn garbled_counters_give_an_error_or_bytes_and_never_a_crash() {
    run(async {
        let ((mut near, far), mut random) = (pair().await, SmallRng::seed_from_u64(1));
        let (memory, mut bytes) = (&far.bell().unwrap().memory, vec![0; 2 * RING_BYTES]);
        for _ in 0..2000 {
            let (count, unread) = (random.random::<u64>() as usize, random.random_range(1..2 * RING_BYTES));
            for ring in [memory.incoming(), memory.outgoing()] {
                ring.read_bytes.store(count, SeqCst);
                ring.written_bytes.store(count.wrapping_add(unread), SeqCst);
                ring.origin.store(random.random::<u64>() as usize, SeqCst);
            }
            assert_eq!(near.read(&mut bytes).await.ok(), (unread <= RING_BYTES).then_some(unread));
            assert_eq!(near.write(&bytes).await.ok(), RING_BYTES.checked_sub(unread));
        }
    })
}

#[test]
fn memory_that_could_shrink_is_refused() {
    let sound = Memory::create().unwrap();
    let unsealed = rustix::fs::memfd_create("test", rustix::fs::MemfdFlags::ALLOW_SEALING).unwrap();
    rustix::fs::ftruncate(&unsealed, rustix::fs::fstat(&sound).unwrap().st_size as u64).unwrap();
    assert!(Memory::map(&unsealed, Side::Callee).is_err());
    assert!(rustix::fs::ftruncate(&sound, 0).is_err());
}
