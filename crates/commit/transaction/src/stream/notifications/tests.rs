use super::*;
use rand::{Rng, SeedableRng};
use std::collections::VecDeque;
use std::sync::Mutex;

/// Takes so many bytes, and then half of a write.
struct File(usize, Mutex<Vec<u8>>);

impl TemporaryFile for File {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let mut contents = self.1.lock().unwrap();
        let fits = contents.len() + bytes.len() <= self.0;
        contents.extend(&bytes[..if fits { bytes.len() } else { bytes.len() / 2 }]);
        if fits { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut &self.1.lock().unwrap()[offset as usize..], buffer)
    }
}

const ROOM_BYTES: usize = 256 << 10;

fn listeners(file_bytes: usize, is_scarce: fn() -> bool) -> Listeners {
    let new_file = Box::new(move || Ok(Arc::new(File(file_bytes, Mutex::default())) as _));
    let mut subscriber = Subscriber::new(protocol::Topology::empty(1).into(), Default::default());
    let mut feed = || Feed {
        subscription: subscriber.subscribe(vec![KeyRange::with_prefix(Notification::prefix(0))], None),
        position: Epoch(0),
        channels: HashMap::default(),
        waiters: Vec::new(),
    };
    let room = Some(Room { memory_bytes: ROOM_BYTES, is_scarce, new_file });
    Listeners { feeds: [(0, feed()), (1, feed())].into(), room, ..Listeners::default() }
}

impl Listeners {
    fn of(&mut self, scope: Scope, channel: &str) -> &mut Vec<(Rc<Inbox>, Epoch)> {
        self.feeds.get_mut(&scope).unwrap().channels.entry(channel.into()).or_default()
    }

    fn send(&mut self, scope: Scope, channel: &str, payload_bytes: usize, sender: i32) {
        let notification =
            Notification { channel: channel.into(), payload: "x".repeat(payload_bytes), sender };
        self.deliver_one(scope, Epoch(1), &notification.key(scope, &[], 0));
    }
}

fn senders(inbox: &Inbox) -> Vec<i32> {
    std::iter::from_fn(|| inbox.take().ok()?).map(|it| it.sender).collect()
}

#[test]
fn an_inbox_that_overflows_keeps_what_came_before_and_takes_no_more() {
    let (mut all, inbox) = (listeners(usize::MAX, || true), Rc::<Inbox>::default());
    all.room.as_mut().unwrap().memory_bytes = 4 << 20;
    all.of(0, "c").push((inbox.clone(), Epoch(0)));
    (0..100).for_each(|sender| all.send(0, "c", 1 << 20, sender));
    all.send(0, "c", 0, 100);
    assert_eq!(senders(&inbox), Vec::from_iter(0..63), "a notification got past a gap");
    assert!(inbox.take().is_err());
}

#[test]
fn listeners_are_failed_for_scarce_memory_only_if_the_disk_is_full_too() {
    for file_bytes in [usize::MAX, 0] {
        let (mut all, inboxes) = (listeners(file_bytes, || true), [(); 20].map(|()| Rc::<Inbox>::default()));
        all.of(0, "c").extend(inboxes.iter().map(|inbox| (inbox.clone(), Epoch(0))));
        (0..20_000).for_each(|sender| all.send(0, "c", 100, sender));
        assert!(all.keep_within(usize::MAX) < ROOM_BYTES * 5 / 4);
        for inbox in inboxes {
            let has_all = senders(&inbox) == Vec::from_iter(0..20_000);
            assert!(has_all == inbox.take().is_ok() && (has_all || file_bytes == 0));
        }
    }
}

#[test]
fn each_listener_gets_just_its_own_in_order_wherever_they_were_kept() {
    for (seed, file_bytes) in (0..12).zip([usize::MAX, 300_000, 0].into_iter().cycle()) {
        let (mut all, mut random) =
            (listeners(file_bytes, || false), rand::rngs::SmallRng::seed_from_u64(seed));
        let mut models = [(); 6].map(|()| (Rc::<Inbox>::default(), VecDeque::<(&str, i32)>::new()));
        for sender in 0..10_000 {
            let (place, channel) =
                (random.random_range(0..6), ["a", "a", "b", "c"][random.random_range(0..4)]);
            let (scope, (inbox, due)) = (place as Scope % 2, &mut models[place]);
            let listening = all.of(scope, channel);
            match random.random_range(0..100) {
                0..3 if !listening.iter().any(|it| Rc::ptr_eq(&it.0, inbox)) => {
                    listening.push((inbox.clone(), Epoch(0)))
                }
                3 => {
                    listening.retain(|it| !Rc::ptr_eq(&it.0, inbox));
                    inbox.forget(channel);
                    due.retain(|it| it.0 != channel);
                }
                4..7 => (0..random.random_range(0..40)).for_each(|_| {
                    assert_eq!(inbox.take().unwrap().map(|it| it.sender), due.pop_front().map(|it| it.1));
                }),
                _ => {
                    let hears = |inbox: &Rc<Inbox>| listening.iter().any(|it| Rc::ptr_eq(&it.0, inbox));
                    models
                        .iter_mut()
                        .filter(|it| hears(&it.0))
                        .for_each(|it| it.1.push_back((channel, sender)));
                    all.send(scope, channel, [0, 50, 7900][random.random_range(0..3)], sender);
                }
            }
        }
        for (inbox, due) in models {
            assert_eq!(senders(&inbox), Vec::from_iter(due.iter().map(|it| it.1)), "seed {seed}");
            assert_eq!(inbox.unread_bytes.get(), 0);
        }
    }
}
