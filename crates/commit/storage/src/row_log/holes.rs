//! The parts of the row log that were written elsewhere, before this node had their keys.

use protocol::{Epoch, KeySet};
use serde::{Deserialize, Serialize};

/// Some keys, and the epochs of which the log lacks their changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hole {
    pub keys: KeySet,
    pub after: Epoch,
    pub through: Epoch,
    /// No other node has it either. After a restart they are asked once more.
    #[serde(skip)]
    pub is_lost: bool,
}

impl Hole {
    pub fn new(keys: KeySet, after: Epoch, through: Epoch) -> Hole {
        Hole { keys, after, through, is_lost: false }
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() || self.after >= self.through
    }

    pub fn is_open_at(&self, epoch: Epoch) -> bool {
        self.after < epoch && epoch <= self.through
    }
}

/// Takes `part` out of `holes`, and returns what they had of it.
pub fn cut_out(holes: &mut Vec<Hole>, part: &Hole) -> Vec<Hole> {
    let mut cut = Vec::new();
    for hole in std::mem::take(holes) {
        let (after, through) = (hole.after.max(part.after), hole.through.min(part.through));
        let common = Hole { keys: hole.keys.intersection(&part.keys), after, through, ..hole };
        if common.is_empty() {
            holes.push(hole);
            continue;
        }
        let earlier = Hole { keys: common.keys.clone(), through: after, ..hole };
        let later = Hole { keys: common.keys.clone(), after: through, ..hole };
        let others = Hole { keys: hole.keys.without(&part.keys), ..hole };
        holes.extend([earlier, later, others].into_iter().filter(|rest| !rest.is_empty()));
        cut.push(common);
    }
    cut
}
