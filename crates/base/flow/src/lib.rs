//! Whom to ask, how long to wait and how fast to go. Each question has one answer, which every role uses.
//!
//! | question | answer |
//! |---|---|
//! | How long does this usually take, and how often is it worth asking? | [`Latency`] |
//! | Which replica should be asked? | [`ReplicaSelector`] |
//! | When should it be tried again? | [`Backoff`] |
//! | May it be sent a second time? | [`RepeatBudget`] |
//! | Does this node's queue stand? | [`Congestion`] |
//! | How long may shared work wait for company? | [`Beat`] |
//! | May this stream run further ahead? | [`credit`] |
//! | May this background work go on? | [`TokenBucket`] |
//!
//! All of it decides only how soon an answer comes. No answer's correctness depends on anything here.

mod backoff;
mod beat;
mod budget;
mod congestion;
pub mod credit;
mod latency;
mod selector;
mod token_bucket;

pub use backoff::Backoff;
pub use beat::Beat;
pub use budget::{Need, RepeatBudget};
pub use congestion::Congestion;
pub use latency::Latency;
pub use selector::ReplicaSelector;
pub use token_bucket::TokenBucket;
