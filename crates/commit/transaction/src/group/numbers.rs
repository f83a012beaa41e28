//! A group draws its followers' numbers with the first that it needs, and looks up their keys together.
//!
//! Invariant: the numbers at hand were asked for after every member had arrived, and after the group's last lock. They are
//! given out in order. So they are as the members would have drawn them in their turns. And until the group ends, `pg_locks`
//! shows one of its members, from before that request, as a writer of all that the member writes who gets a number.

use super::Membership;
use crate::oneshot::Receiver;
use crate::read::prefetch;
use crate::{Database, Result, Transaction};
use protocol::message::read;
use protocol::message::sequence::{Answer, FromOwner, Numbers, Request};
use protocol::{Epoch, Key};

/// The members' statements bound all of this.
#[derive(Default)]
pub(super) struct Pool {
    /// For each sequence, its owner's last answer, less what has been given out.
    at_hand: Vec<(Key, FromOwner)>,
    /// Those that may no longer be used, and have yet to be given back.
    void: Vec<(Key, FromOwner)>,
    /// The relations that had a writer among the members when all the numbers at hand were asked for.
    written: Vec<u32>,
}

impl Pool {
    pub fn is_empty(&self) -> bool {
        self.at_hand.is_empty()
    }

    fn void(&mut self) {
        self.void.append(&mut self.at_hand);
    }

    /// The member may not have found out whether their owner was current, and is no longer shown as a writer.
    pub fn lose_member(&mut self) {
        self.void();
        self.written.clear();
    }

    /// They become a gap only if somebody else has drawn meanwhile.
    fn give_back_void(&mut self, database: &Database) {
        for (key, FromOwner { id, answer, .. }) in self.void.drain(..) {
            if let Answer::Drawn(unused @ Numbers { count: 1.., .. }, _) = answer {
                drop(database.ask_owner(key, Request::GiveBack { draw: id, unused }));
            }
        }
    }

    pub fn give_back_all(&mut self, database: &Database) {
        self.void();
        self.give_back_void(database);
    }

    /// Due before a draw by a member that is shown as a writer of these `relations`.
    fn note_writer_of(&mut self, mut relations: Vec<u32>) {
        relations.retain(|relation| !self.written.contains(relation));
        if !relations.is_empty() {
            self.void();
            self.written.extend(relations);
        }
    }

    pub fn left_of(&self, key: &Key) -> Option<Numbers> {
        match self.at_hand.iter().find(|(sequence, _)| sequence == key)?.1.answer {
            Answer::Drawn(numbers, _) if numbers.count > 0 => Some(numbers),
            _ => None,
        }
    }

    fn take(&mut self, key: &Key, count: u32) -> Option<FromOwner> {
        let (_, reply) = self.at_hand.iter_mut().find(|(sequence, _)| sequence == key)?;
        let Answer::Drawn(numbers, shortage) = &mut reply.answer else { return Some(*reply) };
        let answer = Answer::Drawn(numbers.take(count), shortage.take());
        Some(FromOwner { answer, ..*reply })
    }
}

impl Membership {
    /// Must follow each answer about a lock, since its last holder may have drawn later numbers.
    #[inline]
    pub fn forget_numbers(&mut self) {
        self.group().into_iter().for_each(|group| group.numbers.void());
    }

    /// Keeps a lookup at `snapshot` for a later member, if there is one.
    pub fn leave_lookup(&mut self, snapshot: Epoch, key: &Key, answer: Receiver<Result<read::Answer>>) {
        let Some(group) = self.group().filter(|group| !group.waiting.is_empty()) else { return };
        let (epoch, rows) = &mut group.rows;
        if std::mem::replace(epoch, snapshot) != snapshot || rows.len() == prefetch::MOST_ROWS {
            rows.clear();
        }
        rows.push((key.clone(), answer));
    }

    pub fn take_lookup(&mut self, snapshot: Epoch, key: &Key) -> Option<Receiver<Result<read::Answer>>> {
        let (epoch, rows) = &mut self.group()?.rows;
        let place = rows.iter().position(|(own, _)| own == key).filter(|_| *epoch == snapshot)?;
        Some(rows.swap_remove(place).1)
    }
}

impl Transaction {
    /// [`Self::draw`], for a member that has the baton.
    pub(crate) async fn draw_in_group(&self, key: Key, count: u32, written: Vec<u32>) -> Result<FromOwner> {
        let wanted = self.state().membership.group().map_or(Some(count), |group| {
            group.numbers.note_writer_of(written);
            group.numbers.give_back_void(&self.database);
            let members = group.waiting.len() as u32 + 1;
            // A statement that draws many is unlikely to be followed by its like.
            let wanted = if count as usize <= prefetch::MOST_ROWS { count * members } else { count };
            group.numbers.left_of(&key).is_none().then_some(wanted)
        });
        let reply = match wanted {
            Some(wanted) => Some(self.ask_owner_to_draw(key.clone(), wanted).await?),
            None => None,
        };
        let state = &mut *self.state();
        let pool = &mut state.membership.group().expect("no baton is passed during a draw").numbers;
        if let Some(reply) = reply {
            pool.at_hand.retain(|(sequence, _)| *sequence != key);
            pool.at_hand.push((key.clone(), reply));
        }
        Ok(pool.take(&key, count).expect("it has just been filled"))
    }
}
