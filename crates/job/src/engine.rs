//! Which build of the mathematics this is.

/// The engine's fingerprint, as 16 hexadecimal digits. Two builds with the same one give the same bits for any job.
///
/// It is a hash of the sources and libraries that a job's program is made of; see `build.rs`.
pub fn engine() -> &'static str {
    // Kept out of the optimiser's sight, so that the text is whole in the executable. The tests of upgrades make a
    // second engine by replacing it there.
    std::hint::black_box(env!("SEAMLINE_ENGINE"))
}
