//! What every role of a node stands on.
//!
//! | Module | What it is |
//! |---|---|
//! | [`driver`], [`context`] | The node's inputs and outputs, and its clock |
//! | [`storage`] | Its disk, as a map of immutable values |
//! | [`store`] | Its requests to the cluster's object store |
//! | [`logs`] | What its runners want saved or loaded |
//! | [`mirror`], [`world`] | Its copy of what etcd has committed, and with the view all that it believes |
//! | [`decisions`] | The large values that stay out of etcd |
//! | [`programs`] | The programs that it has opened |

pub mod context;
pub mod decisions;
pub mod driver;
pub mod logs;
pub mod mirror;
mod openings;
mod patience;
pub mod programs;
pub mod storage;
pub mod store;
pub mod stored_decisions;
pub mod world;
