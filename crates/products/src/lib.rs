//! What is made of a finished map: its polygons, the areas of its classes, and its changes against another.
//!
//! ```text
//! map --read--> runs --trace--> fragments --join--> patches --outline, compress--> row groups --write--> OUT
//!     (any thread)            (any thread)        (one thread)     (any thread)                (one thread)
//! ```
//!
//! A map is cut into square *pieces*, which are read side by side and then taken in Z-order. So nothing that comes out
//! depends on the number of threads, down to the bytes of the files.
//!
//! | Module | Purpose |
//! |---|---|
//! | `work` | The order of the pieces, and the threads |
//! | `runs`, `source` | A piece as runs of equal pixels, from one map or from two |
//! | `ground` | The area of a run on the ground |
//! | `tally`, `zones` | Pixels and areas by class, within polygons or without |
//! | `corners` | A set of pixels as its corners, and the way from those to rings |
//! | `trace`, `joining`, `spill` | A piece's fragments, the patches that they add up to, and a disk for those that are unfinished |
//! | `simplify` | Which vertices of a piece can go, with no gap and no overlap |
//! | `outlines` | The whole way from a map to tables of polygons |
//! | `columns`, `geoparquet`, `folder` | Those tables as files, in a folder that appears whole |
//! | `fleet` | The same with other machines, each of which takes a *square* of pieces |
//!
//! `journal/polygons-as-sums-of-corners.md` has the reasons.

#![forbid(unsafe_code)]

mod columns;
mod corners;
mod error;
mod fleet;
mod folder;
mod geoparquet;
mod ground;
mod joining;
mod outlines;
mod runs;
mod simplify;
mod source;
mod spill;
mod tally;
mod trace;
mod work;
mod zones;

pub use columns::ClassField;
pub use error::Error;
pub use fleet::{Fleet, Order, StoredMap};
pub use geoparquet::GeoParquet;
pub use ground::{Ground, Lattice, Surveyor};
pub use outlines::{Outlining, Table, outline};
pub use runs::Key;
pub use source::{Pair, Source};
pub use tally::{Amount, Count, locate, tally};
pub use work::Work;
pub use zones::{ZonePolygon, Zones, covered};
