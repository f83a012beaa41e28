//! The words that every role shares.
