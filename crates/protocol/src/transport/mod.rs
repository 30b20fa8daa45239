//! What nodes say to each other, and how that becomes packets.

pub mod line;
pub mod link;
pub mod message;
