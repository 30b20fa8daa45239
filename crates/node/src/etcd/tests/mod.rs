//! The decisions are tested among views that greet each other in memory, and the whole against real etcd.

mod decisions;
mod real;
