//! Between gateways: one asks the others about their sessions. Only SQL knows what the bytes mean.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Survey {
    Question {
        id: u64,
        question: Bytes,
    },
    Answers {
        id: u64,
        /// One from each of the gateway's threads that answered in time.
        answers: Bytes,
        are_all: bool,
    },
}
