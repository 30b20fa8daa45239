//! The readers and writers, through the crate's public interface and real files.

mod changes;
#[cfg(target_os = "linux")]
mod cold_cache;
mod folders;
mod fuzz;
mod graphs;
mod outputs;
mod reference;
mod support;
mod uai;
