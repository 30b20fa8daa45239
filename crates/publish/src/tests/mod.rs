//! `rule` checks every order of a few writers' records. `histories` runs the real code in a `world` that stops its
//! processes before any call, on a disk and in a `bucket` in memory. `groups` does the same with several outputs.
//! `versions` has what needs no second writer.

mod answers;
mod bucket;
mod groups;
mod histories;
mod maps;
mod rule;
mod sharing;
mod versions;
mod world;
