//! A group draws its followers' numbers with the first that it needs, and looks up their keys together.
//!
//! Invariant: the numbers at hand were asked for after every member had arrived, and after the group's last lock. They are
//! given out in order. So they are as the members would have drawn them in their turns.

use super::Membership;
use crate::oneshot::Receiver;
use crate::read::prefetch;
use crate::{Result, Transaction};
use protocol::message::read;
use protocol::message::sequence::{Answer, FromOwner, Numbers};
use protocol::{Epoch, Key};

/// For each sequence, its owner's last answer, less what has been given out. Its statements bound them.
#[derive(Default)]
pub(super) struct Pool(Vec<(Key, FromOwner)>);

impl Pool {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn left_of(&self, key: &Key) -> Option<Numbers> {
        match self.0.iter().find(|(sequence, _)| sequence == key)?.1.answer {
            Answer::Drawn(numbers, _) if numbers.count > 0 => Some(numbers),
            _ => None,
        }
    }

    fn take(&mut self, key: &Key, count: u32) -> Option<FromOwner> {
        let (_, reply) = self.0.iter_mut().find(|(sequence, _)| sequence == key)?;
        let Answer::Drawn(numbers, shortage) = &mut reply.answer else { return Some(*reply) };
        let answer = Answer::Drawn(numbers.take(count), shortage.take());
        Some(FromOwner { answer, ..*reply })
    }
}

impl Membership {
    /// Must follow each answer about a lock, since its last holder may have drawn later numbers.
    #[inline]
    pub fn forget_numbers(&mut self) {
        self.group().into_iter().for_each(|group| group.numbers.clear());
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
    pub(crate) async fn draw_in_group(&self, key: Key, count: u32) -> Result<FromOwner> {
        let wanted = self.state().membership.group().map_or(Some(count), |group| {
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
            pool.0.retain(|(sequence, _)| *sequence != key);
            pool.0.push((key.clone(), reply));
        }
        Ok(pool.take(&key, count).expect("it has just been filled"))
    }
}
