//! Between a gateway and a checker.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToChecker {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromChecker {}
